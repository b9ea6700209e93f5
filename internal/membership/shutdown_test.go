package membership

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// simLeaveTimeout is the time after which a stopping daemon exits without having left.
const simLeaveTimeout = 3 * time.Second

// stopDaemon does what SIGTERM does to a daemon without holders, and waits for its exit.
func (s *simulator) stopDaemon(host *simHost) {
	p := host.process
	s.step(p, (*Machine).Stop)
	s.step(p, (*Machine).Leave)
	s.runUntil(simLeaveTimeout, func() bool { return host.process == nil })
	s.runUntil(simLeaveTimeout, func() bool { return host.process == nil || !p.machine.member.hasCoordinator() })
	s.exitProcess(p)
	s.stopClients(host)
}

// injectStop stops some daemons at about the same time.
func (f *faultInjector) injectStop(first *simHost) {
	fraction := []float64{0, 0.5, 1}[f.random.IntN(3)]
	for _, host := range f.hosts {
		if p := host.process; p != nil && (host == first || f.drawChance(fraction)) {
			f.tracef("stop node %d in order", host.node)
			f.step(p, (*Machine).Stop)
			f.schedule(f.drawDuration(time.Second), func() { f.step(p, (*Machine).Leave) })
			f.schedule(time.Second+simLeaveTimeout, func() { f.exitProcess(p) })
		}
	}
}

func TestRandomFaultsWithStops(t *testing.T) {
	stop := (*faultInjector).injectStop
	runEachSeed(t, []uint64{604, 937}, *seedCount/2, func(t *testing.T, seed uint64) { runRandomFaults(t, seed, seed%4 == 0, stop, stop, stop) })
}

func (s *simulator) waitUntilServing(timeout time.Duration, hosts ...*simHost) {
	s.t.Helper()
	s.waitUntil(timeout, "exactly the started nodes serve", func() bool {
		return len(s.checks.latest.Members) == len(hosts) && !slices.ContainsFunc(hosts, func(host *simHost) bool {
			return host.process == nil || !s.hasLease(host.process) || host.process.view.Epoch != s.checks.latest.Epoch
		})
	})
}

func (s *simulator) requireVoters(expected ...uint32) {
	s.t.Helper()
	if actual := listVoterNodes(s.checks.latest.Voters); !slices.Equal(actual, expected) {
		s.failf("voters = %v, expected %v", actual, expected)
	}
}

func (s *simulator) requireNoFencedDeparture() {
	s.t.Helper()
	for _, departed := range s.checks.latest.Departures {
		if departed.Cause != "" {
			s.failf("node %d was fenced: %s", departed.Node, departed.Cause)
		}
	}
}

func TestAnyMajorityOfVotersServesAfterStopsInAnyOrder(t *testing.T) {
	for _, options := range []simOptions{
		{nodeCount: 1, voterCount: 1}, {nodeCount: 2, voterCount: 3, initialVoterCount: 1}, {nodeCount: 4, voterCount: 1},
		{nodeCount: 3, voterCount: 3}, {nodeCount: 5, voterCount: 3}, {nodeCount: 8, voterCount: 5},
	} {
		for options.seed = range uint64(24) {
			options.method = []fence.Method{fence.MethodAgent, fence.MethodLease}[options.seed%2]
			s := startSimulator(t, options)
			voters := listVoterNodes(s.checks.latest.Voters)
			for range 2 {
				for _, index := range s.random.Perm(len(s.hosts)) {
					s.stopDaemon(s.hosts[index])
					if s.drawChance(0.5) {
						s.powerOff(s.hosts[index])
					}
					s.runFor(s.drawDuration(20*time.Second) >> (10 * s.random.IntN(2)))
				}
				var started []*simHost
				for _, index := range s.random.Perm(len(voters))[:replicated.GetQuorumSize(len(voters))] {
					started = append(started, s.startProcess(s.hosts[index]).host)
				}
				s.waitUntilServing(15*time.Second, started...)
				s.runFor(30 * time.Second)
				s.requireVoters(voters...)
				s.startStoppedHosts()
				s.waitUntilHealthy(5 * time.Second)
				s.requireNoFencedDeparture()
			}
		}
	}
}

func TestMembersOutliveTheStopOfAMajority(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		runSeeds(t, simOptions{nodeCount: 5, voterCount: voterCount, method: fence.MethodLease}, func(s *simulator) {
			s.getLastHost().process.holdsLocks = true
			for _, host := range s.hosts[:replicated.GetQuorumSize(voterCount)] {
				s.stopDaemon(host)
			}
			s.runFor(time.Minute)
			s.requireWaitReason(s.getLastHost(), "stopped")
			s.startProcess(s.hosts[0])
			running := slices.DeleteFunc(slices.Clone(s.hosts), func(host *simHost) bool { return host.process == nil })
			s.waitUntilServing(4*time.Second, running...)
			s.requireNoFencedDeparture()
		})
	}
}

func TestHolderThatOutlivedTheQuorumIsFenced(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		idle, holder := s.hosts[3], s.hosts[4]
		holder.process.holdsLocks = true
		s.stopDaemon(s.hosts[0])
		s.stopDaemon(s.hosts[1])
		s.isolateHosts(idle)
		s.isolateHosts(holder)
		s.startStoppedHosts()
		s.waitUntilServing(30*time.Second, s.hosts[:3]...)
		if idle.isOff || !holder.isOff {
			s.failf("expected that of the two unreachable members only the holder is powered off")
		}
	})
}

func TestStoppedVotersWaitForDrainingMembers(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
		slow := s.getLastHost().process
		s.step(slow, (*Machine).Stop)
		for _, host := range s.hosts[:3] {
			s.step(host.process, (*Machine).Stop)
			s.step(host.process, (*Machine).Leave)
		}
		if s.runUntil(20*time.Second, func() bool { return !s.hasLease(slow) }) {
			s.failf("the draining member lost its lease")
		}
		s.step(slow, (*Machine).Leave)
		s.waitUntil(3*time.Second, "the exit of every daemon", func() bool {
			return slow.hasLeft && !slices.ContainsFunc(s.hosts, func(host *simHost) bool { return host.process != nil })
		})
		s.requireVoters(1, 2, 3)
	})
}

func TestOnlyRemovalTakesTheVoteOfAStoppedNode(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		operator := s.getLastHost().process
		s.stopDaemon(s.hosts[0])
		s.step(s.hosts[1].process, (*Machine).Leave)
		s.runFor(time.Minute)
		s.requireVoters(1, 3, 4)
		for node, expected := range []string{2: "is not a voter", 3: "has not been stopped"} {
			if expected == "" {
				continue
			}
			response := s.submitRequest(operator, Request{Kind: RequestRemoveVoter, Node: uint32(node)})
			if !strings.Contains(response.Error, expected) {
				s.failf("error for node %d = %q, expected %q", node, response.Error, expected)
			}
		}
		if response := s.submitRequest(operator, Request{Kind: RequestRemoveVoter, Node: 1}); response.Error != "" {
			s.failf("removal of voter 1: %s", response.Error)
		}
		s.waitUntilHealthy(2 * time.Second)
		s.requireVoters(3, 4, 5)
	})
}

func TestConfiguredVoterTakesItsVoteBack(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		s.powerOff(s.hosts[1])
		s.waitUntilHealthy(15 * time.Second)
		s.requireVoters(1, 3, 4)
		s.startStoppedHosts()
		s.runFor(time.Minute)
		s.requireVoters(1, 2, 3)

		s.hosts[1].diskResumeTime = s.now + 15*time.Second
		s.submitRequest(s.hosts[0].process, Request{Kind: RequestPausePolicy})
		s.runFor(time.Minute)
		s.requireVoters(1, 3, 4) // An incarnation that has failed as a voter does not get the vote again.
	})
}

// The coordinator proposes the removal of the other members just before its exit, so the next one commits it.
func TestLastMembersLearnOfARemovalFromThePreviousTerm(t *testing.T) {
	for seed := range uint64(100) {
		s := startSimulator(t, simOptions{seed: seed, nodeCount: 3, voterCount: 3})
		for _, host := range s.hosts {
			s.step(host.process, (*Machine).Drain)
		}
		s.runFor(5 * time.Second)
		first, leave := s.findCoordinator().process, func(m *Machine) { m.Stop(); m.Leave() }
		s.step(first, leave)
		for deadline := s.now + time.Second; s.now < deadline && !first.machine.coordinator.isProposing; {
			s.runFor(20 * time.Microsecond)
		}
		others := slices.DeleteFunc(slices.Clone(s.hosts), func(host *simHost) bool { return host == first.host })
		delay := s.drawDuration(time.Millisecond)
		for _, host := range others {
			p := host.process
			s.schedule(delay, func() { s.step(p, leave) })
		}
		isCoordinator := func(host *simHost) bool { return host.process != nil && host.process.machine.coordinator != nil }
		for deadline := s.now + time.Second; s.now < deadline; s.runFor(20 * time.Microsecond) {
			if index := slices.IndexFunc(others, isCoordinator); index >= 0 {
				s.pauseProcess(others[1-index], 100*time.Millisecond)
				break
			}
		}
		s.waitUntil(10*time.Second, "the exit of all daemons", func() bool {
			return !slices.ContainsFunc(s.hosts, func(host *simHost) bool { return host.process != nil })
		})
	}
}

func TestVoterThatIsFencedDuringItsStopLosesItsVote(t *testing.T) {
	for _, method := range []fence.Method{fence.MethodAgent, fence.MethodLease} {
		runSeeds(t, simOptions{nodeCount: 5, voterCount: 3, method: method}, func(s *simulator) {
			s.step(s.hosts[1].process, (*Machine).Stop)
			s.waitUntil(3*time.Second, "a stopped voter", func() bool { return len(s.checks.latest.ListStoppedVoters()) == 1 })
			s.powerOff(s.hosts[1])
			s.runFor(30 * time.Second)
			s.requireVoters(1, 3, 4)
			s.startStoppedHosts()
			s.runFor(time.Minute)
			s.requireVoters(1, 2, 3)
			s.stopDaemon(s.hosts[1])
			s.runFor(30 * time.Second)
			s.requireVoters(1, 2, 3) // The earlier death does not count against an orderly stop.
		})
	}
}

func TestLastVoterLearnsOfARemovalWhoseUpdateWasLost(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		runSeeds(t, simOptions{nodeCount: voterCount, voterCount: voterCount}, func(s *simulator) {
			coordinator := s.findCoordinator().process
			last := s.hosts[int(coordinator.host.node)%voterCount].process
			var removalTime time.Duration
			s.holdMessage = func(message *Message) bool {
				if removalTime == 0 && len(coordinator.machine.replica.storage.State.Members) == 0 {
					removalTime = s.now
				}
				return message.To.Address == last.host.address && removalTime != 0 && s.now < removalTime+100*time.Millisecond
			}
			for _, host := range s.hosts {
				s.step(host.process, (*Machine).Leave)
			}
			s.waitUntil(simLeaveTimeout, "the exit of all daemons", func() bool {
				return last.hasLeft && !slices.ContainsFunc(s.hosts, func(host *simHost) bool { return host.process != nil })
			})
		})
	}
}
