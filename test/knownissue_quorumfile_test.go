package test

import (
	"sync"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/faultydisk"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// A thread of the daemon stays in the write, so the process cannot exit, and no successor can start.
func TestDaemonExitsBesideUninterruptibleQuorumWrite(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the daemon has closed its socket, but has not exited")
	directory := t.TempDir()
	disk := faultydisk.Mount(t, directory)
	c := &testCluster{Cluster: clustertest.Start(t, localcluster.Options{NodeCount: 1, Settings: map[string]any{"quorum_file": directory + "/quorum", "drain_timeout": "100ms"}}), t: t}
	c.lock(1, newResource("/held"), loftlock.EX)
	removeFault := sync.OnceFunc(disk.InjectFault(faultydisk.Fault{SyncDelay: time.Hour, IsUninterruptible: true}))
	defer removeFault()
	operator, ctx := c.dial(1), c.newContext()
	startCall(func() error { return operator.PauseRemastering(ctx) }) // The voter must store that change.
	c.waitUntil("the voter writes to the quorum file", func() bool { return disk.CountDelayedSyncs() > 0 })
	exited := startCall(func() error { return c.TerminateNode(1) })
	c.waitUntil("the daemon has closed its socket", func() bool {
		_, err := c.GetNodeStatus(ctx, 1)
		return err != nil
	})
	select {
	case err := <-exited:
		c.require(err)
	case <-time.After(time.Second):
		t.Error("the daemon has closed its socket, but has not exited within 1 s")
	}
}
