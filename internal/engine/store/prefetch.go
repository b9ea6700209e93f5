package store

import (
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
)

// Finding a group or a lock takes several cache misses, each of which depends on the last. For a batch, the
// Prefetch methods take each step for all items together, so that the misses overlap. They change no state.

const (
	// BatchLength is the number of requests or messages that are prefetched together.
	BatchLength = 64
	// Fewer items in a batch, or cells in the arena, do not repay a prefetch.
	minPrefetchLength    = 4
	minPrefetchCellCount = 8 << 10
	// maxPrefetchedKeyCells covers a key of about 180 bytes.
	maxPrefetchedKeyCells = 8
	// prefetchedLockCells covers a location, a binding and the first locks, which were often allocated together.
	prefetchedLockCells = 8
)

// Parts selects what to prefetch of a group.
type Parts uint8

// The parts of a group.
const (
	PartKey Parts = 1 << iota
	PartLocation
	PartLocks
	PartCopy
	PartEntry
)

// ShouldPrefetch reports whether prefetching pays for a batch of itemCount items.
func (g *Groups) ShouldPrefetch(itemCount int) bool {
	return itemCount >= minPrefetchLength && g.cells.Len() >= minPrefetchCellCount
}

// Prefetch returns the likely group, or zero, of at most BatchLength hashes. The next call overwrites the result.
func (g *Groups) Prefetch(hashes []uint32, parts Parts) []arena.Cell {
	cells := g.candidates[:len(hashes)]
	g.FindCandidates(cells, hashes, unsafe.Offsetof(Group{}.Hash))
	g.prefetchParts(cells, parts)
	return cells
}

func (g *Groups) prefetchParts(cells []arena.Cell, parts Parts) {
	for _, cell := range cells {
		if cell == 0 {
			continue
		}
		group := g.Get(cell)
		if parts&PartKey != 0 {
			g.cells.Prefetch(group.key, min(arena.CountChainCells(int(group.KeyLength)), maxPrefetchedKeyCells))
		}
		if parts&PartLocation != 0 {
			g.cells.Prefetch(group.Location, 1)
		}
		if parts&PartLocks != 0 {
			g.cells.Prefetch(group.Location, prefetchedLockCells)
		}
		if parts&PartEntry != 0 {
			g.cells.Prefetch(group.Entry, 1)
		}
		if parts&PartCopy != 0 {
			g.cells.Prefetch(group.Copy, 1)
		}
	}
}
