package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// flushGroup sends what a group has unsent, or looks up its master. Releases and downgrades go before requests.
func (r *Requester) flushGroup(groupCell arena.Cell) {
	group := r.Groups.Get(groupCell)
	location := r.getLocationOf(group)
	if location.state == locationKnown && !r.MayBeRunning(location.master) {
		r.forgetMaster(groupCell, location)
	}
	r.Inquirer.inquireIfDemoted(groupCell)
	if location.has(isBlocked) || !r.runPasses(groupCell, location) {
		return
	}
	if location.state == locationUnknown && location.hasWork() {
		r.sendLookup(groupCell, group, location)
	}
	for cell := location.getFirstUnsent(); cell != 0; {
		if chain := r.loadChain(new(requestChain), cell); !r.sendRequest(chain) {
			r.blockGroup(groupCell, location.master, r.getRequestSession(chain).getRequestClass())
			return
		}
		cell = requestList.GetNext(r.Cells, location.requests, cell)
		location.setFirstUnsent(cell)
		if cell != 0 && !r.Cells.HasWorkBudget() {
			r.blockGroup(groupCell, 0, network.Request)
			return
		}
	}
}

// sendRequest sends a request to its group's known master, and reports false if the link has no credit for it.
func (r *Requester) sendRequest(chain *requestChain) bool {
	location, class := chain.location, r.getRequestSession(chain).getRequestClass()
	if !r.Network.HasCredit(location.master, class) {
		return false
	}
	var message peer.Acquire
	message.Reference = getReference(chain.group, location)
	r.fillAcquisition(&message.Acquisition, chain)
	timing := network.Awaited
	if message.File.Index == resource.DelegationFileIndex {
		timing = network.Lazy // it goes out with the release of the lock that earned the offer
	}
	if message.Range != nil {
		r.Network.ChargeSlowMessage(location.master, class)
	}
	if r.Replayer.table.IsEmpty() || !r.Replayer.sendRequest(chain, class, &message) {
		message.Put(r.Network.Allocate(location.master, class, timing, message.Len()))
	}
	chain.request.state = requestInFlight
	return true
}

func (l *locationRecord) hasWork() bool { return l.requests != 0 || l.has(needsReset|needsUpdates) }

func getReference(group *store.Group, location *locationRecord) peer.Reference {
	return peer.Reference{Hash: group.Hash, Generation: location.generation.Load()}
}

// fillAcquisition puts the locks of request that are not yet granted into acquisition.
func (r *Requester) fillAcquisition(acquisition *peer.Acquisition, chain *requestChain) {
	request, detail, binding, group := chain.request, chain.detail, chain.binding, chain.group
	request.flags |= requestWasSent
	var lock *lockRecord
	for index := request.grantedCount; index < resource.KindCount && detail.locks[index] != 0; index++ {
		lock = r.getLock(detail.locks[index])
		item := &acquisition.Items[acquisition.ItemCount]
		item.LockID, item.Kind, item.Mode = uint32(detail.locks[index]), lock.getKind(), request.modes[index]
		acquisition.ItemCount++
	}
	acquisition.File.Index, acquisition.Options = lock.getFileIndex(), lock.getOptions(binding)
	acquisition.IsTry, acquisition.IgnoresWaiters = request.has(requestTry), request.has(requestIgnoresWaiters)
	acquisition.AllowsDelegation, acquisition.ChecksMode = request.has(requestAllowsDelegation), true
	if binding.session != internalSession {
		acquisition.HeadroomBits = r.sessions.byID[binding.session].getHeadroomBits()
	}
	if lock.hasRange() {
		acquisition.Range = r.loadRange(detail.locks[0], lock)
	}
	if group.Shape == resource.Fragment {
		acquisition.File, acquisition.HasSeal = r.getFile(group, lock), r.findGrantedSeal(binding.group) != nil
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
		if location := r.findLocationByCell(groupCell); location != nil && location.has(isBlocked) && !r.postponedGroups[groupCell] {
			location.flags &^= isBlocked
			r.flushGroup(groupCell)
		}
	})
}

// groupFlusher is what the other parts of the requester need of this file.
type groupFlusher interface {
	flushGroup(groupCell arena.Cell)
	blockGroup(groupCell arena.Cell, member view.MemberID, class network.Class)
	blockWithoutCredit(groupCell arena.Cell, member view.MemberID, class network.Class) bool
}
