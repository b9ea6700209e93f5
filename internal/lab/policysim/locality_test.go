package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// largeCapBytes keeps the cached locations of a test's few files from being evicted early.
const largeCapBytes = 400 << 20

// measureSteadyTraffic returns the counts and the migrations a second of 10 s of traffic after 20 s.
func measureSteadyTraffic(t *testing.T, s setup) (counts trafficCounts, migrationRate float64) {
	t.Helper()
	c := startLoadedCluster(t, s)
	c.runFor(20 * time.Second)
	c.counts = trafficCounts{}
	c.runFor(10 * time.Second)
	_, migrationRate = c.getMigrationRates()
	return c.counts, migrationRate
}

func TestLoadsWithoutLocalityCostNoMoreThanWithoutMoves(t *testing.T) {
	skipUnderRaceDetector(t)
	for scenario, names := range map[workload.Scenario]workload.Shape{
		workload.SharedTree: workload.SmallDirectories,
		workload.ShortScans: workload.SourceTrees,
		workload.Handoff:    workload.SmallDirectories,
	} {
		t.Run(string(scenario), func(t *testing.T) {
			t.Parallel()
			s := newSetup(scenario, names, *nodeCount, 1000)
			s.capBytes, s.Rate = largeCapBytes, s.Rate/20
			actual, migrationRate := measureSteadyTraffic(t, s)
			s.variant.Baseline = experiment.Static
			static, _ := measureSteadyTraffic(t, s)
			if actual.getPacketsPerGrant() > 1.05*static.getPacketsPerGrant() ||
				actual.getSlowFraction() > static.getSlowFraction()+0.005 || migrationRate > maxMigrationRate/10 {
				t.Errorf("%.0f migrations a second and %s; without moves %s", migrationRate, actual.format(), static.format())
			}
		})
	}
}

func TestFlatNamesMoveToTheirMainUser(t *testing.T) {
	skipUnderRaceDetector(t)
	t.Parallel()
	s := newSetup(workload.OwnFiles, workload.Flat, *nodeCount, 1000)
	s.capBytes, s.Rate = largeCapBytes, s.Rate/20
	// Nine in ten requests are the main user's.
	if counts, migrationRate := measureSteadyTraffic(t, s); counts.grants.getLocality() < 0.88 || migrationRate > maxMigrationRate/10 {
		t.Errorf("%.0f migrations a second and %s", migrationRate, counts.format())
	}
}

func TestBusySharedGroupsLevel(t *testing.T) {
	skipUnderRaceDetector(t)
	for _, allowsDelegation := range []bool{false, true} {
		t.Run(fmt.Sprint("delegation=", allowsDelegation), func(t *testing.T) {
			t.Parallel()
			s := newSetup(workload.SharedTree, workload.Hashes, 12, 15_000)
			s.capBytes, s.allowsDelegation = largeCapBytes, allowsDelegation
			c := startTestCluster(t, s)
			c.skewSharedGroups(2)
			startMastery := c.getHighestMastery()
			c.runFor(15 * time.Second)
			mastery := c.getHighestMastery()
			c.runFor(15 * time.Second)
			if _, rate := c.getMigrationRates(); startMastery < 2 || mastery > levelMastery || rate > 1 {
				t.Errorf("mastery fell from %.2f to %.2f in 15 s, and %.1f groups a second still move", startMastery, mastery, rate)
			}
		})
	}
}

// readFiles has n read each of files, two in each step.
func (n *node) readFiles(files []workload.File) {
	for index, file := range files {
		n.startJob(workload.Task{Activity: workload.Playback, File: file, Modes: workload.ReadModes, NextMode: resource.NoMode})
		if index%2 == 1 {
			n.runStep()
		}
	}
	n.runFor(10 * stepTime)
}

// A shot's first pass can be local only for groups of many files.
func TestLargeShotIsLocalFromItsSecondPass(t *testing.T) {
	skipUnderRaceDetector(t)
	const fileCount, passCount = 5000, 6
	for _, names := range workload.Shapes {
		t.Run(string(names), func(t *testing.T) {
			t.Parallel()
			s := newSetup(workload.Footprint, names, 3, fileCount)
			s.capBytes = 1_500_000_000
			c := startTestCluster(t, s)
			holder := c.nodes[0].generator
			holder.Held = slices.Concat(holder.Held, c.nodes[1].generator.Held, c.nodes[2].generator.Held)
			c.preloadNodes(c.nodes[:1])
			var files []workload.File
			for _, held := range holder.Held {
				for offset := range workload.File(held.Count) {
					files = append(files, held.First+offset)
				}
			}
			for range passCount {
				c.nodes[0].readFiles(files)
			}
			for _, n := range []*node{c.nodes[1], c.nodes[2], c.nodes[0]} {
				for pass := range passCount {
					c.counts = trafficCounts{}
					n.readFiles(files)
					if pass > 0 && c.counts.grants.getLocality() < 0.9 {
						t.Errorf("pass %d of node %d: %s", pass, n.id, c.counts.format())
					}
				}
			}
		})
	}
}

func TestGroupWithManyDelegatesStaysDespiteOneWriter(t *testing.T) {
	t.Parallel()
	s := newSetup(workload.Footprint, workload.Frames, 8, 3000)
	s.allowsDelegation = true
	c := startTestCluster(t, s)
	const readFile, writtenFile = workload.File(1), workload.File(2)
	c.nodes[0].readFiles([]workload.File{readFile})
	for second := range 40 {
		for _, n := range c.nodes[1:] {
			n.readFiles([]workload.File{readFile})
		}
		if second >= 20 { // The master has seen no reader for longer than it remembers users.
			c.nodes[1].startJob(workload.Task{File: writtenFile, Modes: workload.SelectKind(resource.Write, resource.EX), NextMode: resource.NoMode})
		}
		c.runFor(time.Second)
	}
	if count := c.countMigrations(); count > 0 || c.nodes[2].engine.CountDelegatedGrants() == 0 {
		t.Errorf("the group moved %d times, and a reader had %d delegated grants", count, c.nodes[2].engine.CountDelegatedGrants())
	}
}
