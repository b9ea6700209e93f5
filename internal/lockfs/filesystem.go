// Package lockfs is a FUSE passthrough file system that takes Loftlock's locks
// for unmodified programs. docs/mount.md describes its behavior.
//
// Two rules prevent deadlock. An operation pins locks in ascending order of
// inode number and then of slot. A revocation waits only for those pins and for
// kernel invalidations, none of which waits for a cluster lock.
package lockfs

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// fileSystem implements fuse.RawFileSystem. The raw interface is necessary
// because only it passes the lock owner on close.
type fileSystem struct {
	fuse.RawFileSystem // answers ENOSYS

	client       *loftlock.Client // nil if locks are disabled
	lockspace    string
	server       *fuse.Server
	device       uint64 // of the source directory
	owner        fuse.Owner
	maxIdleCount int
	// lifetime ends when the mount stops serving.
	lifetime context.Context

	// mutex guards the fields below and the mutable fields of every node and
	// lock. It is not held while waiting for the source or for the cluster.
	mutex        sync.Mutex
	nodesByID    map[uint64]*node
	nodesByInode map[uint64]*node
	idleNodes    list.List // of *node, the most recently used first
	handles      map[uint64]*handle
	advisory     map[*node]map[advisoryOwner]*advisoryLock
	lastID       uint64 // of a node or a handle
	// coherenceLockCount is the number of held meta and write locks.
	coherenceLockCount int
}

func (fs *fileSystem) String() string { return "loftlock" }

// Init implements fuse.RawFileSystem.
func (fs *fileSystem) Init(server *fuse.Server) { fs.server = server }

// StatFs implements fuse.RawFileSystem.
func (fs *fileSystem) StatFs(_ <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return fs.withNode(header.NodeId, func(target *node) error {
		var usage syscall.Statfs_t
		err := syscall.Fstatfs(target.descriptor, &usage)
		out.FromStatfsT(&usage)
		return err
	})
}

// toStatus returns the errno in err, and EIO for any other error.
func toStatus(err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	if errno, isErrno := errors.AsType[unix.Errno](err); isErrno {
		return fuse.Status(errno)
	}
	return fuse.EIO
}

func closeDescriptor(descriptor int) {
	_ = unix.Close(descriptor) // Flush has reported any write error.
}
