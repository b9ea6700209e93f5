package lockfs

import (
	"context"
	"slices"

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
	announced := fs.startCloseAnnouncement(target, func(file *advisoryFile) bool { return file.hasHandle(handleID) })
	_ = from.waitForChannel(fs.lifetime, announced) // The close succeeds in any case.
}

// startCloseAnnouncement returns nil if target has no advisory lock or request, or isNeeded is set and returns false.
func (fs *fileSystem) startCloseAnnouncement(target *node, isNeeded func(*advisoryFile) bool) (announced <-chan struct{}) {
	fs.advisory.mutex.Lock()
	defer fs.advisory.mutex.Unlock()
	file := fs.advisory.files[target]
	if file == nil || isNeeded != nil && !isNeeded(file) {
		return nil
	}
	if file.closeAnnounced == nil {
		ctx, cancel := context.WithCancel(fs.lifetime)
		file.cancelAnnouncement = cancel
		// ctx ends only when no lock is left, or the mount stops.
		file.closeAnnounced = fs.getCloseBarrier(target).hold(ctx, func() {
			// The kernel queues a RELEASE only after the reply to the last readahead of its open file.
			_ = fs.waitForRequests(ctx, func(request fusedev.Summary) bool {
				return request.Opcode == fusedev.OpcodeRead && request.NodeID == target.id
			})
			_ = fs.waitForReleases(ctx, target)
			fs.withdrawIdleReservations(ctx, target)
		}, nil)
	}
	return file.closeAnnounced
}

// announceWait holds the wait barrier of target, which has a request, until endWait. A request that is canceled while no daemon
// runs can still be granted. The barrier's release is then delayed too, so a try-lock waits instead of reporting that grant.
func (fs *fileSystem) announceWait(target *node) (announced <-chan struct{}, endWait func()) {
	fs.advisory.mutex.Lock()
	defer fs.advisory.mutex.Unlock()
	file := fs.advisory.files[target]
	if file.waiterCount++; file.waiterCount == 1 {
		ctx, cancel := context.WithCancel(fs.lifetime)
		file.waitAnnounced, file.cancelWaitAnnouncement = fs.getWaitBarrier(target).hold(ctx, func() {}, nil), cancel
	}
	return file.waitAnnounced, func() {
		fs.advisory.mutex.Lock()
		defer fs.advisory.mutex.Unlock()
		if file.waiterCount--; file.waiterCount == 0 {
			file.cancelWaitAnnouncement()
		}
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

func (fs *fileSystem) getCloseBarrier(target *node) barrier {
	return barrier{fs.client, fs.getResource(closeFamily, target, loftlock.Write), &fs.gate}
}

// waitFamily is separate from closeFamily, since a close must not wait for the waiter's node as the master.
const waitFamily = "wait"

func (fs *fileSystem) getWaitBarrier(target *node) barrier {
	return barrier{fs.client, fs.getResource(waitFamily, target, loftlock.Write), &fs.gate}
}

// waitForClosedFiles returns once each close of target and each interrupted wait that has returned on any node has released its locks.
// locked is the file's flock or fcntl resource.
func (fs *fileSystem) waitForClosedFiles(ctx context.Context, target *node, locked loftlock.Resource) error {
	getLocks := fs.client.GetLocks
	if locked.Name == fs.getResource(fcntlFamily, target, loftlock.Write).Name {
		getLocks = fs.client.GetRangeLocks
	}
	var dump loftlock.LockDump
	err := fs.runQuery(ctx, func() (err error) {
		dump, err = getLocks(ctx, locked)
		return err
	})
	// Only the grant to a silent daemon needs the wait barrier, whose pass would get a frozen mount killed.
	isSilent := func(holder loftlock.LockEntry) bool { return holder.Sequence == 0 }
	if err == nil && (dump.OmittedCount > 0 || slices.ContainsFunc(dump.Granted, isSilent)) {
		err = fs.getWaitBarrier(target).pass(ctx)
	}
	if err != nil {
		return err
	}
	return fs.getCloseBarrier(target).pass(ctx)
}

// waitForReleases is waitForClosedFiles for this mount.
func (fs *fileSystem) waitForReleases(ctx context.Context, target *node) error {
	return fs.waitForRequests(ctx, func(request fusedev.Summary) bool {
		return request.Opcode == fusedev.OpcodeRelease && request.NodeID == target.id
	})
}
