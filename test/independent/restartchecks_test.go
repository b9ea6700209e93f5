package independent

import (
	"slices"
	"sort"
	"strings"
	"syscall"
)

// findRestartFault returns the name of the last fault before eventTime if it must keep all locks, and otherwise "".
func (h *history) findRestartFault(eventTime int64) string {
	for _, fault := range slices.Backward(h.events[eventFault]) {
		if fault.Time <= eventTime {
			if fault.KeepsLocks {
				return fault.Detail
			}
			break
		}
	}
	return ""
}

// hasExit reports whether a daemon of node, or of any node for zero, exited for cause in the interval.
func (h *history) hasExit(node int, cause string, startTime, endTime int64) bool {
	return slices.ContainsFunc(h.events[eventExit], func(exit event) bool {
		return (node == 0 || exit.Node == node) && exit.Error == cause && exit.Time >= startTime && exit.Time <= endTime
	})
}

// isDrained reports whether node is drained between the audits before and after eventTime.
func (h *history) isDrained(node int, eventTime int64) bool {
	return slices.ContainsFunc(h.events[eventExit], func(exit event) bool {
		return exit.Node == node && exit.Error == causeDrain && h.findAuditEnd(exit.Time) == h.findAuditEnd(eventTime)
	})
}

// checkRestartFences requires that a restart fault gets no node fenced, and that only the signaled daemons exit, without an error.
func checkRestartFences(h *history, report reportFunc) {
	for _, fence := range h.events[eventFence] {
		if fault := h.findRestartFault(fence.Time); fault != "" {
			report("%s: node %d was fenced at %d with action %s", fault, fence.Node, fence.Time, fence.Detail)
		}
	}
	for _, exit := range h.events[eventExit] {
		isExpected := (exit.Error == causeRestart || exit.Error == causeDrain) && exit.Count <= 0
		if fault := h.findRestartFault(exit.Time); fault != "" && !isExpected {
			report("%s: node %d exited with status %d and cause %q at %d: %s", fault, exit.Node, exit.Count, exit.Error, exit.Time, exit.Detail)
		}
	}
}

// checkRestartSessions requires that a restart fault ends no session, lock or request. checkExclusion finds a lock that was dropped silently.
func checkRestartSessions(h *history, report reportFunc) {
	for _, lost := range h.events[eventLost] {
		if fault := h.findRestartFault(lost.Time); fault != "" {
			report("%s: client %s lost its locks at %d: %s", fault, lost.Client, lost.Time, lost.Detail)
		}
	}
	for _, r := range h.requests {
		if r.releaseTime != 0 && r.releasedTime == 0 && h.killTimes[r.Client] == 0 {
			if fault := h.findRestartFault(r.releaseTime); fault != "" {
				report("%s: the release of %v failed", fault, r)
			}
		}
		switch {
		case r.Error != errorClosed && r.Error != errorUnavailable:
		case r.Interface == "run" && r.grantTime == 0: // It may have started while no daemon ran.
		case r.Interface == "mount" && r.Try && strings.Contains(r.failureDetail, syscall.ENOLCK.Error()): // It had no answer in 2 s.
		case r.Error == errorUnavailable && r.Interface != "mount" && h.isDrained(r.Node, r.failTime):
		default:
			if fault := h.findRestartFault(r.failTime); fault != "" {
				report("%s: %v failed instead of waiting: %s", fault, r, r.failureDetail)
			}
		}
	}
}

// checkRestartNumbers requires that a restart fault changes no ticket and no held lock's sequence number.
func checkRestartNumbers(h *history, report reportFunc) {
	for _, r := range h.requests {
		if r.firstTicket != r.Ticket {
			if fault := h.findRestartFault(r.queueTime); fault != "" {
				report("%s: %v had ticket %d before", fault, r, r.firstTicket)
			}
		}
		if r.releaseSequence != 0 && r.releaseSequence != r.Sequence {
			if fault := h.findRestartFault(r.releaseTime); fault != "" {
				report("%s: %v has sequence number %d at its release", fault, r, r.releaseSequence)
			}
		}
	}
}

// checkRetainedValues requires that a value block outlasts the restart of each node except its master and
// a holder in PW or EX. checkValues requires that a valid one is current.
func checkRetainedValues(h *history, report reportFunc) {
	for _, requests := range h.byResource {
		var writer *request
		for _, r := range requests {
			if r.storedValue != 0 && r.releasedTime != 0 {
				writer = r
			}
			if r.Retained && r.grantTime != 0 && r.Value == 0 && writer != nil &&
				!h.hasExit(r.Master, causeRestart, writer.releaseTime, r.grantTime) &&
				!h.hasExit(writer.Node, causeRestart, writer.Time, writer.releasedTime) {
				report("%s: %v read an invalid value after %v stored one", h.findRestartFault(r.Time), r, writer)
			}
		}
	}
}

// checkAppends requires that a read on the mount has each line whose append returned before it, and no line twice.
func checkAppends(h *history, report reportFunc) {
	appendTimes := map[string][]int64{}
	for _, entry := range h.events[eventAppend] {
		appendTimes[entry.Client] = append(appendTimes[entry.Client], entry.Time)
	}
	for _, read := range h.events[eventRead] {
		for client, times := range appendTimes {
			minimum := sort.Search(len(times), func(index int) bool { return times[index] >= read.Start })
			// One more append may be in progress.
			maximum := 1 + sort.Search(len(times), func(index int) bool { return times[index] > read.Time })
			if lineCount := read.LineCounts[client]; lineCount < minimum || lineCount > maximum {
				report("client %s read %d lines of client %s from %d to %d, expected %d to %d", read.Client, lineCount, client, read.Start, read.Time, minimum, maximum)
			}
		}
	}
}
