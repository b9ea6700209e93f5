package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The last node masters 70% of a cap, in locks of nodes 1 and 2, and dies while every survivor is at 70%.
func TestDeathOfHeavyMasterOverloadsOnlyNaivePlacement(t *testing.T) {
	const nodeCount, capBytes, fillBytes = 32, 16 << 20, 16 << 20 * 7 / 10
	formatName := func(index int) []byte { return fmt.Appendf(nil, "%07d", index) }
	for _, baseline := range []experiment.Baseline{"", experiment.MemoryBlind} {
		t.Run("baseline="+string(baseline), func(t *testing.T) {
			c := newShardedTestCluster(t, nodeCount, nodeCount, capBytes, placement.Options{Disabled: true, Variant: experiment.Variant{Baseline: baseline}})
			c.ignoresCap = true
			heavyMaster, fileCount := c.engines[nodeCount-1], 0
			for ; heavyMaster.node.Memory.GetUsedBytes() < fillBytes; fileCount += 100 {
				heavyMaster.Remaster(wire.RemasterMove, nil, formatName(fileCount), nodeCount, func(error) {})
				c.exchange()
				for index := range 200 {
					c.lock(index%2, index, formatName(fileCount+index/2), resource.PR, 0)
				}
				c.exchange()
			}

			next := c.view
			next.Epoch, next.Members = 2, c.view.Members[:nodeCount-1]
			next.Shards = view.AssignShards(next.Shards, next.Members, nil, next.Epoch)
			c.stalled, c.engines = heavyMaster, c.engines[:nodeCount-1]
			for _, survivor := range c.engines {
				survivor.SetExternalBytes(fillBytes - survivor.node.Memory.GetUsedBytes())
				survivor.ApplyView(c.addBackups(&next))
			}
			c.advanceTime(time.Second)

			var peakBytes, resourceCount int64
			for _, survivor := range c.engines {
				peakBytes, resourceCount = max(peakBytes, survivor.node.Memory.PeakBytes), resourceCount+survivor.GetLoadReport().MasteredResources
			}
			admissionBytes := c.engines[0].node.Memory.Admission
			if baseline == "" && peakBytes > admissionBytes || baseline != "" && peakBytes <= capBytes || resourceCount != int64(fileCount) {
				t.Errorf("%d of %d resources are rebuilt, with a peak of %d bytes; the admission watermark is %d and the cap %d",
					resourceCount, fileCount, peakBytes, admissionBytes, capBytes)
			}
		})
	}
}
