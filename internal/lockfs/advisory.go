package lockfs

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

const (
	// releaseDelay is how long a non-blocking flock waits before it fails. The
	// kernel reports the holder's last close only after close has returned.
	releaseDelay = 25 * time.Millisecond
	// unlockTimeout bounds the wait for the confirmation of a release, which takes place in any case.
	unlockTimeout = time.Second
)

// advisoryOwner is an open file for flock and OFD locks, and a process for POSIX
// locks. As on a local file system, flock and fcntl locks do not interact.
//
// The kernel's ID for an open file is derived from its address, which the next open
// may reuse before the mount has heard of the close. flock therefore uses the handle's
// ID. An OFD lock cannot, because FUSE does not tell it from a POSIX lock.
type advisoryOwner struct {
	id      uint64
	isFlock bool
}

// advisoryLock is one owner's lock on one file. Each has its own cluster lock,
// so local and remote owners wait in one queue.
type advisoryLock struct {
	lock     *loftlock.Lock // nil if none is held
	handleID uint64
	// semaphore serializes the owner's requests. A release does not take it.
	semaphore    chan struct{}
	requestCount int
}

// advisoryRequest is a decoded fuse.LkIn.
type advisoryRequest struct {
	node       *node
	owner      advisoryOwner
	mode       loftlock.Mode
	handleID   uint64
	isBlocking bool
}

func (fs *fileSystem) decodeAdvisoryRequest(in *fuse.LkIn, isBlocking bool) advisoryRequest {
	request := advisoryRequest{
		node: fs.getHandle(in.Fh).node, owner: advisoryOwner{id: in.Owner, isFlock: in.LkFlags&fuse.LK_FLOCK != 0},
		mode: loftlock.PR, handleID: in.Fh, isBlocking: isBlocking,
	}
	if request.owner.isFlock {
		request.owner.id = in.Fh
	}
	if in.Lk.Typ == unix.F_WRLCK {
		request.mode = loftlock.EX
	}
	return request
}

// SetLk implements fuse.RawFileSystem.
func (fs *fileSystem) SetLk(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return toStatus(fs.setAdvisoryLock(newCaller(cancel, &in.InHeader), in, false))
}

// SetLkw implements fuse.RawFileSystem.
func (fs *fileSystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return toStatus(fs.setAdvisoryLock(newCaller(cancel, &in.InHeader), in, true))
}

func (fs *fileSystem) setAdvisoryLock(from caller, in *fuse.LkIn, isBlocking bool) error {
	request := fs.decodeAdvisoryRequest(in, isBlocking)
	isWholeFile, isUnlock := in.Lk.Start == 0 && in.Lk.End == math.MaxInt64, in.Lk.Typ == unix.F_UNLCK
	switch {
	case isUnlock && (isWholeFile || fs.getHeldLock(request) == nil):
		fs.releaseOwnerLock(request)
		return nil
	case !isWholeFile:
		return unix.ENOLCK
	}
	return fs.withAdvisoryLock(from, request, func(ctx context.Context, state *advisoryLock) error {
		for {
			err := fs.acquireAdvisoryLock(ctx, request, state)
			refusal, isRefusal := errors.AsType[*loftlock.MemoryLimitError](err)
			if !isRefusal || !isBlocking {
				return err
			}
			select {
			case <-time.After(refusal.RetryAfter):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
}

// GetLk implements fuse.RawFileSystem. It probes with try-locks, and reports no process ID.
func (fs *fileSystem) GetLk(cancel <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	request := fs.decodeAdvisoryRequest(in, false)
	out.Lk = fuse.FileLock{Typ: unix.F_UNLCK, End: math.MaxInt64}
	return toStatus(fs.withAdvisoryLock(newCaller(cancel, &in.InHeader), request, func(ctx context.Context, _ *advisoryLock) error {
		err := fs.probeAdvisoryLock(ctx, request)
		if errors.Is(err, loftlock.ErrWouldBlock) && request.mode == loftlock.EX {
			out.Lk.Typ, request.mode = unix.F_RDLCK, loftlock.PR
			err = fs.probeAdvisoryLock(ctx, request)
		}
		if errors.Is(err, loftlock.ErrWouldBlock) {
			out.Lk.Typ, err = unix.F_WRLCK, nil
		}
		return err
	}))
}

// probeAdvisoryLock returns ErrWouldBlock if request would wait.
func (fs *fileSystem) probeAdvisoryLock(ctx context.Context, request advisoryRequest) error {
	held := fs.getHeldLock(request)
	if held == nil {
		probe, err := fs.client.TryLock(ctx, fs.getAdvisoryResource(request), request.mode)
		if err != nil {
			return err
		}
		return probe.Unlock(ctx)
	}
	if held.Mode().Covers(request.mode) {
		return nil
	}
	if err := held.Convert(ctx, request.mode, loftlock.NoWait()); err != nil {
		return err
	}
	return held.Convert(ctx, loftlock.PR)
}

// withAdvisoryLock runs operation as the owner's only request on the file, and
// translates its error to an errno.
func (fs *fileSystem) withAdvisoryLock(from caller, request advisoryRequest, operation func(context.Context, *advisoryLock) error) error {
	if fs.client == nil {
		return unix.ENOLCK
	}
	fs.mutex.Lock()
	if fs.advisory[request.node] == nil {
		fs.advisory[request.node] = map[advisoryOwner]*advisoryLock{}
	}
	state := fs.advisory[request.node][request.owner]
	if state == nil {
		state = &advisoryLock{semaphore: make(chan struct{}, 1)}
		fs.advisory[request.node][request.owner] = state
	}
	state.requestCount++
	fs.mutex.Unlock()

	ctx, cancel := from.newContext(fs.lifetime, request.isBlocking)
	defer cancel()
	var err error
	select {
	case state.semaphore <- struct{}{}:
		if err = fs.client.WaitUntilActive(ctx); err == nil {
			err = operation(ctx, state)
		}
		<-state.semaphore
	case <-ctx.Done():
		err = ctx.Err()
	}
	fs.mutex.Lock()
	state.requestCount--
	fs.deleteUnusedAdvisoryLock(request.node, request.owner, state)
	fs.mutex.Unlock()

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

func (fs *fileSystem) acquireAdvisoryLock(ctx context.Context, request advisoryRequest, state *advisoryLock) error {
	var waitOption, ownerOption loftlock.Option
	if !request.isBlocking {
		waitOption = loftlock.NoWait()
	}
	if !request.owner.isFlock {
		ownerOption = loftlock.WithOwner(uint32(request.owner.id ^ request.owner.id>>32))
	}
	if held := fs.getHeldLock(request); held != nil {
		if request.owner.isFlock && !held.Mode().Covers(request.mode) {
			fs.releaseOwnerLock(request) // flock(2) upgrades in two steps, and so never deadlocks.
		} else if err := fs.convertAdvisoryLock(ctx, request, state, held, waitOption); !errors.Is(err, loftlock.ErrReleased) {
			return err
		}
	}
	target := fs.getAdvisoryResource(request)
	lock, err := fs.client.Lock(ctx, target, request.mode, waitOption, ownerOption)
	if errors.Is(err, loftlock.ErrWouldBlock) && request.owner.isFlock {
		delayed, cancel := context.WithTimeout(ctx, releaseDelay)
		defer cancel()
		if lock, err = fs.client.Lock(delayed, target, request.mode); errors.Is(err, context.DeadlineExceeded) {
			err = loftlock.ErrWouldBlock
		}
	}
	if err == nil {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		state.lock, state.handleID = lock, request.handleID
	}
	return err
}

// convertAdvisoryLock converts held and ties it to the request's handle, or returns ErrReleased.
// held may be the OFD lock of a closed file. That file's late release must then neither
// end the new file's lock nor make it a deadlock victim.
func (fs *fileSystem) convertAdvisoryLock(ctx context.Context, request advisoryRequest, state *advisoryLock, held *loftlock.Lock, waitOption loftlock.Option) error {
	isDownConversion := held.Mode().Covers(request.mode)
	err := held.Convert(ctx, request.mode, waitOption)
	if isDownConversion && ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		err = nil // It takes place anyway, and after a failure the caller would assume its previous mode.
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if errors.Is(err, loftlock.ErrDeadlock) && state.lock == held && state.handleID != request.handleID {
		fs.mutex.Unlock()
		time.Sleep(releaseDelay)
		fs.mutex.Lock()
	}
	if state.lock != held {
		return loftlock.ErrReleased
	}
	if err == nil {
		state.handleID = request.handleID
	}
	return err
}

func (fs *fileSystem) getAdvisoryResource(request advisoryRequest) loftlock.Resource {
	if request.owner.isFlock {
		return fs.getResource("flock", request.node, loftlock.Write)
	}
	return fs.getResource("fcntl", request.node, loftlock.Write)
}

func (fs *fileSystem) getHeldLock(request advisoryRequest) *loftlock.Lock {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if state := fs.advisory[request.node][request.owner]; state != nil {
		return state.lock
	}
	return nil
}

func (fs *fileSystem) releaseOwnerLock(request advisoryRequest) {
	fs.releaseAdvisoryLocks(request.node, func(owner advisoryOwner, _ *advisoryLock) bool { return owner == request.owner })
}

// releaseAdvisoryLocks releases the selected locks on target, and returns once other nodes would see that.
func (fs *fileSystem) releaseAdvisoryLocks(target *node, isSelected func(advisoryOwner, *advisoryLock) bool) {
	var locks []*loftlock.Lock
	fs.mutex.Lock()
	for owner, state := range fs.advisory[target] {
		if state.lock != nil && isSelected(owner, state) {
			locks = append(locks, state.lock)
			state.lock = nil
			fs.deleteUnusedAdvisoryLock(target, owner, state)
		}
	}
	fs.mutex.Unlock()
	for _, lock := range locks {
		ctx, cancel := context.WithTimeout(fs.lifetime, unlockTimeout)
		_ = lock.Unlock(ctx) // After any error the lock is released or lost.
		cancel()
	}
}

// deleteUnusedAdvisoryLock needs the mutex.
func (fs *fileSystem) deleteUnusedAdvisoryLock(target *node, owner advisoryOwner, state *advisoryLock) {
	if state.lock == nil && state.requestCount == 0 {
		delete(fs.advisory[target], owner)
		if len(fs.advisory[target]) == 0 {
			delete(fs.advisory, target)
		}
	}
}
