package lockcache

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lofthouse-pictures/loftlock"
)

const modeCount = loftlock.EX - loftlock.NL + 1

// errEntryRemoved makes Cache.Pin repeat its lookup.
var errEntryRemoved = errors.New("the entry has left the cache: use Cache.Pin")

// modeSet is a bit set of modes.
type modeSet = uint32

// getModeBit returns the set of mode alone. For an invalid mode it is disjoint from every set of valid modes.
func getModeBit(mode loftlock.Mode) modeSet { return 1 << (mode - loftlock.NL) }

// Priority selects the steps of a revocation during which a pin is still admitted.
type Priority uint8

// The priorities.
const (
	// PriorityNormal waits behind a revocation and behind earlier waiting pins.
	PriorityNormal Priority = iota
	// PriorityReentrant is also admitted while a revocation waits for other pins,
	// which may be the caller's own. Overlapping pins can delay it without limit.
	PriorityReentrant
	// PriorityWriteback is also admitted while [Config.OnRevoke] runs, for work on
	// which that callback waits. It is then admitted even if the node is suspended,
	// so check [Pin.Valid] before a write.
	PriorityWriteback
)

// Pin keeps a cached lock from being released. It must be unpinned exactly once.
type Pin struct {
	entry *Entry
	lock  *loftlock.Lock
	mode  loftlock.Mode
}

// Sequence returns the fencing token of the pinned lock. All pins of one grant share it.
func (p Pin) Sequence() uint64 { return p.lock.Sequence() }

// Valid reports whether the pinned lock protects its resource now; see [loftlock.Lock.Valid].
func (p Pin) Valid() bool { return p.lock.Valid() }

// Unpin ends the pin. The lock stays in the cache unless it is being revoked.
func (p Pin) Unpin() {
	e := p.entry
	if e.pinCounts[p.mode-loftlock.NL].Add(-1) < 0 {
		panic(fmt.Sprintf("lockcache: Unpin of %q in mode %v without a pin", e.resource.Name, p.mode))
	}
	if e.fastModes.Load()&getModeBit(p.mode) == 0 {
		e.mutex.Lock()
		e.advanceState()
		e.mutex.Unlock()
	}
}

// waiter is a call that waits for a pin. done is closed once pin or err is set.
type waiter struct {
	mode     loftlock.Mode
	priority Priority
	done     chan struct{}
	pin      Pin
	err      error
}

// Pin waits until the entry holds a lock that covers mode and the node is not
// suspended, and pins the lock. A weaker lock is converted, without a revocation
// unless the conversion would deadlock or the lock blocks another client. A
// request that is refused for lack of memory is repeated after the daemon's hint.
// ctx bounds only the wait: a hit succeeds even if ctx has ended.
func (e *Entry) Pin(ctx context.Context, mode loftlock.Mode) (Pin, error) {
	return e.PinWithPriority(ctx, mode, PriorityNormal)
}

// PinWithPriority is [Entry.Pin] with a priority.
func (e *Entry) PinWithPriority(ctx context.Context, mode loftlock.Mode, priority Priority) (Pin, error) {
	pin, isPinned := e.pinWithoutMutex(mode)
	if !isPinned {
		var err error
		if pin, err = e.waitForPin(ctx, mode, priority); err != nil {
			return Pin{}, err
		}
	}
	if e.mustWaitForLease(priority) {
		if err := e.cache.client.WaitUntilActive(ctx); err != nil {
			pin.Unpin()
			return Pin{}, err
		}
	}
	return pin, nil
}

// PinCached pins the entry's lock if [Entry.Pin] would not have to wait. It requests nothing.
func (e *Entry) PinCached(mode loftlock.Mode) (pin Pin, isPinned bool) {
	return e.PinCachedWithPriority(mode, PriorityNormal)
}

// PinCachedWithPriority is [Entry.PinCached] with a priority.
func (e *Entry) PinCachedWithPriority(mode loftlock.Mode, priority Priority) (pin Pin, isPinned bool) {
	pin, isPinned = e.pinWithoutMutex(mode)
	if !isPinned && mode.IsValid() {
		e.mutex.Lock()
		pin, isPinned = e.admitPin(mode, priority, len(e.waiters) > 0)
		e.mutex.Unlock()
	}
	if isPinned && e.mustWaitForLease(priority) {
		pin.Unpin()
		return Pin{}, false
	}
	return pin, isPinned
}

// mustWaitForLease reports whether a suspension keeps a pin of priority from being used.
func (e *Entry) mustWaitForLease(priority Priority) bool {
	if !e.cache.client.Suspended() {
		return false
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return priority != PriorityWriteback || e.state < stateRevoking
}

func (e *Entry) pinWithoutMutex(mode loftlock.Mode) (Pin, bool) {
	if e.fastModes.Load()&getModeBit(mode) == 0 {
		return Pin{}, false
	}
	pinCount := e.pinCounts[mode-loftlock.NL].Add(1)
	if e.fastModes.Load()&getModeBit(mode) == 0 || pinCount > 1 && e.isExcluded(mode, mode) {
		Pin{entry: e, mode: mode}.Unpin()
		return Pin{}, false
	}
	if !e.isReferenced.Load() {
		e.isReferenced.Store(true)
	}
	return Pin{entry: e, lock: e.lock, mode: mode}, true
}

// isExcluded reports whether a pin in mode must not overlap one in pinnedMode. It needs no mutex.
func (e *Entry) isExcluded(mode, pinnedMode loftlock.Mode) bool {
	return !e.cache.config.AllowConflictingPins && mode.ConflictsWith(pinnedMode)
}

// getPinnedMode returns the weakest mode that covers all pins, or NoMode if there is none.
func (e *Entry) getPinnedMode() loftlock.Mode {
	pinnedMode := loftlock.NoMode
	for index := range modeCount {
		if e.pinCounts[index].Load() > 0 {
			pinnedMode = pinnedMode.Join(loftlock.NL + index)
		}
	}
	return pinnedMode
}

func (e *Entry) admitsPriority(priority Priority, hasEarlierWaiter bool) bool {
	switch priority {
	case PriorityReentrant:
		return e.state == stateHeld || e.state == stateDraining
	case PriorityWriteback:
		return e.state == stateHeld || e.state == stateRevoking
	default:
		return e.state == stateHeld && !hasEarlierWaiter
	}
}

// admitPin pins the lock if that needs no wait.
func (e *Entry) admitPin(mode loftlock.Mode, priority Priority, hasEarlierWaiter bool) (Pin, bool) {
	if !e.admitsPriority(priority, hasEarlierWaiter) || !e.lock.Mode().Covers(mode) {
		return Pin{}, false
	}
	for index := range modeCount {
		if other := loftlock.NL + index; e.isExcluded(mode, other) {
			e.fastModes.And(^getModeBit(other))
			if e.pinCounts[index].Load() > 0 {
				return Pin{}, false
			}
		}
	}
	if pinCount := &e.pinCounts[mode-loftlock.NL]; !e.isExcluded(mode, mode) {
		pinCount.Add(1)
	} else if !pinCount.CompareAndSwap(0, 1) {
		return Pin{}, false // A pinWithoutMutex that came first would succeed once fastModes is set below.
	}
	e.isReferenced.Store(true)
	if e.state == stateHeld && len(e.waiters) == 0 {
		e.fastModes.Or(getModeBit(mode))
	}
	return Pin{entry: e, lock: e.lock, mode: mode}, true
}

func (e *Entry) admitWaiters() {
	remaining := e.waiters[:0]
	for _, next := range e.waiters {
		pin, isPinned := e.admitPin(next.mode, next.priority, len(remaining) > 0)
		if !isPinned {
			remaining = append(remaining, next)
			continue
		}
		next.pin = pin
		close(next.done)
	}
	clear(e.waiters[len(remaining):])
	e.waiters = remaining
}

func (e *Entry) failWaiters(err error) {
	for _, next := range e.waiters {
		next.err = err
		close(next.done)
	}
	e.waiters = nil
}

// waitForPin is the path of a miss. The caller does not hold the mutex.
func (e *Entry) waitForPin(ctx context.Context, mode loftlock.Mode, priority Priority) (Pin, error) {
	pin, queued, err := e.pinOrEnqueue(ctx, mode, priority)
	if queued == nil {
		return pin, err
	}
	select {
	case <-queued.done:
	case <-ctx.Done():
		e.cancelWaiter(queued, ctx.Err())
	case <-e.cache.client.Done():
		e.cancelWaiter(queued, e.cache.client.Err())
	}
	return queued.pin, queued.err
}

// pinOrEnqueue returns a pin, a queued waiter or an error.
func (e *Entry) pinOrEnqueue(ctx context.Context, mode loftlock.Mode, priority Priority) (Pin, *waiter, error) {
	if !mode.IsValid() {
		return Pin{}, nil, fmt.Errorf("%w: %v is not NL, CR, CW, PR, PW or EX", loftlock.ErrInvalid, mode)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	pin, isPinned := e.admitPin(mode, priority, len(e.waiters) > 0)
	switch {
	case isPinned:
		return pin, nil, nil
	case e.isRemoved:
		return Pin{}, nil, errEntryRemoved
	case e.cache.isClosed.Load():
		e.advanceState() // removes a new entry from the index
		return Pin{}, nil, ErrClosed
	case ctx.Err() != nil:
		e.advanceState()
		return Pin{}, nil, ctx.Err()
	}
	queued := &waiter{mode: mode, priority: priority, done: make(chan struct{})}
	e.waiters = append(e.waiters, queued)
	e.fastModes.Store(0)
	e.advanceState()
	return Pin{}, queued, nil
}

// cancelWaiter fails queued with err, unless it has its outcome already.
func (e *Entry) cancelWaiter(queued *waiter, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	index := slices.Index(e.waiters, queued)
	if index < 0 {
		return
	}
	queued.err = err
	e.waiters = slices.Delete(e.waiters, index, index+1)
	if !slices.ContainsFunc(e.waiters, func(other *waiter) bool { return other.mode.Covers(e.requestMode) }) {
		e.request.Cancel()
	}
	e.advanceState()
}
