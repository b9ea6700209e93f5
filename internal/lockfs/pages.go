package lockfs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

const (
	// minPageLifetime lets a thread that faulted use its page before it is dropped again.
	minPageLifetime = time.Millisecond
	// readRetryInterval separates the attempts of a read while a local call changes the size.
	readRetryInterval = time.Millisecond
	// shortReadTimeout bounds the wait for a sleeping reader. A page fault has no end that /proc shows.
	shortReadTimeout = 50 * time.Millisecond
	// shortReadTicks of its CPU time bound the wait for a runnable reader, which may be preempted for any duration.
	// User and system time are rounded separately, so fewer do not prove that it has run.
	shortReadTicks = 3
	// forceInterval is how long an invalidation pass runs before it is assumed to wait for a read.
	forceInterval = 10 * time.Millisecond
)

// byteRange includes start and excludes end.
type byteRange struct{ start, end int64 }

// pageRead is a read into the page cache that has not pinned the write lock
// yet. The kernel keeps its pages locked until it is answered.
type pageRead struct {
	byteRange
	// isSkipped is set once an invalidation pass has left the pages out.
	isSkipped bool
	// forcedPin is a pin of the lock that is being revoked, which the revocation gives to the read.
	forcedPin   *lockcache.Pin
	waitContext context.Context
	cancelWait  context.CancelFunc
}

// readPages fills buffer, which becomes the page cache of opened at offset.
func (fs *fileSystem) readPages(from caller, opened *handle, buffer []byte, offset int64) (int, error) {
	target, pages := opened.node, byteRange{offset, offset + int64(len(buffer))}
	read := fs.addPendingRead(target, pages)
	for {
		pin, isSufficient, err := fs.pinForPages(from, target, read)
		if err != nil {
			return 0, err
		}
		if isSufficient {
			length, err := fs.readPinnedPages(from, opened, buffer, offset)
			// A forced read must end, since the call that changes the size may wait for the revocation.
			if !errors.Is(err, errSizeChanging) || read.forcedPin != nil {
				pin.Unpin()
				return length, err
			}
		}
		read = fs.addPendingRead(target, pages)
		pin.Unpin()
		time.Sleep(readRetryInterval)
	}
}

// readPinnedPages returns errSizeChanging if the kernel would add zeros to a short read, up to its own size.
func (fs *fileSystem) readPinnedPages(from caller, opened *handle, buffer []byte, offset int64) (int, error) {
	target := opened.node
	length, err := unix.Pread(opened.descriptor, buffer, offset)
	if err != nil {
		return 0, err
	}
	err = fs.synchronizeSize(from, target)
	if length == len(buffer) {
		return length, nil
	}
	fs.mutex.Lock()
	hasWriter := target.writableCount > 0
	fs.mutex.Unlock()
	if hasWriter && err == nil {
		count, _ := readThreadNumber(from.threadID, "io", "syscr", 10)
		target.size.lastShortRead.Store(&shortRead{from.threadID, count, time.Now().Add(shortReadTimeout)})
	}
	return length, err
}

// shortRead is a read call that has got the zeros past the end of a file. It compares them with the size afterwards.
type shortRead struct {
	threadID  uint32
	readCount uint64
	deadline  time.Time
}

func (r *shortRead) waitForEnd() {
	_, initialTicks := readThreadActivity(r.threadID)
	for {
		if count, isCounted := readThreadNumber(r.threadID, "io", "syscr", 10); !isCounted || count != r.readCount {
			return
		}
		if time.Now().After(r.deadline) {
			if isRunnable, ticks := readThreadActivity(r.threadID); !isRunnable || ticks >= initialTicks+shortReadTicks {
				return
			}
		}
		time.Sleep(appendPollInterval)
	}
}

func (fs *fileSystem) addPendingRead(target *node, pages byteRange) *pageRead {
	read := &pageRead{byteRange: pages}
	read.waitContext, read.cancelWait = context.WithCancel(fs.lifetime)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	target.cache.pendingReads = append(target.cache.pendingReads, read)
	return read
}

// pinForPages pins the write lock of target for read, which is then no longer pending. isSufficient is false if the
// file was opened for writing meanwhile.
func (fs *fileSystem) pinForPages(
	from caller, target *node, read *pageRead,
) (pin lockcache.Pin, isSufficient bool, err error) {
	defer read.cancelWait()
	cache, required := &target.cache, claimData(target, loftlock.PR)
	fs.mutex.Lock()
	if cache.readWriteCount > 0 {
		required.mode = loftlock.EX
	}
	fs.mutex.Unlock()

	pin, isPinned := fs.tryPin(required)
	if !isPinned {
		ctx, cancel := from.newContext(read.waitContext, false)
		defer cancel()
		pin, err = fs.waitForPin(ctx, required)
	}

	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	cache.pendingReads = slices.DeleteFunc(cache.pendingReads, func(other *pageRead) bool { return other == read })
	if read.forcedPin != nil { // The revocation waits for it, so the read has no pin of its own.
		return *read.forcedPin, true, nil
	}
	if err == nil {
		cache.hasPages, cache.lastPageRead = true, time.Now()
	}
	return pin, required.mode == loftlock.EX || cache.readWriteCount == 0, err
}

// forceReads lets pending reads use the write lock that is being revoked. The caller holds the mutex.
func (fs *fileSystem) forceReads(target *node, includeSkipped bool) (forcedCount int) {
	for _, read := range target.cache.pendingReads {
		if read.forcedPin != nil || read.isSkipped && !includeSkipped {
			continue
		}
		entry := fs.getLock(lockKey{target, writeSlot})
		if pin, isPinned := entry.PinCachedWithPriority(loftlock.PR, lockcache.PriorityWriteback); isPinned {
			read.forcedPin, target.cache.hasPages = &pin, true
			read.cancelWait()
			forcedCount++
		}
	}
	return forcedCount
}

// invalidatePages writes back and drops the pages of target, during the revocation of its write lock.
//
// A pass skips the pages of the pending reads: they have no content yet, and
// waiting for them would deadlock. A read that arrives later can still block the
// pass. It is then served under the old lock, and another pass follows. Skipped
// reads keep waiting, so a program that faults continuously cannot prevent the end.
func (fs *fileSystem) invalidatePages(target *node) {
	fs.mutex.Lock()
	hasPages, delay := target.cache.hasPages, minPageLifetime-time.Since(target.cache.lastPageRead)
	fs.mutex.Unlock()
	if !hasPages {
		return
	}
	time.Sleep(delay)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for isComplete := false; !isComplete; {
		var skipped []byteRange
		for _, read := range target.cache.pendingReads {
			read.isSkipped = read.forcedPin == nil
			if read.isSkipped {
				skipped = append(skipped, read.byteRange)
			}
		}
		passEnded := make(chan struct{})
		go func() {
			defer close(passEnded)
			fs.invalidateOtherPages(target, skipped)
		}()
		isComplete = true
		for !fs.waitForPass(passEnded) {
			if fs.forceReads(target, false) > 0 {
				isComplete = false
			}
		}
	}
	target.cache.hasPages = false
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

func (fs *fileSystem) invalidateOtherPages(target *node, skipped []byteRange) {
	slices.SortFunc(skipped, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	var offset int64
	for _, next := range skipped {
		if next.start > offset {
			fs.invalidateInode(target, offset, next.start-offset)
		}
		offset = max(offset, next.end)
	}
	fs.invalidateInode(target, offset, 0)
}

// invalidateWrittenPages makes a local write, which bypasses the page cache, visible to the readers that use it.
// The caller has no pin, since the invalidation may wait for a read that waits for the lock.
func (fs *fileSystem) invalidateWrittenPages(target *node, offset, length int64) {
	fs.mutex.Lock()
	hasPages := target.cache.hasPages
	fs.mutex.Unlock()
	if hasPages {
		fs.invalidateInode(target, offset, length)
	}
	if read := target.size.lastShortRead.Swap(nil); read != nil {
		read.waitForEnd()
	}
}
