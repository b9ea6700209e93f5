package lockfs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// maxCopyBytes bounds how long one copy_file_range pins its locks.
const maxCopyBytes = 64 << 20

// Read implements fuse.RawFileSystem. It copies the data, since a splice would
// read it after the lock is unpinned.
func (fs *fileSystem) Read(cancel <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	opened, from := fs.getHandle(in.Fh), newCaller(cancel, &in.InHeader)
	length := 0
	var err error
	if isDirect := in.ReadFlags&fuse.READ_LOCKOWNER != 0; isDirect {
		err = fs.withLocks(from, func() (err error) {
			length, err = unix.Pread(opened.descriptor, buffer[:in.Size], int64(in.Offset))
			return err
		}, claimData(opened.node, loftlock.PR))
	} else {
		length, err = fs.readPages(from, opened, buffer[:in.Size], int64(in.Offset))
	}
	return fuse.ReadResultData(buffer[:max(length, 0)]), toStatus(err)
}

// Write implements fuse.RawFileSystem.
func (fs *fileSystem) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	opened, from := fs.getHandle(in.Fh), newCaller(cancel, &in.InHeader)
	target, offset, length := opened.node, int64(in.Offset), 0
	isWriteback := in.WriteFlags&fuse.WRITE_CACHE != 0
	var call *appendCall
	if in.Flags&unix.O_APPEND != 0 && !isWriteback {
		call = fs.identifyAppend(from, target, len(data))
	}
	required := claimData(target, loftlock.EX)
	if isWriteback || call != nil && call.isContinuation {
		required = claimWriteback(target)
	}
	err := fs.withLocks(from, func() (err error) {
		if err := fs.waitUntilActive(from); err != nil { // claimWriteback does not wait for that.
			return err
		}
		if in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
			if err := fs.clearSetIDBits(opened.descriptor); err != nil {
				return err
			}
		}
		if isWriteback {
			length, err = unix.Pwrite(opened.descriptor, data, offset)
			return err
		}
		previousSize, err := target.size.beginWrite(opened.descriptor)
		if err != nil {
			return err
		}
		if call != nil {
			offset = int64(previousSize)
			length, err = fs.appendData(opened, call, data)
		} else {
			length, err = unix.Pwrite(opened.descriptor, data, offset)
		}
		return err
	}, required)
	if !isWriteback {
		if length > 0 {
			fs.invalidateWrittenPages(target, offset, int64(length))
		}
		var staleAppend *appendCall
		if offset < int64(in.Offset) {
			staleAppend = newAppendCall(from.threadID)
		}
		target.size.endWrite(in.Offset+uint64(max(length, 0)), staleAppend)
	}
	return uint32(max(length, 0)), toStatus(err)
}

// Fallocate implements fuse.RawFileSystem.
func (fs *fileSystem) Fallocate(cancel <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	opened := fs.getHandle(in.Fh)
	return toStatus(fs.withLocks(newCaller(cancel, &in.InHeader), func() error {
		return unix.Fallocate(opened.descriptor, in.Mode, int64(in.Offset), int64(in.Length))
	}, claimData(opened.node, loftlock.EX)))
}

// Lseek implements fuse.RawFileSystem. The kernel sends only SEEK_DATA and SEEK_HOLE.
func (fs *fileSystem) Lseek(cancel <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	opened := fs.getHandle(in.Fh)
	return toStatus(fs.withLocks(newCaller(cancel, &in.InHeader), func() error {
		offset, err := unix.Seek(opened.descriptor, int64(in.Offset), int(in.Whence))
		out.Offset = uint64(offset)
		return err
	}, claimData(opened.node, loftlock.PR)))
}

// CopyFileRange implements fuse.RawFileSystem.
func (fs *fileSystem) CopyFileRange(cancel <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	source, destination := fs.getHandle(in.FhIn), fs.getHandle(in.FhOut)
	claims := []claim{claimData(destination.node, loftlock.EX)}
	if source.node != destination.node {
		claims = append(claims, claimData(source.node, loftlock.PR))
	}
	length := 0
	err := fs.withLocks(newCaller(cancel, &in.InHeader), func() (err error) {
		length, err = unix.CopyFileRange(source.descriptor, new(int64(in.OffIn)), destination.descriptor,
			new(int64(in.OffOut)), int(min(in.Len, maxCopyBytes)), 0)
		return err
	}, claims...)
	return uint32(max(length, 0)), toStatus(err)
}
