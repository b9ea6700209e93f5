package lockfs

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// Linux answers syncfs without a request. So each change is durable before its reply, as it is on NFS.

// flushChange makes the changes of target durable. They have taken effect, so it leaves a failure to the next fsync.
func (fs *fileSystem) flushChange(target *node) {
	if fs.source.isNFS {
		return
	}
	if err := fs.source.flushFile(target); err != nil && !errors.Is(err, unix.EINVAL) { // EINVAL: there is nothing to flush.
		target.flushStatus.Store(int32(toStatus(err)))
		fs.warn(fmt.Sprintf("a change of inode %d may not have reached the disk: %v", target.inode, err))
	}
}

func (s *source) flushFile(target *node) error {
	const flags = unix.O_RDONLY | unix.O_NONBLOCK | unix.O_CLOEXEC
	if target.isRegular() || target.isDirectory() {
		if descriptor, err := unix.Open(target.getPath(), flags, 0); err == nil {
			defer closeDescriptor(descriptor)
			return unix.Fsync(descriptor)
		}
	}
	// The mount may lack the permission to open target, and must not open a FIFO or a device.
	root, err := unix.Openat(s.descriptor, ".", flags, 0)
	if err != nil {
		return err
	}
	defer closeDescriptor(root)
	return unix.Syncfs(root)
}
