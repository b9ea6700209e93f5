package lockfs

import (
	"errors"
	"fmt"
	"runtime"
	"strconv"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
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

// runAsCreator runs create so that new files belong to creator.
func (fs *fileSystem) runAsCreator(creator fuse.Caller, create func() error) error {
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
			err = unix.Setgroups(readThreadGroups(from.Pid)) // Unlike syscall.Setgroups, it changes one thread.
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

func readThreadGroups(threadID uint32) (groupIDs []int) {
	for _, text := range readThreadField(threadID, "status", "Groups") {
		if groupID, err := strconv.Atoi(text); err == nil {
			groupIDs = append(groupIDs, groupID)
		}
	}
	return groupIDs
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

// applyUmask returns the mode of a new file in parent. A default access control list replaces umask.
func applyUmask(parent *node, mode, umask uint32) uint32 {
	if length, _ := unix.Getxattr(parent.getPath(), "system.posix_acl_default", nil); length > 0 {
		return mode
	}
	return mode &^ umask
}

// clearSetIDBits does what a write by an unprivileged user does on a local file
// system. The source does it itself unless the file was opened as root.
func (fs *fileSystem) clearSetIDBits(descriptor int) error {
	if fs.owner.Uid != 0 || fs.source.isNFS {
		return nil
	}
	var stat unix.Stat_t
	if err := unix.Fstat(descriptor, &stat); err != nil {
		return err
	}
	cleared := uint32(unix.S_ISUID)
	if stat.Mode&unix.S_IXGRP != 0 {
		cleared |= unix.S_ISGID
	}
	if stat.Mode&cleared == 0 {
		return nil
	}
	return unix.Fchmod(descriptor, stat.Mode&^cleared&^unix.S_IFMT)
}
