package locktable

import (
	"math"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// This file keeps the trees of a resource consistent with its range locks.

// defaultSearchWork is the number of record accesses after which a search among ranges pauses.
const defaultSearchWork = 4096

func (f *fileRecord) hasRanges() bool { return f.flags&(resource.RangeIndexBit>>8<<indexShift) != 0 }

// rangeIndex joins the records that index one resource's range locks. It is valid during one call of the Table.
type rangeIndex struct {
	*Table
	*rangeRoots
	*ownerRoots
	cell arena.Cell
	// workLimit is the arena's work count at which scans pause.
	workLimit int
}

// findRangeIndex returns the index of a resource, and whether it has one.
func (t *Table) findRangeIndex(fileCell arena.Cell, kind resource.Kind) (rangeIndex, bool) {
	x := rangeIndex{Table: t, cell: t.attachments.Find(fileCell, tagRangeIndex, uint8(kind))}
	if x.cell == 0 {
		return x, false
	}
	record := x.getRecord()
	x.rangeRoots = arena.Get[rangeRoots](t.cells, record.rangeRoots, tagRangeRoots)
	x.ownerRoots = arena.Get[ownerRoots](t.cells, record.ownerRoots, tagRangeRoots)
	return x.withWorkLimit(t.searchWork), true
}

// getRangeIndex returns the index that a range lock is in.
func (t *Table) getRangeIndex(lock *Lock) rangeIndex {
	x, _ := t.findRangeIndex(lock.file, lock.Kind)
	return x
}

func (x rangeIndex) getRecord() *rangeIndexRecord {
	return arena.Get[rangeIndexRecord](x.cells, x.cell, tagRangeIndex)
}

// getOwnQueue returns the queue of a resource that has waiters.
func (x rangeIndex) getOwnQueue() queue {
	record := x.getRecord()
	return x.getQueue(record.Parent, resource.Kind(record.Key))
}

func (x rangeIndex) withWorkLimit(accessCount int) rangeIndex {
	x.workLimit = x.cells.CountWork() + accessCount
	return x
}

func (x rangeIndex) withoutWorkLimit() rangeIndex {
	x.workLimit = math.MaxInt
	return x
}

func (x rangeIndex) isBelowWorkLimit() bool { return x.cells.CountWork() < x.workLimit }

// getTree returns the tree in order to which a lock belongs.
func (x rangeIndex) getTree(order treeOrder, member *claim) tree {
	class, modeIndex := member.getClass(), slices.Index(rangeModes[:], member.mode)
	roots := [...]*arena.Cell{
		byRange: &x.byRange[class][modeIndex], byOwner: &x.byOwner[class][modeIndex], byTicket: &x.pending,
	}
	return tree{x.Table, x.pausedSearches[x.cell], roots[order], order}
}

func (t *Table) findClaim(lockCell arena.Cell) claim {
	return t.loadClaim(t.attachments.Find(lockCell, tagRange, 0))
}

func (t *Table) loadRange(lockCell arena.Cell) *resource.Range {
	stored := t.getExtent(t.getRangeRecord(t.attachments.Find(lockCell, tagRange, 0)).extent)
	return &resource.Range{
		Start: stored.start.Load(), Last: stored.last.Load(), Owner: stored.owner, Session: stored.session,
	}
}

// createRange attaches a range to a new lock.
func (t *Table) createRange(lockCell arena.Cell, lock *Lock, bytes *resource.Range) {
	if t.attachments.Find(lock.file, tagRangeIndex, uint8(lock.Kind)) == 0 {
		cell := t.attachments.Attach(lock.file, tagRangeIndex, uint8(lock.Kind))
		index := arena.Get[rangeIndexRecord](t.cells, cell, tagRangeIndex)
		index.woken = arena.Links{Next: cell, Previous: cell}
		index.rangeRoots, index.ownerRoots = t.cells.Allocate(tagRangeRoots), t.cells.Allocate(tagRangeRoots)
	}
	cell := t.attachments.Attach(lockCell, tagRange, 0)
	record := t.getRangeRecord(cell)
	record.dependents, record.extent = arena.Links{Next: cell, Previous: cell}, t.cells.Allocate(tagExtent)
	stored := t.getExtent(record.extent)
	stored.mode, stored.member, stored.session, stored.owner = resource.NL, lock.Owner, bytes.Session, bytes.Owner
	stored.start.Store(bytes.Start)
	stored.last.Store(bytes.Last)
	t.cells.ReserveHeap(lockMarkCells)
	t.getRangeIndex(lock).addLock(cell, lock)
}

// deleteRange frees the range of a lock that has left its file's lists, and the index with the last one.
func (t *Table) deleteRange(lockCell arena.Cell, lock *Lock) {
	x, cell := t.getRangeIndex(lock), t.attachments.Find(lockCell, tagRange, 0)
	x.removeLock(cell)
	t.cells.ReserveHeap(-lockMarkCells)
	t.cells.Free(t.getRangeRecord(cell).extent)
	t.attachments.Detach(cell)
	if t.getFile(lock.file).locks[lock.Kind] == 0 {
		t.cells.Free(x.getRecord().rangeRoots)
		t.cells.Free(x.getRecord().ownerRoots)
		t.attachments.Detach(x.cell)
	}
}

// reindexRange must follow each change of a lock's mode, of whether it waits, and each reset of its notifiedModes.
func (t *Table) reindexRange(file *fileRecord, lockCell arena.Cell) {
	if file.hasRanges() {
		t.reindexLock(lockCell)
	}
}

func (t *Table) reindexLock(lockCell arena.Cell) {
	lock, cell := t.GetLock(lockCell), t.attachments.Find(lockCell, tagRange, 0)
	x := t.getRangeIndex(lock)
	x.removeLock(cell)
	x.addLock(cell, lock)
}

// addLock inserts the rangeRecord in cell into the trees for the present state of its lock.
func (x rangeIndex) addLock(cell arena.Cell, lock *Lock) {
	record, mode := x.getRangeRecord(cell), lock.Mode
	if mode == resource.NL && !lock.IsWaiting() {
		return
	}
	node := x.createNode(cell)
	if lock.IsWaiting() {
		waiter := x.findWaiter(record.Parent)
		mode, record.wait = waiter.getMode(), x.cells.Allocate(tagRangeWait)
		wait := x.getRangeWait(record.wait)
		wait.record, wait.ticket, wait.pendingNode = cell, waiter.ticket, x.createNode(cell)
		x.getNode(node).tickets = x.cells.Allocate(tagTicketSummary)
		x.cells.ReserveHeap(waiterMarkCells)
	}
	x.getExtent(record.extent).mode = mode
	added := x.loadClaim(cell)
	if !lock.IsWaiting() {
		x.wakeOwnWaiters(added)
	}
	x.getTree(byRange, &added).insert(node, &added)
	if added.owner != 0 {
		x.getTree(byOwner, &added).insert(x.createNode(cell), &added)
	}
	x.cancelSearches(added)
}

// removeLock takes the rangeRecord in cell out of its trees, and wakes the waiters that depend on it.
func (x rangeIndex) removeLock(cell arena.Cell) {
	record, removed := x.getRangeRecord(cell), x.loadClaim(cell)
	if removed.mode == resource.NL {
		return
	}
	x.cancelSearches(removed)
	x.wakeDependents(cell)
	node := x.getTree(byRange, &removed).remove(&removed)
	if removed.owner != 0 {
		x.cells.Free(x.getTree(byOwner, &removed).remove(&removed))
	}
	if record.wait != 0 {
		x.cells.Free(x.detachWaiter(removed).pendingNode)
		x.cells.Free(x.getNode(node).tickets)
		x.cells.Free(record.wait)
		x.cells.ReserveHeap(-waiterMarkCells)
	}
	x.pausedSearches[x.cell].forgetNode(node)
	x.cells.Free(node)
	record.wait, x.getExtent(record.extent).mode = 0, resource.NL
}
