package requester

import (
	"bytes"
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file creates and frees the records of locks, with their bindings and leaves.

const (
	// bindingCells is the number of cells of a binding with an owner.
	bindingCells = 2
	// bindingSearchLimit bounds the search for a session's binding in a group. A
	// second binding of the same session costs one cell and is otherwise harmless.
	bindingSearchLimit = 16
	// A request shares the binding's last leaf if at most maxSharingLocks locks follow it.
	maxSharingLocks = 4
)

func (r *Requester) findOrCreateBinding(groupCell arena.Cell, owner Owner) arena.Cell {
	group := r.Groups.Get(groupCell)
	location := r.getLocationOf(group)
	cell := location.bindings
	for count := 0; cell != 0 && count < bindingSearchLimit; count++ {
		if binding := r.getBinding(cell); binding.session == owner.Session &&
			(!binding.hasOwner && owner.ID == 0 || r.getOwner(cell) == owner) {
			return cell
		}
		cell = groupBindingList.GetNext(r.Cells, location.bindings, cell)
	}
	cell, binding := arena.Create[bindingRecord](r.Cells, store.TagBinding)
	r.Memory.RequesterCells++
	client := r.sessions.byID[owner.Session]
	binding.session, binding.group, binding.hasOwner = owner.Session, groupCell, owner.ID != 0
	groupBindingList.PushFront(r.Cells, &location.bindings, cell)
	sessionBindingList.PushBack(r.Cells, &client.bindings, cell)
	client.cellCount += group.CountCells()
	if binding.hasOwner {
		arena.Get[ownerRecord](r.Cells, r.attachments.Attach(cell, store.TagOwner, 0), store.TagOwner).owner = owner.ID
		r.Memory.RequesterCells++
	}
	return cell
}

func (r *recordTable) getOwner(bindingCell arena.Cell) Owner {
	binding := r.getBinding(bindingCell)
	if !binding.hasOwner {
		return Owner{Session: binding.session}
	}
	cell := r.attachments.Find(bindingCell, store.TagOwner, 0)
	return Owner{binding.session, arena.Get[ownerRecord](r.Cells, cell, store.TagOwner).owner}
}

func (r *Requester) deleteBinding(cell arena.Cell) {
	binding := *r.getBinding(cell)
	group, client := r.Groups.Get(binding.group), r.sessions.byID[binding.session]
	location := r.getLocationOf(group)
	groupBindingList.Remove(r.Cells, &location.bindings, cell)
	sessionBindingList.Remove(r.Cells, &client.bindings, cell)
	client.cellCount -= group.CountCells()
	if binding.hasOwner {
		r.attachments.Detach(r.attachments.Find(cell, store.TagOwner, 0))
		r.Memory.RequesterCells--
	}
	r.freeCell(cell)
	r.freeSessionIfUnused(binding.session)
	if !location.has(isListedAsIdle) && (location.bindings == 0 || r.hasInternalLocks(binding.group)) {
		r.listAsIdle(binding.group)
	}
}

// addLeaf makes leaf that of the locks that are next appended to a binding.
func (r *recordTable) addLeaf(binding *bindingRecord, leaf []byte) {
	cell := binding.locks
	for count := 0; cell != 0 && count <= maxSharingLocks; count++ {
		cell = lockList.GetLinks(r.Cells, cell).Previous
		if r.Cells.GetTag(cell) != store.TagLeaf {
			continue
		}
		var buffer [arena.MaxNameLength]byte
		if bytes.Equal(r.Cells.AppendName(buffer[:0], cell, store.TagLeaf), leaf) {
			return
		}
		break
	}
	lockList.PushBack(r.Cells, &binding.locks, r.Cells.StoreName(store.TagLeaf, leaf))
	r.Memory.RequesterCells += arena.CountNameCells(len(leaf))
}

// getFile returns the file of a lock in group. The next call overwrites its leaf.
func (r *recordTable) getFile(group *store.Group, lock *lockRecord) resource.File {
	file := resource.File{Index: lock.getFileIndex()}
	if group.Shape != resource.Fragment || file.IsInternal() {
		return file
	}
	cell := lock.links.Previous
	for r.Cells.GetTag(cell) != store.TagLeaf {
		cell = r.getLock(cell).links.Previous
	}
	r.leafBuffer = r.Cells.AppendName(r.leafBuffer[:0], cell, store.TagLeaf)
	file.Leaf = r.leafBuffer
	return file
}

// createLock appends a lock without a grant to a binding, which becomes its parent.
func (r *Requester) createLock(
	bindingCell arena.Cell, fileIndex uint16, kind resource.Kind, flags lockFlags,
) (arena.Cell, *lockRecord) {
	cell, lock := arena.Create[lockRecord](r.Cells, store.TagLock)
	r.Memory.RequesterCells++
	binding := r.getBinding(bindingCell)
	lock.flags, lock.parent = flags, bindingCell
	lock.packed = fileIndex<<5 | uint16(kind)<<3 | uint16(resource.NoMode)
	if lockList.PushBack(r.Cells, &binding.locks, cell); (resource.File{Index: fileIndex}).IsInternal() {
		binding.locks = cell // it has no leaf, and so precedes those of the carriers
	}
	r.countLock(binding.session, lock, 1)
	return cell, lock
}

func (r *Requester) countLock(id SessionID, lock *lockRecord, change int) {
	client := r.sessions.byID[id]
	client.cellCount += change
	if id != internalSession {
		r.Counters.ClientLocks += int64(change)
	}
	if lock.has(lockReclaimable) {
		client.reclaimableCount += change
		r.Reclaimer.reclaimableCount += change
	}
	if lock.has(lockReadsValue) {
		r.reserveCells(change * locktable.ValueCells)
	}
}

// deleteLock frees a lock that no master has.
func (r *Requester) deleteLock(cell arena.Cell) {
	lock := r.getLock(cell)
	binding := r.getLockBinding(lock)
	if lock.has(lockCombined) {
		r.combiner.detachMember(cell, lock)
	} else if lock.isCarrier(binding) {
		r.combiner.deleteRing(cell)
	}
	if r.inGroup.isActive() || r.inSession.isActive() {
		r.inGroup.skipLock(cell)
		r.inSession.skipLock(cell)
	}
	if lock.has(lockDelegated|lockHasFailure|lockHasValue) || lock.hasRange() {
		r.deleteAttachments(cell, lock)
	}
	if r.backups.count > 0 {
		r.backups.deleteBackup(cell)
	}
	bindingCell := lock.parent
	r.countLock(binding.session, lock, -1)
	links, isLast := lock.links, lock.links.Next == binding.locks
	lockList.Remove(r.Cells, &binding.locks, cell)
	if r.Cells.GetTag(links.Previous) == store.TagLeaf && (isLast || r.Cells.GetTag(links.Next) == store.TagLeaf) {
		previousLength := r.Cells.Len()
		lockList.Remove(r.Cells, &binding.locks, links.Previous)
		r.Cells.FreeName(links.Previous, store.TagLeaf)
		r.Memory.RequesterCells -= previousLength - r.Cells.Len()
	}
	r.freeCell(cell)
	if binding.locks == 0 {
		r.deleteBinding(bindingCell)
	}
}

func (r *Requester) deleteAttachments(cell arena.Cell, lock *lockRecord) {
	r.Delegate.clearDelegated(lock)
	if lock.has(lockHasFailure) {
		r.detachFailure(lock)
	}
	r.storeValueCopy(cell, lock, nil)
	r.deleteRange(cell, lock)
}

func (r *recordTable) getBindingCell(lock *lockRecord) arena.Cell {
	switch {
	case lock.has(lockHasRequest):
		return r.getDetail(r.getRequest(lock.parent).detail).binding
	case lock.has(lockHasFailure):
		return r.getFailure(lock.parent).binding
	}
	return lock.parent
}

func (r *recordTable) getLockBinding(lock *lockRecord) *bindingRecord {
	cell := lock.parent
	if lock.has(lockHasRequest | lockHasFailure) {
		cell = r.getBindingCell(lock)
	}
	return r.getBinding(cell)
}

func (l *lockRecord) getOptions(binding *bindingRecord) peer.LockOptions {
	return peer.OptionBackup | selectFlags(l.has(lockNotify), peer.OptionNotify) |
		selectFlags(l.has(lockNotifyTry), peer.OptionNotifyTry) |
		selectFlags(l.has(lockReadsValue), peer.OptionValue) |
		selectFlags(l.isCarrier(binding), peer.OptionCombined) |
		selectFlags(binding.hasOwner, peer.OptionOwner)
}

// The highest bit of lockRecord.grantedAtSecond marks a converted lock.
const maxAgeSeconds, convertedBit = 1<<23 - 1, 1 << 7

func (r *recordTable) getSecond() uint32 { return uint32((r.Now - r.StartedAt) / time.Second) }

func (r *Requester) recordGrant(lock *lockRecord, mode resource.Mode, sequence uint64) {
	if previous := lock.sequence.Load(); sequence <= previous {
		panic(fmt.Sprintf("requester: a conversion to %v has sequence number %#x after %#x", mode, sequence, previous))
	}
	if second := r.getSecond() & maxAgeSeconds; lock.sequence.Load() == 0 || lock.getMode() == resource.NL {
		lock.grantedAtSecond = [3]byte{byte(second), byte(second >> 8), byte(second >> 16)}
	} else {
		lock.grantedAtSecond[2] |= convertedBit
	}
	lock.setMode(mode)
	lock.sequence.Store(sequence)
}

// getAgeSeconds returns the time since the lock's grant or its last conversion from NL, modulo 97 days. It may be up to one too high.
func (r *recordTable) getAgeSeconds(lock *lockRecord) uint32 {
	at := lock.grantedAtSecond
	return (r.getSecond() - (uint32(at[0]) | uint32(at[1])<<8 | uint32(at[2])<<16)) & maxAgeSeconds
}

// WasConverted reports whether a lock has been converted up from a mode above NL, which has changed its sequence number.
func (i *Inspector) WasConverted(lockID uint32) bool {
	lock := i.findLock(lockID)
	return lock != nil && lock.grantedAtSecond[2]&convertedBit != 0
}
