package master

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A slot that a write has recalled is delegated again as soon as it is readable, with a new number. Each delegate gets it
// with the answer to its next request for the slot, so a publication costs one recall and no further packet.

// redelegate precedes a delegable request for one resource.
func (m *Master) redelegate(current *round, address locktable.Address, owner view.MemberID) {
	fileIndex, kind := address.File.Index, address.Kind
	if !current.shared.Contains(fileIndex, kind) && m.canReopen(current, address) &&
		current.slotSequences.Set(fileIndex, kind, m.AdvanceClock(1)) {
		current.shared.Add(fileIndex, kind)
		current.delegated.Add(fileIndex, kind)
	}
	sequence := current.slotSequences.Get(fileIndex, kind)
	if sequence == 0 || !current.delegated.Contains(fileIndex, kind) {
		return
	}
	index := slices.IndexFunc(current.delegates, func(candidate delegate) bool { return candidate.member == owner })
	if index < 0 {
		return
	}
	// An unanswered recall's answer would take the slot away again. A delegate without any slot may lack the seal.
	receiver := &current.delegates[index]
	if receiver.allowed != receiver.held || receiver.refusalCount != 0 || receiver.held == (peer.Slots{}) ||
		receiver.held.Contains(fileIndex, kind) {
		return
	}
	receiver.held.Add(fileIndex, kind)
	receiver.allowed = receiver.held
	current.held.Add(fileIndex, kind)
	lock := peer.LockAddress{Reference: m.GetReference(m.GetCopy(address.Group)), LockID: receiver.lockID}
	network.Send(m.Network, owner, peer.Redelegation{LockAddress: lock, Sequence: sequence, FileIndex: fileIndex, Kind: kind})
}

// canReopen requires that no delegate can still grant the slot with its earlier number.
func (m *Master) canReopen(current *round, address locktable.Address) bool {
	return current.delegated[address.Kind] != [2]uint64{} && !current.held.Contains(address.File.Index, address.Kind) &&
		m.Table.IsSlotReadable(address.Group, address.File.Index, address.Kind)
}
