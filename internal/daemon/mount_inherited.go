package daemon

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// The programs that have a file open on a mount use its locks: they may hold an advisory lock, or read mapped pages.
// The registry does not list them. So the daemon records the device of each mount, and the next daemon finds them in /proc.

// deviceRecordSuffix turns the path of the client socket into that of a JSON list of recordedDevice.
const deviceRecordSuffix = ".mount-devices"

type recordedDevice struct {
	Number uint64 `json:"number"`
	// PID serves the device, as UserID.
	PID          int32                  `json:"pid"`
	UserID       uint32                 `json:"user_id"`
	ChangeRecord mountlink.ChangeRecord `json:"change_record,omitzero"`
}

// isHidden is true if the daemon may not inspect the processes that use the device.
func (r recordedDevice) isHidden() bool { return os.Geteuid() != 0 && int(r.UserID) != os.Geteuid() }

// inheritedDevices are the mounted file systems of earlier daemons.
type inheritedDevices struct {
	devices []recordedDevice
	// stored is the content of the file. It belongs to the loop.
	stored []recordedDevice
	// loadError is set if the devices are unknown.
	loadError  error
	searchOnce sync.Once
	areUnused  atomic.Bool
}

func (i *inheritedDevices) load(socketPath string) {
	content, err := os.ReadFile(socketPath + deviceRecordSuffix)
	if err == nil {
		err = json.Unmarshal(content, &i.devices)
	}
	if i.stored = i.devices; !errors.Is(err, fs.ErrNotExist) {
		i.loadError = err
	}
}

// setChangeRecord calls recordDevices. It ignores the record of another user, for whom the daemon must open no path.
func (m *mount) setChangeRecord(record mountlink.ChangeRecord) error {
	if m.userID == 0 || int(m.userID) == os.Geteuid() {
		m.changeRecord = record
	}
	return m.daemon.recordDevices()
}

// recordDevices must precede the first advisory lock of a mount.
func (d *Daemon) recordDevices() error {
	var devices []recordedDevice
	if d.replay.phase != replayFinished {
		devices = slices.Clone(d.inheritedDevices.devices)
	}
	for m := range d.mounts {
		if device := (recordedDevice{m.Number, m.pid, m.userID, m.changeRecord}); m.device != nil && !slices.Contains(devices, device) {
			devices = slices.DeleteFunc(devices, func(other recordedDevice) bool { return other.Number == m.Number && other.PID == m.pid })
			devices = append(devices, device)
		}
	}
	if slices.Equal(devices, d.inheritedDevices.stored) { // So a replay does not fail on a full disk.
		return nil
	}
	path := d.config.Socket.Path + deviceRecordSuffix
	content, err := json.Marshal(devices)
	if err := errors.Join(err, os.WriteFile(path+".new", content, 0o600)); err != nil {
		return err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	d.inheritedDevices.stored = devices
	return nil
}

// areInheritedDevicesUnused reports whether no process has a file of the earlier daemons' mounts open. Those mounts must
// have exited. It does not wait for the search, which can block on an unrelated file system.
func (d *Daemon) areInheritedDevicesUnused() bool {
	inherited := &d.inheritedDevices
	inherited.searchOnce.Do(func() {
		if inherited.loadError != nil || slices.ContainsFunc(inherited.devices, recordedDevice.isHidden) {
			d.logger.Warn("cannot tell who uses the previous daemon's mounts, so its locks stay until it is fenced",
				"error", inherited.loadError)
			return
		}
		inherited.areUnused.Store(len(inherited.devices) == 0)
		go d.waitForInheritedDevices()
	})
	return inherited.areUnused.Load()
}

// waitForInheritedDevices sets areUnused, unless the daemon becomes ready or stops first.
func (d *Daemon) waitForInheritedDevices() {
	for _, device := range d.inheritedDevices.devices {
		for searchCount := 0; ; searchCount++ {
			pids, isComplete := fusedev.ListUsers(device.Number)
			if len(pids) == 0 && isComplete {
				break
			}
			if searchCount == 0 {
				d.logger.Warn("the previous daemon's locks stay until it is fenced, or these processes close their files on its mount",
					"pids", pids)
			}
			select {
			case <-time.After(openFileScanInterval):
			case <-d.ready:
				return
			case <-d.ctx.Done():
				return
			}
		}
	}
	d.inheritedDevices.areUnused.Store(true)
}
