package master

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file applies downgrades, releases and acknowledgements.

func (m *Master) handleUpdate(sender view.MemberID, message peer.Update) {
	cell, groupCopy := m.findServedCopy(sender, message.Reference)
	if groupCopy == nil {
		return
	}
	network.Send(m.Network, sender, peer.Updated{LockAddress: message.LockAddress})
	m.Parked.dropParked(sender, message.LockAddress)
	if m.partialCount > 0 {
		m.retryBehindHolders(cell)
	}
	previousLength := m.Cells.Len()
	if lockCell := m.prepareDowngradeOrRelease(cell, sender, message.LockAddress, message.ValueChange); lockCell != 0 {
		if m.Table.Downgrade(lockCell, message.Mode); m.Table.HasValues() {
			m.Backups.sendMissingBackup(m.Table.GetLock(lockCell).GetResource())
		}
	}
	m.chargeCopy(cell, groupCopy, previousLength)
}

func (m *Master) handleRelease(sender view.MemberID, message *peer.Release) {
	cell, groupCopy := m.findServedCopy(sender, message.Reference)
	if groupCopy == nil {
		return
	}
	confirmation, timing := peer.Released{LockAddress: message.LockAddress}, network.Lazy
	if message.IsAwaited {
		timing = network.Immediate
	}
	confirmation.Put(m.Network.Allocate(sender, network.Reply, timing, confirmation.Len()))
	m.Parked.dropParked(sender, message.LockAddress)
	previousLength := m.Cells.Len()
	if lockCell := m.prepareDowngradeOrRelease(cell, sender, message.LockAddress, message.ValueChange); lockCell != 0 {
		m.releaseLock(cell, groupCopy, lockCell)
	}
	groupCopy.UsedAt = placement.ToShortTick(m.Now)
	m.chargeCopy(cell, groupCopy, previousLength)
}

// prepareDowngradeOrRelease does what a downgrade and a release have in common, and returns the lock.
// That is zero if an earlier master has applied the release, or if no master has taken the request.
func (m *Master) prepareDowngradeOrRelease(
	cell arena.Cell, owner view.MemberID, address peer.LockAddress, change peer.ValueChange,
) arena.Cell {
	m.Activity.Master.Count++
	if len(m.Parked.forSilentHolders) > 0 && m.Network.IsSilent(owner) {
		m.Parked.retrySilentWaitsOf(address.Reference)
	}
	lockCell := m.Table.FindLock(cell, owner, address.LockID)
	if lockCell != 0 && change.IsChanged {
		m.Table.SetValue(m.Table.GetLock(lockCell), change.Value)
		if change.Value != nil {
			m.Claims.protectValues(cell)
		}
	}
	return lockCell
}

func (m *Master) releaseLock(cell arena.Cell, groupCopy *Copy, lockCell arena.Cell) {
	lock := m.Table.GetLock(lockCell)
	fileIndex, target := m.Table.GetFileIndex(lock), lock.GetResource()
	if fileIndex == resource.DelegationFileIndex {
		m.Delegator.removeDelegate(cell, groupCopy, lock)
	}
	if m.IsPartial(cell) {
		if m.retryBehindHolders(cell); m.Table.ReplaceByPlaceholder(lockCell) { // a lock that the copy lacks may keep the value block
			m.findPartial(cell).hasPlaceholders = true
			return
		}
	}
	if m.Table.Release(lockCell); m.Table.HasValues() {
		m.Backups.sendMissingBackup(target)
	}
	m.Seals.deleteSealIfUnused(cell, groupCopy, fileIndex)
}

func (m *Master) handleAcknowledge(sender view.MemberID, message peer.Acknowledge) {
	cell, groupCopy := m.FindActiveCopy(message.Reference)
	if groupCopy == nil {
		return // the next master asks again
	}
	if lockCell := m.Table.FindLock(cell, sender, message.LockID); lockCell != 0 {
		previousLength := m.Cells.Len()
		m.Table.Acknowledge(lockCell)
		m.chargeCopy(cell, groupCopy, previousLength)
	}
}
