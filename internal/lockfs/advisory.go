package lockfs

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// No event says that a queued request could now pass the waiters, so it is tried at this interval.
const passRetryInterval = 250 * time.Millisecond

// tryTimeout bounds a call that must not block, while the node is suspended or another one does not answer.
const tryTimeout = 2 * time.Second

// errTryTimeout is the result of a call after tryTimeout.
const errTryTimeout = unix.ENOLCK

// errPreempted ends the wait of a flock request, so that a non-blocking one for the same open file can run.
var errPreempted = errors.New("the request is preempted")

// tryOptions make a request that only holders can fail.
var tryOptions = []loftlock.Option{loftlock.NoWait(), loftlock.IgnoreWaiters()}

// notifyDaemonOfBlocking asks for notifications that only the daemon uses: it kills a stalled mount that blocks others.
var notifyDaemonOfBlocking = loftlock.OnBlocking(func(*loftlock.Lock, loftlock.Mode) {})

// advisoryRequest is a decoded fuse.LkIn.
type advisoryRequest struct {
	from       caller
	user       fuse.Caller
	pid        int32
	node       *node
	owner      advisoryOwner
	resource   loftlock.Resource
	bytes      loftlock.Range
	mode       loftlock.Mode // NoMode for an unlock
	handleID   uint64
	isBlocking bool
	// isOFDHolder is the result of fileSystem.isOFDHolder, once the request has to wait.
	isOFDHolder bool
	// restarted is nil unless the request follows an equal one that a signal has ended.
	restarted *interruptedCall
	// needsPathCheck is set if a path lock may conflict with a flock although the check before its grant has passed.
	needsPathCheck *atomic.Bool
	job            jobScope
}

func (t *advisoryTable) decodeAdvisoryRequest(cancel <-chan struct{}, in *fuse.LkIn, isBlocking bool) advisoryRequest {
	fs := t.fs
	request := advisoryRequest{
		from: newCaller(cancel, &in.InHeader), pid: int32(in.Lk.Pid), node: fs.getHandle(in.Fh).node,
		owner: advisoryOwner{id: in.Owner}, bytes: t.resolveLockRange(in),
		handleID: in.Fh, isBlocking: isBlocking, user: in.Caller,
	}
	family := fcntlFamily
	if in.LkFlags&fuse.LK_FLOCK != 0 {
		request.owner, family = advisoryOwner{id: in.Fh, isFlock: true}, flockFamily
	}
	request.resource = fs.locks.getResource(family, request.node, loftlock.Write)
	switch in.Lk.Typ {
	case unix.F_RDLCK:
		request.mode = loftlock.PR
	case unix.F_WRLCK:
		request.mode = loftlock.EX
	default:
		request.isBlocking = false
	}
	// The owner's lock may be the OFD lock of a closed file that had the same ID.
	if isHolder, handleID := t.findHolder(request.node, request.owner); isHolder && handleID != in.Fh {
		_ = t.waitForReleases(fs.lifetime, request.node) // If the mount stops, the request fails too.
	}
	return request
}

// SetLk implements fuse.RawFileSystem.
func (fs *fileSystem) SetLk(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return toLockStatus(in, fs.advisory.setAdvisoryLock(fs.advisory.decodeAdvisoryRequest(cancel, in, false)))
}

// toLockStatus is toStatus for the result of in. Samba takes ENOLCK for a range that needs over 31 bits for the limit of an old
// NFS server, and reports the lock as granted.
func toLockStatus(in *fuse.LkIn, err error) fuse.Status {
	if errors.Is(err, unix.ENOLCK) && (in.Lk.Start > math.MaxInt32 || in.Lk.End >= math.MaxInt32 && in.Lk.End < wholeFile.Last) {
		return fuse.EIO
	}
	return toStatus(err)
}

// SetLkw implements fuse.RawFileSystem.
func (fs *fileSystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	request := fs.advisory.decodeAdvisoryRequest(cancel, in, true)
	request.restarted = fs.advisory.interrupted.takeCall(request)
	err := fs.advisory.setAdvisoryLock(request)
	fs.advisory.finishCall(request, errors.Is(err, unix.EINTR))
	select {
	case <-cancel:
		if errors.Is(err, errRepeatRequest) { // The kernel would not interrupt the repetition.
			return fuse.EINTR
		}
	default:
	}
	return toLockStatus(in, err)
}

// conflictsWithAll reports whether every lock of another owner blocks the request, which then never passes a waiter.
func (r advisoryRequest) conflictsWithAll() bool {
	return r.mode == loftlock.EX && r.bytes == wholeFile
}

// newAdvisoryContext limits a non-blocking request to tryTimeout, which a restart of the daemon extends. An unlock has
// no limit, since it cannot be undone and other nodes must see it once it has returned.
func (t *advisoryTable) newAdvisoryContext(request advisoryRequest) (context.Context, context.CancelFunc) {
	fs := t.fs
	if request.isBlocking {
		return request.from.newContext(fs.gate.getWaitContext(fs.lifetime), true)
	}
	parent, cancelParent := request.from.newContext(fs.lifetime, false)
	if request.mode == loftlock.NoMode {
		return parent, cancelParent
	}
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(tryTimeout, func() {
		for fs.isDelayedByRestart(tryTimeout) {
			if sleepContext(ctx, redialInterval) != nil {
				return
			}
		}
		cancel(errTryTimeout)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
		cancelParent()
	}
}

// isTryTimeout reports whether err is the result of the timeout of ctx, which is from newAdvisoryContext.
func isTryTimeout(ctx context.Context, err error) bool {
	return err != nil && errors.Is(context.Cause(ctx), errTryTimeout)
}

func (t *advisoryTable) setAdvisoryLock(request advisoryRequest) error {
	if request.mode == loftlock.NoMode {
		if isHolder, _ := t.findHolder(request.node, request.owner); !isHolder {
			return nil
		}
		if request.bytes == wholeFile {
			t.releaseOwnerLock(request.from, request.node, request.owner)
			return nil
		}
	}
	state, err := t.referenceAdvisoryLock(request)
	defer t.dropAdvisoryLock(state)
	if err != nil {
		return unix.ENOLCK
	}
	ctx, cancel := t.newAdvisoryContext(request)
	defer cancel()
	setLock := t.setRecordLock
	if request.owner.isFlock {
		setLock = t.acquireFlock
	}
	err = state.session.waitUntilActive(ctx)
	if err == nil && request.isBlocking {
		err = retryAfterRefusal(ctx, func() error { return setLock(ctx, request, state) })
	} else if err == nil {
		err = setLock(ctx, request, state)
	}
	if isTryTimeout(ctx, err) && t.isDowngrade(request, state) { // Like an unlock, it cannot fail on a local file system.
		unlimited, stop := request.from.newContext(t.fs.lifetime, false)
		defer stop()
		err = setLock(unlimited, request, state)
	}
	if err == nil && request.mode != loftlock.NoMode {
		t.setHandle(request.node, request.owner, request.handleID)
		t.synchronizeSizeUntilDone(ctx, request)
	}
	return toAdvisoryErrno(ctx, err)
}

// startWithReference runs operation in the background, with a reference to target.
func (t *advisoryTable) startWithReference(target *node, operation func()) <-chan struct{} {
	fs := t.fs
	fs.mutex.Lock()
	fs.nodes.addReference(target)
	fs.mutex.Unlock()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		defer fs.nodes.dropReference(target)
		operation()
	}()
	return finished
}

// synchronizeSizeUntilDone follows a grant. If the source hangs, it continues in the background once ctx has ended.
func (t *advisoryTable) synchronizeSizeUntilDone(ctx context.Context, request advisoryRequest) {
	fs := t.fs
	fs.mutex.Lock()
	isSubscribed := request.node.sizeBarrier.unsubscribe != nil
	fs.mutex.Unlock()
	if !isSubscribed && !request.node.size.history.hasRecord(sizeRecord.isReplaced) {
		return // synchronizeSizeAfterGrant would do nothing.
	}
	finished := t.startWithReference(request.node, func() { fs.sizes.synchronizeSizeAfterGrant(request.from, request.node) })
	select {
	case <-finished:
	case <-ctx.Done():
		if errors.Is(context.Cause(ctx), errRepeatRequest) {
			<-finished
		}
	}
}

func toAdvisoryErrno(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, loftlock.ErrWouldBlock):
		return unix.EAGAIN
	case errors.Is(err, loftlock.ErrDeadlock):
		return unix.EDEADLK
	case errors.Is(err, errUsedOnOtherNode):
		return errUsedOnOtherNode
	case ctx.Err() != nil:
		return context.Cause(ctx)
	}
	return unix.ENOLCK
}

// tryTwice returns ErrWouldBlock only if attempt conflicts with the lock of a file that is still open.
func (t *advisoryTable) tryTwice(ctx context.Context, request advisoryRequest, attempt func() error) error {
	if err := attempt(); !errors.Is(err, loftlock.ErrWouldBlock) {
		return err
	}
	if err := t.waitForClosedFiles(ctx, request); err != nil {
		return err
	}
	return attempt()
}

// acquireFunction makes one request with options. It returns a lock only if the caller is to release it.
type acquireFunction func(ctx context.Context, options ...loftlock.Option) (*loftlock.Lock, error)

// acquireIgnoringWaiters follows Linux, where only holders and not waiters can block a request.
func (t *advisoryTable) acquireIgnoringWaiters(
	ctx context.Context, request advisoryRequest, acquire acquireFunction,
) (lock *loftlock.Lock, err error) {
	waitInQueue := func(ctx context.Context) (*loftlock.Lock, error) { return t.waitInQueue(ctx, request, acquire) }
	if !request.isBlocking {
		err = t.tryTwice(ctx, request, func() (err error) {
			lock, err = acquire(ctx, tryOptions...)
			return err
		})
		return lock, err
	}
	if request.conflictsWithAll() && request.restarted != nil {
		return waitInQueue(ctx)
	}
	if lock, err = acquire(ctx, tryOptions...); !errors.Is(err, loftlock.ErrWouldBlock) {
		return lock, err
	}
	if request.conflictsWithAll() {
		return waitInQueue(ctx)
	}
	return waitForHolders(ctx, acquire, waitInQueue)
}

// waitInQueue is acquire without options, for a request that may be restarted or exempt from the deadlock search.
func (t *advisoryTable) waitInQueue(ctx context.Context, request advisoryRequest, acquire acquireFunction) (*loftlock.Lock, error) {
	announced, endWait := t.announceWait(request.node)
	defer endWait()
	if err := (caller{}).waitForChannel(ctx, announced); err != nil {
		return nil, err
	}
	request.isOFDHolder = t.isOFDHolder(request)
	if request.restarted == nil {
		if !request.isOFDHolder {
			return acquire(ctx)
		}
		request.restarted = &interruptedCall{}
		defer t.finishCall(request, false)
	}
	return t.waitWithReservation(ctx, request, acquire)
}

// waitForHolders waits in the queue, and passes it if no holder conflicts. That can become true during the wait, when
// a waiter ahead may be waiting for a holder that waits for this caller.
func waitForHolders(
	ctx context.Context, acquire acquireFunction, waitInQueue func(context.Context) (*loftlock.Lock, error),
) (*loftlock.Lock, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queued := make(chan loftlock.Result, 1)
	go func() {
		lock, err := waitInQueue(ctx)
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

// passCloseBarrier is waitForClosedFiles for another client whose try-lock has failed, and takes at most tryTimeout.
func (t *advisoryTable) passCloseBarrier(from caller, target *node) error {
	request := advisoryRequest{
		from: from, node: target, owner: advisoryOwner{isFlock: true}, mode: loftlock.EX,
		resource: t.fs.locks.getResource(flockFamily, target, loftlock.Write),
	}
	ctx, cancel := t.newAdvisoryContext(request)
	defer cancel()
	if err := t.waitForClosedFiles(ctx, request); !isTryTimeout(ctx, err) {
		return err
	}
	return nil
}
