package locktable

import (
	"cmp"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

func (t *Table) loadQueue(cell arena.Cell) queue {
	record := arena.Get[queueRecord](t.cells, cell, tagQueue)
	detail := arena.Get[queueDetail](t.cells, record.detail, tagQueueDetail)
	return queue{record, detail, cell, t.getFile(record.Parent), resource.Kind(record.Key)}
}

// getQueue returns the queue of a resource that has one.
func (t *Table) getQueue(fileCell arena.Cell, kind resource.Kind) queue {
	return t.loadQueue(t.attachments.Find(fileCell, tagQueue, uint8(kind)))
}

func (t *Table) findOrCreateQueue(fileCell arena.Cell, kind resource.Kind) queue {
	file := t.getFile(fileCell)
	if file.has(hasQueue, kind) {
		return t.getQueue(fileCell, kind)
	}
	file.flags |= hasQueue << kind
	cell := t.attachments.Attach(fileCell, tagQueue, uint8(kind))
	arena.Get[queueRecord](t.cells, cell, tagQueue).detail = t.cells.Allocate(tagQueueDetail)
	return t.loadQueue(cell)
}

func (t *Table) deleteQueue(fileCell arena.Cell, kind resource.Kind) {
	if file := t.getFile(fileCell); file.has(hasQueue, kind) {
		q := t.getQueue(fileCell, kind)
		file.flags &^= hasQueue << kind
		t.cells.Free(q.detail)
		t.attachments.Detach(q.cell)
	}
}

// getWaiterModes returns a set that conflicts with exactly the modes with which a waiter does.
func (q queue) getWaiterModes() (modes resource.ModeSet) {
	if q.waiters != 0 {
		modes.Add(resource.CR) // every waiter conflicts with EX
	}
	for index, count := range q.waiterCounts {
		if count != 0 {
			modes.Add(resource.CW + resource.Mode(index))
		}
	}
	return modes
}

func (t *Table) findWaiter(lockCell arena.Cell) *waiterRecord {
	return t.getWaiter(t.attachments.Find(lockCell, tagWaiter, 0))
}

func (t *Table) getNextWaiter(q queue, cell arena.Cell) arena.Cell {
	return waiterList.GetNext(t.cells, q.waiters, cell)
}

func (t *Table) enqueue(lockCell arena.Cell, requestedMode resource.Mode, ticket uint64, state ticketState) {
	lock := t.GetLock(lockCell)
	lock.state = lockWaiting
	q, mode := t.findOrCreateQueue(lock.file, lock.Kind), lock.Mode.Join(requestedMode)
	cell := t.attachments.Attach(lockCell, tagWaiter, 0)
	waiter := t.getWaiter(cell)
	waiter.Data = [2]uint8{uint8(mode | requestedMode<<4), uint8(state)}
	waiter.ticket.Store(ticket)
	waiterList.PushBack(t.cells, &q.waiters, cell)
	q.firstUnacknowledged = cmp.Or(q.firstUnacknowledged, cell)
	q.waiterCursor = cmp.Or(q.waiterCursor, cell)
	if mode >= resource.CW {
		q.waiterCounts[mode-resource.CW]++
	}
	t.reindexRange(q.file, lockCell)
}

func (t *Table) dequeue(q queue, cell arena.Cell) {
	waiter, next := t.getWaiter(cell), t.getNextWaiter(q, cell)
	mode := waiter.getMode()
	t.GetLock(waiter.Parent).state = lockGranted
	q.flags &^= queueHasFullWindow
	if mode >= resource.CW {
		q.waiterCounts[mode-resource.CW]--
	}
	if q.waiters == cell && (next == 0 || t.getWaiter(next).getMode() != mode) {
		q.restartNotifications()
	}
	if q.firstUnacknowledged == cell {
		q.firstUnacknowledged = next
	}
	if q.waiterCursor == cell {
		q.waiterCursor = next
	}
	waiterList.Remove(t.cells, &q.waiters, cell)
	t.reindexRange(q.file, waiter.Parent)
	t.attachments.Detach(cell)
}

// leaveQueue ends the lock's part in the queue, as a waiter or as an unacknowledged grant.
func (t *Table) leaveQueue(cell arena.Cell, lock *Lock) {
	if lock.state == lockWaiting {
		t.dequeue(t.getQueue(lock.file, lock.Kind), t.attachments.Find(cell, tagWaiter, 0))
	}
	t.clearUnacknowledged(lock)
}

func (t *Table) setUnacknowledged(q queue, cell arena.Cell) {
	lock := t.GetLock(cell)
	lock.state = lockUnacknowledged
	if q.unacknowledgedGrantCount++; q.file.hasRanges() {
		holder := t.findClaim(cell)
		t.getRangeIndex(lock).getTree(byRange, &holder).refresh(&holder)
	}
}

func (t *Table) clearUnacknowledged(lock *Lock) {
	if lock.state == lockUnacknowledged {
		lock.state = lockGranted
		t.getQueue(lock.file, lock.Kind).unacknowledgedGrantCount--
	}
}

// FindQueueGroup returns the group of a queue that was passed to Listener.DeferQueue, or zero if the queue is gone.
func (t *Table) FindQueueGroup(cell arena.Cell) arena.Cell {
	if !t.cells.HasTag(cell, tagQueue) {
		return 0
	}
	return t.loadQueue(cell).file.group
}

// ResumeQueue continues the work of a queue whose group is in service.
func (t *Table) ResumeQueue(cell arena.Cell) {
	q := t.loadQueue(cell)
	q.flags &^= queueIsScheduled
	q.blockedOn = 0
	t.processQueue(q)
}

// processQueue grants what can be granted on a resource and sends what is then due.
func (t *Table) processQueue(q queue) {
	q.flags |= queueHasPendingGrants
	if t.listener.IsSuspended(q.file.group) {
		return
	}
	if !t.repeatGrants(q) || !t.grantWaiters(q) {
		if q.file.hasRanges() {
			t.sendTickets(q) // traffic on other ranges may keep the passes going
		}
		return
	}
	q.flags &^= queueHasPendingGrants
	if q.waiters != 0 {
		t.sendTickets(q)
		t.notifyHolders(q)
	} else if q.unacknowledgedGrantCount == 0 {
		t.deleteQueue(q.Parent, q.kind)
	}
}

// checkBudget reports whether a loop that has made stepCount steps may make another, and else defers the queue.
func (t *Table) checkBudget(q queue, stepCount int) bool {
	if stepCount == 0 || t.cells.HasWorkBudget() {
		return true
	}
	if q.flags&queueIsScheduled == 0 {
		q.flags |= queueIsScheduled
		t.listener.DeferQueue(q.cell, 0)
	}
	return false
}

// checkCredit reports whether owner may be sent a message, and else defers the queue.
func (t *Table) checkCredit(q queue, owner view.MemberID) bool {
	if t.listener.HasCredit(owner) {
		return true
	}
	if q.blockedOn != owner {
		q.blockedOn = owner
		t.listener.DeferQueue(q.cell, owner)
	}
	return false
}
