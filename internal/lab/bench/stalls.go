package bench

import (
	"context"
	"errors"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

const (
	stallName = "stall"
	// In the stalls scenario, a stall lasts minStallDuration to stallDuration,
	// and the next starts within maxStallInterval.
	minStallDuration = 200 * time.Millisecond
	maxStallInterval = 2 * time.Second
	// stallFailureStart is the fraction of the measurement after which the last node dies during the next stall.
	stallFailureStart = 1.0 / 3
)

// runStalls pauses one random node at a time until the traffic ends.
func (r *runner) runStalls(ctx context.Context) error {
	failingNode, hasFailed := r.NodeCount, false
	for start := r.timeline.GetTime(0); ; start = boottime.Now() {
		start += time.Duration(r.random.Int64N(int64(maxStallInterval)))
		duration := minStallDuration + time.Duration(r.random.Int64N(int64(stallDuration-minStallDuration)))
		stalledNode := 1 + r.random.IntN(r.NodeCount-1)
		waitDuringStall := func() error { return load.Sleep(ctx, duration) }
		switch {
		case !hasFailed && start+duration >= r.timeline.GetTime(stallFailureStart):
			// The longest stall is the most likely to overlap the recovery.
			start, hasFailed = r.timeline.GetTime(stallFailureStart), true
			waitDuringStall = func() error {
				r.recordFailure(failingNode, FailureKill)
				return errors.Join(r.killDaemon(failingNode), r.sleepUntil(ctx, start+stallDuration))
			}
		case start+duration >= r.timeline.GetTime(1):
			return r.waitForRemoval(ctx, failingNode)
		}
		if err := r.sleepUntil(ctx, start); err != nil {
			return err
		}
		if err := r.stallMachine(ctx, stalledNode, waitDuringStall); err != nil {
			return err
		}
	}
}

// stallMachine keeps the daemon and the load process of node stopped while wait runs.
func (r *runner) stallMachine(ctx context.Context, node int, wait func() error) error {
	record := FaultRecord{Name: stallName, Start: boottime.Now(), StalledNodes: []int{node}}
	err := (&injection{runner: r, node: node}).pauseLoadProcess(ctx, func(context.Context, *injection) error {
		return errors.Join(r.cluster.PauseNode(node), wait(), r.cluster.ResumeNode(node))
	})
	record.End = boottime.Now()
	r.faultLog.Append(record)
	r.Report("Node %d stalled for %v", node, (record.End - record.Start).Round(time.Millisecond))
	return err
}
