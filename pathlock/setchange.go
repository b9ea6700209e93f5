package pathlock

import (
	"context"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// checkTimeoutPerFile extends the time for the check of a set's paths at its release.
const checkTimeoutPerFile = time.Millisecond

// checkPathsForRelease returns the errors of Lock.checkPath, which it calls only for the files that may have one.
func (s *Set) checkPathsForRelease(ctx context.Context) error {
	unlimited := ctx
	ctx, cancel := context.WithTimeout(ctx, holderQueryTimeout+time.Duration(len(s.files))*checkTimeoutPerFile)
	defer cancel()
	isChanged, newFiles := make([]bool, len(s.files)), make([]inode, len(s.files))
	err := callStorage(ctx, func() error { // It may outlast ctx.
		return forEachConcurrently(len(s.files), func(cache *directoryCache, index int) error {
			isChanged[index], newFiles[index] = s.files[index].findChange(cache)
			return ctx.Err()
		})
	})
	if err != nil || s.client.Err() != nil || !slices.Contains(isChanged, true) {
		return nil //nolint:nilerr // The holder cannot use the paths either.
	}
	areNewFilesFree, errs := s.areFilesFree(ctx, newFiles), make([]error, len(s.files))
	_ = forEachConcurrently(len(s.files), func(_ *directoryCache, index int) error { // errs has the results.
		switch file := s.files[index]; {
		case !isChanged[index] || newFiles[index].number != 0 && areNewFilesFree:
		case !file.resolution.IsOnMount():
			errs[index] = file.checkPath(unlimited, true)
		case ctx.Err() == nil:
			errs[index] = file.checkPath(ctx, true)
		}
		return unlimited.Err()
	})
	return summarizeErrors(errs)
}

// findChange reports whether the path may have changed since the grant. newFile is set if it only leads to another file.
func (l *Lock) findChange(cache *directoryCache) (isChanged bool, newFile inode) {
	r := l.resolution
	l.watch.mutex.Lock()
	hasError, isPinned := l.watch.err != nil, l.pin != nil && r.exists
	l.watch.mutex.Unlock()
	cache.noteVolume(&r.volume)
	walk, err := cache.walkPath(l.watch.whole.typedPath, nil)
	switch depth := len(walk.components); {
	case hasError || err != nil || joinComponents(walk.components) != r.Path:
		return true, inode{}
	case len(walk.inodes) < depth || depth == 0:
		return isPinned, inode{}
	case r.exists && walk.inodes[depth-1].device == r.file.device && walk.inodes[depth-1].number == r.file.number:
		return false, inode{}
	case isPinned:
		return true, inode{}
	default:
		return true, walk.inodes[depth-1]
	}
}

// areFilesFree reports whether the files that are now at the paths have no other holder. Pipelined try-locks show that
// without a query for each.
func (s *Set) areFilesFree(ctx context.Context, files []inode) bool {
	var members []loftlock.SetMember
	held := s.Sequences()
	for index, file := range files {
		lock := s.files[index]
		if name, last := lock.resolution.getInodeName(file), lock.locks[len(lock.locks)-1]; file.number != 0 && held[name] == 0 {
			members = append(members, loftlock.SetMember{Resource: name.Resource(last.Kind()), Mode: last.Mode()})
		}
	}
	if len(members) == 0 {
		return true
	}
	probes, err := s.client.LockAll(ctx, members, loftlock.NoWait(), loftlock.IgnoreWaiters())
	return err == nil && probes.Unlock(ctx) == nil
}
