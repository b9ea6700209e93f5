package membership

import (
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

// blockPromotion demotes the last node, and then calls breakDisk for a random majority of the voters.
func (s *simulator) blockPromotion(breakDisk func(*simHost)) {
	demoted := s.getLastHost()
	s.pauseProcess(demoted, 3*time.Second)
	s.waitUntil(3*time.Second, "a demotion", func() bool { return s.checks.latest.FindNode(demoted.node).IsDemoted() })
	for _, index := range s.random.Perm(s.voterCount)[:s.voterCount/2+1] {
		breakDisk(s.hosts[index])
	}
}

func (s *simulator) freeDisks() {
	for _, host := range s.hosts {
		host.isDiskFull = false
	}
}

func TestLeasesOutlastAChangeThatMostVotersCannotStore(t *testing.T) {
	for _, isHung := range []bool{false, true} {
		for _, voterCount := range []int{1, 3, 5} {
			runSeeds(t, simOptions{nodeCount: max(4, voterCount+1), voterCount: voterCount}, func(s *simulator) {
				s.blockPromotion(func(host *simHost) {
					if host.isDiskFull = !isHung; isHung {
						host.diskResumeTime = s.now + time.Minute
					}
				})
				s.requireUnbrokenLeases(time.Minute)
				s.freeDisks()
				s.requireUnbrokenLeases(10 * time.Second)
				s.waitUntilHealthy(time.Second)
				s.requireDepartureCount(0)
			})
		}
	}
}

// The other voters recover and remove the coordinator, whose own disk stays full.
func TestBlockedCoordinatorGrantsNoLeaseWithoutAQuorum(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3, method: fence.MethodLease}, func(s *simulator) {
		s.blockPromotion(func(host *simHost) { host.isDiskFull = true })
		isolated := s.findCoordinator().process
		isolated.host.isDiskFull = true
		s.requireUnbrokenLeases(10 * time.Second)
		s.isolateHosts(isolated.host)
		s.freeDisks()
		isolated.host.isDiskFull = true
		if s.requireReleaseInTime(isolated); s.hasLease(isolated) {
			s.failf("node %d has a lease after its removal", isolated.host.node)
		}
	})
}

func TestHealthyAndBlockedVotersRenewLeasesTogether(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
		s.stopDaemon(s.hosts[2])
		s.runFor(2 * time.Second)
		s.hosts[s.seed%2].isDiskFull = true
		s.step(s.getLastHost().process, func(m *Machine) { m.Submit(Request{Kind: RequestPausePolicy}) })
		s.requireUnbrokenLeases(time.Minute)
		s.freeDisks()
		if s.requireUnbrokenLeases(10 * time.Second); !s.getLastHost().process.policyPaused {
			s.failf("the change was not committed")
		}
	})
}

func TestSlowWritesOfAllVotersEndNoLease(t *testing.T) {
	for _, duration := range []time.Duration{1500 * time.Millisecond, 2200 * time.Millisecond, 3 * time.Second} {
		runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
			s.minWriteDuration = duration
			s.step(s.getLastHost().process, func(m *Machine) { m.Submit(Request{Kind: RequestPausePolicy}) })
			s.requireUnbrokenLeases(time.Minute)
		})
	}
}
