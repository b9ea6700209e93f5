package requester

import (
	"errors"
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// HandleRequest applies a client's lock, conversion, downgrade, unlock or cancellation, for which CanHandle holds.
func (r *Requester) HandleRequest(id SessionID, request *wire.Request) {
	if !r.sessions.byID[id].isOpen {
		return
	}
	var violation error
	switch request.Type {
	case wire.RequestLock:
		violation = r.handleLockRequest(id, request)
	case wire.RequestConvert:
		violation = r.handleConvertRequest(id, request)
	case wire.RequestDowngrade, wire.RequestUnlock:
		violation = r.handleWeakenRequest(id, request)
	case wire.RequestCancel:
		if cell := r.findRequest(id, request.ID); cell != 0 {
			r.failRequest(cell, failure{status: wire.StatusCanceled})
		}
	default:
		violation = fmt.Errorf("request type %d is not a lock operation", request.Type)
	}
	if violation != nil {
		r.output.CloseSession(id, violation)
	}
}

func (r *Requester) rejectRequest(id SessionID, request *wire.Request, reason error) {
	r.event = wire.Event{Type: wire.EventFailed, ID: request.ID, Status: wire.StatusInvalid}
	r.event.Payload = []byte(reason.Error())
	r.deliver(id)
}

func (r *Requester) checkRequestID(id SessionID, request *wire.Request) error {
	// The replay of a held lock may get no request, so its ID is not checked either.
	if (request.Replay == nil || request.Replay.Ticket != 0) && r.findRequest(id, request.ID) != 0 {
		return fmt.Errorf("request ID %d is already in use", request.ID)
	}
	return nil
}

// checkLockRequest returns the number of locks that a valid request asks for.
func checkLockRequest(request *wire.Request) (lockCount int, err error) {
	for kind, mode := range &request.Modes {
		if mode.IsValid() {
			lockCount++
		} else if mode != resource.NoMode {
			return 0, fmt.Errorf("unknown lock mode %d for kind %v", mode, resource.Kind(kind))
		}
	}
	if lockCount == 0 {
		return 0, errors.New("lock request names no kind")
	}
	if request.Range != nil {
		if err := checkRangeRequest(request, lockCount); err != nil {
			return 0, err
		}
	}
	return lockCount, resource.CheckName(len(request.Lockspace), len(request.Name))
}

func toRequestFlags(flags wire.Flags) requestFlags {
	return selectFlags(flags&wire.FlagTry != 0, requestTry) |
		selectFlags(flags&wire.FlagIgnoreWaiters != 0, requestTry|requestIgnoresWaiters) |
		selectFlags(flags&wire.FlagReportQueued != 0, requestReportsQueued)
}

func toLockFlags(flags wire.Flags) lockFlags {
	return selectFlags(flags&wire.FlagNotify != 0, lockNotify) |
		selectFlags(flags&wire.FlagNotifyTry != 0, lockNotifyTry) |
		selectFlags(flags&wire.FlagValue != 0, lockReadsValue) |
		selectFlags(flags&wire.FlagReclaimable != 0, lockReclaimable)
}

func (r *Requester) handleLockRequest(id SessionID, request *wire.Request) error {
	if err := r.checkRequestID(id, request); err != nil {
		return err
	}
	lockCount, err := checkLockRequest(request)
	if err == nil && request.Replay != nil {
		err = r.Replayer.checkRequest(request, lockCount)
	}
	if err != nil {
		r.rejectRequest(id, request, err)
		return nil
	}
	var parsed lockRequest
	parsed.id, parsed.owner, parsed.modes, parsed.lockCount = request.ID, Owner{id, request.Owner}, request.Modes, lockCount
	parsed.lockFlags, parsed.requestFlags = toLockFlags(request.Flags), toRequestFlags(request.Flags)
	if request.Flags&(wire.FlagAllowDelegation|wire.FlagValue) == wire.FlagAllowDelegation && request.Owner == 0 {
		parsed.requestFlags |= requestAllowsDelegation
	}
	parsed.file, parsed.replay = r.buildKey(request), request.Replay
	hash := request.Parse.Hash
	request.Parse = resource.Parse{} // the caller may reuse the request for another name
	if request.Range != nil {
		parsed.setRange(*request.Range)
	}
	if r.admitRequest(hash, r.keyBuffer, &parsed) {
		r.Activity.Client.Count += uint64(lockCount)
	}
	return nil
}

// buildKey puts the group key of a lock request into r.keyBuffer, and returns its file.
func (r *Requester) buildKey(request *wire.Request) (file resource.File) {
	r.keyBuffer, file = request.Parse.AppendGroupKey(r.keyBuffer[:0], request.Lockspace, request.Name, r.View.GroupDigits)
	return file
}

// findClientLock returns the lock that a session's handle names.
func (r *Requester) findClientLock(id SessionID, handle uint32) (*lockRecord, error) {
	if lock := r.findLock(handle); lock != nil && lock.isHeld() && r.getLockBinding(lock).session == id {
		return lock, nil
	}
	return nil, fmt.Errorf("handle %d is not a lock that this connection holds", handle)
}

func (r *Requester) handleConvertRequest(id SessionID, request *wire.Request) error {
	lock, err := r.findClientLock(id, request.Handle)
	if err := errors.Join(err, r.checkRequestID(id, request)); err != nil {
		return err
	}
	limitBytes := r.Memory.Admission - r.Memory.ClusterExcessBytes
	if request.Replay != nil {
		limitBytes, err = r.Memory.Rebuild, r.Replayer.checkRequest(request, 0)
	}
	switch {
	case err != nil:
		r.rejectRequest(id, request, err)
	case !request.Mode.IsValid():
		r.rejectRequest(id, request, fmt.Errorf("unknown lock mode %d", request.Mode))
	case lock.has(lockHasRequest | lockHasFailure):
		r.rejectRequest(id, request, errors.New("the lock already has an unanswered conversion"))
	case lock.hasRange():
		r.rejectRequest(id, request, errors.New("a range lock cannot be converted: its owner locks the range again"))
	case lock.getMode().Covers(request.Mode):
		r.rejectRequest(id, request, fmt.Errorf("%v to %v is a downgrade, not a conversion",
			lock.getMode(), request.Mode))
	case !r.Memory.CanAllocate(countRequestCells(r.getBinding(lock.parent).hasOwner), limitBytes):
		r.reportFailure(id, request.ID, r.recordRefusal(peer.LimitAdmission, r.Self, 0))
		if request.Replay != nil {
			r.markDirty(arena.Cell(request.Handle), lock) // the master has kept the conversion
		}
	default:
		r.Activity.Client.Count++
		r.startConversion(lock, request)
	}
	return nil
}

func (r *Requester) startConversion(lock *lockRecord, request *wire.Request) {
	groupCell := r.getBinding(lock.parent).group
	if lock.isOnlyLocal() {
		r.startRegistration(groupCell, lock)
		r.markDirty(arena.Cell(request.Handle), lock)
	}
	created := r.createRequest(lock.parent, request.ID, toRequestFlags(request.Flags))
	created.addLock(0, arena.Cell(request.Handle), lock, request.Mode)
	if created.modes[keptModeIndex] = request.Mode; request.Flags&wire.FlagAcknowledge != 0 {
		created.modes[keptModeIndex] = lock.getMode().Join(request.Mode) // a client that misses the grant replays the old mode
	}
	switch {
	case lock.has(lockUnconfirmed):
		created.state = requestDeferred
		r.Inquirer.inquireIfDemoted(groupCell)
	case request.Replay != nil:
		created.flags |= requestWasSent
		r.Replayer.startRequest(groupCell, created.cell, request.Replay)
	default:
		r.submitRequest(groupCell, created.cell)
	}
}

func (r *Requester) handleWeakenRequest(id SessionID, request *wire.Request) error {
	lock, err := r.findClientLock(id, request.Handle)
	switch cell := arena.Cell(request.Handle); {
	case err != nil:
		return err
	case request.Value != nil && !lock.getMode().CanWriteValue():
		return fmt.Errorf("a holder of %v cannot set the value block", lock.getMode())
	case lock.hasRange() &&
		(request.Value != nil || request.Type == wire.RequestDowngrade && request.Mode != resource.PR):
		return fmt.Errorf("range lock %d has no value block, and no mode but PR and EX", request.Handle)
	case request.Type == wire.RequestUnlock:
		r.unlock(cell, lock, request.Flags, request.Value)
	case !request.Mode.IsValid() || !lock.getMode().Covers(request.Mode):
		return fmt.Errorf("%v to %v is not a downgrade", lock.getMode(), request.Mode)
	case lock.has(lockHasRequest | lockHasFailure):
		return fmt.Errorf("lock %d has an unanswered conversion", request.Handle)
	default:
		r.Activity.Client.Count++
		r.applyClientFlags(cell, lock, request.Flags, request.Value)
		lock.setMode(request.Mode)
		r.markDirty(cell, lock)
	}
	return nil
}

// unlock releases a lock that the client holds.
func (r *Requester) unlock(cell arena.Cell, lock *lockRecord, flags wire.Flags, value *resource.Value) {
	r.Activity.Client.Count++
	r.Counters.HeldLocks--
	r.Reclaimer.interval.recordRelease(lock)
	// The release also removes a conversion from the master's queue.
	if lock.has(lockHasRequest) {
		r.replaceByFailure(lock.parent, failure{status: wire.StatusCanceled})
	}
	if lock.has(lockHasFailure) {
		r.detachFailure(lock)
	}
	lock.flags &^= lockConfirm
	r.applyClientFlags(cell, lock, flags, value)
	r.releaseLock(cell, lock)
}

// applyClientFlags records the confirmation and the value change that an unlock or downgrade asks for.
func (r *Requester) applyClientFlags(cell arena.Cell, lock *lockRecord, flags wire.Flags, value *resource.Value) {
	lock.flags |= selectFlags(flags&wire.FlagAcknowledge != 0, lockConfirm)
	if flags&wire.FlagInvalidate != 0 {
		value = nil
	} else if value == nil {
		return
	}
	if lock.getMode().CanWriteValue() {
		r.storeValueCopy(cell, lock, value)
		if lock.flags |= lockChangedValue; value == nil {
			return
		}
		if r.UnsentStores.addUnsentStore(lock); !lock.has(lockReadsValue) {
			r.Protector.requireProtection(lock)
		}
	}
}
