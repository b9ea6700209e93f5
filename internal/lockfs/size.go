package lockfs

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// SEEK_END, cached reads and page faults use the size in the kernel's inode. The kernel discards a reply with
// attributes if another reply, a write or an invalidation has overtaken it, so a reply alone does not set that size.

// errSizeChanging says that a local call keeps the kernel from having the right size until it has returned.
var errSizeChanging = errors.New("a local call is changing the size")

// kernelSize bounds the size that the kernel has, or will have after the replies in transit.
type kernelSize struct {
	// mutex is held from reading or truncating the source's size until the bounds include it.
	// It is locked before fileSystem.mutex.
	mutex            sync.Mutex
	minimum, maximum uint64
	isReported       bool
	// sizeBeforeWrite is reported in place of a larger size until a local write has invalidated its pages. Readers
	// would otherwise see the zeros that follow the old end of the file in its last page.
	sizeBeforeWrite atomic.Pointer[uint64]
	// refreshCount is the number of unfinished calls of refreshKernelSize.
	refreshCount atomic.Int64
	// readerThreadID is the last thread that has used the size, while the file is open.
	readerThreadID atomic.Uint32
	// staleAppend is the last append that began past the end of the file. Its reply makes the size too large.
	staleAppend   *appendCall
	lastShortRead atomic.Pointer[shortRead]
	// descriptorHint is the name in /proc/PID/fd under which openCallerFile last found the file.
	descriptorHint string
}

// isExactly needs the mutex.
func (k *kernelSize) isExactly(size uint64) bool { return k.minimum == size && k.maximum == size }

// addCandidate needs the mutex.
func (k *kernelSize) addCandidate(size uint64) {
	if !k.isReported {
		k.minimum, k.isReported = size, true
	}
	k.minimum, k.maximum = min(k.minimum, size), max(k.maximum, size)
}

// recordTruncation runs truncate. The kernel keeps its old size until it has processed the reply.
func (k *kernelSize) recordTruncation(size uint64, truncate func() error) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	err := truncate()
	if err == nil {
		k.addCandidate(size)
	}
	return err
}

// limitSize returns the part of the source's size that the kernel may know.
func (k *kernelSize) limitSize(size uint64) uint64 {
	if limit := k.sizeBeforeWrite.Load(); limit != nil {
		return min(size, *limit)
	}
	return size
}

// beginWrite returns the size of descriptor, and hides its growth until endWrite. The kernel serializes direct writes.
func (k *kernelSize) beginWrite(descriptor int) (size uint64, err error) {
	size, err = readSize(descriptor)
	if err == nil {
		k.sizeBeforeWrite.Store(&size)
	}
	return size, err
}

// endWrite precedes the reply that extends the kernel's size to end. It waits for the refreshes, because each zeroes
// the cached data past the size that it got.
func (k *kernelSize) endWrite(end uint64, staleAppend *appendCall) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for k.refreshCount.Load() > 0 {
		k.mutex.Unlock()
		time.Sleep(refreshPollInterval)
		k.mutex.Lock()
	}
	k.sizeBeforeWrite.Store(nil)
	k.maximum, k.staleAppend = max(k.maximum, end), staleAppend
}

func readSize(descriptor int) (uint64, error) {
	var stat unix.Statx_t
	err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_SIZE, &stat)
	return stat.Size, err
}

// synchronizeSize gives the kernel the size of target, which from has open. The caller has pinned the write lock.
func (fs *fileSystem) synchronizeSize(from caller, target *node) error {
	target.size.mutex.Lock()
	defer target.size.mutex.Unlock()
	target.size.readerThreadID.Store(from.threadID)
	return fs.synchronizeSizeLocked(from, target)
}

// synchronizeSizeLocked needs the size's mutex.
func (fs *fileSystem) synchronizeSizeLocked(from caller, target *node) error {
	bounds := &target.size
	size, err := readSize(target.descriptor)
	size = bounds.limitSize(size)
	if err != nil || bounds.isExactly(size) {
		return err
	}
	bounds.addCandidate(size)
	if bounds.staleAppend != nil && !bounds.staleAppend.hasEnded() {
		return errSizeChanging
	}
	return fs.setKernelSize(from, target, size)
}

// synchronizeSizeAfterGrant makes an advisory lock a coherency point for the calls that use the kernel's size without
// asking for attributes, such as sendfile. It takes the write lock only if the size has changed.
func (fs *fileSystem) synchronizeSizeAfterGrant(from caller, target *node) {
	var stat unix.Statx_t
	target.size.mutex.Lock()
	err := readCurrentStat(target.descriptor, &stat)
	isCurrent := target.size.isExactly(stat.Size)
	target.size.mutex.Unlock()
	if err == nil && !isCurrent {
		// The lock is granted in any case, and the next access reports the error.
		_ = fs.withLocks(from, func() error { return fs.synchronizeSize(from, target) }, claimData(target, loftlock.PR))
	}
}
