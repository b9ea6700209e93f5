package main

import (
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const maxMigrationRate = 500

var testsAllShapes = flag.Bool("all-shapes", false, "test the failures at scale with every name shape")

// selectShapes returns defaultShapes, or all shapes with -all-shapes.
func selectShapes(defaultShapes ...workload.Shape) []workload.Shape {
	if *testsAllShapes {
		return workload.Shapes
	}
	return defaultShapes
}

func startTestCluster(t *testing.T, s setup) *cluster {
	t.Helper()
	c := startCluster(s)
	t.Cleanup(c.close)
	return c
}

// startLoadedCluster takes the held locks and starts the traffic.
func startLoadedCluster(t *testing.T, s setup) *cluster {
	t.Helper()
	c := startTestCluster(t, s)
	c.preloadLocks()
	c.applyPlacements()
	c.startTraffic()
	return c
}

func (c *cluster) requireMigrationBound(t *testing.T) {
	t.Helper()
	if highest, _ := c.getMigrationRates(); highest > maxMigrationRate || c.countRefusals() > 0 {
		t.Errorf("up to %.0f migrations a second and %d refusals, expected at most %d and none",
			highest, c.countRefusals(), maxMigrationRate)
	}
}

// computeUnsharedFraction returns the share of the hot shots' files whose group has no file of another shot.
// That is 1 except for opaque names, whose directories hold parts of two shots with some seeds.
func (c *cluster) computeUnsharedFraction() float64 {
	holders := make(map[string][]*node)
	for _, n := range c.listClients() {
		for _, files := range n.generator.Held {
			for offset := 0; offset < files.Count && files.Modes[resource.Write] == resource.NL; offset++ {
				name := c.Names.AppendName(nil, files.First+workload.File(offset))
				key, _ := resource.AppendGroupKey(nil, nil, name, c.view.GroupDigits)
				holders[string(key)] = append(holders[string(key)], n)
			}
		}
	}
	var fileCount, unsharedCount int
	for _, nodes := range holders {
		if fileCount += len(nodes); nodes[0] == nodes[len(nodes)-1] {
			unsharedCount += len(nodes)
		}
	}
	return float64(unsharedCount) / float64(fileCount)
}

func TestHotShotsFollowTheirUsers(t *testing.T) {
	skipUnderRaceDetector(t)
	seedCounts := map[workload.Shape]uint64{
		workload.Frames: 1, workload.Inodes: 1, workload.Versions: 1, workload.UUIDs: 1, workload.Opaque: 4,
		workload.Tiles: 1, workload.Temporary: 1, workload.ColorSpaces: 1, workload.SharedDirectories: 1,
	}
	for names, seedCount := range seedCounts {
		for offset := range seedCount {
			t.Run(fmt.Sprintf("%s/seed=%d", names, *firstSeed+offset), func(t *testing.T) {
				t.Parallel()
				checkHotShots(t, names, offset)
			})
		}
	}
}

// journal/bug-hot-shots-of-small-groups-stay-remote.md
func TestHotShotsOfSmallGroupsFollowTheirUsers(t *testing.T) {
	skipUnderRaceDetector(t)
	knownissue.ExpectFailure(t, "of the grants are local")
	for _, names := range selectShapes(workload.Flat) {
		t.Run(string(names), func(t *testing.T) { checkHotShots(t, names, 0) })
	}
}

func checkHotShots(t *testing.T, names workload.Shape, seedOffset uint64) {
	t.Helper()
	s := newSetup(workload.Studio, names, 5, 120_000)
	s.Seed += seedOffset
	c := startLoadedCluster(t, s)
	c.runFor(20 * time.Second)
	if actual, expected := c.counts.shotGrants.getLocality(), 0.9*c.computeUnsharedFraction(); actual < expected {
		t.Errorf("%.2f of the grants are local from %v after a move, expected %.2f", actual, shotSettleTime, expected)
	}
	c.requireMigrationBound(t)
}

var smallGroupShapes = []workload.Shape{workload.Mixed, workload.Tiles, workload.SourceTrees, workload.SmallDirectories, workload.GFS2}

func TestAlternatingUsersWithStaleReports(t *testing.T) {
	skipUnderRaceDetector(t)
	for _, names := range selectShapes(workload.Frames, workload.UUIDs, workload.Opaque, workload.Flat) {
		baselines := []experiment.Baseline{""}
		if *testsAllShapes || names == workload.Frames {
			baselines = append(baselines, experiment.Undamped)
		}
		for _, baseline := range baselines {
			t.Run(string(names)+"/"+string(baseline), func(t *testing.T) {
				t.Parallel()
				s := newSetup(workload.StaleReports, names, 6, 30_000)
				s.variant.Baseline = baseline
				c := startLoadedCluster(t, s)
				c.runFor(80 * time.Second)
				// Playback alone moves up to one group a second for each node, or ten where sequences have many groups.
				maxRate := float64(s.NodeCount)
				if slices.Contains(smallGroupShapes, names) {
					maxRate *= 10
				}
				if highest, last := c.getMigrationRates(); last <= maxRate != (baseline == "") {
					t.Errorf("the migrations a second went from %.0f to %.0f", highest, last)
				}
				if baseline == "" || names == workload.Frames {
					c.requireMigrationBound(t)
				}
			})
		}
	}
}

func TestBinaryNamesSettleWithStaleReports(t *testing.T) {
	skipUnderRaceDetector(t)
	knownissue.ExpectFailure(t, "migrations a second remain")
	// About one seed in 16 shows the issue, and any change of a message's length selects others.
	for seed := uint64(10); seed < 74; seed++ {
		s := newSetup(workload.StaleReports, workload.Binary, 6, 30_000)
		s.Seed = seed
		c := startLoadedCluster(t, s)
		c.runFor(80 * time.Second)
		if _, last := c.getMigrationRates(); last > float64(s.NodeCount) {
			t.Errorf("seed %d: %.1f migrations a second remain, expected at most %d", seed, last, s.NodeCount)
			return
		}
	}
}

func TestHeavyMasterLevelsQuickly(t *testing.T) {
	skipUnderRaceDetector(t)
	for _, names := range []workload.Shape{workload.Frames, workload.Opaque, workload.Flat} {
		t.Run(string(names), func(t *testing.T) {
			t.Parallel()
			s := newSetup(workload.HeavyMaster, names, 8, 60_000)
			s.Rate /= 4
			c := startLoadedCluster(t, s)
			startMastery := c.getHighestMastery()
			if elapsed := c.measureTimeUntil(func() bool { return c.getHighestMastery() <= levelMastery }); startMastery < 4 || elapsed > 15*time.Second {
				t.Errorf("mastery fell from %.2f to %.2f in %v, expected from over 4 within 15 s", startMastery, levelMastery, elapsed)
			}
			if names != workload.Flat { // whose 70,000 groups cannot move within both bounds
				c.requireMigrationBound(t)
			} else if highest, _ := c.getMigrationRates(); highest > 7500 || c.countRefusals() > 0 {
				t.Errorf("up to %.0f migrations a second and %d refusals, expected at most 7,500 and none", highest, c.countRefusals())
			}
		})
	}
}

func TestFlatNamesCauseNoMigrationStorm(t *testing.T) {
	skipUnderRaceDetector(t)
	t.Parallel()
	c := startLoadedCluster(t, newSetup(workload.Studio, workload.Flat, 40, 10_000))
	c.runFor(10 * time.Second)
	if highest, _ := c.getMigrationRates(); highest == 0 || highest > 1500 {
		t.Errorf("up to %.0f migrations a second, expected 1 to 1,500", highest)
	}
}

func TestOneDirectoryIsMasteredEvenly(t *testing.T) {
	skipUnderRaceDetector(t)
	knownissue.ExpectFailure(t, "times the mean")
	s := newSetup(workload.Studio, workload.OneDirectory, 64, 5000)
	s.Rate /= 10
	c := startLoadedCluster(t, s)
	c.runFor(30 * time.Second)
	if mastery := c.getHighestMastery(); mastery > levelMastery {
		t.Errorf("one node masters %.2f times the mean", mastery)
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
	c.requireMigrationBound(t)
}

func TestFastFillWithStaleReportsIsNotRefused(t *testing.T) {
	skipUnderRaceDetector(t)
	for seed := *firstSeed; seed < *firstSeed+8; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			checkFastFill(t, seed)
		})
	}
}

func checkFastFill(t *testing.T, seed uint64) {
	t.Helper()
	s := newSetup(workload.StaleReports, workload.Frames, 12, 62_500)
	s.capBytes, s.Seed = 12_700_000, seed
	c := startTestCluster(t, s)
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
	c.requireMigrationBound(t)
}

// The formula is that of docs/remastering.md.
func TestSizingFormulaMatchesTheCount(t *testing.T) {
	skipUnderRaceDetector(t)
	for _, names := range []workload.Shape{workload.Frames, workload.Opaque, workload.Flat, workload.Mixed, workload.OCFS2} {
		t.Run(string(names), func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, newSetup(workload.Studio, names, 8, 30_000))
			c.preloadLocks()
			var usedBytes int64
			expected, isCounted := int64(0), make(map[any]bool)
			for _, n := range c.nodes {
				statistics := n.engine.GetStatistics()
				usedBytes += statistics.UsedBytes - statistics.BufferBytes
				expected += 64*statistics.HeldLocks + n.estimateFileBytes(isCounted)
			}
			if ratio := float64(usedBytes) / float64(expected); ratio < 0.85 || ratio > 1.02 {
				t.Errorf("the locks take %d bytes, and the formula gives %d", usedBytes, expected)
			}
		})
	}
}

// estimateFileBytes returns the formula's terms for the node's groups and leaves, and for the files and groups not in isCounted.
func (n *node) estimateFileBytes(isCounted map[any]bool) (bytes int64) {
	keys := make(map[string]bool)
	for _, files := range n.generator.Held {
		for file := files.First; file < files.First+workload.File(files.Count); file++ {
			key, parsed := resource.AppendGroupKey(nil, nil, n.Names.AppendName(nil, file), n.view.GroupDigits)
			keys[string(key)] = true
			leafBytes := computeNameBytes(len(parsed.Leaf))
			if bytes += leafBytes; !isCounted[file] {
				isCounted[file], bytes = true, bytes+32+leafBytes
			}
		}
	}
	for key := range keys {
		nameBytes := computeNameBytes(len(key))
		if bytes += 96 + nameBytes; !isCounted[key] {
			isCounted[key], bytes = true, bytes+128+2*nameBytes
		}
	}
	return bytes
}

func computeNameBytes(length int) int64 {
	if length == 0 {
		return 0
	}
	return 32 * int64(1+(length-18+22)/23)
}

func skipUnderRaceDetector(t *testing.T) {
	t.Helper()
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector would take minutes over one goroutine")
	}
}
