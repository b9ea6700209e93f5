package lockfs

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

const (
	// minRetainedInodeLimit is the lowest limit of the descriptors of retainLockedInode.
	minRetainedInodeLimit = 256
	// On a source with ample space, a removal does not wait for its query if the file has at most maxDeferredBlockCount blocks of
	// 512 bytes, and fewer than maxDeferredInodeCount inodes are retained.
	maxDeferredBlockCount, maxDeferredInodeCount = 128, minRetainedInodeLimit / 4
	// removalQueryTimeout bounds the delay of a removal by a silent master.
	removalQueryTimeout = 100 * time.Millisecond
	// The intervals between the queries for the end of a removed file's locks.
	minRetentionInterval, maxRetentionInterval = 10 * time.Millisecond, time.Second
	// retentionQueryInterval for each retained inode replaces maxRetentionInterval if that is longer.
	retentionQueryInterval = 4 * time.Millisecond
)

// retainLockedInode follows the removal of a name of victim, which may be nil. If that was the last, it keeps the inode
// allocated while its flock resource has a holder. A path lock has no open file, and would otherwise also lock the next
// file that gets the number.
func (t *removalTracker) retainLockedInode(victim *node) {
	fs := t.fs
	var stat unix.Statx_t
	if victim == nil || fs.source.isNFS || readStat(victim.descriptor, "", &stat) != nil || stat.Nlink > 0 ||
		t.countRetainedInodes() >= max(minRetainedInodeLimit, fs.nodes.maxDescriptorCount/2) {
		return
	}
	target := fs.locks.getResource(flockFamily, victim, loftlock.Write)
	// A descriptor that outlasts the request would keep the space of an unlocked file from the caller's next write.
	isDeferred := fs.monitor.hasAmpleSpace.Load() && stat.Blocks <= maxDeferredBlockCount && t.countRetainedInodes() < maxDeferredInodeCount
	if !isDeferred && t.isKnownUnlocked(target) {
		return
	}
	if descriptor, err := unix.FcntlInt(uintptr(victim.descriptor), unix.F_DUPFD_CLOEXEC, 0); err == nil {
		t.closeAfterUnlock(descriptor, target)
	}
}

// isKnownUnlocked waits up to removalQueryTimeout for the holders of target.
func (t *removalTracker) isKnownUnlocked(target loftlock.Resource) bool {
	ctx, cancel := context.WithTimeout(t.fs.lifetime, removalQueryTimeout)
	defer cancel()
	isUnlocked := make(chan bool, 1)
	go func() {
		holders, err := t.fs.listHolders(ctx, target)
		isUnlocked <- err == nil && len(holders) == 0
	}()
	select {
	case result := <-isUnlocked:
		return result
	case <-ctx.Done():
		return false
	}
}

func (t *removalTracker) countRetainedInodes() int {
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	return len(t.retainedInodes)
}

// closeAfterUnlock keeps descriptor in retainedInodes until target has no holder.
func (t *removalTracker) closeAfterUnlock(descriptor int, target loftlock.Resource) {
	fs := t.fs
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	t.retainedInodes[descriptor] = target
	go func() {
		for interval := time.Duration(0); sleepContext(fs.lifetime, interval) == nil; {
			if holders, _ := fs.listHolders(fs.lifetime, target); len(holders) == 0 { // It fails if the mount stops.
				break
			}
			interval = min(max(2*interval, minRetentionInterval), max(maxRetentionInterval, time.Duration(t.countRetainedInodes())*retentionQueryInterval))
		}
		fs.mutex.Lock()
		delete(t.retainedInodes, descriptor)
		fs.mutex.Unlock()
		closeDescriptor(descriptor)
	}()
}
