package daemon

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// A job is a process that holds a lock or uses a mount, with its descendants. An operator's drain waits for the jobs,
// so it lets them take the further locks that they need to finish. Shutdown does not, since a job that still held one
// at the timeout would get the node fenced.

// maxAncestorCount bounds the ancestors that are recorded for a client.
const maxAncestorCount = 64

// jobCache holds the first process of each job, as of one iteration of the loop.
type jobCache struct {
	pids       map[int32]bool
	updateTime time.Duration
	// areUnknown says that any process may use a mount.
	areUnknown bool
}

// listAncestors returns the parent of process pid, that one's parent, and so on. It runs outside the loop.
func listAncestors(pid int32) (ancestors []int32) {
	for len(ancestors) < maxAncestorCount {
		stat, _ := procfs.ReadStat(int(pid)) // A hidden process has no known parent.
		if pid = int32(stat.ParentPID); pid <= 1 {
			break
		}
		ancestors = append(ancestors, pid)
	}
	return ancestors
}

func (d *Daemon) getJobPIDs() map[int32]bool {
	if d.jobs.pids != nil && d.jobs.updateTime == d.now {
		return d.jobs.pids
	}
	pids, areUnknown := make(map[int32]bool), false
	for client := range d.clients {
		if client.isJobHolder() && client.getDisplayPID() > 0 {
			pids[client.getDisplayPID()] = true
		}
	}
	for _, session := range d.replay.sessions {
		pids[session.Process.PID] = session.Process.PID > 0
	}
	for m := range d.mounts {
		if !m.hasEnded && (m.status.AreJobsUnknown || !m.status.IsIdle(mountlink.MinIdleTime)) {
			areUnknown = areUnknown || m.status.AreJobsUnknown
			for _, pid := range slices.Concat(m.status.ProcessIDs, m.status.JobPIDs) {
				pids[pid] = pid > 0
			}
		}
	}
	d.jobs = jobCache{pids, d.now, areUnknown}
	return pids
}

// isJobHolder reports whether the client holds locks other than those that a mount caches.
func (c *client) isJobHolder() bool {
	return c.heldCount > 0 && (c.mount == nil || c.mount.id != mountlink.IOSession)
}

// isRefusedByDrain reports whether the client may take no new lock. The ancestors of a client are known only once it is
// registered, so addRecord asks again.
func (c *client) isRefusedByDrain() bool {
	switch drain := &c.daemon.drain; {
	case !drain.isDraining || c.mount != nil || c.resumption.phase != resumptionNone:
		return false
	case drain.releaseDeadline != 0 || drain.isLeaving:
		return true
	case c.heldCount > 0:
		return false
	}
	pids := c.daemon.getJobPIDs()
	if c.daemon.jobs.areUnknown {
		return false
	}
	if c.registration != registered {
		return len(pids) == 0
	}
	return !pids[c.pid] && !slices.ContainsFunc(c.ancestors, func(pid int32) bool { return pids[pid] })
}
