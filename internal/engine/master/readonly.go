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
func (c *Claims) observeReadOnly(cell arena.Cell, groupCopy *Copy, isWrite bool) {
	switch {
	case isWrite:
		counter := c.findOrAddCounter(cell)
		if c.GetElapsed(counter.writtenAt) > slowNarrowingInterval && c.byCopy[cell] != readOnlyClaim {
			c.scheduleReadOnly(cell, 0)
		}
		counter.writtenAt = placement.ToShortTick(c.Now)
	case groupCopy.CellCount == 0 && c.byCopy[cell] == nil && (c.ClaimsEagerly || !c.wasWrittenWithin(cell, slowNarrowingInterval)):
		if !c.claimReadOnly(cell, groupCopy) { // the service lease may only follow this request
			c.scheduleReadOnly(cell, 0)
		}
	}
}

func (c *Claims) wasWrittenWithin(cell arena.Cell, interval time.Duration) bool {
	counter := &c.policy.counters[cell%requestCounterCount]
	return counter.cell == cell && c.GetElapsed(counter.writtenAt) < interval
}

// scheduleReadOnly starts the timer of an attempt, unless the last level has failed or too many are pending.
func (c *Claims) scheduleReadOnly(cell arena.Cell, level int) {
	if level < len(readOnlyDelays) && int64(c.policy.readOnlyAttempts[level].Len()) < c.counters.GroupCount {
		c.policy.readOnlyAttempts[level].Push(readOnlyAttempt{cell, placement.ToShortTick(c.Now)})
	}
}

// runReadOnlyAttempts makes the attempts that are due, while the work budget lasts.
func (c *Claims) runReadOnlyAttempts() {
	for level, delay := range readOnlyDelays {
		attempts := &c.policy.readOnlyAttempts[level]
		for attempts.Len() > 0 && c.GetElapsed(attempts.GetFirst().startedAt) > delay && c.Cells.HasWorkBudget() {
			if cell := attempts.Pop().cell; c.Cells.HasTag(cell, store.TagCopy) {
				c.attemptReadOnly(cell, level+1)
			}
			c.Cells.AddWork(1)
		}
	}
}

// attemptReadOnly schedules another attempt at nextLevel if a copy with locks cannot become read-only now.
func (c *Claims) attemptReadOnly(cell arena.Cell, nextLevel int) {
	groupCopy, current := c.GetCopy(cell), c.byCopy[cell]
	switch {
	case !c.AllowsDemotion || groupCopy.State != Active || groupCopy.flags&keepsValues != 0:
	case !c.boundsOtherNodes():
		if c.usesTreeNames(groupCopy) && !c.narrowTreeClaim(cell, groupCopy) {
			c.scheduleReadOnly(cell, nextLevel)
		}
	case groupCopy.flags&isSealed != 0 || groupCopy.CellCount == 0 || groupCopy.CellCount > maxScannedCells:
	case current != nil && (!current.BoundsOnlyWrites() || current == readOnlyClaim): // narrowing.go has it
	case current != nil && (current.token != 0 || current.isAwaited()), c.wasWrittenWithin(cell, readOnlyDelays[0]), !c.claimReadOnly(cell, groupCopy):
		c.scheduleReadOnly(cell, nextLevel)
	}
}

// claimReadOnly replaces any claim that bounds only peer.AnyWrites and is answered. It reports false if the copy is written.
func (c *Claims) claimReadOnly(cell arena.Cell, groupCopy *Copy) bool {
	if !c.canNarrow(cell, node.GetEpoch(groupCopy.generation.Load())) || c.findWrittenSlots(cell, groupCopy) != (peer.Slots{}) {
		return false
	}
	c.deleteClaim(cell)
	c.byCopy[cell] = readOnlyClaim
	*c.Memory.HeapBytes += readOnlyClaimCost
	c.sendNarrowClaim(cell, readOnlyClaim)
	return true
}
