package lockfs

import (
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// A path lock that is granted while the file is at its path includes the file's flock resource. So once a check has found no
// holder of the file's paths, a flock needs no other until they change. The file's meta lock and the name locks of its
// directories cover that result (journal/mount-speed.md).

// runningCheckFlag distinguishes the ID of a running check from an epoch.
const runningCheckFlag = 1 << 63

// pathCheckCache has the results of findConflictingName. It is safe for concurrent use.
type pathCheckCache struct {
	// epoch counts the events after which a directory may have moved. node.pathCheck is epoch+1 while its result is valid.
	epoch       atomic.Uint64
	lastCheckID atomic.Uint64
}

// pathCheck is one call of findConflictingName.
type pathCheck struct {
	target    *node
	id, epoch uint64
	// isCacheable is cleared by each step that finds a reason against it.
	isCacheable atomic.Bool
}

// hasNoHolders reports whether each path lock on target includes its flock resource.
func (c *pathCheckCache) hasNoHolders(target *node) bool {
	return target.pathCheck.Load() == c.epoch.Load()+1
}

// invalidate follows a local change of the names of target, and precedes the release of a lock that covers them.
func (c *pathCheckCache) invalidate(target *node) {
	if target.pathCheck.Store(0); target.isDirectory() {
		c.epoch.Add(1)
	}
}

// startCheck precedes hasLockedPath.
func (c *pathCheckCache) startCheck(target *node) *pathCheck {
	check := &pathCheck{target: target, id: c.lastCheckID.Add(1) | runningCheckFlag, epoch: c.epoch.Load()}
	target.pathCheck.Store(check.id)
	return check
}

// storeResult follows a check that has found no conflict.
func (c *pathCheck) storeResult() {
	if c.isCacheable.Load() {
		c.target.pathCheck.CompareAndSwap(c.id, c.epoch+1)
	}
}

// hasLockedPath reports whether target has one path, and this node holds each lock that a change of that path needs.
func (f *pathHolderFinder) hasLockedPath(target *node) bool {
	fs := f.fs
	var names []string
	fs.mutex.Lock()
	for ancestor := target; ancestor.parent != nil && len(names) < maxReopenDepth; ancestor = ancestor.parent {
		names = append(names, ancestor.name)
	}
	fs.mutex.Unlock()
	pins, isPinned := fs.locks.tryPinLocks(claimMeta(target, loftlock.PR))
	defer pins.unpinAll()
	var stat unix.Statx_t
	current := fs.root
	for _, name := range slices.Backward(names) {
		claims := []claim{claimMeta(current, loftlock.PR)}
		if current != fs.root {
			claims = append(claims, claimName(current, loftlock.PR))
		}
		directoryPins, isDirectoryPinned := fs.locks.tryPinLocks(claims...)
		defer directoryPins.unpinAll()
		if !isPinned || !isDirectoryPinned {
			return false
		}
		child, err := fs.nodes.peekChild(current, name, &stat)
		if err != nil {
			return false
		}
		defer fs.nodes.dropReference(child)
		current = child
	}
	return current == target && stat.Nlink == 1
}
