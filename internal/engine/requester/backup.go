package requester

import (
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A lock in any mode can have a backup of its resource's value block. The master revokes it before the next writer or
// migration, unless this node has been demoted since; see master/revocation.go.

const (
	backupCells = 1 + locktable.ValueCells
	// Backups take at most 1/admissionPerBackupByte of the admission watermark, since they displace locks.
	admissionPerBackupByte = 16

	_ = arena.CellSize - unsafe.Sizeof(backupRecord{})
)

// backupRecord is attached to a lock, beside the value block.
type backupRecord struct {
	arena.AttachmentHeader
	generation   arena.Uint64
	demotedEpoch uint32
	master       view.MemberID
}

// backupStore holds the node's backups.
type backupStore struct {
	*recordTable
	count int
}

func (b *backupStore) handleValueBackup(sender view.MemberID, message peer.ValueBackup) {
	cell := arena.Cell(message.LockID)
	if message.Value == nil {
		b.deleteBackup(cell)
		return
	}
	if lock, _ := b.findAddressedLock(message.LockAddress); lock == nil {
		return
	}
	b.deleteBackup(cell)
	if store.ToBytes((b.count+1)*backupCells) > b.Memory.Admission/admissionPerBackupByte ||
		!b.Memory.CanAllocate(backupCells, b.Memory.Requester-b.Memory.ClusterExcessBytes) {
		return
	}
	backup := arena.Get[backupRecord](b.Cells, b.attachments.Attach(cell, store.TagBackup, 0), store.TagBackup)
	backup.generation.Store(message.Generation)
	backup.demotedEpoch, backup.master = message.DemotedEpoch, sender
	b.attachments.StoreBlob(cell, store.TagBackupValue, 0, message.Value)
	b.count++
	b.Memory.RequesterCells += backupCells
}

func (b *backupStore) deleteBackup(lockCell arena.Cell) {
	if cell := b.attachments.Find(lockCell, store.TagBackup, 0); cell != 0 {
		b.attachments.Detach(cell)
		b.attachments.DeleteBlob(lockCell, store.TagBackupValue, 0)
		b.count--
		b.Memory.RequesterCells -= backupCells
	}
}

// takeBackup deletes the backup of a collected lock. It returns the value block if that is current, and else nil.
// A master that still runs may have views that this node lacks, or may be the subject of a takeover.
func (b *backupStore) takeBackup(job *collection, lockCell arena.Cell) (value *resource.Value) {
	cell := b.attachments.Find(lockCell, store.TagBackup, 0)
	if cell == 0 {
		return nil
	}
	if backup := arena.Get[backupRecord](b.Cells, cell, store.TagBackup); backup.generation.Load() == job.supersededGeneration &&
		!b.MayBeRunning(backup.master) && backup.demotedEpoch == b.View.FindMember(b.Self).DemotedEpoch {
		value = &b.values[0]
		b.attachments.LoadBlob(value, lockCell, store.TagBackupValue, 0)
	}
	b.deleteBackup(lockCell)
	return value
}
