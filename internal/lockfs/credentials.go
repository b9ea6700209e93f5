package lockfs

import (
	"errors"
	"runtime"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// credentials are those of a caller, and remain usable after its exit. The zero value stands for the mount's own.
type credentials struct {
	fuse.Owner
	groupIDs []int
}

func (fs *fileSystem) readCredentials(from fuse.Caller) credentials {
	if fs.owner.Uid != 0 || from.Uid == 0 {
		return credentials{}
	}
	return credentials{from.Owner, readThreadGroups(from.Pid)}
}

// run calls operation on a thread that has the mount's own credentials. Unlike runAsCaller it gives up the capabilities
// that override permissions, so every file system checks them.
func (c credentials) run(operation func() error) error {
	if c.Uid == 0 {
		return operation()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ownGroupIDs, err := unix.Getgroups()
	if err == nil {
		err = unix.Setgroups(c.groupIDs)
	}
	if err != nil {
		return err
	}
	defer func() {
		checkRestoration(errors.Join(unix.Setfsuid(0), unix.Setfsgid(unix.Getegid()), unix.Setgroups(ownGroupIDs)))
	}()
	if err := errors.Join(unix.Setfsgid(int(c.Gid)), unix.Setfsuid(int(c.Uid))); err != nil {
		return err
	}
	return operation()
}
