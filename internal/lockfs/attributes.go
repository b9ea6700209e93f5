package lockfs

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// preferredIOBytes is st_blksize. Every write is a request, so programs should use large buffers.
const preferredIOBytes = 256 << 10

// claimAttributes returns the locks that keep the attributes of target
// constant. The write lock covers the size and the times that a write changes.
func claimAttributes(target *node) []claim {
	if target.isRegular() {
		return []claim{claimMeta(target, loftlock.PR), claimData(target, loftlock.PR)}
	}
	return []claim{claimMeta(target, loftlock.PR)}
}

// reportAttributes fills out and returns the cache timeout, which is zero unless the caller has pinned
// claimAttributes, as isLocked says.
func (fs *fileSystem) reportAttributes(target *node, isLocked bool, out *fuse.Attr) (timeout time.Duration, err error) {
	if isLocked {
		fs.sizes.waitForRefreshes(target)
	}
	target.size.mutex.Lock()
	err = fs.readReportedAttributes(target, isLocked, out)
	target.size.mutex.Unlock()
	if err != nil || !isLocked {
		return 0, err
	}
	out.Nlink = fs.hidden.countVisibleLinks(target, out.Nlink)
	fs.mutex.Lock()
	target.cache.hasAttributes = [...]bool{metaSlot: true, writeSlot: target.isRegular()}
	fs.mutex.Unlock()
	return fs.notifier.getAttributeTimeout(target, out), nil
}

// readReportedAttributes fills out for a reply, and needs the size's mutex.
//
// A reply with a new size makes its receiver zero the cached data past that size, at an unknown later time. So while
// the file is open, only synchronizeSize changes the size. The kernel shows nobody a reply without locks.
func (fs *fileSystem) readReportedAttributes(target *node, isLocked bool, out *fuse.Attr) error {
	bounds := &target.size
	fs.mutex.Lock()
	isOpen := target.isRegular() && target.handleCount > 0 && bounds.isReported
	fs.mutex.Unlock()
	// readAttributes reports a failure of the source.
	isSynchronized := isOpen && isLocked && fs.sizes.synchronizeSizeLocked(caller{}, target) == nil
	if err := readAttributes(target, out); err != nil {
		return err
	}
	if isSynchronized { // A local write may have extended the source since.
		out.Size = min(out.Size, bounds.maximum)
	}
	if isOpen && !isLocked && (bounds.isExactly(bounds.minimum) || fs.pages.hasPageRequest(target)) {
		out.Size = bounds.getExpectedSize()
	}
	if reported := (permissions{out.Mode, out.Owner}); reported != bounds.permissions {
		// The first reply creates the inode, except that of the root, which starts with mode 0.
		bounds.permissions, bounds.mayHaveOldPermissions = reported, bounds.isReported || target == fs.root
	}
	bounds.addCandidate(out.Size)
	return nil
}

// reportChangedAttributes is reportAttributes without locks, for a reply that the kernel never discards.
func (fs *fileSystem) reportChangedAttributes(call threadCall, target *node, out *fuse.Attr) error {
	target.size.mutex.Lock()
	defer target.size.mutex.Unlock()
	err := fs.readReportedAttributes(target, false, out)
	if err == nil && target.isRegular() {
		target.size.recordReply(call, out.Size)
	}
	return err
}

func readAttributes(target *node, out *fuse.Attr) error {
	var stat unix.Statx_t
	err := readStatWithFlags(target.descriptor, "", target.getStatFlags(), &stat)
	*out = fuse.Attr{
		Ino: stat.Ino, Size: stat.Size, Blocks: stat.Blocks, Blksize: preferredIOBytes,
		Atime: uint64(stat.Atime.Sec), Mtime: uint64(stat.Mtime.Sec), Ctime: uint64(stat.Ctime.Sec),
		Atimensec: stat.Atime.Nsec, Mtimensec: stat.Mtime.Nsec, Ctimensec: stat.Ctime.Nsec,
		Mode: uint32(stat.Mode), Nlink: stat.Nlink, Owner: fuse.Owner{Uid: stat.Uid, Gid: stat.Gid},
		Rdev: uint32(unix.Mkdev(stat.Rdev_major, stat.Rdev_minor)),
	}
	return err
}

// GetAttr implements fuse.RawFileSystem.
func (fs *fileSystem) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	from := newCaller(cancel, &in.InHeader)
	fs.calls.prepareRestart(from)
	return fs.nodes.withNode(in.NodeId, func(target *node) error {
		defer fs.waitForUnlink(from, target)
		if isAnswered, err := fs.sizes.answerOwnRequest(from, target, &out.Attr); isAnswered {
			return err
		}
		target.size.observeRequest(from)
		target.cache.readers.observeRequest(from)
		defer target.size.history.observeRequest(from)
		if in.NodeId == fs.root.id { // It has no lookup.
			if err := from.waitForChannel(fs.lifetime, fs.moves.watchDirectory(target, in.Caller)); err != nil {
				return err
			}
		}
		if err := target.names.lastChange.Load().waitForKernel(from, target); err != nil {
			return err
		}
		if precedesRead := in.Flags()&fuse.FUSE_GETATTR_FH != 0; precedesRead && !fs.canMapDirectFiles.Load() {
			defer fs.writeCalls.waitForCachedWrite(target)
		}
		err := fs.fillAttributeReply(from, target, in, out)
		// The kernel discards every reply during a local truncation, which may be waiting for the pins.
		for deadline := time.Now().Add(blockedReadTimeout); errors.Is(err, errOldPermissions); {
			if fs.pages.hasChangeRequest(target) && target.isRegular() {
				deadline = time.Now().Add(blockedReadTimeout)
			}
			if time.Now().After(deadline) || from.isKilled() {
				return nil
			}
			time.Sleep(sizeRetryInterval)
			err = fs.fillAttributeReply(from, target, in, out)
		}
		if isCheckOfRemovedDirectory(in.Pid, target, err) {
			out.Attr, err = fuse.Attr{Ino: target.inode, Mode: unix.S_IFDIR | unix.S_IRWXU, Owner: in.Owner}, nil
		}
		return err
	})
}

// errOldPermissions says that a reply is complete, but that the kernel may not apply its mode and owner.
var errOldPermissions = errors.New("the kernel may have old permissions")

// fillAttributeReply returns only while the kernel has no outdated negative entry in target.
func (fs *fileSystem) fillAttributeReply(from caller, target *node, in *fuse.GetAttrIn, out *fuse.AttrOut) error {
	for {
		err := fs.readAttributeReply(from, target, in, out)
		hasWaited, waitErr := fs.missing.waitForFlush(from, target)
		if !hasWaited || waitErr != nil {
			return cmp.Or(waitErr, err)
		}
	}
}

func (fs *fileSystem) readAttributeReply(from caller, target *node, in *fuse.GetAttrIn, out *fuse.AttrOut) error {
	claims := claimAttributes(target)
	claims[0] = fs.locks.claimMetaForRead(target)
	isShared := claims[0].isShared()
	return fs.sizes.withSizeLocks(from, target, func() error {
		timeout, err := fs.reportAttributes(target, true, &out.Attr)
		if isShared {
			timeout = 0
		}
		if fs.isRenameThroughAlias(&in.InHeader, target) {
			out.Mode, timeout = out.Mode|writeBits, 0
		}
		out.SetTimeout(target.limitAttributeTimeout(in.NodeId, timeout))
		if err == nil && in.NodeId == target.id && isSizeDeferred(fs.sizes.synchronizePermissions(from, target)) {
			return errOldPermissions
		}
		return err
	}, claims...)
}

// SetAttr implements fuse.RawFileSystem. The kernel implements O_TRUNC with it.
func (fs *fileSystem) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return fs.nodes.withNode(in.NodeId, func(target *node) error {
		from := newCaller(cancel, &in.InHeader)
		call := newThreadCall(from, fusedev.Opcode(in.Opcode), target)
		target.size.beginChange()
		size, isTruncation := in.GetSize()
		if !isTruncation {
			return fs.setMetadata(from, target, call, in, &out.Attr)
		}
		if in.Valid&fuse.FATTR_FH != 0 && target.isWriteRollback(from, size) {
			return unix.EINTR // The kernel ignores it.
		}
		if in.Valid&fuse.FATTR_FH == 0 { // truncate(2) also fails for a running program.
			pin, err := fs.uses.pinOpenLock(from, claimOpen(target, true))
			if err != nil {
				return err
			}
			defer fs.uses.unpin(pin)
		}
		return fs.truncateFile(from, target, call, size, func() error {
			if err := fs.changeAttributes(target, in); err != nil {
				return err
			}
			return errors.Join(fs.clearSetIDBits(in.Caller, target), readAttributes(target, &out.Attr))
		})
	})
}

// setMetadata is SetAttr without a size. The kernel permits chmod, for example, by the owner that it has cached. So a
// new owner ends the cached entries of other nodes, and is published like a size to those that have the file open.
func (fs *fileSystem) setMetadata(from caller, target *node, call threadCall, in *fuse.SetAttrIn, out *fuse.Attr) error {
	if in.Valid&fuse.FATTR_MTIME != 0 { // The writeback of an earlier store would replace the time.
		fs.pages.writeDirtyPages(target, allPages)
		if err := fs.pages.writeRemotePages(from, target); err != nil {
			return err
		}
	}
	claims, dataClaim := []claim{claimMeta(target, loftlock.EX)}, claimData(target, loftlock.EX)
	if in.Valid&(fuse.FATTR_UID|fuse.FATTR_GID) != 0 {
		claims = append(claims, claimName(target, loftlock.EX))
		if target.isRegular() {
			claims = append(claims, dataClaim)
		}
	}
	pins, err := fs.locks.pinLocks(from, claims...)
	if err != nil {
		return err
	}
	var previous unix.Statx_t
	userID, hasUserID := in.GetUID()
	hasNewOwner := hasUserID && (target.isDirectory() || target.isFIFO()) &&
		readStat(target.descriptor, "", &previous) == nil && previous.Uid != userID
	defer func() {
		if pins.unpinAll(); hasNewOwner && err == nil {
			fs.moves.publishOwner(from, target)
		}
	}()
	if !fs.isCheckedBySource() {
		err = checkAttributeChange(target, in)
	}
	if err == nil {
		err = fs.changeAttributes(target, in)
		fs.resumeDirectIO(target)
	}
	if index := slices.Index(claims, dataClaim); err == nil && index >= 0 {
		err = fs.sizes.publishSize(target, pins[index])
	}
	if err != nil {
		return err
	}
	return fs.reportChangedAttributes(call, target, out)
}

// truncateFile runs truncate, which gives target the size that the reply to call reports.
//
// The kernel stops writeback during a truncation, and the revocation of the
// write lock waits for writeback. So a truncation takes only that lock.
func (fs *fileSystem) truncateFile(from caller, target *node, call threadCall, size uint64, truncate func() error) error {
	pin, err := fs.sizes.pinForGrowth(target, size, func() (lockcache.Pin, error) { return fs.pinForWriteback(from, target) },
		lockcache.Pin.Unpin)
	if err != nil {
		return err
	}
	defer pin.Unpin()
	if err := fs.waitUntilActive(from); err != nil { // pinForWriteback does not wait for that.
		return err
	}
	target.size.mutex.Lock()
	if err = truncate(); err == nil {
		target.size.recordReply(call, size)
	}
	fs.resumeDirectIO(target)
	target.size.mutex.Unlock()
	if err != nil {
		return err
	}
	return fs.sizes.publishSize(target, pin)
}

// truncateOnOpen implements O_TRUNC for a creation that has found an existing file.
func (fs *fileSystem) truncateOnOpen(from caller, target *node) error {
	return fs.truncateFile(from, target, newThreadCall(from, fusedev.OpcodeCreate, target), 0,
		func() error { return emptyFile(target) })
}

// isOpenOfEmptyFile tells O_TRUNC from truncate(2), whose request is the same, where their results can differ.
func isOpenOfEmptyFile(threadID uint32, target *node) bool {
	if size, err := readSize(target.descriptor); err != nil || size > 0 {
		return false
	}
	number, _, _ := callerinfo.ReadCallArguments(threadID)
	return number != unix.SYS_TRUNCATE
}

// emptyFile uses O_TRUNC, which unlike truncate(2) sets the times of an empty file on every file system.
func emptyFile(target *node) error {
	descriptor, err := unix.Open(target.getPath(), unix.O_WRONLY|unix.O_TRUNC|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

func (fs *fileSystem) changeAttributes(target *node, in *fuse.SetAttrIn) (err error) {
	if in.Valid&(fuse.FATTR_UID|fuse.FATTR_GID) != 0 {
		userID, _ := in.GetUID()
		groupID, _ := in.GetGID()
		err = unix.Fchownat(target.descriptor, "", int(int32(userID)), int(int32(groupID)), unix.AT_EMPTY_PATH)
	}
	if mode, isSet := in.GetMode(); isSet && err == nil {
		if err = unix.Chmod(target.getPath(), mode); errors.Is(err, unix.EPERM) && clearsOnlySetIDBits(target, mode) {
			err = nil // A source that checks the caller clears them during the write.
		}
	}
	if size, isSet := in.GetSize(); isSet && err == nil {
		switch handleID, hasHandle := in.GetFh(); {
		case hasHandle:
			err = unix.Ftruncate(fs.getHandle(handleID).descriptor, int64(size))
		case size == 0 && isOpenOfEmptyFile(in.Pid, target):
			err = emptyFile(target)
		default:
			err = unix.Truncate(target.getPath(), int64(size))
		}
	}
	if in.Valid&(fuse.FATTR_ATIME|fuse.FATTR_MTIME) == 0 || err != nil {
		return err
	}
	if in.Valid&fuse.FATTR_SIZE != 0 {
		return nil // The truncation has set the times.
	}
	return unix.UtimesNano(target.getPath(), []unix.Timespec{
		encodeTime(in.Valid&fuse.FATTR_ATIME != 0, in.Valid&fuse.FATTR_ATIME_NOW != 0, in.Atime, in.Atimensec),
		encodeTime(in.Valid&fuse.FATTR_MTIME != 0, in.Valid&fuse.FATTR_MTIME_NOW != 0, in.Mtime, in.Mtimensec),
	})
}

func encodeTime(isSet, isNow bool, seconds uint64, nanoseconds uint32) unix.Timespec {
	switch {
	case !isSet:
		return unix.Timespec{Nsec: unix.UTIME_OMIT}
	case isNow:
		return unix.Timespec{Nsec: unix.UTIME_NOW}
	}
	return unix.Timespec{Sec: int64(seconds), Nsec: int64(nanoseconds)}
}

// withMetaLock runs operation on the node of header with its meta lock pinned in mode. A shared directory needs only CR for PR.
func (fs *fileSystem) withMetaLock(
	cancel <-chan struct{}, header *fuse.InHeader, mode loftlock.Mode, operation func(*node) error,
) fuse.Status {
	return fs.nodes.withNode(header.NodeId, func(target *node) error {
		required := claimMeta(target, mode)
		if mode == loftlock.PR {
			required = fs.locks.claimMetaForRead(target)
		}
		return fs.locks.withLocks(newCaller(cancel, header), func() error { return operation(target) }, required)
	})
}

// Readlink implements fuse.RawFileSystem. A link's content is immutable and needs no lock.
func (fs *fileSystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) (content []byte, status fuse.Status) {
	status = fs.nodes.withNode(header.NodeId, func(target *node) error {
		if target.isDirectory() {
			content = fs.readRetryLink(header.Pid, target)
			return nil
		}
		buffer := make([]byte, unix.PathMax)
		length, err := unix.Readlinkat(target.descriptor, "", buffer)
		content = buffer[:max(length, 0)]
		return err
	})
	return content, status
}
