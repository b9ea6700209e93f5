package lockfs

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// pathFamily precedes the path from the mount's root in the name of a path lock; see docs/paths.md.
const pathFamily = "path"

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

// waitForNameHolders makes flock conflict with a `loftlock run` that locked a path of the file before the file was
// there. A later one also takes the file's flock resource, so the check ends once no path has had a holder.
func (fs *fileSystem) waitForNameHolders(ctx context.Context, request advisoryRequest) error {
	target := request.node
	fs.mutex.Lock()
	current := cachedEntry{target.parent.id, target.name}
	if target.unheldName == current {
		fs.mutex.Unlock()
		return nil
	}
	names := []string{fmt.Sprintf("entry/%d/%s", target.parent.inode, target.name), pathFamily + target.buildPath()}
	fs.mutex.Unlock()
	links, err := fs.findLockedLinks(ctx, target)
	if err != nil {
		return err
	}
	isAnyHeld := false
	for _, name := range append(names, links...) {
		isHeld, err := fs.waitForHoldersOfName(ctx, request, loftlock.Resource{Lockspace: fs.lockspace, Name: name})
		if err != nil {
			return err
		}
		isAnyHeld = isAnyHeld || isHeld
	}
	if !isAnyHeld {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		target.unheldName = current
	}
	return nil
}

// buildPath returns the path from the mount's root by which the node was last found. The caller holds the mutex.
func (n *node) buildPath() (result string) {
	for ancestor := n; ancestor.parent != nil && len(result) < unix.PathMax; ancestor = ancestor.parent {
		result = "/" + ancestor.name + result
	}
	return result
}

// findLockedLinks returns the names of the path locks on the hard links to target, if it has several.
func (fs *fileSystem) findLockedLinks(ctx context.Context, target *node) (names []string, err error) {
	var stat unix.Statx_t
	err = unix.Statx(target.descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &stat)
	if err != nil || stat.Nlink < 2 {
		return nil, err
	}
	holders, err := linksearch.Search{Client: fs.client, ChangeTime: time.Unix(stat.Ctime.Sec, 0)}.ListHolders(ctx,
		loftlock.LockFilter{Lockspace: fs.lockspace, Kind: new(loftlock.Write), Directories: []string{pathFamily}})
	if err != nil {
		return nil, err
	}
	for _, holder := range holders {
		if fs.lookUpInode(ctx, strings.TrimPrefix(holder.Name, pathFamily+"/")) == target.inode {
			names = append(names, holder.Name)
		}
	}
	return names, ctx.Err()
}

// lookUpInode returns the inode number of path, which starts at the mount's root, or zero if the lookup fails.
func (fs *fileSystem) lookUpInode(ctx context.Context, path string) uint64 {
	if !filepath.IsLocal(path) {
		return 0
	}
	current, err := fs.referenceNode(fuse.FUSE_ROOT_ID)
	for name := range strings.SplitSeq(filepath.Clean(path), "/") {
		if err != nil || name == "." {
			break
		}
		parent := current
		var pin lockcache.Pin
		if !parent.isDirectory() {
			err = unix.ENOTDIR
		} else if pin, err = fs.waitForPin(ctx, claimMeta(parent, loftlock.PR)); err == nil {
			current, err = fs.findChild(parent, name, new(unix.Statx_t))
			pin.Unpin()
		}
		fs.dropReference(parent)
	}
	if err != nil {
		return 0
	}
	defer fs.dropReference(current)
	return current.inode
}

// waitForHoldersOfName returns once the present holders of target that conflict with request have released it.
func (fs *fileSystem) waitForHoldersOfName(
	ctx context.Context, request advisoryRequest, target loftlock.Resource,
) (isHeld bool, err error) {
	if len(target.Name) > loftlock.MaxNameLength {
		return false, nil
	}
	holders, err := fs.listHolders(ctx, target)
	switch {
	case err != nil || !slices.ContainsFunc(holders,
		func(holder loftlock.LockEntry) bool { return holder.Mode.ConflictsWith(request.mode) }):
		return len(holders) > 0, err
	case !request.isBlocking:
		return true, loftlock.ErrWouldBlock
	}
	lock, err := fs.client.Lock(ctx, target, request.mode, notifyDaemonOfBlocking)
	if err != nil {
		return true, err
	}
	return true, lock.Unlock(ctx)
}
