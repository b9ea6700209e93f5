package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Holder identifies a lock by its node and by that node's ID for it.
type Holder struct {
	Owner   view.MemberID
	ID      uint32
	Options Options
}

// Request asks for a new lock, or for the conversion of an existing one.
type Request struct {
	Address
	Holder
	// Mode must cover the mode that the lock already holds.
	Mode resource.Mode
	// MayCreate and MayWait say whether the request may allocate a lock and a waiter.
	MayCreate, MayWait bool
}

// Outcome is the result of a Request.
type Outcome uint8

// The outcomes. Only Granted and Queued change the table.
const (
	Granted Outcome = iota
	Queued
	CannotCreate
	CannotWait
	Deadlock
)

// Acquire applies request. It is idempotent: a repeated request has the outcome
// that the lock's present state implies. It calls no Listener method, so that
// the caller can answer first and then call Announce with the returned lock.
func (t *Table) Acquire(request *Request) (arena.Cell, Outcome) {
	t.PrefetchLock(request.Owner, request.ID)
	fileCell := t.findFile(request.Group, request.File)
	if cell := t.findRequestedLock(fileCell, request); cell != 0 {
		return cell, t.convert(cell, request)
	}
	if !request.MayCreate {
		return 0, CannotCreate
	}
	if fileCell == 0 || t.canGrantNewLock(fileCell, request.Kind, request.Mode) {
		return t.createLock(fileCell, request.Address, request.Holder, request.Mode), Granted
	}
	if !request.MayWait {
		return 0, CannotWait
	}
	cell := t.createLock(fileCell, request.Address, request.Holder, resource.NL)
	t.enqueue(cell, request.Mode, t.listener.AllocateTicket(), ticketUnsent)
	return cell, Queued
}

// findRequestedLock returns the lock that request repeats or converts, or zero. It
// searches the index, which costs several cache misses, only for a resource with several locks.
func (t *Table) findRequestedLock(fileCell arena.Cell, request *Request) arena.Cell {
	if fileCell == 0 || t.getFile(fileCell).locks[request.Kind] == 0 {
		return 0
	}
	cell := t.getFile(fileCell).locks[request.Kind]
	switch first := t.GetLock(cell); {
	case first.ID == request.ID && first.Owner == request.Owner:
		return cell
	case first.links.Next == cell:
		return 0
	}
	return t.FindLock(request.Group, request.Owner, request.ID)
}

func (t *Table) canGrantNewLock(fileCell arena.Cell, kind resource.Kind, mode resource.Mode) bool {
	if t.findStrongestMode(t.getFile(fileCell), kind, 0).ConflictsWith(mode) {
		return false
	}
	queue := t.findQueue(fileCell, kind)
	if queue == nil || queue.waiters == 0 {
		return true
	}
	// The first waiter is blocked. A mode above CR conflicts with it or with
	// the holder that blocks it.
	return mode == resource.NL || mode == resource.CR && queue.exclusiveCount == 0
}

func (t *Table) convert(cell arena.Cell, request *Request) Outcome {
	lock := t.GetLock(cell)
	if lock.state == lockWaiting {
		if waiter := t.findWaiter(cell); waiter.getState() != ticketAcknowledged {
			waiter.setState(ticketUnsent) // the requester ignored a ticket that preceded this answer
		}
		return Queued
	}
	if lock.Mode.Covers(request.Mode) {
		lock.notifiedModes = 0 // the requester ignored notifications that preceded this answer
		return Granted
	}
	t.clearUnacknowledged(lock)
	isCompatible := !t.findStrongestMode(t.getFile(lock.file), lock.Kind, cell).ConflictsWith(request.Mode)
	conflictsWithBlocked, conflictsWithUnblocked := t.classifyWaiters(lock, request.Mode)
	switch {
	case isCompatible && !conflictsWithUnblocked:
		t.setMode(cell, request.Mode)
		return Granted
	case !request.MayWait:
		return CannotWait
	case conflictsWithBlocked:
		return Deadlock
	}
	t.enqueue(cell, request.Mode, t.listener.AllocateTicket(), ticketUnsent)
	return Queued
}

// classifyWaiters reports whether mode conflicts with a waiter that the lock's
// held mode blocks, directly or through the queue, and with one that it does
// not block. Waiting behind the first sort would be a deadlock; passing the
// second sort would break the queue order.
func (t *Table) classifyWaiters(lock *Lock, mode resource.Mode) (conflictsWithBlocked, conflictsWithUnblocked bool) {
	queue := t.findQueue(lock.file, lock.Kind)
	if queue == nil {
		return false, false
	}
	if lock.Mode == resource.NL {
		return false, !t.canGrantNewLock(lock.file, lock.Kind, mode)
	}
	var blockingModes resource.ModeSet
	blockingModes.Add(lock.Mode)
	for cell := queue.waiters; cell != 0; cell = waiterList.GetNext(t.cells, queue.waiters, cell) {
		waiterMode := t.getWaiter(cell).getMode()
		if !blockingModes.ConflictsWith(waiterMode) {
			conflictsWithUnblocked = conflictsWithUnblocked || waiterMode.ConflictsWith(mode)
			continue
		}
		conflictsWithBlocked = conflictsWithBlocked || waiterMode.ConflictsWith(mode)
		if waiterMode == resource.EX {
			break // every later waiter is blocked through this one
		}
		blockingModes.Add(waiterMode)
	}
	return conflictsWithBlocked, conflictsWithUnblocked
}

// Announce sends the tickets and blocking notifications that an Acquire of the lock made due.
func (t *Table) Announce(cell arena.Cell) {
	lock := t.GetLock(cell)
	if queue := t.findQueue(lock.file, lock.Kind); queue != nil {
		if lock.state != lockWaiting && queue.waiters != 0 {
			t.notifyHolder(cell, t.getWaiter(queue.waiters))
		}
		t.settle(lock.file, lock.Kind)
	}
}

// Downgrade withdraws the lock's conversion, if any, and weakens it to mode.
func (t *Table) Downgrade(cell arena.Cell, mode resource.Mode) {
	lock := t.GetLock(cell)
	t.leaveQueue(cell)
	if lock.Mode.Covers(mode) {
		t.setMode(cell, mode)
	}
	t.Announce(cell)
}

// Release deletes the lock, whether it is granted or waiting.
func (t *Table) Release(cell arena.Cell) {
	lock := *t.GetLock(cell)
	t.leaveQueue(cell)
	if t.deleteLock(cell) {
		t.settle(lock.file, lock.Kind)
	}
}

// Acknowledge records that the requester has stored the lock's ticket or its grant.
func (t *Table) Acknowledge(cell arena.Cell) {
	lock := t.GetLock(cell)
	if lock.state == lockWaiting {
		if waiter := t.findWaiter(cell); waiter.getState() == ticketSent {
			waiter.setState(ticketAcknowledged)
		}
	}
	t.clearUnacknowledged(lock)
	t.settle(lock.file, lock.Kind)
}

// settle grants what can be granted on a resource and sends what is then due.
func (t *Table) settle(fileCell arena.Cell, kind resource.Kind) {
	queue := t.findQueue(fileCell, kind)
	if queue == nil {
		return
	}
	file := t.getFile(fileCell)
	t.grantWaiters(file, kind, queue)
	if queue.waiters != 0 {
		t.sendTickets(queue)
		t.notifyHolders(file, kind, queue)
	} else if queue.unacknowledgedGrantCount == 0 {
		t.deleteQueue(fileCell, kind)
	}
}

func (t *Table) grantWaiters(file *fileRecord, kind resource.Kind, queue *queueRecord) {
	for queue.waiters != 0 {
		head := t.getWaiter(queue.waiters)
		if t.findStrongestMode(file, kind, head.Parent).ConflictsWith(head.getMode()) {
			break
		}
		t.grantWaiter(queue, queue.waiters)
	}
	// Only CR can be compatible with both a blocked waiter and its blocker.
	if queue.Data[queueMayUnblockReaders] == 0 || t.findStrongestMode(file, kind, 0) == resource.EX {
		return
	}
	queue.Data[queueMayUnblockReaders] = 0
	for cell := queue.waiters; cell != 0 && t.getWaiter(cell).getMode() != resource.EX; {
		next := waiterList.GetNext(t.cells, queue.waiters, cell)
		if t.getWaiter(cell).getMode() == resource.CR {
			t.grantWaiter(queue, cell)
		}
		cell = next
	}
}

func (t *Table) grantWaiter(queue *queueRecord, waiterCell arena.Cell) {
	waiter := *t.getWaiter(waiterCell)
	t.dequeue(queue, waiterCell)
	t.setMode(waiter.Parent, waiter.getMode())
	queue.Data[queueIsNotified] = 0
	if waiter.getState() != ticketAcknowledged {
		t.GetLock(waiter.Parent).state = lockUnacknowledged
		queue.unacknowledgedGrantCount++
	}
	t.listener.HandleGrant(waiter.Parent)
}

// notifyHolders tells the holders that block the first waiter. Later waiters
// cannot be granted before it, so their turn to notify comes when they are first.
func (t *Table) notifyHolders(file *fileRecord, kind resource.Kind, queue *queueRecord) {
	if queue.Data[queueIsNotified] != 0 {
		return
	}
	queue.Data[queueIsNotified] = 1
	head := file.locks[kind]
	waiter := t.getWaiter(queue.waiters)
	for cell := head; cell != 0 && t.notifyHolder(cell, waiter); {
		cell = lockList.GetNext(t.cells, head, cell)
	}
}

// notifyHolder notifies the lock if it blocks waiter, and reports whether their modes conflict.
func (t *Table) notifyHolder(cell arena.Cell, waiter *waiterRecord) bool {
	lock, mode := t.GetLock(cell), waiter.getMode()
	if !lock.Mode.ConflictsWith(mode) {
		return false
	}
	if lock.Options&OptionNotify != 0 && cell != waiter.Parent && !lock.notifiedModes.Contains(mode) {
		lock.notifiedModes.Add(mode)
		t.listener.HandleBlocking(cell, mode)
	}
	return true
}

// FindBlockers calls visit for each lock whose held mode keeps the waiting lock
// from being granted, directly or through earlier waiters.
func (t *Table) FindBlockers(cell arena.Cell, visit func(*Lock)) {
	lock := t.GetLock(cell)
	if lock.state != lockWaiting {
		return
	}
	first := t.getWaiter(t.findQueue(lock.file, lock.Kind).waiters)
	waiter := t.findWaiter(cell)
	var blockedModes resource.ModeSet
	blockedModes.Add(waiter.getMode())
	for waiter != first && !blockedModes.Contains(resource.EX) {
		if waiter = t.getWaiter(waiter.links.Previous); blockedModes.ConflictsWith(waiter.getMode()) {
			blockedModes.Add(waiter.getMode())
		}
	}
	head := t.getFile(lock.file).locks[lock.Kind]
	for holder := head; holder != 0 && blockedModes.ConflictsWith(t.GetLock(holder).Mode); {
		if holder != cell {
			visit(t.GetLock(holder))
		}
		holder = lockList.GetNext(t.cells, head, holder)
	}
}
