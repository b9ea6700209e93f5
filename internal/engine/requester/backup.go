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

func (r *Requester) handleValueBackup(sender view.MemberID, message peer.ValueBackup) {
	cell := arena.Cell(message.LockID)
	if message.Value == nil {
		r.deleteBackup(cell)
		return
	}
	if lock, _ := r.findAddressedLock(message.LockAddress); lock == nil {
		return
	}
	r.deleteBackup(cell)
	if store.ToBytes((r.backupCount+1)*backupCells) > r.Memory.Admission/admissionPerBackupByte ||
		!r.Memory.CanAllocate(backupCells, r.Memory.Requester-r.Memory.ClusterExcessBytes) {
		return
	}
	backup := arena.Get[backupRecord](r.Cells, r.attachments.Attach(cell, store.TagBackup, 0), store.TagBackup)
	backup.generation.Store(message.Generation)
	backup.demotedEpoch, backup.master = message.DemotedEpoch, sender
	r.attachments.StoreBlob(cell, store.TagBackupValue, 0, message.Value)
	r.backupCount++
	r.Memory.RequesterCells += backupCells
}

func (r *Requester) deleteBackup(lockCell arena.Cell) {
	if cell := r.attachments.Find(lockCell, store.TagBackup, 0); cell != 0 {
		r.attachments.Detach(cell)
		r.attachments.DeleteBlob(lockCell, store.TagBackupValue, 0)
		r.backupCount--
		r.Memory.RequesterCells -= backupCells
	}
}

// takeBackup deletes the backup of a collected lock. It returns the value block if that is current, and else nil.
// A master that still runs may have views that this node lacks, or may be the subject of a takeover.
func (r *Requester) takeBackup(job *collection, lockCell arena.Cell) (value *resource.Value) {
	cell := r.attachments.Find(lockCell, store.TagBackup, 0)
	if cell == 0 {
		return nil
	}
	if backup := arena.Get[backupRecord](r.Cells, cell, store.TagBackup); backup.generation.Load() == job.supersededGeneration &&
		!r.MayBeRunning(backup.master) && backup.demotedEpoch == r.View.FindMember(r.Self).DemotedEpoch {
		value = &r.values[0]
		r.attachments.LoadBlob(value, lockCell, store.TagBackupValue, 0)
	}
	r.deleteBackup(lockCell)
	return value
}
