package lockfs

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/names"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// creation is one CREATE request.
type creation struct {
	entryName
	fs   *fileSystem
	from caller
	in   *fuse.CreateIn
	call *systemCall

	// The steps of the request set these fields.
	descriptor int
	isNew      bool
	child      *node
	opened     *handle
	// parentGrant is the sequence number of the parent's lock in EX under which the file was created, or zero.
	parentGrant uint64
}

// claimRestartedCreation is reentrant, since the lookup retains its pin for the CREATE.
func claimRestartedCreation(parent *node) claim {
	return claim{lockKey{parent, metaSlot}, loftlock.EX, lockcache.PriorityReentrant}
}

// Create implements fuse.RawFileSystem.
func (fs *fileSystem) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return fs.withDirectory(in.NodeId, func(parent *node) error {
		c := creation{
			entryName: entryName{parent, name}, fs: fs, from: newCaller(cancel, &in.InHeader), in: in,
			call: fs.calls.getCall(in.Pid), descriptor: noDescriptor,
		}
		err := c.openFile()
		if c.child != nil {
			defer fs.nodes.dropReference(c.child)
		}
		if err != nil {
			fs.closeOpenDescriptor(c.child, c.descriptor)
			if c.opened != nil {
				fs.uses.unpin(c.opened.pin)
			}
			return err
		}
		c.opened.descriptor = c.descriptor
		if err := fs.finishOpen(c.from, c.opened, in.Flags, &out.OpenOut); err != nil {
			return err
		}
		if err = c.reportFile(&out.EntryOut); err != nil {
			fs.releaseHandle(out.Fh)
			return err
		}
		fs.delayEntryReply(c.from, c.child, &out.EntryOut)
		return nil
	})
}

func (c *creation) openFile() (err error) {
	fs, required := c.fs, claimRestartedCreation(c.parent)
	if state := c.call.getState(); !state.restart.isCreation || !state.restart.isLastName(c.entryName) {
		required = fs.locks.claimDirectory(c.parent, names.Change)
	}
	if err = c.runWithParent(required); errors.Is(err, errNeedsExclusion) {
		err = c.runWithParent(claimMeta(c.parent, loftlock.EX))
	}
	if err == nil && c.opened == nil {
		c.opened, err = fs.startOpen(c.from, c.child, c.in.Flags)
	}
	if err != nil || c.isNew {
		return err
	}
	if c.descriptor, err = fs.openDescriptorForCall(c.from, c.child, c.in.Flags); err != nil || c.in.Flags&unix.O_TRUNC == 0 {
		return err
	}
	return fs.truncateOnOpen(c.from, c.child)
}

// runWithParent runs findOrCreateFile under required, which is the meta lock of the directory.
func (c *creation) runWithParent(required claim) error {
	pin, err := c.fs.pinLock(c.from, required)
	if err != nil {
		return err
	}
	defer pin.Unpin()
	if err = c.findOrCreateFile(required.isShared()); c.isNew && !required.isShared() {
		c.parentGrant = pin.Sequence()
	}
	if err != nil || !c.fs.source.isNFS {
		return err
	}
	if c.isNew {
		c.fs.addOpenDescriptor(c.child, c.descriptor, sourceOpen{c.fs.readThreadCredentials(), c.in.Flags&unix.O_ACCMODE != unix.O_RDONLY})
	}
	// Only the open lock keeps the file once the directory's lock is free.
	if c.opened, err = c.fs.startOpen(c.from, c.child, c.in.Flags); err == nil && c.isNew {
		c.fs.acceptNewAttributes(c.child)
	}
	return err
}

// reportFile lets the kernel cache a new file that no other node has been able to see.
func (c *creation) reportFile(out *fuse.EntryOut) error {
	fs, child := c.fs, c.child
	if c.parentGrant == 0 || c.in.NodeId != c.parent.id {
		return fs.reportEntry(c.entryName, child, false, out)
	}
	isCacheable := fs.entries.prepareLookup(c.from, c.parent, child)
	pins, isPinned := fs.locks.tryPinLocks(claimMeta(c.parent, loftlock.EX), claimMeta(child, loftlock.PR), claimData(child, loftlock.EX))
	defer pins.unpinAll()
	if !isPinned || pins[0].Sequence() != c.parentGrant || !fs.nodes.isNameOf(c.entryName, child) {
		return fs.reportEntry(c.entryName, child, false, out)
	}
	fs.mutex.Lock()
	child.sizeBarrier.unsubscribedGrant = pins[2].Sequence()
	fs.mutex.Unlock()
	err := fs.reportEntry(c.entryName, child, true, out)
	if err == nil && isCacheable {
		fs.entries.cacheReply(&c.in.InHeader, c.entryName, child, out)
	}
	return err
}

// findOrCreateFile needs the meta lock of the directory.
func (c *creation) findOrCreateFile(isShared bool) error {
	fs, in := c.fs, c.in
	c.call.finish()
	create := func() (err error) {
		flags := int(in.Flags&forwardedOpenFlags) | unix.O_CREAT | unix.O_EXCL | fs.source.getOpenFlags()
		c.descriptor, err = unix.Openat(c.parent.descriptor, c.name, flags, in.Mode)
		return err
	}
	err := fs.checkCreation(in.Caller, c.entryName)
	if err == nil {
		err = fs.removals.allocateSpace(func() error { return fs.runAsCreator(in.Caller, in.Umask, create) })
	}
	if c.isNew = err == nil; c.isNew {
		fs.discardOvertakenAttributes(c.parent)
		err = fs.publishDirectoryChange(c.parent)
	}
	switch {
	case err == nil && isShared: // The name may already lead to another file.
		c.child, err = fs.nodes.findOpenChild(c.entryName, c.descriptor)
	case err == nil || errors.Is(err, unix.EEXIST) && in.Flags&unix.O_EXCL == 0:
		if c.child, err = fs.nodes.findChild(c.parent, c.name, new(unix.Statx_t)); isShared && errors.Is(err, unix.ENOENT) {
			return errNeedsExclusion
		}
	}
	switch {
	case err != nil:
		return err
	case c.isNew:
		// One round trip then covers the writes, the change of mode or times, and the rename that usually follow.
		fs.locks.requestLocks([]claim{
			claimMeta(c.child, loftlock.EX), claimData(c.child, loftlock.EX), claimName(c.child, loftlock.EX),
			claimOpen(c.child, in.Flags&unix.O_ACCMODE != unix.O_RDONLY),
		}, (*lockcache.Entry).Request)
	case c.child.isDirectory():
		return unix.EISDIR
	case !c.child.isRegular() || in.Uid != fs.owner.Uid && !fs.source.isNFS:
		// Another node has created the name since the kernel's lookup. The kernel would neither follow a symbolic
		// link nor check the permission, which the source checks only for the user that this thread acts as.
		return c.call.startRestart(restart{names: []entryName{c.entryName}, isCreation: true})
	}
	return nil
}
