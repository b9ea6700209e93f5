package bench

import (
	"cmp"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// This file attributes the requests that a silent node has delayed to their causes.

// Cause is the reason for which a request waited for a silent node. The package comment defines the values.
type Cause string

// The causes.
const (
	CauseConflict  Cause = "conflict"
	CauseQueued    Cause = "queued"
	CauseMaster    Cause = "master"
	CauseLookup    Cause = "lookup"
	CauseDirectory Cause = "directory"
	CauseOther     Cause = "other"
	CauseUnknown   Cause = "unknown"
)

var causes = []Cause{CauseConflict, CauseQueued, CauseMaster, CauseLookup, CauseDirectory, CauseOther, CauseUnknown}

// DelayResult describes the requests of other nodes while a node was silent or its groups were being rebuilt.
type DelayResult struct {
	RequestCount   int64                 `json:"request_count"`
	Causes         map[Cause]DelayCounts `json:"causes"`
	NonConflicting DelayCounts           `json:"non_conflicting"`
	// ShortFraction is the part of NonConflicting that did not wait for long.
	ShortFraction  float64 `json:"short_fraction"`
	FenceSeconds   float64 `json:"fence_seconds"`
	RebuildSeconds float64 `json:"rebuild_seconds"`
}

// DelayCounts describes a class of delayed requests.
type DelayCounts struct {
	Count                int64   `json:"count"`
	LongCount            int64   `json:"long_count"`
	MaxSeconds           float64 `json:"max_seconds"`
	MaxAfterFenceSeconds float64 `json:"max_after_fence_seconds"`
}

// addRequest counts delayed. fenceTime is the first fence of a node that was silent meanwhile, or forever.
func (c DelayCounts) addRequest(delayed *delayedRequest, fenceTime time.Duration) DelayCounts {
	c.Count++
	if delayed.getWait() > load.LongDelayThreshold {
		c.LongCount++
	}
	c.MaxSeconds = max(c.MaxSeconds, delayed.getWait().Seconds())
	c.MaxAfterFenceSeconds = max(c.MaxAfterFenceSeconds, (delayed.answered - max(delayed.scheduled, fenceTime)).Seconds())
	return c
}

// delayedRequest is a survivor's request that took longer than frameDeadline, or was refused, during the failures.
type delayedRequest struct {
	scheduled, sent, answered time.Duration
	file                      workload.File
	node                      uint32
	modes                     workload.Modes
	// hasReportedConflict is set if its answer says that it met a conflicting lock or waiter.
	hasReportedConflict, isMiss bool
}

func (r *delayedRequest) getPeriod() interval { return interval{r.scheduled, r.answered} }

func (r *delayedRequest) getWait() time.Duration { return r.answered - r.scheduled }

// addDelay counts a measured request between the first failure and the last recovery, unless its own node was silent.
func (s *sessionSummary) addDelay(current *request) {
	answer := &current.answer
	delayed := delayedRequest{
		scheduled: current.scheduled, sent: current.sent, answered: cmp.Or(answer.Time, current.scheduled+missLatency),
		file: current.file, node: s.session.Node, modes: current.modes, isMiss: answer.Type != history.Granted,
		hasReportedConflict: current.hasReportedConflict(),
	}
	if !s.silences.isDuringFailures(delayed.getPeriod()) || s.silences.isSilent(delayed.node, delayed.getPeriod()) {
		return
	}
	if s.silences.union.overlaps(delayed.getPeriod()) {
		s.exposedCount++
	}
	switch {
	case delayed.getWait() > frameDeadline || delayed.isMiss && !delayed.hasReportedConflict:
		s.delayedRequests = append(s.delayedRequests, delayed)
	case !delayed.hasReportedConflict:
		s.recordByRole(s.histograms, classDuringFailure, delayed.node, delayed.getWait())
	}
}

type locationKey struct {
	node uint32
	file workload.File
}

// causeFinder takes the delayed requests in the order in which they were sent.
type causeFinder struct {
	silences  *silenceIndex
	locations map[locationKey][]load.Location
	// queueEnds holds, by resource and mode, the last answer to a request that a silent node's lock has kept waiting.
	queueEnds map[uint64][resource.EX + 1]time.Duration
}

// findLocation returns the last location that the request's node reported while it waited, or nil.
func (f *causeFinder) findLocation(delayed *delayedRequest) *load.Location {
	locations := f.locations[locationKey{delayed.node, delayed.file}]
	index, _ := slices.BinarySearchFunc(locations, min(delayed.answered, delayed.sent+load.LongDelayThreshold),
		func(location load.Location, limit time.Duration) int { return cmp.Compare(location.Time, limit) })
	if index == 0 || locations[index-1].Time < delayed.sent {
		return nil
	}
	return &locations[index-1]
}

// findCause takes the result of findConflicts.
func (f *causeFinder) findCause(delayed *delayedRequest, hasConflict, isQueued bool) Cause {
	isSilent := func(node uint32) bool { return f.silences.isSilent(node, delayed.getPeriod()) }
	switch location := f.findLocation(delayed); {
	case hasConflict:
		return CauseConflict
	case isQueued && (location == nil || location.MasterNode != 0 && !isSilent(location.MasterNode)):
		return CauseQueued
	case location == nil:
		return CauseUnknown
	case isSilent(location.MasterNode):
		return CauseMaster
	case isSilent(location.DirectoryNode):
		return CauseDirectory
	case location.MasterNode == 0:
		return CauseLookup
	}
	return CauseOther
}

// findConflicts reports whether a request conflicts with a lock of a silent node, and whether it conflicts with an
// earlier request that is still waiting for such a lock, directly or behind others.
func (f *causeFinder) findConflicts(delayed *delayedRequest) (hasConflict, isQueued bool) {
	for number, mode := range delayed.listLocks {
		hasConflict = hasConflict || f.silences.hasConflict(number, mode, delayed.getPeriod())
		for earlierMode, end := range f.queueEnds[number] {
			isQueued = isQueued || end > delayed.sent && resource.Mode(earlierMode).ConflictsWith(mode)
		}
	}
	if hasConflict || isQueued {
		for number, mode := range delayed.listLocks {
			ends := f.queueEnds[number]
			ends[mode] = max(ends[mode], delayed.answered)
			f.queueEnds[number] = ends
		}
	}
	return hasConflict, isQueued
}

// listLocks yields the number and the mode of each resource of the request.
func (r *delayedRequest) listLocks(yield func(uint64, resource.Mode) bool) {
	for kind, mode := range r.modes {
		if mode != resource.NoMode && !yield(r.file.GetResource(resource.Kind(kind)), mode) {
			return
		}
	}
}

func newCauseFinder(directory string, silences *silenceIndex) (*causeFinder, error) {
	locations, err := history.ReadLogs(directory, load.LocationSuffix,
		func(location *load.Location, c *history.ClockCorrection) {
			location.Time = c.CorrectTime(location.Time)
		})
	slices.SortFunc(locations, func(first, second load.Location) int { return cmp.Compare(first.Time, second.Time) })
	finder := &causeFinder{silences, make(map[locationKey][]load.Location), make(map[uint64][resource.EX + 1]time.Duration)}
	for _, location := range locations {
		key := locationKey{location.Node, location.File}
		finder.locations[key] = append(finder.locations[key], location)
	}
	return finder, err
}

// summarizeDelays computes Result.Delays and the delayed fractions, if a node was silent. It completes the classes
// of total that leave out the conflicts with a silent node's locks.
func (a *analysis) summarizeDelays(directory string, summaries []*sessionSummary, total histograms) error {
	if len(a.silences.all) == 0 {
		return nil
	}
	result := &DelayResult{Causes: make(map[Cause]DelayCounts)}
	var requests []delayedRequest
	for _, summary := range summaries {
		result.RequestCount += summary.exposedCount
		requests = append(requests, summary.delayedRequests...)
	}
	slices.SortFunc(requests, func(first, second delayedRequest) int { return cmp.Compare(first.sent, second.sent) })
	finder, err := newCauseFinder(directory, &a.silences)
	if err := cmp.Or(err, a.silences.readHeldModes(summaries, requests)); err != nil {
		return err
	}
	var delayedCount, longCount int64
	for index := range requests {
		delayed := &requests[index]
		hasConflict, isQueued := finder.findConflicts(delayed)
		if !hasConflict && !isQueued && !delayed.hasReportedConflict {
			latency := delayed.getWait()
			if delayed.isMiss {
				latency = missLatency
			}
			a.recordByRole(total, classDuringFailure, delayed.node, latency)
			if delayedCount++; latency > load.LongDelayThreshold {
				longCount++
			}
		}
		if delayed.getWait() > load.DelayThreshold && a.silences.union.overlaps(delayed.getPeriod()) {
			result.addRequest(delayed, finder.findCause(delayed, hasConflict, isQueued), a.silences.findFirstFence(delayed.getPeriod()))
		}
	}
	requestCount := total.get(classDuringFailure).TotalCount()
	a.result.Delayed42Fraction, a.result.Delayed1500Fraction = divide(delayedCount, requestCount), divide(longCount, requestCount)
	result.ShortFraction = 1 - divide(result.NonConflicting.LongCount, result.NonConflicting.Count)
	for _, current := range a.silences.all {
		if current.fenceTime != 0 {
			result.FenceSeconds = max(result.FenceSeconds, (current.fenceTime - current.start).Seconds())
			result.RebuildSeconds = max(result.RebuildSeconds, (current.end - current.fenceTime).Seconds())
		}
	}
	a.result.Delays = result
	return nil
}

func (d *DelayResult) addRequest(delayed *delayedRequest, cause Cause, fenceTime time.Duration) {
	if d.Causes[cause] = d.Causes[cause].addRequest(delayed, fenceTime); cause != CauseConflict {
		d.NonConflicting = d.NonConflicting.addRequest(delayed, fenceTime)
	}
}
