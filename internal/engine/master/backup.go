package master

import (
	"cmp"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// While a resource with a value block has no writer, one other node with a lock on it keeps a backup of the block, from
// which a rebuild restores it after the master's crash. The backup is revoked before the next writer; see revocation.go.

const (
	// A scan for missing backups starts backupScanInterval, and backupScanTimePerCell for each cell of the node, after the last.
	backupScanInterval    = 100 * time.Millisecond
	backupScanTimePerCell = 100 * time.Nanosecond
)

// backupScan follows the pass over all value blocks that sends the backups that could not be sent at once.
type backupScan struct {
	isDue, isRunning bool
	cursor           int
	endedAt          time.Duration
}

// backupHost is what ValueBackups needs of the master.
type backupHost interface {
	IsPartial(cell arena.Cell) bool
	chargeCopy(cell arena.Cell, groupCopy *Copy, previousLength int)
	sendTransferEnd(current *transition)
}

// ValueBackups is the part of a master that sends and revokes the backups of value blocks.
type ValueBackups struct {
	copyTable
	host   backupHost
	parked *ParkedRequests
	// transitions is that of the master.
	transitions map[arena.Cell]*transition

	scan     backupScan
	waits    []*revocationWait
	exported []*transition // the migrations that wait for canEndTransfer
}

// sendMissingBackup follows a change of the locks of target, and precedes chargeCopy.
func (b *ValueBackups) sendMissingBackup(target locktable.Resource) {
	first := b.Table.FindValueLock(target)
	if first == nil || b.Table.HasWriter(target) {
		return
	}
	cell := b.Table.GetGroup(first)
	if backup := b.findUsableBackup(cell, target); backup != nil {
		b.scan.isDue = b.scan.isDue || backup.RevocationOffset.Load() != 0
		return
	}
	b.Table.DeleteBackup(target)
	holder := b.Table.FindWeakestLock(target, b.canHoldBackup)
	if holder == nil {
		return
	}
	if b.IsInOwnRack(holder.Owner) {
		isInOtherRack := func(lock *locktable.Lock) bool { return b.canHoldBackup(lock) && !b.IsInOwnRack(lock.Owner) }
		holder = cmp.Or(b.Table.FindWeakestLock(target, isInOtherRack), holder)
	}
	address := b.GetAddress(holder)
	// A parked writer would have to revoke the backup again.
	hasParked := b.parked.lists[parkedKey{Reference: address.Reference, fileIndex: b.Table.GetFileIndex(holder)}] != nil
	if hasParked || b.host.IsPartial(cell) || !b.Network.HasCredit(holder.Owner, network.Bulk) || !b.Memory.CanAllocate(1, b.Memory.Admission) {
		b.scan.isDue = true
		return
	}
	demotedEpoch := b.View.FindMember(holder.Owner).DemotedEpoch
	b.Table.CreateBackup(holder, demotedEpoch)
	network.SendAs(b.Network, holder.Owner, network.Bulk, network.Immediate,
		peer.ValueBackup{LockAddress: address, DemotedEpoch: demotedEpoch, Value: b.Table.GetValue(holder)})
}

// canHoldBackup excludes a successor, whose replays may add a writer to a fragment that only it uses.
func (b *ValueBackups) canHoldBackup(lock *locktable.Lock) bool {
	return lock.Owner != b.Self && lock.Options&peer.OptionBackup != 0 && !lock.IsWaiting() &&
		b.IsAlive(lock.Owner) && !b.Network.IsSilent(lock.Owner) && b.FindPredecessor(lock.Owner) == 0
}

// findUsableBackup returns the backup of target if its node may still give it to a rebuild, or nil.
func (b *ValueBackups) findUsableBackup(cell arena.Cell, target locktable.Resource) *locktable.Backup {
	backup := b.Table.FindBackup(target)
	if backup == nil || b.isEffective(getRevocation(backup)) || b.Table.FindLock(cell, backup.GetOwner(), backup.LockID) == 0 {
		return nil
	}
	return backup
}

func (b *ValueBackups) startBackupScanIfDue() {
	scan, interval := &b.scan, backupScanInterval+time.Duration(b.Cells.Len())*backupScanTimePerCell
	if scan.isDue && !scan.isRunning && b.Now-scan.endedAt >= interval {
		scan.isDue, scan.isRunning = false, b.Table.HasValues()
	}
}

// IsScanningBackups reports whether ContinueBackupScan has work.
func (b *ValueBackups) IsScanningBackups() bool { return b.scan.isRunning }

// ContinueBackupScan visits value blocks while the work budget lasts.
func (b *ValueBackups) ContinueBackupScan() {
	scan := &b.scan
	scan.cursor = b.Cells.Scan(scan.cursor, locktable.TagValue, func(valueCell arena.Cell) {
		target := b.Table.GetValueResource(valueCell)
		cell := b.Table.GetGroup(b.Table.FindValueLock(target))
		if groupCopy := b.GetCopy(cell); groupCopy.State == Active {
			previousLength := b.Cells.Len()
			b.sendMissingBackup(target)
			b.host.chargeCopy(cell, groupCopy, previousLength)
		}
	})
	scan.isRunning, scan.endedAt = scan.cursor != 0, b.Now
}
