package engine

import (
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
)

// journal/bug-limits-of-the-memory-reserve.md
func TestFullClusterOutlastsMoreDeathsThanItsReserve(t *testing.T) {
	skipUnderRaceDetector(t)
	knownissue.ExpectFailure(t, "groups without a master")
	c := newShardedTestCluster(t, 5, 2, 4<<20, placement.Options{})
	c.fillEvenly(3)
	c.removeNode(4)
	c.runFor(5 * time.Second)
	c.expectRecoveryFrom(3)
}

// journal/bug-limits-of-the-memory-reserve.md
func TestOneNodeMayUseHalfOfTheCluster(t *testing.T) {
	skipUnderRaceDetector(t)
	knownissue.ExpectFailure(t, "the node is refused")
	const nodeCount = 16
	c := newTestCluster(t, nodeCount, 2<<20, placement.Options{})
	c.fillEvenly(1)
	if usedBytes, expected := c.sumLoad().UsedBytes, nodeCount*c.engines[0].node.Memory.Admission/2; usedBytes < expected {
		t.Errorf("the node is refused while the cluster uses %d bytes, expected at least %d", usedBytes, expected)
	}
}
