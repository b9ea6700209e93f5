package membership

import (
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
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
		second := s.hosts[first.node%3]
		if second == s.findCoordinator() {
			second = s.hosts[second.node%3]
		}
		s.rebootOnEmptyDisk(second, 4500*time.Millisecond)
		s.requireLeaseInTime(s.hosts[3])
	})
}
