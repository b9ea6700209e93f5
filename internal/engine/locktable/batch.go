package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Each change between waiters for CW and for PR costs a round trip, so a queue in the order of arrival grows without
// bound once the modes alternate faster than that. The promised order starts with a waiter's ticket, though, and tickets
// are disclosed no faster. Among the waiters whose tickets are still new, a request therefore joins the last batch of its mode.
// A batch takes no more once its last ticket is sent or it is granted, so no waiter starves. See journal/grant-batches.md.

// maxPassedCount bounds the waiters that a request passes to join a batch.
const maxPassedCount = 512

// enqueueNewWaiter queues a request or a conversion with a new ticket.
func (t *Table) enqueueNewWaiter(lockCell arena.Cell, mode resource.Mode) {
	t.enqueue(lockCell, mode, t.listener.AllocateTicket(), ticketNew)
	lock := t.GetLock(lockCell)
	q := t.getQueue(lock.file, lock.Kind)
	last := t.getWaiter(q.waiters).links.Previous
	passed := t.findBatchEnd(q, last)
	if passed == 0 {
		return
	}
	// The first passed waiter is compatible with the others, so it can take the last position and ticket.
	waiterList.Remove(t.cells, &q.waiters, last)
	waiterList.InsertBefore(t.cells, passed, last)
	waiterList.Remove(t.cells, &q.waiters, passed)
	waiterList.PushBack(t.cells, &q.waiters, passed)
	t.getWaiter(last).ticket, t.getWaiter(passed).ticket = t.getWaiter(passed).ticket, t.getWaiter(last).ticket
}

// findBatchEnd returns the waiter behind the batch that the queue's last waiter may join, or zero if that stays last.
func (t *Table) findBatchEnd(q queue, last arena.Cell) (passed arena.Cell) {
	mode := t.getWaiter(last).getMode()
	if mode != resource.CW && mode != resource.PR || q.waiterCounts[mode-resource.CW] == 1 || q.file.hasRanges() {
		return 0
	}
	for cell, count := last, 0; cell != q.waiters && count <= maxPassedCount; count++ {
		cell = t.getWaiter(cell).links.Previous
		switch waiter := t.getWaiter(cell); {
		case waiter.getState() != ticketNew, waiter.getMode() != resource.CW && waiter.getMode() != resource.PR:
			return 0
		case waiter.getMode() == mode:
			return passed
		}
		passed = cell
	}
	return 0
}
