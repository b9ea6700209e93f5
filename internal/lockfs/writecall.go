package lockfs

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// The kernel splits a write into requests, and does not mark the last one. Another node's write must not come between
// them, so the revocation of the write lock waits for the end of the system call. The kernel serializes the calls that
// change one file.

const (
	// minSplitBytes is the smallest direct request that another can follow. The kernel's limit is 256 pages, and each
	// buffer of a writev takes at least one.
	minSplitBytes = 256
	// minLargeWriteBytes is exceeded by all but a few requests of a long call.
	minLargeWriteBytes = fusedev.MaxRequestBytes / 2
	// nextRequestTimeout bounds the wait for a thread that is blocked between two requests, in a fault on its buffer.
	nextRequestTimeout = 5 * time.Second
	// maxCallTime and maxSmallCallTime bound the wait for a series of io_uring or AIO calls, which old kernels do not
	// tell apart. The latter applies to small requests that do not append.
	maxCallTime      = 30 * time.Second
	maxSmallCallTime = 2 * time.Second
	// maxSmallRequestCount exceeds the number of small requests in one call, which has at most 1,024 buffers.
	maxSmallRequestCount = 32
)

// writeRequest is one request of a write call.
type writeRequest struct {
	threadCall
	// accountedBytes is the thread's write_bytes. Recent kernels add the length of each call when it starts.
	accountedBytes uint64
	// isContinuation says that the previous request belongs to the same call, and mayContinue that the next one may.
	isContinuation, mayContinue bool
	// isInterrupted replaces isContinuation if a revocation has stopped waiting for the call.
	isInterrupted bool
	// mayBeAtSize says that the offset may be the kernel's size at the start of the call.
	mayBeAtSize bool
	// endOffset is the offset of the call's next request.
	endOffset uint64
	// isCached says that the kernel has copied the data into its page cache.
	isCached          bool
	isAppend, isLarge bool
	// isStalled says that the thread has stayed blocked for nextRequestTimeout after the reply.
	isStalled atomic.Bool
	// hasEnded is guarded by fileSystem.mutex. The other fields are constant once it is set.
	hasEnded bool
}

// writeCallTracker relates the kernel's requests to the system calls that have caused them.
type writeCallTracker struct {
	fs *fileSystem
	// accountsWriteCalls is set on Linux 6.9 and later, where each write adds its length to write_bytes of its thread.
	accountsWriteCalls atomic.Bool
}

// beginWrite describes the request in, which is no writeback. The caller passes the result to endWrite.
func (t *writeCallTracker) beginWrite(from caller, target *node, in *fuse.WriteIn) *writeRequest {
	fs := t.fs
	request := &writeRequest{
		threadCall: newThreadCall(from, fusedev.OpcodeWrite, target),
		isCached:   in.WriteFlags&fuse.WRITE_LOCKOWNER == 0, isLarge: in.Size >= minLargeWriteBytes,
		isAppend: in.Flags&unix.O_APPEND != 0,
	}
	request.mayContinue = request.isLarge || from.threadID != 0 && (request.isCached || in.Size >= minSplitBytes)
	request.endOffset = in.Offset + uint64(in.Size)
	request.mayBeAtSize = target.size.history.mayBeAtSize(from, in.Offset)
	target.size.history.endAssumedHolders()
	fs.mutex.Lock()
	previous := cmp.Or(target.lastWrite, target.abandonedWrite)
	fs.mutex.Unlock()
	counters, isSameThread := callerinfo.ReadIOCounters(from.threadID), previous != nil && previous.request == request.request
	request.counter, request.count = "syscw", counters.GetCount("syscw")
	request.accountedBytes = counters.GetCount("write_bytes")
	mayBeSameCall := isSameThread && request.count == previous.count &&
		request.accountedBytes-previous.accountedBytes < uint64(in.Size)
	isSameCall := mayBeSameCall && in.Offset == previous.endOffset &&
		(counters != "" && t.isCallCounted(from.threadID) || counters == "" && previous.isLarge && previous.isStalled.Load())
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	request.isContinuation = mayBeSameCall && target.lastWrite == previous
	request.isInterrupted = isSameCall && !request.isContinuation
	target.abandonedWrite = nil
	target.lastWrite = nil
	if request.isContinuation {
		target.lastWrite = request
	}
	return request
}

// isCallCounted reports whether the thread's I/O counters tell its current write from its previous one.
func (t *writeCallTracker) isCallCounted(threadID uint32) bool {
	return t.accountsWriteCalls.Load() || isSynchronousWrite(callerinfo.ReadCallArguments(threadID))
}

func isSynchronousWrite(number int, _ [6]uint64, isKnown bool) bool {
	call, _ := callerinfo.FindTransferCall(number)
	return isKnown && call.IsWrite && !call.IsCopy
}

// endWrite precedes the end of the request's pin.
func (t *writeCallTracker) endWrite(target *node, request *writeRequest) {
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	request.hasEnded = true
	if !request.mayContinue {
		target.lastWrite = nil
	}
}

// mayBeWriting reports whether a blocked thread may be in a call that must be atomic. sendfile, for example, is not.
func mayBeWriting(threadID uint32) bool {
	number, _, isKnown := callerinfo.ParseCallArguments(callerinfo.ReadFile(threadID, "syscall"))
	if !isKnown {
		return threadID != 0
	}
	call, _ := callerinfo.FindTransferCall(number)
	return call.IsWrite && !call.IsCopy || call.IsBatch || number == unix.SYS_IO_URING_ENTER
}

// waitForNextRequest returns once the call of last has ended, isReplaced reports true, or nextRequestTimeout has passed.
func (t *writeCallTracker) waitForNextRequest(last *writeRequest, isReplaced func() bool) {
	call := last.threadCall
	threadID, deadline := call.request.ThreadID, time.Now().Add(nextRequestTimeout)
	if !t.waitForCall(call, blockedCallTimeout, isReplaced) && mayBeWriting(threadID) {
		last.isStalled.Store(!t.waitForCall(call, nextRequestTimeout, isReplaced))
	}
	// A thread also sleeps interruptibly in a fault on its buffer, if that is a mapping on a FUSE file system.
	mayBeInCall := func() bool {
		content := callerinfo.ReadFile(threadID, "syscall")
		return callerinfo.ReadIOCounters(threadID).GetCount(call.counter) == call.count &&
			(isSynchronousWrite(callerinfo.ParseCallArguments(content)) || content == "" && last.isLarge && t.fs.pages.isReadingPages(threadID))
	}
	for !isReplaced() && mayBeInCall() {
		if time.Now().After(deadline) {
			last.isStalled.Store(true)
			return
		}
		time.Sleep(callPollInterval)
		t.waitForCall(call, time.Until(deadline), isReplaced)
	}
}

// waitForWriteCall returns once no write to target is in or between its requests, during the revocation of its write
// lock.
func (t *writeCallTracker) waitForWriteCall(target *node) {
	fs := t.fs
	// The call may wait for pending reads, in a fault on its buffer or when it drops pages.
	getLastWrite := func() (request *writeRequest, hasEnded bool) {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		if target.lastWrite == nil {
			return nil, true
		}
		fs.pages.forcePageRequests(target)
		return target.lastWrite, target.lastWrite.hasEnded
	}
	for start, smallCount := time.Now(), 0; ; {
		request, hasEnded := getLastWrite()
		if request == nil {
			return
		}
		if !hasEnded {
			time.Sleep(callPollInterval)
			continue
		}
		if !request.isLarge && !request.isAppend {
			smallCount++
		}
		if elapsed := time.Since(start); elapsed < maxSmallCallTime ||
			elapsed < maxCallTime && smallCount < maxSmallRequestCount {
			isReplaced := func() bool {
				current, _ := getLastWrite()
				return current != request
			}
			t.waitForNextRequest(request, isReplaced)
		}
		fs.mutex.Lock()
		if target.lastWrite == request {
			target.lastWrite, target.abandonedWrite = nil, request
		}
		fs.mutex.Unlock()
	}
}

// waitForCachedWrite keeps a read from the data that an append may have cached at an outdated offset.
func (t *writeCallTracker) waitForCachedWrite(target *node) {
	// It fails only if the mount stops.
	_ = t.fs.lifecycle.waitForRequests(t.fs.lifetime, func(request fusedev.Summary) bool {
		return request.NodeID == target.id && request.Opcode == fusedev.OpcodeWrite && !request.IsWriteback
	})
}

// recordWriteResult precedes the reply to a write of from.
func (n *node) recordWriteResult(from caller, err error) {
	var failed *threadCall
	if err != nil {
		failed = new(newThreadCall(from, fusedev.OpcodeWrite, n))
		failed.counter, failed.count = "syscw", callerinfo.ReadIOCounters(from.threadID).GetCount("syscw")
	}
	n.failedWrite.Store(failed)
}

// isWriteRollback reports whether the kernel itself requests the truncation to size. It does so, with its own size, when
// an extending write through AIO or io_uring has failed. That would remove what other nodes have appended.
func (n *node) isWriteRollback(from caller, size uint64) bool {
	failed := n.failedWrite.Swap(nil)
	if failed == nil || failed.request.ThreadID != from.threadID ||
		callerinfo.ReadIOCounters(from.threadID).GetCount(failed.counter) != failed.count {
		return false
	}
	if number, _, isKnown := callerinfo.ReadCallArguments(from.threadID); isKnown {
		call, _ := callerinfo.FindTransferCall(number)
		return call.IsBatch || number == unix.SYS_IO_URING_ENTER
	}
	return n.size.history.hasRecord(func(record sizeRecord) bool { return record.size == size })
}
