package lockfs

import (
	"cmp"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/backing"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

const (
	// forwardedOpenFlags omits O_APPEND, which fcntl can change and each write
	// carries, and O_DIRECT, whose alignment the request buffers do not have.
	forwardedOpenFlags = unix.O_ACCMODE | unix.O_SYNC | unix.O_DSYNC | unix.O_NOATIME
	// syncDataOnly is FUSE_FSYNC_FDATASYNC.
	syncDataOnly = 1
)

// handle is an open file or directory. It has a reference to its node, and a
// file's handle pins an open lock.
type handle struct {
	node *node
	// descriptor must be read with getHandleDescriptor, unless the handle is writable. Then deferred is nil.
	descriptor  int
	deferred    *deferredOpen
	accessMode  uint32
	isExecution bool
	pin         openPin
	// threadID has opened the file.
	threadID uint32
	// copiedTime is set if descriptor is a copy of a program, which had that modification time.
	copiedTime *unix.StatxTimestamp
	// writebackStatus is the first failure to write pages of the file. fileSystem.mutex guards it.
	writebackStatus fuse.Status
	hasReadPages    atomic.Bool
	// refusedThreadID has had its last read of pages refused by checkPageRead.
	refusedThreadID atomic.Uint32
	// backingID is zero without passthrough. changeTime is that of updateChangeTime, in nanoseconds.
	backingID  backing.ID
	changeTime atomic.Int64
}

func (h *handle) isWritable() bool { return h.accessMode != unix.O_RDONLY }

func (fs *fileSystem) addHandle(opened *handle) uint64 {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.lastID++
	fs.insertHandle(fs.lastID, opened)
	return fs.lastID
}

// insertHandle needs the mutex.
func (fs *fileSystem) insertHandle(id uint64, opened *handle) {
	fs.nodes.addReference(opened.node)
	opened.node.handleCount++
	opened.node.wasListed = opened.node.isDirectory()
	if opened.isWritable() {
		opened.node.writableCount++
	}
	fs.handles[id] = opened
}

func (fs *fileSystem) getHandle(id uint64) *handle {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.handles[id]
}

// Open implements fuse.RawFileSystem.
func (fs *fileSystem) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return fs.nodes.withNode(in.NodeId, func(target *node) error {
		if in.NodeId != target.id { // The pages of an alias are never invalidated.
			fs.moves.settleFile(target)
			return unix.ESTALE
		}
		from := newCaller(cancel, &in.InHeader)
		opened, err := fs.startOpen(from, target, in.Flags)
		if err != nil {
			return err
		}
		if err := fs.openSourceFile(from, opened, in); err != nil {
			fs.uses.unpin(opened.pin)
			return err
		}
		return fs.finishOpen(from, opened, in.Flags, out)
	})
}

func (fs *fileSystem) reopenFile(target *node, flags uint32) (int, error) {
	return unix.Open(target.getPath(), int(flags&forwardedOpenFlags)|fs.source.getOpenFlags(), 0)
}

// startOpen returns a handle without a descriptor. Its open lock keeps other nodes from deleting the file.
func (fs *fileSystem) startOpen(from caller, target *node, flags uint32) (opened *handle, err error) {
	opened = &handle{
		node: target, descriptor: noDescriptor, accessMode: flags & unix.O_ACCMODE, threadID: from.threadID,
		isExecution: flags&executionFlag != 0,
	}
	openClaim, dataClaim := claimHandle(opened), claimData(target, loftlock.PR)
	if opened.accessMode == unix.O_WRONLY {
		dataClaim.mode = loftlock.EX
	}
	fs.locks.requestLocks([]claim{dataClaim, openClaim}, (*lockcache.Entry).Request)
	opened.pin, err = fs.uses.pinOpenLock(from, openClaim)
	return opened, err
}

// finishOpen registers opened, which has its descriptor. It releases the handle after an error.
func (fs *fileSystem) finishOpen(from caller, opened *handle, flags uint32, out *fuse.OpenOut) (err error) {
	target := opened.node
	if call := fs.calls.findCall(from.threadID); call != nil {
		call.finish()
	}
	fs.mutex.Lock()
	if !target.wasOpened && !opened.isWritable() {
		go fs.scans.prefetchNextFrames(target.parent, target.name)
	}
	target.wasOpened = true
	fs.mutex.Unlock()
	out.Fh = fs.addHandle(opened)
	if out.OpenFlags, err = fs.openData(from, opened, flags); err == nil && fs.passthrough.usesPassthrough() {
		err = fs.passthrough.startPassthrough(opened, out)
	}
	if err != nil {
		fs.releaseHandle(out.Fh)
	}
	return err
}

// Flush implements fuse.RawFileSystem. The kernel sends it on every close.
func (fs *fileSystem) Flush(cancel <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	opened := fs.getHandle(in.Fh)
	var err error
	if opened.isWritable() {
		// A network file system reports write errors on close.
		var duplicate int
		if duplicate, err = unix.FcntlInt(uintptr(opened.descriptor), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			err = unix.Close(duplicate)
		}
	}
	from := newCaller(cancel, &in.InHeader)
	_ = fs.passthrough.publishMappedStores(from, opened) // The stores are in the source, and the attributes expire.
	fs.advisory.releaseProcessLocks(from, opened.node, in.LockOwner)
	fs.advisory.announceClose(from, opened.node, in.Fh)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return cmp.Or(opened.writebackStatus, toStatus(err))
}

// Release implements fuse.RawFileSystem. The kernel sends it after the last close and unmap.
func (fs *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) { fs.releaseHandle(in.Fh) }

func (fs *fileSystem) releaseHandle(id uint64) {
	opened := fs.getHandle(id)
	fs.advisory.releaseAdvisoryLocks(caller{}, opened.node, func(held *advisoryLock) bool { return held.handleID == id })
	fs.mutex.Lock()
	delete(fs.handles, id)
	if opened.isWritable() {
		opened.node.writableCount--
	}
	opened.node.handleCount--
	fs.closeData(opened)
	fs.mutex.Unlock()
	if opened.backingID != 0 {
		fs.passthrough.backingFiles.Release(opened.node.id)
	}
	fs.closeHandle(opened)
	fs.uses.unpin(opened.pin)
	fs.nodes.dropReference(opened.node)
}

// Fsync implements fuse.RawFileSystem.
func (fs *fileSystem) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	opened, from := fs.getHandle(in.Fh), newCaller(cancel, &in.InHeader)
	err := fs.waitUntilActive(from)
	if err == nil {
		err = fs.pages.writeRemotePages(from, opened.node)
	}
	if err == nil {
		err = fs.passthrough.publishMappedStores(from, opened)
	}
	if err != nil {
		return toStatus(err)
	}
	descriptor, err := fs.getHandleDescriptor(opened)
	if err != nil {
		return toStatus(err)
	}
	if in.FsyncFlags&syncDataOnly != 0 {
		return toStatus(unix.Fdatasync(descriptor))
	}
	return toStatus(unix.Fsync(descriptor))
}
