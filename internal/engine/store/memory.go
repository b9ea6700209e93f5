package store

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
)

// CellCost is the memory that one cell is charged: the cell and its share of
// the indexes, whose limits add up to under 4 bytes per cell.
const CellCost = arena.CellSize + 4

// ToBytes returns the memory that cellCount cells are charged.
func ToBytes(cellCount int) int64 { return int64(cellCount) * CellCost }

// CountHeapCells returns the cells to reserve for bytes on the Go heap, with the garbage collector's slack.
func CountHeapCells(bytes int) int { return (bytes+bytes/4)/CellCost + 1 }

// Memory is the account of one node's lock memory.
type Memory struct {
	placement.Watermarks
	Cells    *arena.Arena
	CapBytes int64
	// HeapBytes counts the links' buffers and the engine's queues, and ExternalBytes the daemon's own buffers.
	HeapBytes     *int
	ExternalBytes int64
	// ResidentHeapBytes is what the process measures, with garbage, above the allowance of an idle one. It may be zero.
	ResidentHeapBytes int64
	// IncomingCells are promised to migrations and rebuilds that have not arrived, and ReplayCells of them to the clients' replays.
	IncomingCells, ReplayCells int
	// RequesterCells and MasteredCells each count the keys of their groups.
	RequesterCells, MasteredCells int
	PeakBytes                     int64
	// ShardlessCells is zero, or the value of RequesterCells down to which the node declines directory shards.
	ShardlessCells int
	// ClusterExcessBytes is the sum of the amounts by which other nodes exceed their admission watermarks, and of the
	// memory that the node keeps for groups that are yet to be rebuilt.
	ClusterExcessBytes int64
	// RecentRefusals decays in each housekeeping.
	RecentRefusals float64
}

// GetBufferBytes returns the lock memory outside the arena.
func (m *Memory) GetBufferBytes() int64 { return m.ExternalBytes + int64(*m.HeapBytes) }

// CountHeapBytes returns the part of GetUsedBytes that is on the Go heap.
func (m *Memory) CountHeapBytes() int64 {
	return ToBytes(m.Cells.CountHeapReserved()) + m.GetBufferBytes()
}

// GetUsedBytes returns the lock memory, with what admitted locks have reserved.
func (m *Memory) GetUsedBytes() int64 { return ToBytes(m.Cells.Len()) + m.GetBufferBytes() }

// CanAllocate reports whether cellCount more cells keep the node, with its incoming groups, within limitBytes.
func (m *Memory) CanAllocate(cellCount int, limitBytes int64) bool {
	return m.GetUsedBytes()+ToBytes(m.IncomingCells+cellCount) <= limitBytes && m.hasHeapRoom(limitBytes)
}

// hasHeapRoom reports whether the Go heap fits beside the resident cells, of which it cannot reuse the free ones.
// Each limit gets the same share of the remaining memory as of the cap.
func (m *Memory) hasHeapRoom(limitBytes int64) bool {
	heapBytes := m.CountHeapBytes()
	if limitBytes <= m.Admission { // A recovery does not wait for the garbage collector.
		heapBytes = max(heapBytes, m.ResidentHeapBytes)
	}
	cellBytes := ToBytes(m.Cells.CountResident())
	return heapBytes+cellBytes <= limitBytes ||
		float64(heapBytes)*float64(m.CapBytes) <= float64(m.CapBytes-min(cellBytes, m.Records))*float64(limitBytes)
}

// IsFragmentedAt reports whether only freed memory that is still resident keeps the node from allocating up to limitBytes.
func (m *Memory) IsFragmentedAt(limitBytes int64) bool {
	return !m.hasHeapRoom(limitBytes) && m.GetUsedBytes() <= limitBytes
}

// GetHeadroom returns the bytes that a request with peer.Acquisition.HeadroomBits must leave free below a limit.
// The more a connection holds, the earlier it is refused, and one that holds nothing gets the last byte.
func (m *Memory) GetHeadroom(bitCount uint8) int64 {
	const admissionPerHeadroom = 200
	return min(int64(1)<<min(bitCount, 40)-1, m.Admission/admissionPerHeadroom)
}

// IsUnderPressure reports whether the node should free what it can.
func (m *Memory) IsUnderPressure() bool { return m.GetUsedBytes() > m.Shed }

// RecordPeak updates PeakBytes.
func (m *Memory) RecordPeak() { m.PeakBytes = max(m.PeakBytes, m.GetUsedBytes()) }
