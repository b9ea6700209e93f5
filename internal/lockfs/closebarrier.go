package lockfs

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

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
func (t *advisoryTable) announceClose(from caller, target *node, handleID uint64) {
	announced := t.startCloseAnnouncement(target, func(file *advisoryFile) bool { return file.hasHandle(handleID) })
	_ = from.waitForChannel(t.fs.lifetime, announced) // The close succeeds in any case.
}

// startCloseAnnouncement returns nil if target has no advisory lock or request, or isNeeded is set and returns false.
func (t *advisoryTable) startCloseAnnouncement(target *node, isNeeded func(*advisoryFile) bool) (announced <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	file := t.files[target]
	if file == nil || isNeeded != nil && !isNeeded(file) {
		return nil
	}
	if file.closeAnnounced == nil {
		ctx, cancel := context.WithCancel(t.fs.lifetime)
		file.cancelAnnouncement = cancel
		// ctx ends only when no lock is left, or the mount stops.
		file.closeAnnounced = t.getCloseBarrier(target).hold(ctx, func() {
			// The kernel queues a RELEASE only after the reply to the last readahead of its open file.
			_ = t.fs.lifecycle.waitForRequests(ctx, func(request fusedev.Summary) bool {
				return request.Opcode == fusedev.OpcodeRead && request.NodeID == target.id
			})
			t.waitForWritebacks(ctx, target, file)
			_ = t.waitForReleases(ctx, target)
			t.withdrawIdleReservations(ctx, target)
		}, nil)
	}
	return file.closeAnnounced
}

const (
	// writebackGapTimeout is the time without a request after which a pass of the kernel's writeback is assumed to have ended.
	writebackGapTimeout = 10 * time.Millisecond
	// writebackPassTimeout bounds the wait for further requests, which never end if a program keeps calling msync.
	writebackPassTimeout = 250 * time.Millisecond
)

// waitForWritebacks returns once no writeback of target delays the RELEASE of a handle with a lock in file. The kernel
// keeps the read-write handle that was mapped last until the end of a pass, whichever process has made the stores.
func (t *advisoryTable) waitForWritebacks(ctx context.Context, target *node, file *advisoryFile) {
	for start := time.Now(); time.Since(start) < writebackPassTimeout && ctx.Err() == nil; {
		if !t.hasMappableHolder(target, file) || len(t.fs.server.ListUnanswered(target.isWriteback)) == 0 {
			return
		}
		_ = errors.Join(t.fs.lifecycle.waitForRequests(ctx, target.isWriteback), sleepContext(ctx, writebackGapTimeout))
	}
}

// hasMappableHolder reports whether target has pages, and a read-write handle has a lock in file.
func (t *advisoryTable) hasMappableHolder(target *node, file *advisoryFile) bool {
	fs := t.fs
	var handleIDs []uint64
	t.mutex.Lock()
	for _, state := range file.locks {
		handleIDs = append(handleIDs, state.handleID)
	}
	t.mutex.Unlock()
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return target.cache.hasPages && slices.ContainsFunc(handleIDs, func(id uint64) bool {
		return fs.handles[id] != nil && fs.handles[id].accessMode == unix.O_RDWR
	})
}

// announceWait holds the wait barrier of target, which has a request, until endWait. A request that is canceled while no daemon
// runs can still be granted. The barrier's release is then delayed too, so a try-lock waits instead of reporting that grant.
func (t *advisoryTable) announceWait(target *node) (announced <-chan struct{}, endWait func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	file := t.files[target]
	if file.waiterCount++; file.waiterCount == 1 {
		ctx, cancel := context.WithCancel(t.fs.lifetime)
		file.waitAnnounced, file.cancelWaitAnnouncement = t.getWaitBarrier(target).hold(ctx, func() {}, nil), cancel
	}
	return file.waitAnnounced, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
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

func (t *advisoryTable) getCloseBarrier(target *node) barrier {
	fs := t.fs
	return barrier{fs.client, fs.locks.getResource(closeFamily, target, loftlock.Write), &fs.gate}
}

// waitFamily is separate from closeFamily, since a close must not wait for the waiter's node as the master.
const waitFamily = "wait"

// waiterQueryTimeout bounds the delay of a failed try-lock by a silent master or holder of the wait barrier.
const waiterQueryTimeout = 100 * time.Millisecond

func (t *advisoryTable) getWaitBarrier(target *node) barrier {
	fs := t.fs
	return barrier{fs.client, fs.locks.getResource(waitFamily, target, loftlock.Write), &fs.gate}
}

// waitForClosedFiles returns once each close of request.node and each interrupted wait that has returned on any node has
// released its locks.
func (t *advisoryTable) waitForClosedFiles(ctx context.Context, request advisoryRequest) error {
	if err := t.getCloseBarrier(request.node).pass(ctx); err != nil || !t.mayHaveSilentWaiter(ctx, request.node) {
		return err
	}
	// Only the grant to a silent daemon needs the wait barrier, whose pass would get a frozen mount killed.
	if isSilent, err := t.mayHaveSilentConflict(ctx, request); err != nil || !isSilent {
		return err
	}
	return t.getWaitBarrier(request.node).pass(ctx)
}

// mayHaveSilentWaiter returns false if the daemon of each mount with a waiter for target answers. Its cost does not depend
// on the number of the file's locks.
func (t *advisoryTable) mayHaveSilentWaiter(ctx context.Context, target *node) bool {
	isPossible := true
	_ = t.fs.runQuery(ctx, func() error { // It fails only if ctx has ended.
		ctx, cancel := context.WithTimeout(ctx, waiterQueryTimeout)
		defer cancel()
		dump, err := t.fs.client.GetLocks(ctx, t.getWaitBarrier(target).resource)
		isPossible = err != nil || mayHaveSilentHolder(dump)
		return nil
	})
	return isPossible
}

// mayHaveSilentConflict returns false if request has no conflict, or one whose daemon answers.
func (t *advisoryTable) mayHaveSilentConflict(ctx context.Context, request advisoryRequest) (bool, error) {
	if request.owner.isFlock {
		dump, err := t.fs.queryLocks(ctx, request.resource)
		return mayHaveSilentHolder(dump), err
	}
	holder, err := t.findRecordConflict(ctx, request)
	return holder != nil && isSilentHolder(*holder), err
}

func isSilentHolder(holder loftlock.LockEntry) bool { return holder.Sequence == 0 }

func mayHaveSilentHolder(dump loftlock.LockDump) bool {
	return dump.OmittedCount > 0 || slices.ContainsFunc(dump.Granted, isSilentHolder)
}

// waitForReleases is waitForClosedFiles for this mount.
func (t *advisoryTable) waitForReleases(ctx context.Context, target *node) error {
	return t.fs.lifecycle.waitForRequests(ctx, func(request fusedev.Summary) bool {
		return request.Opcode == fusedev.OpcodeRelease && request.NodeID == target.id
	})
}
