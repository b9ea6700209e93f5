package lockfs

import (
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/accesslock"
)

// A name can be missing because the holder of an enforced lock is replacing it. Its lookup cannot wait, since the kernel
// has locked the directory, and ESTALE does not restart a revalidation. So it reports a link to the name itself, and the
// caller waits while it reads that link. A change or an open that would not follow the link is restarted instead.

// repeatedLookupTimeout is how long the next enforced lock waits for a caller that has read a retry link. No request ends
// a stat, and a slower caller only waits again.
const repeatedLookupTimeout = 20 * time.Millisecond

// retryLink is a lookup that must wait.
type retryLink struct {
	call     *accessCall
	conflict *accesslock.ConflictError
}

// Lookup implements fuse.RawFileSystem.
func (e *enforcer) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	l := enforcedLookup{e.newCall(cancel, header, false).addChangedName(header.NodeId, name), e.calls.getCall(header.Pid), header, out}
	if l.isExempt() {
		return e.fileSystem.Lookup(cancel, header, name, out)
	}
	if l.isLookup = true; l.call.startLookup(l.names[0]) {
		return fuse.Status(unix.ESTALE)
	}
	state := l.call.getState()
	if state.wasStale && state.restart.names == nil {
		if conflict := l.retainForOpen(); conflict != nil {
			return l.reportWait(conflict)
		}
	}
	status := l.findName(state)
	if _, isRetry := e.retryLinks.Load(out.NodeId); status.Ok() && out.Mode&unix.S_IFMT == unix.S_IFLNK && !isRetry {
		return l.checkSymlink()
	}
	if state.hasRetainedAccess && l.isMissing(status) {
		if described, isKnown := readPathCall(header.Pid); isKnown && !l.mayCreate(described) {
			l.call.releaseRetained() // The restarted call ends, unless the kernel asks again and the name has returned.
		}
	}
	return status
}

// enforcedLookup is one LOOKUP request.
type enforcedLookup struct {
	*accessCall
	call   *systemCall
	header *fuse.InHeader
	out    *fuse.EntryOut
}

func (l enforcedLookup) lookUpInSource() fuse.Status {
	*l.out = fuse.EntryOut{}
	return l.fileSystem.Lookup(l.from.interrupted, l.header, l.names[0].name, l.out)
}

func (l enforcedLookup) isMissing(status fuse.Status) bool {
	return status == fuse.ENOENT || status.Ok() && l.out.NodeId == 0
}

func (l enforcedLookup) mayCreate(described pathCall) bool {
	l.mutex.Lock()
	parentName := l.names[0].parent.name
	l.mutex.Unlock()
	return described.mayCreate(l.from.threadID, parentName, l.names[0].name)
}

// retainForOpen takes the access locks of a regular file whose open may have used its restart, since that could not look
// the name up again after a wait. It returns nil unless the lookup must wait instead.
func (l enforcedLookup) retainForOpen() *accesslock.ConflictError {
	var stat unix.Statx_t
	described, _ := readPathCall(l.from.threadID)
	if !described.isOpen || !described.followsLinks || !l.nodes.withNode(l.header.NodeId, func(parent *node) error {
		return readStatWithFlags(parent.descriptor, l.names[0].name, l.source.getStatFlags(), &stat)
	}).Ok() || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return nil
	}
	l.access.IsWrite, l.access.PassesWaiters, l.access.Inode = described.isWrite, true, stat.Ino
	hold, err := l.tryHold()
	if err == nil {
		l.call.retainAccess(l.accessCall, hold, slowRestartTimeout)
	}
	conflict, _ := errors.AsType[*accesslock.ConflictError](err) // The open reports another error.
	return conflict
}

// findName reports a missing name only under its access locks, or to a call that does not wait.
func (l enforcedLookup) findName(state callState) fuse.Status {
	access := l.access
	for _, access.IsWrite = range []bool{false, true} { // The locks of a writer exclude more.
		if hold := l.accessLocks.HoldCached(access); hold != nil {
			defer hold.Release()
			return l.lookUpInSource()
		}
	}
	if status := l.lookUpInSource(); !l.isMissing(status) {
		return status
	}
	// The kernel does not cache ENOENT. A missing name that it had cached for the holder would not make others wait.
	described, isKnown := readPathCall(l.from.threadID)
	if !isKnown || state.restart.hidesLast {
		return fuse.ENOENT
	}
	l.access.IsWrite, l.access.PassesWaiters = described.isChange, !described.isChange || state.wasStale
	hold, err := l.tryHold()
	conflict, isConflict := errors.AsType[*accesslock.ConflictError](err)
	switch {
	case errors.Is(err, unix.EDEADLK), isConflict && l.mayCreate(described): // A creation waits in its own request.
		return fuse.ENOENT
	case isConflict && described.followsLinks:
		return l.reportWait(conflict)
	case isConflict && (described.isChange || described.isOpen):
		return toStatus(l.restartCall(conflict))
	case isConflict:
		return fuse.ENOENT
	case err != nil:
		return toStatus(err)
	}
	defer hold.Release()
	l.call.restoreLastLookup(state.lastLookup)
	status := l.lookUpInSource() // An enforced lock may have ended since the first.
	if l.isMissing(status) && hold.IsWithinJob() {
		return fuse.ENOENT
	}
	return status
}

// checkSymlink follows the report of a symbolic link. An open waits while the holder of an enforced lock may retarget that,
// and the kernel then caches no entry. The link's own READLINK cannot wait, since the kernel shares and caches its result.
func (l enforcedLookup) checkSymlink() fuse.Status {
	described, _ := readPathCall(l.from.threadID)
	if described.oldPath != 0 { // A rename would take the entry to a name that may have an enforced lock.
		l.out.SetEntryTimeout(0)
	}
	l.access.IsWrite, l.access.PassesWaiters = false, true
	hold, err := l.tryHold()
	if conflict, isConflict := errors.AsType[*accesslock.ConflictError](err); isConflict && described.isOpen && described.followsLinks {
		l.fileSystem.Forget(l.out.NodeId, 1)
		return l.reportWait(conflict)
	}
	if err == nil {
		hold.Release()
	}
	return fuse.OK
}

// hasCachedAccess reports whether the mount's cached locks show that no exclusive enforced lock covers name.
func (fs *fileSystem) hasCachedAccess(name entryName) bool {
	call := accessCall{enforcer: &enforcer{fileSystem: fs}}
	fs.mutex.Lock()
	call.addFile(name)
	fs.mutex.Unlock()
	hold := fs.accessLocks.HoldCached(call.access)
	if hold != nil {
		hold.Release()
	}
	return hold != nil || fs.passthrough.usesPassthrough()
}

// restartCall returns the error for a change or an open that does not follow links, and whose path has a missing name.
func (l enforcedLookup) restartCall(conflict *accesslock.ConflictError) error {
	if err := l.takeInterruption(); err != nil {
		return err
	}
	if !l.call.getState().canRestart(l.names...) {
		return unix.EBUSY
	}
	return l.restartAndWait(l.call, conflict)
}

// reportWait reports a retry link.
func (l enforcedLookup) reportWait(conflict *accesslock.ConflictError) fuse.Status {
	*l.out = fuse.EntryOut{}
	return l.nodes.withNode(l.header.NodeId, func(parent *node) error {
		l.reportRetryLink(l.header.Caller, parent, l.out)
		l.retryLinks.Store(l.out.NodeId, &retryLink{l.accessCall, conflict})
		return nil
	})
}

// Readlink implements fuse.RawFileSystem.
func (e *enforcer) Readlink(cancel <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	value, _ := e.retryLinks.Load(header.NodeId)
	link, isRetry := value.(*retryLink)
	if !isRetry {
		return e.fileSystem.Readlink(cancel, header)
	}
	request := *link.call
	request.from = newCaller(cancel, header)
	hold, err := request.waitAndHold(e.lifetime, request.from, link.conflict)
	if err != nil {
		return nil, toStatus(err)
	}
	call := e.calls.getCall(header.Pid)
	if request.hasReplacedDirectory() { // The kernel would resolve the link in the old directory. ESTALE repeats the whole walk.
		call.finish()
		call.retainUntilFinish(hold.Release, restartTimeout)
		return nil, fuse.Status(unix.ESTALE)
	}
	call.retainUntilFinish(hold.Release, repeatedLookupTimeout)
	return []byte(link.call.names[0].name), fuse.OK
}

// Forget implements fuse.RawFileSystem.
func (e *enforcer) Forget(nodeID, count uint64) {
	if nodeID&aliasFlag != 0 {
		e.retryLinks.Delete(nodeID)
	}
	e.fileSystem.Forget(nodeID, count)
}
