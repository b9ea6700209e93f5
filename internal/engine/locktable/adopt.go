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
// to the request's mode.
func (t *Table) ChangeOwner(cell arena.Cell, request *Request, keepsState bool) {
	lock := t.GetLock(cell)
	t.setHolder(cell, lock, request.Holder)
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

func (t *Table) setHolder(cell arena.Cell, lock *Lock, holder Holder) {
	t.locks.Remove(hashLock(lock.Owner, lock.ID), cell)
	lock.Owner, lock.ID, lock.Options, lock.notifiedModes = holder.Owner, holder.ID, holder.Options, 0
	t.locks.Insert(hashLock(lock.Owner, lock.ID), cell)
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

// EnqueueWithTicket queues request last, with the given ticket. It converts lockCell unless that is zero, and
// returns the lock. If a waiter has that ticket or a later one, it changes nothing and returns lockCell.
func (t *Table) EnqueueWithTicket(lockCell arena.Cell, request *Request, ticket uint64) arena.Cell {
	fileCell := t.findOrCreateFile(request.Group, request.File)
	if t.getFile(fileCell).has(hasQueue, request.Kind) {
		if first := t.getQueue(fileCell, request.Kind).waiters; first != 0 && t.getWaiter(t.getWaiter(first).links.Previous).ticket.Load() >= ticket {
			return lockCell
		}
	}
	if lockCell == 0 {
		lockCell = t.createLock(fileCell, request.Kind, request.Holder, resource.NL)
	}
	t.enqueue(lockCell, request.Mode, ticket, ticketImported)
	return lockCell
}

// EnqueueBesideTicket queues request just behind a waiter with the same mode and ticket, and returns its lock, or zero
// if there is no such waiter. Without isDecided it has changed nothing, and a repeated call continues the search.
func (t *Table) EnqueueBesideTicket(request *Request, ticket uint64) (cell arena.Cell, isDecided bool) {
	fileCell := t.findFile(request.Group, request.File)
	if fileCell == 0 || !t.getFile(fileCell).has(hasQueue, request.Kind) {
		return 0, true
	}
	q := t.getQueue(fileCell, request.Kind)
	twin, isDecided := t.findTicket(q, ticket)
	if twin == 0 || t.getWaiter(twin).getMode() != request.Mode {
		return 0, isDecided
	}
	next, cell := t.getNextWaiter(q, twin), t.createLock(fileCell, request.Kind, request.Holder, resource.NL)
	if t.enqueue(cell, request.Mode, ticket, ticketImported); next != 0 {
		added := t.attachments.Find(cell, tagWaiter, 0)
		waiterList.Remove(t.cells, &q.waiters, added)
		waiterList.InsertBefore(t.cells, next, added)
	}
	q.restartTickets()
	return cell, true
}

const (
	// maxTicketSearchLength bounds the waiters that one call of findTicket visits.
	maxTicketSearchLength = 16 << 10
	// A search that visits minSavedSearchLength waiters saves its position for the next one.
	minSavedSearchLength = 256
)

// findTicket returns a waiter of a sorted queue that has ticket, or zero. It starts where the last long search in the
// queue ended, so that searches in the order of their tickets take linear time together.
func (t *Table) findTicket(q queue, ticket uint64) (found arena.Cell, isDecided bool) {
	cell := t.ticketCursors[q.cell]
	if !t.isWaiterOf(q, cell) {
		cell = q.waiters
	}
	isForward := cell != 0 && t.getWaiter(cell).ticket.Load() < ticket
	for count := 1; cell != 0; count++ {
		waiter := t.getWaiter(cell)
		if count%minSavedSearchLength == 0 {
			t.ticketCursors[q.cell] = cell
		}
		switch current := waiter.ticket.Load(); {
		case current == ticket:
			return cell, true
		case current < ticket != isForward, !isForward && cell == q.waiters:
			return 0, true
		case count == maxTicketSearchLength:
			return 0, false
		case isForward:
			cell = t.getNextWaiter(q, cell)
		default:
			cell = waiter.links.Previous
		}
	}
	return 0, true
}

// isWaiterOf reports whether cell, which may be zero or have been freed or reused, is a waiter of q.
func (t *Table) isWaiterOf(q queue, cell arena.Cell) bool {
	if cell == 0 || !t.cells.HasTag(cell, tagWaiter) {
		return false
	}
	lock := t.GetLock(t.getWaiter(cell).Parent)
	return lock.file == q.Parent && lock.Kind == q.kind
}

// DropTicketCursors frees the positions that the searches of EnqueueBesideTicket have saved.
func (t *Table) DropTicketCursors() { t.ticketCursors = make(map[arena.Cell]arena.Cell) }
