package sim

import (
	"io"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// This file stands in for membership's worker table, and adds the faults of preemptible machines to the other runs.

// RunWithWorkers is one of the other seeded runs, with workers that join, pause, are demoted and vanish, also many at once.
func RunWithWorkers(seed uint64, trace io.Writer) (Result, error) {
	return simulate(seed, trace, func(s *simulation) { s.runWithWorkers(seed, 1+s.random.IntN(6)) })
}

func (s *simulation) runWithWorkers(seed uint64, workerCount int) {
	runs := []func(*simulation){
		(*simulation).runWithFaults, (*simulation).runWithDemotions, (*simulation).runWithRestarts, (*simulation).runWithTakeovers,
		(*simulation).runWithOverlappingFaults, (*simulation).runWithValuesAndDemotions, (*simulation).runWithValuesAndRestarts,
	}
	s.workers = workerScenario{count: workerCount, faultPeriod: drawElement(s.random, 20, 100, 400), keepsServers: s.random.IntN(3) == 0}
	runs[seed%uint64(len(runs))](s)
}

type workerScenario struct {
	// count is the most workers at a time. One step in faultPeriod has a fault of theirs.
	count, faultPeriod int
	// keepsServers leaves out every change of the servers.
	keepsServers bool
}

func isWorker(candidate *node) bool { return candidate.member.IsWorker() }

func (s *simulation) listServers() []*node { return slices.DeleteFunc(slices.Clone(s.nodes), isWorker) }

func (s *simulation) listServersInService() []*node {
	return slices.DeleteFunc(s.listServers(), isDemoted)
}

// mayChange reports whether the scenario lets a view change a node.
func (s *simulation) mayChange(target *node) bool { return isWorker(target) || !s.workers.keepsServers }

func (s *simulation) getLastView() *view.View {
	if len(s.views) == 0 {
		return &view.View{Shards: make([]view.Shard, s.scenario.shardCount)}
	}
	return s.views[len(s.views)-1]
}

// getNextVersion returns the value that a demotion or promotion of target has in the next view.
func (s *simulation) getNextVersion(target *node) uint32 {
	if isWorker(target) {
		return s.getLastView().Workers.Version() + 1
	}
	return s.getLastView().Epoch + 1
}

// getAppliedVersion returns the value of the view of target on the same scale.
func getAppliedVersion(target *node) uint32 {
	if isWorker(target) {
		return target.view.Workers.Version()
	}
	return target.view.Epoch
}

// buildWorkerTable returns previous, with one delta if the workers have changed.
func (s *simulation) buildWorkerTable(previous view.WorkerTable) view.WorkerTable {
	delta := view.WorkerDelta{Version: previous.Version() + 1}
	for listed := range previous.All() {
		if s.findNode(listed.ID) == nil {
			delta.Removed = append(delta.Removed, listed.ID)
		}
	}
	for _, worker := range s.nodes {
		if listed := previous.Find(worker.member.ID); isWorker(worker) && (listed == nil || *listed != worker.member) {
			delta.Updated = append(delta.Updated, worker.member)
		}
	}
	if len(delta.Updated)+len(delta.Removed) == 0 {
		return previous
	}
	return previous.Apply(delta)
}

// isRelevantView reports whether membership sends next to target. A worker hears nothing of other workers.
func isRelevantView(target *node, next *view.View) bool {
	if !isWorker(target) || next.Epoch != target.view.Epoch {
		return true
	}
	delta := next.Workers.Select(target.member.ID).Diff(target.view.Workers.Select(target.member.ID))
	return len(delta.Updated)+len(delta.Removed) > 0
}

// injectWorkerFault affects one worker, or each with some probability.
func (s *simulation) injectWorkerFault() {
	workers := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !isWorker(n) || n.hasExited })
	s.random.Shuffle(len(workers), func(first, second int) { workers[first], workers[second] = workers[second], workers[first] })
	vacantCount := s.workers.count - len(workers)
	targets := workers[:min(drawElement(s.random, 1, 1, 1, len(workers)/2, len(workers)), len(workers))]
	// The runs that check every value block have no failure that may lose one.
	mayFail := s.scenario.weights[actionClient] > 0
	switch draw := s.random.IntN(8); {
	case draw < 2:
		s.joinAs(view.RoleWorker, min(vacantCount, drawElement(s.random, 1, vacantCount)))
	case draw == 2:
		for _, target := range targets {
			s.injectNodeFault(actionPauseNode, target)
		}
	case draw == 3 && mayFail:
		for _, target := range targets {
			s.injectNodeFault(drawElement(s.random, actionCrash, actionIsolate), target)
		}
	case draw == 4:
		s.fenceWorkers()
	case s.scenario.allowsDemotion:
		s.setWorkersDemoted(targets, draw == 5)
	}
}

// fenceWorkers removes all workers that await their fence in one view.
func (s *simulation) fenceWorkers() {
	nodeCount := len(s.nodes)
	for _, target := range s.nodes {
		if isWorker(target) && target.isFencePending && slices.Contains(s.nodes, target) {
			s.stopNode(target)
		}
	}
	if len(s.nodes) < nodeCount {
		s.commitView()
	}
}

// setWorkersDemoted demotes or promotes workers in one view.
func (s *simulation) setWorkersDemoted(targets []*node, mustDemote bool) {
	hasChanged := false
	for _, target := range targets {
		if isDemoted(target) == mustDemote {
			continue
		}
		s.tracef("worker %d has isDemoted=%t", target.member.ID, mustDemote)
		if hasChanged = true; !mustDemote {
			target.member.PromotedEpoch = s.getNextVersion(target)
			continue
		}
		target.engine.SetServiceLease(0)
		target.member.DemotedEpoch = s.getNextVersion(target)
		s.result.DemotionCount++
		s.stallSomeLinks(target, drawElement(s.random, 0, 50, 100), s.now+s.drawDuration(20*s.scenario.maxTimeStep))
	}
	if hasChanged {
		s.commitView()
	}
}
