package membership

import (
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

func (s *simulator) rebootOnEmptyDisk(host *simHost, downtime time.Duration) {
	s.powerOff(host)
	s.writeDisk(host, nil)
	for _, p := range host.processes {
		p.isUnregistered = true
	}
	s.runFor(downtime)
	s.startProcess(host)
}

// The first voter has 3 s beside a healthy quorum for its catch-up before the second loses its disk.
func TestVoterCatchesUpAfterASecondRestart(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3, method: fence.MethodLease}, func(s *simulator) {
		first := s.hosts[s.findCoordinator().node%3]
		for range 2 {
			s.rebootOnEmptyDisk(first, time.Second)
			s.runFor(3 * time.Second)
		}
		s.requireServiceAfterSecondDiskLoss(first)
	})
}

// requireServiceAfterSecondDiskLoss replaces the disk of a voter that is neither first nor the coordinator.
func (s *simulator) requireServiceAfterSecondDiskLoss(first *simHost) {
	second := s.hosts[first.node%3]
	if second == s.findCoordinator() {
		second = s.hosts[second.node%3]
	}
	s.rebootOnEmptyDisk(second, 4500*time.Millisecond)
	s.requireLeaseInTime(s.hosts[3])
}

func TestVoterCatchesUpBesideAFailingFence(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		first := s.hosts[s.findCoordinator().node%3]
		s.stopDaemon(first)
		s.failingAgents[5] = true
		s.powerOff(s.hosts[4])
		s.runFor(2 * DefaultFailureTimeout)
		s.rebootOnEmptyDisk(first, time.Second)
		s.runFor(3 * time.Second)
		s.requireServiceAfterSecondDiskLoss(first)
	})
}

// Each start has a disk that may be stale, as in a container that gets a new /dev/shm.
func TestRestartLoopOnStaleDiskDelaysNoFence(t *testing.T) {
	for _, interval := range []time.Duration{50 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second} {
		for _, method := range []fence.Method{fence.MethodAgent, fence.MethodLease} {
			runSeeds(t, simOptions{nodeCount: 7, voterCount: 5, method: method}, func(s *simulator) {
				looping, dead := s.hosts[s.findCoordinator().node%5], s.getLastHost().process
				s.stopDaemon(looping)
				s.holdMessage = func(message *Message) bool { return message.Join != nil }
				s.repeatAction(interval, time.Minute, func() {
					looping.maxProvenance = store.ProvenanceUnknown
					s.powerOff(looping)
					s.startProcess(looping)
				})
				s.minJobDuration = 5 * time.Second
				s.powerOff(dead.host)
				s.waitUntil(promisedResumptionLimit, "the release of the locks", func() bool {
					if !s.hasLease(s.hosts[5].process) {
						s.failf("a lease expired")
					}
					return dead.isReleased
				})
			})
		}
	}
}
