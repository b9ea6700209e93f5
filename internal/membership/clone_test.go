package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// startSecondMachine starts a daemon with the number of original on a new host, whose disk holds stored.
func (s *simulator) startSecondMachine(original *simHost, stored *store.State) *simProcess {
	host := &simHost{node: original.node, address: fmt.Sprint("host-", len(s.hosts)+1), clockRate: 1}
	s.hosts = append(s.hosts, host)
	s.writeDisk(host, stored)
	return s.startProcess(host)
}

// holdMessagesOf cuts host off, and no other host with its node number.
func (s *simulator) holdMessagesOf(host *simHost) {
	s.holdMessage = func(message *Message) bool {
		return message.From.Address == host.address || message.To.Address == host.address
	}
}

func TestCloneNeitherEndsNorSucceedsItsOriginal(t *testing.T) {
	for _, hasRebooted := range []bool{true, false} {
		t.Run(fmt.Sprint("rebooted=", hasRebooted), func(t *testing.T) {
			runSeeds(t, simOptions{nodeCount: 4, voterCount: 3, allowsSuccession: true}, func(s *simulator) {
				original := s.getLastHost().process
				config := &s.startSecondMachine(original.host, original.host.disk.state.Load()).machine.config
				listOriginal := func() []uint64 { return []uint64{original.incarnation} }
				if hasRebooted {
					config.ListStoppedIncarnations = listOriginal
				} else {
					config.ListReplaceableIncarnations = listOriginal
				}
				s.pauseProcess(original.host, 2*time.Second)
				if s.runFor(30 * time.Second); !s.isMember(original) || !s.hasLease(original) {
					s.failf("the clone has replaced its original")
				}
			})
		})
	}
}

// The coordinator cannot tell this reboot from the start of a clone that takes over the IP address.
func TestRebootProofCountsOnceTheLeaseHasExpired(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
		for _, host := range s.hosts {
			previous := host.process
			s.failingAgents[host.node] = true
			s.powerOff(host)
			s.startProcess(host)
			s.waitUntil(DefaultFailureTimeout+time.Second, "the release of the locks", func() bool { return previous.isReleased })
			if s.hasLease(previous) {
				s.failf("the locks of node %d were released before its lease had expired", host.node)
			}
			s.waitUntilHealthy(3 * time.Second)
		}
	})
}

// A second machine takes the number and the vote of a stopped voter. Then that voter returns, and a partition
// gives each of the two one other voter. The invariants fail if both sides commit.
func TestTwoMachinesDoNotVoteUnderOneID(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3, method: fence.MethodLease}, func(s *simulator) {
		original := s.hosts[0]
		s.stopDaemon(original)
		second := s.startSecondMachine(original, nil)
		s.waitUntil(time.Minute, "the second machine's vote", func() bool { return second.machine.replica != nil })
		s.runFor(time.Minute)
		returned := s.startProcess(original)
		s.runFor(s.drawDuration(2 * time.Second))
		s.packets.getAction = func(from, to *simHost) filterAction {
			if slices.Contains(s.hosts[:2], from) != slices.Contains(s.hosts[:2], to) {
				return filterDrop
			}
			return filterAccept
		}
		s.runFor(time.Minute)
		if returned.machine.member.hasCoordinator() && second.machine.member.hasCoordinator() {
			s.failf("both sides of the partition have a coordinator")
		}
	})
}

// Only its own dial reaches a clone that advertises the host name of its original.
func TestOnlyVoterDoesNotResumeAtAnotherMachinesAddress(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 3, voterCount: 1}, func(s *simulator) {
		s.holdMessage = func(message *Message) bool { return message.RequiresDial && message.From.Node != 1 }
		s.powerOff(s.hosts[0])
		s.startProcess(s.hosts[0])
		s.requireNoCoordinator()
		s.requireWaitReason(s.hosts[0], "no connection to its address host-1 has reached it")
		s.holdMessage = func(message *Message) bool { return message.RequiresDial && message.From.Node == 1 }
		s.waitUntilHealthy(DefaultFailureTimeout)
	})
}

func TestCloneOfOnlyVoterDoesNotResumeDuringAnOutage(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 3, voterCount: 1, method: fence.MethodLease}, func(s *simulator) {
		original, isReachable := s.hosts[0], true
		for _, host := range s.hosts {
			host.process.machine.config.IsConnected = func(string, uint64) bool { return isReachable }
		}
		clone := s.startSecondMachine(original, original.disk.state.Load())
		clone.machine.config.Seeds = clone.machine.config.Seeds[1:]
		s.runFor(9 * time.Second)
		isReachable, clone.machine.acknowledgedPredecessor = false, original.process.incarnation
		s.holdMessagesOf(original)
		if s.runUntil(time.Minute, func() bool { return clone.machine.replica != nil }) {
			s.failf("the clone serves as a voter")
		}
	})
}

func TestOtherVotersVerifyASuccessorsAddress(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3, allowsSuccession: true}, func(s *simulator) {
		coordinator := s.findCoordinator()
		s.holdMessage = func(message *Message) bool { return message.RequiresDial && message.From.Node == coordinator.node }
		s.requireAdoption(s.restartWithClients(s.getLastHost()), 2*time.Second)
	})
}

// A release without claims rewrites the disk without its ID.
func TestDiskOfEarlierReleaseCountsAsItsVotersOwn(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 3, voterCount: 3}, func(s *simulator) {
		s.powerOffAll()
		s.startStoppedHosts()
		s.waitUntilHealthy(15 * time.Second)
		for _, host := range s.hosts {
			s.stopDaemon(host)
		}
		rewritten := *s.hosts[0].disk.state.Load()
		rewritten.Claims, rewritten.DiskID = nil, 0
		s.saveState(s.hosts[0], &rewritten)
		first, second := s.startProcess(s.hosts[0]), s.startProcess(s.hosts[1])
		s.waitUntil(promisedResumptionLimit, "two leases", func() bool { return s.hasLease(first) && s.hasLease(second) })
	})
}

// takeOverAddress starts a clone at the address of host, whose daemon from then on only looks powered off.
func (s *simulator) takeOverAddress(host *simHost, original *simProcess) *simProcess {
	s.powerOff(host)
	original.hasClients = true
	clone := s.startProcess(host)
	clone.machine.config.ListStoppedIncarnations = func() []uint64 { return []uint64{original.incarnation} }
	return clone
}

func TestCloneThatTakesOverTheAddressGetsItsOriginalFenced(t *testing.T) {
	for _, restartsClone := range []bool{false, true} {
		runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
			original := s.hosts[s.seed%4].process
			clone := s.takeOverAddress(original.host, original)
			if restartsClone { // The client registry then no longer shows a reboot.
				s.runFor(time.Second)
				s.killProcess(original.host)
				s.startProcess(original.host).machine.config.ListStoppedIncarnations = clone.machine.config.ListStoppedIncarnations
			}
			s.requireReleaseInTime(original)
		})
	}
}

func TestCloneOfAVirtualMachineWaitsForASuccessfulFence(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
		original := s.hosts[s.seed%4].process
		s.failingAgents[original.host.node] = true
		s.takeOverAddress(original.host, original).machine.config.Host.IsVirtual = true
		if s.runFor(time.Minute); original.isReleased {
			s.failf("the clone has replaced its original")
		}
		clear(s.failingAgents)
		s.requireReleaseInTime(original)
	})
}

func TestCloneOnOtherHardwareHasNoRebootProof(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		runSeeds(t, simOptions{nodeCount: 4, voterCount: voterCount}, func(s *simulator) {
			original := s.hosts[0].process
			s.failingAgents[1], original.host.productUUID = true, "clone"
			s.takeOverAddress(original.host, original)
			if s.runFor(time.Minute); original.isReleased || voterCount == 1 && s.findCoordinator() != nil {
				s.failf("the clone has replaced its original")
			}
			s.acknowledgeOwnFence(original)
			s.waitUntilHealthy(promisedResumptionLimit)
		})
	}
}

// acknowledgeOwnFence confirms the fence of previous through the present daemon of its host.
func (s *simulator) acknowledgeOwnFence(previous *simProcess) {
	previous.isAcknowledged = true
	if response := s.submitRequest(previous.host.process, Request{Kind: RequestFenceAck, Node: previous.host.node}); response.Error != "" {
		s.failf("fence ack: %s", response.Error)
	}
}

func TestCloneOfIsolatedOnlyVoterWaits(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 3, voterCount: 1, method: fence.MethodLease}, func(s *simulator) {
		original := s.hosts[0]
		s.holdMessagesOf(original)
		clone := s.startSecondMachine(original, original.disk.state.Load())
		clone.machine.config.Seeds = clone.machine.config.Seeds[1:]
		s.runFor(time.Minute)
		s.requireWaitReason(clone.host, "fence ack 1")
	})
}

func TestMovedOnlyVoterResumesAfterAStopOrAnAcknowledgement(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		runSeeds(t, simOptions{nodeCount: 3, voterCount: 1}, func(s *simulator) {
			only, previous, member := s.hosts[0], s.hosts[0].process, s.hosts[1].process
			if s.failingAgents[1] = true; isStopped {
				s.stopDaemon(only)
			}
			s.powerOff(only)
			only.address, only.maxProvenance = "host-1-new", store.ProvenanceCopied
			if s.startProcess(only); !isStopped {
				s.requireNoCoordinator()
				s.acknowledgeOwnFence(previous)
			}
			if s.waitUntilHealthy(maxEpochWait); !s.isMember(member) {
				s.failf("node 2 was removed")
			}
		})
	}
}

// The clone's disk no longer shows the reboot, as after a restart of its daemon or a join under another number.
func TestCloneWithoutARecordOfItsBootGetsItsOriginalFenced(t *testing.T) {
	for _, productUUID := range []string{"", "clone"} {
		runSeeds(t, simOptions{nodeCount: 5, workerCount: 1, voterCount: 3, allowsSuccession: true}, func(s *simulator) {
			original := s.hosts[s.seed%5].process
			s.failingAgents[original.host.node], original.host.productUUID = productUUID != "", productUUID
			clone := s.takeOverAddress(original.host, original).machine
			clone.config.HasRebooted, clone.memberHost = false, clone.config.Host
			clone.config.ListReplaceableIncarnations = clone.config.ListStoppedIncarnations
			if productUUID != "" {
				if s.runFor(time.Minute); original.isReleased {
					s.failf("the clone has replaced its original")
				}
				clear(s.failingAgents)
			}
			s.requireReleaseInTime(original)
			if original.isAdopted || original.hasClients {
				s.failf("the original was not fenced")
			}
		})
	}
}
