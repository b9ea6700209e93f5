package lockfs

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

const (
	// lookupLockTimeout is how long a lookup waits for locks that only make its reply cacheable.
	lookupLockTimeout = 5 * time.Millisecond
	// maxCachedEntryCount bounds the hard links of one file that the kernel caches.
	maxCachedEntryCount = 8
)

// entryCache records the directory entries of a node that the kernel may have cached.
type entryCache struct {
	// entries lead to the node, and expire by entryDeadline.
	entries       []cachedEntry
	entryDeadline time.Time
	// cancelEntryWait, if set, ends invalidateEntries.
	cancelEntryWait context.CancelFunc
}

// cachedEntry is a name in the directory with the node ID parentID.
type cachedEntry struct {
	parentID uint64
	name     string
}

// forgetEntries is for a node that the kernel has forgotten, and so has no entry.
func (c *entryCache) forgetEntries() {
	c.entries = nil
	if c.cancelEntryWait != nil {
		c.cancelEntryWait()
	}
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
	cache, added := &child.names, cachedEntry{parent.id, name}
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
	entries := from.child.names.entries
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
	entries, remainingTime := target.names.entries, time.Until(target.names.entryDeadline)
	target.names.entries, target.names.cancelEntryWait = nil, cancel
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
