package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// ticketWindow bounds the unacknowledged waiters that one call of sendTickets examines.
const ticketWindow = 128

// grantWaiters grants each waiter that conflicts with no holder and no earlier waiter, and reports whether it finished.
func (t *Table) grantWaiters(q queue) bool {
	if q.file.hasRanges() {
		return t.grantRanges(q)
	}
	for count := 0; ; count++ {
		cell := t.findGrantableWaiter(q)
		if cell == 0 {
			return t.grantReaders(q)
		}
		if !t.checkBudget(q, count) || !t.grantWaiter(q, cell) {
			return false
		}
		q.restartNotifications()
	}
}

// findGrantableWaiter returns the first waiter if it can be granted. If not, only two sorts of waiter can be compatible
// with both it and its blocker: one for CR, and the blocker's own conversion between PR and CW, which this returns.
func (t *Table) findGrantableWaiter(q queue) arena.Cell {
	if q.waiters == 0 {
		return 0
	}
	first := t.getWaiter(q.waiters)
	if !t.findStrongestMode(q.file, q.kind, first.Parent).ConflictsWith(first.getMode()) {
		return q.waiters
	}
	blocker := q.file.locks[q.kind]
	if t.GetLock(blocker).state != lockWaiting || t.findStrongestMode(q.file, q.kind, blocker) > resource.CR {
		return 0
	}
	// A conflict with an earlier waiter would have failed this conversion as a deadlock.
	cell := t.attachments.Find(blocker, tagWaiter, 0)
	if waiter := t.getWaiter(cell); waiter.getRequestedMode() == waiter.getMode() {
		return 0
	}
	return cell
}

// grantReaders grants the waiters for CR before the first waiter for EX, and reports whether it finished.
func (t *Table) grantReaders(q queue) bool {
	if t.findStrongestMode(q.file, q.kind, 0) == resource.EX {
		return true
	}
	for count := 0; q.waiterCursor != 0; count++ {
		switch mode := t.getWaiter(q.waiterCursor).getMode(); {
		case mode == resource.EX:
			return true
		case !t.checkBudget(q, count):
			return false
		case mode != resource.CR:
			q.waiterCursor = t.getNextWaiter(q, q.waiterCursor)
		case !t.grantWaiter(q, q.waiterCursor):
			return false
		}
	}
	return true
}

// grantWaiter reports false, and does nothing, if the waiter's node has no credit.
func (t *Table) grantWaiter(q queue, waiterCell arena.Cell) bool {
	waiter := *t.getWaiter(waiterCell)
	lock := t.GetLock(waiter.Parent)
	if !t.checkCredit(q, lock.Owner) {
		return false
	}
	t.dequeue(q, waiterCell)
	t.setMode(waiter.Parent, lock, waiter.getMode())
	if waiter.getState() != ticketAcknowledged {
		t.setUnacknowledged(q, waiter.Parent)
	}
	t.listener.HandleGrant(lock)
	return true
}

// sendTickets discloses each ticket once every earlier conflicting waiter's
// position would survive this master's death: that waiter has acknowledged its
// ticket, or its ticket precedes this one in the stream to the same node.
func (t *Table) sendTickets(q queue) {
	if q.flags&queueHasFullWindow != 0 {
		return
	}
	for count := 0; q.firstUnacknowledged != 0; count++ {
		if t.getWaiter(q.firstUnacknowledged).getState() != ticketAcknowledged {
			break
		}
		if !t.checkBudget(q, count) {
			return
		}
		q.firstUnacknowledged = t.getNextWaiter(q, q.firstUnacknowledged)
	}
	cell := q.firstUnacknowledged
	if cell == 0 || q.unacknowledgedGrantCount != 0 && !q.file.hasRanges() {
		return
	}
	firstOwner := t.GetLock(t.getWaiter(cell).Parent).Owner
	// The modes of the unacknowledged waiters so far: of all nodes, and of those other than firstOwner.
	var allModes, otherModes resource.ModeSet
	for count := 0; cell != 0 && count < ticketWindow; count++ {
		waiter := t.getWaiter(cell)
		cell = t.getNextWaiter(q, cell)
		state, mode := waiter.getState(), waiter.getMode()
		if state == ticketAcknowledged {
			continue
		}
		lock, unsafeModes := t.GetLock(waiter.Parent), otherModes
		if lock.Owner != firstOwner {
			unsafeModes = allModes
			otherModes.Add(mode)
		}
		allModes.Add(mode)
		if state == ticketSent {
			continue
		}
		if state == ticketImported || unsafeModes.ConflictsWith(mode) || !t.checkCredit(q, lock.Owner) ||
			q.unacknowledgedGrantCount != 0 && t.mayConflictWithUnacknowledged(waiter.Parent) {
			return
		}
		waiter.setState(ticketSent)
		t.listener.HandleTicket(lock, waiter.ticket.Load())
	}
	if cell != 0 {
		q.flags |= queueHasFullWindow
	}
}
