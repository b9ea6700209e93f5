package arena

import "unsafe"

// Links is the part of a record that puts it on a circular, doubly linked list.
type Links struct{ Next, Previous Cell }

// List operates on the lists whose records have their Links at this byte
// offset. A list is represented by its head cell.
type List uintptr

// GetLinks returns the links of cell.
func (l List) GetLinks(a *Arena, cell Cell) *Links {
	return (*Links)(unsafe.Add(a.getAddress(cell), uintptr(l)))
}

// GetNext returns the successor of cell, or zero if cell is the last one.
func (l List) GetNext(a *Arena, head, cell Cell) Cell {
	if next := l.GetLinks(a, cell).Next; next != head {
		return next
	}
	return 0
}

// InsertBefore links cell in front of successor. It does not change the head.
func (l List) InsertBefore(a *Arena, successor, cell Cell) {
	successorLinks := l.GetLinks(a, successor)
	*l.GetLinks(a, cell) = Links{Next: successor, Previous: successorLinks.Previous}
	l.GetLinks(a, successorLinks.Previous).Next = cell
	successorLinks.Previous = cell
}

// PushBack appends cell to the list.
func (l List) PushBack(a *Arena, head *Cell, cell Cell) {
	if *head == 0 {
		*l.GetLinks(a, cell) = Links{Next: cell, Previous: cell}
		*head = cell
		return
	}
	l.InsertBefore(a, *head, cell)
}

// PushFront prepends cell to the list.
func (l List) PushFront(a *Arena, head *Cell, cell Cell) {
	l.PushBack(a, head, cell)
	*head = cell
}

// Remove unlinks cell from the list.
func (l List) Remove(a *Arena, head *Cell, cell Cell) {
	links := *l.GetLinks(a, cell)
	if links.Next == cell {
		*head = 0
		return
	}
	l.GetLinks(a, links.Previous).Next = links.Next
	l.GetLinks(a, links.Next).Previous = links.Previous
	if *head == cell {
		*head = links.Next
	}
}
