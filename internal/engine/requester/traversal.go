package requester

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// traversal is one order of visiting locks. Its positions stay valid while locks are deleted.
type traversal struct {
	arena.Cursors
	getNext func(lock arena.Cell) arena.Cell
	// next is the position of the running call of visitLocks.
	next arena.Cell
}

func (t *traversal) isActive() bool { return t.next != 0 || t.Len() > 0 }

// skipLock moves every position past a lock that is about to be deleted.
func (t *traversal) skipLock(cell arena.Cell) {
	if t.next == cell {
		t.next = t.getNext(cell)
	}
	if t.IsAt(cell) {
		t.Move(cell, t.getNext(cell))
	}
}

// visitLocks calls visit for the locks from cell on, at least for one, until the work budget ends or visit returns
// false without effect. It returns the next lock to visit, or zero. visit may delete any lock.
func (r *recordTable) visitLocks(order *traversal, cell arena.Cell, visit func(arena.Cell, *lockRecord) bool) arena.Cell {
	if order.next != 0 {
		panic(fmt.Sprintf("requester: a traversal from lock %d is nested in one at lock %d", cell, order.next))
	}
	for hasBudget := true; cell != 0 && hasBudget; hasBudget = r.Cells.HasWorkBudget() {
		order.next = order.getNext(cell)
		if !visit(cell, r.getLock(cell)) {
			break
		}
		cell = order.next
	}
	order.next = 0
	return cell
}

// getFirstLock returns the first lock of a binding, or zero if bindingCell is zero.
func (r *recordTable) getFirstLock(bindingCell arena.Cell) arena.Cell {
	if bindingCell == 0 {
		return 0
	}
	return r.skipLeaf(r.getBinding(bindingCell).locks)
}

func (r *recordTable) skipLeaf(cell arena.Cell) arena.Cell {
	if r.Cells.GetTag(cell) == store.TagLeaf {
		return lockList.GetLinks(r.Cells, cell).Next
	}
	return cell
}

func (r *recordTable) getNextInGroup(cell arena.Cell) arena.Cell {
	lock := r.getLock(cell)
	bindingCell := r.getBindingCell(lock)
	binding := r.getBinding(bindingCell)
	if lock.links.Next != binding.locks {
		return r.skipLeaf(lock.links.Next)
	}
	return r.getFirstLock(groupBindingList.GetNext(r.Cells, r.getLocation(binding.group).bindings, bindingCell))
}

func (r *recordTable) getNextInSession(cell arena.Cell) arena.Cell {
	lock := r.getLock(cell)
	bindingCell := r.getBindingCell(lock)
	binding := r.getBinding(bindingCell)
	if lock.links.Next != binding.locks {
		return r.skipLeaf(lock.links.Next)
	}
	return r.getFirstLock(sessionBindingList.GetNext(r.Cells, r.sessions.byID[binding.session].bindings, bindingCell))
}
