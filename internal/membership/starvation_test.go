package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// starveHost lets host run for less than a round trip between pauses, for duration. The first pause
// is of 0.3 s, and each is longer by growth, up to maxPause.
func (s *simulator) starveHost(host *simHost, growth, maxPause, duration time.Duration) {
	endTime := s.now + duration
	var pauseHost func(pause time.Duration)
	pauseHost = func(pause time.Duration) {
		if s.now < endTime {
			s.pauseProcess(host, pause)
			s.schedule(pause+time.Microsecond, func() { pauseHost(min(pause+growth, maxPause)) })
		}
	}
	pauseHost(300 * time.Millisecond)
}

// startMasterLoad makes the engine of each host report masterRate, and a ClientRate of 1,000.
func (s *simulator) startMasterLoad(masterRate int64) {
	for _, host := range s.hosts {
		host.process.report = view.LoadReport{MasterRate: masterRate, ClientRate: 1000}
	}
}

func (s *simulator) isDraining(host *simHost) bool {
	return s.checks.latest.FindNode(host.node).Draining
}

// The voters adapt their election timeouts to delays that grow slowly, so none replaces the coordinator.
func TestStarvedCoordinatorHandsOverBeforeALeaseEnds(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{3, 5} {
		for _, growth := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond, 500 * time.Millisecond} {
			runSeeds(t, simOptions{nodeCount: 10, voterCount: voterCount}, func(s *simulator) {
				starved := s.findCoordinator()
				s.starveHost(starved, growth, 2700*time.Millisecond, 70*time.Second)
				lacksLease := func(host *simHost) bool { return host != starved && (host.process == nil || !s.hasLease(host.process)) }
				if s.runUntil(70*time.Second, func() bool { return slices.ContainsFunc(s.hosts, lacksLease) }) {
					s.failf("a healthy node is suspended, with a growth of %v", growth)
				}
			})
		}
	}
}

func TestSlowMasterIsDrainedUntilItRecovers(t *testing.T) {
	t.Parallel()
	for _, slowDevice := range []string{"processor", "event loop"} {
		runSeeds(t, simOptions{nodeCount: 6, voterCount: 3}, func(s *simulator) {
			slow := s.findCoordinator()
			s.startMasterLoad(5000)
			if slowDevice == "processor" {
				s.starveHost(slow, 0, 300*time.Millisecond, 30*time.Second)
			} else {
				s.keepActive(slow)
				s.repeatAction(10*time.Millisecond, 30*time.Second, func() { slow.process.stallTime = s.now - 150*time.Millisecond })
				s.schedule(31*time.Second, func() { slow.process.stallTime = 0 })
			}
			s.waitUntil(3*DefaultFailureTimeout, "a view without the roles of a server with a slow "+slowDevice, func() bool {
				return s.isDraining(slow) && len(s.listShardsOf(slow)) == 0 && !s.isVoterHost(slow)
			})
			if s.runUntil(time.Minute, func() bool { return !s.isDraining(slow) }) {
				s.failf("the drain has ended early")
			}
			s.waitUntil(time.Minute, "the return of its shards", func() bool { return len(s.listShardsOf(slow)) > 0 })
			s.waitUntilHealthy(DefaultFailureTimeout)
			s.requireDeadNodes()
		})
	}
}

func TestLagMovesNoRoleWithoutAGain(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		slowCount, maxDrainCount int
		masterRate               int64
	}{
		"all are slow": {9, 0, 5000}, "most are slow": {5, 0, 5000}, "over a third are slow": {4, 3, 5000},
		"its own clients are the load": {1, 0, 1000},
	} {
		runSeeds(t, simOptions{nodeCount: 9, voterCount: 3}, func(s *simulator) {
			before := s.findCoordinator().process.machine.coordinator
			s.startMasterLoad(test.masterRate)
			for _, host := range s.hosts[len(s.hosts)-test.slowCount:] {
				s.repeatAction(300*time.Millisecond, time.Minute, func() { s.pauseProcess(host, 290*time.Millisecond) })
			}
			s.requireUnbrokenLeases(time.Minute)
			drained := slices.DeleteFunc(slices.Clone(s.hosts), func(host *simHost) bool { return !s.isDraining(host) })
			if s.requireDeadNodes(); len(drained) != test.maxDrainCount || s.findCoordinator().process.machine.coordinator != before {
				s.failf("%s: %d servers are drained, expected %d and no handover", name, len(drained), test.maxDrainCount)
			}
		})
	}
}

// Otherwise the last server would wait for its own drain, or keep the stopped voters from exiting.
func TestSlowMasterReturnsWhenOthersDrain(t *testing.T) {
	t.Parallel()
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		slow := s.getLastHost()
		s.startMasterLoad(5000)
		s.starveHost(slow, 0, 300*time.Millisecond, time.Minute)
		s.waitUntil(3*DefaultFailureTimeout, "the drain", func() bool { return s.isDraining(slow) })
		for _, host := range s.hosts[2:4] {
			s.step(host.process, (*Machine).Drain)
		}
		s.waitUntil(DefaultFailureTimeout, "the end of the drain", func() bool { return !s.isDraining(slow) })
	})
}
