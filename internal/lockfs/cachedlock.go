package lockfs

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/lofthouse-pictures/loftlock"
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
	slotCount
)

func (s slot) getKind() loftlock.Kind {
	return [slotCount]loftlock.Kind{loftlock.Meta, loftlock.Write, loftlock.Open, loftlock.Open}[s]
}

func (s slot) isOpenLock() bool { return s >= openReadSlot }

// lockState is the phase of a cachedLock. The phases follow in this order.
type lockState uint8

const (
	stateUnlocked     lockState = iota
	stateRequested              // includes the delay after a memory refusal
	stateHeld                   // operations may pin the lock
	stateDraining               // the revocation waits for the pins
	stateInvalidating           // the kernel drops what the lock covers
	stateInvalidated            // the revocation waits for the pins of writeback
)

// cachedLock is a cluster lock that all local operations share and that is kept
// while idle. An operation pins it to delay its release. It is never converted:
// a stronger mode is a revocation and a new request, which cannot deadlock.
type cachedLock struct {
	lock     *loftlock.Lock
	waiters  []*lockWaiter
	pinCount int32
	state    lockState
}

// claim is one lock that an operation needs.
type claim struct {
	node *node
	slot slot
	mode loftlock.Mode
	// isWriteback marks an operation that a page invalidation may wait for, and
	// that therefore may pin the lock during its revocation.
	isWriteback bool
	read        *pageRead // set for a read into the page cache
}

func claimMeta(target *node, mode loftlock.Mode) claim {
	return claim{node: target, slot: metaSlot, mode: mode}
}

func claimData(target *node, mode loftlock.Mode) claim {
	return claim{node: target, slot: writeSlot, mode: mode}
}

func claimOpen(target *node, isWritable bool) claim {
	if isWritable {
		return claim{node: target, slot: openWriteSlot, mode: loftlock.CW}
	}
	return claim{node: target, slot: openReadSlot, mode: loftlock.CR}
}

// isForced needs the mutex.
func (c claim) isForced() bool { return c.read != nil && c.read.isForced }

func (c claim) getLock() *cachedLock { return &c.node.locks[c.slot] }

// lockWaiter receives nil on result once its claim is pinned, or an error.
type lockWaiter struct {
	claim
	result chan error
}

// getResource returns the resource of target in one of the name families
// "inode", "flock" and "fcntl". 100 consecutive inodes form one group.
func (fs *fileSystem) getResource(family string, target *node, kind loftlock.Kind) loftlock.Resource {
	return loftlock.Resource{Lockspace: fs.lockspace, Name: family + "/" + strconv.FormatUint(target.inode, 10), Kind: kind}
}

// The remaining functions of this file need the mutex.

// tryPin pins the lock of required if that needs no wait.
func (fs *fileSystem) tryPin(required claim) bool {
	cached := required.getLock()
	isUsable := false
	switch cached.state {
	case stateUnlocked, stateRequested, stateInvalidated:
	case stateHeld:
		isUsable = true
	case stateDraining:
		// A program may open a file again before it closes it.
		isUsable = required.slot.isOpenLock()
	case stateInvalidating:
		isUsable = required.isWriteback
	}
	if fs.client == nil || required.isForced() && cached.state == stateInvalidating || isUsable && cached.lock.Mode().Covers(required.mode) {
		cached.pinCount++
		return true
	}
	return false
}

func (fs *fileSystem) unpin(pinned claim) {
	pinned.getLock().pinCount--
	fs.advanceLock(pinned.node, pinned.slot)
}

// advanceLock makes every transition that is possible for a lock of target.
func (fs *fileSystem) advanceLock(target *node, index slot) {
	cached := &target.locks[index]
	fs.admitWaiters(cached)
	if cached.state == stateHeld && len(cached.waiters) > 0 {
		cached.state = stateDraining
	}
	if cached.state == stateDraining && cached.pinCount == 0 {
		cached.state = stateInvalidated
		if fs.startInvalidation(target, index) {
			cached.state = stateInvalidating
			fs.admitWaiters(cached)
		}
	}
	if cached.state == stateInvalidated && cached.pinCount == 0 {
		_ = cached.lock.UnlockAsync() // It fails only if the lock is lost.
		cached.lock, cached.state = nil, stateUnlocked
		if !index.isOpenLock() {
			fs.coherenceLockCount--
		}
	}
	if cached.state == stateUnlocked && len(cached.waiters) > 0 {
		strongest := cached.waiters[0].claim
		for _, waiter := range cached.waiters {
			if waiter.mode.Covers(strongest.mode) {
				strongest = waiter.claim
			}
		}
		fs.requestLock(strongest, loftlock.Option{})
	}
}

func (fs *fileSystem) admitWaiters(cached *cachedLock) {
	cached.waiters = slices.DeleteFunc(cached.waiters, func(waiter *lockWaiter) bool {
		isPinned := fs.tryPin(waiter.claim)
		if isPinned {
			waiter.result <- nil
		}
		return isPinned
	})
}

// requestLock asks for the lock of required unless it is held or requested. It
// pins nothing, so it may be called in any order.
func (fs *fileSystem) requestLock(required claim, option loftlock.Option) {
	target, index, cached := required.node, required.slot, required.getLock()
	if fs.client == nil || cached.state != stateUnlocked || fs.lifetime.Err() != nil {
		return
	}
	revoke := func(lock *loftlock.Lock, isContended bool) {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		if cached.lock == lock {
			if isContended {
				target.cache.lastConflict = time.Now()
			}
			fs.revokeLock(target, index)
		}
	}
	// An error means that the connection has ended, which ends every wait.
	_, err := fs.client.LockAsync(fs.getResource("inode", target, index.getKind()), required.mode,
		func(result loftlock.Result) { fs.finishRequest(target, index, result) },
		option, loftlock.InlineNotifications(),
		loftlock.OnBlocking(func(lock *loftlock.Lock, _ loftlock.Mode) { revoke(lock, true) }),
		loftlock.OnReclaim(func(lock *loftlock.Lock) { revoke(lock, false) }))
	if err == nil {
		cached.state = stateRequested
	}
}

// finishRequest takes the mutex. Waiters pin a new lock before its first
// blocking notification is handled, so every grant makes progress.
func (fs *fileSystem) finishRequest(target *node, index slot, result loftlock.Result) {
	if refusal, isRefusal := errors.AsType[*loftlock.MemoryLimitError](result.Err); isRefusal {
		time.AfterFunc(refusal.RetryAfter, func() { fs.finishRequest(target, index, loftlock.Result{Err: loftlock.ErrWouldBlock}) })
		return
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	cached := &target.locks[index]
	cached.lock, cached.state = result.Lock, stateUnlocked
	switch {
	case result.Err == nil:
		cached.state = stateHeld
		if !index.isOpenLock() {
			fs.coherenceLockCount++
		}
		if isEvicted := target.referenceCount == 0 && target.idleElement == nil; isEvicted || fs.lifetime.Err() != nil {
			cached.state = stateDraining
		}
	case !errors.Is(result.Err, loftlock.ErrWouldBlock):
		for _, waiter := range cached.waiters {
			waiter.result <- result.Err
		}
		cached.waiters = nil
	}
	fs.advanceLock(target, index)
}

// revokeLock starts the release of a held lock.
func (fs *fileSystem) revokeLock(target *node, index slot) {
	if cached := &target.locks[index]; cached.state == stateHeld {
		cached.state = stateDraining
		fs.advanceLock(target, index)
	}
}

func (fs *fileSystem) revokeLocks(target *node) {
	for index := range slotCount {
		fs.revokeLock(target, index)
	}
}
