package lockfs

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// SEEK_END, cached reads and page faults use the size in the kernel's inode. The kernel discards a reply with attributes
// if another reply, a write or an invalidation has overtaken it, so a reply alone does not set that size.

const (
	// maxRefreshCount bounds the refreshes of one synchronization. The kernel discards all during a local truncation.
	maxRefreshCount = 8
	// refreshPollInterval separates the checks of the kernel's size while a refresh runs.
	refreshPollInterval = 100 * time.Microsecond
)

// kernelSize bounds the size that the kernel has, or will have after the replies in transit.
type kernelSize struct {
	// mutex is held from reading or truncating the source's size until the bounds include it.
	// It is locked before fileSystem.mutex.
	mutex            sync.Mutex
	minimum, maximum uint64
	isReported       bool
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

// recordWrite follows the kernel, which extends its size to the end of a write.
func (k *kernelSize) recordWrite(end uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.minimum, k.maximum = max(k.minimum, end), max(k.maximum, end)
}

// recordTruncation runs truncate, whose reply the kernel never discards.
func (k *kernelSize) recordTruncation(size uint64, truncate func() error) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	err := truncate()
	if err == nil {
		k.minimum, k.maximum = size, size
	}
	return err
}

func readSize(descriptor int) (uint64, error) {
	var stat unix.Statx_t
	err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_SIZE, &stat)
	return stat.Size, err
}

// synchronizeSize gives the kernel the size of target, which from has open. The caller has pinned the write lock.
func (fs *fileSystem) synchronizeSize(from caller, target *node) error {
	bounds := &target.size
	bounds.mutex.Lock()
	defer bounds.mutex.Unlock()
	size, err := readSize(target.descriptor)
	if err != nil || bounds.isExactly(size) {
		return err
	}
	bounds.addCandidate(size)
	if fs.setKernelSize(from, target) {
		bounds.minimum, bounds.maximum = size, size
	}
	return nil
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

// sizeRefresh permits the replies to the requests of one call of setKernelSize.
type sizeRefresh struct {
	target *node
	mutex  sync.Mutex
	// hasEnded is set before the caller unpins the write lock.
	hasEnded bool
}

// setKernelSize reports whether the kernel has the size of target. No notification sets it, so this process
// calls stat on the descriptor of from until the kernel has accepted a reply.
func (fs *fileSystem) setKernelSize(from caller, target *node) bool {
	descriptor := fs.openCallerFile(from, target)
	if descriptor == noDescriptor {
		return false
	}
	fs.invalidateInode(target, attributesOnly, 0) // The kernel now discards the replies in transit.
	refresh := &sizeRefresh{target: target}
	// A refresh sets the size and then drops pages, which may wait for the caller's reply. So its end is not awaited.
	finished := make(chan struct{}, 1)
	finished <- struct{}{}
	defer func() {
		refresh.mutex.Lock()
		defer refresh.mutex.Unlock()
		refresh.hasEnded = true
		go func() {
			<-finished
			closeDescriptor(descriptor)
		}()
	}()
	for refreshCount := 0; ; {
		var cached unix.Statx_t
		size, err := readSize(target.descriptor)
		if err != nil || readCachedStat(descriptor, "", &cached) != nil {
			return false
		}
		if cached.Size == size || refreshCount > maxRefreshCount {
			return cached.Size == size
		}
		select {
		case <-finished:
			refreshCount++
			go func() {
				fs.refreshKernelSize(descriptor, refresh)
				finished <- struct{}{}
			}()
		case <-time.After(refreshPollInterval):
		}
	}
}

// refreshKernelSize makes the kernel request the attributes of descriptor, which is on this mount.
func (fs *fileSystem) refreshKernelSize(descriptor int, refresh *sizeRefresh) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := uint32(unix.Gettid())
	fs.refreshThreads.Store(threadID, refresh)
	defer fs.refreshThreads.Delete(threadID)
	fs.runBlockingCall(func() { _ = readCurrentStat(descriptor, new(unix.Statx_t)) }) // The caller checks the effect.
}

// answerSizeRefresh fills out if the request is from refreshKernelSize, whose caller has the pin and the size's mutex.
func (fs *fileSystem) answerSizeRefresh(from caller, target *node, out *fuse.Attr) (isAnswered bool, err error) {
	value, _ := fs.refreshThreads.Load(from.threadID)
	refresh, isRefresh := value.(*sizeRefresh)
	if !isRefresh {
		return false, nil
	}
	refresh.mutex.Lock()
	defer refresh.mutex.Unlock()
	if refresh.hasEnded || refresh.target != target {
		return true, unix.ECANCELED
	}
	return true, readAttributes(target, out)
}

// readCachedStat is readStat without a request to the file system.
func readCachedStat(directory int, name string, stat *unix.Statx_t) error {
	return unix.Statx(directory, name, unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_SIZE, stat)
}

// openCallerFile returns an O_PATH descriptor of target on this mount, or noDescriptor if from has none. A path would
// need lookups, which can wait for other locks.
func (fs *fileSystem) openCallerFile(from caller, target *node) int {
	directory := fmt.Sprintf("/proc/%d/fd/", from.threadID)
	entries, _ := os.ReadDir(directory) // An invisible thread has none.
	for _, entry := range slices.Backward(entries) {
		descriptor, err := unix.Open(directory+entry.Name(), unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			continue
		}
		var stat unix.Statx_t
		err = readCachedStat(descriptor, "", &stat)
		if err == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == fs.mountDevice && stat.Ino == target.inode {
			return descriptor
		}
		closeDescriptor(descriptor)
	}
	return noDescriptor
}
