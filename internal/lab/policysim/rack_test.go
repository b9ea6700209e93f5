package main

import (
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// heldModes has the strongest mode in which some nodes hold or await each resource.
type heldModes map[uint64]resource.Mode

func (h heldModes) addLocks(file workload.File, modes workload.Modes) {
	for kind, mode := range modes {
		if key := file.GetResource(resource.Kind(kind)); mode != resource.NoMode {
			h[key] = h[key].Join(mode)
		}
	}
}

func (h heldModes) conflictsWith(task *workload.Task) bool {
	for kind, mode := range task.Modes {
		if mode != resource.NoMode && h[task.File.GetResource(resource.Kind(kind))].ConflictsWith(mode) {
			return true
		}
	}
	return false
}

func (h heldModes) addJob(added *job) {
	if h.addLocks(added.File, added.Modes); added.isConverted {
		h.addLocks(added.File, workload.SelectKind(resource.Write, added.NextMode))
	}
}

// silenceLastRack stops the nodes of a rack, demotes them after demotionDelay, and returns their locks and requests.
func (c *cluster) silenceLastRack() heldModes {
	const demotionDelay = 800 * time.Millisecond
	silent, survivorCount := make(heldModes), c.NodeCount-c.NodeCount/c.rackCount
	for _, n := range c.nodes[survivorCount:] {
		for _, packed := range n.heldLocks {
			if packed != 0 {
				silent.addLocks(workload.File(packed>>8), workload.SelectKind(resource.Kind(packed>>4&15), resource.Mode(packed>>1&7)))
			}
		}
		for _, running := range n.jobs {
			silent.addJob(running)
		}
		n.engine.Close()
	}
	c.nodes = c.nodes[:survivorCount]
	c.runFor(demotionDelay)
	next := *c.view
	next.Epoch, next.Members = next.Epoch+1, slices.Clone(next.Members)
	for index := survivorCount; index < len(next.Members); index++ {
		next.Members[index].DemotedEpoch = next.Epoch
	}
	next.Shards = view.AssignBackedUpShards(next.Shards, next.Backups, next.Members, nil, next.Epoch)
	next.AssignBackups(c.view)
	c.applyView(&next)
	return silent
}

// countStuckJobs returns, by activity, the jobs whose first request has waited for longer than delay, and conflicts neither
// with silent nor with an earlier job that still runs.
func (c *cluster) countStuckJobs(silent heldModes, delay time.Duration) (counts map[workload.Activity]int, total int) {
	var stuck []*job
	for _, n := range c.nodes {
		for _, running := range n.jobs {
			stuck = append(stuck, running)
		}
	}
	slices.SortStableFunc(stuck, func(first, second *job) int { return int(first.startedAt - second.startedAt) })
	counts = make(map[workload.Activity]int)
	for _, running := range stuck {
		if c.now-running.startedAt > delay && !running.isConverted && !silent.conflictsWith(&running.Task) {
			counts[running.Activity]++
			total++
		}
		silent.addJob(running)
	}
	return counts, total
}

func (c *cluster) countJobs() (count int) {
	for _, n := range c.nodes {
		count += int(n.lastID)
	}
	return count
}

// Most of the jobs that still wait write a file that a silent node may have read, or use a shot that one was editing.
func TestSilentRackDelaysFewRequests(t *testing.T) {
	skipUnderRaceDetector(t)
	t.Parallel()
	const delay, maxDelayedFraction = 1500 * time.Millisecond, 0.06
	s := newSetup(workload.RackLoss, workload.Mixed, 16, 30_000)
	s.rackCount = 4
	c := startTestCluster(t, s)
	c.preloadLocks()
	c.startTraffic()
	c.runFor(10 * time.Second)
	c.counts = trafficCounts{}
	c.runFor(5 * time.Second)
	t.Logf("before the failure: %s", c.counts.format())
	silent := c.silenceLastRack()
	jobCount := -c.countJobs()
	c.runFor(4 * time.Second)
	jobCount += c.countJobs()
	c.runFor(delay)
	counts, stuckCount := c.countStuckJobs(silent, delay)
	fraction := float64(stuckCount) / float64(jobCount)
	if t.Logf("%.2f%% of %d jobs wait for the fence; by activity: %v", 100*fraction, jobCount, counts); fraction > maxDelayedFraction {
		t.Errorf("%.2f%% of the jobs wait for the fence without a conflict, expected at most %.0f%%", 100*fraction, 100*maxDelayedFraction)
	}
}
