package lockfs

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// A mount whose process has ended is a stale mount. It fails every access, which keeps programs from writing to the
// directory below it. So it is removed only once its successor is in place (journal/mount-replacement.md).

// moveMountBeneath is MOVE_MOUNT_BENEATH of Linux 6.5.
const moveMountBeneath = 0x200

// inspectDirectory returns the canonical form of path, and whether it is a stale mount. It triggers no automount.
func inspectDirectory(path string) (canonicalPath string, isStale bool, err error) {
	directory, err := os.OpenFile(path, unix.O_PATH, 0)
	if err != nil {
		return "", false, err
	}
	defer directory.Close()
	if isStale = errors.Is(unix.Fstatfs(int(directory.Fd()), new(unix.Statfs_t)), unix.ENOTCONN); !isStale {
		info, err := directory.Stat()
		if err != nil {
			return "", false, err
		}
		if !info.IsDir() {
			return "", false, fmt.Errorf("%q is not a directory", path)
		}
	}
	canonicalPath, err = os.Readlink(fmt.Sprint("/proc/self/fd/", directory.Fd()))
	return canonicalPath, isStale, err
}

func isStaleMount(path string) bool {
	_, isStale, _ := inspectDirectory(path)
	return isStale
}

// getMountTarget returns the path by which this process can reach the mountpoint before it is mounted.
func (o *Options) getMountTarget() string {
	if target, err := os.Readlink(o.MountpointLink); err == nil && target == o.Mountpoint {
		return o.MountpointLink
	}
	return o.Mountpoint
}

// readDevice returns st_dev of path without a request to its file system.
func readDevice(path string) (uint64, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC|unix.AT_NO_AUTOMOUNT, 0, &stat)
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor), err
}

// hasStackedMounts reports whether mountpoint has a Loftlock mount directly on top of another.
func hasStackedMounts(mountpoint string) bool {
	mounts, _ := mountinfo.GetMounts(func(mount *mountinfo.Info) (isSkipped, isLast bool) {
		return mount.Mountpoint != mountpoint || mount.FSType != "fuse.loftlock", false
	}) // Without the table, stale mounts only accumulate.
	return slices.ContainsFunc(mounts, func(upper *mountinfo.Info) bool {
		return slices.ContainsFunc(mounts, func(lower *mountinfo.Info) bool { return upper.Parent == lower.ID })
	})
}

// attachment is this process's entry in the mount table.
type attachment struct {
	mountpoint string
	// staleDevice is st_dev of the stale mount that it has replaced or covers, or zero.
	staleDevice uint64
}

// attachMount creates the connection, and replaces a stale mount with it. It tries root first if other users have access.
func attachMount(options *Options, subtype string, root *subdirectoryRoot) (device fusedev.Device, attached attachment, err error) {
	target := options.getMountTarget()
	mountOptions := fusedev.MountOptions{Source: options.Source, Subtype: subtype, AllowOther: options.AllowOther}
	attached.mountpoint = options.Mountpoint
	if isStaleMount(target) && hasStackedMounts(options.Mountpoint) {
		if err := fusedev.Detach(target); err != nil {
			return 0, attached, err
		}
	}
	if isStaleMount(target) {
		if attached.staleDevice, err = readDevice(target); err != nil {
			return 0, attached, err
		}
	}
	if options.AllowOther {
		device, err = root.mount(target, mountOptions)
	}
	if !options.AllowOther || err != nil { // A chroot or a seccomp filter may prevent the faster form.
		device, err = fusedev.Mount(target, mountOptions)
	}
	switch {
	case attached.staleDevice == 0:
	case err == nil:
		err = removeCoveredMount(target)
	case os.Geteuid() != 0 && unix.Access("/dev/fuse", unix.R_OK|unix.W_OK) == nil && fusedev.Detach(target) == nil:
		device, err = fusedev.Mount(target, mountOptions) // fusermount3 refuses a stale mountpoint.
	}
	return device, attached, err
}

// removeCoveredMount removes the second mount from the top of mountpoint, if the kernel can do that.
func removeCoveredMount(mountpoint string) error {
	clone, err := unix.OpenTree(unix.AT_FDCWD, mountpoint, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return nil //nolint:nilerr // detachStaleMount removes it later.
	}
	defer closeDescriptor(clone)
	attachClone := func(flags int) error {
		return unix.MoveMount(clone, "", unix.AT_FDCWD, mountpoint, unix.MOVE_MOUNT_F_EMPTY_PATH|flags)
	}
	if err := fusedev.Detach(mountpoint); err != nil {
		return err
	}
	if attachClone(moveMountBeneath) != nil {
		return os.NewSyscallError("move_mount", attachClone(0))
	}
	return fusedev.Detach(mountpoint)
}

// detachStaleMount follows an unmount, which may have uncovered the stale mount.
func (a attachment) detachStaleMount() error {
	if device, _ := readDevice(a.mountpoint); device != a.staleDevice || !isStaleMount(a.mountpoint) {
		return nil
	}
	return fusedev.Detach(a.mountpoint)
}

// enterPrivateMountNamespace keeps the later mounts and unmounts of the calling thread from all others.
func enterPrivateMountNamespace() error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return err
	}
	return unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "")
}

// runBelowStaleMount runs operation on a thread for which mountpoint has no stale mount. It needs root.
func runBelowStaleMount(mountpoint string, operation func() error) error {
	result := make(chan error)
	go runOnPrivateThread(func() {
		err := enterPrivateMountNamespace()
		for err == nil && isStaleMount(mountpoint) {
			err = fusedev.Detach(mountpoint)
		}
		if err == nil {
			err = operation()
		}
		result <- err
	})
	return <-result
}
