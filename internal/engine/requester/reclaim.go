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

// Reclaimer is the part of the requester that asks for those locks.
type Reclaimer struct {
	*recordTable
	requester        *Requester
	reclaimableCount int
	interval         reclaimState
}

// ScheduleReclaim starts one housekeeping interval. isPressureReal is false while idle state is being evicted.
func (c *Reclaimer) ScheduleReclaim(isPressureReal bool) {
	// The node's locks also take memory at other masters, so a full cluster counts as pressure.
	isNeeded := c.interval.wasRefused || c.GetMeanUsedBytes() > c.Memory.Shed ||
		isPressureReal && c.Memory.IsUnderPressure()
	c.interval = reclaimState{sessionIndex: c.interval.sessionIndex, isForDrain: c.IsDraining && !isNeeded}
	if (isNeeded || c.IsDraining) && c.reclaimableCount > 0 {
		if c.interval.lockCount = int(c.requester.Counters.HeldLocks); isNeeded {
			c.interval.lockCount = c.interval.lockCount/locksPerReclaim + 1
		}
		c.interval.unansweredCount, c.interval.visitCount = maxUnansweredReclaims, reclaimVisits
		c.interval.sessionCount = len(c.sessions.byID)
	}
}

// AllowDrainReclaim makes the node ask for all reclaimable locks of a session while it drains.
func (c *Reclaimer) AllowDrainReclaim(id SessionID) { c.sessions.byID[id].allowsDrainReclaim = true }

// CanReclaim reports whether Reclaim has work.
func (c *Reclaimer) CanReclaim() bool {
	state := &c.interval
	return min(state.sessionCount, state.lockCount, state.unansweredCount, state.visitCount) > 0
}

// Reclaim asks for reclaimable locks while the work budget lasts.
func (c *Reclaimer) Reclaim() {
	state := &c.interval
	for c.CanReclaim() && c.Cells.HasWorkBudget() {
		c.Cells.AddWork(1)
		client := c.sessions.byID[state.sessionIndex]
		if client.isOpen && client.reclaimableCount > 0 && (client.allowsDrainReclaim || !state.isForDrain) {
			first := cmp.Or(c.inSession.Take(&client.cursor), c.getFirstLock(client.bindings))
			c.inSession.Set(&client.cursor, c.visitLocks(&c.inSession, first, c.reclaimLock))
			if client.cursor.IsSet() && c.CanReclaim() {
				return
			}
		}
		state.sessionIndex = (state.sessionIndex + 1) % len(c.sessions.byID)
		state.sessionCount--
	}
}

func (c *Reclaimer) reclaimLock(cell arena.Cell, lock *lockRecord) bool {
	if !c.CanReclaim() {
		return false
	}
	state := &c.interval
	state.visitCount--
	if lock.isHeld() && lock.flags&(lockReclaimable|lockHasRequest|lockHasFailure) == lockReclaimable {
		c.requester.event = wire.Event{Type: wire.EventReclaim, Handle: uint32(cell)}
		c.requester.deliver(c.getBinding(lock.parent).session)
		c.requester.Counters.ReclaimCount++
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
