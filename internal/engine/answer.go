package engine

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// statusQueued is the status, in an answer, of a lock that waits.
const statusQueued wire.Status = 15

// findAddressedLock returns the lock that a master's message names, with its
// group. It returns nil unless the message has the generation that the
// requester now follows: the requester repeats its requests to each new master,
// which answers them all again.
func (e *Engine) findAddressedLock(message *wire.Message) (*lockRecord, arena.Cell) {
	if cell := arena.Cell(message.LockID); e.cells.HasTag(cell, tagLock) {
		lock := e.getLock(cell)
		groupCell := e.getLockBinding(lock).group
		if e.getRequester(groupCell).state == locationKnown && e.getRequesterReference(groupCell) == message.Reference {
			return lock, groupCell
		}
	}
	return nil, 0
}

// isAwaited reports whether the lock is the first ungranted one of a request in the given state.
func (e *Engine) isAwaited(lock *lockRecord, state requestState) bool {
	if lock == nil || !lock.has(lockHasRequest) {
		return false
	}
	request := e.getRequest(lock.parent)
	return request.state == state && e.getLock(e.getDetail(request.detail).locks[request.position]) == lock
}

func (e *Engine) handleAnswer(sender view.MemberID, message *wire.Message) {
	e.recordCongestion(message.Flags)
	lock, _ := e.findAddressedLock(message)
	if !e.isAwaited(lock, requestInFlight) {
		return // withdrawn; the master will get the withdrawal
	}
	requestCell := lock.parent
	request := e.getRequest(requestCell)
	if e.acceptGrants(sender, requestCell, int(message.Code>>4), message) {
		return
	}
	if status := wire.Status(message.Code & 15); status == statusQueued {
		request.state = requestQueued
		request.path |= wire.PathQueued
	} else {
		var retryMilliseconds uint64
		if status == wire.StatusMemoryLimit {
			// Only an answer without grants has room for the master's hint.
			if retryMilliseconds = e.computeRetryHint(); message.Code>>4 == 0 {
				retryMilliseconds = max(retryMilliseconds, message.Stamp)
			}
		}
		request.flags &^= requestWasSent // the master kept nothing from position on
		e.cancelRequest(requestCell, status, retryMilliseconds)
	}
}

// acceptGrants records that the next count locks of a request are granted, and
// reports whether that completed the request.
func (e *Engine) acceptGrants(sender view.MemberID, requestCell arena.Cell, count int, message *wire.Message) bool {
	request := e.getRequest(requestCell)
	locks := e.getDetail(request.detail).getLocks()
	count = min(count, len(locks)-int(request.position))
	for offset := range count {
		e.clearTicket(requestCell)
		cell := locks[request.position]
		e.recordGrant(e.getLock(cell), request.modes[request.position], message.Stamp+uint64(offset))
		request.position++
		if message.Flags&wire.PeerAcknowledge != 0 {
			e.acknowledge(sender, message.Reference, cell)
		}
	}
	if sender == e.config.Self {
		e.counters.localGrantCount += uint64(count)
	} else {
		e.counters.remoteGrantCount += uint64(count)
		request.path |= wire.PathRemote
	}
	if int(request.position) < len(locks) {
		return false
	}
	e.completeRequest(requestCell)
	return true
}

func (e *Engine) acknowledge(master view.MemberID, reference wire.Reference, lockCell arena.Cell) {
	e.send(master, &wire.Message{Type: wire.MessageAcknowledge, Reference: reference, LockID: uint32(lockCell)})
}

func (e *Engine) handleGranted(sender view.MemberID, message *wire.Message) {
	lock, groupCell := e.findAddressedLock(message)
	switch {
	case e.isAwaited(lock, requestQueued):
		if requestCell := lock.parent; !e.acceptGrants(sender, requestCell, 1, message) {
			// The master took no lock after the one that waited.
			e.getRequest(requestCell).flags &^= requestWasSent
			requestList.Remove(e.cells, &e.getRequester(groupCell).requests, requestCell)
			e.submitRequest(groupCell, requestCell)
		}
	case lock != nil && message.Flags&wire.PeerAcknowledge != 0 && lock.getMode().IsValid() && !e.willReportState(lock):
		// A new master repeats a grant whose acknowledgement the old one did not get.
		e.acknowledge(sender, message.Reference, arena.Cell(message.LockID))
	}
}

// willReportState reports whether a message about the lock is on its way to the master, or will be.
func (e *Engine) willReportState(lock *lockRecord) bool {
	return lock.has(lockUnsettled) || e.isAwaited(lock, requestInFlight) ||
		e.isAwaited(lock, requestUnsent) && e.getRequest(lock.parent).flags&requestWasSent != 0
}

func (e *Engine) handleTicket(sender view.MemberID, message *wire.Message) {
	lock, _ := e.findAddressedLock(message)
	if !e.isAwaited(lock, requestQueued) {
		return
	}
	e.acknowledge(sender, message.Reference, arena.Cell(message.LockID))
	request := e.getRequest(lock.parent)
	if request.ticket.Load() == message.Stamp {
		return
	}
	request.ticket.Store(message.Stamp)
	e.watchForDeadlock(lock.parent)
	if request.flags&requestReportsQueued != 0 {
		e.event = wire.Event{Type: wire.EventQueued, ID: e.getDetail(request.detail).id, Kind: lock.getKind(), Ticket: message.Stamp}
		e.deliver(e.getLockBinding(lock))
	}
}

// clearTicket records that the lock at the request's position no longer waits.
func (e *Engine) clearTicket(requestCell arena.Cell) {
	if request := e.getRequest(requestCell); request.ticket.Load() != 0 {
		request.ticket.Store(0)
		e.stopWatchingForDeadlock(requestCell)
	}
}

func (e *Engine) handleBlocking(_ view.MemberID, message *wire.Message) {
	lock, _ := e.findAddressedLock(message)
	if lock == nil || lock.has(lockReleasing) || !lock.getMode().ConflictsWith(message.Mode) {
		return
	}
	if e.isKnownToClient(lock) {
		e.event = wire.Event{Type: wire.EventBlocking, Handle: message.LockID, Mode: message.Mode}
		e.deliver(e.getLockBinding(lock))
		return
	}
	detail := e.getDetail(e.getRequest(lock.parent).detail)
	for position, cell := range detail.locks {
		if cell == arena.Cell(message.LockID) {
			detail.blockedModes[position] = message.Mode
		}
	}
}

func (e *Engine) handleValue(_ view.MemberID, message *wire.Message) {
	if lock, _ := e.findAddressedLock(message); lock != nil && lock.has(lockHasRequest) && !lock.has(lockUnsettled) {
		e.storeValueCopy(arena.Cell(message.LockID), message.Value)
	}
}

func (e *Engine) handleConfirmation(_ view.MemberID, message *wire.Message) {
	lock, groupCell := e.findAddressedLock(message)
	if lock == nil || !lock.has(lockUpdating) || lock.has(lockReleasing) != (message.Type == wire.MessageReleased) {
		return
	}
	if lock.flags &^= lockUpdating; lock.has(lockDirty) {
		e.sendUpdate(groupCell, arena.Cell(message.LockID))
	} else {
		e.settleLock(arena.Cell(message.LockID))
	}
}
