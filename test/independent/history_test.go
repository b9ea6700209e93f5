package independent

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	infiniteTime = int64(math.MaxInt64)
	// cancelTimeout is how long a client waits for the daemon to confirm a cancellation (docs/client.md).
	cancelTimeout = int64(250 * time.Millisecond)
)

var modeNames = []string{"NL", "CR", "CW", "PR", "PW", "EX"}

// conflictingModes is the matrix of docs/protocol.md.
var conflictingModes = map[string][]string{
	"CR": {"EX"},
	"CW": {"PR", "PW", "EX"},
	"PR": {"CW", "PW", "EX"},
	"PW": {"CW", "PR", "PW", "EX"},
	"EX": {"CR", "CW", "PR", "PW", "EX"},
}

func modesConflict(first, second string) bool {
	return slices.Contains(conflictingModes[first], second)
}

func modeCovers(held, target string) bool {
	return !slices.ContainsFunc(modeNames, func(other string) bool {
		return modesConflict(target, other) && !modesConflict(held, other)
	})
}

func isWriteMode(mode string) bool { return mode == "PW" || mode == "EX" }

// request joins the events of one ID. A time of zero means that the event is absent.
type request struct {
	event // the eventCall, plus Ticket, Sequence, Value, Error and RetryAfter

	queueTime, grantTime, failTime int64
	lastUseTime, lastValidTime     int64
	releaseTime, releasedTime      int64
	storedValue                    uint64
	firstTicket, releaseSequence   uint64
	failureDetail                  string
	parent                         *request
	isConverted, wasDemoted        bool
	notifications                  []event // eventBlocking and eventReclaim

	// holdEnd is the latest time at which the mode was certainly held, or zero.
	holdEnd int64
	// possibleEnd is the latest time at which the master may have had the request or its grant.
	possibleEnd int64
}

func (r *request) String() string {
	return fmt.Sprintf("{%s %s node=%d %s %s parent=%q call=%d deadline=%d ticket=%d@%d sequence=%d@%d error=%q@%d holdEnd=%d release=%d released=%d}",
		r.Interface, r.ID, r.Node, r.Resource, r.Mode, r.Parent, r.Time, r.Deadline, r.Ticket, r.queueTime, r.Sequence,
		r.grantTime, r.Error, r.failTime, r.holdEnd, r.releaseTime, r.releasedTime)
}

func (r *request) getAnswerTime() int64 { return cmp.Or(r.grantTime, r.failTime, infiniteTime) }

// isNewGrant reports whether the request was granted with a sequence number of its own.
// A shared lock on the mount has only the counter that it read.
func (r *request) isNewGrant() bool {
	return r.grantTime != 0 && !r.Downgrade && (r.Interface != "mount" || r.Mode == "EX")
}

// getRoot returns the request that took the lock which r converts, or r.
func (r *request) getRoot() *request {
	for r.parent != nil {
		r = r.parent
	}
	return r
}

// getMasterMode returns the mode that is asked of the master, which is PW between PR and CW.
func (r *request) getMasterMode() string {
	if r.parent != nil && !modeCovers(r.Mode, r.parent.Mode) && !r.Downgrade {
		return "PW"
	}
	return r.Mode
}

// history is a whole record, indexed for the checks.
type history struct {
	// isAgentFenced makes every use count, valid or not: a fence agent stops a holder before its locks are regranted.
	isAgentFenced bool
	requests      map[string]*request
	byResource    map[string][]*request // in order of call
	events        map[string][]event    // the events that belong to no request, by type, in order of time
	killTimes     map[string]int64      // by client
	// lastActiveTimes has, by client, the latest call that was granted. Its node was a member until then.
	lastActiveTimes map[string]int64
	writes          []sharedWrite
}

// sharedWrite is one line of a shared file.
type sharedWrite struct {
	writer     *request
	lineNumber int
	time       int64
}

func newHistory(isAgentFenced bool) *history {
	return &history{
		isAgentFenced: isAgentFenced, requests: map[string]*request{}, byResource: map[string][]*request{},
		events: map[string][]event{}, killTimes: map[string]int64{}, lastActiveTimes: map[string]int64{},
	}
}

// addEvent needs the events of one ID to begin with its eventCall, except for eventWrite.
func (h *history) addEvent(entry event) {
	if entry.ID == "" {
		h.events[entry.Type] = append(h.events[entry.Type], entry)
		return
	}
	r := h.requests[entry.ID]
	if r == nil {
		r = &request{}
		h.requests[entry.ID] = r
	}
	switch entry.Type {
	case eventCall:
		r.event = entry
	case eventQueued:
		if entry.Ticket != r.Ticket { // A replay may report the same ticket again.
			r.Ticket, r.queueTime = entry.Ticket, entry.Time
		}
		r.firstTicket = cmp.Or(r.firstTicket, entry.Ticket)
	case eventGrant:
		r.Sequence, r.Value, r.grantTime = entry.Sequence, entry.Value, entry.Time
		r.wasDemoted = entry.Demote
	case eventBlocking, eventReclaim:
		r.notifications = append(r.notifications, entry)
	case eventFail:
		r.Error, r.RetryAfter, r.failTime = entry.Error, entry.RetryAfter, entry.Time
		r.failureDetail = entry.Detail
	case eventUse:
		r.lastUseTime = entry.Time
		if entry.Valid {
			r.lastValidTime = entry.Time
		}
	case eventRelease:
		r.storedValue, r.Invalidate, r.releaseTime = entry.Value, entry.Invalidate, entry.Time
		r.releaseSequence = entry.Sequence
	case eventReleased:
		r.releasedTime = entry.Time
	case eventWrite:
		h.writes = append(h.writes, sharedWrite{r, entry.Count, entry.Time})
	}
}

// buildIndexes must be called once, after the last addEvent.
func (h *history) buildIndexes() {
	for _, events := range h.events {
		slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.Time, b.Time) })
	}
	for _, kill := range slices.Backward(h.events[eventKill]) {
		h.killTimes[kill.Client] = kill.Time
	}
	lastCallTimes := map[string]int64{}
	for _, r := range h.requests {
		h.byResource[r.Resource] = append(h.byResource[r.Resource], r)
		lastCallTimes[r.Client] = max(lastCallTimes[r.Client], r.Time)
		if r.parent = h.requests[r.Parent]; r.parent != nil {
			r.parent.isConverted = true
		}
		if r.isNewGrant() {
			h.lastActiveTimes[r.Client] = max(h.lastActiveTimes[r.Client], r.Time)
		}
	}
	for _, requests := range h.byResource {
		slices.SortFunc(requests, func(a, b *request) int { return cmp.Compare(a.Time, b.Time) })
		for _, r := range requests {
			r.holdEnd = h.computeHoldEnd(r)
			r.possibleEnd = h.computePossibleEnd(r, lastCallTimes[r.Client])
		}
	}
}

func (h *history) computeHoldEnd(r *request) int64 {
	if !h.isAgentFenced {
		return r.lastValidTime
	}
	// `run` kills its command by itself, so only a library's caller is known to live until eventKill.
	isLibrary := r.Interface != "run" && r.Interface != "mount"
	if killTime := h.killTimes[r.Client]; isLibrary && r.grantTime != 0 && r.releaseTime == 0 && !r.isConverted {
		return max(r.lastUseTime, killTime)
	}
	return r.lastUseTime
}

func (h *history) computePossibleEnd(r *request, lastCallTime int64) int64 {
	switch {
	case r.Interface == "mount" && r.releasedTime > h.lastActiveTimes[r.Client]:
		// A close also succeeds on a node that has failed, whose locks stay until its fence.
	case r.releasedTime != 0:
		return r.releasedTime
	case r.Error == errorWouldBlock, r.Error == errorDeadlock, r.Error == errorMemory:
		return r.failTime
	case r.Error == errorCanceled && r.Interface == "go" && r.failTime < r.Deadline+cancelTimeout:
		return r.failTime
	}
	// The outcome is unconfirmed. It has taken effect by the end of the next audit.
	lastTime := max(r.failTime, r.releaseTime)
	if lastTime == 0 {
		lastTime = max(lastCallTime, r.lastUseTime, h.killTimes[r.Client])
	}
	return h.findAuditEnd(lastTime)
}

// findAuditEnd returns the end of the first audit that starts after startTime.
func (h *history) findAuditEnd(startTime int64) int64 {
	for _, audit := range h.events[eventAudit] {
		if audit.Start >= startTime {
			return audit.Time
		}
	}
	return infiniteTime
}

// hasFaultBetween reports whether a fault, or the recovery from it, overlaps the interval.
func (h *history) hasFaultBetween(startTime, endTime int64) bool {
	for _, eventType := range []string{eventFault, eventKill, eventExit, eventFence} {
		for _, fault := range h.events[eventType] {
			if !fault.Harmless && fault.Time <= endTime && h.findAuditEnd(fault.Time) >= startTime {
				return true
			}
		}
	}
	return false
}

// visitOverlaps calls visit, in both argument orders, for each pair of requests on one resource
// whose intervals overlap. getInterval omits a request by returning an end before the start.
func (h *history) visitOverlaps(getInterval func(*request) (start, end int64), visit func(a, b *request)) {
	type interval struct {
		request    *request
		start, end int64
	}
	for _, requests := range h.byResource {
		var intervals, active []interval
		for _, r := range requests {
			if start, end := getInterval(r); start <= end {
				intervals = append(intervals, interval{r, start, end})
			}
		}
		slices.SortFunc(intervals, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
		for _, next := range intervals {
			active = slices.DeleteFunc(active, func(other interval) bool { return other.end < next.start })
			for _, other := range active {
				visit(other.request, next.request)
				visit(next.request, other.request)
			}
			active = append(active, next)
		}
	}
}

func getPossibleInterval(r *request) (start, end int64) { return r.Time, r.possibleEnd }
