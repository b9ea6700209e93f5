package lockfs

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

const (
	setIDBits = unix.S_ISUID | unix.S_ISGID
	// aclNamePrefix starts the names of the extended attributes of POSIX access control lists.
	aclNamePrefix = "system.posix_acl_"
)

// needsCallerCredentials reports whether an NFS server checks the credentials of the thread that handles opcode.
// It may map root to nobody. The other requests use the credentials of their open file, or none.
func needsCallerCredentials(opcode fusedev.Opcode) bool {
	switch opcode {
	case fusedev.OpcodeRead, fusedev.OpcodeWrite, fusedev.OpcodeFlush, fusedev.OpcodeRelease,
		fusedev.OpcodeSetLock, fusedev.OpcodeSetLockWait,
		fusedev.OpcodeInit, fusedev.OpcodeForget, fusedev.OpcodeBatchForget, fusedev.OpcodeInterrupt:
		return false
	}
	return true
}

// runAsCreator runs create so that new files belong to creator, and the source applies umask unless an inherited
// access control list replaces it.
func (fs *fileSystem) runAsCreator(creator fuse.Caller, umask uint32, create func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Unshare(unix.CLONE_FS); err != nil { // The thread now has its own umask.
		return err
	}
	defer unix.Umask(unix.Umask(int(umask)))
	if fs.source.isNFS {
		return create() // handleRequest has changed the credentials.
	}
	return fs.runAsCaller(creator, create)
}

// runAsCaller runs operation with the file system IDs of from, if the mount runs as root. The kernel has checked the
// caller's permission, so the thread keeps its capabilities. Only an NFS server needs the supplementary groups.
func (fs *fileSystem) runAsCaller(from fuse.Caller, operation func() error) (err error) {
	if from.Owner == fs.owner || fs.owner.Uid != 0 {
		return operation()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if fs.source.isNFS {
		ownGroups, err := unix.Getgroups()
		if err == nil {
			err = unix.Setgroups(callerinfo.ReadGroups(from.Pid)) // Unlike syscall.Setgroups, it changes one thread.
		}
		if err != nil {
			return err
		}
		defer func() { checkRestoration(unix.Setgroups(ownGroups)) }()
	}
	defer func() { checkRestoration(setThreadOwner(fs.owner)) }()
	if err := setThreadOwner(from.Owner); err != nil {
		return err
	}
	return operation()
}

func checkRestoration(err error) {
	if err != nil {
		panic(fmt.Sprintf("restore the credentials of thread %d: %v", unix.Gettid(), err))
	}
}

// setThreadOwner sets the file system IDs of the thread and keeps its capabilities.
func setThreadOwner(owner fuse.Owner) error {
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var capabilities [2]unix.CapUserData
	if err := unix.Capget(&header, &capabilities[0]); err != nil {
		return err
	}
	err := errors.Join(unix.Setfsgid(int(owner.Gid)), unix.Setfsuid(int(owner.Uid)),
		unix.Capset(&header, &capabilities[0]))
	// These calls never report a failure, and an invalid ID reads the current one.
	userID, _ := unix.SetfsuidRetUid(-1)
	groupID, _ := unix.SetfsgidRetGid(-1)
	if uint32(userID) != owner.Uid || uint32(groupID) != owner.Gid {
		return unix.EPERM
	}
	return err
}

func isGroupMember(from fuse.Caller, groupID uint32) bool {
	return from.Gid == groupID || slices.Contains(callerinfo.ReadGroups(from.Pid), int(groupID))
}

// hasCapability reports whether from has capability in a user namespace that contains userID.
func hasCapability(from fuse.Caller, capability int, userID uint32) bool {
	capabilities, isKnown := callerinfo.ReadNumber(from.Pid, "status", "CapEff", 16)
	if !isKnown || capabilities&(1<<capability) == 0 {
		return !isKnown && from.Uid == 0
	}
	for line := range strings.Lines(callerinfo.ReadFile(from.Pid, "uid_map")) {
		var innerID, firstID, count uint32
		if _, err := fmt.Sscan(line, &innerID, &firstID, &count); err == nil && userID-firstID < count {
			return true
		}
	}
	return from.Uid == 0 // The map of this process's own namespace shows the IDs of its parent.
}

// checkOwner fails unless from owns the file of stat or has capability. The kernel checks that too, but with the owner
// that it has cached, even if it has expired.
func checkOwner(from fuse.Caller, stat *unix.Statx_t, capability int) error {
	if from.Uid == stat.Uid || hasCapability(from, capability, stat.Uid) {
		return nil
	}
	return unix.EPERM
}

// checkAttributeChange repeats the kernel's checks of the owner for in. The caller has pinned the meta lock of target.
func checkAttributeChange(target *node, in *fuse.SetAttrIn) error {
	var stat unix.Statx_t
	if err := readStat(target.descriptor, "", &stat); err != nil {
		return err
	}
	if userID, isSet := in.GetUID(); isSet && userID != stat.Uid && !hasCapability(in.Caller, unix.CAP_CHOWN, stat.Uid) {
		return unix.EPERM
	}
	if in.Valid&(fuse.FATTR_UID|fuse.FATTR_GID) != 0 {
		return checkOwner(in.Caller, &stat, unix.CAP_CHOWN)
	}
	mode, hasMode := in.GetMode()
	if hasMode && !clearsOnlySetIDBits(target, mode) ||
		in.Valid&(fuse.FATTR_ATIME|fuse.FATTR_ATIME_NOW) == fuse.FATTR_ATIME ||
		in.Valid&(fuse.FATTR_MTIME|fuse.FATTR_MTIME_NOW) == fuse.FATTR_MTIME {
		return checkOwner(in.Caller, &stat, unix.CAP_FOWNER)
	}
	return nil
}

// clearsOnlySetIDBits reports whether mode is one that the kernel gives target in the name of any writer.
func clearsOnlySetIDBits(target *node, mode uint32) bool {
	var stat unix.Statx_t
	err := readStat(target.descriptor, "", &stat)
	changedBits := mode ^ uint32(stat.Mode)&^unix.S_IFMT
	return err == nil && changedBits != 0 && changedBits&^setIDBits == 0 && changedBits&mode == 0
}

// changeExtendedAttribute runs changeSource, which sets or removes name, with the rules for from and not for this process.
func (fs *fileSystem) changeExtendedAttribute(from fuse.Caller, target *node, name string, changeSource func() error) error {
	defer fs.discardOvertakenAttributes(target)
	change := func() error { return fs.changeCachedAttribute(target, changeSource) }
	if !strings.HasPrefix(name, aclNamePrefix) || fs.isCheckedBySource() {
		return change()
	}
	var stat unix.Statx_t
	if err := readStat(target.descriptor, "", &stat); err != nil {
		return err
	}
	if err := checkOwner(from, &stat, unix.CAP_FOWNER); err != nil {
		return err
	}
	if err := change(); err != nil || name != accessACLName || stat.Mode&unix.S_ISGID == 0 ||
		isGroupMember(from, stat.Gid) || hasCapability(from, unix.CAP_FSETID, stat.Uid) {
		return err
	}
	if err := readStat(target.descriptor, "", &stat); err != nil {
		return err
	}
	return unix.Chmod(target.getPath(), uint32(stat.Mode)&^(unix.S_IFMT|unix.S_ISGID))
}

// isCheckedBySource reports whether the source sees the caller's own privileges.
func (fs *fileSystem) isCheckedBySource() bool { return fs.owner.Uid != 0 || fs.source.isNFS }

// clearSetIDBits precedes a change of the data of target, and does what a local file system does for from.
func (fs *fileSystem) clearSetIDBits(from fuse.Caller, target *node) error {
	var stat unix.Statx_t
	flags := unix.AT_EMPTY_PATH | fs.source.getStatFlags() // An NFS server clears them, so only the mode that the kernel may have matters.
	if err := unix.Statx(target.descriptor, "", flags, unix.STATX_MODE|unix.STATX_GID, &stat); err != nil ||
		stat.Mode&setIDBits == 0 || hasCapability(from, unix.CAP_FSETID, 0) {
		return err
	}
	mode := uint32(stat.Mode) &^ (unix.S_IFMT | unix.S_ISUID)
	if mode&unix.S_IXGRP != 0 || !isGroupMember(from, stat.Gid) {
		mode &^= unix.S_ISGID
	}
	target.cache.hasOutdatedMode.Store(true)
	if fs.isCheckedBySource() {
		return nil
	}
	return unix.Chmod(target.getPath(), mode)
}
