package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
)

// reportIfMembers is reportUnreachable, unless reporter has stopped or its view lacks peer.
func (s *simulator) reportIfMembers(reporter, peer *simHost) {
	if p := reporter.process; p != nil && p.view.FindNode(peer.node) != nil {
		s.reportUnreachable(reporter, peer)
	}
}

// Each link is reported only after the verdict on the previous one, which has deleted that evidence.
func TestServerWithoutRouteToIdleWorkersLoses(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, `nodes \[(5 )?7[ \]].* fenced, expected \[5\]`)
	runSeeds(t, simOptions{nodeCount: 18, workerCount: 12, voterCount: 3}, func(s *simulator) {
		server := s.hosts[4]
		for _, worker := range s.listWorkerHosts() {
			s.cutLink(server, worker)
			s.cutLink(worker, server)
		}
		for _, worker := range s.listWorkerHosts() {
			s.reportIfMembers(worker, server)
			s.runFor(6 * time.Second)
		}
		s.runFor(promisedResumptionLimit)
		s.requireLostNodes(server)
	})
}

// The verdict on a link with a worker ignores which side of the partition has already lost.
func TestLateReportsOfWorkersCostNoSecondRack(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "expected nodes of only one rack")
	runSeeds(t, simOptions{nodeCount: 16, workerCount: 8, voterCount: 3}, func(s *simulator) {
		left, right := s.hosts[3:6], s.hosts[6:]
		reportPartition := func(reporters, peers []*simHost) {
			for _, reporter := range reporters {
				for _, peer := range peers {
					s.reportIfMembers(reporter, peer)
				}
			}
		}
		for _, first := range left {
			for _, second := range right {
				s.cutLink(first, second)
				s.cutLink(second, first)
			}
		}
		reportPartition(left, right[:2])
		reportPartition(right[:2], left)
		s.runFor(10 * time.Second)
		reportPartition(s.listWorkerHosts(), left)
		s.runFor(promisedResumptionLimit)
		deadNodes := s.listDeadNodes()
		isDead := func(host *simHost) bool { return slices.Contains(deadNodes, host.node) }
		if slices.ContainsFunc(left, isDead) && slices.ContainsFunc(right, isDead) {
			s.failf("dead nodes = %v, expected nodes of only one rack", deadNodes)
		}
	})
}

// The connections that the workers have dialed work, so their probes pass. Node 5 has none, and cannot dial them.
func TestWorkersThatNobodyCanDialCostNoServer(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, `dead nodes = \[5\], expected no server`)
	runSeeds(t, simOptions{nodeCount: 8, workerCount: 2, voterCount: 3}, func(s *simulator) {
		server, workers := s.hosts[4], s.listWorkerHosts()
		for _, worker := range workers {
			s.cutLink(server, worker)
			s.reportUnreachable(server, worker)
		}
		s.runFor(promisedResumptionLimit)
		if deadNodes := s.listDeadNodes(); slices.Contains(deadNodes, server.node) {
			s.failf("dead nodes = %v, expected no server", deadNodes)
		}
	})
}
