package lockfs

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

const passthroughFlag = "--passthrough"

func newPassthroughFixture(t *testing.T, flags ...string) *fixture {
	t.Helper()
	t.Parallel()
	clustertest.SkipWithoutPassthrough(t)
	return newFixture(t, localcluster.Options{}, append(flags, passthroughFlag)...)
}

// mapFile returns a writable mapping of file, to which it writes content first.
func (f *fixture) mapFile(file *os.File, content string) []byte {
	f.Helper()
	f.check(writeFull(int(file.Fd()), []byte(content), 0))
	page, err := unix.Mmap(int(file.Fd()), 0, len(content), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	f.check(err)
	f.Cleanup(func() { f.check(unix.Munmap(page)) })
	return page
}

func (f *fixture) expectRead(file *os.File, expected string) {
	f.Helper()
	actual := make([]byte, len(expected))
	if _, err := file.ReadAt(actual, 0); err != nil || string(actual) != expected {
		f.Fatalf("a read of %s returned %q and error %v: expected %q", file.Name(), actual, err, expected)
	}
}

func TestPassthrough(t *testing.T) {
	runSubtests(t, newPassthroughFixture(t), map[string]func(*fixture){
		"ReadSendsNoRequest":          testPassthroughRead,
		"WriteWaitsForLock":           testPassthroughWrite,
		"SendfileShowsStore":          testPassthroughSendfile,
		"CloseShowsModificationTime":  func(f *fixture) { f.expectTimeOfStore((*os.File).Close) },
		"FsyncShowsModificationTime":  func(f *fixture) { f.expectTimeOfStore((*os.File).Sync) },
		"LocalDirectReadIntoMapping":  testLocalDirectReadIntoMapping,
		"IOUringReadWithoutEntry":     testIOUringReadWithoutEntry,
		"EnforcedLockIsRefused":       func(f *fixture) { f.startJob(1).runLine("$L run --enforce file true 2>&1 | grep 'has --passthrough'") },
		"MountWithoutOptionIsRefused": func(f *fixture) { f.expectRefusal("differs in --passthrough", f.source) },
	})
}

func testPassthroughRead(f *fixture) {
	f.writeFile(f.mounts[0].getPath("input"), "old")
	file := f.openFile(f.mounts[1].getPath("input"), os.O_RDONLY)
	f.expectRead(file, "old")
	f.writeFile(f.mounts[0].getPath("input"), "longer")
	defer f.lockData("input")() // A request would wait for it.
	f.expectRead(file, "longer")
}

func testPassthroughWrite(f *fixture) {
	content, err := f.writeBesideAppend("other", os.O_APPEND, func(file *os.File) error { return writeFull(int(file.Fd()), []byte("new"), 0) })
	if f.check(err); content != "oldothernew" {
		f.Errorf("the content is %q: expected both appends", content)
	}
}

// For a writable file, Linux 7.3 would serve the call from FUSE's page cache, which a store does not invalidate.
func testPassthroughSendfile(f *fixture) {
	page := f.mapFile(f.openFile(f.mounts[0].getPath("sent"), os.O_CREATE|os.O_RDWR), "0")
	output := f.openFile(f.TempDir()+"/output", os.O_CREATE|os.O_RDWR)
	for _, accessMode := range []int{os.O_RDONLY, os.O_RDWR, os.O_RDWR} {
		page[0]++
		input := f.openFile(f.mounts[1].getPath("sent"), accessMode)
		_, err := output.Seek(0, io.SeekStart)
		f.check(err)
		if _, err = unix.Sendfile(int(output.Fd()), int(input.Fd()), nil, 1); accessMode == os.O_RDONLY || !errors.Is(err, errUncachedFile) {
			f.check(err)
			f.expectRead(output, string(page))
		}
	}
}

// expectTimeOfStore requires that all nodes show the modification time of a store to a mapping once finish has returned.
func (f *fixture) expectTimeOfStore(finish func(*os.File) error) {
	name := strings.ReplaceAll(f.Name(), "/", "-")
	file := f.openFile(f.mounts[0].getPath(name), os.O_CREATE|os.O_RDWR)
	page := f.mapFile(file, "old")
	f.check(unix.Utimes(file.Name(), []unix.Timeval{{Sec: 1}, {Sec: 1}}))
	for _, mount := range f.mounts {
		f.getStat(mount.getPath(name))
	}
	page[0]++
	f.check(finish(file))
	for index, mount := range f.mounts {
		if actual, expected := f.getStat(mount.getPath(name)).Mtim, f.getStat(f.source+"/"+name).Mtim; actual != expected {
			f.Errorf("node %d has the modification time %v: expected %v", index+1, actual, expected)
		}
	}
}

func TestPassthroughKeepsStoresThroughHandoverAndCrash(t *testing.T) {
	f := newPassthroughFixture(t, "--allow-other")
	file := f.openFile(f.mounts[2].getPath("file"), os.O_CREATE|os.O_RDWR)
	page := f.mapFile(file, "old")
	f.restartMount(false, "--allow-other", passthroughFlag)
	page[0] = 'O'
	f.expectContent(f.mounts[2].getPath("file"), "Old") // The kernel requires the predecessor's backing file.
	page[1] = 'L'
	f.killMount(f.mounts[2])
	f.expectContent(f.mounts[0].getPath("file"), "OLd")
	f.writeFile(f.mounts[0].getPath("file"), "new")
	if string(page) != "new" {
		t.Errorf("the mapping has %q: expected the other node's write", page)
	}
}

func TestPassthroughIsRefused(t *testing.T) {
	t.Parallel()
	for method, expected := range map[string]string{"lease": `needs the fence method "agent"`, "agent": "differs in --passthrough"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, localcluster.Options{FenceMethod: method})
			f.expectRefusal(expected, passthroughFlag, f.source)
		})
	}
}

func TestPassthroughLimit(t *testing.T) {
	f := newPassthroughFixture(t)
	t.Run("TimeAfterStore", func(t *testing.T) {
		knownissue.AllowFailure(t, "has the modification time")
		f.forTest(t).expectTimeOfStore(func(*os.File) error { return nil }) // msync(2) sends no request either.
	})
	t.Run("FlockOfMappedFile", func(t *testing.T) {
		knownissue.AllowFailure(t, "the try-lock returned <nil>")
		f := f.forTest(t)
		files := f.openOnEachMount("lock")
		f.mapFile(files[0], "content")
		f.check(errors.Join(setFlock(files[0], unix.LOCK_EX), files[0].Close()))
		f.expectError("the try-lock", tryLockFunctions["flock"](files[1]), unix.EAGAIN)
	})
}
