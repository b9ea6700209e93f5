package engine

import (
	"cmp"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

var fleetSize = flag.Int("fleet-size", 0, "replaces the number of engines in TestWideJob and TestLostWorkersDelayNoNewName")

// wideJob runs on all nodes. Each reads the same files once, in order, and the scene with every tenth read.
// Meanwhile random nodes create 50 files a second in the directory of the scene and of half of those files,
// and write a frame a second beside the plate, which every node reads too.
type wideJob struct {
	*fleet
	reads, creations, frames, publications waitRecord
}

const (
	sceneName    = "/job/assets/scene.usd"
	plateName    = "/job/shot/plate.0000.exr"
	readInterval = 10 * time.Millisecond
	// The nodes start within launchTime.
	launchTime = 2 * time.Second
)

func formatInputName(index int) string {
	const runLength = 100
	switch {
	case index%10 == 0:
		return sceneName
	case index%runLength == 1:
		return plateName
	case index/runLength%2 == 0:
		return fmt.Sprintf("/job/assets/texture%xz.tx", index)
	}
	return fmt.Sprintf("/job/cache/fluid.%04d.vdb", index)
}

// startWideJob makes a fifth of the nodes servers.
func startWideJob(t *testing.T, defaultNodeCount int) *wideJob {
	t.Helper()
	nodeCount := cmp.Or(*fleetSize, defaultNodeCount)
	job := &wideJob{fleet: newFleet(t, nodeCount/5, nodeCount-nodeCount/5)}
	for _, n := range job.nodes {
		job.startReader(n)
	}
	createdCount := 0
	job.repeat(time.Second/50, func() {
		createdCount++
		job.drawRunningNode().useLock(fmt.Sprintf("/job/assets/log%xz.txt", createdCount), resource.EX, 0, &job.creations)
	})
	job.repeat(time.Second, func() {
		job.drawRunningNode().useLock(fmt.Sprintf("/job/shot/plate.%04d.exr", 1+job.random.IntN(99)), resource.EX, 0, &job.frames)
	})
	return job
}

func (j *wideJob) startReader(n *fleetNode) {
	readCount := 0
	j.schedule(time.Duration(j.random.Int64N(int64(launchTime))), func() {
		j.repeat(readInterval, func() {
			if readCount++; !n.isSilent {
				n.useLock(formatInputName(readCount), resource.PR, wire.FlagAllowDelegation, &j.reads)
			}
		})
	})
}

func (j *wideJob) logFigures() {
	j.t.Logf("%d reads: %.1f%% local, p99 %v; creations: p50 %v, p99 %v; frames: longest %v; %d packets",
		len(j.reads.waits), 100*j.reads.computeLocalShare(),
		j.reads.computeQuantile(0.99), j.creations.computeQuantile(0.5), j.creations.computeQuantile(0.99), j.frames.computeQuantile(1), j.packetCount)
}

func TestWideJob(t *testing.T) {
	skipUnderRaceDetector(t)
	job := startWideJob(t, 300)
	job.repeat(4*time.Second, func() { job.drawRunningNode().useLock(sceneName, resource.EX, 0, &job.publications) })
	job.runFor(20 * time.Second)
	job.logFigures()
	t.Logf("%d publications: longest wait %v", len(job.publications.waits), job.publications.computeQuantile(1))
	if share := job.reads.computeLocalShare(); share < 0.85 {
		t.Errorf("the local share of the reads is %.2f, expected at least 0.85", share)
	}
	if wait := max(job.creations.computeQuantile(0.99), job.publications.computeQuantile(1)); wait > 500*time.Millisecond {
		t.Errorf("writers wait for %v, expected at most 500ms", wait)
	}
}

// Creators take a directory in CW and listers in PR, 50 times a second each, which alternates faster than the workers' round trip.
func TestCreatorsAndListersAreGrantedInBatches(t *testing.T) {
	skipUnderRaceDetector(t)
	nodeCount := cmp.Or(*fleetSize, 50)
	f := newFleet(t, nodeCount/5, nodeCount-nodeCount/5)
	var creations, listings waitRecord
	f.repeat(time.Second/50, func() { f.drawRunningNode().useLock("/job/frames", resource.CW, 0, &creations) })
	f.repeat(time.Second/50, func() { f.drawRunningNode().useLock("/job/frames", resource.PR, 0, &listings) })
	f.runFor(20 * time.Second)
	t.Logf("creations: p50 %v, p99 %v; listings: p50 %v, p99 %v",
		creations.computeQuantile(0.5), creations.computeQuantile(0.99), listings.computeQuantile(0.5), listings.computeQuantile(0.99))
	if wait := max(creations.computeQuantile(1), listings.computeQuantile(1)); wait > 500*time.Millisecond {
		t.Errorf("the longest wait is %v, expected at most 500ms", wait)
	}
}

func TestLostWorkersDelayNoNewName(t *testing.T) {
	skipUnderRaceDetector(t)
	for name, injectFaults := range map[string]func(*wideJob){
		"none":  func(*wideJob) {},
		"40%":   func(j *wideJob) { workers := j.listRunningWorkers(); j.loseWorkers(workers[:len(workers)*2/5]) },
		"all":   func(j *wideJob) { j.loseWorkers(j.listRunningWorkers()) },
		"churn": (*wideJob).startChurn,
	} {
		t.Run(name, func(t *testing.T) {
			job := startWideJob(t, 50)
			job.runFor(2 * launchTime)
			epoch := job.view.Epoch
			job.reads.waits, job.reads.localCount, job.creations.waits, job.packetCount = nil, 0, nil, 0
			injectFaults(job)
			job.runFor(10 * time.Second)
			job.logFigures()
			// A worker's request that meets a split crosses the link up to four times.
			if wait := max(job.creations.computeQuantile(0.99), job.reads.computeQuantile(0.99), job.frames.computeQuantile(1)); wait > 9*workerLatency || job.view.Epoch != epoch {
				t.Errorf("the p99 is %v and the epoch %d, expected at most %v and %d", wait, job.view.Epoch, 9*workerLatency, epoch)
			}
		})
	}
}

// startChurn replaces a worker every 2 s.
func (j *wideJob) startChurn() {
	workers := j.listRunningWorkers()
	j.loseWorkers(workers[j.random.IntN(len(workers)):][:1])
	j.joinWorkers(1)
	j.startReader(j.nodes[len(j.nodes)-1])
	j.schedule(2*time.Second, j.startChurn)
}
