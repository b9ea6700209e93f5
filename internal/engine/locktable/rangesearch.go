package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
)

// A request passes the waiters that its owner blocks, directly or behind other waiters, since waiting behind them
// would be a deadlock. Finding those can take as long as there are of them, so such searches pause and continue.

// nodeMarks holds what a search knows of the nodes of byRange trees.
type nodeMarks map[arena.Cell]nodeMark

type nodeMark uint8

const (
	isReached nodeMark = 1 << iota
	// isExhausted is set if the search needs nothing more from the subtree, so that n overlapping waiters do not cost n².
	isExhausted
)

func (m *nodeMarks) add(cell arena.Cell) {
	if *m == nil {
		*m = make(nodeMarks)
	}
	(*m)[cell] |= isReached
}

func (m *nodeMarks) contains(cell arena.Cell) bool { return (*m)[cell]&isReached != 0 }

// markWork is the cost of a lookup in nodeMarks, in record accesses.
const markWork = 4

// hasReachedAll reports whether marks has every lock of a subtree, or every waiter with a ticket between lower and
// upper. Those bounds may only narrow during a search. It learns the result from that of the node's children, so it
// may report false in the first few calls.
func (x rangeIndex) hasReachedAll(marks nodeMarks, cell arena.Cell, lower, upper uint64) bool {
	isKnown := func(cell arena.Cell) bool {
		x.cells.AddWork(min(len(marks), markWork))
		return cell == 0 || marks[cell]&isExhausted != 0 ||
			x.getNode(cell).tickets != 0 && !x.mayHaveTicketBetween(x.getNode(cell), lower, upper)
	}
	if isDone := isKnown(cell); isDone || len(marks) == 0 {
		return isDone
	}
	node := x.getNode(cell)
	if !marks.contains(cell) {
		if ticket := x.loadClaim(node.record).ticket; node.tickets == 0 || lower < ticket && ticket < upper {
			return false
		}
	}
	if !isKnown(node.left) || !isKnown(node.right) {
		return false
	}
	marks[cell] |= isExhausted
	return true
}

// newWorklist returns a heap of rangeRecords. Its memory is reserved with the marks.
func newWorklist() container.Heap[arena.Cell] {
	return container.NewHeap[arena.Cell](new(int))
}

// passSearch finds the earlier waiters that request passes.
type passSearch struct {
	request claim
	passed  nodeMarks
	// blocker is the lock whose conflicts the scan waiters is marking. The owner's ranges from the position holders on
	// follow it, and then unvisited, in queue order.
	blocker                   claim
	unvisited                 container.Heap[arena.Cell]
	waiters, holders          scan
	hasVisitedHolders, isDone bool
}

// findBlockingHolder returns the next holder of owner that conflicts with a waiter, or whether there is no more.
func (x rangeIndex) findBlockingHolder(position *scan, owner ownerKey) (found claim, isAtEnd bool) {
	isAtEnd = x.scanOwner(position, holderClass, owner, x.conflictsWithWaiter, func(holder claim) bool {
		found = holder
		return false
	})
	return found, isAtEnd
}

// advancePassSearch continues a search up to the work limit, and reports whether it is done.
func (x rangeIndex) advancePassSearch(s *passSearch) bool {
	for canContinue := true; canContinue && !s.isDone; canContinue = x.isBelowWorkLimit() {
		switch {
		case s.blocker.exists():
			if x.markBlockedWaiters(s) {
				s.blocker, s.waiters = claim{}, scan{}
			}
		case !s.hasVisitedHolders:
			s.blocker, s.hasVisitedHolders = x.findBlockingHolder(&s.holders, s.request.owner)
		case s.unvisited.Len() > 0:
			s.blocker = x.loadClaim(s.unvisited.Pop())
		default:
			s.isDone = true
		}
	}
	return s.isDone
}

func (x rangeIndex) markBlockedWaiters(s *passSearch) (isAtEnd bool) {
	skips := func(cell arena.Cell, _ *treeNode) bool {
		return x.hasReachedAll(s.passed, cell, s.blocker.ticket, s.request.ticket)
	}
	return x.scanConflicts(&s.waiters, waiterClass, s.blocker, skips, func(waiter claim) bool {
		if waiter.ticket > s.blocker.ticket && waiter.ticket < s.request.ticket && !s.passed.contains(waiter.node) {
			if s.passed == nil {
				s.unvisited = newWorklist()
			}
			s.passed.add(waiter.node)
			s.unvisited.Push(waiter.ticket, waiter.record)
		}
		return true
	})
}

// waitsBehind reports whether the request of a finished search must wait for an earlier waiter that it conflicts with.
func (s *passSearch) waitsBehind(waiter claim) bool { return !s.passed.contains(waiter.node) }

// decision is the state of deciding whether a request can be granted.
type decision struct {
	search passSearch
	// holders is the position of the blocking notifications, and waiters that of findAwaitedWaiter.
	holders, waiters scan
}

// findAwaitedWaiter returns an earlier waiter that the request must wait for, if there is one. It reports false if it
// has paused at the work limit.
func (x rangeIndex) findAwaitedWaiter(d *decision, prefersLatest bool) (awaited claim, isDecided bool) {
	request, isCovered := d.search.request, false
	visit := func(waiter claim) bool {
		switch {
		case waiter.ticket >= request.ticket:
			return true
		case !d.search.isDone && x.isCoveredByOwner(request):
			isCovered = true // that range blocks every waiter with which the request conflicts
		case !x.advancePassSearch(&d.search):
		case d.search.waitsBehind(waiter):
			awaited = waiter
		default:
			return true
		}
		return false
	}
	preferred := x.withWorkLimit(x.searchWork/4).findConflict(waiterClass, request, prefersLatest)
	isAtEnd := (!preferred.exists() || visit(preferred)) && x.scanConflicts(&d.waiters, waiterClass, request,
		func(_ arena.Cell, node *treeNode) bool { return !x.mayHaveTicketBetween(node, 0, request.ticket) },
		func(waiter claim) bool {
			canContinue := visit(waiter)
			if !canContinue {
				d.waiters.repeat()
			}
			return canContinue
		})
	return awaited, isAtEnd || isCovered || awaited.exists()
}

// decisionKind tells the two decisions apart that can be paused on one resource.
type decisionKind uint8

const (
	waiterDecision decisionKind = iota
	tryDecision
)

// pausedSearches holds the searches of one resource that continue in a later call. Each may be nil.
type pausedSearches struct {
	decisions [2]*decision
	blockers  *blockerSearch
}

// updateSearches calls update with the resource's paused searches.
func (x rangeIndex) updateSearches(update func(*pausedSearches)) {
	searches := x.pausedSearches[x.cell]
	if searches == nil {
		searches = new(pausedSearches)
		x.pausedSearches[x.cell] = searches
	}
	if update(searches); *searches == (pausedSearches{}) {
		delete(x.pausedSearches, x.cell)
	}
}

func (x rangeIndex) pauseDecision(kind decisionKind, paused decision) {
	x.updateSearches(func(searches *pausedSearches) { searches.decisions[kind] = &paused })
}

// resumeDecision removes and returns the paused decision for request, or returns a new one.
func (x rangeIndex) resumeDecision(kind decisionKind, request claim) decision {
	searches := x.pausedSearches[x.cell]
	if searches == nil || searches.decisions[kind] == nil || searches.decisions[kind].search.request != request {
		return decision{search: passSearch{request: request}}
	}
	resumed := *searches.decisions[kind]
	x.updateSearches(func(searches *pausedSearches) { searches.decisions[kind] = nil })
	return resumed
}

// cancelSearches drops the paused searches whose results may depend on a lock that is being added or removed.
func (x rangeIndex) cancelSearches(changed claim) {
	isHolder := changed.getClass() == holderClass
	if x.pausedSearches[x.cell] == nil || isHolder && !x.conflictsWithWaiter(changed) {
		return
	}
	affects := func(request claim) bool {
		if isHolder {
			return changed.owner.isSameOwner(request.owner)
		}
		return changed.ticket <= request.ticket
	}
	x.updateSearches(func(searches *pausedSearches) {
		for kind, paused := range searches.decisions {
			if paused == nil || !affects(paused.search.request) {
				continue
			}
			searches.decisions[kind] = nil
			if decisionKind(kind) == waiterDecision { // one owner's changes must not delay the other waiters
				x.passTicket.Store(paused.search.request.ticket + 1)
			}
		}
		if paused := searches.blockers; paused != nil && (affects(paused.origin) || isHolder && x.hasOtherWaiter(changed)) {
			searches.blockers, *paused = nil, blockerSearch{}
		}
	})
}

// listMarks returns the marks of the paused searches. The receiver may be nil.
func (p *pausedSearches) listMarks() (marks [4]nodeMarks) {
	if p == nil {
		return marks
	}
	for kind, paused := range p.decisions {
		if paused != nil {
			marks[kind] = paused.search.passed
		}
	}
	if p.blockers != nil {
		marks[2], marks[3] = p.blockers.reached, p.blockers.search.passed
	}
	return marks
}

// reopenSubtree records that the subtree of a node has gained locks.
func (p *pausedSearches) reopenSubtree(cell arena.Cell) {
	for _, marks := range p.listMarks() {
		if marks[cell]&isExhausted != 0 {
			marks[cell] &^= isExhausted
		}
	}
}

// forgetNode removes the marks of a node whose cell is being freed.
func (p *pausedSearches) forgetNode(cell arena.Cell) {
	for _, marks := range p.listMarks() {
		delete(marks, cell)
	}
}
