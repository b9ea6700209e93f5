package lockcache

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// entryState is the phase of an entry's lock. The phases follow in this order.
type entryState uint8

const (
	stateUnlocked  entryState = iota
	stateRequested            // includes the delay after a memory refusal
	stateHeld                 // admits every priority
	stateDraining             // the revocation waits for the pins; admits PriorityReentrant
	stateRevoking             // Config.OnRevoke runs; admits PriorityWriteback
	stateRevoked              // the revocation waits for the pins of PriorityWriteback
)

// Entry caches at most one lock of one resource. It is safe for concurrent use.
type Entry struct {
	cache    *Cache
	resource loftlock.Resource
	data     any
	// options replaces Config.Options unless it is nil.
	options *[]loftlock.Option
	// links are in Cache.active, and guarded by its mutex.
	links ringLinks

	// A pin or unpin changes pinCounts and then reads fastModes. The holder of the
	// mutex changes fastModes and then reads pinCounts. So either the holder sees
	// the count, or the other side sees that it must take the mutex too.
	pinCounts [modeCount]atomic.Int32
	// fastModes is the modeSet that may be pinned and unpinned without the mutex.
	fastModes atomic.Uint32
	// isReferenced is set by each pin, and cleared by the eviction.
	isReferenced atomic.Bool

	// isBlocking is written under the mutex.
	isBlocking atomic.Bool

	// mutex guards the fields below. The unexported methods need it unless they lock it.
	mutex        sync.Mutex
	lock         *loftlock.Lock // nil before stateHeld; constant while there is a pin
	request      loftlock.Request
	waiters      []*waiter
	requestEnded chan struct{} // nil until WaitForRequest needs it
	requestMode  loftlock.Mode // what request adds to the lock
	state        entryState
	reason       Reason // of the revocation in progress
	isConverting bool
	// isIndexed is set for an entry of Cache.Pin, and isRemoved once that has left the index.
	isIndexed, isRemoved bool
}

// Resource returns the resource that the entry locks.
func (e *Entry) Resource() loftlock.Resource { return e.resource }

// Data returns the value that was given to [Cache.NewEntry].
func (e *Entry) Data() any { return e.data }

// Mode returns the mode of the entry's lock, also during its revocation, or [loftlock.NoMode].
func (e *Entry) Mode() loftlock.Mode {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lock == nil {
		return loftlock.NoMode
	}
	return e.lock.Mode()
}

// IsBlocking reports whether the entry's present lock has blocked a waiting request.
func (e *Entry) IsBlocking() bool { return e.isBlocking.Load() }

// Prefetch sends a try-lock for mode, unless the entry has a lock or a request. It
// does not wait, pins nothing and ignores a failure. Calls between
// [loftlock.Client.BeginBatch] and EndBatch share one write.
func (e *Entry) Prefetch(mode loftlock.Mode) { e.requestWithoutPin(mode, loftlock.NoWait()) }

// Request is like [Entry.Prefetch], but its request queues behind conflicting locks.
func (e *Entry) Request(mode loftlock.Mode) { e.requestWithoutPin(mode, loftlock.Option{}) }

// WaitForRequest returns once the entry's present request, if it has one, has a result, or once ctx has ended.
func (e *Entry) WaitForRequest(ctx context.Context) {
	e.mutex.Lock()
	if e.state == stateRequested && e.requestEnded == nil {
		e.requestEnded = make(chan struct{})
	}
	ended := e.requestEnded
	e.mutex.Unlock()
	if ended != nil {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
}

func (e *Entry) requestWithoutPin(mode loftlock.Mode, option loftlock.Option) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.state == stateUnlocked && !e.isRemoved {
		e.sendRequest(mode, option)
		e.advanceState()
	}
}

// Release starts the revocation of the entry's lock, or withdraws a request for
// which no pin waits. It does not wait. The entry remains usable.
func (e *Entry) Release() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.cache.isClosed.Load() {
		e.failWaiters(ErrClosed)
	}
	if e.state == stateRequested && len(e.waiters) == 0 {
		e.reason = ReasonReleased // for a grant that overtakes the cancellation
		e.request.Cancel()
	}
	e.startRevocation(ReasonReleased)
	e.advanceState()
}

// advanceState makes every transition that is possible.
func (e *Entry) advanceState() {
	e.admitWaiters()
	if e.state == stateHeld && !e.isConverting && len(e.waiters) > 0 && !e.lock.Mode().Covers(e.waiters[0].mode) {
		e.sendConversion(e.lock.Mode().Join(e.waiters[0].mode))
	}
	if e.state == stateDraining {
		e.drainPins()
	}
	if e.state == stateRevoked && e.getPinnedMode() == loftlock.NoMode {
		e.cache.releaseLock(e.lock)
		e.lock, e.state, e.isConverting = nil, stateUnlocked, false
		e.isBlocking.Store(false)
	}
	if e.state == stateUnlocked && len(e.waiters) > 0 {
		e.sendRequest(e.selectMode(), loftlock.Option{})
	}
	if e.state == stateUnlocked {
		e.cache.deactivateEntry(e)
	}
}

// selectMode returns the strongest mode of a waiter that also serves the first waiter.
func (e *Entry) selectMode() loftlock.Mode {
	mode := e.waiters[0].mode
	for _, next := range e.waiters {
		if next.mode.Covers(mode) {
			mode = next.mode
		}
	}
	return mode
}

func (e *Entry) getOptions() []loftlock.Option {
	if e.options != nil {
		return *e.options
	}
	return e.cache.config.Options
}

func (e *Entry) sendRequest(mode loftlock.Mode, option loftlock.Option) {
	if !e.cache.activateEntry(e) {
		e.failWaiters(ErrClosed)
		return
	}
	options := slices.Concat(e.getOptions(), []loftlock.Option{
		option,
		// Inline notifications follow finishRequest, so each grant serves its waiters before its revocation.
		loftlock.InlineNotifications(),
		loftlock.OnBlocking(func(lock *loftlock.Lock, _ loftlock.Mode) { e.revokeLock(lock, ReasonBlocking) }),
		loftlock.OnContended(func(lock *loftlock.Lock, _ loftlock.Mode) { e.revokeLock(lock, ReasonTryLock) }),
		loftlock.OnReclaim(func(lock *loftlock.Lock) { e.revokeLock(lock, ReasonReclaim) }),
	})
	isPrefetch := len(e.waiters) == 0
	request, err := e.cache.client.LockAsync(e.resource, mode, func(result loftlock.Result) {
		e.finishRequest(result, isPrefetch)
		e.cache.evictIdleLocks()
	}, options...)
	if err != nil {
		e.failWaiters(err)
		return
	}
	e.state, e.request, e.requestMode, e.reason = stateRequested, request, mode, 0
}

func (e *Entry) finishRequest(result loftlock.Result, isPrefetch bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.requestEnded != nil {
		defer close(e.requestEnded)
		e.requestEnded = nil
	}
	refusal, isRefused := errors.AsType[*loftlock.MemoryLimitError](result.Err)
	switch {
	case result.Err == nil:
		e.lock, e.state = result.Lock, stateHeld
		e.cache.heldCount.Add(1)
		e.admitWaiters()
		if e.reason == ReasonReleased {
			e.startRevocation(ReasonReleased)
		}
	case isRefused && len(e.waiters) > 0:
		time.AfterFunc(refusal.RetryAfter, func() {
			e.finishRequest(loftlock.Result{Err: context.Canceled}, isPrefetch)
		})
	case isPrefetch || errors.Is(result.Err, context.Canceled):
		e.state = stateUnlocked // The failure does not concern the present waiters, which get a new request.
	default:
		e.state = stateUnlocked
		e.failWaiters(result.Err)
	}
	e.advanceState()
}

func (e *Entry) sendConversion(mode loftlock.Mode) {
	request, err := e.lock.ConvertAsync(mode, e.finishConversion, e.getOptions()...)
	if err != nil {
		e.failWaiters(err)
		return
	}
	e.request, e.requestMode, e.isConverting = request, e.waiters[0].mode, true
}

func (e *Entry) finishConversion(result loftlock.Result) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lock != result.Lock {
		return
	}
	e.isConverting = false
	if result.Err != nil && !errors.Is(result.Err, context.Canceled) {
		e.startRevocation(ReasonUpgrade) // A new request holds nothing, so it cannot deadlock.
	}
	e.advanceState()
}

// revokeLock handles a notification for lock.
func (e *Entry) revokeLock(lock *loftlock.Lock, reason Reason) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lock != lock {
		return
	}
	becomesBlocking := reason == ReasonBlocking && !e.isBlocking.Swap(true)
	e.startRevocation(reason)
	e.advanceState()
	if onPinsBlock := e.cache.config.OnPinsBlock; becomesBlocking && e.state == stateDraining && onPinsBlock != nil {
		go onPinsBlock(e)
	}
}

func (e *Entry) startRevocation(reason Reason) {
	if e.state != stateHeld {
		return
	}
	e.state, e.reason = stateDraining, reason
	e.fastModes.Store(0)
	e.cache.heldCount.Add(-1)
	if e.isConverting {
		e.request.Cancel()
	}
}

// drainPins leaves stateDraining once no pin is left.
func (e *Entry) drainPins() {
	pinnedMode, hasCallback := e.getPinnedMode(), e.cache.config.OnRevoke != nil
	switch {
	case pinnedMode == loftlock.NoMode && hasCallback:
		e.state = stateRevoking
		e.admitWaiters()
		go e.runRevokeCallback(e.reason)
	case pinnedMode == loftlock.NoMode:
		e.state = stateRevoked
	case !hasCallback && !e.isConverting && !pinnedMode.Covers(e.lock.Mode()) && e.lock.Mode().Covers(pinnedMode):
		// A reader's pin under a retained EX lock must not block the readers of other nodes.
		_, _ = e.lock.ConvertAsync(pinnedMode, nil) // It fails only if the lock is lost.
	}
}

func (e *Entry) runRevokeCallback(reason Reason) {
	e.cache.config.OnRevoke(e, reason)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.state = stateRevoked
	e.advanceState()
}

// ageIfIdle evicts a lock that was not pinned since the previous call. It returns
// false if the entry has no idle lock.
func (e *Entry) ageIfIdle() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.state != stateHeld || len(e.waiters) > 0 || e.getPinnedMode() != loftlock.NoMode {
		return false
	}
	if !e.isReferenced.Swap(false) {
		e.startRevocation(ReasonEvicted)
		e.advanceState()
	}
	return true
}
