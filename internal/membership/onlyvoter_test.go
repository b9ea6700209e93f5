package membership

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

func (s *simulator) requireWaitReason(host *simHost, expected string) {
	s.t.Helper()
	if reason := host.process.machine.GetStatus().WaitReason; !strings.Contains(reason, expected) {
		s.failf("wait reason of node %d = %q, expected it to contain %q", host.node, reason, expected)
	}
}

func (s *simulator) restartOnRestoredDisk(host *simHost, stored *store.State) {
	s.powerOff(host)
	s.restoreDisk(host, stored)
	s.startProcess(host)
}

// waitUntilResumed requires service 0.1 s after the second epoch period that begins once the only voter on host has
// skipped to the epoch limit. The removal of its predecessor and its admission need one period each.
func (s *simulator) waitUntilResumed(host *simHost) {
	s.t.Helper()
	const margin = 100 * time.Millisecond
	s.waitUntil(margin, "a replica", func() bool { return host.process.machine.replica != nil })
	s.waitUntilHealthy(2*epochPeriod - s.getWallTime().Sub(epochOrigin)%epochPeriod + margin)
}

// Each disk from node 1's time as the only voter is restored while it cannot reach the grown group.
func TestOldDiskOfOnlyVoterDoesNotForkGrownGroup(t *testing.T) {
	options := simOptions{nodeCount: 4, voterCount: 3, initialVoterCount: 1, method: fence.MethodLease}
	runSeeds(t, options, func(s *simulator) {
		first := s.hosts[0]
		for _, stored := range slices.Clone(first.diskHistory) {
			if len(stored.Log.State.Voters) > 1 {
				break
			}
			s.isolateHosts(first)
			s.restartOnRestoredDisk(first, stored)
			if s.runFor(30 * time.Second); first.process.machine.replica != nil {
				s.failf("node 1 serves as a voter at version %d", stored.Log.State.Version)
			}
			clear(s.cuts)
			s.waitUntilHealthy(5 * time.Second)
		}
	})
}

// Node 4 is no seed and is not on the old disk, so only the witnesses know of it.
func TestOldDiskOfOnlyVoterCannotForgetAMember(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 1}, func(s *simulator) {
		only, forgotten := s.hosts[0], s.getLastHost()
		for _, host := range s.hosts[1:] {
			s.powerOff(host)
			s.waitUntilHealthy(10 * time.Second)
		}
		oldDisk := only.disk.state.Load()

		s.startProcess(forgotten)
		if s.runFor(10 * time.Second); forgotten.process.view != nil {
			s.failf("node 4 joined while no seed was running")
		}
		s.requireWaitReason(forgotten, "waits for 1 more of its seeds")
		s.startStoppedHosts()
		s.waitUntilHealthy(3 * time.Second)

		s.isolateHosts(forgotten)
		s.restartOnRestoredDisk(only, oldDisk)
		s.requireNoCoordinator()
		s.requireWaitReason(only, "its disk is older")

		clear(s.cuts)
		s.recoverCluster(only)
		s.startStoppedHosts()
		s.waitUntilHealthy(3 * time.Second)

		s.restartOnRestoredDisk(only, oldDisk) // It is now from an earlier generation.
		s.requireNoCoordinator()
	})
}

// Only node 1 has seen the removal of node 2, whose locks it may have granted again.
func TestLostRemovalIsRepeated(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 2, voterCount: 1, method: fence.MethodLease}, func(s *simulator) {
		only, removed := s.hosts[0], s.hosts[1].process
		oldDisk := only.disk.state.Load()
		s.isolateHosts(only)
		s.measureRemoval(removed)
		s.runFor(time.Second)
		for range 2 { // The second time, the disk is older than what the new incarnation of node 2 has seen.
			s.restartOnRestoredDisk(only, oldDisk)
			clear(s.cuts)
			s.runUntil(30*time.Second, func() bool {
				s.startStoppedHosts()
				return s.isHealthy()
			})
		}
		if removed.death == nil || s.findCoordinator() != nil {
			s.failf("expected the death of node 2's first incarnation, and finally no coordinator")
		}
	})
}

func TestRestartOfOnlyVoterKeepsMembers(t *testing.T) {
	for method, downtime := range map[fence.Method]time.Duration{fence.MethodAgent: time.Minute, fence.MethodLease: 3 * time.Second} {
		runSeeds(t, simOptions{nodeCount: 2, voterCount: 1, method: method}, func(s *simulator) {
			member := s.hosts[1].process
			s.powerOff(s.hosts[0])
			s.runFor(downtime)
			s.startStoppedHosts()
			if s.waitUntilHealthy(3 * time.Second); !s.isMember(member) {
				s.failf("node 2 was removed")
			}
		})
	}
}

func TestOnlyVoterWithoutOtherSeedsAdmitsNobody(t *testing.T) {
	s := startSimulator(t, simOptions{nodeCount: 1, voterCount: 1})
	added := &simHost{node: 2, address: "host-2", clockRate: 1}
	s.hosts = append(s.hosts, added)
	s.startProcess(added)
	s.runFor(10 * time.Second)
	s.requireWaitReason(added, "add one to its seeds")
	s.powerOff(s.hosts[0])
	s.startStoppedHosts() // Its seeds now include node 2.
	s.waitUntilHealthy(3 * time.Second)
}

// holdChanges withholds the updates with a state or a change that are addressed to hosts, and returns them.
func (s *simulator) holdChanges(hosts ...*simHost) *[]*Message {
	var held []*Message
	s.holdMessage = func(message *Message) bool {
		u := message.Update
		isHeld := u != nil && (u.State != nil || len(u.Changes) > 0) && slices.Contains(hosts, s.findHost(message.To.Address))
		if isHeld {
			held = append(held, message)
		}
		return isHeld
	}
	return &held
}

func (s *simulator) raiseEpoch(p *simProcess) {
	epoch := p.view.Epoch
	p.report.NeedsEpoch, p.report.Epoch = true, epoch
	s.waitUntil(2*time.Second, "a new epoch", func() bool { return p.view.Epoch > epoch })
}

func TestUnwitnessedAdmissionIsNotDisclosed(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 1}, func(s *simulator) {
		joiner := s.getLastHost()
		s.powerOff(joiner)
		s.waitUntilHealthy(10 * time.Second)
		version := s.checks.latest.Version
		s.holdMessage = func(message *Message) bool {
			return message.WitnessReport != nil && message.WitnessReport.Record.Position.Version > version
		}
		p := s.startProcess(joiner)
		if s.runFor(3 * time.Second); !s.isMember(p) || p.view != nil {
			s.failf("expected node 4 to be admitted and not to know it")
		}
		s.holdMessage = nil
		s.waitUntilHealthy(time.Second)
	})
}

// Node 4 is no seed, and alone has seen the last change.
func TestOnlyVoterWaitsForEveryMember(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 1}, func(s *simulator) {
		only, oldDisk := s.hosts[0], s.hosts[0].disk.state.Load()
		s.holdChanges(s.hosts[1:3]...)
		s.raiseEpoch(s.getLastHost().process)
		s.isolateHosts(s.getLastHost())
		s.restartOnRestoredDisk(only, oldDisk)
		s.requireNoCoordinator()
		s.requireWaitReason(only, "members on nodes [4]")
		clear(s.cuts)
		s.requireNoCoordinator()
		s.requireWaitReason(only, "its disk is older")
	})
}

// The lost epochs are ahead of the wall clock, and their updates arrive after the restart.
func TestOnlyVoterSkipsLostEpochsAndLateChanges(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 2, voterCount: 1}, func(s *simulator) {
		only, member, oldDisk := s.hosts[0], s.hosts[1].process, s.hosts[0].disk.state.Load()
		held := s.holdChanges(member.host)
		for range 4 {
			s.raiseEpoch(only.process)
		}
		late, lostEpoch, before := *held, only.process.view.Epoch, member.view
		s.restartOnRestoredDisk(only, oldDisk)
		s.waitUntil(time.Second, "a coordinator", func() bool { return s.findCoordinator() != nil })
		for _, message := range late {
			s.deliverMessage(message)
		}
		if member.view != before {
			s.failf("node 2 applied a lost change")
		}
		s.holdMessage = nil
		if s.waitUntilHealthy(3 * time.Second); member.view.Epoch <= lostEpoch || !s.isMember(member) {
			s.failf("node 2 has epoch %d after the lost epoch %d, or was removed", member.view.Epoch, lostEpoch)
		}
	})
}

// The first restart reserves a term at node 2 and ends before the answer. The second resumes without node 2.
func TestOnlyVoterResumesAboveItsReservedTerm(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 2, voterCount: 1, allowsSuccession: true}, func(s *simulator) {
		only, witness := s.hosts[0], s.hosts[1].process
		previousTerm := witness.machine.witness.ReservedTerm
		s.holdMessage = func(message *Message) bool {
			return message.WitnessReport != nil && message.WitnessReport.Record.ReservedTerm > previousTerm
		}
		s.killProcess(only)
		s.startProcess(only)
		s.waitUntil(time.Second, "a reservation", func() bool { return witness.machine.witness.ReservedTerm > previousTerm })
		s.killProcess(only)
		s.stopClients(only)
		s.startProcess(only)
		s.waitUntil(2*time.Second, "a coordinator", func() bool { return s.findCoordinator() != nil })
		s.holdMessage = nil
		if s.waitUntilHealthy(3 * time.Second); !s.isMember(witness) {
			s.failf("node 2 was removed")
		}
	})
}
