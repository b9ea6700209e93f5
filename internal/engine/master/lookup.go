package master

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

func (m *Master) handleCreate(directory view.MemberID, message peer.Create) {
	reference := peer.Reference{Hash: message.Hash, Generation: message.Generation}
	// A takeover can overtake a Create, and the group can then migrate to this node.
	existing := m.Groups.Check(m.Groups.Find(message.Hash, message.Key)).Copy
	if !m.IsFromCurrentDirectory(reference) || existing != 0 && m.GetCopy(existing).generation.Load() > message.Generation {
		m.bounceLookup(directory, message.LookupID)
		return
	}
	self := m.Describe()
	limitBytes := self.GetShedLevel()
	if message.DeclineCount >= placement.MaxCreateAttempts/2 {
		// The others are no emptier.
		limitBytes = m.getAdmissionLimit(message.Requester, &message.Acquisition)
	}
	cellCount := store.CountGroupCells(len(message.Key)) + countAcquisitionCells(&message.Acquisition)
	// The last attempt is accepted, since all nodes may be about to restart.
	isAboutToExit := m.IsHandingOver && message.DeclineCount < placement.MaxCreateAttempts-1
	if isAboutToExit || !m.Memory.CanAllocate(cellCount, limitBytes) {
		network.Send(m.Network, directory, peer.Decline(message))
		return
	}
	cell := m.createCopy(reference, message.Key, Active)
	m.handleForward(directory, peer.Forward{Lookup: message.Lookup, Generation: message.Generation})
	if m.GetCopy(cell).CellCount == 0 {
		m.Idle.unused.Push(unusedCopy{cell, placement.ToShortTick(m.Now)})
	}
}

// handleForward answers a lookup that the directory passed on.
func (m *Master) handleForward(directory view.MemberID, message peer.Forward) {
	if !m.IsAlive(message.Requester) {
		return // or an operator's query has created the group
	}
	reference := peer.Reference{Hash: message.Hash, Generation: message.Generation}
	cell, groupCopy := m.FindActiveCopy(reference)
	if groupCopy == nil || !m.EarlyUsers.accept(&message) || m.lacksUser(cell, message.Requester) || !m.Network.HasCredit(message.Requester, network.Reply) ||
		len(m.Network.Replaced) > 0 && !m.Claims.coverReplays(cell, message.Requester) {
		m.bounceLookup(directory, message.LookupID)
		return
	}
	usesValues := message.Acquisition.Options&peer.OptionValue != 0
	// In a later epoch the requester may have looked the group up
	// again, and since have finished with the lock IDs in this message.
	hasAcquisition := (message.Acquisition.ItemCount > 0 || usesValues) && message.Epoch == m.View.Epoch
	located := peer.Located{
		Reference: reference, Token: message.Token, Directory: directory, HasAcquisition: hasAcquisition,
	}
	m.Parked.dropParkedLookup(&message.LookupID, reference)
	network.Send(m.Network, message.Requester, located)
	if hasAcquisition && usesValues {
		m.Claims.markValues(groupCopy) // as the directory has noted
	}
	if hasAcquisition && message.Acquisition.ItemCount > 0 {
		request := peer.Acquire{Reference: reference, Acquisition: message.Acquisition}
		m.receiveAcquisition(cell, groupCopy, message.Requester, &request)
		m.Parked.recordParkedLookup(&message.LookupID, getFirstAddress(&request))
	}
}

func (m *Master) bounceLookup(directory view.MemberID, id peer.LookupID) {
	network.Send(m.Network, directory, peer.Bounce{LookupID: id})
}
