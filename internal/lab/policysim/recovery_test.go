package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// removeLastNode commits a view without the last node. Its two holders get caps with
// almost no room, and the other nodes caps that are 70% full once they have shared out its groups.
// Buffers take bufferPercent more of the holders' caps.
func (c *cluster) removeLastNode(t *testing.T, bufferPercent int64) {
	t.Helper()
	const holderCount = 2
	c.NodeCount--
	removed, next := c.nodes[c.NodeCount], *c.view
	orphanedBytes := removed.engine.GetLoadReport().MasteredBytes
	removed.engine.Close()
	c.nodes = c.nodes[:c.NodeCount]
	c.frames = slices.DeleteFunc(c.frames, func(f frame) bool { return f.sender == removed.id || f.receiver == removed.id })
	next.Epoch, next.Members = next.Epoch+1, slices.Clone(next.Members[:c.NodeCount])
	for index, n := range c.nodes {
		report := n.engine.GetLoadReport()
		capBytes := report.UsedBytes * 100 / 75
		if index >= holderCount {
			capBytes = (report.UsedBytes + orphanedBytes/int64(c.NodeCount-holderCount)) * 100 / 70
		}
		next.Members[index].CapBytes = max(capBytes, report.PeakBytes)
		if err := n.engine.SetCapBytes(next.Members[index].CapBytes); err != nil {
			t.Fatal(err)
		}
		if index < holderCount {
			n.engine.SetExternalBytes(next.Members[index].CapBytes * bufferPercent / 100)
		}
	}
	next.Shards = view.AssignShards(next.Shards, c.view.Members[:c.NodeCount], nil, next.Epoch)
	c.applyView(&next)
}

// With these shapes, holders that are 91% full lack room for their directory entries, or get too few groups to exceed their caps.
var shapesWithoutOverflow = []workload.Shape{workload.OneDirectory, workload.SharedDirectories}

func TestHeavyMasterDiesUnderTightCaps(t *testing.T) {
	skipUnderRaceDetector(t)
	for _, names := range selectShapes(workload.Mixed, workload.Binary) {
		for _, test := range []struct {
			baseline      experiment.Baseline
			bufferPercent int64
		}{{"", 0}, {"", 16}, {"", 17}, {experiment.MemoryBlind, 17}} {
			if test.bufferPercent != 0 && slices.Contains(shapesWithoutOverflow, names) {
				continue
			}
			t.Run(fmt.Sprintf("%s/%s/buffers=%d", names, test.baseline, test.bufferPercent), func(t *testing.T) {
				t.Parallel()
				s := newSetup(workload.HeavyMaster, names, 16, 30_000)
				s.variant.Baseline = test.baseline
				checkTightRecovery(t, startTestCluster(t, s), test.bufferPercent)
			})
		}
	}
}

func checkTightRecovery(t *testing.T, c *cluster, bufferPercent int64) {
	t.Helper()
	c.preloadLocks()
	c.applyPlacements()
	c.removeLastNode(t, bufferPercent)
	c.runFor(5 * time.Second)
	var peakFill float64
	var resourceCount int64
	heldResources := make(map[uint64]bool)
	for _, n := range c.nodes {
		statistics := n.engine.GetStatistics()
		peakFill = max(peakFill, float64(statistics.PeakBytes)/float64(statistics.CapBytes))
		resourceCount += statistics.MasteredResources
		n.addHeldResources(heldResources)
	}
	if isBlind := c.variant.Baseline != ""; peakFill > 1 != isBlind || !isBlind && resourceCount != int64(len(heldResources)) {
		t.Errorf("the peak is %.3f of a cap, and %d of %d resources have a master", peakFill, resourceCount, len(heldResources))
	}
}

func (n *node) addHeldResources(resources map[uint64]bool) {
	for _, files := range n.generator.Held {
		for kind, mode := range files.Modes {
			for offset := 0; offset < files.Count && mode != resource.NoMode; offset++ {
				resources[(files.First + workload.File(offset)).GetResource(resource.Kind(kind))] = true
			}
		}
	}
}
