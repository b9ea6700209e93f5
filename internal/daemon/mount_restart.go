package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"
)

// The exit of a mount does not show that its locks are unused: their holders, the kernel's caches and its changes
// remain. Only a daemon that has the mount's descriptors and holders can follow those. If the mount exits while no
// daemon has them, the node is fenced (journal/mount-daemon-restart.md).

// exitedMountDelayFactor times failure_timeout lets the cluster declare the previous daemon dead and fence it.
const exitedMountDelayFactor = 2

// networkSourceSuffix turns the path of the client socket into that of a file that exists once a mount has had a source
// whose changes can outlast its process.
const networkSourceSuffix = ".network-source"

var errChangesMayArrive = errors.New("a mount of a network file system has exited without a daemon, and its changes " +
	"may still reach the server: reboot")

// recordNetworkSource must precede the first lock of such a mount.
func (d *Daemon) recordNetworkSource() error {
	return os.WriteFile(d.config.Socket.Path+networkSourceSuffix, nil, 0o600)
}

// checkExitedMounts returns errChangesMayArrive unless the changes of earlier incarnations' exited mounts have ended.
func (d *Daemon) checkExitedMounts() error {
	if !d.registry.HasExitedMount() {
		return nil
	}
	if _, err := os.Stat(d.config.Socket.Path + networkSourceSuffix); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errChangesMayArrive
}

// listStoppedIncarnations implements membership.Config.ListStoppedIncarnations. After the exit of a mount it delays the
// proof, which then only replaces a fence that has not succeeded. It gives none while a change may be in progress
// or a process has a file of the mount open.
func (d *Daemon) listStoppedIncarnations() []uint64 {
	stopped := d.registry.ListStoppedIncarnations()
	if len(stopped) > 0 && d.registry.HasExitedMount() && (d.checkExitedMounts() != nil ||
		time.Since(d.startTime) < exitedMountDelayFactor*d.config.FailureTimeout || !d.areInheritedDevicesUnused()) {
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
