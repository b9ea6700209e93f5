package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// isShareable reports whether a resource has no waiter and no holder that conflicts with mode. It must also have
// no value block, which the master would drop with the last lock that it knows of, and no holder that can store one.
func (t *Table) isShareable(file *fileRecord, kind resource.Kind, mode resource.Mode) bool {
	strongest := t.findStrongestMode(file, kind, 0)
	return !file.has(hasQueue|hasValue, kind) && !strongest.CanWriteValue() && !strongest.ConflictsWith(mode)
}

// IsShareable reports whether a resource can be delegated in a shared mode.
func (t *Table) IsShareable(address Address, mode resource.Mode) bool {
	cell := t.findFile(address.Group, address.File)
	return cell == 0 || t.isShareable(t.getFile(cell), address.Kind, mode)
}

// IsReadable reports whether a resource has no value block, no waiter and no holder that conflicts with PR.
func (t *Table) IsReadable(address Address) bool {
	return t.IsShareable(address, resource.PR)
}

// FindReadableSlots returns the slots of a group in which every resource is readable.
func (t *Table) FindReadableSlots(group arena.Cell, indexLimit int) peer.Slots {
	slots, cursor := peer.AllSlots(), t.NewGroupCursor(group, indexLimit)
	for cell := t.takeNextFile(&cursor); cell != 0; cell = t.takeNextFile(&cursor) {
		file := t.getFile(cell)
		for kind := range resource.Kind(resource.KindCount) {
			if file.getIndex() < resource.MaxFileCount && !t.isShareable(file, kind, resource.PR) {
				slots.Remove(file.getIndex(), kind)
			}
		}
	}
	return slots
}
