package lockfs

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
)

// A mount passes its FUSE connection, its sessions and its tables to a successor, which is a later `loftlock mount` of
// the same mountpoint. Until the daemon has recorded that process, this one can continue (journal/mount-handover.md).
// takeover.go has the successor's part.

// handoverTimeout bounds each wait for the successor.
const handoverTimeout = 10 * time.Second

// restartRetryInterval separates the attempts of a restart, since systemd sends its signal only once.
const restartRetryInterval = 20 * time.Second

// handoverListener accepts the successors of a mount.
type handoverListener struct {
	settings   mountSettings
	listener   *net.UnixListener
	successors chan handoverSocket
}

func (h *handoverListener) acceptSuccessors() {
	for {
		connection, err := h.listener.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // The process has no free descriptor.
			time.Sleep(redialInterval)
			continue
		}
		successor := handoverSocket{connection}
		if err := h.checkSuccessor(successor); err != nil {
			successor.sendFailure(err)
			_ = successor.Close()
			continue
		}
		h.successors <- successor
	}
}

func (h *handoverListener) checkSuccessor(successor handoverSocket) error {
	if err := errors.Join(successor.checkPeer(), successor.SetDeadline(time.Now().Add(handoverTimeout))); err != nil {
		return err
	}
	message, _, err := successor.receiveMessage()
	if err == nil && (message.Settings == nil || *message.Settings != h.settings) {
		return fmt.Errorf("it has the settings %+v, so unmount it to change them", h.settings)
	}
	return err
}

// handOverMount returns nil if successor serves the mount. This process must then exit and change nothing more.
func (fs *fileSystem) handOverMount(successor handoverSocket) (err error) {
	defer successor.Close()
	defer func() { successor.sendFailure(err) }()
	ctx, cancel := context.WithTimeout(fs.lifetime, handoverTimeout)
	defer cancel()
	incarnation, err := fs.queryIncarnation(ctx)
	if err := errors.Join(err, successor.SetDeadline(time.Time{})); err != nil {
		return fmt.Errorf("query the daemon: %w", err)
	}
	frozen, err := fs.freezeMount()
	if err != nil {
		return err
	}
	frozen.state.Incarnation, frozen.state.StaleDevice = incarnation, fs.attached.staleDevice
	frozen.state.Listener = frozen.addDescriptor(getDescriptor(fs.handover.listener))
	if err := frozen.transferState(successor); err != nil {
		frozen.thaw()
		return err
	}
	// A failure is a crash of the successor, which the daemon now handles.
	_ = errors.Join(successor.SetDeadline(time.Time{}), successor.sendMessage(handoverMessage{}))
	// The successor has its own record and node table. An empty table ends the watchdog.
	_ = errors.Join(os.Remove(fs.advisory.record.file.Name()), fs.openNodes.File.Truncate(0))
	return nil
}

// transferState returns nil once the daemon has recorded successor.
func (f *frozenMount) transferState(successor handoverSocket) error {
	err := errors.Join(successor.SetDeadline(time.Now().Add(handoverTimeout)),
		successor.sendMessage(handoverMessage{State: &f.state}, f.descriptors...))
	if f.unlockTables(); err != nil {
		return err
	}
	_, descriptors, err := successor.receiveMessage()
	for _, descriptor := range descriptors {
		defer closeDescriptor(descriptor)
	}
	if err != nil {
		return err
	}
	link := f.fs.daemon.current.Load()
	err = link.Send(mountlink.Message{HasSuccessor: true}, slices.Concat([]int{getDescriptor(successor)}, descriptors)...)
	if err != nil {
		return fmt.Errorf("name the successor to the daemon: %w", err)
	}
	select {
	case <-link.successorRecorded:
		return nil
	case <-link.ended:
		return errors.New("the daemon has exited")
	}
}

// handOverToInterim is handOverMount for a new process, which stops after timeout unless that is zero.
func (fs *fileSystem) handOverToInterim(options *Options, timeout time.Duration) error {
	command := options.NewInterimCommand(timeout)
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	select {
	case successor := <-fs.handover.successors:
		return fs.handOverMount(successor)
	case err := <-exited:
		return fmt.Errorf("the interim process has exited: %w", err)
	case <-time.After(connectTimeout):
		_ = command.Process.Kill() // It may have exited.
		return fmt.Errorf("the interim process has not connected within %v", connectTimeout)
	}
}

// hasBindMounts reports whether any process has the file system mounted on a path other than the mountpoint.
func (fs *fileSystem) hasBindMounts() bool {
	directories, _ := filepath.Glob("/proc/[0-9]*") // The pattern is valid.
	isSearched := map[string]bool{}
	for _, directory := range directories {
		namespace, _ := os.Readlink(directory + "/ns/mnt")
		var root unix.Statx_t // A process sees only the mounts below its root directory.
		err := unix.Statx(unix.AT_FDCWD, directory+"/root", unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_MNT_ID, &root)
		if namespace += fmt.Sprint(root.Mnt_id, root.Ino); err != nil || isSearched[namespace] {
			continue
		}
		table, err := os.Open(directory + "/mountinfo")
		if err != nil {
			continue // The process has exited.
		}
		isSearched[namespace] = true
		mounts, _ := mountinfo.GetMountsFromReader(table, func(mount *mountinfo.Info) (isSkipped, isLast bool) {
			return unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) != fs.mountDevice || mount.Mountpoint == fs.mountpoint, false
		})
		if _ = table.Close(); len(mounts) > 0 {
			return true
		}
	}
	return false
}
