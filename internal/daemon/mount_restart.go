package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
)

// The exit of a mount does not show that its locks are unused: their holders, the kernel's caches and its changes
// remain. Only a daemon that has the mount's descriptors and holders can follow those. If the mount exits while no
// daemon has them, its users are evicted like a client, or else the node is fenced (journal/mount-daemon-restart.md).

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
	if d.registry.HasExitedMount() && d.mayHaveNetworkSource() {
		return errChangesMayArrive
	}
	return nil
}

func (d *Daemon) mayHaveNetworkSource() bool {
	_, err := os.Stat(d.config.Socket.Path + networkSourceSuffix)
	return !errors.Is(err, fs.ErrNotExist)
}

// listInheritedDevices returns the devices that process pid has served for an earlier daemon.
func (d *Daemon) listInheritedDevices(pid int32) []recordedDevice {
	return slices.DeleteFunc(slices.Clone(d.inheritedDevices.devices), func(device recordedDevice) bool { return device.PID != pid })
}

// canEvictMount implements registry.Registry.CanEvictMount.
func (d *Daemon) canEvictMount(process registry.Process) bool {
	devices := d.listInheritedDevices(process.PID)
	return len(devices) == 1 && !devices[0].isHidden() && (!d.mayHaveNetworkSource() || devices[0].ChangeRecord.ShowsNoChange())
}

// handleExitedMount evicts the sessions of process, of which at least one has not ended its replay.
func (d *Daemon) handleExitedMount(process registry.Process) {
	sessions := slices.DeleteFunc(slices.Clone(d.replay.sessions), func(session *inheritedSession) bool { return session.Process != process })
	if d.canEvictMount(process) {
		d.startEviction(sessions)
		return
	}
	d.failReplay(fmt.Sprintf("process %d, a mount, has exited before it replayed its locks", process.PID))
}

// maxSearchFailureCount failed searches end an eviction once failure_timeout has passed.
const maxSearchFailureCount = 10

// killMountUsers kills the processes that have a file of the exited mount open or mapped, and their descendants.
func (d *Daemon) killMountUsers(mount registry.Process, listUsers func(device uint64) ([]int32, error)) error {
	finished, device := make(chan error, 1), d.listInheritedDevices(mount.PID)[0]
	cacheTimeout := device.ChangeRecord.ReadCacheTimeout()
	ctx, cancel := context.WithTimeout(d.ctx, searchTimeoutFactor*d.config.FailureTimeout+cacheTimeout)
	defer cancel()
	go func() { // Not in d.goroutines: a search of /proc can block on an unrelated file system.
		time.Sleep(cacheTimeout) // Until then the kernel answers from its caches.
		for startTime, failureCount := time.Now(), 0; ctx.Err() == nil; time.Sleep(replayPollInterval) {
			pids, err := listUsers(device.Number)
			if err != nil || ctx.Err() != nil { // A process may have exited during the search.
				if failureCount++; err != nil && failureCount >= maxSearchFailureCount && time.Since(startTime) > d.config.FailureTimeout {
					finished <- err
					return
				}
				continue
			}
			var users []registry.Session
			for _, pid := range pids {
				if process, _ := registry.IdentifyProcess(pid); process.PID == pid {
					users = append(users, registry.Session{Process: process})
				}
			}
			if err := d.killClients(users, registry.ListSocketUsers); err != nil || len(pids) == 0 {
				finished <- err
				return
			}
		}
	}()
	select {
	case err := <-finished:
		return err
	case <-ctx.Done():
		return fmt.Errorf("search for the users of the mount: %w", ctx.Err())
	}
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

// startWatchingUnknownHolders follows the end of the mount. Each lock whose holder it has not named after a complete replay
// stays until no process has the file open. A session with an incomplete replay is evicted instead.
func (m *mount) startWatchingUnknownHolders() {
	d := m.daemon
	if !slices.ContainsFunc(slices.Collect(maps.Values(m.sessions)), (*client).isUsedByMount) {
		return
	}
	go func() { // Not in d.goroutines: a search of /proc can block on an unrelated file system.
		watcher := &holderWatcher{mount: m, byNodeID: map[uint64][]mountlink.Holder{}}
		// No lock can be released during the replay.
		if d.waitForReplay(func() error { return nil }) == nil && d.runInline(watcher.addUnknownHolders) == nil {
			watcher.scanOpenFiles(d.ctx)
		}
	}()
}

func (w *holderWatcher) addUnknownHolders() {
	m := w.mount
	for id, session := range m.sessions {
		for handle, inode := range session.mount.handles {
			holder := mountlink.Holder{Lock: mountlink.LockID{Session: id, Handle: handle}, Inode: inode}
			if _, isKnown := m.holders[holder.Lock]; session.mount.lacksHolders && !isKnown {
				m.holders[holder.Lock], w.byNodeID[inode] = holder, append(w.byNodeID[inode], holder)
			}
		}
		session.mount.lacksHolders = false
	}
	if w.pids = m.listHolderPIDs(); len(w.byNodeID) > 0 {
		m.daemon.logger.Warn("a mount has ended during a restart; its advisory locks stay until no process has their files open",
			"mountpoint", m.Mountpoint, "pids", w.pids)
	}
	m.releaseUnclaimedLocks()
}

// closeEvictedSession releases the locks of c, whose users are gone.
func (s *mountSession) closeEvictedSession(c *client) {
	s.lacksHolders = false
	if s.hasEnded {
		c.close()
		s.releaseUnclaimedLocks()
	}
}
