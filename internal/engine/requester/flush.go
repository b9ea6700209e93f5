package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// flushGroup sends what a group has unsent, or looks up its master. Releases and downgrades go before requests.
func (r *Requester) flushGroup(groupCell arena.Cell) {
	group := r.Groups.Get(groupCell)
	location := r.getLocationOf(group)
	if location.state == locationKnown && !r.IsAlive(location.master) {
		r.forgetMaster(groupCell, location)
	}
	if location.has(isBlocked) || !r.runPasses(groupCell, location) {
		return
	}
	if location.state == locationUnknown && location.hasWork() {
		r.sendLookup(groupCell, group, location)
	}
	for cell := location.getFirstUnsent(); cell != 0; {
		request := r.getRequest(cell)
		class := r.getRequestSession(request).getRequestClass()
		if r.blockWithoutCredit(groupCell, location.master, class) {
			return
		}
		message := peer.Acquire{Reference: getReference(group, location)}
		r.fillAcquisition(&message.Acquisition, group, request)
		timing := network.Awaited
		if message.File.Index == resource.DelegationFileIndex {
			timing = network.Lazy // it goes out with the release of the lock that earned the offer
		}
		message.Put(r.Network.Allocate(location.master, class, timing, message.Len()))
		request.state = requestInFlight
		cell = requestList.GetNext(r.Cells, location.requests, cell)
		location.setFirstUnsent(cell)
		if cell != 0 && !r.Cells.HasWorkBudget() {
			r.blockGroup(groupCell, 0, class)
			return
		}
	}
}

func (l *locationRecord) hasWork() bool { return l.requests != 0 || l.has(needsReset|needsUpdates) }

func getReference(group *store.Group, location *locationRecord) peer.Reference {
	return peer.Reference{Hash: group.Hash, Generation: location.generation.Load()}
}

func (r *Requester) getRequestSession(request *requestRecord) *session {
	return r.sessions.byID[r.getBinding(r.getDetail(request.detail).binding).session]
}

// fillAcquisition puts the locks of request that are not yet granted into acquisition.
func (r *Requester) fillAcquisition(acquisition *peer.Acquisition, group *store.Group, request *requestRecord) {
	request.flags |= requestWasSent
	detail := r.getDetail(request.detail)
	binding := r.getBinding(detail.binding)
	var lock *lockRecord
	for offset, cell := range detail.getLocks()[request.grantedCount:] {
		lock = r.getLock(cell)
		mode := request.modes[int(request.grantedCount)+offset]
		acquisition.Items[offset] = peer.Item{LockID: uint32(cell), Kind: lock.getKind(), Mode: mode}
		acquisition.ItemCount++
		acquisition.Range = r.loadRange(cell, lock)
	}
	acquisition.File, acquisition.Options = r.getFile(group, lock), lock.getOptions(binding)
	acquisition.IsTry, acquisition.IgnoresWaiters = request.has(requestTry), request.has(requestIgnoresWaiters)
	acquisition.AllowsDelegation = request.has(requestAllowsDelegation)
	acquisition.HasSeal = group.Shape == resource.Fragment && r.findGrantedSeal(binding.group) != nil
	if binding.session != internalSession {
		acquisition.HeadroomBits = r.sessions.byID[binding.session].getHeadroomBits()
	}
}

// blockGroup has a group flushed again once member has credit for class, or in a later step if member is zero.
func (r *Requester) blockGroup(groupCell arena.Cell, member view.MemberID, class network.Class) {
	r.getLocation(groupCell).flags |= isBlocked
	r.blocked.Add(member, class, groupCell)
}

// blockWithoutCredit blocks a group if member has no credit for class, and reports whether it did.
func (r *Requester) blockWithoutCredit(groupCell arena.Cell, member view.MemberID, class network.Class) bool {
	if r.Network.HasCredit(member, class) {
		return false
	}
	r.blockGroup(groupCell, member, class)
	return true
}

// CanResumeGroups reports whether ResumeGroups has work.
func (r *Requester) CanResumeGroups() bool { return r.blocked.CanResume() }

// ResumeGroups flushes blocked groups while the work budget lasts. A stale entry only causes a needless flush.
func (r *Requester) ResumeGroups() {
	r.blocked.Resume(func(groupCell arena.Cell) {
		if location := r.checkLocation(groupCell); location != nil && location.has(isBlocked) {
			location.flags &^= isBlocked
			r.flushGroup(groupCell)
		}
	})
}
