package sim

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/view"
)

// This file stands in for membership. It keeps that package's contract, that a
// node is fenced before a view omits it, and is otherwise as hostile as it can
// be: views arrive late, are skipped, and an isolated node runs until its fence.

const deadlockTimeout = 200 * time.Millisecond

type node struct {
	member    view.Member
	engine    *engine.Engine
	clients   []*client
	viewIndex int
	runAt     time.Duration
	leasedAt  time.Duration // the last instant for which the node had a lease

	pausedUntil, suspendedUntil time.Duration
	isCrashed                   bool
	// isDoomed is set once the node will be fenced. Until then it may still run.
	isDoomed bool
}

func (s *simulation) isRunning(candidate *node) bool {
	return !candidate.isCrashed && s.now >= candidate.pausedUntil
}

func (s *simulation) isProtected(candidate *node) bool {
	return int(candidate.member.ID) <= s.scenario.protectedNodeCount
}

func (s *simulation) findNode(id view.MemberID) *node {
	for _, candidate := range s.nodes {
		if candidate.member.ID == id {
			return candidate
		}
	}
	return nil
}

func (s *simulation) commitView() {
	next := &view.View{Epoch: uint32(len(s.views) + 1), GroupDigits: resource.DefaultGroupDigits, Shards: make([]view.Shard, s.scenario.shardCount)}
	for _, member := range s.nodes {
		next.Members = append(next.Members, member.member)
	}
	if len(s.views) > 0 {
		next.Shards = s.views[len(s.views)-1].Shards
	}
	next.Shards = view.AssignShards(next.Shards, next.Members, nil, next.Epoch)
	s.views = append(s.views, next)
	s.tracef("view %d: shards %v", next.Epoch, next.Shards)
}

func (s *simulation) join(count int) {
	if count <= 0 {
		return
	}
	firstIndex := len(s.nodes)
	for range count {
		s.lastMemberID++
		capBytes := s.scenario.capBytes + s.random.Int64N(s.scenario.capBytes/2)
		added := &node{member: view.Member{ID: s.lastMemberID, Node: uint32(s.lastMemberID), CapBytes: capBytes}, viewIndex: len(s.views)}
		for _, other := range s.nodes {
			s.connections = append(s.connections, &connection{ends: [2]*node{other, added}})
		}
		s.nodes = append(s.nodes, added)
	}
	s.commitView()
	for _, added := range s.nodes[firstIndex:] {
		config := engine.Config{
			Self: added.member.ID, CapBytes: added.member.CapBytes, Seed: s.random.Uint64(),
			FailureTimeout: 6 * time.Second, DeadlockTimeout: deadlockTimeout,
		}
		var err error
		if added.engine, err = engine.New(config, s.views[added.viewIndex], added, s.now); err != nil {
			s.failf("start node %d: %v", added.member.ID, err)
		}
		for range 3 {
			added.clients = append(added.clients, newClient(s, added))
		}
	}
}

// enter prepares a node's engine for input.
func (s *simulation) enter(target *node) {
	target.engine.SetTime(s.now)
	if s.now >= target.suspendedUntil {
		target.leasedAt = s.now
		target.engine.SetLease(s.now + 1)
	}
}

// runEngine runs a node's engine, perhaps leaving background work for later, and sends its output.
func (s *simulation) runEngine(target *node) {
	if target.isCrashed {
		return
	}
	target.runAt = target.engine.Run()
	for target.runAt <= s.now && s.random.IntN(4) != 0 {
		target.runAt = target.engine.Run()
	}
	for _, id := range target.engine.TakeReadyPeers() {
		s.sendOutput(target, id)
	}
	if report := target.engine.GetLoadReport(); report.PeakBytes > target.member.CapBytes {
		s.failf("cap: node %d used %d bytes of %d", target.member.ID, report.PeakBytes, target.member.CapBytes)
	}
}

func (s *simulation) advanceTime(duration time.Duration) {
	s.now += duration + 1
	var load view.ClusterLoad
	for _, member := range s.nodes {
		report := member.engine.GetLoadReport()
		load.MemberCount++
		load.CapBytes += member.member.CapBytes
		load.UsedBytes += report.UsedBytes
		load.MasteredBytes += report.MasteredBytes
	}
	for _, member := range s.nodes {
		if s.isRunning(member) && member.runAt <= s.now {
			s.enter(member)
			if s.random.IntN(4) == 0 {
				member.engine.SetClusterLoad(load)
			}
			s.runEngine(member)
		}
	}
}

// applyView gives a node a later view, not necessarily the next or the last.
func (s *simulation) applyView(target *node) {
	if behindCount := len(s.views) - 1 - target.viewIndex; behindCount > 0 {
		target.viewIndex += 1 + s.random.IntN(behindCount)
		s.tracef("node %d applies view %d", target.member.ID, target.viewIndex+1)
		target.engine.ApplyView(s.views[target.viewIndex])
	}
}

func (s *simulation) injectNodeFault(kind action, target *node) {
	duration := time.Duration(s.random.Int64N(int64(20 * s.scenario.maxTimeStep)))
	hasSuccessor := slices.ContainsFunc(s.nodes, func(other *node) bool { return other != target && !other.isDoomed && !other.member.Draining })
	s.tracef("fault %d on node %d", kind, target.member.ID)
	switch {
	case kind == actionPauseNode:
		target.pausedUntil = s.now + duration
	case kind == actionSuspendNode:
		target.suspendedUntil = s.now + duration
	case !hasSuccessor || s.isProtected(target):
	case kind == actionDrain:
		target.member.Draining = true
		s.commitView()
	default:
		target.isDoomed, target.isCrashed = true, kind == actionCrash
	}
}

// fenceNode removes a doomed or drained node, which may be one of several.
func (s *simulation) fenceNode() {
	target := pick(s.random, s.nodes, func(candidate *node) bool {
		return candidate.isDoomed || candidate.member.Draining && candidate.engine.IsDrained()
	})
	if target == nil {
		return
	}
	s.tracef("node %d is fenced", target.member.ID)
	s.result.FencedCount++
	s.model.recordQueueOrder(target)
	for _, fenced := range target.clients {
		s.model.removeClient(fenced)
	}
	s.closeEngine(target)
	target.isCrashed = true
	s.nodes = slices.DeleteFunc(s.nodes, func(member *node) bool { return member == target })
	s.commitView()
}

func (s *simulation) closeEngine(target *node) {
	if target.engine == nil {
		return
	}
	statistics := target.engine.GetStatistics()
	for _, count := range statistics.Migrations {
		s.result.MigrationCount += int(count)
	}
	s.result.RebuiltCount += int(statistics.RebuiltGroupCount)
	target.engine.Close()
}

func (s *simulation) endFaults() {
	for _, member := range s.nodes {
		member.pausedUntil, member.suspendedUntil = 0, 0
	}
	for _, pair := range s.connections {
		pair.stalledUntil = [2]time.Duration{}
	}
	for slices.ContainsFunc(s.nodes, func(member *node) bool { return member.isDoomed }) {
		s.fenceNode()
	}
}
