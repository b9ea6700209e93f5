package independent

import (
	"cmp"
	"slices"
	"time"
)

const (
	// reclaimTimeout is how long a node may stay above its shed watermark without asking for a reclaimable lock.
	reclaimTimeout = int64(3 * time.Second)
	// The shed watermark is above the cap divided by shedWatermarkDivisor in a cluster of any size (docs/remastering.md).
	shedWatermarkDivisor = 3
)

// checkBlockingNotifications requires for each one an earlier request of the notified mode that may have
// waited for the lock. A try-lock and the lock's own conversion are none. checkNoLoss finds a missing notification.
func checkBlockingNotifications(h *history, report reportFunc) {
	type blockedMode struct {
		root *request
		mode string
	}
	earliestTimes := map[blockedMode]int64{}
	h.visitOverlaps(getPossibleInterval, func(holder, waiter *request) {
		root := holder.getRoot()
		if len(root.notifications) == 0 || waiter.Try || waiter.Downgrade || waiter.getRoot() == root || !modesConflict(holder.getMasterMode(), waiter.getMasterMode()) {
			return
		}
		for _, mode := range []string{waiter.Mode, waiter.getMasterMode()} {
			key := blockedMode{root, mode}
			earliestTimes[key] = min(cmp.Or(earliestTimes[key], infiniteTime), max(holder.Time, waiter.Time))
		}
	})
	for _, r := range h.requests {
		for _, notification := range r.notifications {
			if notification.Type == eventBlocking && cmp.Or(earliestTimes[blockedMode{r, notification.Mode}], infiniteTime) > notification.Time {
				report("%v was notified at %d, but blocked no waiter for %s", r, notification.Time, notification.Mode)
			}
		}
	}
}

// hasSeenPressure reports whether the node of sample may have been under memory pressure until then.
// A worker's locks take their memory on the servers, so the pressure of any server counts for it.
func hasSeenPressure(samples []event, sample event) bool {
	isHigh := func(other event) bool { return other.PeakBytes >= other.CapBytes/shedWatermarkDivisor }
	return isHigh(sample) || sample.Worker && slices.ContainsFunc(samples, func(other event) bool {
		return !other.Worker && other.Start <= sample.Start && other.PeakBytes > 0 && isHigh(other)
	})
}

// wasRefusedBefore reports whether a client of the daemon of r has had a refusal for memory in the reclaimTimeout before notifiedTime.
// Another node's memory is pressure too. The client may record the refusal after the notification, so its call counts.
func wasRefusedBefore(h *history, r *request, notifiedTime int64) bool {
	for _, other := range h.requests {
		if other.Daemon == r.Daemon && other.Error == errorMemory && other.Time < notifiedTime && other.failTime > notifiedTime-reclaimTimeout {
			return true
		}
	}
	return false
}

// checkReclaimNotifications requires that a node asks for its reclaimable locks under memory pressure, and not before any.
func checkReclaimNotifications(h *history, report reportFunc) {
	for _, r := range h.requests {
		if !r.Reclaimable || r.grantTime == 0 {
			continue
		}
		notifiedTime := infiniteTime
		for _, notification := range r.notifications {
			notifiedTime = min(notifiedTime, notification.Time)
		}
		samples := h.events[eventMemory]
		if index := slices.IndexFunc(samples, func(sample event) bool {
			return sample.Daemon == r.Daemon && sample.Start > notifiedTime && sample.PeakBytes > 0
		}); index >= 0 && !hasSeenPressure(samples, samples[index]) && !wasRefusedBefore(h, r, notifiedTime) {
			report("%v was asked for at %d, but peak_bytes is %d of %d at %d", r, notifiedTime, samples[index].PeakBytes, samples[index].CapBytes, samples[index].Time)
		}
		endTime := min(notifiedTime, cmp.Or(r.releaseTime, infiniteTime), cmp.Or(h.killTimes[r.Client], infiniteTime))
		for _, pressure := range h.events[eventPressure] {
			if pressure.Daemon == r.Daemon && min(pressure.Time, endTime)-max(pressure.Start, r.grantTime) >= reclaimTimeout {
				report("%v was not asked for while its node was above the shed watermark from %d to %d", r, pressure.Start, pressure.Time)
			}
		}
	}
}
