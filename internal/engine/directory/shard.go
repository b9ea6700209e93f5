package directory

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// The new owner of a shard inherits its entries from the previous owner or backup, and then serves all of it. Masters drop
// their unfinished copies when a shard moves, so a round among the servers follows, and what they do not report is rebuilt.
//
// Without a complete copy, the entries are rebuilt from the reports of all members. Meanwhile the shard serves only the
// groups that a master has reported: any other may have locks, and any member may be a user.

type shardState struct {
	// incompleteEntryCount counts the entries with the flag mayLackUsers.
	entryCount, incompleteEntryCount int32
	// isOpen is set while the node owns the shard, and has no entry that is not of this term or inherited.
	isOpen bool
	// isComplete is set while the shard is open, and is inherited or has the reports of all members that may be running.
	isComplete bool
	// hasOverflowed is set if the running attempt of the round, and wasTooLarge if the last one, lacked memory for an entry.
	hasOverflowed, wasTooLarge bool
	// isInherited is set from the inheritance until the end of the round.
	isInherited bool

	// round is nil once no member's report is missing.
	round *round
}

// mayHide reports whether a group without an entry may have locks.
func (s *shardState) mayHide() bool { return !s.isOpen || s.round != nil && !s.isInherited }

// getPredecessors returns the members that have exited without a report. They count as users of each group.
func (s *shardState) getPredecessors() []view.MemberID {
	if s.round == nil || s.isInherited {
		return nil
	}
	return s.round.predecessors
}

func (d *Directory) getShard(hash uint32) *shardState { return &d.shards[d.GetShardIndex(hash)] }

func (d *Directory) countShardEntries(shardIndex int) int {
	return int(d.shards[shardIndex].entryCount)
}

func (d *Directory) canExport(shardIndex int) bool {
	return !d.shards[shardIndex].mayHide() || d.receiver.copies[shardIndex].phase == copyRetired
}

// ApplyView follows the node's move from the previous epoch, and starts the rounds of the shards that it has gained.
func (d *Directory) ApplyView(previous *view.View) {
	d.dropResults(previous)
	var gainedIndexes []int
	for index, shard := range d.View.Shards {
		switch {
		case shard != previous.Shards[index]:
			wasComplete := !d.shards[index].mayHide()
			d.shards[index] = shardState{entryCount: d.shards[index].entryCount, incompleteEntryCount: d.shards[index].incompleteEntryCount}
			d.sender.reset(index)
			if d.receiver.startTerm(index, previous.GetBackup(index), wasComplete); shard.Owner == d.Self {
				gainedIndexes = append(gainedIndexes, index)
			}
		case d.View.GetBackup(index) == previous.GetBackup(index):
		case shard.Owner == d.Self:
			d.sender.reset(index) // no later term inherits from the last pair
		default:
			d.receiver.startPair(index)
		}
	}
	d.startRounds(gainedIndexes)
	d.requireRecoveryScan()
	d.receiver.retry()
	d.RerouteResults()
	d.UpdateRounds()
	d.resumeAllLookups()
}

func (d *Directory) endInheritance(shardIndex int, isComplete bool) {
	shard := &d.shards[shardIndex]
	shard.isOpen, shard.isComplete, shard.isInherited, d.mustUpdateRounds = isComplete, isComplete, isComplete, true
}

func (d *Directory) endCheck(shardIndex int, isValid bool) {
	if d.sender.retry(); !isValid {
		d.sender.decline(shardIndex)
	}
}

// handleCopyRequest ignores a request of an earlier pair or term, since its sender will apply the same view.
func (d *Directory) handleCopyRequest(sender view.MemberID, message peer.CopyRequest) {
	index := int(message.ShardIndex) % len(d.shards)
	switch shard, backup := d.View.Shards[index], d.View.GetBackup(index); {
	case shard.Owner == d.Self && backup.Member == sender && backup.Epoch == message.Epoch:
		d.sender.addRequest(index, sender, message.Token)
	case shard != view.Shard{Owner: sender, Epoch: message.Epoch}:
	case d.receiver.isRetired(index):
		d.sender.addRequest(index, sender, message.Token)
	default:
		network.Send(d.Network, sender, peer.CopyEnd{ShardIndex: message.ShardIndex, Token: message.Token})
	}
}

// DropRetiredCopies follows the first request for reports of a term, whose owner then needs no copy any more.
func (d *Directory) DropRetiredCopies(shardIndexes []int) {
	for _, index := range shardIndexes {
		if d.receiver.isRetired(index) {
			d.sender.reset(index)
			d.receiver.resetCopy(index)
		}
	}
}

// handleReport enters or confirms a group of a shard that has a round.
func (d *Directory) handleReport(sender view.MemberID, message peer.Report) {
	shard := d.getShard(message.Hash)
	if d.GetShard(message.Hash) != (view.Shard{Owner: d.Self, Epoch: message.ShardEpoch}) || shard.round == nil || !shard.isOpen {
		return
	}
	switch source := shard.round.findReporter(sender); {
	case source == nil || source.isFinished:
	case shard.isInherited:
		source.hasSentEarlyUsers = true
		d.confirmEntry(sender, &message)
	case !shard.isComplete:
		d.enterReport(shard, source, &message)
	}
}

func (d *Directory) enterReport(shard *shardState, source *reporter, message *peer.Report) {
	// A copy that has since migrated may still be frozen on its source, and the entries of later generations exist.
	isMaster := message.MasterGeneration != 0 && !source.areGroupsKnown && node.GetEpoch(message.MasterGeneration) < message.ShardEpoch
	groupCell, entry := d.findEntryByKey(message.Hash, message.Key)
	switch {
	case entry != nil:
	case !isMaster && !message.IsUser:
		return
	case !d.Memory.CanAllocate(store.CountGroupCells(len(message.Key)), d.Memory.Records):
		shard.hasOverflowed, source.hasOverflowed = true, true
		return
	default:
		groupCell, entry = d.createEntry(message.Hash, message.Key, entryPending)
		d.RecordRebuild(store.ToBytes(store.CountGroupCells(len(message.Key))))
	}
	if message.IsUser {
		d.addUser(entry, source.id)
	}
	if !isMaster || entry.master == source.id {
		return
	}
	if entry.master != 0 {
		panic(fmt.Sprintf("directory: members %d and %d both master group %q", entry.master, source.id, message.Key))
	}
	d.setState(groupCell, entryMastered)
	entry.master = source.id
	entry.generation.Store(message.MasterGeneration)
	if message.KeepsValues {
		entry.flags |= keepsValues
	}
	d.resumeLookups(message.Hash)
}

// confirmEntry applies a report to an inherited entry. The source of a migration keeps a copy with value blocks
// if the target has not learned of its commit, and that copy then replaces the target's.
func (d *Directory) confirmEntry(sender view.MemberID, message *peer.Report) {
	groupCell, entry := d.findEntryByKey(message.Hash, message.Key)
	if entry != nil && message.IsUser {
		d.addMissingUser(groupCell, sender)
	}
	if entry == nil || entry.flags&isUnconfirmed == 0 || entry.state != entryMastered || message.MasterGeneration == 0 {
		return
	}
	switch generation := entry.generation.Load(); {
	case generation == message.MasterGeneration && entry.master == sender:
		entry.flags &^= isUnconfirmed
		d.completeUsers(groupCell)
	case generation > message.MasterGeneration && message.KeepsValues && entry.flags&keepsValues != 0:
		entry.master, entry.flags = sender, entry.flags&^isUnconfirmed
		entry.generation.Store(message.MasterGeneration)
		d.logChange(groupCell, generation, 0)
	}
}

// dropUnreportedMaster makes an inherited group an orphan if its master has finished its reports without it.
// One with value blocks waits for all servers, since any of them may have the copy.
func (d *Directory) dropUnreportedMaster(groupCell arena.Cell) {
	entry := d.getEntry(groupCell)
	if entry.flags&isUnconfirmed == 0 {
		return
	}
	if current := d.getShard(d.Groups.Get(groupCell).Hash).round; current != nil && current.missingServerCount > 0 {
		if master := current.findReporter(entry.master); master == nil || !master.isFinished || entry.flags&keepsValues != 0 {
			return
		}
	}
	if entry.flags &^= isUnconfirmed; d.IsAlive(entry.master) { // the claim of a dead master stays valid
		d.completeUsers(groupCell)
		entry.master = 0
	}
}
