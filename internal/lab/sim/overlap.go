package sim

import (
	"io"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// RunWithOverlappingFaults has what the restarts of RunWithRestarts lack: clients that replay late, restarts during a
// takeover or another replay, views with several changes, narrow claims, occasional value blocks and long queues.
func RunWithOverlappingFaults(seed uint64, trace io.Writer) (Result, error) {
	return simulate(seed, trace, (*simulation).runWithOverlappingFaults)
}

func (s *simulation) runWithOverlappingFaults() {
	const cycleCount = 6
	s.drawOverlapScenario()
	s.join(s.scenario.nodeCount)
	phaseStepCount := drawElement(s.random, 80, 200, 400)
	for range cycleCount {
		s.takeOverlapSteps(2 * phaseStepCount)
		queuer := s.startLongQueue()
		for range 1 + s.random.IntN(3) {
			s.injectOverlappingFault()
			s.takeOverlapSteps(phaseStepCount)
		}
		s.promoteAll()
		s.takeOverlapSteps(phaseStepCount / 4)
		s.endFaults()
		s.join(s.scenario.nodeCount - len(s.listServers()))
		s.takeOverlapSteps(phaseStepCount)
		s.endLongQueue(queuer)
		s.releaseBetweenCycles()
	}
	s.checkLiveness()
}

func (s *simulation) drawOverlapScenario() {
	s.drawTakeoverScenario()
	scenario := &s.scenario
	s.hasRestarts, scenario.combinesViewChanges = true, true
	if draw := s.random.IntN(8); draw > 2 || !scenario.workload.lacksMemory() {
		scenario.workload, scenario.capBytes, scenario.weights[actionConstrainMemory] = workloadMixed, 16<<20, 0 // a long queue may be parked
		if draw == 7 {
			scenario.workload = workloadMixedDeadlock
		}
	}
	scenario.readPercent = drawElement(s.random, 0, 40, 75, 92)
	scenario.passiveNodeCount = drawElement(s.random, 0, 0, 1)
	scenario.appliesViewsInOrder = s.random.IntN(6) != 0
	scenario.maxReplayDelaySteps = drawElement(s.random, 0, 100, 400, 1000)
	scenario.valuePermille = drawElement(s.random, 0, 0, 3, 30, 300)
}

func (s *simulation) canTakeRequests(candidate *node) bool {
	return s.isRunning(candidate) && candidate.predecessor == nil && !candidate.member.Draining
}

// takeOverlapSteps takes fewer than maxStepCount steps.
func (s *simulation) takeOverlapSteps(maxStepCount int) {
	for range s.random.IntN(maxStepCount) {
		s.scenario.omitsValues = s.random.IntN(1000) >= s.scenario.valuePermille
		if s.scenario.workload.hasOwners() {
			s.takeStep(actionCount)
			continue
		}
		s.takeReadSteps(1)
		if target := pick(s.random, s.nodes, s.canTakeRequests); target != nil && !s.scenario.omitsValues {
			s.useValue(target, 30)
		}
	}
}

// injectOverlappingFault prefers a master, which may be demoted already.
func (s *simulation) injectOverlappingFault() {
	target := pick(s.random, s.nodes, func(n *node) bool { return s.canExit(n) && isMaster(n) })
	servingCount := len(s.listServersInService())
	switch draw := s.random.IntN(4); {
	case target == nil || draw == 0:
		s.advanceRestart()
	case draw == 1 || isDemoted(target) || servingCount < 3:
		s.restartDaemon(target)
	default:
		s.stallSomeLinks(target, drawElement(s.random, 0, 40, 100), s.now+livenessTimeout)
		s.demote(target)
		if s.takeOverlapSteps(200); draw == 2 && s.canExit(target) {
			s.restartDaemon(target)
		}
	}
}

// promoteWithNextView may promote a node in the view of another change. It returns that node, or nil.
func (s *simulation) promoteWithNextView() *node {
	if !s.scenario.combinesViewChanges || s.random.IntN(4) != 0 {
		return nil
	}
	promoted := pick(s.random, s.listServers(), func(n *node) bool { return isDemoted(n) && !n.hasExited })
	if promoted != nil {
		s.tracef("node %d is promoted", promoted.member.ID)
		promoted.member.PromotedEpoch = s.getNextVersion(promoted)
	}
	return promoted
}

// appendCombinedView is appendView for a view that may also promote a node, fence one and move other shards.
func (s *simulation) appendCombinedView(assignShards func(next *view.View)) {
	promoted := s.promoteWithNextView()
	movesShards := s.scenario.combinesViewChanges && !s.workers.keepsServers && s.random.IntN(2) == 0
	if movesShards {
		canFence := func(n *node) bool { return n.isFencePending && !n.hasExited && n.predecessor == nil }
		if fenced := pick(s.random, s.nodes, canFence); fenced != nil {
			s.stopNode(fenced)
		}
	}
	s.appendView(func(next *view.View) {
		next.Shards = slices.Clone(next.Shards)
		for index, shard := range next.Shards {
			if promoted != nil && shard.Epoch == promoted.member.DemotedEpoch {
				next.Shards[index] = view.Shard{Owner: promoted.member.ID, Epoch: next.Epoch}
			}
		}
		if assignShards(next); movesShards {
			owners := slices.DeleteFunc(slices.Clone(next.Members), func(member view.Member) bool { return member.Successor != 0 })
			owners[s.random.IntN(len(owners))].CapBytes *= drawElement[int64](s.random, 1, 4)
			next.Shards = view.AssignShards(next.Shards, owners, nil, next.Epoch)
		}
	})
}

// startLongQueue seldom has one client queue more writers than a master examines in one step, and another
// node queue readers behind them. It returns that client, or nil.
func (s *simulation) startLongQueue() *client {
	const writerCount, readerCount = 2100, 8
	if s.scenario.workload != workloadMixed || s.random.IntN(400) != 0 {
		return nil
	}
	name := s.drawName()
	lockRepeatedly := func(mode resource.Mode, count int) *client {
		target := pick(s.random, s.nodes, s.canTakeRequests)
		if target == nil {
			return nil
		}
		s.enter(target)
		requester := drawElement(s.random, target.clients...)
		for range count {
			requester.lock(name, selectWrite(mode), 0, 0)
		}
		s.runEngine(target)
		s.settle()
		return requester
	}
	writer := lockRepeatedly(resource.EX, writerCount)
	lockRepeatedly(resource.PR, readerCount)
	return writer
}

func (s *simulation) endLongQueue(writer *client) {
	if writer != nil && !writer.node.isCrashed {
		s.settle()
		s.enter(writer.node)
		writer.reconnect()
		s.runEngine(writer.node)
	}
}

// releaseBetweenCycles may let the next cycle's claims be narrow, or its groups be new.
func (s *simulation) releaseBetweenCycles() {
	if s.scenario.workload.hasOwners() {
		return
	}
	switch s.random.IntN(3) {
	case 0:
		s.releaseWriteLocks()
		s.settle()
	case 1:
		for range 3 {
			s.releaseLocks(func(*heldLock) bool { return true })
			s.settle()
			s.advanceTime(11 * time.Second) // idle records are evicted
		}
	}
}
