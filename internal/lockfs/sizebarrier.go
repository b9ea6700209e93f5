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
func (fs *fileSystem) subscribeToSize(target *node) {
	fs.mutex.Lock()
	if target.handleCount == 0 || target.sizeBarrier.unsubscribe != nil {
		fs.mutex.Unlock()
		return
	}
	isQueued := fs.startSubscription(target)
	fs.mutex.Unlock()
	<-isQueued
}

// startSubscription needs the mutex.
func (fs *fileSystem) startSubscription(target *node) (isQueued <-chan struct{}) {
	ctx, cancel := context.WithCancel(fs.lifetime)
	target.sizeBarrier.unsubscribe = cancel
	return fs.getSizeBarrier(target).hold(ctx, func() { fs.receiveSize(caller{}, target) }, nil)
}

func (fs *fileSystem) getSizeBarrier(target *node) barrier {
	return barrier{fs.client, fs.getResource(sizeFamily, target, loftlock.Write), &fs.gate}
}

// endSubscription needs fileSystem.mutex.
func (b *sizeBarrier) endSubscription() {
	if b.unsubscribe != nil {
		b.unsubscribe()
		b.unsubscribe = nil
	}
}

// mayHaveSizeSubscriber reports whether another node may have target open. pin has the write lock in EX.
func (fs *fileSystem) mayHaveSizeSubscriber(target *node, pin lockcache.Pin) bool {
	state := &target.sizeBarrier
	// During a revocation the subscription may already be the one for the time after the release.
	extraPin, isLockRetained := fs.getLock(lockKey{target, writeSlot}).PinCached(loftlock.EX)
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
	lock, err := fs.client.TryLock(fs.lifetime, fs.getSizeBarrier(target).resource, loftlock.EX)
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
func (fs *fileSystem) publishSize(target *node, pin lockcache.Pin) error {
	if !fs.mayHaveSizeSubscriber(target, pin) {
		return nil
	}
	setPublishing := func(isPublishing bool) {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		target.sizeBarrier.isPublishing = isPublishing
	}
	setPublishing(true)
	defer setPublishing(false)
	return fs.getSizeBarrier(target).pass(fs.lifetime)
}

// withOpenFile runs operation with a reference to target, if that is open.
func (fs *fileSystem) withOpenFile(target *node, operation func()) {
	fs.mutex.Lock()
	isOpen := target.handleCount > 0
	if isOpen {
		fs.addReference(target)
	}
	fs.mutex.Unlock()
	if isOpen {
		defer fs.dropReference(target)
		operation()
	}
}

// receiveSize gives the kernel the size that another node may have given target. It waits for no lock, since that
// node keeps the write lock meanwhile.
func (fs *fileSystem) receiveSize(from caller, target *node) {
	fs.mutex.Lock()
	isNeeded := target.sizeBarrier.unsubscribe != nil && !target.sizeBarrier.isPublishing
	fs.mutex.Unlock()
	if !isNeeded {
		return
	}
	fs.withOpenFile(target, func() {
		if readCurrentStat(target.descriptor, new(unix.Statx_t)) == nil {
			_ = fs.synchronizeSize(from, target) // The next access reports a failure of the source.
		}
		fs.announceRefreshes(target)
	})
}

// synchronizeSizeAfterGrant covers a previous holder of an advisory lock that has died before publishSize.
func (fs *fileSystem) synchronizeSizeAfterGrant(from caller, target *node) {
	fs.receiveSize(from, target)
	fs.forgetReplacedSizes(target)
}

// repeatSynchronization follows a synchronization that has failed because of a local call, which needs the write lock.
func (fs *fileSystem) repeatSynchronization(target *node) {
	if target.size.isRetryScheduled.Swap(true) {
		return
	}
	time.AfterFunc(sizeRetryInterval, func() {
		target.size.isRetryScheduled.Store(false)
		fs.withOpenFile(target, func() {
			_ = fs.lockAndSynchronizeSize(caller{}, claimData(target, loftlock.PR)) // It schedules the next attempt.
		})
	})
}

// lockAndSynchronizeSize is synchronizeSize under required, which is a claim on a write lock.
func (fs *fileSystem) lockAndSynchronizeSize(from caller, required claim) error {
	return fs.withSizeLocks(from, required.node, func() error {
		fs.waitForRefreshes(required.node)
		return fs.synchronizeSize(from, required.node)
	}, required)
}
