// Policysim runs the benchmark's workloads on real engines in virtual time, without faults, and prints the
// remastering policy's figures every 10 s. Counts and fractions equal those of real processes, and a seed
// determines them.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
)

var (
	firstSeed        = flag.Uint64("seed", 1, "seed of the workloads")
	scenarioName     = flag.String("scenario", "", "scenario")
	shapeName        = flag.String("names", string(workload.Frames), "name shape")
	baselineName     = flag.String("baseline", "", "naive policy")
	nodeCount        = flag.Int("nodes", 96, "node count")
	joinCount        = flag.Int("join", 0, "nodes that join when the traffic starts")
	resourcesPerNode = flag.Int64("resources-per-node", workload.ResourcesPerNode/10, "held resources")
	capBytes         = flag.Int64("cap-bytes", 0, "memory cap")
	rateFactor       = flag.Float64("rate-factor", 1, "multiple of the studio's operations a second")
	allowsDelegation = flag.Bool("allow-delegation", false, "let nodes grant shared locks")
	locksAncestors   = flag.Bool("lock-ancestors", false, "also lock the directories above each file")
	firstUserCount   = flag.Int("first-users", 0, "nodes that create the shared groups; the policy starts 3 s into the traffic")
	duration         = flag.Duration("duration", time.Minute, "virtual time of the traffic")
)

func main() {
	flag.Parse()
	s := newSetup(workload.Scenario(*scenarioName), workload.Shape(*shapeName), *nodeCount, *resourcesPerNode)
	s.capBytes, s.variant.Baseline = *capBytes, experiment.Baseline(*baselineName)
	s.Rate, s.allowsDelegation, s.LocksAncestors = *rateFactor*s.Rate, *allowsDelegation, *locksAncestors
	if err := errors.Join(s.Normalize(), s.variant.Validate()); err != nil {
		log.Fatal(err)
	}
	c := startCluster(s)
	defer c.close()
	if *firstUserCount > 0 {
		c.skewSharedGroups(min(*firstUserCount, s.NodeCount))
	} else {
		c.preloadLocks()
		c.applyPlacements()
	}
	if *joinCount > 0 {
		c.addNodes(*joinCount)
	}
	for c.startTraffic(); ; c.runFor(10 * time.Second) {
		c.printFigures()
		c.counts = trafficCounts{}
		if c.now-c.trafficStart >= *duration {
			break
		}
	}
}

func (c *cluster) printFigures() {
	migrations := make(map[string]uint64)
	var usedBytes, peakBytes, requesterBytes int64
	for _, n := range c.nodes {
		statistics := n.engine.GetStatistics()
		usedBytes += statistics.UsedBytes
		peakBytes = max(peakBytes, statistics.PeakBytes)
		requesterBytes = max(requesterBytes, statistics.RequesterBytes)
		for trigger, count := range statistics.Migrations {
			if count > 0 {
				migrations[trigger] += count
			}
		}
	}
	highestRate, lastRate := c.getMigrationRates()
	fmt.Printf("%v: mastery %.2f to %.2f, moves/s %.0f (highest %.0f) %v, shots %.0f%% local (%.0f%% from the second use), ",
		c.now-c.trafficStart, slices.Min(c.listMastery()), c.getHighestMastery(), lastRate, highestRate, migrations,
		100*c.counts.shotGrants.getLocality(), 100*c.counts.reuseGrants.getLocality())
	fmt.Printf("%d refusals, %d bytes a resource, cap use %d%% (peak %d%%, requester %d%%), %d kB sent, ",
		c.countRefusals(), usedBytes/c.ResourceCount, 100*usedBytes/int64(len(c.nodes))/c.capBytes,
		100*peakBytes/c.capBytes, 100*requesterBytes/c.capBytes, c.counts.peerBytes/1000)
	fmt.Println(c.counts.format())
}
