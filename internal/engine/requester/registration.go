package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A lock that a delegation or a carrier covers is unknown to its master. This file has what both need to register one.

// countUnknownLockCapacity returns the number of locks that a group can take beyond those that its master has admitted.
func (r *Requester) countUnknownLockCapacity() int {
	return int(r.Memory.MinGroup / 2 / store.CellCost)
}

// startRegistration makes the next update of a delegated lock register it.
func (r *Requester) startRegistration(groupCell arena.Cell, lock *lockRecord) {
	lock.flags |= lockRegistering | lockDirty
	if held := r.Delegate.delegations[groupCell]; held != nil && lock.has(lockDelegated) {
		held.registeringCount++
	}
}

func (r *Requester) handleRegistrationRefused(sender view.MemberID, message peer.RegistrationRefused) {
	lock, groupCell := r.findAddressedLock(message.LockAddress)
	if lock == nil {
		return
	}
	if held := r.Delegate.delegations[groupCell]; !lock.has(lockCombined) {
		held.refusalCount++
		held.mustRetry = true
	}
	if r.refusedGroups.Len() == 0 || *r.refusedGroups.GetLast() != groupCell {
		r.refusedGroups.Push(groupCell)
	}
	if lock.flags&(lockUpdating|lockReleasing) == lockUpdating {
		lock.flags = lock.flags&^lockUpdating | lockDirty
		if lock.has(lockHasRequest) {
			r.failRequest(lock.parent, r.recordRefusal(peer.LimitAdmission, sender, 0))
		}
	}
}

// RetryRefused has the registrations and requests repeated for which a master had no memory.
func (r *Requester) RetryRefused() {
	clear(r.refusedSeals)
	clear(r.postponedGroups)
	for r.refusedGroups.Len() > 0 {
		groupCell := r.refusedGroups.Pop()
		location := r.findLocationByCell(groupCell)
		if location == nil {
			continue
		}
		if held := r.Delegate.delegations[groupCell]; held != nil {
			held.mustRetry = false
		}
		r.requireUpdates(groupCell, location)
		r.blockGroup(groupCell, 0, network.Urgent)
	}
}
