package lockfs

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
	"unsafe"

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

func (c *pageCache) writePages(from caller, opened *handle, in *fuse.WriteIn, data []byte) (length int, err error) {
	fs := c.fs
	defer func() {
		if err != nil {
			c.recordWritebackError(opened.node, err)
		}
	}()
	fs.mutex.Lock()
	if cache := &opened.node.cache; cache.dropCount > 0 {
		cache.lastDirtyDrop = time.Now()
	}
	fs.mutex.Unlock()
	c.dropLaterPages(opened.node, int64(in.Offset)+int64(len(data)))
	pin, err := fs.pinForWriteback(caller{}, opened.node) // The stores need not be those of from.
	if err != nil {
		return 0, err
	}
	defer pin.Unpin()
	if err := fs.waitUntilActive(from); err != nil { // A pin during a revocation does not wait for that.
		return 0, err
	}
	defer fs.discardOvertakenAttributes(opened.node)
	defer fs.useDescriptors(opened.node)()
	if err := c.writeWithReserve(opened.node, len(data), func() error { return writeStores(opened.descriptor, data, int64(in.Offset)) }); err != nil {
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
func (c *pageCache) recordWritebackError(target *node, err error) {
	fs := c.fs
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
func (c *pageCache) writeRemotePages(from caller, target *node) error {
	if !target.isRegular() {
		return nil
	}
	return c.fs.locks.withLocks(from, func() error { return nil }, claimData(target, loftlock.PR))
}

// checkSpaceForStores precedes the reply that gives the kernel pages, which opened has read at offset. It reserves the space
// of their holes, or returns ENOSPC, and so causes SIGBUS. The caller has pinned the write lock.
func (c *pageCache) checkSpaceForStores(from caller, opened *handle, pages []byte, offset int64, isRepeated bool) (err error) {
	fs := c.fs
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
	read := byteRange{offset, offset + int64(len(pages))}
	isWritable := sync.OnceValue(func() bool {
		return opened.accessMode == unix.O_RDWR && inspectFaultingProcess(func() bool { return c.mayStore(from, target, read) }, true)
	})
	isReservable := holeBytes <= freeBytes/freeBytesPerReadOnlyByte || holeBytes <= freeBytes && isWritable()
	switch {
	case isReservable && c.reserveSpace(target, addedBytes) || !isWritable():
		return nil
	case holeBytes > addedBytes && !isRepeated:
		// The revocation allocates the pages that have had a store, and drops those that have only been read.
		fs.locks.getLock(lockKey{target, writeSlot}).Release()
		err = errSpaceUnknown
	case isAllocated(opened.descriptor, read) || unix.Fallocate(opened.descriptor, unix.FALLOC_FL_KEEP_SIZE, offset, int64(len(pages))) == nil:
	default:
		err = unix.ENOSPC
	}
	target.cache.holeBytes.Add(-addedBytes)
	return err
}

// mayStore reports whether from has a writable shared mapping of any of pages in target.
func (c *pageCache) mayStore(from caller, target *node, pages byteRange) bool {
	return slices.ContainsFunc(listWritableMappings(from.threadID), func(mapping fileMapping) bool {
		return mapping.device == c.fs.mountDevice && mapping.inode == target.inode &&
			pages.overlaps(byteRange{mapping.offset, mapping.offset + mapping.addresses.end - mapping.addresses.start})
	})
}

// isAllocated reports whether one extent covers requested. On a full XFS, fallocate fails even then.
func isAllocated(descriptor int, requested byteRange) bool {
	const mapExtentsCommand = 0xC020660B // FS_IOC_FIEMAP
	request := struct {
		start, length                int64
		_, _, maxExtentCount, _      uint32
		extentStart, _, extentLength int64
		_                            [4]uint64
	}{start: requested.start, length: requested.end - requested.start, maxExtentCount: 1}
	//nolint:gosec // Package unix has no function for this call.
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), mapExtentsCommand, uintptr(unsafe.Pointer(&request)))
	return errno == 0 && request.extentStart <= requested.start && request.extentStart+request.extentLength >= requested.end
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
