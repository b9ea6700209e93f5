// Package locktable holds a master's grant and wait queues and the rules for
// granting. It knows nothing of links, groups' names or memory limits: the
// caller checks that cells are available before a call that allocates.
//
// No call takes time in proportion to a queue. What exceeds the arena's work
// budget or a link's credit is left to ResumeQueue.
package locktable

import (
	"errors"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const (
	// ValueCells is the number of cells of one value block.
	ValueCells = arena.BlobCells
	// WaitCells is the most cells that waiting adds to a lock: a waiter and a queue.
	WaitCells = 3
	// ConversionCells is the most cells that a conversion takes.
	ConversionCells = WaitCells + ValueCells
	// LockCells is the most cells that a new lock takes, apart from its file.
	LockCells = 1 + ConversionCells
)

// Listener receives what the requesters must be told. Its methods must not change the Table.
type Listener interface {
	// AllocateTicket returns a number above every earlier one.
	AllocateTicket() uint64
	// IsSuspended reports whether the queues of a group must not advance, because it lacks some locks.
	IsSuspended(group arena.Cell) bool
	// HasCredit reports whether owner may be sent a grant, a ticket or a notification now.
	HasCredit(owner view.MemberID) bool
	// DeferQueue asks for a call of ResumeQueue once owner has credit, or in a later step if owner is zero.
	DeferQueue(queue arena.Cell, owner view.MemberID)
	// HandleGrant reports a grant from the queue.
	HandleGrant(lock *Lock)
	// HandleTicket reports that the waiter's position may now be disclosed.
	HandleTicket(lock *Lock, ticket uint64)
	// HandleBlocking reports that lock blocks a waiter for mode or, with isTry, has failed a try-lock.
	HandleBlocking(lock *Lock, mode resource.Mode, isTry bool)
}

// Address names a resource by its group, which is any cell of the caller's, and
// its position in that group.
type Address struct {
	Group arena.Cell
	File  resource.File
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
	valueCount    int
	// Cursors holds the callers' positions among the locks of a resource, in the order of GetNextLock.
	Cursors arena.Cursors

	value      resource.Value // the result of GetValue
	loadedName []byte
	builtName  []byte
	prefetch   prefetchList

	// pausedSearches has the resources with a paused search among ranges, by the cell of their rangeIndexRecord.
	pausedSearches map[arena.Cell]*pausedSearches
	searchWork     int
	// ticketCursors has a waiter for each queue in which findTicket has made a long search.
	ticketCursors map[arena.Cell]arena.Cell
}

// New returns an empty table. Its indexes use at most 2.6 bytes per cell of the arena's capacity.
func New(cells *arena.Arena, listener Listener) (*Table, error) {
	t := &Table{cells: cells, listener: listener}
	var errs [3]error
	t.files, errs[0] = arena.NewIndex(cells, 16, 4, func(cell arena.Cell) uint32 {
		file := t.getFile(cell)
		return hashFile(file.group, file.getIndex())
	})
	t.locks, errs[1] = arena.NewIndex(cells, 16, 3, func(cell arena.Cell) uint32 {
		lock := t.GetLock(cell)
		return hashLock(lock.Owner, lock.ID)
	})
	t.attachments, errs[2] = arena.NewAttachments(cells, 16)
	if err := errors.Join(errs[:]...); err != nil {
		t.Close()
		return nil, err
	}
	t.pausedSearches, t.searchWork = make(map[arena.Cell]*pausedSearches), defaultSearchWork
	t.DropTicketCursors()
	return t, nil
}

// Close unmaps the indexes.
func (t *Table) Close() {
	t.files.Close()
	t.locks.Close()
	t.attachments.Close()
}

// CountResources returns the number of resources that have a client's lock.
func (t *Table) CountResources() int { return t.resourceCount }

func (t *Table) countResource(file *fileRecord, change int) {
	if file.getIndex() < resource.MaxFileCount {
		t.resourceCount += change
	}
}

// hashLock keeps neighboring IDs in neighboring buckets, because they are mostly used in sequence.
func hashLock(owner view.MemberID, id uint32) uint32 {
	return arena.HashPair(uint32(owner), id>>4) + id&15
}

// FindLock returns the lock that owner calls id in group, or zero.
func (t *Table) FindLock(group arena.Cell, owner view.MemberID, id uint32) arena.Cell {
	cell := t.locks.GetFirst(hashLock(owner, id))
	for ; cell != 0; cell = t.locks.GetNext(cell) {
		if lock := t.GetLock(cell); lock.ID == id && lock.Owner == owner && t.GetGroup(lock) == group {
			break
		}
	}
	return cell
}

// GetGroup returns the group of a lock.
func (t *Table) GetGroup(lock *Lock) arena.Cell { return t.getFile(lock.file).group }

// GetFileIndex returns the index of a lock's file.
func (t *Table) GetFileIndex(lock *Lock) uint16 { return t.getFile(lock.file).getIndex() }

// createLock adds a granted lock.
func (t *Table) createLock(fileCell arena.Cell, kind resource.Kind, holder Holder, mode resource.Mode) arena.Cell {
	cell, lock := arena.Create[Lock](t.cells, TagLock)
	lock.Mode, lock.Kind, lock.file = mode, kind, fileCell
	lock.Owner, lock.ID, lock.Options = holder.Owner, holder.ID, holder.Options
	t.locks.Insert(hashLock(holder.Owner, holder.ID), cell)
	file := t.getFile(fileCell)
	if file.locks[kind] == 0 {
		t.countResource(file, 1)
	}
	t.linkHolder(file, cell, lock)
	if holder.Range != nil {
		t.createRange(cell, lock, holder.Range)
	}
	return cell
}

// deleteLock frees a lock and whatever only it kept alive. It reports whether the resource still has a lock.
func (t *Table) deleteLock(cell arena.Cell) bool {
	lock := t.GetLock(cell)
	fileCell, kind := lock.file, lock.Kind
	file := t.getFile(fileCell)
	t.leaveQueue(cell, lock)
	t.unlinkHolder(file, cell, lock)
	t.locks.Remove(hashLock(lock.Owner, lock.ID), cell)
	if file.hasRanges() {
		t.deleteRange(cell, lock)
	}
	t.cells.Free(cell)
	if file.locks[kind] != 0 {
		return true
	}
	t.countResource(file, -1)
	if file.has(hasQueue|hasValue, kind) {
		t.storeValue(fileCell, kind, nil)
		t.deleteQueue(fileCell, kind)
	}
	t.setValueReservation(file, kind, false)
	if file.locks[resource.Meta]|file.locks[resource.Write]|file.locks[resource.Open] == 0 {
		t.deleteFile(fileCell)
	}
	return false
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
