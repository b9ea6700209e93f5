package master

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/intent"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A group whose master and users fall silent together can be taken over only within the master's claim, which the
// directory holds; see package intent. A group starts with a claim of everything, which needs no record and no message.
//
// narrowing.go decides when a claim shrinks. A request outside it then waits until the directory has confirmed a wider one.
// Without a service lease, any request of a user whom the claim bounds waits until it no longer does: the group's next
// master may already be giving out higher sequence numbers, and confirming releases.
//
// A takeover loses value blocks. The first request for one therefore waits until the directory has ruled takeovers out.

// The memory that a claim is charged, with and without a record of its own.
const claimCost, readOnlyClaimCost = 448, 24

type claim struct {
	intent.Record
	// token is zero if nothing is unanswered.
	token uint32
	// The group had not been taken over in confirmedEpoch. requestedEpoch is zero for the claim of a demoted node.
	confirmedEpoch, requestedEpoch uint32
	requestsValues                 bool
	// lackedLease is set if a request in parked has needed everything.
	lackedLease bool
	// isUnsent is set while the claim is in claimTable.unsent.
	isUnsent bool
	parked   []parkedKey
}

func (c *claim) isAwaited() bool { return len(c.parked) > 0 || c.requestsValues }

// readOnlyClaim stands for the record of each copy that has claimed intent.ReadOnly under the service lease of its generation.
var readOnlyClaim = &claim{Record: intent.NewRecord(*intent.ReadOnly)}

type claimTable struct {
	byCopy map[arena.Cell]*claim
	// awaited holds the copies whose claims may be awaited.
	awaited container.Queue[arena.Cell]
	// unsent holds the copies whose claims may wait for credit.
	unsent network.WaitQueue[arena.Cell]
	policy narrowingPolicy
}

// findOrAddClaim never returns readOnlyClaim.
func (m *Master) findOrAddClaim(cell arena.Cell) *claim {
	found := m.claims.byCopy[cell]
	if found != nil && found != readOnlyClaim {
		return found
	}
	confirmed := peer.AllIntents()
	if m.deleteClaim(cell); found != nil {
		confirmed = found.Confirmed
	}
	if confirmed.Master = m.Self; m.HasRack { // the domain's intents have every slot
		confirmed.Rack = intent.HashRack(m.View.FindMember(m.Self))
	}
	added := &claim{Record: intent.NewRecord(confirmed), confirmedEpoch: node.GetEpoch(m.GetCopy(cell).generation.Load())}
	m.claims.byCopy[cell] = added
	*m.Memory.HeapBytes += claimCost
	return added
}

// deleteClaim follows the end of a copy's generation, or the confirmation that it claims everything.
func (m *Master) deleteClaim(cell arena.Cell) {
	switch deleted := m.claims.byCopy[cell]; deleted {
	case nil:
		return
	case readOnlyClaim:
		*m.Memory.HeapBytes -= readOnlyClaimCost
	default:
		m.wakeParked(&deleted.parked)
		*m.Memory.HeapBytes -= claimCost
	}
	delete(m.claims.byCopy, cell)
}

// checkClaim returns what a request must wait for, and asks the directory for it.
func (m *Master) checkClaim(cell arena.Cell, groupCopy *Copy, owner view.MemberID, request *peer.Acquisition, wasParked bool) waitCondition {
	switch {
	case !m.AllowsDemotion || groupCopy.flags&keepsValues != 0:
	case request.Options&peer.OptionValue != 0:
		return m.awaitClaim(cell, m.claimValues(cell))
	default:
		// A request that was parked could undo the widening that it has waited for.
		if !wasParked && (owner != m.Self || m.boundsOtherNodes()) {
			m.observeRequest(cell, groupCopy, owner, request)
		} else if request.IsTry && !wasParked {
			m.observeOwnTry(cell, groupCopy, request)
		}
		if len(m.claims.byCopy) == 0 {
			break
		}
		if current := m.claims.byCopy[cell]; current != nil && !m.coverRequest(cell, groupCopy, current, owner, request) {
			return m.awaitClaim(cell, m.claims.byCopy[cell])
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
		current.Requested.Slots, current.requestsValues, m.HasNewValues = peer.AllIntents().Slots, true, true
		m.claims.awaited.Push(cell)
		m.requestClaim(cell, current, network.Immediate)
	}
	return current
}

// coverRequest reports whether the confirmed claim covers a request, and else asks for a wider one.
func (m *Master) coverRequest(cell arena.Cell, groupCopy *Copy, current *claim, owner view.MemberID, request *peer.Acquisition) bool {
	demand := intent.Demand{Intents: intent.FindIntents(&current.Confirmed, m.View, owner), FileIndex: request.File.Index}
	if !intent.IsBounded(&current.Confirmed, demand.Intents) {
		return true
	}
	epoch := current.confirmedEpoch
	if current == readOnlyClaim {
		epoch = node.GetEpoch(groupCopy.generation.Load())
	}
	demand.NeedsEverything, demand.IsDelegation = !m.HasServiceLease(epoch), request.File.Index == resource.DelegationFileIndex
	if request.Range == nil && !m.isFailingTry(cell, owner, request) {
		for _, item := range request.Items[:request.ItemCount] {
			demand.Locks |= 1 << item.Kind
			// A read that may wait could be granted after a takeover. A read-only group has no waiter.
			if !resource.PR.Covers(item.Mode) || request.File.Index == resource.SealFileIndex ||
				current != readOnlyClaim && !m.Table.IsReadable(locktable.Address{Group: cell, File: request.File, Kind: item.Kind}) {
				demand.Writes |= 1 << item.Kind
			}
		}
	}
	return m.coverDemand(cell, current, &demand)
}

// isFailingTry reports whether a request is a try-lock that changes nothing.
func (m *Master) isFailingTry(cell arena.Cell, owner view.MemberID, request *peer.Acquisition) bool {
	first := request.Items[0]
	return request.IsTry && m.Table.HasConflictingHolder(
		locktable.Address{Group: cell, File: request.File, Kind: first.Kind}, m.Table.FindLock(cell, owner, first.LockID), first.Mode)
}

func (m *Master) coverDemand(cell arena.Cell, current *claim, demand *intent.Demand) (isCovered bool) {
	if current.Covers(demand) {
		return true
	}
	if current == readOnlyClaim {
		current = m.findOrAddClaim(cell)
		m.scheduleReadOnly(cell, 0)
	}
	if current.lackedLease = current.lackedLease || demand.NeedsEverything; current.Widen(demand, m.canWidenBySlots()) {
		m.recordWidening()
		m.requestClaim(cell, current, network.Immediate)
	}
	return false
}

// coverReplays reports whether the claim lets the node tell requester, which may be a successor, that it masters a copy.
// If not, it asks for a wider one. A replay cannot wait for a claim, since a later one could pass it.
func (m *Master) coverReplays(cell arena.Cell, requester view.MemberID) bool {
	current, predecessor := m.claims.byCopy[cell], m.FindPredecessor(requester)
	if current == nil || predecessor == 0 || !m.mayReplayOutsideClaim(cell, predecessor) {
		return true
	}
	demand := intent.Demand{Intents: intent.FindIntents(&current.Confirmed, m.View, requester), NeedsEverything: true}
	if current.token != 0 && !current.Covers(&demand) {
		m.sendClaim(cell, current, network.Immediate) // the directory may have ignored it
	}
	return m.coverDemand(cell, current, &demand)
}

// mayReplayOutsideClaim reports whether a successor may add a lock to a copy that its predecessor did not have there, or be
// in another domain.
func (m *Master) mayReplayOutsideClaim(cell arena.Cell, predecessor view.MemberID) bool {
	replaced := m.View.FindMember(predecessor)
	successor := m.View.FindMember(replaced.Successor)
	return m.isChild(cell) || successor != nil && intent.HashRack(successor) != intent.HashRack(replaced)
}

func (m *Master) requestClaim(cell arena.Cell, current *claim, timing network.Timing) {
	m.allocateClaimToken(current)
	m.sendClaim(cell, current, timing)
}

func (m *Master) allocateClaimToken(current *claim) {
	current.token, current.requestedEpoch = m.AllocateToken(), 0
	if m.View.Epoch >= m.ServiceEpoch {
		current.requestedEpoch = m.View.Epoch
	}
}

// sendClaim may send nothing. A claim that is too wide at the directory is safe, and an awaited one waits for credit.
func (m *Master) sendClaim(cell arena.Cell, current *claim, timing network.Timing) {
	reference := m.GetReference(m.GetCopy(cell))
	message := peer.Claim{
		Reference: reference, Token: current.token, ShardEpoch: m.GetShard(reference.Hash).Epoch, Intents: current.Requested,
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
// A request that has only lacked the service lease does not wait for the directory once that is back.
func (m *Master) repeatClaims() {
	isRepeated := make(map[arena.Cell]bool)
	for range m.claims.awaited.Len() {
		cell := m.claims.awaited.Pop()
		if current := m.claims.byCopy[cell]; current != nil && current.isAwaited() && !isRepeated[cell] {
			isRepeated[cell] = true
			m.sendClaim(cell, current, network.Immediate)
			if m.claims.awaited.Push(cell); current.lackedLease && m.HasServiceLease(current.confirmedEpoch) {
				current.lackedLease = false
				m.wakeParked(&current.parked)
			}
		}
	}
}

func (m *Master) handleClaimed(_ view.MemberID, message peer.Claimed) {
	cell, groupCopy := m.findCopy(message.Reference)
	current := m.claims.byCopy[cell]
	if current == nil || current.token != message.Token {
		return
	}
	current.Confirmed, current.confirmedEpoch, current.token = current.Requested, current.requestedEpoch, 0
	if current.requestsValues {
		groupCopy.flags |= keepsValues
	}
	if m.wakeParked(&current.parked); !intent.IsBounded(&current.Confirmed, intent.OfDomain) {
		m.deleteClaim(cell)
	}
}
