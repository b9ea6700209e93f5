package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
)

// blockerSearch finds the holders that keep origin from being granted, directly or through earlier waiters.
// A canceled search has the zero value.
type blockerSearch struct {
	origin claim
	// index is the cell of the resource's rangeIndexRecord.
	index   arena.Cell
	reached nodeMarks
	// The request of search is the waiter whose conflicts the two scans visit. Those in unvisited follow, latest first.
	search           passSearch
	holders, waiters scan
	unvisited        container.Heap[arena.Cell]
	// blockedOn is the member for whose credit the search waits, or zero.
	blockedOn view.MemberID
}

// RangeCursor is the position of VisitRangeBlockers. Its zero value is the start.
type RangeCursor struct{ search *blockerSearch }

// HasRange reports whether a lock is a range lock.
func (t *Table) HasRange(cell arena.Cell) bool { return t.getFile(t.GetLock(cell).file).hasRanges() }

// VisitRangeBlockers is FindBlockers for a range lock, in bounded steps. visit returns zero, or a member whose credit
// it needs before it can accept the lock. Unless the call is done, the caller repeats it once the returned member, if
// any, has credit, or calls CloseRangeCursor. It ends early if the waiters before the lock change between two calls.
//
// A resource has one paused search at a time, which bounds their memory. Other cursors wait for it.
func (t *Table) VisitRangeBlockers(
	cursor *RangeCursor, cell arena.Cell, ticket uint64, visit func(*Lock) view.MemberID,
) (blockedOn view.MemberID, isDone bool) {
	x, waiter, s := t.getRangeIndex(t.GetLock(cell)), t.findClaim(cell), cursor.search
	switch searches := t.pausedSearches[x.cell]; {
	case waiter.getClass() != waiterClass || waiter.ticket != ticket || s != nil && s.origin != waiter:
		t.CloseRangeCursor(cursor)
		return 0, true
	case s != nil:
	case searches != nil && searches.blockers != nil:
		return searches.blockers.blockedOn, false
	default:
		s = &blockerSearch{origin: waiter, index: x.cell, search: passSearch{request: waiter}, unvisited: newWorklist()}
	}
	for !x.withWorkLimit(t.searchWork).advanceBlockerSearch(s, visit) {
		if s.blockedOn != 0 || !t.cells.HasWorkBudget() {
			cursor.search = s
			x.updateSearches(func(searches *pausedSearches) { searches.blockers = s })
			return s.blockedOn, false
		}
	}
	t.CloseRangeCursor(cursor)
	return 0, true
}

// CloseRangeCursor ends the search of cursor, if it has one.
func (t *Table) CloseRangeCursor(cursor *RangeCursor) {
	if s := cursor.search; s != nil && s.index != 0 {
		rangeIndex{Table: t, cell: s.index}.updateSearches(func(searches *pausedSearches) { searches.blockers = nil })
	}
	cursor.search = nil
}

// advanceBlockerSearch continues a search up to the work limit, and reports whether it is done.
func (x rangeIndex) advanceBlockerSearch(s *blockerSearch, visit func(*Lock) view.MemberID) bool {
	s.blockedOn = 0
	for x.visitBlockingHolders(s, visit) && x.markAwaitedWaiters(s) {
		if s.unvisited.Len() == 0 {
			return true
		}
		s.search = passSearch{request: x.loadClaim(s.unvisited.Pop())}
		s.holders, s.waiters = scan{}, scan{}
		if !x.isBelowWorkLimit() {
			break
		}
	}
	return false
}

func (x rangeIndex) visitBlockingHolders(s *blockerSearch, visit func(*Lock) view.MemberID) (isAtEnd bool) {
	skips := func(cell arena.Cell, _ *treeNode) bool { return x.hasReachedAll(s.reached, cell, 0, lastTicket) }
	return x.scanConflicts(&s.holders, holderClass, s.search.request, skips, func(holder claim) bool {
		if s.reached.contains(holder.node) {
			return true
		}
		if s.blockedOn = visit(x.GetLock(holder.lock)); s.blockedOn != 0 {
			s.holders.repeat()
			return false
		}
		s.reached.add(holder.node)
		return true
	})
}

// markAwaitedWaiters adds the waiters behind which the search's present waiter waits. It leaves out those that can
// lead to no further lock, so that a queue for one range costs no more than a single waiter.
func (x rangeIndex) markAwaitedWaiters(s *blockerSearch) (isAtEnd bool) {
	later := s.search.request
	isOnlyWaiter := !x.hasOtherWaiter(later)
	skips := func(cell arena.Cell, _ *treeNode) bool { return x.hasReachedAll(s.reached, cell, 0, later.ticket) }
	return x.scanConflicts(&s.waiters, waiterClass, later, skips, func(earlier claim) bool {
		switch {
		case isOnlyWaiter && later.covers(earlier): // whatever earlier waits for conflicts with later too
			s.waiters.skipEqualRanges()
			if earlier.ticket < later.ticket && s.search.isDone && s.search.waitsBehind(earlier) {
				s.reached.add(earlier.node)
			}
		case earlier.ticket >= later.ticket || s.reached.contains(earlier.node):
		case !x.advancePassSearch(&s.search):
			s.waiters.repeat()
			return false
		case s.search.waitsBehind(earlier):
			s.reached.add(earlier.node)
			s.unvisited.Push(lastTicket-earlier.ticket, earlier.record)
			if _, passesNone := x.findBlockingHolder(new(scan), earlier.owner); passesNone && !x.hasOtherWaiter(earlier) {
				s.waiters.skipEqualRanges() // earlier waits for all that they wait for
			}
		}
		return true
	})
}
