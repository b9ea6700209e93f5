package lockfs

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Open keeps the kernel from reading the file without a request.
func (l *storageLink) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	status := l.RawFileSystem.Open(cancel, in, out)
	out.OpenFlags, out.BackingID = out.OpenFlags&^fuse.FOPEN_PASSTHROUGH, 0
	return status
}

// Read fails within badRange, as a disk with a bad sector does.
func (l *storageLink) Read(cancel <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	if bad := l.badRange.Load(); bad != nil && bad.overlaps(byteRange{int64(in.Offset), int64(in.Offset) + int64(in.Size)}) {
		return nil, fuse.EIO
	}
	return l.RawFileSystem.Read(cancel, in, buffer)
}

func TestReadErrorIsNoEndOfFile(t *testing.T) {
	t.Parallel()
	f, links := newLinkedFixture(t, "")
	content, badOffset := bytes.Repeat([]byte("x"), 1<<20), 41*pageBytes
	links[0].badRange.Store(&byteRange{badOffset, badOffset + 1})
	for name, flags := range map[string]int{"cached": os.O_RDONLY, "direct": os.O_RDWR} {
		f.check(os.WriteFile(filepath.Join(f.source, name), content, 0o644))
		var actual bytes.Buffer
		_, err := actual.ReadFrom(f.openFile(f.mounts[0].getPath(name), flags))
		if !errors.Is(err, unix.EIO) || !bytes.Equal(actual.Bytes(), content[:badOffset]) {
			t.Errorf("the %s read returned %d bytes and error %v: expected %d bytes and EIO", name, actual.Len(), err, badOffset)
		}
	}
}
