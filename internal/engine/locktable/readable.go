package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// isReadable reports whether a resource has no waiter and no holder that conflicts with PR. It must
// also have no value block, which the master would drop with the last lock that it knows of.
func (t *Table) isReadable(file *fileRecord, kind resource.Kind) bool {
	return !file.has(hasQueue|hasValue, kind) && !t.findStrongestMode(file, kind, 0).ConflictsWith(resource.PR)
}

// IsReadable reports whether a resource can be delegated.
func (t *Table) IsReadable(address Address) bool {
	cell := t.findFile(address.Group, address.File)
	return cell == 0 || t.isReadable(t.getFile(cell), address.Kind)
}

// FindReadableSlots returns the slots of a group in which every resource is readable.
func (t *Table) FindReadableSlots(group arena.Cell, indexLimit int) peer.Slots {
	slots, cursor := peer.AllSlots(), t.NewGroupCursor(group, indexLimit)
	for cell := t.takeNextFile(&cursor); cell != 0; cell = t.takeNextFile(&cursor) {
		file := t.getFile(cell)
		for kind := range resource.Kind(resource.KindCount) {
			if file.getIndex() < resource.MaxFileCount && !t.isReadable(file, kind) {
				slots.Remove(file.getIndex(), kind)
			}
		}
	}
	return slots
}
