package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// GetValue returns the value block of the lock's resource, or nil if it is
// invalid. The result is overwritten by the next call.
func (t *Table) GetValue(lock *Lock) *resource.Value {
	if !t.getFile(lock.file).has(hasValue, lock.Kind) {
		return nil
	}
	t.attachments.LoadBlob(&t.value, lock.file, tagValue, uint8(lock.Kind))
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

func (t *Table) storeValue(fileCell arena.Cell, kind resource.Kind, value *resource.Value) {
	file := t.getFile(fileCell)
	if file.has(hasValue, kind) {
		t.attachments.DeleteBlob(fileCell, tagValue, uint8(kind))
		file.flags &^= hasValue << kind
	}
	if value != nil {
		t.attachments.StoreBlob(fileCell, tagValue, uint8(kind), value)
		file.flags |= hasValue << kind
	}
}

// updateValueReservation keeps ValueCells reserved for a resource without a value block for as long as a holder or a
// waiter may come to store one. A downgrade or a release, which cannot be refused, therefore never needs memory.
func (t *Table) updateValueReservation(fileCell arena.Cell, kind resource.Kind) {
	file := t.getFile(fileCell)
	hasWriter := t.findStrongestMode(file, kind, 0).CanWriteValue()
	if !hasWriter && file.has(hasQueue, kind) {
		modes := t.getQueue(fileCell, kind).getWaiterModes()
		hasWriter = modes.Contains(resource.PW) || modes.Contains(resource.EX)
	}
	t.setValueReservation(file, kind, hasWriter && !file.has(hasValue, kind) && !file.hasRanges())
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
