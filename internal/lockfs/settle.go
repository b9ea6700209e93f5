package lockfs

import (
	"context"
	"errors"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// A node is settled if the kernel has it, and system calls hold it, only under its current name. No notification moves
// an entry, so the mount looks a directory up on its own mountpoint.

const (
	// moveRetryInterval separates the attempts to move a directory, which fail during a local rename.
	moveRetryInterval = 500 * time.Microsecond
	// maxMoveAttemptCount bounds those attempts. The next lookup of the directory starts further ones.
	maxMoveAttemptCount = 1000
)

// errMoveDeferred fails an ownLookup that may not move a directory yet.
var errMoveDeferred error = unix.EAGAIN

// ownLookup is one call of lookUpPath. fileSystem.mutex guards it.
type ownLookup struct {
	threadID uint32
	// moved is the directory at the end of the path, which watcher has looked up first. Both are constant.
	moved   *node
	watcher credentials
	// directory is set for the last component. It may be moved while its location has version.
	directory *node
	version   uint64
	// foundEntry is set if the last reply has had the ID of directory.
	foundEntry cachedEntry
}

// findOwnLookup returns nil for the thread of a program.
func (t *moveTracker) findOwnLookup(threadID uint32) *ownLookup {
	value, _ := t.ownLookups.Load(threadID)
	own, _ := value.(*ownLookup)
	return own
}

func (t *moveTracker) isOwnThread(threadID uint32) bool { return t.findOwnLookup(threadID) != nil }

// settleFile waits for the renames that may hold file under an earlier name.
func (t *moveTracker) settleFile(file *node) {
	fs, current := t.fs, &file.location
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for attempt := 0; attempt < maxMoveAttemptCount && current.settledVersion != current.version; attempt++ {
		parentID, version := current.name.parent.id, current.version
		fs.mutex.Unlock()
		fs.notifier.waitForDirectoryLock(parentID)
		fs.mutex.Lock()
		current.settledVersion = max(current.settledVersion, version)
	}
}

// settleDirectory makes the kernel move its entry of directory to the current name, or drop it if there is none. hint,
// whose name may have several components, is tried first unless it has no parent. The calling thread's credentials are
// not used.
func (t *moveTracker) settleDirectory(directory *node, hint entryName) {
	finished := make(chan error)
	go func() { finished <- t.searchDirectory(directory, hint) }()
	if <-finished != nil {
		t.fs.mutex.Lock()
		defer t.fs.mutex.Unlock()
		directory.location.settleFailureCount++
	}
}

// searchDirectory tries moveDirectory with each possible path.
func (t *moveTracker) searchDirectory(directory *node, hint entryName) error {
	var failedPaths []string
	for range maxMoveAttemptCount {
		paths := t.listPaths(directory, hint)
		index := slices.IndexFunc(paths, func(next string) bool { return !slices.Contains(failedPaths, next) })
		if index < 0 {
			break
		}
		switch err := t.moveDirectory(directory, paths[index]); {
		case err == nil:
			return nil
		case errors.Is(err, unix.ESTALE) || errors.Is(err, errMoveDeferred):
			time.Sleep(moveRetryInterval)
		default:
			failedPaths = append(failedPaths, paths[index])
		}
	}
	return unix.ENOENT
}

// listPaths returns the paths at which directory may be: hint, the source's, that of the last lookup and the kernel's.
func (t *moveTracker) listPaths(directory *node, hint entryName) (paths []string) {
	fs, sourcePath := t.fs, t.readSourcePath(directory)
	fs.mutex.Lock()
	cached := directory.location.entry
	names := []entryName{
		hint, {fs.root, sourcePath}, {directory.parent, directory.name},
		{fs.nodes.byID[cached.parentID], cached.name},
	}
	fs.mutex.Unlock()
	for _, name := range names {
		if name.parent == nil || name.name == "" {
			continue
		}
		if parentPath, isKnown := t.getPath(nil, name.parent); isKnown {
			paths = append(paths, path.Join(t.mountpoint, parentPath, path.Join("/", name.name)))
		}
	}
	return paths
}

// readSourcePath returns the path of directory below the source, or an empty string. A network file system knows only
// where it has last seen the directory.
func (t *moveTracker) readSourcePath(directory *node) string {
	t.fs.mutex.Lock()
	link := directory.getPath() // If the descriptor is closed meanwhile, the result is only a wrong guess.
	t.fs.mutex.Unlock()
	// A failure gives an empty path.
	rootPath, _ := os.Readlink(getDescriptorPath(t.fs.source.descriptor))
	fullPath, _ := os.Readlink(link)
	relativePath, isBelow := strings.CutPrefix(fullPath, strings.TrimSuffix(rootPath, "/")+"/")
	if !isBelow || strings.HasSuffix(relativePath, " (deleted)") {
		return ""
	}
	return relativePath
}

// moveDirectory moves the kernel's entry of directory to newPath, and returns ENOENT if that is another file.
func (t *moveTracker) moveDirectory(directory *node, newPath string) error {
	fs, current := t.fs, &directory.location
	current.moveMutex.Lock()
	defer current.moveMutex.Unlock()
	fs.mutex.Lock()
	previous, version := current.entry, current.version
	fs.mutex.Unlock()
	// Either notification waits for the lookups and renames that put the directory at previous.
	if fs.entries.canExpire.Load() {
		fs.notifier.runBlockingCall(func() { _ = fs.kernel.ExpireEntry(previous.parentID, previous.name) })
	} else {
		fs.notifier.waitForDirectoryLock(previous.parentID)
	}
	if err := t.lookUpPath(directory, newPath, version); err != nil {
		return err
	}
	// A revalidation takes no lock. If it fails, it drops the entry even after that has moved.
	ctx, cancel := context.WithTimeout(fs.lifetime, mountlink.MaxCacheTimeout)
	defer cancel()
	_ = fs.lifecycle.waitForRequests(ctx, func(request fusedev.Summary) bool {
		return request.Opcode == fusedev.OpcodeLookup && request.NodeID == previous.parentID
	})
	fs.entries.waitForReplies(ctx, fs.calls.listReceivers(func(result lookupResult) bool {
		if result.child == directory {
			return result.isAlias
		}
		return result.name == previous.name && result.parent != nil && result.parent.id == previous.parentID
	}), fusedev.OpcodeLookup)
	return t.lookUpPath(directory, newPath, version)
}

// lookUpPath resolves newPath, and returns ENOENT unless that gives directory. Its last lookup may move the directory
// if the location still has version.
func (t *moveTracker) lookUpPath(directory *node, newPath string, version uint64) (err error) {
	fs, current := t.fs, &directory.location
	var user credentials
	fs.mutex.Lock()
	if current.watch != nil {
		user = current.watch.user
	}
	fs.mutex.Unlock()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	own := &ownLookup{threadID: uint32(unix.Gettid()), moved: directory, watcher: user, version: version}
	t.ownLookups.Store(own.threadID, own)
	defer t.ownLookups.Delete(own.threadID)
	fs.notifier.runBlockingCall(func() {
		if err = fs.lifetime.Err(); err == nil {
			err = t.walkPath(own, directory, newPath)
		}
	})
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if err == nil && own.foundEntry == (cachedEntry{}) && (current.isUncertain || current.pendingMove != nil) {
		err = errMoveDeferred // The kernel has used a cached entry.
	}
	if err == nil && current.pendingMove != nil {
		current.setEntry(own.foundEntry)
	}
	current.pendingMove = nil
	return err
}

// walkPath makes the system calls of lookUpPath. The last component has its own, whose success shows the move.
func (t *moveTracker) walkPath(own *ownLookup, directory *node, newPath string) error {
	parent, err := t.openParent(directory, newPath)
	if err != nil {
		return err
	}
	defer closeDescriptor(parent)
	var stat unix.Statx_t
	t.fs.mutex.Lock()
	own.directory = directory
	t.fs.mutex.Unlock()
	err = readCachedStat(parent, path.Base(newPath), &stat)
	// Another device means that the directory is a mountpoint.
	if err == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == t.fs.mountDevice && stat.Ino != directory.inode {
		return unix.ENOENT
	}
	return err
}

// openParent opens the parent of newPath on this mount. If another mount covers it, root still reaches the parent in which
// a program has found directory.
func (t *moveTracker) openParent(directory *node, newPath string) (int, error) {
	descriptor, err := unix.Open(path.Dir(newPath), pathFlags|unix.O_DIRECTORY, 0)
	if err == nil {
		var stat unix.Statx_t
		if readCachedStat(descriptor, "", &stat) == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == t.fs.mountDevice {
			return descriptor, nil
		}
		closeDescriptor(descriptor)
		err = unix.ENOENT
	}
	t.fs.mutex.Lock()
	parent, hasFailed := directory.parent, directory.location.settleFailureCount > 0
	t.fs.mutex.Unlock()
	foundPath, _ := t.getPath(nil, directory)
	if errors.Is(err, unix.ENOENT) && t.fs.owner.Uid == 0 && hasFailed && parent != nil && newPath == path.Join(t.mountpoint, foundPath) {
		if descriptor = t.fs.notifier.openKernelFileAsRoot(parent); descriptor != noDescriptor {
			return descriptor, nil
		}
	}
	return noDescriptor, err
}
