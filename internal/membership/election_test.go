package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// repeatElections ends each coordinator's term at random intervals of up to maxInterval.
func (s *simulator) repeatElections(maxInterval time.Duration) {
	if host := s.findCoordinator(); host != nil {
		term := host.process.machine.coordinator.term
		for _, v := range s.checks.latest.Voters {
			s.step(s.hosts[v.Node-1].process, func(m *Machine) { m.replica.raiseTerm(term + 1) })
		}
	}
	s.schedule(maxInterval/2+s.drawDuration(maxInterval/2), func() { s.repeatElections(maxInterval) })
}

func TestSuspicionSurvivesElections(t *testing.T) {
	for _, maxInterval := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, 1400 * time.Millisecond} {
		t.Run(fmt.Sprint(maxInterval), func(t *testing.T) {
			runSeeds(t, simOptions{nodeCount: 9, voterCount: 5}, func(s *simulator) {
				s.runFor(2 * time.Second)
				s.repeatElections(maxInterval)
				s.runFor(s.drawDuration(3 * time.Second))
				s.powerOff(s.hosts[8])
				s.waitUntil(DefaultFailureTimeout+2*time.Second, "a death", func() bool { return len(s.listDeadNodes()) > 0 })
				s.runFor(5 * DefaultFailureTimeout)
				if dead := s.listDeadNodes(); !slices.Equal(dead, []uint32{9}) {
					s.failf("nodes %v were declared dead, expected only node 9", dead)
				}
			})
		})
	}
}

func TestCoordinatorWithoutCountsAdoptsThoseOfTheVoters(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		s.runFor(2 * time.Second)
		s.powerOff(s.hosts[4])
		s.runFor(4 * time.Second)
		former := s.findCoordinator()
		successor := s.hosts[former.node%3].process.machine
		successor.probing.request = nil
		s.step(former.process, func(m *Machine) { m.replica.transferLeadership(successor.replica.id) })
		s.waitUntil(3*time.Second, "a death", func() bool { return len(s.listDeadNodes()) > 0 })
	})
}

func TestVoterRestartsDoNotInterruptASlowFence(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		s.runFor(2 * time.Second)
		s.minJobDuration = 4 * time.Second
		dead, voter := s.hosts[4].process, s.hosts[s.findCoordinator().node%3]
		s.killProcess(dead.host)
		s.runFor(3 * time.Second)
		s.killProcess(voter)
		s.stopClients(voter)
		s.startProcess(voter)
		s.waitUntil(2*time.Second, "the release of the locks", func() bool { return dead.isReleased })
	})
}

// The delays and stalls are those of machines whose processors are all overloaded.
func TestSlowMessagesSuspendNoNode(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		s.slowRate, s.maxDelay = 1, 600*time.Millisecond
		isSuspended := func(host *simHost) bool { return host.process == nil || !s.hasLease(host.process) }
		for range 24 {
			if s.runUntil(5*time.Second, func() bool { return slices.ContainsFunc(s.hosts, isSuspended) }) {
				s.failf("a node is suspended, although no renewal takes as long as a lease")
			}
			s.pauseProcess(s.hosts[s.random.IntN(len(s.hosts))], s.drawDuration(1500*time.Millisecond))
		}
	})
}

// The coordinator's requests to hand over are lost for longer than any suspicion may last, and so are its grants.
func TestLateSuccessorGrantsLeasesBeforeItDeclaresDeaths(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		faulty, endTime := s.findCoordinator(), s.now+6*DefaultFailureTimeout
		s.holdMessage = func(message *Message) bool {
			if message.Raft != nil {
				decoded, err := decodeRaftMessage(message.Raft.Data)
				return err == nil && decoded.GetType() == raftpb.MsgTimeoutNow && s.now < endTime
			}
			return message.From.Node == faulty.node && message.Update != nil
		}
		s.runFor(8 * DefaultFailureTimeout)
		if dead := s.listDeadNodes(); len(dead) > 0 || !s.isHealthy() {
			s.failf("nodes %v were declared dead, expected a healthy cluster", dead)
		}
	})
}

func TestVotersWithSlowDisksElectACoordinator(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		runSeeds(t, simOptions{nodeCount: voterCount, voterCount: voterCount}, func(s *simulator) {
			s.minWriteDuration = 1200 * time.Millisecond
			s.powerOff(s.findCoordinator())
			s.waitUntil(20*time.Second, "a coordinator", func() bool { return s.findCoordinator() != nil })
		})
	}
}

func TestOldSlowWritesDelayNoElection(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 3, voterCount: 3}, func(s *simulator) {
		s.minWriteDuration = 2 * time.Second
		s.submitRequest(s.hosts[0].process, Request{Kind: RequestPausePolicy})
		s.runFor(time.Minute)
		s.minWriteDuration = 0
		s.powerOff(s.findCoordinator())
		s.lossRate = 1 // The first campaigns fail.
		s.runFor(3 * time.Second)
		s.lossRate = 0
		s.waitUntil(3*time.Second, "a coordinator", func() bool { return s.findCoordinator() != nil })
	})
}

func TestCandidateWaitsForTheVoteOfASlowDisk(t *testing.T) {
	for _, delay := range []time.Duration{1400 * time.Millisecond, 3 * time.Second} {
		runSeeds(t, simOptions{nodeCount: 3, voterCount: 3}, func(s *simulator) {
			coordinator := s.findCoordinator()
			s.hosts[coordinator.node%3].writeDelay = delay
			s.powerOff(coordinator)
			s.waitUntil(promisedResumptionLimit, "a coordinator", func() bool { return s.findCoordinator() != nil })
		})
	}
}
