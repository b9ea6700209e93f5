// Package locktable holds a master's grant and wait queues and the rules for
// granting. It knows nothing of peers, groups' names or memory limits: the
// caller checks that cells are available before a call that allocates.
package locktable

import (
	"errors"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const (
	// WaitCells is the most cells that waiting adds to a lock: a waiter and a queue.
	WaitCells = 2
	// RequestCells is the most cells that one Request allocates.
	RequestCells = 2 + WaitCells
)

// ValueCells is the number of cells of one value block.
var ValueCells = arena.CountBytesCells(resource.ValueSize)

// Listener receives what the requesters must be told. Its methods must not change the Table.
type Listener interface {
	// AllocateTicket returns a number above every earlier one.
	AllocateTicket() uint64
	// HandleGrant reports a grant from the queue.
	HandleGrant(lock arena.Cell)
	// HandleTicket reports that the waiter's position may now be disclosed.
	HandleTicket(lock arena.Cell, ticket uint64)
	// HandleBlocking reports that lock blocks a waiter for mode.
	HandleBlocking(lock arena.Cell, mode resource.Mode)
}

// Address names a resource by its group, which is any cell of the caller's, and
// its position in that group.
type Address struct {
	Group arena.Cell
	File  uint16
	Kind  resource.Kind
}

// Table holds the locks of the groups that one node masters.
type Table struct {
	cells         *arena.Arena
	files         *arena.Index
	locks         *arena.Index
	attachments   arena.Attachments
	listener      Listener
	resourceCount int
	value         resource.Value // the result of GetValue
	entry         Entry          // the argument of an Export callback
}

// New returns an empty table. Its indexes use at most 2.6 bytes per cell of the arena's capacity.
func New(cells *arena.Arena, listener Listener) (*Table, error) {
	t := &Table{cells: cells, listener: listener}
	var errs [3]error
	t.files, errs[0] = arena.NewIndex(cells, 16, cells.Cap()/4, func(cell arena.Cell) uint32 {
		file := t.getFile(cell)
		return hashFile(file.group, file.index)
	})
	t.locks, errs[1] = arena.NewIndex(cells, 16, cells.Cap()/3, func(cell arena.Cell) uint32 {
		lock := t.GetLock(cell)
		return hashLock(lock.Owner, lock.ID)
	})
	t.attachments, errs[2] = arena.NewAttachments(cells, cells.Cap()/16)
	if err := errors.Join(errs[:]...); err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// Close unmaps the indexes.
func (t *Table) Close() {
	t.files.Close()
	t.locks.Close()
	t.attachments.Close()
}

// CountResources returns the number of resources that have a lock.
func (t *Table) CountResources() int { return t.resourceCount }

// hashFile and hashLock keep neighboring keys in neighboring buckets, because
// frames and lock IDs are mostly used in sequence.
func hashFile(group arena.Cell, fileIndex uint16) uint32 {
	return arena.HashPair(uint32(group), 0) + uint32(fileIndex)
}

func hashLock(owner view.MemberID, id uint32) uint32 {
	return arena.HashPair(uint32(owner), id>>4) + id&15
}

// FindLock returns the lock that owner calls id in group, or zero.
func (t *Table) FindLock(group arena.Cell, owner view.MemberID, id uint32) arena.Cell {
	cell := t.locks.GetFirst(hashLock(owner, id))
	for ; cell != 0; cell = t.locks.GetNext(cell) {
		if lock := t.GetLock(cell); lock.ID == id && lock.Owner == owner && t.getFile(lock.file).group == group {
			break
		}
	}
	return cell
}

// GetGroup returns the group of a lock.
func (t *Table) GetGroup(lock *Lock) arena.Cell { return t.getFile(lock.file).group }

// NeedsAcknowledgement reports whether the requester must acknowledge the lock's grant.
func (l *Lock) NeedsAcknowledgement() bool { return l.state == lockUnacknowledged }

func (t *Table) findFile(group arena.Cell, fileIndex uint16) arena.Cell {
	cell := t.files.GetFirst(hashFile(group, fileIndex))
	for ; cell != 0; cell = t.files.GetNext(cell) {
		if file := t.getFile(cell); file.group == group && file.index == fileIndex {
			break
		}
	}
	return cell
}

// createLock adds a granted lock. fileCell is the result of findFile for address.
func (t *Table) createLock(fileCell arena.Cell, address Address, holder Holder, mode resource.Mode) arena.Cell {
	if fileCell == 0 {
		fileCell = t.cells.Allocate(tagFile)
		file := t.getFile(fileCell)
		file.group, file.index = address.Group, address.File
		t.files.Insert(hashFile(address.Group, address.File), fileCell)
	}
	cell := t.cells.Allocate(TagLock)
	lock := t.GetLock(cell)
	lock.Mode, lock.Kind, lock.file = mode, address.Kind, fileCell
	lock.Owner, lock.ID, lock.Options = holder.Owner, holder.ID, holder.Options
	t.locks.Insert(hashLock(holder.Owner, holder.ID), cell)
	head := &t.getFile(fileCell).locks[address.Kind]
	if *head == 0 {
		t.resourceCount++
	}
	t.linkHolder(head, cell, mode)
	return cell
}

// deleteLock frees a lock that is not waiting, and whatever only it kept alive.
// It reports whether the resource still has a lock.
func (t *Table) deleteLock(cell arena.Cell) bool {
	lock := *t.GetLock(cell)
	file := t.getFile(lock.file)
	lockList.Remove(t.cells, &file.locks[lock.Kind], cell)
	t.locks.Remove(hashLock(lock.Owner, lock.ID), cell)
	t.cells.Free(cell)
	if file.locks[lock.Kind] != 0 {
		return true
	}
	t.resourceCount--
	t.storeValue(lock.file, lock.Kind, nil)
	t.deleteQueue(lock.file, lock.Kind)
	if file.locks == [resource.KindCount]arena.Cell{} {
		t.files.Remove(hashFile(file.group, file.index), lock.file)
		t.cells.Free(lock.file)
	}
	return false
}

// linkHolder inserts cell at the position that fileRecord.locks requires for mode.
func (t *Table) linkHolder(head *arena.Cell, cell arena.Cell, mode resource.Mode) {
	switch {
	case mode == resource.NL:
		lockList.PushBack(t.cells, head, cell)
	case mode != resource.CR || *head == 0 || t.GetLock(*head).Mode <= resource.CR:
		lockList.PushFront(t.cells, head, cell)
	default:
		// Search from both ends for a position between the strong and the NL holders.
		front, back := t.GetLock(*head), t.GetLock(t.GetLock(*head).links.Previous)
		for ; back.Mode == resource.NL; back = t.GetLock(back.links.Previous) {
			if t.GetLock(front.links.Next).Mode <= resource.CR {
				back = front
				break
			}
			front = t.GetLock(front.links.Next)
		}
		lockList.InsertBefore(t.cells, back.links.Next, cell)
	}
}

func (t *Table) setMode(cell arena.Cell, mode resource.Mode) {
	lock := t.GetLock(cell)
	head := &t.getFile(lock.file).locks[lock.Kind]
	lockList.Remove(t.cells, head, cell)
	lock.Mode, lock.notifiedModes = mode, 0
	t.linkHolder(head, cell, mode)
}

// findStrongestMode returns the strongest mode that a lock other than excluded
// holds on the resource. A mode that is compatible with it is compatible with
// all of those locks.
func (t *Table) findStrongestMode(file *fileRecord, kind resource.Kind, excluded arena.Cell) resource.Mode {
	cell := file.locks[kind]
	if cell != 0 && cell == excluded {
		cell = lockList.GetNext(t.cells, cell, cell)
	}
	if cell == 0 {
		return resource.NL
	}
	return t.GetLock(cell).Mode
}

// GetValue returns the value block of the lock's resource, or nil if it is
// invalid. The result is overwritten by the next call.
func (t *Table) GetValue(lock *Lock) *resource.Value {
	if t.getFile(lock.file).valueKinds&(1<<lock.Kind) == 0 {
		return nil
	}
	t.attachments.AppendBytes(t.value[:0], lock.file, tagValue, uint8(lock.Kind))
	return &t.value
}

// SetValue stores the value block of the lock's resource, or invalidates it if
// value is nil. It does nothing unless the lock is held in PW or EX.
func (t *Table) SetValue(lock *Lock, value *resource.Value) {
	if lock.Mode.CanWriteValue() {
		t.storeValue(lock.file, lock.Kind, value)
	}
}

func (t *Table) storeValue(fileCell arena.Cell, kind resource.Kind, value *resource.Value) {
	file := t.getFile(fileCell)
	if file.valueKinds&(1<<kind) != 0 {
		t.attachments.DeleteBytes(fileCell, tagValue, uint8(kind))
		file.valueKinds &^= 1 << kind
	}
	if value != nil {
		t.attachments.StoreBytes(fileCell, tagValue, uint8(kind), value[:])
		file.valueKinds |= 1 << kind
	}
}

// PrefetchLock starts to load the bucket that FindLock reads for owner and id.
func (t *Table) PrefetchLock(owner view.MemberID, id uint32) {
	t.locks.PrefetchBucket(hashLock(owner, id))
}

// PrefetchFile starts to load the bucket that Acquire reads for a file of group.
func (t *Table) PrefetchFile(group arena.Cell, fileIndex uint16) {
	t.files.PrefetchBucket(hashFile(group, fileIndex))
}

// GetLockCandidate returns the first record that FindLock reads for owner and id, or zero.
func (t *Table) GetLockCandidate(owner view.MemberID, id uint32) arena.Cell {
	return t.locks.GetFirst(hashLock(owner, id))
}

// GetFileCandidate returns the first record that Acquire reads for a file of group, or zero.
func (t *Table) GetFileCandidate(group arena.Cell, fileIndex uint16) arena.Cell {
	return t.files.GetFirst(hashFile(group, fileIndex))
}
