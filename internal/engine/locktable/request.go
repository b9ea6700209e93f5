package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// Holder identifies a lock by its node and by that node's ID for it.
type Holder struct {
	Owner   view.MemberID
	ID      uint32
	Options peer.LockOptions
	// Range is nil unless the lock's file holds range locks.
	Range *resource.Range
}

// Request asks for a new lock, or for the conversion of an existing one.
type Request struct {
	Address
	Holder
	Mode resource.Mode
	// IsTry and IgnoresWaiters are those of peer.Acquisition.
	IsTry, IgnoresWaiters bool
	// MayCreate and MayConvert say whether there is memory for a new lock and for a conversion.
	MayCreate, MayConvert bool
}

// Outcome is the result of a Request.
type Outcome uint8

// The outcomes. Only Granted and Queued change the table.
const (
	Granted Outcome = iota
	Queued
	WouldBlock
	Deadlock
	Refused
	// Undecided means that the conversion's outcome depends on grants that ResumeQueue has yet to make, or
	// that a try-lock of a range needs another step. The caller repeats the request.
	Undecided
)

// MinPrefetchLockCount is the number of locks from which their records and indexes no longer stay in the processor's cache.
const MinPrefetchLockCount = 2 << 10

// ShouldPrefetch reports whether the table has MinPrefetchLockCount locks.
func (t *Table) ShouldPrefetch() bool { return t.locks.Len() >= MinPrefetchLockCount }

// Acquire applies request. It is idempotent: a repeated request has the outcome
// that the lock's present state implies. It tells the Listener nothing, so that
// the caller can answer first and then call Announce with the returned lock.
func (t *Table) Acquire(request *Request) (arena.Cell, Outcome) {
	if t.ShouldPrefetch() {
		t.PrefetchLock(request.Owner, request.ID)
	}
	fileCell := t.findFile(request.Group, request.File)
	if fileCell != 0 {
		if cell := t.findRequestedLock(t.getFile(fileCell).locks[request.Kind], request); cell != 0 {
			return cell, t.convert(cell, request)
		}
	}
	outcome := Granted
	switch {
	case !request.MayCreate:
		outcome = Refused
	case fileCell == 0:
		fileCell = t.createFile(request.Group, request.File)
	case request.Range != nil:
		outcome = t.decideRange(fileCell, request)
	case !t.canGrantNewLock(fileCell, request):
		outcome = Queued
	}
	switch {
	case outcome == Granted:
		return t.createLock(fileCell, request.Kind, request.Holder, request.Mode), Granted
	case outcome == Refused || outcome == Undecided:
		return 0, outcome
	case request.IsTry:
		return 0, WouldBlock
	}
	cell := t.createLock(fileCell, request.Kind, request.Holder, resource.NL)
	t.enqueueNewWaiter(cell, request.Mode)
	return cell, Queued
}

// findRequestedLock returns the lock that request repeats or converts, or zero. firstCell is the resource's first lock.
// It searches the index, which costs several cache misses, only for a resource with several locks.
func (t *Table) findRequestedLock(firstCell arena.Cell, request *Request) arena.Cell {
	if firstCell == 0 {
		return 0
	}
	switch first := t.GetLock(firstCell); {
	case first.ID == request.ID && first.Owner == request.Owner:
		return firstCell
	case first.links == arena.Links{}:
		return 0
	}
	return t.FindLock(request.Group, request.Owner, request.ID)
}

func (t *Table) canGrantNewLock(fileCell arena.Cell, request *Request) bool {
	file := t.getFile(fileCell)
	if t.findStrongestMode(file, request.Kind, 0).ConflictsWith(request.Mode) {
		return false
	}
	return !file.has(hasQueue, request.Kind) || request.IgnoresWaiters ||
		!t.getQueue(fileCell, request.Kind).getWaiterModes().ConflictsWith(request.Mode)
}

func (t *Table) convert(cell arena.Cell, request *Request) Outcome {
	lock := t.GetLock(cell)
	switch {
	case lock.state == lockWaiting:
		if waiter := t.findWaiter(cell); waiter.getState() != ticketAcknowledged {
			waiter.setState(ticketUnsent) // the requester ignored a ticket that preceded this answer
			t.getQueue(lock.file, lock.Kind).flags &^= queueHasFullWindow
		}
		return Queued
	case lock.Mode.Covers(request.Mode):
		t.clearNotifications(cell, lock) // the requester ignored notifications that preceded this answer
		return Granted
	}
	t.clearUnacknowledged(lock)
	file, mode := t.getFile(lock.file), lock.Mode.Join(request.Mode)
	var conflictsWithBlocked, conflictsWithUnblocked bool
	if file.has(hasQueue, lock.Kind) && !request.IgnoresWaiters {
		q := t.getQueue(lock.file, lock.Kind)
		if q.flags&queueHasPendingGrants != 0 && lock.Mode != resource.NL {
			return Undecided
		}
		conflictsWithBlocked, conflictsWithUnblocked = t.classifyWaiters(q, lock.Mode, request.Mode)
	}
	switch {
	case !request.MayConvert:
		return Refused
	case !conflictsWithUnblocked && !t.findStrongestMode(file, lock.Kind, cell).ConflictsWith(mode):
		t.setMode(cell, lock, mode)
		return Granted
	case request.IsTry:
		return WouldBlock
	case conflictsWithBlocked:
		return Deadlock
	}
	t.enqueueNewWaiter(cell, request.Mode)
	return Queued
}

// classifyWaiters reports whether a conversion from held to mode conflicts with a waiter that held blocks, directly or
// through the queue, and with one that it does not block. Waiting behind the first sort would be a deadlock; passing
// the second sort would break the queue order. The second result is exact only if mode is compatible with the holders.
//
// The queue must be settled. Its first waiter then conflicts with the strongest held mode, so every
// strong waiter conflicts with one of those two, and a waiter for CR is blocked by an EX.
func (t *Table) classifyWaiters(q queue, held, mode resource.Mode) (withBlocked, withUnblocked bool) {
	modes := q.getWaiterModes()
	switch {
	case q.waiters == 0:
		return false, false
	case held == resource.NL:
		return false, modes.ConflictsWith(mode)
	case held == resource.CR: // it blocks the first waiter for EX and all behind that one
		return modes.Contains(resource.EX), t.getWaiter(q.waiters).getMode() != resource.EX
	}
	return modes.ConflictsWith(mode), false
}

// GetBlockingMember returns the member for whose credit the queue of an Undecided lock waits, or zero.
func (t *Table) GetBlockingMember(cell arena.Cell) view.MemberID {
	if cell == 0 {
		return 0
	}
	lock := t.GetLock(cell)
	return t.getQueue(lock.file, lock.Kind).blockedOn
}

// Announce sends the tickets and blocking notifications that an Acquire of the lock made due.
func (t *Table) Announce(cell arena.Cell) {
	lock := t.GetLock(cell)
	file := t.getFile(lock.file)
	if !file.has(hasQueue|hasValueReservation, lock.Kind) && !lock.Mode.CanWriteValue() {
		return
	}
	if file.has(hasQueue, lock.Kind) {
		q := t.getQueue(lock.file, lock.Kind)
		if lock.state != lockWaiting && q.waiters != 0 && !t.notifyHolder(q, cell) {
			q.restartNotifications()
		}
		t.processQueue(q)
	}
	t.updateValueReservation(lock.file, lock.Kind)
}

// Downgrade withdraws the lock's conversion, if any, and weakens it to mode.
func (t *Table) Downgrade(cell arena.Cell, mode resource.Mode) {
	lock := t.GetLock(cell)
	t.leaveQueue(cell, lock)
	if lock.Mode.Covers(mode) {
		t.setMode(cell, lock, mode)
	}
	t.Announce(cell)
}

// Release deletes the lock, whether it is granted or waiting.
func (t *Table) Release(cell arena.Cell) {
	lock := t.GetLock(cell)
	fileCell, kind := lock.file, lock.Kind
	if !t.deleteLock(cell) || !t.getFile(fileCell).has(hasQueue|hasValueReservation, kind) {
		return
	}
	if t.getFile(fileCell).has(hasQueue, kind) {
		t.processQueue(t.getQueue(fileCell, kind))
	}
	t.updateValueReservation(fileCell, kind)
}

// Acknowledge records that the requester has stored the lock's ticket or its grant.
func (t *Table) Acknowledge(cell arena.Cell) {
	lock := t.GetLock(cell)
	if lock.state == lockGranted {
		return
	}
	if lock.state == lockWaiting {
		if waiter := t.findWaiter(cell); waiter.getState() == ticketSent {
			waiter.setState(ticketAcknowledged)
		}
	}
	t.clearUnacknowledged(lock)
	q := t.getQueue(lock.file, lock.Kind)
	if q.firstUnacknowledged != 0 && t.getWaiter(q.firstUnacknowledged).Parent == cell {
		q.flags &^= queueHasFullWindow
	}
	t.processQueue(q)
}

// Blockers describes a set of locks: those from First on that hold at least Weakest, except the waiter itself.
type Blockers struct {
	First   arena.Cell
	Weakest resource.Mode
}

// FindBlockers returns the locks whose held modes keep the lock, which waits
// with ticket, from being granted, directly or through earlier waiters. The lock has no range.
func (t *Table) FindBlockers(cell arena.Cell, ticket uint64) Blockers {
	lock := t.GetLock(cell)
	if lock.state != lockWaiting || t.findWaiter(cell).ticket.Load() != ticket {
		return Blockers{Weakest: resource.NoMode}
	}
	q := t.getQueue(lock.file, lock.Kind)
	blockers := Blockers{q.file.locks[q.kind], resource.CW}
	switch {
	case q.flags&queueHasPendingGrants != 0:
		return Blockers{Weakest: resource.NoMode}
	case q.waiterCursor != 0 && t.getWaiter(q.waiterCursor).ticket.Load() <= ticket:
		blockers.Weakest = resource.CR // the cursor is at the first waiter for EX, unless EX is held
	}
	return blockers
}
