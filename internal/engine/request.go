package engine

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// requestCells is the number of cells of a request.
const requestCells = 2

func hashRequest(id SessionID, requestID uint32) uint32 {
	return arena.HashPair(uint32(id), 0) + requestID
}

func (e *Engine) hashRequestRecord(detailCell arena.Cell) uint32 {
	detail := e.getDetail(detailCell)
	return hashRequest(e.getBinding(detail.binding).session, detail.id)
}

// findRequest returns the request with the given ID that has not started to fail, or zero.
func (e *Engine) findRequest(id SessionID, requestID uint32) arena.Cell {
	for cell := e.requests.GetFirst(hashRequest(id, requestID)); cell != 0; cell = e.requests.GetNext(cell) {
		if detail := e.getDetail(cell); detail.id == requestID && e.getBinding(detail.binding).session == id {
			return e.getLock(detail.locks[0]).parent
		}
	}
	return 0
}

// createRequest allocates a request. The caller adds its locks.
func (e *Engine) createRequest(bindingCell arena.Cell, request *wire.Request) arena.Cell {
	cell := e.allocateRequesterCell(tagRequest)
	record := e.getRequest(cell)
	record.flags = selectFlags(request.Flags&wire.FlagTry != 0, requestTry) |
		selectFlags(request.Flags&wire.FlagReportQueued != 0, requestReportsQueued)
	record.detail = e.allocateRequesterCell(tagRequestDetail)
	detail := e.getDetail(record.detail)
	detail.id, detail.binding = request.ID, bindingCell
	e.requests.Insert(e.hashRequestRecord(record.detail), record.detail)
	return cell
}

// getLocks returns the locks of a request that has not started to fail.
func (d *requestDetail) getLocks() []arena.Cell {
	count := 1
	for count < len(d.locks) && d.locks[count] != 0 {
		count++
	}
	return d.locks[:count]
}

// submitRequest puts a request at the end of its group's list and sends it if it can.
func (e *Engine) submitRequest(groupCell, cell arena.Cell) {
	requester, request := e.getRequester(groupCell), e.getRequest(cell)
	request.state = requestUnsent
	request.path |= selectFlags(requester.state != locationKnown, wire.PathFirstUse)
	requester.usedAtSecond = uint16(e.getSecond())
	requestList.PushBack(e.cells, &requester.requests, cell)
	e.flushGroup(groupCell)
}

// flushGroup sends what a group has unsent, or looks up its master.
func (e *Engine) flushGroup(groupCell arena.Cell) {
	requester := e.getRequester(groupCell)
	master := e.findKnownMaster(requester)
	if master == nil {
		if requester.state == locationKnown {
			e.forgetMaster(requester)
		}
		if requester.state == locationUnknown && requester.hasWork() {
			if directory := e.findPeer(e.getDirectory(e.getGroup(groupCell).hash)); !e.waitForRoom(directory, groupCell) {
				e.sendLookup(groupCell)
			}
		}
		return
	}
	if requester.flags&requesterHasDirtyLocks != 0 {
		if e.waitForRoom(master, groupCell) {
			return
		}
		requester.flags &^= requesterHasDirtyLocks
		e.eachLock(requester, func(cell arena.Cell, _ *lockRecord) { e.sendUpdate(groupCell, cell) })
	}
	if requester.flags&requesterBlocked != 0 {
		return
	}
	for cell := e.findFirstUnsent(requester); cell != 0; cell = requestList.GetNext(e.cells, requester.requests, cell) {
		if e.waitForRoom(master, groupCell) {
			return
		}
		message := wire.Message{Type: wire.MessageAcquire, Reference: e.getRequesterReference(groupCell)}
		request := e.getRequest(cell)
		e.fillAcquisition(&message, request)
		request.state = requestInFlight
		e.send(master.id, &message)
	}
}

func (r *requesterRecord) hasWork() bool {
	return r.requests != 0 || r.flags&requesterHasDirtyLocks != 0
}

func (e *Engine) findFirstUnsent(requester *requesterRecord) (first arena.Cell) {
	if requester.requests == 0 {
		return 0
	}
	head := e.getRequest(requester.requests)
	if head.state == requestUnsent {
		return requester.requests
	}
	for cell := head.links.Previous; e.getRequest(cell).state == requestUnsent; cell = e.getRequest(cell).links.Previous {
		first = cell
	}
	return first
}

// fillAcquisition puts the locks of request that are not yet granted into message.
func (e *Engine) fillAcquisition(message *wire.Message, request *requestRecord) {
	request.flags |= requestWasSent
	var lock *lockRecord
	for offset, cell := range e.getDetail(request.detail).getLocks()[request.position:] {
		lock = e.getLock(cell)
		message.Items[offset] = wire.Item{LockID: uint32(cell), Kind: lock.getKind(), Mode: request.modes[int(request.position)+offset]}
		message.ItemCount++
	}
	message.File = lock.getFile()
	message.Flags |= selectFlags(request.flags&requestTry != 0, wire.PeerTry) | lock.getPeerFlags()
}

func (l *lockRecord) getPeerFlags() wire.PeerFlags {
	return selectFlags(l.has(lockNotify), wire.PeerNotify) | selectFlags(l.has(lockReadsValue), wire.PeerValue)
}

// waitForRoom reports whether the group is blocked, and blocks it if the link to receiver is full.
func (e *Engine) waitForRoom(receiver *peer, groupCell arena.Cell) bool {
	requester := e.getRequester(groupCell)
	if requester.flags&requesterBlocked == 0 && !e.hasRoom(receiver) {
		requester.flags |= requesterBlocked
		if len(receiver.blockedGroups) == 0 {
			e.peers.blocked = append(e.peers.blocked, receiver)
		}
		receiver.blockedGroups = append(receiver.blockedGroups, groupCell)
	}
	return requester.flags&requesterBlocked != 0
}

func (e *Engine) canResumeBlockedGroups() bool {
	return slices.ContainsFunc(e.peers.blocked, e.hasRoom)
}

func (e *Engine) resumeBlockedGroups() {
	// A flush may append to both lists. A stale entry only causes a needless flush.
	for index := 0; index < len(e.peers.blocked); index++ { //nolint:intrange // the length may grow
		for master := e.peers.blocked[index]; len(master.blockedGroups) > 0 && e.hasRoom(master); {
			if cell := master.blockedGroups[0]; e.cells.HasTag(cell, tagGroup) && e.getGroup(cell).requester != 0 {
				e.getRequester(cell).flags &^= requesterBlocked
				e.flushGroup(cell)
			}
			master.blockedGroups = master.blockedGroups[1:]
		}
	}
	e.peers.blocked = slices.DeleteFunc(e.peers.blocked, func(master *peer) bool { return len(master.blockedGroups) == 0 })
}

// unlistRequest takes a request out of the index and of its group's list.
func (e *Engine) unlistRequest(cell arena.Cell) {
	request := e.getRequest(cell)
	e.requests.Remove(e.hashRequestRecord(request.detail), request.detail)
	e.clearTicket(cell)
	if request.state != requestDeferred {
		groupCell := e.getBinding(e.getDetail(request.detail).binding).group
		requestList.Remove(e.cells, &e.getRequester(groupCell).requests, cell)
	}
}

func (e *Engine) freeRequest(cell arena.Cell) {
	e.freeRequesterCell(e.getRequest(cell).detail)
	e.freeRequesterCell(cell)
}

// completeRequest gives the client the locks of a request that is granted in full.
func (e *Engine) completeRequest(cell arena.Cell) {
	e.unlistRequest(cell)
	request := *e.getRequest(cell)
	detail := *e.getDetail(request.detail)
	e.freeRequest(cell)
	binding, locks := e.getBinding(detail.binding), detail.getLocks()
	e.event = wire.Event{Type: wire.EventGranted, ID: detail.id, Path: request.path, GrantCount: uint8(len(locks))}
	for position, lockCell := range locks {
		lock := e.getLock(lockCell)
		lock.parent = detail.binding
		lock.flags &^= lockHasRequest
		e.event.Grants[position] = wire.Grant{Handle: uint32(lockCell), Sequence: lock.sequence.Load(), Value: e.loadValueCopy(lockCell, position)}
	}
	e.deliver(binding)
	if request.flags&requestIsConversion == 0 {
		e.counters.heldLocks += int64(len(locks))
	} else if request.modes[1] != request.modes[0] {
		e.getLock(locks[0]).setMode(request.modes[1])
		e.markDirty(locks[0])
	}
	for position, mode := range detail.blockedModes {
		if mode != resource.NL {
			e.event = wire.Event{Type: wire.EventBlocking, Handle: uint32(locks[position]), Mode: mode}
			e.deliver(binding)
		}
	}
}

// cancelRequest withdraws a request that a master may have queued or granted.
func (e *Engine) cancelRequest(cell arena.Cell, status wire.Status, retryMilliseconds uint64) {
	request := e.getRequest(cell)
	if request.state == requestFailing {
		return
	}
	detail := *e.getDetail(request.detail)
	locks, grantedCount := detail.getLocks(), int(request.position)
	wasSent := request.flags&requestWasSent != 0
	e.startFailing(cell, status, retryMilliseconds)
	if request.flags&requestIsConversion != 0 {
		if wasSent {
			e.markDirty(locks[0])
		} else {
			e.finishConversion(cell)
		}
		return
	}
	for position, lockCell := range locks {
		if wasSent || position < grantedCount {
			e.releaseLock(lockCell)
		} else {
			e.deleteLock(lockCell)
		}
	}
}

func (e *Engine) startFailing(cell arena.Cell, status wire.Status, retryMilliseconds uint64) {
	request := e.getRequest(cell)
	if request.state == requestFailing {
		return
	}
	e.unlistRequest(cell)
	request.state, request.position = requestFailing, uint8(status)
	request.ticket.Store(retryMilliseconds)
	switch status {
	case wire.StatusMemoryLimit:
		e.counters.refusedCount++
	case wire.StatusDeadlock:
		e.counters.deadlockCount++
	default:
	}
}

// reportFailure gives the client the answer to a failing request, unless it has it.
func (e *Engine) reportFailure(request *requestRecord) {
	if request.flags&requestReported == 0 {
		request.flags |= requestReported
		detail := e.getDetail(request.detail)
		e.event = wire.Event{Type: wire.EventFailed, ID: detail.id, Status: wire.Status(request.position), RetryMilliseconds: uint32(request.ticket.Load())}
		e.deliver(e.getBinding(detail.binding))
	}
}

// finishConversion ends a failing conversion. The lock keeps its mode.
func (e *Engine) finishConversion(cell arena.Cell) {
	request := e.getRequest(cell)
	detail := e.getDetail(request.detail)
	lock := e.getLock(detail.locks[0])
	lock.parent = detail.binding
	lock.flags &^= lockHasRequest
	e.reportFailure(request)
	e.freeRequest(cell)
}

// removeFromFailingRequest ends a failing lock request once its last lock is gone.
func (e *Engine) removeFromFailingRequest(cell, lockCell arena.Cell) {
	request := e.getRequest(cell)
	locks := &e.getDetail(request.detail).locks
	locks[slices.Index(locks[:], lockCell)] = 0
	if *locks == [resource.KindCount]arena.Cell{} {
		e.reportFailure(request)
		e.freeRequest(cell)
	}
}
