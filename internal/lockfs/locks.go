package lockfs

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// slot selects one of a node's cached locks.
type slot uint8

// The slots, in lock order. Readers and writers have separate open locks, in
// compatible modes, so that a lock is never converted while a file is open.
const (
	metaSlot slot = iota
	writeSlot
	openReadSlot
	openWriteSlot
	// nameSlot covers the directory entries that lead to the node. The name locks of all nodes precede the other slots.
	nameSlot
	// executionSlot is the open lock of a running program, which conflicts with that of a writer.
	executionSlot
	slotCount
)

// The families of lock names. Each is followed by a slash and the inode number, so 100 consecutive inodes form a group.
const (
	inodeFamily    = "inode"
	nameFamily     = "name"
	locationFamily = "location"
	removedFamily  = "removed"
	flockFamily    = "flock"
	fcntlFamily    = "fcntl"
	closeFamily    = "close"
	upgradeFamily  = "upgrade"
)

// ioLocks pins the cached locks that cover a request, and starts their revocations.
type ioLocks struct {
	fs    *fileSystem
	cache *lockcache.Cache
}

func (l *ioLocks) getResource(family string, target *node, kind loftlock.Kind) loftlock.Resource {
	return loftlock.Resource{Lockspace: l.fs.lockspace, Name: family + "/" + strconv.FormatUint(target.inode, 10),
		Kind: kind}
}

// lockKey is the data of a lockcache.Entry.
type lockKey struct {
	node *node
	slot slot
}

// getLock returns the cache entry of key, which it creates on first use.
func (l *ioLocks) getLock(key lockKey) *lockcache.Entry {
	pointer := &key.node.locks[key.slot]
	if entry := pointer.Load(); entry != nil {
		return entry
	}
	family := inodeFamily
	if key.slot == nameSlot {
		family = nameFamily
	}
	kind := [slotCount]loftlock.Kind{loftlock.Meta, loftlock.Write, loftlock.Open, loftlock.Open,
		loftlock.Meta, loftlock.Open}[key.slot]
	pointer.CompareAndSwap(nil, l.cache.NewEntry(l.getResource(family, key.node, kind), key))
	return pointer.Load()
}

// claim is one lock that an operation needs.
type claim struct {
	lockKey
	mode     loftlock.Mode
	priority lockcache.Priority
}

func claimMeta(target *node, mode loftlock.Mode) claim {
	return claim{lockKey: lockKey{target, metaSlot}, mode: mode}
}

func claimData(target *node, mode loftlock.Mode) claim {
	return claim{lockKey: lockKey{target, writeSlot}, mode: mode}
}

// claimWriteback is for a write that a revocation of the write lock may wait for.
func claimWriteback(target *node) claim {
	return claim{lockKey{target, writeSlot}, loftlock.EX, lockcache.PriorityWriteback}
}

func claimName(target *node, mode loftlock.Mode) claim {
	return claim{lockKey: lockKey{target, nameSlot}, mode: mode}
}

// claimOpen is reentrant, since a program may open a file again before it closes it.
func claimOpen(target *node, isWritable bool) claim {
	if isWritable {
		return claim{lockKey{target, openWriteSlot}, loftlock.CW, lockcache.PriorityReentrant}
	}
	return claim{lockKey{target, openReadSlot}, loftlock.CR, lockcache.PriorityReentrant}
}

// claimHandle returns the open lock of opened.
func claimHandle(opened *handle) claim {
	if opened.isExecution {
		return claim{lockKey{opened.node, executionSlot}, loftlock.PR, lockcache.PriorityReentrant}
	}
	return claimOpen(opened.node, opened.isWritable())
}

func compareClaims(a, b claim) int {
	if (a.slot == nameSlot) != (b.slot == nameSlot) {
		return cmp.Compare(b.slot, a.slot)
	}
	return cmp.Or(cmp.Compare(a.node.inode, b.node.inode), cmp.Compare(a.slot, b.slot))
}

// pinSet is the pins of one operation.
type pinSet []lockcache.Pin

func (p pinSet) unpinAll() {
	for _, pin := range p {
		pin.Unpin()
	}
}

// withLocks runs operation while claims are pinned and the node is not suspended.
func (l *ioLocks) withLocks(from caller, operation func() error, claims ...claim) error {
	pins, err := l.pinLocks(from, claims...)
	if err != nil {
		return err
	}
	defer pins.unpinAll()
	return operation()
}

// pinLocks sorts claims into lock order and pins them all, or none. Claims on the same lock must be equal.
func (l *ioLocks) pinLocks(from caller, claims ...claim) (pins pinSet, err error) {
	isChange := slices.ContainsFunc(claims, func(required claim) bool {
		return required.mode == loftlock.EX || required.slot == metaSlot && required.mode == loftlock.CW
	})
	if isChange && l.fs.lostLocks.hasLostLock(from.threadID) {
		return nil, errLocksUnavailable
	}
	slices.SortFunc(claims, compareClaims)
	for index := 1; index < len(claims); index++ {
		if first, second := claims[index-1].node, claims[index].node; first != second && first.inode == second.inode {
			return nil, unix.ESTALE // One node is outdated, and its lock would wait for that of the other.
		}
	}
	for index, next := range claims {
		if index > 0 && next == claims[index-1] {
			continue
		}
		pin, isPinned := l.tryPin(next)
		if !isPinned {
			l.requestLocks(claims[index:], (*lockcache.Entry).Request)
			ctx, cancel := from.newContext(l.fs.lifetime, false)
			pin, err = l.waitForPin(ctx, next)
			cancel()
		}
		if err != nil {
			pins.unpinAll()
			return nil, err
		}
		pins = append(pins, pin)
	}
	return pins, nil
}

// tryPinLocks pins all of claims without waiting for the cluster, or none.
func (l *ioLocks) tryPinLocks(claims ...claim) (pins pinSet, isPinned bool) {
	for _, required := range claims {
		pin, isPinned := l.tryPin(required)
		if !isPinned {
			pins.unpinAll()
			return nil, false
		}
		pins = append(pins, pin)
	}
	return pins, true
}

func (l *ioLocks) tryPin(required claim) (pin lockcache.Pin, isPinned bool) {
	pin, isPinned = l.getLock(required.lockKey).PinCachedWithPriority(required.mode, required.priority)
	return pin, isPinned && l.validatePin(pin, required) == nil
}

func (l *ioLocks) waitForPin(ctx context.Context, required claim) (lockcache.Pin, error) {
	pin, err := l.waitForGrant(ctx, required)
	if err != nil {
		return pin, err
	}
	return pin, l.validatePin(pin, required)
}

// waitForGrant returns a pin that the caller must validate before it uses the source.
func (l *ioLocks) waitForGrant(ctx context.Context, required claim) (lockcache.Pin, error) {
	fs := l.fs
	if required.priority == lockcache.PriorityWriteback && fs.lifetime.Err() != nil {
		ctx = context.WithoutCancel(ctx) // A mount that stops still writes its dirty pages.
	}
	start := time.Now()
	pin, err := l.getLock(required.lockKey).PinWithPriority(ctx, required.mode, required.priority)
	fs.counters.lockWaitCount.Add(1)
	fs.counters.lockWaitTime.Add(int64(time.Since(start)))
	if err != nil {
		return pin, cmp.Or(context.Cause(ctx), errLocksUnavailable)
	}
	return pin, nil
}

// validatePin prepares the source for an operation under pin. After an error it has ended pin.
func (l *ioLocks) validatePin(pin lockcache.Pin, required claim) (err error) {
	if required.priority != lockcache.PriorityWriteback && l.fs.lifetime.Err() != nil {
		err = errLocksUnavailable
	} else {
		err = l.fs.revalidateSource(required, pin.Sequence())
	}
	if err != nil {
		pin.Unpin()
	}
	return err
}

// requestLocks sends the missing requests of claims in one write. It pins nothing, so their order is free.
func (l *ioLocks) requestLocks(claims []claim, request func(*lockcache.Entry, loftlock.Mode)) {
	l.fs.client.BeginBatch()
	defer l.fs.client.EndBatch()
	for _, required := range claims {
		request(l.getLock(required.lockKey), required.mode)
	}
}

// revokeLocks starts the release of the locks of the node.
func (n *node) revokeLocks() {
	for index := range n.locks {
		if entry := n.locks[index].Load(); entry != nil {
			entry.Release()
		}
	}
}

// handleRevocation runs before each release, and ends what the kernel and the source cache under the lock.
func (l *ioLocks) handleRevocation(entry *lockcache.Entry, reason lockcache.Reason) {
	fs := l.fs
	key, _ := entry.Data().(lockKey)
	isConflict := reason == lockcache.ReasonBlocking || reason == lockcache.ReasonTryLock ||
		reason == lockcache.ReasonUpgrade
	if isConflict {
		fs.counters.conflictCount.Add(1)
		fs.mutex.Lock()
		key.node.cache.recordConflict(key.slot)
		fs.mutex.Unlock()
		if key.slot == nameSlot || key.slot == metaSlot {
			fs.removals.prepareRemoteRemoval(key.node)
		}
	}
	if key.slot == nameSlot || key.slot == metaSlot && !key.node.isDirectory() {
		fs.pathHolders.checks.invalidate(key.node)
	}
	switch key.slot {
	case nameSlot:
		fs.entries.invalidateEntries(key.node)
	case writeSlot, metaSlot:
		fs.endTrust(key.node)
		if key.slot == writeSlot {
			fs.pages.releaseData(key.node)
		} else if key.node.isDirectory() {
			fs.discardMissingNames(key.node)
		}
		key.node.names.lastChange.Load().prepareRelease()
		fs.notifier.invalidateAttributes(key)
	}
}
