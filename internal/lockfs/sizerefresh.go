package lockfs

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// maxRefreshCount bounds the refreshes of one synchronization. The kernel discards all of them during a local
	// truncation or allocation, which may be waiting for the caller.
	maxRefreshCount = 16
	// refreshRepeatInterval follows a refresh that is blocked, since the reply to an append may have undone it.
	refreshRepeatInterval = 20 * time.Millisecond
	// refreshPollInterval separates the checks of the kernel's size while a refresh runs.
	refreshPollInterval = 100 * time.Microsecond
)

// sizeRefresh permits the replies to the requests of one call of setKernelSize.
type sizeRefresh struct {
	target *node
	mutex  sync.Mutex
	// hasEnded is set before the caller unpins the write lock.
	hasEnded bool
}

// setKernelSize gives the kernel the size of target, and then narrows its bounds. No notification sets the size, so
// this process calls stat on the descriptor of from until the kernel has accepted a reply.
func (fs *fileSystem) setKernelSize(from caller, target *node, initialSize uint64) error {
	descriptor := fs.openCallerFile(from, target)
	if descriptor == noDescriptor {
		return nil
	}
	fs.invalidateInode(target, attributesOnly, 0) // The kernel now discards the replies in transit.
	refresh := &sizeRefresh{target: target}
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
	for startedCount := int64(0); finishedCount.Load() <= maxRefreshCount; {
		var cached, current unix.Statx_t
		if err := errors.Join(readStat(target.descriptor, "", &current),
			readCachedStat(descriptor, "", &cached)); err != nil {
			return err
		}
		// A discarded reply may have been for a permission check. Local writes may extend the file meanwhile.
		hasPermissions := cached.Mode == current.Mode && cached.Uid == current.Uid && cached.Gid == current.Gid
		if hasPermissions && initialSize <= cached.Size && cached.Size <= current.Size {
			target.size.minimum, target.size.maximum = cached.Size, cached.Size
			return nil
		}
		if startedCount == finishedCount.Load() || time.Since(lastStartTime) > refreshRepeatInterval {
			startedCount++
			lastStartTime = time.Now()
			target.size.refreshCount.Add(1)
			refreshes.Go(func() {
				fs.refreshKernelSize(descriptor, refresh)
				target.size.refreshCount.Add(-1)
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

// refreshKernelSize makes the kernel request the attributes of descriptor, which is on this mount.
func (fs *fileSystem) refreshKernelSize(descriptor int, refresh *sizeRefresh) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := uint32(unix.Gettid())
	fs.refreshThreads.Store(threadID, refresh)
	defer fs.refreshThreads.Delete(threadID)
	fs.runBlockingCall(func() { _ = readCurrentStat(descriptor, new(unix.Statx_t)) }) // The caller checks the effect.
}

// waitForRefreshes precedes the release of the write lock, after which the file can grow; see endWrite.
func (fs *fileSystem) waitForRefreshes(target *node) {
	for target.size.refreshCount.Load() > 0 {
		fs.mutex.Lock()
		fs.forceReads(target, true) // A refresh may wait for them.
		fs.mutex.Unlock()
		time.Sleep(refreshPollInterval)
	}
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
	return unix.Statx(directory, name, unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, stat)
}

// openCallerFile returns an O_PATH descriptor of target on this mount, or noDescriptor if from has none. A path would
// need lookups, which can wait for other locks.
func (fs *fileSystem) openCallerFile(from caller, target *node) int {
	directory := fmt.Sprintf("/proc/%d/fd/", from.threadID)
	if descriptor := fs.openIfTarget(directory+target.size.descriptorHint, target); descriptor != noDescriptor {
		return descriptor
	}
	entries, _ := os.ReadDir(directory) // An invisible thread has none.
	for _, entry := range entries {
		if descriptor := fs.openIfTarget(directory+entry.Name(), target); descriptor != noDescriptor {
			target.size.descriptorHint = entry.Name()
			return descriptor
		}
	}
	return noDescriptor
}

func (fs *fileSystem) openIfTarget(path string, target *node) int {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return noDescriptor
	}
	var stat unix.Statx_t
	err = readCachedStat(descriptor, "", &stat)
	if err == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == fs.mountDevice && stat.Ino == target.inode {
		return descriptor
	}
	closeDescriptor(descriptor)
	return noDescriptor
}
