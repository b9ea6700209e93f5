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
const claimCost, readOnlyClaimCost = 448, 40

type claim struct {
	intent.Record
	// token is zero if nothing is unanswered.
	token uint32
	// The group had not been taken over in confirmedEpoch. requestedEpoch is zero for the claim of a demoted node.
	confirmedEpoch, requestedEpoch uint32
	requestsValues                 bool
	// lackedLease is set if a request in parked has needed everything.
	lackedLease bool
	// isUnsent is set while the claim is in Claims.unsent.
	isUnsent bool
	parked   []parkedKey
}

func (c *claim) isAwaited() bool { return len(c.parked) > 0 || c.requestsValues }

// readOnlyClaim stands for the record of each copy that has claimed intent.ReadOnly under the service lease of its generation.
var readOnlyClaim = &claim{Record: intent.NewRecord(*intent.ReadOnly)}

// claimHost is what Claims needs of the master.
type claimHost interface {
	IsStable(cell arena.Cell) bool
	isChild(cell arena.Cell) bool
}

// Claims is the part of a master that narrows and widens the claims of its copies.
type Claims struct {
	copyTable
	host     claimHost
	parked   *ParkedRequests
	counters *Counters
	// HasNewValues is set when a group may have got its first value block. The handover clears it.
	HasNewValues bool

	byCopy map[arena.Cell]*claim
	// awaited holds the copies whose claims may be awaited.
	awaited container.Queue[arena.Cell]
	// unsent holds the copies whose claims may wait for credit.
	unsent network.WaitQueue[arena.Cell]
	policy narrowingPolicy
}

func (c *Claims) initialize(copies copyTable, host claimHost, parked *ParkedRequests, counters *Counters) {
	c.copyTable, c.host, c.parked, c.counters = copies, host, parked, counters
	c.byCopy, c.awaited = make(map[arena.Cell]*claim), container.NewQueue[arena.Cell](c.Memory.HeapBytes)
	c.unsent = network.NewWaitQueue[arena.Cell](c.Network)
	for level := range c.policy.readOnlyAttempts {
		c.policy.readOnlyAttempts[level] = container.NewQueue[readOnlyAttempt](c.Memory.HeapBytes)
	}
}

// findOrAddClaim never returns readOnlyClaim.
func (c *Claims) findOrAddClaim(cell arena.Cell) *claim {
	found := c.byCopy[cell]
	if found != nil && found != readOnlyClaim {
		return found
	}
	confirmed := peer.AllIntents()
	if c.deleteClaim(cell); found != nil {
		confirmed = found.Confirmed
	}
	if confirmed.Master = c.Self; c.HasRack { // the domain's intents have every slot
		confirmed.Rack = intent.HashRack(c.View.FindMember(c.Self))
	}
	added := &claim{Record: intent.NewRecord(confirmed), confirmedEpoch: node.GetEpoch(c.GetCopy(cell).generation.Load())}
	c.byCopy[cell] = added
	*c.Memory.HeapBytes += claimCost
	return added
}

// deleteClaim follows the end of a copy's generation, or the confirmation that it claims everything.
func (c *Claims) deleteClaim(cell arena.Cell) {
	switch deleted := c.byCopy[cell]; deleted {
	case nil:
		return
	case readOnlyClaim:
		*c.Memory.HeapBytes -= readOnlyClaimCost
	default:
		c.parked.wakeParked(&deleted.parked)
		*c.Memory.HeapBytes -= claimCost
	}
	delete(c.byCopy, cell)
}

// checkClaim returns what a request must wait for, and asks the directory for it.
func (c *Claims) checkClaim(cell arena.Cell, groupCopy *Copy, owner view.MemberID, request *peer.Acquisition, wasParked bool) waitCondition {
	switch {
	case !c.AllowsDemotion || groupCopy.flags&keepsValues != 0:
	case request.Options&peer.OptionValue != 0:
		return c.awaitClaim(cell, c.claimValues(cell))
	default:
		// A request that was parked could undo the widening that it has waited for.
		if !wasParked && (owner != c.Self || c.boundsOtherNodes()) {
			c.observeRequest(cell, groupCopy, owner, request)
		} else if request.IsTry && !wasParked {
			c.observeOwnTry(cell, groupCopy, request)
		}
		if len(c.byCopy) == 0 {
			break
		}
		if current := c.byCopy[cell]; current != nil && !c.coverRequest(cell, groupCopy, current, owner, request) {
			return c.awaitClaim(cell, c.byCopy[cell])
		}
	}
	return waitCondition{}
}

func (c *Claims) awaitClaim(cell arena.Cell, current *claim) waitCondition {
	if !current.isAwaited() {
		c.awaited.Push(cell)
	}
	return waitCondition{isPresent: true, list: &current.parked}
}

// protectValues follows a value block that has reached a copy without a request that could wait for the claim.
func (c *Claims) protectValues(cell arena.Cell) {
	if groupCopy := c.GetCopy(cell); !c.AllowsDemotion {
		c.markValues(groupCopy)
	} else if groupCopy.flags&keepsValues == 0 {
		c.claimValues(cell)
	}
}

func (c *Claims) markValues(groupCopy *Copy) {
	c.HasNewValues = c.HasNewValues || groupCopy.flags&keepsValues == 0
	groupCopy.flags |= keepsValues
}

func (c *Claims) claimValues(cell arena.Cell) *claim {
	current := c.findOrAddClaim(cell)
	if !current.requestsValues {
		current.Requested.Slots, current.requestsValues, c.HasNewValues = peer.AllIntents().Slots, true, true
		c.awaited.Push(cell)
		c.requestClaim(cell, current, network.Immediate)
	}
	return current
}

// coverRequest reports whether the confirmed claim covers a request, and else asks for a wider one.
func (c *Claims) coverRequest(cell arena.Cell, groupCopy *Copy, current *claim, owner view.MemberID, request *peer.Acquisition) bool {
	demand := intent.Demand{Intents: intent.FindIntents(&current.Confirmed, c.View, owner), FileIndex: request.File.Index}
	if !intent.IsBounded(&current.Confirmed, demand.Intents) {
		return true
	}
	epoch := current.confirmedEpoch
	if current == readOnlyClaim {
		epoch = node.GetEpoch(groupCopy.generation.Load())
	}
	demand.NeedsEverything, demand.IsDelegation = !c.HasServiceLease(epoch), request.File.Index == resource.DelegationFileIndex
	if request.Range == nil && !c.isFailingTry(cell, owner, request) {
		for _, item := range request.Items[:request.ItemCount] {
			demand.Locks |= 1 << item.Kind
			// A read that may wait could be granted after a takeover. A read-only group has no waiter.
			if !resource.PR.Covers(item.Mode) || request.File.Index == resource.SealFileIndex ||
				current != readOnlyClaim && !c.Table.IsReadable(locktable.Address{Group: cell, File: request.File, Kind: item.Kind}) {
				demand.Writes |= 1 << item.Kind
			}
		}
	}
	return c.coverDemand(cell, current, &demand)
}

// isFailingTry reports whether a request is a try-lock that changes nothing.
func (c *Claims) isFailingTry(cell arena.Cell, owner view.MemberID, request *peer.Acquisition) bool {
	first := request.Items[0]
	return request.IsTry && c.Table.HasConflictingHolder(
		locktable.Address{Group: cell, File: request.File, Kind: first.Kind}, c.Table.FindLock(cell, owner, first.LockID), first.Mode)
}

func (c *Claims) coverDemand(cell arena.Cell, current *claim, demand *intent.Demand) (isCovered bool) {
	if current.Covers(demand) {
		return true
	}
	if current == readOnlyClaim {
		current = c.findOrAddClaim(cell)
		c.scheduleReadOnly(cell, 0)
	}
	if current.lackedLease = current.lackedLease || demand.NeedsEverything; current.Widen(demand, c.canWidenBySlots()) {
		c.recordWidening()
		c.requestClaim(cell, current, network.Immediate)
	}
	return false
}

// coverReplays reports whether the claim lets the node tell requester, which may be a successor, that it masters a copy.
// If not, it asks for a wider one. A replay cannot wait for a claim, since a later one could pass it.
func (c *Claims) coverReplays(cell arena.Cell, requester view.MemberID) bool {
	current, predecessor := c.byCopy[cell], c.FindPredecessor(requester)
	if current == nil || predecessor == 0 || !c.mayReplayOutsideClaim(cell, predecessor) {
		return true
	}
	demand := intent.Demand{Intents: intent.FindIntents(&current.Confirmed, c.View, requester), NeedsEverything: true}
	if current.token != 0 && !current.Covers(&demand) {
		c.sendClaim(cell, current, network.Immediate) // the directory may have ignored it
	}
	return c.coverDemand(cell, current, &demand)
}

// mayReplayOutsideClaim reports whether a successor may add a lock to a copy that its predecessor did not have there, or be
// in another domain.
func (c *Claims) mayReplayOutsideClaim(cell arena.Cell, predecessor view.MemberID) bool {
	replaced := c.View.FindMember(predecessor)
	successor := c.View.FindMember(replaced.Successor)
	return c.host.isChild(cell) || successor != nil && intent.HashRack(successor) != intent.HashRack(replaced)
}

func (c *Claims) requestClaim(cell arena.Cell, current *claim, timing network.Timing) {
	c.allocateClaimToken(current)
	c.sendClaim(cell, current, timing)
}

func (c *Claims) allocateClaimToken(current *claim) {
	current.token, current.requestedEpoch = c.AllocateToken(), 0
	if c.View.Epoch >= c.ServiceEpoch {
		current.requestedEpoch = c.View.Epoch
	}
}

// sendClaim may send nothing. A claim that is too wide at the directory is safe, and an awaited one waits for credit.
func (c *Claims) sendClaim(cell arena.Cell, current *claim, timing network.Timing) {
	reference := c.GetReference(c.GetCopy(cell))
	message := peer.Claim{
		Reference: reference, Token: current.token, ShardEpoch: c.GetShard(reference.Hash).Epoch, Intents: current.Requested,
		KeepsValues: current.requestsValues, IsAwaited: timing == network.Immediate,
	}
	if directory := c.GetDirectory(message.Hash); c.Network.HasCredit(directory, network.Notice) {
		network.SendAs(c.Network, directory, network.Notice, timing, message)
	} else if timing == network.Immediate && !current.isUnsent {
		current.isUnsent = true
		c.unsent.Add(directory, network.Notice, cell)
	}
}

// CanSendClaims reports whether SendClaims has work.
func (c *Claims) CanSendClaims() bool { return c.unsent.CanResume() }

// SendClaims sends the claims that have waited for credit, while the work budget lasts.
func (c *Claims) SendClaims() {
	c.unsent.Resume(func(cell arena.Cell) {
		if current := c.byCopy[cell]; current != nil && current.isUnsent {
			if current.isUnsent = false; current.isAwaited() && current.token != 0 {
				c.sendClaim(cell, current, network.Immediate)
			}
		}
	})
}

// repeatClaims sends the claims again that are awaited. A directory ignores one during a recovery.
// A request that has only lacked the service lease does not wait for the directory once that is back.
func (c *Claims) repeatClaims() {
	isRepeated := make(map[arena.Cell]bool)
	for range c.awaited.Len() {
		cell := c.awaited.Pop()
		if current := c.byCopy[cell]; current != nil && current.isAwaited() && !isRepeated[cell] {
			isRepeated[cell] = true
			c.sendClaim(cell, current, network.Immediate)
			if c.awaited.Push(cell); current.lackedLease && c.HasServiceLease(current.confirmedEpoch) {
				current.lackedLease = false
				c.parked.wakeParked(&current.parked)
			}
		}
	}
}

func (c *Claims) handleClaimed(_ view.MemberID, message peer.Claimed) {
	cell, groupCopy := c.findCopy(message.Reference)
	current := c.byCopy[cell]
	if current == nil || current.token != message.Token {
		return
	}
	current.Confirmed, current.confirmedEpoch, current.token = current.Requested, current.requestedEpoch, 0
	if current.requestsValues {
		groupCopy.flags |= keepsValues
	}
	if c.parked.wakeParked(&current.parked); !intent.IsBounded(&current.Confirmed, intent.OfDomain) {
		c.deleteClaim(cell)
	}
}
