package lockfs

import (
	"golang.org/x/sys/unix"
)

// syncfsCapability is FUSE_HAS_SYNCFS of protocol 7.47. Without it, syncfs(2) sends no request. The kernel honors it only
// for root's mounts (journal/bug-syncfs-flushes-nothing.md).
const syncfsCapability = 1 << 44

// flush writes the whole file system of the source to its storage. The kernel has written the mapped pages of the mount.
func (s *source) flush() error {
	root, err := unix.Openat(s.descriptor, ".", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer closeDescriptor(root)
	return unix.Syncfs(root)
}
