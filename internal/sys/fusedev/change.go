package fusedev

import (
	"encoding/binary"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// IsChange reports whether the request can modify the file system.
func (r Request) IsChange() bool {
	const open = 14
	return r.GetOpcode().IsChange() || r.GetOpcode() == open &&
		binary.NativeEndian.Uint32(r[unsafe.Offsetof(fuse.OpenIn{}.Flags):])&unix.O_TRUNC != 0
}

// IsChange reports whether every request of this type can modify the file system.
func (o Opcode) IsChange() bool {
	const (
		symlink, mknod, mkdir, link    = 6, 8, 9, 13
		setXattr, removeXattr, tmpfile = 21, 24, 51
	)
	switch o {
	case OpcodeSetAttr, symlink, mknod, mkdir, OpcodeUnlink, OpcodeRmdir, OpcodeRename, link, OpcodeWrite, setXattr,
		removeXattr, OpcodeCreate, OpcodeFallocate, OpcodeRename2, tmpfile:
		return true
	}
	return o.IsCopy()
}

// IsCopy reports whether the request is for copy_file_range.
func (o Opcode) IsCopy() bool {
	const copyFileRange, copyFileRange64 = 47, 53
	return o == copyFileRange || o == copyFileRange64
}
