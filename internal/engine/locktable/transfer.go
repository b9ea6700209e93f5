package locktable

import (
	"cmp"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file copies, builds and frees groups that are not in service. Their queues are suspended: the caller
// keeps each queue that these methods return, and passes it to ResumeQueue when it puts the group into service.

// DescribeLock returns the state of a lock, without its file and value block.
func (t *Table) DescribeLock(cell arena.Cell) peer.Entry {
	lock := t.GetLock(cell)
	entry := peer.Entry{
		Owner: lock.Owner, LockID: lock.ID, Options: lock.Options, Kind: lock.Kind, Mode: lock.Mode,
		RequestedMode: resource.NoMode, IsUnacknowledged: lock.state == lockUnacknowledged,
	}
	if lock.state == lockWaiting {
		waiter := t.findWaiter(cell)
		entry.RequestedMode, entry.Ticket = waiter.getRequestedMode(), waiter.ticket.Load()
		entry.IsUnacknowledged = waiter.getState() != ticketAcknowledged
	}
	if t.getFile(lock.file).hasRanges() {
		entry.Range = t.loadRange(cell)
	}
	return entry
}

// ListLocks returns at most limit locks of a resource: its first waiters, and the others from the strongest down.
func (t *Table) ListLocks(address Address, limit int) (cells []arena.Cell) {
	first := t.GetFirstLock(address)
	if first == 0 {
		return nil
	}
	// The waiters hold NL, so they are counted as steps here, and listed below.
	for cell, count := first, 0; cell != 0 && count < limit; cell, count = t.GetNextLock(cell), count+1 {
		if t.GetLock(cell).state != lockWaiting {
			cells = append(cells, cell)
		}
	}
	if fileCell := t.GetLock(first).file; t.getFile(fileCell).has(hasQueue, address.Kind) {
		q := t.getQueue(fileCell, address.Kind)
		for cell := q.waiters; cell != 0 && len(cells) < limit; cell = t.getNextWaiter(q, cell) {
			cells = append(cells, t.getWaiter(cell).Parent)
		}
	}
	return cells
}

func (q queue) suspend() arena.Cell {
	q.flags, q.blockedOn = queueHasPendingGrants|queueRepeatsGrants, 0
	q.restartRangePass()
	return q.cell
}

// Export sets entry to the cursor's next lock and reports whether there is one. Waiters come in queue order, and the
// first entry of a resource carries its value block. The copy is left as Import would build it, in case it is served.
func (t *Table) Export(cursor *GroupCursor, entry *peer.Entry) (suspended arena.Cell, isFound bool) {
	var value *resource.Value
	if cursor.lock == 0 && cursor.waiter == 0 {
		if !t.advanceResource(cursor) {
			return 0, false
		}
		value = t.GetValue(t.GetLock(cursor.lock))
		if t.getFile(cursor.file).has(hasQueue, cursor.kind) {
			q := t.getQueue(cursor.file, cursor.kind)
			suspended, cursor.waiter = q.suspend(), q.waiters
		}
	}
	// The holders' list has every waiter too, and each of those stands for the next one in queue order.
	cell := cursor.lock
	cursor.lock = t.GetNextLock(cell)
	if t.GetLock(cell).state == lockWaiting {
		waiter := t.getWaiter(cursor.waiter)
		cursor.waiter = t.getNextWaiter(t.getQueue(cursor.file, cursor.kind), cursor.waiter)
		cell = waiter.Parent
		if waiter.getState() != ticketAcknowledged {
			waiter.setState(ticketImported)
		}
	}
	t.clearNotifications(cell, t.GetLock(cell))
	*entry = t.DescribeLock(cell)
	entry.File, entry.Value = t.describeFile(t.getFile(cursor.file)), value
	return suspended, true
}

// advanceResource moves the cursor to the first lock of the next resource, and reports whether there is one.
func (t *Table) advanceResource(cursor *GroupCursor) bool {
	for cursor.lock == 0 {
		cursor.kind++
		if cursor.file == 0 || cursor.kind == resource.KindCount {
			cursor.file, cursor.kind = t.takeNextFile(cursor), 0
		}
		if cursor.file == 0 {
			return false
		}
		cursor.lock = t.getFile(cursor.file).locks[cursor.kind]
	}
	return true
}

// importWork is the cost, in record accesses, of the cache misses of indexing one lock without a prefetch.
const importWork = 12

// Import adds a lock to group, and returns it with the queue that it has created, if any.
// A waiter goes to the end of its queue.
func (t *Table) Import(group arena.Cell, entry *peer.Entry) (cell, suspended arena.Cell) {
	t.cells.AddWork(importWork)
	fileCell := t.findOrCreateFile(group, entry.File)
	cell = t.createLock(fileCell, entry.Kind, Holder{entry.Owner, entry.LockID, entry.Options, entry.Range}, entry.Mode)
	needsQueue := entry.IsWaiting() || entry.IsUnacknowledged
	if needsQueue && !t.getFile(fileCell).has(hasQueue, entry.Kind) {
		suspended = t.findOrCreateQueue(fileCell, entry.Kind).suspend()
	}
	switch {
	case entry.IsWaiting() && entry.IsUnacknowledged:
		t.enqueue(cell, entry.RequestedMode, entry.Ticket, ticketImported)
	case entry.IsWaiting():
		t.enqueue(cell, entry.RequestedMode, entry.Ticket, ticketAcknowledged)
	case entry.IsUnacknowledged:
		t.setUnacknowledged(t.getQueue(fileCell, entry.Kind), cell)
	}
	if entry.Value != nil {
		t.storeValue(fileCell, entry.Kind, entry.Value)
	}
	if needsQueue || entry.Value != nil || entry.Mode.CanWriteValue() {
		t.updateValueReservation(fileCell, entry.Kind)
	}
	return cell, suspended
}

// MoveWaiterToEnd makes an imported waiter the last of its queue. Calling it in ticket order sorts the queues.
// It does nothing if the waiter has been withdrawn since, so that lockCell may have been freed or reused.
func (t *Table) MoveWaiterToEnd(group arena.Cell, ticket uint64, lockCell arena.Cell) {
	cell := t.attachments.Find(lockCell, tagWaiter, 0)
	if cell == 0 || t.getWaiter(cell).ticket.Load() != ticket || t.GetGroup(t.GetLock(lockCell)) != group {
		return
	}
	lock := t.GetLock(lockCell)
	q := t.getQueue(lock.file, lock.Kind)
	waiterList.Remove(t.cells, &q.waiters, cell)
	waiterList.PushBack(t.cells, &q.waiters, cell)
	q.firstUnacknowledged, q.waiterCursor = q.waiters, q.waiters
}

// Discard frees the cursor's next lock without granting anything, and reports whether there was one.
func (t *Table) Discard(cursor *GroupCursor) bool {
	if cursor.file == 0 {
		cursor.file = t.takeNextFile(cursor)
	}
	if cursor.file == 0 {
		return false
	}
	t.deleteLock(cmp.Or(t.getFile(cursor.file).locks[:]...))
	if !t.cells.HasTag(cursor.file, tagFile) {
		cursor.file = 0
	}
	return true
}
