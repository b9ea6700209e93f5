package engine

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file holds the life of a requester's lock record. Within one generation
// a lock has at most one message in flight, which only a withdrawal or a release
// may overtake, and its cell is not reused until the master has confirmed the
// release. Lock messages therefore need no operation numbers.

func (e *Engine) getBindingCell(lock *lockRecord) arena.Cell {
	if lock.has(lockHasRequest) {
		return e.getDetail(e.getRequest(lock.parent).detail).binding
	}
	return lock.parent
}

func (e *Engine) getLockBinding(lock *lockRecord) *bindingRecord {
	return e.getBinding(e.getBindingCell(lock))
}

// isKnownToClient reports whether the client has been given the lock's handle.
func (e *Engine) isKnownToClient(lock *lockRecord) bool {
	return !lock.has(lockHasRequest) || e.getRequest(lock.parent).flags&requestIsConversion != 0
}

// eachLock calls visit for each requester lock of a group. visit may delete the lock that it is given.
func (e *Engine) eachLock(requester *requesterRecord, visit func(arena.Cell, *lockRecord)) {
	groupBindingList.Each(e.cells, requester.bindings, func(bindingCell arena.Cell) {
		lockList.Each(e.cells, e.getBinding(bindingCell).locks, func(cell arena.Cell) { visit(cell, e.getLock(cell)) })
	})
}

func (e *Engine) getSecond() uint32 { return uint32((e.now - e.startedAt) / time.Second) }

func (e *Engine) recordGrant(lock *lockRecord, mode resource.Mode, sequence uint64) {
	second := e.getSecond()
	lock.grantedAtSecond = [3]byte{byte(second), byte(second >> 8), byte(second >> 16)}
	lock.setMode(mode)
	lock.sequence.Store(sequence)
}

// getAgeSeconds returns the time since the lock's last grant, modulo 194 days.
func (e *Engine) getAgeSeconds(lock *lockRecord) uint32 {
	at := lock.grantedAtSecond
	return (e.getSecond() - (uint32(at[0]) | uint32(at[1])<<8 | uint32(at[2])<<16)) & (1<<24 - 1)
}

// storeValueCopy replaces the lock's copy of the value block. Without memory
// for it, the value block counts as invalid.
func (e *Engine) storeValueCopy(cell arena.Cell, value *resource.Value) {
	lock := e.getLock(cell)
	if lock.has(lockHasValue) {
		e.attachments.DeleteBytes(cell, tagValue, 0)
		e.memory.requesterCells -= locktable.ValueCells
		lock.flags &^= lockHasValue
	}
	if value != nil && e.canAllocate(locktable.ValueCells, e.memory.watermarks.Records) {
		e.attachments.StoreBytes(cell, tagValue, 0, value[:])
		e.memory.requesterCells += locktable.ValueCells
		lock.flags |= lockHasValue
	}
}

// loadValueCopy returns the lock's copy of the value block in e.values[slot], or nil.
func (e *Engine) loadValueCopy(cell arena.Cell, slot int) *resource.Value {
	if !e.getLock(cell).has(lockHasValue) {
		return nil
	}
	e.attachments.AppendBytes(e.values[slot][:0], cell, tagValue, 0)
	return &e.values[slot]
}

// releaseLock starts the release of a lock that a master may have.
func (e *Engine) releaseLock(cell arena.Cell) {
	lock := e.getLock(cell)
	lock.flags = lock.flags&^lockUpdating | lockReleasing
	e.markDirty(cell)
}

// markDirty sends the lock's weakened state to the master, now or once it is located and its link has room.
func (e *Engine) markDirty(cell arena.Cell) {
	lock := e.getLock(cell)
	lock.flags |= lockDirty
	groupCell := e.getLockBinding(lock).group
	requester := e.getRequester(groupCell)
	if master := e.findKnownMaster(requester); master != nil && e.hasSpareRoom(master) {
		e.sendUpdate(groupCell, cell)
	} else {
		requester.flags |= requesterHasDirtyLocks
		e.flushGroup(groupCell)
	}
}

// sendUpdate sends the state of a dirty lock, unless an earlier update is unconfirmed.
func (e *Engine) sendUpdate(groupCell, cell arena.Cell) {
	lock := e.getLock(cell)
	if lock.flags&lockUnsettled != lockDirty {
		return
	}
	lock.flags ^= lockUnsettled
	requester := e.getRequester(groupCell)
	requester.flags |= requesterHasSentUpdates
	message := wire.Message{Type: wire.MessageRelease, Reference: e.getRequesterReference(groupCell), LockID: uint32(cell)}
	if !lock.has(lockReleasing) {
		message.Type, message.Mode = wire.MessageUpdate, lock.getMode()
	}
	if message.Type == wire.MessageUpdate || lock.has(lockConfirm|lockHasRequest) {
		message.Flags |= wire.PeerAcknowledge
	}
	if lock.has(lockChangedValue) {
		message.Flags |= wire.PeerSetValue
		message.Value = e.loadValueCopy(cell, 0)
	}
	e.send(requester.master, &message)
}

// settleLock finishes an update or release that the master has applied, or that no master needs.
func (e *Engine) settleLock(cell arena.Cell) {
	lock := e.getLock(cell)
	if lock.has(lockConfirm) {
		e.event = wire.Event{Type: wire.EventDowngraded, Handle: uint32(cell), Mode: lock.getMode()}
		if lock.has(lockReleasing) {
			e.event.Type = wire.EventReleased
		}
		e.deliver(e.getLockBinding(lock))
	}
	if lock.has(lockReleasing) {
		e.deleteLock(cell)
		return
	}
	lock.flags &^= lockUnsettled | lockConfirm | lockChangedValue
	if !lock.has(lockReadsValue) {
		e.storeValueCopy(cell, nil)
	}
	if !lock.has(lockHasRequest) {
		return
	}
	if e.getRequest(lock.parent).state == requestFailing {
		e.finishConversion(lock.parent)
	} else {
		e.submitRequest(e.getLockBinding(lock).group, lock.parent)
	}
}

// deleteLock frees a lock that no master has.
func (e *Engine) deleteLock(cell arena.Cell) {
	lock := e.getLock(cell)
	bindingCell := e.getBindingCell(lock)
	if lock.has(lockHasRequest) {
		e.removeFromFailingRequest(lock.parent, cell)
	}
	if lock.has(lockHasValue) {
		e.storeValueCopy(cell, nil)
	}
	if lock.has(lockReclaimable) {
		e.counters.reclaimableLocks--
	}
	binding := e.getBinding(bindingCell)
	lockList.Remove(e.cells, &binding.locks, cell)
	e.freeRequesterCell(cell)
	if binding.locks == 0 {
		e.deleteBinding(bindingCell)
	}
}
