package locktable

import (
	"maps"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
)

// Each waiter for a range depends on one lock that keeps it from being granted, and is examined again only when that
// lock changes or its own owner gains a range. A change moves all dependents to the woken list in constant time. From
// there they are sorted into the pending tree, so that they are examined in queue order.

// workPerOwnWaiter is the cost, in record accesses, that is allowed for finding and waking one waiter of an owner.
const workPerOwnWaiter = 64

// restartRangePass has every waiter for a range examined again. A pass over all of them ends first, so that it ends.
func (q queue) restartRangePass() {
	if q.file.hasRanges() && q.waiters != 0 {
		q.flags |= queueRepeatsPass
	}
}

// wakeDependents wakes the waiters that depend on the rangeRecord in cell.
func (x rangeIndex) wakeDependents(cell arena.Cell) {
	dependents, woken := &x.getRangeRecord(cell).dependents, &x.getRecord().woken
	if dependents.Next == cell {
		return
	}
	dependentList.GetLinks(x.cells, woken.Previous).Next = dependents.Next
	dependentList.GetLinks(x.cells, dependents.Next).Previous = woken.Previous
	dependentList.GetLinks(x.cells, dependents.Previous).Next = x.cell
	woken.Previous, *dependents = dependents.Previous, arena.Links{Next: cell, Previous: cell}
}

// wakeOwnWaiters wakes the waiters of a new holder's owner that may now pass other waiters. It finds them among the
// waiters that the holder blocks, or else among the owner's, and wakes the whole queue only if both are many.
// The holder is not yet in its owner's tree.
func (x rangeIndex) wakeOwnWaiters(holder claim) {
	if !x.hasOtherWaiter(holder) || x.isCoveredByOwner(holder) {
		return
	}
	search := passSearch{request: claim{ticket: lastTicket}, blocker: holder, hasVisitedHolders: true}
	if x.withWorkLimit(x.searchWork / 2).advancePassSearch(&search) {
		for _, cell := range slices.Sorted(maps.Keys(search.passed)) { // a replay needs the same order
			if waiter := x.loadClaim(x.getNode(cell).record); waiter.owner == holder.owner {
				x.attachWaiter(waiter, x.cell)
			}
		}
		return
	}
	count := 0
	if !x.visitOwnWaiters(holder.owner, func(waiter claim) bool {
		x.attachWaiter(waiter, x.cell)
		count++
		return count < x.searchWork/workPerOwnWaiter
	}) {
		x.getOwnQueue().restartRangePass()
	}
}

// detachWaiter takes a waiter off its list or out of the pending tree.
func (x rangeIndex) detachWaiter(waiter claim) *rangeWaitRecord {
	cell := x.getRangeRecord(waiter.record).wait
	wait := x.getRangeWait(cell)
	if wait.isPending {
		x.getTree(byTicket, &waiter).remove(&waiter)
	} else if wait.links.Next != 0 {
		dependentList.Remove(x.cells, new(arena.Cell), cell)
	}
	wait.isPending, wait.links = false, arena.Links{}
	return wait
}

// attachWaiter moves a waiter to the list whose sentinel is in cell.
func (x rangeIndex) attachWaiter(waiter claim, sentinel arena.Cell) {
	x.detachWaiter(waiter)
	dependentList.InsertBefore(x.cells, sentinel, x.getRangeRecord(waiter.record).wait)
}

func (x rangeIndex) makePending(waiter claim) *rangeWaitRecord {
	wait := x.detachWaiter(waiter)
	wait.isPending = true
	x.getTree(byTicket, &waiter).insert(wait.pendingNode, &waiter)
	return wait
}

// findNextPending returns the first pending waiter from passTicket on, if there is one.
func (x rangeIndex) findNextPending() (next claim) {
	x.traverse(x.pending, claim{}, &scan{after: claim{ticket: x.passTicket.Load()}}, &traversal{
		order: byTicket,
		visit: func(waiter claim) bool { next = waiter; return false },
	})
	return next
}

// grantRanges examines the waiters from the queue's cursor on and those that were woken. It reports whether it finished.
func (t *Table) grantRanges(q queue) bool {
	x, _ := t.findRangeIndex(q.Parent, q.kind)
	woken := &x.getRecord().woken
	for count := 0; ; count++ {
		if q.waiterCursor == 0 && woken.Next == x.cell && x.pending == 0 && q.flags&queueRepeatsPass == 0 {
			x.endPass()
			return true
		}
		switch {
		case !t.checkBudget(q, count+int(q.flags&queueIsScheduled)): // A scheduled queue makes progress without this call.
			return false
		case q.flags&queueRepeatsPass != 0 && !x.isFullPass:
			q.waiterCursor, q.flags, x.isFullPass = q.waiters, q.flags&^queueRepeatsPass, true
			x.updateSearches(func(searches *pausedSearches) { searches.decisions[waiterDecision] = nil })
		case q.waiterCursor != 0:
			x.makePending(t.findClaim(t.getWaiter(q.waiterCursor).Parent)).prefersLatest = true
			q.waiterCursor = t.getNextWaiter(q, q.waiterCursor)
		case woken.Next != x.cell:
			x.makePending(t.loadClaim(t.getRangeWait(woken.Next).record))
		case !x.withWorkLimit(t.searchWork).advancePass(q):
			return false
		}
	}
}

// advancePass continues with the next pending waiter. It reports false if that must wait for credit.
func (x rangeIndex) advancePass(q queue) bool {
	waiter := x.findNextPending()
	if !waiter.exists() {
		x.endPass()
		return true
	}
	x.passTicket.Store(waiter.ticket)
	return x.examineWaiter(q, waiter)
}

func (x rangeIndex) endPass() {
	x.passTicket.Store(0)
	x.isFullPass = false
}

// examineWaiter grants a pending waiter, or notifies the holders that block it and makes it depend on a lock, or
// pauses at the work limit. It reports false if it must wait for credit.
func (x rangeIndex) examineWaiter(q queue, waiter claim) bool {
	current := x.resumeDecision(waiterDecision, waiter)
	holder, wait := x.findHolder(waiter), x.getRangeWait(x.getRangeRecord(waiter.record).wait)
	if holder.exists() {
		if isDone, hasCredit := x.notifyHoldersOfWaiter(q, &current.holders, waiter); !isDone {
			if hasCredit {
				x.pauseDecision(waiterDecision, current)
			}
			return hasCredit
		}
	}
	// An earlier waiter is the better lock to depend on, since a release then wakes only the head of a queue.
	blocker, isDecided := x.findAwaitedWaiter(&current, wait.prefersLatest)
	switch {
	case blocker.exists():
		if wait.isBehindHolder {
			x.wakeDependents(waiter.record)
		}
		x.attachWaiter(waiter, blocker.record)
	case holder.exists():
		x.attachWaiter(waiter, x.findSubstitute(waiter, holder).record)
	case !isDecided:
		x.pauseDecision(waiterDecision, current)
		return true
	case !x.grantWaiter(q, x.attachments.Find(waiter.lock, tagWaiter, 0)):
		return false
	default:
		x.notifyRangeHolder(q, waiter.lock)
		return true
	}
	wait.isBehindHolder, wait.prefersLatest = !blocker.exists(), false
	x.passTicket.Store(waiter.ticket + 1)
	return true
}

// findSubstitute returns the lock to depend on for a waiter that holder blocks and that may pass the earlier waiters.
// That is holder, or an earlier waiter for the same range and mode of which every blocking holder blocks this one too.
func (x rangeIndex) findSubstitute(waiter, holder claim) claim {
	var found claim
	root := *x.getTree(byRange, &waiter).root
	x.withWorkLimit(x.searchWork).traverse(root, claim{}, &scan{after: waiter}, &traversal{
		order: byRange,
		visit: func(earlier claim) bool {
			if earlier.start != waiter.start || earlier.last != waiter.last {
				return false
			}
			if x.getRangeWait(x.getRangeRecord(earlier.record).wait).isBehindHolder {
				found = earlier
			}
			return !found.exists()
		},
	})
	if !found.exists() || x.ownerHolds(waiter.owner, found.conflictsWith) {
		return holder
	}
	return found
}

// notifyHoldersOfWaiter notifies the holders from position on that block waiter.
func (x rangeIndex) notifyHoldersOfWaiter(q queue, position *scan, waiter claim) (isDone, hasCredit bool) {
	hasCredit = true
	isDone = x.scanConflicts(position, holderClass, waiter,
		func(_ arena.Cell, node *treeNode) bool {
			return node.notifications&getNotificationBit(waiter.mode) == 0
		},
		func(holder claim) bool {
			hasCredit = x.notifyIndexedHolder(q, holder, waiter)
			return hasCredit
		})
	return isDone, hasCredit
}

func (x rangeIndex) notifyIndexedHolder(q queue, holder, waiter claim) (hasCredit bool) {
	lock := x.GetLock(holder.lock)
	previousModes := lock.notifiedModes
	hasCredit = x.notifyOnce(q, lock, waiter.mode)
	if lock.notifiedModes != previousModes {
		x.getTree(byRange, &holder).refresh(&holder)
	}
	return hasCredit
}

// notifyRangeHolder tells a lock that has just been granted or downgraded of the modes of the waiters that it blocks.
func (t *Table) notifyRangeHolder(q queue, lockCell arena.Cell) {
	x, holder := t.getRangeIndex(t.GetLock(lockCell)).withoutWorkLimit(), t.findClaim(lockCell)
	query := holder
	query.ticket = lastTicket
	for modeIndex, mode := range rangeModes {
		var waiter claim
		if holder.mode.ConflictsWith(mode) {
			x.findConflictBelow(x.byRange[waiterClass][modeIndex], &query, false, &waiter)
		}
		if waiter.exists() && !x.notifyIndexedHolder(q, holder, waiter) {
			q.restartRangePass()
		}
	}
}
