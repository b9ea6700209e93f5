package membership

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

var largeNodeCount = flag.Int("membership.nodes", defaultLargeNodeCount, "number of nodes in the tests of a large cluster")

func (s *simulator) requireDepartureCount(expected int) {
	s.t.Helper()
	departed := map[uint64]bool{}
	for _, committed := range s.checks.states {
		for _, d := range committed.Departures {
			departed[d.Incarnation] = true
		}
	}
	if len(departed) != expected {
		s.failf("%d members were removed, expected %d; the latest: %+v", len(departed), expected, s.checks.latest.Departures[max(0, len(s.checks.latest.Departures)-2):])
	}
}

// reportPhase logs the duration of a phase that began at startTime, and the totals so far.
func (s *simulator) reportPhase(name string, startTime time.Duration) {
	s.t.Logf("%s: %v; %d views, %d terms, longest backlog %v", name, s.now-startTime, len(s.checks.views), len(s.checks.leaders)-1, s.congestion.maxBacklog)
	s.congestion.maxBacklog = 0
}

// The phases share one cluster, since its start is the most expensive part.
func TestLargeCluster(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, simOptions{seed: *firstSeed, nodeCount: *largeNodeCount, voterCount: 5, method: fence.MethodLease, shardCount: view.DefaultShardCount})
	s.enableCongestion()
	startTime := s.now
	s.startStoppedHosts()
	s.waitUntilHealthy(time.Minute)
	s.reportPhase("start", startTime)
	s.requireSameView(10 * time.Second)
	s.requireDepartureCount(0)

	startTime = s.now
	silent := s.getLastHost().process
	s.powerOff(silent.host)
	s.requireBetween("the removal of a silent member", s.measureRemoval(silent), 5*time.Second, 7*time.Second)
	s.reportPhase("silent member", startTime)

	startTime = s.now
	s.pauseProcess(s.findCoordinator(), 3*time.Second)
	s.runFor(DefaultFailureTimeout + time.Second) // Every lease from before the stall has ended.
	s.waitUntilHealthy(30 * time.Second)
	s.reportPhase("stalled coordinator", startTime)
	s.requireSameView(10 * time.Second)

	startTime = s.now
	silent = s.findCoordinator().process
	s.powerOff(silent.host)
	s.requireBetween("the removal of a silent coordinator", s.measureRemoval(silent), 7*time.Second, 30*time.Second)
	s.waitUntilHealthy(30 * time.Second)
	s.reportPhase("silent coordinator", startTime)
	s.runFor(10 * time.Second)
	s.requireDepartureCount(2)

	startTime = s.now
	rack := s.hosts[len(s.hosts)/2:][:len(s.hosts)/10]
	for _, host := range rack {
		s.powerOff(host)
	}
	s.waitUntilHealthy(8 * time.Second)
	s.reportPhase("silent rack", startTime)
	s.requireDepartureCount(2 + len(rack))
}

func TestRestartOfLargeClusterRunsNoAgent(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, simOptions{seed: *firstSeed, nodeCount: *largeNodeCount, voterCount: 5})
	s.startStoppedHosts()
	s.waitUntilHealthy(time.Minute)
	s.powerOffAll()
	s.enableCongestion()
	startTime := s.now
	s.startStoppedHosts()
	s.waitUntilHealthy(90 * time.Second)
	s.reportPhase("restart", startTime)
	if index := slices.IndexFunc(s.hosts, func(host *simHost) bool { return host.process == nil }); index >= 0 {
		s.failf("node %d was fenced while it waited for its turn to join", index+1)
	}
}

func startLargeSimulator(t *testing.T) *simulator {
	s := startSimulator(t, simOptions{nodeCount: 2 * smallClusterSize, voterCount: 3, method: fence.MethodLease})
	s.runFor(2 * DefaultFailureTimeout)
	return s
}

func TestMembersThatReturnOneByOneAreNotEvicted(t *testing.T) {
	s := startLargeSimulator(t)
	for index, host := range s.hosts[100:110] {
		s.pauseProcess(host, 4*time.Second+time.Duration(index)*time.Second)
	}
	dead := s.getLastHost().process
	s.powerOff(dead.host)
	s.requireBetween("the removal", s.measureRemoval(dead), 13*time.Second, 20*time.Second)
	s.requireDepartureCount(1)
}

func TestSlowLinksEvictNobodyAndBrokenOnesAreResolved(t *testing.T) {
	s := startLargeSimulator(t)
	for range 4 { // There are always reports, and none lasts.
		for _, hosts := range [][]*simHost{s.hosts[10:50], s.hosts[50:90]} {
			s.reportPairs(hosts)
			s.runFor(10 * time.Second)
			withdrawReports(hosts)
		}
	}
	s.requireDepartureCount(0)
	s.reportPairs(s.hosts[10:50])
	s.runFor(30 * time.Second)
	s.requireDepartureCount(20)
}

// Of the 30 s until service resumes, the first report can take 10 s and the recovery 1 s.
func TestMemberWithBrokenLinksIsRemovedInTimeAtFullSize(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, simOptions{nodeCount: referenceClusterSize, voterCount: 3, method: fence.MethodLease})
	s.startStoppedHosts()
	s.waitUntilHealthy(time.Minute)
	s.runFor(2 * DefaultFailureTimeout)
	broken := s.getLastHost()
	for _, reporter := range s.hosts[10:30] {
		s.reportUnreachable(reporter, broken)
	}
	s.requireBetween("the removal", s.measureRemoval(broken.process), 6*time.Second, 14*time.Second)
	s.requireDepartureCount(1)
}

func TestOnlyVoterKeepsItsTermThroughAStall(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 3, voterCount: 1}, func(s *simulator) {
		before := s.hosts[0].process.machine.coordinator
		s.pauseProcess(s.hosts[0], time.Minute)
		if s.requireSameView(70 * time.Second); s.hosts[0].process.machine.coordinator != before {
			s.failf("the only voter stepped down")
		}
	})
}
