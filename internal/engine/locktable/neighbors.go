package locktable

import (
	"iter"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// A group's files have a circular order: by index in a sequence, and by the time of their first lock in a fragment.

// FindPreviousFile returns the file before a given one. The next call of a Table method overwrites its leaf.
func (t *Table) FindPreviousFile(group arena.Cell, file resource.File) (previous resource.File, isFound bool) {
	if len(file.Leaf) == 0 {
		return resource.File{Index: file.Index - 1}, file.Index > 0
	}
	cell := t.findFile(group, file)
	if cell == 0 {
		return previous, false
	}
	name := t.getFile(cell).name
	previousName := arena.NameList.GetLinks(t.cells, name).Previous
	return t.loadNamedFile(previousName), previousName != name
}

// ListNextFiles returns the other files with a lock, from the one after first on. Each comes with a bit for each kind that
// is readable and has at least minLockCount locks. indexLimit is that of NewGroupCursor. The loop must not use the Table.
func (t *Table) ListNextFiles(group arena.Cell, first resource.File, indexLimit, minLockCount int) iter.Seq2[resource.File, uint8] {
	return func(yield func(resource.File, uint8) bool) {
		var cursors [2]GroupCursor
		if len(first.Leaf) == 0 {
			cursors[0] = GroupCursor{group: group, nextIndex: int(first.Index) + 1, indexLimit: indexLimit}
			cursors[1] = GroupCursor{group: group, indexLimit: int(first.Index)}
		} else if cell := t.findFile(group, first); cell != 0 {
			nextName := arena.NameList.GetLinks(t.cells, t.getFile(cell).name).Next
			cursors[0] = GroupCursor{group: group, nextName: nextName, nameCount: uint32(t.CountNamedFiles(group) - 1)}
		}
		for _, cursor := range cursors {
			for cell := t.takeNextFile(&cursor); cell != 0; cell = t.takeNextFile(&cursor) {
				if file := t.getFile(cell); file.getIndex() < resource.MaxFileCount && !yield(t.describeFile(file), t.listReadableKinds(file, minLockCount)) {
					return
				}
			}
		}
	}
}

func (t *Table) listReadableKinds(file *fileRecord, minLockCount int) (kinds uint8) {
	for kind := range resource.Kind(resource.KindCount) {
		cell := file.locks[kind]
		for count := 1; cell != 0 && count < minLockCount; count++ {
			cell = t.GetNextLock(cell)
		}
		if (cell != 0 || minLockCount == 0) && t.isReadable(file, kind) {
			kinds |= 1 << kind
		}
	}
	return kinds
}
