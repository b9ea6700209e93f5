package lockfs

import (
	"errors"
	"io"
	"os"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/names"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// withDirectory is withNode for an operation on the entries of a directory. If another node has removed the directory,
// NFS gives ESTALE where a local file system gives ENOENT.
func (fs *fileSystem) withDirectory(id uint64, operation func(*node) error) fuse.Status {
	return fs.nodes.withNode(id, func(directory *node) error {
		err := operation(directory)
		if fs.source.isNFS && errors.Is(err, unix.ESTALE) &&
			errors.Is(readCurrentStat(directory.descriptor, new(unix.Statx_t)), unix.ESTALE) {
			return unix.ENOENT
		}
		return err
	})
}

// isCheckOfRemovedDirectory reports whether err says that NFS no longer has a directory whose permissions a rename or a
// removal checks. That check must pass, since the call may have used its restart. Its later requests decide the result.
func isCheckOfRemovedDirectory(threadID uint32, target *node, err error) bool {
	return errors.Is(err, unix.ESTALE) && target.isDirectory() && readCallType(threadID) >= callRemove
}

// reportNewEntry is reportEntry for name, which has just been created in parent. header.NodeId may be an alias.
func (fs *fileSystem) reportNewEntry(header *fuse.InHeader, parent *node, name string, out *fuse.EntryOut) error {
	fs.calls.getCall(header.Pid).finish()
	fs.discardOvertakenAttributes(parent)
	if err := fs.publishDirectoryChange(parent); err != nil {
		return err
	}
	child, err := fs.nodes.findChild(parent, name, new(unix.Statx_t))
	if err != nil {
		return err
	}
	defer fs.nodes.dropReference(child)
	if header.NodeId != parent.id && child.isDirectory() { // The kernel would keep it below the alias.
		return fs.reportAlias(child, out)
	}
	return fs.reportEntry(entryName{parent, name}, child, false, out)
}

// createEntry runs create, which adds name to parent, as the caller and under the directory's lock.
func (fs *fileSystem) createEntry(
	cancel <-chan struct{}, header *fuse.InHeader, name string, umask uint32, out *fuse.EntryOut,
	create func(parent *node) error,
) fuse.Status {
	return fs.withDirectory(header.NodeId, func(parent *node) error {
		required := claimMeta(parent, loftlock.EX)
		if fusedev.Opcode(header.Opcode) == fusedev.OpcodeMkdir { // In a shared directory, another node could replace any other file.
			required = fs.locks.claimDirectory(parent, names.Change)
		}
		return fs.locks.withLocks(newCaller(cancel, header), func() error {
			if err := fs.checkCreation(header.Caller, entryName{parent, name}); err != nil {
				return err
			}
			if err := fs.removals.allocateSpace(func() error {
				return fs.runAsCreator(header.Caller, umask, func() error { return create(parent) })
			}); err != nil {
				return err
			}
			return fs.reportNewEntry(header, parent, name, out)
		}, required)
	})
}

// Mkdir implements fuse.RawFileSystem.
func (fs *fileSystem) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.createEntry(cancel, &in.InHeader, name, in.Umask, out, func(parent *node) error {
		return unix.Mkdirat(parent.descriptor, name, in.Mode)
	})
}

// Mknod implements fuse.RawFileSystem.
func (fs *fileSystem) Mknod(cancel <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.createEntry(cancel, &in.InHeader, name, in.Umask, out, func(parent *node) error {
		return unix.Mknodat(parent.descriptor, name, in.Mode, int(in.Rdev))
	})
}

// Symlink implements fuse.RawFileSystem.
func (fs *fileSystem) Symlink(
	cancel <-chan struct{}, header *fuse.InHeader, content, name string, out *fuse.EntryOut,
) fuse.Status {
	return fs.createEntry(cancel, header, name, 0, out, func(parent *node) error {
		change := pathChange{fs: fs, from: newCaller(cancel, header)}
		return change.addLink(nil, entryName{parent, name}, func() error { return unix.Symlinkat(content, parent.descriptor, name) })
	})
}

// linkFile serves a LINK request.
func (e *enforcer) linkFile(guarded *guardedChange, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	fs, from := e.fileSystem, guarded.source.from
	link := func(parent, target *node) error {
		return fs.locks.withLocks(from, func() error {
			if err := fs.checkCreation(in.Caller, entryName{parent, name}); err != nil {
				return err
			}
			if fs.hidden.isRemoved(target) {
				return unix.ENOENT
			}
			defer fs.pathHolders.checks.invalidate(target)
			change := pathChange{fs: fs, from: from, guarded: guarded}
			if err := change.addLink(target, entryName{parent, name}, func() error {
				return unix.Linkat(unix.AT_FDCWD, target.getPath(), parent.descriptor, name, unix.AT_SYMLINK_FOLLOW)
			}); err != nil {
				return err
			}
			target.expectEntryReply(&in.InHeader)
			return fs.reportNewEntry(&in.InHeader, parent, name, out)
		}, claimMeta(parent, loftlock.EX), claimMeta(target, loftlock.EX))
	}
	return fs.withDirectory(in.NodeId, func(parent *node) error {
		return toError(fs.nodes.withNode(in.Oldnodeid, func(target *node) error { return link(parent, target) }))
	})
}

// listHiddenEntries returns the hidden names in directory, or stops at the first other one. It returns neither if the
// directory cannot be read.
func (s *source) listHiddenEntries(directory *node) (hiddenNames []string, hasVisible bool) {
	hiddenNames, hasVisible, _ = s.readHiddenEntries(directory)
	return hiddenNames, hasVisible
}

func (s *source) readHiddenEntries(directory *node) (hiddenNames []string, hasVisible bool, err error) {
	file, err := os.OpenFile(directory.getPath(), unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	for {
		next, err := file.Readdirnames(1)
		if err != nil || !s.isHiddenName(next[0]) {
			return hiddenNames, err == nil, nil
		}
		hiddenNames = append(hiddenNames, next[0])
	}
}

// OpenDir implements fuse.RawFileSystem.
func (fs *fileSystem) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return fs.nodes.withNode(in.NodeId, func(target *node) error {
		if fs.mustReopenDirectory(&in.InHeader, target) {
			return unix.ESTALE
		}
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
	opened := fs.getHandle(in.Fh)
	return toStatus(fs.locks.withLocks(newCaller(cancel, &in.InHeader), func() error {
		return fs.readEntries(opened, in, in.Size, out.AddDirEntry)
	}, fs.locks.claimDirectory(opened.node, names.Read)))
}

// readEntries calls add until that fails, and reads up to readBytes at a time. It needs the meta lock of the directory.
func (fs *fileSystem) readEntries(opened *handle, in *fuse.ReadIn, readBytes uint32, add func(fuse.DirEntry) bool) error {
	descriptor := opened.descriptor
	if _, err := unix.Seek(descriptor, int64(in.Offset), io.SeekStart); err != nil {
		var stat unix.Statx_t
		if readStat(descriptor, "", &stat) == nil && stat.Nlink == 0 {
			return unix.ENOENT // ext4 rejects the offsets of a directory once it is removed.
		}
		return err
	}
	buffer, _ := direntBuffers.Get().(*direntBuffer)
	defer direntBuffers.Put(buffer)
	// A signal or hidden names shorten a result. An empty reply ends a listing, and overlayfs reads only one.
	for {
		length, err := unix.Getdents(descriptor, buffer[:min(readBytes, maxDirentBytes)])
		if length <= 0 {
			return err
		}
		for offset := 0; offset < length; {
			var next fuse.DirEntry
			offset += next.Parse(buffer[offset:])
			if fs.source.isHiddenName(next.Name) { // The mount that has hidden it may have ended.
				fs.hidden.scheduleDeletion(in.Caller, entryName{opened.node, next.Name})
			} else if !add(next) {
				return nil
			}
		}
	}
}

// FsyncDir implements fuse.RawFileSystem.
func (fs *fileSystem) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return fs.Fsync(cancel, in)
}

// ReleaseDir implements fuse.RawFileSystem.
func (fs *fileSystem) ReleaseDir(in *fuse.ReleaseIn) { fs.Release(nil, in) }
