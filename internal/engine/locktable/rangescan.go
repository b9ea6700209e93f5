package locktable

import (
	"math"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
)

// This file holds the queries on the trees of one resource.

// scan is the position of a traversal of one class's trees, one mode after the other. It is a sort key, so it
// stays valid while the trees change. The zero value is the start.
type scan struct {
	modeIndex  int
	hasStarted bool
	after      claim
}

// repeat moves the position back, so that the lock that is being visited is visited again.
func (s *scan) repeat() { s.after.lock-- }

// skipEqualRanges moves the position past the earlier waiters for the range and mode that is being visited.
func (s *scan) skipEqualRanges() { s.after.ticket = 0 }

// traversal describes an in-order traversal.
type traversal struct {
	order treeOrder
	// skips reports whether a subtree, whose locks all sort after lower, is left out.
	skips func(cell arena.Cell, node *treeNode, lower claim) bool
	// visit reports whether the traversal continues.
	visit func(claim) bool
}

// traverse visits the locks of a subtree after position, and reports whether it reached the end. It stops when visit
// does, or at the work limit, but not before it has advanced the position.
func (x rangeIndex) traverse(cell arena.Cell, lower claim, position *scan, how *traversal) bool {
	for cell != 0 {
		node := x.getNode(cell)
		if how.skips != nil && how.skips(cell, node, lower) {
			break
		}
		current := x.loadNodeClaim(cell, node)
		if how.order.compare(&current, &position.after) > 0 && !x.traverse(node.left, lower, position, how) {
			return false
		}
		if how.order.compare(&current, &position.after) > 0 { // a visit may have moved the position
			position.after = current
			if !how.visit(current) || !x.isBelowWorkLimit() {
				return false
			}
		}
		cell, lower = node.right, current
	}
	return true
}

// scanConflicts visits the locks of class that conflict with query, except in the subtrees that skips, if not nil,
// selects. It reports whether it reached the end.
func (x rangeIndex) scanConflicts(
	position *scan, class lockClass, query claim, skips func(arena.Cell, *treeNode) bool, visit func(claim) bool,
) bool {
	how := traversal{
		order: byRange,
		skips: func(cell arena.Cell, node *treeNode, lower claim) bool {
			return lower.start > query.last || !query.mode.ConflictsWith(rangeModes[position.modeIndex]) ||
				skips != nil && skips(cell, node) || !x.reachesStart(node, &query)
		},
		visit: func(found claim) bool { return !query.conflictsWith(found) || visit(found) },
	}
	return x.scanTrees(position, &x.byRange[class], 0, &how)
}

// scanOwner visits the locks of class that belong to owner, and reports whether it reached the end. It may leave out
// locks that lie within bounds for which isRelevant, which gets them with their owner and mode, returns false.
func (x rangeIndex) scanOwner(
	position *scan, class lockClass, owner ownerKey, isRelevant func(bounds claim) bool, visit func(claim) bool,
) bool {
	how := traversal{
		order: byOwner,
		skips: func(_ arena.Cell, node *treeNode, lower claim) bool {
			if lower.owner != owner {
				return lower.owner > owner
			}
			lower.last = x.getExtent(node.farthest).last.Load()
			return !isRelevant(lower)
		},
		visit: func(found claim) bool { return found.owner != owner || !isRelevant(found) || visit(found) },
	}
	return owner == 0 || x.scanTrees(position, &x.byOwner[class], owner, &how)
}

func (x rangeIndex) scanTrees(position *scan, roots *[len(rangeModes)]arena.Cell, owner ownerKey, how *traversal) bool {
	for ; position.modeIndex < len(roots); position.modeIndex++ {
		if !position.hasStarted {
			position.hasStarted, position.after = true, claim{owner: owner, last: math.MaxUint64, ticket: lastTicket}
		}
		if !x.traverse(roots[position.modeIndex], claim{}, position, how) {
			return false
		}
		position.hasStarted = false
	}
	return true
}

// ownerHolds reports whether owner holds a range that matches. matches must be a test for overlapping or covering
// one range, so that the call takes logarithmic time.
func (x rangeIndex) ownerHolds(owner ownerKey, matches func(claim) bool) bool {
	return !x.withoutWorkLimit().scanOwner(new(scan), holderClass, owner, matches, func(claim) bool { return false })
}

// isCoveredByOwner reports whether the owner of a lock holds one range with all its bytes, in at least its mode.
func (x rangeIndex) isCoveredByOwner(lock claim) bool {
	return x.ownerHolds(lock.owner, func(held claim) bool { return held.covers(lock) })
}

// visitOwnWaiters visits the waiters of owner until visit returns false, and reports whether it reached the end.
func (x rangeIndex) visitOwnWaiters(owner ownerKey, visit func(claim) bool) bool {
	return x.withoutWorkLimit().scanOwner(new(scan), waiterClass, owner, func(claim) bool { return true }, visit)
}

// hasOtherWaiter reports whether the owner of a lock has a waiter other than that lock.
func (x rangeIndex) hasOtherWaiter(own claim) bool {
	return !x.visitOwnWaiters(own.owner, func(waiter claim) bool { return waiter.lock == own.lock })
}

// findHolder returns a holder that conflicts with query, if there is one, in logarithmic time.
func (x rangeIndex) findHolder(query claim) claim {
	return x.withoutWorkLimit().findConflict(holderClass, query, false)
}

// conflictsWithWaiter reports whether any waiter conflicts with query, in logarithmic time.
func (x rangeIndex) conflictsWithWaiter(query claim) bool {
	query.ticket = lastTicket
	return x.withoutWorkLimit().findConflict(waiterClass, query, false).exists()
}

// findConflict returns a lock of class that conflicts with query and has a lower ticket, if it finds one within the
// work limit. That is the latest one with prefersLatest, which a queue served in order releases last. Otherwise it is
// the one nearest to the root, which is a random one: whatever the order in which n such locks end, a waiter that
// depends on the result is examined O(log n) times.
func (x rangeIndex) findConflict(class lockClass, query claim, prefersLatest bool) (found claim) {
	for modeIndex, mode := range rangeModes {
		if query.mode.ConflictsWith(mode) {
			x.findConflictBelow(x.byRange[class][modeIndex], &query, prefersLatest, &found)
		}
	}
	return found
}

func (x rangeIndex) findConflictBelow(cell arena.Cell, query *claim, prefersLatest bool, found *claim) {
	if cell == 0 || found.exists() && !prefersLatest || !x.isBelowWorkLimit() {
		return
	}
	node := x.getNode(cell)
	if node.tickets != 0 && !x.mayHaveTicketBetween(node, found.ticket, query.ticket) || !x.reachesStart(node, query) {
		return
	}
	current, first, second := x.loadNodeClaim(cell, node), node.left, node.right
	if query.conflictsWith(current) && current.ticket < query.ticket && current.ticket >= found.ticket {
		*found = current
	}
	if current.start > query.last {
		second = 0
	} else if prefersLatest && x.getLatestTicket(second) > x.getLatestTicket(first) {
		first, second = second, first
	}
	x.findConflictBelow(first, query, prefersLatest, found)
	x.findConflictBelow(second, query, prefersLatest, found)
}

func (t *Table) getLatestTicket(cell arena.Cell) uint64 {
	if cell == 0 {
		return 0
	}
	return t.getTickets(t.getNode(cell)).latest.Load()
}

// mayHaveTicketBetween reports whether a subtree of waiters has a ticket above lower, and one below upper.
func (t *Table) mayHaveTicketBetween(node *treeNode, lower, upper uint64) bool {
	tickets := t.getTickets(node)
	return tickets.latest.Load() > lower && tickets.earliest.Load() < upper
}
