package load

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	loftlock "github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const (
	// The depths are the numbers of concurrent requests of each node.
	preloadDepth   = 1024
	placementDepth = 56 // below the limit of 64 unanswered admin requests
	// clusterPlacementDepth bounds the concurrent moves of all nodes, which may have one target.
	clusterPlacementDepth = 448
	auditDepth            = 64
	scanDepth             = 64
	// answerTimeout is the time without any grant after which a phase stops
	// waiting. The checker reports the requests that are then unanswered.
	answerTimeout = history.ResumptionLimit + 5*time.Second
	pollInterval  = 20 * time.Millisecond
	// maxSerialJobCount keeps a saturating node's whole pipeline from queueing
	// for a few exclusive locks, which would measure their handoff time.
	maxSerialJobCount = 2
	// scanReleaseCount scanned files are released each millisecond.
	scanReleaseCount = 200
)

// scannedFile is a file that a scan holds.
type scannedFile struct {
	tag   uint64
	file  workload.File
	locks loftlock.FileLocks
}

// startClosedLoop keeps depth tasks running until getTask has no more. The caller holds the mutex.
func (d *driver) startClosedLoop(depth int, getTask func(now time.Duration) (workload.Task, bool)) {
	var startNext func(time.Duration)
	startNext = func(now time.Duration) {
		if task, isAvailable := getTask(now); isAvailable {
			d.startJob(task, now, startNext)
		}
	}
	for range depth {
		startNext(d.clock.Now())
	}
}

// waitUntilIdle waits until no job is left, or until none has ended or been granted for answerTimeout.
func (d *driver) waitUntilIdle(ctx context.Context) (jobCount int, err error) {
	var progress, deadline = int64(-1), time.Duration(0)
	for {
		d.Lock()
		jobCount = len(d.jobs)
		if current := d.grantCount + int64(d.jobCount) - int64(jobCount); current != progress {
			progress, deadline = current, d.clock.Now()+answerTimeout
		}
		d.Unlock()
		if jobCount == 0 || d.clock.Now() > deadline {
			return jobCount, nil
		}
		if err := Sleep(ctx, pollInterval); err != nil {
			return jobCount, err
		}
	}
}

// runTasks runs tasks in a closed loop, and returns the number that did not end.
func (d *driver) runTasks(ctx context.Context, depth int, tasks iter.Seq[workload.Task]) (int, error) {
	getNext, stop := iter.Pull(tasks)
	d.Lock()
	d.startClosedLoop(depth, func(time.Duration) (workload.Task, bool) { return getNext() })
	d.Unlock()
	jobCount, err := d.waitUntilIdle(ctx)
	d.Lock()
	defer d.Unlock()
	stop()
	return jobCount, err
}

func (n *nodeLoad) preloadLocks(ctx context.Context) error {
	jobCount, err := n.driver.runTasks(ctx, preloadDepth, func(yield func(workload.Task) bool) {
		for _, files := range n.population.Held {
			for offset := range workload.File(files.Count) {
				if !yield(workload.Task{Activity: workload.Preload, File: files.First + offset, Modes: files.Modes}) {
					return
				}
			}
		}
	})
	if err != nil || jobCount == 0 {
		return err
	}
	n.driver.Lock()
	defer n.driver.Unlock()
	return errors.Join(fmt.Errorf("%d requests for held locks got no grant in %v", jobCount, answerTimeout),
		n.driver.lastError)
}

// auditLocks tries to take locks that other nodes hold. A grant is a violation
// that the checker finds; without it, a dropped idle lock would go unnoticed.
func (n *nodeLoad) auditLocks(ctx context.Context) error {
	_, err := n.driver.runTasks(ctx, auditDepth, func(yield func(workload.Task) bool) {
		for file := range n.population.ListAuditedFiles() {
			modes := workload.SelectKind(resource.Kind(file%resource.KindCount), resource.EX)
			if !yield(workload.Task{Activity: workload.Audit, File: file, Modes: modes, NextMode: resource.NoMode,
				IsTry: true}) {
				return
			}
		}
	})
	return err
}

// forEachPlacedGroup calls apply concurrently with at least one resource of each group of placements.
func (n *nodeLoad) forEachPlacedGroup(
	ctx context.Context, placements []workload.Placement,
	apply func(context.Context, loftlock.Resource, workload.Placement) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var group sync.WaitGroup
	semaphore := make(chan struct{}, min(placementDepth, 1+clusterPlacementDepth/n.options.NodeCount))
	for _, placement := range placements {
		semaphore <- struct{}{}
		// Concurrent requests for one group would each wait for its move and then be repeated.
		group.Go(func() {
			for offset := 0; offset < placement.Count && ctx.Err() == nil; offset++ {
				// The daemons may be of another version, so only the numbered names have known groups.
				file := placement.First + workload.File(offset)
				if offset > 0 && n.options.Names.ContinuesGroup(file, n.options.GroupDigits) {
					continue
				}
				target := loftlock.Resource{Name: string(n.options.Names.AppendName(nil, file))}
				if err := retryWhileUnavailable(ctx, func() error {
					return apply(ctx, target, placement)
				}); err != nil {
					cancel(fmt.Errorf("place the group of %q on node %d: %w",
						target.Name, n.nodeNumbers[placement.Node], err))
				}
			}
			<-semaphore
		})
	}
	group.Wait()
	return context.Cause(ctx)
}

func retryWhileUnavailable(ctx context.Context, call func() error) error {
	for delay := time.Millisecond; ; delay *= 2 {
		if err := call(); !errors.Is(err, loftlock.ErrUnavailable) || delay > 5*time.Second ||
			Sleep(ctx, delay) != nil {
			return err
		}
	}
}

func (n *nodeLoad) placeGroups(ctx context.Context) error {
	return n.forEachPlacedGroup(ctx, n.population.Placements,
		func(ctx context.Context, target loftlock.Resource, placement workload.Placement) error {
			if placement.IsPinned {
				return n.client.PinGroup(ctx, target, n.nodeNumbers[placement.Node])
			}
			return n.client.MoveGroup(ctx, target, n.nodeNumbers[placement.Node])
		})
}

func (n *nodeLoad) unpinHeavyMaster(ctx context.Context) error {
	placements := slices.DeleteFunc(slices.Clone(n.population.Placements), func(placement workload.Placement) bool {
		return placement.Node != n.options.GetHeavyNode()
	})
	return n.forEachPlacedGroup(ctx, placements,
		func(ctx context.Context, target loftlock.Resource, _ workload.Placement) error {
			return n.client.UnpinGroup(ctx, target)
		})
}

// runTraffic runs the traffic that starts at start, or what is left of it.
func (n *nodeLoad) runTraffic(ctx context.Context, start time.Duration) error {
	timeline := Timeline{n.options.Plan, start}
	if err := writeLog(n.pathPrefix+TimelineSuffix, timeline); err != nil {
		return err
	}
	d := n.driver
	d.Lock()
	d.scheduleTraffic(&timeline)
	d.Unlock()
	// A process that replaces a killed one has no figures for the whole measurement.
	isComplete := n.clock.Now() < timeline.GetTime(0)
	if err := n.sleepUntil(ctx, timeline.GetTime(0)); err != nil {
		return err
	}
	d.Lock()
	d.messages = messageMix{duration: timeline.GetTime(1) - n.clock.Now()}
	d.Unlock()
	if isComplete {
		n.recordSample(ctx, MarkStart)
	}
	if n.options.UnpinsHeavyMaster {
		if err := n.unpinHeavyMaster(ctx); err != nil {
			return err
		}
	}
	if err := n.sleepUntil(ctx, timeline.GetTime(1)); err != nil {
		return err
	}
	d.Lock()
	n.measuredMessages = d.messages
	d.Unlock()
	n.recordSample(ctx, MarkEnd)
	_, err := d.waitUntilIdle(ctx)
	return err
}

func (d *driver) scheduleTraffic(timeline *Timeline) {
	start, end := max(timeline.TrafficStart, d.clock.Now()), timeline.GetTime(1)
	d.trafficEnd = end
	switch {
	case timeline.Scenario == workload.Footprint:
	case timeline.Rate == 0:
		d.isSaturating = true
		d.schedule(start, func(time.Duration) {
			d.startClosedLoop(timeline.Depth, func(now time.Duration) (workload.Task, bool) {
				for {
					task := d.generator.GenerateTask(max(0, now-timeline.TrafficStart))
					if !task.Activity.IsSerial() || d.serialJobCount < maxSerialJobCount {
						return task, now < end
					}
				}
			})
		})
	default:
		d.scheduleSeries(start+d.generator.GenerateIntervalAt(start-timeline.TrafficStart), end,
			func(scheduled time.Duration) time.Duration {
				d.startJob(d.generator.GenerateTask(scheduled-timeline.TrafficStart), scheduled, nil)
				return d.generator.GenerateIntervalAt(scheduled - timeline.TrafficStart)
			})
	}
	if timeline.Scenario == workload.Overload {
		d.scheduleScan(timeline)
	}
}

func (d *driver) scheduleScan(timeline *Timeline) {
	start, releaseStart := timeline.GetTime(OverloadFillStart), timeline.GetTime(OverloadReleaseStart)
	if d.generator.GetNode() == 0 {
		start = timeline.GetTime(0)
	}
	if d.generator.GetNode() >= timeline.GetOverloadSurvivorCount() {
		releaseStart = timeline.GetTime(OverloadHandoverStart)
	}
	d.schedule(start, func(time.Duration) {
		d.startClosedLoop(scanDepth, func(now time.Duration) (workload.Task, bool) {
			return workload.Task{
				Activity: workload.Scan, File: d.generator.GenerateScanFile(), Modes: workload.ReadModes,
			}, now < releaseStart
		})
	})
	d.scheduleSeries(releaseStart, timeline.GetTime(1), func(time.Duration) time.Duration {
		remainingCount := max(0, len(d.scannedFiles)-scanReleaseCount)
		for _, scanned := range d.scannedFiles[remainingCount:] {
			d.releaseLocks(scanned.tag, scanned.file, scanned.locks, workload.Scan)
		}
		d.scannedFiles = d.scannedFiles[:remainingCount]
		return time.Millisecond
	})
}

// Sleep waits for duration, and returns the cause if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}

func (n *nodeLoad) sleepUntil(ctx context.Context, deadline time.Duration) error {
	return Sleep(ctx, deadline-n.clock.Now())
}
