package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file tells the master of downgrades, withdrawals and releases. Within one generation a lock has at most one
// message in flight, which only a withdrawal or a release may overtake, and its cell is not reused until the master
// has confirmed the release. Lock messages therefore need no operation numbers.

// releaseLock starts the release of a lock that a master may have.
func (r *Requester) releaseLock(cell arena.Cell, lock *lockRecord) {
	lock.flags = lock.flags&^lockUpdating | lockReleasing
	r.markDirty(cell, lock)
}

// markDirty sends the lock's weakened state to the master, now or once it is located and its link has credit.
func (r *Requester) markDirty(cell arena.Cell, lock *lockRecord) {
	switch {
	case lock.isOnlyLocal():
		r.finishUpdate(cell, lock)
		return
	case lock.has(lockCombined):
		lock.flags |= lockDirty
		r.combiner.updateCarrier(r.combiner.rings.getCarrier(cell))
		if !lock.has(lockDirty) { // a pass has sent it
			return
		}
	}
	lock.flags |= lockDirty
	groupCell := r.getLockBinding(lock).group
	r.Inquirer.inquireIfDemoted(groupCell)
	group := r.Groups.Get(groupCell)
	location := r.getLocationOf(group)
	switch {
	case !r.isFollowing(location) || location.has(needsReset) || !r.Network.HasCredit(location.master, network.Urgent),
		lock.has(lockChangedValue) && r.UnsentStores.holdBackStore(groupCell, location, lock), r.Protector.awaitsProtection(lock):
		r.requireUpdates(groupCell, location)
		r.flushGroup(groupCell)
	case !lock.has(lockUpdating):
		r.sendUpdate(group, location, cell, lock)
	}
}

func (r *Requester) sendUpdate(group *store.Group, location *locationRecord, cell arena.Cell, lock *lockRecord) {
	lock.flags = lock.flags&^lockDirty | lockUpdating
	location.flags |= hasSentUpdates
	address := peer.LockAddress{Reference: getReference(group, location), LockID: uint32(cell)}
	var change peer.ValueChange
	if lock.has(lockChangedValue) {
		change = peer.ValueChange{IsChanged: true, Value: r.loadValueCopy(cell, lock, 0)}
	}
	switch {
	case lock.has(lockReleasing):
		release, timing := peer.Release{LockAddress: address, ValueChange: change}, network.Paced
		if lock.has(lockConfirm | lockHasFailure | lockRegistering) {
			release.IsAwaited, timing = true, network.Awaited
		} else if r.Delegate.releasesLazily && lock.getFileIndex() == resource.DelegationFileIndex {
			timing = network.Lazy
		}
		if lock.hasRange() {
			r.Network.ChargeSlowMessage(location.master, network.Urgent)
		}
		release.Put(r.Network.Allocate(location.master, network.Urgent, timing, release.Len()))
	case lock.has(lockRegistering):
		var carrier arena.Cell
		if lock.has(lockCombined) {
			carrier = r.combiner.rings.getCarrier(cell)
		}
		network.Send(r.Network, location.master, peer.Register{
			LockAddress: address, File: r.getFile(group, lock), Kind: lock.getKind(), Mode: lock.getMode(),
			Options: lock.getOptions(r.getLockBinding(lock)), CarrierID: uint32(carrier),
		})
	default:
		network.Send(r.Network, location.master, peer.Update{
			LockAddress: address, ValueChange: change, Mode: lock.getMode(),
		})
	}
	if change.IsChanged {
		r.UnsentStores.recordStoreMessage(location, lock)
	}
}

func (r *Requester) handleUpdated(_ view.MemberID, message peer.Updated) {
	r.acceptConfirmation(message.LockAddress, lockUpdating)
}

func (r *Requester) handleReleased(_ view.MemberID, message *peer.Released) {
	r.acceptConfirmation(message.LockAddress, lockUpdating|lockReleasing)
}

func (r *Requester) acceptConfirmation(address peer.LockAddress, expected lockFlags) {
	lock, _ := r.findAddressedLock(address)
	if lock == nil || lock.flags&(lockUpdating|lockReleasing) != expected {
		return
	}
	lock.flags &^= lockUpdating
	r.Delegate.clearDelegated(lock)
	if lock.flags&(lockCombined|lockReleasing) == lockCombined {
		r.combiner.leaveCarrier(arena.Cell(address.LockID), lock)
	}
	if lock.has(lockDirty) {
		r.markDirty(arena.Cell(address.LockID), lock)
	} else {
		r.finishUpdate(arena.Cell(address.LockID), lock)
	}
}

// finishUpdate finishes an update or release that the master has applied, or that no master needs.
func (r *Requester) finishUpdate(cell arena.Cell, lock *lockRecord) {
	if lock.has(lockCombined) {
		r.combiner.finishMemberUpdate(cell, lock)
	} else {
		r.confirmUpdate(cell, lock)
	}
}

func (r *Requester) confirmUpdate(cell arena.Cell, lock *lockRecord) {
	if lock.has(lockConfirm) {
		r.event = wire.Event{Type: wire.EventDowngraded, Handle: uint32(cell), Mode: lock.getMode()}
		if lock.has(lockReleasing) {
			r.event.Type = wire.EventReleased
		}
		r.deliver(r.getLockBinding(lock).session)
	}
	if lock.has(lockReleasing) {
		r.deleteLock(cell)
		return
	}
	if lock.has(lockRegistering) {
		r.Delegate.clearDelegated(lock) // the group is unmastered
	}
	lock.flags &^= lockUnconfirmed | lockConfirm | lockChangedValue
	r.UnsentStores.deleteUnsentStore(lock)
	if !lock.has(lockReadsValue) {
		r.storeValueCopy(cell, lock, nil)
	}
	switch binding := r.getLockBinding(lock); {
	case lock.has(lockHasFailure):
		r.detachFailure(lock)
	case lock.has(lockHasRequest):
		r.submitRequest(binding.group, lock.parent)
	case lock.isCarrier(binding):
		r.combiner.confirmMembers(cell)
	}
}
