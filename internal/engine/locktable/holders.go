package locktable

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// A resource's locks form one list for each held mode. At most three modes are compatible: NL, CR and one of the
// strong modes from CW up. The first lock of a list has no predecessor, so its Previous link leads to the list of
// the next weaker mode. Each insertion and removal therefore takes constant time.

// findModeList returns the link to the list of mode, or to where that list belongs.
func (t *Table) findModeList(file *fileRecord, kind resource.Kind, mode resource.Mode) (link *arena.Cell) {
	for link = &file.locks[kind]; *link != 0; {
		first := t.GetLock(*link)
		if first.Mode <= mode {
			break
		}
		link = &first.links.Previous
	}
	return link
}

func (t *Table) linkHolder(file *fileRecord, cell arena.Cell, lock *Lock) {
	if first := file.locks[lock.Kind]; first != 0 && t.GetLock(first).Mode.ConflictsWith(lock.Mode) && !file.hasRanges() {
		panic(fmt.Sprintf("locktable: lock %d of member %d would hold %v beside %v",
			lock.ID, lock.Owner, lock.Mode, t.GetLock(first).Mode))
	}
	link := t.findModeList(file, lock.Kind, lock.Mode)
	if *link == 0 || t.GetLock(*link).Mode != lock.Mode {
		lock.links = arena.Links{Previous: *link}
		*link = cell
		return
	}
	first := t.GetLock(*link)
	lock.links = arena.Links{Next: first.links.Next, Previous: *link}
	if first.links.Next != 0 {
		t.GetLock(first.links.Next).links.Previous = cell
	}
	first.links.Next = cell
}

func (t *Table) unlinkHolder(file *fileRecord, cell arena.Cell, lock *Lock) {
	if t.Cursors.IsAt(cell) {
		t.Cursors.Move(cell, t.GetNextLock(cell))
	}
	if file.has(hasQueue, lock.Kind) {
		if q := t.getQueue(lock.file, lock.Kind); q.holderCursor == cell {
			q.holderCursor = t.GetNextLock(cell)
		}
	}
	next, previous := lock.links.Next, lock.links.Previous
	switch link := t.findModeList(file, lock.Kind, lock.Mode); {
	case *link != cell:
		t.GetLock(previous).links.Next = next
	case next != 0:
		*link = next
	default:
		*link = previous
	}
	if next != 0 {
		t.GetLock(next).links.Previous = previous
	}
}

func (t *Table) setMode(cell arena.Cell, lock *Lock, mode resource.Mode) {
	file := t.getFile(lock.file)
	t.unlinkHolder(file, cell, lock)
	lock.Mode, lock.notifiedModes = mode, 0
	t.linkHolder(file, cell, lock)
	t.reindexRange(file, cell)
}

// GetFirstLock returns a lock with the resource's strongest held mode, or zero.
func (t *Table) GetFirstLock(address Address) arena.Cell {
	if cell := t.findFile(address.Group, address.File); cell != 0 {
		return t.getFile(cell).locks[address.Kind]
	}
	return 0
}

// GetNextLock returns the next lock of the same resource, whose held mode is no stronger, or zero.
func (t *Table) GetNextLock(cell arena.Cell) arena.Cell {
	lock := t.GetLock(cell)
	if lock.links.Next != 0 {
		return lock.links.Next
	}
	return t.GetLock(*t.findModeList(t.getFile(lock.file), lock.Kind, lock.Mode)).links.Previous
}

// HasLocks reports whether a resource has at least count locks. It takes that many steps.
func (t *Table) HasLocks(address Address, count int) bool {
	for cell := t.GetFirstLock(address); cell != 0 && count > 0; cell = t.GetNextLock(cell) {
		count--
	}
	return count == 0
}

// findStrongestMode returns the strongest mode that a lock other than excluded
// holds on the resource. A mode that is compatible with it is compatible with
// all of those locks.
func (t *Table) findStrongestMode(file *fileRecord, kind resource.Kind, excluded arena.Cell) resource.Mode {
	cell := file.locks[kind]
	if cell != 0 && cell == excluded {
		cell = t.GetNextLock(cell)
	}
	if cell == 0 {
		return resource.NL
	}
	return t.GetLock(cell).Mode
}
