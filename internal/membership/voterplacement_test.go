package membership

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// runPlacementSeeds runs scenario on a cluster whose voters have had time to move. label sets each host's rack and site.
func runPlacementSeeds(t *testing.T, options simOptions, label func(*simHost), scenario func(*simulator)) {
	t.Parallel()
	for options.seed = range *scenarioSeedCount {
		s := newSimulator(t, options)
		for _, host := range s.hosts {
			label(host)
		}
		s.startStoppedHosts()
		s.waitUntilHealthy(5 * time.Second)
		s.requireUnbrokenLeases(2 * DefaultFailureTimeout)
		scenario(s)
	}
}

func labelRacksOfFour(host *simHost) { host.rack = fmt.Sprint((host.node - 1) / 4) }

// requireVoterCounts requires expected as the sorted numbers of voters in the racks that have any, and no further change.
func (s *simulator) requireVoterCounts(expected ...int) {
	s.t.Helper()
	s.runFor(2 * DefaultFailureTimeout)
	voters, countsByRack := s.checks.latest.Voters, map[string]int{}
	for _, v := range voters {
		countsByRack[s.hosts[v.Node-1].rack]++
	}
	if counts := slices.Sorted(maps.Values(countsByRack)); !slices.Equal(counts, expected) {
		s.failf("the racks have %v voters, expected %v", countsByRack, expected)
	}
	if s.runFor(time.Minute); !slices.EqualFunc(voters, s.checks.latest.Voters, func(a, b replicated.Voter) bool { return a.ID == b.ID }) {
		s.failf("the voters went from %v to %v", voters, s.checks.latest.Voters)
	}
}

func TestVotersOutlastTheLossOfAnyRack(t *testing.T) {
	runPlacementSeeds(t, simOptions{nodeCount: 12, voterCount: 5}, labelRacksOfFour, func(s *simulator) {
		s.requireVoterCounts(1, 2, 2)
		rack := s.hosts[4*(s.seed%3):][:4]
		for _, host := range rack {
			s.powerOff(host)
		}
		s.waitUntilHealthy(promisedResumptionLimit)
		s.requireDeadNodes(rack[0].node, rack[1].node, rack[2].node, rack[3].node)
		s.requireVoterCounts(2, 3)
		s.startStoppedHosts()
		s.runFor(promisedResumptionLimit)
		s.requireVoterCounts(1, 2, 2)
	})
}

func TestDrainedVoterIsReplacedFromItsOwnRack(t *testing.T) {
	runPlacementSeeds(t, simOptions{nodeCount: 12, voterCount: 3}, labelRacksOfFour, func(s *simulator) {
		version := s.checks.latest.Version
		s.step(s.hosts[listVoterNodes(s.checks.latest.Voters)[2]-1].process, (*Machine).Drain)
		s.requireVoterCounts(1, 1, 1)
		if count := s.checks.latest.Version - version; count > 5 {
			s.failf("the drain took %d changes, expected 5 for one replacement", count)
		}
	})
}

func TestStoppedVoterKeepsItsVoteAmongRacks(t *testing.T) {
	runPlacementSeeds(t, simOptions{nodeCount: 12, voterCount: 5}, labelRacksOfFour, func(s *simulator) {
		voters := listVoterNodes(s.checks.latest.Voters)
		s.stopDaemon(s.hosts[voters[s.seed%5]-1])
		if s.runFor(time.Minute); !slices.Equal(voters, listVoterNodes(s.checks.latest.Voters)) {
			s.failf("the voters went from %v to %v", voters, listVoterNodes(s.checks.latest.Voters))
		}
	})
}

func TestVotersMoveToThePrimarySite(t *testing.T) {
	label := func(host *simHost) {
		if host.node <= 4 {
			host.rack, host.site = fmt.Sprint(host.node), "cloud"
		} else {
			host.rack = "primary"
		}
	}
	runPlacementSeeds(t, simOptions{nodeCount: 8, voterCount: 3}, label, func(s *simulator) {
		s.requireVoterCounts(3)
		s.isolateHosts(s.hosts[:4]...)
		s.runFor(promisedResumptionLimit)
		s.requireDeadNodes(1, 2, 3, 4)
	})
}
