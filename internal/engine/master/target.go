package master

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file holds the target's side of a migration, and the commit that decides it.

func (m *Master) handleOffer(sender view.MemberID, message peer.Offer) {
	cellCount := int(message.CellCount) + store.CountGroupCells(len(message.Key))
	announcementCells := m.countAnnouncementCells(int(message.CellCount), len(message.Key))
	trigger := placement.Trigger(message.Trigger)
	switch {
	case m.Groups.Check(m.Groups.Find(message.Hash, message.Key)).Copy != 0:
		// The copy of an earlier migration is about to be discarded.
		network.Send(m.Network, sender, peer.MigrationEnd{MigrationID: message.MigrationID})
	case m.IsHandingOver, m.FindPredecessor(m.Self) != 0, // a successor's free memory is that of the locks that are yet to be replayed
		m.Network.IsDemoted(sender), !m.Placement.AcceptsMigration(m.Describe(), trigger, store.ToBytes(cellCount), message.Metric),
		!m.Memory.CanAllocate(cellCount+announcementCells+store.CountHeapCells(transitionCost), m.Memory.Records):
		network.Send(m.Network, sender, peer.Reject{MigrationID: message.MigrationID})
	default:
		m.startTransition(m.createCopy(message.Reference, message.Key, incoming), &transition{
			peer:          sender,
			token:         message.Token,
			reservedCells: int(message.CellCount) + announcementCells,
		})
		m.Counters.AcceptedOfferCount++
		network.Send(m.Network, sender, peer.Accept{MigrationID: message.MigrationID})
	}
}

func (m *Master) handleTransferEnd(_ view.MemberID, message peer.TransferEnd) {
	current := m.findTransition(message.Reference, incoming)
	if current == nil {
		return // the source times out
	}
	if m.IsHandingOver { // the handover may have ended, since the copy was empty
		m.deleteCopy(current.cell)
		return
	}
	groupCopy := m.GetCopy(current.cell)
	groupCopy.State = committing
	if message.KeepsValues {
		groupCopy.flags |= keepsValues
	}
	m.SetPinned(current.cell, message.IsPinned)
	if m.Policy != nil {
		m.Policy.LoadMigrationState(groupCopy, message.PolicyState)
	}
	m.Activity.LastActiveAt = m.Now
	m.sendCommit(current)
}

func (m *Master) handleAbort(sender view.MemberID, message peer.Abort) {
	// A copy that is committing waits for the directory's decision.
	current := m.findTransition(message.Reference, incoming)
	if current != nil && current.peer == sender && current.token == message.Token {
		m.deleteCopy(current.cell)
	}
}

// sendCommit is also how a source aborts. The node's own requester is told of the activation even if
// it has no lock, since the group has probably come for its sake.
func (m *Master) sendCommit(current *transition) {
	if current.mustRecommit = current.isUnreported(); current.mustRecommit {
		return
	}
	groupCopy := m.GetCopy(current.cell)
	commit := peer.Commit{Reference: m.GetReference(groupCopy), IsUser: m.Groups.Get(groupCopy.Group).Location != 0}
	commit.ShardEpoch = m.GetShard(commit.Hash).Epoch
	if commit.IsUser {
		current.addOwner(m.Self)
	}
	current.isCommitSent, current.mustRecommit = true, false
	network.Send(m.Network, m.GetDirectory(commit.Hash), commit)
}

func (m *Master) handleCommitResult(directory view.MemberID, message peer.CommitResult) {
	current := m.findTransition(message.Reference, committing, Frozen)
	if message.ShardEpoch != m.GetShard(message.Hash).Epoch {
		return // the shard has moved
	}
	if current == nil || !current.isCommitSent {
		if next := (peer.Reference{Hash: message.Hash, Generation: message.NextGeneration}); next.Generation != 0 {
			// The copy has been discarded as one that an earlier directory may have taken over.
			network.Send(m.Network, directory, peer.AssignResult{Reference: next, Outcome: peer.AssignUnbalanced})
		}
		return
	}
	switch isCommitted := message.NextGeneration != 0; {
	case message.IsPostponed, !isCommitted && m.canOutlastDirectory(current) && current.outgoing.mayBeActivated:
		current.mustRecommit = true
		return
	case !isCommitted:
		m.deleteCopy(current.cell)
		return
	case current.outgoing == nil:
		m.sendMigrationEnd(current, true)
	}
	announcement := peer.Mastered{
		Reference: peer.Reference{Hash: message.Hash, Generation: message.NextGeneration},
		Key:       m.Groups.LoadKey(m.Groups.Get(m.GetCopy(current.cell).Group)),
	}
	for _, owner := range current.owners {
		network.Send(m.Network, owner, announcement)
	}
	m.Cells.AddWork(len(current.owners))
	m.activate(current, message.NextGeneration)
}

// sendMigrationEnd precedes the activation or the discarding of every copy that has come from a source.
func (m *Master) sendMigrationEnd(current *transition, isCommitted bool) {
	network.Send(m.Network, current.peer, peer.MigrationEnd{MigrationID: m.getMigrationID(current), IsCommitted: isCommitted})
}
