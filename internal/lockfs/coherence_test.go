package lockfs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestCoherence(t *testing.T) {
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"CachedAttributes":  testCachedAttributes,
		"Entries":           testEntries,
		"GrowingFile":       testGrowingFile,
		"Appends":           testAppends,
		"ConcurrentCreate":  testConcurrentCreate,
		"AtomicReplace":     testAtomicReplace,
		"OpposingRenames":   testOpposingRenames,
		"UnlinkOpenFile":    testUnlinkOpenFile,
		"LockIdentity":      testLockIdentity,
		"PrefetchNextFrame": testPrefetchNextFrame,
		"Mappings":          testMappings,
	})
}

// Each change is to a new file, since a conflict turns attribute caching off for a while.
func testCachedAttributes(f *fixture) {
	changes := map[string]func(path string) error{
		"write":    func(path string) error { return os.WriteFile(path, []byte("longer content"), 0o644) },
		"truncate": func(path string) error { return os.Truncate(path, 1) },
		"chmod":    func(path string) error { return os.Chmod(path, 0o600) },
		"times":    func(path string) error { return unix.UtimesNano(path, []unix.Timespec{{Sec: 1}, {Sec: 2}}) },
		"link":     func(path string) error { return os.Link(path, path+".link") },
		"unlink":   os.Remove,
	}
	for name, change := range changes {
		f.writeFile(filepath.Join(f.source, name), "content")
		reader, original := f.openFile(f.mounts[1].getPath(name), os.O_RDONLY), f.openFile(filepath.Join(f.source, name), os.O_RDONLY)
		var actual, expected unix.Stat_t
		for range 3 {
			f.check(unix.Fstat(int(reader.Fd()), &actual))
		}
		f.check(change(f.mounts[0].getPath(name)))
		f.check(errors.Join(unix.Fstat(int(reader.Fd()), &actual), unix.Fstat(int(original.Fd()), &expected)))
		actual.Dev, actual.Blksize, actual.Blocks = expected.Dev, expected.Blksize, expected.Blocks
		if actual != expected {
			f.Errorf("after %s on another node, the attributes are %+v: expected %+v", name, actual, expected)
		}
	}
}

func testEntries(f *fixture) {
	f.runScript(`
		test ! -e "$2/e"; mkdir "$1/e"; test -d "$2/e"
		test ! -e "$2/e/a"; echo first > "$1/e/a"; test "$(cat "$2/e/a")" = first
		mv "$1/e/a" "$1/e/b"; test ! -e "$2/e/a"; test "$(ls "$2/e")" = b
		ln -s b "$3/e/link"; test "$(cat "$1/e/link")" = first
		echo x > "$3/e/b"; test "$(cat "$2/e/b")" = x
		mkfifo "$1/e/fifo"; test -p "$2/e/fifo"
		cd "$2/e"; mv "$1/e" "$1/moved"; test "$(cat b)" = x
		rm -r "$3/moved"; test ! -e b; test ! -e "$1/moved"`)
}

// Readers must see at least the bytes whose write had returned before their call.
func testGrowingFile(f *fixture) {
	const finalSize = 1500
	var writtenSize atomic.Int64
	writer := f.openFile(f.mounts[0].getPath("growing"), os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	readers := []*os.File{nil, f.openFile(f.mounts[1].getPath("growing"), os.O_RDONLY), f.openFile(f.mounts[2].getPath("growing"), os.O_RDONLY)}
	f.runOnEachMount(func(index int, mount *mountProcess) error {
		for round := 0; writtenSize.Load() < finalSize; round++ {
			if index == 0 {
				_, err := writer.WriteString("x")
				if writtenSize.Add(1); err != nil {
					writtenSize.Store(finalSize)
					return err
				}
				continue
			}
			var stat unix.Stat_t
			var err error
			minSize, method := writtenSize.Load(), []string{"pread", "fstat", "stat", "lseek"}[round%4]
			switch method {
			case "pread":
				var length int
				length, err = unix.Pread(int(readers[index].Fd()), make([]byte, finalSize), 0)
				stat.Size = int64(length)
			case "fstat":
				err = unix.Fstat(int(readers[index].Fd()), &stat)
			case "stat":
				err = unix.Stat(mount.getPath("growing"), &stat)
			default:
				stat.Size, err = readers[index].Seek(0, io.SeekEnd)
			}
			if err != nil || stat.Size < minSize {
				return errors.Join(fmt.Errorf("%s saw %d bytes: expected at least %d", method, stat.Size, minSize), err)
			}
		}
		return nil
	})
}

// The large records need several FUSE requests each.
func testAppends(f *fixture) {
	for recordBytes, recordCount := range map[int]int{5000: 200, 3<<20 + 1: 8, 2 << 20: 8} {
		name := fmt.Sprintf("log-%d", recordBytes)
		f.runOnEachMount(func(index int, mount *mountProcess) error {
			file, err := os.OpenFile(mount.getPath(name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
			record := bytes.Repeat([]byte{byte(index)}, recordBytes)
			for count := 0; count < recordCount && err == nil; count++ {
				_, err = file.Write(record)
			}
			return errors.Join(err, file.Close())
		})
		content, err := os.ReadFile(f.mounts[0].getPath(name))
		f.check(err)
		if len(content) != nodeCount*recordCount*recordBytes {
			f.Fatalf("%s has %d bytes: expected %d", name, len(content), nodeCount*recordCount*recordBytes)
		}
		for offset := 0; offset < len(content); offset += recordBytes {
			if bytes.Count(content[offset:offset+recordBytes], content[offset:offset+1]) != recordBytes {
				f.Fatalf("the record at offset %d of %s is interleaved", offset, name)
			}
		}
	}
}

func testConcurrentCreate(f *fixture) {
	const fileCount = 100
	var successCount atomic.Int64
	f.check(os.Mkdir(f.mounts[0].getPath("created"), 0o755))
	f.runOnEachMount(func(_ int, mount *mountProcess) error {
		for index := range fileCount {
			path := mount.getPath(fmt.Sprintf("created/%d", index))
			file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o644)
			if err == nil {
				successCount.Add(1)
				err = file.Close()
			}
			if err != nil && !errors.Is(err, os.ErrExist) {
				return err
			}
			if err := os.WriteFile(path+".shared", []byte("x"), 0o644); err != nil {
				return err
			}
		}
		return nil
	})
	if successCount.Load() != fileCount {
		f.Errorf("%d exclusive creations succeeded: expected %d", successCount.Load(), fileCount)
	}
}

// A file that is replaced by rename always exists, complete and in its latest version.
func testAtomicReplace(f *fixture) {
	const finalVersion = 200
	var version atomic.Uint64
	f.check(os.WriteFile(f.mounts[0].getPath("current"), make([]byte, 8), 0o644))
	f.runOnEachMount(func(index int, mount *mountProcess) error {
		for minVersion := version.Load(); minVersion < finalVersion; minVersion = version.Load() {
			if index == 0 {
				err := os.WriteFile(mount.getPath("next"), binary.BigEndian.AppendUint64(nil, minVersion+1), 0o644)
				if err = errors.Join(err, os.Rename(mount.getPath("next"), mount.getPath("current"))); err != nil {
					version.Store(finalVersion)
					return err
				}
				version.Add(1)
			} else if content, err := os.ReadFile(mount.getPath("current")); err != nil || len(content) != 8 || binary.BigEndian.Uint64(content) < minVersion {
				return errors.Join(fmt.Errorf("read %v: expected at least version %d", content, minVersion), err)
			}
		}
		return nil
	})
}

func testOpposingRenames(f *fixture) {
	directories := []string{"ring", "ring/a", "ring/a/b"}
	for _, directory := range directories {
		f.check(os.Mkdir(f.mounts[0].getPath(directory), 0o755))
		f.writeFile(f.mounts[0].getPath(directory+"/file"), directory)
	}
	f.runOnEachMount(func(index int, mount *mountProcess) (err error) {
		first, second := mount.getPath(directories[index]+"/file"), mount.getPath(directories[(index+1)%nodeCount]+"/file")
		for count := 0; count < 100 && err == nil; count++ {
			err = unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_EXCHANGE)
		}
		return err
	})
	f.runScript(`test "$(cat "$2/ring/file" "$2/ring/a/file" "$2/ring/a/b/file" | wc -c)" = 18`)
}

func testUnlinkOpenFile(f *fixture) {
	f.writeFile(f.mounts[0].getPath("unlinked"), "old")
	first, second := f.openFile(f.mounts[1].getPath("unlinked"), os.O_RDWR), f.openFile(f.mounts[2].getPath("unlinked"), os.O_RDONLY)
	f.check(os.Remove(f.mounts[0].getPath("unlinked")))
	f.writeFile(f.mounts[0].getPath("unlinked"), "another file")
	_, err := first.WriteString("new content")
	f.check(err)
	if content, err := io.ReadAll(second); err != nil || string(content) != "new content" {
		f.Errorf("the unlinked file has content %q and error %v", content, err)
	}
	f.expectContent(f.mounts[1].getPath("unlinked"), "another file")
}

// A client that holds one of the three locks blocks what it covers, under every name of the file.
func testLockIdentity(f *fixture) {
	client, ctx := clustertest.Dial(f, f.cluster, 1), clustertest.NewContext(f)
	f.runScript(`echo x > "$1/original"; ln "$1/original" "$1/linked"; mv "$1/original" "$1/renamed"`)
	file := f.openFile(f.mounts[1].getPath("linked"), os.O_RDONLY)
	_, err := client.TryLock(ctx, f.getResource("inode", "renamed", loftlock.Open), loftlock.EX)
	f.expectError("TryLock on an open file", err, loftlock.ErrWouldBlock)
	for _, step := range []struct {
		kind      loftlock.Kind
		operation func() error
	}{
		{loftlock.Write, func() error { _, err := file.Read(make([]byte, 1)); return errors.Join(err, file.Close()) }},
		{loftlock.Meta, func() error { return os.Chmod(f.mounts[2].getPath("linked"), 0o600) }},
		{loftlock.Open, func() error { _, err := os.ReadFile(f.mounts[2].getPath("renamed")); return err }},
	} {
		target := f.getResource("inode", "renamed", step.kind)
		lock, err := client.Lock(ctx, target, loftlock.EX)
		f.check(err)
		result := startOperation(step.operation)
		f.waitForWaiters(client, target, 1)
		f.expectPending(step.kind.String(), result)
		f.check(errors.Join(lock.Unlock(ctx), f.waitForResult(result)))
	}
}

func testPrefetchNextFrame(f *fixture) {
	client := clustertest.Dial(f, f.cluster, 1)
	for _, name := range []string{"beauty.0099.exr", "beauty.0100.exr"} {
		f.writeFile(filepath.Join(f.source, name), "old")
	}
	f.expectContent(f.mounts[1].getPath("beauty.0099.exr"), "old")
	clustertest.WaitUntil(f, "the next frame is locked", func() bool {
		dump, err := client.GetLocks(f.Context(), f.getResource("inode", "beauty.0100.exr", loftlock.Write))
		return err == nil && len(dump.Granted) == 1
	})
	f.writeFile(f.mounts[0].getPath("beauty.0100.exr"), "new frame")
	f.expectContent(f.mounts[1].getPath("beauty.0100.exr"), "new frame")
}

func TestGetNextFrameName(t *testing.T) {
	for name, expected := range map[string]string{
		"a.1001.exr": "a.1002.exr", "v02.0199.mp4": "v02.0200.mp4", "99": "100", "a99.jp2": "a100.jp2", "a1": "", "7": "", "": "",
	} {
		if actual, isFrame := getNextFrameName(name); actual != expected || isFrame != (expected != "") {
			t.Errorf("getNextFrameName(%q) = %q, %v: expected %q", name, actual, isFrame, expected)
		}
	}
}

// Python maps the files, since a Go thread that waits in a page fault stops the garbage collector.
func testMappings(f *fixture) {
	f.check(os.WriteFile(f.mounts[0].getPath("mapped"), make([]byte, 4<<20), 0o644))
	// The nodes increment one counter in turn, with no system call for the
	// data. Meanwhile they fault in other pages, and truncate.
	f.runScript(`
		program='
import mmap, os, random, sys
index = int(sys.argv[2])
file = open(sys.argv[1], "r+b")
pages = mmap.mmap(file.fileno(), 0)
if os.fork() == 0:
    while pages[0] < 150:
        pages[random.randrange(len(pages))]
        if index == 0 and random.random() < 0.01:
            os.ftruncate(file.fileno(), len(pages))
    os._exit(0)
for turn in range(index, 150, 3):
    while pages[0] != turn:
        os.sched_yield()
    pages[8192 + index] += 1
    pages[0] = turn + 1
sys.exit(os.wait()[1] != 0)'
		python3 -c "$program" "$1/mapped" 0 & first=$!
		python3 -c "$program" "$2/mapped" 1 & second=$!
		python3 -c "$program" "$3/mapped" 2; wait $first; wait $second
		test "$(od -An -tu1 -j8192 -N3 "$1/mapped" | xargs)" = "50 50 50"`)
	// A read-only mapping follows write(2) on another node.
	f.runScript(`python3 -c '
import mmap, os, sys
reader, writer = open(sys.argv[1], "rb"), os.open(sys.argv[2], os.O_WRONLY)
pages = mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ)
for value in range(100):
    os.pwrite(writer, bytes([value]), 5000)
    assert pages[5000] == value, (pages[5000], value)' "$1/mapped" "$2/mapped"`)
}
