package membership

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// The tests in this file require that a restart or another node's fault costs a healthy node neither locks nor service.

// restartWithClients replaces the daemon of host, and returns the previous one.
func (s *simulator) restartWithClients(host *simHost) (predecessor *simProcess) {
	predecessor = host.process
	s.killProcess(host)
	s.startProcess(host)
	return predecessor
}

func (s *simulator) requireAdoption(predecessor *simProcess, timeout time.Duration) {
	s.t.Helper()
	s.waitUntil(timeout, fmt.Sprint("the succession on node ", predecessor.host.node), func() bool {
		return predecessor.isAdopted && predecessor.isReleased
	})
}

func TestSuccessorInLargeClusterAsksEverySeed(t *testing.T) {
	s := newSimulator(t, simOptions{nodeCount: smallClusterSize + 16, voterCount: 3, allowsSuccession: true})
	s.startStoppedHosts()
	s.waitUntilHealthy(time.Minute)
	s.powerOff(s.hosts[2])
	s.runFor(15 * time.Second)
	for _, host := range s.hosts[smallClusterSize:] {
		s.requireAdoption(s.restartWithClients(host), time.Second)
	}
}

func TestVoterRestartDoesNotDelayAnotherNodesFence(t *testing.T) {
	for _, restartsAllVoters := range []bool{false, true} {
		t.Run(fmt.Sprint("all=", restartsAllVoters), func(t *testing.T) {
			runSeeds(t, simOptions{nodeCount: 5, voterCount: 3, allowsSuccession: true}, func(s *simulator) {
				coordinator := s.findCoordinator()
				dead, restarted := s.hosts[coordinator.node%3].process, []*simHost{coordinator}
				if restartsAllVoters {
					dead, restarted = s.getLastHost().process, s.hosts[:3]
				}
				s.powerOff(dead.host)
				// A restarted voter wins the election, and admits itself before any renewal arrives.
				releaseTime := s.now + 1500*time.Millisecond
				s.holdMessage = func(message *Message) bool { return message.Renewal != nil && s.now < releaseTime }
				survivor := s.hosts[(coordinator.node+1)%3]
				survivor.process.machine.replica.minElectionTime = s.readClock(survivor) + 2*time.Second
				for _, host := range restarted {
					s.restartWithClients(host)
				}
				s.waitUntil(DefaultFailureTimeout+3*time.Second, "the release of the locks", func() bool { return dead.isReleased })
			})
		})
	}
}

func TestSuccessorOutlastsTheWaitForAnEpoch(t *testing.T) {
	options := simOptions{nodeCount: 4, voterCount: 3, allowsSuccession: true, failureTimeout: 1500 * time.Millisecond}
	runSeeds(t, options, func(s *simulator) {
		s.powerOffAll()
		s.startStoppedHosts()
		s.waitUntilHealthy(15 * time.Second)
		s.runFor(200 * time.Millisecond)
		s.requireAdoption(s.restartWithClients(s.getLastHost()), 3*epochPeriod)
	})
}

func TestLeastCapPermitsASuccession(t *testing.T) {
	s := newSimulator(t, simOptions{nodeCount: 4, voterCount: 3, allowsSuccession: true})
	s.hosts[0].capBytes = 288 << 10
	s.startStoppedHosts()
	s.waitUntilHealthy(5 * time.Second)
	s.requireAdoption(s.restartWithClients(s.getLastHost()), time.Second)
}

func TestCoordinatorHandsOverForASuccessorThatItCannotReach(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3, allowsSuccession: true}, func(s *simulator) {
		s.cutLink(s.findCoordinator(), s.getLastHost())
		s.cutLink(s.getLastHost(), s.findCoordinator())
		s.requireAdoption(s.restartWithClients(s.getLastHost()), DefaultFailureTimeout)
	})
}

func TestStoppedVotersRejoinSoonAfterAFence(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		s.powerOff(s.getLastHost())
		s.waitUntilHealthy(10 * time.Second)
		s.stopDaemon(s.hosts[0])
		s.hosts[3].process.report.RecoveringCount = 1 // A suspended member cannot rebuild the stopped voters' shards.
		s.stopDaemon(s.hosts[1])
		s.startProcess(s.hosts[0])
		s.startProcess(s.hosts[1])
		s.waitUntil(5*time.Second, "the lease of node 4", func() bool { return s.hasLease(s.hosts[3].process) })
	})
}

func TestOutageOfOnlyVoterFencesNobody(t *testing.T) {
	for _, returnDelay := range []time.Duration{time.Second, 5 * time.Second} {
		runSeeds(t, simOptions{nodeCount: 3, voterCount: 1}, func(s *simulator) {
			s.isolateHosts(s.hosts[0])
			s.runFor(15 * time.Second)
			clear(s.cuts)
			s.cutLink(s.hosts[0], s.hosts[2])
			s.runFor(returnDelay)
			clear(s.cuts)
			s.runFor(15 * time.Second)
			s.requireDeadNodes()
		})
	}
}

func requireMembersAfterPowerLossOfOnlyVoter(t *testing.T, nodeCount int) {
	runSeeds(t, simOptions{nodeCount: nodeCount, voterCount: 1, method: fence.MethodLease}, func(s *simulator) {
		member := s.getLastHost().process
		s.powerOff(s.hosts[0])
		s.runFor(10 * time.Second)
		s.startProcess(s.hosts[0])
		if s.runFor(15 * time.Second); !s.isMember(member) || !s.isHealthy() {
			s.failf("the power loss of the only voter has removed node %d", nodeCount)
		}
	})
}

func TestPowerLossOfOnlyVoterKeepsLeaseMembers(t *testing.T) {
	requireMembersAfterPowerLossOfOnlyVoter(t, 3)
}

// Node 2 confirms the silence of node 3, but never learns of its death. A restored disk must not revive released locks.
func TestOnlyVoterNeedsAWitnessToReleaseALeaseMember(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 3, voterCount: 1, method: fence.MethodLease}, func(s *simulator) {
		isolated := s.getLastHost().process
		s.isolateHosts(isolated.host)
		s.runFor(4 * time.Second)
		s.holdChanges(s.hosts[1])
		if s.runFor(DefaultFailureTimeout); !slices.Contains(s.listDeadNodes(), 3) || isolated.isReleased {
			s.failf("expected node 3 to be dead and to keep its locks")
		}
		if pending := s.hosts[0].process.machine.GetStatus().Fences; !strings.Contains(pending[0].LastError, "fence ack 3") {
			s.failf("the pending fences are %+v, expected one that names the acknowledgement", pending)
		}
		s.holdMessage = nil
		s.waitUntil(3*time.Second, "the release of the locks", func() bool { return isolated.isReleased })
	})
}

func TestRecoveryOnEmptyDiskExceedsAnEarlierOffset(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 3, voterCount: 1}, (*simulator).recoverTwiceOnEmptyDisk)
}

// recoverTwiceOnEmptyDisk gives only the first recovery an epoch ahead of the clock.
func (s *simulator) recoverTwiceOnEmptyDisk() {
	for _, minEpoch := range []uint32{500_000_000, 0} {
		s.runFor(2 * epochPeriod)
		recovered, err := NewRecoveredState(nil, RecoverConfig{
			ClusterID: testClusterID, Self: replicated.Peer{Node: 1, Address: s.hosts[0].address}, VoterCount: 1,
			GroupDigits: 2, ShardCount: 64, MinEpoch: minEpoch,
		}, s.getWallTime())
		s.requireSuccess(err)
		s.restoreAllDisks(slices.Concat([]*store.State{recovered}, s.copyDisks()[1:]), store.ProvenanceUnknown)
		s.waitUntilHealthy(15 * time.Second)
	}
}

func TestRunningMemberExposesSeveralOldDisks(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3, method: fence.MethodLease}, func(s *simulator) {
		s.restoreVotersAfterARemoval()
		clear(s.cuts)
		s.requireNoCoordinator()
		s.requireWaitReason(s.hosts[0], "older than what the running member on node 4 has seen")
	})
}

// restoreVotersAfterARemoval restarts all voters on disks that still have the last node, which is cut off and removed.
func (s *simulator) restoreVotersAfterARemoval() {
	disks := s.copyDisks()
	s.isolateHosts(s.getLastHost())
	s.measureRemoval(s.getLastHost().process)
	for index, host := range s.hosts[:s.voterCount] {
		s.restartOnRestoredDisk(host, disks[index])
	}
}

func TestSlowFenceOutlastsRecurringElections(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 9, voterCount: 5}, func(s *simulator) {
		dead := s.getLastHost().process
		s.minJobDuration = 4 * time.Second
		s.repeatElections(1400 * time.Millisecond)
		s.powerOff(dead.host)
		s.waitUntil(resumptionLimit+s.minJobDuration, "the release of the locks", func() bool { return dead.isReleased })
	})
}

func TestInboundFilterCostsItsOwnNode(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		s.requireFenceAfterInboundFilter(s.hosts[s.seed%4])
	})
}

// requireFenceAfterInboundFilter has faulty drop the packets of the last host.
func (s *simulator) requireFenceAfterInboundFilter(faulty *simHost) {
	service := s.startLockService()
	for _, host := range s.hosts {
		service.staysOff[host] = host.process == nil
	}
	s.packets.getAction = func(from, to *simHost) filterAction {
		if from == s.getLastHost() && to == faulty {
			return filterDrop
		}
		return filterAccept
	}
	s.runFor(promisedResumptionLimit)
	s.requireDeadNodes(faulty.node)
}

func TestFinishedAgentOfSilentCoordinatorDelaysNoJoin(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) { s.rejoinBesideSilentCoordinator(false) })
}

// rejoinBesideSilentCoordinator starts a fenced node while the coordinator that ran its agent is silent and unfenced.
func (s *simulator) rejoinBesideSilentCoordinator(isAgentInterrupted bool) {
	s.agentTimeout, s.minJobDuration = fence.DefaultAgentTimeout, time.Second
	fenced := s.restartWithoutClients(s.getLastHost())
	s.waitUntilHealthy(5 * time.Second)
	silent := s.findCoordinator()
	s.powerOff(fenced.host)
	s.waitUntil(time.Minute, "an agent", func() bool { return silent.process.jobs[fenced.incarnation] != nil })
	if !isAgentInterrupted {
		s.measureRemoval(fenced)
	}
	s.failingAgents[silent.node] = true
	s.powerOff(silent)
	s.waitUntil(time.Minute, "a death", func() bool { return s.checks.latest.FindNode(silent.node).Stage == replicated.StageDead })
	s.measureRemoval(fenced)
	s.startProcess(fenced.host)
	s.requireLeaseInTime(fenced.host)
}

func TestSuccessionNeedsNoWitness(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 1, allowsSuccession: true}, func(s *simulator) {
		s.stopDaemon(s.hosts[1])
		s.stopDaemon(s.hosts[2])
		oldDisk := s.hosts[0].disk.state.Load()
		for range 2 {
			s.requireAdoption(s.restartWithClients(s.getLastHost()), time.Second)
			s.waitUntilServing(time.Second, s.hosts[0], s.getLastHost())
			s.requireUnbrokenLeases(2 * DefaultFailureTimeout)
		}
		s.restartOnRestoredDisk(s.hosts[0], oldDisk)
		s.startStoppedHosts()
		s.requireNoCoordinator()
		s.requireWaitReason(s.hosts[0], "older than what node 4 has seen")
	})
}

func TestQuickRebootOfNeededVotersFencesNobody(t *testing.T) {
	for downtime := time.Duration(0); downtime < DefaultFailureTimeout; downtime += 700 * time.Millisecond {
		for _, nodeCount := range []int{3, 5} {
			runSeeds(t, simOptions{nodeCount: nodeCount, voterCount: 3}, func(s *simulator) {
				first, second := s.hosts[s.seed%3], s.hosts[(s.seed+1)%3]
				s.powerOff(first)
				s.powerOff(second)
				s.runFor(downtime)
				s.startProcess(first)
				s.runFor(s.drawDuration(2 * time.Second))
				s.startProcess(second)
				if s.runFor(20 * time.Second); first.isOff || second.isOff || !s.isHealthy() {
					s.failf("a rebooted voter was powered off, or the cluster is not healthy")
				}
			})
		}
	}
}

func TestStoppedVoterDoesNotPostponeTheVerdictOnALink(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		s.stopDaemon(s.hosts[2])
		s.requireFenceAfterInboundFilter(s.hosts[s.seed%2])
	})
}

// The coordinator is elected before it has had a Raft message from the second rebooted voter.
func TestQuickRebootOfNeededVotersWithOneLateVoteFencesNobody(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		first, second := s.hosts[s.seed%3], s.hosts[(s.seed+1)%3]
		s.powerOff(first)
		s.powerOff(second)
		s.runFor(time.Second)
		s.holdMessage = func(message *Message) bool {
			return message.Raft != nil && message.From.Node == second.node && s.findCoordinator() == nil
		}
		s.startStoppedHosts()
		if s.runFor(20 * time.Second); first.isOff || second.isOff || !s.isHealthy() {
			s.failf("a rebooted voter was powered off, or the cluster is not healthy")
		}
	})
}
