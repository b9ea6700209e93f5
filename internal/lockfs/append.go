package lockfs

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// The kernel splits a write into requests, and does not mark the last one. Another node's append must not come
// between them, so the revocation of the write lock waits for the end of the system call. /proc shows that end, as a
// change of the thread's count of finished write calls. The kernel serializes the appends to one file.

const (
	// minSplitAppendBytes is the smallest request that another can follow. The kernel's limit is 256 pages, and each
	// buffer of a writev takes at least one.
	minSplitAppendBytes = 256
	// minUncountedAppendBytes replaces minSplitAppendBytes for a thread that /proc does not show.
	minUncountedAppendBytes = fusedev.MaxRequestBytes / 2
	// appendTimeout bounds the wait for the next request of a call that is not counted, such as one of io_uring.
	appendTimeout      = time.Second
	appendPollInterval = 200 * time.Microsecond
	// maxAppendWait bounds the wait for a continuous series of such calls. One call writes at most 2 GiB.
	maxAppendWait = 30 * time.Second
)

// appendCall describes one request of an append.
type appendCall struct {
	threadID uint32
	// writeCount is the same for all requests of one system call. It is zero unless isCounted.
	writeCount uint64
	isCounted  bool
	// isContinuation says that the previous request belongs to the same system call.
	isContinuation bool
	finishTime     time.Time
}

func readWriteCount(threadID uint32) (count uint64, isCounted bool) {
	return readThreadNumber(threadID, "io", "syscw", 10)
}

// newAppendCall describes the write call in which the thread is now.
func newAppendCall(threadID uint32) *appendCall {
	call := &appendCall{threadID: threadID, finishTime: time.Now()}
	call.writeCount, call.isCounted = readWriteCount(threadID)
	return call
}

func (c *appendCall) hasEnded() bool {
	if time.Since(c.finishTime) > appendTimeout {
		return true
	}
	writeCount, isCounted := readWriteCount(c.threadID)
	return writeCount != c.writeCount || isCounted != c.isCounted
}

func (fs *fileSystem) identifyAppend(from caller, target *node, length int) *appendCall {
	fs.mutex.Lock()
	previous := target.lastAppend
	fs.mutex.Unlock()
	call := &appendCall{threadID: from.threadID}
	isSameThread := previous != nil && previous.threadID == from.threadID
	if isSameThread || length >= minSplitAppendBytes {
		call = newAppendCall(from.threadID)
		call.isContinuation = isSameThread && call.writeCount == previous.writeCount
	}
	return call
}

// appendData ignores the kernel's offset, which is its last known size. The caller has pinned the write lock.
func (fs *fileSystem) appendData(opened *handle, call *appendCall, data []byte) (int, error) {
	length, err := unix.Pwritev2(opened.descriptor, [][]byte{data}, 0, unix.RWF_APPEND)
	call.finishTime = time.Now()
	if length < minSplitAppendBytes || !call.isCounted && length < minUncountedAppendBytes {
		call = nil
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	opened.node.lastAppend = call
	return length, err
}

// waitForAppend returns once no append to target is between two requests, during the revocation of its write lock.
func (fs *fileSystem) waitForAppend(target *node) {
	for deadline := time.Now().Add(maxAppendWait); ; time.Sleep(appendPollInterval) {
		fs.mutex.Lock()
		call := target.lastAppend
		fs.mutex.Unlock()
		if call == nil {
			return
		}
		hasEnded := call.hasEnded()
		fs.mutex.Lock()
		if hasEnded || time.Now().After(deadline) {
			target.lastAppend = nil
			fs.mutex.Unlock()
			return
		}
		fs.forceReads(target, true) // The append may wait for them in invalidateWrittenPages.
		fs.mutex.Unlock()
	}
}
