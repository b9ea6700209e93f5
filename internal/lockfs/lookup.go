package lockfs

import (
	"errors"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/names"
)

// entryName is a name in a directory.
type entryName struct {
	parent *node
	name   string
}

// lookup is one LOOKUP request.
type lookup struct {
	entryName
	callState
	fs   *fileSystem
	from caller
	call *systemCall
	// header.NodeId may be an alias of parent.
	header *fuse.InHeader
	// kind is read only if needsAlias depends on it.
	kind callType
	// isMissing says that the source lacks the name.
	isMissing bool
	// isShared says that other nodes may change the name during the lookup, so the kernel must not cache the result.
	isShared bool
}

// Lookup implements fuse.RawFileSystem.
func (fs *fileSystem) Lookup(
	cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut,
) fuse.Status {
	if name == expiryProbeName && fs.sizes.isOwnRequest(header.Pid) {
		out.SetEntryTimeout(expiryProbeTimeout)
		return fuse.OK
	}
	fs.entries.observeRequest(newCaller(cancel, header))
	if fs.source.isHiddenName(name) {
		return fuse.EINVAL
	}
	return fs.withDirectory(header.NodeId, func(parent *node) error {
		call := fs.calls.getCall(header.Pid)
		l := lookup{
			entryName: entryName{parent, name}, callState: call.getState(), fs: fs, from: newCaller(cancel, header), call: call,
			header: header,
		}
		if l.restart.isFirstName(l.entryName) {
			call.takePreparation() // The thread has locked the directory again.
		}
		pins, isCreation, err := l.pinParent()
		if err != nil {
			return err
		}
		if err = l.reportChild(out); isCreation && errors.Is(err, unix.ENOENT) {
			// The name must still be missing when the CREATE arrives. If this lookup is a revalidation, the thread may
			// first wait for requests that the pin blocks, so the timeout is short.
			call.retainPins(pins, mountlink.CacheTimeoutMargin)
			return err
		}
		defer pins.unpinAll()
		if l.isMissing && !l.isShared && header.NodeId == parent.id && fs.missing.cacheName(header, l.entryName, out) {
			return nil
		}
		return err
	})
}

// pinParent pins the meta lock of the parent. It returns no pins rather than make the receiver of a listing wait.
func (l *lookup) pinParent() (pins pinSet, isCreation bool, err error) {
	fs, isListed := l.fs, l.fs.entries.isListed(l.entryName)
	if !isListed {
		fs.calls.prepareRestart(l.from)
	}
	required, isCreation := claimRestartedCreation(l.parent), l.isRestartedCreation()
	if !isCreation {
		required = fs.locks.claimDirectory(l.parent, names.Read)
	}
	if isListed && !isCreation {
		pins, isPinned := fs.locks.tryPinLocks(required)
		l.isShared = required.isShared() || !isPinned
		if !isPinned {
			err = fs.waitUntilActive(l.from)
		}
		return pins, false, err
	}
	l.isShared = required.isShared()
	pins, err = fs.locks.pinLocks(l.from, required)
	return pins, isCreation, err
}

// isRestartedCreation reports whether a CREATE follows if the name is missing. After its first lookup, the restarted
// call may have ended.
func (l *lookup) isRestartedCreation() bool {
	return l.restart.isCreation && l.restart.isLastName(l.entryName) &&
		(l.restart.lookupCount == 0 || slices.Contains([]callType{callCreate, callUnknown}, readCallType(l.from.threadID)))
}

// reportChild needs the meta lock of the parent.
func (l *lookup) reportChild(out *fuse.EntryOut) (err error) {
	fs, result := l.fs, lookupResult{entryName: l.entryName}
	defer func() { l.call.recordLookup(result) }()
	if l.restart.hidesLast && l.restart.isLastName(l.entryName) && l.restart.isFirstName(l.lastLookup.entryName) {
		return unix.ENOENT
	}
	var stat unix.Statx_t
	if result.child, err = fs.moves.findChild(l.from, l.entryName, &stat); err != nil {
		l.isMissing = errors.Is(err, unix.ENOENT)
		return err
	}
	child := result.child
	defer fs.nodes.dropReference(child)
	if l.wasStale && fs.source.isNFS && !child.isDirectory() {
		// The kernel will not restart the call again, so the file must outlast its removal by another node.
		pins, err := fs.locks.pinLocks(l.from, claimOpen(child, false))
		if err != nil {
			return err
		}
		l.call.retainPins(pins, callRetention)
	}
	if result.isAlias, err = l.needsAlias(child, stat.Nlink); err != nil {
		return err
	}
	if result.isAlias && l.kind == callChdir {
		fs.reportRetryLink(l.header.Caller, child, out)
		return nil
	} else if result.isAlias {
		return fs.reportAlias(child, out)
	}
	if !l.isShared && fs.scans.isUncached(child) && !fs.moves.isOwnThread(l.from.threadID) {
		fs.scans.observeLookup(l.entryName, child, l.header.Caller)
	}
	isWatched := fs.moves.watchDirectory(child, l.header.Caller)
	// A request for the name lock would end the wait of the node whose rename this mount is following.
	isCacheable := !l.isShared && l.header.NodeId == l.parent.id && !fs.moves.isOwnThread(l.from.threadID) &&
		fs.entries.prepareLookup(l.from, l.parent, child)
	if err := l.from.waitForChannel(fs.lifetime, isWatched); err != nil {
		return err
	}
	if fs.source.isNFS && fs.moves.isOwnThread(l.from.threadID) {
		_ = readCurrentStat(child.descriptor, &stat) // The owner may be new. reportEntry reports a failure.
	}
	child.cache.readers.observeRequest(l.from)
	pins, isLocked := fs.locks.tryPinLocks(claimAttributes(child)...)
	defer pins.unpinAll()
	if err := fs.reportEntry(l.entryName, child, isLocked && !fs.sizes.needsSizeUpgrade(child), out); err != nil {
		return err
	}
	fs.delayEntryReply(l.from, child, out)
	if isCacheable {
		fs.entries.cacheReply(l.header, l.entryName, child, out)
	}
	return nil
}

// needsAlias reports whether the kernel must get child as a separate inode, of which it caches nothing.
func (l *lookup) needsAlias(child *node, linkCount uint32) (bool, error) {
	moves, isBelowAlias := &l.fs.moves, l.header.NodeId != l.parent.id
	var isMoving bool
	switch {
	case !child.isDirectory():
		isMoving = moves.recordFileName(l.entryName, child)
	case isBelowAlias:
		return true, nil // The kernel would move the directory below the alias.
	default:
		isMoving = !moves.admitDirectory(l.from, cachedEntry{l.parent.id, l.name}, child)
	}
	if moves.isOwnThread(l.from.threadID) {
		if isMoving && child.isDirectory() {
			return false, errMoveDeferred
		}
		return false, nil
	}
	mayBeRemoved := l.restart.removesLast && l.restart.isLastName(l.entryName)
	if !isMoving && !mayBeRemoved && !isBelowAlias {
		return false, nil
	}
	l.kind = readCallType(l.from.threadID)
	switch kind := l.kind; {
	case mayBeRemoved && kind >= callRemove:
		// The name may change once more, and the kernel would then mark a file as removed that still exists.
		moves.restoreEntry(child)
		return true, nil
	case !isMoving: // settleFile does not wait for a rename that has locked an alias.
		return isBelowAlias && kind >= callRename, nil
	case kind == callRenameNoReplace && l.lastLookup.child == child && l.lastLookup.entryName != l.entryName &&
		l.canRestart(l.lastLookup.entryName, l.entryName) && !l.restart.isFirstName(l.entryName):
		// The kernel would answer EEXIST, although the old name may be gone.
		return false, l.call.startRestart(restart{names: []entryName{l.lastLookup.entryName, l.entryName}, isGuessed: true})
	case kind >= callRename:
		// A rename whose two lookups give one inode succeeds without a request.
		return true, nil
	case child.isDirectory():
		return kind == callRemove || !moves.delegateMove(child), nil
	}
	return l.kind == callUnknown && (linkCount == 1 || l.hasLostPreviousName(child)), nil
}

// hasLostPreviousName reports whether the thread's previous lookup has found child under a name that it no longer has.
func (l *lookup) hasLostPreviousName(child *node) bool {
	previous := l.lastLookup
	if previous.child != child || l.fs.nodes.referenceWithDescriptor(previous.parent, 0) != nil {
		return false
	}
	defer l.fs.nodes.dropReference(previous.parent)
	var stat unix.Statx_t
	err := readStat(previous.parent.descriptor, previous.name, &stat)
	return errors.Is(err, unix.ENOENT) || err == nil && stat.Ino != child.inode
}

// reportEntry fills out and counts the kernel's new reference to child.
func (fs *fileSystem) reportEntry(name entryName, child *node, isLocked bool, out *fuse.EntryOut) error {
	timeout, err := fs.reportAttributes(child, isLocked, &out.Attr)
	if err != nil {
		return err
	}
	out.NodeId = child.id
	out.SetAttrTimeout(child.limitAttributeTimeout(child.id, timeout))
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if child.lookupCount == 0 {
		if child.location.name = name; child.isDirectory() {
			child.location.setEntry(cachedEntry{name.parent.id, name.name})
		}
	}
	child.lookupCount++
	child.isPrefetched = false
	return nil
}

// limitAttributeTimeout returns zero instead of timeout if the kernel must not cache the attributes for nodeID.
func (n *node) limitAttributeTimeout(nodeID uint64, timeout time.Duration) time.Duration {
	if nodeID != n.id || n.names.isRestarting() || n.names.flushEnded.Load() != nil || n.names.lastChange.Load().blocksWalks(n) {
		return 0
	}
	return timeout
}
