package lockfs

import (
	"errors"
	"runtime"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// runAsOwner runs create so that new files belong to owner. The kernel has
// checked the caller's permission, with its supplementary groups, so the thread
// keeps its capabilities.
func (fs *fileSystem) runAsOwner(owner fuse.Owner, create func() error) error {
	if owner == fs.owner || fs.owner.Uid != 0 {
		return create()
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := setThreadOwner(owner)
		if err == nil {
			err = create()
		}
		// If the credentials cannot be restored, the thread ends with this goroutine.
		if setThreadOwner(fs.owner) == nil {
			runtime.UnlockOSThread()
		}
		result <- err
	}()
	return <-result
}

// setThreadOwner sets the file system IDs of the thread and keeps its capabilities.
func setThreadOwner(owner fuse.Owner) error {
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var capabilities [2]unix.CapUserData
	if err := unix.Capget(&header, &capabilities[0]); err != nil {
		return err
	}
	err := errors.Join(unix.Setfsgid(int(owner.Gid)), unix.Setfsuid(int(owner.Uid)), unix.Capset(&header, &capabilities[0]))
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
// system. The source does it itself unless the mount runs as root.
func (fs *fileSystem) clearSetIDBits(descriptor int) error {
	if fs.owner.Uid != 0 {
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
