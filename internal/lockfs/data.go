package lockfs

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

const (
	// maxRequestBytes is the size at which the kernel splits a read or a write.
	maxRequestBytes = 1 << 20
	// minSplitAppendBytes is the size from which an append may be one part of a
	// system call. The kernel's limit counts pages, and some are partly filled.
	minSplitAppendBytes = maxRequestBytes / 2
	// appendHoldTimeout is how long the next part of an append is waited for.
	appendHoldTimeout = time.Second
	// maxCopyBytes bounds how long one copy_file_range pins its locks.
	maxCopyBytes = 64 << 20
)

// Read implements fuse.RawFileSystem. It copies the data, since a splice would
// read it after the lock is unpinned.
func (fs *fileSystem) Read(cancel <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	opened, from := fs.getHandle(in.Fh), newCaller(cancel, &in.InHeader)
	required := claimData(opened.node, loftlock.PR)
	var err error
	if isDirect := in.ReadFlags&fuse.READ_LOCKOWNER != 0; isDirect {
		err = fs.pinLocks(from, required)
	} else {
		err = fs.pinForPages(from, opened.node, &pageRead{start: int64(in.Offset), end: int64(in.Offset) + int64(in.Size)})
	}
	if err != nil {
		return nil, toStatus(err)
	}
	defer fs.unpinLocks(required)
	length, err := unix.Pread(opened.descriptor, buffer[:in.Size], int64(in.Offset))
	return fuse.ReadResultData(buffer[:max(length, 0)]), toStatus(err)
}

// pinForPages pins the write lock of target for a read into the page cache.
func (fs *fileSystem) pinForPages(from caller, target *node, read *pageRead) (err error) {
	cache := &target.cache
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	cache.pendingReads = append(cache.pendingReads, read)
	for required := (claim{node: target, slot: writeSlot, mode: loftlock.PR, read: read}); ; {
		if cache.readWriteCount > 0 {
			required.mode = loftlock.EX
		}
		fs.mutex.Unlock()
		err = fs.pinLocks(from, required)
		fs.mutex.Lock()
		if err != nil || read.isForced || required.mode == loftlock.EX || cache.readWriteCount == 0 {
			break
		}
		fs.unpin(required) // The file was opened for writing meanwhile.
	}
	index := slices.Index(cache.pendingReads, read)
	cache.pendingReads = slices.Delete(cache.pendingReads, index, index+1)
	if err == nil {
		cache.hasPages, cache.lastPageRead = true, time.Now()
	}
	return err
}

// Write implements fuse.RawFileSystem.
func (fs *fileSystem) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	opened, from := fs.getHandle(in.Fh), newCaller(cancel, &in.InHeader)
	required := claimData(opened.node, loftlock.EX)
	required.isWriteback = in.WriteFlags&fuse.WRITE_CACHE != 0
	isAppend := in.Flags&unix.O_APPEND != 0 && !required.isWriteback
	var err error
	if !required.isWriteback && fs.takeAppendHold(opened.node, func(*appendHold) bool { return true }) {
		err = fs.waitUntilActive(from)
	} else if err = fs.pinLocks(from, required); err != nil {
		return 0, toStatus(err)
	}
	if err == nil && in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		err = fs.clearSetIDBits(opened.descriptor)
	}
	length := 0
	if err == nil && isAppend {
		// in.Offset is the kernel's last known size, which another node may have changed.
		length, err = unix.Pwritev2(opened.descriptor, [][]byte{data}, 0, unix.RWF_APPEND)
	} else if err == nil {
		length, err = unix.Pwrite(opened.descriptor, data, int64(in.Offset))
	}
	if isAppend && length >= minSplitAppendBytes {
		fs.startAppendHold(from, opened.node)
	} else {
		fs.unpinLocks(required)
	}
	return uint32(max(length, 0)), toStatus(err)
}

// startAppendHold keeps the caller's pin of the write lock for the next write.
// FUSE does not mark the last part of a write, so the hold ends with a smaller
// write, a close by the same thread or appendHoldTimeout. The kernel serializes
// a file's appends.
func (fs *fileSystem) startAppendHold(from caller, target *node) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if target.appendHold != nil {
		fs.unpin(claimData(target, loftlock.EX))
		return
	}
	hold := &appendHold{threadID: from.threadID}
	hold.timer = time.AfterFunc(appendHoldTimeout, func() {
		fs.endAppendHold(target, func(current *appendHold) bool { return current == hold })
	})
	target.appendHold = hold
}

// appendHold is a pin that lasts between two requests.
type appendHold struct {
	timer    *time.Timer
	threadID uint32
}

// takeAppendHold passes the pin of the hold of target to the caller, if isSelected.
func (fs *fileSystem) takeAppendHold(target *node, isSelected func(*appendHold) bool) bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	hold := target.appendHold
	if hold == nil || !isSelected(hold) {
		return false
	}
	hold.timer.Stop()
	target.appendHold = nil
	return true
}

func (fs *fileSystem) endAppendHold(target *node, isSelected func(*appendHold) bool) {
	if fs.takeAppendHold(target, isSelected) {
		fs.unpinLocks(claimData(target, loftlock.EX))
	}
}

// Fallocate implements fuse.RawFileSystem.
func (fs *fileSystem) Fallocate(cancel <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	opened := fs.getHandle(in.Fh)
	return toStatus(fs.withLocks(newCaller(cancel, &in.InHeader), func() error {
		return unix.Fallocate(opened.descriptor, in.Mode, int64(in.Offset), int64(in.Length))
	}, claimData(opened.node, loftlock.EX)))
}

// Lseek implements fuse.RawFileSystem. The kernel sends only SEEK_DATA and SEEK_HOLE.
func (fs *fileSystem) Lseek(cancel <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	opened := fs.getHandle(in.Fh)
	return toStatus(fs.withLocks(newCaller(cancel, &in.InHeader), func() error {
		offset, err := unix.Seek(opened.descriptor, int64(in.Offset), int(in.Whence))
		out.Offset = uint64(offset)
		return err
	}, claimData(opened.node, loftlock.PR)))
}

// CopyFileRange implements fuse.RawFileSystem.
func (fs *fileSystem) CopyFileRange(cancel <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	source, destination := fs.getHandle(in.FhIn), fs.getHandle(in.FhOut)
	claims := []claim{claimData(destination.node, loftlock.EX)}
	if source.node != destination.node {
		claims = append(claims, claimData(source.node, loftlock.PR))
	}
	length := 0
	err := fs.withLocks(newCaller(cancel, &in.InHeader), func() (err error) {
		length, err = unix.CopyFileRange(source.descriptor, new(int64(in.OffIn)), destination.descriptor, new(int64(in.OffOut)), int(min(in.Len, maxCopyBytes)), 0)
		return err
	}, claims...)
	return uint32(max(length, 0)), toStatus(err)
}
