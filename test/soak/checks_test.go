package soak

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

const resumptionLimit = int64(30 * time.Second)

type reportFunc func(description string, evidence ...*record)

var checks = map[string]func(*history, reportFunc){
	"exclusion": checkExclusion, "sequence": checkSequence, "retention": checkRetention, "order": checkOrder,
	"no loss": checkAnswers, "cap": checkCap, "resumption": checkResumption, "value": checkValues,
	"try-lock": checkTryLocks, "mount": checkCoherence,
}

// conflictingModes is the documented matrix. It is not derived from the code under test.
var conflictingModes = [...][]loftlock.Mode{
	loftlock.CR: {loftlock.EX},
	loftlock.CW: {loftlock.PR, loftlock.PW, loftlock.EX},
	loftlock.PR: {loftlock.CW, loftlock.PW, loftlock.EX},
	loftlock.PW: {loftlock.CW, loftlock.PR, loftlock.PW, loftlock.EX},
	loftlock.EX: {loftlock.CR, loftlock.CW, loftlock.PR, loftlock.PW, loftlock.EX},
}

func isWriter(mode loftlock.Mode) bool { return mode == loftlock.PW || mode == loftlock.EX }

// checkExclusion requires a hold to end before any conflicting grant with a later number arrives.
// That excludes overlaps, and also makes the numbers valid fencing tokens.
func checkExclusion(h *history, report reportFunc) {
	for _, grants := range h.grants {
		var lastValid [len(conflictingModes)]*record
		for _, r := range grants {
			for _, mode := range conflictingModes[r.Mode] {
				if holder := lastValid[mode]; holder != nil && h.isBefore(r, r.AnswerTime, holder, holder.ValidTime) {
					report("a lock was valid after a conflicting grant", holder, r)
				}
			}
			if lastValid[r.Mode] == nil || r.ValidTime > lastValid[r.Mode].ValidTime {
				lastValid[r.Mode] = r
			}
		}
	}
}

func checkSequence(h *history, report reportFunc) {
	for _, grants := range h.grants {
		var firstAnswered *record // among the grants that follow r
		for _, r := range slices.Backward(grants) {
			// An owner's byte keeps its AnswerTime when a split gives it a new number.
			if r.Workload == "owner" {
				continue
			}
			if firstAnswered == nil || r.AnswerTime < firstAnswered.AnswerTime {
				firstAnswered = r
			} else if !r.IsRetained && h.isBefore(firstAnswered, firstAnswered.AnswerTime, r, r.SendTime) {
				report("the sequence number went down", firstAnswered, r)
			}
		}
		for len(grants) > 0 {
			sequence := grants[0].Sequence
			count := sort.Search(len(grants), func(index int) bool { return grants[index].Sequence > sequence })
			checkSharedNumber(h, grants[:count], report)
			grants = grants[count:]
		}
	}
}

// checkSharedNumber checks grants that have one sequence number and are sorted by AnswerTime.
func checkSharedNumber(h *history, grants []*record, report reportFunc) {
	var byMode [len(conflictingModes)]*record
	var undelegated *record
	for _, r := range grants {
		for _, mode := range conflictingModes[r.Mode] {
			if other := byMode[mode]; other != nil && (!r.IsRetained || other.ConnectionID != r.ConnectionID) {
				report("conflicting grants have one number", other, r)
			}
		}
		byMode[r.Mode] = r
		if r.IsRetained || r.AllowsDelegation && !isWriter(r.Mode) && r.Mode != loftlock.CW {
			continue
		}
		if undelegated != nil || h.isBefore(grants[0], grants[0].AnswerTime, r, r.SendTime) {
			report("a grant without delegation repeats a number", cmp.Or(undelegated, grants[0]), r)
		}
		undelegated = r
	}
}

// checkRetention allows only a faulty node to lose locks. checkExclusion finds a loss that its holder is not told of.
func checkRetention(h *history, report reportFunc) {
	for _, r := range h.records {
		if r.Outcome == disconnected && !h.hasFault(r.Node, r.AnswerTime, r.AnswerTime) {
			report("a healthy node lost its locks", r)
		}
	}
}

func checkOrder(h *history, report reportFunc) {
	for _, grants := range h.grants {
		var earlier [len(conflictingModes)][]*record // the grants that may pass no waiter
		for _, waiter := range grants {
			for _, mode := range conflictingModes[waiter.Mode] {
				for _, r := range slices.Backward(earlier[mode]) {
					if waiter.QueueTime == 0 || waiter.IsRetained || r.AnswerTime < waiter.SendTime {
						break
					}
					hasLaterTicket := r.Ticket > waiter.Ticket && h.isBefore(waiter, waiter.QueueTime, r, r.ValidTime)
					if hasLaterTicket || h.isBefore(waiter, waiter.QueueTime, r, r.SendTime) {
						report("a request passed a conflicting waiter", waiter, r)
					}
				}
			}
			if !waiter.IsConversion && !waiter.IsRetained {
				earlier[waiter.Mode] = append(earlier[waiter.Mode], waiter)
			}
		}
	}
}

func checkAnswers(h *history, report reportFunc) {
	for _, r := range h.records {
		if r.Outcome == unanswered || r.Outcome == failed {
			report("a request has no documented answer", r)
		}
	}
}

func checkCap(h *history, report reportFunc) {
	for _, r := range h.records {
		if r.Outcome == measured && r.Value > r.Limit {
			report("memory exceeds its limit", r)
		}
		if r.Outcome == refused && r.Value == 0 {
			report("a refusal has no retry hint", r)
		}
	}
}

func checkResumption(h *history, report reportFunc) {
	for _, r := range h.records {
		if r.AnswerTime-r.SendTime > resumptionLimit && !h.hasFault(r.Node, r.SendTime, r.AnswerTime) {
			report("a request of a healthy node waited over 30 s", r)
		}
		if r.Workload != "probe" || r.Outcome != wouldBlock {
			continue
		}
		for _, f := range h.faults {
			isOverdue := r.SendTime >= f.startTime+resumptionLimit && r.AnswerTime <= f.endTime
			if !isOverdue || r.Name != getRetainedName(f.node) {
				continue
			}
			wasReleased := slices.ContainsFunc(h.grants[resourceKey{name: r.Name}], func(grant *record) bool {
				return !grant.IsRetained && f.startTime < grant.AnswerTime && grant.SendTime < r.AnswerTime
			})
			if !wasReleased {
				report("a failed node kept its lock for over 30 s", r)
			}
		}
	}
}

// checkValues needs no clock: sequence numbers order each reader among the writers.
func checkValues(h *history, report reportFunc) {
	for _, grants := range h.grants {
		var writer *record
		for _, r := range grants {
			if r.NullLockTime == 0 || r.IsRetained || !slices.Contains(conflictingModes[loftlock.PW], r.Mode) {
				continue
			}
			switch {
			case writer == nil:
			case !r.HasValidValue:
				isKept := h.isBefore(r, r.NullLockTime, writer, writer.SendTime)
				if isKept && !writer.InvalidatesValue && !h.hasFault(anyNode, writer.SendTime, r.AnswerTime) {
					report("a value block was lost without a fault", writer, r)
				}
			case r.Value == writer.Sequence && !writer.InvalidatesValue:
			case r.Value > writer.Sequence && r.Value < r.Sequence &&
				h.hasFault(anyNode, writer.SendTime, r.AnswerTime):
				// A killed worker has not recorded its last writes.
			default:
				report("a valid value block is not the last one stored", writer, r)
			}
			if isWriter(r.Mode) {
				writer = r
			}
		}
	}
}

// checkTryLocks requires a conflicting request for each ErrWouldBlock of runQueue, whose releases are all confirmed.
func checkTryLocks(h *history, report reportFunc) {
	type event struct {
		time      int64
		isFailure bool
		request   *record
	}
	eventsByName := map[string][]event{}
	for _, r := range h.records {
		if r.Workload == "queue" && r.Outcome == wouldBlock {
			eventsByName[r.Name] = append(eventsByName[r.Name], event{r.AnswerTime + h.clockBound, true, r})
		} else if r.Workload == "queue" {
			eventsByName[r.Name] = append(eventsByName[r.Name], event{r.SendTime, false, r})
		}
	}
	for _, events := range eventsByName {
		slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.time, b.time) })
		var endTimes [len(conflictingModes)]int64
		for _, e := range events {
			r := e.request
			isPending := func(mode loftlock.Mode) bool { return endTimes[mode]+h.clockBound >= r.SendTime }
			if !e.isFailure {
				endTimes[r.Mode] = max(endTimes[r.Mode], r.AnswerTime, r.ReleaseTime)
			} else if !slices.ContainsFunc(conflictingModes[r.Mode], isPending) &&
				!h.hasFault(anyNode, r.SendTime, r.AnswerTime) {
				report("a try-lock failed without a conflict", r)
			}
		}
	}
}

// checkCoherence requires each version of a file to be written once, and never to be seen after a later one.
func checkCoherence(h *history, report reportFunc) {
	for _, accesses := range h.accesses {
		var firstAnswered, writer *record // among the accesses that follow r
		for _, r := range slices.Backward(accesses) {
			if firstAnswered == nil || r.AnswerTime < firstAnswered.AnswerTime {
				firstAnswered = r
			} else if h.isBefore(firstAnswered, firstAnswered.AnswerTime, r, r.SendTime) {
				report("an access returned an outdated version", firstAnswered, r)
			}
			if r.Mode == loftlock.EX {
				if writer != nil && writer.Value == r.Value {
					report("an increment was lost", writer, r)
				}
				writer = r
			}
		}
	}
}
