package engine

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// maxCreateAttempts is the number of nodes that may decline a new group before its request is refused.
const maxCreateAttempts = 8

type shardState struct {
	// isComplete is set while the node owns the shard and has all of its entries.
	isComplete bool
	// hasOverflowed is set if the running survey, and wasTooLarge if the last one, lacked memory for an entry.
	hasOverflowed, wasTooLarge bool
}

type directoryState struct {
	shards          []shardState
	incompleteCount int // owned shards that are not complete
	stateCounts     [entryStateCount]int
	unmasteredCount int
	// assignedCells and assignedRequestBytes are sums over the assigned groups.
	assignedCells, assignedRequestBytes int
	// ready holds the groups that became entryReady, in the order of placement.
	ready         []arena.Cell
	holderBuffer  []view.MemberID
	payloadBuffer []byte
	// postponed is sorted by hash.
	postponed []postponedLookup
}

func (d *directoryState) countBytes() int {
	return 4*cap(d.ready) + postponedLookupBytes*cap(d.postponed)
}

func (d *directoryState) countEntries() (total int) {
	for _, count := range d.stateCounts {
		total += count
	}
	return total
}

func (e *Engine) getShard(hash uint32) *shardState { return &e.directory.shards[e.getShardIndex(hash)] }

func (e *Engine) createEntry(hash uint32, key []byte, state entryState) arena.Cell {
	cell := e.findOrCreateGroup(hash, key)
	e.getGroup(cell).entry = e.cells.Allocate(tagEntry)
	entry := e.getEntry(cell)
	entry.state, entry.keyLength = state, uint16(len(key))
	e.directory.stateCounts[state]++
	return cell
}

func (e *Engine) deleteEntry(groupCell arena.Cell) {
	group := e.getGroup(groupCell)
	e.discardGatheredCopy(group)
	e.setEntryState(e.getEntry(groupCell), entryMastered)
	e.directory.stateCounts[entryMastered]--
	e.cells.Free(group.entry)
	group.entry = 0
	e.deleteGroupIfUnused(groupCell)
}

// setEntryState changes an entry's state and drops what the new state does not use.
func (e *Engine) setEntryState(entry *entryRecord, state entryState) {
	directory := &e.directory
	if entry.state == entryAssigned {
		directory.assignedCells -= int(entry.cellCount)
		directory.assignedRequestBytes -= entry.getRequestBytes()
	}
	directory.stateCounts[entry.state]--
	directory.stateCounts[state]++
	entry.state = state
	switch state {
	case entryAssigned:
		directory.assignedCells += int(entry.cellCount)
		directory.assignedRequestBytes += entry.getRequestBytes()
	case entryMastered:
		e.setUnmastered(entry, false)
		e.clearHolders(entry)
	case entryOrphaned:
		e.clearHolders(entry)
	default:
	}
}

// hasEntryInState reports whether cell, which may have been freed, is a group whose entry has the given state.
func (e *Engine) hasEntryInState(cell arena.Cell, state entryState) bool {
	return e.cells.HasTag(cell, tagGroup) && e.getGroup(cell).entry != 0 && e.getEntry(cell).state == state
}

// findEntryByKey returns the group of a message's key if it has a directory entry, or zero.
func (e *Engine) findEntryByKey(message *wire.Message) arena.Cell {
	if cell := e.findGroup(message.Hash, message.Key); cell != 0 && e.getGroup(cell).entry != 0 {
		return cell
	}
	return 0
}

// findEntry returns the group whose entry has the reference's generation and the given state, or zero.
func (e *Engine) findEntry(reference wire.Reference, state entryState) arena.Cell {
	return e.findGroupWhere(reference.Hash, func(group *groupRecord) bool {
		if group.entry == 0 {
			return false
		}
		entry := arena.Get[entryRecord](e.cells, group.entry, tagEntry)
		return entry.generation.Load() == reference.Generation && entry.state == state
	})
}

// setEntryMaster makes master the group's master under a new generation, which it returns.
func (e *Engine) setEntryMaster(entry *entryRecord, master view.MemberID) uint64 {
	// Generations are two apart, so that a requester can supersede one without naming the next.
	generation := e.advanceClock(2)
	entry.master = master
	entry.generation.Store(generation)
	return generation
}

func (e *Engine) sendRetry(lookup *wire.Message, reason retryReason) {
	e.send(lookup.Member, &wire.Message{Type: wire.MessageRetry, Reference: lookup.Reference, Token: lookup.Token, Code: reason})
}

func (e *Engine) sendUnmastered(lookup *wire.Message, generation uint64) {
	reference := wire.Reference{Hash: lookup.Hash, Generation: generation}
	e.send(lookup.Member, &wire.Message{Type: wire.MessageUnmastered, Reference: reference, Token: lookup.Token})
}

func (e *Engine) handleLookup(_ view.MemberID, message *wire.Message) {
	if shard := e.getShard(message.Hash); !shard.isComplete {
		if shard.wasTooLarge || e.getDirectory(message.Hash) != e.config.Self {
			e.sendRetry(message, selectFlags(shard.wasTooLarge, retryNoMemory))
		} else {
			e.postponeLookup(message)
		}
		return
	}
	groupCell := e.findEntryByKey(message)
	if groupCell == 0 {
		if master := e.chooseFirstMaster(message); master != 0 && !e.hasSpareRoom(e.findPeer(master)) {
			e.sendRetry(message, retryInTransition)
		} else if !e.createGroup(message, master) {
			e.sendUnmastered(message, e.advanceClock(2))
		}
		return
	}
	entry := e.getEntry(groupCell)
	if entry.state == entryReady {
		e.hurryPlacement(groupCell)
	}
	switch {
	case entry.state == entryMastered && e.isAlive(entry.master) && e.hasSpareRoom(e.findPeer(entry.master)):
		message.Type, message.Generation = wire.MessageForward, entry.generation.Load()
		e.send(entry.master, message)
	case entry.flags&entryUnmastered != 0 && entry.state != entryAssigned:
		e.sendUnmastered(message, entry.generation.Load())
	case entry.state == entryReady || entry.state == entryMastered && e.isAlive(entry.master):
		e.sendRetry(message, retryInTransition) // the placement window or the link is full
	default:
		e.postponeLookup(message)
	}
}

// chooseFirstMaster returns the node to offer a new group to, or zero after too many attempts.
func (e *Engine) chooseFirstMaster(lookup *wire.Message) view.MemberID {
	switch {
	case lookup.Code >= maxCreateAttempts:
		return 0
	case lookup.Code > 0:
		return e.policy.loads.ChooseTarget(placement.GoalFreeMemory, 0, 0, e.now)
	}
	use := placement.FirstUse{Directory: e.config.Self}
	if e.isAlive(lookup.Member) {
		use.User, use.IsUserWilling = lookup.Member, lookup.Flags&wire.PeerWilling != 0
	}
	return e.policy.ChooseFirstMaster(use, e.now)
}

// createGroup enters a new group with the given master, which may be zero, and
// passes it the lookup. It reports whether it did.
func (e *Engine) createGroup(lookup *wire.Message, master view.MemberID) bool {
	cellCount := countGroupCells(len(lookup.Key))
	if master == 0 || !e.canAllocate(cellCount, e.memory.watermarks.Rebuild) {
		return false
	}
	entry := e.getEntry(e.createEntry(lookup.Hash, lookup.Key, entryMastered))
	lookup.Type, lookup.Generation = wire.MessageCreate, e.setEntryMaster(entry, master)
	e.policy.loads.AddBytes(master, toBytes(cellCount))
	e.send(master, lookup)
	return true
}

func (e *Engine) handleDecline(sender view.MemberID, message *wire.Message) {
	e.handleRemove(sender, message)
	if message.Token != 0 {
		message.Code++
		e.handleLookup(sender, message)
	}
}

func (e *Engine) handleRemove(_ view.MemberID, message *wire.Message) {
	if groupCell := e.findEntry(message.Reference, entryMastered); groupCell != 0 {
		e.deleteEntry(groupCell)
	}
}

// commitResult is the directory's answer to a commit.
type commitResult = uint8

const (
	commitRejected commitResult = iota
	commitAccepted
	commitPostponed // the shard is not complete
)

// handleCommit is the compare-and-swap that decides a migration. The target
// commits to finish it, and the source commits to abort it.
func (e *Engine) handleCommit(sender view.MemberID, message *wire.Message) {
	result := wire.Message{Type: wire.MessageCommitResult, Reference: message.Reference, Code: commitRejected}
	if !e.getShard(message.Hash).isComplete {
		result.Code = commitPostponed
	} else if groupCell := e.findEntry(message.Reference, entryMastered); groupCell != 0 {
		result.Code, result.Stamp = commitAccepted, e.setEntryMaster(e.getEntry(groupCell), sender)
	}
	e.send(sender, &result)
}
