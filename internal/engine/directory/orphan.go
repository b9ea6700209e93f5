package directory

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// A scan over all entries follows each view, each completed shard, and each interval in which a group waits for
// memory. It drops the entries of shards that have moved, and queues the orphans: the groups without a master.

const (
	// retryInterval is the least time between attempts to place what did not fit.
	retryInterval = 500 * time.Millisecond
	// retryTimePerCell is added for each cell of the node, since an attempt's cost grows with them.
	retryTimePerCell = 100 * time.Nanosecond
)

type scanState struct {
	position store.Scan
	// passCount is the number of passes left, with the running one.
	passCount int
	// isRecovering is set if the scan may find orphans that CountRecovering does not know.
	isRecovering bool
	endedAt      time.Duration
}

// requireScan calls for a whole pass that starts after now. A running one continues, so that frequent views starve no group.
func (d *Directory) requireScan() {
	if d.scan.passCount = 1; d.scan.position != (store.Scan{}) {
		d.scan.passCount++
	}
}

func (d *Directory) requireRecoveryScan() {
	d.requireScan()
	d.scan.isRecovering = true
}

// IsScanning reports whether ContinueScan has work.
func (d *Directory) IsScanning() bool { return d.scan.passCount > 0 }

// IsScanningForOrphans reports whether a view or a round may have left orphans that CountRecovering does not know yet.
func (d *Directory) IsScanningForOrphans() bool { return d.scan.isRecovering }

// ContinueScan visits entries while the work budget lasts.
func (d *Directory) ContinueScan() {
	for d.IsScanning() && d.Cells.HasWorkBudget() {
		groups, isLast := d.Groups.ListNext(&d.scan.position, store.PartEntry)
		for _, groupCell := range groups {
			if d.Groups.Get(groupCell).Entry != 0 {
				d.visitEntry(groupCell)
			}
		}
		if !isLast {
			continue
		}
		if d.scan.passCount--; d.scan.passCount == 0 {
			d.scan.isRecovering, d.scan.endedAt, d.sweep.isRunning = false, d.Now, false
		}
		d.receiver.retry()
		d.UpdateRounds()
	}
}

func (d *Directory) visitEntry(groupCell arena.Cell) {
	entry, hash := d.getEntry(groupCell), d.Groups.Get(groupCell).Hash
	if d.sweep.isRunning {
		d.sweepEntry(entry)
	}
	switch shard := d.getShard(hash); {
	case !shard.isOpen && d.receiver.keepsEntries(d.GetShardIndex(hash)):
		if entry.state != entryMastered {
			d.retireEntry(groupCell)
		}
	case !shard.isOpen, !shard.isComplete && shard.round.token == 0 && entry.generation.Load() == 0:
		d.deleteEntry(groupCell)
	default:
		d.completeUsers(groupCell)
		if d.dropUnreportedMaster(groupCell); !d.isServed(entry) {
			d.queueIfOrphaned(groupCell)
		}
	}
}

// queueIfOrphaned takes a group whose users are all known. From then on the commit of a frozen copy fails.
func (d *Directory) queueIfOrphaned(groupCell arena.Cell) {
	entry := d.getEntry(groupCell)
	if entry.state != entryOrphaned && d.completeUsers(groupCell) && !d.MayBeRunning(entry.master) && d.getShard(d.Groups.Get(groupCell).Hash).isComplete {
		// A later master may have served the group, and one that keeps value blocks no longer observes its claim.
		if entry.state != entryMastered || entry.master == 0 || d.IsAlive(entry.master) || entry.flags&keepsValues != 0 {
			d.deleteClaim(groupCell)
		}
		d.setState(groupCell, entryOrphaned)
		d.queueOrphan(groupCell, 0)
	}
}

// isRetryDue reports whether it is time for another attempt at what did not fit.
func (d *Directory) isRetryDue() bool {
	return !d.IsScanning() && d.Now-d.scan.endedAt >= retryInterval+time.Duration(d.Cells.Len())*retryTimePerCell
}

// RunHousekeeping bounds the delay of postponed lookups, repeats requests for reports, and tries again what did not fit.
func (d *Directory) RunHousekeeping() {
	d.resumeAllLookups()
	d.repeatOverflowedRounds()
	d.receiver.retry()
	d.sender.retry()
	d.UpdateRounds()
	if d.isRetryDue() && slices.ContainsFunc(d.rounds, func(current *round) bool { return current.hasUsers && d.countIncompleteEntries(current) > 0 }) {
		d.requireRecoveryScan() // a backup has lacked credit
	}
	if d.placedCount = 0; d.orphans.Len() == 0 {
		d.maxOrphanCount = 0
	}
	if d.unmasteredCount > 0 && d.orphans.Len() == 0 && d.isRetryDue() {
		d.requireScan()
	}
}
