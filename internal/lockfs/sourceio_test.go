package lockfs

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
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

func (l *storageLink) Writev(cancel <-chan struct{}, in *fuse.WriteIn, data [][]byte) (uint32, fuse.Status) {
	defer passGate(&l.writeGate)
	return l.RawFileSystem.Writev(cancel, in, data)
}

// The write has its reply, and waits for the page of the read. That finds a size between the kernel's and the write's end.
func TestReadBlocksExtendingWriteAfterTruncation(t *testing.T) {
	t.Parallel()
	f, links := newLinkedFixture(t, "")
	sourcePath := filepath.Join(f.source, "file")
	f.writeFile(sourcePath, "old")
	runInReader, runInWriter := f.startInterpreter(f.mounts[0].mountpoint), f.startInterpreter(f.mounts[0].mountpoint)
	f.check(errors.Join(runInWriter(`file = os.open("file", os.O_WRONLY)`),
		runInReader(`import mmap, resource; resource.setrlimit(resource.RLIMIT_CORE, (0, 0)); `+
			`page = mmap.mmap(os.open("file", os.O_RDONLY), 0, prot=mmap.PROT_READ)`)))
	defer func() {
		if t.Failed() {
			_ = unix.Unmount(f.mounts[0].mountpoint, unix.MNT_FORCE) // It aborts the connection, although the mount is busy.
		}
	}()
	openGate := f.closeGate(&links[0].writeGate)
	write := startOperation(func() error { return runInWriter(`os.pwrite(file, b"n", 99)`) })
	clustertest.WaitUntil(t, "the source has the write", func() bool { return f.getStat(sourcePath).Size == 100 })
	read := startOperation(func() error { return runInReader(`assert page[:] == b"old"`) })
	f.expectPending("the load", read)
	f.check(os.Truncate(sourcePath, 50))
	openGate()
	f.check(f.waitForResult(write))
	// SIGBUS ends the reader without output. It prevents zeros past the end of the file.
	if err := f.waitForResult(read); err != nil && !strings.Contains(err.Error(), `printed ""`) {
		t.Error(err)
	}
	f.expectContent(f.mounts[0].getPath("file"), "old"+strings.Repeat("\x00", 47))
}
