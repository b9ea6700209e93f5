package arena

import "slices"

// Cursor is the position of a traversal that has paused. Its zero value is past the last record.
type Cursor struct{ cell Cell }

// IsSet reports whether the cursor is at a record.
func (c *Cursor) IsSet() bool { return c.cell != 0 }

// Cursors keeps the cursors of one traversal order valid while records are removed.
type Cursors struct{ byCell map[Cell][]*Cursor }

// Set puts cursor, which must not be set, at cell.
func (s *Cursors) Set(cursor *Cursor, cell Cell) {
	cursor.cell = cell
	if cell == 0 {
		return
	}
	if s.byCell == nil {
		s.byCell = make(map[Cell][]*Cursor)
	}
	s.byCell[cell] = append(s.byCell[cell], cursor)
}

// Take returns the record at cursor, or zero, and clears the cursor.
func (s *Cursors) Take(cursor *Cursor) Cell {
	cell := cursor.cell
	if cell == 0 {
		return 0
	}
	cursor.cell = 0
	s.byCell[cell] = slices.DeleteFunc(s.byCell[cell], func(other *Cursor) bool { return other == cursor })
	if len(s.byCell[cell]) == 0 {
		delete(s.byCell, cell)
	}
	return cell
}

// Len returns the number of records that have a cursor.
func (s *Cursors) Len() int { return len(s.byCell) }

// IsAt reports whether a cursor is at cell.
func (s *Cursors) IsAt(cell Cell) bool { return len(s.byCell) > 0 && s.byCell[cell] != nil }

// Move moves the cursors at a record that is about to be removed to its successor, which may be zero.
func (s *Cursors) Move(cell, successor Cell) {
	for _, cursor := range s.byCell[cell] {
		s.Set(cursor, successor)
	}
	delete(s.byCell, cell)
}
