package lockfs

import (
	"encoding/binary"
	"os"
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

func encodeRequest(f *fixture, in any) fusedev.Request {
	request, err := binary.Append(nil, binary.NativeEndian, in)
	f.check(err)
	binary.NativeEndian.PutUint32(request, uint32(len(request)))
	return request
}

// The test is the kernel, since Linux 7.3 does not offer the capability. TestKernelLimit/Syncfs uses the real one.
func TestSyncfsIsNegotiatedAndReachesSource(t *testing.T) {
	t.Parallel()
	f, buffer := &fixture{TB: t}, make([]byte, pageBytes)
	fs := (&fileSystem{RawFileSystem: fuse.NewDefaultRawFileSystem()}).connectComponents()
	fs.protocol = newProtocolServer(fs, 0)
	reply := fs.handleRequest(encodeRequest(f, fuse.InitIn{
		InHeader: fuse.InHeader{Opcode: uint32(fusedev.OpcodeInit)}, Major: 7, Minor: 47,
		Flags: fuse.CAP_INIT_EXT, Flags2: syncfsCapability >> 32,
	}), buffer)
	const flags2Offset = unsafe.Sizeof(fuse.OutHeader{}) + unsafe.Offsetof(fuse.InitOut{}.Flags2)
	if flags2 := binary.NativeEndian.Uint32(reply[flags2Offset:]); flags2 != syncfsCapability>>32 {
		t.Errorf("the negotiated flags2 is %#x: expected %#x", flags2, syncfsCapability>>32)
	}
	request := encodeRequest(f, struct {
		fuse.InHeader
		_ uint64
	}{InHeader: fuse.InHeader{Opcode: uint32(fusedev.OpcodeSyncFs)}})
	fs.source.descriptor = int(f.openFile("/proc", unix.O_PATH).Fd()) // A flush of a busy disk could take minutes.
	f.expectError("a flush", fusedev.GetReplyError(fs.handleRequest(request, buffer)), unix.Errno(0))
	fs.source.descriptor = int(f.openFile(os.DevNull, unix.O_PATH).Fd())
	f.expectError("a flush of a source that is no directory", fusedev.GetReplyError(fs.handleRequest(request, buffer)), unix.ENOTDIR)
}
