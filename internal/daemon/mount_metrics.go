package daemon

import (
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// writeMountMetrics writes sums over the mounts of the node.
func (d *Daemon) writeMountMetrics(w metricWriter, mounts []wire.MountStatus) {
	var hangSeconds, blockingSeconds float64
	for _, status := range mounts {
		hangSeconds, blockingSeconds = max(hangSeconds, status.HangSeconds), max(blockingSeconds, status.BlockingSeconds)
	}
	var total mountlink.Status
	var runningCount, stalledCount, orphanCount int
	d.mutex.Lock()
	for m := range d.mounts {
		if m.hasEnded {
			orphanCount += len(m.holders)
			continue
		}
		runningCount++
		if m.missedStatusCount >= maxMissedStatusCount {
			stalledCount++
		}
		total.Add(&m.status)
	}
	total.Add(&d.endedMountCounters)
	killedCount := d.killedMountCount
	d.mutex.Unlock()
	w.writeGauge("loftlock_mounts", "Mount processes.", float64(runningCount))
	w.writeGauge("loftlock_mounts_stalled", "Mount processes that do not report.", float64(stalledCount))
	w.writeGauge("loftlock_mount_source_hang_seconds", "The longest time for which a mount's source has not answered.",
		hangSeconds)
	w.writeGauge("loftlock_mount_blocking_seconds", "The longest wait for an I/O lock of a mount.", blockingSeconds)
	w.writeGauge("loftlock_mount_active_requests", "Unanswered FUSE requests.", float64(total.ActiveRequestCount))
	w.writeCounter("loftlock_mount_kills_total", "Stalled mounts that were killed.", float64(killedCount))
	w.writeGauge("loftlock_mount_orphaned_locks", "Advisory locks whose mount has ended.", float64(orphanCount))
	w.writeGauge("loftlock_mount_open_files", "Open files on mounts.", float64(total.OpenFileCount))
	w.writeGauge("loftlock_mount_cached_locks", "I/O locks that mounts hold.", float64(total.CachedLockCount))
	w.writeGauge("loftlock_mount_advisory_locks", "flock and fcntl locks on mounts.", float64(total.AdvisoryLockCount))
	w.writeCounter("loftlock_mount_requests_total", "FUSE requests.", float64(total.RequestCount))
	w.writeCounter("loftlock_mount_lock_waits_total", "I/O locks that were not cached.", float64(total.LockWaitCount))
	w.writeCounter("loftlock_mount_lock_wait_seconds_total", "Time waited for I/O locks.", total.LockWaitTime.Seconds())
	w.writeCounter("loftlock_mount_conflicts_total", "I/O locks given up for another holder.",
		float64(total.ConflictCount))
}
