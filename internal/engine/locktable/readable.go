package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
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

// FindUsedSlots returns the slots of a group in which an owner that matches has a lock. A delegate uses them all.
func (t *Table) FindUsedSlots(group arena.Cell, indexLimit int, matches func(owner view.MemberID) bool) (slots peer.Slots) {
	hasMatch := func(cell arena.Cell) bool {
		for cell != 0 && !matches(t.GetLock(cell).Owner) {
			cell = t.GetNextLock(cell)
		}
		return cell != 0
	}
	if hasMatch(t.GetFirstLock(Address{Group: group, File: resource.File{Index: resource.DelegationFileIndex}})) {
		return peer.AllSlots()
	}
	cursor := t.NewGroupCursor(group, indexLimit)
	for cell := t.takeNextFile(&cursor); cell != 0; cell = t.takeNextFile(&cursor) {
		file := t.getFile(cell)
		for kind, first := range file.locks {
			if file.getIndex() < resource.MaxFileCount && hasMatch(first) {
				slots.Add(file.getIndex(), resource.Kind(kind))
			}
		}
	}
	return slots
}

// HasQueueOrValue reports whether a resource has a waiter, an unacknowledged grant or a value block.
func (t *Table) HasQueueOrValue(address Address) bool {
	cell := t.findFile(address.Group, address.File)
	return cell != 0 && t.getFile(cell).has(hasQueue|hasValue, address.Kind)
}

// HasConflictingHolder reports whether another holder keeps the lock ownCell, or a new one if that is zero, from getting mode.
func (t *Table) HasConflictingHolder(address Address, ownCell arena.Cell, mode resource.Mode) bool {
	if ownCell != 0 {
		mode = mode.Join(t.GetLock(ownCell).Mode)
	}
	cell := t.findFile(address.Group, address.File)
	return cell != 0 && t.findStrongestMode(t.getFile(cell), address.Kind, ownCell).ConflictsWith(mode)
}
