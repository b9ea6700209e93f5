package lockfs

import (
	"context"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// The kernel answers getcwd and ".." from its own tree, and attaches mounts to it. No notification moves a directory
// in that tree, but a lookup of its new name does. So a mount watches each directory that its kernel knows, through
// a barrier. A node that has renamed or removed the directory publishes the new location
// and passes the barrier, for which each watcher looks that location up on its own mountpoint.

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
	// ownLookups has the *ownLookup of each thread that is in lookUpPath.
	ownLookups sync.Map
	// lostWatches is nil unless a goroutine checks it. fileSystem.mutex guards it.
	lostWatches map[*node]lostWatch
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

func (t *moveTracker) getBarrier(directory *node) barrier {
	return barrier{t.fs.client, t.fs.locks.getResource(locationFamily, directory, loftlock.Open), &t.fs.gate}
}

// watchDirectory returns a channel that is closed once later changes of the location of target will be noticed.
// It returns nil for a file, except a FIFO, whose owner is watched because it is opened without a request.
func (t *moveTracker) watchDirectory(target *node, user fuse.Caller) (isWatched <-chan struct{}) {
	if !target.isDirectory() && !target.isFIFO() {
		return nil
	}
	t.fs.mutex.Lock()
	watch := target.location.watch
	t.fs.mutex.Unlock()
	if watch != nil {
		return watch.isQueued
	}
	if t.fs.source.isNFS {
		return t.startWatch(target, t.fs.readCredentials(user))
	}
	return t.startWatch(target, credentials{})
}

func (t *moveTracker) startWatch(target *node, user credentials) (isWatched <-chan struct{}) {
	watch := &directoryWatch{user: user}
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	if target.location.watch == nil {
		ctx, cancel := context.WithCancel(t.fs.lifetime)
		target.location.watch, watch.stop = watch, cancel
		watch.isQueued = t.getBarrier(target).hold(ctx, func() { t.followDirectory(ctx, target) },
			func(isHeld bool) { t.handleWatchLoss(target, watch, isHeld) })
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

// followDirectory updates the kernel's tree after a rename, a removal or a change of the owner of directory.
func (t *moveTracker) followDirectory(ctx context.Context, directory *node) {
	if directory.isFIFO() {
		t.fs.receiveOwner(directory)
		return
	}
	if directory == t.fs.root {
		// After a failure the kernel keeps the old owner until the next access.
		t.fs.notifier.runBlockingCall(func() { _ = readStat(unix.AT_FDCWD, t.mountpoint, new(unix.Statx_t)) })
		return
	}
	published := t.getMailbox(directory).read(ctx)
	ancestorText, pathBelow, _ := strings.Cut(published, "/")
	ancestorInode, _ := strconv.ParseUint(ancestorText, 10, 64) // Without a location there is no such node.
	t.fs.mutex.Lock()
	ancestor := t.fs.nodes.byInode[ancestorInode]
	isOwnMove := published != "" && published == directory.location.ownLocation
	directory.location.ownLocation = ""
	isKnown := directory.lookupCount > 0
	t.fs.mutex.Unlock()
	if isOwnMove || !isKnown || ctx.Err() != nil {
		return
	}
	t.fs.entries.runWithDirectoryLocks(func() { t.settleDirectory(directory, entryName{ancestor, pathBelow}) })
	t.fs.accessLocks.FollowMoves(t.fs.lifetime)
}

// receiveOwner gives the kernel the owner that another node has given fifo.
func (fs *fileSystem) receiveOwner(fifo *node) {
	if fs.lifetime.Err() != nil || fs.nodes.referenceWithDescriptor(fifo, 0) != nil {
		return
	}
	defer fs.nodes.dropReference(fifo)
	fifo.size.mutex.Lock()
	defer fifo.size.mutex.Unlock()
	var stat unix.Statx_t
	if readCurrentStat(fifo.descriptor, &stat) == nil {
		_ = fs.sizes.setKernelSize(caller{}, fifo, &stat) // After a failure the kernel keeps the old owner until the next access.
	}
}

func (t *moveTracker) getMailbox(directory *node) mailbox {
	return mailbox{t.fs.client, t.fs.locks.getResource(locationFamily, directory, loftlock.Meta)}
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

// publishOwner follows a change of the owner of directory, without its locks. The kernel permits chmod by the owner that it
// has cached, which each watcher's lookup replaces.
func (t *moveTracker) publishOwner(from caller, directory *node) {
	t.fs.mutex.Lock()
	parent := directory.parent
	t.fs.mutex.Unlock()
	if directory.isDirectory() {
		t.publishLocation(directory, parent, true)
	}
	t.passBarriers(from, directory)
}

// waitForWatchers returns once all nodes have followed the rename or removal of the directories among children, unless
// they may be waiting for this one. A child may be nil.
func (t *moveTracker) waitForWatchers(from caller, children ...*node) {
	children = slices.DeleteFunc(slices.Compact(children),
		func(child *node) bool { return child == nil || !child.isDirectory() })
	if len(children) > 0 {
		t.passBarriers(from, children...)
	}
}

func (t *moveTracker) passBarriers(from caller, children ...*node) {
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
