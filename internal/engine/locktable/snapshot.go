package locktable

import (
	"cmp"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Entry is the complete state of one lock, as a migration or a rebuild carries it.
type Entry struct {
	Holder
	File uint16
	Kind resource.Kind
	Mode resource.Mode
	// RequestedMode is NoMode unless the lock waits, with Ticket.
	RequestedMode resource.Mode
	Ticket        uint64
	// IsUnacknowledged is set if the requester has not confirmed the ticket or the grant.
	IsUnacknowledged bool
	// Value, if not nil, is the current value block of the resource.
	Value *resource.Value
}

// eachResource calls visit for each resource of group that has a lock. The
// group's file indexes are below fileLimit. visit may delete that resource's locks.
func (t *Table) eachResource(group arena.Cell, fileLimit int, visit func(file arena.Cell, kind resource.Kind, head arena.Cell)) {
	for fileIndex := range fileLimit {
		if fileCell := t.findFile(group, uint16(fileIndex)); fileCell != 0 {
			for kind, head := range t.getFile(fileCell).locks { // ranges over a copy
				if head != 0 {
					visit(fileCell, resource.Kind(kind), head)
				}
			}
		}
	}
}

// Export calls visit for each lock of group. One entry of each resource carries its value block.
func (t *Table) Export(group arena.Cell, fileLimit int, visit func(*Entry)) {
	t.eachResource(group, fileLimit, func(_ arena.Cell, _ resource.Kind, head arena.Cell) {
		t.exportResource(head, visit)
	})
}

// ExportResource calls visit for each lock of one resource.
func (t *Table) ExportResource(address Address, visit func(*Entry)) {
	if fileCell := t.findFile(address.Group, address.File); fileCell != 0 {
		t.exportResource(t.getFile(fileCell).locks[address.Kind], visit)
	}
}

func (t *Table) exportResource(head arena.Cell, visit func(*Entry)) {
	entry := &t.entry
	lockList.Each(t.cells, head, func(cell arena.Cell) {
		lock := t.GetLock(cell)
		*entry = Entry{
			Holder: Holder{Owner: lock.Owner, ID: lock.ID, Options: lock.Options},
			File:   t.getFile(lock.file).index, Kind: lock.Kind, Mode: lock.Mode,
			RequestedMode: resource.NoMode, IsUnacknowledged: lock.state == lockUnacknowledged,
		}
		if lock.state == lockWaiting {
			waiter := t.findWaiter(cell)
			entry.RequestedMode, entry.Ticket = waiter.getMode(), waiter.ticket.Load()
			entry.IsUnacknowledged = waiter.getState() != ticketAcknowledged
		}
		if cell == head {
			entry.Value = t.GetValue(lock)
		}
		visit(entry)
	})
}

// Import adds a lock to a group that is not in service. Entries may come in any
// order. It allocates at most RequestCells, plus ValueCells with a value.
func (t *Table) Import(group arena.Cell, entry *Entry) {
	address := Address{Group: group, File: entry.File, Kind: entry.Kind}
	cell := t.createLock(t.findFile(group, entry.File), address, entry.Holder, entry.Mode)
	lock := t.GetLock(cell)
	switch {
	case entry.RequestedMode != resource.NoMode && entry.IsUnacknowledged:
		t.enqueue(cell, entry.RequestedMode, entry.Ticket, ticketImported)
	case entry.RequestedMode != resource.NoMode:
		t.enqueue(cell, entry.RequestedMode, entry.Ticket, ticketAcknowledged)
	case entry.IsUnacknowledged:
		lock.state = lockUnacknowledged
		t.findOrCreateQueue(lock.file, lock.Kind).unacknowledgedGrantCount++
	}
	if entry.Value != nil {
		t.storeValue(lock.file, lock.Kind, entry.Value)
	}
}

// Filter calls keep for each lock of a group that is not in service and deletes
// the lock, as that of a failed holder, if keep returns false. It grants nothing.
func (t *Table) Filter(group arena.Cell, fileLimit int, keep func(*Lock) bool) {
	t.eachResource(group, fileLimit, func(_ arena.Cell, _ resource.Kind, head arena.Cell) {
		lockList.Each(t.cells, head, func(cell arena.Cell) {
			if lock := t.GetLock(cell); !keep(lock) {
				t.SetValue(lock, nil)
				t.leaveQueue(cell)
				t.deleteLock(cell)
			}
		})
	})
}

// Resume puts a group into service: it restores the queue order, grants what
// can be granted, and repeats the notifications that may have been lost.
func (t *Table) Resume(group arena.Cell, fileLimit int) {
	t.eachResource(group, fileLimit, func(fileCell arena.Cell, kind resource.Kind, head arena.Cell) {
		queue := t.findQueue(fileCell, kind)
		if queue == nil {
			return
		}
		lockList.Each(t.cells, head, func(cell arena.Cell) {
			lock := t.GetLock(cell)
			lock.notifiedModes = 0
			if lock.state == lockUnacknowledged {
				t.listener.HandleGrant(cell)
			}
		})
		t.sortWaiters(queue)
		queue.Data[queueIsNotified] = 0
		t.settle(fileCell, kind)
	})
}

func (t *Table) sortWaiters(queue *queueRecord) {
	var cells []arena.Cell
	waiterList.Each(t.cells, queue.waiters, func(cell arena.Cell) {
		cells = append(cells, cell)
		if waiter := t.getWaiter(cell); waiter.getState() != ticketAcknowledged {
			waiter.setState(ticketImported)
		}
	})
	slices.SortFunc(cells, func(first, second arena.Cell) int {
		return cmp.Compare(t.getWaiter(first).ticket.Load(), t.getWaiter(second).ticket.Load())
	})
	queue.waiters = 0
	for _, cell := range cells {
		waiterList.PushBack(t.cells, &queue.waiters, cell)
	}
	queue.firstUnacknowledged = queue.waiters
}
