package directory

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// A scan over all entries follows each view, each completed shard, and each interval in which a group waits for
// memory. It drops the entries of shards that are not complete, and queues the orphans: the groups without a master.

const (
	// retryInterval is the least time between attempts to place what did not fit.
	retryInterval = 500 * time.Millisecond
	// retryTimePerCell is added for each cell of the node, since an attempt's cost grows with them.
	retryTimePerCell = 100 * time.Nanosecond
)

type scanState struct {
	position  store.Scan
	isRunning bool
	// dropsEntries is set for the scan that precedes the reports for incomplete shards.
	dropsEntries bool
	endedAt      time.Duration
}

// IsScanning reports whether ContinueScan has work.
func (d *Directory) IsScanning() bool { return d.scan.isRunning }

// ContinueScan visits entries while the work budget lasts.
func (d *Directory) ContinueScan() {
	for d.scan.isRunning && d.Cells.HasWorkBudget() {
		groups, isLast := d.Groups.ListNext(&d.scan.position, store.PartEntry)
		for _, groupCell := range groups {
			switch group := d.Groups.Get(groupCell); {
			case group.Entry == 0:
			case d.scan.dropsEntries && !d.getShard(group.Hash).isComplete:
				d.deleteEntry(groupCell)
			case d.getEntry(groupCell).master == d.Self:
				d.recordOwnGroup(group.Hash)
			default:
				d.queueIfOrphaned(groupCell)
			}
		}
		if isLast {
			d.scan = scanState{endedAt: d.Now}
			d.renewCertificates()
		}
	}
}

// queueIfOrphaned takes a group whose users are all known. From then on the commit of a frozen copy fails.
func (d *Directory) queueIfOrphaned(groupCell arena.Cell) {
	entry := d.getEntry(groupCell)
	if entry.state == entryOrphaned || d.MayBeRunning(entry.master) {
		return
	}
	if shard := d.getShard(d.Groups.Get(groupCell).Hash); shard.isComplete && shard.absentNode == 0 {
		d.deleteClaim(groupCell) // only a takeover may rely on it
		d.setState(groupCell, entryOrphaned)
		d.queueOrphan(groupCell, 0)
	}
}

// IsRetryDue reports whether it is time for another attempt at what did not fit.
func (d *Directory) IsRetryDue() bool {
	return !d.scan.isRunning && d.Now-d.scan.endedAt >= retryInterval+time.Duration(d.Cells.Len())*retryTimePerCell
}

// RunHousekeeping bounds the delay of postponed lookups, and tries again to place the groups that did not fit.
func (d *Directory) RunHousekeeping() {
	d.resumeAllLookups()
	if d.placedCount = 0; d.orphans.Len() == 0 {
		d.maxOrphanCount = 0
	}
	if (d.unmasteredCount > 0 && d.orphans.Len() == 0 || d.witness.needsRenewal()) && d.IsRetryDue() {
		d.scan.isRunning = true
	}
}
