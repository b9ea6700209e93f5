package lockfs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestKernelCache(t *testing.T) {
	t.Parallel()
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"WarmAccessSendsNoRequest": testWarmAccessSendsNoRequest,
		"CachedEntries":            testCachedEntries,
		"OpposingUnlinks":          testOpposingUnlinks,
		"EntriesThatStay":          testEntriesThatStay,
		"CachedData":               testCachedData,
		"ReadDuringTruncation":     testReadDuringTruncation,
		"ReadDuringLocalChanges":   testReadDuringLocalChanges,
		"VectoredAppends":          testVectoredAppends,
	})
}

// makeDirectory returns the paths of a new directory on each mount. It has had no conflict, which would limit caching.
func (f *fixture) makeDirectory(name string, fileNames ...string) (paths []string) {
	f.check(os.Mkdir(filepath.Join(f.source, name), 0o755))
	for _, fileName := range fileNames {
		f.writeFile(filepath.Join(f.source, name, fileName), fileName)
	}
	for _, mount := range f.mounts {
		paths = append(paths, mount.getPath(name))
	}
	return paths
}

// waitUntilCached repeats access until the kernel serves it without a reply from mount.
func (f *fixture) waitUntilCached(mount *mountProcess, access func() error) {
	f.Helper()
	readWriteCount := func() string {
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", mount.command.Process.Pid))
		f.check(err)
		_, count, _ := strings.Cut(string(content), "syscw:")
		return strings.Fields(count)[0]
	}
	clustertest.WaitUntil(f, "the kernel answers from its cache", func() bool {
		f.check(access())
		previousCount := readWriteCount()
		f.check(errors.Join(access(), access(), access()))
		return readWriteCount() == previousCount
	})
}

func (f *fixture) cachePath(mount *mountProcess, path string) {
	f.Helper()
	f.waitUntilCached(mount, func() error { return unix.Stat(path, new(unix.Stat_t)) })
}

func testWarmAccessSendsNoRequest(f *fixture) {
	path := f.makeDirectory("warm", "file")[0] + "/file"
	file := f.openFile(path, os.O_RDONLY)
	f.waitUntilCached(f.mounts[0], func() error {
		_, err := file.ReadAt(make([]byte, 4), 0)
		return errors.Join(err, unix.Stat(path, new(unix.Stat_t)))
	})
}

func testCachedEntries(f *fixture) {
	for name, script := range map[string]string{
		"unlink":           `rm a`,
		"rename":           `mv a c`,
		"replace":          `mv b a`,
		"unlink-hard-link": `ln a c; rm a`,
		"rename-parent":    `mv ../rename-parent ../renamed-parent`,
	} {
		paths := f.makeDirectory(name, "a", "b")
		f.cachePath(f.mounts[1], paths[1]+"/a")
		f.runScript(`cd "$1/` + name + `"; ` + script)
		var actual, expected unix.Stat_t
		actualErr, expectedErr := unix.Stat(paths[1]+"/a", &actual), unix.Stat(filepath.Join(f.source, name, "a"),
			&expected)
		if !errors.Is(actualErr, expectedErr) || actual.Ino != expected.Ino {
			f.Errorf("after %q, stat gave inode %d and error %v: expected %d and %v",
				script, actual.Ino, actualErr, expected.Ino, expectedErr)
		}
	}
	// A local rename keeps the entry, under its new name.
	paths := f.makeDirectory("moved", "a")
	f.cachePath(f.mounts[1], paths[1]+"/a")
	f.check(errors.Join(os.Rename(paths[1]+"/a", paths[1]+"/b"), os.Remove(paths[0]+"/b")))
	f.expectError("stat", unix.Stat(paths[1]+"/b", new(unix.Stat_t)), unix.ENOENT)
}

// Each node holds the kernel's lock of the directory, which the others' unlinks need for an invalidation.
func testOpposingUnlinks(f *fixture) {
	names := []string{"0", "1", "2"}
	paths := f.makeDirectory("opposed", names...)
	for index, mount := range f.mounts {
		for _, name := range names {
			f.cachePath(mount, paths[index]+"/"+name)
		}
	}
	f.runOnEachMount(func(index int, _ *mountProcess) error {
		err := unix.Unlink(paths[index] + "/" + names[index])
		for _, path := range paths {
			if unix.Stat(path+"/"+names[index], new(unix.Stat_t)) == nil {
				return fmt.Errorf("%s still has %s", path, names[index])
			}
		}
		return err
	})
}

// The kernel shows an invalidated entry as deleted.
func testEntriesThatStay(f *fixture) {
	f.makeDirectory("kept", "file")
	f.runScript(`
		cd "$2/kept"; exec 3< file; stat file ../kept > /dev/null
		chmod 700 "$1/kept" "$1/kept/file"; touch "$1/kept/new"; echo x >> "$1/kept/file"; rmdir "$1/kept" || true
		test "$(readlink /proc/self/cwd /proc/self/fd/3 | xargs)" = "$2/kept $2/kept/file"`)
}

func testCachedData(f *fixture) {
	paths := f.makeDirectory("data", "file")
	reader, buffer := f.openFile(paths[1]+"/file", os.O_RDONLY), make([]byte, 100)
	for _, script := range []string{
		`printf $$ 1<> file`, `printf appended >> file`, `truncate -s 3 file`, `truncate -s 9 file`, `echo $$ > file`,
	} {
		for _, writerPath := range paths[:2] {
			f.waitUntilCached(f.mounts[1], func() error {
				_, err := reader.ReadAt(buffer[:1], 0)
				return err
			})
			f.runScript(fmt.Sprintf("cd %q; %s", writerPath, script))
			length, err := reader.ReadAt(buffer, 0)
			f.expectError("read", err, io.EOF)
			f.expectContent(filepath.Join(f.source, "data/file"), string(buffer[:length]))
		}
	}
}

func testReadDuringTruncation(f *fixture) {
	paths := f.makeDirectory("truncated", "xxxx")
	f.expectNoZeros(paths[1]+"/xxxx", paths[0]+"/xxxx", 300, 57)
}

func testReadDuringLocalChanges(f *fixture) {
	path := f.makeDirectory("changed", "xxxx")[0] + "/xxxx"
	f.expectNoZeros(path, path, 2000, 0) // A local truncation within a page shows zeros on ext4 too.
}

// expectNoZeros reads a file while it grows and shrinks. The kernel fills a page with zeros up to the size that it has.
func (f *fixture) expectNoZeros(readerPath, writerPath string, changeCount, truncatedSize int64) {
	reader, writer := f.openFile(readerPath, os.O_RDONLY), f.openFile(writerPath, os.O_WRONLY)
	var roundCount atomic.Int64
	f.repeatInBackground(func() error {
		_, err := writer.WriteAt(bytes.Repeat([]byte("x"), 10000), 0)
		roundCount.Add(1)
		return errors.Join(err, writer.Truncate(truncatedSize))
	})
	f.repeatInBackground(func() error { return unix.Stat(readerPath, new(unix.Stat_t)) })
	buffer := make([]byte, 10000)
	f.check(f.waitForResult(startOperation(func() error {
		for roundCount.Load() < changeCount {
			length, err := unix.Pread(int(reader.Fd()), buffer, 0)
			if err != nil || slices.Contains(buffer[:length], 0) {
				return errors.Join(fmt.Errorf("a read of %d bytes returned data that was never written", length), err)
			}
		}
		return nil
	})))
}

// The kernel splits a writev after 256 buffers.
func testVectoredAppends(f *fixture) {
	const bufferCount, recordCount = 1000, 40
	f.runOnEachMount(func(index int, mount *mountProcess) error {
		file, err := os.OpenFile(mount.getPath("vectored"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
		for count := 0; count < recordCount && err == nil; count++ {
			_, err = unix.Writev(int(file.Fd()), slices.Repeat([][]byte{{byte(index)}}, bufferCount))
		}
		return errors.Join(err, file.Close())
	})
	content, err := os.ReadFile(f.mounts[0].getPath("vectored"))
	if err != nil || len(content) != nodeCount*recordCount*bufferCount {
		f.Fatalf("the file has %d bytes and error %v", len(content), err)
	}
	for record := range slices.Chunk(content, bufferCount) {
		if bytes.Count(record, record[:1]) != bufferCount {
			f.Fatal("a record is interleaved")
		}
	}
}

func TestLockCacheExceedsDescriptorLimit(t *testing.T) {
	t.Parallel()
	const fileCount = 400
	f := newFixture(t, localcluster.Options{})
	f.commandPrefix = []string{"sh", "-c", `ulimit -n 100; exec "$@"`, "sh"}
	f.mounts[0] = f.startMount(1, t.TempDir())
	for index := range fileCount {
		f.check(os.Mkdir(filepath.Join(f.source, fmt.Sprint(index)), 0o755))
		f.getStat(f.mounts[0].getPath(fmt.Sprint(index)))
	}
	status, err := clustertest.Dial(t, f.cluster, 1).GetNodeStatus(t.Context())
	if f.check(err); status.Engine.HeldLocks < fileCount {
		t.Errorf("the node holds %d locks: expected at least %d", status.Engine.HeldLocks, fileCount)
	}
	if os.Geteuid() == 0 { // The working directory loses its descriptor, and is found by its file handle.
		f.runScript(`cd "$1/0"; stat "$1"/* > /dev/null; mv "$2/0" "$2/renamed"; touch new; test -e "$2/renamed/new"`)
	}
}

func TestDirectoryLockIsReported(t *testing.T) { testLocalLockIsReported(t, ".", syscall.O_DIRECTORY) }

func TestFIFOLockIsReported(t *testing.T) { testLocalLockIsReported(t, "fifo", os.O_RDWR) }

func testLocalLockIsReported(t *testing.T, name string, flags int) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	logPath := filepath.Join(t.TempDir(), "log")
	f.commandPrefix = []string{"sh", "-c", `exec "$@" 2> "$0"`, logPath}
	f.check(unix.Mkfifo(f.source+"/fifo", 0o644))
	f.check(setFlock(f.openFile(f.startMount(1, t.TempDir()).getPath(name), flags), unix.LOCK_EX))
	clustertest.WaitUntil(t, "the mount warns", func() bool {
		content, _ := os.ReadFile(logPath)
		return strings.Contains(string(content), fmt.Sprintf("process %d has locked the directory or FIFO", os.Getpid()))
	})
}

func TestMetrics(t *testing.T) {
	t.Parallel()
	skipWithoutFUSE(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f := &fixture{TB: t, source: t.TempDir()}
	f.check(err)
	f.check(listener.Close())
	settings := map[string]any{"metrics.listen": listener.Addr().String()}
	f.cluster = clustertest.Start(t, localcluster.Options{NodeCount: 1, Settings: settings})
	f.check(setFlock(f.openFile(f.startMount(1, t.TempDir()).getPath("file"), os.O_CREATE), unix.LOCK_EX))
	clustertest.WaitUntil(t, "the metrics show one locked file", func() bool {
		response, err := http.Get(fmt.Sprintf("http://%s/metrics", listener.Addr()))
		f.check(err)
		defer response.Body.Close()
		content, _ := io.ReadAll(response.Body)
		return bytes.Contains(content, []byte("\nloftlock_mount_open_files 1\n")) &&
			bytes.Contains(content, []byte("\nloftlock_mount_advisory_locks 1\n"))
	})
}
