package engine

import (
	"encoding/binary"

	"github.com/lofthouse-pictures/loftlock/internal/arena"
	"github.com/lofthouse-pictures/loftlock/internal/placement"
	"github.com/lofthouse-pictures/loftlock/internal/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file holds the directory's placement of orphaned groups.

// assignResult is a node's answer to an assignment.
type assignResult = uint8

const (
	assignRebuilt assignResult = iota
	assignUnbalanced
	assignNoMemory
)

const (
	// assignForced is the code of an assignment that only a lack of memory may decline.
	assignForced uint8 = 1
	// balancedAttempts is the number of nodes that may decline a group for balance
	// alone: its main user, and then nodes chosen by their load.
	balancedAttempts = 4
	// maxAssignedGroups bounds one directory's concurrent rebuilds.
	maxAssignedGroups = 512
)

// addHolder records that a node has reported records in an orphaned group.
func (e *Engine) addHolder(entry *entryRecord, holder view.MemberID, report *wire.Message) {
	cellCount := report.Count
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

func (e *Engine) clearHolders(entry *entryRecord) {
	for entry.holders != 0 {
		cell := entry.holders
		entry.holders = e.getHolders(cell).next
		e.cells.Free(cell)
	}
	entry.cellCount, entry.mainUser, entry.mainUserCells, entry.attemptCount = 0, 0, 0, 0
	entry.flags &= entryUnmastered
}

func (e *Engine) setUnmastered(entry *entryRecord, isUnmastered bool) {
	if wasUnmastered := entry.flags&entryUnmastered != 0; wasUnmastered != isUnmastered {
		entry.flags ^= entryUnmastered
		if isUnmastered {
			e.directory.unmasteredCount++
		} else {
			e.directory.unmasteredCount--
		}
	}
}

// canPlace reports whether a group is ready and the placement window has room.
// Even if one node holds the records of every directory's groups, the requests
// for them that it queues stay under about 2% of its cap. The reservations of all
// directories, which overestimate, add up to about a third of one cap.
func (e *Engine) canPlace() bool {
	directory := &e.directory
	if len(directory.ready) == 0 {
		return false
	}
	assignedCount, shareBytes := directory.stateCounts[entryAssigned], e.memory.watermarks.Group/int64(len(e.peers.members))
	const groupOverheadCells = 16
	return assignedCount == 0 || assignedCount < maxAssignedGroups &&
		toBytes(assignedCount*groupOverheadCells) < shareBytes/2 && toBytes(directory.assignedCells) < 8*shareBytes
}

func (e *Engine) continuePlacement() {
	directory := &e.directory
	for budget := backgroundSlice / 4; budget > 0 && e.canPlace(); budget-- {
		cell := directory.ready[0]
		if directory.ready = directory.ready[1:]; len(directory.ready) == 0 {
			directory.ready = nil
		}
		if e.hasEntryInState(cell, entryReady) && e.getShard(e.getGroup(cell).hash).isComplete {
			e.assignGroup(cell)
		}
	}
}

// assignGroup asks the next candidate to rebuild a group, or leaves it unmastered if none is left.
func (e *Engine) assignGroup(groupCell arena.Cell) {
	group, entry := e.getGroup(groupCell), e.getEntry(groupCell)
	bytes := toBytes(int(entry.cellCount))
	target, isForced := entry.mainUser, entry.attemptCount >= balancedAttempts
	if isForced {
		target = e.policy.loads.ChooseTarget(placement.GoalFreeMemory, bytes, 0, e.now)
	} else if entry.attemptCount > 0 || !e.isAlive(target) || e.now < e.findPeer(target).unbalancedUntil {
		target = e.policy.loads.ChooseTarget(placement.GoalBalance, bytes, 0, e.now)
	}
	if target == 0 || entry.attemptCount == maxAssignAttempts {
		e.leaveUnmastered(groupCell)
		return
	}
	entry.attemptCount++
	e.setEntryState(entry, entryAssigned)
	e.policy.loads.AddBytes(target, bytes)
	message := wire.Message{
		Type: wire.MessageAssign, Reference: wire.Reference{Hash: group.hash, Generation: e.setEntryMaster(entry, target)},
		Key: e.loadKey(group), Count: entry.cellCount, Code: selectFlags(isForced, assignForced),
	}
	message.Payload = e.entryBuffer
	for cell := entry.holders; cell != 0; cell = e.getHolders(cell).next {
		holders := e.getHolders(cell)
		for _, id := range holders.members[:holders.count] {
			message.Payload = binary.LittleEndian.AppendUint16(message.Payload, uint16(id))
		}
	}
	e.send(target, &message)
	e.entryBuffer = message.Payload[:0]
}

const maxAssignAttempts = 255

// leaveUnmastered gives up on a group until the next survey, which measures it again.
func (e *Engine) leaveUnmastered(groupCell arena.Cell) {
	entry := e.getEntry(groupCell)
	e.orphanEntry(entry)
	e.setUnmastered(entry, true)
	// A running survey that did not ask for this group must not take a report
	// of another group with the same hash as its complete list of holders.
	entry.flags |= entryIncomplete
}

func (e *Engine) handleAssignResult(sender view.MemberID, message *wire.Message) {
	groupCell := e.findEntry(message.Reference, entryAssigned)
	if groupCell == 0 {
		return
	}
	entry := e.getEntry(groupCell)
	if message.Code == assignRebuilt {
		e.setEntryState(entry, entryMastered)
		return
	}
	bytes := toBytes(int(entry.cellCount))
	e.policy.loads.AddBytes(sender, -bytes)
	if message.Code == assignNoMemory {
		e.policy.loads.MarkFull(sender, bytes, e.now)
	}
	e.findPeer(sender).unbalancedUntil = e.now + surveyRetryInterval
	e.setEntryState(entry, entryReady)
	if e.getShard(message.Hash).isComplete {
		e.assignGroup(groupCell)
	}
}
