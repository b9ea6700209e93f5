package lockfs

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

const (
	// conflictTimeout is how long after a conflict the kernel is not given what is expensive to invalidate.
	conflictTimeout = 2 * time.Second
	// notifyRetryInterval separates notifications for an inode that the kernel is creating or evicting.
	notifyRetryInterval = 200 * time.Microsecond
	// lookupLockTimeout is how long a lookup waits for locks that only make its reply cacheable.
	lookupLockTimeout = 5 * time.Millisecond
	// attributesOnly is the offset of a notification that keeps the pages.
	attributesOnly = -1
	// maxCachedEntryCount bounds the hard links of one file that the kernel caches.
	maxCachedEntryCount = 8
)

// kernelCache records what the kernel may have cached for a node.
type kernelCache struct {
	// hasAttributes is set per slot, since either lock's release must wait for an invalidation.
	hasAttributes [writeSlot + 1]bool
	// conflictDeadlines is the boot time until which each lock counts as contended.
	conflictDeadlines [slotCount]time.Duration

	// entries lead to the node, and expire by entryDeadline.
	entries       []cachedEntry
	entryDeadline time.Time
	// cancelEntryWait, if set, ends invalidateEntries.
	cancelEntryWait context.CancelFunc

	hasPages     bool
	lastPageRead time.Time
	// readWriteCount is the number of handles that permit a writable shared mapping.
	readWriteCount int
	pendingReads   []*pageRead
}

// cachedEntry is a name in the directory with the node ID parentID.
type cachedEntry struct {
	parentID uint64
	name     string
}

func (c *kernelCache) recordConflict(index slot) {
	c.conflictDeadlines[index] = boottime.Now() + conflictTimeout
}

func (c *kernelCache) hasRecentConflict(index slot) bool {
	return c.conflictDeadlines[index] != 0 && boottime.Now() < c.conflictDeadlines[index]
}

// forgetEntries is for a node that the kernel has forgotten, and so has no entry.
func (c *kernelCache) forgetEntries() {
	c.entries = nil
	if c.cancelEntryWait != nil {
		c.cancelEntryWait()
	}
}

// getCacheTimeout returns how long the kernel may use what it is told under a lock: never past the lease.
func (fs *fileSystem) getCacheTimeout() time.Duration {
	remaining, _ := fs.client.Lease()
	return max(min(remaining-mountlink.CacheTimeoutMargin, mountlink.MaxCacheTimeout), 0)
}

// runBlockingCall runs a system call that may wait uninterruptibly for a reply of this process.
func (fs *fileSystem) runBlockingCall(call func()) {
	fs.blockingCallCount.Add(1)
	defer fs.blockingCallCount.Add(-1)
	call()
}

func (fs *fileSystem) invalidateAttributes(key lockKey) {
	fs.mutex.Lock()
	hasAttributes := key.node.cache.hasAttributes[key.slot]
	fs.mutex.Unlock()
	if !hasAttributes {
		return
	}
	fs.invalidateInode(key.node, attributesOnly, 0)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	key.node.cache.hasAttributes[key.slot] = false
}

// invalidateInode invalidates the attributes of target and its pages in a range. A
// length of zero extends to the end of the file.
//
// The kernel answers ENOENT while it has not processed a lookup, whose attributes
// it would then cache. It creates the inode or forgets the node soon after.
func (fs *fileSystem) invalidateInode(target *node, offset, length int64) {
	fs.runBlockingCall(func() {
		for errors.Is(fs.kernel.InvalidateInode(target.id, offset, length), unix.ENOENT) && fs.lifetime.Err() == nil {
			fs.mutex.Lock()
			isForgotten := target.lookupCount == 0
			fs.mutex.Unlock()
			if isForgotten {
				return
			}
			time.Sleep(notifyRetryInterval)
		}
	})
}

// prepareLookup requests the locks under which the kernel may cache the entry and the attributes of child, unless the
// entry is contended. The caller has pinned the meta lock of parent, so the wait is out of lock order and must be
// short.
func (fs *fileSystem) prepareLookup(parent, child *node) (isCacheable bool) {
	fs.mutex.Lock()
	isContended := child.cache.hasRecentConflict(nameSlot) ||
		!child.isDirectory() && parent.cache.hasRecentConflict(metaSlot)
	fs.mutex.Unlock()
	if isContended || fs.getLock(lockKey{child, nameSlot}).Mode() != loftlock.NoMode {
		return !isContended
	}
	claims := append(claimAttributes(child), claimName(child, loftlock.PR))
	fs.requestLocks(claims, (*lockcache.Entry).Request)
	ctx, cancel := context.WithTimeout(fs.lifetime, lookupLockTimeout)
	defer cancel()
	for _, required := range claims {
		if pin, err := fs.waitForPin(ctx, required); err == nil {
			pin.Unpin()
		}
	}
	return true
}

// cacheEntry returns how long the kernel may cache that name in parent is child.
// The caller has pinned the meta lock of parent.
func (fs *fileSystem) cacheEntry(parent *node, name string, child *node) time.Duration {
	pin, isPinned := fs.tryPin(claimName(child, loftlock.PR))
	if !isPinned {
		return 0
	}
	defer pin.Unpin()
	timeout, now := fs.getCacheTimeout(), time.Now()
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	cache, added := &child.cache, cachedEntry{parent.id, name}
	if now.After(cache.entryDeadline) {
		cache.entries = nil
	}
	if !slices.Contains(cache.entries, added) {
		if len(cache.entries) == maxCachedEntryCount {
			return 0
		}
		cache.entries = append(cache.entries, added)
	}
	cache.entryDeadline = now.Add(mountlink.MaxCacheTimeout + mountlink.CacheTimeoutMargin)
	return timeout
}

// moveCachedEntry follows a rename, after which the kernel keeps the entry of from.child under its new name.
func (fs *fileSystem) moveCachedEntry(from, to entry) {
	if from.child == nil || from.isRemoved {
		return
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	entries := from.child.cache.entries
	if index := slices.Index(entries, cachedEntry{from.parent.id, from.name}); index >= 0 {
		entries[index] = cachedEntry{to.parent.id, to.name}
	}
}

// invalidateEntries returns once the kernel no longer uses the entries of target.
//
// An invalidation needs the kernel's lock of the directory. A local unlink holds that while it waits for a name lock,
// so two nodes can wait for each other. The entries' expiry ends that wait. An invalidated entry also appears as
// deleted to its users, so without isConflict the entries are only left to expire.
func (fs *fileSystem) invalidateEntries(target *node, isConflict bool) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	fs.mutex.Lock()
	entries, remainingTime := target.cache.entries, time.Until(target.cache.entryDeadline)
	target.cache.entries, target.cache.cancelEntryWait = nil, cancel
	fs.mutex.Unlock()
	if len(entries) == 0 || remainingTime <= 0 {
		return
	}
	if isConflict {
		go fs.runBlockingCall(func() {
			for _, cached := range entries {
				if err := fs.kernel.InvalidateEntry(cached.parentID, cached.name); err != nil &&
					!errors.Is(err, unix.ENOENT) {
					return
				}
			}
			cancel()
		})
	}
	select {
	case <-ctx.Done():
	case <-time.After(remainingTime):
	}
}
