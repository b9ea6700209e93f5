package lockfs

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

const (
	// conflictTimeout is how long after a conflict the kernel is not given what is expensive to invalidate.
	conflictTimeout = 2 * time.Second
	// stableFileAge is the time since its last change after which a file gets mountlink.LongCacheTimeout.
	stableFileAge = 10 * time.Second
	// notifyRetryInterval separates notifications for an inode that the kernel is creating or evicting.
	notifyRetryInterval = 200 * time.Microsecond
	// attributesOnly is the offset of a notification that keeps the pages.
	attributesOnly = -1
)

// kernelCache records what the kernel may have cached for a node.
type kernelCache struct {
	// hasAttributes is set per slot, since either lock's release must wait for an invalidation.
	hasAttributes [writeSlot + 1]bool
	// hasOutdatedMode is set during a change that clears set-ID bits. The kernel keeps its mode after a write.
	hasOutdatedMode atomic.Bool
	// conflictDeadlines is the boot time until which each lock counts as contended.
	conflictDeadlines [slotCount]time.Duration
	readers           attributeReaders

	hasPages      bool
	lastPageRead  time.Time
	pageReadCount uint64
	// dropCount is the number of running calls of dropPages. lastDirtyDrop is the last writeback during one.
	dropCount     int
	lastDirtyDrop time.Time
	// activeReadCount is the number of reads into the page cache that have a pin.
	activeReadCount atomic.Int32
	// recentReads are the last reads into the page cache since the last write.
	recentReads []byteRange
	// readWriteCount is the number of handles that permit a writable shared mapping.
	readWriteCount int
	pageRequests   []*pageRequest
	exclusion      *pageExclusion
	// exclusionMutex is held by the owner of exclusion.
	exclusionMutex sync.Mutex
	lastCopy       *copyCall
	// holeBytes bounds the space that the writeback of the pages can allocate in the source.
	holeBytes atomic.Int64
}

func (c *kernelCache) recordConflict(index slot) {
	c.conflictDeadlines[index] = boottime.Now() + conflictTimeout
}

func (c *kernelCache) hasRecentConflict(index slot) bool {
	return c.conflictDeadlines[index] != 0 && boottime.Now() < c.conflictDeadlines[index]
}

// kernelNotifier bounds and invalidates the kernel's caches, and waits for the kernel's locks.
type kernelNotifier struct {
	fs *fileSystem
	// blockingCallCount is the number of threads that wait for the kernel, which may itself wait for this process.
	blockingCallCount atomic.Int64
	// hadBackingDevice says that getBackingDevicePath has existed.
	hadBackingDevice bool
	barrierProbe     barrierProbe
}

// getCacheTimeout returns how long the kernel may use what it is told under a lock: maxTimeout, but never past the lease.
func (k *kernelNotifier) getCacheTimeout(maxTimeout time.Duration) time.Duration {
	remaining, _ := k.fs.client.Lease()
	timeout := max(min(remaining-mountlink.CacheTimeoutMargin, maxTimeout), 0)
	k.extendCacheDeadline(timeout)
	return timeout
}

// extendCacheDeadline precedes a reply with timeout. If the mount ends, the daemon keeps its locks until that deadline.
func (k *kernelNotifier) extendCacheDeadline(timeout time.Duration) {
	stored, negated := k.fs.advisory.record.negatedCacheDeadline, -int64(boottime.Now()+timeout)
	for previous := stored.Load(); negated < previous && !stored.CompareAndSwap(previous, negated); {
		previous = stored.Load()
	}
}

// getRemainingCacheTime returns the time until all replies have expired, without mountlink.CacheTimeoutMargin.
func (k *kernelNotifier) getRemainingCacheTime() time.Duration {
	return time.Duration(-k.fs.advisory.record.negatedCacheDeadline.Load()) - boottime.Now()
}

// getAttributeTimeout returns the timeout for attributes, which are those of target. It is long for a file that is unlikely to
// change. A directory's stays short, and so ends every path walk soon after the mount has failed. With passthrough, a store to a
// mapping changes the attributes without a lock.
func (k *kernelNotifier) getAttributeTimeout(target *node, attributes *fuse.Attr) time.Duration {
	if target.isDirectory() || target.isFIFO() || k.fs.passthrough.usesPassthrough() ||
		k.fs.advisory.record.changes.CacheOffset == 0 || time.Since(attributes.ChangeTime()) < stableFileAge {
		return k.getCacheTimeout(mountlink.MaxCacheTimeout)
	}
	return k.getCacheTimeout(mountlink.LongCacheTimeout)
}

// runBlockingCall runs a system call that may wait uninterruptibly for a reply of this process.
func (k *kernelNotifier) runBlockingCall(call func()) {
	k.blockingCallCount.Add(1)
	defer k.blockingCallCount.Add(-1)
	k.fs.gate.runCounted(true, call)
}

func (k *kernelNotifier) invalidateAttributes(key lockKey) {
	fs := k.fs
	fs.mutex.Lock()
	hasAttributes := key.node.cache.hasAttributes[key.slot]
	fs.mutex.Unlock()
	if !hasAttributes {
		return
	}
	err := k.notifyKernel(key.node, func() error { return fs.kernel.InvalidateInode(key.node.id, attributesOnly, 0) })
	// After an abort of the connection, the kernel keeps its caches for the files that are in use.
	for err != nil && k.getRemainingCacheTime() > -mountlink.CacheTimeoutMargin && !k.isFileSystemFreed() {
		time.Sleep(mountlink.CacheTimeoutMargin)
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	key.node.cache.hasAttributes[key.slot] = false
}

// getBackingDevicePath returns a path that exists, if sysfs is mounted, as long as the kernel has the mount's file system.
func (k *kernelNotifier) getBackingDevicePath() string {
	return fmt.Sprintf("/sys/class/bdi/%d:%d", unix.Major(k.fs.mountDevice), unix.Minor(k.fs.mountDevice))
}

// isFileSystemFreed tells an unmount from an abort, which end the connection alike.
func (k *kernelNotifier) isFileSystemFreed() bool {
	return k.hadBackingDevice && errors.Is(unix.Access(k.getBackingDevicePath(), unix.F_OK), unix.ENOENT)
}

// invalidateInode invalidates the attributes of target and its pages in a range. A
// length of zero extends to the end of the file.
func (k *kernelNotifier) invalidateInode(target *node, offset, length int64) {
	_ = k.notifyKernel(target, func() error { return k.fs.kernel.InvalidateInode(target.id, offset, length) })
}

// notifyKernel runs notify, which sends a notification for target. It fails only if the connection has ended.
//
// The kernel answers ENOENT while it has not processed a lookup, whose attributes
// it would then cache. It creates the inode or forgets the node soon after.
func (k *kernelNotifier) notifyKernel(target *node, notify func() error) (err error) {
	fs := k.fs
	k.runBlockingCall(func() {
		for err = notify(); errors.Is(err, unix.ENOENT); err = notify() {
			fs.mutex.Lock()
			isForgotten := target.lookupCount == target.delayedLookupCount
			fs.mutex.Unlock()
			if isForgotten || fs.lifetime.Err() != nil {
				err = nil
				return
			}
			time.Sleep(notifyRetryInterval)
		}
	})
	return err
}
