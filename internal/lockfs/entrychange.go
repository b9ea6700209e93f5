package lockfs

import (
	"context"
	"errors"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/names"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// errRestart asks entryChange.run to have the kernel restart the system call.
var errRestart = errors.New("the system call must be restarted")

// entry is one name of an entryChange.
type entry struct {
	entryName
	// parentID is the node ID in the request, which may be an alias.
	parentID uint64
	child    *node // nil if the name does not exist
	// mayBeCached is false if the kernel has not had child under this name.
	mayBeCached bool
	// parentClaim is the meta lock of the parent.
	parentClaim claim
}

func (e entry) getCachedEntry() cachedEntry { return cachedEntry{e.parentID, e.name} }

// entryChange is an unlink, rmdir or rename. It needs the meta locks of its directories and files, and the name locks
// of the files, in EX. A shared directory needs only CW for a change of files, whose own locks keep their names constant.
type entryChange struct {
	fs      *fileSystem
	from    caller
	header  *fuse.InHeader
	guarded *guardedChange
	// entries has one name, or the old and the new name of a rename.
	entries []entry
	// flags are those of unlinkat or renameat2.
	flags uint32

	call       *systemCall
	canRestart bool
	// children has a reference to each node that has been a child.
	children []*node
	// applied is set once the change has outdated a cached entry.
	applied *ownChange
	unlink  *ownUnlink
}

// resolveParents adds names to the entries, with a reference to each directory, and runs the change.
func (c *entryChange) resolveParents(names []cachedEntry) fuse.Status {
	return c.fs.withDirectory(names[0].parentID, func(parent *node) error {
		c.entries = append(c.entries, entry{entryName: entryName{parent, names[0].name}, parentID: names[0].parentID})
		if len(names) > 1 {
			return toError(c.resolveParents(names[1:]))
		}
		return c.run(c.entries...)
	})
}

func (c *entryChange) isRename() bool   { return len(c.entries) == 2 }
func (c *entryChange) isExchange() bool { return c.isRename() && c.flags&unix.RENAME_EXCHANGE != 0 }
func (c *entryChange) getLast() entry   { return c.entries[len(c.entries)-1] }

// removesLast reports whether the change unlinks the file of its last name, if there is one.
func (c *entryChange) removesLast() bool {
	return !c.isRename() || c.flags&(unix.RENAME_EXCHANGE|unix.RENAME_NOREPLACE) == 0
}

// getVictim returns the file that the change unlinks if it succeeds, or nil.
func (c *entryChange) getVictim() *node {
	victim, expectsDirectory := c.getLast().child, c.flags == unix.AT_REMOVEDIR
	if moved := c.entries[0].child; c.isRename() {
		if moved == nil || moved == victim {
			return nil
		}
		expectsDirectory = moved.isDirectory()
	}
	if victim == nil || !c.removesLast() || victim.isDirectory() != expectsDirectory {
		return nil
	}
	return victim
}

func (c *entryChange) run(entries ...entry) error {
	var changedNames []entryName
	for _, next := range entries {
		changedNames = append(changedNames, next.entryName)
	}
	c.entries, c.call = entries, c.fs.calls.getCall(c.from.threadID)
	c.canRestart = c.call.getState().canRestart(changedNames...)
	defer c.dropChildren()
	err := c.runWithLocks(c.applyBesidePathLocks)
	if c.applied != nil {
		defer c.applied.markHandled()
	}
	if c.unlink != nil {
		defer close(c.unlink.handled)
	}
	if errors.Is(err, errRestart) {
		for _, next := range entries {
			c.fs.entries.expectRestart(next.parent)
		}
		repeated := entryChange{fs: c.fs, entries: entries, flags: c.flags}
		return c.call.startRestart(restart{
			names: changedNames, removesLast: c.removesLast(), prepare: repeated.prepareRestart,
			hidesLast: c.isRename() && c.flags&unix.RENAME_NOREPLACE != 0,
		})
	}
	if errors.Is(err, errNeedsGuard) {
		return err
	}
	c.call.finish()
	if err == nil {
		c.fs.moves.waitForWatchers(c.from, c.entries[0].child, c.getLast().child)
	} else if errors.Is(err, unix.ENOENT) { // The kernel drops the entries of both names.
		for _, next := range entries {
			c.fs.moves.restoreEntry(next.child)
		}
	}
	return err
}

// mayRestart is false within other calls, such as the mount of an overlay, which do not repeat their changes.
func (c *entryChange) mayRestart() bool {
	if !c.canRestart {
		return false
	}
	kind := readCallType(c.from.threadID)
	return kind == callUnknown || kind >= callRemove
}

func (c *entryChange) dropChildren() {
	for _, child := range c.children {
		c.fs.nodes.dropReference(child)
	}
}

// prepareRestart takes the name locks while the thread holds no lock of the kernel. No node caches the entries for
// some time afterwards, so the repeated request waits for no notification.
func (c *entryChange) prepareRestart(from caller) {
	c.from = from
	defer c.dropChildren()
	for _, next := range c.entries {
		if c.fs.nodes.referenceWithDescriptor(next.parent, 0) != nil {
			return
		}
		c.children = append(c.children, next.parent)
	}
	// A lock that was converted to EX still covers this node's own entries.
	for isCached := true; isCached; {
		isCached = false
		_ = c.runWithLocks(func() error { // The repeated request reports any failure.
			for _, next := range c.entries {
				isCached = next.child != nil && c.fs.entries.revokeEntries(next.child) || isCached
			}
			return nil
		})
	}
}

// runWithLocks runs operation with the children resolved and all locks pinned. Lock order needs the inode numbers
// first, so it resolves the names, pins the locks, and repeats both if a name has changed meanwhile.
func (c *entryChange) runWithLocks(operation func() error) error {
	mayShare := c.isRename() && !c.fs.lacksNoReplace.Load() || !c.isRename() && c.flags != unix.AT_REMOVEDIR
	err := c.runWithParents(c.claimParents(mayShare), operation)
	if errors.Is(err, errNeedsExclusion) {
		return c.runWithParents(c.claimParents(false), operation)
	}
	return err
}

// claimParents sets and returns the parentClaim of each entry.
func (c *entryChange) claimParents(mayShare bool) (claims []claim) {
	for index := range c.entries {
		next := &c.entries[index]
		switch {
		case index > 0 && next.parent == c.entries[0].parent:
			next.parentClaim = claims[0]
		case mayShare:
			next.parentClaim = c.fs.locks.claimDirectory(next.parent, names.Change)
		default:
			next.parentClaim = claimMeta(next.parent, loftlock.EX)
		}
		claims = append(claims, next.parentClaim)
	}
	return claims
}

// isShared reports whether other nodes may change a directory of the change meanwhile.
func (c *entryChange) isShared() bool {
	return c.entries[0].parentClaim.isShared() || c.getLast().parentClaim.isShared()
}

func (c *entryChange) runWithParents(parentClaims []claim, operation func() error) (err error) {
	var nameClaims, staleClaims []claim
	metaClaims := parentClaims
	for isDone := false; !isDone && err == nil; {
		var namePins pinSet
		if namePins, err = c.pinNames(nameClaims); err != nil {
			return err
		}
		pinned := slices.Concat(metaClaims, nameClaims)
		err = c.fs.locks.withLocks(c.from, func() (err error) {
			if metaClaims, nameClaims, err = c.resolveChildren(); err != nil {
				return err
			}
			tryPinOthers := func(claims []claim) (pinSet, bool) {
				claims = slices.DeleteFunc(slices.Clone(claims), func(required claim) bool { return slices.Contains(pinned, required) })
				if c.isShared() { // The name may have changed before a new pin.
					return nil, len(claims) == 0
				}
				return c.fs.locks.tryPinLocks(claims...)
			}
			pins, hasMetaLocks := tryPinOthers(metaClaims)
			defer pins.unpinAll()
			// A change that must fail leaves the cached entries alone.
			victim := c.getVictim()
			if victim != nil && victim.isDirectory() && (!hasMetaLocks || c.hasEntries(victim)) {
				c.canRestart = c.canRestart && !hasMetaLocks
				nameClaims = nil
			}
			pins, hasNameLocks := tryPinOthers(nameClaims)
			defer pins.unpinAll()
			if isDone = hasMetaLocks && hasNameLocks; isDone {
				return operation()
			}
			return nil
		}, metaClaims...)
		namePins.unpinAll()
		if errors.Is(err, unix.ESTALE) && !isDone && !slices.Equal(pinned, staleClaims) {
			// On NFS, a child that another node has removed cannot be pinned.
			err, staleClaims, metaClaims, nameClaims = nil, pinned, parentClaims, nil
		}
	}
	return err
}

func (c *entryChange) hasEntries(directory *node) bool {
	_, hasVisible := c.fs.source.listHiddenEntries(directory)
	return hasVisible
}

// resolveChildren needs the meta locks of the directories, and returns all claims of the change.
func (c *entryChange) resolveChildren() (metaClaims, nameClaims []claim, err error) {
	for index := range c.entries {
		next := &c.entries[index]
		metaClaims = append(metaClaims, next.parentClaim)
		if next.child, err = c.fs.nodes.findChild(next.parent, next.name, new(unix.Statx_t)); errors.Is(err, unix.ENOENT) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		if slices.Contains(c.children, next.child) {
			c.fs.nodes.dropReference(next.child)
		} else {
			c.children = append(c.children, next.child)
		}
		if next.child.isDirectory() && c.isShared() {
			return nil, nil, errNeedsExclusion
		}
		next.mayBeCached = c.fs.moves.mayHaveEntry(*next)
		metaClaims = append(metaClaims, claimMeta(next.child, loftlock.EX))
		nameClaims = append(nameClaims, claimName(next.child, loftlock.EX))
	}
	slices.SortFunc(nameClaims, compareClaims)
	return metaClaims, slices.Compact(nameClaims), nil
}

// pinNames pins claims, which are in lock order. It returns errRestart rather than block a notification.
func (c *entryChange) pinNames(claims []claim) (pins pinSet, err error) {
	if pins, isPinned := c.fs.locks.tryPinLocks(claims...); isPinned {
		return pins, nil
	}
	ctx, cancel := c.from.newContext(c.fs.lifetime, false)
	defer cancel()
	if c.mayRestart() {
		ctx, cancel = c.fs.entries.newYieldingContext(ctx)
		defer cancel()
	}
	c.fs.locks.requestLocks(claims, (*lockcache.Entry).Request)
	// A first grant of the second lock waits for its notifications, during which the first lock must not be pinned:
	// a request that cannot restart may need it.
	for index, required := range slices.Concat(claims[1:], claims) {
		pin, err := c.fs.locks.waitForPin(ctx, required)
		switch {
		case err != nil && errors.Is(context.Cause(ctx), unix.ESTALE):
			err = errRestart
			fallthrough
		case err != nil:
			pins.unpinAll()
			return nil, err
		case index < len(claims)-1:
			pin.Unpin()
		default:
			pins = append(pins, pin)
		}
	}
	return pins, nil
}

// getKernelView returns what the kernel has for the name of changed.
func (c *entryChange) getKernelView(changed entry) lookupResult {
	if result, isFound := c.call.findLookup(changed.entryName); isFound {
		return result
	}
	if !changed.mayBeCached {
		return lookupResult{} // The kernel has used an entry that has expired and changed since.
	}
	return lookupResult{child: changed.child}
}

// apply changes the source, under all locks.
func (c *entryChange) apply() error {
	fs, first, last := c.fs, c.entries[0], c.getLast()
	if (c.getKernelView(first).child != first.child || c.getKernelView(last).child != last.child) && c.mayRestart() {
		return errRestart // The kernel would update other files.
	}
	user := fs.getCheckedCredentials(c.header.Caller, first.parent, first.child, last.parent, last.child)
	change := func() error { return c.changeSource(user, c.flags) }
	for _, next := range c.entries {
		if next.child != nil && next.parentID != next.parent.id && fs.entries.markConflict(next.child) {
			fs.entries.invalidateEntries(next.child) // The kernel updates only the entries of the alias.
		}
	}
	c.recordUnlink()
	var err error
	switch victim := c.getVictim(); {
	case victim != nil && fs.source.isSharedWithNFS():
		err = removal{fs, c.header.Caller, last.entryName, victim, c.isRename(), change, user}.run()
	case c.isShared():
		err = c.changeSharedDirectory(user)
	default:
		err = change()
	}
	for _, child := range c.children {
		fs.pathHolders.checks.invalidate(child)
	}
	if err != nil {
		return err
	}
	fs.removals.retainLockedInode(c.getVictim())
	if !c.isShared() {
		c.recordOwnChange()
	}
	if c.isRename() {
		c.recordMove(c.entries[0], c.entries[1])
		if c.isExchange() {
			c.recordMove(c.entries[1], c.entries[0])
		}
	}
	if victim := c.getVictim(); victim != nil && victim.isDirectory() && c.isUpdatedByKernel(c.getLast()) {
		fs.moves.stopWatch(victim)
	}
	for _, next := range c.entries {
		if next.parentID != next.parent.id {
			fs.discardMissingNames(next.parent)
		}
		if next.child != nil {
			fs.discardOvertakenAttributes(next.child)
		}
	}
	for _, parent := range slices.Compact([]*node{first.parent, last.parent}) {
		fs.discardOvertakenAttributes(parent)
		err = errors.Join(err, fs.publishDirectoryChange(parent))
	}
	return err
}

// recordUnlink precedes the change of the source.
func (c *entryChange) recordUnlink() {
	victim := c.getVictim()
	if victim == nil || victim.isDirectory() {
		return
	}
	var stat unix.Statx_t
	if readStat(victim.descriptor, "", &stat) == nil && stat.Nlink > 1 {
		request := fusedev.Summary{Opcode: fusedev.Opcode(c.header.Opcode), NodeID: c.header.NodeId, ThreadID: c.from.threadID}
		c.unlink = &ownUnlink{threadCall{request: request}, make(chan struct{})}
		victim.lastUnlink.Store(c.unlink)
	}
	c.fs.mutex.Lock()
	defer c.fs.mutex.Unlock()
	c.fs.removals.watchRemoval(victim)
}

func (c *entryChange) recordOwnChange() {
	c.fs.mutex.Lock()
	defer c.fs.mutex.Unlock()
	isCached := func(next entry) bool { return next.child != nil && next.child.names.hasEntries() }
	if !slices.ContainsFunc(c.entries, isCached) {
		return
	}
	c.applied = &ownChange{
		fs: c.fs, threadID: c.from.threadID, parents: [2]*node{c.entries[0].parent, c.getLast().parent},
		handled: make(chan struct{}),
	}
	for _, next := range c.entries {
		next.parent.names.lastChange.Store(c.applied)
		if next.child != nil {
			next.child.names.lastChange.Store(c.applied)
		}
	}
}

// isUpdatedByKernel reports whether the kernel applies the change to its own inode of the child.
func (c *entryChange) isUpdatedByKernel(changed entry) bool {
	view := c.getKernelView(changed)
	return view.child == changed.child && !view.isAlias
}

func (c *entryChange) changeSource(user credentials, flags uint32) error {
	c.fs.sourceChangeMutex.RLock()
	defer c.fs.sourceChangeMutex.RUnlock()
	first, last := c.entries[0], c.getLast()
	return user.run(func() error {
		if c.isRename() {
			return unix.Renameat2(first.parent.descriptor, first.name, last.parent.descriptor, last.name, uint(flags))
		}
		return unix.Unlinkat(first.parent.descriptor, first.name, int(flags))
	})
}

// changeSharedDirectory is changeSource while another node may create a missing name, whose file this one has not locked.
func (c *entryChange) changeSharedDirectory(user credentials) error {
	flags := c.flags
	switch isLastMissing := c.getLast().child == nil; {
	case c.entries[0].child == nil || isLastMissing && c.isExchange():
		return unix.ENOENT
	case isLastMissing:
		flags |= unix.RENAME_NOREPLACE
	}
	c.recordOwnChange()
	c.applied.prepareRelease() // Other nodes see the change without a release.
	err := c.changeSource(user, flags)
	if err != nil && c.applied != nil {
		c.applied.markHandled()
		c.applied = nil
	}
	if flags != c.flags && (errors.Is(err, unix.EEXIST) || errors.Is(err, unix.EINVAL)) {
		c.fs.lacksNoReplace.Store(errors.Is(err, unix.EINVAL))
		return errNeedsExclusion
	}
	return err
}

// recordMove follows a rename, after which the kernel keeps the entry that it had for from under the name of to.
func (c *entryChange) recordMove(from, to entry) {
	fs, moved, view := c.fs, from.child, c.getKernelView(from)
	if moved == nil {
		return // A program has changed the source without the mount.
	}
	isExact := c.isUpdatedByKernel(from) && to.parentID == to.parent.id
	fs.mutex.Lock()
	moved.parent, moved.name = to.parent, to.name
	if index := slices.Index(moved.names.entries, from.getCachedEntry()); index >= 0 {
		moved.names.entries[index] = to.getCachedEntry()
		if moved == to.child { // Both names remain, and an exchange must not undo this.
			moved.names.entries = append(moved.names.entries, from.getCachedEntry())
		}
	}
	if view.child != nil && !view.isAlias {
		view.child.location.name = to.entryName
		if !isExact {
			view.child.location.version++
		}
	}
	for _, candidate := range slices.Compact([]*node{moved, view.child}) {
		fs.moves.recordOwnRename(candidate, from.getCachedEntry(), to.getCachedEntry(), isExact)
	}
	fs.mutex.Unlock()
	if moved.isDirectory() {
		fs.moves.publishMover(moved, c.header.Caller)
		fs.moves.publishLocation(moved, from.parent, isExact)
	}
}
