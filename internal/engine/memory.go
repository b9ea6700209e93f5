package engine

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
)

const (
	// cellCost is the memory that one cell is charged: the cell and its share of
	// the indexes, whose limits add up to under 4 bytes per cell.
	cellCost = arena.CellSize + 4

	// The charges for state on the Go heap.
	timerCost      = 32
	transitionCost = 192
	ownerCost      = 96
)

type memoryState struct {
	watermarks placement.Watermarks
	// reservedCells are promised to incoming migrations and rebuilds.
	reservedCells  int
	requesterCells int
	masteredCells  int
	externalBytes  int64
	peakBytes      int64
	recentRefusals float64
}

// SetExternalBytes charges the caller's own buffers to the cap.
func (e *Engine) SetExternalBytes(bytes int64) { e.memory.externalBytes = bytes }

// getBufferBytes returns the lock memory outside the arena.
func (e *Engine) getBufferBytes() int64 {
	return e.memory.externalBytes + int64(e.links.BufferBytes+cap(e.peers.localQueues[0].encoded)+cap(e.peers.localQueues[1].encoded)+
		len(e.timers)*timerCost+len(e.transitions)*transitionCost+len(e.deadlock.owners)*ownerCost+
		e.directory.countBytes()+e.survey.countBytes()+e.cohorts.countBytes()+e.peers.jobBytes)
}

func (e *Engine) getUsedBytes() int64 { return toBytes(e.cells.Len()) + e.getBufferBytes() }

func toBytes(cellCount int) int64 { return int64(cellCount) * cellCost }

// canAllocate reports whether cellCount more cells keep the node, with its reservations, within limitBytes.
func (e *Engine) canAllocate(cellCount int, limitBytes int64) bool {
	return e.getUsedBytes()+toBytes(e.memory.reservedCells+cellCount) <= limitBytes
}

// canAdmit reports whether the node's own clients may take cellCount more cells.
func (e *Engine) canAdmit(cellCount int) bool {
	return toBytes(e.memory.requesterCells+cellCount) <= e.memory.watermarks.Requester &&
		e.canAllocate(cellCount, e.memory.watermarks.Admission)
}

func (e *Engine) recordPeak() { e.memory.peakBytes = max(e.memory.peakBytes, e.getUsedBytes()) }

// computeRetryHint counts one refusal and returns its hint in milliseconds.
func (e *Engine) computeRetryHint() uint64 {
	e.memory.recentRefusals++
	hint := placement.ComputeRetryHint(e.getUsedBytes(), e.memory.watermarks.Admission, e.memory.recentRefusals, e.random.Float64())
	return uint64(hint / time.Millisecond)
}

func (e *Engine) allocateRequesterCell(tag arena.Tag) arena.Cell {
	e.memory.requesterCells++
	return e.cells.Allocate(tag)
}

func (e *Engine) freeRequesterCell(cell arena.Cell) {
	e.memory.requesterCells--
	e.cells.Free(cell)
}

// chargeMaster assigns to master what the arena has gained or lost since it had previousLength cells.
func (e *Engine) chargeMaster(master *masterRecord, previousLength int) {
	delta := e.cells.Len() - previousLength
	master.cellCount = uint32(int(master.cellCount) + delta)
	e.memory.masteredCells += delta
}
