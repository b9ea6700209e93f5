package fusedev

import (
	"encoding/binary"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// IsWritableOpen reports whether the request opens or creates a file with write access.
func (r Request) IsWritableOpen() bool {
	const open, flagsOffset = 14, unsafe.Offsetof(fuse.OpenIn{}.Flags) // fuse.CreateIn starts with the same field.
	return (r.GetOpcode() == open || r.GetOpcode() == OpcodeCreate) &&
		binary.NativeEndian.Uint32(r[flagsOffset:])&unix.O_ACCMODE != unix.O_RDONLY
}
