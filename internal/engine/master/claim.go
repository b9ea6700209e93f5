package master

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// No other node hears of the grants that a master makes to its own clients. So a group that its master uses can be
// taken over only within the master's claim, which the directory holds: the slots outside which those clients hold and
// await at most PR, apart from byte ranges. A group starts with a claim of everything, which needs no record and no message.
//
// The master narrows the claim of a group that other nodes read. Its own request outside the claim then waits until
// the directory has confirmed a wider one. Without a service lease, any own request waits for a claim of everything:
// the group's next master may already be giving out higher sequence numbers, and confirming releases.
//
// A takeover loses value blocks. The first request for one therefore waits until the directory has ruled takeovers out.

const (
	// claimCost is the memory that a claim is charged.
	claimCost = 224
	// A claim is narrowed after minReadCount requests of other nodes, and at most once in narrowingInterval.
	minReadCount      = 8
	narrowingInterval = time.Second
	// maxNarrowingCount bounds the scans in one narrowingInterval, and so the own writes that wait for a claim.
	maxNarrowingCount = 64
	// The scan of a group below smallGroupCells needs no work budget.
	smallGroupCells = 64
	// readCounterCount is the number of groups whose requests can be counted at once.
	readCounterCount = 4096
)

type claim struct {
	// The directory has at least confirmed, and will have requested once it answers token.
	confirmed, requested peer.Slots
	// token is zero if nothing is unanswered.
	token uint32
	// The group had not been taken over in confirmedEpoch. requestedEpoch is zero for the claim of a demoted node.
	confirmedEpoch, requestedEpoch uint32
	requestsValues                 bool
	// wasWidened is set if a request has waited for the claim since it was narrowed.
	wasWidened bool
	// isUnsent is set while the claim is in claimTable.unsent.
	isUnsent bool
	parked   []parkedKey
}

func (c *claim) isAwaited() bool { return len(c.parked) > 0 || c.requestsValues }

type readCounter struct {
	cell       arena.Cell
	count      uint16
	narrowedAt placement.ShortTick
}

type claimTable struct {
	byCopy map[arena.Cell]*claim
	// awaited holds the copies whose claims may be awaited.
	awaited container.Queue[arena.Cell]
	// unsent holds the copies whose claims may wait for credit.
	unsent   network.WaitQueue[arena.Cell]
	counters [readCounterCount]readCounter
	// budgetTime is ahead of the clock by the share of narrowingInterval that recent scans have used.
	budgetTime time.Duration
}

func (m *Master) findOrAddClaim(cell arena.Cell) *claim {
	if m.claims.byCopy[cell] == nil {
		all := peer.AllSlots()
		epoch := node.GetEpoch(m.GetCopy(cell).generation.Load())
		m.claims.byCopy[cell] = &claim{confirmed: all, requested: all, confirmedEpoch: epoch}
		*m.Memory.HeapBytes += claimCost
	}
	return m.claims.byCopy[cell]
}

// deleteClaim follows the end of a copy's generation, or the confirmation that it claims everything.
func (m *Master) deleteClaim(cell arena.Cell) {
	if deleted := m.claims.byCopy[cell]; deleted != nil {
		m.wakeParked(&deleted.parked)
		delete(m.claims.byCopy, cell)
		*m.Memory.HeapBytes -= claimCost
	}
}

// checkClaim returns what a request must wait for, and asks the directory for it.
func (m *Master) checkClaim(cell arena.Cell, groupCopy *Copy, owner view.MemberID, request *peer.Acquisition) waitCondition {
	switch {
	case !m.AllowsDemotion || groupCopy.flags&keepsValues != 0:
	case request.Options&peer.OptionValue != 0:
		return m.awaitClaim(cell, m.claimValues(cell))
	case owner != m.Self:
		// A takeover can grant only what is compatible with PR, so other nodes' writers gain nothing from a narrow claim.
		if m.ClaimsEagerly || hasReadItem(request) {
			m.countRemoteRequest(cell, groupCopy)
		}
	case len(m.claims.byCopy) > 0:
		if current := m.claims.byCopy[cell]; current != nil && !m.claimSlots(cell, current, request) {
			return m.awaitClaim(cell, current)
		}
	}
	return waitCondition{}
}

func (m *Master) awaitClaim(cell arena.Cell, current *claim) waitCondition {
	if !current.isAwaited() {
		m.claims.awaited.Push(cell)
	}
	return waitCondition{isPresent: true, list: &current.parked}
}

// protectValues follows a value block that has reached a copy without a request that could wait for the claim.
func (m *Master) protectValues(cell arena.Cell) {
	if groupCopy := m.GetCopy(cell); !m.AllowsDemotion {
		m.markValues(groupCopy)
	} else if groupCopy.flags&keepsValues == 0 {
		m.claimValues(cell)
	}
}

func (m *Master) markValues(groupCopy *Copy) {
	m.HasNewValues = m.HasNewValues || groupCopy.flags&keepsValues == 0
	groupCopy.flags |= keepsValues
}

func (m *Master) claimValues(cell arena.Cell) *claim {
	current := m.findOrAddClaim(cell)
	if !current.requestsValues {
		current.requested, current.requestsValues, m.HasNewValues = peer.AllSlots(), true, true
		m.claims.awaited.Push(cell)
		m.requestClaim(cell, current, network.Immediate)
	}
	return current
}

// claimSlots reports whether the confirmed claim covers a request of the node's own clients.
// The second request that it does not cover claims everything, so that a busy writer waits at most twice.
func (m *Master) claimSlots(cell arena.Cell, current *claim, request *peer.Acquisition) (isCovered bool) {
	hasLease, needed := m.HasServiceLease(current.confirmedEpoch), current.requested
	isCovered = hasLease
	for _, item := range request.Items[:request.ItemCount] {
		needsSlot := !resource.PR.Covers(item.Mode) || request.File.Index == resource.SealFileIndex ||
			!m.Table.IsReadable(locktable.Address{Group: cell, File: request.File, Kind: item.Kind}) // it may be granted later
		if needsSlot && request.Range == nil && !current.confirmed.Contains(request.File.Index, item.Kind) {
			needed.Add(request.File.Index, item.Kind)
			isCovered = false
		}
	}
	if !hasLease || current.wasWidened && needed != current.requested {
		needed = peer.AllSlots()
	}
	if needed != current.requested {
		current.requested, current.wasWidened = needed, true
		m.requestClaim(cell, current, network.Immediate)
	}
	return isCovered || current.confirmed == peer.AllSlots()
}

func hasReadItem(request *peer.Acquisition) bool {
	for _, item := range request.Items[:request.ItemCount] {
		if resource.PR.Covers(item.Mode) {
			return true
		}
	}
	return false
}

func (m *Master) countRemoteRequest(cell arena.Cell, groupCopy *Copy) {
	if m.Groups.Get(groupCopy.Group).Location == 0 {
		return
	}
	counter := &m.claims.counters[cell%readCounterCount]
	if counter.cell != cell {
		*counter = readCounter{cell: cell, narrowedAt: placement.ToShortTick(m.Now - 2*narrowingInterval)}
	}
	counter.count = min(counter.count+1, minReadCount)
	isDue := counter.count >= minReadCount && m.GetElapsed(counter.narrowedAt) > narrowingInterval &&
		m.claims.budgetTime < m.Now+narrowingInterval
	if (isDue || m.ClaimsEagerly) && (groupCopy.CellCount < smallGroupCells || m.Cells.HasWorkBudget()) {
		counter.count, counter.narrowedAt = 0, placement.ToShortTick(m.Now)
		m.narrowClaim(cell, groupCopy)
	}
}

// narrowClaim takes effect at once, and tells the directory lazily.
func (m *Master) narrowClaim(cell arena.Cell, groupCopy *Copy) {
	current := m.claims.byCopy[cell]
	switch {
	case !m.HasServiceLease(m.View.Epoch) || !m.IsStable(cell) || m.Memory.IsUnderPressure(),
		m.FindPredecessor(m.Self) != 0: // a replay cannot wait for a claim
		return
	case current == nil:
	case current.isAwaited():
		return
	case current.token != 0 || current.confirmedEpoch < m.GetShard(m.GetReference(groupCopy).Hash).Epoch:
		m.requestClaim(cell, current, network.Immediate) // the directory has ignored the claim, or is a new one
		return
	case current.confirmed == peer.Slots{}:
		return
	}
	m.claims.budgetTime = max(m.claims.budgetTime, m.Now) + narrowingInterval/maxNarrowingCount
	needed := m.Table.FindReadableSlots(cell, m.GetIndexLimit(m.Groups.Get(groupCopy.Group)))
	needed.Invert()
	if groupCopy.flags&isSealed != 0 {
		needed.Add(resource.SealFileIndex, resource.Meta)
	}
	if current = m.findOrAddClaim(cell); current.confirmed.Intersect(&needed) {
		current.requested, current.wasWidened = current.confirmed, false
		timing := network.Lazy
		if m.ClaimsEagerly {
			timing = network.Immediate
		}
		m.requestClaim(cell, current, timing)
	}
}

func (m *Master) requestClaim(cell arena.Cell, current *claim, timing network.Timing) {
	current.token, current.requestedEpoch = m.AllocateToken(), 0
	if m.View.Epoch >= m.ServiceEpoch {
		current.requestedEpoch = m.View.Epoch
	}
	m.sendClaim(cell, current, timing)
}

// sendClaim may send nothing. A claim that is too wide at the directory is safe, and an awaited one waits for credit.
func (m *Master) sendClaim(cell arena.Cell, current *claim, timing network.Timing) {
	message := peer.Claim{
		Reference: m.GetReference(m.GetCopy(cell)), Token: current.token, Slots: current.requested,
		KeepsValues: current.requestsValues, IsAwaited: timing == network.Immediate,
	}
	if directory := m.GetDirectory(message.Hash); m.Network.HasCredit(directory, network.Notice) {
		network.SendAs(m.Network, directory, network.Notice, timing, message)
	} else if timing == network.Immediate && !current.isUnsent {
		current.isUnsent = true
		m.claims.unsent.Add(directory, network.Notice, cell)
	}
}

// CanSendClaims reports whether SendClaims has work.
func (m *Master) CanSendClaims() bool { return m.claims.unsent.CanResume() }

// SendClaims sends the claims that have waited for credit, while the work budget lasts.
func (m *Master) SendClaims() {
	m.claims.unsent.Resume(func(cell arena.Cell) {
		if current := m.claims.byCopy[cell]; current != nil && current.isUnsent {
			if current.isUnsent = false; current.isAwaited() && current.token != 0 {
				m.sendClaim(cell, current, network.Immediate)
			}
		}
	})
}

// repeatClaims sends the claims again that are awaited. A directory ignores one during a recovery.
func (m *Master) repeatClaims() {
	isRepeated := make(map[arena.Cell]bool)
	for range m.claims.awaited.Len() {
		cell := m.claims.awaited.Pop()
		if current := m.claims.byCopy[cell]; current != nil && current.isAwaited() && !isRepeated[cell] {
			isRepeated[cell] = true
			m.sendClaim(cell, current, network.Immediate)
			m.claims.awaited.Push(cell)
		}
	}
}

func (m *Master) handleClaimed(_ view.MemberID, message peer.Claimed) {
	cell, groupCopy := m.findCopy(message.Reference)
	current := m.claims.byCopy[cell]
	if current == nil || current.token != message.Token {
		return
	}
	current.confirmed, current.confirmedEpoch, current.token = current.requested, current.requestedEpoch, 0
	if current.requestsValues {
		groupCopy.flags |= keepsValues
	}
	if m.wakeParked(&current.parked); current.confirmed == peer.AllSlots() {
		m.deleteClaim(cell)
	}
}
