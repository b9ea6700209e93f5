package lockfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/accesslock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// An enforced lock makes other programs wait before they open a file or change a name (journal/enforcement.md). A change
// arrives under the kernel's lock of its directory, which the lock's holder may need. So it is restarted, and waits in
// the restarted path walk.

const (
	// A mount caches one access lock for every filesPerAccessLock of its files, within these limits.
	filesPerAccessLock                     = 8
	minAccessLockCount, maxAccessLockCount = 64, 1 << 15
	// slowRestartTimeout is the time that a restarted change has to reach its wait. A later one may fail with EBUSY.
	slowRestartTimeout = 5 * time.Second
	// inspectionFlags open a directory beside any enforced lock, for a search that reports only locks.
	inspectionFlags = unix.O_APPEND | unix.O_DSYNC
	// terminationSignals end the wait for an enforced lock even if they have a handler. Programs expect no EINTR from others.
	terminationSignals = 1<<(unix.SIGHUP-1) | 1<<(unix.SIGINT-1) | 1<<(unix.SIGQUIT-1) | 1<<(unix.SIGTERM-1) | 1<<(unix.SIGKILL-1)
)

func (fs *fileSystem) newAccessTable() *accesslock.Table {
	return accesslock.NewTable(accesslock.Config{
		Client: fs.client, Lockspace: fs.lockspace, QueryLocks: fs.queryLocks, QueryLocalLocks: fs.queryLocalLocks, ListProcesses: listProcesses,
		ListEntries: fs.listAccessEntries, OuterEntries: fs.source.listOuterEntries(),
		MaxLockCount: min(max(fs.nodes.maxIdleCount/filesPerAccessLock, minAccessLockCount), maxAccessLockCount),
	})
}

// listProcesses returns the process of a thread, followed by its ancestors.
func listProcesses(threadID uint32) []int32 {
	pid, isKnown := callerinfo.ReadNumber(threadID, "status", "Tgid", 10)
	if !isKnown {
		return nil
	}
	return append([]int32{int32(pid)}, procfs.ListAncestors(int(pid))...)
}

// enforcer is the fuse.RawFileSystem that the kernel calls. It holds the access locks around the calls of fileSystem.
type enforcer struct {
	*fileSystem
	// interruptions has the error of each thread whose wait has failed, for its repeated request.
	interruptions sync.Map
	// retryLinks has the *retryLink of each node ID that Lookup has reported for a missing name.
	retryLinks sync.Map
}

// accessCall is one request that an enforced lock may hold back.
type accessCall struct {
	*enforcer
	from   caller
	access accesslock.Access
	// names identify the request in a restart, and lockedNodes are locked by the kernel until the reply.
	names                   []entryName
	lockedNodes             []*node
	isNonblocking, isLookup bool
	// walked is set by addNode.
	walked walkedName
	// walkedDirectories has the names that the directories of access had when the request arrived.
	walkedDirectories []walkedName
	// hold is that of the running operation, unless the call is exempt.
	hold *accesslock.Hold
}

func (e *enforcer) newCall(cancel <-chan struct{}, header *fuse.InHeader, isWrite bool) *accessCall {
	return &accessCall{enforcer: e, from: newCaller(cancel, header), access: accesslock.Access{ThreadID: header.Pid, IsWrite: isWrite}}
}

// addDirectory adds the entries that lead to directory, from the root on. It needs the mutex.
func (c *accessCall) addDirectory(directory *node) {
	start := len(c.access.Directories)
	c.access.Directories, c.access.DirectoryInodes = slices.Grow(c.access.Directories, 12), append(c.access.DirectoryInodes, directory.inode)
	for ; directory.parent != nil && len(c.access.Directories)-start < maxReopenDepth; directory = directory.parent {
		c.access.Directories = append(c.access.Directories, accesslock.Entry{Inode: directory.parent.inode, Name: directory.name})
		c.walkedDirectories = append(c.walkedDirectories, walkedName{entryName: entryName{directory.parent, directory.name}, target: directory})
	}
	c.access.Directories = append(c.access.Directories, accesslock.Entry{Inode: c.root.inode})
	c.access.Directories = append(c.access.Directories, c.accessLocks.GetOuterEntries()...)
	slices.Reverse(c.access.Directories[start:])
}

// addFile needs the mutex.
func (c *accessCall) addFile(name entryName) {
	if name.parent == nil {
		return
	}
	if entry := getAccessEntry(name); !slices.Contains(c.access.Files, entry) {
		c.addDirectory(name.parent)
		c.access.Files = append(c.access.Files, entry)
	}
}

// addChangedName adds an entry that the request creates, removes or renames.
func (c *accessCall) addChangedName(parentID uint64, name string) *accessCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if parent := c.nodes.byID[parentID]; parent != nil {
		c.addFile(entryName{parent, name})
		c.names, c.lockedNodes = append(c.names, entryName{parent, name}), append(c.lockedNodes, parent)
	}
	return c
}

// tryHold returns a *accesslock.ConflictError if the call must wait.
func (c *accessCall) tryHold() (*accesslock.Hold, error) {
	if hold := c.accessLocks.HoldCached(c.access); hold != nil {
		return hold, nil
	}
	ctx, cancel := c.from.newContext(c.lifetime, false)
	defer cancel()
	hold, err := c.accessLocks.TryHold(ctx, c.access)
	return hold, convertAccessError(ctx, err)
}

func convertAccessError(ctx context.Context, err error) error {
	switch _, isConflict := errors.AsType[*accesslock.ConflictError](err); {
	case err == nil || isConflict:
		return err
	case errors.Is(err, accesslock.ErrOwnSharedLock):
		return unix.EDEADLK
	}
	return cmp.Or(context.Cause(ctx), errLocksUnavailable)
}

// waitAndHold ends with parent, or when the caller has a fatal signal or one of terminationSignals.
func (c *accessCall) waitAndHold(parent context.Context, from caller, conflict *accesslock.ConflictError) (*accesslock.Hold, error) {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	c.calls.getCall(from.threadID).releaseRetained() // The enforced lock may wait for those.
	go func() {
		select {
		case <-from.interrupted:
		case <-ctx.Done():
		}
		for ctx.Err() == nil && !from.hasTerminationSignal() {
			time.Sleep(signalPollInterval)
		}
		cancel(unix.EINTR)
	}()
	hold, err := c.accessLocks.WaitAndHold(ctx, c.access, conflict)
	return hold, convertAccessError(ctx, err)
}

func (c caller) hasTerminationSignal() bool {
	readMask := func(key string) uint64 {
		mask, _ := callerinfo.ReadNumber(c.threadID, "status", key, 16)
		return mask
	}
	return (readMask("SigPnd")|readMask("ShdPnd"))&^readMask("SigBlk")&terminationSignals != 0
}

// takeInterruption returns the error that has ended the wait of the restarted call, or nil.
func (c *accessCall) takeInterruption() error {
	value, _ := c.interruptions.LoadAndDelete(c.from.threadID)
	err, _ := value.(error)
	if err != nil {
		c.calls.getCall(c.from.threadID).finish()
	}
	return err
}

// acquireHold returns the locks of the call, or the error with which its request must fail.
func (c *accessCall) acquireHold() (*accesslock.Hold, error) {
	if err := c.takeInterruption(); err != nil {
		return nil, err
	}
	call := c.calls.getCall(c.from.threadID)
	if hold := call.takeAccess(&c.access); hold != nil { // The walk has run under it.
		return hold, nil
	}
	hold, err := c.tryHold()
	conflict, isConflict := errors.AsType[*accesslock.ConflictError](err)
	switch {
	case !isConflict:
		return c.confirmWalk(hold, err, false)
	case c.isNonblocking:
		return nil, unix.EWOULDBLOCK
	}
	canRestart := call.getState().canRestart(c.names...)
	if canRestart && len(c.lockedNodes) > 0 {
		if described, _ := readPathCall(c.from.threadID); !described.failsWhenStale {
			return nil, c.restartAndWait(call, conflict)
		}
		canRestart = false
	}
	if !canRestart {
		c.access.PassesWaiters = true
		if hold, err = c.tryHold(); !errors.As(err, &conflict) {
			return c.confirmWalk(hold, err, false)
		}
		if len(c.lockedNodes) > 0 {
			call.finish()
			return nil, unix.EBUSY
		}
	}
	if hold, err = c.waitAndHold(c.gate.getWaitContext(c.lifetime), c.from, conflict); err == nil && canRestart {
		return nil, c.repeatWalk(hold) // The holder may have replaced any directory or symbolic link of the path.
	}
	return c.confirmWalk(hold, err, true)
}

// confirmWalk returns hold and err, unless the kernel must look the path up again. If it cannot, the call fails with ESTALE.
func (c *accessCall) confirmWalk(hold *accesslock.Hold, err error, hasWaited bool) (*accesslock.Hold, error) {
	if err == nil && c.isWalkOutdated(hold, hasWaited) {
		return nil, c.repeatWalk(hold)
	}
	return hold, err
}

// repeatWalk returns the error with which the request must fail, so that the kernel repeats the call under hold.
func (c *accessCall) repeatWalk(hold *accesslock.Hold) error {
	call := c.calls.getCall(c.from.threadID)
	call.finish()
	call.retainAccess(c, hold, restartTimeout)
	return unix.ESTALE
}

// restartAndWait returns the error with which the request must fail, so that the caller waits without the kernel's locks.
func (c *accessCall) restartAndWait(call *systemCall, conflict *accesslock.ConflictError) error {
	for _, locked := range c.lockedNodes {
		if locked.isDirectory() {
			c.entries.expectRestart(locked)
			locked.names.restartDeadline.Store(int64(boottime.Now() + slowRestartTimeout))
		}
	}
	return call.startRestart(restart{names: c.names, isFromLookup: c.isLookup, prepare: func(from caller) {
		hold, err := c.waitAndHold(c.lifetime, from, conflict)
		if call.forgetRestartedRequest(); err == nil {
			call.retainAccess(c, hold, restartTimeout)
			return
		}
		// The restarted walk may fail, and then repeats no request.
		c.interruptions.Store(from.threadID, err)
		time.AfterFunc(restartTimeout, func() { c.interruptions.Delete(from.threadID) })
	}})
}

// isExempt is true for the mount's own requests, for those of unknown nodes, and where enforced locks are refused.
func (c *accessCall) isExempt() bool {
	return len(c.names) == 0 || c.passthrough.usesPassthrough() || c.sizes.isOwnRequest(c.from.threadID) || c.moves.isOwnThread(c.from.threadID)
}

// run calls operation under the locks. If handle is not nil, they last until the handle that it then has is released.
func (c *accessCall) run(handle *uint64, operation func() fuse.Status) fuse.Status {
	if c.isExempt() {
		return operation()
	}
	hold, err := c.acquireHold()
	if err != nil {
		return toStatus(err)
	}
	c.hold = hold
	status := operation()
	switch {
	case handle != nil && status.Ok():
		hold.KeepForHandle(*handle)
		c.accessLocks.FollowMove(c.lifetime, *handle) // A directory may have moved during the call.
	case status == fuse.Status(unix.ESTALE) && c.walked.target != nil: // The call has no second restart for a wait.
		c.calls.getCall(c.from.threadID).retainAccess(c, hold, restartTimeout)
	default:
		hold.Release()
	}
	if call := c.calls.findCall(c.from.threadID); call != nil && status != fuse.Status(unix.ESTALE) && call.getState().wasStale {
		call.finish()
	}
	return status
}

// Open implements fuse.RawFileSystem.
func (e *enforcer) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	call := e.newCall(cancel, &in.InHeader, in.Flags&(unix.O_ACCMODE|unix.O_TRUNC) != unix.O_RDONLY).addNode(in.NodeId)
	return call.run(&out.Fh, func() fuse.Status {
		if err := call.checkUncoveredWriters(call.walked.target); err != nil {
			return toStatus(err)
		}
		return e.fileSystem.Open(cancel, in, out)
	})
}

// OpenDir implements fuse.RawFileSystem.
func (e *enforcer) OpenDir(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if in.Flags&inspectionFlags == inspectionFlags {
		return e.fileSystem.OpenDir(cancel, in, out)
	}
	call := e.newCall(cancel, &in.InHeader, false).addNode(in.NodeId)
	// A path lock that lists a directory must not wait here. It cannot use O_NONBLOCK, which opendir(3) always sets.
	call.isNonblocking = in.Flags&unix.O_APPEND != 0
	return call.run(&out.Fh, func() fuse.Status { return e.fileSystem.OpenDir(cancel, in, out) })
}

// Create implements fuse.RawFileSystem.
func (e *enforcer) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	call := e.newCall(cancel, &in.InHeader, true).addChangedName(in.NodeId, name)
	return call.run(&out.Fh, func() fuse.Status { return e.fileSystem.Create(cancel, in, name, out) })
}

// Release implements fuse.RawFileSystem.
func (e *enforcer) Release(cancel <-chan struct{}, in *fuse.ReleaseIn) {
	e.accessLocks.ReleaseHandle(in.Fh)
	e.fileSystem.Release(cancel, in)
}

// ReleaseDir implements fuse.RawFileSystem.
func (e *enforcer) ReleaseDir(in *fuse.ReleaseIn) {
	e.accessLocks.ReleaseHandle(in.Fh)
	e.fileSystem.ReleaseDir(in)
}

// SetAttr implements fuse.RawFileSystem. Only truncate(2) changes a file's content without a handle.
func (e *enforcer) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if in.Valid&(fuse.FATTR_SIZE|fuse.FATTR_FH) != fuse.FATTR_SIZE {
		return e.fileSystem.SetAttr(cancel, in, out)
	}
	call := e.newCall(cancel, &in.InHeader, true).addNode(in.NodeId)
	call.access.IsTruncation = true
	for _, name := range call.names {
		call.lockedNodes = append(call.lockedNodes, name.parent)
	}
	return call.run(nil, func() fuse.Status { return e.fileSystem.SetAttr(cancel, in, out) })
}

// changeName runs operation, which changes name in the directory of header.
func (e *enforcer) changeName(cancel <-chan struct{}, header *fuse.InHeader, name string, operation func() fuse.Status) fuse.Status {
	return e.newCall(cancel, header, true).addChangedName(header.NodeId, name).run(nil, operation)
}

// Mkdir implements fuse.RawFileSystem.
func (e *enforcer) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return e.changeName(cancel, &in.InHeader, name, func() fuse.Status { return e.fileSystem.Mkdir(cancel, in, name, out) })
}

// Mknod implements fuse.RawFileSystem.
func (e *enforcer) Mknod(cancel <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return e.changeName(cancel, &in.InHeader, name, func() fuse.Status { return e.fileSystem.Mknod(cancel, in, name, out) })
}

// Symlink implements fuse.RawFileSystem.
func (e *enforcer) Symlink(cancel <-chan struct{}, header *fuse.InHeader, content, name string, out *fuse.EntryOut) fuse.Status {
	return e.changeName(cancel, header, name, func() fuse.Status { return e.fileSystem.Symlink(cancel, header, content, name, out) })
}

// Link implements fuse.RawFileSystem.
func (e *enforcer) Link(cancel <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	// The new name would make the file readable, so the call is also a reader of the old one.
	reader := e.newCall(cancel, &in.InHeader, false).addNode(in.Oldnodeid)
	writer := e.newCall(cancel, &in.InHeader, true).addChangedName(in.NodeId, name)
	reader.names, reader.lockedNodes = writer.names, writer.lockedNodes
	change := guardedChange{source: reader}
	return change.run(func() fuse.Status {
		return writer.run(nil, func() fuse.Status { return e.linkFile(&change, in, name, out) })
	})
}

// Unlink implements fuse.RawFileSystem.
func (e *enforcer) Unlink(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return e.changeEntries(cancel, header, 0, cachedEntry{header.NodeId, name})
}

// Rmdir implements fuse.RawFileSystem.
func (e *enforcer) Rmdir(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return e.changeEntries(cancel, header, unix.AT_REMOVEDIR, cachedEntry{header.NodeId, name})
}

// Rename implements fuse.RawFileSystem.
func (e *enforcer) Rename(cancel <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	return e.changeEntries(cancel, &in.InHeader, in.Flags, cachedEntry{in.NodeId, oldName}, cachedEntry{in.Newdir, newName})
}

// changeEntries removes one name, or renames the first of two. flags are those of unlinkat or renameat2.
func (e *enforcer) changeEntries(cancel <-chan struct{}, header *fuse.InHeader, flags uint32, names ...cachedEntry) fuse.Status {
	guarded := guardedChange{source: e.newCall(cancel, header, true)}
	for _, name := range names {
		guarded.source.addChangedName(name.parentID, name.name)
	}
	return guarded.run(func() fuse.Status {
		change := entryChange{fs: e.fileSystem, from: guarded.source.from, guarded: &guarded, header: header, flags: flags}
		if err := guarded.source.checkRemovedFile(flags); err != nil {
			return toStatus(err)
		}
		status := change.resolveParents(names)
		guarded.source.recordChangedNames(&change)
		if status.Ok() && change.isRename() {
			guarded.finishRename(&change)
		}
		return status
	})
}

// inheritedAccessTimeout bounds the delay of a new mount process by coverInheritedHandles.
const inheritedAccessTimeout = 10 * time.Second

// coverInheritedHandles takes the access locks of the files that a predecessor without enforcement has opened. It needs the closed gate.
func (fs *fileSystem) coverInheritedHandles(handles []savedHandle) {
	ctx, cancel := context.WithTimeout(fs.lifetime, inheritedAccessTimeout)
	defer cancel()
	uncoveredCount := 0
	for _, saved := range handles {
		header := fuse.InHeader{Caller: fuse.Caller{Pid: saved.ThreadID}}
		call := (&enforcer{fileSystem: fs}).newCall(nil, &header, saved.AccessMode != unix.O_RDONLY).addNode(saved.NodeID)
		call.access.Files, call.access.PassesWaiters = nil, true
		if hold, err := fs.accessLocks.TryHold(ctx, call.access); err == nil {
			hold.KeepForHandle(saved.ID)
		} else {
			uncoveredCount++
		}
	}
	if uncoveredCount > 0 {
		fs.warn(fmt.Sprintf("enforced tree locks will not wait for %d files that were opened before this process started", uncoveredCount))
	}
}

// getEntryAccessName returns the access name of the entry that leads to target. For the root it is that of a mount
// of the source's parent directory, or empty.
func (fs *fileSystem) getEntryAccessName(target *node) string {
	fs.mutex.Lock()
	parent, name := target.parent, target.name
	fs.mutex.Unlock()
	if parent != nil {
		return resource.FormatEntryAccessName(parent.inode, name)
	}
	var above unix.Statx_t
	if fs.source.pathInFileSystem == "/" || !fs.source.isInSameMount("..") ||
		unix.Statx(fs.source.descriptor, "..", fs.source.getStatFlags(), unix.STATX_INO, &above) != nil {
		return ""
	}
	return resource.FormatEntryAccessName(above.Ino, path.Base(fs.source.pathInFileSystem))
}

// listOuterEntries returns a name for each directory above the source, whose enforced tree lock another mount may have granted.
// That is its inode number, or its path in the file system if this machine has mounted only a part of that.
func (s *source) listOuterEntries() (entries []accesslock.Entry) {
	outerPath := s.pathInFileSystem
	for relativePath, directory := range s.iterateDirectories {
		if relativePath != "" && outerPath != "/" && s.isInSameMount(relativePath) {
			entries, outerPath = append(entries, accesslock.Entry{Inode: directory.inode}), path.Dir(outerPath)
		} else if relativePath != "" {
			break
		}
	}
	for len(outerPath) > 1 {
		outerPath = path.Dir(outerPath)
		entries = append(entries, accesslock.Entry{Name: outerPath[1:]})
	}
	return entries
}

// isInSameMount reports whether the source and the directory at relativePath have one mount.
func (s *source) isInSameMount(relativePath string) bool {
	var root, other unix.Statx_t
	return unix.Statx(s.descriptor, ".", s.getStatFlags(), unix.STATX_MNT_ID, &root) == nil &&
		unix.Statx(s.descriptor, relativePath, s.getStatFlags(), unix.STATX_MNT_ID, &other) == nil && root.Mnt_id == other.Mnt_id
}
