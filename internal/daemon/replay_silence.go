package daemon

import (
	"slices"
	"time"
)

// maxSilenceCount sets of silent nodes in a row can explain one stall of a replay, and at most one counts in each failure timeout.
// In a large fleet some node is always silent, so a replay that waits for something else would otherwise never time out.
const maxSilenceCount = 10

// silenceTracker decides whether silent nodes explain why a replay makes no progress.
type silenceTracker struct {
	// nodes were silent at the start of the latest of silenceCount silences. That one lasts while any of them is.
	nodes        []uint32
	silenceCount int
	// explainedTime is the last time at which explainsStall returned true. No further silence counts before nextCountTime.
	explainedTime, nextCountTime time.Duration
}

// explainsStall takes the nodes that are silent at now, in ascending order. A progressTime after its last true result is real progress.
func (t *silenceTracker) explainsStall(now, progressTime, failureTimeout time.Duration, silentNodes []uint32) bool {
	if progressTime > t.explainedTime {
		*t = silenceTracker{explainedTime: progressTime}
	}
	isStillSilent := func(node uint32) bool {
		_, isFound := slices.BinarySearch(silentNodes, node)
		return isFound
	}
	if !slices.ContainsFunc(t.nodes, isStillSilent) {
		if len(silentNodes) == 0 || t.silenceCount == maxSilenceCount {
			return false
		}
		if t.nodes = silentNodes; now >= t.nextCountTime {
			t.silenceCount, t.nextCountTime = t.silenceCount+1, now+failureTimeout
		}
	}
	t.explainedTime = now
	return true
}

// listSilentNodes returns the nodes for which a replay may wait, in ascending order. It visits the workers
// only if isStalled is set: the rounds and rebuilds that a replay needs wait for the silent ones.
func (d *Daemon) listSilentNodes(isStalled bool, fencedNodes []uint32) (nodes []uint32) {
	for _, id := range d.engine.GetSuspects() {
		if suspect := d.view.FindMember(id); suspect != nil {
			nodes = append(nodes, suspect.Node)
		}
	}
	for _, server := range d.view.Members {
		if server.IsDemoted() && server.Successor == 0 {
			nodes = append(nodes, server.Node)
		}
	}
	if isStalled {
		nodes = append(nodes, fencedNodes...)
		for worker := range d.view.Workers.All() {
			if worker.IsDemoted() && worker.Successor == 0 {
				nodes = append(nodes, worker.Node)
			}
		}
	}
	slices.Sort(nodes)
	return nodes
}
