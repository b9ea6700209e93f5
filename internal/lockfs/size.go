package lockfs

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// This file keeps the size in the kernel's inode of an open file equal to the source's. The kernel discards a reply
// with attributes if another reply, a write or an invalidation has overtaken it, so a reply alone does not set it.

// sizeRetryInterval separates the attempts to set the size while a local call prevents that.
const sizeRetryInterval = time.Millisecond

var (
	// errSizeChanging says that the kernel's size stays too large until a local call has returned.
	errSizeChanging = errors.New("a local call is changing the size")
	// errSizeLimited says that the kernel's size must stay too small until a pending request for pages is answered.
	errSizeLimited = errors.New("a refresh has not truncated the page cache yet")
)

// kernelSize bounds the size that the kernel has, or will have after the replies in transit.
type kernelSize struct {
	// mutex is held from reading or truncating the source's size until the bounds include it.
	// It is locked before fileSystem.mutex.
	mutex            sync.Mutex
	minimum, maximum uint64
	isReported       bool
	// minAppendOffset bounds the offset in the next request of an append, whose call may have started at any time since the
	// last write.
	minAppendOffset uint64
	// permissions are those of the last reply. mayHaveOldPermissions says that the kernel may have discarded each reply
	// with them.
	permissions           permissions
	mayHaveOldPermissions bool
	// lastReply is the last reply whose size the kernel applies even if it has been overtaken.
	lastReply atomic.Pointer[sizeReply]
	// lastShortRead has got the zeros past the end of the file, and compares them with the size afterwards.
	lastShortRead atomic.Pointer[threadCall]
	// refreshCount is the number of unfinished calls of refreshKernelSize that change the size. Each zeroes the cached
	// data past refreshedSize.
	refreshCount     atomic.Int64
	refreshedSize    atomic.Uint64
	isRetryScheduled atomic.Bool
	// exactGrant is a grant of the write lock under which a finished change has left the kernel with the right size.
	exactGrant atomic.Uint64
	// descriptorHint is the path in /proc under which openProcessFile last found the file.
	descriptorHint string
	history        sizeHistory
	lastProbe      *backgroundCall
}

// permissions are the attributes that the kernel's permission check uses.
type permissions struct {
	mode  uint32
	owner fuse.Owner
}

func getPermissions(stat *unix.Statx_t) permissions {
	return permissions{uint32(stat.Mode), fuse.Owner{Uid: stat.Uid, Gid: stat.Gid}}
}

// sizeReply answers a call that holds the kernel's lock of the inode.
type sizeReply struct {
	threadCall
	size uint64
	// isExtension says that the reply only raises the kernel's size.
	isExtension bool
	// isLatest says that the reply sets the size, and no other has been reported since. It needs kernelSize.mutex.
	isLatest  bool
	isApplied atomic.Bool
}

// isExactly needs the mutex.
func (k *kernelSize) isExactly(size uint64) bool { return k.minimum == size && k.maximum == size }

func (k *kernelSize) mayExceed(size uint64) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.maximum > size
}

func (k *kernelSize) hasMaximum(size uint64) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.maximum == size
}

func (k *kernelSize) mayBeBelow(size uint64) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.minimum < size
}

// hasPermissions needs the mutex.
func (k *kernelSize) hasPermissions(stat *unix.Statx_t) bool {
	return !k.mayHaveOldPermissions && k.permissions == getPermissions(stat)
}

// getExpectedSize returns the size that the kernel has unless a reply without locks has lowered it. It needs the mutex.
func (k *kernelSize) getExpectedSize() uint64 {
	if reply := k.lastReply.Load(); reply != nil && reply.isLatest {
		return reply.size
	}
	return k.maximum
}

// addCandidate needs the mutex.
func (k *kernelSize) addCandidate(size uint64) {
	k.history.addSize(size)
	if !k.isReported {
		k.minimum, k.isReported = size, true
	}
	k.minAppendOffset = min(k.minAppendOffset, size)
	k.minimum, k.maximum = min(k.minimum, size), max(k.maximum, size)
	if reply := k.lastReply.Load(); reply != nil && reply.size != size {
		reply.isLatest = false
	}
}

// beginChange is called for each request whose caller holds the kernel's lock of the inode, before it waits for a lock.
func (k *kernelSize) beginChange() {
	if reply := k.lastReply.Load(); reply != nil {
		reply.isApplied.Store(true)
	}
}

// observeRequest notes that from has sent another request, and so has applied the replies to its earlier ones.
func (k *kernelSize) observeRequest(from caller) {
	if reply := k.lastReply.Load(); reply != nil && from.threadID != 0 && from.threadID == reply.request.ThreadID {
		reply.isApplied.Store(true)
	}
}

// recordReply precedes a reply that sets the kernel's size. It needs the mutex.
func (k *kernelSize) recordReply(call threadCall, size uint64) {
	k.history.deleteRecords(func(record sizeRecord) bool { return record.size != size }) // No write is in progress.
	k.addCandidate(size)
	k.lastReply.Store(&sizeReply{threadCall: call, size: size, isLatest: true})
}

// expectEntryReply precedes the reply to a link, which sets the kernel's size to one that is not known yet.
func (n *node) expectEntryReply(header *fuse.InHeader) {
	call := newThreadCall(newCaller(nil, header), fusedev.Opcode(header.Opcode), n)
	n.size.lastReply.Store(&sizeReply{threadCall: call, size: math.MaxUint64})
}

// recordExtension precedes a reply that raises the kernel's size to end, and reports whether it then is size.
func (k *kernelSize) recordExtension(call threadCall, end, size uint64) (isExact bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.applyLastReply()
	k.maximum, k.minAppendOffset = max(k.maximum, end), end
	if k.history.hasRecord(func(record sizeRecord) bool { return record.size < end && !record.isReplaced() }) {
		k.history.addSize(end)
	}
	k.history.deleteRecords(func(record sizeRecord) bool { return record.size < end || record.isReplaced() })
	k.lastReply.Store(&sizeReply{threadCall: call, size: end, isExtension: true})
	return max(k.minimum, end) == size && k.maximum == size
}

// applyLastReply narrows the bounds once the kernel has applied lastReply. It needs the mutex.
func (k *kernelSize) applyLastReply() {
	if reply := k.lastReply.Swap(nil); reply != nil && reply.isLatest {
		k.minimum, k.maximum = reply.size, reply.size
	}
}

// sizeSynchronizer keeps the kernel's sizes of files equal to those of the source.
type sizeSynchronizer struct {
	fs *fileSystem
	// ownThreads has the IDs of the threads that are in runOwnRequests.
	ownThreads sync.Map
}

// waitForLastReply returns once lastReply cannot replace size with another one. It needs the size's mutex.
func (s *sizeSynchronizer) waitForLastReply(from caller, target *node, size uint64) error {
	fs := s.fs
	reply := target.size.lastReply.Load()
	if reply == nil {
		return nil
	}
	isApplied := func() bool {
		// A thread does not wait for its readahead, so the request of from may be older than the reply.
		if from.threadID == reply.request.ThreadID && !reply.isApplied.Load() && !fs.writeCalls.hasRequest(reply.request) {
			if state, _ := callerinfo.ReadActivity(from.threadID); state != "R" {
				target.size.observeRequest(from)
			}
		}
		return reply.isApplied.Load()
	}
	if !isApplied() {
		if reply.size == size || reply.isExtension && reply.size < size {
			return nil
		}
		if reply.request.Opcode == fusedev.OpcodeSetAttr { // Its handler may lack a processor for longer than the next wait.
			for start := time.Now(); fs.writeCalls.hasRequest(reply.request) && !reply.isApplied.Load() && time.Since(start) < blockedReadTimeout; {
				time.Sleep(callPollInterval)
			}
		}
		// A write drops its pages before it sets the size, and so may wait for a read.
		if !fs.writeCalls.waitForCall(reply.threadCall, blockedCallTimeout, isApplied) && reply.counter != "" &&
			time.Since(reply.startTime) < nextRequestTimeout {
			return errSizeChanging
		}
	}
	target.size.applyLastReply()
	return nil
}

// waitForShortRead precedes an increase of the kernel's size.
func (s *sizeSynchronizer) waitForShortRead(target *node) {
	if read := target.size.lastShortRead.Swap(nil); read != nil {
		// While a read is pending, a blocked thread probably waits for its page, in a later call.
		for start := time.Now(); !s.fs.writeCalls.waitForCall(*read, sizeRetryInterval, func() bool { return false }); {
			if s.fs.pages.hasPageRequest(target) || time.Since(start) > blockedCallTimeout {
				return
			}
		}
	}
}

func readSize(descriptor int) (uint64, error) {
	var stat unix.Statx_t
	err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_SIZE, &stat)
	return stat.Size, err
}

// needsSizeUpgrade reports whether the kernel may get the size of target only under EX, which this node does not hold.
// The caller has pinned the write lock.
//
// A kernel that lowers its size waits for the pending read of the last page, and then zeroes that page past the size.
// The file must not grow in between, so the revocation must be able to serve the read.
func (s *sizeSynchronizer) needsSizeUpgrade(target *node) bool {
	fs := s.fs
	fs.mutex.Lock()
	pageMode := target.cache.getPageMode()
	fs.mutex.Unlock()
	if pageMode != loftlock.EX || fs.locks.getLock(lockKey{target, writeSlot}).Mode() == loftlock.EX {
		return false
	}
	target.size.mutex.Lock()
	defer target.size.mutex.Unlock()
	size, err := readSize(target.descriptor)
	return err == nil && size < target.size.maximum || target.size.refreshCount.Load() > 0
}

// withSizeLocks is withLocks for an operation that gives the kernel the size of target. It replaces a claim on the
// write lock in PR if needsSizeUpgrade requires that.
func (s *sizeSynchronizer) withSizeLocks(from caller, target *node, operation func() error, claims ...claim) error {
	fs := s.fs
	needsUpgrade := false
	err := fs.locks.withLocks(from, func() error {
		if needsUpgrade = s.needsSizeUpgrade(target) && !fs.lostLocks.hasLostLock(from.threadID); needsUpgrade {
			return nil
		}
		return operation()
	}, claims...)
	if !needsUpgrade {
		return err
	}
	if index := slices.Index(claims, claimData(target, loftlock.PR)); index >= 0 {
		claims[index].mode = loftlock.EX
	}
	return fs.locks.withLocks(from, operation, claims...)
}

// synchronizeSize gives the kernel the size and the permissions of target, which is open. After errSizeChanging and
// errSizeLimited it is repeated in the background.
func (s *sizeSynchronizer) synchronizeSize(from caller, target *node) error {
	target.size.mutex.Lock()
	defer target.size.mutex.Unlock()
	return s.synchronizeSizeLocked(from, target)
}

// isSizeDeferred reports whether synchronizeSize is repeated after err.
func isSizeDeferred(err error) bool {
	return errors.Is(err, errSizeChanging) || errors.Is(err, errSizeLimited)
}

// synchronizeSizeLocked needs the size's mutex.
func (s *sizeSynchronizer) synchronizeSizeLocked(from caller, target *node) (err error) {
	bounds := &target.size
	if !bounds.isReported {
		return nil // The kernel has no inode yet.
	}
	defer func() {
		if isSizeDeferred(err) {
			s.repeatSynchronization(target)
		} else if bounds.isExactly(bounds.minimum) {
			bounds.history.confirmSize(bounds.minimum, func() bool { return s.fs.pages.hasChangeRequest(target) },
				func() lockHolder { return s.fs.writeCalls.probeInodeLock(target) })
		}
	}()
	var stat unix.Statx_t
	if err := unix.Statx(target.descriptor, "", unix.AT_EMPTY_PATH|target.getStatFlags(),
		unix.STATX_SIZE|unix.STATX_MODE|unix.STATX_UID|unix.STATX_GID, &stat); err != nil {
		return err
	}
	if err := s.waitForLastReply(from, target, stat.Size); err != nil ||
		bounds.isExactly(stat.Size) && bounds.hasPermissions(&stat) {
		return err
	}
	if stat.Size > bounds.refreshedSize.Load() && !s.endOutdatedRefreshes(target) {
		return errSizeLimited
	}
	bounds.addCandidate(stat.Size)
	if stat.Size == bounds.maximum && stat.Size > bounds.minimum {
		s.raiseKernelSize(from, target, stat.Size)
		// The kernel now discards the replies in transit, one of which may be for a permission check.
		if bounds.hasPermissions(&stat) {
			return nil
		}
	}
	return s.setKernelSize(from, target, &stat)
}
