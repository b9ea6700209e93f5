package lockfs

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
)

// Record locks are those of fcntl(2), of a process or of an open file. Each owner on each file is a RangeOwner.

// wholeFile is the range that the kernel sends for a start and a length of zero.
var wholeFile = loftlock.Range{Last: math.MaxInt64}

func (o advisoryOwner) getDeadlockOption() loftlock.Option {
	return loftlock.WithOwner(uint32(o.id ^ o.id>>32))
}

func (t *advisoryTable) newRangeOwner(request advisoryRequest, state *advisoryLock) *loftlock.RangeOwner {
	return state.session.client.NewRangeOwner(request.resource, loftlock.RangeOwnerConfig{
		ID: state.rangeOwnerID,
		Options: []loftlock.Option{
			notifyDaemonOfBlocking, loftlock.InlineNotifications(),
			state.owner.getDeadlockOption(),
		},
		OnChange: func(added, removed []loftlock.HeldRange) { t.recordRangeChange(state, added, removed) },
	})
}

func (t *advisoryTable) recordRangeChange(state *advisoryLock, added, removed []loftlock.HeldRange) {
	hasLock := func(ranges []loftlock.HeldRange, lock *loftlock.Lock) bool {
		return slices.ContainsFunc(ranges, func(held loftlock.HeldRange) bool { return held.Lock == lock })
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, held := range added {
		if !hasLock(removed, held.Lock) {
			state.linkErr = t.sendRetain(state, held.Lock)
		}
	}
	for _, held := range removed {
		if !hasLock(added, held.Lock) {
			state.session.sendForget(held.Lock)
		}
	}
	state.heldCount += len(added) - len(removed)
	t.heldCount += len(added) - len(removed)
	if containsWALIndexByte(removed) && !containsWALIndexByte(added) {
		state.usesWALIndex = false
	}
}

// setRecordLock locks or unlocks the bytes of request. The session of state is connected.
func (t *advisoryTable) setRecordLock(ctx context.Context, request advisoryRequest, state *advisoryLock) error {
	t.mutex.Lock()
	if state.ranges == nil {
		state.ranges = t.newRangeOwner(request, state)
	}
	state.handleID = request.handleID
	t.mutex.Unlock()
	switch {
	case request.mode == loftlock.NoMode:
		return t.unlockRange(ctx, state, request.bytes)
	case t.isLMDBOpenRequest(request):
		return t.joinLMDBUsers(ctx, request, state)
	case t.isWALIndexRequest(request):
		return t.lockWALIndex(ctx, request, state)
	}
	return t.acquireRecordLock(ctx, request, state)
}

func (t *advisoryTable) acquireRecordLock(ctx context.Context, request advisoryRequest, state *advisoryLock) (err error) {
	acquire := func(ctx context.Context, options ...loftlock.Option) (*loftlock.Lock, error) {
		return nil, state.ranges.Lock(ctx, request.bytes, request.mode, options...)
	}
	isHolder, _ := t.findHolder(request.node, request.owner)
	if isHolder && request.isBlocking && request.conflictsWithAll() {
		err = t.waitForUpgrade(ctx, request, state, acquire)
	} else {
		_, err = t.acquireIgnoringWaiters(ctx, request, acquire)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return errors.Join(err, state.linkErr)
}

// isOFDHolder reports whether request is known to be an F_OFD_SETLKW whose open file holds a range. Linux finds no deadlock
// through such a request. FUSE does not tell it from F_SETLKW, so the command is read from the caller.
func (t *advisoryTable) isOFDHolder(request advisoryRequest) bool {
	if isHolder, _ := t.findHolder(request.node, request.owner); !isHolder || request.owner.isFlock {
		return false
	}
	number, arguments, isKnown := callerinfo.ReadCallArguments(request.from.threadID)
	return isKnown && number == unix.SYS_FCNTL && uint32(arguments[1]) == unix.F_OFD_SETLKW
}

// waitForUpgrade locks the whole file in EX for an owner that holds a range. Two owners that wait for that deadlock.
// The first takes the file's upgrade lock, so that the second fails at once and not after the deadlock timeout.
func (t *advisoryTable) waitForUpgrade(
	ctx context.Context, request advisoryRequest, state *advisoryLock, acquire acquireFunction,
) error {
	if _, err := acquire(ctx, tryOptions...); !errors.Is(err, loftlock.ErrWouldBlock) {
		return err
	}
	waitForGrant := func() error {
		_, err := t.waitInQueue(ctx, request, acquire)
		return err
	}
	if t.isOFDHolder(request) {
		return waitForGrant()
	}
	// As a range lock, it does not conflict with that of another thread of the owner.
	upgrade, err := state.session.client.TryLock(ctx, t.fs.locks.getResource(upgradeFamily, request.node, loftlock.Write),
		loftlock.EX, loftlock.WithRange(wholeFile, state.rangeOwnerID))
	if errors.Is(err, loftlock.ErrWouldBlock) {
		return loftlock.ErrDeadlock
	}
	if err != nil {
		return err
	}
	defer upgrade.Unlock(ctx) //nolint:errcheck // After any error the lock is released or lost.
	defer t.registerUpgrade(ctx, state, upgrade)()
	request.restarted = nil // A reservation would outlast the upgrade lock.
	return waitForGrant()
}

// registerUpgrade makes the end of the owner's last range release upgrade, until unregister.
func (t *advisoryTable) registerUpgrade(ctx context.Context, state *advisoryLock, upgrade *loftlock.Lock) (unregister func()) {
	t.mutex.Lock()
	state.upgrades = append(state.upgrades, upgrade)
	t.mutex.Unlock()
	t.releaseObsoleteUpgrades(ctx, state)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		state.upgrades = slices.DeleteFunc(state.upgrades, func(other *loftlock.Lock) bool { return other == upgrade })
	}
}

// releaseObsoleteUpgrades releases the upgrade locks of an owner that has no range, and so blocks no other upgrade.
func (t *advisoryTable) releaseObsoleteUpgrades(ctx context.Context, state *advisoryLock) {
	var obsolete []*loftlock.Lock
	t.mutex.Lock()
	if state.heldCount == 0 {
		obsolete, state.upgrades = state.upgrades, nil
	}
	t.mutex.Unlock()
	for _, upgrade := range obsolete {
		_ = upgrade.Unlock(ctx) // After any error the lock is released or lost.
	}
}

func (t *advisoryTable) unlockRange(ctx context.Context, state *advisoryLock, bytes loftlock.Range) error {
	defer t.releaseObsoleteUpgrades(ctx, state)
	return state.ranges.Unlock(ctx, bytes)
}

// GetLk implements fuse.RawFileSystem. It reports the process ID only of a holder on this node.
func (fs *fileSystem) GetLk(cancel <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	request := fs.advisory.decodeAdvisoryRequest(cancel, in, false)
	if request.mode == loftlock.NoMode { // F_OFD_GETLK with F_UNLCK, which Linux before 6.6 also refuses
		return fuse.EINVAL
	}
	// The query waits for a recovery. Programs do not repeat it, and SQLite reports its failure as an I/O error.
	ctx, stop := request.from.newContext(fs.lifetime, false)
	defer stop()
	var holder *loftlock.LockEntry
	err := fs.advisory.tryTwice(ctx, request, func() (err error) {
		if holder, err = fs.advisory.findRecordConflict(ctx, request); holder != nil {
			return loftlock.ErrWouldBlock
		}
		return err
	})
	out.Lk = fuse.FileLock{Typ: unix.F_UNLCK}
	if !errors.Is(err, loftlock.ErrWouldBlock) {
		return toStatus(toAdvisoryErrno(ctx, err))
	}
	out.Lk = fuse.FileLock{Typ: unix.F_RDLCK, Start: holder.Range.Start, End: min(holder.Range.Last, wholeFile.Last)}
	if holder.Mode == loftlock.EX {
		out.Lk.Typ = unix.F_WRLCK
	}
	if holder.Node == fs.client.Node() {
		out.Lk.Pid = uint32(holder.PID)
	}
	return fuse.OK
}

// findRecordConflict returns the lowest range of another owner that conflicts with request, or nil.
func (t *advisoryTable) findRecordConflict(ctx context.Context, request advisoryRequest) (holder *loftlock.LockEntry, err error) {
	owner := t.fs.client.NewRangeOwner(request.resource, loftlock.RangeOwnerConfig{ID: 1}) // It holds no range.
	for _, state := range t.referenceHolders(request.node, request.owner.owns) {
		defer t.dropAdvisoryLock(state)
		owner = state.ranges
	}
	err = t.fs.runQuery(ctx, func() (err error) {
		holder, err = owner.FindConflict(ctx, request.bytes, request.mode)
		return err
	})
	return holder, err
}

// isDowngrade reports whether request is for a shared record lock on bytes that its owner holds.
func (t *advisoryTable) isDowngrade(request advisoryRequest, state *advisoryLock) bool {
	t.mutex.Lock()
	owner := state.ranges
	t.mutex.Unlock()
	return owner != nil && request.mode == loftlock.PR &&
		slices.ContainsFunc(owner.ListRanges(), func(held loftlock.HeldRange) bool { return held.Contains(request.bytes) })
}
