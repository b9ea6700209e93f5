package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// restoreSnapshotOfStoppedVoter starts node 1 on a snapshot beside node 2, and neither has the last change.
// Node 2 has seen node 1 start after the snapshot if isRestartSeen.
func (s *simulator) restoreSnapshotOfStoppedVoter(isRestartSeen bool) {
	restored, lagging, informed := s.hosts[0], s.hosts[1], s.hosts[2]
	if !isRestartSeen {
		s.stopDaemon(lagging)
	}
	s.stopDaemon(restored)
	snapshot := restored.disk.state.Load()
	s.startProcess(restored)
	if isRestartSeen {
		s.waitUntilHealthy(3 * time.Second)
		s.stopDaemon(lagging)
	}
	s.waitUntilServing(3*time.Second, restored, informed)
	s.raiseEpoch(informed.process)
	s.powerOffAll()
	s.writeDisk(restored, snapshot)
	restored.maxProvenance = store.ProvenanceClosed
	s.startProcess(restored)
	s.startProcess(lagging)
}

func TestLaggingVoterExposesTheSnapshotOfAStoppedVoter(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 3, voterCount: 3}, func(s *simulator) {
		s.restoreSnapshotOfStoppedVoter(true)
		s.requireNoCoordinator()
		s.restartWithoutClients(s.hosts[0])
		s.requireNoCoordinator()
		s.startStoppedHosts()
		s.waitUntilHealthy(15 * time.Second)
	})
}

// The other voter has stored a claim whose answer the daemon never got.
func TestInterruptedCatchUpKeepsTheDiskTrusted(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 3, voterCount: 3}, func(s *simulator) {
		s.stopDaemon(s.hosts[2])
		s.stopDaemon(s.hosts[0])
		interrupted, isClaimStored := s.startProcess(s.hosts[0]), false
		s.holdMessage = func(message *Message) bool {
			hasClaim := message.LogReport != nil && slices.ContainsFunc(message.LogReport.Claims, func(claim store.VoterClaim) bool {
				return claim.Incarnation == interrupted.incarnation
			})
			isClaimStored = isClaimStored || hasClaim
			return hasClaim
		}
		s.waitUntil(2*time.Second, "a stored claim", func() bool { return isClaimStored })
		s.holdMessage = nil
		s.restartWithoutClients(s.hosts[0])
		s.waitUntilServing(3*time.Second, s.hosts[:2]...)
	})
}

func TestCopiedDisksReviveNoRemovedMember(t *testing.T) {
	for _, nodeCount := range []int{3, 4} { // With three, the removed node is the voter whose disk stays.
		runSeeds(t, simOptions{nodeCount: nodeCount, voterCount: 3, method: fence.MethodLease}, func(s *simulator) {
			disks, removed := s.copyDisks(), s.getLastHost().process
			s.isolateHosts(removed.host)
			s.measureRemoval(removed)
			for index, host := range s.hosts[:nodeCount-1] {
				s.powerOff(host)
				s.writeDisk(host, disks[index])
				host.maxProvenance = store.ProvenanceCopied
			}
			s.runFor(time.Second)
			s.checks.startGeneration()
			clear(s.cuts)
			s.startStoppedHosts()
			s.waitUntil(promisedResumptionLimit, "the death of the removed node", func() bool { return removed.death != nil })
		})
	}
}

func TestTwoCopiedDisksOfFiveRemoveNoMember(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 6, voterCount: 5, method: fence.MethodLease}, func(s *simulator) {
		for _, host := range s.hosts[:2] {
			s.stopDaemon(host)
			host.maxProvenance = store.ProvenanceCopied
		}
		s.pauseProcess(s.hosts[4], 2*time.Second)
		s.startStoppedHosts()
		s.runFor(15 * time.Second)
		s.requireDeadNodes()
		s.waitUntilHealthy(time.Second)
	})
}

func TestOneCopiedDiskRemovesNoOtherMember(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3, method: fence.MethodLease}, func(s *simulator) {
		member := s.getLastHost().process
		for _, host := range s.hosts[:3] {
			s.powerOff(host)
		}
		s.hosts[0].maxProvenance = store.ProvenanceCopied
		s.runFor(time.Minute)
		s.startStoppedHosts()
		if s.waitUntilHealthy(15 * time.Second); !s.isMember(member) {
			s.failf("node 4 was removed")
		}
	})
}

func TestRestoredOnlyVoterRunsPostFenceCommandOfForgottenDaemon(t *testing.T) {
	for _, isRegistered := range []bool{true, false} {
		runSeeds(t, simOptions{nodeCount: 1, voterCount: 1, hasPostFence: true}, func(s *simulator) {
			only, oldDisk, target := s.hosts[0], s.hosts[0].diskHistory[0], s.hosts[0].process
			if !isRegistered { // The command then gets the last incarnation that the disk has.
				s.stopDaemon(only)
				oldDisk = only.disk.state.Load()
				s.startProcess(only).isUnregistered = true
				s.waitUntilHealthy(time.Second)
			}
			s.jobFailureRate = 1
			s.restartOnRestoredDisk(only, oldDisk)
			s.requireNoCoordinator()
			s.requireWaitReason(only, "exit status 1")
			s.jobFailureRate = 0
			if s.waitUntilHealthy(20 * time.Second); !target.isPostFenceDone {
				s.failf("node 1 serves, and post_fence_command has not run")
			}
		})
	}
}

// The reservation of the first restart reaches no witness. The second restart serves alone in the reserved term.
func TestRestoredOnlyVoterResumesAboveUnwitnessedTerms(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 2, voterCount: 1}, func(s *simulator) {
		only := s.hosts[0]
		s.stopDaemon(s.hosts[1])
		s.stopDaemon(only)
		oldDisk := only.disk.state.Load()
		s.holdMessage = func(message *Message) bool {
			return message.WitnessQuery != nil && message.WitnessQuery.Record.ReservedTerm != 0
		}
		s.startStoppedHosts()
		s.runFor(500 * time.Millisecond)
		s.killProcess(s.hosts[1])
		s.restartWithoutClients(only)
		s.waitUntilServing(3*time.Second, only)
		lostTerm := only.process.machine.coordinator.term
		s.holdMessage = nil
		s.restartOnRestoredDisk(only, oldDisk)
		s.runFor(time.Second)
		s.startStoppedHosts()
		if s.waitUntilHealthy(15 * time.Second); only.process.machine.coordinator.term <= lostTerm {
			s.failf("term %d is not above the lost term %d", only.process.machine.coordinator.term, lostTerm)
		}
	})
}
