package master

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// Most groups get too few requests for narrowing.go to notice them, and are only read. Such a group claims intent.ReadOnly, which needs no
// record and no answer: with its first request, at its activation, and once it has had no write for a while.

// readOnlyDelays holds the time before each attempt to make a written copy read-only again.
var readOnlyDelays = [...]time.Duration{2 * time.Second, 4 * time.Second, 16 * time.Second, 64 * time.Second}

// readOnlyAttempt is a timer. Its cell may have been freed or reused.
type readOnlyAttempt struct {
	cell      arena.Cell
	startedAt placement.ShortTick
}

// observeReadOnly precedes a request.
func (m *Master) observeReadOnly(cell arena.Cell, groupCopy *Copy, isWrite bool) {
	switch {
	case isWrite:
		counter := m.findOrAddCounter(cell)
		if m.GetElapsed(counter.writtenAt) > slowNarrowingInterval && m.claims.byCopy[cell] != readOnlyClaim {
			m.scheduleReadOnly(cell, 0)
		}
		counter.writtenAt = placement.ToShortTick(m.Now)
	case groupCopy.CellCount == 0 && m.claims.byCopy[cell] == nil && (m.ClaimsEagerly || !m.wasWrittenWithin(cell, slowNarrowingInterval)):
		if !m.claimReadOnly(cell, groupCopy) { // the service lease may only follow this request
			m.scheduleReadOnly(cell, 0)
		}
	}
}

func (m *Master) wasWrittenWithin(cell arena.Cell, interval time.Duration) bool {
	counter := &m.claims.policy.counters[cell%requestCounterCount]
	return counter.cell == cell && m.GetElapsed(counter.writtenAt) < interval
}

// scheduleReadOnly starts the timer of an attempt, unless the last level has failed or too many are pending.
func (m *Master) scheduleReadOnly(cell arena.Cell, level int) {
	if level < len(readOnlyDelays) && int64(m.claims.policy.readOnlyAttempts[level].Len()) < m.Counters.GroupCount {
		m.claims.policy.readOnlyAttempts[level].Push(readOnlyAttempt{cell, placement.ToShortTick(m.Now)})
	}
}

// runReadOnlyAttempts makes the attempts that are due, while the work budget lasts.
func (m *Master) runReadOnlyAttempts() {
	for level, delay := range readOnlyDelays {
		attempts := &m.claims.policy.readOnlyAttempts[level]
		for attempts.Len() > 0 && m.GetElapsed(attempts.GetFirst().startedAt) > delay && m.Cells.HasWorkBudget() {
			if cell := attempts.Pop().cell; m.Cells.HasTag(cell, store.TagCopy) {
				m.attemptReadOnly(cell, level+1)
			}
			m.Cells.AddWork(1)
		}
	}
}

// attemptReadOnly schedules another attempt at nextLevel if a copy with locks cannot become read-only now.
func (m *Master) attemptReadOnly(cell arena.Cell, nextLevel int) {
	groupCopy, current := m.GetCopy(cell), m.claims.byCopy[cell]
	switch {
	case !m.AllowsDemotion || groupCopy.State != Active || groupCopy.flags&keepsValues != 0:
	case !m.boundsOtherNodes():
		if m.usesTreeNames(groupCopy) && !m.narrowTreeClaim(cell, groupCopy) {
			m.scheduleReadOnly(cell, nextLevel)
		}
	case groupCopy.flags&isSealed != 0 || groupCopy.CellCount == 0 || groupCopy.CellCount > maxScannedCells:
	case current != nil && (!current.BoundsOnlyWrites() || current == readOnlyClaim): // narrowing.go has it
	case current != nil && (current.token != 0 || current.isAwaited()), m.wasWrittenWithin(cell, readOnlyDelays[0]), !m.claimReadOnly(cell, groupCopy):
		m.scheduleReadOnly(cell, nextLevel)
	}
}

// claimReadOnly replaces any claim that bounds only peer.AnyWrites and is answered. It reports false if the copy is written.
func (m *Master) claimReadOnly(cell arena.Cell, groupCopy *Copy) bool {
	if !m.canNarrow(cell, node.GetEpoch(groupCopy.generation.Load())) || m.findWrittenSlots(cell, groupCopy) != (peer.Slots{}) {
		return false
	}
	m.deleteClaim(cell)
	m.claims.byCopy[cell] = readOnlyClaim
	*m.Memory.HeapBytes += readOnlyClaimCost
	m.sendNarrowClaim(cell, readOnlyClaim)
	return true
}
