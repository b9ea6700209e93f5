package lockfs

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// readExtendedAttributes runs read, which returns a length, under the meta lock.
func (fs *fileSystem) readExtendedAttributes(
	cancel <-chan struct{}, header *fuse.InHeader, read func(target *node) (int, error),
) (length uint32, status fuse.Status) {
	status = fs.withMetaLock(cancel, header, loftlock.PR, func(target *node) error {
		fs.mutex.Lock()
		target.cache.hasAttributes[metaSlot] = true // The kernel caches access control lists.
		fs.mutex.Unlock()
		readLength, err := read(target)
		length = uint32(max(readLength, 0))
		return err
	})
	return length, status
}

// GetXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) GetXAttr(
	cancel <-chan struct{}, header *fuse.InHeader, name string, value []byte,
) (uint32, fuse.Status) {
	if fs.sizes.isOwnRequest(header.Pid) {
		return 0, fuse.EACCES // The kernel does not cache this, and a capability overrides it.
	}
	if key, isVirtual := strings.CutPrefix(name, virtualAttributePrefix); isVirtual {
		return fs.getVirtualAttribute(newCaller(cancel, header), header.NodeId, key, value)
	}
	return fs.readExtendedAttributes(cancel, header, func(target *node) (length int, err error) {
		err = fs.withAbsentAttributes(target, name, func() (isAbsent bool, err error) {
			length, err = fs.source.readExtendedAttribute(target, name, value)
			switch {
			case errors.Is(err, errNFSACL):
				length, err = fs.readCallerACL(header, target.getPath(), value)
				return false, err
			case err == nil && name == accessACLName && fs.isRenameThroughAlias(header, target):
				err = fs.grantWriteInACL(header.NodeId, value[:min(length, len(value))])
			}
			return errors.Is(err, unix.ENODATA), err
		})
		return length, err
	})
}

// errNFSACL replaces the POSIX access control list of a file whose NFS 4 list depends on the caller.
var errNFSACL = errors.New("the file has an NFS 4 access control list")

func (s *source) readExtendedAttribute(target *node, name string, value []byte) (length int, err error) {
	path := target.getPath()
	length, err = unix.Getxattr(path, name, value)
	switch {
	case !errors.Is(err, unix.EOPNOTSUPP):
	case name == accessACLName && s.isNFS && hasNFSACL(path):
		err = errNFSACL
	case strings.HasPrefix(name, aclNamePrefix):
		err = unix.ENODATA // The kernel fails its permission check with any other error.
	}
	return length, err
}

// virtualAttributePrefix starts the names of the extended attributes that the mount answers itself.
const virtualAttributePrefix = "system.loftlock."

// getVirtualAttribute tells other clients of the lock manager how to lock a file; see docs/mount.md.
func (fs *fileSystem) getVirtualAttribute(from caller, nodeID uint64, key string, value []byte) (uint32, fuse.Status) {
	var content string
	status := fs.nodes.withNode(nodeID, func(target *node) error {
		switch key {
		case inodeFamily, flockFamily, fcntlFamily:
			content = fs.lockspace + "\x00" + fs.locks.getResource(key, target, loftlock.Write).Name
		case "access":
			if fs.passthrough.usesPassthrough() { // The mount sees neither the end of a mapping nor a read after its own crash.
				return unix.EOPNOTSUPP
			}
			content = fs.getEntryAccessName(target)
		case "source":
			content = fs.source.pathInFileSystem
		case "requests":
			fs.counters.byOpcode.Add(fusedev.OpcodeGetXAttr, -1) // The query does not count itself.
			content = fs.counters.byOpcode.String()
		case "queries":
			fs.counters.byOpcode.Add(fusedev.OpcodeGetXAttr, -1)
			content = fmt.Sprint(fs.counters.queryCount.Load())
		case "barrier":
			return fs.advisory.passCloseBarrier(from, target)
		default:
			if leafChecksum, isBarrier := strings.CutPrefix(key, "barrier."); isBarrier {
				return fs.passEntryBarrier(from, target, leafChecksum)
			}
			return unix.ENODATA
		}
		if copy(value, content) < len(content) {
			return unix.ERANGE
		}
		return nil
	})
	return uint32(len(content)), status
}

// ListXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) ListXAttr(cancel <-chan struct{}, header *fuse.InHeader, names []byte) (uint32, fuse.Status) {
	return fs.readExtendedAttributes(cancel, header, func(target *node) (int, error) {
		length, err := unix.Listxattr(target.getPath(), nil)
		if err != nil || length == 0 {
			return 0, err
		}
		all := make([]byte, maxNameListBytes)
		if length, err = unix.Listxattr(target.getPath(), all); err != nil {
			return 0, err
		}
		visible := removeTrustedNames(header.Caller, all[:length])
		if copy(names, visible) < len(visible) && len(names) > 0 {
			return 0, unix.ERANGE
		}
		return len(visible), nil
	})
}

// maxNameListBytes is XATTR_LIST_MAX.
const maxNameListBytes = 64 << 10

// removeTrustedNames does for from what the source does for a process without CAP_SYS_ADMIN.
func removeTrustedNames(from fuse.Caller, names []byte) (visible []byte) {
	for name := range bytes.SplitAfterSeq(names, []byte{0}) {
		if !bytes.HasPrefix(name, []byte("trusted.")) || hasCapability(from, unix.CAP_SYS_ADMIN, 0) {
			visible = append(visible, name...)
		}
	}
	return visible
}

// SetXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) SetXAttr(cancel <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return fs.withMetaLock(cancel, &in.InHeader, loftlock.EX, func(target *node) error {
		return fs.changeExtendedAttribute(in.Caller, target, name,
			func() error { return unix.Setxattr(target.getPath(), name, value, int(in.Flags)) })
	})
}

// RemoveXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) RemoveXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if fs.notifier.answerBarrierProbe(header.Pid, header.NodeId) {
		return fuse.ENODATA
	}
	return fs.withMetaLock(cancel, header, loftlock.EX, func(target *node) error {
		return fs.changeExtendedAttribute(header.Caller, target, name,
			func() error { return unix.Removexattr(target.getPath(), name) })
	})
}
