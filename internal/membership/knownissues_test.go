package membership

import (
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

func TestPowerLossOfOnlyVoterKeepsItsOnlyLeaseMember(t *testing.T) {
	knownissue.ExpectFailure(t, "has removed node 2")
	requireMembersAfterPowerLossOfOnlyVoter(t, 2)
}

// forkPattern matches the failures of the invariants after the loss of committed changes.
const forkPattern = "has two states|both lead term|is not above|after it was fenced|published epoch"

func (s *simulator) requireReleaseInTime(p *simProcess) {
	s.waitUntil(promisedResumptionLimit, "the release of the locks", func() bool { return p.isReleased })
}

func (s *simulator) requireLeaseInTime(host *simHost) {
	s.runFor(DefaultFailureTimeout)
	s.waitUntil(promisedResumptionLimit, "a lease", func() bool { return s.hasLease(host.process) })
}

// knownIssues has the open bugs of membership. The files journal/bug-*.md that name this test explain them.
var knownIssues = map[string]struct {
	options  simOptions
	pattern  string
	scenario func(*simulator)
}{
	"old disks without an informed node": {simOptions{nodeCount: 4, voterCount: 3, method: fence.MethodLease}, forkPattern, func(s *simulator) {
		s.restoreVotersAfterARemoval()
		clear(s.cuts)
		s.runFor(time.Minute)
	}},
	"snapshot of a stopped voter": {simOptions{nodeCount: 3, voterCount: 3}, forkPattern, func(s *simulator) {
		s.restoreSnapshotOfStoppedVoter(false)
		s.runFor(time.Minute)
	}},
	"image of a one-node cluster": {simOptions{nodeCount: 3, voterCount: 3, initialVoterCount: 1}, "resumed", func(s *simulator) {
		s.isolateHosts(s.hosts[0])
		s.restartOnRestoredDisk(s.hosts[0], s.hosts[0].diskHistory[0])
		s.hosts[0].process.machine.config.Seeds = nil
		s.runFor(time.Minute)
	}},
	"clone with the same hardware IDs and IP address": {simOptions{nodeCount: 4, voterCount: 3}, "while its clients run", func(s *simulator) {
		for _, host := range s.hosts[1:] { // The clone starts with the rest of the cluster.
			s.powerOff(host)
			s.startProcess(host)
		}
		s.takeOverAddress(s.hosts[0], s.hosts[0].process).machine.config.Host.IsVirtual = true
		s.runFor(time.Minute)
	}},
	"all disks and clocks restored": {simOptions{nodeCount: 3, voterCount: 3}, forkPattern, func(s *simulator) {
		disks := s.copyDisks()
		for _, s.wallOffset = range []time.Duration{day, 0} {
			s.restoreAllDisks(disks, store.ProvenanceUnknown)
			s.waitUntilHealthy(15 * time.Second)
		}
	}},
	"all records of an epoch offset lost": {simOptions{nodeCount: 1, voterCount: 1}, forkPattern, func(s *simulator) {
		s.recoverTwiceOnEmptyDisk()
	}},
	"switch that blocks one link": {simOptions{nodeCount: 5, voterCount: 3}, `dead nodes = \[5\]`, func(s *simulator) {
		s.startLockService()
		s.packets.getAction = func(from, to *simHost) filterAction {
			if from.node+to.node == 4+5 { // The rule is on the port of node 4.
				return filterDrop
			}
			return filterAccept
		}
		s.runFor(promisedResumptionLimit)
		s.requireDeadNodes(4)
	}},
	"fast clock of a one-node cluster": {simOptions{nodeCount: 1, voterCount: 1}, ": a lease", (*simulator).restartWithFastClock},
	"failing fence device": {simOptions{nodeCount: 4, voterCount: 3}, "the release of the locks", func(s *simulator) {
		dead := s.getLastHost().process
		s.failingAgents[4] = true
		s.powerOff(dead.host)
		s.requireReleaseInTime(dead)
	}},
	"failure of the only voter": {simOptions{nodeCount: 2, voterCount: 1}, ": a lease", func(s *simulator) {
		s.powerOff(s.hosts[0])
		s.requireLeaseInTime(s.hosts[1])
	}},
	"only a majority returns from a power loss": {simOptions{nodeCount: 3, voterCount: 3}, ": a lease", func(s *simulator) {
		s.powerOffAll()
		s.startProcess(s.hosts[0])
		s.startProcess(s.hosts[1])
		s.requireLeaseInTime(s.hosts[0])
	}},
	"two epoch periods after a power loss": {simOptions{nodeCount: 4, voterCount: 3}, "within 3s", func(s *simulator) {
		s.runFor(epochPeriod - s.getWallTime().Sub(epochOrigin)%epochPeriod) // They start at the beginning of a period.
		s.restartTwoVotersAfterPowerLoss()
		s.waitUntilHealthy(3 * time.Second)
	}},
	"leaving member is cut off at the last removal": {simOptions{nodeCount: 3, voterCount: 3}, "the exit", func(s *simulator) {
		coordinator := s.findCoordinator().process
		last := s.hosts[coordinator.host.node%3].process
		s.holdMessage = func(message *Message) bool {
			return message.To.Address == last.host.address && len(coordinator.machine.replica.storage.State.Members) == 0
		}
		for _, host := range s.hosts {
			s.step(host.process, (*Machine).Leave)
		}
		s.waitUntil(time.Minute, "the exit of the last daemon", func() bool { return last.hasLeft })
	}},
	"silent voter delays a fenced node": {simOptions{nodeCount: 4, voterCount: 3}, ": a lease", func(s *simulator) {
		s.rejoinBesideSilentCoordinator(true)
	}},
	"recurring stalls": {simOptions{nodeCount: 4, voterCount: 3}, "the longest later wait", func(s *simulator) {
		service := s.startLockService()
		service.isFaulty[s.getLastHost()], service.staysOff[s.getLastHost()] = true, true
		s.repeatAction(4200*time.Millisecond, time.Minute, func() { s.pauseProcess(s.getLastHost(), 4*time.Second) })
		s.runFor(promisedResumptionLimit)
		service.maxWait = 0
		s.runFor(promisedResumptionLimit)
		s.requireBetween("the longest later wait", service.maxWait, 0, DefaultFailureTimeout/2)
	}},
	"fourth start of a voter on an empty disk": {simOptions{nodeCount: 5, voterCount: 3, method: fence.MethodLease}, ": a lease", func(s *simulator) {
		first := s.hosts[s.findCoordinator().node%3]
		for range 4 {
			s.rebootOnEmptyDisk(first, time.Second)
			s.runFor(3 * time.Second)
		}
		s.requireServiceAfterSecondDiskLoss(first)
	}},
	"slow disks of all voters": {simOptions{nodeCount: 4, voterCount: 3}, "the release of the locks", func(s *simulator) {
		dead := s.getLastHost().process
		s.minWriteDuration = 9 * time.Second
		s.powerOff(dead.host)
		s.requireReleaseInTime(dead)
	}},
	"backlog beyond a lease": {simOptions{nodeCount: 100, workerCount: 80, voterCount: 3}, "is suspended", func(s *simulator) {
		s.starveVoters(time.Minute)
		s.slowCoordinator(100 * time.Millisecond)
		s.requireLeasesFor(30 * time.Second)
	}},
	"rack fails while many members are late": {simOptions{nodeCount: 100, workerCount: 80, voterCount: 3}, "the release of the locks", func(s *simulator) {
		dead := s.getLastHost().process
		s.starveVoters(time.Minute)
		s.slowCoordinator(100 * time.Millisecond)
		s.runFor(2 * DefaultFailureTimeout)
		s.powerOffHosts(s.hosts[90:])
		s.requireReleaseInTime(dead)
	}},
	"overload beyond the failure timeout": {simOptions{nodeCount: 4, voterCount: 3}, `dead nodes = \[4\]`, func(s *simulator) {
		s.pauseProcess(s.getLastHost(), DefaultFailureTimeout+time.Second)
		s.runFor(promisedResumptionLimit)
		s.requireDeadNodes()
	}},
}

func TestKnownIssues(t *testing.T) {
	for name, issue := range knownIssues {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownissue.ExpectFailure(t, issue.pattern)
			runSeeds(t, issue.options, issue.scenario)
		})
	}
}
