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

func (c DelayCounts) addRequest(delayed *delayedRequest, silences []*silence) DelayCounts {
	c.Count++
	if delayed.answered-delayed.scheduled > load.LongDelayThreshold {
		c.LongCount++
	}
	c.MaxSeconds = max(c.MaxSeconds, (delayed.answered - delayed.scheduled).Seconds())
	for _, current := range silences {
		if current.fenceTime != 0 {
			wait := delayed.answered - max(delayed.scheduled, current.fenceTime)
			c.MaxAfterFenceSeconds = max(c.MaxAfterFenceSeconds, wait.Seconds())
		}
	}
	return c
}

type delayedRequest struct {
	scheduled, sent, answered time.Duration
	file                      workload.File
	node                      uint32
	modes                     workload.Modes
}

// addDelay counts a measured request if another node was silent meanwhile, and keeps it if it was delayed.
func (s *sessionSummary) addDelay(current *request) {
	answered := cmp.Or(current.answer.Time, current.scheduled+missLatency)
	delayed := delayedRequest{current.scheduled, current.sent, answered, current.file, s.session.Node, current.modes}
	if len(s.listSilences(&delayed)) == 0 {
		return
	}
	s.exposedCount++
	if answered-current.scheduled > load.DelayThreshold {
		s.delayedRequests = append(s.delayedRequests, delayed)
	}
}

// listSilences returns the silences during a request, or none if one of them is that of its own node.
func (a *analysis) listSilences(delayed *delayedRequest) (silences []*silence) {
	for _, current := range a.silences {
		if delayed.answered < current.start || current.end < delayed.scheduled {
			continue
		}
		if current.node == delayed.node {
			return nil
		}
		silences = append(silences, current)
	}
	return silences
}

type locationKey struct {
	node uint32
	file workload.File
}

// causeFinder takes the delayed requests in the order in which they were sent.
type causeFinder struct {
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

func (f *causeFinder) findCause(delayed *delayedRequest, silences []*silence) Cause {
	isSilent := func(node uint32) bool {
		return slices.ContainsFunc(silences, func(current *silence) bool { return current.node == node })
	}
	hasConflict, isQueued := f.findConflicts(delayed, silences)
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
func (f *causeFinder) findConflicts(delayed *delayedRequest, silences []*silence) (hasConflict, isQueued bool) {
	for number, mode := range delayed.listLocks {
		for _, current := range silences {
			hasConflict = hasConflict || current.heldModes[number].ConflictsWith(mode)
		}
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

func newCauseFinder(directory string) (*causeFinder, error) {
	locations, err := history.ReadLogs(directory, load.LocationSuffix,
		func(location *load.Location, c *history.ClockCorrection) {
			location.Time = c.CorrectTime(location.Time)
		})
	slices.SortFunc(locations, func(first, second load.Location) int { return cmp.Compare(first.Time, second.Time) })
	finder := &causeFinder{make(map[locationKey][]load.Location), make(map[uint64][resource.EX + 1]time.Duration)}
	for _, location := range locations {
		key := locationKey{location.Node, location.File}
		finder.locations[key] = append(finder.locations[key], location)
	}
	return finder, err
}

// summarizeDelays computes Result.Delays, if a node was silent.
func (a *analysis) summarizeDelays(directory string, summaries []*sessionSummary) error {
	if len(a.silences) == 0 {
		return nil
	}
	result := &DelayResult{Causes: make(map[Cause]DelayCounts)}
	var requests []delayedRequest
	for _, summary := range summaries {
		result.RequestCount += summary.exposedCount
		requests = append(requests, summary.delayedRequests...)
	}
	slices.SortFunc(requests, func(first, second delayedRequest) int { return cmp.Compare(first.sent, second.sent) })
	finder, err := newCauseFinder(directory)
	if err := cmp.Or(err, a.readHeldModes(summaries, requests)); err != nil {
		return err
	}
	for index := range requests {
		delayed := &requests[index]
		silences := a.listSilences(delayed)
		cause := finder.findCause(delayed, silences)
		if result.Causes[cause] = result.Causes[cause].addRequest(delayed, silences); cause != CauseConflict {
			result.NonConflicting = result.NonConflicting.addRequest(delayed, silences)
		}
	}
	result.ShortFraction = 1 - divide(result.NonConflicting.LongCount, result.NonConflicting.Count)
	for _, current := range a.silences {
		if current.fenceTime != 0 {
			result.FenceSeconds = max(result.FenceSeconds, (current.fenceTime - current.start).Seconds())
			result.RebuildSeconds = max(result.RebuildSeconds, (current.end - current.fenceTime).Seconds())
		}
	}
	a.result.Delays = result
	return nil
}
