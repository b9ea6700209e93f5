package fusedev

import (
	"os"
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The kernel rejects a reply with an error above 511, and its caller then waits forever.
func TestReplyHasNoInternalError(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	for errno, expected := range map[unix.Errno]unix.Errno{0: 0, unix.ENOENT: unix.ENOENT, 511: 511, 512: unix.EIO, 524: unix.EOPNOTSUPP, 528: unix.EIO} {
		server := Server{device: Device(writer.Fd()), handler: func(request Request, _ []byte) []byte { return request.EncodeFailure(errno) }}
		server.answerRequest(make(Request, unsafe.Sizeof(fuse.InHeader{})), nil)
		reply := make([]byte, replyHeaderBytes)
		if _, err := reader.Read(reply); err != nil || GetReplyError(reply) != expected {
			t.Errorf("error %d is sent as %d, and the read returned %v: expected %d", errno, GetReplyError(reply), err, expected)
		}
	}
}
