package lockfs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
)

// A path lock (docs/paths.md) that was granted before the file got to its path lacks the file's flock resource. So each
// flock also looks for holders of the file's paths. pathcheck.go caches the result.

// The families of names that precede a path from the mount's root, and from the root of the source's file system.
const (
	pathFamily   = "path"
	sourceFamily = "source/." // No cleaned relative path starts so.
)

// entryFamily precedes the inode number of a directory and a name in it, and so outlasts the renames of the directory.
const entryFamily = "entry"

func formatEntryName(parentInode uint64, name string) string {
	return fmt.Sprintf("%s/%d/%s", entryFamily, parentInode, name)
}

func formatFlockName(inode uint64) string { return fmt.Sprint(flockFamily, "/", inode) }

const (
	// pathAcquisitionTimeout is the time that a path lock has between the grant of a path and its request of the flock resource.
	pathAcquisitionTimeout = 500 * time.Millisecond
	pathPollInterval       = 5 * time.Millisecond
	// pathRecheckInterval bounds one wait for a name, since the file can move meanwhile.
	pathRecheckInterval = time.Second
)

// pathHolderFinder finds the path locks that conflict with an advisory lock on a file.
type pathHolderFinder struct {
	fs     *fileSystem
	checks pathCheckCache
}

// waitForNameHolders returns once no lock on a path of the file conflicts with request.
func (f *pathHolderFinder) waitForNameHolders(ctx context.Context, request advisoryRequest) error {
	for hasPassedBarrier := false; ; {
		name, err := f.findConflictingName(ctx, request)
		switch {
		case err != nil || name.Name == "":
			return err
		case !request.isBlocking && (hasPassedBarrier || !strings.HasPrefix(name.Name, entryFamily)):
			return loftlock.ErrWouldBlock
		case !request.isBlocking: // The holder may be a proxy whose origin has ended.
			if err := f.fs.getNameBarrier(name.Name).pass(ctx); err != nil {
				return err
			}
			hasPassedBarrier = true
			continue
		}
		waitContext, cancel := context.WithTimeout(ctx, pathRecheckInterval)
		err = f.probeName(waitContext, name, request.mode, notifyDaemonOfBlocking)
		hasExpired := waitContext.Err() != nil && ctx.Err() == nil
		if cancel(); err != nil && !hasExpired {
			return err
		}
	}
}

// probeName locks name and releases it.
func (f *pathHolderFinder) probeName(ctx context.Context, name loftlock.Resource, mode loftlock.Mode, options ...loftlock.Option) error {
	lock, err := f.fs.client.Lock(ctx, name, mode, options...)
	if err != nil {
		return err
	}
	return lock.Unlock(ctx)
}

// findConflictingName returns a name of a path lock that conflicts with request, or the zero value.
func (f *pathHolderFinder) findConflictingName(ctx context.Context, request advisoryRequest) (conflict loftlock.Resource, err error) {
	fs := f.fs
	if f.checks.hasNoHolders(request.node) {
		return conflict, nil
	}
	var names []string
	var listErr error
	check := f.checks.startCheck(request.node)
	listNames := func() (err error) {
		check.isCacheable.Store(request.job.fs == nil && f.hasLockedPath(request.node))
		names, err = f.listPathNames(ctx, request.node)
		return err
	}
	listed := fs.advisory.startWithReference(request.node, func() {
		if fs.source.isNFS {
			listErr = fs.runAsCaller(request.user, listNames)
		} else {
			listErr = listNames()
		}
	})
	select {
	case <-ctx.Done(): // The source may hang.
		return conflict, ctx.Err()
	case <-listed:
	}
	if listErr != nil {
		return conflict, listErr
	}
	names = slices.DeleteFunc(names, func(name string) bool { return len(name) > loftlock.MaxNameLength })
	targets, results := make([]loftlock.Resource, len(names)), make([]error, len(names))
	var checks sync.WaitGroup
	for index, name := range names {
		checks.Go(func() {
			target := loftlock.Resource{Lockspace: request.resource.Lockspace, Name: name}
			if targets[index], results[index] = request.job.resolveResource(ctx, target); results[index] == nil {
				results[index] = f.checkNameHolders(ctx, request, check, targets[index], names)
			}
		})
	}
	checks.Wait()
	for index, err := range results {
		if errors.Is(err, errIncompleteDump) { // Only a request can tell.
			err = f.probeName(ctx, targets[index], request.mode, tryOptions...)
		}
		if errors.Is(err, loftlock.ErrWouldBlock) {
			return targets[index], nil
		} else if err != nil {
			return conflict, err
		}
	}
	check.storeResult()
	return conflict, nil
}

var errIncompleteDump = errors.New("the list of holders is incomplete")

// checkNameHolders returns ErrWouldBlock if a holder of name conflicts with request. A process that holds or awaits the
// flock resource too does not count: it may wait for the caller, and that resource orders the two. Nor does one that
// waits for another of the file's names, and then has to wait for another owner's flock.
func (f *pathHolderFinder) checkNameHolders(ctx context.Context, request advisoryRequest, check *pathCheck, name loftlock.Resource, names []string) error {
	for startTime := time.Now(); ; {
		dump, err := f.fs.queryLocks(ctx, name)
		if err != nil {
			return err
		}
		isComplete := linksearch.HasAllHolders(dump)
		if len(dump.Granted) > 0 || !isComplete {
			check.isCacheable.Store(false)
		}
		holders := slices.DeleteFunc(dump.Granted, func(holder loftlock.LockEntry) bool {
			return !holder.Mode.ConflictsWith(request.mode) || isChangeLock(holder)
		})
		switch {
		case len(holders) > 0:
		case !isComplete:
			return errIncompleteDump
		default:
			return nil
		}
		flocks, err := f.fs.queryLocks(ctx, request.resource)
		if err != nil {
			return err
		}
		own := f.listOwnFlocks(request.node)
		for _, entry := range slices.Concat(flocks.Granted, flocks.Waiting) {
			if index := slices.Index(own, loftlock.LockEntry{Node: entry.Node, PID: entry.PID, Mode: entry.Mode}); index >= 0 {
				own = slices.Delete(own, index, index+1)
				continue
			}
			holders = removeMatchingHolder(holders, entry)
		}
		if len(holders) > 0 && request.mode == loftlock.PR && f.hasOtherSharedFlock(request, flocks.Granted) {
			if holders, err = f.removeWaitingHolders(ctx, holders, name, names); err != nil {
				return err
			}
		}
		if len(holders) == 0 {
			request.needsPathCheck.Store(true) // The flock resource may belong to another lock of that process.
			if !isComplete {
				return errIncompleteDump
			}
			return nil
		}
		// Such a holder is about to wait, unless the file was moved while it was locked.
		mayBeBlocked := slices.ContainsFunc(flocks.Granted,
			func(flock loftlock.LockEntry) bool { return flock.Mode.ConflictsWith(holders[0].Mode) })
		if !mayBeBlocked || time.Since(startTime) > pathAcquisitionTimeout {
			return loftlock.ErrWouldBlock
		}
		if err := sleepContext(ctx, pathPollInterval); err != nil {
			return err
		}
	}
}

// isSameRequest reports whether two entries can be those of two names of one path lock.
func isSameRequest(first, second loftlock.LockEntry) bool {
	return first.Node == second.Node && first.PID == second.PID && first.Mode == second.Mode
}

// removeMatchingHolder removes one holder with the process and mode of entry, if there is one.
func removeMatchingHolder(holders []loftlock.LockEntry, entry loftlock.LockEntry) []loftlock.LockEntry {
	index := slices.IndexFunc(holders, func(holder loftlock.LockEntry) bool { return isSameRequest(holder, entry) })
	if index < 0 {
		return holders
	}
	return slices.Delete(holders, index, index+1)
}

// hasOtherSharedFlock reports whether granted has a shared lock of another owner than that of request.
func (f *pathHolderFinder) hasOtherSharedFlock(request advisoryRequest, granted []loftlock.LockEntry) bool {
	isHolder, _ := f.fs.advisory.findHolder(request.node, request.owner)
	shared := slices.DeleteFunc(slices.Clone(granted), func(flock loftlock.LockEntry) bool { return flock.Mode != loftlock.PR })
	return len(shared) > 1 || len(shared) == 1 && !isHolder
}

// removeWaitingHolders removes the holders of held that wait for another of names.
func (f *pathHolderFinder) removeWaitingHolders(
	ctx context.Context, holders []loftlock.LockEntry, held loftlock.Resource, names []string,
) ([]loftlock.LockEntry, error) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if name == held.Name {
			continue
		}
		dump, err := f.fs.queryLocks(ctx, loftlock.Resource{Lockspace: held.Lockspace, Name: name})
		if err != nil {
			return nil, err
		}
		for _, waiter := range dump.Waiting {
			holders = removeMatchingHolder(holders, waiter)
		}
	}
	return holders, nil
}

// listOwnFlocks returns the node, process and mode of each flock that this mount holds or requests on target.
func (f *pathHolderFinder) listOwnFlocks(target *node) (entries []loftlock.LockEntry) {
	fs := f.fs
	ownNode := fs.client.Node()
	fs.advisory.mutex.Lock()
	defer fs.advisory.mutex.Unlock()
	for _, state := range fs.advisory.files[target].locks {
		entry := loftlock.LockEntry{Node: ownNode, PID: state.session.PID, Mode: state.requestedMode}
		if state.lock != nil {
			entry.Mode = state.lock.Mode()
		}
		entries = append(entries, entry)
	}
	return entries
}

// listPathNames returns the names of which a path lock on target holds at least one.
func (f *pathHolderFinder) listPathNames(ctx context.Context, target *node) (names []string, err error) {
	fs := f.fs
	fs.mutex.Lock()
	lastPath, entryName := target.buildPath(), formatEntryName(target.parent.inode, target.name)
	fs.mutex.Unlock()
	var stat unix.Statx_t
	if fs.source.isNFS { // The pin makes the link count current.
		pin, err := fs.locks.waitForPin(ctx, claimMeta(target, loftlock.PR))
		if err != nil {
			return nil, err
		}
		pin.Unpin()
	}
	if err := unix.Statx(target.descriptor, "", unix.AT_EMPTY_PATH|fs.source.getStatFlags(), unix.STATX_BASIC_STATS, &stat); err != nil {
		return nil, err
	}
	unknownLinkCount := int(stat.Nlink)
	finder := linkFinder{fs: fs}
	if inode, isKnown := finder.examinePath(ctx, lastPath); inode == target.inode || !isKnown {
		names = []string{entryName}
	} else {
		var parentInode uint64
		if lastPath, parentInode = f.findCurrentPath(ctx, target); lastPath != "" {
			names = []string{formatEntryName(parentInode, path.Base(lastPath))}
		}
	}
	if lastPath != "" {
		names = append(names, pathFamily+lastPath, sourceFamily+path.Join("/", fs.source.pathInFileSystem, lastPath))
		unknownLinkCount--
	}
	if unknownLinkCount <= 0 {
		return names, ctx.Err()
	}
	links, err := finder.findLockedLinks(ctx, loftlock.Write, map[uint64]string{target.inode: entryName}, time.Unix(stat.Ctime.Sec, 0))
	return slices.Concat(names, links[target.inode], links[unknownInode]), err
}

// getStatFlags keeps NFS from asking its server, which revalidateSource has done.
func (s *source) getStatFlags() int {
	if s.isNFS {
		return unix.AT_STATX_DONT_SYNC
	}
	return 0
}

// buildPath returns the path from the mount's root by which the node was last found. The caller holds the mutex.
func (n *node) buildPath() (result string) {
	for ancestor := n; ancestor.parent != nil && len(result) < unix.PathMax; ancestor = ancestor.parent {
		result = "/" + ancestor.name + result
	}
	return result
}

// findCurrentPath returns the path of target from the mount's root as this machine's kernel knows it, and the inode number of its
// directory, if that path is still valid. Otherwise it returns the empty string.
func (f *pathHolderFinder) findCurrentPath(ctx context.Context, target *node) (current string, parentInode uint64) {
	root, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", f.fs.source.descriptor)) // examinePath rejects a wrong result.
	finder := linkFinder{fs: f.fs}
	for previous := ""; ctx.Err() == nil; previous = current {
		current, _ = os.Readlink(target.getPath())
		if current = path.Join("/", strings.TrimPrefix(current, root)); current == previous {
			break
		}
		parentInode, err := f.fs.source.root.inode, error(nil)
		if directory := path.Dir(current); directory != "/" {
			parentInode, err = finder.lookUpInode(ctx, directory[1:])
		}
		if inode, _ := finder.examinePath(ctx, current); inode == target.inode && err == nil {
			return current, parentInode
		}
	}
	return "", 0
}
