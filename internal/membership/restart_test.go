package membership

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// maxEpochWait is what the epoch limit adds to a start after a power loss, which takes up to three views.
const maxEpochWait = 3 * epochPeriod

func (s *simulator) powerOffAll() {
	for _, host := range s.hosts {
		s.powerOff(host)
	}
}

func (s *simulator) requireNoCoordinator() {
	s.t.Helper()
	if s.runUntil(time.Minute, func() bool { return s.findCoordinator() != nil }) {
		s.failf("node %d became the coordinator", s.findCoordinator().node)
	}
}

func TestEmptyDisksCreateNoCluster(t *testing.T) {
	s := newSimulator(t, simOptions{nodeCount: 3, voterCount: 3})
	for _, host := range s.hosts {
		s.writeDisk(host, nil)
	}
	s.startStoppedHosts()
	s.requireNoCoordinator()
	if reason := s.hosts[0].process.machine.GetStatus().WaitReason; !strings.Contains(reason, "no cluster state") {
		s.failf("wait reason = %q", reason)
	}
}

func TestFullRestartRaisesEpochAboveWallClockFloor(t *testing.T) {
	for _, voterCount := range []int{1, 3, 5} {
		runSeeds(t, simOptions{nodeCount: 16, voterCount: voterCount, hasPostFence: true}, func(s *simulator) {
			s.powerOffAll()
			s.runFor(time.Hour)
			floor, _ := getEpochFloor(simStartTime.Add(s.now))
			s.startStoppedHosts()
			s.waitUntilHealthy(1500*time.Millisecond + maxEpochWait)
			if epoch := s.hosts[0].process.view.Epoch; epoch <= floor {
				s.failf("epoch %d is not above the floor %d", epoch, floor)
			}
		})
	}
}

// Without a reboot the voters' disks are provably current, so no view waits for the epoch limit.
func TestFullRestartWithoutRebootDoesNotWaitForEpochs(t *testing.T) {
	for _, voterCount := range []int{1, 3, 5} {
		runSeeds(t, simOptions{nodeCount: 16, voterCount: voterCount, hasPostFence: true}, func(s *simulator) {
			for _, host := range s.hosts {
				s.killProcess(host)
				s.stopClients(host)
			}
			s.runFor(time.Hour)
			floor, _ := getEpochFloor(simStartTime.Add(s.now))
			s.startStoppedHosts()
			s.waitUntilHealthy(1500 * time.Millisecond)
			if epoch := s.hosts[0].process.view.Epoch; epoch <= floor {
				s.failf("epoch %d is not above the floor %d", epoch, floor)
			}
		})
	}
}

func TestJoinRaisesEpochAboveSavedEpoch(t *testing.T) {
	s := newSimulator(t, simOptions{nodeCount: 4, voterCount: 3})
	s.writeDisk(s.getLastHost(), &store.State{ClusterID: testClusterID, Node: 4, Generation: 1, Epoch: 50_000_000})
	s.startStoppedHosts()
	s.waitUntilHealthy(2 * time.Second)
	if epoch := s.checks.latest.Epoch; epoch <= 50_000_000 {
		s.failf("epoch %d is not above the saved one", epoch)
	}
}

func TestEpochFloorIgnoresImplausibleClocks(t *testing.T) {
	for year, isExpected := range map[int]bool{1970: false, 2025: false, 2027: true, 2090: true, 2100: false, 9999: false} {
		if floor, isPlausible := getEpochFloor(time.Date(year, 6, 1, 0, 0, 0, 0, time.UTC)); isPlausible != isExpected || (floor > 0) != isExpected {
			t.Errorf("year %d gives floor %d and plausible %t", year, floor, isPlausible)
		}
	}
}

func TestFullRestartWaitsForSlowMachines(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 6, voterCount: 3}, func(s *simulator) {
		missing, slow := s.hosts[4].process, s.hosts[5]
		s.powerOffAll()
		slow.isOff = false // It refuses connections while it boots.
		for _, host := range s.hosts[:4] {
			s.startProcess(host)
		}
		s.runFor(15 * time.Second)
		if slow.isOff {
			s.failf("the booting machine was fenced")
		}
		s.startProcess(slow)
		s.requireBetween("the removal of the missing node", s.measureRemoval(missing), 17*time.Second, 19*time.Second)
	})
}

func TestFullRestartWithNewAddresses(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 6, voterCount: 3}, func(s *simulator) {
		for _, host := range s.hosts[:3] { // Afterwards no seed is a voter.
			s.powerOff(host)
			s.waitUntilHealthy(15 * time.Second)
		}
		s.startStoppedHosts()
		s.waitUntilHealthy(2 * time.Second)
		s.powerOffAll()
		for _, host := range s.hosts {
			host.address += "-new"
		}
		s.startStoppedHosts()
		s.waitUntilHealthy(3*time.Second + maxEpochWait)
	})
}

func (s *simulator) restartTwoVotersAfterPowerLoss() {
	s.powerOff(s.hosts[0])
	s.powerOff(s.hosts[1])
	s.runFor(time.Minute)
	s.startStoppedHosts()
}

func TestTwoOfThreeVotersRestart(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
		survivor := s.hosts[2].process
		s.restartTwoVotersAfterPowerLoss()
		startTime := s.now
		s.waitUntilResumed(s.hosts[0])
		s.requireBetween("the time until service", s.now-startTime, 0, 3*time.Second)
		if !s.isMember(survivor) {
			s.failf("the surviving voter was removed")
		}
	})
}

// The returning voter and the lagging one are a majority, and neither knows the last change.
func TestStaleVoterWaitsWhileAnotherIsDown(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
			leader := s.findCoordinator()
			others := slices.DeleteFunc(slices.Clone(s.hosts[:3]), func(host *simHost) bool { return host == leader })
			stale, lagging := others[0], others[1]
			oldDisk := stale.disk.state.Load()
			if isEmpty {
				oldDisk = nil
			}
			s.isolateHosts(lagging)
			s.submitRequest(leader.process, Request{Kind: RequestPausePolicy})
			s.powerOff(leader)
			s.powerOff(stale)
			clear(s.cuts)
			s.writeDisk(stale, oldDisk)
			s.startProcess(stale)
			s.requireNoCoordinator()

			s.startProcess(leader)
			s.waitUntilHealthy(5 * time.Second)
			if !s.checks.latest.PolicyPaused {
				s.failf("the committed change was lost")
			}
		})
	}
}

// With five voters, a restarted one need not reach the leader. The leader must
// not go on to commit with an acknowledgement that the voter has forgotten.
func TestForgottenAcknowledgementCommitsNothing(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 5}, func(s *simulator) {
		leader := s.findCoordinator()
		others := slices.DeleteFunc(slices.Clone(s.hosts), func(host *simHost) bool { return host == leader })
		forgetful, late := others[0], others[1]
		oldDisk, version := forgetful.disk.state.Load(), s.checks.latest.Version

		var held []*Message
		s.holdMessage = func(message *Message) bool {
			if message.From.Node == leader.node && message.To.Node == late.node && message.Raft != nil {
				held = append(held, message)
			}
			return message.From.Node == leader.node && message.To.Address != forgetful.address
		}
		s.step(leader.process, func(m *Machine) { m.Submit(Request{Kind: RequestPausePolicy}) })
		s.runFor(50 * time.Millisecond)

		s.holdMessage = func(message *Message) bool { // Only late's acknowledgements reach the leader, and nobody campaigns.
			if message.Raft == nil {
				return message.From.Node == leader.node || message.To.Address == leader.address
			}
			decoded, err := decodeRaftMessage(message.Raft.Data)
			return err != nil || decoded.GetType() != raftpb.MsgAppResp || message.From.Node != late.node
		}
		s.powerOff(forgetful)
		s.writeDisk(forgetful, oldDisk)
		restarted := s.startProcess(forgetful)
		s.waitUntil(time.Second, "the catch-up", func() bool { return restarted.machine.replica != nil })
		for _, message := range held {
			s.deliverMessage(message)
		}
		s.runFor(50 * time.Millisecond)
		if s.checks.latest.Version != version {
			s.failf("the leader committed a change that only two disks hold")
		}
	})
}

// With two nodes, none has seen a state after the former voter's log, so a check of that log would pass.
func TestEmptyDiskDoesNotReplaceTheOnlyVoter(t *testing.T) {
	for _, nodeCount := range []int{2, 3} {
		runSeeds(t, simOptions{nodeCount: nodeCount, voterCount: 1}, func(s *simulator) {
			former, only := s.hosts[0], s.hosts[1]
			s.step(former.process, (*Machine).Drain)
			s.runFor(time.Second)
			s.powerOffAll()
			// The former voter stopped when it had just handed over.
			s.writeDisk(former, former.diskHistory[slices.IndexFunc(former.diskHistory, func(stored *store.State) bool {
				return stored.Log.State.Voters[0].Node == only.node
			})])
			s.writeDisk(only, nil)
			s.startStoppedHosts()
			s.requireNoCoordinator()
			if reason := only.process.machine.GetStatus().WaitReason; !strings.Contains(reason, "has lost its state") {
				s.failf("wait reason = %q", reason)
			}
		})
	}
}

// The removed voter may not know of its removal, and can lead with the restarted voter's forgotten vote.
func TestCatchUpAsksTheVoterThatWasJustRemoved(t *testing.T) {
	stored, err := NewInitialState(newBootstrapConfig())
	requireNoError(t, err)
	voters := stored.Log.State.Voters
	stored.Log.State.Voters, stored.Log.State.PreviousVoters = voters[:2], voters
	machine, err := NewMachine(newValidConfig(), stored, 0, 0)
	requireNoError(t, err)
	for _, v := range voters[1:] {
		if machine.replica != nil {
			t.Fatalf("the voter serves before node %d has answered", v.Node)
		}
		log := *stored.Log
		log.VoterID = v.ID
		for _, log.Term = range []uint64{1, 3} {
			machine.Receive(&Message{Generation: 1, From: v.Peer, Incarnation: 9, ToIncarnation: 1, LogReport: &logReport{Log: new(log)}})
		}
	}
	for _, v := range voters[1:] {
		log := *stored.Log
		log.VoterID, log.Term = v.ID, 5
		machine.Receive(&Message{Generation: 1, From: v.Peer, Incarnation: 9, ToIncarnation: 1, LogReport: &logReport{Log: &log}})
	}
	if machine.replica == nil {
		t.Error("the voter does not serve after both others have raised their terms")
	}
}

func TestSuccessorWaitsForAgentOfEarlierCoordinator(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		s.minJobDuration, s.failingAgents[5] = 4*time.Second, true
		coordinator := s.findCoordinator()
		s.killProcess(s.getLastHost())
		s.waitUntil(time.Second, "a running agent", func() bool { return len(coordinator.process.jobs) > 0 })
		s.pauseProcess(coordinator, 4500*time.Millisecond)
		s.stopClients(s.getLastHost())
		successor := s.startProcess(s.getLastHost())
		if s.runFor(4 * time.Second); successor.view != nil || s.findCoordinator() == coordinator {
			s.failf("expected a new coordinator that does not admit node 5 yet")
		}
		s.waitUntilHealthy(3 * time.Second)
	})
}

func TestRecoverStartsNewGeneration(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3, method: fence.MethodLease}, func(s *simulator) {
		survivor, oldEpoch := s.getLastHost().process, s.checks.latest.Epoch
		for _, host := range s.hosts[:4] {
			s.powerOff(host)
		}
		s.writeDisk(s.hosts[0], nil)
		s.writeDisk(s.hosts[1], nil)
		s.startStoppedHosts()
		s.requireNoCoordinator()

		s.powerOff(s.hosts[0])
		config := RecoverConfig{ClusterID: testClusterID, Self: replicated.Peer{Node: 1, Address: "host-1"}, ShardCount: 64}
		recovered, err := NewRecoveredState(s.hosts[0].disk.state.Load(), config, simStartTime.Add(s.now-24*time.Hour))
		s.requireSuccess(err)
		s.writeDisk(s.hosts[0], recovered)
		s.checks.startGeneration()
		s.waitUntil(10*time.Second, "a healthy cluster", func() bool {
			s.startStoppedHosts()
			return s.isHealthy()
		})
		if s.checks.latest.Epoch <= oldEpoch || !errors.Is(survivor.death, ErrDeclaredDead) {
			s.failf("the epoch went from %d to %d, and the old member's death is %v", oldEpoch, s.checks.latest.Epoch, survivor.death)
		}
	})
}

// The second voter is declared dead while it still acknowledges, so the group could commit its removal as a voter.
func TestFailuresLeaveTwoVoters(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 3, voterCount: 3}, func(s *simulator) {
		leader := s.findCoordinator()
		others := slices.DeleteFunc(slices.Clone(s.hosts), func(host *simHost) bool { return host == leader })
		s.killProcess(others[0])
		s.waitUntilHealthy(time.Second)
		s.failingAgents[others[1].node], others[1].process.stallTime = true, s.now
		s.holdChanges(others[1])
		if s.runFor(30 * time.Second); len(s.checks.latest.Voters) != 2 || s.checks.latest.FindNode(others[1].node).Stage != replicated.StageDead {
			s.failf("voters = %v, expected two, of which one is dead", listVoterNodes(s.checks.latest.Voters))
		}
	})
}

func TestPreVoteIsGrantedAfterThePrecedingTermIsStored(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 3, voterCount: 3}, func(s *simulator) {
		leader := s.findCoordinator()
		s.powerOff(leader)
		others := slices.DeleteFunc(slices.Clone(s.hosts), func(host *simHost) bool { return host == leader })
		s.step(others[0].process, func(m *Machine) { m.replica.raiseTerm(100) })
		s.holdMessage = func(message *Message) bool { return message.From.Node == others[1].node }
		grantCount := 0
		s.observeSend = func(p *simProcess, message *Message) {
			if message.Raft == nil {
				return
			}
			decoded, err := decodeRaftMessage(message.Raft.Data)
			s.requireSuccess(err)
			if decoded.GetType() == raftpb.MsgPreVoteResp && !decoded.GetReject() {
				if grantCount++; p.host.disk.state.Load().Log.Term < decoded.GetTerm()-1 {
					s.failf("node %d granted a pre-vote for term %d before it stored the preceding one", p.host.node, decoded.GetTerm())
				}
			}
		}
		s.waitUntil(10*time.Second, "a granted pre-vote", func() bool { return grantCount > 0 })
	})
}

// The node's disk knows of its retirement, and a stale voter still names it.
func TestRetiredVoterDoesNotServeAgain(t *testing.T) {
	stored, err := NewInitialState(newBootstrapConfig())
	requireNoError(t, err)
	voters := stored.Log.State.Voters
	stored.Log, stored.RetiredVersion = nil, 5
	config := newValidConfig()
	config.Address = voters[0].Address
	machine, err := NewMachine(config, stored, 0, 0)
	requireNoError(t, err)
	machine.Receive(&Message{Generation: 1, From: voters[1].Peer, Incarnation: 9, LogQuery: &logQuery{VoterID: voters[1].ID, Voters: voters}})
	if machine.catchUp != nil {
		t.Error("the node catches up as a voter that it has retired from")
	}
}
