package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const (
	testRackSize  = 6
	testRackCount = 4
)

// startRacks starts racks of consecutive nodes, and returns the hosts of the last, which has no voter.
func startRacks(t *testing.T, seed uint64, lastSite string) (*simulator, []*simHost) {
	t.Helper()
	s := newSimulator(t, simOptions{seed: seed, nodeCount: testRackCount * testRackSize, voterCount: 3})
	last := s.hosts[len(s.hosts)-testRackSize:]
	for index, host := range s.hosts {
		if host.rack = fmt.Sprint("rack-", index%(testRackCount-1)); slices.Contains(last, host) {
			host.rack, host.site = "last", lastSite
		}
		s.startProcess(host)
	}
	s.waitUntilHealthy(10 * time.Second)
	s.runFor(5 * time.Second)
	return s, last
}

func TestSilentRackIsDemotedInOneView(t *testing.T) {
	for seed := range uint64(4) {
		s, rack := startRacks(t, seed, []string{"", "cloud"}[seed%2])
		if isRemote := rack[0].site != ""; isRemote != (len(s.listShardsOf(rack[0])) == 0) {
			s.failf("a server in the site %q has the shards %v", rack[0].site, s.listShardsOf(rack[0]))
		}
		s.keepActive(s.hosts...)
		s.runFor(time.Second + s.drawDuration(time.Second))
		epoch := s.checks.latest.Epoch
		for _, host := range rack[1:] {
			s.pauseProcess(host, 3*time.Second)
		}
		s.stallHost(rack[0], 3*time.Second) // Only one is reported.
		s.waitUntil(1200*time.Millisecond, "the demotion", func() bool { return s.isDemoted(rack[0]) })
		if s.requireDemotionCount(testRackSize); s.checks.latest.Epoch != epoch+1 {
			s.failf("the demotions took %d views, expected one", s.checks.latest.Epoch-epoch)
		}
		s.waitUntilHealthy(3 * time.Second)
		s.requireDepartureCount(0)
	}
}

func TestTwoOfManyServersAreDemotedAtOnceIfTheirShardsHaveBackups(t *testing.T) {
	for seed := range uint64(4) {
		s := newSimulator(t, simOptions{seed: seed, nodeCount: 48, voterCount: 3, shardCount: 2048})
		for _, host := range s.hosts {
			s.startProcess(host)
		}
		s.waitUntilHealthy(20 * time.Second)
		s.runFor(5 * time.Second)
		s.keepActive(s.hosts...)
		s.runFor(time.Second + s.drawDuration(time.Second))
		first, second := s.hosts[46], s.hosts[47]
		s.stallHost(first, 3*time.Second)
		s.stallHost(second, 3*time.Second)
		s.waitUntil(1500*time.Millisecond, "both demotions", func() bool { return s.isDemoted(first) && s.isDemoted(second) })
		s.waitUntilHealthy(4 * time.Second)
		s.requireDepartureCount(0)
	}
}

func TestReserveOfLostRackIsRestoredByJoinsOrOnceTheLocksFit(t *testing.T) {
	s, rack := startRacks(t, 1, "")
	survivor, capBytes := s.hosts[3].process, s.checks.latest.Members[0].CapBytes
	requireLostCount := func(expectedCount int64, timeout time.Duration) {
		t.Helper()
		s.waitUntil(timeout, fmt.Sprint("a view that has lost ", expectedCount, " caps"), func() bool {
			return survivor.view.LostCapBytes == expectedCount*capBytes
		})
	}
	survivor.report.UsedBytes = 11 * capBytes // The three other racks admit 10.2 caps beside a whole reserve.
	for _, host := range rack {
		s.powerOff(host)
	}
	requireLostCount(testRackSize, 30*time.Second)
	s.startProcess(rack[0])
	requireLostCount(testRackSize-1, 5*time.Second)
	s.requireSameView(3 * time.Minute)
	survivor.report.UsedBytes = capBytes
	requireLostCount(0, 5*time.Second)
}

// In two views, the first could move a shard to a silent server of the rack, which has no copy to pass on.
func TestRackOfCoordinatorIsDemotedInOneView(t *testing.T) {
	for seed := range uint64(16) {
		s, _ := startRacks(t, seed, "")
		s.keepActive(s.hosts...)
		s.runFor(time.Second + s.drawDuration(time.Second))
		coordinator, epoch, startTime := s.findCoordinator(), s.checks.latest.Epoch, s.now
		isCrash := seed%2 == 1
		if seed%4 >= 2 {
			coordinator = s.getLastHost()
		}
		for _, host := range s.hosts {
			if s.failingAgents[host.node] = true; host.rack == coordinator.rack && isCrash {
				s.killProcess(host)
			} else if host.rack == coordinator.rack {
				s.powerOff(host)
			}
		}
		s.schedule(300*time.Millisecond, func() { s.suspectHost(coordinator, s.hosts...) })
		s.waitUntil(3500*time.Millisecond, "a demotion", func() bool { return s.checks.latest.Epoch > epoch })
		if s.checks.demotionCount != testRackSize {
			t.Errorf("seed %d: the view after %v demotes %d servers, expected %d", seed, s.now-startTime, s.checks.demotionCount, testRackSize)
		}
	}
}
