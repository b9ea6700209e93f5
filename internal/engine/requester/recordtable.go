package requester

import (
	"errors"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// recordTable holds the requester's records, and finds, loads and visits them. It sends nothing, and
// calls no other part of the requester. records.go has the layout of the records.
type recordTable struct {
	*node.Node
	requests    *arena.Index
	attachments arena.Attachments
	ranges      rangeStore
	sessions    sessionTable
	// inGroup and inSession are the two orders in which locks are visited.
	inGroup, inSession traversal

	// These hold the results of getFile and loadValueCopy.
	leafBuffer []byte
	values     [resource.KindCount]resource.Value
}

// open prepares a zero table, which must not be copied afterwards.
func (r *recordTable) open(host *node.Node) error {
	const initialBuckets, cellsPerBucket = 64, 16
	r.Node = host
	r.sessions.byID = []*session{internalSession: {}}
	r.sessions.closing = container.NewQueue[SessionID](host.Memory.HeapBytes)
	r.inGroup.getNext, r.inSession.getNext = r.getNextInGroup, r.getNextInSession
	var errs [2]error
	r.requests, errs[0] = arena.NewIndex(host.Cells, initialBuckets, cellsPerBucket, r.hashRequestRecord)
	r.attachments, errs[1] = arena.NewAttachments(host.Cells, cellsPerBucket)
	if err := errors.Join(errs[:]...); err != nil {
		r.Close()
		return err
	}
	r.ranges = rangeStore{Cells: host.Cells, Attachments: r.attachments, Tag: store.TagRange}
	return nil
}

// Close unmaps the indexes.
func (r *recordTable) Close() {
	r.requests.Close()
	r.attachments.Close()
}

func (r *recordTable) allocateCell(tag arena.Tag) arena.Cell {
	r.Memory.RequesterCells++
	return r.Cells.Allocate(tag)
}

func (r *recordTable) freeCell(cell arena.Cell) {
	r.Memory.RequesterCells--
	r.Cells.Free(cell)
}

// reserveCells reserves cellCount cells, or returns them if it is negative.
func (r *recordTable) reserveCells(cellCount int) {
	r.Memory.RequesterCells += cellCount
	r.Cells.Reserve(cellCount)
}

// reserveHeapCells is reserveCells for state on the Go heap.
func (r *recordTable) reserveHeapCells(cellCount int) {
	r.Memory.RequesterCells += cellCount
	r.Cells.ReserveHeap(cellCount)
}
