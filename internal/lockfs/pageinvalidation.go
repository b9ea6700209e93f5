package lockfs

import (
	"cmp"
	"context"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

const (
	// minPageLifetime lets a thread that faulted use its page before it is dropped again.
	minPageLifetime = time.Millisecond
	// An invalidation pass is assumed to wait for a pending request after an interval that doubles between these.
	minForceInterval = 200 * time.Microsecond
	maxForceInterval = 10 * time.Millisecond
	// lockedPagePollCount is the number of those intervals after which dropLastPage gives up.
	lockedPagePollCount = 5
	// blockedChangeTimeout bounds waitForBlockedChange, whose thread may be in a later call that waits for the lock.
	blockedChangeTimeout = 250 * time.Millisecond
	// maxBlockedInvalidationCount bounds the threads of dropLaterPages.
	maxBlockedInvalidationCount = 1024
)

var (
	pageBytes = int64(os.Getpagesize())
	allPages  = byteRange{0, math.MaxInt64}
)

// pageExclusion keeps the kernel from reading pages while their data changes in the source.
type pageExclusion struct {
	byteRange
	ended chan struct{}
	// lastPass is the latest pass of dropPages for the exclusion.
	lastPass atomic.Pointer[backgroundCall]
}

// findExclusion returns the exclusion for which request must wait, or nil.
func (c *kernelCache) findExclusion(request *pageRequest) *pageExclusion {
	if c.exclusion != nil && c.exclusion.overlaps(request.byteRange) {
		return c.exclusion
	}
	return nil
}

// withoutPages runs change while the kernel has none of the pages that overlap changed. A mapping would otherwise show
// the old data, and undo the change when its page is written back. The caller has pinned the write lock in EX.
// cached is the range that a cached write has already copied into the page cache.
func (c *pageCache) withoutPages(target *node, changed, cached byteRange, change func() error) error {
	fs := c.fs
	cache, exclusion := &target.cache, &pageExclusion{byteRange: changed, ended: make(chan struct{})}
	cache.exclusionMutex.Lock()
	defer cache.exclusionMutex.Unlock()
	fs.mutex.Lock()
	hasPages, recentReads := cache.hasPages || cached.end > 0, cache.recentReads
	cache.exclusion, cache.recentReads = exclusion, nil
	fs.mutex.Unlock()
	defer func() {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		cache.exclusion = nil
		close(exclusion.ended)
	}()
	parts := []byteRange{changed}
	lastPageStart := (cached.end - 1) / pageBytes * pageBytes
	lastPage := byteRange{lastPageStart, lastPageStart + pageBytes}
	if cached.end > 0 && (cached.start > lastPage.start || cached.end < lastPage.end) {
		// A partly written last page is right unless it has been read again since the kernel's copy.
		parts = []byteRange{{changed.start, lastPage.start}, {lastPage.end, changed.end}}
		if slices.ContainsFunc(recentReads, lastPage.overlaps) {
			c.dropLastPage(target, lastPage, exclusion)
		}
	}
	for _, part := range parts {
		if hasPages && part.start < part.end {
			c.dropPages(target, part, exclusion)
		}
	}
	return change()
}

// dropLastPage is dropPages for the last page of a cached write. That write keeps it locked if it has no content, so
// the wait ends once the invalidation is blocked and no page of the file is being read or written back.
func (c *pageCache) dropLastPage(target *node, page byteRange, exclusion *pageExclusion) {
	dropped := make(chan struct{})
	go func() {
		defer close(dropped)
		c.dropPages(target, page, exclusion)
	}()
	for idleCount := 0; idleCount < lockedPagePollCount; idleCount++ {
		select {
		case <-dropped:
			return
		case <-time.After(maxForceInterval):
		}
		// A pass that is not blocked may only lack a processor.
		if !exclusion.lastPass.Load().isBlocked() || target.cache.activeReadCount.Load() > 0 ||
			len(c.fs.server.ListUnanswered(target.isWriteback)) > 0 {
			idleCount = 0
		}
	}
}

// writeDirtyPages writes back the stores through mappings in pages. The caller has no pin, since it may wait for a read
// that waits for the lock.
func (c *pageCache) writeDirtyPages(target *node, pages byteRange) {
	fs := c.fs
	fs.mutex.Lock()
	mayBeDirty := target.cache.hasPages && target.cache.readWriteCount > 0
	fs.mutex.Unlock()
	if mayBeDirty {
		fs.notifier.invalidateInode(target, pages.start, pages.end-pages.start)
	}
}

// dropPages writes back and drops the pages of target that overlap dropped. The caller holds the write lock, and owns
// exclusion unless it is nil. It returns pageReadCount as of the start of its last pass.
//
// A pass skips the pages of the pending reads: they have no content yet, and waiting for them would deadlock. A read that
// arrives later can still block the pass, and causes another one. The first pass serves such a read, so that its thread
// does not stay blocked. A later pass is abandoned instead, and ends when the read has been answered. Skipped reads keep
// waiting, so each faulting thread adds a bounded number of passes, however often it faults.
func (c *pageCache) dropPages(target *node, dropped byteRange, exclusion *pageExclusion) (readCount uint64) {
	cache := &target.cache
	c.fs.mutex.Lock()
	defer c.fs.mutex.Unlock()
	cache.dropCount++
	defer func() { cache.dropCount-- }()
	for mayServeReads := true; ; mayServeReads = false {
		readCount = cache.pageReadCount
		if c.runDropPass(target, dropped, exclusion, mayServeReads) {
			return readCount
		}
	}
}

// runDropPass is one pass of dropPages, and reports whether it has left no page with content in dropped. It needs the mutex.
func (c *pageCache) runDropPass(target *node, dropped byteRange, exclusion *pageExclusion, mayServeReads bool) (isComplete bool) {
	cache := &target.cache
	skipped := slices.DeleteFunc(slices.Clone(cache.pageRequests), func(request *pageRequest) bool {
		return request.forcedPin != nil || request.write != nil || !request.overlaps(dropped)
	})
	slices.SortFunc(skipped, func(a, b *pageRequest) int { return cmp.Compare(a.start, b.start) })
	pass := startBackgroundCall(func() { c.dropOtherPages(target, dropped, skipped) })
	if exclusion != nil {
		exclusion.lastPass.Store(pass)
	}
	isComplete = true
	for interval := minForceInterval; !c.waitForPass(pass.finished, interval); interval = min(2*interval, maxForceInterval) {
		for _, request := range cache.pageRequests {
			switch {
			case request.forcedPin != nil || !request.overlaps(dropped) || slices.Contains(skipped, request):
			case request.isRepeated: // It cannot be served, so the pass may end only after the next grant.
				return false
			case cache.findExclusion(request) != exclusion:
			case request.write != nil:
				c.forcePageRequest(target, request, loftlock.EX)
			case !mayServeReads:
				return false
			case c.forcePageRequest(target, request, loftlock.PR):
				isComplete = false
			}
		}
	}
	return isComplete
}

// waitForPass releases the mutex, which the caller holds, for at most timeout.
func (c *pageCache) waitForPass(passEnded <-chan struct{}, timeout time.Duration) (hasEnded bool) {
	c.fs.mutex.Unlock()
	defer c.fs.mutex.Lock()
	select {
	case <-passEnded:
		return true
	case <-time.After(timeout):
		return false
	}
}

// dropOtherPages needs skipped in ascending order.
func (c *pageCache) dropOtherPages(target *node, dropped byteRange, skipped []*pageRequest) {
	fs := c.fs
	offset := dropped.start
	for _, next := range skipped {
		if next.start > offset {
			fs.notifier.invalidateInode(target, offset, next.start-offset)
		}
		offset = max(offset, next.end)
	}
	if offset < dropped.end {
		fs.notifier.invalidateInode(target, offset, dropped.end-offset)
	}
	// Linux 6.12 writes back a copy of a page, and drops the page without waiting for that. The context never ends.
	_ = fs.lifecycle.waitForRequests(context.Background(), target.isWriteback)
}

func (n *node) isWriteback(request fusedev.Summary) bool {
	return request.NodeID == n.id && request.IsWriteback
}

// releaseData ends all use of the data of target, during the revocation of its write lock.
func (c *pageCache) releaseData(target *node) {
	fs := c.fs
	cache := &target.cache
	for isComplete := false; !isComplete; {
		fs.writeCalls.waitForWriteCall(target)
		c.waitForBlockedChange(target)
		fs.sizes.waitForRefreshes(target)
		fs.mutex.Lock()
		hasPages, readCount, pageAge := cache.hasPages, cache.pageReadCount, time.Since(cache.lastPageRead)
		isOpen := target.handleCount > 0
		fs.mutex.Unlock()
		if hasPages && isOpen {
			time.Sleep(minPageLifetime - pageAge)
			readCount = c.dropPages(target, allPages, nil)
		} else if hasPages { // Each read and writeback delays the RELEASE of its handle, and an open waits for the lock.
			fs.notifier.invalidateInode(target, allPages.start, allPages.end)
		}
		fs.mutex.Lock()
		cache.hasPages = readCount != cache.pageReadCount
		isComplete = !cache.hasPages && target.lastWrite == nil && target.findBlockedChange() == nil
		if isComplete {
			cache.recentReads = nil
			cache.holeBytes.Store(0)
		}
		fs.mutex.Unlock()
	}
	c.freeReserve(target)
	fs.sizes.waitForShortRead(target)
	fs.sizes.announceRefreshes(target)
	fs.sizes.subscribeToSize(target)
}

// findBlockedChange returns the last reply if its call may wait for a pending read, or may yet zero a page that is read
// later or wait for it. It needs fileSystem.mutex.
func (n *node) findBlockedChange() *sizeReply {
	reply := n.size.lastReply.Load()
	if reply == nil || reply.isApplied.Load() {
		return nil
	}
	if len(n.cache.pageRequests) > 0 || (reply.zeroesPages() || reply.isExtension && reply.request.ThreadID != 0) && n.handleCount > 0 {
		return reply
	}
	return nil
}

// waitForBlockedChange lets a truncation, an allocation or a write drop its pages. It would otherwise zero data of the
// lock's next holder. The kernel also accepts no smaller size until then, and a read that blocks the call would wait for
// that size.
func (c *pageCache) waitForBlockedChange(target *node) {
	fs := c.fs
	fs.mutex.Lock()
	reply := target.findBlockedChange()
	fs.mutex.Unlock()
	if reply == nil {
		return
	}
	fs.writeCalls.waitForCall(reply.threadCall, blockedChangeTimeout, func() bool {
		// Only a thread that waits for a page has set its size. A runnable one would undo the next holder's.
		state, _ := callerinfo.ReadActivity(reply.request.ThreadID)
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		return reply.isApplied.Load() || !c.forcePageRequests(target) && state == "D"
	})
	reply.isApplied.Store(true)
}

// dropPagesOnSuspension makes the mappings wait whenever the lease ends, since other nodes may then get the locks.
func (c *pageCache) dropPagesOnSuspension() error {
	fs := c.fs
	suspensions, err := fs.client.WatchSuspension(fs.lifetime)
	if err != nil {
		return err
	}
	go func() {
		for isSuspended := range suspensions {
			fs.mutex.Lock()
			for _, target := range fs.nodes.byID {
				if isSuspended && target.handleCount > 0 && target.cache.hasPages {
					go c.dropPages(target, allPages, nil)
				}
			}
			fs.mutex.Unlock()
		}
	}()
	return nil
}

// dropLaterPages precedes a writeback that ends at offset. During a suspension that waits, and blocks the invalidation
// of the pages after it, so another thread drops those.
func (c *pageCache) dropLaterPages(target *node, offset int64) {
	if c.fs.client.Suspended() && c.fs.notifier.blockingCallCount.Load() < maxBlockedInvalidationCount && offset%pageBytes == 0 {
		go c.dropPages(target, byteRange{offset, allPages.end}, nil)
	}
}
