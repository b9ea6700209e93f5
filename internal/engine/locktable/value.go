package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// GetValue returns the value block of the lock's resource, or nil if it is
// invalid. The result is overwritten by the next call.
func (t *Table) GetValue(lock *Lock) *resource.Value {
	if !t.getFile(lock.file).has(hasValue, lock.Kind) {
		return nil
	}
	t.attachments.LoadBlob(&t.value, lock.file, TagValue, uint8(lock.Kind))
	return &t.value
}

// SetValue stores the value block of the lock's resource, or invalidates it if value is nil. It does
// nothing unless the lock is held in PW or EX, for which the memory has been reserved.
func (t *Table) SetValue(lock *Lock, value *resource.Value) {
	if lock.Mode.CanWriteValue() {
		t.storeValue(lock.file, lock.Kind, value)
		t.updateValueReservation(lock.file, lock.Kind)
	}
}

// PlaceholderOwner is no member. Its NL locks only keep a value block.
const PlaceholderOwner view.MemberID = 0

// ReplaceByPlaceholder gives the only lock of a resource with a value block to PlaceholderOwner,
// in place of a Release that would end the value block. It reports false for any other lock.
func (t *Table) ReplaceByPlaceholder(cell arena.Cell) bool {
	lock := t.GetLock(cell)
	if file := t.getFile(lock.file); !file.has(hasValue, lock.Kind) || file.locks[lock.Kind] != cell || t.GetNextLock(cell) != 0 {
		return false
	}
	t.setHolder(cell, lock, Holder{Owner: PlaceholderOwner, ID: uint32(cell)})
	t.Downgrade(cell, resource.NL)
	return true
}

func (t *Table) storeValue(fileCell arena.Cell, kind resource.Kind, value *resource.Value) {
	file := t.getFile(fileCell)
	if file.has(hasValue, kind) {
		t.attachments.DeleteBlob(fileCell, TagValue, uint8(kind))
		t.DeleteBackup(Resource{fileCell, kind})
		file.flags &^= hasValue << kind
		t.valueCount--
	}
	if value != nil {
		t.attachments.StoreBlob(fileCell, TagValue, uint8(kind), value)
		file.flags |= hasValue << kind
		t.valueCount++
	}
}

// updateValueReservation keeps ValueCells reserved for a resource without a value block for as long as a holder or a
// waiter may come to store one. A downgrade or a release, which cannot be refused, therefore never needs memory.
func (t *Table) updateValueReservation(fileCell arena.Cell, kind resource.Kind) {
	file := t.getFile(fileCell)
	hasWriter := t.findStrongestMode(file, kind, 0).CanWriteValue() || file.has(hasQueue, kind) && t.hasWaitingWriter(fileCell, kind)
	t.setValueReservation(file, kind, hasWriter && !file.has(hasValue, kind) && !file.hasRanges())
}

// hasWaitingWriter takes a resource that has a queue.
func (t *Table) hasWaitingWriter(fileCell arena.Cell, kind resource.Kind) bool {
	modes := t.getQueue(fileCell, kind).getWaiterModes()
	return modes.Contains(resource.PW) || modes.Contains(resource.EX)
}

func (t *Table) setValueReservation(file *fileRecord, kind resource.Kind, isNeeded bool) {
	switch {
	case isNeeded == file.has(hasValueReservation, kind):
	case isNeeded:
		file.flags |= hasValueReservation << kind
		t.cells.Reserve(ValueCells)
	default:
		file.flags &^= hasValueReservation << kind
		t.cells.Reserve(-ValueCells)
	}
}
