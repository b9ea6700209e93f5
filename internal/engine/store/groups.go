package store

import (
	"math/bits"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Group holds a group's key once for the three roles of the node. Each role owns its field.
type Group struct {
	_         arena.Tag
	Shape     resource.Shape
	KeyLength uint16
	_         arena.Cell // index link
	Hash      uint32
	key       arena.Cell
	Location  arena.Cell // the requester's record
	Copy      arena.Cell // the master's record
	Entry     arena.Cell // the directory's record
}

// CountGroupCells returns the cells of a group record with one role's record.
func CountGroupCells(keyLength int) int { return 2 + arena.CountChainCells(keyLength) }

// CountCells is CountGroupCells for the group.
func (g *Group) CountCells() int { return CountGroupCells(int(g.KeyLength)) }

// Groups indexes the group records by hash.
type Groups struct {
	*arena.Index
	cells      *arena.Arena
	keyBuffer  []byte
	listBuffer []arena.Cell
	candidates [BatchLength]arena.Cell
}

// NewGroups returns an empty index for a cluster with shardCount directory shards.
func NewGroups(cells *arena.Arena, shardCount int) (*Groups, error) {
	const cellsPerBucket = 5
	g := &Groups{cells: cells}
	index, err := arena.NewIndex(cells, 1, cellsPerBucket, func(cell arena.Cell) uint32 { return g.Get(cell).Hash })
	if err != nil {
		return g, err
	}
	// Those bits are the shard. A directory's groups share a few values of them, and would share as few buckets.
	index.SkipLowBits(bits.TrailingZeros(uint(shardCount)))
	g.Index = index
	return g, nil
}

// Get returns the record of a group.
func (g *Groups) Get(cell arena.Cell) *Group { return arena.Get[Group](g.cells, cell, TagGroup) }

// Check returns the group in a cell that may have been freed or reused, or an empty Group if it is none.
func (g *Groups) Check(cell arena.Cell) Group {
	if !g.cells.HasTag(cell, TagGroup) {
		return Group{}
	}
	return *g.Get(cell)
}

// Find returns the group with the given hash and key, or zero.
func (g *Groups) Find(hash uint32, key []byte) arena.Cell {
	cell := g.GetFirst(hash)
	// The key and a role's record usually follow the group record.
	if g.cells.Len() >= minPrefetchCellCount {
		g.cells.Prefetch(cell, min(CountGroupCells(len(key)), 2+maxPrefetchedKeyCells))
	}
	for ; cell != 0; cell = g.GetNext(cell) {
		group := g.Get(cell)
		if group.Hash == hash && int(group.KeyLength) == len(key) && g.cells.IsChainEqual(group.key, key) {
			break
		}
	}
	return cell
}

// FindWhere returns the first group with the given hash that matches, or zero.
func (g *Groups) FindWhere(hash uint32, matches func(*Group) bool) arena.Cell {
	cell := g.GetFirst(hash)
	for ; cell != 0; cell = g.GetNext(cell) {
		if group := g.Get(cell); group.Hash == hash && matches(group) {
			break
		}
	}
	return cell
}

// Create adds a group that does not exist. The caller must add a role's record to it.
func (g *Groups) Create(hash uint32, key []byte) arena.Cell {
	cell := g.cells.AllocateAdjacent(TagGroup)
	group := g.Get(cell)
	group.Hash, group.Shape = hash, resource.GetShape(key)
	group.key, group.KeyLength = g.cells.StoreChain(key), uint16(len(key))
	g.Insert(hash, cell)
	return cell
}

// FindOrCreate returns the group with the given hash and key.
func (g *Groups) FindOrCreate(hash uint32, key []byte) arena.Cell {
	if cell := g.Find(hash, key); cell != 0 {
		return cell
	}
	return g.Create(hash, key)
}

// DeleteIfUnused frees a group in which no role has a record.
func (g *Groups) DeleteIfUnused(cell arena.Cell) {
	if group := g.Get(cell); group.Location == 0 && group.Copy == 0 && group.Entry == 0 {
		g.Remove(group.Hash, cell)
		g.cells.FreeChain(group.key, int(group.KeyLength))
		g.cells.Free(cell)
	}
}

// LoadKey returns the key of group. The next call overwrites it.
func (g *Groups) LoadKey(group *Group) []byte {
	g.keyBuffer = g.cells.AppendChain(g.keyBuffer[:0], group.key, int(group.KeyLength))
	return g.keyBuffer
}

// HasTreeNames reports whether group has the intention locks of path locks. It leaves the result of LoadKey alone.
func (g *Groups) HasTreeNames(group *Group) bool {
	var buffer [256]byte
	return resource.IsTreeKey(g.cells.AppendChain(buffer[:0], group.key, int(group.KeyLength)))
}

// Scan is the position of a pass over all groups. The pass visits each group
// that exists throughout it, possibly twice. The zero value is at the start.
type Scan struct{ bucketIndex int }

// IsBefore reports whether other has listed groups that s has yet to list.
func (s Scan) IsBefore(other Scan) bool { return s.bucketIndex < other.bucketIndex }

// ListsNext reports whether the next call of ListNext takes scan beyond position.
func (g *Groups) ListsNext(scan, position Scan) bool {
	return position.bucketIndex < scan.bucketIndex+ScanBucketCount*g.GetSparseness()
}

// ListNext returns the groups of the scan's next few buckets, and whether they were the last, in which case the
// scan starts again. The next call overwrites the result. The given parts of the groups are prefetched.
func (g *Groups) ListNext(scan *Scan, parts Parts) (cells []arena.Cell, isLast bool) {
	bucketCount := ScanBucketCount * g.GetSparseness()
	g.listBuffer = g.AppendRecords(g.listBuffer[:0], scan.bucketIndex, bucketCount)
	g.cells.AddWork(ScanBucketCount)
	g.prefetchParts(g.listBuffer, parts)
	scan.bucketIndex += bucketCount
	if scan.bucketIndex >= g.CountBuckets() {
		*scan = Scan{}
	}
	return g.listBuffer, scan.bucketIndex == 0
}

// ScanBucketCount is the number of buckets of one call of ListNext. In a sparse index, several count as one.
const ScanBucketCount = 32
