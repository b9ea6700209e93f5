package lockfs

import (
	"errors"
	"maps"
	"os"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// The open descriptors of a file change what an NFS client does with it, in two ways:
//
//   - It replaces a name through which a descriptor is open in two steps, of which the first renames it to .nfsXXXX.
//   - It takes each change of a file that is open for writing for its own, and keeps the cached ACL, extended attributes and
//     permissions, unless the last I/O on the file was direct.

// sourceOpen is how a descriptor of a handle was opened.
type sourceOpen struct {
	user       credentials
	isWritable bool
}

// useDescriptors keeps the descriptors of a file on their name until endUse, or the names in a directory on their files. The
// caller must not wait for the cluster meanwhile, nor call it again for the same node.
func (fs *fileSystem) useDescriptors(target *node) (endUse func()) {
	if !fs.source.isNFS {
		return func() {}
	}
	target.source.useMutex.RLock()
	return target.source.useMutex.RUnlock
}

// excludeDescriptorUse waits for each endUse of useDescriptors, and delays further uses until endExclusion.
func (fs *fileSystem) excludeDescriptorUse(target *node) (endExclusion func()) {
	if !fs.source.isNFS {
		return func() {}
	}
	target.source.useMutex.Lock()
	return target.source.useMutex.Unlock
}

// openDescriptor opens target with flags for a handle, as the user of the calling thread. closeOpenDescriptor undoes it.
func (fs *fileSystem) openDescriptor(target *node, flags uint32) (int, error) {
	defer fs.useDescriptors(target)()
	descriptor, err := fs.reopenFile(target, flags)
	if err == nil && fs.source.isNFS {
		fs.addOpenDescriptor(target, descriptor, sourceOpen{fs.readThreadCredentials(), flags&unix.O_ACCMODE != unix.O_RDONLY})
	}
	return descriptor, err
}

// openDescriptorForCall is openDescriptor with any flags. No other node changes the metadata until startDirectIO has run.
func (fs *fileSystem) openDescriptorForCall(from caller, target *node, flags uint32) (int, error) {
	if fs.source.isNFS && flags&unix.O_ACCMODE != unix.O_RDONLY {
		pin, err := fs.pinLock(from, claimMeta(target, loftlock.PR))
		if err != nil {
			return noDescriptor, err
		}
		defer pin.Unpin()
	}
	return fs.openDescriptor(target, flags)
}

// addOpenDescriptor is for an NFS source.
func (fs *fileSystem) addOpenDescriptor(target *node, descriptor int, open sourceOpen) {
	if open.isWritable {
		startDirectIO(descriptor)
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if target.source.opens == nil {
		target.source.opens = map[int]sourceOpen{}
	}
	target.source.opens[descriptor] = open
}

// closeOpenDescriptor closes descriptor, which may be noDescriptor. target is nil if it has not been found.
func (fs *fileSystem) closeOpenDescriptor(target *node, descriptor int) {
	if fs.source.isNFS && target != nil && descriptor != noDescriptor {
		defer fs.useDescriptors(target)()
		fs.mutex.Lock()
		if delete(target.source.opens, descriptor); len(target.source.opens) == 0 {
			target.source.opens = nil
		}
		fs.mutex.Unlock()
	}
	closeDescriptor(descriptor)
}

// startDirectIO makes the NFS client count the I/O on the file of descriptor, which is writable, as direct. It does so before
// it reads the buffer, whose address is invalid. So the write fails without a request.
func startDirectIO(descriptor int) {
	_, _, _ = unix.Syscall6(unix.SYS_PWRITE64, uintptr(descriptor), 0, 1, 0, 0, 0)
}

// resumeDirectIO follows a change of the attributes of target, an allocation or a copy, each of which can undo startDirectIO.
func (fs *fileSystem) resumeDirectIO(target *node) {
	if !fs.source.isNFS {
		return
	}
	duplicate := noDescriptor
	fs.mutex.Lock()
	for descriptor, open := range target.source.opens {
		if open.isWritable {
			duplicate, _ = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0) // A failure gives noDescriptor.
			break
		}
	}
	fs.mutex.Unlock()
	if duplicate != noDescriptor {
		startDirectIO(duplicate)
		closeDescriptor(duplicate)
	}
}

// isOpenThrough reports whether the descriptors of file, which all come from its own, are open through name.
func isOpenThrough(file *node, name entryName) bool {
	directoryPath, directoryErr := os.Readlink(name.parent.getPath())
	filePath, fileErr := os.Readlink(file.getPath())
	return directoryErr != nil || fileErr != nil || filePath == directoryPath+"/"+name.name
}

// moveDescriptors opens all descriptors of file again through name, which is a link to it, or changes none.
func (fs *fileSystem) moveDescriptors(file *node, name entryName) (err error) {
	defer fs.excludeDescriptorUse(file)()
	link, err := unix.Openat(name.parent.descriptor, name.name, pathFlags, 0)
	if err != nil {
		return err
	}
	replacements := map[int]int{file.descriptor: link}
	defer func() {
		for _, replacement := range replacements {
			closeDescriptor(replacement)
		}
	}()
	fs.mutex.Lock()
	opens := maps.Clone(file.source.opens)
	fs.mutex.Unlock()
	for descriptor, open := range opens {
		if err := open.user.runOnOwnThread(func() error {
			flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
			if err == nil {
				replacements[descriptor], err = unix.Open(getDescriptorPath(link), flags&forwardedOpenFlags|fs.source.getOpenFlags(), 0)
			}
			return err
		}); err != nil {
			return err
		}
	}
	for descriptor, replacement := range replacements {
		err = errors.Join(err, unix.Dup3(replacement, descriptor, unix.O_CLOEXEC))
	}
	return err
}
