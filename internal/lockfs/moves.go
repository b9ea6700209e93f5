package lockfs

import (
	"context"
	"errors"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// The kernel answers getcwd and ".." from its own tree, and attaches mounts to it. No notification moves a directory
// in that tree, but a lookup of its new name does. So a mount watches each directory that its kernel knows, through
// a barrier. A node that has renamed or removed the directory publishes the new location
// and passes the barrier, for which each watcher looks that location up on its own mountpoint.

const (
	// moveRetryInterval separates the attempts to move a directory, which fail during a local rename.
	moveRetryInterval = 500 * time.Microsecond
	// maxMoveAttemptCount bounds those attempts. The next lookup of the directory starts further ones.
	maxMoveAttemptCount = 100
	// barrierName is in no directory, so its invalidation only waits for the kernel's lock of the directory.
	barrierName = "/"
)

// location is where the kernel has a node. fileSystem.mutex guards it.
type location struct {
	// name is from the last lookup or local rename, and previousParent is the directory that it has replaced.
	name           entryName
	previousParent *node
	// moveCount counts the changes of name that the kernel has not made itself. Until settledCount reaches it, a
	// system call may hold the node under an earlier name.
	moveCount, settledCount uint64
	isSettling              bool

	// The other fields are for directories.
	watch *directoryWatch
	// ownLocation is the last published location, if the kernel has made that move itself.
	ownLocation string
	// lastChangeTime is when a request last came with the kernel's exclusive lock of the directory.
	lastChangeTime time.Time
}

// directoryWatch is the barrier of one directory.
type directoryWatch struct {
	stop     context.CancelFunc
	isQueued <-chan struct{}
	// user has looked the directory up. An NFS server may refuse that to root.
	user credentials
}

// moveTracker keeps the kernel's tree equal to the source's after changes by other nodes.
type moveTracker struct {
	fs         *fileSystem
	mountpoint string
	// ownThreads has the IDs of the threads that are in lookUpPath.
	ownThreads sync.Map
	// lastMoveTime is when a rename between two directories last began. fileSystem.mutex guards it.
	lastMoveTime time.Time
}

func (t *moveTracker) isOwnThread(threadID uint32) bool {
	_, isFound := t.ownThreads.Load(threadID)
	return isFound
}

// recordChange notes a request for which the kernel has locked two directories, which may be the same.
func (t *moveTracker) recordChange(first, second *node) {
	now := time.Now()
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	first.location.lastChangeTime, second.location.lastChangeTime = now, now
	if first != second {
		t.lastMoveTime = now
	}
}

// mayFailToMove reports whether local calls compete for the locks that the kernel needs to give directory a new
// parent. The kernel only tries those locks, and otherwise fails the lookup with ESTALE.
func (t *moveTracker) mayFailToMove(directory *node) bool {
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	previous := directory.location.previousParent
	return time.Since(t.lastMoveTime) < conflictTimeout ||
		previous != nil && time.Since(previous.location.lastChangeTime) < conflictTimeout
}

// recordName notes that a lookup has found child at name, and reports whether the kernel may have it elsewhere.
func (t *moveTracker) recordName(name entryName, child *node) (isMoving bool) {
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	current := &child.location
	if child.lookupCount > 0 && current.name != name {
		if current.name.parent != name.parent {
			current.previousParent = current.name.parent
		}
		current.name = name
		current.moveCount++
	}
	isMoving = child.lookupCount > 0 && current.moveCount != current.settledCount
	if isMoving && !current.isSettling {
		current.isSettling = true
		go func() {
			t.settleNode(child, func() (string, bool) { return t.getPath(nil, child) })
			t.fs.mutex.Lock()
			defer t.fs.mutex.Unlock()
			current.isSettling = false
		}()
	}
	return isMoving
}

// settleNode moves a directory to the result of getPath, and waits for the calls that may hold target elsewhere.
func (t *moveTracker) settleNode(target *node, getPath func() (relativePath string, isKnown bool)) {
	fs := t.fs
	for range maxMoveAttemptCount {
		fs.mutex.Lock()
		previous := target.location
		fs.mutex.Unlock()
		if target.isDirectory() {
			relativePath, isKnown := getPath()
			if !isKnown {
				return
			}
			if err := t.lookUpPath(target, relativePath); errors.Is(err, unix.ESTALE) {
				time.Sleep(moveRetryInterval)
				continue
			} else if err != nil {
				return
			}
		}
		fs.runBlockingCall(func() { _ = fs.kernel.InvalidateEntry(previous.name.parent.id, barrierName) })
		fs.mutex.Lock()
		isUnchanged := target.location.moveCount == previous.moveCount
		if isUnchanged {
			target.location.settledCount, target.location.previousParent = previous.moveCount, nil
		}
		fs.mutex.Unlock()
		if isUnchanged {
			return
		}
	}
}

// getPath returns the last known path of target below ancestor, or below the root if that is nil.
func (t *moveTracker) getPath(ancestor, target *node) (relativePath string, isKnown bool) {
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	for ; target != ancestor && target.parent != nil && len(relativePath) < unix.PathMax; target = target.parent {
		relativePath = path.Join(target.name, relativePath)
	}
	return relativePath, target == ancestor || ancestor == nil && target.parent == nil
}

// lookUpPath resolves relativePath on the mountpoint, and returns ENOENT unless that gives directory.
func (t *moveTracker) lookUpPath(directory *node, relativePath string) (err error) {
	var user credentials
	t.fs.mutex.Lock()
	if watch := directory.location.watch; watch != nil {
		user = watch.user
	}
	t.fs.mutex.Unlock()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := uint32(unix.Gettid())
	t.ownThreads.Store(threadID, nil)
	defer t.ownThreads.Delete(threadID)
	var stat unix.Statx_t
	t.fs.runBlockingCall(func() {
		if err = t.fs.lifetime.Err(); err == nil {
			err = user.run(func() error {
				return readCachedStat(unix.AT_FDCWD, path.Join(t.mountpoint, relativePath), &stat)
			})
		}
	})
	// Another device means that the directory is a mountpoint.
	if err == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == t.fs.mountDevice && stat.Ino != directory.inode {
		return unix.ENOENT
	}
	return err
}

func (t *moveTracker) getBarrier(directory *node) barrier {
	return barrier{t.fs.client, t.fs.getResource(locationFamily, directory, loftlock.Open)}
}

// watchDirectory returns a channel that is closed once later changes of the location of target will be noticed.
// It returns nil for a file.
func (t *moveTracker) watchDirectory(target *node, user fuse.Caller) (isWatched <-chan struct{}) {
	if !target.isDirectory() {
		return nil
	}
	t.fs.mutex.Lock()
	watch := target.location.watch
	t.fs.mutex.Unlock()
	if watch != nil {
		return watch.isQueued
	}
	watch = new(directoryWatch)
	if t.fs.source.isNFS {
		watch.user = t.fs.readCredentials(user)
	}
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	if target.location.watch == nil {
		ctx, cancel := context.WithCancel(t.fs.lifetime)
		target.location.watch, watch.stop = watch, cancel
		watch.isQueued = t.getBarrier(target).hold(ctx, func() { t.followDirectory(ctx, target) }, func() {
			t.fs.mutex.Lock()
			defer t.fs.mutex.Unlock()
			if target.location.watch == watch {
				target.location.stopWatch() // The next lookup starts another.
			}
		})
	}
	return target.location.watch.isQueued
}

func (l *location) stopWatch() {
	if l.watch != nil {
		l.watch.stop()
		l.watch = nil
	}
}

func (t *moveTracker) stopWatch(directory *node) {
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	directory.location.stopWatch()
}

// followDirectory updates the kernel's tree after a rename or removal of directory.
func (t *moveTracker) followDirectory(ctx context.Context, directory *node) {
	published := t.getMailbox(directory).read(ctx)
	ancestorText, pathBelow, _ := strings.Cut(published, "/")
	ancestorInode, _ := strconv.ParseUint(ancestorText, 10, 64) // Without a location there is no such node.
	t.fs.mutex.Lock()
	ancestor := t.fs.nodesByInode[ancestorInode]
	isOwnMove := published != "" && published == directory.location.ownLocation
	directory.location.ownLocation = ""
	isKnown := directory.lookupCount > 0
	t.fs.mutex.Unlock()
	if isOwnMove || !isKnown || ctx.Err() != nil {
		return
	}
	t.fs.entries.runWithDirectoryLocks(func() {
		if ancestor != nil {
			t.settleNode(directory, func() (string, bool) {
				ancestorPath, isKnown := t.getPath(nil, ancestor)
				return path.Join(ancestorPath, path.Join("/", pathBelow)), isKnown
			})
		}
		// If the directory is removed, this lookup makes the kernel drop it.
		if lastPath, isKnown := t.getPath(nil, directory); isKnown {
			_ = t.lookUpPath(directory, lastPath)
		}
	})
}

func (t *moveTracker) getMailbox(directory *node) mailbox {
	return mailbox{t.fs.client, t.fs.getResource(locationFamily, directory, loftlock.Meta)}
}

// publishLocation follows a rename of directory out of oldParent, under its locks. The location starts at the inode of
// the nearest common ancestor, since mounts can serve different parts of a file system.
func (t *moveTracker) publishLocation(directory, oldParent *node, isMovedByKernel bool) {
	ancestor := oldParent
	for depth := 0; ancestor != nil && depth < maxReopenDepth; depth++ {
		pathBelow, isBelow := t.getPath(ancestor, directory)
		published := strconv.FormatUint(ancestor.inode, 10) + "/" + pathBelow
		t.fs.mutex.Lock()
		if ancestor = ancestor.parent; isBelow && isMovedByKernel {
			directory.location.ownLocation = published
		}
		t.fs.mutex.Unlock()
		if isBelow {
			t.getMailbox(directory).write(t.fs.lifetime, published)
			return
		}
	}
}

// waitForWatchers returns once all nodes have followed the rename or removal of the directories among children, unless
// they may be waiting for this one. A child may be nil.
func (t *moveTracker) waitForWatchers(from caller, children ...*node) {
	children = slices.DeleteFunc(slices.Compact(children),
		func(child *node) bool { return child == nil || !child.isDirectory() })
	if len(children) == 0 {
		return
	}
	passed := make(chan struct{})
	go func() {
		defer close(passed)
		for _, directory := range children {
			_ = t.getBarrier(directory).pass(t.fs.lifetime) // It fails only if the mount stops.
		}
	}()
	ctx, cancel := t.fs.entries.newYieldingContext(t.fs.lifetime)
	defer cancel()
	_ = from.waitForChannel(ctx, passed) // The change has succeeded in any case.
}
