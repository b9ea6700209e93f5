package daemon

import (
	"fmt"
	"time"
)

// The exit of a mount does not show that its locks are unused: their holders, the kernel's caches and its changes
// remain. Only a daemon that has the mount's descriptors and holders can follow those. If the mount exits while no
// daemon has them, the node is fenced (journal/mount-daemon-restart.md).

// exitedMountDelayFactor times failure_timeout lets the cluster declare the previous daemon dead and fence it.
const exitedMountDelayFactor = 2

// listStoppedIncarnations implements membership.Config.ListStoppedIncarnations. After the exit of a mount it delays the
// proof, which then only replaces a fence that has not succeeded.
func (d *Daemon) listStoppedIncarnations() []uint64 {
	stopped := d.registry.ListStoppedIncarnations()
	if time.Since(d.startTime) < exitedMountDelayFactor*d.config.FailureTimeout && d.registry.HasExitedMount() {
		return nil
	}
	return stopped
}

// fenceUnknownHolders requests the node's fence if the mount has ended before naming the holders of its replayed locks.
func (m *mount) fenceUnknownHolders() {
	for _, session := range m.sessions {
		if session.isUsedByMount() {
			m.daemon.requireOwnFence(fmt.Sprintf("the mount on %q has exited before it named the holders of its "+
				"replayed locks", m.Mountpoint))
			return
		}
	}
}
