package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// LockReference is how a client knows a lock: by its handle once it is granted, and before that by its request.
type LockReference struct {
	Handle, RequestID uint32
	HasRequest        bool
}

// HolderDescriber is an optional interface of the Output. Its method must not call the engine.
type HolderDescriber interface {
	DescribeHolder(session SessionID, lock LockReference) wire.Holder
}

func (i *Inspector) describeHolder(cell arena.Cell) wire.Holder {
	describer, isDescriber := i.requester.output.(HolderDescriber)
	if !isDescriber {
		return wire.Holder{}
	}
	lock, reference := i.getLock(cell), LockReference{Handle: uint32(cell)}
	if reference.HasRequest = lock.has(lockHasRequest); reference.HasRequest {
		reference.RequestID = i.getDetail(i.getRequest(lock.parent).detail).id
	}
	return describer.DescribeHolder(i.getLockBinding(lock).session, reference)
}

// DescribeRequest returns the lock that a request waits for, without its age, or nil if the request is unknown.
func (i *Inspector) DescribeRequest(id SessionID, requestID uint32) *wire.ListedLock {
	requestCell := i.findRequest(id, requestID)
	if requestCell == 0 {
		return nil
	}
	request := i.getRequest(requestCell)
	cell := i.getDetail(request.detail).locks[request.grantedCount]
	entry := i.describeWaiter(cell, request, int(request.grantedCount))
	i.completeEntry(cell, entry)
	return entry
}

// describeWaiter starts the entry of the lock at index in request.
func (i *Inspector) describeWaiter(cell arena.Cell, request *requestRecord, index int) *wire.ListedLock {
	entry := &wire.ListedLock{Mode: request.modes[index], IsWaiting: true}
	if index == int(request.grantedCount) {
		entry.Ticket = request.ticket.Load()
	}
	if lock := i.getLock(cell); lock.isHeld() {
		entry.ConvertingSequence = lock.sequence.Load()
	}
	return entry
}
