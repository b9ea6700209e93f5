package locktable

import (
	"math"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// rangeTable is a Table with the range locks of one file.
type rangeTable struct {
	comparison
	t *testing.T
}

func newRangeTable(t *testing.T) *rangeTable {
	t.Helper()
	r := &rangeTable{comparison{group: 1, ticketed: map[uint32]bool{}, credit: math.MaxInt}, t}
	var err error
	r.cells, err = arena.New(10*MaxRangeCount, 10*MaxRangeCount)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.cells.Close)
	r.cells.SetWorkBudget(math.MaxInt32)
	r.table, err = New(r.cells, r)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.table.Close)
	return r
}

// expectOutcome asks for one byte in EX. A request that fails must allocate nothing.
func (r *rangeTable) expectOutcome(expected Outcome, kind resource.Kind, offset uint64, isTry bool) arena.Cell {
	r.t.Helper()
	r.lastID++
	previousLength := r.cells.Len()
	cell, actual := r.table.Acquire(&Request{
		Address: Address{Group: r.group, File: resource.File{Index: resource.RangeIndexBit}, Kind: kind},
		Holder:  Holder{Owner: 1, ID: r.lastID, Range: &resource.Range{Start: offset, Last: offset}},
		Mode:    resource.EX, IsTry: isTry, MayCreate: true,
	})
	if actual != expected || cell == 0 && r.cells.Len() != previousLength {
		r.t.Fatalf("request %d has outcome %d and took %d cells, expected outcome %d",
			r.lastID, actual, r.cells.Len()-previousLength, expected)
	}
	return cell
}

func TestRangeCountIsLimitedForEachResource(t *testing.T) {
	r := newRangeTable(t)
	for offset := range uint64(MaxRangeCount - 1) {
		r.expectOutcome(Granted, resource.Write, offset, false)
	}
	waiter := r.expectOutcome(Queued, resource.Write, 0, false)
	r.expectOutcome(Refused, resource.Write, MaxRangeCount, false)
	r.expectOutcome(Refused, resource.Write, 0, false)
	r.expectOutcome(Granted, resource.Open, 0, false)
	r.table.Release(waiter)
	r.expectOutcome(Granted, resource.Write, MaxRangeCount, false)
	r.lastID-- // A repeated request keeps its lock.
	r.expectOutcome(Granted, resource.Write, MaxRangeCount, false)
}

func TestRangeWaiterLimitRefusesOnlyWaiters(t *testing.T) {
	r := newRangeTable(t)
	holder := r.expectOutcome(Granted, resource.Write, 0, false)
	for range MaxRangeWaiterCount {
		r.expectOutcome(Queued, resource.Write, 0, false)
	}
	r.expectOutcome(Refused, resource.Write, 0, false)
	r.expectOutcome(WouldBlock, resource.Write, 0, true)
	r.expectOutcome(Granted, resource.Write, 1, false)
	r.table.Release(holder)
	r.expectOutcome(Queued, resource.Write, 0, false)
	r.expectOutcome(Refused, resource.Write, 0, false)
}
