package lockfs

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
)

const (
	// maxRefreshCount bounds the refreshes of one synchronization. The kernel discards all of them during a local
	// truncation or allocation, which may be waiting for the caller.
	maxRefreshCount = 16
	// maxBlockedRefreshCount bounds those that wait, perhaps for the caller's reply. Each takes a thread.
	maxBlockedRefreshCount = 250
	// refreshRepeatInterval follows a refresh that is blocked, since the reply to an append may have undone it.
	refreshRepeatInterval = 20 * time.Millisecond
	// refreshPollInterval separates the checks of the kernel's size while a refresh runs.
	refreshPollInterval = 100 * time.Microsecond
)

// sizeRefresh permits the replies to the requests of one call of setKernelSize.
type sizeRefresh struct {
	target *node
	size   uint64
	mutex  sync.Mutex
	// hasEnded is set before the caller releases the size's mutex.
	hasEnded bool
}

// raiseKernelSize makes the kernel's size at least size. It needs the size's mutex.
func (s *sizeSynchronizer) raiseKernelSize(from caller, target *node, size uint64) {
	fs := s.fs
	defer func() { target.size.minimum = size }()
	// The notification sets the size and then locks the last page, which a pending read may have locked.
	notification := startBackgroundCall(func() {
		_ = fs.notifier.notifyKernel(target, func() error { return fs.kernel.RaiseSize(target.id, size) })
	})
	descriptor := noDescriptor
	defer func() { closeDescriptor(descriptor) }()
	for start, isOpened := time.Now(), false; fs.lifetime.Err() == nil; {
		if notification.pollEnd() {
			return
		}
		// A write's reply also raises the size. A notification that has not reached the kernel would undo a later truncation.
		if !notification.isBlocked() || fs.pages.countDataRequests(target) == 0 {
			continue
		}
		if !isOpened {
			descriptor, isOpened = fs.notifier.openKernelFile(from, target), true
		}
		var cached unix.Statx_t
		err := readCachedStat(descriptor, "", &cached)
		if cached.Size >= size || err != nil && time.Since(start) > blockedCallTimeout ||
			time.Since(start) > nextRequestTimeout {
			return
		}
	}
}

// setKernelSize gives the kernel the size and the permissions in expected, and then narrows its bounds. No notification
// lowers the size, so this process calls stat on its own mount until the kernel has accepted a reply.
func (s *sizeSynchronizer) setKernelSize(from caller, target *node, expected *unix.Statx_t) error {
	fs := s.fs
	descriptor := fs.notifier.openKernelFile(from, target)
	if descriptor == noDescriptor {
		// The file is only mapped. A short read lowers the size, and a writeback would omit the stores past it.
		if target.size.minimum < expected.Size {
			fs.notifier.invalidateInode(target, attributesOnly, 0)
			s.raiseKernelSize(from, target, expected.Size)
		}
		target.size.mayHaveOldPermissions = false // Another search would fail too.
		return nil
	}
	fs.notifier.invalidateInode(target, attributesOnly, 0) // The kernel now discards the replies in transit.
	bounds, refresh := &target.size, &sizeRefresh{target: target, size: expected.Size}
	// A refresh sets the size and then drops pages, which may wait for the caller's reply. So its end is not awaited.
	finished := make(chan struct{}, 1)
	var refreshes sync.WaitGroup
	var finishedCount atomic.Int64
	defer func() {
		refresh.mutex.Lock()
		defer refresh.mutex.Unlock()
		refresh.hasEnded = true
		go func() {
			refreshes.Wait()
			closeDescriptor(descriptor)
		}()
	}()
	var lastStartTime time.Time
	for startedCount, isRaised := int64(0), false; finishedCount.Load() <= maxRefreshCount && startedCount <= maxBlockedRefreshCount; {
		var cached unix.Statx_t
		if err := readCachedStat(descriptor, "", &cached); err != nil {
			return err
		}
		if cached.Size == expected.Size && getPermissions(&cached) == getPermissions(expected) {
			bounds.minimum, bounds.maximum, bounds.permissions = cached.Size, cached.Size, getPermissions(expected)
			bounds.mayHaveOldPermissions = false
			return nil
		}
		if cached.Size < expected.Size && !isRaised { // Linux 7.3 lets no reply do that while it finishes an extending write.
			s.raiseKernelSize(from, target, expected.Size)
			isRaised = true
			continue
		}
		if startedCount == finishedCount.Load() || time.Since(lastStartTime) > refreshRepeatInterval {
			startedCount++
			lastStartTime = time.Now()
			var zeroingCount int64 // A refresh of only the permissions zeroes nothing.
			if cached.Size != expected.Size {
				bounds.refreshedSize.Store(refresh.size)
				zeroingCount = 1
			}
			bounds.refreshCount.Add(zeroingCount)
			refreshes.Go(func() {
				s.refreshKernelSize(descriptor, refresh)
				bounds.refreshCount.Add(-zeroingCount)
				finishedCount.Add(1)
				select {
				case finished <- struct{}{}:
				default:
				}
			})
		}
		select {
		case <-finished:
		case <-time.After(refreshPollInterval):
		}
	}
	return errSizeChanging
}

// synchronizePermissions precedes the reply to a GETATTR, under its locks. If the kernel discards that reply, it checks
// the caller's permission with the attributes that it has.
func (s *sizeSynchronizer) synchronizePermissions(from caller, target *node) error {
	target.size.mutex.Lock()
	defer target.size.mutex.Unlock()
	if !target.size.mayHaveOldPermissions {
		return nil
	}
	if target.isRegular() {
		return s.synchronizeSizeLocked(from, target)
	}
	var stat unix.Statx_t
	if err := readStat(target.descriptor, "", &stat); err != nil {
		return err
	}
	return s.setKernelSize(from, target, &stat)
}

// refreshKernelSize makes the kernel request the attributes of descriptor, which is on this mount.
func (s *sizeSynchronizer) refreshKernelSize(descriptor int, refresh *sizeRefresh) {
	s.runOwnRequests(refresh, func() {
		// A read that locks its page before this thread does may have to fail.
		defer raiseThreadPriority()()
		_ = readCurrentStat(descriptor, new(unix.Statx_t)) // The caller checks the effect.
	})
}

// raiseThreadPriority lets the calling thread, which is locked, preempt programs, if the process may do that.
func raiseThreadPriority() (restore func()) {
	previous, err := unix.SchedGetAttr(0, 0)
	// A real-time policy would keep the thread spinning in the Go runtime for one that it has preempted.
	const highestNice, shortestSliceNanoseconds = -20, 100_000
	raised := unix.SchedAttr{Nice: highestNice, Runtime: shortestSliceNanoseconds, Flags: unix.SCHED_FLAG_RESET_ON_FORK}
	if err != nil || os.Geteuid() != 0 || unix.SchedSetAttr(0, &raised, 0) != nil {
		return func() {}
	}
	// Without CAP_SYS_NICE, the flag cannot be cleared.
	previous.Flags |= raised.Flags
	return func() { _ = unix.SchedSetAttr(0, previous, 0) } // Any thread may return to its earlier policy.
}

// runOwnRequests runs call, whose requests to this mount take no lock. refresh is nil if they are for the root.
func (s *sizeSynchronizer) runOwnRequests(refresh *sizeRefresh, call func()) {
	s.fs.notifier.runBlockingCall(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadID := uint32(unix.Gettid())
		s.ownThreads.Store(threadID, refresh)
		defer s.ownThreads.Delete(threadID)
		call()
	})
}

// isOwnRequest reports whether the thread is in runOwnRequests.
func (s *sizeSynchronizer) isOwnRequest(threadID uint32) bool {
	_, isOwn := s.ownThreads.Load(threadID)
	return isOwn
}

// waitForRefreshes precedes a growth of the file. It needs the write lock, and gives up if the refreshes may wait for a
// request that needs another grant.
func (s *sizeSynchronizer) waitForRefreshes(target *node) {
	fs := s.fs
	for isForced := true; isForced && target.size.refreshCount.Load() > 0; time.Sleep(refreshPollInterval) {
		fs.mutex.Lock()
		isForced = fs.pages.forcePageRequests(target) &&
			!slices.ContainsFunc(target.cache.pageRequests, func(request *pageRequest) bool { return request.isRepeated })
		fs.mutex.Unlock()
	}
}

// endOutdatedRefreshes waits for the refreshes that the file has outgrown, and reports whether they have ended. It needs
// the size's mutex.
//
// A read that has locked its page just after answerOwnRequest blocks such a refresh, which would then zero the new data.
// So that read fails, and the kernel repeats it once.
func (s *sizeSynchronizer) endOutdatedRefreshes(target *node) (haveEnded bool) {
	for deadline := time.Now().Add(blockedCallTimeout); target.size.refreshCount.Load() > 0; time.Sleep(refreshPollInterval) {
		switch {
		case time.Now().Before(deadline):
		case s.hasRunnableRefresh(target):
			deadline = time.Now().Add(blockedCallTimeout)
		case s.fs.pages.failPageReads(target, target.size.getRefreshedTail()):
			deadline = time.Now().Add(blockedCallTimeout)
		case s.fs.pages.countDataRequests(target) > 0:
			return false
		}
	}
	return true
}

// hasRunnableRefresh reports whether a refresh of target waits only for a processor.
func (s *sizeSynchronizer) hasRunnableRefresh(target *node) bool {
	for key, value := range s.ownThreads.Range {
		threadID, _ := key.(uint32)
		if refresh, _ := value.(*sizeRefresh); refresh != nil && refresh.target == target {
			if state, _ := callerinfo.ReadActivity(threadID); state == "R" {
				return true
			}
		}
	}
	return false
}

// getRefreshedTail returns the bytes that an unfinished refresh zeroes.
func (k *kernelSize) getRefreshedTail() byteRange {
	return byteRange{int64(k.refreshedSize.Load()), allPages.end}
}

// answerOwnRequest fills out if the request is from runOwnRequests, whose caller has the size's mutex.
func (s *sizeSynchronizer) answerOwnRequest(from caller, target *node, out *fuse.Attr) (isAnswered bool, err error) {
	value, _ := s.ownThreads.Load(from.threadID)
	refresh, isOwn := value.(*sizeRefresh)
	if !isOwn {
		return false, nil
	}
	if err := readAttributes(target, out); err != nil || refresh == nil {
		return true, err
	}
	refresh.mutex.Lock()
	defer refresh.mutex.Unlock()
	if refresh.hasEnded || refresh.target != target {
		return true, unix.ECANCELED
	}
	// A refresh that waits for the next grant would keep the size too small meanwhile, which is worse than too large.
	if s.fs.pages.hasPageRequest(target) && s.fs.locks.getLock(lockKey{target, writeSlot}).Mode() == loftlock.NoMode {
		return true, unix.ECANCELED
	}
	out.Size = refresh.size
	return true, nil
}
