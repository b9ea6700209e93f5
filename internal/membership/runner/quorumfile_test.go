package runner

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

func TestRunnerStartsAMajorityAndRefusesAnOldDiskByItsQuorumFile(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.configure = func(options *Options) { options.QuorumFile = filepath.Join(c.directory, "quorum") }
	getDatabasePath := func(n *testNode) string { return filepath.Join(c.getDataDirectory(n), store.FileName) }
	initialDatabase, err := os.ReadFile(getDatabasePath(c.nodes[2]))
	requireNoError(t, err)
	c.startAll()
	c.waitUntil("a verified disk on each voter", func() bool {
		records, err := c.nodes[0].runner.quorumFile.ReadRecords(t.Context(), []uint32{1, 2, 3})
		return err == nil && min(records[1].Epoch, records[2].Epoch, records[3].Epoch) >= c.nodes[0].view.Load().Epoch
	})
	c.stopNode(c.nodes[2]) // Nodes 1 and 2 are a majority even if they have time to remove it.
	c.stopAll()

	requireNoError(t, os.WriteFile(getDatabasePath(c.nodes[2]), initialDatabase, 0o600))
	c.startNode(c.nodes[2])
	c.waitUntil("a status that names the old disk", func() bool {
		return strings.Contains(c.nodes[2].runner.GetLocalStatus().WaitReason, "quorum_file shows")
	})
	c.stopAll()

	for _, n := range c.nodes[:2] {
		requireNoError(t, os.Remove(getDatabasePath(n)+".stamp")) // A power loss leaves no usable stamp.
		c.startNode(n)
	}
	c.waitUntil("a lease under two of three voters", func() bool { return c.nodes[0].leaseDeadline.Load() != 0 })
}
