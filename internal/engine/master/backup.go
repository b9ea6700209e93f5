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

// sendMissingBackup follows a change of the locks of target, and precedes chargeCopy.
func (m *Master) sendMissingBackup(target locktable.Resource) {
	first := m.Table.FindValueLock(target)
	if first == nil || m.Table.HasWriter(target) {
		return
	}
	cell := m.Table.GetGroup(first)
	if backup := m.findUsableBackup(cell, target); backup != nil {
		m.backupScan.isDue = m.backupScan.isDue || backup.RevocationOffset.Load() != 0
		return
	}
	m.Table.DeleteBackup(target)
	holder := m.Table.FindWeakestLock(target, m.canHoldBackup)
	if holder == nil {
		return
	}
	if m.IsInOwnRack(holder.Owner) {
		isInOtherRack := func(lock *locktable.Lock) bool { return m.canHoldBackup(lock) && !m.IsInOwnRack(lock.Owner) }
		holder = cmp.Or(m.Table.FindWeakestLock(target, isInOtherRack), holder)
	}
	address := m.GetAddress(holder)
	// A parked writer would have to revoke the backup again.
	hasParked := m.parked.lists[parkedKey{Reference: address.Reference, fileIndex: m.Table.GetFileIndex(holder)}] != nil
	if hasParked || m.IsPartial(cell) || !m.Network.HasCredit(holder.Owner, network.Bulk) || !m.Memory.CanAllocate(1, m.Memory.Admission) {
		m.backupScan.isDue = true
		return
	}
	demotedEpoch := m.View.FindMember(holder.Owner).DemotedEpoch
	m.Table.CreateBackup(holder, demotedEpoch)
	network.SendAs(m.Network, holder.Owner, network.Bulk, network.Immediate,
		peer.ValueBackup{LockAddress: address, DemotedEpoch: demotedEpoch, Value: m.Table.GetValue(holder)})
}

// canHoldBackup excludes a successor, whose replays may add a writer to a fragment that only it uses.
func (m *Master) canHoldBackup(lock *locktable.Lock) bool {
	return lock.Owner != m.Self && lock.Options&peer.OptionBackup != 0 && !lock.IsWaiting() &&
		m.IsAlive(lock.Owner) && !m.Network.IsSilent(lock.Owner) && m.FindPredecessor(lock.Owner) == 0
}

// findUsableBackup returns the backup of target if its node may still give it to a rebuild, or nil.
func (m *Master) findUsableBackup(cell arena.Cell, target locktable.Resource) *locktable.Backup {
	backup := m.Table.FindBackup(target)
	if backup == nil || m.isEffective(getRevocation(backup)) || m.Table.FindLock(cell, backup.GetOwner(), backup.LockID) == 0 {
		return nil
	}
	return backup
}

func (m *Master) startBackupScanIfDue() {
	scan, interval := &m.backupScan, backupScanInterval+time.Duration(m.Cells.Len())*backupScanTimePerCell
	if scan.isDue && !scan.isRunning && m.Now-scan.endedAt >= interval {
		scan.isDue, scan.isRunning = false, m.Table.HasValues()
	}
}

// IsScanningBackups reports whether ContinueBackupScan has work.
func (m *Master) IsScanningBackups() bool { return m.backupScan.isRunning }

// ContinueBackupScan visits value blocks while the work budget lasts.
func (m *Master) ContinueBackupScan() {
	scan := &m.backupScan
	scan.cursor = m.Cells.Scan(scan.cursor, locktable.TagValue, func(valueCell arena.Cell) {
		target := m.Table.GetValueResource(valueCell)
		cell := m.Table.GetGroup(m.Table.FindValueLock(target))
		if groupCopy := m.GetCopy(cell); groupCopy.State == Active {
			previousLength := m.Cells.Len()
			m.sendMissingBackup(target)
			m.chargeCopy(cell, groupCopy, previousLength)
		}
	})
	scan.isRunning, scan.endedAt = scan.cursor != 0, m.Now
}
