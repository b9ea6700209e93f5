package master

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/intent"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file decides when a claim is narrowed, which only trades the waits of a takeover for those of a widening.
// A cluster without racks and workers bounds only the master's own writes; see journal/intents.md.

const (
	// A claim is narrowed after minRequestCount reads of other nodes, or as many writes from outside the rack.
	minRequestCount = 8
	// DomainWrites is narrowed at most once in narrowingInterval. The other intents keep the slots that they have learned, and
	// are narrowed only from everything, at most once in slowNarrowingInterval.
	narrowingInterval     = time.Second
	slowNarrowingInterval = 10 * time.Second
	// These bound the scans in one narrowingInterval, and the requests that wait for single slots.
	maxNarrowingCount, maxWideningCount = 64, 128
	// The scan of a group below smallGroupCells needs no work budget. One above maxScannedCells gets no scan of its owners,
	// and is never found to be read-only.
	smallGroupCells, maxScannedCells = 64, 4096
	// requestCounterCount is the number of groups whose requests can be counted at once.
	requestCounterCount = 4096
)

type requestCounter struct {
	cell                  arena.Cell
	readCount, writeCount uint8
	// These are the last attempts at each intent, and the last write.
	narrowedAt [peer.IntentCount]placement.ShortTick
	writtenAt  placement.ShortTick
}

type narrowingPolicy struct {
	counters [requestCounterCount]requestCounter
	// These are ahead of the clock by the share of narrowingInterval that recent scans and widenings have used.
	scanBudgetTime, wideningBudgetTime time.Duration
	// readOnlyAttempts holds the copies that may have become read-only, by level of readOnlyDelays.
	readOnlyAttempts  [len(readOnlyDelays)]container.Queue[readOnlyAttempt]
	needsServiceLease bool
}

// TakeServiceLeaseDemand reports whether a request since the last call has been in a group whose claim may bound other nodes.
func (c *Claims) TakeServiceLeaseDemand() bool {
	isNeeded := c.policy.needsServiceLease
	c.policy.needsServiceLease = false
	return isNeeded
}

// boundsOtherNodes reports whether other users are likely to be silent together with the node.
func (c *Claims) boundsOtherNodes() bool { return c.HasRack || c.View.Workers.Len() > 0 }

func (c *Claims) hasScanBudget() bool {
	return c.policy.scanBudgetTime < c.Now+narrowingInterval || c.ClaimsEagerly
}

func (c *Claims) canWidenBySlots() bool {
	return c.policy.wideningBudgetTime < c.Now+narrowingInterval
}

func (c *Claims) recordWidening() {
	if policy := &c.policy; c.canWidenBySlots() {
		policy.wideningBudgetTime = max(policy.wideningBudgetTime, c.Now) + narrowingInterval/maxWideningCount
	}
}

func (c *Claims) findOrAddCounter(cell arena.Cell) *requestCounter {
	counter := &c.policy.counters[cell%requestCounterCount]
	if counter.cell != cell {
		past := placement.ToShortTick(c.Now - 2*slowNarrowingInterval)
		*counter = requestCounter{cell: cell, narrowedAt: [...]placement.ShortTick{past, past, past}, writtenAt: past}
	}
	return counter
}

// observeRequest may narrow the claim of a copy ahead of a request. Unless boundsOtherNodes holds, owner must be another node.
func (c *Claims) observeRequest(cell arena.Cell, groupCopy *Copy, owner view.MemberID, request *peer.Acquisition) {
	var hasRead, hasWrite bool
	for _, item := range request.Items[:request.ItemCount] {
		isRead := resource.PR.Covers(item.Mode)
		hasRead, hasWrite = hasRead || isRead, hasWrite || !isRead
	}
	if !c.boundsOtherNodes() {
		if (hasRead || c.ClaimsEagerly) && c.Groups.Get(groupCopy.Group).Location != 0 {
			c.countRequest(cell, groupCopy, true, false)
		}
		return
	}
	c.policy.needsServiceLease = true
	c.observeReadOnly(cell, groupCopy, hasWrite && !c.isFailingTry(cell, owner, request))
	if owner != c.Self && c.byCopy[cell] != readOnlyClaim {
		c.countRequest(cell, groupCopy, hasRead || c.ClaimsEagerly, c.HasRack && (hasWrite || c.ClaimsEagerly) && !c.IsInOwnRack(owner))
	}
}

func (c *Claims) countRequest(cell arena.Cell, groupCopy *Copy, isRead, isOutsideWrite bool) {
	counter := c.findOrAddCounter(cell)
	if isRead {
		counter.readCount = min(counter.readCount+1, minRequestCount)
	}
	if isOutsideWrite {
		counter.writeCount = min(counter.writeCount+1, minRequestCount)
	}
	var due intent.Set
	addIfDue := func(candidate peer.Intent, count uint8, interval time.Duration) {
		if count >= minRequestCount && c.GetElapsed(counter.narrowedAt[candidate]) > interval || c.ClaimsEagerly && count > 0 {
			due |= 1 << candidate
		}
	}
	if c.HasRack || c.Groups.Get(groupCopy.Group).Location != 0 {
		addIfDue(peer.DomainWrites, counter.readCount, narrowingInterval)
	}
	if c.boundsOtherNodes() {
		addIfDue(peer.AnyWrites, counter.readCount, slowNarrowingInterval)
		addIfDue(peer.DomainLocks, counter.writeCount, slowNarrowingInterval)
	}
	if due == 0 || !c.hasScanBudget() || groupCopy.CellCount >= smallGroupCells && !c.Cells.HasWorkBudget() {
		return
	}
	if due.Has(peer.DomainLocks) {
		counter.writeCount = 0
	}
	if due&^(1<<peer.DomainLocks) != 0 {
		counter.readCount = 0
	}
	for attempted := range peer.IntentCount {
		if due.Has(attempted) {
			counter.narrowedAt[attempted] = placement.ToShortTick(c.Now)
		}
	}
	c.narrowClaim(cell, groupCopy, due)
}

// hasClaimMemory lets a cluster with racks or workers keep its claims for as long as it admits locks.
func (c *Claims) hasClaimMemory() bool {
	return !c.Memory.IsUnderPressure() || c.boundsOtherNodes() && c.Memory.CanAllocate(store.CountHeapCells(claimCost), c.Memory.Admission)
}

// canNarrow takes the epoch in which the copy is known not to have been taken over.
func (c *Claims) canNarrow(cell arena.Cell, epoch uint32) bool {
	mayReplayOutside := func(predecessor view.MemberID) bool { return c.mayReplayOutsideClaim(cell, predecessor) }
	return c.HasServiceLease(epoch) && c.host.IsStable(cell) && c.hasClaimMemory() &&
		c.FindPredecessor(c.Self) == 0 && // a replay cannot wait for a claim
		(!c.boundsOtherNodes() || !slices.ContainsFunc(c.Network.Replaced, mayReplayOutside))
}

// findWrittenSlots returns the slots that an intent of writes must keep.
func (c *Claims) findWrittenSlots(cell arena.Cell, groupCopy *Copy) (written peer.Slots) {
	if groupCopy.CellCount != 0 {
		written = c.Table.FindReadableSlots(cell, c.GetIndexLimit(c.Groups.Get(groupCopy.Group)))
		written.Invert()
	}
	if groupCopy.flags&isSealed != 0 {
		written.Add(resource.SealFileIndex, resource.Meta)
	}
	return written
}

// narrowClaim takes effect at once, and tells the directory lazily.
func (c *Claims) narrowClaim(cell arena.Cell, groupCopy *Copy, due intent.Set) {
	current := c.byCopy[cell]
	switch {
	case !c.canNarrow(cell, c.View.Epoch):
		return
	case current == nil:
	case current.isAwaited():
		return
	case current.token != 0 || current.confirmedEpoch < c.GetShard(c.GetReference(groupCopy).Hash).Epoch:
		c.requestClaim(cell, current, network.Immediate) // the directory has ignored the claim, or is a new one
		return
	default:
		for candidate := range peer.IntentCount {
			slots := current.Confirmed.Slots[candidate]
			if slots == (peer.Slots{}) || candidate != peer.DomainWrites && slots != peer.AllSlots() && !c.ClaimsEagerly {
				due &^= 1 << candidate
			}
		}
	}
	if groupCopy.CellCount > maxScannedCells {
		due &^= 1 << peer.DomainLocks
	}
	if due != 0 {
		policy := &c.policy
		policy.scanBudgetTime = max(policy.scanBudgetTime, c.Now) + narrowingInterval/maxNarrowingCount
		c.narrowIntents(cell, groupCopy, due)
	}
}

func (c *Claims) narrowIntents(cell arena.Cell, groupCopy *Copy, due intent.Set) {
	current, hasChanged := c.findOrAddClaim(cell), false
	if due&^(1<<peer.DomainLocks) != 0 {
		written := c.findWrittenSlots(cell, groupCopy)
		for _, narrowed := range [...]peer.Intent{peer.DomainWrites, peer.AnyWrites} {
			hasChanged = due.Has(narrowed) && current.Narrow(narrowed, &written) || hasChanged
		}
	}
	if due.Has(peer.DomainLocks) {
		used := c.Table.FindUsedSlots(cell, c.GetIndexLimit(c.Groups.Get(groupCopy.Group)), func(owner view.MemberID) bool {
			return intent.FindIntents(&current.Confirmed, c.View, owner) == intent.OfDomain
		})
		if groupCopy.flags&isSealed != 0 {
			used.Add(resource.SealFileIndex, resource.Meta)
		}
		hasChanged = current.Narrow(peer.DomainLocks, &used) || hasChanged
	}
	if hasChanged {
		c.allocateClaimToken(current)
		c.sendNarrowClaim(cell, current)
	} else if !intent.IsBounded(&current.Confirmed, intent.OfDomain) {
		c.deleteClaim(cell)
	}
}

func (c *Claims) sendNarrowClaim(cell arena.Cell, current *claim) {
	if reference := c.GetReference(c.GetCopy(cell)); !c.ClaimsEagerly {
		c.sendClaim(cell, current, network.Lazy)
	} else if c.Network.HasCredit(c.GetDirectory(reference.Hash), network.Notice) {
		c.sendClaim(cell, current, network.Immediate)
	}
}
