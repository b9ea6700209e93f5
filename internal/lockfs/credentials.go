package lockfs

import (
	"errors"
	"runtime"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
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
	return credentials{from.Owner, callerinfo.ReadGroups(from.Pid)}
}

// readNFSCredentials returns the credentials with which the mount uses the source for from outside a request.
func (fs *fileSystem) readNFSCredentials(from fuse.Caller) credentials {
	if !fs.source.isNFS {
		return credentials{}
	}
	return fs.readCredentials(from)
}

// readThreadCredentials returns the credentials with which the calling thread uses the source.
func (fs *fileSystem) readThreadCredentials() credentials {
	userID, _ := unix.SetfsuidRetUid(-1) // An invalid ID reads the current one.
	if fs.owner.Uid != 0 || userID == 0 {
		return credentials{}
	}
	groupID, _ := unix.SetfsgidRetGid(-1)
	groupIDs, _ := unix.Getgroups() // It fails only if the groups change meanwhile.
	return credentials{fuse.Owner{Uid: uint32(userID), Gid: uint32(groupID)}, groupIDs}
}

// isDenial reports whether other credentials could avoid err.
func isDenial(err error) bool { return errors.Is(err, unix.EACCES) || errors.Is(err, unix.EPERM) }

// retryAsOwner runs operation, which the mount needs for itself. If it is denied, root's mount repeats it as the owner of target.
func (fs *fileSystem) retryAsOwner(target *node, operation func() error) error {
	err := operation()
	var stat unix.Statx_t
	if !isDenial(err) || fs.owner.Uid != 0 || readStat(target.descriptor, "", &stat) != nil {
		return err
	}
	return credentials{Owner: fuse.Owner{Uid: stat.Uid, Gid: stat.Gid}}.runOnOwnThread(operation)
}

// getCheckedCredentials returns the credentials with which the source must check a change of nodes, whose meta locks
// the caller has pinned. The kernel has checked it before that, and another node may have changed a permission since.
// The result is zero if the change needs no further check.
func (fs *fileSystem) getCheckedCredentials(from fuse.Caller, nodes ...*node) credentials {
	if fs.source.isNFS || fs.owner.Uid != 0 || from.Uid == 0 || from.Pid == 0 {
		return credentials{} // The request already runs as the caller, or the caller's groups are unknown.
	}
	const changeBits = unix.S_IWUSR | unix.S_IXUSR
	for _, changed := range nodes {
		var stat unix.Statx_t
		if changed == nil || readStat(changed.descriptor, "", &stat) != nil ||
			stat.Uid == from.Uid && (!changed.isDirectory() || stat.Mode&changeBits == changeBits) {
			continue
		}
		if !hasCapability(from, unix.CAP_DAC_OVERRIDE, stat.Uid) && !hasCapability(from, unix.CAP_FOWNER, stat.Uid) {
			return fs.readCredentials(from)
		}
	}
	return credentials{}
}

// checkCreation repeats the kernel's check that from may add name. EEXIST replaces a refusal if the name exists. The caller
// has pinned the meta lock of the directory.
func (fs *fileSystem) checkCreation(from fuse.Caller, name entryName) error {
	parent := name.parent
	user := fs.getCheckedCredentials(from, parent)
	if user.Uid == 0 {
		return nil
	}
	err := user.run(func() error {
		return unix.Faccessat(parent.descriptor, ".", unix.W_OK|unix.X_OK, unix.AT_EACCESS)
	})
	if err != nil && readStat(parent.descriptor, name.name, new(unix.Statx_t)) == nil {
		return unix.EEXIST
	}
	return err
}

// runOnOwnThread is run for a calling thread that may have the credentials of another user.
func (c credentials) runOnOwnThread(operation func() error) error {
	finished := make(chan error)
	go func() { finished <- c.run(operation) }()
	return <-finished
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
