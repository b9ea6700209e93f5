package lockfs

import (
	"context"
	"sync"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// The last close of a file ends its flock and OFD locks. The kernel waits for the FLUSH request of each close, which
// does not say whether it is the last. It only queues the RELEASE request that follows the last. So a lock can outlast
// its close, and a try-lock must not fail for that.
//
// A node therefore takes the file's close lock in PR before it answers the FLUSH of a locked file. A try-lock that has
// failed takes the close lock in EX, and tries again. Each holder gives way once it has handled its queued RELEASEs.

// announceClose returns once the node is queued for the close lock of target, if handleID has an advisory lock.
func (fs *fileSystem) announceClose(from caller, target *node, handleID uint64) {
	var announced <-chan struct{}
	fs.advisory.mutex.Lock()
	if file := fs.advisory.files[target]; file != nil && file.hasHandle(handleID) {
		if file.closeAnnounced == nil {
			ctx, cancel := context.WithCancel(fs.lifetime)
			file.closeAnnounced, file.cancelAnnouncement = fs.startAnnouncement(ctx, target), cancel
		}
		announced = file.closeAnnounced
	}
	fs.advisory.mutex.Unlock()
	if announced == nil {
		return
	}
	ctx, cancel := from.newContext(fs.lifetime, false)
	defer cancel()
	select {
	case <-announced:
	case <-ctx.Done():
	}
}

func (f *advisoryFile) hasHandle(handleID uint64) bool {
	for _, state := range f.locks {
		if state.handleID == handleID {
			return true
		}
	}
	return false
}

// startAnnouncement keeps a request for the close lock of target granted or queued, from the close of the returned
// channel until ctx ends.
func (fs *fileSystem) startAnnouncement(ctx context.Context, target *node) <-chan struct{} {
	queued, blocking := make(chan struct{}), make(chan struct{})
	signalQueued, signalBlocking := sync.OnceFunc(func() { close(queued) }), sync.OnceFunc(func() { close(blocking) })
	go func() {
		lock, err := lockWithRetry(ctx, fs.client, fs.getResource(closeFamily, target, loftlock.Write), loftlock.PR,
			loftlock.OnQueued(func(loftlock.QueuePosition) { signalQueued() }),
			loftlock.OnBlocking(func(*loftlock.Lock,
				loftlock.Mode) {
				signalBlocking()
			}), loftlock.InlineNotifications())
		signalQueued()
		if err != nil {
			return
		}
		defer lock.UnlockAsync() //nolint:errcheck // It fails only if the lock is lost.
		select {
		case <-ctx.Done():
		case <-blocking:
			// The successor is queued first, so each waiter that the release admits was queued before waitForReleases.
			<-fs.startAnnouncement(ctx, target)
			_ = fs.waitForReleases(ctx, target) // ctx ends only when no lock is left, or the mount stops.
		}
	}()
	return queued
}

// waitForClosedFiles returns once each close of target that has returned on any node has released its locks.
func (fs *fileSystem) waitForClosedFiles(ctx context.Context, target *node) error {
	lock, err := lockWithRetry(ctx, fs.client, fs.getResource(closeFamily, target, loftlock.Write), loftlock.EX,
		notifyDaemonOfBlocking, loftlock.InlineNotifications())
	if err != nil {
		return err
	}
	return lock.UnlockAsync()
}

// waitForReleases is waitForClosedFiles for this mount.
func (fs *fileSystem) waitForReleases(ctx context.Context, target *node) error {
	return fs.waitForRequests(ctx, func(request fusedev.Summary) bool {
		return request.Opcode == fusedev.OpcodeRelease && request.NodeID == target.id
	})
}
