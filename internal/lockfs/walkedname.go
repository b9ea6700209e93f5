package lockfs

import (
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/accesslock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/names"
)

// A request for a file has only its node. The kernel has found that by a name, without any access lock, and so possibly
// before the holder of an enforced lock replaced it. This file finds the name, and checks it again under the access locks.

// walkedName is the name by which the kernel has probably reached target.
type walkedName struct {
	entryName
	target *node
	// lookupTime is the start of the thread's lookup of the name. It is zero after a cached entry, a bind mount or a link in /proc.
	lookupTime time.Time
}

// addNode adds a file or directory that the request uses. The request does not say by which of its links.
func (c *accessCall) addNode(id uint64) *accessCall {
	target, err := c.nodes.referenceNode(id)
	if err != nil {
		return c // The request fails in the same way.
	}
	defer c.nodes.dropReference(target)
	// No lookup has this name, so the kernel never holds a lock during the restart's first request.
	c.names = append(c.names, entryName{parent: target})
	c.walked = c.findWalkedName(target)
	if target.isDirectory() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.addDirectory(target)
		return c
	}
	linkCount := readCachedLinkCount(target)
	isNameKnown := !c.walked.lookupTime.IsZero() || c.hasLockedName(linkCount) || c.updateName(target)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.access.Inode = target.inode
	c.addFile(entryName{target.parent, target.name})
	if !c.walked.lookupTime.IsZero() {
		c.addFile(c.walked.entryName)
	}
	if linkCount > 1 || !isNameKnown {
		c.access.Files = append(c.access.Files, accesslock.Entry{Inode: target.inode})
	}
	if linkCount > 1 {
		for _, cached := range target.names.entries {
			c.addFile(entryName{c.nodes.byID[cached.parentID], cached.name})
		}
	}
	return c
}

// readCachedLinkCount needs a reference to file. The kernel's permission check has made the source's cached attributes current.
func readCachedLinkCount(file *node) int {
	var stat unix.Statx_t
	_ = unix.Statx(file.descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_NLINK, &stat) // A failure counts as a removal.
	return int(stat.Nlink)
}

func (c *accessCall) findWalkedName(target *node) walkedName {
	if call := c.calls.findCall(c.from.threadID); call != nil {
		// An older lookup may be that of an earlier call.
		if state := call.getState(); state.lastLookup.child == target && time.Since(state.lookupTime) < restartTimeout {
			return walkedName{state.lastLookup.entryName, target, state.lookupTime}
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return walkedName{entryName: entryName{target.parent, target.name}, target: target}
}

// hasLockedName reports whether the name lock of the file, which has linkCount links, shows that the walked name leads to it.
func (c *accessCall) hasLockedName(linkCount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target, entries := c.walked.target, c.walked.target.names.entries
	return c.walked.parent != nil && target.cache.conflictDeadlines[nameSlot] == 0 && len(entries) <= linkCount &&
		slices.Contains(entries, cachedEntry{c.walked.parent.id, c.walked.name})
}

// leadsTo asks the source whether name is a link of target.
func (c *accessCall) leadsTo(name entryName, target *node) (isLink bool) {
	if name.parent == nil || c.nodes.referenceWithDescriptor(name.parent, 0) != nil {
		return false
	}
	defer c.nodes.dropReference(name.parent)
	var claims []claim
	if c.source.isNFS { // The pin makes the client's cache current.
		claims = append(claims, c.locks.claimDirectory(name.parent, names.Read))
	}
	_ = c.locks.withLocks(c.from, func() error { // Its failure leaves isLink false.
		isLink = c.nodes.isNameOf(name, target)
		return nil
	}, claims...)
	return isLink
}

// updateName makes the last known name of file, which has a reference, a current one, and reports whether it has found any.
func (c *accessCall) updateName(file *node) (isFound bool) {
	c.mutex.Lock()
	candidates := []entryName{{file.parent, file.name}}
	for _, cached := range file.names.entries {
		candidates = append(candidates, entryName{c.nodes.byID[cached.parentID], cached.name})
	}
	c.mutex.Unlock()
	index := slices.IndexFunc(slices.Compact(candidates), func(name entryName) bool { return c.leadsTo(name, file) })
	if index > 0 {
		c.mutex.Lock()
		file.parent, file.name = candidates[index].parent, candidates[index].name
		c.mutex.Unlock()
	}
	return index >= 0 || !c.source.isNFS && c.findSourcePath(file)
}

// findSourcePath looks up the path that the source has for the descriptor of file, and reports whether that leads to it.
func (c *accessCall) findSourcePath(file *node) (isFound bool) {
	sourcePath, current := c.moves.readSourcePath(file), c.root
	for name := range strings.SplitSeq(sourcePath, "/") {
		child, err := c.nodes.findChild(current, name, new(unix.Statx_t))
		if err != nil {
			return false
		}
		defer c.nodes.dropReference(child)
		current = child
	}
	return current == file
}

// isWalkOutdated reports whether an enforced lock that has ended before hold may have taken the walked name from its node.
// hasWaited says that there has been such a lock.
func (c *accessCall) isWalkOutdated(hold *accesslock.Hold, hasWaited bool) bool {
	walked, target := c.walked, c.walked.target
	hasLookup := !walked.lookupTime.IsZero()
	if walked.parent == nil || !hasWaited && (target.isDirectory() || hasLookup && hold.WasGrantedBefore(walked.lookupTime)) {
		return false
	}
	if !hasLookup && !hasWaited && c.hasCurrentLockedName() {
		return false
	}
	state := c.calls.getCall(c.from.threadID).getState()
	if state.staleTarget == target && !hasLookup { // The repeated walk has used no name.
		return false
	}
	if hasWaited {
		return !hasLookup && c.from.threadID != 0 || !c.leadsTo(walked.entryName, target) || c.hasReplacedDirectory()
	}
	if state.hasRetainedAccess || c.from.threadID == 0 {
		return false
	}
	c.mutex.Lock()
	mayBeRenamed := !hasLookup && target.cache.hasRecentConflict(nameSlot) // The cached entry may have had an earlier name.
	c.mutex.Unlock()
	if !mayBeRenamed && c.leadsTo(walked.entryName, target) {
		return false
	}
	call, isKnown := readPathCall(c.from.threadID)
	if call.isOpen {
		return len(c.lockedNodes) == 0 // The truncation for O_TRUNC follows the open.
	}
	return call.isChange || !isKnown && hasLookup // The kernel's own opens, as for knfsd, have no path.
}

// hasReplacedDirectory reports whether one of walkedDirectories has lost its name in the source.
func (c *accessCall) hasReplacedDirectory() bool {
	return slices.ContainsFunc(c.walkedDirectories, func(walked walkedName) bool { return !c.leadsTo(walked.entryName, walked.target) })
}

// hasCurrentLockedName is hasLockedName with the present link count.
func (c *accessCall) hasCurrentLockedName() bool {
	target := c.walked.target
	if c.nodes.referenceWithDescriptor(target, 0) != nil {
		return false
	}
	defer c.nodes.dropReference(target)
	return c.hasLockedName(readCachedLinkCount(target))
}

// recordChangedNames follows change, under its access locks. The name locks do not show this node's own changes.
func (c *accessCall) recordChangedNames(change *entryChange) {
	if change.unlink == nil && (c.hold == nil || !c.hold.IsWithinJob()) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, changed := range change.entries {
		if changed.child != nil && !changed.child.isDirectory() {
			changed.child.cache.recordConflict(nameSlot)
		}
	}
}
