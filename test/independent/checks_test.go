package independent

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

const (
	resumptionLimit = int64(30 * time.Second)
	// residentOverheadBytes is what `cluster up --limit-memory` allows a daemon beyond its cap.
	residentOverheadBytes = 32 << 20
)

type reportFunc func(format string, arguments ...any)

var checks = map[string]func(*history, reportFunc){
	"exclusion":    checkExclusion,
	"shared-file":  checkSharedFiles,
	"coherency":    checkMountCoherency,
	"sequence":     checkSequence,
	"retention":    checkRetention,
	"order":        checkOrder,
	"no-loss":      checkNoLoss,
	"cap":          checkCap,
	"resumption":   checkResumption,
	"value":        checkValues,
	"cancellation": checkCancellation,
	"try-lock":     checkTryLocks,
	"deadlock":     checkDeadlockVictims,
	"demotion":     checkDemotions,
	"blocking":     checkBlockingNotifications,
	"reclaim":      checkReclaimNotifications,
	"membership":   checkMembershipEvents,
	"append":       checkAppends,

	"restart-fence":   checkRestartFences,
	"restart-session": checkRestartSessions,
	"restart-number":  checkRestartNumbers,
	"restart-value":   checkRetainedValues,
}

// runChecks returns the violations by the name of the check.
func runChecks(h *history) map[string][]string {
	violations := map[string][]string{}
	for name, check := range checks {
		check(h, func(format string, arguments ...any) {
			violations[name] = append(violations[name], fmt.Sprintf(format, arguments...))
		})
	}
	return violations
}

func checkExclusion(h *history, report reportFunc) {
	h.visitOverlaps(func(r *request) (int64, int64) { return cmp.Or(r.grantTime, infiniteTime), r.holdEnd }, func(a, b *request) {
		if a.ID < b.ID && modesConflict(a.Mode, b.Mode) {
			report("%v and %v are held at the same time", a, b)
		}
	})
}

// checkSharedFiles needs no clock: in each file, conflicting holders must appear in order of sequence number.
func checkSharedFiles(h *history, report reportFunc) {
	slices.SortFunc(h.writes, func(a, b sharedWrite) int { return cmp.Compare(a.lineNumber, b.lineNumber) })
	type fileMode struct{ resource, mode string }
	latestWriters := map[fileMode]*request{}
	for _, write := range h.writes {
		writer := write.writer
		if !h.isAgentFenced && writer.Interface != "run" && write.time > writer.lastValidTime {
			continue // Valid was false after this write, so the storage has to reject it.
		}
		for _, mode := range modeNames {
			earlier := latestWriters[fileMode{writer.Resource, mode}]
			if earlier != nil && earlier.Sequence > writer.Sequence && modesConflict(mode, writer.Mode) {
				report("line %d is by %v, after a line by %v", write.lineNumber, writer, earlier)
			}
		}
		key := fileMode{writer.Resource, writer.Mode}
		if latest := latestWriters[key]; latest == nil || latest.Sequence < writer.Sequence {
			latestWriters[key] = writer
		}
	}
}

// checkMountCoherency requires that a holder on the mount reads what the writers before it wrote.
func checkMountCoherency(h *history, report reportFunc) {
	for _, requests := range h.byResource {
		holders := slices.DeleteFunc(slices.Clone(requests), func(r *request) bool {
			return r.Interface != "mount" || r.lastValidTime == 0
		})
		slices.SortFunc(holders, func(a, b *request) int { return cmp.Compare(a.grantTime, b.grantTime) })
		for index := 1; index < len(holders); index++ {
			if previous, next := holders[index-1], holders[index]; next.Sequence < previous.Sequence {
				report("%v read an older counter than %v", next, previous)
			}
		}
	}
}

func selectNewGrants(requests []*request) []*request {
	return slices.DeleteFunc(slices.Clone(requests), func(r *request) bool { return !r.isNewGrant() })
}

func checkSequence(h *history, report reportFunc) {
	for _, requests := range h.byResource {
		for _, r := range requests {
			if r.Downgrade && r.grantTime != 0 && r.Sequence != r.parent.Sequence {
				report("down-conversion %v changed the sequence number of %v", r, r.parent)
			}
		}
		grants := selectNewGrants(requests)
		slices.SortFunc(grants, func(a, b *request) int { return cmp.Compare(a.grantTime, b.grantTime) })
		highestGrants := make([]*request, len(grants)) // the highest of grants[:index+1]
		bySequence := map[uint64]*request{}
		for index, r := range grants {
			if other := bySequence[r.Sequence]; other != nil && (!other.Delegable || !r.Delegable) {
				report("%v and %v have one sequence number", other, r)
			}
			bySequence[r.Sequence] = r
			highestGrants[index] = r
			if index > 0 && highestGrants[index-1].Sequence > r.Sequence {
				highestGrants[index] = highestGrants[index-1]
			}
			earlierCount := sort.Search(index, func(i int) bool { return grants[i].grantTime >= r.Time })
			if earlierCount > 0 && highestGrants[earlierCount-1].Sequence > r.Sequence {
				report("%v was requested after %v was granted", r, highestGrants[earlierCount-1])
			}
		}
	}
}

// checkRetention accounts for every ended connection. checkExclusion finds a lock that was dropped silently.
func checkRetention(h *history, report reportFunc) {
	for _, lost := range h.events[eventLost] {
		if !slices.ContainsFunc(h.events[eventExit], func(exit event) bool {
			return exit.Daemon == lost.Daemon && exit.Time <= min(lost.Time+resumptionLimit, h.findAuditEnd(lost.Time))
		}) {
			report("client %s lost its locks at %d while daemon %d kept running: %s", lost.Client, lost.Time, lost.Daemon, lost.Detail)
		}
	}
	for _, exit := range h.events[eventExit] {
		isDeclaredDead := exit.Count == 1 && strings.Contains(exit.Detail, "dead")
		if (exit.Error == "" && !isDeclaredDead) || exit.Count > 1 {
			report("node %d exited with status %d at %d: %s", exit.Node, exit.Count, exit.Time, exit.Detail)
		}
	}
	for _, fault := range h.events[eventFault] {
		for _, revocation := range slices.Concat(h.events[eventFence], h.events[eventExit], h.events[eventSuspension]) {
			if fault.Harmless && revocation.Time > fault.Time && revocation.Time < h.findAuditEnd(fault.Time) {
				report("fault %s must revoke nothing, but node %d has a %s event at %d", fault.Detail, revocation.Node, revocation.Type, revocation.Time)
			}
		}
	}
}

// isBlockedByHeldMode reports whether waiter may have waited for the mode that conversion holds, directly or
// behind other waiters that do. Only then may the conversion pass it.
func isBlockedByHeldMode(h *history, waiter, conversion *request) bool {
	if conversion.parent == nil || conversion.wasDemoted {
		return false
	}
	var waitersAhead []*request
	for _, other := range h.byResource[waiter.Resource] {
		if other.Time > waiter.queueTime {
			break
		}
		if other != waiter && other != conversion && other.Ticket < waiter.Ticket && !other.Downgrade &&
			other.Error != errorWouldBlock && other.getWaitEnd() > conversion.Time {
			waitersAhead = append(waitersAhead, other)
		}
	}
	blockingModes := []string{conversion.parent.Mode}
	for index := 0; index < len(blockingModes); index++ {
		if modesConflict(blockingModes[index], waiter.getMasterMode()) {
			return true
		}
		for _, other := range waitersAhead {
			if mode := other.getMasterMode(); modesConflict(blockingModes[index], mode) && !slices.Contains(blockingModes, mode) {
				blockingModes = append(blockingModes, mode)
			}
		}
	}
	return false
}

func checkOrder(h *history, report reportFunc) {
	h.visitOverlaps(func(r *request) (int64, int64) { return r.Time, min(r.getAnswerTime(), r.possibleEnd) }, func(first, second *request) {
		if first.Ticket == 0 || !second.isNewGrant() || !modesConflict(first.Mode, second.Mode) {
			return
		}
		if second.Ticket <= first.Ticket && (second.Time < first.queueTime || isBlockedByHeldMode(h, first, second)) {
			return
		}
		if first.grantTime != 0 {
			if first.Sequence > second.Sequence {
				report("%v passed %v", second, first)
			}
			return
		}
		isStillWaiting := (first.Error == "" || first.Error == errorCanceled) &&
			second.grantTime < min(cmp.Or(first.Deadline, infiniteTime), h.lastActiveTimes[first.Client])
		if isStillWaiting {
			report("%v passed the live waiter %v", second, first)
		}
	})
}

// findUnanswered returns the requests that were called before callTime and whose clients lived until endTime without an answer.
func findUnanswered(h *history, callTime, endTime int64) (unanswered []*request) {
	for _, r := range h.requests {
		if r.Time < callTime && r.getAnswerTime() > endTime && cmp.Or(h.killTimes[r.Client], infiniteTime) > endTime {
			unanswered = append(unanswered, r)
		}
	}
	return unanswered
}

func checkNoLoss(h *history, report reportFunc) {
	for _, audit := range h.events[eventAudit] {
		for _, r := range findUnanswered(h, audit.Start, audit.Time) {
			report("%v has no answer at %d, %v after all nodes were active", r, audit.Time, time.Duration(audit.Time-audit.Start))
		}
	}
	documentedErrors := []string{"", errorWouldBlock, errorDeadlock, errorMemory, errorCanceled, errorClosed, errorUnavailable}
	for _, r := range h.requests {
		if !slices.Contains(documentedErrors, r.Error) || (r.Error == errorWouldBlock && !r.Try) {
			report("%v failed with an error that is not documented for it", r)
		}
	}
}

func checkCap(h *history, report reportFunc) {
	for _, sample := range h.events[eventMemory] {
		if sample.PeakBytes > sample.CapBytes || sample.ResidentBytes > sample.CapBytes+residentOverheadBytes {
			report("node %d at %d: peak_bytes %d, resident_bytes %d, cap_bytes %d", sample.Node, sample.Time, sample.PeakBytes, sample.ResidentBytes, sample.CapBytes)
		}
	}
	for _, r := range h.requests {
		if r.Error == errorMemory && r.RetryAfter <= 0 && r.Interface != "run" {
			report("%v was refused without a retry hint", r)
		}
	}
}

// checkResumption requires that the survivors get their answers, and the failed node's lock, in time.
func checkResumption(h *history, report reportFunc) {
	for _, failure := range h.events[eventResumption] {
		deadline := failure.Start + resumptionLimit
		if findTakeoverTime(h, failure) > deadline {
			report("no survivor got the lock of node %d within 30 s of its failure at %d", failure.Node, failure.Start)
		}
		for _, r := range findUnanswered(h, min(failure.Time, failure.Start+resumptionLimit/2), deadline) {
			if r.Node != failure.Node {
				report("%v has no answer 30 s after the failure of node %d at %d", r, failure.Node, failure.Start)
			}
		}
	}
}

// findTakeoverTime returns when another node was first granted the lock that the failed node always holds.
func findTakeoverTime(h *history, failure event) int64 {
	takeoverTime := infiniteTime
	for _, r := range h.byResource[formatResidentResource("go", failure.Node)] {
		if r.Node != failure.Node && r.grantTime > failure.Start {
			takeoverTime = min(takeoverTime, r.grantTime)
		}
	}
	return takeoverTime
}

// checkValues relies on each writer storing its own sequence number.
func checkValues(h *history, report reportFunc) {
	for _, requests := range h.byResource {
		grants := slices.DeleteFunc(slices.Clone(requests), func(r *request) bool { return r.grantTime == 0 || !r.WithValue })
		sort.SliceStable(grants, func(a, b int) bool { return grants[a].Sequence < grants[b].Sequence })
		storedValues := map[uint64]bool{0: true}
		var writer *request // the last one that stored or invalidated a value, or ended without a release
		var retainer *request
		for _, r := range grants {
			// A mode that is compatible with PW may read while a writer holds the lock.
			isSerialized := r.isNewGrant() && modesConflict(r.Mode, "PW") && writer != nil
			switch {
			case r.Downgrade:
			case !storedValues[r.Value]:
				report("%v read value %d, which no earlier holder stored", r, r.Value)
			case isSerialized && r.Value != 0 && r.Value != writer.storedValue:
				report("%v read value %d after %v stored %d (0 is invalid)", r, r.Value, writer, writer.storedValue)
			case isSerialized && r.Value == 0 && !writer.Invalidate && writer.releasedTime != 0 && retainer != nil &&
				retainer.grantTime < writer.Time && retainer.lastValidTime > r.grantTime && !h.hasFaultBetween(writer.Time, r.grantTime):
				report("%v read an invalid value, without a fault, after %v stored one and while %v was held", r, writer, retainer)
			}
			if isWriteMode(r.Mode) && (r.storedValue != 0 || r.Invalidate || r.releaseTime == 0) {
				writer = r
				storedValues[r.storedValue] = true
			}
			if r.Mode == "NL" && (retainer == nil || r.lastValidTime > retainer.lastValidTime) {
				retainer = r
			}
		}
	}
}

func checkCancellation(h *history, report reportFunc) {
	for _, dump := range h.events[eventDump] {
		if dump.Count > 0 {
			report("%s has %d entries at %d that were canceled or released: %s", dump.Resource, dump.Count, dump.Time, dump.Detail)
		}
	}
	for _, r := range h.requests {
		if r.Error == errorCanceled && (r.grantTime != 0 || r.failTime < cmp.Or(r.Deadline, infiniteTime)) {
			report("%v was canceled early, or has two outcomes", r)
		}
	}
}

// checkTryLocks requires a cause for each ErrWouldBlock. A confirmed release or cancellation is none.
func checkTryLocks(h *history, report reportFunc) {
	hasCause := map[*request]bool{}
	h.visitOverlaps(getPossibleInterval, func(try, other *request) {
		if other.Interface == "mount" && other.Error == errorWouldBlock {
			return // A query or a failed try-lock has no effect.
		}
		if try.Error == errorWouldBlock && other != try.parent && modesConflict(try.getMasterMode(), other.getMasterMode()) {
			hasCause[try] = true
		}
	})
	for _, r := range h.requests {
		if r.Error == errorWouldBlock && !hasCause[r] {
			report("%v conflicts with no holder and no waiter", r)
		}
	}
}

// checkMembershipEvents requires that each watcher gets every change after its first, once, in order, and with the same
// epoch as the other watchers. A change after its last is required only if its client was still active two audits later.
func checkMembershipEvents(h *history, report reportFunc) {
	firstReports, changesByClient := map[string]event{}, map[string][]event{}
	for _, change := range h.events[eventMember] {
		if first, isKnown := firstReports[change.Detail]; !isKnown {
			firstReports[change.Detail] = change
		} else if first.Count != change.Count {
			report("client %s got %q with epoch %d, and client %s with epoch %d", first.Client, change.Detail, first.Count, change.Client, change.Count)
		}
		changesByClient[change.Client] = append(changesByClient[change.Client], change)
	}
	for client, changes := range changesByClient {
		isReceived := map[string]bool{}
		for index, change := range changes {
			if previous := changes[max(0, index-1)]; isReceived[change.Detail] || previous.Count > change.Count {
				report("client %s got %q of epoch %d again, or after %q of epoch %d", client, change.Detail, change.Count, previous.Detail, previous.Count)
			}
			isReceived[change.Detail] = true
		}
		for detail, first := range firstReports {
			isRequired := first.Count < changes[len(changes)-1].Count || h.findAuditEnd(h.findAuditEnd(first.Time)) < h.lastActiveTimes[client]
			if first.Count > changes[0].Count && isRequired && !isReceived[detail] {
				report("client %s missed %q of epoch %d", client, detail, first.Count)
			}
		}
	}
}

// residentGrowthLimit is the growth of a daemon's resident memory that fails a soak.
const residentGrowthLimit = 2 << 20

// computeGrowth returns the median of the last quarter of samples minus that of the second. The first is warm-up.
func computeGrowth(samples []int64) int64 {
	computeMedian := func(part []int64) int64 { return slices.Sorted(slices.Values(part))[len(part)/2] }
	quarter := len(samples) / 4
	return computeMedian(samples[len(samples)-quarter:]) - computeMedian(samples[quarter:2*quarter])
}
