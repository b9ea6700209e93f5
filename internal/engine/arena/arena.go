// Package arena stores pointer-free records outside the Go heap.
//
// Every record is one cell of CellSize bytes, and longer data is a chain of
// cells. Any free cell therefore serves any record, and no compaction is needed.
package arena

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/sys/cpucache"
)

const (
	// CellSize is the size of every record in bytes.
	CellSize = 28

	// A block is the unit in which memory returns to the kernel. Its size is a
	// multiple of every Linux page size up to 64 KiB.
	blockShift = 14
	blockCells = 1 << blockShift
	blockBytes = blockCells * CellSize

	// maxSkippedCells bounds the freed cells that AllocateAdjacent leaves resident and unused.
	maxSkippedCells = blockCells / 2
	// maxRecentCount covers the records of a few batches of requests.
	maxRecentCount = 1024
)

// Cell is the index of a record. Zero is nil.
type Cell uint32

// Tag is the first byte of every record and gives its type.
type Tag uint8

// Tags below FirstUserTag belong to this package.
const (
	tagFree Tag = iota
	tagChain
	FirstUserTag
)

// Uint64 is a 64-bit field without an alignment requirement.
type Uint64 [8]byte

// Load returns the value of the field.
func (u *Uint64) Load() uint64 { return binary.LittleEndian.Uint64(u[:]) }

// Store sets the field to value.
func (u *Uint64) Store(value uint64) { binary.LittleEndian.PutUint64(u[:], value) }

type freeRecord struct {
	tag  Tag
	next Cell
}

type block struct {
	freeHead     Cell
	touchedCount uint16 // cells from this offset on are zero and not on the free list
	liveCount    uint16
}

// Arena is a fixed-capacity pool of cells. It is not safe for concurrent use.
type Arena struct {
	region
	base                  unsafe.Pointer
	blocks                []block
	openBlocks            []uint64 // bit set of the blocks that have a free cell
	currentBlock          int
	capacity, maxCapacity int
	liveCount             int
	reservedCount         int
	// heapCount is the part of reservedCount that stands for memory on the Go heap.
	heapCount int
	// recentHead lists up to maxRecentCount freed cells of low blocks, which are reused
	// while they are in the processor's cache. Their blocks still count them as live.
	recentHead  Cell
	recentCount int
	// workCount counts accesses to records. The present step may continue up to workLimit.
	workCount, workLimit int
	// touchedCount is the sum over all blocks. No block below frontierBlock has an untouched cell.
	touchedCount  int
	frontierBlock int
}

// MaxCapacity is the most cells that 32-bit indexes can name.
const MaxCapacity = 1<<32 - blockCells - 1

// New returns an arena of capacity cells, with address space for maxCapacity. Pages become resident on use.
func New(capacity, maxCapacity int) (*Arena, error) {
	if capacity < 1 || capacity > maxCapacity || maxCapacity > MaxCapacity {
		return nil, fmt.Errorf("arena capacity of %d cells, up to %d, is outside the index range",
			capacity, maxCapacity)
	}
	a := &Arena{maxCapacity: maxCapacity}
	if err := a.mapMemory((maxCapacity/blockCells+1)*blockBytes, 4*hugePageSize); err != nil {
		return nil, err
	}
	a.base = unsafe.Pointer(&a.memory[0])
	a.Grow(capacity)
	a.blocks[0] = block{touchedCount: 1, liveCount: 1} // cell 0 is nil
	return a, nil
}

// Grow raises Cap to capacity, within the limit that New was given.
func (a *Arena) Grow(capacity int) {
	a.capacity = min(max(a.capacity, capacity), a.maxCapacity)
	for index := len(a.blocks); index <= a.capacity/blockCells; index++ {
		a.blocks = append(a.blocks, block{})
		if index%64 == 0 {
			a.openBlocks = append(a.openBlocks, 0)
		}
		a.openBlocks[index/64] |= 1 << (index % 64)
	}
}

// Close unmaps the arena. No record may be used afterwards.
func (a *Arena) Close() {
	a.unmapMemory()
	a.base = nil
}

// Len returns the number of allocated and reserved cells.
func (a *Arena) Len() int { return a.liveCount + a.reservedCount }

// Reserve counts cellCount cells as used without making them resident. A negative count returns them.
func (a *Arena) Reserve(cellCount int) {
	a.reservedCount += cellCount
	if a.reservedCount < 0 {
		panic("arena: more reserved cells were returned than reserved")
	}
}

// ReserveHeap is Reserve for state on the Go heap, which cannot reuse the memory of freed cells.
func (a *Arena) ReserveHeap(cellCount int) {
	a.heapCount += cellCount
	a.Reserve(cellCount)
}

// CountHeapReserved returns the cells of ReserveHeap.
func (a *Arena) CountHeapReserved() int { return a.heapCount }

// CountResident returns the number of allocated cells, and of freed ones that Trim has not returned.
func (a *Arena) CountResident() int { return a.touchedCount }

// CountReserved returns the part of Len that is reserved.
func (a *Arena) CountReserved() int { return a.reservedCount }

// CountWork returns the number of record accesses so far. It is the measure of
// work by which long operations are sliced, and is the same in every replay.
func (a *Arena) CountWork() int { return a.workCount }

// AddWork counts work that accesses no record.
func (a *Arena) AddWork(count int) { a.workCount += count }

// SetWorkBudget starts a step of count record accesses.
func (a *Arena) SetWorkBudget(count int) { a.workLimit = a.workCount + count }

// HasWorkBudget reports whether the present step may continue.
func (a *Arena) HasWorkBudget() bool { return a.workCount < a.workLimit }

// Cap returns the largest number of cells that can be allocated.
func (a *Arena) Cap() int { return a.capacity }

// Allocate returns a zeroed cell with the given tag. The caller must have
// checked that Len is below Cap.
func (a *Arena) Allocate(tag Tag) Cell {
	cell := a.recentHead
	if cell == 0 {
		return a.allocateFromBlock(tag)
	}
	record := (*[CellSize]byte)(a.getAddress(cell))
	a.recentHead = (*freeRecord)(unsafe.Pointer(record)).next
	a.recentCount--
	a.liveCount++
	*record = [CellSize]byte{}
	record[0] = byte(tag)
	return cell
}

// Create is Allocate that also returns the record, as Get does.
func Create[T any](a *Arena, tag Tag) (Cell, *T) {
	cell := a.Allocate(tag)
	a.workCount++
	return cell, (*T)(unsafe.Add(a.base, uintptr(cell)*CellSize))
}

func (a *Arena) allocateFromBlock(tag Tag) Cell {
	if a.blocks[a.currentBlock].liveCount == blockCells {
		a.currentBlock = a.findOpenBlock()
	}
	current := &a.blocks[a.currentBlock]
	cell := current.freeHead
	if cell != 0 {
		current.freeHead = (*freeRecord)(a.getAddress(cell)).next
	} else {
		cell = a.touchCell(a.currentBlock)
	}
	a.initializeCell(cell, tag)
	return cell
}

// AllocateAdjacent is Allocate for long-lived records that are read together.
// While few freed cells wait for reuse, successive calls return adjacent cells,
// which share cache lines, and leave the freed ones to short-lived records.
func (a *Arena) AllocateAdjacent(tag Tag) Cell {
	if a.touchedCount-a.liveCount < min(maxSkippedCells, a.capacity/64) {
		for ; a.frontierBlock < len(a.blocks); a.frontierBlock++ {
			if a.blocks[a.frontierBlock].touchedCount < blockCells {
				cell := a.touchCell(a.frontierBlock)
				a.initializeCell(cell, tag)
				return cell
			}
		}
	}
	return a.Allocate(tag)
}

// touchCell returns the first cell of a block that has never been allocated.
func (a *Arena) touchCell(blockIndex int) Cell {
	cell := Cell(blockIndex<<blockShift + int(a.blocks[blockIndex].touchedCount))
	a.blocks[blockIndex].touchedCount++
	a.touchedCount++
	a.extendTo(int(cell) * CellSize)
	return cell
}

func (a *Arena) initializeCell(cell Cell, tag Tag) {
	if a.liveCount >= a.capacity {
		panic(fmt.Sprintf("arena: allocation of tag %d without reservation at capacity %d", tag, a.capacity))
	}
	blockIndex := cell >> blockShift
	owner := &a.blocks[blockIndex]
	owner.liveCount++
	if owner.liveCount == blockCells {
		a.openBlocks[blockIndex/64] &^= 1 << (blockIndex % 64)
	}
	a.liveCount++
	record := (*[CellSize]byte)(a.getAddress(cell))
	clear(record[:])
	record[0] = byte(tag)
}

// findOpenBlock prefers low blocks, so that high ones drain and can be trimmed.
func (a *Arena) findOpenBlock() int {
	for wordIndex, word := range a.openBlocks {
		if word != 0 {
			return wordIndex*64 + bits.TrailingZeros64(word)
		}
	}
	panic(fmt.Sprintf("arena: no open block with %d of %d cells allocated", a.liveCount, a.capacity))
}

// Free returns cell to the arena.
func (a *Arena) Free(cell Cell) {
	record := (*freeRecord)(a.getAddress(cell))
	if record.tag == tagFree {
		panic("arena: the cell is already free")
	}
	record.tag = tagFree
	a.liveCount--
	if int(cell>>blockShift) > a.currentBlock || a.recentCount == maxRecentCount {
		a.returnToBlock(cell, record)
		return
	}
	record.next, a.recentHead = a.recentHead, cell
	a.recentCount++
}

func (a *Arena) returnToBlock(cell Cell, record *freeRecord) {
	blockIndex := cell >> blockShift
	owner := &a.blocks[blockIndex]
	record.next, owner.freeHead = owner.freeHead, cell
	owner.liveCount--
	a.openBlocks[blockIndex/64] |= 1 << (blockIndex % 64)
}

// Trim returns up to blockLimit empty blocks to the kernel and reports whether
// it stopped at that limit.
func (a *Arena) Trim(blockLimit int) bool {
	for ; a.recentHead != 0; a.recentCount-- {
		cell, record := a.recentHead, (*freeRecord)(a.getAddress(a.recentHead))
		a.recentHead = record.next
		a.returnToBlock(cell, record)
	}
	a.currentBlock = 0
	isTail := true
	for index := len(a.blocks) - 1; index > 0; index-- {
		candidate := &a.blocks[index]
		if isTail = isTail && candidate.liveCount == 0; candidate.liveCount == 0 && candidate.touchedCount != 0 {
			if blockLimit--; blockLimit < 0 {
				return true
			}
			a.discard(index*blockBytes, (index+1)*blockBytes, isTail)
			a.touchedCount, a.frontierBlock = a.touchedCount-int(candidate.touchedCount), min(a.frontierBlock, index)
			*candidate = block{}
		}
	}
	return false
}

// IsInRange reports whether cell, which may be any number, is a live or a freed record.
func (a *Arena) IsInRange(cell Cell) bool {
	blockIndex := int(cell >> blockShift)
	return blockIndex < len(a.blocks) && uint16(cell%blockCells) < a.blocks[blockIndex].touchedCount
}

// HasTag reports whether cell, which may be any number, is a live record with the given tag.
func (a *Arena) HasTag(cell Cell, tag Tag) bool { return a.IsInRange(cell) && a.GetTag(cell) == tag }

// GetTag returns the tag of an allocated cell.
func (a *Arena) GetTag(cell Cell) Tag { return *(*Tag)(a.getAddress(cell)) }

// cellsPerScanWork is the number of cells that cost as much in memory order as one access elsewhere.
const cellsPerScanWork = 4

// Scan calls visit for the cells with the given tag from cursor on, which starts at zero, while the work
// budget lasts. It returns the next cursor, or zero after the last cell. visit may allocate and free cells.
func (a *Arena) Scan(cursor int, tag Tag, visit func(Cell)) int {
	for cursor>>blockShift < len(a.blocks) {
		if !a.IsInRange(Cell(cursor)) {
			cursor = (cursor>>blockShift + 1) << blockShift
			continue
		}
		if a.GetTag(Cell(cursor)) == tag {
			visit(Cell(cursor))
		}
		cursor++
		if cursor%cellsPerScanWork == 0 {
			a.workCount++
		}
		if !a.HasWorkBudget() {
			return cursor
		}
	}
	return 0
}

// All yields every record with its tag, regardless of the work budget.
func (a *Arena) All() iter.Seq2[Cell, Tag] {
	return func(yield func(Cell, Tag) bool) {
		for index, current := range a.blocks {
			for offset := range int(current.touchedCount) {
				cell := Cell(index<<blockShift + offset)
				if tag := a.GetTag(cell); tag >= FirstUserTag && !yield(cell, tag) {
					return
				}
			}
		}
	}
}

// Prefetch starts to load cellCount cells from cell on, which may be free, into
// the processor's cache. It does nothing for cell zero.
func (a *Arena) Prefetch(cell Cell, cellCount int) {
	if cell != 0 {
		cpucache.Prefetch(a.getAddress(cell), cellCount*CellSize)
	}
}

// AppendPrefetched prefetches cell and appends it to cells, unless it is zero.
func (a *Arena) AppendPrefetched(cells []Cell, cell Cell) []Cell {
	if cell == 0 {
		return cells
	}
	a.Prefetch(cell, 1)
	return append(cells, cell)
}

func (a *Arena) getAddress(cell Cell) unsafe.Pointer {
	return unsafe.Add(a.base, uintptr(cell)*CellSize)
}

// Find is Get for a cell that may be any number. It returns nil unless the cell has the given tag.
func Find[T any](a *Arena, cell Cell, tag Tag) *T {
	a.workCount++
	if address := unsafe.Add(a.base, uintptr(cell)*CellSize); a.IsInRange(cell) && *(*Tag)(address) == tag {
		return (*T)(address)
	}
	return nil
}

// Get returns the record in cell. T must be pointer-free, fit in CellSize bytes
// and start with a Tag. Get panics if the cell does not have the given tag,
// which catches a use after free.
func Get[T any](a *Arena, cell Cell, tag Tag) *T {
	a.workCount++
	address := unsafe.Add(a.base, uintptr(cell)*CellSize)
	if *(*Tag)(address) != tag {
		panic("arena: the cell has another tag") // without the values, so that callers of Get can be inlined too
	}
	return (*T)(address)
}
