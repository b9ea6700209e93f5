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
}

// analysis holds a run's files, except the sessions' records.
type analysis struct {
	load.Timeline
	faults     []FaultRecord
	samples    []load.Sample
	recoveries []recovery
	silences   []*silence
	// join is nil unless a node joined.
	join   *join
	result *Result
}

// Analyze checks the history in and below directory and computes the run's
// figures. plannedFailures lists the nodes that were made to fail by other means.
func Analyze(ctx context.Context, directory string, plannedFailures []int) (*Result, error) {
	timelines, timelineErr := history.ReadLogs[load.Timeline](directory, load.TimelineSuffix, nil)
	faults, faultErr := history.ReadLogs[FaultRecord](directory, faultSuffix, nil)
	samples, sampleErr := history.ReadLogs(directory, load.SampleSuffix,
		func(sample *load.Sample, c *history.ClockCorrection) {
			sample.Time = c.CorrectTime(sample.Time)
		})
	events, eventErr := history.ReadEvents(directory)
	switch err := cmp.Or(timelineErr, faultErr, sampleErr, eventErr); {
	case err != nil:
		return nil, err
	case len(timelines) == 0:
		return nil, fmt.Errorf("%s contains no run whose traffic has started (*%s)", directory, load.TimelineSuffix)
	case slices.ContainsFunc(timelines, func(other load.Timeline) bool { return other != timelines[0] }):
		return nil, fmt.Errorf("%s contains the files of different runs, or of load processes with different flags",
			directory)
	}
	slices.SortStableFunc(samples, func(a, b load.Sample) int { return cmp.Compare(a.Time, b.Time) })
	a := &analysis{Timeline: timelines[0], faults: faults, samples: samples}
	a.result = &Result{
		Plan: a.Plan, Faults: faults, Latency: make(map[string]Latency), MigrationCounts: make(map[string]uint64),
	}
	if a.Scenario == workload.Overload {
		a.result.Overload = new(OverloadResult)
	}
	if len(plannedFailures) > 0 {
		a.faults = append(a.faults, FaultRecord{End: forever, EvictableNodes: plannedFailures})
	}
	a.findRecoveries(events)
	a.dropFencedSamples()
	a.findSilences()
	a.summarizeNodes()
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
	type member struct {
		node        uint32
		incarnation uint64
	}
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
		a.recoveries[index].endTime = max(a.recoveries[index].endTime, event.Time+a.findRecoveryDuration(event))
	}
}

// dropFencedSamples drops the samples of daemons that outlived their fence, as a lease allows.
func (a *analysis) dropFencedSamples() {
	a.samples = slices.DeleteFunc(a.samples, func(sample load.Sample) bool {
		return slices.ContainsFunc(a.recoveries, func(current recovery) bool {
			return current.node == sample.Node && current.incarnation == sample.Incarnation &&
				sample.Time > current.fenceTime
		})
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
			if current.failureTime = fault.Start; agentTime > fault.Start {
				current.fenceTime = agentTime
			}
		}
	}
	return current
}

// findRecoveryDuration returns how long the observer of event took for its part of the recovery.
func (a *analysis) findRecoveryDuration(event history.Event) (duration time.Duration) {
	for _, sample := range a.samples {
		if sample.Node != event.Observer || sample.Time < event.Time || sample.Engine == nil ||
			sample.Engine.Epoch < event.Epoch {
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
		isInOutage := slices.ContainsFunc(events, func(other history.Event) bool {
			return other.Type == history.EventOutage && isWithin(other.Time, other.End)
		})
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
