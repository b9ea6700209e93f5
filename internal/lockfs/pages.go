package lockfs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// blockedReadTimeout bounds the attempts of a read while a local call changes the size, if that call may wait for the
// read. The kernel repeats a failed readahead.
const blockedReadTimeout = time.Second

// maxRecentReadCount bounds kernelCache.recentReads.
const maxRecentReadCount = 16

// byteRange includes start and excludes end.
type byteRange struct{ start, end int64 }

func (r byteRange) overlaps(other byteRange) bool { return r.start < other.end && other.start < r.end }

// intersect returns a range whose start is not before its end if the two do not overlap.
func (r byteRange) intersect(other byteRange) byteRange {
	return byteRange{max(r.start, other.start), min(r.end, other.end)}
}

// pageRequest is a read into the page cache, or a write from it, that has not pinned the write lock yet. The kernel
// keeps its pages locked until it is answered.
type pageRequest struct {
	byteRange
	threadID uint32
	write    *writeRequest // nil for a read
	// isRepeated says that the read waits for a local call that changes the size, or for a writeback, and may need the next grant.
	isRepeated bool
	// forcedPin is a pin that an invalidation gives to the request because it may wait for the pages.
	forcedPin   *lockcache.Pin
	waitContext context.Context
	cancelWait  context.CancelFunc
}

// pageCache serves, writes and drops the kernel's cached pages, also those of mappings.
type pageCache struct {
	fs          *fileSystem
	otherMounts otherMounts
	// mappableNodes has, by inode number, the nodes that may be mapped for writing. fileSystem.mutex guards it.
	mappableNodes map[uint64]*node
	// reserves has the *spaceReserve of each *node that has one.
	reserves sync.Map
}

// readPages fills buffer, which becomes the page cache of opened at offset.
func (c *pageCache) readPages(from caller, opened *handle, buffer []byte, offset int64) (int, error) {
	if err := c.checkPageRead(from, opened); err != nil {
		return 0, err
	}
	target, pages := opened.node, byteRange{offset, offset + int64(len(buffer))}
	read := c.addPageRequest(from, target, pageRequest{byteRange: pages})
	for deadline := time.Now().Add(blockedReadTimeout); ; {
		pin, err := c.pinForPages(from, target, read)
		if err != nil {
			return 0, err
		}
		length, err := c.readPinnedPages(from, opened, buffer, offset, read.isRepeated)
		target.cache.activeReadCount.Add(-1)
		if errors.Is(err, errSizeChanging) && (!read.isRepeated || c.hasChangeRequest(target)) {
			deadline = time.Now().Add(blockedReadTimeout)
		}
		if !errors.Is(err, errSpaceUnknown) && (!errors.Is(err, errSizeChanging) || time.Now().After(deadline)) {
			pin.Unpin()
			return length, err
		}
		read = c.addPageRequest(from, target, pageRequest{byteRange: pages, isRepeated: true})
		pin.Unpin()
		time.Sleep(sizeRetryInterval)
	}
}

// readPinnedPages returns errSizeChanging if the kernel would add zeros to a short read, up to its own size.
func (c *pageCache) readPinnedPages(from caller, opened *handle, buffer []byte, offset int64, isRepeated bool) (int, error) {
	fs := c.fs
	target := opened.node
	length, err := fs.readHandle(opened, buffer, offset)
	if err == nil {
		err = c.checkSpaceForStores(from, opened, buffer[:length], offset, isRepeated)
	}
	if err != nil {
		return 0, err
	}
	err = fs.sizes.synchronizeSize(from, target)
	if errors.Is(err, errSizeLimited) && target.size.getRefreshedTail().overlaps(byteRange{offset, offset + int64(length)}) {
		return 0, err
	}
	if length == len(buffer) || errors.Is(err, errSizeLimited) {
		return length, nil
	}
	fs.mutex.Lock()
	hasWriter := target.writableCount > 0 || target.sizeBarrier.unsubscribe != nil
	fs.mutex.Unlock()
	if hasWriter && err == nil {
		read := newThreadCall(from, fusedev.OpcodeRead, target)
		read.counter, read.count = "syscr", callerinfo.ReadIOCounters(from.threadID).GetCount("syscr")
		target.size.lastShortRead.Store(&read)
	}
	return length, err
}

func (c *pageCache) addPageRequest(from caller, target *node, added pageRequest) *pageRequest {
	fs := c.fs
	request := &added
	request.threadID = from.threadID
	request.waitContext, request.cancelWait = context.WithCancel(fs.lifetime)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	target.cache.pageRequests = append(target.cache.pageRequests, request)
	return request
}

func (c *pageCache) hasPageRequest(target *node) bool {
	c.fs.mutex.Lock()
	defer c.fs.mutex.Unlock()
	return len(target.cache.pageRequests) > 0
}

// isReadingPages reports whether the thread has caused a read into the page cache that waits for a write lock.
func (c *pageCache) isReadingPages(threadID uint32) bool {
	fs := c.fs
	var nodeIDs []uint64
	fs.server.ListUnanswered(func(request fusedev.Summary) bool {
		if request.Opcode == fusedev.OpcodeRead && request.ThreadID == threadID && threadID != 0 {
			nodeIDs = append(nodeIDs, request.NodeID)
		}
		return false
	})
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return slices.ContainsFunc(nodeIDs, func(id uint64) bool {
		target := fs.nodes.byID[id]
		return target != nil &&
			slices.ContainsFunc(target.cache.pageRequests, func(request *pageRequest) bool { return request.threadID == threadID })
	})
}

// failPageReads fails the reads of pages that wait for the write lock, and reports whether there were any.
func (c *pageCache) failPageReads(target *node, pages byteRange) (hasFailed bool) {
	c.fs.mutex.Lock()
	defer c.fs.mutex.Unlock()
	for _, request := range target.cache.pageRequests {
		if request.write == nil && request.overlaps(pages) && request.waitContext.Err() == nil {
			request.cancelWait()
			hasFailed = true
		}
	}
	return hasFailed
}

// countDataRequests returns the number of unanswered requests that may keep pages of target locked.
func (c *pageCache) countDataRequests(target *node) int {
	return len(c.fs.server.ListUnanswered(func(request fusedev.Summary) bool {
		return request.NodeID == target.id &&
			(request.Opcode == fusedev.OpcodeRead || request.Opcode == fusedev.OpcodeWrite)
	}))
}

// hasChangeRequest reports whether target has an unanswered request that can change its size.
func (c *pageCache) hasChangeRequest(target *node) bool {
	return len(c.fs.server.ListUnanswered(func(request fusedev.Summary) bool {
		return request.NodeID == target.id && request.Opcode.IsChange()
	})) > 0
}

// getPageMode returns the mode of the write lock under which the kernel may get pages. It reports no store to a mapped
// page, so that is EX while a handle permits one.
func (c *kernelCache) getPageMode() loftlock.Mode {
	if c.readWriteCount > 0 {
		return loftlock.EX
	}
	return loftlock.PR
}

// pinForPages pins the write lock of target for request, which is then no longer pending.
func (c *pageCache) pinForPages(from caller, target *node, request *pageRequest) (pin lockcache.Pin, err error) {
	fs := c.fs
	defer request.cancelWait()
	cache := &target.cache
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	defer func() {
		cache.pageRequests = slices.DeleteFunc(cache.pageRequests,
			func(other *pageRequest) bool { return other == request })
	}()
	for request.forcedPin == nil {
		if err != nil {
			return pin, err
		}
		required, exclusion := claimData(target, cache.getPageMode()), cache.findExclusion(request)
		fs.mutex.Unlock()
		pin, err = c.waitForPagePin(from, request, exclusion, required)
		fs.mutex.Lock()
		if err != nil {
			continue
		}
		if request.forcedPin == nil && required.mode.Covers(cache.getPageMode()) && cache.findExclusion(request) == nil {
			c.admitPageRequest(target, request)
			return pin, nil
		}
		pin.Unpin()
	}
	return *request.forcedPin, nil
}

// waitForPagePin pins required after the end of exclusion, which may be nil. It fails once request is forced.
func (c *pageCache) waitForPagePin(
	from caller, request *pageRequest, exclusion *pageExclusion, required claim,
) (lockcache.Pin, error) {
	if exclusion != nil {
		select {
		case <-exclusion.ended:
		case <-request.waitContext.Done():
			return lockcache.Pin{}, errLocksUnavailable
		}
	}
	if pin, isPinned := c.fs.locks.tryPin(required); isPinned {
		return pin, nil
	}
	ctx, cancel := from.newContext(request.waitContext, false)
	defer cancel()
	return c.fs.locks.waitForPin(ctx, required)
}

// admitPageRequest records that request has a pin. It needs the mutex.
func (c *pageCache) admitPageRequest(target *node, request *pageRequest) {
	if request.write != nil {
		target.lastWrite = request.write
		return
	}
	target.cache.hasPages, target.cache.lastPageRead = true, time.Now()
	c.markMappable(target)
	target.cache.pageReadCount++
	target.cache.activeReadCount.Add(1)
	if target.cache.readWriteCount > 0 {
		target.cache.recentReads = append(target.cache.recentReads, request.byteRange)
		target.cache.recentReads = target.cache.recentReads[max(len(target.cache.recentReads)-maxRecentReadCount, 0):]
	}
}

// pinHeldLock pins the write lock of target for page I/O, for which another pin or the revocation may wait.
func (c *pageCache) pinHeldLock(target *node, mode loftlock.Mode) (pin lockcache.Pin, isPinned bool) {
	entry := c.fs.locks.getLock(lockKey{target, writeSlot})
	if pin, isPinned = entry.PinCachedWithPriority(mode, lockcache.PriorityReentrant); isPinned {
		return pin, true
	}
	return entry.PinCachedWithPriority(mode, lockcache.PriorityWriteback)
}

// forcePageRequest gives request a pin of the write lock in mode, even during its revocation. It needs the mutex.
func (c *pageCache) forcePageRequest(target *node, request *pageRequest, mode loftlock.Mode) (isForced bool) {
	pin, isPinned := c.pinHeldLock(target, mode)
	if isPinned {
		request.forcedPin = &pin
		request.cancelWait()
		c.admitPageRequest(target, request)
	}
	return isPinned
}

// forcePageRequests forces the requests that do not wait for an exclusion, and reports whether the mode of the lock
// has permitted that. It needs the mutex.
func (c *pageCache) forcePageRequests(target *node) (isForced bool) {
	for _, request := range target.cache.pageRequests {
		mode := target.cache.getPageMode()
		if request.isRepeated {
			mode = loftlock.EX // as for the call for which it waits
		}
		if request.forcedPin == nil && target.cache.findExclusion(request) == nil &&
			!c.forcePageRequest(target, request, mode) {
			return false
		}
	}
	return true
}

// finishPageReads precedes the reply to a write that makes the kernel's size too large. That call would wait for the
// pages of the pending reads, and those for its end. The caller has pinned the write lock in EX.
func (c *pageCache) finishPageReads(target *node) {
	fs := c.fs
	for start := time.Now(); time.Since(start) < blockedChangeTimeout; time.Sleep(callPollInterval) {
		fs.sizes.waitForShortRead(target)
		fs.mutex.Lock()
		isForced := c.forcePageRequests(target)
		fs.mutex.Unlock()
		if !isForced || c.countDataRequests(target) == 1 && target.size.lastShortRead.Load() == nil {
			return
		}
	}
}
