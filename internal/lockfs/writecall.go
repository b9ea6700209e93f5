package lockfs

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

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
	// isCached says that the kernel has copied the data into its page cache.
	isCached          bool
	isAppend, isLarge bool
	// hasEnded is guarded by fileSystem.mutex. The other fields are constant once it is set.
	hasEnded bool
}

// beginWrite describes the request in, which is no writeback. The caller passes the result to endWrite.
func (fs *fileSystem) beginWrite(from caller, target *node, in *fuse.WriteIn) *writeRequest {
	request := &writeRequest{
		threadCall: newThreadCall(from, fusedev.OpcodeWrite, target),
		isCached:   in.WriteFlags&fuse.WRITE_LOCKOWNER == 0, isLarge: in.Size >= minLargeWriteBytes,
	}
	request.mayContinue = request.isLarge || from.threadID != 0 && (request.isCached || in.Size >= minSplitBytes)
	fs.mutex.Lock()
	previous := target.lastWrite
	fs.mutex.Unlock()
	isSameThread := previous != nil && previous.request == request.request
	if isSameThread || request.mayContinue {
		counters := readIOCounters(from.threadID)
		request.counter, request.count = "syscw", counters.getCount("syscw")
		request.accountedBytes = counters.getCount("write_bytes")
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	request.isContinuation = isSameThread && target.lastWrite == previous && request.count == previous.count &&
		request.accountedBytes-previous.accountedBytes < uint64(in.Size)
	target.lastWrite = nil
	if request.isContinuation {
		target.lastWrite = request
	}
	return request
}

// endWrite precedes the end of the request's pin.
func (fs *fileSystem) endWrite(target *node, request *writeRequest) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	request.hasEnded = true
	if !request.mayContinue {
		target.lastWrite = nil
	}
}

// isAppendCall reports whether the call that has sent in appends. The request has only the flags of the open file.
func isAppendCall(in *fuse.WriteIn) bool {
	const flagsIndex = 5
	number, arguments, isKnown := readCallArguments(in.Pid)
	if flags := arguments[flagsIndex] & (unix.RWF_APPEND | unix.RWF_NOAPPEND); isKnown &&
		number == unix.SYS_PWRITEV2 && flags != 0 {
		return flags == unix.RWF_APPEND
	}
	return in.Flags&unix.O_APPEND != 0
}

// mayBeWriting reports whether a blocked thread may be in a call that must be atomic. sendfile, for example, is not.
func mayBeWriting(threadID uint32) bool {
	number, _, isKnown := parseCallArguments(readThreadFile(threadID, "syscall"))
	return threadID != 0 && !isKnown || isKnown && slices.Contains([]int{
		unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_PWRITEV2, unix.SYS_IO_SUBMIT,
		unix.SYS_IO_URING_ENTER,
	}, number)
}

// waitForWriteCall returns once no write to target is in or between its requests, during the revocation of its write
// lock.
func (fs *fileSystem) waitForWriteCall(target *node) {
	// The call may wait for pending reads, in a fault on its buffer or when it drops pages.
	getLastWrite := func() (request *writeRequest, hasEnded bool) {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		if target.lastWrite == nil {
			return nil, true
		}
		fs.forcePageRequests(target)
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
			if !fs.waitForCall(request.threadCall, blockedCallTimeout, isReplaced) && mayBeWriting(request.request.ThreadID) {
				fs.waitForCall(request.threadCall, nextRequestTimeout, isReplaced)
			}
		}
		fs.mutex.Lock()
		if target.lastWrite == request {
			target.lastWrite = nil
		}
		fs.mutex.Unlock()
	}
}

// waitForCachedWrite keeps a read from the data that an append may have cached at an outdated offset.
func (fs *fileSystem) waitForCachedWrite(target *node) {
	// It fails only if the mount stops.
	_ = fs.waitForRequests(fs.lifetime, func(request fusedev.Summary) bool {
		return request.NodeID == target.id && request.Opcode == fusedev.OpcodeWrite && !request.IsWriteback
	})
}
