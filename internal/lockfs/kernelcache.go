package lockfs

import (
	"cmp"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// maxAttributeTimeout bounds how long cached attributes outlive a killed mount.
	maxAttributeTimeout = time.Second
	// conflictTimeout is how long attributes stay uncached after a conflict.
	conflictTimeout = time.Second
	// leaseMargin covers the kernel's rounding of a timeout and the delivery of the answer.
	leaseMargin = 50 * time.Millisecond
	// notifyRetryInterval separates notifications for an inode that the kernel is creating or evicting.
	notifyRetryInterval = 200 * time.Microsecond
	// minPageLifetime lets a thread that faulted use its page before it is dropped again.
	minPageLifetime = time.Millisecond
	// forceInterval is how long an invalidation pass runs before it is assumed to wait for a read.
	forceInterval = 10 * time.Millisecond
	// attributesOnly is the offset of a notification that keeps the pages.
	attributesOnly = -1
)

// pageRead is a read into the page cache that has not pinned the write lock
// yet. The kernel keeps the pages from start to end locked until it is answered.
type pageRead struct {
	start, end int64
	// isSkipped is set once an invalidation pass has left the pages out.
	isSkipped bool
	// isForced lets the read use the lock that is being revoked, in any mode.
	isForced bool
}

// kernelCache records what the kernel may have cached for a node. It never
// caches directory entries, and caches pages only for mmap and splice.
type kernelCache struct {
	// hasAttributes is set per slot, since either lock's release must wait for an invalidation.
	hasAttributes [writeSlot + 1]bool
	hasPages      bool
	reportedSize  uint64
	lastPageRead  time.Time
	lastConflict  time.Time
	// readWriteCount is the number of handles that permit a writable shared mapping.
	readWriteCount int
	pendingReads   []*pageRead
}

// getAttributeTimeout returns how long the kernel may cache attributes with the
// given size, which were read with the locks pinned. The caller holds the mutex.
//
// An invalidation makes the kernel discard an answer that is in transit and keep
// its previous size, which SEEK_END would return. So attributes are cached, and
// later invalidated, only if the kernel has this size already.
func (fs *fileSystem) getAttributeTimeout(target *node, size uint64) time.Duration {
	cache := &target.cache
	if target.isRegular() && (size != cache.reportedSize || time.Since(cache.lastConflict) < conflictTimeout) {
		return 0
	}
	cache.hasAttributes = [...]bool{true, true}
	if fs.client == nil {
		return maxAttributeTimeout
	}
	remaining, _ := fs.client.Lease()
	return max(min(remaining-leaseMargin, maxAttributeTimeout), 0)
}

// startInvalidation reports whether the kernel may have cached anything under a
// drained lock. If so, the lock reaches stateInvalidated later. The caller holds the mutex.
func (fs *fileSystem) startInvalidation(target *node, index slot) bool {
	cache := &target.cache
	switch {
	case index == writeSlot && cache.hasPages:
		go fs.invalidatePages(target, minPageLifetime-time.Since(cache.lastPageRead))
	case !index.isOpenLock() && cache.hasAttributes[index]:
		go func() {
			fs.notifyKernel(target, attributesOnly, 0)
			fs.mutex.Lock()
			defer fs.mutex.Unlock()
			fs.finishInvalidation(target, index)
		}()
	default:
		return false
	}
	return true
}

func (fs *fileSystem) finishInvalidation(target *node, index slot) {
	target.cache.hasAttributes[index] = false
	target.locks[index].state = stateInvalidated
	fs.advanceLock(target, index)
}

// invalidatePages writes back and drops the pages of target, and then completes
// the revocation of its write lock.
//
// A pass skips the pages of the pending reads: they have no content yet, and
// waiting for them would deadlock. A read that arrives later can still block the
// pass. It is then served under the old lock, and another pass follows. Skipped
// reads keep waiting, so a program that faults continuously cannot prevent the end.
func (fs *fileSystem) invalidatePages(target *node, delay time.Duration) {
	time.Sleep(delay)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for isComplete := false; !isComplete; {
		var skipped []pageRead
		for _, read := range target.cache.pendingReads {
			if read.isSkipped = !read.isForced; read.isSkipped {
				skipped = append(skipped, *read)
			}
		}
		passEnded := make(chan struct{})
		go func() {
			defer close(passEnded)
			fs.invalidateOtherPages(target, skipped)
		}()
		isComplete = true
		for !fs.waitForPass(passEnded) {
			for _, read := range target.cache.pendingReads {
				if !read.isSkipped {
					read.isForced, isComplete = true, false
				}
			}
			fs.admitWaiters(&target.locks[writeSlot])
		}
	}
	target.cache.hasPages = false
	fs.finishInvalidation(target, writeSlot)
}

// waitForPass releases the mutex, which the caller holds, for at most forceInterval.
func (fs *fileSystem) waitForPass(passEnded <-chan struct{}) (hasEnded bool) {
	fs.mutex.Unlock()
	defer fs.mutex.Lock()
	select {
	case <-passEnded:
		return true
	case <-time.After(forceInterval):
		return false
	}
}

func (fs *fileSystem) invalidateOtherPages(target *node, skipped []pageRead) {
	slices.SortFunc(skipped, func(a, b pageRead) int { return cmp.Compare(a.start, b.start) })
	var offset int64
	for _, next := range skipped {
		if next.start > offset {
			fs.notifyKernel(target, offset, next.start-offset)
		}
		offset = max(offset, next.end)
	}
	fs.notifyKernel(target, offset, 0)
}

// notifyKernel invalidates the attributes of target and its pages in a range. A
// length of zero extends to the end of the file.
//
// The kernel answers ENOENT while it has not processed a lookup, whose attributes
// it would then cache. It creates the inode or forgets the node soon after.
func (fs *fileSystem) notifyKernel(target *node, offset, length int64) {
	for fs.server.InodeNotify(target.id, offset, length) == fuse.ENOENT && fs.lifetime.Err() == nil {
		fs.mutex.Lock()
		isForgotten := target.lookupCount == 0
		fs.mutex.Unlock()
		if isForgotten {
			return
		}
		time.Sleep(notifyRetryInterval)
	}
}
