package directory

import (
	"fmt"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file rebuilds the entries of shards that have changed hands. Package recovery collects the reports.

type shardState struct {
	// isComplete is set while the node owns the shard and has all of its entries.
	isComplete bool
	// hasOverflowed is set if the running round of reports, and wasTooLarge if the last one, lacked memory for an
	// entry.
	hasOverflowed, wasTooLarge bool
	// isCertified is set once the witness of the shard's demoted owner has handed it over.
	isCertified bool
	// absentNode, unless it is zero, is that node. It has not reported, so it may be a user of any
	// group, and may master those in hiddenGroups. Its promotion assigns the shard anew.
	absentNode   view.MemberID
	hiddenGroups peer.GroupFilter
	// predecessors lists the members that have not reported because they have exited. They count as users of each group.
	predecessors []view.MemberID
}

// mayHide reports whether a group without an entry may have locks.
func (s *shardState) mayHide(hash uint32) bool {
	return s.hiddenGroups.Contains(hash) || len(s.predecessors) > 0 && !s.isCertified
}

// getUnreported returns a member for whose sake mayHide holds.
func (s *shardState) getUnreported() view.MemberID {
	if s.absentNode != 0 {
		return s.absentNode
	}
	return s.predecessors[0]
}

// updateUnreported follows a view in which a shard keeps its owner.
func (d *Directory) updateUnreported(state *shardState) {
	if d.IsReplaced(state.absentNode) {
		state.predecessors = append(state.predecessors, state.absentNode)
	}
	state.predecessors = slices.DeleteFunc(state.predecessors, func(id view.MemberID) bool { return !d.IsAlive(id) })
	if !d.MayBeRunning(state.absentNode) {
		state.absentNode = 0
	}
	if state.absentNode == 0 && len(state.predecessors) == 0 {
		state.isCertified, state.hiddenGroups = false, peer.GroupFilter{}
	}
}

func (d *Directory) getShard(hash uint32) *shardState { return &d.shards[d.GetShardIndex(hash)] }

// ApplyView follows the node's move from previous, and marks reassigned shards incomplete.
// It returns the certificates that the node had received as a witness, by shard.
func (d *Directory) ApplyView(previous *view.View) map[int]peer.GroupFilter {
	d.incompleteCount = 0
	for index, shard := range d.View.Shards {
		if state := &d.shards[index]; shard != previous.Shards[index] {
			*state = shardState{}
		} else {
			d.updateUnreported(state)
		}
		if shard.Owner == d.Self && !d.shards[index].isComplete {
			d.incompleteCount++
		}
	}
	return d.resetWitness()
}

// HasIncompleteShards reports whether the node owns a shard that needs reports.
func (d *Directory) HasIncompleteShards() bool { return d.incompleteCount > 0 }

// PrepareShards starts a scan, after which the directory takes reports. It calls add for each shard that needs them.
func (d *Directory) PrepareShards(add func(shardIndex int)) {
	d.scan = scanState{isRunning: true, dropsEntries: true}
	for index, shard := range d.View.Shards {
		if shard.Owner == d.Self && !d.shards[index].isComplete {
			d.shards[index].hasOverflowed = false
			add(index)
		}
	}
}

// handleReport enters a group of an incomplete shard.
func (d *Directory) handleReport(sender view.MemberID, message peer.Report) {
	shard := d.getShard(message.Hash)
	if message.Epoch != d.View.Epoch || d.GetDirectory(message.Hash) != d.Self || shard.isComplete {
		return
	}
	groupCell, entry := d.findEntryByKey(message.Hash, message.Key)
	if entry == nil {
		if !d.Memory.CanAllocate(store.CountGroupCells(len(message.Key)), d.Memory.Records) {
			shard.hasOverflowed = true
			return
		}
		groupCell, entry = d.createEntry(message.Hash, message.Key, entryPending)
	}
	if message.IsUser {
		d.addUser(entry, sender)
	}
	if message.MasterGeneration == 0 {
		return
	}
	if entry.master != 0 && entry.master != sender {
		panic(fmt.Sprintf("directory: members %d and %d both master group %q", entry.master, sender, message.Key))
	}
	d.setState(groupCell, entryMastered)
	entry.master = sender
	entry.generation.Store(message.MasterGeneration)
	if message.KeepsValues {
		entry.flags |= keepsValues
	}
	if sender == d.Self {
		d.recordOwnGroup(message.Hash)
	}
}

// CompleteShards puts the shards into service for which every member has reported, or a witness in place of the absent node.
func (d *Directory) CompleteShards() {
	if d.incompleteCount == 0 {
		return
	}
	absentNode := d.GetAbsentNode()
	for index := range d.shards {
		shard := &d.shards[index]
		if d.View.Shards[index].Owner == d.Self && !shard.isComplete && (absentNode == 0 || shard.isCertified) {
			shard.isComplete, shard.wasTooLarge = !shard.hasOverflowed, shard.hasOverflowed
			if shard.isComplete {
				shard.absentNode, shard.predecessors = absentNode, slices.Clone(d.Network.Replaced)
				d.incompleteCount--
			}
		}
	}
	d.scan = scanState{isRunning: d.scan.isRunning || d.stateCounts[entryPending] > 0, endedAt: d.Now}
	d.resumeAllLookups()
}
