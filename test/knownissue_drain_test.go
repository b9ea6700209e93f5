package test

import (
	"os"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// Without a lock, SIGTERM turns the drain into a shutdown. The next daemon is no successor, and ignores <socket>.drain.
func TestRestartContinuesDrainThatAwaitsSubstituteVoter(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the restarted node is active")
	c := &testCluster{Cluster: clustertest.Start(t, localcluster.Options{NodeCount: 3}), t: t}
	c.stopNodes(3)
	operator, ctx := c.dial(1), c.newContext()
	startCall(func() error { return operator.DrainNode(ctx, 2) })
	c.waitUntil("node 2 has recorded its drain", func() bool {
		content, _ := os.ReadFile(c.GetSocketPath(2) + ".drain")
		return len(content) > 0
	})
	c.stopDaemon(2, false)
	c.require(c.StartNode(2))
	c.waitUntil("node 2 has joined", func() bool {
		status, err := c.GetNodeStatus(ctx, 2)
		return err == nil && (status.State == loftlock.NodeActive || status.State == loftlock.NodeDraining)
	})
	time.Sleep(500 * time.Millisecond) // A successor is active for a moment before it continues the drain.
	if c.getNodeStatus(2).State == loftlock.NodeActive {
		t.Error("the restarted node is active, expected it to drain")
	}
}
