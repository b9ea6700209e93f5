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
func (m *Master) TakeServiceLeaseDemand() bool {
	isNeeded := m.claims.policy.needsServiceLease
	m.claims.policy.needsServiceLease = false
	return isNeeded
}

// boundsOtherNodes reports whether other users are likely to be silent together with the node.
func (m *Master) boundsOtherNodes() bool { return m.HasRack || m.View.Workers.Len() > 0 }

func (m *Master) hasScanBudget() bool {
	return m.claims.policy.scanBudgetTime < m.Now+narrowingInterval || m.ClaimsEagerly
}

func (m *Master) canWidenBySlots() bool {
	return m.claims.policy.wideningBudgetTime < m.Now+narrowingInterval
}

func (m *Master) recordWidening() {
	if policy := &m.claims.policy; m.canWidenBySlots() {
		policy.wideningBudgetTime = max(policy.wideningBudgetTime, m.Now) + narrowingInterval/maxWideningCount
	}
}

func (m *Master) findOrAddCounter(cell arena.Cell) *requestCounter {
	counter := &m.claims.policy.counters[cell%requestCounterCount]
	if counter.cell != cell {
		past := placement.ToShortTick(m.Now - 2*slowNarrowingInterval)
		*counter = requestCounter{cell: cell, narrowedAt: [...]placement.ShortTick{past, past, past}, writtenAt: past}
	}
	return counter
}

// observeRequest may narrow the claim of a copy ahead of a request. Unless boundsOtherNodes holds, owner must be another node.
func (m *Master) observeRequest(cell arena.Cell, groupCopy *Copy, owner view.MemberID, request *peer.Acquisition) {
	var hasRead, hasWrite bool
	for _, item := range request.Items[:request.ItemCount] {
		isRead := resource.PR.Covers(item.Mode)
		hasRead, hasWrite = hasRead || isRead, hasWrite || !isRead
	}
	if !m.boundsOtherNodes() {
		if (hasRead || m.ClaimsEagerly) && m.Groups.Get(groupCopy.Group).Location != 0 {
			m.countRequest(cell, groupCopy, true, false)
		}
		return
	}
	m.claims.policy.needsServiceLease = true
	m.observeReadOnly(cell, groupCopy, hasWrite && !m.isFailingTry(cell, owner, request))
	if owner != m.Self && m.claims.byCopy[cell] != readOnlyClaim {
		m.countRequest(cell, groupCopy, hasRead || m.ClaimsEagerly, m.HasRack && (hasWrite || m.ClaimsEagerly) && !m.IsInOwnRack(owner))
	}
}

func (m *Master) countRequest(cell arena.Cell, groupCopy *Copy, isRead, isOutsideWrite bool) {
	counter := m.findOrAddCounter(cell)
	if isRead {
		counter.readCount = min(counter.readCount+1, minRequestCount)
	}
	if isOutsideWrite {
		counter.writeCount = min(counter.writeCount+1, minRequestCount)
	}
	var due intent.Set
	addIfDue := func(candidate peer.Intent, count uint8, interval time.Duration) {
		if count >= minRequestCount && m.GetElapsed(counter.narrowedAt[candidate]) > interval || m.ClaimsEagerly && count > 0 {
			due |= 1 << candidate
		}
	}
	if m.HasRack || m.Groups.Get(groupCopy.Group).Location != 0 {
		addIfDue(peer.DomainWrites, counter.readCount, narrowingInterval)
	}
	if m.boundsOtherNodes() {
		addIfDue(peer.AnyWrites, counter.readCount, slowNarrowingInterval)
		addIfDue(peer.DomainLocks, counter.writeCount, slowNarrowingInterval)
	}
	if due == 0 || !m.hasScanBudget() || groupCopy.CellCount >= smallGroupCells && !m.Cells.HasWorkBudget() {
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
			counter.narrowedAt[attempted] = placement.ToShortTick(m.Now)
		}
	}
	m.narrowClaim(cell, groupCopy, due)
}

// hasClaimMemory lets a cluster with racks or workers keep its claims for as long as it admits locks.
func (m *Master) hasClaimMemory() bool {
	return !m.Memory.IsUnderPressure() || m.boundsOtherNodes() && m.Memory.CanAllocate(store.CountHeapCells(claimCost), m.Memory.Admission)
}

// canNarrow takes the epoch in which the copy is known not to have been taken over.
func (m *Master) canNarrow(cell arena.Cell, epoch uint32) bool {
	mayReplayOutside := func(predecessor view.MemberID) bool { return m.mayReplayOutsideClaim(cell, predecessor) }
	return m.HasServiceLease(epoch) && m.IsStable(cell) && m.hasClaimMemory() &&
		m.FindPredecessor(m.Self) == 0 && // a replay cannot wait for a claim
		(!m.boundsOtherNodes() || !slices.ContainsFunc(m.Network.Replaced, mayReplayOutside))
}

// findWrittenSlots returns the slots that an intent of writes must keep.
func (m *Master) findWrittenSlots(cell arena.Cell, groupCopy *Copy) (written peer.Slots) {
	if groupCopy.CellCount != 0 {
		written = m.Table.FindReadableSlots(cell, m.GetIndexLimit(m.Groups.Get(groupCopy.Group)))
		written.Invert()
	}
	if groupCopy.flags&isSealed != 0 {
		written.Add(resource.SealFileIndex, resource.Meta)
	}
	return written
}

// narrowClaim takes effect at once, and tells the directory lazily.
func (m *Master) narrowClaim(cell arena.Cell, groupCopy *Copy, due intent.Set) {
	current := m.claims.byCopy[cell]
	switch {
	case !m.canNarrow(cell, m.View.Epoch):
		return
	case current == nil:
	case current.isAwaited():
		return
	case current.token != 0 || current.confirmedEpoch < m.GetShard(m.GetReference(groupCopy).Hash).Epoch:
		m.requestClaim(cell, current, network.Immediate) // the directory has ignored the claim, or is a new one
		return
	default:
		for candidate := range peer.IntentCount {
			slots := current.Confirmed.Slots[candidate]
			if slots == (peer.Slots{}) || candidate != peer.DomainWrites && slots != peer.AllSlots() && !m.ClaimsEagerly {
				due &^= 1 << candidate
			}
		}
	}
	if groupCopy.CellCount > maxScannedCells {
		due &^= 1 << peer.DomainLocks
	}
	if due != 0 {
		policy := &m.claims.policy
		policy.scanBudgetTime = max(policy.scanBudgetTime, m.Now) + narrowingInterval/maxNarrowingCount
		m.narrowIntents(cell, groupCopy, due)
	}
}

func (m *Master) narrowIntents(cell arena.Cell, groupCopy *Copy, due intent.Set) {
	current, hasChanged := m.findOrAddClaim(cell), false
	if due&^(1<<peer.DomainLocks) != 0 {
		written := m.findWrittenSlots(cell, groupCopy)
		for _, narrowed := range [...]peer.Intent{peer.DomainWrites, peer.AnyWrites} {
			hasChanged = due.Has(narrowed) && current.Narrow(narrowed, &written) || hasChanged
		}
	}
	if due.Has(peer.DomainLocks) {
		used := m.Table.FindUsedSlots(cell, m.GetIndexLimit(m.Groups.Get(groupCopy.Group)), func(owner view.MemberID) bool {
			return intent.FindIntents(&current.Confirmed, m.View, owner) == intent.OfDomain
		})
		if groupCopy.flags&isSealed != 0 {
			used.Add(resource.SealFileIndex, resource.Meta)
		}
		hasChanged = current.Narrow(peer.DomainLocks, &used) || hasChanged
	}
	if hasChanged {
		m.allocateClaimToken(current)
		m.sendNarrowClaim(cell, current)
	} else if !intent.IsBounded(&current.Confirmed, intent.OfDomain) {
		m.deleteClaim(cell)
	}
}

func (m *Master) sendNarrowClaim(cell arena.Cell, current *claim) {
	if reference := m.GetReference(m.GetCopy(cell)); !m.ClaimsEagerly {
		m.sendClaim(cell, current, network.Lazy)
	} else if m.Network.HasCredit(m.GetDirectory(reference.Hash), network.Notice) {
		m.sendClaim(cell, current, network.Immediate)
	}
}
