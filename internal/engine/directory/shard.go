package directory

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file rebuilds the entries of a shard that has changed hands from the members' reports, which round.go collects.
// The shard serves what it can while reports are missing:
//
//   - A group whose master has reported it is served at once.
//   - A group without an entry is created if a certificate shows that it has no locks; see witness.go.
//   - A rebuild or a takeover needs all users, and so a complete shard.

type shardState struct {
	entryCount int32
	// isOpen is set while the node owns the shard, and has no entry from an earlier assignment of it.
	isOpen bool
	// isComplete is set while the shard is open and has the reports of all members that may be running.
	isComplete bool
	// hasOverflowed is set if the running attempt of the round, and wasTooLarge if the last one, lacked memory for an entry.
	hasOverflowed, wasTooLarge bool

	// round is nil once no member's report is missing. The fields below apply only until then.
	round *round
	// hasCertificate is set once hiddenGroups includes a certificate of the previous owner, which was in previousDomain.
	hasCertificate bool
	previousDomain view.MemberID
	hiddenGroups   peer.GroupFilter
}

// isCertified reports whether each group that has locks has an entry, or is in hiddenGroups.
func (s *shardState) isCertified() bool {
	return s.round == nil || s.hasCertificate && s.round.awaitsOnlyDomain(s.previousDomain)
}

// mayHide reports whether a group without an entry may have locks.
func (s *shardState) mayHide(hash uint32) bool {
	return !s.isCertified() || s.hiddenGroups.Contains(hash)
}

// getPredecessors returns the members that have exited without a report. They count as users of each group.
func (s *shardState) getPredecessors() []view.MemberID {
	if s.round == nil {
		return nil
	}
	return s.round.predecessors
}

func (d *Directory) getShard(hash uint32) *shardState { return &d.shards[d.GetShardIndex(hash)] }

// ApplyView follows the node's move from the previous epoch, and starts the rounds of the shards that it has gained.
// It returns, by shard, the certificates that the node must hand over to their new owners.
func (d *Directory) ApplyView(previous *view.View) map[int]peer.Handover {
	certificates := d.resetWitness(previous)
	var gainedIndexes []int
	for index, shard := range d.View.Shards {
		if shard != previous.Shards[index] {
			if d.shards[index] = (shardState{entryCount: d.shards[index].entryCount}); shard.Owner == d.Self {
				gainedIndexes = append(gainedIndexes, index)
			}
		}
	}
	d.startRounds(gainedIndexes)
	d.requireRecoveryScan()
	d.UpdateRounds()
	return certificates
}

// handleReport enters a group of an incomplete shard.
func (d *Directory) handleReport(sender view.MemberID, message peer.Report) {
	shard := d.getShard(message.Hash)
	if d.GetShard(message.Hash) != (view.Shard{Owner: d.Self, Epoch: message.ShardEpoch}) || shard.isComplete || !shard.isOpen {
		return
	}
	source := shard.round.findReporter(sender)
	if source == nil || source.isFinished {
		return
	}
	// A copy that has since migrated may still be frozen on its source, and the entries of later generations exist.
	isMaster := message.MasterGeneration != 0 && !source.areGroupsKnown && node.GetEpoch(message.MasterGeneration) < message.ShardEpoch
	groupCell, entry := d.findEntryByKey(message.Hash, message.Key)
	switch {
	case entry != nil:
	case !isMaster && (!message.IsUser || !shard.mayHide(message.Hash)):
		return
	case !d.Memory.CanAllocate(store.CountGroupCells(len(message.Key)), d.Memory.Records):
		shard.hasOverflowed, source.hasOverflowed = true, true
		shard.hiddenGroups.Add(message.Hash)
		return
	default:
		groupCell, entry = d.createEntry(message.Hash, message.Key, entryPending)
		if !isMaster || d.isCovered(sender) {
			d.recordCoveredGroup(message.Hash)
		}
	}
	if message.IsUser {
		d.addUser(entry, sender)
	}
	if !isMaster || entry.master == sender {
		return
	}
	if entry.master != 0 {
		panic(fmt.Sprintf("directory: members %d and %d both master group %q", entry.master, sender, message.Key))
	}
	d.setState(groupCell, entryMastered)
	entry.master = sender
	entry.generation.Store(message.MasterGeneration)
	if message.KeepsValues {
		entry.flags |= keepsValues
	}
	d.resumeLookups(message.Hash)
}

// handleHandover adds to what the new directory of a shard must not create. A certified shard has all that it needs.
func (d *Directory) handleHandover(_ view.MemberID, message peer.Handover) {
	index := int(message.ShardIndex) % len(d.shards)
	shard := &d.shards[index]
	if d.View.Shards[index] != (view.Shard{Owner: d.Self, Epoch: message.Epoch}) || shard.isCertified() {
		return
	}
	if shard.hiddenGroups.Unite(message.Groups); message.IsCertified && shard.round.acceptsCertificates {
		shard.hasCertificate, shard.previousDomain = true, message.Domain
	}
}
