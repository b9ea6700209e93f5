package lockfs

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/lofthouse-pictures/loftlock"
)

// acquireFlock serializes the requests of one open file. A non-blocking one preempts one that waits.
func (fs *fileSystem) acquireFlock(ctx context.Context, request advisoryRequest, state *advisoryLock) error {
	preemptions, setFlock := state.preemptions, fs.changeFlock
	if request.isBlocking {
		preemptions, setFlock = nil, fs.changeFlockUntilPreempted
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

func (fs *fileSystem) changeFlockUntilPreempted(ctx context.Context, request advisoryRequest, state *advisoryLock) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-state.preemptions:
			cancel(errPreempted)
		case <-ctx.Done():
		}
	}()
	err := fs.changeFlock(ctx, request, state)
	if err != nil && errors.Is(context.Cause(ctx), errPreempted) {
		return errPreempted
	}
	return err
}

// changeFlock needs the semaphore of state.
func (fs *fileSystem) changeFlock(ctx context.Context, request advisoryRequest, state *advisoryLock) error {
	fs.advisory.mutex.Lock()
	held := state.lock
	fs.advisory.mutex.Unlock()
	// The next signal may end a restarted call before a query is answered, so that call checks only after the grant.
	isChecked := held == nil && request.restarted == nil || held != nil && !held.Mode().Covers(request.mode)
	if isChecked {
		if err := fs.waitForNameHolders(ctx, request); err != nil {
			return err
		}
	}
	if held != nil {
		if err := fs.convertFlock(ctx, request, state, held); !errors.Is(err, loftlock.ErrReleased) {
			return err
		}
	}
	for ; ; isChecked = true {
		lock, err := fs.requestFlock(ctx, request, state.session.client, isChecked)
		if err == nil {
			return fs.recordFlock(state, lock)
		}
		if errors.Is(err, errPathLocked) {
			err = fs.waitForNameHolders(ctx, request)
		}
		if err != nil {
			return err
		}
	}
}

var errPathLocked = errors.New("the file has moved to a locked path")

// requestFlock looks for path locks after the grant, unless the caller has done so and the request has not waited.
func (fs *fileSystem) requestFlock(
	ctx context.Context, request advisoryRequest, client *loftlock.Client, isChecked bool,
) (*loftlock.Lock, error) {
	var hasWaited atomic.Bool
	onQueued := loftlock.OnQueued(func(loftlock.QueuePosition) { hasWaited.Store(true) })
	lock, err := fs.acquireIgnoringWaiters(ctx, request, func(ctx context.Context, options ...loftlock.Option) (*loftlock.Lock, error) {
		options = append([]loftlock.Option{notifyDaemonOfBlocking, loftlock.InlineNotifications(), onQueued}, options...)
		return client.Lock(ctx, request.resource, request.mode, options...)
	})
	if err != nil || isChecked && !hasWaited.Load() {
		return lock, err
	}
	uninterrupted, stop := request.from.newContext(fs.lifetime, false)
	defer stop()
	name, err := fs.findConflictingName(uninterrupted, request)
	if err == nil && name == "" {
		return lock, nil
	}
	_ = lock.Unlock(uninterrupted) // After any error the lock is released or lost.
	return nil, cmp.Or(err, errPathLocked)
}

// convertFlock converts held, or returns ErrReleased.
func (fs *fileSystem) convertFlock(
	ctx context.Context, request advisoryRequest, state *advisoryLock, held *loftlock.Lock,
) error {
	if held.Mode().Covers(request.mode) {
		return convertDown(ctx, held, request.mode)
	}
	err := fs.tryTwice(ctx, request.node, func() error { return held.Convert(ctx, request.mode, tryOptions...) })
	if !errors.Is(err, loftlock.ErrWouldBlock) {
		return err
	}
	// flock(2) gives up the old lock before it waits or fails, and so never deadlocks.
	fs.releaseOwnerLock(request.from, request.node, state.owner)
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
