package locktable

import (
	"encoding/binary"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// maxBackupCheckCount bounds the locks of one mode that FindWeakestLock examines.
const maxBackupCheckCount = 64

// Resource identifies a resource for as long as it has a lock.
type Resource struct {
	file arena.Cell
	kind resource.Kind
}

// Backup names the lock whose node has been sent a copy of a value block. It is deleted with the value block.
type Backup struct {
	arena.AttachmentHeader
	LockID uint32
	// DemotedEpoch is that of the owner when the copy was sent.
	DemotedEpoch uint32
	// RevocationOffset is zero, or the end of the revocation in the link to the owner.
	RevocationOffset arena.Uint64
}

// GetOwner returns the node of the lock.
func (b *Backup) GetOwner() view.MemberID {
	return view.MemberID(binary.LittleEndian.Uint16(b.Data[:]))
}

// GetResource returns the resource of a lock.
func (l *Lock) GetResource() Resource { return Resource{l.file, l.Kind} }

// HasValues reports whether any resource has a value block.
func (t *Table) HasValues() bool { return t.valueCount > 0 }

// GetValueResource returns the resource of a cell with TagValue.
func (t *Table) GetValueResource(cell arena.Cell) Resource {
	header := arena.Get[arena.AttachmentHeader](t.cells, cell, TagValue)
	return Resource{header.Parent, resource.Kind(header.Key)}
}

// FindValueLock returns a lock of target if that has a value block, or nil. The last change of the table may have ended target.
func (t *Table) FindValueLock(target Resource) *Lock {
	if !t.cells.HasTag(target.file, tagFile) || !t.getFile(target.file).has(hasValue, target.kind) {
		return nil
	}
	return t.GetLock(t.getFile(target.file).locks[target.kind])
}

// HasWriter reports whether a lock of target holds or awaits PW or EX.
func (t *Table) HasWriter(target Resource) bool {
	file := t.getFile(target.file)
	return t.findStrongestMode(file, target.kind, 0).CanWriteValue() || file.has(hasQueue, target.kind) && t.hasWaitingWriter(target.file, target.kind)
}

// FindWeakestLock returns a lock of target for which matches holds, in the weakest such mode, or nil.
func (t *Table) FindWeakestLock(target Resource, matches func(*Lock) bool) (found *Lock) {
	for first := t.getFile(target.file).locks[target.kind]; first != 0; first = t.GetLock(first).links.Previous {
		for cell, count := first, 0; cell != 0 && count < maxBackupCheckCount; cell, count = t.GetLock(cell).links.Next, count+1 {
			if lock := t.GetLock(cell); matches(lock) {
				found = lock
				break
			}
		}
	}
	return found
}

// FindBackup returns the record of target, or nil.
func (t *Table) FindBackup(target Resource) *Backup {
	if cell := t.attachments.Find(target.file, tagBackup, uint8(target.kind)); cell != 0 {
		return arena.Get[Backup](t.cells, cell, tagBackup)
	}
	return nil
}

// CreateBackup takes one cell. The resource of holder must have a value block and no record.
func (t *Table) CreateBackup(holder *Lock, demotedEpoch uint32) {
	backup := arena.Get[Backup](t.cells, t.attachments.Attach(holder.file, tagBackup, uint8(holder.Kind)), tagBackup)
	backup.LockID, backup.DemotedEpoch = holder.ID, demotedEpoch
	binary.LittleEndian.PutUint16(backup.Data[:], uint16(holder.Owner))
}

// DeleteBackup frees the record of target, if any.
func (t *Table) DeleteBackup(target Resource) {
	if cell := t.attachments.Find(target.file, tagBackup, uint8(target.kind)); cell != 0 {
		t.attachments.Detach(cell)
	}
}
