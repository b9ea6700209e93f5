package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestDrainLetsARunningJobFinishAndRefusesANewOne(t *testing.T) {
	// The subshell puts one more process between the holder and the commands that lock the frames.
	const script = `until [ -e "$1" ]; do sleep 0.02; done
		(for frame in 1 2 3; do "$0" run --socket "$2" frame$frame -- true; done; true)`
	cluster := startCluster(t, localcluster.Options{NodeCount: 4})
	socketPath, startPath := cluster.GetSocketPath(4), filepath.Join(t.TempDir(), "start")
	idleClient, operator, ctx := cluster.dial(4), cluster.dial(1), cluster.newContext()
	lockOutsideJob := func() {
		lock, err := idleClient.Lock(ctx, newResource("other"), loftlock.EX)
		requireNoError(t, err)
		cluster.unlock(lock)
	}
	lockOutsideJob()

	exitCodes, drainResult := make(chan int, 1), make(chan error, 1)
	go func() {
		output, exitCode := runCommand(t, "run", "--socket", socketPath, "shot", "--",
			"sh", "-ec", script, clustertest.BuildBinary(t), startPath, socketPath)
		knownissue.Logf(t, "%v", output)
		exitCodes <- exitCode
	}()
	cluster.waitUntil("the job holds its lock", func() bool { return cluster.getNodeStatus(4).Engine.HeldLocks > 0 })
	startDrain := func() {
		go func() { drainResult <- operator.DrainNode(ctx, 4) }()
		cluster.waitUntil("node 4 drains", func() bool { return cluster.getNodeStatus(4).State == loftlock.NodeDraining })
	}

	startDrain()
	output, _ := runCommand(t, "run", "--socket", socketPath, "other", "--", "true")
	requireContains(t, output, "draining")
	if _, err := idleClient.Lock(ctx, newResource("other"), loftlock.EX); err == nil {
		t.Fatal("a client outside the job got a lock during the drain")
	}
	cluster.require(operator.CancelNodeDrain(ctx, 4))
	requireContains(t, fmt.Sprint(receive(t, drainResult)), "canceled")
	lockOutsideJob()
	cluster.waitUntil("node 4 is active", func() bool { return cluster.getNodeStatus(4).State == loftlock.NodeActive })

	startDrain()
	requireNoError(t, os.WriteFile(startPath, nil, 0o600))
	if exitCode := receive(t, exitCodes); exitCode != 0 {
		t.Errorf("the job exited with %d, expected 0", exitCode)
	}
	cluster.require(receive(t, drainResult))
}
