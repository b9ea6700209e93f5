package lockfs

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
	if err := fs.waitForNameHolders(ctx, request); err != nil {
		return err
	}
	fs.advisory.mutex.Lock()
	held := state.lock
	fs.advisory.mutex.Unlock()
	if held != nil {
		if err := fs.convertFlock(ctx, request, state, held); !errors.Is(err, loftlock.ErrReleased) {
			return err
		}
	}
	acquire := func(ctx context.Context, options ...loftlock.Option) (*loftlock.Lock, error) {
		options = append([]loftlock.Option{notifyDaemonOfBlocking, loftlock.InlineNotifications()}, options...)
		return state.session.client.Lock(ctx, request.resource, request.mode, options...)
	}
	lock, err := fs.acquireIgnoringWaiters(ctx, request, acquire)
	if err != nil {
		return err
	}
	return fs.recordFlock(state, lock)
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

// waitForNameHolders makes flock conflict with a `loftlock run` that locked the path before the file existed. A later
// one also takes the file's flock resource, so the check ends once the name has had no holder.
func (fs *fileSystem) waitForNameHolders(ctx context.Context, request advisoryRequest) error {
	target := request.node
	fs.mutex.Lock()
	parent, name := target.parent, target.name
	isChecked := target.unheldName == cachedEntry{parent.id, name}
	fs.mutex.Unlock()
	if isChecked {
		return nil
	}
	nameResource := loftlock.Resource{Lockspace: fs.lockspace, Name: fmt.Sprintf("entry/%d/%s", parent.inode, name)}
	holders, err := fs.listHolders(ctx, nameResource)
	switch {
	case err != nil:
		return err
	case len(holders) == 0:
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		target.unheldName = cachedEntry{parent.id, name}
		return nil
	case !slices.ContainsFunc(holders,
		func(holder loftlock.LockEntry) bool { return holder.Mode.ConflictsWith(request.mode) }):
		return nil
	case !request.isBlocking:
		return loftlock.ErrWouldBlock
	}
	lock, err := fs.client.Lock(ctx, nameResource, request.mode, notifyDaemonOfBlocking)
	if err != nil {
		return err
	}
	return lock.Unlock(ctx)
}
