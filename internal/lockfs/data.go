package lockfs

import (
	"errors"
	"math"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// openData prepares the kernel's cache for opened, which is a new handle with flags, and returns its FOPEN flags. The
// caller passes opened to closeData even after an error.
func (fs *fileSystem) openData(from caller, opened *handle, flags uint32) (openFlags uint32, err error) {
	target, required := opened.node, claimData(opened.node, loftlock.PR)
	fs.mutex.Lock()
	err = fs.registerData(opened)
	isContended := target.cache.hasRecentConflict(writeSlot)
	if target.cache.hasPages { // A mapping of opened could write to them.
		required.mode = target.cache.getPageMode()
	}
	lastCopy := target.cache.lastCopy
	fs.mutex.Unlock()
	if err == nil && lastCopy != nil && fs.mayDirtyPages(opened) {
		err = fs.waitForCopy(from, target, lastCopy)
	}
	if err != nil {
		return 0, err
	}
	// The page cache is only a cost for a file that is being written. But before Linux 6.6 a shared mapping needs it.
	// Even there an append avoids it, since the kernel would cache the data at an offset that may be outdated.
	isDirect := opened.isWritable() || isContended
	if !fs.canMapDirectFiles.Load() {
		isDirect = opened.accessMode == unix.O_WRONLY || opened.isWritable() && flags&unix.O_APPEND != 0
	}
	openFlags = fuse.FOPEN_KEEP_CACHE
	if isDirect {
		openFlags |= fuse.FOPEN_DIRECT_IO
	}
	defer fs.writeCalls.forgetReplacedSizes(target)
	defer fs.writeCalls.resetAppendOffset(target)
	if err := fs.sizes.lockAndSynchronizeSize(from, required); !isSizeDeferred(err) {
		return openFlags, err
	}
	return openFlags, nil
}

// mayDirtyPages reports whether opened permits a writable shared mapping of FUSE's page cache.
func (fs *fileSystem) mayDirtyPages(opened *handle) bool {
	return opened.accessMode == unix.O_RDWR && !fs.passthrough.usesPassthrough()
}

// registerData is undone by closeData. It needs the mutex.
func (fs *fileSystem) registerData(opened *handle) error {
	if fs.mayDirtyPages(opened) {
		opened.node.cache.readWriteCount++
		fs.pages.markMappable(opened.node)
	}
	return fs.openNodes.Add(opened.node.id)
}

// closeData follows the removal of opened from the counts of its node. It needs the mutex.
func (fs *fileSystem) closeData(opened *handle) {
	if fs.mayDirtyPages(opened) {
		opened.node.cache.readWriteCount--
	}
	if opened.node.cache.readWriteCount == 0 && fs.pages.mappableNodes[opened.node.inode] == opened.node {
		delete(fs.pages.mappableNodes, opened.node.inode)
	}
	if opened.node.cache.readWriteCount == 0 && fs.pages.getReserve(opened.node) != nil {
		fs.locks.getLock(lockKey{opened.node, writeSlot}).Release() // The revocation drops the holes, and frees their space.
	}
	opened.node.removeDeferredHandle(opened)
	if opened.node.writableCount == 0 {
		opened.node.abandonedWrite = nil // Its thread ID may be reused.
	}
	if opened.node.handleCount == 0 && opened.node.removalTimer != nil {
		fs.removals.watchRemoval(opened.node)
	}
	if opened.node.handleCount == 0 {
		opened.node.sizeBarrier.endSubscription()
		fs.openNodes.Remove(opened.node.id)
	}
}

// Read implements fuse.RawFileSystem. It copies the data, since a splice would
// read it after the lock is unpinned.
func (fs *fileSystem) Read(cancel <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	read := fs.pages.readPages
	if isDirect := in.ReadFlags&fuse.READ_LOCKOWNER != 0; isDirect {
		read = fs.readIntoBuffer
	} else if fs.passthrough.usesPassthrough() {
		return nil, fuse.Status(errUncachedFile)
	}
	length, err := read(newCaller(cancel, &in.InHeader), fs.getHandle(in.Fh), buffer[:in.Size], int64(in.Offset))
	return fuse.ReadResultData(buffer[:max(length, 0)]), toStatus(err)
}

func (fs *fileSystem) readDirectly(from caller, opened *handle, buffer []byte, offset int64) (length int, err error) {
	target := opened.node
	if !fs.canMapDirectFiles.Load() { // Such a kernel does not write the dirty pages back first.
		fs.pages.writeDirtyPages(target, byteRange{offset, offset + int64(len(buffer))})
	}
	err = fs.locks.withLocks(from, func() (err error) {
		if length, err = fs.readHandle(opened, buffer, offset); length > 0 {
			return nil // The next read reports an error.
		}
		return err
	}, claimData(target, loftlock.PR))
	return length, err
}

// readIntoBuffer is readDirectly for a program's buffer.
func (fs *fileSystem) readIntoBuffer(from caller, opened *handle, buffer []byte, offset int64) (int, error) {
	call := newThreadCall(from, fusedev.OpcodeRead, opened.node)
	length, err := fs.readDirectly(from, opened, buffer, offset)
	if err != nil {
		return 0, err
	}
	target := opened.node
	target.size.history.observeRequest(from)
	// The data may be that of an unfinished local write. A load of it would get SIGBUS past the kernel's size.
	if length > 0 && target.size.mayBeBelow(uint64(offset)+uint64(length)) {
		_ = fs.sizes.lockAndSynchronizeSize(from, claimData(target, loftlock.PR)) // The next access reports a failure.
	}
	return length, fs.pages.storeReadData(from, call, target, buffer[:length], offset)
}

// Write implements fuse.RawFileSystem.
func (fs *fileSystem) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	write := fs.writeData
	if isWriteback := in.WriteFlags&fuse.WRITE_CACHE != 0; isWriteback {
		write = fs.pages.writePages
	}
	length, err := write(newCaller(cancel, &in.InHeader), fs.getHandle(in.Fh), in, data)
	return uint32(max(length, 0)), toStatus(err)
}

// pinForWriteback pins the write lock of target in EX, for a change that another pin or the revocation may wait for.
func (fs *fileSystem) pinForWriteback(from caller, target *node) (lockcache.Pin, error) {
	if fs.lostLocks.hasLostLock(from.threadID) {
		return lockcache.Pin{}, errLocksUnavailable
	}
	for ; fs.locks.getLock(lockKey{target, writeSlot}).Mode() == loftlock.EX; time.Sleep(callPollInterval) {
		if pin, isPinned := fs.pages.pinHeldLock(target, loftlock.EX); isPinned {
			return pin, fs.locks.validatePin(pin, claimWriteback(target))
		}
		if err := fs.waitUntilActive(from); err != nil {
			return lockcache.Pin{}, err
		}
	}
	return fs.pinLock(from, claimWriteback(target))
}

func (fs *fileSystem) pinLock(from caller, required claim) (lockcache.Pin, error) {
	pins, err := fs.locks.pinLocks(from, required)
	if err != nil {
		return lockcache.Pin{}, err
	}
	return pins[0], nil
}

func (fs *fileSystem) writeData(from caller, opened *handle, in *fuse.WriteIn, data []byte) (length int, err error) {
	target, offset := opened.node, in.Offset
	target.size.beginChange()
	request := fs.writeCalls.beginWrite(from, target, in)
	defer func() { target.recordWriteResult(from, err) }()
	pin, err := fs.pinForWrite(from, target, request)
	if err != nil {
		fs.writeCalls.endWrite(target, request)
		return 0, err
	}
	defer pin.Unpin()
	defer fs.writeCalls.endWrite(target, request)
	previousSize, err := fs.readSizeForWrite(target, pin)
	if err != nil {
		return 0, err
	}
	if offset != previousSize && (request.isAppend || target.size.exactGrant.Load() != pin.Sequence()) {
		var isKnown bool
		if request.isAppend, isKnown = fs.writeCalls.isAppendCall(target, in); !isKnown {
			err = fs.writeCalls.checkUnknownWrite(opened, in, request, previousSize)
		}
	}
	if err != nil {
		_ = fs.sizes.synchronizeSize(from, target) // A repetition of the call needs that, and reports a failure of the source.
		return 0, err
	}
	flags := getSyncFlags(in.Flags)
	if request.isAppend {
		offset, flags = previousSize, flags|unix.RWF_APPEND
	}
	changed := byteRange{int64(min(offset, in.Offset)), int64(max(offset, in.Offset)) + int64(len(data))}
	var cached byteRange
	if request.isCached {
		cached = byteRange{int64(in.Offset), int64(in.Offset) + int64(len(data))}
	} else {
		if target.size.mayExceed(previousSize) { // A read would otherwise start a refresh that the write outdates.
			_ = fs.sizes.synchronizeSize(from, target) // The write reports a failure of the source.
		}
		fs.sizes.waitForRefreshes(target)
	}
	err = fs.pages.withoutPages(target, changed, cached, func() (err error) {
		if changed.end > int64(previousSize) {
			fs.sizes.waitForShortRead(target)
		}
		if err = fs.waitUntilActive(from); err == nil && in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
			err = fs.clearSetIDBits(in.Caller, target)
		}
		if err != nil {
			return err
		}
		write := func() (err error) {
			defer fs.useDescriptors(target)()
			length, err = unix.Pwritev2(opened.descriptor, [][]byte{data}, int64(offset), flags)
			return err
		}
		if request.isAppend && flags != unix.RWF_APPEND { // It may have failed only in its flush.
			return write()
		}
		return fs.removals.allocateSpace(write)
	})
	if err != nil {
		return 0, err
	}
	err = fs.finishChange(target, pin, dataChange{
		call: request.threadCall, previousSize: previousSize, size: max(previousSize, offset+uint64(length)),
		kernelEnd: in.Offset + uint64(length), isCached: request.isCached,
	})
	if offset != in.Offset {
		target.size.exactGrant.Store(0) // The further requests of the call have outdated offsets too.
	}
	return length, err
}

// getSyncFlags converts the flags of a request. The kernel adds those of pwritev2 to them, and sends no fsync.
func getSyncFlags(openFlags uint32) int {
	switch openFlags & unix.O_SYNC {
	case unix.O_SYNC:
		return unix.RWF_SYNC
	case unix.O_DSYNC:
		return unix.RWF_DSYNC
	}
	return 0
}

// pinForWrite pins the write lock of target in EX, and makes request its last write.
func (fs *fileSystem) pinForWrite(from caller, target *node, request *writeRequest) (lockcache.Pin, error) {
	if request.isInterrupted {
		return lockcache.Pin{}, unix.EINTR // The call returns the length of its earlier requests.
	}
	if request.isContinuation {
		return fs.pinForWriteback(from, target)
	}
	if request.isCached && !fs.lostLocks.hasLostLock(from.threadID) {
		return fs.pages.pinForPages(from, target, fs.pages.addPageRequest(from, target, pageRequest{byteRange: allPages, write: request}))
	}
	end := request.endOffset
	if request.isAppend {
		end = math.MaxUint64
	}
	pin, err := fs.sizes.pinDataForGrowth(from, target, end)
	if err == nil {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		target.lastWrite = request
	}
	return pin, err
}

// dataChange is a finished write, allocation or copy.
type dataChange struct {
	call               threadCall
	previousSize, size uint64
	// kernelEnd is the offset to which the reply extends the kernel's size.
	kernelEnd uint64
	isCached  bool
}

// finishChange gives the size after change to every node that has target open. pin has the write lock in EX.
func (fs *fileSystem) finishChange(target *node, pin lockcache.Pin, change dataChange) error {
	if target.cache.hasOutdatedMode.Swap(false) {
		fs.notifier.invalidateInode(target, attributesOnly, 0)
	}
	if change.kernelEnd > change.size && !change.isCached {
		fs.pages.finishPageReads(target)
	}
	var exactGrant uint64
	isExact := target.size.recordExtension(change.call, change.kernelEnd, change.size)
	if !change.isCached { // A refresh may wait for the last page of the write.
		fs.sizes.waitForRefreshes(target)
	}
	switch {
	case isExact:
		exactGrant = pin.Sequence()
	case change.kernelEnd > change.size:
		fs.sizes.repeatSynchronization(target)
	default:
		_ = fs.sizes.synchronizeSize(caller{}, target) // The next access reports a failure of the source.
	}
	target.size.exactGrant.Store(exactGrant)
	if change.size == change.previousSize {
		return nil
	}
	return fs.sizes.publishSize(target, pin)
}

// changeData runs apply, which changes the bytes in changed and may extend target. pin has the write lock in EX.
func (fs *fileSystem) changeData(
	from caller, opcode fusedev.Opcode, target *node, pin lockcache.Pin, changed byteRange, apply func() error,
) (err error) {
	change := dataChange{call: newThreadCall(from, opcode, target)}
	if change.previousSize, err = readSize(target.descriptor); err != nil {
		return err
	}
	fs.sizes.waitForRefreshes(target)
	applyErr := fs.pages.withoutPages(target, changed, byteRange{}, func() error {
		fs.sizes.waitForShortRead(target)
		if err := fs.waitUntilActive(from); err != nil {
			return err
		}
		defer fs.resumeDirectIO(target)
		return apply()
	})
	if change.size, err = readSize(target.descriptor); err != nil {
		return errors.Join(applyErr, err)
	}
	if applyErr == nil && change.size > change.previousSize {
		change.kernelEnd = change.size
	}
	return errors.Join(applyErr, fs.finishChange(target, pin, change))
}

// Fallocate implements fuse.RawFileSystem.
func (fs *fileSystem) Fallocate(cancel <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	opened, from := fs.getHandle(in.Fh), newCaller(cancel, &in.InHeader)
	opened.node.size.beginChange()
	pin, err := fs.sizes.pinDataForGrowth(from, opened.node, in.Offset+in.Length)
	if err != nil {
		return toStatus(err)
	}
	defer pin.Unpin()
	var zeroed byteRange
	if in.Mode&^unix.FALLOC_FL_KEEP_SIZE != 0 {
		zeroed = byteRange{int64(in.Offset), int64(in.Offset + in.Length)}
	}
	return toStatus(fs.changeData(from, fusedev.Opcode(in.Opcode), opened.node, pin, zeroed, func() error {
		if err := fs.clearSetIDBits(in.Caller, opened.node); err != nil {
			return err
		}
		var filled byteRange
		if in.Mode&unix.FALLOC_FL_PUNCH_HOLE == 0 {
			filled = byteRange{int64(in.Offset), int64(in.Offset + in.Length)}
		}
		return fs.pages.allocateWithReserve(opened.node, filled, func() error {
			return fs.removals.allocateSpace(func() error {
				return unix.Fallocate(opened.descriptor, in.Mode, int64(in.Offset), int64(in.Length))
			})
		})
	}))
}

// Lseek implements fuse.RawFileSystem. The kernel sends only SEEK_DATA and SEEK_HOLE.
func (fs *fileSystem) Lseek(cancel <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	opened := fs.getHandle(in.Fh)
	fs.pages.writeDirtyPages(opened.node, byteRange{int64(in.Offset), allPages.end}) // They may fill a hole.
	return toStatus(fs.locks.withLocks(newCaller(cancel, &in.InHeader), func() error {
		descriptor, err := fs.getHandleDescriptor(opened)
		if err != nil {
			return err
		}
		offset, err := unix.Seek(descriptor, int64(in.Offset), int(in.Whence))
		out.Offset = uint64(offset)
		return err
	}, claimData(opened.node, loftlock.PR)))
}
