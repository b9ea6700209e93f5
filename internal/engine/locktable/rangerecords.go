package locktable

import (
	"cmp"
	"math"
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const (
	// A paused search keeps a mark on the Go heap for each lock that it has reached, and a worklist item for each
	// waiter. A holder can be in one search at a time, and a waiter in four. These cells reserve that memory.
	lockMarkCells   = 1
	waiterMarkCells = 4
	// rangeCells is what a range adds to a lock: a rangeRecord, an extent and two tree nodes.
	rangeCells = 4 + lockMarkCells
	// rangeWaitCells is what it adds to a waiter: a rangeWaitRecord, a ticketSummary and a third tree node.
	rangeWaitCells = 3 + waiterMarkCells
	// rangeIndexCells is what a resource with range locks takes.
	rangeIndexCells = 3
	// RangeLockCells is what a new lock with a range, which has no value block, may take beyond LockCells.
	RangeLockCells = rangeCells + rangeWaitCells - ValueCells

	// lastTicket is the position of a request that is behind every waiter.
	lastTicket = math.MaxUint64
)

// rangeRecord is attached to a range lock.
type rangeRecord struct {
	arena.AttachmentHeader
	// dependents is the sentinel of the list of waiters that are examined again when this lock changes.
	dependents arena.Links
	extent     arena.Cell
	wait       arena.Cell // zero unless the lock waits
}

// extent holds what decides whether two range locks conflict.
type extent struct {
	_ arena.Tag
	// mode is the held or the requested mode. A lock with NL is in no tree.
	mode        resource.Mode
	member      view.MemberID
	start, last arena.Uint64
	owner       uint32
	session     uint16
}

// rangeWaitRecord belongs to a range lock that waits.
type rangeWaitRecord struct {
	_ arena.Tag
	// isPending is set while pendingNode is in the resource's pending tree.
	isPending bool
	// isBehindHolder is set if the waiter depends on a holder, directly or through waiters for the same range.
	isBehindHolder bool
	// prefersLatest is set if the next examination looks for the latest of the earlier waiters; see findConflict.
	prefersLatest bool
	record        arena.Cell
	pendingNode   arena.Cell
	// links is zero unless the waiter is on a list of dependents or on the resource's woken list.
	links  arena.Links
	ticket arena.Uint64
}

// rangeIndexRecord is attached to a file, by kind, while the resource has a range lock.
type rangeIndexRecord struct {
	arena.AttachmentHeader
	// woken is the sentinel of the list of waiters that have yet to be moved to the pending tree.
	woken                  arena.Links
	rangeRoots, ownerRoots arena.Cell
}

// A resource has one tree in each order for each of these classes and each of the modes PR and EX.
type lockClass uint8

const (
	holderClass lockClass = iota
	waiterClass
)

var rangeModes = [2]resource.Mode{resource.EX, resource.PR}

type rangeRoots struct {
	_ arena.Tag
	// isFullPass is set if all waiters were made pending during the running pass.
	isFullPass bool
	byRange    [2][len(rangeModes)]arena.Cell
	// passTicket is the ticket from which the pass over the pending waiters continues.
	passTicket arena.Uint64
}

type ownerRoots struct {
	_ arena.Tag
	// byOwner omits the locks whose owner is zero.
	byOwner [2][len(rangeModes)]arena.Cell
	// pending holds the waiters to examine, by ticket.
	pending arena.Cell
}

const (
	dependentList = arena.List(unsafe.Offsetof(rangeWaitRecord{}.links))

	// These constants overflow, and compilation fails, if a sentinel has another offset or a record exceeds a cell.
	_ = -(uintptr(dependentList) ^ unsafe.Offsetof(rangeRecord{}.dependents))
	_ = -(uintptr(dependentList) ^ unsafe.Offsetof(rangeIndexRecord{}.woken))
	_ = arena.CellSize - max(unsafe.Sizeof(rangeRecord{}), unsafe.Sizeof(extent{}), unsafe.Sizeof(rangeWaitRecord{}),
		unsafe.Sizeof(rangeIndexRecord{}), unsafe.Sizeof(rangeRoots{}), unsafe.Sizeof(ownerRoots{}),
		unsafe.Sizeof(treeNode{}), unsafe.Sizeof(ticketSummary{}))
)

func (t *Table) getRangeRecord(cell arena.Cell) *rangeRecord {
	return arena.Get[rangeRecord](t.cells, cell, tagRange)
}

func (t *Table) getExtent(cell arena.Cell) *extent {
	return arena.Get[extent](t.cells, cell, tagExtent)
}

func (t *Table) getRangeWait(cell arena.Cell) *rangeWaitRecord {
	return arena.Get[rangeWaitRecord](t.cells, cell, tagRangeWait)
}

// ownerKey identifies the owner of a range in the cluster. The locks with the key zero have no owner.
type ownerKey uint64

func newOwnerKey(member view.MemberID, session uint16, owner uint32) ownerKey {
	if owner == 0 {
		return 0
	}
	return ownerKey(member)<<48 | ownerKey(session)<<32 | ownerKey(owner)
}

func (k ownerKey) isSameOwner(other ownerKey) bool { return k == other && k != 0 }

func (e *extent) getOwner() ownerKey { return newOwnerKey(e.member, e.session, e.owner) }

// claim is a copy of a range lock that is held or requested.
type claim struct {
	start, last uint64
	owner       ownerKey
	// ticket is zero for a holder, and lastTicket for a new request.
	ticket uint64
	// lock and record are zero for a new request. node is the tree node through which the lock was found.
	lock, record, node arena.Cell
	mode               resource.Mode
}

func (t *Table) loadClaim(cell arena.Cell) claim {
	record := t.getRangeRecord(cell)
	stored := t.getExtent(record.extent)
	loaded := claim{
		start: stored.start.Load(), last: stored.last.Load(), owner: stored.getOwner(),
		lock: record.Parent, record: cell, mode: stored.mode,
	}
	if record.wait != 0 {
		loaded.ticket = t.getRangeWait(record.wait).ticket.Load()
	}
	return loaded
}

func (r *Request) getClaim() claim {
	return claim{
		start: r.Range.Start, last: r.Range.Last, owner: newOwnerKey(r.Owner, r.Range.Session, r.Range.Owner),
		ticket: lastTicket, mode: r.Mode,
	}
}

func (c claim) exists() bool { return c.lock != 0 }

func (c claim) getClass() lockClass {
	if c.ticket == 0 {
		return holderClass
	}
	return waiterClass
}

func (c claim) conflictsWith(other claim) bool {
	return c.start <= other.last && other.start <= c.last &&
		c.mode.ConflictsWith(other.mode) && !c.owner.isSameOwner(other.owner)
}

func (c claim) covers(other claim) bool {
	return c.start <= other.start && other.last <= c.last && c.mode.Covers(other.mode)
}

// treeOrder is the sort key of a tree.
type treeOrder uint8

const (
	// byRange sorts by ascending start, descending last byte and descending ticket.
	byRange treeOrder = iota
	// byOwner sorts by owner, and then as byRange.
	byOwner
	byTicket
)

func (o treeOrder) compare(first, second *claim) int {
	switch {
	case o == byTicket && first.ticket != second.ticket:
		return cmp.Compare(first.ticket, second.ticket)
	case o == byTicket:
	case o == byOwner && first.owner != second.owner:
		return cmp.Compare(first.owner, second.owner)
	case first.start != second.start:
		return cmp.Compare(first.start, second.start)
	case first.last != second.last:
		return cmp.Compare(second.last, first.last)
	case first.ticket != second.ticket:
		return cmp.Compare(second.ticket, first.ticket)
	}
	return cmp.Compare(first.lock, second.lock)
}
