package requester

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A range lock is a lock like any other, on a file of its own, with its range attached.

func checkRangeRequest(request *wire.Request, lockCount int) error {
	isModeValid := slices.Contains(request.Modes[:], resource.PR) || slices.Contains(request.Modes[:], resource.EX)
	switch {
	case lockCount != 1 || !isModeValid:
		return errors.New("a range lock must name one kind, in PR or EX")
	case request.Flags&wire.FlagValue != 0:
		return errors.New("a range lock has no value block")
	case request.Range.Start > request.Range.Last:
		return fmt.Errorf("the range starts at byte %d, after its last byte %d",
			request.Range.Start, request.Range.Last)
	}
	return nil
}

func (l *lockRequest) setRange(requested resource.Range) {
	requested.Session = uint16(l.owner.Session)
	l.byteRange = &requested
	l.file.Index |= resource.RangeIndexBit
	l.requestFlags &^= requestAllowsDelegation
}

func (l *lockRecord) hasRange() bool { return l.getFileIndex()&resource.RangeIndexBit != 0 }

// storeRange attaches a range, unless it is nil, to a new lock.
func (r *recordTable) storeRange(cell arena.Cell, stored *resource.Range) {
	if stored != nil {
		r.ranges.Store(cell, stored)
		r.Memory.RequesterCells += rangeCells
	}
}

// loadRange returns the range of a lock, or nil.
func (r *recordTable) loadRange(cell arena.Cell, lock *lockRecord) *resource.Range {
	if !lock.hasRange() {
		return nil
	}
	return new(r.ranges.Load(cell))
}

func (r *recordTable) deleteRange(cell arena.Cell, lock *lockRecord) {
	if lock.hasRange() {
		r.ranges.Delete(cell)
		r.Memory.RequesterCells -= rangeCells
	}
}
