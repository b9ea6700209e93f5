package requester

import (
	"cmp"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

func isCurrentReference(reference peer.Reference, group *store.Group, location *locationRecord) bool {
	return location.state == locationKnown && getReference(group, location) == reference
}

// isAnsweredBy reports whether answer fits the locks that the request has yet to be granted. One
// that does not is for an earlier request of the same lock ID, or would report a grant in a weaker mode.
func (c *requestChain) isAnsweredBy(answer *peer.Answer) bool {
	first := int(c.request.grantedCount)
	end := first + int(answer.GrantedCount)
	if end > resource.KindCount || end > first && c.detail.locks[end-1] == 0 {
		return false
	}
	isComplete := end == resource.KindCount || c.detail.locks[end] == 0
	return (isComplete == (answer.Outcome == peer.OutcomeGranted) || answer.Outcome == peer.OutcomeAdopted) &&
		(!answer.HasMode || answer.Mode.Covers(c.request.modes[first]))
}

func (r *Requester) handleAnswer(sender view.MemberID, message *peer.Answer) {
	var chain requestChain
	if !r.loadAddressedChain(&chain, &message.LockAddress, requestInFlight) {
		return // withdrawn; the master will get the withdrawal
	}
	if !chain.isAnsweredBy(message) {
		r.Counters.MismatchCount++
		return
	}
	cell, groupCell, request := chain.cell, chain.binding.group, chain.request
	if !r.Replayer.table.IsEmpty() && r.Replayer.acceptAnswer(sender, &chain, message) {
		return
	}
	var offered *peer.DelegationRequest
	if message.OffersDelegation {
		offered = r.Delegate.prepareDelegationRequest(&chain)
	}
	if r.acceptGrants(sender, &chain, message) {
		if offered != nil {
			r.Delegate.requestDelegation(groupCell, offered)
		}
		return
	}
	if message.Outcome == peer.OutcomeQueued {
		request.state = requestQueued
		request.path |= wire.PathQueued
		return
	}
	if message.Limit != peer.LimitParking {
		request.flags &^= requestWasSent // the master has kept only the granted locks
	} else if request.ticket.Load() != 0 || message.RetryMilliseconds == 0 { // a refusal without a hint asks for a repetition
		r.postponeRequest(groupCell, cell)
		return
	}
	switch message.Outcome {
	case peer.OutcomeWouldBlock:
		r.failRequest(cell, failure{status: wire.StatusWouldBlock})
	case peer.OutcomeDeadlock:
		r.failRequest(cell, failure{status: wire.StatusDeadlock})
	case peer.OutcomeLost:
		r.failRequest(cell, failure{status: wire.StatusLost})
	case peer.OutcomeRedirected:
		r.redirectRequest(groupCell, cell)
	default:
		r.failRequest(cell, r.recordRefusal(message.Limit, sender, message.RetryMilliseconds))
	}
}

// acceptGrants records that the next locks of a request are granted, and
// reports whether that completed the request.
func (r *Requester) acceptGrants(sender view.MemberID, chain *requestChain, grant *peer.Answer) bool {
	request, detail, count := chain.request, chain.detail, grant.GrantedCount
	for index := range count {
		lockCell := detail.locks[request.grantedCount]
		lock, mode := r.getLock(lockCell), request.modes[request.grantedCount]
		if lock.has(lockHasHandle) {
			mode = mode.Join(lock.getMode())
		}
		r.clearTicket(chain.cell, request)
		r.recordGrant(lock, mode, cmp.Or(grant.SharedSequences[index], grant.Sequence))
		request.grantedCount++
		if grant.NeedsAcknowledgement {
			r.acknowledge(sender, peer.LockAddress{Reference: grant.Reference, LockID: uint32(lockCell)})
		}
	}
	if request.has(requestHasOwner) && r.Waits != nil && count > 0 {
		r.Waits.RecordGrant(r.getOwner(detail.binding))
	}
	switch {
	case chain.binding.session == internalSession:
	case sender == r.Self && !grant.WasParked:
		r.Counters.LocalGrantCount += uint64(count)
	default:
		r.Counters.RemoteGrantCount += uint64(count)
		request.path |= wire.PathRemote
	}
	if request.grantedCount < resource.KindCount && detail.locks[request.grantedCount] != 0 {
		return false
	}
	r.completeRequest(chain)
	return true
}

func (r *Requester) acknowledge(master view.MemberID, address peer.LockAddress) {
	network.Send(r.Network, master, peer.Acknowledge{LockAddress: address})
}

func (r *Requester) handleGranted(sender view.MemberID, message peer.Granted) {
	if chain := new(requestChain); r.loadAddressedChain(chain, &message.LockAddress, requestQueued) {
		if message.HasMode && !message.Mode.Covers(chain.request.modes[chain.request.grantedCount]) {
			r.Counters.MismatchCount++
			return
		}
		grant := peer.Answer{LockAddress: message.LockAddress, GrantedCount: 1, Sequence: message.Sequence}
		grant.NeedsAcknowledgement = message.NeedsAcknowledgement
		if !r.acceptGrants(sender, chain, &grant) {
			r.resubmitRequest(chain.binding.group, chain.cell) // the master took no lock after the one that waited
		}
		return
	}
	// A new master repeats a grant whose acknowledgement the old one did not get.
	lock, _ := r.findAddressedLock(message.LockAddress)
	if lock != nil && message.NeedsAcknowledgement && lock.getMode().IsValid() && !r.willReportState(lock) {
		r.acknowledge(sender, message.LockAddress)
	}
}

// willReportState reports whether a message about the lock is on its way to the master, or will be.
func (r *Requester) willReportState(lock *lockRecord) bool {
	request := r.findPendingRequest(lock)
	return lock.has(lockUnconfirmed) || request != nil && request.has(requestWasSent)
}

func (r *Requester) handleTicket(sender view.MemberID, message peer.Ticket) {
	cell, _ := r.findAddressedRequest(message.LockAddress, requestQueued)
	if cell == 0 {
		return
	}
	r.acknowledge(sender, message.LockAddress)
	if r.getRequest(cell).ticket.Load() != message.Ticket {
		r.recordTicket(arena.Cell(message.LockID), message.Ticket)
	}
}

func (r *Requester) recordTicket(lockCell arena.Cell, ticket uint64) {
	lock := r.getLock(lockCell)
	cell, request := lock.parent, r.getRequest(lock.parent)
	r.clearTicket(cell, request)
	request.ticket.Store(ticket)
	detail := r.getDetail(request.detail)
	if request.has(requestHasOwner) && r.Waits != nil {
		r.Waits.StartWait(cell, r.getOwner(detail.binding), ticket)
	}
	if binding := r.getBinding(detail.binding); lock.isCarrier(binding) {
		r.combiner.visitMembers(lockCell, func(member arena.Cell, _ *lockRecord) { r.recordTicket(member, ticket) })
	} else {
		r.reportTicket(request, lock.getKind(), ticket)
	}
}

// reportTicket also gives the client the handles that a replay of the request needs.
func (r *Requester) reportTicket(request *requestRecord, kind resource.Kind, ticket uint64) {
	if !request.has(requestReportsQueued) {
		return
	}
	detail := r.getDetail(request.detail)
	r.event = wire.Event{Type: wire.EventQueued, ID: detail.id, Kind: kind, Ticket: ticket}
	for _, requested := range detail.getLocks() {
		r.event.Grants[r.getLock(requested).getKind()].Handle = uint32(requested)
	}
	r.deliver(r.getBinding(detail.binding).session)
}

// clearTicket records that the request's first ungranted lock no longer waits.
func (r *Requester) clearTicket(cell arena.Cell, request *requestRecord) {
	if request.ticket != (arena.Uint64{}) {
		r.endWait(cell, request)
	}
}

func (r *Requester) endWait(cell arena.Cell, request *requestRecord) {
	if request.has(requestHasOwner) && r.Waits != nil {
		r.Waits.EndWait(cell)
	}
	request.ticket.Store(0)
}

func (r *Requester) handleBlocking(sender view.MemberID, message peer.Blocking) {
	lock, _ := r.findAddressedLock(message.LockAddress)
	switch {
	case lock == nil || lock.has(lockReleasing) || !lock.getMode().ConflictsWith(message.Mode):
	case lock.has(lockHasHandle) && lock.isCarrier(r.getLockBinding(lock)):
		r.combiner.visitMembers(arena.Cell(message.LockID), func(member arena.Cell, _ *lockRecord) {
			message.LockID = uint32(member)
			r.handleBlocking(sender, message)
		})
	case lock.has(lockHasHandle):
		r.event = wire.Event{Type: wire.EventBlocking, Handle: message.LockID, Mode: message.Mode}
		if message.IsTry {
			r.event.Type = wire.EventContended
		}
		r.deliver(r.getLockBinding(lock).session)
	case !message.IsTry:
		detail := r.getDetail(r.getRequest(lock.parent).detail)
		detail.blockedModes[slices.Index(detail.locks[:], arena.Cell(message.LockID))] = message.Mode
	}
}
