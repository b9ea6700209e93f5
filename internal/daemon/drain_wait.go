package daemon

import (
	"fmt"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
)

// maxDrainWaitCount bounds the size of a node's status.
const maxDrainWaitCount = 16

// directMounts tells the mounts the state of the drain, and reports whether one runs. They stop together and after all
// other holders and waiters, since any running job may still need any of them.
func (r *drainer) directMounts() (isAnyRunning bool) {
	d := r.daemon
	directive := mountlink.Directive{IsDraining: r.isDraining, MayStop: r.isDraining}
	if directive.IsDraining && r.releaseDeadline == 0 {
		directive.MinIdleTime = mountlink.MinIdleTime
	}
	directive.MustStop = r.releaseDeadline != 0 && d.now >= r.releaseDeadline
	for client := range d.clients {
		if client.isJobHolder() || client.mount == nil && client.hasLockState() {
			directive.MayStop = false
		}
	}
	for m := range d.mounts {
		if !m.hasEnded {
			isAnyRunning = true
			directive.MayStop = directive.MayStop && m.status.IsIdle(directive.MinIdleTime)
		}
	}
	for m := range d.mounts {
		m.setDirective(directive)
	}
	return isAnyRunning
}

// describeWaits returns what a drain waits for, as text for an operator.
func (r *drainer) describeWaits() (waits []string) {
	d := r.daemon
	if !r.isDraining || d.engine == nil {
		return nil
	}
	if r.isLeaving {
		return []string{"the coordinator, which must remove the node"}
	}
	if r.awaitsVote {
		return []string{"a node that can take over its vote, or the end of all other members' drains"}
	}
	for m := range d.mounts {
		waits = append(waits, m.describeUse())
	}
	slices.Sort(waits)
	var holders []*client
	for client := range d.clients {
		if client.isJobHolder() {
			holders = append(holders, client)
		}
	}
	slices.SortFunc(holders, func(a, b *client) int { return int(a.getDisplayPID() - b.getDisplayPID()) })
	for _, holder := range holders[:min(len(holders), maxDrainWaitCount)] {
		waits = append(waits, fmt.Sprintf("process %d (%q), which holds locks", holder.getDisplayPID(), holder.command))
	}
	if len(holders) > maxDrainWaitCount {
		waits = append(waits, fmt.Sprintf("%d more holders", len(holders)-maxDrainWaitCount))
	}
	statistics := d.engine.GetStatistics()
	switch {
	case len(waits) > 0:
		return slices.Compact(waits)
	case statistics.PendingRequests > 0:
		return []string{fmt.Sprintf("%d lock requests of the node's clients", statistics.PendingRequests)}
	case !d.view.FindNode(d.getNode()).Draining:
		return []string{"the coordinator, which admits a drain once the other servers have the memory; `loftlock status` shows the shortfall"}
	case statistics.MasteredGroups == 0 && d.engine.CountReservations() > 0:
		return []string{fmt.Sprintf("a server with room to take over its reservations for %d large groups", d.engine.CountReservations())}
	}
	return []string{fmt.Sprintf("the handover of %d groups", statistics.MasteredGroups)}
}

func (m *mount) describeUse() string {
	subject := fmt.Sprintf("the mount on %q (process %d)", m.Mountpoint, m.process.PID)
	switch {
	case m.hasEnded:
		return subject + ", which has ended and left locks"
	case m.getSourceHealth().HangTime >= mountlink.MinHangTime:
		return subject + ", whose source does not answer"
	case m.status.OpenFileCount > 0:
		return fmt.Sprintf("%s, which has open files of processes %v", subject, m.status.ProcessIDs)
	case !m.status.IsIdle(m.directive.MinIdleTime):
		return fmt.Sprintf("%s, which processes %v used in the last %v", subject, m.status.ProcessIDs, mountlink.MinIdleTime)
	}
	return subject + ", which is idle and stops last"
}
