package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
)

// MemoryFileName is the time series that Analyze writes into the run's directory.
const MemoryFileName = "memory.csv"

// evictionSlack is how long before a fault a paused or killed load process may have last run.
const evictionSlack = 2 * time.Second

// suspensionSlack is how long after a fault a paused load process may report the suspension that it caused.
const suspensionSlack = 2 * time.Second

// recovery is the removal of one incarnation of a node.
type recovery struct {
	node        uint32
	incarnation uint64
	// failureTime is the start of the fault that caused it, or else fenceTime.
	// endTime is the time at which the last survivor finished its part.
	failureTime, fenceTime, endTime time.Duration
	// injectionEnd is the time by which that fault had reached the node.
	injectionEnd time.Duration
}

type member struct {
	node        uint32
	incarnation uint64
}

// analysis holds a run's files, except the sessions' records.
type analysis struct {
	load.Timeline
	faults  []FaultRecord
	samples []load.Sample
	// nodeSamples holds the samples with engine statistics by node number, including those after a fence.
	nodeSamples map[uint32][]*load.Sample
	// recoveries is sorted by fenceTime.
	recoveries []recovery
	// recoveryDurations holds, by survivor, the longest time from a failure to the end of its part of the recovery.
	recoveryDurations map[uint32]time.Duration
	silences          silenceIndex
	// join is nil unless a node joined.
	join   *join
	result *Result
}

// Analyze checks the history in and below directory and computes the run's
// figures. plannedFailures lists the failures that were injected by other means; a Start of zero is unknown.
func Analyze(ctx context.Context, directory string, plannedFailures []FaultRecord) (*Result, error) {
	timelines, timelineErr := history.ReadLogs[load.Timeline](directory, load.TimelineSuffix, nil)
	faults, faultErr := history.ReadLogs[FaultRecord](directory, faultSuffix, nil)
	samples, sampleErr := history.ReadLogs(directory, load.SampleSuffix,
		func(sample *load.Sample, c *history.ClockCorrection) {
			sample.Time = c.CorrectTime(sample.Time)
		})
	events, eventErr := history.ReadEvents(directory)
	joins, joinErr := history.ReadLogs[joinRecord](directory, joinSuffix, nil)
	switch err := cmp.Or(timelineErr, faultErr, sampleErr, eventErr, joinErr); {
	case err != nil:
		return nil, err
	case len(timelines) == 0:
		return nil, fmt.Errorf("%s contains no run whose traffic has started (*%s)", directory, load.TimelineSuffix)
	case slices.ContainsFunc(timelines, func(other load.Timeline) bool { return other != timelines[0] }):
		return nil, fmt.Errorf("%s contains the files of different runs, or of load processes with different flags",
			directory)
	}
	slices.SortStableFunc(samples, func(a, b load.Sample) int { return cmp.Compare(a.Time, b.Time) })
	a := &analysis{
		Timeline: timelines[0], faults: slices.Concat(faults, plannedFailures), samples: samples,
		nodeSamples: make(map[uint32][]*load.Sample), recoveryDurations: make(map[uint32]time.Duration),
	}
	for index := range samples {
		if sample := &samples[index]; sample.Engine != nil {
			a.nodeSamples[sample.Node] = append(a.nodeSamples[sample.Node], sample)
		}
	}
	a.result = &Result{
		Plan: a.Plan, Latency: make(map[string]Latency), MigrationCounts: make(map[string]uint64),
		Faults: slices.DeleteFunc(slices.Clone(a.faults), func(fault FaultRecord) bool { return fault.Start == 0 }),
		Phases: make(map[string]PhaseResult),
	}
	if a.Scenario == workload.Overload {
		a.result.Overload = new(OverloadResult)
	}
	a.findRecoveries(events)
	a.dropFencedSamples()
	a.findSilences()
	a.summarizeNodes()
	a.summarizeJoins(joins)
	a.summarizeFences()
	sessions, err := a.summarizeRequests(directory)
	if err != nil {
		return nil, err
	}
	a.countUnplannedFailures(sessions)
	a.countUnplannedSuspensions(events)
	report, err := history.Check(ctx, directory)
	if err != nil {
		return nil, err
	}
	a.result.Check, a.result.CheckedGrantCount, a.result.ViolationCount = report, report.GrantCount,
		report.ViolationCount
	a.addLatency("release_to_grant", report.Handoffs)
	return a.result, errors.Join(ctx.Err(), a.writeMemorySeries(filepath.Join(directory, MemoryFileName)))
}

// findRecoveries combines the reports of each fence.
func (a *analysis) findRecoveries(events []history.Event) {
	indexes, agentTimes := make(map[member]int), make(map[uint32]time.Duration)
	for _, event := range events {
		if event.Type != history.EventFenced {
			continue
		}
		if event.Observer == 0 {
			agentTimes[event.Node] = event.Time
			continue
		}
		index, isKnown := indexes[member{event.Node, event.Incarnation}]
		if !isKnown {
			index, indexes[member{event.Node, event.Incarnation}] = len(a.recoveries), len(a.recoveries)
			a.recoveries = append(a.recoveries, a.startRecovery(event, agentTimes[event.Node]))
			delete(agentTimes, event.Node)
		}
		current, endTime := &a.recoveries[index], event.Time+a.findRecoveryDuration(event)
		current.endTime = max(current.endTime, endTime)
		a.recoveryDurations[event.Observer] = max(a.recoveryDurations[event.Observer], endTime-current.failureTime)
	}
	slices.SortStableFunc(a.recoveries, func(first, second recovery) int { return cmp.Compare(first.fenceTime, second.fenceTime) })
}

// dropFencedSamples drops the samples of daemons that outlived their fence, as a lease allows.
func (a *analysis) dropFencedSamples() {
	fenceTimes := make(map[member]time.Duration)
	for _, current := range a.recoveries {
		fenceTimes[member{current.node, current.incarnation}] = current.fenceTime
	}
	a.samples = slices.DeleteFunc(slices.Clone(a.samples), func(sample load.Sample) bool {
		fenceTime, isFenced := fenceTimes[member{sample.Node, sample.Incarnation}]
		return isFenced && sample.Time > fenceTime
	})
}

// startRecovery describes the removal that event reports first. agentTime is
// the fence agent's last confirmation for the node, or zero.
func (a *analysis) startRecovery(event history.Event, agentTime time.Duration) recovery {
	current := recovery{
		node: event.Node, incarnation: event.Incarnation, failureTime: event.Time, fenceTime: event.Time,
	}
	for _, fault := range a.faults {
		if fault.Start > 0 && fault.Start <= event.Time && event.Time <= fault.End &&
			slices.Contains(fault.EvictableNodes, int(event.Node)) {
			current.injectionEnd = fault.InjectionEnd
			if current.failureTime = fault.Start; agentTime > fault.Start {
				current.fenceTime = agentTime
			}
		}
	}
	return current
}

// findRecoveryDuration returns how long the observer of event took for its part of the recovery.
func (a *analysis) findRecoveryDuration(event history.Event) (duration time.Duration) {
	if samples := a.nodeSamples[event.Node]; len(samples) > 0 && isWorker(samples[0]) {
		return 0 // No group is rebuilt.
	}
	for _, sample := range a.nodeSamples[event.Observer] {
		if sample.Time < event.Time || sample.Engine.Epoch < event.Epoch {
			continue
		}
		if sample.Engine.RecoveryNanoseconds > 0 {
			return max(duration, time.Duration(sample.Engine.RecoveryNanoseconds))
		}
		duration = sample.Time - event.Time
	}
	return duration
}

// countUnplannedFailures counts the sessions that ended early without a fault that accounts for it.
func (a *analysis) countUnplannedFailures(sessions []history.Session) {
	for _, session := range sessions {
		isPlanned := slices.ContainsFunc(a.faults, func(fault FaultRecord) bool {
			lastTime := max(session.Start, session.AliveUntil)
			return slices.Contains(fault.EvictableNodes, int(session.Node)) && fault.Start-evictionSlack <= lastTime &&
				lastTime <= fault.End
		})
		if session.Ending != history.Closed && !isPlanned {
			a.result.UnplannedFailureCount++
			a.result.UnplannedFailureNodes = append(a.result.UnplannedFailureNodes, session.Node)
		}
	}
}

// countUnplannedSuspensions counts the expired leases of nodes that no fault had hit, outside an outage of the cluster.
func (a *analysis) countUnplannedSuspensions(events []history.Event) {
	outages := slices.DeleteFunc(slices.Clone(events), func(event history.Event) bool { return event.Type != history.EventOutage })
	for _, event := range events {
		if event.Type != history.EventSuspended {
			continue
		}
		isWithin := func(start, end time.Duration) bool {
			return start <= event.Time && event.Time-suspensionSlack <= end
		}
		isHit := slices.ContainsFunc(a.faults, func(fault FaultRecord) bool {
			nodes := slices.Concat(fault.EvictableNodes, fault.StalledNodes)
			return isWithin(fault.Start, fault.End) && slices.Contains(nodes, int(event.Node))
		})
		isInOutage := slices.ContainsFunc(outages, func(outage history.Event) bool { return isWithin(outage.Time, outage.End) })
		if !isHit && !isInOutage {
			a.result.UnplannedSuspensionCount++
			a.result.UnplannedSuspensionNodes = append(a.result.UnplannedSuspensionNodes, event.Node)
		}
	}
}

// getFirstFailureTime returns the time of the first fault or fence, or forever.
func (a *analysis) getFirstFailureTime() time.Duration {
	first := forever
	for _, fault := range a.result.Faults {
		first = min(first, fault.Start)
	}
	for _, current := range a.recoveries {
		first = min(first, current.failureTime)
	}
	return first
}
