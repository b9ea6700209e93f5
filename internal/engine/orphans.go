package engine

import (
	"github.com/lofthouse-pictures/loftlock/internal/arena"
	"github.com/lofthouse-pictures/loftlock/internal/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file holds a directory's side of a survey: it refills its incomplete
// shards, and learns who holds its orphans, the groups without a live master.

// scanEntries does one slice of the pass that drops the entries of incomplete
// shards and finds the orphans of complete ones. It reports whether it has finished.
func (e *Engine) scanEntries() bool {
	cursor, directory := &e.survey.cursor, &e.directory
	hasEntries := func(shardIndex int) bool { return directory.shards[shardIndex].entryCount > 0 }
	for range backgroundSlice {
		if !e.seekBucket(cursor, hasEntries) {
			return true
		}
		isComplete := directory.shards[cursor.shardIndex].isComplete
		e.visitBucket(cursor, func(cell arena.Cell) {
			if e.getGroup(cell).entry == 0 {
				return
			}
			if !isComplete {
				e.deleteEntry(cell)
			} else if entry := e.getEntry(cell); entry.state == entryOrphaned || entry.state != entryReady && !e.isAlive(entry.master) {
				// The generation stays, since holders report under it. The state fails any commit of a frozen copy.
				e.discardGatheredCopy(e.getGroup(cell))
				e.setEntryState(entry, entryOrphaned)
				directory.orphans = append(directory.orphans, cell)
			}
		})
	}
	return false
}

// handleReport enters a group of an incomplete shard.
func (e *Engine) handleReport(sender view.MemberID, message *wire.Message) {
	if message.Epoch != e.view.Epoch || e.getDirectory(message.Hash) != e.config.Self || e.getShard(message.Hash).isComplete {
		return
	}
	shard, groupCell := e.getShard(message.Hash), e.findEntryByKey(message)
	if groupCell == 0 {
		if !e.canAllocate(countGroupCells(len(message.Key)), e.memory.watermarks.Records) {
			shard.hasOverflowed = true
			return
		}
		groupCell = e.createEntry(message.Hash, message.Key, entryOrphaned)
		if message.Generation == 0 {
			e.directory.discovered = append(e.directory.discovered, groupCell)
		}
	}
	switch entry := e.getEntry(groupCell); {
	case entry.state != entryOrphaned:
	case message.Generation != 0:
		e.setEntryState(entry, entryMastered)
		entry.master = sender
		entry.generation.Store(message.Generation)
	case message.Count > 0:
		e.addHolder(entry, sender, message)
	}
}

// handleHolding notes a holder of an orphan. A report under the orphan's last
// generation is exact, and no message of an earlier master can change the records
// in it, so the directory gathers them. Any other report counts for every orphan
// with its hash: a node that is listed wrongly only answers an empty collection.
func (e *Engine) handleHolding(sender view.MemberID, message *wire.Message) {
	if message.Epoch != e.view.Epoch {
		return
	}
	if groupCell := e.findEntry(message.Reference, entryOrphaned); groupCell != 0 && message.Generation != 0 {
		e.gatherRecords(groupCell, message)
		e.addHolder(e.getEntry(groupCell), sender, message)
		return
	}
	for cell := e.groups.GetFirst(message.Hash); cell != 0; cell = e.groups.GetNext(cell) {
		if e.getGroup(cell).hash == message.Hash && e.hasEntryInState(cell, entryOrphaned) {
			e.requireCollection(cell)
			e.addHolder(e.getEntry(cell), sender, message)
		}
	}
}

// gatherRecords adds a holder's records to the directory's own copy of an orphan, if it has memory to spare.
func (e *Engine) gatherRecords(groupCell arena.Cell, message *wire.Message) {
	group, node := e.getGroup(groupCell), e.describeSelf()
	cell, cellCount := e.findGatheredCopy(group), 1+len(message.Payload)/wire.MinEntryLength*locktable.RequestCells
	// The holders of an unmastered group complete their releases by themselves, which a copy would miss.
	if e.getEntry(groupCell).flags&(entryNeedsCollection|entryUnmastered) != 0 || cell != group.master ||
		!e.policy.RebuildsAtDirectory() || !node.GathersOrphan(toBytes(cellCount)) {
		e.requireCollection(groupCell)
		return
	}
	if cell == 0 {
		cell = e.addMaster(groupCell, message.Generation, masterGathering)
	}
	e.importEntries(cell, message.Payload)
}

// requireCollection makes an orphan wait for an assignment, whose target asks every holder.
func (e *Engine) requireCollection(groupCell arena.Cell) {
	e.getEntry(groupCell).flags |= entryNeedsCollection
	e.discardGatheredCopy(e.getGroup(groupCell))
}

// findGatheredCopy returns the master record that the directory has built from reports, or zero.
func (e *Engine) findGatheredCopy(group *groupRecord) arena.Cell {
	if group.master != 0 && e.getMaster(group.master).state == masterGathering {
		return group.master
	}
	return 0
}

func (e *Engine) discardGatheredCopy(group *groupRecord) {
	if cell := e.findGatheredCopy(group); cell != 0 {
		e.deleteMaster(cell)
	}
}

// addHolder records that a node has reported records in an orphaned group.
func (e *Engine) addHolder(entry *entryRecord, holder view.MemberID, report *wire.Message) {
	cellCount := report.Count
	if cellCount == 0 {
		return // the holder's last message for the group has its size
	}
	entry.flags |= selectFlags(report.Flags&wire.PeerAcknowledge != 0, entryHasRequests)
	if entry.holders == 0 || int(e.getHolders(entry.holders).count) == len(holdersRecord{}.members) {
		if !e.canAllocate(1, e.memory.watermarks.Records) {
			entry.flags |= entryIncomplete
			return
		}
		cell := e.cells.Allocate(tagHolders)
		e.getHolders(cell).next, entry.holders = entry.holders, cell
	}
	holders := e.getHolders(entry.holders)
	holders.members[holders.count] = holder
	holders.count++
	entry.cellCount += cellCount
	if cellCount > entry.mainUserCells {
		entry.mainUser, entry.mainUserCells = holder, cellCount
	}
}

// listHolders returns the nodes that have reported records in an orphan. The next call overwrites the result.
func (e *Engine) listHolders(entry *entryRecord) []view.MemberID {
	list := e.directory.holderBuffer[:0]
	for cell := entry.holders; cell != 0; cell = e.getHolders(cell).next {
		holders := e.getHolders(cell)
		list = append(list, holders.members[:holders.count]...)
	}
	e.directory.holderBuffer = list
	return list
}

func (e *Engine) clearHolders(entry *entryRecord) {
	for entry.holders != 0 {
		cell := entry.holders
		entry.holders = e.getHolders(cell).next
		e.cells.Free(cell)
	}
	entry.cellCount, entry.mainUser, entry.mainUserCells, entry.attemptCount = 0, 0, 0, 0
	entry.flags &= entryUnmastered
}

// completeShards puts the surveyed shards into service.
func (e *Engine) completeShards() {
	directory := &e.directory
	for index := range directory.shards {
		if shard := &directory.shards[index]; e.view.Shards[index].Owner == e.config.Self && !shard.isComplete {
			if shard.isComplete, shard.wasTooLarge = !shard.hasOverflowed, shard.hasOverflowed; shard.isComplete {
				directory.incompleteCount--
			}
		}
	}
}

// queueOrphans makes the orphans whose holders have all reported ready for placement, those with waiters first.
func (e *Engine) queueOrphans(orphans []arena.Cell) {
	directory, idleGroups := &e.directory, orphans[:0]
	for _, cell := range orphans {
		if !e.hasEntryInState(cell, entryOrphaned) || !e.getShard(e.getGroup(cell).hash).isComplete {
			continue
		}
		switch entry := e.getEntry(cell); {
		case entry.flags&entryIncomplete != 0:
			e.leaveUnmastered(cell)
		case entry.holders == 0:
			e.deleteEntry(cell)
		case entry.flags&entryHasRequests != 0:
			e.setEntryState(entry, entryReady)
			directory.ready = append(directory.ready, cell)
		default:
			e.setEntryState(entry, entryReady)
			idleGroups = append(idleGroups, cell)
		}
	}
	directory.ready = append(directory.ready, idleGroups...)
}
