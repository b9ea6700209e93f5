package engine

import (
	"encoding/binary"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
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
	// maxAssignedGroups bounds one directory's concurrent rebuilds.
	maxAssignedGroups = 512
)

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

// canPlace reports whether a group is ready and the placement window has room or,
// for a gathered group, the links that will carry its announcement have.
func (e *Engine) canPlace() bool {
	if len(e.directory.ready) == 0 {
		return false
	}
	if cell := e.directory.ready[0]; e.hasEntryInState(cell, entryReady) && e.findGatheredCopy(e.getGroup(cell)) != 0 {
		return !slices.ContainsFunc(e.listHolders(e.getEntry(cell)), func(id view.MemberID) bool {
			return e.isAlive(id) && !e.hasBulkRoom(e.findPeer(id), announcementWindowBytes)
		})
	}
	return e.hasAssignmentRoom(1)
}

// hasAssignmentRoom reports whether the assigned groups fill less than windowCount
// placement windows. Even if one node holds the records of every directory's groups,
// the requests of one window each stay under about 2% of its cap. The reservations
// of all directories, which overestimate, add up to about a third of one cap.
func (e *Engine) hasAssignmentRoom(windowCount int) bool {
	directory := &e.directory
	shareBytes := int64(windowCount) * e.memory.watermarks.Group / int64(len(e.peers.members))
	return directory.stateCounts[entryAssigned] < windowCount*maxAssignedGroups &&
		int64(directory.assignedRequestBytes) <= shareBytes/2 && toBytes(directory.assignedCells) <= 8*shareBytes
}

// getRequestBytes bounds the buffers that the messages of a group's assignment take on one node.
func (r *entryRecord) getRequestBytes() int { return max(4*int(r.keyLength), 512) }

// hurryPlacement places a ready group that a requester waits for ahead of its turn, within a second window.
func (e *Engine) hurryPlacement(groupCell arena.Cell) {
	if e.findGatheredCopy(e.getGroup(groupCell)) != 0 || e.hasAssignmentRoom(2) {
		e.assignGroup(groupCell)
	}
}

func (e *Engine) continuePlacement() {
	directory := &e.directory
	for budget := e.config.SliceLength; budget > 0 && e.canPlace(); budget -= 4 {
		cell := directory.ready[0]
		if directory.ready = directory.ready[1:]; len(directory.ready) == 0 {
			directory.ready = nil
		}
		if e.hasEntryInState(cell, entryReady) && e.getShard(e.getGroup(cell).hash).isComplete {
			budget -= int(e.getEntry(cell).cellCount) / 16
			e.assignGroup(cell)
		}
	}
}

// assignGroup activates the directory's own copy of a group. Without one, it asks
// the next candidate to rebuild the group, or leaves it unmastered if none is left.
func (e *Engine) assignGroup(groupCell arena.Cell) {
	group, entry := e.getGroup(groupCell), e.getEntry(groupCell)
	holders := slices.DeleteFunc(e.listHolders(entry), func(id view.MemberID) bool { return !e.isAlive(id) })
	if cell := e.findGatheredCopy(group); cell != 0 {
		e.setEntryState(entry, entryMastered)
		e.counters.rebuiltGroupCount++
		e.activateMaster(cell, e.setEntryMaster(entry, e.config.Self), holders)
		return
	}
	bytes, isForced := toBytes(int(entry.cellCount)), entry.attemptCount >= placement.BalancedRebuildAttempts
	target := e.policy.ChooseRebuildTarget(holders, bytes, int(entry.attemptCount), e.now)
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
	message.Payload = e.directory.payloadBuffer
	for _, id := range holders {
		message.Payload = binary.LittleEndian.AppendUint16(message.Payload, uint16(id))
	}
	e.send(target, &message)
	e.directory.payloadBuffer = message.Payload[:0]
}

const maxAssignAttempts = 255

// leaveUnmastered gives up on a group until the next survey, which measures it again.
func (e *Engine) leaveUnmastered(groupCell arena.Cell) {
	entry := e.getEntry(groupCell)
	e.discardGatheredCopy(e.getGroup(groupCell))
	e.setEntryState(entry, entryOrphaned)
	e.setUnmastered(entry, true)
	e.setEntryMaster(entry, 0)
}

func (e *Engine) handleAssignResult(sender view.MemberID, message *wire.Message) {
	groupCell := e.findEntry(message.Reference, entryAssigned)
	if groupCell == 0 {
		return
	}
	e.resumeLookups(message.Hash)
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
	e.setEntryState(entry, entryReady)
	if e.getShard(message.Hash).isComplete {
		e.assignGroup(groupCell)
	}
}
