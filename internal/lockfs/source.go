package lockfs

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
)

// coherentTypes are the file system types that show a finished change to every reader, with stable inode numbers.
var coherentTypes = []string{
	// All mounts of these are on one machine, as in a local cluster.
	"bcachefs", "btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "ramfs", "rootfs", "tmpfs", "xfs", "zfs",
	// These never change.
	"erofs", "squashfs",
	// These keep the caches of their clients coherent.
	"ceph", "gfs2", "gpfs", "lustre", "ocfs2", //nolint:misspell // Lustre is a name.
}

// unsafeNFSOptions says why each option defeats the measures of nfs.go.
var unsafeNFSOptions = map[string]string{
	"soft":      "a write that has timed out may reach the server after its lock is released",
	"softerr":   "a write that has timed out may reach the server after its lock is released",
	"softreval": "cached attributes are used when the server does not answer",
}

// source is the directory that the mount serves.
type source struct {
	// descriptor has O_PATH.
	descriptor int
	root       identity
	device     uint64
	isNFS      bool
	// hasNFSClients is 1 once isSharedWithNFS holds for a source other than NFS. It is accessed atomically.
	hasNFSClients uint32
	// fileSystemType is as in /proc/mounts.
	fileSystemType string
	// pathInFileSystem starts at the root of the file system, or of the NFS server.
	pathInFileSystem string
}

// openSource refuses a path whose file system cannot be made coherent, unless isAssumedCoherent.
func openSource(path string, isAssumedCoherent bool) (opened source, err error) {
	// O_DIRECTORY triggers an automount.
	opened.descriptor, err = unix.Open(path, pathFlags|unix.O_DIRECTORY, 0)
	if err != nil {
		return opened, err
	}
	defer func() {
		if err != nil {
			closeDescriptor(opened.descriptor)
		}
	}()
	var stat unix.Statx_t
	if err := readStat(opened.descriptor, "", &stat); err != nil {
		return opened, err
	}
	mount, err := readMountInfo(opened.descriptor)
	if err != nil {
		return opened, err
	}
	opened.root, opened.device = readIdentity(opened.descriptor, "", &stat), unix.Mkdev(stat.Dev_major, stat.Dev_minor)
	opened.isNFS = isNFSType(mount.FSType)
	opened.fileSystemType, opened.pathInFileSystem = mount.FSType, readPathInFileSystem(opened.descriptor, mount)
	if isAssumedCoherent {
		return opened, nil
	}
	return opened, checkCoherence(mount.FSType, strings.Split(mount.VFSOptions, ","))
}

func isNFSType(fileSystemType string) bool {
	return fileSystemType == "nfs" || fileSystemType == "nfs4"
}

func checkCoherence(fileSystemType string, options []string) error {
	if slices.Contains(coherentTypes, fileSystemType) {
		return nil
	}
	if !isNFSType(fileSystemType) {
		return fmt.Errorf("file system type %q is not known to be coherent: its caches may serve stale data, "+
			"and its inode numbers may differ between nodes; use --assume-coherent if neither is the case",
			fileSystemType)
	}
	for _, option := range options {
		if cause, isUnsafe := unsafeNFSOptions[option]; isUnsafe {
			return fmt.Errorf("NFS mount option %q is not coherent, because %s; remove it, or use --assume-coherent",
				option, cause)
		}
	}
	return nil
}

// readMountInfo returns the mount that contains descriptor.
func readMountInfo(descriptor int) (*mountinfo.Info, error) {
	mountID, isKnown := callerinfo.ReadNumber(uint32(os.Getpid()), fmt.Sprint("fdinfo/", descriptor), "mnt_id", 10)
	mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (isSkipped, isLast bool) {
		return !isKnown || uint64(mount.ID) != mountID, false
	})
	if len(mounts) == 0 { // A chroot hides the mount that contains it.
		return &mountinfo.Info{FSType: "unknown", Root: "/", Mountpoint: "/"}, err
	}
	return mounts[0], err
}

// readPathInFileSystem returns source.pathInFileSystem for descriptor, which is in mount.
func readPathInFileSystem(descriptor int, mount *mountinfo.Info) string {
	export := ""
	if isNFSType(mount.FSType) {
		_, export, _ = strings.Cut(mount.Source, ":/")
	}
	path, _ := os.Readlink(fmt.Sprint("/proc/thread-self/fd/", descriptor)) // The descriptor is open.
	return filepath.Join("/", export, mount.Root, strings.TrimPrefix(path, mount.Mountpoint))
}

// reopenByHandle returns an O_PATH descriptor of target, or else failure. It needs CAP_DAC_READ_SEARCH.
func (s *source) reopenByHandle(target *node, failure error) (int, error) {
	root, err := unix.Openat(s.descriptor, ".", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return noDescriptor, failure
	}
	defer closeDescriptor(root)
	descriptor, err := unix.OpenByHandleAt(root, unix.NewFileHandle(target.handleType, []byte(target.fileHandle)),
		pathFlags)
	if err != nil {
		return noDescriptor, failure
	}
	return descriptor, nil
}
