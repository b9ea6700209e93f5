package lockfs

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// The kernel reports no store to a mapping. The mount learns of it with the page's writeback, and the kernel discards
// the page even if that fails.

// sectorBytes is the unit of st_blocks.
const sectorBytes = 512

// errSpaceUnknown says that a read must be repeated under the next grant of the write lock.
var errSpaceUnknown = errors.New("the source may lack the space for the mapped pages")

func (fs *fileSystem) writePages(from caller, opened *handle, in *fuse.WriteIn, data []byte) (length int, err error) {
	defer func() {
		if err != nil {
			fs.recordWritebackError(opened.node, err)
		}
	}()
	fs.dropLaterPages(opened.node, int64(in.Offset)+int64(len(data)))
	pin, err := fs.pinForWriteback(caller{}, opened.node) // The stores need not be those of from.
	if err != nil {
		return 0, err
	}
	defer pin.Unpin()
	if err := fs.waitUntilActive(from); err != nil { // A pin during a revocation does not wait for that.
		return 0, err
	}
	defer fs.discardOvertakenAttributes(opened.node)
	if err := writeStores(opened.descriptor, data, int64(in.Offset)); err != nil {
		return 0, err
	}
	return len(data), nil
}

// writeStores writes data at offset as stores to a mapping do, which never extend the file.
func writeStores(descriptor int, data []byte, offset int64) error {
	size, err := readSize(descriptor)
	if err != nil {
		return err
	}
	return writeFull(descriptor, data[:max(min(int64(len(data)), int64(size)-offset), 0)], offset)
}

// recordWritebackError fails each later close of the handles through which target may be mapped. The kernel gives err
// only to the first close of any descriptor, whose result a program may not check.
func (fs *fileSystem) recordWritebackError(target *node, err error) {
	isNew := false
	fs.mutex.Lock()
	for _, opened := range fs.handles {
		if opened.node == target && opened.accessMode == unix.O_RDWR && opened.writebackStatus.Ok() {
			opened.writebackStatus, isNew = toStatus(err), true
		}
	}
	name := target.name
	fs.mutex.Unlock()
	if isNew && fs.lifetime.Err() == nil {
		fs.warn(fmt.Sprintf("stores through a mapping of %q (inode %d) are lost: %v", name, target.inode, err))
	}
}

// writeRemotePages returns once the other nodes have written back their earlier stores to target. A node has dirty
// pages only under the write lock in EX.
func (fs *fileSystem) writeRemotePages(from caller, target *node) error {
	if !target.isRegular() {
		return nil
	}
	return fs.withLocks(from, func() error { return nil }, claimData(target, loftlock.PR))
}

// checkSpaceForStores precedes the reply that gives the kernel pages, which opened has read. It returns ENOSPC, and so
// causes SIGBUS, if they are holes that the source has no space to fill. The caller has pinned the write lock.
func (fs *fileSystem) checkSpaceForStores(opened *handle, pages []byte, isRepeated bool) (err error) {
	target := opened.node
	fs.mutex.Lock()
	mayBeStored := target.cache.readWriteCount > 0
	fs.mutex.Unlock()
	if !mayBeStored || !fs.canMapDirectFiles.Load() { // Such a kernel also reads pages for read(2).
		return nil
	}
	addedBytes := countHoleBytes(target, pages)
	var usage unix.Statfs_t
	if addedBytes == 0 || unix.Fstatfs(target.descriptor, &usage) != nil || usage.Blocks == 0 {
		return nil
	}
	freeBytes, holeBytes := int64(usage.Bavail)*usage.Frsize, target.cache.holeBytes.Add(addedBytes)
	switch {
	case holeBytes <= freeBytes || opened.accessMode != unix.O_RDWR:
		return nil
	case holeBytes > addedBytes && !isRepeated:
		// The revocation allocates the pages that have had a store, and drops those that have only been read.
		fs.getLock(lockKey{target, writeSlot}).Release()
		err = errSpaceUnknown
	default:
		err = unix.ENOSPC
	}
	target.cache.holeBytes.Add(-addedBytes)
	return err
}

// countHoleBytes returns an upper bound of the bytes in pages for which the source has not allocated space in target.
func countHoleBytes(target *node, pages []byte) (holeBytes int64) {
	for page := range slices.Chunk(pages, int(pageBytes)) {
		if isZero(page) {
			holeBytes += pageBytes
		}
	}
	var stat unix.Statx_t
	if holeBytes == 0 || readStat(target.descriptor, "", &stat) != nil || stat.Blocks*sectorBytes >= stat.Size {
		return 0
	}
	return holeBytes
}

func isZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }
