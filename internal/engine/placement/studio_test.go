package placement_test

import (
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const maxMigrationRate = 500

// startLoadedCluster takes the held locks and starts the traffic.
func startLoadedCluster(t *testing.T, s setup) *cluster {
	t.Helper()
	c := startCluster(t, s)
	c.preloadLocks()
	c.applyPlacements()
	c.startTraffic()
	return c
}

func (c *cluster) requireMigrationBound() {
	c.t.Helper()
	if highest, _ := c.getMigrationRates(); highest > maxMigrationRate || c.countRefusals() > 0 {
		c.t.Errorf("up to %.0f migrations a second and %d refusals, expected at most %d and none", highest, c.countRefusals(), maxMigrationRate)
	}
}

func TestHotShotsFollowTheirUsers(t *testing.T) {
	skipUnderRaceDetector(t)
	// Files that do not group take several turns to gather on one master.
	for names, warmup := range map[workload.Shape]time.Duration{workload.Frames: 0, workload.Inodes: 0, workload.Opaque: 50 * time.Second} {
		t.Run(string(names), func(t *testing.T) {
			t.Parallel()
			c := startLoadedCluster(t, newSetup(workload.Studio, names, 5, 120_000))
			c.runFor(warmup)
			c.resetShotCounts()
			if c.runFor(20 * time.Second); c.getShotLocality() < 0.9 {
				t.Errorf("%.2f of the grants are local from %v after a move, expected 0.9", c.getShotLocality(), shotSettleTime)
			}
			c.requireMigrationBound()
		})
	}
}

func TestAlternatingUsersWithStaleReports(t *testing.T) {
	skipUnderRaceDetector(t)
	for _, test := range []struct {
		names    workload.Shape
		baseline experiment.Baseline
	}{{workload.Frames, ""}, {workload.Opaque, ""}, {workload.Frames, experiment.Undamped}} {
		t.Run(string(test.names)+"/"+string(test.baseline), func(t *testing.T) {
			t.Parallel()
			s := newSetup(workload.StaleReports, test.names, 6, 30_000)
			s.variant.Baseline = test.baseline
			c := startLoadedCluster(t, s)
			c.runFor(80 * time.Second)
			if highest, last := c.getMigrationRates(); last < highest/2 != (test.baseline == "") {
				t.Errorf("the migrations a second went from %.0f to %.0f", highest, last)
			}
			c.requireMigrationBound()
		})
	}
}

func TestHeavyMasterLevelsWithinAMinute(t *testing.T) {
	skipUnderRaceDetector(t)
	for _, names := range []workload.Shape{workload.Frames, workload.Opaque} {
		t.Run(string(names), func(t *testing.T) {
			t.Parallel()
			s := newSetup(workload.HeavyMaster, names, 8, 60_000)
			s.Rate /= 4
			c := startLoadedCluster(t, s)
			startMastery := c.getHighestMastery()
			if elapsed := c.measureTimeUntil(func() bool { return c.getHighestMastery() <= levelMastery }); startMastery < 4 || elapsed > time.Minute {
				t.Errorf("mastery fell from %.2f to %.2f in %v, expected from over 4 within a minute", startMastery, levelMastery, elapsed)
			}
			if names != workload.Opaque { // whose 70,000 groups cannot move within both bounds
				c.requireMigrationBound()
			}
		})
	}
}

// The other nodes are only 1/12 above their share, so none of them sheds unasked.
func TestNewNodeTakesItsShare(t *testing.T) {
	skipUnderRaceDetector(t)
	t.Parallel()
	s := newSetup(workload.Studio, workload.Frames, 12, 60_000)
	s.Rate /= 10
	c := startLoadedCluster(t, s)
	c.runFor(10 * time.Second)
	c.addNodes(1)
	if elapsed := c.measureTimeUntil(func() bool { return c.listMastery()[s.NodeCount] >= 0.9 }); elapsed > 30*time.Second {
		t.Errorf("the new node took %v to master 0.9 of the mean", elapsed)
	}
	c.requireMigrationBound()
}

func TestFastFillWithStaleReportsIsNotRefused(t *testing.T) {
	skipUnderRaceDetector(t)
	t.Parallel()
	s := newSetup(workload.StaleReports, workload.Frames, 12, 62_500)
	s.capBytes = 12_700_000
	c := startCluster(t, s)
	c.preloadLocks()
	var fills []float64
	for _, n := range c.nodes {
		statistics := n.engine.GetStatistics()
		fills = append(fills, float64(statistics.UsedBytes)/float64(statistics.AdmissionBytes))
	}
	if slices.Sort(fills); c.countRefusals() > 0 || fills[len(fills)/2] < 0.95 {
		t.Errorf("%d refusals at %.2f of the admission watermarks, expected none at a median over 0.95", c.countRefusals(), fills)
	}
}

// Affinity pulls the hot shots toward the busiest nodes, which memory makes shed.
func TestAffinityAndMemoryDoNotUndoEachOther(t *testing.T) {
	skipUnderRaceDetector(t)
	t.Parallel()
	s := newSetup(workload.StaleReports, workload.Frames, 8, 62_500)
	s.capBytes, s.Rate = 15_500_000, s.Rate/2
	c := startLoadedCluster(t, s)
	c.runFor(90 * time.Second)
	var memoryCount uint64
	for _, n := range c.nodes {
		memoryCount += n.engine.GetStatistics().Migrations["memory"]
	}
	if highest, last := c.getMigrationRates(); memoryCount == 0 || last > highest/2 {
		t.Errorf("the migrations a second went from %.0f to %.0f, with %d for memory", highest, last, memoryCount)
	}
	c.requireMigrationBound()
}

// The formula is that of docs/remastering.md.
func TestSizingFormulaMatchesTheCount(t *testing.T) {
	skipUnderRaceDetector(t)
	t.Parallel()
	for _, names := range []workload.Shape{workload.Frames, workload.Opaque} {
		c := startCluster(t, newSetup(workload.Studio, names, 8, 30_000))
		c.preloadLocks()
		var usedBytes, lockCount, groupCount, userCount int64
		for _, n := range c.nodes {
			statistics := n.engine.GetStatistics()
			usedBytes, lockCount = usedBytes+statistics.UsedBytes-statistics.BufferBytes, lockCount+statistics.HeldLocks
			groupCount += statistics.MasteredGroups
			for _, files := range n.generator.Held {
				userCount += int64(len(c.listGroupNames(files)))
			}
		}
		fileCount := c.ResourceCount / resource.KindCount
		expected := 64*lockCount + 32*fileCount + 512*groupCount + 288*userCount
		if ratio := float64(usedBytes) / float64(expected); ratio < 0.85 || ratio > 1.02 {
			t.Errorf("%s names take %d bytes, and the formula gives %d", names, usedBytes, expected)
		}
	}
}

func skipUnderRaceDetector(t *testing.T) {
	t.Helper()
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector would take minutes over one goroutine")
	}
}
