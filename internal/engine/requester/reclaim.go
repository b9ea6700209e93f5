package requester

import (
	"cmp"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Under memory pressure, and while it drains, the node asks its clients for their reclaimable locks, the oldest first.

const (
	// In one housekeeping interval, the node asks for at most maxUnansweredReclaims locks that are not then released.
	maxUnansweredReclaims = 1024
	// It examines reclaimVisits locks, and visitsPerReclaim more for each that it asks for.
	reclaimVisits    = 64 << 10
	visitsPerReclaim = 16
	// It asks for at most one of each locksPerReclaim locks that its clients hold.
	locksPerReclaim = 6
)

type reclaimState struct {
	// wasRefused is set if a request has been refused for a node's memory since the last housekeeping.
	wasRefused bool
	// isForDrain limits the interval to the sessions of AllowDrainReclaim.
	isForDrain bool
	// These are left of the interval's limits.
	lockCount, unansweredCount, visitCount int
	// sessionCount sessions, from sessionIndex on, are left to visit, so that no lock is asked for twice.
	sessionIndex, sessionCount int
}

// ScheduleReclaim starts one housekeeping interval. isPressureReal is false while idle state is being evicted.
func (r *Requester) ScheduleReclaim(isPressureReal bool) {
	// The node's locks also take memory at other masters, so a full cluster counts as pressure.
	isNeeded := r.reclaim.wasRefused || r.GetMeanUsedBytes() > r.Memory.Shed ||
		isPressureReal && r.Memory.IsUnderPressure()
	r.reclaim = reclaimState{sessionIndex: r.reclaim.sessionIndex, isForDrain: r.IsDraining && !isNeeded}
	if (isNeeded || r.IsDraining) && r.reclaimableCount > 0 {
		if r.reclaim.lockCount = int(r.Counters.HeldLocks); isNeeded {
			r.reclaim.lockCount = r.reclaim.lockCount/locksPerReclaim + 1
		}
		r.reclaim.unansweredCount, r.reclaim.visitCount = maxUnansweredReclaims, reclaimVisits
		r.reclaim.sessionCount = len(r.sessions.byID)
	}
}

// AllowDrainReclaim makes the node ask for all reclaimable locks of a session while it drains.
func (r *Requester) AllowDrainReclaim(id SessionID) { r.sessions.byID[id].allowsDrainReclaim = true }

// CanReclaim reports whether Reclaim has work.
func (r *Requester) CanReclaim() bool {
	state := &r.reclaim
	return min(state.sessionCount, state.lockCount, state.unansweredCount, state.visitCount) > 0
}

// Reclaim asks for reclaimable locks while the work budget lasts.
func (r *Requester) Reclaim() {
	state := &r.reclaim
	for r.CanReclaim() && r.Cells.HasWorkBudget() {
		r.Cells.AddWork(1)
		client := r.sessions.byID[state.sessionIndex]
		if client.isOpen && client.reclaimableCount > 0 && (client.allowsDrainReclaim || !state.isForDrain) {
			first := cmp.Or(r.inSession.Take(&client.cursor), r.getFirstLock(client.bindings))
			r.inSession.Set(&client.cursor, r.visitLocks(&r.inSession, first, r.reclaimLock))
			if client.cursor.IsSet() && r.CanReclaim() {
				return
			}
		}
		state.sessionIndex = (state.sessionIndex + 1) % len(r.sessions.byID)
		state.sessionCount--
	}
}

func (r *Requester) reclaimLock(cell arena.Cell, lock *lockRecord) bool {
	if !r.CanReclaim() {
		return false
	}
	state := &r.reclaim
	state.visitCount--
	if lock.isHeld() && lock.flags&(lockReclaimable|lockHasRequest|lockHasFailure) == lockReclaimable {
		r.event = wire.Event{Type: wire.EventReclaim, Handle: uint32(cell)}
		r.deliver(r.getBinding(lock.parent).session)
		r.Counters.ReclaimCount++
		state.lockCount--
		state.unansweredCount--
		state.visitCount += visitsPerReclaim
	}
	return true
}

// recordRelease lets the node ask for another lock in place of one that its client has released.
func (s *reclaimState) recordRelease(lock *lockRecord) {
	if lock.has(lockReclaimable) {
		s.unansweredCount = min(s.unansweredCount+1, maxUnansweredReclaims)
	}
}
