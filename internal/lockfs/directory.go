package lockfs

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// Lookup implements fuse.RawFileSystem. A missing name is not cached.
func (fs *fileSystem) Lookup(
	cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut,
) fuse.Status {
	return fs.withMetaLock(cancel, header, loftlock.PR, func(parent *node) error {
		child, err := fs.findChild(parent, name, new(unix.Statx_t))
		if err != nil {
			return err
		}
		defer fs.dropReference(child)
		if fs.prepareLookup(parent, child) {
			out.SetEntryTimeout(fs.cacheEntry(parent, name, child))
		}
		pins, isLocked := fs.tryPinLocks(claimAttributes(child)...)
		defer pins.unpinAll()
		return fs.reportEntry(child, isLocked, out)
	})
}

// reportEntry fills out and counts the kernel's new reference to child.
func (fs *fileSystem) reportEntry(child *node, isLocked bool, out *fuse.EntryOut) error {
	timeout, err := fs.reportAttributes(child, isLocked, &out.Attr)
	if err != nil {
		return err
	}
	out.NodeId = child.id
	out.SetAttrTimeout(timeout)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	child.lookupCount++
	child.isPrefetched = false
	return nil
}

// reportNewEntry is reportEntry for name, which has just been created in parent.
func (fs *fileSystem) reportNewEntry(parent *node, name string, out *fuse.EntryOut) error {
	if err := fs.publishDirectoryChange(parent); err != nil {
		return err
	}
	child, err := fs.findChild(parent, name, new(unix.Statx_t))
	if err != nil {
		return err
	}
	defer fs.dropReference(child)
	return fs.reportEntry(child, false, out)
}

// createEntry runs create, which adds name to parent, as the caller and under the directory's lock.
func (fs *fileSystem) createEntry(
	cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut, create func(parent *node) error,
) fuse.Status {
	return fs.withMetaLock(cancel, header, loftlock.EX, func(parent *node) error {
		if err := fs.runAsCreator(header.Caller, func() error { return create(parent) }); err != nil {
			return err
		}
		return fs.reportNewEntry(parent, name, out)
	})
}

// Mkdir implements fuse.RawFileSystem.
func (fs *fileSystem) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.createEntry(cancel, &in.InHeader, name, out, func(parent *node) error {
		return unix.Mkdirat(parent.descriptor, name, applyUmask(parent, in.Mode, in.Umask))
	})
}

// Mknod implements fuse.RawFileSystem.
func (fs *fileSystem) Mknod(cancel <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.createEntry(cancel, &in.InHeader, name, out, func(parent *node) error {
		return unix.Mknodat(parent.descriptor, name, applyUmask(parent, in.Mode, in.Umask), int(in.Rdev))
	})
}

// Symlink implements fuse.RawFileSystem.
func (fs *fileSystem) Symlink(
	cancel <-chan struct{}, header *fuse.InHeader, content, name string, out *fuse.EntryOut,
) fuse.Status {
	return fs.createEntry(cancel, header, name, out,
		func(parent *node) error { return unix.Symlinkat(content, parent.descriptor, name) })
}

// withTwoNodes is withNode for two nodes, which may be the same.
func (fs *fileSystem) withTwoNodes(firstID, secondID uint64, operation func(first, second *node) error) fuse.Status {
	return fs.withNode(firstID, func(first *node) error {
		second, err := fs.referenceNode(secondID)
		if err != nil {
			return err
		}
		defer fs.dropReference(second)
		return operation(first, second)
	})
}

// Link implements fuse.RawFileSystem.
func (fs *fileSystem) Link(cancel <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.withTwoNodes(in.NodeId, in.Oldnodeid, func(parent, target *node) error {
		return fs.withLocks(newCaller(cancel, &in.InHeader), func() error {
			if err := unix.Linkat(unix.AT_FDCWD, target.getPath(), parent.descriptor, name,
				unix.AT_SYMLINK_FOLLOW); err != nil {
				return err
			}
			return fs.reportNewEntry(parent, name, out)
		}, claimMeta(parent, loftlock.EX), claimMeta(target, loftlock.EX))
	})
}

// entry is a name in a directory.
type entry struct {
	parent *node
	name   string
	child  *node // nil if the name does not exist
	// isRemoved says that the change unlinks child.
	isRemoved bool
}

// changeEntries runs change with the meta locks of the entries' directories and
// files, and the name locks of the files, pinned in EX.
// Lock order needs all inode numbers first, so it resolves
// the names, pins the locks and repeats both if a name has changed meanwhile.
func (fs *fileSystem) changeEntries(from caller, change func() error, entries ...entry) error {
	for {
		if isDone, err := fs.tryChangeEntries(from, change, entries); isDone || err != nil {
			return err
		}
	}
}

func (fs *fileSystem) tryChangeEntries(from caller, change func() error, entries []entry) (isDone bool, err error) {
	var claims []claim
	for _, next := range entries {
		claims = append(claims, claimMeta(next.parent, loftlock.EX))
	}
	// Resolving under the directories' locks leaves them cached for the second step.
	var children []*node
	defer func() {
		for _, child := range children {
			fs.dropReference(child)
		}
	}()
	err = fs.withLocks(from, func() error {
		var childClaims []claim
		for index := range entries {
			next := &entries[index]
			var findErr error
			if next.child, findErr = fs.findChild(next.parent, next.name, new(unix.Statx_t)); findErr == nil {
				children = append(children, next.child)
				childClaims = append(childClaims, claimName(next.child, loftlock.EX),
					claimMeta(next.child, loftlock.EX))
			} else if !errors.Is(findErr, unix.ENOENT) {
				return findErr
			}
		}
		if pins, isPinned := fs.tryPinLocks(childClaims...); isPinned {
			defer pins.unpinAll()
			isDone = true
			return fs.applyChange(change, entries)
		}
		claims = slices.Concat(claims, childClaims)
		return nil
	}, claims...)
	if isDone || err != nil {
		return isDone, err
	}
	err = fs.withLocks(from, func() error {
		if isDone = !slices.ContainsFunc(entries, entry.hasChanged); isDone {
			return fs.applyChange(change, entries)
		}
		return nil
	}, claims...)
	return isDone, err
}

func (fs *fileSystem) applyChange(change func() error, entries []entry) error {
	for _, next := range entries {
		if next.isRemoved && next.child != nil {
			fs.prepareUnlink(next.child)
		}
	}
	err := change()
	if isRename := len(entries) == 2; isRename && err == nil {
		fs.moveCachedEntry(entries[0], entries[1])
		fs.moveCachedEntry(entries[1], entries[0])
	}
	for index := 0; index < len(entries) && err == nil; index++ {
		err = fs.publishDirectoryChange(entries[index].parent)
	}
	return err
}

// hasChanged reports whether the name no longer resolves to child.
func (e entry) hasChanged() bool {
	var stat unix.Statx_t
	if err := readStat(e.parent.descriptor, e.name, &stat); err != nil {
		return e.child != nil
	}
	return e.child == nil || e.child.identity != readIdentity(e.parent.descriptor, e.name, &stat)
}

func (fs *fileSystem) removeEntry(cancel <-chan struct{}, header *fuse.InHeader, name string, flags int) fuse.Status {
	return fs.withNode(header.NodeId, func(parent *node) error {
		remove := func() error { return unix.Unlinkat(parent.descriptor, name, flags) }
		return fs.changeEntries(newCaller(cancel, header), remove, entry{parent: parent, name: name, isRemoved: true})
	})
}

// Unlink implements fuse.RawFileSystem. The descriptors of other nodes keep an open file in existence.
func (fs *fileSystem) Unlink(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.removeEntry(cancel, header, name, 0)
}

// Rmdir implements fuse.RawFileSystem.
func (fs *fileSystem) Rmdir(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	// Taking the name lock of a directory that stays would make getcwd fail in it on other nodes.
	if fs.hasChildren(cancel, header, name) {
		return toStatus(unix.ENOTEMPTY)
	}
	return fs.removeEntry(cancel, header, name, unix.AT_REMOVEDIR)
}

// hasChildren reports whether name is certainly a directory that is not empty.
func (fs *fileSystem) hasChildren(cancel <-chan struct{}, header *fuse.InHeader, name string) bool {
	var child *node
	status := fs.withMetaLock(cancel, header, loftlock.PR, func(parent *node) (err error) {
		child, err = fs.findChild(parent, name, new(unix.Statx_t))
		return err
	})
	if !status.Ok() {
		return false
	}
	defer fs.dropReference(child)
	return fs.withLocks(newCaller(cancel, header), func() error {
		directory, err := os.OpenFile(child.getPath(), unix.O_DIRECTORY, 0)
		if err != nil {
			return err
		}
		defer directory.Close()
		_, err = directory.Readdirnames(1)
		return err
	}, claimMeta(child, loftlock.PR)) == nil
}

// Rename implements fuse.RawFileSystem.
func (fs *fileSystem) Rename(cancel <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	return fs.withTwoNodes(in.NodeId, in.Newdir, func(oldParent, newParent *node) error {
		rename := func() error {
			return unix.Renameat2(oldParent.descriptor, oldName, newParent.descriptor, newName, uint(in.Flags))
		}
		return fs.changeEntries(newCaller(cancel, &in.InHeader), rename, entry{parent: oldParent, name: oldName},
			entry{parent: newParent, name: newName, isRemoved: in.Flags&unix.RENAME_EXCHANGE == 0})
	})
}

// OpenDir implements fuse.RawFileSystem.
func (fs *fileSystem) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return fs.withNode(in.NodeId, func(target *node) error {
		descriptor, err := unix.Open(target.getPath(), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err == nil {
			out.Fh = fs.addHandle(&handle{node: target, descriptor: descriptor, threadID: in.Pid})
		}
		return err
	})
}

// maxDirentBytes is the size of the C library's buffer for directory entries.
const maxDirentBytes = 32 << 10

// direntBuffer is longer than maxDirentBytes, because DirEntry.Parse views each record as a whole unix.Dirent.
type direntBuffer [maxDirentBytes + 2*unix.NAME_MAX]byte

var direntBuffers = sync.Pool{New: func() any { return new(direntBuffer) }}

// ReadDir implements fuse.RawFileSystem. The kernel serializes the calls for one handle.
func (fs *fileSystem) ReadDir(cancel <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	directory := fs.getHandle(in.Fh)
	return toStatus(fs.withLocks(newCaller(cancel, &in.InHeader), func() error {
		if _, err := unix.Seek(directory.descriptor, int64(in.Offset), io.SeekStart); err != nil {
			var stat unix.Statx_t
			if readStat(directory.descriptor, "", &stat) == nil && stat.Nlink == 0 {
				return unix.ENOENT // ext4 rejects the offsets of a directory once it is removed.
			}
			return err
		}
		buffer, _ := direntBuffers.Get().(*direntBuffer)
		defer direntBuffers.Put(buffer)
		length, err := unix.Getdents(directory.descriptor, buffer[:min(in.Size, maxDirentBytes)])
		for offset := 0; offset < length; {
			var next fuse.DirEntry
			offset += next.Parse(buffer[offset:])
			if !out.AddDirEntry(next) {
				break
			}
		}
		return err
	}, claimMeta(directory.node, loftlock.PR)))
}

// FsyncDir implements fuse.RawFileSystem.
func (fs *fileSystem) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return fs.Fsync(cancel, in)
}

// ReleaseDir implements fuse.RawFileSystem.
func (fs *fileSystem) ReleaseDir(in *fuse.ReleaseIn) { fs.Release(nil, in) }
