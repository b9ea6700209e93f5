package accesslock

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// Entry is a name in a directory. Without Name it is the inode itself, for the root and for a file with several links.
type Entry struct {
	Inode uint64
	Name  string
}

// Access describes what a call uses.
type Access struct {
	// ThreadID is the caller.
	ThreadID uint32
	IsWrite  bool
	// Directories lead to the file, and are held for as long as it is open.
	Directories []Entry
	// DirectoryInodes has the directories to which those lead.
	DirectoryInodes []uint64
	// Files are held only during the call. An enforced lock finds an open file by the mount's open lock.
	Files []Entry
	// Inode is that of the file that the call opens, if it is known.
	Inode uint64
	// PassesWaiters lets the call wait only for granted enforced locks.
	PassesWaiters bool
	// IsTruncation says that the call may belong to the thread's last open.
	IsTruncation bool
}

// HasSameLocks reports whether a Hold for a also serves other.
func (a *Access) HasSameLocks(other *Access) bool {
	return a.IsWrite == other.IsWrite && a.Inode == other.Inode && slices.Equal(a.Files, other.Files) && slices.Equal(a.Directories, other.Directories)
}

func (a *Access) getKey(entry Entry) Key {
	key := Key{Inode: entry.Inode, Leaf: entry.Name, Kind: guardKind, Mode: loftlock.CR}
	if a.IsWrite {
		key.Mode = loftlock.PR
	}
	return key
}

// ConflictError says that a call must wait; see [Table.WaitAndHold].
type ConflictError struct{ key Key }

func (e *ConflictError) Error() string {
	return fmt.Sprintf("an enforced lock covers %q in inode %d", e.key.Leaf, e.key.Inode)
}

// ErrOwnSharedLock is the result of a change below a shared enforced lock of the caller's `loftlock run`.
var ErrOwnSharedLock = errors.New("the caller's job holds a shared enforced lock")

// Hold has the locks of one call or open file.
type Hold struct {
	table       *Table
	opener      Opener
	directories []*cachedLock
	files       []*cachedLock
	// lender, if set, is an open file of the caller, whose open lock stands for files.
	lender *Hold
	// borrowers counts the calls that have this Hold as their lender.
	borrowers sync.WaitGroup
}

// Opener describes an open file.
type Opener struct {
	ThreadID uint32
	Inode    uint64
	IsWrite  bool
	// IsWithinJob is the result of Hold.IsWithinJob during the call.
	IsWithinJob bool
	// HasBorrowed says that the call has passed an enforced lock because its process had the file open.
	HasBorrowed bool
	// DirectoryInodes is that of the Access.
	DirectoryInodes []uint64
}

// request is one attempt to get a Hold.
type request struct {
	*Table
	access Access
	hold   *Hold
	// processes caches Config.ListProcesses.
	processes []int32
}

func (t *Table) newRequest(access Access) request {
	return request{Table: t, access: access, hold: &Hold{
		table: t, opener: Opener{ThreadID: access.ThreadID, Inode: access.Inode, IsWrite: access.IsWrite, DirectoryInodes: access.DirectoryInodes},
		directories: make([]*cachedLock, len(access.Directories)), files: make([]*cachedLock, len(access.Files)),
	}}
}

// HoldCached returns the locks of access if that needs no request, and else nil.
func (t *Table) HoldCached(access Access) *Hold {
	r := t.newRequest(access)
	if r.useCachedLocks() {
		return r.hold
	}
	t.endUse(removeMissing(slices.Concat(r.hold.directories, r.hold.files))...)
	return nil
}

// TryHold returns the locks of access, or a [*ConflictError].
func (t *Table) TryHold(ctx context.Context, access Access) (*Hold, error) {
	r := t.newRequest(access)
	r.useCachedLocks()
	err := r.requestLocks(ctx)
	r.hold.directories, r.hold.files = removeMissing(r.hold.directories), removeMissing(r.hold.files)
	if err != nil {
		r.hold.Release()
		return nil, err
	}
	return r.hold, nil
}

func removeMissing(locks []*cachedLock) []*cachedLock {
	return slices.DeleteFunc(locks, func(cached *cachedLock) bool { return cached == nil })
}

func getSummaryKey(file Entry) Key {
	return Key{Inode: file.Inode, Kind: summaryKind, Mode: loftlock.PR}
}

// useCachedLocks reports whether all locks are available.
func (r *request) useCachedLocks() (isComplete bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, directory := range r.access.Directories {
		r.hold.directories[index] = r.useCached(r.access.getKey(directory))
	}
	for index, file := range r.access.Files {
		if file.Name != "" {
			r.hold.files[index] = r.useCached(getSummaryKey(file))
		}
		if r.hold.files[index] == nil {
			r.hold.files[index] = r.useCached(r.access.getKey(file))
		}
	}
	return !slices.Contains(r.hold.directories, nil) && !slices.Contains(r.hold.files, nil)
}

// missingLock is a lock that a request lacks.
type missingLock struct {
	entry  Entry
	isFile bool
	target **cachedLock
}

func (r *request) requestLocks(ctx context.Context) error {
	var missing []missingLock
	for index, directory := range r.access.Directories {
		missing = append(missing, missingLock{directory, false, &r.hold.directories[index]})
	}
	for index, file := range r.access.Files {
		missing = append(missing, missingLock{file, true, &r.hold.files[index]})
	}
	isHeld := func(lock missingLock) bool { return *lock.target != nil }
	for _, lock := range missing {
		if !isHeld(lock) {
			*lock.target = r.useNestedLock(r.access.getKey(lock.entry))
		}
	}
	// A file whose summary conflicts gets its own lock in the second round.
	for _, usesSummary := range []bool{true, false} {
		var keys []Key
		var requested []missingLock
		for _, lock := range missing {
			switch hasSummary := lock.isFile && lock.entry.Name != ""; {
			case isHeld(lock), !usesSummary && !hasSummary:
			case usesSummary && hasSummary:
				keys, requested = append(keys, getSummaryKey(lock.entry)), append(requested, lock)
			default:
				keys, requested = append(keys, r.access.getKey(lock.entry)), append(requested, lock)
			}
		}
		if len(keys) == 0 {
			continue
		}
		locks, err := r.tryLocks(ctx, loftlock.Option{}, keys...)
		if err != nil {
			return err
		}
		for index, lock := range requested {
			*lock.target = locks[index]
		}
	}
	for _, lock := range slices.DeleteFunc(missing, isHeld) {
		if lock.isFile && r.borrowOpenLock() {
			continue
		}
		var err error
		if *lock.target, err = r.resolveConflict(ctx, r.access.getKey(lock.entry)); err != nil {
			return err
		}
	}
	return nil
}

func (r *request) listProcesses() []int32 {
	if r.processes == nil {
		r.processes = r.config.ListProcesses(r.access.ThreadID)
	}
	return r.processes
}

// useNestedLock returns the cached lock of the caller's job for key, or nil. While that is available, no later enforced
// lock has been granted, so the job need not still hold its own.
func (r *request) useNestedLock(key Key) *cachedLock {
	key.Kind = nestedKind
	r.mutex.Lock()
	cached, jobPID := r.useCached(key), int32(0)
	if cached != nil {
		jobPID = cached.jobPID
	}
	r.mutex.Unlock()
	if cached != nil && !slices.Contains(r.listProcesses(), jobPID) {
		r.endUse(cached)
		return nil
	}
	return cached
}

// findOwnHandle returns the handle of a selected Hold that the caller's process or an ancestor has opened.
func (r *request) findOwnHandle(isSelected func(*Hold) bool) (handle uint64, isFound bool) {
	handlesByThread := map[uint32]uint64{}
	r.mutex.Lock()
	for handle, hold := range r.handles {
		if isSelected(hold) {
			handlesByThread[hold.opener.ThreadID] = handle
		}
	}
	r.mutex.Unlock()
	for threadID, handle := range handlesByThread {
		if opener := r.config.ListProcesses(threadID); len(opener) > 0 && slices.Contains(r.listProcesses(), opener[0]) {
			return handle, true
		}
	}
	return 0, false
}

// borrowOpenLock reports whether the caller has its file open already. An enforced lock of another job then still waits for that.
// A file that was opened so does not count, since those could overlap without end.
func (r *request) borrowOpenLock() bool {
	if r.hold.lender != nil || r.access.Inode == 0 {
		return r.hold.lender != nil
	}
	handle, isFound := r.findOwnHandle(func(hold *Hold) bool {
		return hold.opener.Inode == r.access.Inode && (hold.opener.IsWrite || !r.access.IsWrite) &&
			(!hold.opener.HasBorrowed || r.access.IsTruncation && hold.opener.ThreadID == r.access.ThreadID)
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isFound && r.handles[handle] != nil {
		r.hold.lender = r.handles[handle]
		r.hold.lender.borrowers.Add(1)
	}
	return r.hold.lender != nil
}

// resolveConflict follows a failed try-lock of key.
func (r *request) resolveConflict(ctx context.Context, key Key) (*cachedLock, error) {
	dump, err := r.config.QueryLocks(ctx, r.getResource(key))
	if err != nil {
		return nil, err
	}
	guard, isOwn := r.findOwnGuard(dump, key)
	var cached *cachedLock
	switch {
	case isOwn && guard.Mode == loftlock.EX:
		cached, err = r.acquireNestedLock(ctx, key, guard)
	case isOwn && IsSupervisor(guard):
		err = ErrOwnSharedLock
	case r.access.PassesWaiters || len(dump.Waiting) == 0 || r.holdsBackWaiter(key, dump.Waiting[0]):
		cached, err = r.tryLock(ctx, key, loftlock.IgnoreWaiters())
	}
	if cached == nil && err == nil {
		err = &ConflictError{key}
	}
	return cached, err
}

func (r *request) findOwnGuard(dump loftlock.LockDump, key Key) (guard loftlock.LockEntry, isFound bool) {
	for _, holder := range dump.Granted {
		if holder.Mode.ConflictsWith(key.Mode) && holder.Node == r.config.Client.Node() && slices.Contains(r.listProcesses(), holder.PID) {
			return holder, true
		}
	}
	return guard, false
}

// holdsBackWaiter reports whether waiter waits for a file that the caller had opened before. Later files do not count,
// since they could overlap without end.
func (r *request) holdsBackWaiter(key Key, waiter loftlock.LockEntry) bool {
	_, isFound := r.findOwnHandle(func(hold *Hold) bool {
		return slices.ContainsFunc(hold.directories, func(cached *cachedLock) bool {
			return cached.key.Inode == key.Inode && cached.key.Leaf == key.Leaf && cached.key.Mode.ConflictsWith(waiter.Mode) &&
				cached.lock.Sequence() <= waiter.Ticket
		})
	})
	return isFound
}

// acquireNestedLock returns nil if guard has ended, or has yet to pass its barrier.
func (r *request) acquireNestedLock(ctx context.Context, key Key, guard loftlock.LockEntry) (*cachedLock, error) {
	nestedKey := key
	nestedKey.Kind = nestedKind
	cached, err := r.tryLock(ctx, nestedKey, loftlock.IgnoreWaiters())
	if cached == nil {
		return nil, err
	}
	// A guard that is still there after this grant precedes any that has waited for nestedKey.
	dump, err := r.config.QueryLocks(ctx, r.getResource(key))
	if current, isOwn := r.findOwnGuard(dump, key); !isOwn || current.Sequence != guard.Sequence {
		r.endUse(cached)
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	cached.jobPID = guard.PID
	return cached, nil
}

// A wait is interrupted at intervals that double between these, since the caller's own job may have got the lock meanwhile.
const minRecheckInterval, maxRecheckInterval = 250 * time.Millisecond, 8 * time.Second

// WaitAndHold follows conflict, and returns the locks of access. It holds none while it waits.
func (t *Table) WaitAndHold(ctx context.Context, access Access, conflict *ConflictError) (*Hold, error) {
	for interval := minRecheckInterval; ; interval = min(2*interval, maxRecheckInterval) {
		waitContext, cancel := context.WithTimeout(ctx, interval)
		lock, err := t.config.Client.Lock(waitContext, t.getResource(conflict.key), conflict.key.Mode)
		cancel()
		if refusal, isRefused := errors.AsType[*loftlock.MemoryLimitError](err); isRefused {
			_ = sleepContext(ctx, refusal.RetryAfter) // TryHold reports the end of ctx.
		} else if err != nil && (ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded)) {
			return nil, err
		}
		// The call has had its turn, so it passes the waiters that have come since.
		access.PassesWaiters = lock != nil
		hold, err := t.TryHold(ctx, access)
		if lock != nil {
			_ = lock.UnlockAsync() // It fails only if the lock is lost.
		}
		if !errors.As(err, &conflict) {
			return hold, err
		}
	}
}

// WasGrantedBefore reports whether the mount has had all locks of the call since start.
func (h *Hold) WasGrantedBefore(start time.Time) bool {
	isLater := func(cached *cachedLock) bool { return !cached.grantTime.Before(start) }
	return !slices.ContainsFunc(h.directories, isLater) && !slices.ContainsFunc(h.files, isLater)
}

// endCall releases what the Hold needs only during its call.
func (h *Hold) endCall() {
	h.table.endUse(h.files...)
	if h.files = nil; h.lender != nil {
		h.lender.borrowers.Done()
		h.lender = nil
	}
}

// Release ends a Hold that is not kept for a handle.
func (h *Hold) Release() {
	h.endCall()
	h.table.endUse(h.directories...)
}

// KeepForHandle ends the call, and keeps the Hold's directories until [Table.ReleaseHandle].
func (h *Hold) KeepForHandle(handle uint64) {
	h.opener.IsWithinJob = h.opener.IsWithinJob || h.IsWithinJob()
	h.opener.HasBorrowed = h.opener.HasBorrowed || h.lender != nil
	h.endCall()
	h.table.mutex.Lock()
	defer h.table.mutex.Unlock()
	h.table.handles[handle] = h
}

// ReleaseHandle must precede the release of the handle's open lock.
func (t *Table) ReleaseHandle(handle uint64) {
	t.mutex.Lock()
	hold := t.handles[handle]
	delete(t.handles, handle)
	t.mutex.Unlock()
	if hold != nil {
		hold.borrowers.Wait()
		hold.Release()
	}
}

// SavedHandle is the Hold of one handle, for the mount's next process.
type SavedHandle struct {
	Handle uint64
	Opener Opener
	Keys   []Key
}

// SaveHandles needs a table that no call uses.
func (t *Table) SaveHandles() (saved []SavedHandle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, handle := range slices.Sorted(maps.Keys(t.handles)) {
		next := SavedHandle{Handle: handle, Opener: t.handles[handle].opener}
		for _, cached := range t.handles[handle].directories {
			next.Keys = append(next.Keys, cached.key)
		}
		saved = append(saved, next)
	}
	return saved
}

// RestoreHandles needs a client that has inherited the locks of saved.
func (t *Table) RestoreHandles(ctx context.Context, saved []SavedHandle) error {
	for _, next := range saved {
		hold := &Hold{table: t, opener: next.Opener}
		for _, key := range next.Keys {
			t.mutex.Lock()
			cached := t.useCached(key)
			t.mutex.Unlock()
			if cached == nil {
				var err error
				if cached, err = t.tryLock(ctx, key, loftlock.Option{}); cached == nil {
					return fmt.Errorf("the lock %q is missing: %w", t.getResource(key).Name, errors.Join(err, loftlock.ErrLockLost))
				}
			}
			hold.directories = append(hold.directories, cached)
		}
		hold.KeepForHandle(next.Handle)
	}
	return nil
}

func sleepContext(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
