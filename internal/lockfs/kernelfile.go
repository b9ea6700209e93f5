package lockfs

import (
	"encoding/binary"
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// fuseHandleType is FILEID_INO64_GEN: the halves of a node ID, and a generation.
const fuseHandleType = 0x81

// openKernelFile returns an O_PATH descriptor of target on this mount, or noDescriptor. A path would need lookups,
// which can wait for other locks. It needs the size's mutex.
func (k *kernelNotifier) openKernelFile(from caller, target *node) int {
	fs := k.fs
	if target == fs.root && fs.owner.Uid != 0 {
		if descriptor, err := unix.Open(fs.mountpoint, pathFlags, 0); err == nil {
			return k.keepIfTarget(descriptor, target)
		}
	}
	if fs.owner.Uid == 0 {
		if descriptor := k.openKernelFileAsRoot(target); descriptor != noDescriptor {
			return descriptor
		}
	}
	return k.openProcessFile(from, target)
}

func (k *kernelNotifier) openKernelFileAsRoot(target *node) int {
	opened := make(chan int)
	// The calling thread may have the credentials of a program.
	go k.fs.sizes.runOwnRequests(nil, func() { opened <- k.openByNodeID(target) })
	return k.keepIfTarget(<-opened, target)
}

// openByNodeID needs CAP_DAC_READ_SEARCH. It selects the mount through the thread's working directory, since a
// permanent descriptor would prevent the unmount. The thread stays in /, so a mount that serves must not use a relative path.
func (k *kernelNotifier) openByNodeID(target *node) int {
	if unix.Unshare(unix.CLONE_FS) != nil || unix.Chdir(k.fs.mountpoint) != nil {
		return noDescriptor
	}
	defer func() { checkRestoration(unix.Chdir("/")) }()
	var handle []byte
	for _, word := range []uint32{uint32(target.id >> 32), uint32(target.id), 0} {
		handle = binary.NativeEndian.AppendUint32(handle, word)
	}
	descriptor, err := unix.OpenByHandleAt(unix.AT_FDCWD, unix.NewFileHandle(fuseHandleType, handle), pathFlags)
	if err != nil {
		return noDescriptor
	}
	return descriptor
}

// openProcessFile finds target among the descriptors of from, or of every process if from is empty.
func (k *kernelNotifier) openProcessFile(from caller, target *node) int {
	openPath := func(path string) int {
		descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return noDescriptor
		}
		return k.keepIfTarget(descriptor, target)
	}
	if descriptor := openPath(target.size.descriptorHint); descriptor != noDescriptor {
		return descriptor
	}
	pattern := "/proc/[0-9]*/fd/*"
	if from.threadID != 0 {
		pattern = fmt.Sprintf("/proc/%d/fd/*", from.threadID)
	}
	paths, _ := filepath.Glob(pattern) // The pattern is valid.
	for _, path := range paths {
		if descriptor := openPath(path); descriptor != noDescriptor {
			target.size.descriptorHint = path
			return descriptor
		}
	}
	return noDescriptor
}

// keepIfTarget returns descriptor if it is of target on this mount. Otherwise it closes it, and returns noDescriptor.
func (k *kernelNotifier) keepIfTarget(descriptor int, target *node) int {
	var stat unix.Statx_t
	err := readCachedStat(descriptor, "", &stat)
	if err == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == k.fs.mountDevice && stat.Ino == target.inode {
		return descriptor
	}
	closeDescriptor(descriptor)
	return noDescriptor
}

// readCachedStat is readStat without a request to the file system.
func readCachedStat(directory int, name string, stat *unix.Statx_t) error {
	const flags = unix.AT_EMPTY_PATH | unix.AT_SYMLINK_NOFOLLOW | unix.AT_STATX_DONT_SYNC
	return unix.Statx(directory, name, flags, unix.STATX_BASIC_STATS, stat)
}

// readMountInode returns the inode number of the file at path, if that is on this mount. It sends no request for a
// link in /proc.
func (k *kernelNotifier) readMountInode(path string) (inode uint64, isOnMount bool) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &stat)
	return stat.Ino, err == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == k.fs.mountDevice
}
