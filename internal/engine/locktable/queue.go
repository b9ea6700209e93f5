package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// ticketWindow bounds the waiters that one call of sendTickets examines.
const ticketWindow = 128

func (t *Table) findQueue(fileCell arena.Cell, kind resource.Kind) *queueRecord {
	if t.getFile(fileCell).queueKinds&(1<<kind) == 0 {
		return nil
	}
	return arena.Get[queueRecord](t.cells, t.attachments.Find(fileCell, tagQueue, uint8(kind)), tagQueue)
}

func (t *Table) findOrCreateQueue(fileCell arena.Cell, kind resource.Kind) *queueRecord {
	if queue := t.findQueue(fileCell, kind); queue != nil {
		return queue
	}
	t.getFile(fileCell).queueKinds |= 1 << kind
	return arena.Get[queueRecord](t.cells, t.attachments.Attach(fileCell, tagQueue, uint8(kind)), tagQueue)
}

func (t *Table) deleteQueue(fileCell arena.Cell, kind resource.Kind) {
	if file := t.getFile(fileCell); file.queueKinds&(1<<kind) != 0 {
		file.queueKinds &^= 1 << kind
		t.attachments.Detach(t.attachments.Find(fileCell, tagQueue, uint8(kind)))
	}
}

func (t *Table) findWaiter(lockCell arena.Cell) *waiterRecord {
	return t.getWaiter(t.attachments.Find(lockCell, tagWaiter, 0))
}

func (t *Table) enqueue(lockCell arena.Cell, mode resource.Mode, ticket uint64, state ticketState) {
	lock := t.GetLock(lockCell)
	lock.state = lockWaiting
	queue := t.findOrCreateQueue(lock.file, lock.Kind)
	cell := t.attachments.Attach(lockCell, tagWaiter, 0)
	waiter := t.getWaiter(cell)
	waiter.Data = [2]uint8{uint8(mode), uint8(state)}
	waiter.ticket.Store(ticket)
	waiterList.PushBack(t.cells, &queue.waiters, cell)
	if queue.firstUnacknowledged == 0 {
		queue.firstUnacknowledged = cell
	}
	switch mode {
	case resource.EX:
		queue.exclusiveCount++
	case resource.CR:
		queue.Data[queueMayUnblockReaders] = 1
	default:
	}
}

func (t *Table) dequeue(queue *queueRecord, cell arena.Cell) {
	waiter := t.getWaiter(cell)
	t.GetLock(waiter.Parent).state = lockGranted
	if waiter.getMode() == resource.EX {
		queue.exclusiveCount--
		queue.Data[queueMayUnblockReaders] = 1
	}
	if queue.waiters == cell {
		queue.Data[queueIsNotified] = 0
	}
	if queue.firstUnacknowledged == cell {
		queue.firstUnacknowledged = waiterList.GetNext(t.cells, queue.waiters, cell)
	}
	waiterList.Remove(t.cells, &queue.waiters, cell)
	t.attachments.Detach(cell)
}

// leaveQueue ends the lock's part in the queue, as a waiter or as an unacknowledged grant.
func (t *Table) leaveQueue(lockCell arena.Cell) {
	lock := t.GetLock(lockCell)
	if lock.state == lockWaiting {
		t.dequeue(t.findQueue(lock.file, lock.Kind), t.attachments.Find(lockCell, tagWaiter, 0))
	}
	t.clearUnacknowledged(lock)
}

func (t *Table) clearUnacknowledged(lock *Lock) {
	if lock.state == lockUnacknowledged {
		lock.state = lockGranted
		t.findQueue(lock.file, lock.Kind).unacknowledgedGrantCount--
	}
}

// sendTickets discloses each ticket once every earlier conflicting waiter's
// position would survive this master's death: that waiter has acknowledged its
// ticket, or its ticket precedes this one in the stream to the same node.
func (t *Table) sendTickets(queue *queueRecord) {
	for queue.firstUnacknowledged != 0 && t.getWaiter(queue.firstUnacknowledged).getState() == ticketAcknowledged {
		queue.firstUnacknowledged = waiterList.GetNext(t.cells, queue.waiters, queue.firstUnacknowledged)
	}
	cell := queue.firstUnacknowledged
	if cell == 0 || queue.unacknowledgedGrantCount != 0 {
		return
	}
	firstOwner := t.GetLock(t.getWaiter(cell).Parent).Owner
	// The modes of the unacknowledged waiters so far: of firstOwner, and of other nodes.
	var firstOwnerModes, otherModes resource.ModeSet
	for count := 0; cell != 0 && count < ticketWindow; count++ {
		waiter := t.getWaiter(cell)
		cell = waiterList.GetNext(t.cells, queue.waiters, cell)
		state, mode := waiter.getState(), waiter.getMode()
		if state == ticketAcknowledged {
			continue
		}
		isFirstOwner := t.GetLock(waiter.Parent).Owner == firstOwner
		if state != ticketSent {
			if state == ticketImported || otherModes.ConflictsWith(mode) || !isFirstOwner && firstOwnerModes.ConflictsWith(mode) {
				return
			}
			waiter.setState(ticketSent)
			t.listener.HandleTicket(waiter.Parent, waiter.ticket.Load())
		}
		if isFirstOwner {
			firstOwnerModes.Add(mode)
		} else {
			otherModes.Add(mode)
		}
	}
}
