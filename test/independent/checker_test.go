package independent

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"
)

const oneSecond = int64(time.Second)

// script is a record that a test case builds.
type script []event

func (s *script) addEvents(events ...event) { *s = append(*s, events...) }

// addCall records a call by the client that is named like the request, unless call names another.
func (s *script) addCall(id, mode string, callTime int64, call event) {
	call.Type, call.ID, call.Mode, call.Time = eventCall, id, mode, callTime
	call.Interface = cmp.Or(call.Interface, "go")
	if call.Resource == "" {
		call.Resource = "r"
	}
	if call.Client == "" {
		call.Client = id
	}
	s.addEvents(call)
}

// addHold records a grant at startTime that reads readValue, and a release at endTime that stores storedValue.
func (s *script) addHold(id string, sequence uint64, startTime, endTime int64, readValue, storedValue uint64) {
	s.addEvents(event{Type: eventGrant, ID: id, Time: startTime, Sequence: sequence, Value: readValue},
		event{Type: eventUse, ID: id, Time: endTime, Valid: true},
		event{Type: eventRelease, ID: id, Time: endTime, Value: storedValue}, event{Type: eventReleased, ID: id, Time: endTime + 1})
}

func (s *script) addLock(id, mode string, sequence uint64, startTime, endTime int64) {
	s.addCall(id, mode, startTime-1, event{})
	s.addHold(id, sequence, startTime, endTime, 0, 0)
}

func (s *script) addFailure(id, cause string, failTime int64) {
	s.addEvents(event{Type: eventFail, ID: id, Error: cause, Time: failTime})
}

func (s *script) addWaiter(id, mode string, ticket uint64, callTime int64, call event) {
	s.addCall(id, mode, callTime, call)
	s.addEvents(event{Type: eventQueued, ID: id, Ticket: ticket, Time: callTime + 1})
}

func selectValue[T any](isViolating bool, violating, correct T) T {
	if isViolating {
		return violating
	}
	return correct
}

var restartFaultEvent = event{Type: eventFault, Time: 1, Detail: "restart", KeepsLocks: true}

// checkerCases each write two records that differ in one fact: a correct one, and one that violates only check.
var checkerCases = []struct {
	check, name   string
	isAgentFenced bool
	write         func(s *script, isViolating bool)
}{
	{"exclusion", "incompatible modes", false, func(s *script, isViolating bool) {
		s.addLock("a", "PR", 1, 10, 30)
		s.addLock("b", selectValue(isViolating, "CW", "CR"), 2, 20, 40)
	}},
	{"exclusion", "valid after the regrant", false, func(s *script, isViolating bool) {
		s.addLock("a", "EX", 1, 10, 15)
		s.addLock("b", "EX", 2, 20, 40)
		s.addEvents(event{Type: eventUse, ID: "a", Time: 30, Valid: isViolating})
	}},
	{"exclusion", "regrant before the kill", true, func(s *script, isViolating bool) {
		s.addCall("a", "EX", 5, event{})
		s.addEvents(event{Type: eventGrant, ID: "a", Time: 10, Sequence: 1}, event{Type: eventKill, Client: "a", Time: selectValue[int64](isViolating, 25, 15)})
		s.addLock("b", "EX", 2, 20, 40)
	}},
	{"shared-file", "stale write", true, func(s *script, isViolating bool) {
		s.addLock("a", "EX", 1, 10, 15)
		s.addLock("b", "PR", 2, 20, 40)
		s.addEvents(event{Type: eventWrite, ID: "a", Count: selectValue(isViolating, 3, 1)}, event{Type: eventWrite, ID: "b", Count: 2})
	}},
	{"coherency", "stale read under a shared lock", true, func(s *script, isViolating bool) {
		s.addCall("a", "EX", 5, event{Interface: "mount"})
		s.addCall("b", "PR", 6, event{Interface: "mount"})
		s.addHold("a", 5, 10, 15, 0, 0)
		s.addHold("b", selectValue[uint64](isViolating, 4, 5), 20, 25, 0, 0)
	}},
	{"try-lock", "a failed try-lock on the mount as the cause", true, func(s *script, isViolating bool) {
		s.addLock("a", "EX", 1, 2, selectValue[int64](isViolating, 3, 7))
		for _, id := range []string{"b", "c"} {
			s.addCall(id, "EX", 5, event{Interface: "mount", Try: true})
			s.addFailure(id, errorWouldBlock, 10)
		}
	}},
	{"retention", "suspension by load alone", false, func(s *script, isViolating bool) {
		s.addEvents(event{Type: eventFault, Time: 10, Harmless: isViolating}, event{Type: eventSuspension, Time: 20})
	}},
	{"sequence", "decrease", false, func(s *script, isViolating bool) {
		s.addLock("a", "PR", 5, 10, 15)
		s.addLock("b", "PR", selectValue[uint64](isViolating, 4, 6), 20, 40)
	}},
	{"sequence", "repetition", false, func(s *script, isViolating bool) {
		s.addLock("a", "PR", 5, 10, 15)
		s.addLock("b", "PR", selectValue[uint64](isViolating, 5, 4), 10, 15)
	}},
	{"sequence", "a delegated number for a request without the option", false, func(s *script, isViolating bool) {
		s.addCall("a", "PR", 5, event{Delegable: true})
		s.addCall("b", "PR", 20, event{Delegable: !isViolating})
		s.addHold("a", 5, 10, 15, 0, 0)
		s.addHold("b", 5, 25, 30, 0, 0)
	}},
	{"sequence", "down-conversion", false, func(s *script, isViolating bool) {
		s.addLock("a", "EX", 5, 10, 15)
		s.addCall("b", "PR", 14, event{Parent: "a", Downgrade: true})
		s.addHold("b", selectValue[uint64](isViolating, 6, 5), 17, 20, 0, 0)
	}},
	{"retention", "loss under a running daemon", false, func(s *script, isViolating bool) {
		s.addEvents(event{Type: eventLost, Daemon: 7, Time: 10}, event{Type: eventExit, Daemon: selectValue(isViolating, 8, 7), Error: "killed", Time: 11})
	}},
	{"retention", "crash", false, func(s *script, isViolating bool) {
		s.addEvents(event{Type: eventExit, Count: selectValue(isViolating, 2, 1), Detail: "declared dead"})
	}},
	{"retention", "fence after a harmless fault", false, func(s *script, isViolating bool) {
		s.addEvents(event{Type: eventFault, Time: 10, Harmless: isViolating}, event{Type: eventFence, Time: 20})
	}},
	{"restart-fence", "fence", true, func(s *script, isViolating bool) {
		s.addEvents(event{Type: eventFault, Time: 10, Detail: "fault", KeepsLocks: isViolating}, event{Type: eventFence, Time: 20})
	}},
	{"restart-fence", "exit status after SIGTERM", true, func(s *script, isViolating bool) {
		s.addEvents(restartFaultEvent, event{Type: eventExit, Time: 20, Error: causeRestart, Count: selectValue(isViolating, 1, 0)})
	}},
	{"restart-session", "ended session", true, func(s *script, isViolating bool) {
		s.addEvents(restartFaultEvent, event{Type: eventExit, Time: 5, Error: causeRestart}, event{Type: eventFault, Time: 20},
			event{Type: eventLost, Time: selectValue[int64](isViolating, 10, 30)})
	}},
	{"restart-session", "failed release", true, func(s *script, isViolating bool) {
		s.addEvents(restartFaultEvent)
		s.addLock("a", "EX", 1, 10, 15)
		*s = slices.DeleteFunc(*s, func(entry event) bool { return isViolating && entry.Type == eventReleased })
	}},
	{"restart-session", "refusal on a node that is not drained", true, func(s *script, isViolating bool) {
		s.addEvents(restartFaultEvent, event{Type: eventExit, Time: 20, Error: causeDrain, Node: selectValue(isViolating, 2, 1)})
		s.addCall("a", "EX", 5, event{Node: 1})
		s.addFailure("a", errorUnavailable, 10)
	}},
	{"restart-session", "error on the mount", true, func(s *script, isViolating bool) {
		s.addCall("a", "EX", 5, event{Interface: "mount", Try: true})
		s.addEvents(restartFaultEvent,
			event{Type: eventFail, ID: "a", Time: 10, Error: errorUnavailable, Detail: selectValue(isViolating, syscall.EIO, syscall.ENOLCK).Error()})
	}},
	{"restart-number", "new ticket", true, func(s *script, isViolating bool) {
		s.addWaiter("a", "EX", 3, 5, event{})
		s.addEvents(restartFaultEvent, event{Type: eventQueued, ID: "a", Time: 20, Ticket: selectValue[uint64](isViolating, 4, 3)})
	}},
	{"restart-number", "new sequence number", true, func(s *script, isViolating bool) {
		s.addLock("a", "EX", 3, 10, 15)
		s.addEvents(restartFaultEvent, event{Type: eventRelease, ID: "a", Time: 15, Sequence: selectValue[uint64](isViolating, 4, 3)})
	}},
	{"restart-value", "restart of a node other than the master", true, func(s *script, isViolating bool) {
		s.addCall("a", "EX", 5, event{Node: 1, WithValue: true})
		s.addHold("a", 1, 10, 15, 0, 1)
		s.addEvents(restartFaultEvent, event{Type: eventExit, Time: 20, Error: causeRestart, Node: selectValue(isViolating, 1, 2)})
		s.addCall("b", "PR", 25, event{WithValue: true, Retained: true, Master: 2})
		s.addHold("b", 2, 30, 35, 0, 0)
	}},
	{"append", "missing line", true, func(s *script, isViolating bool) {
		s.addEvents(event{Type: eventAppend, Client: "a", Time: 10}, event{Type: eventRead, Start: selectValue[int64](isViolating, 15, 5), Time: 20})
	}},
	{"append", "repeated line", true, func(s *script, isViolating bool) {
		s.addEvents(event{Type: eventAppend, Client: "a", Time: 10},
			event{Type: eventRead, Start: 15, Time: 20, LineCounts: map[string]int{"a": selectValue(isViolating, 3, 2)}})
	}},
	{"order", "tickets", false, func(s *script, isViolating bool) {
		s.addWaiter("a", "EX", selectValue[uint64](isViolating, 3, 1), 5, event{})
		s.addWaiter("b", "EX", 2, 5, event{})
		s.addHold("a", 1, 10, 15, 0, 0)
		s.addHold("b", 2, 20, 25, 0, 0)
	}},
	{"order", "live waiter", false, func(s *script, isViolating bool) {
		s.addWaiter("a", "EX", 1, 5, event{Deadline: selectValue[int64](isViolating, 30, 15)})
		s.addFailure("a", errorCanceled, 31)
		s.addLock("b", "PR", 1, 20, 25)
		s.addCall("c", "NL", 40, event{Client: "a"})
		s.addHold("c", 2, 41, 42, 0, 0)
	}},
	{"order", "conversion passes a waiter that it does not block", false, func(s *script, isViolating bool) {
		s.addLock("holder", "CR", 1, 2, 9)
		s.addWaiter("a", selectValue(isViolating, "NL", "EX"), 1, 3, event{})
		s.addWaiter("b", "CW", 2, 5, event{})
		s.addCall("conversion", "PR", 8, event{Parent: "holder"})
		s.addHold("conversion", 2, 10, 15, 0, 0)
		s.addHold("a", 3, 20, 25, 0, 0)
		s.addHold("b", 4, 30, 35, 0, 0)
	}},
	{"no-loss", "no answer", false, func(s *script, isViolating bool) {
		s.addCall("a", "EX", 5, event{})
		s.addEvents(event{Type: eventAudit, Start: 10, Time: 20}, event{Type: eventKill, Client: "a", Time: selectValue[int64](isViolating, 30, 8)})
	}},
	{"no-loss", "unknown error", false, func(s *script, isViolating bool) {
		s.addCall("a", "EX", 5, event{})
		s.addFailure("a", selectValue(isViolating, "internal error", errorClosed), 6)
	}},
	{"cap", "lock memory", false, func(s *script, isViolating bool) {
		s.addEvents(event{Type: eventMemory, CapBytes: 100, PeakBytes: selectValue[int64](isViolating, 101, 100)})
	}},
	{"cap", "resident memory", false, func(s *script, isViolating bool) {
		s.addEvents(event{Type: eventMemory, CapBytes: 100, ResidentBytes: residentOverheadBytes + selectValue[int64](isViolating, 101, 100)})
	}},
	{"cap", "retry hint", false, func(s *script, isViolating bool) {
		s.addCall("a", "EX", 5, event{})
		s.addEvents(event{Type: eventFail, ID: "a", Time: 6, Error: errorMemory, RetryAfter: selectValue[int64](isViolating, 0, 1)})
	}},
	{"resumption", "late takeover", false, func(s *script, isViolating bool) {
		s.addEvents(event{Type: eventResumption, Node: 1, Start: oneSecond, Time: 40 * oneSecond})
		s.addCall("a", "EX", 20*oneSecond, event{Node: 2, Resource: formatResidentResource("go", 1)})
		s.addHold("a", 1, selectValue[int64](isViolating, 32, 30)*oneSecond, 35*oneSecond, 0, 0)
	}},
	{"resumption", "late answer", false, func(s *script, isViolating bool) {
		s.addEvents(event{Type: eventResumption, Node: 1, Start: oneSecond, Time: 40 * oneSecond})
		s.addCall("a", "EX", 2*oneSecond, event{Node: 2, Resource: formatResidentResource("go", 1)})
		s.addHold("a", 1, 3*oneSecond, 4*oneSecond, 0, 0)
		s.addLock("b", "EX", 1, 2*oneSecond, 3*oneSecond)
		s.addCall("c", "EX", 2*oneSecond, event{Node: selectValue(isViolating, 2, 1)})
	}},
	{"value", "stale value", false, func(s *script, isViolating bool) {
		writeValueHistory(s, selectValue[uint64](isViolating, 2, 3))
	}},
	{"value", "value that was never stored", false, func(s *script, isViolating bool) {
		s.addCall("a", "CR", 5, event{WithValue: true})
		s.addHold("a", 1, 10, 15, selectValue[uint64](isViolating, 9, 0), 0)
	}},
	{"value", "invalid without a fault", false, func(s *script, isViolating bool) {
		writeValueHistory(s, 0)
		s.addEvents(event{Type: eventFault, Time: 27, Harmless: isViolating})
	}},
	{"value", "valid after the writer's death", false, func(s *script, isViolating bool) {
		s.addCall("a", "EX", 5, event{WithValue: true})
		s.addHold("a", 1, 10, 15, 0, 1)
		s.addCall("b", "EX", 17, event{WithValue: true})
		s.addEvents(event{Type: eventGrant, ID: "b", Time: 20, Sequence: 2, Value: 1})
		s.addCall("c", "PR", 25, event{WithValue: true})
		s.addHold("c", 3, 30, 35, selectValue[uint64](isViolating, 1, 0), 0)
	}},
	{"value", "valid after InvalidateValue", false, func(s *script, isViolating bool) {
		writeValueHistory(s, selectValue[uint64](isViolating, 2, 0))
		s.addEvents(event{Type: eventRelease, ID: "c", Time: 25, Invalidate: true})
	}},
	{"cancellation", "remaining entry", false, func(s *script, isViolating bool) {
		s.addEvents(event{Type: eventDump, Count: selectValue(isViolating, 1, 0)})
	}},
	{"cancellation", "before the deadline", false, func(s *script, isViolating bool) {
		s.addCall("a", "EX", 5, event{Deadline: 10})
		s.addFailure("a", errorCanceled, selectValue[int64](isViolating, 9, 11))
	}},
	{"try-lock", "after a confirmed release", false, func(s *script, isViolating bool) {
		s.addLock("a", "EX", 1, 10, selectValue[int64](isViolating, 15, 25))
		s.addCall("b", "PR", 20, event{Try: true})
		s.addFailure("b", errorWouldBlock, 21)
	}},
	{"deadlock", "owners without a cycle", false, func(s *script, isViolating bool) {
		s.addCall("a", "EX", 5, event{Resource: "x", Holding: "y"})
		s.addCall("b", "EX", 5, event{Resource: "y", Holding: selectValue(isViolating, "z", "x")})
		s.addFailure("a", errorDeadlock, 10)
	}},
	{"deadlock", "two victims", false, func(s *script, isViolating bool) {
		s.addCall("a", "EX", 5, event{Resource: "x", Holding: "y"})
		s.addCall("b", "EX", 5, event{Resource: "y", Holding: "x"})
		s.addFailure("a", errorDeadlock, 10)
		s.addFailure("b", selectValue(isViolating, errorDeadlock, errorClosed), 10)
	}},
	{"deadlock", "conversion without a cycle", false, func(s *script, isViolating bool) {
		s.addLock("a", "PR", 1, 2, 20)
		s.addCall("b", selectValue(isViolating, "CR", "EX"), 3, event{})
		s.addCall("c", "EX", 5, event{Parent: "a"})
		s.addFailure("c", errorDeadlock, 10)
	}},
	{"deadlock", "three owners without a cycle", false, func(s *script, isViolating bool) {
		writeRing(s, selectValue(isViolating, "w", "z"), 5)
	}},
	{"deadlock", "three owners that never wait at one time", false, func(s *script, isViolating bool) {
		writeRing(s, "z", selectValue[int64](isViolating, 8, 6))
		s.addHold("b", 1, 7, 8, 0, 0)
	}},
	{"deadlock", "two victims of three owners", false, func(s *script, isViolating bool) {
		writeRing(s, "z", 5)
		s.addFailure("c", selectValue(isViolating, errorDeadlock, errorClosed), 10)
	}},
	{"deadlock", "second victim without a second cycle", false, func(s *script, isViolating bool) {
		writeRing(s, "z", 5)
		s.addCall("d", "EX", selectValue[int64](isViolating, 25, 15), event{Resource: "y", Holding: "x"})
		s.addFailure("c", errorDeadlock, 20)
	}},
	{"demotion", "without a cycle", false, func(s *script, isViolating bool) {
		writeDemotion(s, selectValue(isViolating, "CR", "PW"), true)
	}},
	{"demotion", "not reported", false, func(s *script, isViolating bool) { writeDemotion(s, "PW", !isViolating) }},
	{"demotion", "victim", false, func(s *script, isViolating bool) {
		s.addLock("a", "PR", 1, 2, 20)
		s.addCall("b", "EX", 3, event{})
		s.addCall("c", "EX", 5, event{Parent: "a", Demote: isViolating})
		s.addFailure("c", errorDeadlock, 10)
	}},
	{"order", "demoted conversion passes a waiter", false, func(s *script, isViolating bool) {
		s.addLock("holder", "CR", 1, 2, 7)
		s.addWaiter("a", "EX", 1, 3, event{})
		s.addCall("conversion", "PR", 8, event{Parent: "holder", Demote: true})
		s.addEvents(event{Type: eventGrant, ID: "conversion", Time: 10, Sequence: 2, Demote: isViolating})
		s.addHold("a", 3, 20, 25, 0, 0)
	}},
	{"blocking", "mode of no waiter", false, func(s *script, isViolating bool) {
		writeBlocking(s, event{}, 15, selectValue(isViolating, "PW", "EX"))
	}},
	{"blocking", "try-lock", false, func(s *script, isViolating bool) { writeBlocking(s, event{Try: isViolating}, 15, "EX") }},
	{"blocking", "own conversion", false, func(s *script, isViolating bool) {
		writeBlocking(s, event{Parent: selectValue(isViolating, "a", "")}, 15, "EX")
	}},
	{"blocking", "before the waiter", false, func(s *script, isViolating bool) {
		writeBlocking(s, event{}, selectValue[int64](isViolating, 25, 15), "EX")
	}},
	{"blocking", "compatible waiter", false, func(s *script, isViolating bool) {
		s.addLock("a", selectValue(isViolating, "CR", "PR"), 1, 10, 30)
		s.addCall("b", "PW", 15, event{})
		s.addEvents(event{Type: eventBlocking, ID: "a", Mode: "PW", Time: 20})
	}},
	{"reclaim", "without pressure", false, func(s *script, isViolating bool) {
		writeReclaim(s, 20)
		s.addEvents(event{Type: eventMemory, Daemon: 7, Start: 30, Time: 31, CapBytes: 100, PeakBytes: selectValue[int64](isViolating, 30, 70)})
	}},
	{"reclaim", "on a worker without pressure on a server", false, func(s *script, isViolating bool) {
		writeReclaim(s, 20)
		s.addEvents(event{Type: eventMemory, Daemon: 7, Worker: true, Start: 30, Time: 31, CapBytes: 100, PeakBytes: 30},
			event{Type: eventMemory, Daemon: 8, Start: 30, Time: 31, CapBytes: 100, PeakBytes: selectValue[int64](isViolating, 30, 70)})
	}},
	{"reclaim", "long after a refusal", false, func(s *script, isViolating bool) {
		s.addCall("b", "EX", 11, event{Daemon: 7, Resource: "other"})
		s.addEvents(event{Type: eventFail, ID: "b", Time: 12, Error: errorMemory, RetryAfter: 1})
		writeReclaim(s, selectValue[int64](isViolating, 4, 1)*oneSecond)
		s.addEvents(event{Type: eventMemory, Daemon: 7, Start: 5 * oneSecond, Time: 5 * oneSecond, CapBytes: 100, PeakBytes: 30})
	}},
	{"reclaim", "not under pressure", false, func(s *script, isViolating bool) {
		writeReclaim(s, selectValue[int64](isViolating, 6, 2)*oneSecond)
		s.addEvents(event{Type: eventPressure, Daemon: 7, Start: oneSecond, Time: 5 * oneSecond})
	}},
	{"membership", "missed change", false, func(s *script, isViolating bool) {
		writeChanges(s, "a", 1, 2, 3)
		writeChanges(s, "b", selectValue(isViolating, 1, 2), 3)
	}},
	{"membership", "order", false, func(s *script, isViolating bool) { writeChanges(s, "a", 2, selectValue(isViolating, 1, 3)) }},
	{"membership", "later epoch", false, func(s *script, isViolating bool) {
		writeChanges(s, "a", 1, 2)
		s.addEvents(event{Type: eventMember, Client: "b", Count: selectValue(isViolating, 2, 1), Detail: "1", Time: 1},
			event{Type: eventMember, Client: "b", Count: 2, Detail: "2", Time: 2})
	}},
	{"membership", "watcher that stops reporting", false, func(s *script, isViolating bool) {
		writeChanges(s, "a", 1, 2)
		writeChanges(s, "b", 1)
		s.addEvents(event{Type: eventAudit, Start: 10, Time: 11}, event{Type: eventAudit, Start: 20, Time: 21})
		s.addLock("b", "EX", 1, selectValue[int64](isViolating, 25, 15), 30)
	}},
	{"membership", "repetition", false, func(s *script, isViolating bool) { writeChanges(s, "a", 2, selectValue(isViolating, 2, 3)) }},
}

// writeRing records three owners that hold x, y and lastHeld, and wait for y, z and x. The first is a victim.
func writeRing(s *script, lastHeld string, lastCallTime int64) {
	s.addCall("a", "EX", 5, event{Resource: "y", Holding: "x"})
	s.addCall("b", "EX", 5, event{Resource: "z", Holding: "y"})
	s.addCall("c", "EX", lastCallTime, event{Resource: "x", Holding: lastHeld})
	s.addFailure("a", errorDeadlock, 10)
}

// writeDemotion records a conversion from PR to EX, during which a lock in otherMode is granted.
func writeDemotion(s *script, otherMode string, wasDemoted bool) {
	s.addCall("a", "PR", 1, event{})
	s.addEvents(event{Type: eventGrant, ID: "a", Time: 2, Sequence: 1})
	s.addCall("conversion", "EX", 5, event{Parent: "a", Demote: true})
	s.addLock("b", otherMode, 2, 10, 15)
	s.addEvents(event{Type: eventGrant, ID: "conversion", Time: 20, Sequence: 3, Demote: wasDemoted})
}

// writeBlocking records a PR holder that is notified of notifiedMode at time 20, and a request for EX.
func writeBlocking(s *script, call event, callTime int64, notifiedMode string) {
	s.addLock("a", "PR", 1, 10, 30)
	s.addCall("b", "EX", callTime, call)
	s.addEvents(event{Type: eventBlocking, ID: "a", Mode: notifiedMode, Time: 20})
}

func writeReclaim(s *script, notifiedTime int64) {
	s.addCall("a", "PR", 5, event{Daemon: 7, Reclaimable: true})
	s.addEvents(event{Type: eventGrant, ID: "a", Time: 10, Sequence: 1}, event{Type: eventReclaim, ID: "a", Time: notifiedTime})
}

func writeChanges(s *script, client string, epochs ...int) {
	for index, epoch := range epochs {
		s.addEvents(event{Type: eventMember, Client: client, Count: epoch, Detail: strconv.Itoa(epoch), Time: int64(1 + index)})
	}
}

// writeValueHistory records an NL lock, writers that store 2 and 3, and a reader that sees readValue.
func writeValueHistory(s *script, readValue uint64) {
	for index, mode := range []string{"NL", "EX", "EX", "PR"} {
		s.addCall(string(rune('a'+index)), mode, int64(10*index+1), event{WithValue: true})
	}
	s.addHold("a", 1, 2, 50, 0, 0)
	s.addHold("b", 2, 12, 15, 0, 2)
	s.addHold("c", 3, 22, 25, 2, 3)
	s.addHold("d", 4, 32, 35, readValue, 0)
}

func TestChecksFindViolations(t *testing.T) {
	untestedChecks := maps.Clone(checks)
	for _, testCase := range checkerCases {
		delete(untestedChecks, testCase.check)
		t.Run(testCase.check+"/"+testCase.name, func(t *testing.T) {
			for _, isViolating := range []bool{false, true} {
				var record script
				testCase.write(&record, isViolating)
				h := newHistory(testCase.isAgentFenced)
				for _, entry := range record {
					h.addEvent(entry)
				}
				h.buildIndexes()
				violations := runChecks(h)
				if expected := selectValue(isViolating, []string{testCase.check}, nil); !slices.Equal(slices.Sorted(maps.Keys(violations)), expected) {
					t.Errorf("isViolating %t: violations %v, expected those of %v", isViolating, violations, expected)
				}
			}
		})
	}
	for name := range untestedChecks {
		t.Errorf("check %s has no violating record", name)
	}
}

func TestGrowthIgnoresWarmupAndFindsLeak(t *testing.T) {
	var steady, leaking []int64
	for index := range int64(100) {
		steady = append(steady, min(index, 20)<<20+index%7<<20)
		leaking = append(leaking, index*50<<10)
	}
	if growth := computeGrowth(steady); growth > residentGrowthLimit {
		t.Errorf("steady samples: growth %d, expected at most %d", growth, residentGrowthLimit)
	}
	if growth := computeGrowth(leaking); growth <= residentGrowthLimit {
		t.Errorf("leaking samples: growth %d, expected more than %d", growth, residentGrowthLimit)
	}
}
