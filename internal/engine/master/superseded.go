package master

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A demoted master's copy may have been taken over. Until it learns of that, the copy is harmless: the users
// ignore its generation, and the directory names it to nobody. It must only never be reported to a new directory.

// Doubts is the part of a master that knows which of its copies may have been taken over.
type Doubts struct {
	*node.Node
	// byShard has the shards that have moved before the node knew all takeovers of their last directory.
	byShard map[int]doubt
}

type doubt struct {
	// The node's copies from before discardedEpoch are discarded and not reported.
	discardedEpoch uint32
	// So are those from before movedEpoch, unless directory, if that is not zero, is heard in that epoch.
	movedEpoch uint32
	directory  view.MemberID
}

// GetDoubtedDirectory returns the former directory of a shard whose answer would keep the node's copies there, or zero.
func (d *Doubts) GetDoubtedDirectory(shardIndex int) (directory view.MemberID, epoch uint32) {
	return d.byShard[shardIndex].directory, d.byShard[shardIndex].movedEpoch
}

// ResolveDoubt precedes the reports for a shard. A frame that a directory sends after it has lost the shard follows all its news of takeovers.
func (d *Doubts) ResolveDoubt(shardIndex int) {
	switch current := d.byShard[shardIndex]; {
	case current.directory == 0:
	case !d.Network.HasReceivedUpTo(current.directory, current.movedEpoch):
		d.byShard[shardIndex] = doubt{discardedEpoch: current.movedEpoch}
	case current.discardedEpoch == 0:
		delete(d.byShard, shardIndex)
	default:
		d.byShard[shardIndex] = doubt{discardedEpoch: current.discardedEpoch}
	}
}

func (m *Master) handleSuperseded(_ view.MemberID, message peer.Superseded) {
	cell, groupCopy := m.findCopy(message.Reference)
	if groupCopy == nil {
		return
	}
	m.abortAnyMigration(cell)
	m.deleteCopy(cell)
}

func (m *Master) abortAnyMigration(cell arena.Cell) {
	if current := m.transitions[cell]; current != nil && current.outgoing != nil {
		m.abortMigration(current)
	}
}

// PrepareView precedes the node's move to next.
func (d *Doubts) PrepareView(next *view.View) {
	for index, shard := range d.View.Shards {
		if shard == next.Shards[index] {
			continue
		}
		// The owner of a skipped term may have inherited the shard, and have taken groups over without the node's report.
		mayHaveSkippedTerm := next.GetBackup(index).PreviousEpoch > d.View.Epoch
		if d.ResolveDoubt(index); mayHaveSkippedTerm && d.IsDemotedBefore(next) {
			d.byShard[index] = doubt{discardedEpoch: next.Epoch}
		} else if !d.KnowsTakeoversOf(shard.Owner, next) {
			d.byShard[index] = doubt{d.byShard[index].discardedEpoch, next.Epoch, shard.Owner}
		}
	}
}

// PrepareReport returns the generation under which a new directory must list the node as the master of a copy, which
// may be zero, or zero. CanReport must hold, so that no other copy of a frozen one has been active.
func (m *Master) PrepareReport(cell arena.Cell) (generation uint64, mayHaveValues bool) {
	if cell == 0 || m.GetCopy(cell).State > Frozen {
		return 0, false
	}
	if current := m.transitions[cell]; current != nil && current.isUnreported() {
		current.outgoing.isUnreported = false
	}
	groupCopy, current := m.GetCopy(cell), m.Claims.byCopy[cell]
	reference := m.GetReference(groupCopy)
	if groupCopy.flags&keepsValues != 0 {
		return reference.Generation, true
	}
	// The present directory announces its takeovers, and expects no report of a group that it has assigned.
	if node.GetEpoch(reference.Generation) < m.Doubts.byShard[m.GetShardIndex(reference.Hash)].discardedEpoch && !m.IsFromCurrentDirectory(reference) {
		m.abortAnyMigration(cell)
		m.deleteCopy(cell)
		return 0, false
	}
	return reference.Generation, current != nil && current.requestsValues
}
