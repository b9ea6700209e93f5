package lockfs

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

const (
	// lookupLockTimeout is how long a lookup waits for locks that only make its reply cacheable.
	lookupLockTimeout = 5 * time.Millisecond
	// maxCachedEntryCount bounds the hard links of one file that the kernel caches.
	maxCachedEntryCount = 8
	// shortEntryTimeout is for a directory before Linux 6.2, where invalidating its entry detaches the mounts below it.
	shortEntryTimeout = 20 * time.Millisecond
	// yieldPollInterval separates the checks of whether a request blocks a notification.
	yieldPollInterval = time.Millisecond
	// replyPollInterval separates the checks of whether a thread has processed its reply.
	replyPollInterval = 200 * time.Microsecond
)

// entryCache controls the kernel's cache of directory entries, which the name locks cover.
type entryCache struct {
	fs *fileSystem
	// canExpire is set if the kernel can expire an entry without dropping it.
	canExpire atomic.Bool
	// waiterCount is the number of goroutines for which another node may wait, and which need a directory lock of
	// the kernel.
	waiterCount atomic.Int64
	// pendingEntries has the pending entry of each thread. fileSystem.mutex guards it.
	pendingEntries map[uint32]*pendingEntry
	// pendingListings has those of them that are listings.
	pendingListings []*pendingEntry
}

// cachedNames records the directory entries of one node that the kernel may have cached.
type cachedNames struct {
	// entries lead to the node.
	entries []cachedEntry
	entryExpiry
	// cancelWait, if set, ends invalidateEntries.
	cancelWait context.CancelFunc
	// restartDeadline is the boot time until which a restarted call may be on its way to this directory.
	restartDeadline atomic.Int64
	// lastChange is the last change of a cached entry in or of the node.
	lastChange atomic.Pointer[ownChange]
	// changeDeadline is the boot time until which this node counts as changing the directory.
	changeDeadline time.Duration
	// flushEnded is set while the kernel may have outdated negative entries in the directory.
	flushEnded atomic.Pointer[chan struct{}]
}

// entryExpiry says when a set of entries has expired: at deadline, unless there are replies.
type entryExpiry struct {
	deadline time.Time
	// replies are the cacheable replies that may not have been processed.
	replies []entryReply
}

func (e *entryExpiry) hasExpired() bool { return len(e.replies) == 0 && !time.Now().Before(e.deadline) }

// cachedEntry is a name in the directory with the node ID parentID.
type cachedEntry struct {
	parentID uint64
	name     string
}

// forgetEntries is for a node that the kernel has forgotten, and so has no entry.
func (c *cachedNames) forgetEntries() {
	c.entries = nil
	if c.cancelWait != nil {
		c.cancelWait()
	}
}

func (c *cachedNames) hasEntries() bool {
	return len(c.entries) > 0 && !c.hasExpired()
}

// extendDeadline covers an entry whose timeout starts now.
func (e *entryExpiry) extendDeadline(timeout time.Duration) {
	if deadline := time.Now().Add(timeout + mountlink.CacheTimeoutMargin); deadline.After(e.deadline) {
		e.deadline = deadline
	}
}

func (c *cachedNames) isRestarting() bool {
	deadline := c.restartDeadline.Load()
	return deadline != 0 && int64(boottime.Now()) < deadline
}

// isEntryContended needs the mutex.
func isEntryContended(parent, child *node) bool {
	return child.cache.hasRecentConflict(nameSlot) || parent.cache.hasRecentConflict(metaSlot)
}

// prepareLookup requests the locks under which the kernel may cache the entry and the attributes of child, unless the
// entry is contended, and the open lock if from opens it. The caller has pinned the meta lock of parent, so the wait is out of lock order and must be
// short.
func (c *entryCache) prepareLookup(from caller, parent, child *node) (isCacheable bool) {
	fs := c.fs
	fs.mutex.Lock()
	isContended := isEntryContended(parent, child)
	fs.mutex.Unlock()
	if isContended || fs.locks.getLock(lockKey{child, nameSlot}).Mode() != loftlock.NoMode {
		return !isContended
	}
	claims := append(claimAttributes(child), claimName(child, loftlock.PR))
	requested := claims
	if child.isRegular() && !child.holdsLock(metaSlot) && readCallType(from.threadID) == callOpen {
		requested = append(requested, claimOpen(child, false))
	}
	fs.locks.requestLocks(requested, (*lockcache.Entry).Request)
	ctx, cancel := context.WithTimeout(fs.lifetime, lookupLockTimeout)
	defer cancel()
	for _, required := range claims {
		// Without validatePin, so that one fetch from NFS follows all grants.
		if pin, err := fs.locks.waitForGrant(ctx, required); err == nil {
			pin.Unpin()
		}
	}
	return true
}

// cacheEntry returns how long the kernel may cache that name is child, whose attributes have attributeTimeout.
// The caller has pinned the meta lock of the parent, and has counted the lookup, so that no FORGET erases the record.
// It calls getPending under the mutex.
func (c *entryCache) cacheEntry(name entryName, child *node, attributeTimeout time.Duration, getPending func() *pendingEntry) time.Duration {
	if isSymlink(child) && !c.fs.hasCachedAccess(name) { // See checkSymlink.
		return 0
	}
	pin, isPinned := c.fs.locks.tryPin(claimName(child, loftlock.PR))
	if !isPinned {
		return 0
	}
	defer pin.Unpin()
	maxTimeout := mountlink.MaxCacheTimeout
	if !c.canInvalidate(child) {
		maxTimeout = shortEntryTimeout
	}
	timeout := c.fs.notifier.getCacheTimeout(maxTimeout)
	c.fs.mutex.Lock()
	defer c.fs.mutex.Unlock()
	// A change in the directory can make a revocation wait for the expiry.
	if attributeTimeout > mountlink.MaxCacheTimeout && c.canExpire.Load() && name.parent.cache.conflictDeadlines[metaSlot] == 0 {
		timeout, maxTimeout = attributeTimeout, attributeTimeout
	}
	if isEntryContended(name.parent, child) {
		return 0
	}
	names, added := &child.names, cachedEntry{name.parent.id, name.name}
	if !names.hasEntries() {
		names.entries = nil
	}
	if !slices.Contains(names.entries, added) {
		if len(names.entries) >= maxCachedEntryCount {
			return 0
		}
		names.entries = append(names.entries, added)
	}
	getPending().addTimeout(&names.entryExpiry, maxTimeout)
	return timeout
}

// cacheReply sets the entry timeout of out, which answers header with child alone.
func (c *entryCache) cacheReply(header *fuse.InHeader, name entryName, child *node, out *fuse.EntryOut) {
	out.SetEntryTimeout(c.cacheEntry(name, child, out.AttrTimeout(), func() *pendingEntry { return c.addPendingEntry(header, child) }))
}

func (c *entryCache) canInvalidate(target *node) bool {
	return !target.isDirectory() || c.canExpire.Load()
}

// revokeEntries starts to invalidate the entries of target as for another node, and reports whether it has any.
func (c *entryCache) revokeEntries(target *node) (hasEntries bool) {
	if hasEntries = c.markConflict(target); hasEntries {
		c.fs.locks.getLock(lockKey{target, nameSlot}).Release()
	}
	return hasEntries
}

// markConflict records a conflict on the name lock of target if the kernel may have an entry of it.
func (c *entryCache) markConflict(target *node) (hasEntries bool) {
	c.fs.mutex.Lock()
	defer c.fs.mutex.Unlock()
	if hasEntries = target.names.hasEntries(); hasEntries {
		target.cache.recordConflict(nameSlot)
	}
	return hasEntries
}

// invalidateEntries returns once the kernel no longer uses the entries of target without a lookup. Without a conflict
// nobody waits, and those with the ordinary timeout are left to expire.
//
// A notification needs the kernel's lock of the directory, which a local unlink or rename holds while it waits for a
// name lock. That request gives way through newYieldingContext. If it cannot, the entries' expiry ends the wait.
func (c *entryCache) invalidateEntries(target *node) {
	fs := c.fs
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	fs.mutex.Lock()
	hasEntries, entries, replies := target.names.hasEntries(), target.names.entries, slices.Clone(target.names.replies)
	target.names.entries, target.names.cancelWait = nil, cancel
	mustNotify := target.cache.hasRecentConflict(nameSlot) ||
		time.Until(target.names.deadline) > mountlink.MaxCacheTimeout+mountlink.CacheTimeoutMargin
	fs.mutex.Unlock()
	if !hasEntries {
		return
	}
	if mustNotify && c.canInvalidate(target) {
		go func() {
			// The name may stay. A dropped entry appears as deleted to its users, and loses the mounts on it.
			notify := fs.kernel.ExpireEntry
			switch canExpire := c.canExpire.Load(); {
			case canExpire && c.prepareExpiry(ctx, target, replies):
			case !fs.mayHaveMountOn(entries):
				notify = fs.kernel.InvalidateEntry
			case !canExpire || !c.waitForReceivers(ctx, replies):
				return
			}
			c.runWithDirectoryLocks(func() {
				for _, cached := range entries {
					if err := notify(cached.parentID, cached.name); err != nil && !errors.Is(err, unix.ENOENT) {
						return
					}
				}
				cancel()
			})
		}()
	}
	c.waitForExpiry(ctx, &target.names.entryExpiry, replies)
}

// waitForExpiry returns once the entries of expiry, which has had replies, have expired, or ctx has ended.
func (c *entryCache) waitForExpiry(ctx context.Context, expiry *entryExpiry, replies []entryReply) {
	if c.waitForReceivers(ctx, replies) {
		c.fs.mutex.Lock()
		remainingTime := time.Until(expiry.deadline)
		c.fs.mutex.Unlock()
		_ = sleepContext(ctx, remainingTime) // Either end means that the entries are invalid.
	}
}

// prepareExpiry waits for the receivers of replies, each of which would renew an entry of target. It reports false if
// that takes long, as when a receiver waits for a page.
func (c *entryCache) prepareExpiry(ctx context.Context, target *node, replies []entryReply) (canExpire bool) {
	if target.isDirectory() {
		c.waitForReplies(ctx, replies, fusedev.OpcodeLookup)
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, blockedChangeTimeout)
	defer cancel()
	return c.waitForReceivers(ctx, replies)
}

// waitForReplies returns once the threads have processed the replies to their requests with opcodes. A thread
// does so before it sleeps again, and within a clock tick of CPU time.
func (c *entryCache) waitForReplies(ctx context.Context, replies []entryReply, opcodes ...fusedev.Opcode) {
	startTicks := map[uint32]int{}
	for _, reply := range replies {
		_, startTicks[reply.threadID] = callerinfo.ReadActivity(reply.threadID)
	}
	// Another request of the same thread may wait for the node that waits for this one, hence the timeout.
	replyCtx, cancel := context.WithTimeout(ctx, mountlink.CacheTimeoutMargin)
	defer cancel()
	_ = c.fs.lifecycle.waitForRequests(replyCtx, func(request fusedev.Summary) bool {
		_, isSelected := startTicks[request.ThreadID]
		return isSelected && slices.Contains(opcodes, request.Opcode)
	})
	for threadID, start := range startTicks {
		for {
			state, ticks := callerinfo.ReadActivity(threadID)
			if state != "R" || ticks > start+2 || sleepContext(ctx, replyPollInterval) != nil {
				break
			}
		}
	}
}

// runWithDirectoryLocks runs call, which takes the kernel's locks of directories and for which another node may wait.
func (c *entryCache) runWithDirectoryLocks(call func()) {
	c.waiterCount.Add(1)
	defer c.waiterCount.Add(-1)
	c.fs.notifier.runBlockingCall(call)
}

// newYieldingContext is for a wait for other nodes by a request that holds the kernel's lock of a directory. The
// context ends with ESTALE if the request may be blocking runWithDirectoryLocks, since two nodes could then wait for
// each other.
func (c *entryCache) newYieldingContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for hadWaiters := false; sleepContext(ctx, yieldPollInterval) == nil; {
			hasWaiters := c.waiterCount.Load() > 0
			if hadWaiters && hasWaiters {
				cancel(unix.ESTALE)
			}
			hadWaiters = hasWaiters
		}
	}()
	return ctx, func() { cancel(nil) }
}

// expectRestart makes the path walk of a restarted call send a GETATTR for directory, which precedes the kernel's lock
// of it. It also stops the caching of the directory's entries, for which the call could otherwise wait again.
func (c *entryCache) expectRestart(directory *node) {
	directory.names.restartDeadline.Store(int64(boottime.Now() + mountlink.CacheTimeoutMargin))
	c.fs.mutex.Lock()
	directory.cache.recordConflict(metaSlot)
	c.fs.mutex.Unlock()
	c.fs.notifier.invalidateInode(directory, attributesOnly, 0)
}
