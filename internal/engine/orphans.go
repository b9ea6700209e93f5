package engine

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file holds a directory's side of a survey: it refills its incomplete
// shards, and learns who holds its orphans, the groups without a live master.

// scanEntries does one slice of the pass that drops the entries of incomplete
// shards and finds the orphans of complete ones. It reports whether it has finished.
func (e *Engine) scanEntries() bool {
	groups := slices.DeleteFunc(e.scanGroups(), func(cell arena.Cell) bool { return e.getGroup(cell).entry == 0 })
	for _, cell := range groups {
		e.cells.Prefetch(e.getGroup(cell).entry, 1)
	}
	for _, cell := range groups {
		if !e.getShard(e.getGroup(cell).hash).isComplete {
			e.deleteEntry(cell)
		} else if entry := e.getEntry(cell); entry.state == entryOrphaned || entry.state != entryReady && !e.isAlive(entry.master) {
			// The generation stays, since holders report under it. The state fails any commit of a frozen copy.
			e.discardGatheredCopy(e.getGroup(cell))
			e.setEntryState(entry, entryOrphaned)
			entry.flags |= entrySurveyed
			e.survey.orphans = append(e.survey.orphans, cell)
		}
	}
	return e.survey.hasScanned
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
			e.getEntry(groupCell).flags |= entrySurveyed
			e.survey.discovered = append(e.survey.discovered, groupCell)
		}
	}
	switch entry := e.getEntry(groupCell); {
	case entry.state != entryOrphaned:
	case message.Generation != 0:
		e.setEntryState(entry, entryMastered)
		entry.master = sender
		entry.generation.Store(message.Generation)
	default:
		e.addHolder(entry, sender, message.Count)
	}
}

// addHolder records that a node has reported records in an orphaned group.
func (e *Engine) addHolder(entry *entryRecord, holder view.MemberID, cellCount uint32) {
	if cellCount == 0 {
		return // the holder's last message for the group has its size
	}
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
	entry.cellCount, entry.attemptCount = 0, 0
	entry.flags &= entryUnmastered
}

// completeShards puts the surveyed shards into service.
func (e *Engine) completeShards() {
	directory, hasChanged := &e.directory, false
	for index := range directory.shards {
		if shard := &directory.shards[index]; e.view.Shards[index].Owner == e.config.Self && !shard.isComplete {
			if shard.isComplete, shard.wasTooLarge = !shard.hasOverflowed, shard.hasOverflowed; shard.isComplete {
				directory.incompleteCount--
			}
			hasChanged = true
		}
	}
	if hasChanged {
		e.resumeAllLookups()
	}
}

func (e *Engine) canQueueOrphans() bool { return len(e.survey.unqueued) > 0 }

// queueOrphans makes one slice of the orphans whose holders have all reported ready for placement.
func (e *Engine) queueOrphans() {
	orphans := e.survey.unqueued
	count := min(len(orphans), e.config.SliceLength)
	for _, cell := range orphans[:count] {
		if !e.hasEntryInState(cell, entryOrphaned) || !e.getShard(e.getGroup(cell).hash).isComplete {
			continue
		}
		e.resumeLookups(e.getGroup(cell).hash)
		switch entry := e.getEntry(cell); {
		case entry.flags&entrySurveyed == 0: // a group that is listed twice has since been left unmastered
		case entry.flags&entryIncomplete != 0:
			e.leaveUnmastered(cell)
		case entry.holders == 0:
			e.deleteEntry(cell)
		default:
			e.setEntryState(entry, entryReady)
			e.directory.ready = append(e.directory.ready, cell)
		}
	}
	e.survey.unqueued = orphans[count:]
}
