package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

func TestJoinRequestFromBeforeTheFenceAdmitsNobody(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		host := s.getLastHost()
		dead := host.process
		s.failingAgents[host.node] = true
		s.killProcess(host)
		successor := s.startProcess(host)
		s.runFor(5 * time.Second)
		s.powerOff(host)
		s.submitRequest(s.hosts[0].process, Request{Kind: RequestFenceAck, Node: host.node})
		if s.runUntil(5*time.Second, func() bool { return s.isMember(successor) }) || s.isMember(dead) {
			s.failf("an incarnation of the node that was powered off is a member")
		}
	})
}

func TestCrashLoopDoublesTheDelayOfAdmission(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3, method: fence.MethodLease}, func(s *simulator) {
		measureRejoin := func() time.Duration {
			startTime := s.now
			successor := s.restartWithoutClients(s.getLastHost())
			if !s.runUntil(10*time.Second, func() bool { return successor.view != nil }) {
				s.requireWaitReason(successor.host, "times soon after joining")
				s.pauseProcess(s.findCoordinator(), 3*time.Second) // The next coordinator continues the delay.
				s.waitUntil(time.Minute, "the admission", func() bool { return successor.view != nil })
			}
			return s.now - startTime
		}
		for _, seconds := range []int{0, 2, 4, 8, 16, 24, 24} {
			expected := time.Duration(seconds) * time.Second
			s.requireBetween("the admission", measureRejoin(), expected, expected+2*time.Second)
		}
		s.runFor(31 * time.Second)
		s.requireBetween("the admission after a long life", measureRejoin(), 0, 2*time.Second)
	})
}

func TestNodeWithBrokenLinksJoinsOnlyAfterTheirRepair(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 6, voterCount: 3, method: fence.MethodLease}, func(s *simulator) {
		host, peers := s.getLastHost(), s.hosts[3:5]
		for _, peer := range peers {
			s.cutLink(host, peer)
		}
		s.measureRemoval(s.breakLinks(host, peers[:1]))
		delete(s.cuts, [2]uint32{host.node, peers[0].node}) // The other link was never reported.
		successor := s.startProcess(host)
		if s.runUntil(time.Minute, func() bool { return successor.view != nil }) {
			s.failf("node %d joined with a broken link", host.node)
		}
		s.requireWaitReason(host, "does not reliably reach nodes [5]")
		clear(s.cuts)
		s.waitUntilHealthy(5 * time.Second)
	})
}

func TestJoinDoesNotWaitForGroupsThatNeedMemory(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		report := &s.hosts[3].process.report
		report.RecoveringCount, report.UnmasteredCount = 7, 7
		s.restartWithoutClients(s.getLastHost())
		s.waitUntilHealthy(2 * time.Second)
	})
}

func TestOnlyVoterThatHearsNobodyWaitsForAnOperator(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 1}, func(s *simulator) {
		only := s.hosts[0]
		s.isolateHosts(only)
		s.runFor(time.Minute)
		clear(s.cuts)
		s.requireSameView(10 * time.Second)
		s.requireDepartureCount(0)

		for _, host := range s.hosts[1:] {
			s.powerOff(host)
		}
		s.runFor(10 * time.Second)
		for _, host := range s.hosts[1:] {
			if response := s.submitRequest(only.process, Request{Kind: RequestFenceAck, Node: host.node}); response.Error != "" {
				s.failf("acknowledgement for node %d: %s", host.node, response.Error)
			}
		}
		if deadNodes := s.listDeadNodes(); !slices.Equal(deadNodes, []uint32{2, 3, 4}) || !s.isHealthy() {
			s.failf("dead nodes = %v, expected all but the voter and a healthy cluster", deadNodes)
		}
	})
}

func TestStoppedVoterDelaysAFencedNodeOnlyBriefly(t *testing.T) {
	s := newSimulator(t, simOptions{nodeCount: 6, voterCount: 5})
	s.agentTimeout = 8 * time.Minute
	s.startStoppedHosts()
	s.waitUntilHealthy(5 * time.Second)
	fenced, stopped := s.getLastHost().process, s.hosts[4].process
	s.killProcess(fenced.host)
	s.measureRemoval(fenced)
	s.step(stopped, (*Machine).Stop)
	s.step(stopped, (*Machine).Leave)
	s.waitUntil(5*time.Second, "the voter's exit", func() bool { return stopped.host.process == nil })
	s.runFor(3 * time.Second)
	s.pauseProcess(s.findCoordinator(), 3*time.Second)
	s.runFor(3 * time.Second)
	successor := s.startProcess(fenced.host)
	s.waitUntil(10*time.Second, "the admission", func() bool { return successor.view != nil })
}
