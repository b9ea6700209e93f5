package lockfs

import (
	"errors"
	"sync"

	"golang.org/x/sys/unix"
)

// A store to a mapped hole needs space only at its writeback, when no call may be left to fail. Allocating the hole itself at
// the fault would let a load fill a sparse file and change its time. So the mount allocates as much in a file without a name,
// and frees that for the writeback. NFS has no such files, and its own mappings reserve nothing either.

// freeBytesPerReadOnlyByte limits the reserve for read-only mappings, whose pages only mprotect or another mapping can dirty.
const freeBytesPerReadOnlyByte = 64

// spaceReserve is the space for the holes of one file that the kernel has as pages.
type spaceReserve struct {
	// mutex guards the fields below, and is held during a writeback.
	mutex      sync.Mutex
	descriptor int
	sizeBytes  int64
}

func isOutOfSpace(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

func (c *pageCache) getReserve(target *node) *spaceReserve {
	value, _ := c.reserves.Load(target)
	reserve, _ := value.(*spaceReserve)
	return reserve
}

// reserveSpace returns false only if the source lacks addedBytes for target. The caller has pinned the write lock.
func (c *pageCache) reserveSpace(target *node, addedBytes int64) (hasSpace bool) {
	reserve := c.getReserve(target)
	if reserve == nil {
		descriptor, err := c.createReserveFile(target)
		if err != nil {
			return !isOutOfSpace(err)
		}
		if _, hasReserve := c.reserves.LoadOrStore(target, &spaceReserve{descriptor: descriptor}); hasReserve {
			closeDescriptor(descriptor)
		}
		return c.reserveSpace(target, addedBytes)
	}
	reserve.mutex.Lock()
	defer reserve.mutex.Unlock()
	err := unix.Fallocate(reserve.descriptor, 0, reserve.sizeBytes, addedBytes)
	if err == nil {
		reserve.sizeBytes += addedBytes
	} else {
		reserve.shrink(0) // A part may have been allocated.
	}
	return !isOutOfSpace(err)
}

// createReserveFile returns a file in the directory of target and with its owner, so that the same quotas apply, if it can.
func (c *pageCache) createReserveFile(target *node) (descriptor int, err error) {
	fs := c.fs
	if fs.source.isNFS {
		return noDescriptor, unix.EOPNOTSUPP
	}
	fs.mutex.Lock()
	parent := target.parent
	fs.mutex.Unlock()
	for _, directory := range []*node{parent, fs.root} {
		if directory == nil || fs.nodes.referenceWithDescriptor(directory, 0) != nil {
			continue
		}
		descriptor, err = unix.Openat(directory.descriptor, ".", unix.O_TMPFILE|unix.O_EXCL|unix.O_WRONLY|unix.O_CLOEXEC, 0)
		fs.nodes.dropReference(directory)
		var stat unix.Statx_t
		if err == nil && readStat(target.descriptor, "", &stat) == nil {
			_ = unix.Fchown(descriptor, int(stat.Uid), int(stat.Gid)) // A user's mount keeps its own.
		}
		if err == nil {
			break
		}
	}
	return descriptor, err
}

// shrink needs the mutex.
func (r *spaceReserve) shrink(freedBytes int64) {
	r.sizeBytes = max(r.sizeBytes-max(freedBytes, 0), 0)
	_ = unix.Ftruncate(r.descriptor, r.sizeBytes) // After a failure the space stays allocated until freeReserve.
}

// writeWithReserve runs write, which writes length bytes of the pages of target back, and gives it the space that it needs.
func (c *pageCache) writeWithReserve(target *node, length int, write func() error) error {
	reserve := c.getReserve(target)
	if reserve == nil {
		return write()
	}
	reserve.mutex.Lock()
	defer reserve.mutex.Unlock()
	var before, after unix.Statx_t
	statErr, previousBytes := readStat(target.descriptor, "", &before), reserve.sizeBytes
	err := write()
	for freedBytes := int64(length); isOutOfSpace(err) && reserve.sizeBytes > 0; freedBytes *= 2 {
		reserve.shrink(freedBytes)
		err = write()
	}
	if errors.Join(statErr, readStat(target.descriptor, "", &after)) == nil && after.Blocks > before.Blocks {
		reserve.shrink(int64(after.Blocks-before.Blocks)*sectorBytes - (previousBytes - reserve.sizeBytes))
	}
	return err
}

// trimReserve shrinks the reserve of target to the file's holes outside filled, and returns the freed bytes.
func (c *pageCache) trimReserve(target *node, filled byteRange) (freedBytes int64) {
	reserve := c.getReserve(target)
	if reserve == nil {
		return 0
	}
	reserve.mutex.Lock()
	defer reserve.mutex.Unlock()
	var stat unix.Statx_t
	if reserve.sizeBytes == 0 || readStat(target.descriptor, "", &stat) != nil {
		return 0
	}
	size := int64(stat.Size)
	holeBytes := size - max(int64(stat.Blocks)*sectorBytes, min(filled.end, size)-filled.start)
	neededBytes := (max(holeBytes, 0) + pageBytes - 1) / pageBytes * pageBytes
	freedBytes = max(reserve.sizeBytes-neededBytes, 0)
	reserve.shrink(freedBytes)
	return freedBytes
}

// trimReserves frees the space of holes that writes have filled or truncations have removed, and reports whether there was any.
func (c *pageCache) trimReserves() (hasFreedSpace bool) {
	for key := range c.reserves.Range {
		target, _ := key.(*node)
		if c.fs.nodes.referenceWithDescriptor(target, 0) == nil {
			hasFreedSpace = c.trimReserve(target, byteRange{}) > 0 || hasFreedSpace
			c.fs.nodes.dropReference(target)
		}
	}
	return hasFreedSpace
}

// allocateWithReserve runs allocate, which fills the holes of target in filled, and gives it their reserved space.
func (c *pageCache) allocateWithReserve(target *node, filled byteRange, allocate func() error) error {
	freedBytes := c.trimReserve(target, filled)
	err := allocate()
	if err != nil && freedBytes > 0 {
		c.reserveSpace(target, freedBytes)
	}
	return err
}

// freeReserve follows the end of all pages of target.
func (c *pageCache) freeReserve(target *node) {
	value, _ := c.reserves.LoadAndDelete(target)
	if reserve, hasReserve := value.(*spaceReserve); hasReserve {
		reserve.mutex.Lock()
		defer reserve.mutex.Unlock()
		closeDescriptor(reserve.descriptor)
		reserve.descriptor, reserve.sizeBytes = noDescriptor, 0
	}
}
