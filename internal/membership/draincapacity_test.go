package membership

import (
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
)

func TestDrainIsDeferredAgainWhenTheLoadRises(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 6, voterCount: 3}, func(s *simulator) {
		s.reportUsage(10)
		for _, host := range s.hosts[3:] {
			s.step(host.process, (*Machine).Drain)
		}
		s.requireDrainingCount(3)
		s.reportUsage(27) // Three servers admit 58% of their caps, and would use 54%.
		s.requireDrainingCount(3)
		s.reportUsage(40) // Four admit 66%, and would use 60%.
		s.requireDrainingCount(2)
		s.reportUsage(10)
		s.runFor(DefaultFailureTimeout)
		s.requireDrainingCount(3)
	})
}

func TestDrainCountsDirectoryEntriesAndReservations(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
		s.reportUsage(45)
		s.getLastHost().process.report.MasteredBytes = 0
		s.step(s.getLastHost().process, (*Machine).Drain)
		s.requireDrainingCount(0)
	})
}

func TestRestartAdmitsNoDeferredDrain(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3, allowsSuccession: true}, func(s *simulator) {
		s.reportUsage(55)
		drained := s.getLastHost()
		s.step(drained.process, (*Machine).Drain)
		s.requireDrainingCount(0)
		for _, host := range s.hosts[:4] {
			host.process.report.RecoveringCount = 1
		}
		s.restartWithClients(s.hosts[3]) // The successor reports no groups.
		s.requireDrainingCount(0)
		for _, host := range s.hosts {
			host.process.report = view.LoadReport{Epoch: s.checks.latest.Epoch, UsedBytes: 40 << 30 / 100}
		}
		s.requireDrainingCount(1)
	})
}

func TestCanceledStopKeepsNoLaterDrainFromWaiting(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
		drained := s.getLastHost().process
		s.step(drained, (*Machine).Stop)
		s.step(drained, (*Machine).CancelDrain)
		s.reportUsage(60)
		s.step(drained, (*Machine).Drain)
		s.requireDrainingCount(0)
	})
}

func TestServerJoinLeavesEveryWorkerItsLeastCap(t *testing.T) {
	s := newSimulator(t, simOptions{nodeCount: 4, workerCount: 1, voterCount: 3, allowsSuccession: true})
	worker := s.getLastHost()
	worker.capBytes = 300 << 10
	s.startStoppedHosts()
	s.waitUntilHealthy(5 * time.Second)
	added := &simHost{node: 5, address: "host-5", clockRate: 1}
	s.hosts = append(s.hosts, added)
	s.startProcess(added)
	s.runFor(5 * time.Second)
	if reason := added.process.machine.GetStatus().WaitReason; !strings.Contains(reason, "336KiB, and node 4 has 300KiB") {
		s.failf("the new server waits for %q, expected the worker's cap", reason)
	}
	s.requireAdoption(s.restartWithClients(worker), time.Second)
}

func TestShardsLeaveAPrimarySiteThatLacksTheMemory(t *testing.T) {
	s, remote := startRacks(t, 1, "cloud")
	for _, test := range []struct {
		percent   int64
		hasShards bool
	}{{30, false}, {45, true}, {30, true}, {20, false}} {
		s.reportUsage(test.percent)
		epoch := s.checks.latest.Epoch
		s.runFor(5 * time.Second)
		if count := len(s.listShardsOf(remote[0])); count > 0 != test.hasShards || s.checks.latest.Epoch > epoch+1 {
			s.failf("at %d%%, a remote server has %d shards after %d views", test.percent, count, s.checks.latest.Epoch-epoch)
		}
	}
}

func TestShardsFollowTheEffectiveCaps(t *testing.T) {
	s := newSimulator(t, simOptions{nodeCount: 3, voterCount: 3})
	s.hosts[0].capBytes = 64 << 30
	s.startStoppedHosts()
	s.waitUntilHealthy(5 * time.Second)
	if count, total := len(s.listShardsOf(s.hosts[0])), len(s.checks.latest.Shards); count > total/3+1 {
		s.failf("the large server has %d of %d shards, expected a third", count, total)
	}
}

func TestFirstServerOfASecondRackLowersNoWatermarkOfAFullCluster(t *testing.T) {
	const rackSize = 6
	s := newSimulator(t, simOptions{nodeCount: 2 * rackSize, voterCount: 3})
	sumAdmissionBytes := func() int64 {
		current := s.hosts[0].process.view
		return placement.ComputeReserve(current.Members, 0, current.LostCapBytes).SumAdmissionBytes()
	}
	var expectedBytes int64
	for index, host := range s.hosts {
		host.rack = []string{"first", "second"}[index/rackSize]
		if s.startProcess(host); index < rackSize {
			host.process.report.UsedBytes = 60 << 30 / 100
		}
		if s.runFor(5 * time.Second); index == rackSize-1 {
			expectedBytes = sumAdmissionBytes()
		} else if index >= rackSize && sumAdmissionBytes() < expectedBytes*9/10 {
			s.failf("%d servers admit %d bytes, expected about %d", index+1, sumAdmissionBytes(), expectedBytes)
		}
	}
	if bytes := s.hosts[0].process.view.LostCapBytes; bytes != 0 {
		s.failf("with two whole racks, %d bytes of the reserve are missing", bytes)
	}
}
