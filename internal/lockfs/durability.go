package lockfs

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// Linux answers syncfs without a request. So each change is durable before its reply, as it is on NFS.

// getWriteFlags returns the flags of pwritev2 for a write request with openFlags.
func (s *source) getWriteFlags(openFlags uint32) int {
	if s.isNFS {
		return getSyncFlags(openFlags)
	}
	return unix.RWF_SYNC
}

// flushChange makes the changes of target durable. They have taken effect, so a failure is only a warning.
func (fs *fileSystem) flushChange(target *node) {
	if fs.source.isNFS {
		return
	}
	if (target.isRegular() || target.isDirectory()) && flushPath(target.getPath(), unix.Fsync) == nil {
		return
	}
	// The mount may lack the permission to open target, and must not open a FIFO or a device.
	if err := flushPath((&node{descriptor: fs.source.descriptor}).getPath(), unix.Syncfs); err != nil {
		fs.warn(fmt.Sprintf("a change of inode %d may not survive a power failure: %v", target.inode, err))
	}
}

func flushPath(path string, flush func(descriptor int) error) error {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer closeDescriptor(descriptor)
	if err := flush(descriptor); !errors.Is(err, unix.EINVAL) { // Such a file system has nothing to flush.
		return err
	}
	return nil
}
