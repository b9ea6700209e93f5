package lockfs

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/lofthouse-pictures/loftlock"
)

// acquireFlock serializes the requests of one open file. A non-blocking one preempts one that waits.
func (t *advisoryTable) acquireFlock(ctx context.Context, request advisoryRequest, state *advisoryLock) error {
	preemptions, setFlock := state.preemptions, t.changeFlock
	if request.isBlocking {
		preemptions, setFlock = nil, t.changeFlockUntilPreempted
	}
	for {
		select {
		case state.semaphore <- struct{}{}:
			err := setFlock(ctx, request, state)
			if <-state.semaphore; !errors.Is(err, errPreempted) {
				return err
			}
		case preemptions <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (t *advisoryTable) changeFlockUntilPreempted(ctx context.Context, request advisoryRequest, state *advisoryLock) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-state.preemptions:
			cancel(errPreempted)
		case <-ctx.Done():
		}
	}()
	err := t.changeFlock(ctx, request, state)
	if err != nil && errors.Is(context.Cause(ctx), errPreempted) {
		return errPreempted
	}
	return err
}

// changeFlock needs the semaphore of state.
func (t *advisoryTable) changeFlock(ctx context.Context, request advisoryRequest, state *advisoryLock) error {
	fs := t.fs
	t.mutex.Lock()
	held := state.lock
	t.mutex.Unlock()
	request.needsPathCheck, request.job = new(atomic.Bool), newJobScope(fs, request)
	var err error
	if request.resource, err = request.job.resolveResource(ctx, request.resource); err != nil {
		return err
	}
	isDowngrade := held != nil && held.Mode().Covers(request.mode)
	switch {
	case isDowngrade:
	case request.restarted != nil: // The next signal may come before the answer to a query.
		request.needsPathCheck.Store(true)
	default:
		if err := fs.pathHolders.waitForNameHolders(ctx, request); err != nil {
			return err
		}
	}
	for ; ; held = nil {
		err := loftlock.ErrReleased
		if held != nil {
			err = t.convertFlock(ctx, request, state, held)
		}
		if errors.Is(err, loftlock.ErrReleased) {
			err = t.requestFlock(ctx, request, state)
		}
		// The file may have moved to a locked path since the check, unless its result is still cached.
		if err == nil && (request.needsPathCheck.Load() || !isDowngrade && !fs.pathHolders.checks.hasNoHolders(request.node)) {
			err = t.confirmFlock(request)
		}
		if !errors.Is(err, errPathLocked) {
			return err
		}
		if err := fs.pathHolders.waitForNameHolders(ctx, request); err != nil {
			return err
		}
	}
}

func (t *advisoryTable) requestFlock(ctx context.Context, request advisoryRequest, state *advisoryLock) error {
	t.mutex.Lock()
	state.requestedMode = request.mode
	t.mutex.Unlock()
	onQueued := loftlock.OnQueued(func(loftlock.QueuePosition) { request.needsPathCheck.Store(true) })
	acquire := func(ctx context.Context, options ...loftlock.Option) (*loftlock.Lock, error) {
		options = append([]loftlock.Option{notifyDaemonOfBlocking, loftlock.InlineNotifications(), onQueued}, options...)
		lock, err := state.session.client.Lock(ctx, request.resource, request.mode, options...)
		return lock, request.recordAttempt(err)
	}
	lock, err := t.acquireIgnoringWaiters(ctx, request, acquire)
	if err != nil {
		return err
	}
	return t.recordFlock(state, lock, request.resource.Lockspace)
}

// recordAttempt returns err. After a failure, the file can move to a locked path before the next attempt.
func (r advisoryRequest) recordAttempt(err error) error {
	if err != nil {
		r.needsPathCheck.Store(true)
	}
	return err
}

var errPathLocked = errors.New("a path lock conflicts with the flock")

// confirmFlock follows the grant of request. After an error it has released the lock.
func (t *advisoryTable) confirmFlock(request advisoryRequest) error {
	uninterrupted, stop := request.from.newContext(t.fs.lifetime, false)
	defer stop()
	if !request.isBlocking {
		uninterrupted, stop = t.newAdvisoryContext(request)
		defer stop()
	}
	name, err := t.fs.pathHolders.findConflictingName(uninterrupted, request)
	if err == nil && name.Name == "" {
		return nil
	}
	t.releaseOwnerLock(request.from, request.node, request.owner)
	return cmp.Or(err, errPathLocked)
}

// convertFlock converts held, or returns ErrReleased.
func (t *advisoryTable) convertFlock(
	ctx context.Context, request advisoryRequest, state *advisoryLock, held *loftlock.Lock,
) error {
	if held.Mode().Covers(request.mode) {
		return convertDown(ctx, held, request.mode)
	}
	err := t.tryTwice(ctx, request, func() error { return request.recordAttempt(held.Convert(ctx, request.mode, tryOptions...)) })
	if !errors.Is(err, loftlock.ErrWouldBlock) {
		return err
	}
	// flock(2) gives up the old lock before it waits or fails, and so never deadlocks.
	t.releaseOwnerLock(request.from, request.node, state.owner)
	return loftlock.ErrReleased
}

// convertDown weakens held even if ctx has ended, and waits for the confirmation only until then.
func convertDown(ctx context.Context, held *loftlock.Lock, mode loftlock.Mode) error {
	confirmed := make(chan error, 1)
	if _, err := held.ConvertAsync(mode, func(result loftlock.Result) { confirmed <- result.Err }); err != nil {
		return err
	}
	select {
	case err := <-confirmed:
		return err
	case <-ctx.Done():
		return nil
	}
}
