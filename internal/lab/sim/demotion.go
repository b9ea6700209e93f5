package sim

import (
	"cmp"
	"io"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
)

// This file stands in for membership's demotions. Most are wrong: the node runs on, and learns of its demotion late.

// RunWithDemotion is Run with demotions and promotions.
func RunWithDemotion(seed uint64, trace io.Writer) (Result, error) {
	return simulate(seed, trace, (*simulation).runWithDemotions)
}

func (s *simulation) runWithDemotions() { s.runWithDemotion(s.changeDemotion) }

// runWithDemotion calls injectFault at random steps.
func (s *simulation) runWithDemotion(injectFault func()) {
	s.scenario = drawScenario(s.random)
	scenario := &s.scenario
	scenario.allowsDemotion, scenario.nodeCount = true, max(scenario.nodeCount, 3)
	scenario.omitsValues = s.random.IntN(4) != 0
	scenario.weights[actionMigrate] /= drawElement(s.random, 1, 8, 1000)
	scenario.policy.Disabled = s.random.IntN(2) == 0 && scenario.policy.Variant == nil
	if s.random.IntN(3) != 0 { // frequent other views would end most handovers before they complete
		for _, kind := range []action{actionCrash, actionIsolate, actionJoin, actionDrain, actionNewEpoch} {
			scenario.weights[kind] /= drawElement(s.random, 4, 1000)
		}
	}
	scenario.readPercent = drawElement(s.random, scenario.readPercent, 75, 92)
	scenario.passiveNodeCount = s.random.IntN(scenario.nodeCount - 1)
	scenario.groupCount *= drawElement(s.random, 1, 3)
	scenario.maxBurstLength = drawElement(s.random, 0, 5)
	period := drawElement(s.random, 30, 150, 400)
	s.join(scenario.nodeCount)
	if scenario.workload == workloadPressure {
		s.fillCluster()
	}
	for range scenario.stepCount {
		if s.takeStep(actionCount); s.random.IntN(period) == 0 {
			injectFault()
		}
	}
	s.checkLiveness()
}

func isDemoted(candidate *node) bool { return candidate.member.IsDemoted() }

// changeDemotion mostly promotes a demoted node before it demotes another.
func (s *simulation) changeDemotion() {
	demoted := pick(s.random, s.listServers(), isDemoted)
	serving := s.listServersInService()
	switch {
	case s.workers.keepsServers, demoted != nil && demoted.hasExited:
	case demoted != nil && s.random.IntN(5) != 0:
		s.promote(demoted)
	case len(serving) >= 2:
		target := cmp.Or(pick(s.random, serving, isMaster), serving[0])
		if s.random.IntN(4) == 0 {
			target = drawElement(s.random, serving...)
		}
		s.demote(target)
		s.stallSomeLinks(target, drawElement(s.random, 0, 50, 100), s.now+s.drawDuration(20*s.scenario.maxTimeStep))
	}
}

// stallSomeLinks stalls each direction of a node's links with a probability of percent.
func (s *simulation) stallSomeLinks(target *node, percent int, until time.Duration) {
	for _, pair := range s.connections {
		for direction := range pair.ends {
			if slices.Contains(pair.ends[:], target) && s.random.IntN(100) < percent {
				pair.stalledUntil[direction] = until
			}
		}
	}
}

func (s *simulation) demote(target *node) {
	if !s.mayChange(target) {
		return
	}
	s.tracef("node %d is demoted", target.member.ID)
	target.engine.SetServiceLease(0)
	target.member.DemotedEpoch = s.getNextVersion(target)
	s.commitHandover(func(shard view.Shard) bool { return shard.Owner == target.member.ID })
}

func (s *simulation) promote(target *node) {
	s.tracef("node %d is promoted", target.member.ID)
	target.member.PromotedEpoch = s.getNextVersion(target)
	s.commitHandover(func(shard view.Shard) bool { return !isWorker(target) && shard.Epoch == target.member.DemotedEpoch })
}

// commitHandover commits a view that assigns only the matching shards anew. In a script they go to the first node in service.
func (s *simulation) commitHandover(matches func(view.Shard) bool) {
	s.appendView(func(next *view.View) {
		next.Shards = slices.Clone(next.Shards)
		owners := s.listServersInService()
		if s.isScripted {
			owners = owners[:1]
		}
		for index, shard := range next.Shards {
			if !matches(shard) {
				continue
			}
			owner := drawElement(s.random, owners...)
			if backup := s.findNode(next.GetBackup(index).Member); !s.isScripted && slices.Contains(owners, backup) && s.random.IntN(3) != 0 {
				owner = backup
			}
			next.Shards[index] = view.Shard{Owner: owner.member.ID, Epoch: next.Epoch}
		}
	})
}

// renewServiceLease withholds some leases, as an election does.
func (s *simulation) renewServiceLease(target *node, now time.Duration) {
	if !isDemoted(target) && getAppliedVersion(target) >= target.member.PromotedEpoch && (s.isScripted || s.random.IntN(8) != 0) {
		target.engine.SetServiceLease(now + 1)
	}
}

func (s *simulation) promoteAll() {
	for _, member := range slices.Clone(s.nodes) {
		if awaitsSuccessor(member) {
			s.startSuccessor(member)
		} else if isDemoted(member) && !member.hasExited && s.hosted == nil {
			s.promote(member)
		}
	}
}

// mayBeSuperseded reports whether a copy on a node may have been taken over, because the node has been demoted since.
func (n *node) mayBeSuperseded(group master.CopyDescription) bool {
	return isDemoted(n) || uint32(group.Generation>>view.CounterBits) < n.member.PromotedEpoch
}

// hasLaterCopy reports whether a node has a later generation of group.
func (s *simulation) hasLaterCopy(group master.CopyDescription) bool {
	return slices.ContainsFunc(s.nodes, func(n *node) bool {
		return n.engine != nil && slices.ContainsFunc(n.engine.ListGroupCopies(), func(other master.CopyDescription) bool {
			return other.Key == group.Key && other.Generation > group.Generation
		})
	})
}
