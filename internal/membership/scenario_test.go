package membership

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// runSeeds runs scenario on a serving cluster for each of a few seeds.
func runSeeds(t *testing.T, options simOptions, scenario func(*simulator)) {
	t.Helper()
	for options.seed = range *scenarioSeedCount {
		s := startSimulator(t, options)
		s.runFor(2*time.Second + s.drawDuration(time.Second))
		scenario(s)
	}
}

func (s *simulator) isMember(p *simProcess) bool {
	member := s.checks.latest.FindNode(p.host.node)
	return member != nil && member.Incarnation == p.incarnation
}

// measureRemoval returns the time until every running node has a view without p.
func (s *simulator) measureRemoval(p *simProcess) time.Duration {
	s.t.Helper()
	start := s.now
	s.waitUntil(time.Minute, fmt.Sprint("the removal of node ", p.host.node), func() bool {
		return !slices.ContainsFunc(s.hosts, func(host *simHost) bool {
			if host.process == nil || host.process == p || host.process.view == nil {
				return false
			}
			member := host.process.view.FindNode(p.host.node)
			return member != nil && member.Incarnation == p.incarnation
		})
	})
	return s.now - start
}

func (s *simulator) requireBetween(description string, actual, lowest, highest time.Duration) {
	s.t.Helper()
	if actual < lowest || actual > highest {
		s.failf("%s took %v, expected %v to %v", description, actual, lowest, highest)
	}
}

// requireSameView runs for duration, and requires that the view stays and the cluster is healthy.
func (s *simulator) requireSameView(duration time.Duration) {
	s.t.Helper()
	epoch := s.checks.latest.Epoch
	if s.requireSameMembers(duration); s.checks.latest.Epoch != epoch {
		s.failf("the epoch went from %d to %d, expected no demotion", epoch, s.checks.latest.Epoch)
	}
}

// requireSameMembers runs for duration, and requires that the cluster is then healthy, and that
// no view has done anything but demote a member or undo that.
func (s *simulator) requireSameMembers(duration time.Duration) {
	s.t.Helper()
	epoch, handoverViewCount := s.checks.latest.Epoch, s.checks.handoverViewCount
	s.runFor(duration)
	if s.checks.latest.Epoch-epoch != s.checks.handoverViewCount-handoverViewCount || !s.isHealthy() {
		s.failf("the epoch went from %d to %d, or the cluster is not healthy", epoch, s.checks.latest.Epoch)
	}
}

func (s *simulator) requireUnbrokenLeases(duration time.Duration) {
	s.t.Helper()
	if s.runUntil(duration, func() bool {
		return slices.ContainsFunc(s.hosts, func(host *simHost) bool { return host.process != nil && !s.hasLease(host.process) })
	}) {
		s.failf("a lease expired")
	}
}

func (s *simulator) getLastHost() *simHost { return s.hosts[len(s.hosts)-1] }

func TestFailureDetectionTimes(t *testing.T) {
	for name, test := range map[string]struct {
		method          fence.Method
		isCoordinator   bool
		stop            func(*simulator, *simHost)
		lowest, highest time.Duration
	}{
		"silent member":      {fence.MethodAgent, false, (*simulator).powerOff, 5 * time.Second, 6200 * time.Millisecond},
		"silent coordinator": {fence.MethodAgent, true, (*simulator).powerOff, 7 * time.Second, 8400 * time.Millisecond},
		"killed member":      {fence.MethodAgent, false, (*simulator).killProcess, 0, 200 * time.Millisecond},
		"killed coordinator": {fence.MethodAgent, true, (*simulator).killProcess, 0, 400 * time.Millisecond},
		"silent under lease": {fence.MethodLease, false, (*simulator).powerOff, 5 * time.Second, 6200 * time.Millisecond},
		"killed under lease": {fence.MethodLease, false, (*simulator).killProcess, 4 * time.Second, 6200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, simOptions{nodeCount: 6, voterCount: 3, method: test.method}, func(s *simulator) {
				host := s.getLastHost()
				if test.isCoordinator {
					host = s.findCoordinator()
				}
				p := host.process
				test.stop(s, host)
				s.requireBetween("the removal", s.measureRemoval(p), test.lowest, test.highest)
				s.waitUntilHealthy(3 * time.Second)
				event := s.hosts[4].process.events[len(s.hosts[4].process.events)-1]
				if event.Type != replicated.EventFenced || event.Incarnation != p.incarnation {
					s.failf("last event = %+v, expected the fence of node %d", event, host.node)
				}
			})
		})
	}
}

func TestElectionSuspendsNobody(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 8, voterCount: 3, hasDrift: true}, func(s *simulator) {
		s.powerOff(s.findCoordinator())
		s.requireUnbrokenLeases(20 * time.Second)
	})
}

func TestShortStallEvictsNobody(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		runSeeds(t, simOptions{nodeCount: 5, voterCount: voterCount, hasDrift: true}, func(s *simulator) {
			for _, host := range s.hosts {
				s.pauseProcess(host, 3*time.Second)
				s.requireSameMembers(5*time.Second + s.drawDuration(time.Second))
			}
		})
	}
}

func TestLongPauseOfAllNodesEvictsNobody(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		runSeeds(t, simOptions{nodeCount: 5, voterCount: voterCount}, func(s *simulator) {
			for _, host := range s.hosts {
				s.pauseProcess(host, time.Minute+s.drawDuration(time.Second))
			}
			s.requireSameView(80 * time.Second)
		})
	}
}

func TestMinuteWithoutQuorumEvictsNobody(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 6, voterCount: 3, method: fence.MethodLease}, func(s *simulator) {
		s.isolateHosts(s.hosts[0], s.hosts[3])
		s.isolateHosts(s.hosts[1])
		s.runFor(time.Minute)
		if slices.ContainsFunc(s.hosts, func(host *simHost) bool { return s.hasLease(host.process) }) {
			s.failf("a node has a lease without a quorum")
		}
		clear(s.cuts)
		s.requireSameView(15 * time.Second)
	})
}

func TestVoterWithFaultyDiskIsReplacedAndStaysAMember(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
			faulty, dying := s.findCoordinator(), s.getLastHost().process
			if faulty.isDiskFull = isFull; !isFull {
				faulty.diskResumeTime = time.Hour
			}
			s.killProcess(dying.host) // The change needs a disk write.
			s.requireUnbrokenLeases(20 * time.Second)
			if s.isMember(dying) || !s.isMember(faulty.process) || replicated.FindVoterOfNode(s.checks.latest.Voters, faulty.node) != nil || !s.isHealthy() {
				s.failf("expected node %d as a member and not as a voter, and node %d removed", faulty.node, dying.host.node)
			}
		})
	}
}

func TestFailedFenceKeepsOnlyItsMember(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 6, voterCount: 3, hasPostFence: true}, func(s *simulator) {
		operator, fenced, unfenced := s.hosts[3].process, s.hosts[4].process, s.hosts[5].process
		if response := s.submitRequest(operator, Request{Kind: RequestFenceAck, Node: 6}); !strings.Contains(response.Error, "not been declared dead") {
			s.failf("acknowledgement for a live member: %+v", response)
		}
		before := operator.view
		s.failingAgents[6] = true
		s.killProcess(fenced.host)
		s.killProcess(unfenced.host)
		successor := s.startProcess(unfenced.host)
		s.runFor(30 * time.Second)
		if s.isMember(fenced) || !s.isMember(unfenced) || successor.view != nil {
			s.failf("members = %+v, expected only node 5 to be removed", operator.view.Members)
		}
		for index, shard := range operator.view.Shards {
			if old := before.Shards[index]; (shard != old) != (before.FindMember(old.Owner).Node >= 5) {
				s.failf("shard %d went from %+v to %+v, expected exactly the dead members' shards to move", index, old, shard)
			}
		}
		fences := s.submitRequest(operator, Request{Kind: RequestStatus}).Status.Fences
		if len(fences) != 1 || fences[0].Node != 6 || fences[0].Stage != StageAgent || fences[0].AttemptCount < 3 || fences[0].LastError == "" {
			s.failf("fences = %+v, expected the failed attempts against node 6", fences)
		}

		unfenced.isAcknowledged = true
		if response := s.submitRequest(successor, Request{Kind: RequestFenceAck, Node: 6}); response.Error != "" {
			s.failf("acknowledgement: %s", response.Error)
		}
		s.waitUntilHealthy(2 * time.Second)
	})
}

func TestRestartProofReplacesTheAgent(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3, hasPostFence: true}, func(s *simulator) {
		for _, host := range s.hosts {
			s.failingAgents[host.node] = true
			s.restartWithoutClients(host)
			s.waitUntilHealthy(3 * time.Second)
		}
	})
}

func TestSecondDaemonWithSameNodeNumberEvictsNobody(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
		epoch := s.checks.latest.Epoch
		host := &simHost{node: 2, address: "host-5", clockRate: 1}
		s.hosts = append(s.hosts, host)
		duplicate := s.startProcess(host)
		s.runFor(30 * time.Second)
		reason := duplicate.machine.GetStatus().WaitReason
		if s.checks.latest.Epoch != epoch || duplicate.machine.replica != nil || !strings.Contains(reason, "belongs to the live member at host-2") {
			s.failf("the duplicate changed the cluster, or waits for the wrong reason: %s", reason)
		}
	})
}

func TestCapThatCannotHoldTheLinksKeepsANodeOut(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
		startNode := func(node uint32, capBytes int64) string {
			host := &simHost{node: node, address: fmt.Sprint("host-", node), clockRate: 1, capBytes: capBytes}
			s.hosts = append(s.hosts, host)
			started := s.startProcess(host)
			s.runFor(5 * time.Second)
			return started.machine.GetStatus().WaitReason
		}
		tooSmall, sufficient, oneTooMany := startNode(5, 335<<10), startNode(6, 336<<10), startNode(7, 1<<30)
		if !strings.Contains(tooSmall, "336KiB, and node 5 has 335KiB") || sufficient != "" ||
			!strings.Contains(oneTooMany, "384KiB, and node 6 has 336KiB") || len(s.checks.latest.Members) != 5 {
			s.failf("%d members; the new nodes wait for %q, %q and %q", len(s.checks.latest.Members), tooSmall, sufficient, oneTooMany)
		}
	})
}

func TestMemberThatGetsNoRepliesIsRemoved(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
		for _, host := range s.hosts {
			s.cutLink(host, s.getLastHost())
		}
		s.requireBetween("the removal", s.measureRemoval(s.getLastHost().process), 9*time.Second, 14*time.Second)
	})
}

func TestStuckEventLoopEndsRenewals(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3, method: fence.MethodLease}, func(s *simulator) {
		p := s.getLastHost().process
		p.stallTime = s.now
		s.requireBetween("the removal", s.measureRemoval(p), 10*time.Second, 13*time.Second)
		if !errors.Is(p.death, ErrDeclaredDead) {
			s.failf("death = %v, expected ErrDeclaredDead", p.death)
		}
	})
}

func (s *simulator) reportUnreachable(reporter *simHost, peers ...*simHost) {
	for _, peer := range peers {
		p := reporter.process
		p.report.Unreachable = append(slices.Clip(p.report.Unreachable), p.view.FindNode(peer.node).ID)
	}
}

func TestPartialPartitionRemovesFewestMembers(t *testing.T) {
	for _, isCoordinator := range []bool{false, true} {
		runSeeds(t, simOptions{nodeCount: 7, voterCount: 3}, func(s *simulator) {
			s.runFor(6 * time.Second)
			center := s.hosts[3]
			if isCoordinator {
				center = s.findCoordinator()
			}
			removed := center.process
			for _, host := range s.hosts[4:] {
				s.reportUnreachable(host, center)
			}
			s.measureRemoval(removed)
			s.waitUntilHealthy(5 * time.Second)
			s.requireSameView(20 * time.Second)
			if count := len(s.checks.latest.Members); count != 6 {
				s.failf("%d members remain, expected 6", count)
			}
		})
	}
}

func TestReportAboutStalledPeerEvictsNobody(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		s.runFor(6 * time.Second)
		reporter, stalled := s.hosts[4], s.hosts[3]
		stalled.process.stallTime = s.now
		s.schedule(6*time.Second, func() { s.reportUnreachable(reporter, stalled) })
		s.schedule(9*time.Second, func() { stalled.process.stallTime = 0 })
		s.schedule(11*time.Second, func() { reporter.process.report.Unreachable = nil })
		s.requireSameMembers(30 * time.Second)
	})
}

func TestDrainNeedsNoFence(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		for range len(s.hosts) - 1 {
			p := s.findCoordinator().process
			s.step(p, (*Machine).Drain)
			s.waitUntil(time.Second, "a draining view", func() bool { return p.view.FindNode(p.host.node).Draining })
			if id := p.view.FindNode(p.host.node).ID; slices.ContainsFunc(p.view.Shards, func(shard view.Shard) bool { return shard.Owner == id }) {
				s.failf("draining node %d owns a shard", p.host.node)
			}
			s.step(p, (*Machine).Leave)
			s.waitUntil(2*time.Second, "the departure", func() bool { return p.hasLeft && p.host.process == nil })
			s.waitUntilHealthy(time.Second)
			events := s.findCoordinator().process.events
			if last := events[len(events)-1]; p.host.isOff || last.Type != replicated.EventLeft || last.Node != p.host.node {
				s.failf("last event = %+v, expected that node %d left without a fence", last, p.host.node)
			}
		}
	})
}

func TestShutdownOfAllNodesKeepsTheVoters(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 6, voterCount: 3}, func(s *simulator) {
		var processes []*simProcess
		for _, host := range s.hosts {
			p := host.process
			processes = append(processes, p)
			s.schedule(s.drawDuration(100*time.Millisecond), func() { s.step(p, (*Machine).Leave) })
		}
		s.waitUntil(time.Second, "every node has left", func() bool {
			return !slices.ContainsFunc(processes, func(p *simProcess) bool { return !p.hasLeft || p.host.process != nil })
		})
		if voters := s.checks.latest.Voters; len(voters) < 3 {
			s.failf("voters = %v, expected three", listVoterNodes(voters))
		}
		s.startStoppedHosts()
		s.waitUntilHealthy(2 * time.Second)
	})
}

func TestEpochRisesOnceForAReport(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
		before := s.hosts[0].process.view
		for _, host := range s.hosts {
			host.process.report = view.LoadReport{NeedsEpoch: true, Epoch: before.Epoch}
		}
		s.runFor(10 * time.Second)
		if after := s.hosts[0].process.view; after.Epoch != before.Epoch+1 || !slices.Equal(after.Shards, before.Shards) {
			s.failf("the epoch went from %d to %d, or shards moved", before.Epoch, after.Epoch)
		}
	})
}

func TestLoadAndPolicyReachEveryMember(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 6, voterCount: 3}, func(s *simulator) {
		for _, host := range s.hosts {
			host.process.report.UsedBytes = int64(host.node)
		}
		s.submitRequest(s.getLastHost().process, Request{Kind: RequestPausePolicy})
		s.runFor(3 * time.Second)
		for _, host := range s.hosts {
			p := host.process
			if p.load.MemberCount != 6 || p.load.UsedBytes != 21 || p.load.CapBytes != 6<<30 || len(p.load.Samples) == 0 || !p.policyPaused {
				s.failf("node %d has load %+v and policy paused %t", host.node, p.load, p.policyPaused)
			}
			for _, sample := range p.load.Samples {
				if node := p.view.FindMember(sample.Member).Node; node == host.node || sample.Report.UsedBytes != int64(node) {
					s.failf("node %d has sample %+v", host.node, sample)
				}
			}
		}
		status := s.submitRequest(s.getLastHost().process, Request{Kind: RequestStatus}).Status
		if node := status.Nodes[1]; len(status.Nodes) != 6 || node.State != wire.NodeActive || !node.IsVoter || node.Load.UsedBytes != 2 ||
			status.CoordinatorNode != s.findCoordinator().node || strings.Contains(string(codec.EncodeJSON(status)), testSecret) {
			s.failf("status = %+v", status)
		}
	})
}

func TestConcurrentJoinsShareViews(t *testing.T) {
	s := newSimulator(t, simOptions{nodeCount: 300, voterCount: 5, shardCount: view.DefaultShardCount})
	for _, host := range s.hosts {
		s.schedule(s.drawDuration(time.Second), func() { s.startProcess(host) })
	}
	s.runFor(time.Second)
	s.waitUntilHealthy(2 * time.Second)
	if len(s.checks.views) > 15 {
		s.failf("%d joins took %d views", len(s.hosts), len(s.checks.views))
	}
}

func TestJoinsAndDrainsGoOnBesideARecoveryAndAPendingFence(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 7, voterCount: 3}, func(s *simulator) {
		recovering, draining, unfenced, dead := s.hosts[3].process, s.hosts[4].process, s.hosts[5], s.getLastHost().process
		recovering.report.RecoveringCount, s.failingAgents[unfenced.node] = 1, true
		s.powerOff(unfenced)
		s.powerOff(dead.host)
		s.measureRemoval(dead)
		s.step(draining, (*Machine).Drain)
		joiner := s.startProcess(dead.host)
		s.waitUntil(2*time.Second, "the join and the drain", func() bool { return joiner.view != nil && joiner.view.FindNode(5).Draining })
	})
}

func TestNewCapTakesOneView(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
		epoch := s.checks.latest.Epoch
		s.step(s.getLastHost().process, func(m *Machine) { m.SetCapBytes(2 << 30) })
		s.runFor(5 * time.Second)
		if current := s.hosts[0].process.view; current.Epoch != epoch+1 || current.FindNode(4).CapBytes != 2<<30 {
			s.failf("epoch %d has the members %+v, expected epoch %d with the new cap", current.Epoch, current.Members, epoch+1)
		}
	})
}

func TestStuckMemberLearnsOfADeathWhoseUpdateWasLost(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3, method: fence.MethodLease}, func(s *simulator) {
		stuck := s.getLastHost().process
		stuck.stallTime = s.now
		s.runFor(DefaultFailureTimeout)
		s.isolateHosts(stuck.host)
		s.measureRemoval(stuck)
		clear(s.cuts)
		s.waitUntil(DefaultFailureTimeout, "the end of the daemon", func() bool { return stuck.death != nil })
	})
}
