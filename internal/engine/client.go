package engine

import (
	"errors"
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// HandleRequest applies a client's lock, conversion, downgrade, unlock or cancellation.
func (e *Engine) HandleRequest(id SessionID, request *wire.Request) {
	if !e.sessions.byID[id].isOpen {
		return
	}
	var violation error
	switch request.Type {
	case wire.RequestLock:
		violation = e.handleLockRequest(id, request)
	case wire.RequestConvert:
		violation = e.handleConvertRequest(id, request)
	case wire.RequestDowngrade, wire.RequestUnlock:
		violation = e.handleWeakenRequest(id, request)
	case wire.RequestCancel:
		if cell := e.findRequest(id, request.ID); cell != 0 {
			e.cancelRequest(cell, wire.StatusCanceled, 0)
		}
	default:
		violation = fmt.Errorf("request type %d is not a lock operation", request.Type)
	}
	if violation != nil {
		e.output.CloseSession(id, violation)
	}
}

func (e *Engine) rejectRequest(id SessionID, request *wire.Request, reason error) {
	e.event = wire.Event{Type: wire.EventFailed, ID: request.ID, Status: wire.StatusInvalid, Payload: []byte(reason.Error())}
	e.output.DeliverEvent(id, &e.event)
}

func (e *Engine) refuseRequest(id SessionID, request *wire.Request) {
	e.counters.refusedCount++
	e.event = wire.Event{Type: wire.EventFailed, ID: request.ID, Status: wire.StatusMemoryLimit, RetryMilliseconds: uint32(e.computeRetryHint())}
	e.output.DeliverEvent(id, &e.event)
}

func (e *Engine) checkRequestID(id SessionID, request *wire.Request) error {
	if e.findRequest(id, request.ID) != 0 {
		return fmt.Errorf("request ID %d is already in use", request.ID)
	}
	return nil
}

// checkLockRequest returns the number of locks that a valid request asks for.
func checkLockRequest(request *wire.Request) (lockCount int, err error) {
	for kind, mode := range request.Modes {
		if mode.IsValid() {
			lockCount++
		} else if mode != resource.NoMode {
			return 0, fmt.Errorf("unknown lock mode %d for kind %v", mode, resource.Kind(kind))
		}
	}
	if lockCount == 0 {
		return 0, errors.New("lock request names no kind")
	}
	return lockCount, resource.CheckName(len(request.Lockspace), len(request.Name))
}

func (e *Engine) handleLockRequest(id SessionID, request *wire.Request) error {
	if err := e.checkRequestID(id, request); err != nil {
		return err
	}
	lockCount, err := checkLockRequest(request)
	if err != nil {
		e.rejectRequest(id, request, err)
		return nil
	}
	key, file := e.buildKey(request.Lockspace, request.Name)
	const bindingCells = 2
	if !e.canAdmit(countGroupCells(len(key)) + bindingCells + requestCells + lockCount) {
		e.refuseRequest(id, request)
		return nil
	}
	e.counters.operationCount += uint64(lockCount)
	groupCell := e.findOrCreateRequester(key)
	bindingCell := e.findOrCreateBinding(groupCell, id, request.Owner)
	requestCell := e.createRequest(bindingCell, request)
	record := e.getRequest(requestCell)
	detail, binding := e.getDetail(record.detail), e.getBinding(bindingCell)
	flags := lockHasRequest | selectFlags(request.Flags&wire.FlagNotify != 0, lockNotify) |
		selectFlags(request.Flags&wire.FlagValue != 0, lockReadsValue) |
		selectFlags(request.Flags&wire.FlagReclaimable != 0, lockReclaimable)
	position := 0
	for kind, mode := range request.Modes {
		if mode == resource.NoMode {
			continue
		}
		cell := e.allocateRequesterCell(tagLock)
		lock := e.getLock(cell)
		lock.flags, lock.parent = flags, requestCell
		lock.packed = file<<5 | uint16(kind)<<3 | uint16(resource.NoMode)
		lockList.PushBack(e.cells, &binding.locks, cell)
		detail.locks[position], record.modes[position] = cell, mode
		position++
	}
	if flags&lockReclaimable != 0 {
		e.counters.reclaimableLocks += int64(lockCount)
	}
	e.submitRequest(groupCell, requestCell)
	return nil
}

// selectFlags returns flags if condition holds, and else none.
func selectFlags[T ~uint8 | ~uint16](condition bool, flags T) T {
	if condition {
		return flags
	}
	return 0
}

// findClientLock returns the lock that a session's handle names.
func (e *Engine) findClientLock(id SessionID, handle uint32) (*lockRecord, error) {
	if cell := arena.Cell(handle); e.cells.HasTag(cell, tagLock) {
		lock := e.getLock(cell)
		binding := e.getBinding(e.getBindingCell(lock))
		if binding.session == id && binding.flags&bindingDetached == 0 && e.isKnownToClient(lock) && !lock.has(lockReleasing) {
			return lock, nil
		}
	}
	return nil, fmt.Errorf("handle %d is not a lock that this connection holds", handle)
}

func (e *Engine) handleConvertRequest(id SessionID, request *wire.Request) error {
	lock, err := e.findClientLock(id, request.Handle)
	if err = errors.Join(err, e.checkRequestID(id, request)); err != nil {
		return err
	}
	switch {
	case !request.Mode.IsValid():
		e.rejectRequest(id, request, fmt.Errorf("unknown lock mode %d", request.Mode))
	case lock.has(lockHasRequest):
		e.rejectRequest(id, request, errors.New("the lock already has an unanswered conversion"))
	case lock.getMode().Covers(request.Mode):
		e.rejectRequest(id, request, fmt.Errorf("%v to %v is a downgrade, not a conversion", lock.getMode(), request.Mode))
	case !e.canAllocate(requestCells, e.memory.watermarks.Rebuild):
		e.refuseRequest(id, request)
	default:
		e.counters.operationCount++
		bindingCell := lock.parent
		requestCell := e.createRequest(bindingCell, request)
		record := e.getRequest(requestCell)
		// Between PR and CW the master must count both modes until the requester
		// has the grant. That equals PW, from which the requester then downgrades.
		record.modes[0], record.modes[1] = lock.getMode().Join(request.Mode), request.Mode
		record.flags |= requestIsConversion
		e.getDetail(record.detail).locks[0] = arena.Cell(request.Handle)
		lock.parent = requestCell
		lock.flags |= lockHasRequest
		if lock.has(lockUnsettled) {
			record.state = requestDeferred
		} else {
			e.submitRequest(e.getBinding(bindingCell).group, requestCell)
		}
	}
	return nil
}

func (e *Engine) handleWeakenRequest(id SessionID, request *wire.Request) error {
	lock, err := e.findClientLock(id, request.Handle)
	switch {
	case err != nil:
		return err
	case request.Value != nil && !lock.getMode().CanWriteValue():
		return fmt.Errorf("a holder of %v cannot set the value block", lock.getMode())
	case request.Type == wire.RequestUnlock:
		e.unlock(arena.Cell(request.Handle), request.Flags, request.Value)
	case !request.Mode.IsValid() || !lock.getMode().Covers(request.Mode):
		return fmt.Errorf("%v to %v is not a downgrade", lock.getMode(), request.Mode)
	case lock.has(lockHasRequest):
		return fmt.Errorf("lock %d has an unanswered conversion", request.Handle)
	default:
		e.counters.operationCount++
		e.applyClientFlags(arena.Cell(request.Handle), request.Flags, request.Value)
		lock.setMode(request.Mode)
		e.markDirty(arena.Cell(request.Handle))
	}
	return nil
}

// unlock releases a lock that the client holds.
func (e *Engine) unlock(cell arena.Cell, flags wire.Flags, value *resource.Value) {
	e.counters.operationCount++
	e.counters.heldLocks--
	lock := e.getLock(cell)
	if lock.has(lockHasRequest) {
		// The release also removes the conversion from the master's queue.
		e.startFailing(lock.parent, wire.StatusCanceled, 0)
		e.finishConversion(lock.parent)
	}
	lock.flags &^= lockConfirm
	e.applyClientFlags(cell, flags, value)
	e.releaseLock(cell)
}

// applyClientFlags records the confirmation and the value change that an unlock or downgrade asks for.
func (e *Engine) applyClientFlags(cell arena.Cell, flags wire.Flags, value *resource.Value) {
	lock := e.getLock(cell)
	lock.flags |= selectFlags(flags&wire.FlagAcknowledge != 0, lockConfirm)
	if flags&wire.FlagInvalidate != 0 {
		value = nil
	} else if value == nil {
		return
	}
	if lock.getMode().CanWriteValue() {
		e.storeValueCopy(cell, value)
		lock.flags |= lockChangedValue
	}
}
