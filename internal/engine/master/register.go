package master

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// handleRegister adds a lock that a delegation or a carrier has covered, or applies its downgrade if it is known.
func (m *Master) handleRegister(sender view.MemberID, message peer.Register) {
	cell, groupCopy := m.findServedCopy(sender, message.Reference)
	switch {
	case groupCopy == nil:
	case m.Table.FindLock(cell, sender, message.LockID) != 0 || m.registerLock(cell, sender, &message):
		m.handleUpdate(sender, peer.Update{LockAddress: message.LockAddress, Mode: message.Mode})
	default:
		network.Send(m.Network, sender, peer.RegistrationRefused{LockAddress: message.LockAddress})
	}
}

// registerLock reports false if the node lacks the memory.
func (m *Master) registerLock(cell arena.Cell, owner view.MemberID, message *peer.Register) bool {
	current, isCovered := m.Delegator.terms[cell], false
	if message.CarrierID != 0 {
		carrier := m.Table.FindLock(cell, owner, message.CarrierID)
		current, isCovered = nil, carrier != 0 && m.Table.GetLock(carrier).Mode.Covers(message.Mode)
	} else if current != nil {
		isCovered = m.Delegator.holdsDelegation(current, owner, message.File, message.Kind) && !m.Seals.IsInChild(cell, message.File)
	}
	if !isCovered {
		panic(fmt.Sprintf("master: member %d registers lock %d without a delegation or carrier", owner, message.LockID))
	}
	hasMemory := m.Memory.CanAllocate(2+locktable.CountFileCells(message.File), m.Memory.Rebuild)
	if current != nil {
		m.Delegator.recordRegistration(current, owner, hasMemory)
	}
	if !hasMemory {
		return false
	}
	groupCopy, previousLength := m.GetCopy(cell), m.Cells.Len()
	m.Table.Import(cell, &peer.Entry{
		Owner: owner, LockID: message.LockID, Options: message.Options,
		File: message.File, Kind: message.Kind, Mode: message.Mode, RequestedMode: resource.NoMode,
	})
	m.chargeCopy(cell, groupCopy, previousLength)
	if current != nil && !m.Delegator.hasDelegationCapacity(groupCopy) {
		m.Delegator.endTerm(cell, current)
	}
	return true
}
