package engine

import (
	"fmt"
	"math"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

type session struct {
	isOpen   bool
	pid      int32
	command  string
	bindings arena.Cell
}

type sessionTable struct {
	byID []session // index 0 is unused
	free []SessionID
	// closing holds the closed sessions whose locks are not all released.
	closing []SessionID
}

// OpenSession registers a client. pid and command appear in lock dumps.
func (e *Engine) OpenSession(pid int32, command string) (SessionID, error) {
	sessions := &e.sessions
	if len(sessions.byID) == 0 {
		sessions.byID = make([]session, 1)
	}
	var id SessionID
	switch last := len(sessions.free) - 1; {
	case last >= 0:
		id, sessions.free = sessions.free[last], sessions.free[:last]
	case len(sessions.byID) > math.MaxUint16:
		return 0, fmt.Errorf("the node has reached its limit of %d sessions", math.MaxUint16)
	default:
		id, sessions.byID = SessionID(len(sessions.byID)), append(sessions.byID, session{})
	}
	sessions.byID[id] = session{isOpen: true, pid: pid, command: command}
	return id, nil
}

// CloseSession withdraws a client's requests and releases its locks, as those
// of a failed holder. The session gets no further event.
func (e *Engine) CloseSession(id SessionID) {
	if closed := &e.sessions.byID[id]; closed.isOpen {
		closed.isOpen = false
		e.sessions.closing = append(e.sessions.closing, id)
	}
}

// releaseClosedSessions releases a slice of the closed sessions' locks and reports whether more can be released at once.
func (e *Engine) releaseClosedSessions() bool {
	sessions := &e.sessions
	for budget := 1024; len(sessions.closing) > 0; {
		id := sessions.closing[0]
		if sessions.byID[id].bindings == 0 {
			sessions.closing, sessions.free = sessions.closing[1:], append(sessions.free, id)
			continue
		}
		if budget <= 0 {
			return true
		}
		if !e.canAllocate(0, e.memory.watermarks.Records) && e.getBufferBytes() > e.config.CapBytes/50 {
			return false // wait until peers acknowledge the releases so far
		}
		budget -= e.releaseBinding(sessions.byID[id].bindings)
		// Take turns, so that a large session does not delay a small one.
		sessions.closing = append(sessions.closing[1:], id)
	}
	return false
}

// releaseBinding releases the locks of a closed session's binding and returns their number.
func (e *Engine) releaseBinding(bindingCell arena.Cell) int {
	binding := e.getBinding(bindingCell)
	sessionBindingList.Remove(e.cells, &e.sessions.byID[binding.session].bindings, bindingCell)
	binding.flags |= bindingDetached
	// Withdrawing a request frees its other locks too, so walk a copy of the list.
	cells := e.cellBuffer[:0]
	lockList.Each(e.cells, binding.locks, func(cell arena.Cell) { cells = append(cells, cell) })
	for _, cell := range cells {
		if !e.cells.HasTag(cell, tagLock) || e.getLock(cell).has(lockReleasing) {
			continue
		}
		if lock := e.getLock(cell); e.isKnownToClient(lock) {
			e.unlock(cell, wire.FlagInvalidate, nil)
		} else {
			e.cancelRequest(lock.parent, wire.StatusCanceled, 0)
		}
	}
	if cap(cells) <= 4096 {
		e.cellBuffer = cells
	}
	return len(cells)
}

// deliver passes e.event to the client of binding, if it is still connected.
func (e *Engine) deliver(binding *bindingRecord) {
	if binding.flags&bindingDetached == 0 && e.sessions.byID[binding.session].isOpen {
		e.output.DeliverEvent(binding.session, &e.event)
	}
}

// bindingSearchLimit bounds the search for a session's binding in a group. A
// second binding of the same session costs one cell and is otherwise harmless.
const bindingSearchLimit = 16

// findOrCreateBinding allocates at most two cells.
func (e *Engine) findOrCreateBinding(groupCell arena.Cell, id SessionID, owner uint32) arena.Cell {
	requester := e.getRequester(groupCell)
	cell := requester.bindings
	for count := 0; cell != 0 && count < bindingSearchLimit; count++ {
		if binding := e.getBinding(cell); binding.session == id && binding.flags&bindingDetached == 0 && e.getOwner(cell) == owner {
			return cell
		}
		cell = groupBindingList.GetNext(e.cells, requester.bindings, cell)
	}
	cell = e.allocateRequesterCell(tagBinding)
	binding := e.getBinding(cell)
	binding.session, binding.group = id, groupCell
	groupBindingList.PushFront(e.cells, &requester.bindings, cell)
	sessionBindingList.PushBack(e.cells, &e.sessions.byID[id].bindings, cell)
	if owner != 0 {
		binding.flags |= bindingHasOwner
		arena.Get[ownerRecord](e.cells, e.attachments.Attach(cell, tagOwner, 0), tagOwner).owner = owner
		e.memory.requesterCells++
	}
	return cell
}

// getOwner returns the thread of control that a binding's locks belong to, or zero.
func (e *Engine) getOwner(bindingCell arena.Cell) uint32 {
	if e.getBinding(bindingCell).flags&bindingHasOwner == 0 {
		return 0
	}
	return arena.Get[ownerRecord](e.cells, e.attachments.Find(bindingCell, tagOwner, 0), tagOwner).owner
}

func (e *Engine) deleteBinding(cell arena.Cell) {
	binding := e.getBinding(cell)
	groupBindingList.Remove(e.cells, &e.getRequester(binding.group).bindings, cell)
	if binding.flags&bindingDetached == 0 {
		sessionBindingList.Remove(e.cells, &e.sessions.byID[binding.session].bindings, cell)
	}
	if binding.flags&bindingHasOwner != 0 {
		e.attachments.Detach(e.attachments.Find(cell, tagOwner, 0))
		e.memory.requesterCells--
	}
	e.freeRequesterCell(cell)
}
