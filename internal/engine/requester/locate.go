package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file follows a group's master from generation to generation.

// forgetMaster has everything that the known master has not answered sent again.
func (r *Requester) forgetMaster(groupCell arena.Cell, location *locationRecord) {
	location.state = locationUnknown
	if !location.has(needsReset) { // else nothing has been sent, and that pass continues
		r.takePass(groupCell)
	}
	// Most groups of a dead master are idle, and their locks need no visit.
	if location.requests != 0 || location.has(hasSentUpdates) {
		location.flags |= needsReset
	}
	location.flags &^= isBlocked | hasSentUpdates
	r.Delegate.endDelegation(groupCell)
}

// supersede makes the requester ignore every generation below the given one.
// It reports false if the requester already knows a later generation.
func (r *Requester) supersede(groupCell arena.Cell, generation uint64) bool {
	location := r.getLocation(groupCell)
	known := location.generation.Load()
	if generation > known {
		if location.state == locationKnown {
			r.forgetMaster(groupCell, location)
		}
		r.cancelRefusal(groupCell, location)
		location.generation.Store(generation)
	}
	return generation >= known
}

// sendLookup asks the directory for the master. The first lookup of a record
// carries its first request, which saves a round trip. No later one does, so
// that no master can get a request twice in one generation and fail it only once.
func (r *Requester) sendLookup(groupCell arena.Cell, group *store.Group, location *locationRecord) {
	directory, class := r.GetDirectory(group.Hash), network.Urgent
	if location.requests != 0 {
		class = r.getRequestSession(r.loadChain(new(requestChain), location.requests)).getRequestClass()
	}
	if r.blockWithoutCredit(groupCell, directory, class) {
		return
	}
	self := r.Describe()
	message := peer.Lookup{
		LookupID:          peer.LookupID{Hash: group.Hash, Token: r.AllocateToken(), Requester: r.Self},
		Key:               r.Groups.LoadKey(group),
		Epoch:             r.View.Epoch,
		AcceptsMastership: !r.IsWorker && self.OffersFirstUse(),
	}
	if location.requests != 0 {
		first := r.getRequest(location.requests)
		first.flags &^= requestInLookup
		if location.generation.Load() == 0 && !r.Replayer.isReplay(location.requests) {
			first.flags |= requestInLookup
			r.fillAcquisition(&message.Acquisition, r.loadChain(new(requestChain), location.requests))
		}
	}
	r.supersede(groupCell, lookedUpGeneration)
	location.startLookup(message.Token)
	r.Counters.LookupCount++
	network.SendAs(r.Network, directory, class, network.Immediate, message)
}

// lookedUpGeneration is below every real generation, and marks a record whose first lookup has been sent.
const lookedUpGeneration = 1

// acceptLookupAnswer is findLookup for an answer with a generation, which it
// adopts. If the requester knows a later one, it asks again and returns nil.
func (r *Requester) acceptLookupAnswer(reference peer.Reference, token uint32) (arena.Cell, *locationRecord) {
	groupCell, location := r.findLookup(reference.Hash, token)
	if location != nil && !r.supersede(groupCell, reference.Generation) {
		r.backOff(groupCell, 0)
		return 0, nil
	}
	return groupCell, location
}

func (r *Requester) handleLocated(sender view.MemberID, message peer.Located) {
	if message.Token == protectionToken {
		r.Protector.acceptProtection(&message)
		return
	}
	groupCell, location := r.acceptLookupAnswer(message.Reference, message.Token)
	if location == nil {
		return
	}
	firstUnsent := location.requests
	if message.HasAcquisition && firstUnsent != 0 && r.getRequest(firstUnsent).has(requestInLookup) {
		first := r.getRequest(firstUnsent)
		first.state = requestInFlight
		if message.Directory != sender && message.Directory != r.Self && sender != r.Self {
			first.path |= wire.PathForwarded
		}
		firstUnsent = requestList.GetNext(r.Cells, location.requests, firstUnsent)
	}
	location.flags |= isVerified
	r.adoptMaster(groupCell, sender, firstUnsent)
}

func (r *Requester) adoptMaster(groupCell arena.Cell, master view.MemberID, firstUnsent arena.Cell) {
	location := r.getLocation(groupCell)
	r.cancelRefusal(groupCell, location)
	location.setFirstUnsent(firstUnsent)
	location.master, location.backoffLevel = master, 0
	location.flags &^= isBlocked
	r.flushGroup(groupCell)
}

func (r *Requester) handleMastered(sender view.MemberID, message peer.Mastered) {
	groupCell, location := r.findLocationByKey(message.Hash, message.Key)
	if location != nil && r.supersede(groupCell, message.Generation) {
		r.followAnnouncement(groupCell, location, sender)
	}
}

func (r *Requester) handleRebuilt(sender view.MemberID, message peer.Rebuilt) {
	if groupCell, location := r.findLocation(message.Reference); location != nil {
		r.followAnnouncement(groupCell, location, sender)
	}
}

func (r *Requester) followAnnouncement(groupCell arena.Cell, location *locationRecord, master view.MemberID) {
	switch {
	case location.state == locationKnown:
	case location.has(isVerified):
		r.adoptMaster(groupCell, master, location.requests)
	default:
		r.endBackoff(groupCell)
	}
}

func (r *Requester) handleNotMaster(_ view.MemberID, message peer.NotMaster) {
	if groupCell, location := r.findLocation(message.Reference); location != nil && location.state == locationKnown {
		// A generation is never served again, so a late announcement of it must not be adopted.
		r.supersede(groupCell, message.Generation+1)
		r.flushGroup(groupCell)
	}
}

func (r *Requester) handleRetry(_ view.MemberID, message peer.Retry) {
	groupCell, location := r.findLookup(message.Hash, message.Token)
	switch {
	case message.Token == protectionToken:
		r.Protector.retryProtection(&message)
	case location == nil:
	case message.Reason == peer.RetryNoMemory:
		r.startRefusal(groupCell, 0)
	case message.Reason == peer.RetryPostponed:
		location.state = locationUnknown
		r.flushGroup(groupCell)
	default:
		r.backOff(groupCell, 0)
	}
}

func (r *Requester) handleUnmastered(_ view.MemberID, message peer.Unmastered) {
	if groupCell, location := r.acceptLookupAnswer(message.Reference, message.Token); location != nil {
		location.flags &^= needsUpdates
		r.startRefusal(groupCell, isUnmastered)
	}
}

func (r *Requester) startRefusal(groupCell arena.Cell, flags locationFlags) {
	location := r.getLocation(groupCell)
	r.Protector.endProtection(groupCell)
	location.state = locationBackoff
	location.flags = location.flags&^isUnmastered | needsRefusal | flags
	r.flushGroup(groupCell)
	r.backOff(groupCell, unmasteredLevel)
}
