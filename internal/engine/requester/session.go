package requester

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// internalSession holds the locks that the requester takes for itself. It gets no event.
const internalSession SessionID = 0

type session struct {
	isOpen   bool
	pid      int32
	command  string
	bindings arena.Cell
	// cellCount estimates the memory of the session's locks, with the keys of their groups.
	cellCount        int
	requestCount     int
	reclaimableCount int
	// cursor is the next lock to reclaim, or after the session has closed the next one to release.
	cursor             arena.Cursor
	isClosing          bool // the session is in sessionTable.closing
	allowsDrainReclaim bool
}

type sessionTable struct {
	byID []*session
	// free holds the IDs that no record refers to.
	free    []SessionID
	closing container.Queue[SessionID]
}

const (
	// A session must leave free a quarter of the bytes that it holds beyond exemptCells, up to a limit.
	exemptCells      = 256
	cellsPerHeadroom = 4
	// Up to maxUrgentRequests unanswered requests of a session do not wait behind those of pipelining sessions.
	maxUrgentRequests = 8
)

func (s *session) getHeadroomBits() uint8 {
	return uint8(bits.Len(uint(max(s.cellCount-exemptCells, 0) * store.CellCost / cellsPerHeadroom)))
}

func (s *session) getRequestClass() network.Class {
	if s.requestCount <= maxUrgentRequests {
		return network.Urgent
	}
	return network.Request
}

// OpenSession registers a client. pid and command appear in lock dumps.
func (r *Requester) OpenSession(pid int32, command string) (SessionID, error) {
	sessions := &r.sessions
	var id SessionID
	switch last := len(sessions.free) - 1; {
	case last >= 0:
		id, sessions.free = sessions.free[last], sessions.free[:last]
	case len(sessions.byID) > math.MaxUint16:
		return 0, fmt.Errorf("the node has reached its limit of %d sessions", math.MaxUint16)
	default:
		id, sessions.byID = SessionID(len(sessions.byID)), append(sessions.byID, nil)
	}
	sessions.byID[id] = &session{isOpen: true, pid: pid, command: command}
	return id, nil
}

// SetSessionPID replaces the pid of OpenSession.
func (r *Requester) SetSessionPID(id SessionID, pid int32) { r.sessions.byID[id].pid = pid }

// CloseSession withdraws a client's requests and releases its locks, as those
// of a failed holder. The session gets no further event.
func (r *Requester) CloseSession(id SessionID) {
	if closed := r.sessions.byID[id]; closed.isOpen {
		closed.isOpen, closed.isClosing = false, true
		r.inSession.Take(&closed.cursor)
		r.inSession.Set(&closed.cursor, r.getFirstLock(closed.bindings))
		r.sessions.closing.Push(id)
	}
}

// HasClosingSessions reports whether ReleaseClosedSessions has work.
func (r *Requester) HasClosingSessions() bool { return r.sessions.closing.Len() > 0 }

// ReleaseClosedSessions releases the locks of closed sessions while the work budget
// lasts. The sessions take turns, so that a large one does not delay a small one.
func (r *Requester) ReleaseClosedSessions() {
	for r.HasClosingSessions() && r.Cells.HasWorkBudget() {
		id := r.sessions.closing.Pop()
		closed := r.sessions.byID[id]
		r.inSession.Set(&closed.cursor, r.visitLocks(&r.inSession, r.inSession.Take(&closed.cursor), r.abandonLock))
		closed.isClosing = closed.cursor.IsSet()
		if closed.isClosing {
			r.sessions.closing.Push(id)
		}
		r.freeSessionIfUnused(id)
	}
}

func (r *Requester) abandonLock(cell arena.Cell, lock *lockRecord) bool {
	if lock.isHeld() {
		r.unlock(cell, lock, wire.FlagInvalidate, nil)
	} else if lock.has(lockHasRequest) {
		r.failRequest(lock.parent, failure{status: wire.StatusCanceled})
	}
	return true
}

func (r *Requester) freeSessionIfUnused(id SessionID) {
	closed := r.sessions.byID[id]
	if !closed.isOpen && !closed.isClosing && closed.bindings == 0 && id != internalSession {
		r.sessions.free = append(r.sessions.free, id)
	}
}

// deliver passes r.event to a client, if it is still connected.
func (r *Requester) deliver(id SessionID) {
	if r.sessions.byID[id].isOpen {
		r.output.DeliverEvent(id, &r.event)
	}
}
