package locktable

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
)

// A range lock is a lock on a file with resource.RangeIndexBit. It has the records, the ticket and the transfers of
// any other, and only the decisions differ. A request is granted if it conflicts with no holder, and with no earlier
// waiter other than those that it passes; see rangesearch.go.

// decideRange returns the outcome of a new request on a file that has locks, or Queued if it cannot be granted.
func (t *Table) decideRange(fileCell arena.Cell, request *Request) Outcome {
	x, hasLocks := t.findRangeIndex(fileCell, request.Kind)
	requested := request.getClaim()
	switch {
	case !hasLocks:
		return Granted
	case x.findHolder(requested).exists():
		return Queued
	case request.IgnoresWaiters || !x.conflictsWithWaiter(requested):
		return Granted
	}
	current := x.resumeDecision(tryDecision, requested)
	switch awaited, isDecided := x.findAwaitedWaiter(&current, false); {
	case isDecided && !awaited.exists():
		return Granted
	case isDecided || !request.IsTry: // the queue examines each new waiter
		return Queued
	}
	x.pauseDecision(tryDecision, current)
	return Undecided
}

// mayConflictWithUnacknowledged reports whether a waiter for a range may conflict with a grant that would not survive
// this master's death. Grants of other ranges can follow each other without end, and must not delay its ticket.
func (t *Table) mayConflictWithUnacknowledged(waiter arena.Cell) bool {
	x := t.getRangeIndex(t.GetLock(waiter)).withWorkLimit(t.searchWork)
	return !x.scanConflicts(new(scan), holderClass, t.findClaim(waiter),
		func(_ arena.Cell, node *treeNode) bool { return node.notifications&mayBeUnacknowledged == 0 },
		func(holder claim) bool {
			x.getTree(byRange, &holder).refresh(&holder)
			return !t.GetLock(holder.lock).NeedsAcknowledgement()
		})
}

// HasRangeBlocker reports whether a holder that matches conflicts with a request for a range, as far as one search finds.
func (t *Table) HasRangeBlocker(request *Request, matches func(*Lock) bool) (isFound bool) {
	if x, hasLocks := t.findRangeIndex(t.findFile(request.Group, request.File), request.Kind); hasLocks {
		x.withWorkLimit(t.searchWork).scanConflicts(new(scan), holderClass, request.getClaim(), nil, func(holder claim) bool {
			isFound = matches(t.GetLock(holder.lock))
			return !isFound
		})
	}
	return isFound
}

// notifyRangesOfFailedTry is NotifyFailedTry for a range.
func (t *Table) notifyRangesOfFailedTry(request *Request) {
	x, _ := t.findRangeIndex(t.findFile(request.Group, request.File), request.Kind)
	x.scanConflicts(new(scan), holderClass, request.getClaim(),
		func(_ arena.Cell, node *treeNode) bool { return node.notifications&notifiesTry == 0 },
		func(holder claim) bool {
			if lock := t.GetLock(holder.lock); lock.getDueNotifications()&notifiesTry != 0 && t.listener.HasCredit(lock.Owner) {
				t.listener.HandleBlocking(lock, request.Mode, true)
			}
			return true
		})
}

// ListConflictingRanges returns at most limit locks with which a request for a range would conflict: the holders, and
// then the waiters, each from the lowest range up.
func (t *Table) ListConflictingRanges(request *Request, limit int) (cells []arena.Cell) {
	x, hasLocks := t.findRangeIndex(t.findFile(request.Group, request.File), request.Kind)
	for class := holderClass; hasLocks && class <= waiterClass && len(cells) < limit; class++ {
		var found []claim
		remainingCount := limit - len(cells)
		for modeIndex, mode := range rangeModes {
			endCount := len(found) + remainingCount
			x.withoutWorkLimit().scanConflicts(&scan{modeIndex: modeIndex}, class, request.getClaim(), nil,
				func(conflict claim) bool {
					if conflict.mode == mode {
						found = append(found, conflict)
					}
					return conflict.mode == mode && len(found) < endCount
				})
		}
		slices.SortFunc(found, func(first, second claim) int { return byRange.compare(&first, &second) })
		for _, conflict := range found[:min(len(found), remainingCount)] {
			cells = append(cells, conflict.lock)
		}
	}
	return cells
}
