package requester

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A request that fails is reported once the master has undone it, so that the client's next request sees no trace.

// failRequest withdraws a request that a master may have queued or granted.
func (r *Requester) failRequest(cell arena.Cell, reason failure) {
	request := *r.getRequest(cell)
	detail := r.replaceByFailure(cell, reason)
	for index, lockCell := range detail.getLocks() {
		lock := r.getLock(lockCell)
		isAtMaster := request.has(requestWasSent) || index < int(request.grantedCount)
		if binding := r.getBinding(detail.binding); lock.isCarrier(binding) {
			r.combiner.failMembers(lockCell, reason)
		} else if binding.session == internalSession {
			r.dropInternalLock(binding.group, lock, reason)
		}
		switch isConversion := lock.has(lockHasHandle); {
		case isConversion && isAtMaster:
			r.markDirty(lockCell, lock)
		case isConversion:
			r.detachFailure(lock)
		case isAtMaster || lock.has(lockCombined):
			r.releaseLock(lockCell, lock)
		default:
			r.deleteLock(lockCell)
		}
	}
}

// replaceByFailure frees a request, makes a failure the parent of its locks, and returns a copy of its detail.
func (r *Requester) replaceByFailure(requestCell arena.Cell, reason failure) requestDetail {
	var detail requestDetail
	r.deleteRequest(requestCell, &detail)
	cell := r.allocateCell(store.TagFailure)
	record := r.getFailure(cell)
	record.id, record.binding, record.failure = detail.id, detail.binding, reason
	for _, lockCell := range detail.getLocks() {
		lock := r.getLock(lockCell)
		lock.parent = cell
		lock.flags |= lockHasFailure
		record.lockCount++
	}
	if reason.status == wire.StatusDeadlock {
		r.Counters.DeadlockCount++
	}
	return detail
}

// detachFailure notes that a lock's part of a failed request is undone, and reports the failure after the last.
func (r *Requester) detachFailure(lock *lockRecord) {
	cell, record := lock.parent, r.getFailure(lock.parent)
	lock.parent = record.binding
	lock.flags &^= lockHasFailure
	record.lockCount--
	if record.lockCount == 0 {
		r.reportFailureOnce(record)
		r.freeCell(cell)
	}
}

func (r *Requester) reportFailureOnce(record *failureRecord) {
	if !record.isReported {
		record.isReported = true
		r.reportFailure(r.getBinding(record.binding).session, record.id, record.failure)
	}
}

func (r *Requester) reportFailure(id SessionID, requestID uint32, reason failure) {
	r.event = wire.Event{Type: wire.EventFailed, ID: requestID, Status: reason.status}
	if reason.status == wire.StatusMemoryLimit {
		r.event.RetryMilliseconds = uint32(reason.retryMilliseconds)
		r.event.Payload = fmt.Appendf(nil, limitDescriptions[reason.limit], reason.node)
	}
	r.deliver(id)
}
