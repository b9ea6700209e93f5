package lockfs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// No event says that a queued request could now pass the waiters, so it is tried at this interval.
const passRetryInterval = 250 * time.Millisecond

// tryOptions make a request that only holders can fail.
var tryOptions = []loftlock.Option{loftlock.NoWait(), loftlock.IgnoreWaiters()}

// notifyDaemonOfBlocking asks for notifications that only the daemon uses: it kills a stalled mount that blocks others.
var notifyDaemonOfBlocking = loftlock.OnBlocking(func(*loftlock.Lock, loftlock.Mode) {})

// advisoryRequest is a decoded fuse.LkIn.
type advisoryRequest struct {
	from       caller
	pid        int32
	node       *node
	owner      advisoryOwner
	resource   loftlock.Resource
	bytes      loftlock.Range
	mode       loftlock.Mode // NoMode for an unlock
	handleID   uint64
	isBlocking bool
}

func (fs *fileSystem) decodeAdvisoryRequest(cancel <-chan struct{}, in *fuse.LkIn, isBlocking bool) advisoryRequest {
	request := advisoryRequest{
		from: newCaller(cancel, &in.InHeader), pid: int32(in.Lk.Pid), node: fs.getHandle(in.Fh).node,
		owner: advisoryOwner{id: in.Owner}, bytes: loftlock.Range{Start: in.Lk.Start, Last: in.Lk.End},
		handleID: in.Fh, isBlocking: isBlocking,
	}
	family := fcntlFamily
	if in.LkFlags&fuse.LK_FLOCK != 0 {
		request.owner, family = advisoryOwner{id: in.Fh, isFlock: true}, flockFamily
	}
	request.resource = fs.getResource(family, request.node, loftlock.Write)
	switch in.Lk.Typ {
	case unix.F_RDLCK:
		request.mode = loftlock.PR
	case unix.F_WRLCK:
		request.mode = loftlock.EX
	default:
		request.isBlocking = false
	}
	// The owner's lock may be the OFD lock of a closed file that had the same ID.
	if isHolder, handleID := fs.advisory.findHolder(request.node, request.owner); isHolder && handleID != in.Fh {
		_ = fs.waitForReleases(fs.lifetime, request.node) // If the mount stops, the request fails too.
	}
	return request
}

// SetLk implements fuse.RawFileSystem.
func (fs *fileSystem) SetLk(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return toStatus(fs.setAdvisoryLock(fs.decodeAdvisoryRequest(cancel, in, false)))
}

// SetLkw implements fuse.RawFileSystem.
func (fs *fileSystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return toStatus(fs.setAdvisoryLock(fs.decodeAdvisoryRequest(cancel, in, true)))
}

// conflictsWithAll reports whether every lock of another owner blocks the request, which then never passes a waiter.
func (r advisoryRequest) conflictsWithAll() bool {
	return r.mode == loftlock.EX && r.bytes == wholeFile
}

func (fs *fileSystem) setAdvisoryLock(request advisoryRequest) error {
	if request.mode == loftlock.NoMode {
		if isHolder, _ := fs.advisory.findHolder(request.node, request.owner); !isHolder {
			return nil
		}
		if request.bytes == wholeFile {
			fs.releaseOwnerLock(request.from, request.node, request.owner)
			return nil
		}
	}
	state := fs.referenceAdvisoryLock(request)
	defer fs.dropAdvisoryLock(state)
	ctx, cancel := request.from.newContext(fs.lifetime, request.isBlocking)
	defer cancel()
	setLock := fs.setRecordLock
	if request.owner.isFlock {
		setLock = fs.acquireFlock
	}
	err := state.session.waitUntilActive(ctx)
	if err == nil && request.isBlocking {
		err = retryAfterRefusal(ctx, func() error { return setLock(ctx, request, state) })
	} else if err == nil {
		err = setLock(ctx, request, state)
	}
	if err == nil && request.mode != loftlock.NoMode {
		fs.synchronizeSizeAfterGrant(request.from, request.node)
	}
	return toAdvisoryErrno(ctx, err)
}

func toAdvisoryErrno(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, loftlock.ErrWouldBlock):
		return unix.EAGAIN
	case errors.Is(err, loftlock.ErrDeadlock):
		return unix.EDEADLK
	case ctx.Err() != nil:
		return context.Cause(ctx)
	}
	return unix.ENOLCK
}

// tryTwice returns ErrWouldBlock only if attempt conflicts with the lock of a file that is still open.
func (fs *fileSystem) tryTwice(ctx context.Context, target *node, attempt func() error) error {
	if err := attempt(); !errors.Is(err, loftlock.ErrWouldBlock) {
		return err
	}
	if err := fs.waitForClosedFiles(ctx, target); err != nil {
		return err
	}
	return attempt()
}

// acquireFunction makes one request with options. It returns a lock only if the caller is to release it.
type acquireFunction func(ctx context.Context, options ...loftlock.Option) (*loftlock.Lock, error)

// acquireIgnoringWaiters follows Linux, where only holders and not waiters can block a request.
func (fs *fileSystem) acquireIgnoringWaiters(
	ctx context.Context, request advisoryRequest, acquire acquireFunction,
) (lock *loftlock.Lock, err error) {
	switch {
	case !request.isBlocking:
		err = fs.tryTwice(ctx, request.node, func() (err error) {
			lock, err = acquire(ctx, tryOptions...)
			return err
		})
		return lock, err
	case request.conflictsWithAll():
		return acquire(ctx)
	}
	if lock, err = acquire(ctx, tryOptions...); !errors.Is(err, loftlock.ErrWouldBlock) {
		return lock, err
	}
	return waitForHolders(ctx, acquire)
}

// waitForHolders waits in the queue, and passes it if no holder conflicts. That can become true during the wait, when
// a waiter ahead may be waiting for a holder that waits for this caller.
func waitForHolders(ctx context.Context, acquire acquireFunction) (*loftlock.Lock, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queued := make(chan loftlock.Result, 1)
	go func() {
		lock, err := acquire(ctx)
		queued <- loftlock.Result{Lock: lock, Err: err}
	}()
	for {
		select {
		case result := <-queued:
			return result.Lock, result.Err
		case <-time.After(passRetryInterval):
		}
		if lock, err := acquire(ctx, tryOptions...); err == nil {
			cancel()
			if result := <-queued; result.Lock != nil {
				_ = result.Lock.UnlockAsync() // It fails only if the lock is lost.
			}
			return lock, nil
		}
	}
}

func (fs *fileSystem) acquireFlock(ctx context.Context, request advisoryRequest, state *advisoryLock) error {
	select {
	case state.semaphore <- struct{}{}:
		defer func() { <-state.semaphore }()
	case <-ctx.Done():
		return ctx.Err()
	}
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
		// It takes place even if ctx ends, and after a failure the caller would assume its previous mode.
		return held.Convert(fs.lifetime, request.mode)
	}
	err := fs.tryTwice(ctx, request.node, func() error { return held.Convert(ctx, request.mode, tryOptions...) })
	if !errors.Is(err, loftlock.ErrWouldBlock) {
		return err
	}
	// flock(2) gives up the old lock before it waits or fails, and so never deadlocks.
	fs.releaseOwnerLock(request.from, request.node, state.owner)
	return loftlock.ErrReleased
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
