package lockfs

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// No event says that a request could now pass the waiters, so it is repeated at these intervals.
const (
	// sharedRetryInterval is long, since the request is also queued.
	sharedRetryInterval  = 250 * time.Millisecond
	upgradeRetryInterval = 10 * time.Millisecond
)

// notifyDaemonOfBlocking asks for notifications that only the daemon uses: it kills a stalled mount that blocks others.
var notifyDaemonOfBlocking = loftlock.OnBlocking(func(*loftlock.Lock, loftlock.Mode) {})

// advisoryRequest is a decoded fuse.LkIn.
type advisoryRequest struct {
	from       caller
	pid        int32
	node       *node
	owner      advisoryOwner
	resource   loftlock.Resource
	mode       loftlock.Mode
	handleID   uint64
	isBlocking bool
}

func (fs *fileSystem) decodeAdvisoryRequest(cancel <-chan struct{}, in *fuse.LkIn, isBlocking bool) advisoryRequest {
	request := advisoryRequest{
		from: newCaller(cancel, &in.InHeader), pid: int32(in.Lk.Pid), node: fs.getHandle(in.Fh).node,
		owner: advisoryOwner{id: in.Owner}, mode: loftlock.PR, handleID: in.Fh, isBlocking: isBlocking,
	}
	family := fcntlFamily
	if in.LkFlags&fuse.LK_FLOCK != 0 {
		request.owner, family = advisoryOwner{id: in.Fh, isFlock: true}, flockFamily
	}
	request.resource = fs.getResource(family, request.node, loftlock.Write)
	if in.Lk.Typ == unix.F_WRLCK {
		request.mode = loftlock.EX
	}
	// The owner's lock may be the OFD lock of a closed file that had the same ID.
	if held, handleID := fs.advisory.getHeldLock(request.node, request.owner); held != nil && handleID != in.Fh {
		_ = fs.waitForReleases(fs.lifetime, request.node) // If the mount stops, the request fails too.
	}
	return request
}

// SetLk implements fuse.RawFileSystem.
func (fs *fileSystem) SetLk(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return toStatus(fs.setAdvisoryLock(fs.decodeAdvisoryRequest(cancel, in, false), in.Lk))
}

// SetLkw implements fuse.RawFileSystem.
func (fs *fileSystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return toStatus(fs.setAdvisoryLock(fs.decodeAdvisoryRequest(cancel, in, true), in.Lk))
}

func (fs *fileSystem) setAdvisoryLock(request advisoryRequest, lock fuse.FileLock) error {
	isWholeFile := lock.Start == 0 && lock.End == math.MaxInt64
	switch held, _ := fs.advisory.getHeldLock(request.node, request.owner); {
	case lock.Typ == unix.F_UNLCK && (isWholeFile || held == nil):
		fs.releaseOwnerLock(request.from, request.node, request.owner)
		return nil
	case !isWholeFile:
		return unix.ENOLCK
	}
	state := fs.referenceAdvisoryLock(request)
	defer fs.dropAdvisoryLock(state)
	ctx, cancel := request.from.newContext(fs.lifetime, request.isBlocking)
	defer cancel()
	select {
	case state.semaphore <- struct{}{}:
		defer func() { <-state.semaphore }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	err := state.session.waitUntilActive(ctx)
	if err == nil && request.isBlocking {
		err = retryAfterRefusal(ctx, func() error { return fs.acquireAdvisoryLock(ctx, request, state) })
	} else if err == nil {
		err = fs.acquireAdvisoryLock(ctx, request, state)
	}
	if err == nil {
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

// acquireAdvisoryLock follows Linux, where only holders and not waiters can block a request.
func (fs *fileSystem) acquireAdvisoryLock(ctx context.Context, request advisoryRequest, state *advisoryLock) error {
	if err := fs.waitForNameHolders(ctx, request); err != nil {
		return err
	}
	if held, _ := fs.advisory.getHeldLock(request.node, request.owner); held != nil {
		if err := fs.convertAdvisoryLock(ctx, request, state, held); !errors.Is(err, loftlock.ErrReleased) {
			return err
		}
	}
	options := []loftlock.Option{notifyDaemonOfBlocking, loftlock.InlineNotifications()}
	if !request.owner.isFlock {
		options = append(options, loftlock.WithOwner(uint32(request.owner.id^request.owner.id>>32)))
	}
	var lock *loftlock.Lock
	var err error
	switch client := state.session.client; {
	case !request.isBlocking:
		err = fs.tryTwice(ctx, request.node, func() (err error) {
			lock, err = client.TryLock(ctx, request.resource, request.mode,
				append(options, loftlock.IgnoreWaiters())...)
			return err
		})
	case request.mode == loftlock.PR:
		lock, err = waitForSharedLock(ctx, client, request.resource, options)
	default:
		lock, err = client.Lock(ctx, request.resource, request.mode, options...)
	}
	if err != nil {
		return err
	}
	return fs.recordGrant(state, nil, lock, request.handleID)
}

// waitForSharedLock waits in the queue of target, and passes it if all holders are shared. That can become true during
// the wait, when a writer ahead may be waiting for a holder that waits for this caller.
func waitForSharedLock(
	ctx context.Context, client *loftlock.Client, target loftlock.Resource, options []loftlock.Option,
) (*loftlock.Lock, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tryOptions := append(slices.Clone(options), loftlock.IgnoreWaiters())
	lock, err := client.TryLock(ctx, target, loftlock.PR, tryOptions...)
	if !errors.Is(err, loftlock.ErrWouldBlock) {
		return lock, err
	}
	queued := make(chan loftlock.Result, 1)
	go func() {
		lock, err := client.Lock(ctx, target, loftlock.PR, options...)
		queued <- loftlock.Result{Lock: lock, Err: err}
	}()
	for err != nil {
		select {
		case result := <-queued:
			return result.Lock, result.Err
		case <-time.After(sharedRetryInterval):
			lock, err = client.TryLock(ctx, target, loftlock.PR, tryOptions...)
		}
	}
	cancel()
	if result := <-queued; result.Err == nil {
		_ = result.Lock.UnlockAsync() // It fails only if the lock is lost.
	}
	return lock, nil
}

// waitForUpgrade converts held from PR to EX. Two owners that wait for that deadlock, so the first takes the file's
// upgrade lock. The lock manager also refuses to queue a conversion behind a writer, which is no deadlock on Linux.
// It is then repeated until the other holders have left.
func (fs *fileSystem) waitForUpgrade(ctx context.Context, target *node, held *loftlock.Lock) error {
	upgrade, err := fs.client.TryLock(ctx, fs.getResource(upgradeFamily, target, loftlock.Write), loftlock.EX)
	if errors.Is(err, loftlock.ErrWouldBlock) {
		return loftlock.ErrDeadlock
	}
	if err != nil {
		return err
	}
	defer upgrade.Unlock(fs.lifetime) //nolint:errcheck // After any error the lock is released or lost.
	for {
		var wasQueued atomic.Bool
		err := held.Convert(ctx, loftlock.EX, loftlock.OnQueued(func(loftlock.QueuePosition) { wasQueued.Store(true) }))
		if !errors.Is(err, loftlock.ErrDeadlock) || wasQueued.Load() {
			return err
		}
		if err := sleepContext(ctx, upgradeRetryInterval); err != nil {
			return err
		}
	}
}

// convertAdvisoryLock converts held and ties it to the request's handle, or returns ErrReleased.
func (fs *fileSystem) convertAdvisoryLock(
	ctx context.Context, request advisoryRequest, state *advisoryLock, held *loftlock.Lock,
) (err error) {
	if held.Mode().Covers(request.mode) {
		// It takes place even if ctx ends, and after a failure the caller would assume its previous mode.
		err = held.Convert(fs.lifetime, request.mode)
	} else {
		err = fs.tryTwice(ctx, request.node, func() error {
			return held.Convert(ctx, request.mode, loftlock.NoWait(), loftlock.IgnoreWaiters())
		})
	}
	switch {
	case !errors.Is(err, loftlock.ErrWouldBlock):
	case request.owner.isFlock:
		// flock(2) gives up the old lock before it waits or fails, and so never deadlocks.
		fs.releaseOwnerLock(request.from, request.node, request.owner)
		return loftlock.ErrReleased
	case request.isBlocking:
		err = fs.waitForUpgrade(ctx, request.node, held)
	}
	if err != nil {
		return err
	}
	return fs.recordGrant(state, held, held, request.handleID)
}

// waitForNameHolders makes flock conflict with a `loftlock run` that locked the path before the file existed. A later
// one also takes the file's flock resource, so the check ends once the name has had no holder.
func (fs *fileSystem) waitForNameHolders(ctx context.Context, request advisoryRequest) error {
	target := request.node
	fs.mutex.Lock()
	parent, name := target.parent, target.name
	isChecked := target.unheldName == cachedEntry{parent.id, name}
	fs.mutex.Unlock()
	if !request.owner.isFlock || isChecked {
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

// GetLk implements fuse.RawFileSystem. It reports the process ID only of a holder on this node.
func (fs *fileSystem) GetLk(cancel <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	request := fs.decodeAdvisoryRequest(cancel, in, false)
	ctx, stop := request.from.newContext(fs.lifetime, false)
	defer stop()
	err := fs.tryTwice(ctx, request.node, func() error {
		out.Lk = fuse.FileLock{Typ: unix.F_UNLCK, End: math.MaxInt64}
		holders, err := fs.listHolders(ctx, request.resource)
		own, _ := fs.advisory.getHeldLock(request.node, request.owner)
		for _, holder := range holders {
			isLocal := holder.Node == fs.client.Node()
			if !holder.Mode.ConflictsWith(request.mode) || isLocal && own != nil && holder.Sequence == own.Sequence() {
				continue
			}
			out.Lk.Typ = unix.F_RDLCK
			if holder.Mode.ConflictsWith(loftlock.PR) {
				out.Lk.Typ = unix.F_WRLCK
			}
			if isLocal {
				out.Lk.Pid = uint32(holder.PID)
			}
			return loftlock.ErrWouldBlock
		}
		return err
	})
	if errors.Is(err, loftlock.ErrWouldBlock) {
		return fuse.OK
	}
	return toStatus(toAdvisoryErrno(ctx, err))
}
