package lockfs

import (
	"errors"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// A refresh that lowers the kernel's size can wait for a read that waits for the write lock. If the file grew first,
// endOutdatedRefreshes would have to fail that read. So a node without the write lock holds the file's refresh lock in
// PR until its refreshes have ended, and a call that extends the file gives up the write lock until then.

// remoteRefreshTimeout bounds that wait. A node with dirty pages cannot release the write lock during a truncation.
const remoteRefreshTimeout = 2 * time.Second

func (s *sizeSynchronizer) getRefreshResource(target *node) loftlock.Resource {
	return s.fs.locks.getResource(sizeFamily, target, loftlock.Meta)
}

// announceRefreshes takes the refresh lock of target if a refresh is unfinished. It precedes the release of the write
// lock or of the size barrier.
func (s *sizeSynchronizer) announceRefreshes(target *node) {
	fs := s.fs
	if target.size.refreshCount.Load() == 0 {
		return
	}
	announced := make(chan struct{})
	go fs.gate.runCounted(true, func() {
		lock, err := fs.client.Lock(fs.lifetime, s.getRefreshResource(target), loftlock.PR)
		if close(announced); err != nil {
			return // endOutdatedRefreshes still protects the data.
		}
		for target.size.refreshCount.Load() > 0 && fs.lifetime.Err() == nil {
			time.Sleep(sizeRetryInterval)
		}
		_ = lock.UnlockAsync() // It fails only if the lock is lost.
	})
	<-announced
}

// pinForGrowth returns the result of pinData, which pins the write lock of target in EX, once the file may grow to end.
// Each earlier pin is passed to unpin.
func (s *sizeSynchronizer) pinForGrowth(
	target *node, end uint64, pinData func() (lockcache.Pin, error), unpin func(lockcache.Pin),
) (lockcache.Pin, error) {
	for deadline := (time.Time{}); ; time.Sleep(sizeRetryInterval) {
		pin, err := pinData()
		if err != nil || !s.outgrowsRefresh(target, pin, end) {
			return pin, err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(remoteRefreshTimeout)
		} else if time.Now().After(deadline) {
			return pin, nil
		}
		unpin(pin)
	}
}

// pinDataForGrowth is pinForGrowth for an ordinary claim.
func (s *sizeSynchronizer) pinDataForGrowth(from caller, target *node, end uint64) (lockcache.Pin, error) {
	return s.pinForGrowth(target, end, func() (lockcache.Pin, error) {
		return s.fs.pinLock(from, claimData(target, loftlock.EX))
	}, lockcache.Pin.Unpin)
}

// outgrowsRefresh reports whether end is past the size of target while a node holds its refresh lock.
func (s *sizeSynchronizer) outgrowsRefresh(target *node, pin lockcache.Pin, end uint64) bool {
	fs := s.fs
	fs.mutex.Lock()
	isUnshared := target.sizeBarrier.unsubscribedGrant == pin.Sequence()
	fs.mutex.Unlock()
	if isUnshared && target.size.refreshCount.Load() == 0 {
		return false
	}
	if size, err := fs.readSizeForWrite(target, pin); err != nil || end <= size ||
		target.size.refreshCount.Load() == 0 && !s.mayHaveSizeSubscriber(target, pin) {
		return false
	}
	lock, err := fs.client.TryLock(fs.lifetime, s.getRefreshResource(target), loftlock.EX)
	if err == nil {
		_ = lock.UnlockAsync() // It fails only if the lock is lost.
	}
	return errors.Is(err, loftlock.ErrWouldBlock)
}
