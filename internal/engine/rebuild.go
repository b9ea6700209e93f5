package engine

import (
	"encoding/binary"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// handleAssign reserves memory for an orphaned group and collects its locks from their holders.
func (e *Engine) handleAssign(sender view.MemberID, message *wire.Message) {
	if !e.isFromCurrentDirectory(message.Hash, message.Generation) {
		return
	}
	if result := e.judgeAssignment(message); result != assignRebuilt {
		e.send(sender, &wire.Message{Type: wire.MessageAssignResult, Reference: message.Reference, Code: result})
		return
	}
	holders := make([]view.MemberID, 0, len(message.Payload)/2)
	for list := message.Payload; len(list) >= 2; list = list[2:] {
		holders = append(holders, view.MemberID(binary.LittleEndian.Uint16(list)))
	}
	slices.Sort(holders)
	holders = slices.Compact(holders) // a holder may have reported twice
	cell := e.createMaster(message, masterRebuilding)
	e.startIncoming(cell, &transition{peer: sender, reservedCells: int(message.Count), holders: holders, awaitedCount: len(holders)})
	for _, holder := range holders {
		e.send(holder, &wire.Message{Type: wire.MessageCollect, Reference: message.Reference, Key: message.Key})
	}
	e.removeAwaitedHolders(cell, func(id view.MemberID) bool { return !e.isAlive(id) })
}

func (e *Engine) judgeAssignment(message *wire.Message) assignResult {
	cellCount := int(message.Count) + countGroupCells(len(message.Key))
	if !e.canAllocate(cellCount, e.memory.watermarks.Rebuild*e.policy.GetRebuildOvercommit()) {
		return assignNoMemory
	}
	if message.Code != assignForced && !e.policy.PrefersRebuild(e.describeSelf(), toBytes(cellCount)) {
		return assignUnbalanced
	}
	return assignRebuilt
}

func (e *Engine) handleCollectEnd(sender view.MemberID, message *wire.Message) {
	if cell, master := e.findMasterInState(message.Reference, masterRebuilding); master != nil {
		e.removeAwaitedHolders(cell, func(id view.MemberID) bool { return id == sender })
	}
}

// removeAwaitedHolders stops waiting for the holders that match, and activates the group after the last.
func (e *Engine) removeAwaitedHolders(cell arena.Cell, matches func(view.MemberID) bool) {
	state := e.transitions[cell]
	for index := state.awaitedCount - 1; index >= 0; index-- {
		if holders := state.holders; matches(holders[index]) {
			state.awaitedCount--
			holders[index], holders[state.awaitedCount] = holders[state.awaitedCount], holders[index]
		}
	}
	if state.awaitedCount > 0 {
		return
	}
	reference := e.getMasterReference(e.getMaster(cell))
	e.counters.rebuiltGroupCount++
	e.send(state.peer, &wire.Message{Type: wire.MessageAssignResult, Reference: reference, Code: assignRebuilt})
	e.activateMaster(cell, reference.Generation, state.holders)
}
