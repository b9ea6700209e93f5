package bench

import (
	"cmp"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// releaseTransitTime is how long before its node falls silent a client must release a lock for the master to learn of it.
const releaseTransitTime = 5 * time.Millisecond

// interval includes both of its ends.
type interval struct{ start, end time.Duration }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

// intervalSet holds disjoint intervals in order of time.
type intervalSet []interval

// add returns s with an interval that starts no earlier than any in s.
func (s intervalSet) add(added interval) intervalSet {
	if last := len(s) - 1; last >= 0 && s[last].overlaps(added) {
		s[last].end = max(s[last].end, added.end)
		return s
	}
	return append(s, added)
}

func (s intervalSet) overlaps(other interval) bool { return slices.ContainsFunc(s, other.overlaps) }

// silence is a stall of a node, or its failure up to the end of the recovery.
type silence struct {
	interval
	node uint32
	// injectionEnd is the time by which the node was certainly silent.
	injectionEnd time.Duration
	// fenceTime is zero for a stall, and for a lost node that was not removed.
	fenceTime time.Duration
	isStall   bool
}

// silenceIndex answers questions about a run's silences without visiting each, since a fleet's loss has over a thousand.
type silenceIndex struct {
	// all is sorted by start.
	all    []*silence
	byNode map[uint32][]*silence
	union  intervalSet
	// heldModes has, by resource and mode, the silences of the nodes that held or had requested it.
	heldModes map[uint64]*[resource.EX + 1]intervalSet
}

func (x *silenceIndex) add(added *silence) {
	added.injectionEnd = max(added.injectionEnd, added.start)
	x.all, x.byNode[added.node] = append(x.all, added), append(x.byNode[added.node], added)
}

// isSilent reports whether node was silent at any time of period.
func (x *silenceIndex) isSilent(node uint32, period interval) bool {
	return slices.ContainsFunc(x.byNode[node], func(current *silence) bool { return current.overlaps(period) })
}

// isStalled reports whether a fault had paused node at the time now.
func (x *silenceIndex) isStalled(node uint32, now time.Duration) bool {
	return slices.ContainsFunc(x.byNode[node], func(current *silence) bool {
		return current.isStall && current.overlaps(interval{now, now})
	})
}

// isDuringFailures reports whether period overlaps the time from the first failure to the last recovery.
func (x *silenceIndex) isDuringFailures(period interval) bool {
	return len(x.union) > 0 && period.overlaps(interval{x.union[0].start, x.union[len(x.union)-1].end})
}

// hasConflict reports whether mode conflicts with a lock on resource number of a node that was silent during period.
func (x *silenceIndex) hasConflict(number uint64, mode resource.Mode, period interval) bool {
	for heldMode := resource.NL; heldMode <= resource.EX && x.heldModes[number] != nil; heldMode++ {
		if heldMode.ConflictsWith(mode) && x.heldModes[number][heldMode].overlaps(period) {
			return true
		}
	}
	return false
}

// findFirstFence returns the earliest fence of a node that was silent during period, or forever.
func (x *silenceIndex) findFirstFence(period interval) time.Duration {
	first := forever
	for _, current := range x.all {
		if current.fenceTime != 0 && current.overlaps(period) {
			first = min(first, current.fenceTime)
		}
	}
	return first
}

func (a *analysis) findSilences() {
	x := &a.silences
	x.byNode = make(map[uint32][]*silence)
	for _, current := range a.recoveries {
		start := current.failureTime
		// Without a fault record, the node's last status is the best estimate.
		for _, sample := range a.nodeSamples[current.node] {
			if current.failureTime == current.fenceTime && sample.Incarnation == current.incarnation && sample.Time <= current.fenceTime {
				start = sample.Time
			}
		}
		x.add(&silence{
			interval: interval{start, current.endTime}, node: current.node, injectionEnd: current.injectionEnd,
			fenceTime: current.fenceTime,
		})
	}
	for _, fault := range a.result.Faults {
		period := interval{fault.Start, fault.End}
		for _, node := range fault.StalledNodes {
			x.add(&silence{interval: period, node: uint32(node), injectionEnd: fault.InjectionEnd, isStall: true})
		}
		for _, node := range fault.EvictableNodes {
			if fault.End == forever && !x.isSilent(uint32(node), period) {
				x.add(&silence{interval: period, node: uint32(node), injectionEnd: fault.InjectionEnd})
			}
		}
	}
	slices.SortStableFunc(x.all, func(first, second *silence) int { return cmp.Compare(first.start, second.start) })
	for _, current := range x.all {
		x.union = x.union.add(current.interval)
	}
}

// readHeldModes fills heldModes for the resources of requests.
func (x *silenceIndex) readHeldModes(summaries []*sessionSummary, requests []delayedRequest) error {
	isRequested := make(map[uint64]bool)
	for index := range requests {
		for number := range requests[index].listLocks {
			isRequested[number] = true
		}
	}
	x.heldModes = make(map[uint64]*[resource.EX + 1]intervalSet)
	for _, current := range x.all {
		sessions := slices.DeleteFunc(slices.Clone(summaries), func(summary *sessionSummary) bool {
			return summary.session.Node != current.node || summary.session.Start > current.start
		})
		if len(sessions) == 0 {
			continue
		}
		latest := slices.MaxFunc(sessions, func(first, second *sessionSummary) int {
			return int(first.session.Start - second.session.Start)
		})
		if err := x.readSession(current, latest.path, isRequested); err != nil {
			return err
		}
	}
	return nil
}

func (x *silenceIndex) readSession(s *silence, path string, isRequested map[uint64]bool) error {
	reader, err := history.Open(path)
	if err != nil {
		return err
	}
	type lockState struct {
		resource        uint64
		held, requested resource.Mode
	}
	locks := make(map[uint64]lockState)
	for record := &reader.Record; reader.Next() && record.Time <= s.injectionEnd; {
		if !isRequested[record.Resource] {
			continue
		}
		switch held := locks[record.Lock].held; {
		case record.Type == history.Request:
			locks[record.Lock] = lockState{record.Resource, held, record.Mode}
		case record.Time > s.start-releaseTransitTime || record.Type == history.Queued:
		case record.Type == history.Release:
			delete(locks, record.Lock)
		case record.Type == history.Failed:
			locks[record.Lock] = lockState{record.Resource, held, resource.NL}
		default:
			locks[record.Lock] = lockState{record.Resource, record.Mode, resource.NL}
		}
	}
	for _, lock := range locks {
		if x.heldModes[lock.resource] == nil {
			x.heldModes[lock.resource] = new([resource.EX + 1]intervalSet)
		}
		periods := &x.heldModes[lock.resource][lock.held.Join(lock.requested)]
		*periods = periods.add(s.interval)
	}
	return reader.Close()
}
