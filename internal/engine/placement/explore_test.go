package placement_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
)

var (
	firstSeed        = flag.Uint64("seed", 1, "seed of the workloads")
	scenarioName     = flag.String("scenario", "", "scenario that TestExplore runs")
	shapeName        = flag.String("names", string(workload.Frames), "name shape for TestExplore")
	baselineName     = flag.String("baseline", "", "naive policy for TestExplore")
	nodeCount        = flag.Int("nodes", 96, "node count for TestExplore")
	joinCount        = flag.Int("join", 0, "nodes that join when the traffic of TestExplore starts")
	resourcesPerNode = flag.Int64("resources-per-node", workload.ResourcesPerNode/10, "held resources for TestExplore")
	capBytes         = flag.Int64("cap-bytes", 0, "memory cap for TestExplore")
	duration         = flag.Duration("duration", time.Minute, "virtual time of the traffic of TestExplore")
)

// TestExplore prints the figures of the run that its flags describe, every 10 s of virtual time.
func TestExplore(t *testing.T) {
	if *scenarioName == "" {
		t.Skip("-scenario is not set")
	}
	s := newSetup(workload.Scenario(*scenarioName), workload.Shape(*shapeName), *nodeCount, *resourcesPerNode)
	s.capBytes, s.variant.Baseline = *capBytes, experiment.Baseline(*baselineName)
	if err := s.Normalize(); err != nil {
		t.Fatal(err)
	}
	if err := s.variant.Validate(); err != nil {
		t.Fatal(err)
	}
	c := startCluster(t, s)
	c.preloadLocks()
	c.applyPlacements()
	if *joinCount > 0 {
		c.addNodes(*joinCount)
	}
	for c.startTraffic(); ; c.runFor(10 * time.Second) {
		c.logFigures()
		c.resetShotCounts()
		if c.now-c.trafficStart >= *duration {
			break
		}
	}
}

func (c *cluster) logFigures() {
	migrations := make(map[string]uint64)
	var usedBytes, peakBytes, requesterBytes int64
	for _, n := range c.nodes {
		statistics := n.engine.GetStatistics()
		usedBytes, peakBytes, requesterBytes = usedBytes+statistics.UsedBytes, max(peakBytes, statistics.PeakBytes), max(requesterBytes, statistics.RequesterBytes)
		for trigger, count := range statistics.Migrations {
			if count > 0 {
				migrations[trigger] += count
			}
		}
	}
	highestRate, lastRate := c.getMigrationRates()
	c.t.Logf("%v: mastery %.2f to %.2f, moves/s %.0f (highest %.0f) %v, shots %.0f%% local, %d refusals, cap use %d%% (peak %d%%, requester %d%%)",
		c.now-c.trafficStart, slices.Min(c.listMastery()), c.getHighestMastery(), lastRate, highestRate, migrations, 100*c.getShotLocality(),
		c.countRefusals(), 100*usedBytes/int64(len(c.nodes))/c.capBytes, 100*peakBytes/c.capBytes, 100*requesterBytes/c.capBytes)
}
