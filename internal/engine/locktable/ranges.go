package locktable

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// A range lock is a lock on a file with resource.RangeIndexBit. It has the records, the ticket and the transfers of
// any other, and only the decisions differ; see rangeset.go. Each compares all locks of the resource.

const (
	// MaxRangeCount bounds the range locks of a resource.
	MaxRangeCount = 4096
	// MaxRangeWaiterCount bounds the range locks of a resource that wait.
	MaxRangeWaiterCount = 1024
	// comparisonsPerWork comparisons of ranges cost as much as a record access.
	comparisonsPerWork = 8
)

func (f *fileRecord) hasRanges() bool { return f.flags&(resource.RangeIndexBit>>8<<indexShift) != 0 }

func (t *Table) loadClaim(cell arena.Cell, mode resource.Mode) claim {
	return claim{t.ranges.Load(cell), t.GetLock(cell).Owner, mode, cell}
}

func (r *Request) getClaim() *claim { return &claim{Range: *r.Range, member: r.Owner, mode: r.Mode} }

// loadRanges returns the locks of a resource. The next call overwrites them.
func (t *Table) loadRanges(fileCell arena.Cell, kind resource.Kind) *rangeSet {
	t.chargeComparisons()
	set, file := &t.rangeSet, t.getFile(fileCell)
	set.holders, set.waiters = set.holders[:0], set.waiters[:0]
	for cell := file.locks[kind]; cell != 0 && t.GetLock(cell).Mode != resource.NL; cell = t.GetNextLock(cell) {
		set.holders = append(set.holders, t.loadClaim(cell, t.GetLock(cell).Mode))
	}
	if file.has(hasQueue, kind) {
		q := t.getQueue(fileCell, kind)
		for cell := q.waiters; cell != 0; cell = t.getNextWaiter(q, cell) {
			waiter := t.getWaiter(cell)
			set.waiters = append(set.waiters, t.loadClaim(waiter.Parent, waiter.getMode()))
		}
	}
	return set
}

func (t *Table) chargeComparisons() {
	t.cells.AddWork(t.rangeSet.comparisonCount / comparisonsPerWork)
	t.rangeSet.comparisonCount = 0
}

// decideRange returns the outcome of a new request on a file that has locks, or Queued if it cannot be granted.
func (t *Table) decideRange(fileCell arena.Cell, request *Request) Outcome {
	defer t.chargeComparisons()
	set := t.loadRanges(fileCell, request.Kind)
	position := len(set.waiters)
	if request.IgnoresWaiters {
		position = 0
	}
	switch {
	case len(set.holders)+len(set.waiters) >= MaxRangeCount:
		return Refused
	case set.canGrant(request.getClaim(), position):
		return Granted
	case len(set.waiters) >= MaxRangeWaiterCount && !request.IsTry:
		return Refused
	}
	return Queued
}

// restartRangePass has every waiter for a range examined again. A running pass ends first, so that it ends at all.
func (q queue) restartRangePass() {
	switch {
	case !q.file.hasRanges():
	case q.waiterCursor == 0:
		q.waiterCursor, q.flags = q.waiters, q.flags&^queueRepeatsPass
	default:
		q.flags |= queueRepeatsPass
	}
}

// grantRanges grants each waiter from the cursor on, or notifies the holders that block it. It reports whether
// it finished.
func (t *Table) grantRanges(q queue) bool {
	for count := 0; q.waiterCursor != 0 || q.flags&queueRepeatsPass != 0; count++ {
		if q.waiterCursor == 0 {
			q.restartRangePass()
		} else if !t.checkBudget(q, count) || !t.grantNextRange(q) {
			return false
		}
	}
	return true
}

func (t *Table) grantNextRange(q queue) bool {
	set, first := t.loadRanges(q.Parent, q.kind), t.getWaiter(q.waiterCursor).Parent
	position := slices.IndexFunc(set.waiters, func(waiter claim) bool { return waiter.lock == first })
	for count := 0; q.waiterCursor != 0; count, position = count+1, position+1 {
		switch waiter := &set.waiters[position]; {
		case !t.checkBudget(q, count):
			return false
		case set.canGrant(waiter, position):
			if !t.grantWaiter(q, q.waiterCursor) {
				return false
			}
			q.restartRangePass() // its owner may now block, and so pass, other waiters
			return true
		case !t.notifyRangeHolders(q, set, waiter):
			return false
		}
		t.chargeComparisons()
		q.waiterCursor = t.getNextWaiter(q, q.waiterCursor)
	}
	return true
}

func (t *Table) notifyRangeHolders(q queue, set *rangeSet, waiter *claim) bool {
	set.comparisonCount += len(set.holders)
	for index := range set.holders {
		holder := &set.holders[index]
		if waiter.conflictsWith(holder) && !t.notifyOnce(q, t.GetLock(holder.lock), waiter.mode) {
			return false
		}
	}
	return true
}

// findRangeBlockers is FindBlockers for a range lock.
func (t *Table) findRangeBlockers(q queue, cell arena.Cell) Blockers {
	set := t.loadRanges(q.Parent, q.kind)
	awaited := set.listAwaited(slices.IndexFunc(set.waiters, func(waiter claim) bool { return waiter.lock == cell }))
	t.chargeComparisons()
	return Blockers{q.file.locks[q.kind], resource.CR, func(other arena.Cell) bool {
		defer t.chargeComparisons()
		return set.conflictsWithAny(new(t.loadClaim(other, t.GetLock(other).Mode)), awaited)
	}}
}

// ListConflictingRanges returns the holders, and then the waiters, with which a request for a range would conflict.
func (t *Table) ListConflictingRanges(request *Request) (cells []arena.Cell) {
	fileCell := t.findFile(request.Group, request.File)
	if fileCell == 0 {
		return nil
	}
	set, requested := t.loadRanges(fileCell, request.Kind), request.getClaim()
	for _, claims := range [...][]claim{set.holders, set.waiters} {
		for index := range claims {
			if requested.conflictsWith(&claims[index]) {
				cells = append(cells, claims[index].lock)
			}
		}
	}
	return cells
}
