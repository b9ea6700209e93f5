package lockfs

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// preferredIOBytes is st_blksize. Every read is a request, so programs should use large buffers.
const preferredIOBytes = 256 << 10

// claimAttributes returns the locks that keep the attributes of target
// constant. The write lock covers the size and the times that a write changes.
func claimAttributes(target *node) []claim {
	if target.isRegular() {
		return []claim{claimMeta(target, loftlock.PR), claimData(target, loftlock.PR)}
	}
	return []claim{claimMeta(target, loftlock.PR)}
}

// reportAttributes fills out from stat and returns the cache timeout, which is
// zero unless stat was read under claimAttributes, as isLocked says.
func (fs *fileSystem) reportAttributes(target *node, stat *unix.Statx_t, isLocked bool, out *fuse.Attr) (timeout time.Duration) {
	*out = fuse.Attr{
		Ino: stat.Ino, Size: stat.Size, Blocks: stat.Blocks, Blksize: preferredIOBytes,
		Atime: uint64(stat.Atime.Sec), Mtime: uint64(stat.Mtime.Sec), Ctime: uint64(stat.Ctime.Sec),
		Atimensec: stat.Atime.Nsec, Mtimensec: stat.Mtime.Nsec, Ctimensec: stat.Ctime.Nsec,
		Mode: uint32(stat.Mode), Nlink: stat.Nlink, Owner: fuse.Owner{Uid: stat.Uid, Gid: stat.Gid},
		Rdev: uint32(unix.Mkdev(stat.Rdev_major, stat.Rdev_minor)),
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if isLocked {
		timeout = fs.getAttributeTimeout(target, stat.Size)
	}
	target.cache.reportedSize = stat.Size
	return timeout
}

// GetAttr implements fuse.RawFileSystem.
func (fs *fileSystem) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return fs.withNode(in.NodeId, func(target *node) error {
		return fs.withLocks(newCaller(cancel, &in.InHeader), func() error {
			var stat unix.Statx_t
			err := readStat(target.descriptor, "", &stat)
			if err == nil {
				out.SetTimeout(fs.reportAttributes(target, &stat, true, &out.Attr))
			}
			return err
		}, claimAttributes(target)...)
	})
}

// SetAttr implements fuse.RawFileSystem. The kernel implements O_TRUNC with it.
//
// The kernel stops writeback during a truncation, and the revocation of the
// write lock waits for writeback. So a truncation takes only that lock.
func (fs *fileSystem) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return fs.withNode(in.NodeId, func(target *node) error {
		required := claimMeta(target, loftlock.EX)
		if in.Valid&fuse.FATTR_SIZE != 0 {
			required = claim{node: target, slot: writeSlot, mode: loftlock.EX, isWriteback: true}
		}
		return fs.withLocks(newCaller(cancel, &in.InHeader), func() error {
			if err := fs.changeAttributes(target, in); err != nil {
				return err
			}
			var stat unix.Statx_t
			err := readStat(target.descriptor, "", &stat)
			fs.reportAttributes(target, &stat, false, &out.Attr)
			return err
		}, required)
	})
}

func (fs *fileSystem) changeAttributes(target *node, in *fuse.SetAttrIn) (err error) {
	if in.Valid&(fuse.FATTR_UID|fuse.FATTR_GID) != 0 {
		userID, _ := in.GetUID()
		groupID, _ := in.GetGID()
		err = unix.Fchownat(target.descriptor, "", int(int32(userID)), int(int32(groupID)), unix.AT_EMPTY_PATH)
	}
	if mode, isSet := in.GetMode(); isSet && err == nil {
		err = unix.Chmod(target.getPath(), mode)
	}
	if size, isSet := in.GetSize(); isSet && err == nil {
		if handleID, hasHandle := in.GetFh(); hasHandle {
			err = unix.Ftruncate(fs.getHandle(handleID).descriptor, int64(size))
		} else {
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

// withMetaLock runs operation on the node of header with its meta lock pinned in mode.
func (fs *fileSystem) withMetaLock(cancel <-chan struct{}, header *fuse.InHeader, mode loftlock.Mode, operation func(*node) error) fuse.Status {
	return fs.withNode(header.NodeId, func(target *node) error {
		return fs.withLocks(newCaller(cancel, header), func() error { return operation(target) }, claimMeta(target, mode))
	})
}

// Readlink implements fuse.RawFileSystem. A link's content is immutable and needs no lock.
func (fs *fileSystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) (content []byte, status fuse.Status) {
	status = fs.withNode(header.NodeId, func(target *node) error {
		buffer := make([]byte, unix.PathMax)
		length, err := unix.Readlinkat(target.descriptor, "", buffer)
		content = buffer[:max(length, 0)]
		return err
	})
	return content, status
}

// readExtendedAttributes runs read, which returns a length, under the meta lock.
func (fs *fileSystem) readExtendedAttributes(cancel <-chan struct{}, header *fuse.InHeader, read func(path string) (int, error)) (length uint32, status fuse.Status) {
	status = fs.withMetaLock(cancel, header, loftlock.PR, func(target *node) error {
		fs.mutex.Lock()
		target.cache.hasAttributes[metaSlot] = true // The kernel caches access control lists.
		fs.mutex.Unlock()
		readLength, err := read(target.getPath())
		length = uint32(max(readLength, 0))
		return err
	})
	return length, status
}

// GetXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) GetXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string, value []byte) (uint32, fuse.Status) {
	return fs.readExtendedAttributes(cancel, header, func(path string) (int, error) { return unix.Getxattr(path, name, value) })
}

// ListXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) ListXAttr(cancel <-chan struct{}, header *fuse.InHeader, names []byte) (uint32, fuse.Status) {
	return fs.readExtendedAttributes(cancel, header, func(path string) (int, error) { return unix.Listxattr(path, names) })
}

// SetXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) SetXAttr(cancel <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return fs.withMetaLock(cancel, &in.InHeader, loftlock.EX, func(target *node) error {
		return unix.Setxattr(target.getPath(), name, value, int(in.Flags))
	})
}

// RemoveXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) RemoveXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.withMetaLock(cancel, header, loftlock.EX, func(target *node) error { return unix.Removexattr(target.getPath(), name) })
}
