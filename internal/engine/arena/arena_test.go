package arena

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"
)

type testRecord struct {
	tag   Tag
	_     Cell // index link
	key   uint32
	links Links
}

const (
	tagTest = FirstUserTag + iota
	tagOther

	testList = List(unsafe.Offsetof(testRecord{}.links))
)

func newTestArena(t *testing.T, capacity int) *Arena {
	t.Helper()
	a, err := New(capacity, capacity)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(a.Close)
	return a
}

func expectPanic(t *testing.T, description string, run func()) {
	t.Helper()
	defer func() {
		if recover() == nil {
			t.Errorf("%s did not panic", description)
		}
	}()
	run()
}

func listCells(a *Arena) (cells []Cell) {
	for cursor := -1; cursor != 0; {
		a.SetWorkBudget(100)
		cursor = a.Scan(max(cursor, 0), tagTest, func(cell Cell) { cells = append(cells, cell) })
	}
	return cells
}

func TestMisusePanics(t *testing.T) {
	a := newTestArena(t, 2)
	first, second := a.Allocate(tagTest), a.Allocate(tagTest)
	expectPanic(t, "allocation beyond the capacity", func() { a.Allocate(tagTest) })
	expectPanic(t, "access with another tag", func() { Get[testRecord](a, second, tagOther) })
	a.Free(first)
	expectPanic(t, "use after free", func() { Get[testRecord](a, first, tagTest) })
	expectPanic(t, "second free", func() { a.Free(first) })
	for _, cell := range []Cell{0, first, 3, blockCells, 1<<32 - 1} {
		if a.HasTag(cell, tagTest) {
			t.Errorf("HasTag accepts cell %d", cell)
		}
	}
	if _, err := New(0, 0); err == nil {
		t.Error("New accepts a capacity of 0")
	}
}

func TestAllocateFreeTrimScan(t *testing.T) {
	const capacity = 3*blockCells + 100
	a, random := newTestArena(t, capacity), rand.New(rand.NewPCG(1, 1))
	var live []Cell
	for _, keptCount := range []int{capacity / 2, 3, 0, 1} {
		for a.Len() < capacity {
			cell := [...]func(Tag) Cell{a.Allocate, a.AllocateAdjacent}[random.IntN(2)](tagTest)
			record := Get[testRecord](a, cell, tagTest)
			if *record != (testRecord{tag: tagTest}) {
				t.Fatalf("new cell %d holds %+v", cell, *record)
			}
			record.key, live = uint32(cell), append(live, cell)
		}
		random.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
		for _, cell := range live[keptCount:] {
			a.Free(cell)
		}
		live = live[:keptCount]
		if hasMore := a.Trim(1); keptCount == 0 && !hasMore || a.Trim(8) {
			t.Errorf("Trim misreports its limit with %d cells", keptCount)
		}
		if slices.Sort(live); !slices.Equal(listCells(a), live) || a.Len() != keptCount {
			t.Fatalf("scan finds %d cells and Len is %d, expected %d", len(listCells(a)), a.Len(), keptCount)
		}
		for _, cell := range live {
			if key := Get[testRecord](a, cell, tagTest).key; key != uint32(cell) {
				t.Fatalf("cell %d holds key %d", cell, key)
			}
		}
	}
}

func TestAllocateAdjacentSkipsFewFreedCells(t *testing.T) {
	const capacity, skipLimit = 6400, 100
	for _, freedCount := range []int{skipLimit - 1, skipLimit} {
		a := newTestArena(t, capacity)
		for range 2 * freedCount {
			a.Allocate(tagTest)
		}
		for index := range freedCount {
			a.Free(Cell(1 + 2*index))
		}
		first, second := a.AllocateAdjacent(tagTest), a.AllocateAdjacent(tagTest)
		if isReused := int(first) <= 2*freedCount; isReused != (freedCount >= skipLimit) || !isReused && second != first+1 {
			t.Errorf("with %d freed cells, AllocateAdjacent returned cells %d and %d", freedCount, first, second)
		}
	}
}

func TestChainDiffersInEachByte(t *testing.T) {
	a := newTestArena(t, 100)
	for length := range 2*chainPayloadSize + 2 {
		data := make([]byte, length)
		chain := a.StoreChain(data)
		for index := range data {
			if data[index] = 1; a.IsChainEqual(chain, data) {
				t.Errorf("a chain of %d bytes equals data that differs at index %d", length, index)
			}
			data[index] = 0
		}
		a.FreeChain(chain, length)
	}
}

func TestChainsAndAttachments(t *testing.T) {
	a := newTestArena(t, 100)
	attachments, err := NewAttachments(a, 16)
	if err != nil {
		t.Fatal(err)
	}
	defer attachments.Close()
	var data []byte
	for length := 1; length < 100; length++ {
		data = append(data, byte(length))
		chain := a.StoreChain(data)
		if a.Len() != CountChainCells(length) || !a.IsChainEqual(chain, data) || a.IsChainEqual(chain, append(slices.Clone(data[:length-1]), 0)) {
			t.Fatalf("chain of %d bytes has %d cells or compares wrongly", length, a.Len())
		}
		a.FreeChain(chain, length)
		name := a.StoreName(tagTest, data)
		if a.Len() != CountNameCells(length) || !bytes.Equal(a.AppendName(nil, name, tagTest), data) {
			t.Fatalf("name of %d bytes has %d cells or other content", length, a.Len())
		}
		a.FreeName(name, tagTest)
		var stored, loaded Blob
		copy(stored[:], data)
		attachments.StoreBlob(7, tagTest, 1, &stored)
		if attachments.LoadBlob(&loaded, 7, tagTest, 1); a.Len() != BlobCells || loaded != stored {
			t.Fatalf("blob has %d cells and content %v, expected %v", a.Len(), loaded, stored)
		}
		if attachments.Find(8, tagTest, 1)|attachments.Find(7, tagOther, 1)|attachments.Find(7, tagTest, 0) != 0 {
			t.Fatal("Find ignores the parent, tag or key")
		}
		if attachments.DeleteBlob(7, tagTest, 1); a.Len() != 0 {
			t.Fatalf("%d cells remain", a.Len())
		}
	}
}

// A scan in bucket order must see every record although insertions split buckets under it.
func TestIndexScanDuringGrowth(t *testing.T) {
	const initialBuckets, maxBuckets = 8, 1000
	a := newTestArena(t, 10_000)
	hashRecord := func(cell Cell) uint32 { return HashPair(uint32(cell), 1) }
	index, err := NewIndex(a, initialBuckets, a.Cap()/maxBuckets, hashRecord)
	if err != nil {
		t.Fatal(err)
	}
	defer index.Close()
	insert := func() Cell {
		cell := a.Allocate(tagTest)
		index.Insert(hashRecord(cell), cell)
		return cell
	}
	unseen := map[Cell]bool{}
	for range 100 {
		unseen[insert()] = true
	}
	for bucket := 0; bucket < index.CountBuckets(); bucket++ { //nolint:intrange // The count grows during the loop.
		for cell := index.buckets[bucket]; cell != 0; cell = index.GetNext(cell) {
			if delete(unseen, cell); int(hashRecord(cell)%initialBuckets) != bucket%initialBuckets {
				t.Fatalf("hash %#x is in bucket %d", hashRecord(cell), bucket)
			}
		}
		insert()
		insert()
	}
	if len(unseen) != 0 || index.CountBuckets() != maxBuckets {
		t.Fatalf("scan missed %d records in %d buckets", len(unseen), index.CountBuckets())
	}
	for _, cell := range listCells(a) {
		index.Remove(hashRecord(cell), cell) // panics if the cell is not under its hash
	}
	expectPanic(t, "removal of an absent record", func() { index.Remove(hashRecord(1), 1) })
}

func TestListMatchesSlice(t *testing.T) {
	a, random := newTestArena(t, 1000), rand.New(rand.NewPCG(1, 1))
	var (
		head     Cell
		expected []Cell
	)
	for range 1000 {
		switch draw := random.IntN(4); {
		case draw == 0:
			expected = append(expected, a.Allocate(tagTest))
			testList.PushBack(a, &head, expected[len(expected)-1])
		case draw == 1:
			expected = slices.Insert(expected, 0, a.Allocate(tagTest))
			testList.PushFront(a, &head, expected[0])
		case len(expected) > 0:
			index := random.IntN(len(expected))
			testList.Remove(a, &head, expected[index])
			expected = slices.Delete(expected, index, index+1)
		}
		var actual []Cell
		for cell := head; cell != 0; cell = testList.GetNext(a, head, cell) {
			actual = append(actual, cell)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("list is %v, expected %v", actual, expected)
		}
	}
}
