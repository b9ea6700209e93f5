package pathlock

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"weak"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/client/session"
)

// maxSetPinCount bounds the descriptors that a set keeps for its existing files.
const maxSetPinCount = 256

// Member is one file of a set.
type Member struct {
	File loftlock.File
	Kind loftlock.Kind
	Mode loftlock.Mode
}

// Set is the granted locks of one call of [LockAll]. It is safe for concurrent use.
type Set struct {
	client *loftlock.Client
	// files has an element for each member. Two spellings of one file share their locks, which distinct has once.
	files      []*Lock
	distinct   []*session.Lock
	intentions *intentionSet
	guards     *guardSet
	// intentionSequence is as in Lock.
	intentionSequence uint64
	// publishers make the changes to directories on NFS 3 visible.
	publishers []flusher
}

// LockAll is [Acquire] for 1 to [loftlock.MaxSetSize] files, all or none, with the guarantees of [loftlock.Client.LockAll].
// Several members may be one file. The error of a member is a [*loftlock.SetError] with its index.
func LockAll(ctx context.Context, client *loftlock.Client, members []Member, options ...loftlock.Option) (*Set, error) {
	return lockMembers(ctx, client, members, false, options)
}

func lockMembers(ctx context.Context, client *loftlock.Client, members []Member, isTree bool, options []loftlock.Option) (*Set, error) {
	if err := session.CheckSetSize(len(members)); err != nil {
		return nil, err
	}
	request, err := newSetRequest(ctx, client, members, options)
	if err != nil {
		return nil, err
	}
	request.isTree = isTree
	if err = request.acquireNames(ctx); err != nil {
		request.intentions.abandon()
		request.names.Abandon(ctx)
		return nil, err
	}
	set := &Set{client: client, files: request.files, distinct: request.names.ListLocks(), intentions: request.intentions}
	set.intentionSequence = set.intentions.getSequence()
	set.prepareFiles(ctx, request.members)
	return set, nil
}

// LockAllScope is [LockAll] with a scope for each member; see [AcquireScope].
func LockAllScope(ctx context.Context, client *loftlock.Client, members []Member, scope Scope, options ...loftlock.Option) (set *Set, err error) {
	if scope == (Scope{}) || session.CheckSetSize(len(members)) != nil {
		return LockAll(ctx, client, members, options...)
	}
	request := scopeRequest{client: client, scope: scope, options: options, members: members}
	guards, err := request.acquire(ctx, func() (func(context.Context) error, error) {
		set, err = lockMembers(ctx, client, members, scope.Tree, options)
		return set.Unlock, err
	})
	if err != nil {
		return nil, err
	}
	set.guards = guards
	return set, nil
}

// prepareFiles does for each file what Acquire does after its grants.
func (s *Set) prepareFiles(ctx context.Context, members []Member) {
	pinnedCount, writersByDirectory := 0, map[[2]string][]*Resolution{}
	for index, lock := range s.files {
		r := lock.resolution
		switch {
		case r.exists && pinnedCount < maxSetPinCount:
			lock.pin = pinInode(r.Path, r.deepest)
			pinnedCount++
		case !r.exists && r.directory != "/" && r.directory == path.Dir(r.Path) && pinnedCount < maxSetPinCount:
			if index == 0 || s.files[index-1].resolution.directory != r.directory {
				lock.pin = pinInode(r.directory, r.deepest)
				pinnedCount++
			}
		}
		if r.volume.isCached {
			lock.flushers = append(lock.flushers, func(recordLocks *recordLockIndex) error { return flushFile(r.Path, recordLocks) })
		}
		if r.volume.isNFS3 && lock.isWriter {
			key := [2]string{r.directory, path.Dir(r.Path)}
			writersByDirectory[key] = append(writersByDirectory[key], r)
		}
	}
	for key, writers := range writersByDirectory {
		state := readDirectoryState(key[0])
		s.publishers = append(s.publishers, func(*recordLockIndex) error {
			isReplaced := func(r *Resolution) bool { stat, _ := fetchAttributes(r.Path); return stat.Ino != r.file.number }
			return writers[max(slices.IndexFunc(writers, isReplaced), 0)].publishEntry(state)
		})
	}
	_ = forEachConcurrently(len(s.files), func(_ *directoryCache, index int) error { // It cannot fail.
		s.files[index].startWatch(ctx, members[index].File.Path)
		return nil
	})
}

// Len returns the number of members.
func (s *Set) Len() int { return len(s.files) }

// Sequence returns the highest [Lock.Sequence] of the members. It is a fencing token for each of them.
func (s *Set) Sequence() (sequence uint64) {
	for _, file := range s.files {
		for index, lock := range file.locks {
			if !file.resolution.isExclusionOnly(file.resolution.Names[index]) {
				sequence = max(sequence, lock.Sequence())
			}
		}
	}
	return max(sequence, s.intentionSequence, s.guards.getSequence())
}

// Sequences is like [Lock.Sequences].
func (s *Set) Sequences() map[Name]uint64 {
	sequences := make(map[Name]uint64, len(s.distinct))
	for _, file := range s.files {
		maps.Copy(sequences, file.Sequences())
	}
	return sequences
}

// Valid reports whether every member is valid; see [Lock.Valid].
func (s *Set) Valid() bool { return s.CheckPaths(context.Background()) == nil && s.distinct[0].Valid() }

// CheckPaths returns the first error of [Lock.CheckPath].
func (s *Set) CheckPaths(ctx context.Context) error {
	return forEachConcurrently(len(s.files), func(_ *directoryCache, index int) error { return s.files[index].CheckPath(ctx) })
}

// InvalidateValue makes Unlock mark the value block of each member in PW or EX invalid.
func (s *Set) InvalidateValue() error {
	for _, file := range s.files {
		if file.locks[len(file.locks)-1].Mode().Covers(loftlock.PW) {
			if err := file.InvalidateValue(); err != nil && !errors.Is(err, loftlock.ErrInvalid) {
				return err
			}
		}
	}
	return nil
}

// CoverDirectory is like [Lock.CoverDirectory].
func (s *Set) CoverDirectory(directory string) error {
	return s.files[max(slices.IndexFunc(s.files, func(file *Lock) bool { return file.isWriter }), 0)].CoverDirectory(directory)
}

// Unlock is [Lock.Unlock] for all members. It writes the changes of every file before it releases any.
func (s *Set) Unlock(ctx context.Context) error {
	flushErr := s.flushFiles(ctx)
	pathErr := s.checkPathsForRelease(ctx)
	for _, lock := range s.files {
		heldLocks.Delete(weak.Make(lock))
		lock.watch.mutex.Lock()
		lock.pin.release()
		lock.pin, lock.watch.isReleased = nil, true
		lock.watch.mutex.Unlock()
	}
	locks := slices.Clip(s.distinct)
	for _, lock := range slices.Concat(s.guards.release(), s.intentions.release()) {
		locks = append(locks, (*session.Lock)(lock))
	}
	session.StartConfirmation(ctx)
	return errors.Join(flushErr, pathErr, (*session.Client)(s.client).UnlockAll(ctx, locks))
}

func (s *Set) flushFiles(ctx context.Context) error {
	flushers := make([][]flusher, 0, len(s.files))
	for _, lock := range s.files {
		lock.mutex.Lock()
		if len(lock.flushers) > 0 {
			flushers = append(flushers, lock.flushers)
		}
		lock.flushers = nil // A repeated call of Unlock must not write.
		lock.mutex.Unlock()
	}
	if len(flushers) == 0 {
		return nil
	}
	var errs []error
	recordLocks := new(recordLockIndex)
	// The entries of a directory are published once the data of its files is written.
	for _, phase := range [][]flusher{slices.Concat(flushers...), s.publishers} {
		phaseErrors := make([]error, len(phase))
		_ = forEachConcurrently(len(phase), func(_ *directoryCache, index int) error { // Each file is written.
			phaseErrors[index] = phase[index].runWhenActive(ctx, s.client, recordLocks)
			return nil
		})
		errs = append(errs, phaseErrors...)
	}
	return summarizeErrors(errs)
}

// summarizeErrors returns the first of errs that is not nil, with the number of the others.
func summarizeErrors(errs []error) error {
	switch errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil }); len(errs) {
	case 0:
		return nil
	case 1:
		return errs[0]
	}
	return fmt.Errorf("%w (and %d more files)", errs[0], len(errs)-1)
}
