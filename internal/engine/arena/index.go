package arena

import (
	"fmt"
	"math/bits"
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/sys/cpucache"
)

// IndexLinkOffset is the byte offset of the Cell field that an indexed record
// gives to its Index.
const IndexLinkOffset = 4

const (
	bucketSize = int(unsafe.Sizeof(Cell(0)))
	// Up to maxSparseBucketCount, an index has sparseBucketsPerRecord buckets for each record, so that a
	// search rarely reads another record first. A larger one has one, because its memory matters more.
	sparseBucketsPerRecord = 4
	maxSparseBucketCount   = 64 << 10
	// The first denseRecordCount records get one bucket each, since so few stay in the cache.
	denseRecordCount = 32
)

// Index is an intrusive hash table with linear hashing: each insertion splits
// at most a few buckets, so there is no rehash pause and no second table. At its
// bucket limit it stops growing and its chains get longer.
//
// An Index never shrinks, and a split moves records only to a higher bucket. A
// scan in bucket order therefore sees every record that is present throughout,
// possibly twice.
type Index struct {
	arena *Arena
	region
	buckets         []Cell // the length is the number of buckets in use
	lowMask         uint32 // the largest power of two up to len(buckets), minus 1
	skippedBitCount int
	recordCount     int
	peakRecordCount int
	cellsPerBucket  int
	computeHash     func(Cell) uint32
}

// NewIndex returns an index of initialBuckets buckets, a power of two, that can
// grow to one for each cellsPerBucket cells of the arena's capacity. computeHash returns the hash of a record.
func NewIndex(a *Arena, initialBuckets, cellsPerBucket int, computeHash func(Cell) uint32) (*Index, error) {
	maxBuckets := max(a.maxCapacity/cellsPerBucket+1, initialBuckets)
	x := &Index{arena: a, lowMask: uint32(initialBuckets - 1), cellsPerBucket: cellsPerBucket, computeHash: computeHash}
	if err := x.mapMemory(maxBuckets*bucketSize, 2*hugePageSize); err != nil {
		return nil, err
	}
	x.buckets = unsafe.Slice((*Cell)(unsafe.Pointer(&x.memory[0])), maxBuckets)[:initialBuckets]
	return x, nil
}

// SkipLowBits makes an empty index use the lowest bitCount bits of a hash last, for hashes in which those are not
// uniform.
func (x *Index) SkipLowBits(bitCount int) { x.skippedBitCount = bitCount }

// Close unmaps the index. It accepts a nil receiver.
func (x *Index) Close() {
	if x != nil {
		x.unmapMemory()
		x.buckets = nil
	}
}

// Len returns the number of records.
func (x *Index) Len() int { return x.recordCount }

// CountBuckets returns the number of buckets.
func (x *Index) CountBuckets() int { return len(x.buckets) }

// GetSparseness returns the number of buckets that hold about one record, from 1 to sparseBucketsPerRecord.
func (x *Index) GetSparseness() int {
	return min(max(len(x.buckets)/max(x.recordCount, 1), 1), sparseBucketsPerRecord)
}

// AppendRecords appends the records of at most bucketCount buckets, from firstIndex on, to
// cells. It walks all chains in step, so that their cache misses overlap.
func (x *Index) AppendRecords(cells []Cell, firstIndex, bucketCount int) []Cell {
	position := len(cells)
	for _, cell := range x.buckets[firstIndex:min(firstIndex+bucketCount, len(x.buckets))] {
		cells = x.arena.AppendPrefetched(cells, cell)
	}
	return x.appendChains(cells, position)
}

// AppendBuckets is AppendRecords for the buckets of hashes.
func (x *Index) AppendBuckets(cells []Cell, hashes []uint32) []Cell {
	position := len(cells)
	for _, hash := range hashes {
		cells = x.arena.AppendPrefetched(cells, x.GetFirst(hash))
	}
	return x.appendChains(cells, position)
}

// appendChains appends the records that follow cells[position:] in their buckets.
func (x *Index) appendChains(cells []Cell, position int) []Cell {
	for ; position < len(cells); position++ {
		cells = x.arena.AppendPrefetched(cells, x.GetNext(cells[position]))
	}
	return cells
}

// GetFirst returns the first record of the bucket for hash, or zero.
func (x *Index) GetFirst(hash uint32) Cell { return *x.findBucket(hash) }

// GetNext returns the record after cell in its bucket, or zero.
func (x *Index) GetNext(cell Cell) Cell { return *x.getLink(cell) }

// PrefetchBucket starts to load the bucket for hash into the processor's cache.
func (x *Index) PrefetchBucket(hash uint32) {
	cpucache.Prefetch(unsafe.Pointer(x.findBucket(hash)), bucketSize)
}

// FindCandidates sets cells[i] to a record among the first few of its bucket
// whose 32-bit field at hashOffset equals hashes[i], or to another cell or zero.
// It walks all chains in step, so that their cache misses overlap.
func (x *Index) FindCandidates(cells []Cell, hashes []uint32, hashOffset uintptr) {
	const maxRoundCount = 4
	for index, hash := range hashes {
		cells[index] = x.GetFirst(hash)
	}
	for _, cell := range cells {
		x.arena.Prefetch(cell, 1)
	}
	for round, hasAdvanced := 0, true; hasAdvanced && round < maxRoundCount; round++ {
		hasAdvanced = false
		for index, cell := range cells {
			if cell != 0 && *(*uint32)(unsafe.Add(x.arena.getAddress(cell), hashOffset)) != hashes[index] {
				cells[index], hasAdvanced = x.GetNext(cell), true
				x.arena.Prefetch(cells[index], 1)
			}
		}
	}
}

func (x *Index) getLink(cell Cell) *Cell {
	return (*Cell)(unsafe.Add(x.arena.getAddress(cell), IndexLinkOffset))
}

func (x *Index) findBucket(hash uint32) *Cell {
	bucketIndex := bits.RotateLeft32(hash, -x.skippedBitCount) & (x.lowMask<<1 | 1)
	if int(bucketIndex) >= len(x.buckets) {
		bucketIndex &= x.lowMask
	}
	return &x.buckets[bucketIndex]
}

// Insert adds cell, whose key fields must be set, under hash.
func (x *Index) Insert(hash uint32, cell Cell) {
	x.link(hash, cell)
	x.recordCount++
	if x.recordCount > x.peakRecordCount || x.recordCount > len(x.buckets) {
		x.peakRecordCount = max(x.peakRecordCount, x.recordCount)
		x.addBuckets()
	}
}

func (x *Index) addBuckets() {
	bucketCount := max(x.recordCount, min((x.recordCount-denseRecordCount)*sparseBucketsPerRecord, maxSparseBucketCount))
	for range min(bucketCount-len(x.buckets), sparseBucketsPerRecord) {
		if len(x.buckets)*x.cellsPerBucket < x.arena.capacity {
			x.splitBucket()
		}
	}
}

func (x *Index) link(hash uint32, cell Cell) {
	bucket := x.findBucket(hash)
	*x.getLink(cell), *bucket = *bucket, cell
}

func (x *Index) splitBucket() {
	x.prefetchSplits()
	source := &x.buckets[uint32(len(x.buckets))&x.lowMask]
	cell := *source
	*source = 0
	x.buckets = x.buckets[:len(x.buckets)+1]
	x.extendTo(len(x.buckets) * bucketSize)
	if len(x.buckets) == 2*(int(x.lowMask)+1) {
		x.lowMask = x.lowMask<<1 | 1
	}
	for cell != 0 {
		next := x.GetNext(cell)
		x.link(x.computeHash(cell), cell)
		cell = next
	}
}

// prefetchSplits starts to load the records that the next splits will move. Buckets
// split in order, and each is prefetched one record deeper as its turn approaches.
func (x *Index) prefetchSplits() {
	const depthCount, splitsPerDepth = 4, 4
	for depth := range depthCount {
		cell := x.buckets[uint32(len(x.buckets)+(depthCount-depth)*splitsPerDepth)&x.lowMask]
		for remaining := depth; remaining > 0 && cell != 0; remaining-- {
			cell = x.GetNext(cell)
		}
		x.arena.Prefetch(cell, 1)
	}
}

// Remove takes cell out of the index.
func (x *Index) Remove(hash uint32, cell Cell) {
	link := x.findBucket(hash)
	for *link != cell {
		if *link == 0 {
			panic(fmt.Sprintf("arena: cell %d is not indexed under hash %#x", cell, hash))
		}
		link = x.getLink(*link)
	}
	*link = x.GetNext(cell)
	x.recordCount--
}

// HashPair mixes two integers into a hash for an Index.
func HashPair(first, second uint32) uint32 {
	mixed := (uint64(first)<<32 | uint64(second)) * 0x9E3779B97F4A7C15
	mixed ^= mixed >> 32
	return uint32(mixed * 0xD6E8FEB86659FD93 >> 32)
}
