package directory

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file converts between entries and the messages that copy them. A copied entry is always in the state entryMastered,
// even without a master, and has the flag isUnconfirmed. The scan finds its orphans once it has been inherited.

// exportState omits the claim of an orphan, which bounds an earlier master.
func (d *Directory) exportState(groupCell arena.Cell) peer.EntryState {
	entry := d.getEntry(groupCell)
	state := peer.EntryState{
		Generation: entry.generation.Load(), KeepsValues: entry.flags&keepsValues != 0, HasUnlistedUsers: entry.flags&hasUnlistedUsers != 0,
	}
	if entry.state == entryMastered || entry.state == entryAssigned {
		state.Master = entry.master
	}
	index := d.GetShardIndex(d.Groups.Get(groupCell).Hash)
	state.MayLackUsers = entry.flags&mayLackUsers != 0 || d.shards[index].isOpen && d.sender.isWitness(index, state.Master)
	if claim := d.claims[groupCell]; claim != nil && entry.state == entryMastered {
		state.HasClaim, state.Claim = true, *claim
	}
	return state
}

// exportEntry gives an entry that no master has reported a generation, by which later changes name it.
func (d *Directory) exportEntry(groupCell arena.Cell, token uint32) peer.EntryCopy {
	group, entry := d.Groups.Get(groupCell), d.getEntry(groupCell)
	if entry.generation.Load() == 0 {
		entry.generation.Store(d.allocateGeneration())
	}
	if entry.flags&mayLackUsers != 0 && group.Location != 0 {
		d.addUser(entry, d.Self) // the next owner does not ask this one
	}
	message := peer.EntryCopy{Hash: group.Hash, Token: token, Key: d.Groups.LoadKey(group), State: d.exportState(groupCell)}
	if !message.State.HasUnlistedUsers {
		message.Users = d.listUsers(groupCell)
	}
	return message
}

// importState keeps no claim without memory for it, which then covers everything.
func (d *Directory) importState(groupCell arena.Cell, state *peer.EntryState) {
	entry := d.getEntry(groupCell)
	entry.generation.Store(state.Generation)
	entry.master, entry.flags = state.Master, entry.flags|wasServed|isUnconfirmed
	d.setMayLackUsers(groupCell, state.MayLackUsers)
	if state.KeepsValues {
		entry.flags |= keepsValues
	}
	if state.HasUnlistedUsers {
		entry.flags |= hasUnlistedUsers
	}
	if d.deleteClaim(groupCell); state.HasClaim {
		d.storeClaim(groupCell, state.Claim)
	}
}

// retireEntry makes an entry of a shard that the node has lost like a copied one.
func (d *Directory) retireEntry(groupCell arena.Cell) {
	state := d.exportState(groupCell)
	d.setState(groupCell, entryMastered)
	d.importState(groupCell, &state)
}

func (d *Directory) handleEntryCopy(sender view.MemberID, message peer.EntryCopy) {
	index := d.GetShardIndex(message.Hash)
	if !d.receiver.accepts(index, sender, message.Token) {
		return
	}
	groupCell, entry := d.findEntryByKey(message.Hash, message.Key)
	previousBytes := d.Memory.GetUsedBytes()
	if entry == nil {
		if !d.Memory.CanAllocate(store.CountGroupCells(len(message.Key)), d.receiver.getMemoryLimit(index)) {
			d.receiver.giveUp(index)
			return
		}
		groupCell, entry = d.createEntry(message.Hash, message.Key, entryMastered)
	}
	d.importState(groupCell, &message.State)
	for position := range message.Users.Len() {
		d.addUser(entry, message.Users.Get(position))
	}
	if d.receiver.copies[index].phase != copyComplete { // else the group is new
		d.RecordRebuild(d.Memory.GetUsedBytes() - previousBytes)
	}
}

// findCopiedEntry returns the entry that a message of the present request for its shard names, or nil.
func (d *Directory) findCopiedEntry(sender view.MemberID, reference peer.Reference, token uint32) (arena.Cell, *entryRecord) {
	if !d.receiver.accepts(d.GetShardIndex(reference.Hash), sender, token) {
		return 0, nil
	}
	return d.findAnyGeneration(reference)
}

func (d *Directory) handleEntryUpdate(sender view.MemberID, message peer.EntryUpdate) {
	if groupCell, entry := d.findCopiedEntry(sender, message.Reference, message.Token); entry != nil {
		if d.importState(groupCell, &message.State); message.AddedUser != 0 {
			d.addUser(entry, message.AddedUser)
		}
	}
}

func (d *Directory) handleEntryRemoval(sender view.MemberID, message peer.EntryRemoval) {
	switch groupCell, entry := d.findCopiedEntry(sender, message.Reference, message.Token); {
	case entry == nil:
	case message.User == 0:
		d.deleteEntry(groupCell)
	default:
		d.removeUser(entry, message.User)
	}
}
