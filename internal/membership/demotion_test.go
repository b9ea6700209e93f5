package membership

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

var demotionOptions = simOptions{nodeCount: 8, voterCount: 3}

// suspectHost makes the engines of reporters suspect host, or nobody if host is nil.
func (s *simulator) suspectHost(host *simHost, reporters ...*simHost) {
	for _, reporter := range reporters {
		p := reporter.process
		if p == nil || p.view == nil {
			continue
		}
		if p.suspects = nil; host != nil && host != reporter && p.view.FindNode(host.node) != nil {
			p.suspects = []view.MemberID{p.view.FindNode(host.node).ID}
		}
		s.step(p, (*Machine).ReportSuspects)
	}
}

// stallHost pauses host, which the others' engines notice as the real ones do.
func (s *simulator) stallHost(host *simHost, duration time.Duration) {
	s.pauseProcess(host, duration)
	s.schedule(min(duration, 300*time.Millisecond), func() { s.suspectHost(host, s.hosts...) })
	s.schedule(duration, func() { s.suspectHost(nil, s.hosts...) })
}

// keepActive gives the present incarnations of hosts clients that request locks.
func (s *simulator) keepActive(hosts ...*simHost) {
	for _, host := range hosts {
		if p := host.process; p != nil {
			s.step(p, (*Machine).ReportActivity)
			s.schedule(3*time.Second, func() {
				if host.process == p {
					s.keepActive(host)
				}
			})
		}
	}
}

func (s *simulator) isDemoted(host *simHost) bool {
	return s.checks.latest.FindNode(host.node).IsDemoted()
}

// measureDemotion returns the time until every other running node has a view that demotes host.
func (s *simulator) measureDemotion(host *simHost) time.Duration {
	s.t.Helper()
	startTime := s.now
	s.waitUntil(20*time.Second, fmt.Sprint("the demotion of node ", host.node), func() bool {
		return !slices.ContainsFunc(s.hosts, func(other *simHost) bool {
			return other != host && other.process != nil && !other.process.view.FindNode(host.node).IsDemoted()
		})
	})
	return s.now - startTime
}

func (s *simulator) listShardsOf(host *simHost) (indexes []int) {
	for index, shard := range s.checks.latest.Shards {
		if shard.Owner == s.checks.latest.FindNode(host.node).ID {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (s *simulator) requireDemotionCount(expected int) {
	s.t.Helper()
	if s.checks.demotionCount != expected {
		s.failf("%d demotions, expected %d", s.checks.demotionCount, expected)
	}
}

func TestStalledMemberIsDemotedAndRegainsItsShareOfShards(t *testing.T) {
	for _, voterCount := range []int{1, 3, 5} {
		runSeeds(t, simOptions{nodeCount: 8, voterCount: voterCount, hasDrift: true}, func(s *simulator) {
			s.keepActive(s.hosts...)
			s.runFor(3*time.Second + s.drawDuration(time.Second))
			stalled := s.getLastHost()
			shards := s.listShardsOf(stalled)
			s.stallHost(stalled, 2*time.Second)
			delay := s.measureDemotion(stalled)
			s.requireBetween("the demotion", delay, 750*time.Millisecond, time.Second)
			s.runFor(2*time.Second - delay)
			if !s.isDemoted(stalled) {
				s.failf("the member was promoted during its stall")
			}
			s.waitUntilHealthy(100 * time.Millisecond)
			if returned := s.listShardsOf(stalled); len(returned) != len(shards) {
				s.failf("the member has the shards %v, expected as many as %v", returned, shards)
			}
			s.requireDepartureCount(0)
		})
	}
}

func TestSilentMemberIsDemotedWhateverItsFault(t *testing.T) {
	for name, test := range map[string]struct {
		maxDelay time.Duration
		inject   func(*simulator, *simHost)
	}{
		"unreported power loss": {3 * time.Second, (*simulator).powerOff},
		"crash with a failing fence": {time.Second, func(s *simulator, host *simHost) {
			s.failingAgents[host.node] = true
			s.killProcess(host)
		}},
		"stuck event loop": {1200 * time.Millisecond, func(s *simulator, host *simHost) {
			host.process.stallTime = s.now
			s.schedule(300*time.Millisecond, func() { s.suspectHost(host, s.hosts...) })
		}},
		"no inbound packets": {3 * time.Second, func(s *simulator, host *simHost) {
			for _, other := range s.hosts {
				s.cutLink(other, host)
			}
			s.suspectHost(host, s.hosts...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, demotionOptions, func(s *simulator) {
				s.keepActive(s.hosts...)
				s.runFor(s.drawDuration(time.Second))
				test.inject(s, s.getLastHost())
				s.requireBetween("the demotion", s.measureDemotion(s.getLastHost()), 0, test.maxDelay)
				if s.runUntil(2*time.Second, func() bool { return !s.isDemoted(s.getLastHost()) }) {
					s.failf("the member was promoted during its fault")
				}
			})
		})
	}
}

func TestStalledCoordinatorIsDemotedAfterTheElection(t *testing.T) {
	runSeeds(t, demotionOptions, func(s *simulator) {
		stalled := s.findCoordinator()
		s.stallHost(stalled, 4*time.Second)
		s.requireBetween("the demotion", s.measureDemotion(stalled), time.Second, 3*time.Second)
		s.requireSameMembers(5 * time.Second)
	})
}

// The new coordinator gets no report that the stalled one has finished the earlier recovery.
func TestStalledCoordinatorIsDemotedSoonAfterARemoval(t *testing.T) {
	runSeeds(t, demotionOptions, func(s *simulator) {
		s.killProcess(s.getLastHost())
		s.runFor(10 * time.Second)
		stalled := s.findCoordinator()
		s.stallHost(stalled, 4*time.Second)
		s.requireBetween("the demotion", s.measureDemotion(stalled), time.Second, 3*time.Second)
	})
}

// The new coordinator never hears the member, whose last service lease is from just before the handover.
func TestDemotionWaitsForServiceLeaseOfEarlierCoordinator(t *testing.T) {
	runSeeds(t, demotionOptions, func(s *simulator) {
		stalled := s.getLastHost()
		s.keepActive(stalled)
		deadline := stalled.process.serviceDeadline
		s.waitUntil(time.Second, "a new service lease", func() bool { return stalled.process.serviceDeadline > deadline })
		s.pauseProcess(stalled, 3*time.Second)
		s.suspectHost(stalled, s.hosts...)
		coordinator := s.findCoordinator()
		successorID := s.hosts[coordinator.node%3].process.machine.replica.id
		s.step(coordinator.process, func(m *Machine) { m.replica.transferLeadership(successorID) })
		s.measureDemotion(stalled)
		if s.findCoordinator() == coordinator {
			s.failf("node %d is still the coordinator", coordinator.node)
		}
	})
}

// The voters' acknowledgements of the demotion are late, and the member renews before they arrive.
func TestProposedDemotionEndsServiceLeases(t *testing.T) {
	runSeeds(t, demotionOptions, func(s *simulator) {
		stalled, coordinator := s.getLastHost(), s.findCoordinator().process.machine.coordinator
		s.holdMessage = func(message *Message) bool {
			if message.Raft == nil {
				return false
			}
			decoded, err := decodeRaftMessage(message.Raft.Data)
			s.requireSuccess(err)
			return len(decoded.GetEntries()) > 0
		}
		s.keepActive(stalled)
		s.stallHost(stalled, 1200*time.Millisecond)
		if s.runFor(3 * time.Second); !coordinator.isProposing {
			s.failf("no demotion is proposed")
		}
		s.holdMessage = nil
		s.requireSameMembers(3 * time.Second)
		s.requireDemotionCount(1)
	})
}

// A member is promoted without its knowledge if all others have left.
func TestServiceLeaseFromAfterUnseenPromotionIsIgnored(t *testing.T) {
	runSeeds(t, demotionOptions, func(s *simulator) {
		s.observeSend = func(_ *simProcess, message *Message) {
			if message.Update != nil && message.Update.Grant != nil {
				message.Update.Grant.Service = &serviceGrant{PromotedEpoch: s.checks.latest.Epoch + 2}
			}
		}
		s.runFor(100 * time.Millisecond)
		p := s.getLastHost().process
		deadline := p.serviceDeadline
		if s.requireUnbrokenLeases(10 * time.Second); p.serviceDeadline != deadline {
			s.failf("the member accepted a service lease")
		}
	})
}

func TestActiveMemberAlwaysHasServiceLease(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 8, voterCount: 3, hasDrift: true}, func(s *simulator) {
		active, idle := s.hosts[:7], s.getLastHost()
		renewalCounts := map[*simHost]int{}
		s.observeSend = func(p *simProcess, message *Message) {
			if message.Renewal != nil {
				renewalCounts[p.host]++
			}
		}
		s.keepActive(active...)
		s.runFor(20 * time.Millisecond)
		lacksLease := func(host *simHost) bool { return host.process.serviceDeadline <= s.readClock(host) }
		if s.runUntil(20*time.Second, func() bool { return slices.ContainsFunc(active, lacksLease) }) {
			s.failf("an active member has no service lease")
		}
		if renewalCounts[idle] > 25 || renewalCounts[active[6]] > 50 {
			s.failf("%d renewals of an idle member and %d of an active one in 20 s", renewalCounts[idle], renewalCounts[active[6]])
		}
	})
}

func TestMemberThatAnyVoterReachesIsNotDemoted(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 8, voterCount: 5}, func(s *simulator) {
		reported, coordinator := s.getLastHost(), s.findCoordinator()
		s.suspectHost(reported, s.hosts...)
		s.runFor(5 * time.Second)
		for offset := range 4 {
			s.cutLink(reported, s.hosts[(int(coordinator.node)-1+offset)%5])
		}
		s.runFor(4 * time.Second)
		s.requireDemotionCount(0)
	})
}

func TestCoordinatorAloneDemotesNobody(t *testing.T) {
	runSeeds(t, demotionOptions, func(s *simulator) {
		s.holdMessage = func(message *Message) bool { return message.PingRequest != nil }
		s.cutLink(s.getLastHost(), s.findCoordinator())
		s.suspectHost(s.getLastHost(), s.findCoordinator())
		s.runFor(4 * time.Second)
		s.requireDemotionCount(0)
	})
}

func TestUnstableMemberOwnsNoShardsForAMinute(t *testing.T) {
	runSeeds(t, demotionOptions, func(s *simulator) {
		unstable, restarted := s.hosts[7], s.hosts[6]
		for range 6 {
			s.stallHost(unstable, 1500*time.Millisecond)
			s.requireSameMembers(4 * time.Second)
		}
		s.requireDemotionCount(6)
		s.restartWithoutClients(restarted)
		if s.runUntil(55*time.Second, func() bool { return len(s.listShardsOf(unstable)) > 0 }) {
			s.failf("the member has shards within a minute of its last demotion")
		}
		demotions := s.hosts[3].process.machine.GetStatus().Demotions
		if len(demotions) != 1 || demotions[0].RecentCount != 6 || !demotions[0].DemotedSince.IsZero() {
			s.failf("demotions = %+v, expected one promoted member with 6", demotions)
		}
		s.waitUntil(5*time.Second, "the member has its share of the shards", func() bool { return len(s.listShardsOf(unstable)) == 8 })
	})
}

func TestMembersOfDifferentRacksAreNotDemotedForAStall(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 16, voterCount: 3}, func(s *simulator) {
		s.pauseProcess(s.hosts[10], 3*time.Second)
		s.pauseProcess(s.hosts[11], 3*time.Second)
		s.suspectHost(s.hosts[10], s.hosts[4])
		s.suspectHost(s.hosts[11], s.hosts[5])
		s.runFor(2900 * time.Millisecond)
		s.requireDemotionCount(0)
		s.runFor(3 * time.Second)
		s.requireDemotionCount(0)
	})
}

func TestMemberIsDemotedBesideDemotedOnesAndDuringARebuild(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 16, voterCount: 3}, func(s *simulator) {
		for _, host := range s.hosts {
			host.process.report.RecoveringCount = 1
		}
		for index, host := range s.hosts[13:] {
			s.failingAgents[host.node] = true
			s.powerOff(host)
			s.runFor(14 * time.Second)
			s.stallHost(s.hosts[10], 2*time.Second)
			s.runFor(10 * time.Second)
			s.requireDemotionCount(2 * (index + 1))
		}
	})
}

func TestSilentMembersOfDifferentRacksAreDemotedBeforeTheirFences(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 16, voterCount: 3}, func(s *simulator) {
		for _, host := range s.hosts[12:] {
			s.failingAgents[host.node] = true
			s.powerOff(host)
		}
		s.waitUntil(DefaultFailureTimeout, "four demotions", func() bool { return s.checks.demotionCount == 4 })
	})
}

func TestJoinsAndDrainsGoOnBesideDemotedMember(t *testing.T) {
	runSeeds(t, demotionOptions, func(s *simulator) {
		joiner, drained, stalled := s.hosts[5], s.hosts[6], s.hosts[7]
		s.killProcess(joiner)
		s.runFor(8 * time.Second)
		s.stallHost(stalled, 4*time.Second)
		s.measureDemotion(stalled)
		joined := s.startProcess(joiner)
		s.step(drained.process, (*Machine).Drain)
		s.waitUntil(2*time.Second, "the join and the drain", func() bool { return joined.view != nil && len(s.listShardsOf(drained)) == 0 })
		if !s.isDemoted(stalled) {
			s.failf("the member was promoted during its stall")
		}
		s.waitUntilHealthy(4 * time.Second)
		if len(s.listShardsOf(joiner)) == 0 || len(s.listShardsOf(drained)) > 0 {
			s.failf("the joiner has no shards, or the draining member has some")
		}
	})
}

func TestDemotionIsSkipped(t *testing.T) {
	for name, test := range map[string]struct {
		options simOptions
		prepare func(*simulator)
	}{
		"by the setting":   {simOptions{nodeCount: 8, voterCount: 3, disablesDemotion: true}, func(*simulator) {}},
		"with two members": {simOptions{nodeCount: 2, voterCount: 1}, func(*simulator) {}},
		"with few epochs":  {demotionOptions, func(s *simulator) { s.wallOffset = -(maxEpochLead - 10) * epochPeriod }},
		"with a faulty disk": {demotionOptions, func(s *simulator) {
			for _, host := range s.hosts[3:] { // None can replace the voter.
				host.isDiskFull = true
			}
			s.hosts[s.findCoordinator().node%3].isDiskFull = true
			s.step(s.hosts[3].process, func(m *Machine) { m.SetCapBytes(2 << 30) })
			s.runFor(3 * time.Second)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, test.options, func(s *simulator) {
				test.prepare(s)
				s.stallHost(s.getLastHost(), 2*time.Second)
				s.requireUnbrokenLeases(10 * time.Second)
				s.requireDemotionCount(0)
			})
		})
	}
}

func TestRandomFaultsWithDemotions(t *testing.T) {
	injectStall := func(f *faultInjector, host *simHost) {
		f.keepActive(host)
		f.runFor(f.drawDuration(time.Second))
		f.stallHost(host, f.drawDuration(3*time.Second))
	}
	injectReport := func(f *faultInjector, host *simHost) { f.suspectHost(host, f.hosts...) }
	var demotionCount atomic.Int64
	t.Cleanup(func() {
		if t.Log(demotionCount.Load(), "demotions"); *seedCount >= 100 && demotionCount.Load() == 0 {
			t.Error("no member was demoted")
		}
	})
	runEachSeed(t, nil, *seedCount/2, func(t *testing.T, seed uint64) {
		s := runRandomFaults(t, seed, false, slices.Repeat([]func(*faultInjector, *simHost){injectStall, injectStall, injectReport}, 8)...)
		demotionCount.Add(int64(s.checks.demotionCount))
	})
}

// No voter has written since its disk failed, so none has reported the fault.
func TestStallSuspendsNobodyWithUndetectedDiskFaults(t *testing.T) {
	for _, breakDisk := range []func(*simHost){
		func(host *simHost) { host.isDiskFull = true }, func(host *simHost) { host.diskResumeTime = time.Hour },
	} {
		for _, voterCount := range []int{1, 3, 5} {
			runSeeds(t, simOptions{nodeCount: 8, voterCount: voterCount}, func(s *simulator) {
				s.runFor(2 * time.Second)
				for _, index := range s.random.Perm(voterCount)[:voterCount/2+1] {
					breakDisk(s.hosts[index])
				}
				s.stallHost(s.getLastHost(), 3*time.Second)
				isSuspended := func(host *simHost) bool { return !s.hasLease(host.process) }
				if s.runUntil(12*time.Second, func() bool { return slices.ContainsFunc(s.hosts, isSuspended) }) {
					s.failf("a node has lost its lease")
				}
			})
		}
	}
}
