package lockfs

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// Appends, copy_file_range, sendfile, locks at SEEK_END and page faults use the kernel's size without a request. So a
// node that has a file open either holds its write lock or subscribes to its size barrier, and a call that changes the
// size passes that barrier before it returns (journal/mount-data.md).

const (
	sizeFamily = "size"
	// subscriberCheckInterval separates the try-locks that show whether a size barrier still has a subscriber.
	subscriberCheckInterval = 20 * time.Millisecond
)

// sizeBarrier is a node's state for the size barrier of a file. It is guarded by fileSystem.mutex.
type sizeBarrier struct {
	// unsubscribe is nil without a subscription.
	unsubscribe context.CancelFunc
	// unsubscribedGrant is a grant of the write lock under which the barrier has had no subscriber. None can come
	// before the release, since an open needs that lock.
	unsubscribedGrant uint64
	failedTryTime     time.Time
	isPublishing      bool
}

// subscribeToSize precedes the release of the write lock of target.
func (s *sizeSynchronizer) subscribeToSize(target *node) {
	fs := s.fs
	fs.mutex.Lock()
	if target.handleCount == 0 || target.sizeBarrier.unsubscribe != nil {
		fs.mutex.Unlock()
		return
	}
	isQueued := s.startSubscription(target)
	fs.mutex.Unlock()
	<-isQueued
}

// startSubscription needs the mutex.
func (s *sizeSynchronizer) startSubscription(target *node) (isQueued <-chan struct{}) {
	ctx, cancel := context.WithCancel(s.fs.lifetime)
	target.sizeBarrier.unsubscribe = cancel
	return s.getSizeBarrier(target).hold(ctx, func() { s.receiveSize(caller{}, target) }, nil)
}

func (s *sizeSynchronizer) getSizeBarrier(target *node) barrier {
	fs := s.fs
	return barrier{fs.client, fs.locks.getResource(sizeFamily, target, loftlock.Write), &fs.gate}
}

// endSubscription needs fileSystem.mutex.
func (b *sizeBarrier) endSubscription() {
	if b.unsubscribe != nil {
		b.unsubscribe()
		b.unsubscribe = nil
	}
}

// mayHaveSizeSubscriber reports whether another node may have target open. pin has the write lock in EX.
func (s *sizeSynchronizer) mayHaveSizeSubscriber(target *node, pin lockcache.Pin) bool {
	fs := s.fs
	state := &target.sizeBarrier
	// During a revocation the subscription may already be the one for the time after the release.
	extraPin, isLockRetained := fs.locks.getLock(lockKey{target, writeSlot}).PinCached(loftlock.EX)
	if isLockRetained {
		defer extraPin.Unpin()
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if state.unsubscribedGrant == pin.Sequence() {
		return false
	}
	if isLockRetained {
		state.endSubscription()
	}
	if time.Since(state.failedTryTime) <= subscriberCheckInterval {
		return true
	}
	fs.mutex.Unlock()
	lock, err := fs.client.TryLock(fs.lifetime, s.getSizeBarrier(target).resource, loftlock.EX)
	if err == nil {
		err = lock.UnlockAsync()
	}
	fs.mutex.Lock()
	if err != nil { // publishSize reports any error other than a conflict.
		state.failedTryTime = time.Now()
		return true
	}
	state.unsubscribedGrant = pin.Sequence()
	return false
}

// publishSize returns once each other node that has target open has its size. pin has the write lock in EX.
func (s *sizeSynchronizer) publishSize(target *node, pin lockcache.Pin) error {
	fs := s.fs
	if !s.mayHaveSizeSubscriber(target, pin) {
		return nil
	}
	setPublishing := func(isPublishing bool) {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		target.sizeBarrier.isPublishing = isPublishing
	}
	setPublishing(true)
	defer setPublishing(false)
	return s.getSizeBarrier(target).pass(fs.lifetime)
}

// withOpenFile runs operation with a reference to target, if that is open.
func (s *sizeSynchronizer) withOpenFile(target *node, operation func()) {
	fs := s.fs
	fs.mutex.Lock()
	isOpen := target.handleCount > 0
	if isOpen {
		fs.nodes.addReference(target)
	}
	fs.mutex.Unlock()
	if isOpen {
		defer fs.nodes.dropReference(target)
		operation()
	}
}

// receiveSize gives the kernel the size that another node may have given target. It waits for no lock, since that
// node keeps the write lock meanwhile.
func (s *sizeSynchronizer) receiveSize(from caller, target *node) {
	s.fs.mutex.Lock()
	isNeeded := target.sizeBarrier.unsubscribe != nil && !target.sizeBarrier.isPublishing
	s.fs.mutex.Unlock()
	if !isNeeded {
		return
	}
	s.withOpenFile(target, func() {
		if readCurrentStat(target.descriptor, new(unix.Statx_t)) == nil {
			_ = s.synchronizeSize(from, target) // The next access reports a failure of the source.
		}
		s.announceRefreshes(target)
	})
}

// synchronizeSizeAfterGrant covers a previous holder of an advisory lock that has died before publishSize.
func (s *sizeSynchronizer) synchronizeSizeAfterGrant(from caller, target *node) {
	s.receiveSize(from, target)
	s.fs.writeCalls.forgetReplacedSizes(target)
}

// repeatSynchronization follows a synchronization that has failed because of a local call, which needs the write lock.
func (s *sizeSynchronizer) repeatSynchronization(target *node) {
	if target.size.isRetryScheduled.Swap(true) {
		return
	}
	time.AfterFunc(sizeRetryInterval, func() {
		target.size.isRetryScheduled.Store(false)
		s.withOpenFile(target, func() {
			_ = s.lockAndSynchronizeSize(caller{}, claimData(target, loftlock.PR)) // It schedules the next attempt.
		})
	})
}

// lockAndSynchronizeSize is synchronizeSize under required, which is a claim on a write lock.
func (s *sizeSynchronizer) lockAndSynchronizeSize(from caller, required claim) error {
	return s.withSizeLocks(from, required.node, func() error {
		s.waitForRefreshes(required.node)
		return s.synchronizeSize(from, required.node)
	}, required)
}
