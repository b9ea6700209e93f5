package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// This file passes the locks of a node that has exited to its successor. As after Acquire, the caller must call Announce.

// IsOnResource reports whether a lock has the resource and the bytes of request.
func (t *Table) IsOnResource(cell arena.Cell, request *Request) bool {
	if lock := t.GetLock(cell); lock.Kind != request.Kind || lock.file != t.findFile(request.Group, request.File) {
		return false
	}
	if request.Range == nil {
		return true
	}
	stored := t.loadRange(cell)
	return stored.Start == request.Range.Start && stored.Last == request.Range.Last
}

// ChangeOwner gives a lock to the holder of request. Without keepsState it also withdraws its conversion and weakens it
// to the request's mode. A writer's value block is invalidated, since a change of it may have been lost.
func (t *Table) ChangeOwner(cell arena.Cell, request *Request, keepsState bool) {
	lock := t.GetLock(cell)
	t.SetValue(lock, nil)
	t.locks.Remove(hashLock(lock.Owner, lock.ID), cell)
	lock.Owner, lock.ID, lock.Options, lock.notifiedModes = request.Owner, request.ID, request.Options, 0
	t.locks.Insert(hashLock(lock.Owner, lock.ID), cell)
	if request.Range != nil {
		t.deleteRange(cell, lock)
		t.createRange(cell, lock, request.Range)
	}
	if t.clearUnacknowledged(lock); !keepsState {
		t.leaveQueue(cell, lock)
		t.setMode(cell, lock, request.Mode)
	}
	if !t.getFile(lock.file).has(hasQueue, lock.Kind) {
		return
	}
	if lock.IsWaiting() {
		if t.findWaiter(cell).setState(ticketImported); request.Range != nil {
			t.getRangeIndex(lock).makePending(t.findClaim(cell))
		}
	}
	t.getQueue(lock.file, lock.Kind).restartTickets()
}

// RepeatNotifications takes a lock whose requester has ignored the notifications so far.
func (t *Table) RepeatNotifications(cell arena.Cell) { t.clearNotifications(cell, t.GetLock(cell)) }

func (q queue) restartTickets() {
	q.firstUnacknowledged = q.waiters
	q.flags &^= queueHasFullWindow
}

// ImportWaiter is Import for a waiter, which converts lockCell unless that is zero. The copy must have suspended queues.
func (t *Table) ImportWaiter(lockCell arena.Cell, request *Request, ticket uint64) (cell, suspended arena.Cell) {
	if cell = lockCell; cell == 0 {
		cell = t.createLock(t.findOrCreateFile(request.Group, request.File), request.Kind, request.Holder, resource.NL)
	}
	lock := t.GetLock(cell)
	if !t.getFile(lock.file).has(hasQueue, lock.Kind) {
		suspended = t.findOrCreateQueue(lock.file, lock.Kind).suspend()
	}
	t.enqueue(cell, request.Mode, ticket, ticketImported)
	return cell, suspended
}

// EnqueueWithTicket queues request last, with the given ticket. It returns zero if a waiter has that or a later one.
func (t *Table) EnqueueWithTicket(request *Request, ticket uint64) arena.Cell {
	fileCell := t.findOrCreateFile(request.Group, request.File)
	if t.getFile(fileCell).has(hasQueue, request.Kind) {
		if first := t.getQueue(fileCell, request.Kind).waiters; first != 0 && t.getWaiter(t.getWaiter(first).links.Previous).ticket.Load() >= ticket {
			return 0
		}
	}
	cell := t.createLock(fileCell, request.Kind, request.Holder, resource.NL)
	t.enqueue(cell, request.Mode, ticket, ticketImported)
	return cell
}

// EnqueueBesideTicket queues request just behind a waiter with the same mode and ticket.
// It returns zero if the first limit waiters include none.
func (t *Table) EnqueueBesideTicket(request *Request, ticket uint64, limit int) arena.Cell {
	fileCell := t.findFile(request.Group, request.File)
	if fileCell == 0 || !t.getFile(fileCell).has(hasQueue, request.Kind) {
		return 0
	}
	q := t.getQueue(fileCell, request.Kind)
	twin := q.waiters
	for ; twin != 0 && limit > 0 && t.getWaiter(twin).ticket.Load() < ticket; limit-- {
		twin = t.getNextWaiter(q, twin)
	}
	if twin == 0 || t.getWaiter(twin).ticket.Load() != ticket || t.getWaiter(twin).getMode() != request.Mode {
		return 0
	}
	next, cell := t.getNextWaiter(q, twin), t.createLock(fileCell, request.Kind, request.Holder, resource.NL)
	if t.enqueue(cell, request.Mode, ticket, ticketImported); next != 0 {
		added := t.attachments.Find(cell, tagWaiter, 0)
		waiterList.Remove(t.cells, &q.waiters, added)
		waiterList.InsertBefore(t.cells, next, added)
	}
	q.restartTickets()
	return cell
}
