package lockfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func (f *fixture) skipWithoutIOUring() {
	f.Helper()
	if _, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 0, 0, 0); errno != unix.EFAULT {
		f.Skipf("io_uring is not available: %v", errno)
	}
}

// lockData takes the write lock of name as a mount on node 3 would.
func (f *fixture) lockData(name string) (unlock func()) {
	f.Helper()
	ctx := clustertest.NewContext(f)
	lock, err := clustertest.Dial(f, f.cluster, 3).Lock(ctx, f.getResource(inodeFamily, name, loftlock.Write), loftlock.EX)
	f.check(err)
	return func() { f.check(lock.Unlock(ctx)) }
}

// writeBesideAppend runs write on node 1, for a file with the content "old". Another node appends added while the
// request waits for the lock.
func (f *fixture) writeBesideAppend(added string, flags int, write func(*os.File) error) (content string, err error) {
	f.Helper()
	name := filepath.Base(f.Name())
	f.writeFile(f.mounts[0].getPath(name), "old")
	file := f.openFile(f.mounts[0].getPath(name), os.O_WRONLY|flags)
	unlock := f.lockData(name)
	result := startOperation(func() error { return write(file) })
	f.waitForWaiters(clustertest.Dial(f, f.cluster, 3), f.getResource(inodeFamily, name, loftlock.Write), 1)
	f.writeFile(filepath.Join(f.source, name), "old"+added)
	unlock()
	err = f.waitForResult(result)
	written, readErr := os.ReadFile(file.Name())
	f.check(readErr)
	return string(written), err
}

// newWriter returns a function that runs arguments with a file as descriptor 3. Python would call fstat on standard output.
func (f *fixture) newWriter(arguments ...string) func(*os.File) error {
	errorFile := f.openFile(filepath.Join(f.TempDir(), "errors"), os.O_CREATE|os.O_WRONLY)
	return func(file *os.File) error {
		command := exec.Command(arguments[0], arguments[1:]...)
		command.ExtraFiles, command.Stderr = []*os.File{file}, errorFile
		if err := command.Run(); err != nil {
			output, _ := os.ReadFile(errorFile.Name()) // It only adds detail.
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
}

func (f *fixture) newAsynchronousWriter(method string, offset, flags int) func(*os.File) error {
	f.Helper()
	if f.newScript("", "python3"); method != "aio" {
		f.skipWithoutIOUring()
	}
	return f.newWriter("python3", "testdata/asynchronous_io.py", method, fmt.Sprint(offset), fmt.Sprint(flags))
}

func (f *fixture) skipWithoutReadableRings() {
	f.skipWithoutIOUring()
	f.skipBeforeLinux(linuxVersion{6, 10})
}

// writeWithoutAppend requires that a write with RWF_NOAPPEND is at its offset, or is refused.
func (f *fixture) writeWithoutAppend(method string, firstWriter *mountProcess) {
	f.skipWithoutReadableRings()
	path, expected := f.mounts[0].getPath(method), "new"
	file := f.openFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	f.writeFile(firstWriter.getPath(method), "old")
	err := f.newAsynchronousWriter(method, 0, unix.RWF_NOAPPEND)(file)
	if err != nil && strings.Contains(err.Error(), "Operation not supported") {
		expected, err = "old", nil
	}
	f.check(err)
	f.expectContent(path, expected)
}

func TestWriteBesideAppend(t *testing.T) {
	t.Parallel()
	expectResult := func(f *fixture, added, expected string, write func(*os.File) error) {
		if content, err := f.writeBesideAppend(added, 0, write); content != expected || err != nil {
			f.Errorf("the content is %q, and the write's error %v: expected %q", content, err, expected)
		}
	}
	expectAppendOrError := func(f *fixture, added string) {
		content, err := f.writeBesideAppend(added, 0, f.newAsynchronousWriter("io_uring", 0, unix.RWF_APPEND))
		isRefused := err != nil && strings.Contains(err.Error(), "BlockingIOError") && content == "old"+added
		if !isRefused && (err != nil || content != "old"+added+"new") {
			f.Errorf("the content is %q, and the write's error %v: expected an append or EAGAIN", content, err)
		}
	}
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"AIOAppend": func(f *fixture) {
			expectResult(f, "other", "oldothernew", f.newAsynchronousWriter("aio", 0, unix.RWF_APPEND))
		},
		"AIOOverwrite": func(f *fixture) { expectResult(f, "other", "oldnewer", f.newAsynchronousWriter("aio", 3, 0)) },
		"IOUringFillsHoleWithoutEntry": func(f *fixture) {
			expectResult(f, "\x00\x00\x00other", "oldnewother", f.newAsynchronousWriter("io_uring_erased", 3, 0))
		},
		"IOUringFillsHole": func(f *fixture) {
			expectResult(f, "\x00\x00\x00other", "oldnewother", f.newAsynchronousWriter("io_uring", 3, 0))
		},
		"IOUringAppend": func(f *fixture) { expectAppendOrError(f, "other") },
		"IOUringAppendOverZeros": func(f *fixture) {
			f.skipWithoutReadableRings()
			expectAppendOrError(f, "\x00\x00\x00\x00")
		},
		"IOUringNoAppend":                 func(f *fixture) { f.writeWithoutAppend("io_uring", f.mounts[1]) },
		"IOUringNoAppendAfterOwnWrite":    func(f *fixture) { f.writeWithoutAppend("io_uring_erased", f.mounts[0]) },
		"IOUringNoAppendToRegisteredFile": func(f *fixture) { f.writeWithoutAppend("io_uring_fixed", f.mounts[1]) },
		"32BitAppend": func(f *fixture) {
			if runtime.GOARCH != "amd64" {
				f.Skip("the test needs x86-64")
			}
			program := filepath.Join(f.TempDir(), "append32")
			build := exec.Command("go", "build", "-o", program, "./testdata/append32")
			build.Env = append(os.Environ(), "GOARCH=386", "CGO_ENABLED=0", "GOFLAGS=")
			f.check(build.Run())
			if err := exec.Command(program).Run(); errors.Is(err, unix.ENOEXEC) {
				f.Skipf("the kernel runs no 32-bit program: %v", err)
			}
			expectResult(f, "other", "oldothernew", f.newWriter(program))
		},
		"IOUringAppendsOfTwoNodes": func(f *fixture) {
			f.skipWithoutIOUring()
			f.runMappedIOCheck("io_uring_appends")
		},
		"IOUringOverwriteUnderLock": func(f *fixture) {
			files := f.openOnEachMount("locked")
			_, err := files[1].WriteString("other")
			f.check(errors.Join(err, unix.Flock(int(files[0].Fd()), unix.LOCK_EX), f.newAsynchronousWriter("io_uring", 0, 0)(files[0])))
			f.expectContent(files[0].Name(), "newer")
		},
	})
}

// Another node has resized the file, and has not published the size yet.
func TestLockFromEndDuringResize(t *testing.T) {
	t.Parallel()
	f := newPublicFixture(t)
	files := f.openOnEachMount("file")
	defer f.lockData("file")()
	f.check(os.Truncate(filepath.Join(f.source, "file"), 100))
	for requested, expected := range map[[2]int64][2]int64{{0, 0}: {100, 0}, {5, 2}: {105, 2}, {5, -2}: {103, 2}} {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Whence: io.SeekEnd, Start: requested[0], Len: requested[1]}
		query := unix.Flock_t{Type: unix.F_WRLCK}
		f.check(errors.Join(unix.FcntlFlock(files[0].Fd(), unix.F_OFD_SETLK, &lock),
			unix.FcntlFlock(files[1].Fd(), unix.F_OFD_GETLK, &query),
			unix.FcntlFlock(files[0].Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})))
		if actual := [2]int64{query.Start, query.Len}; actual != expected {
			t.Errorf("the start and length %v from the end gave %v: expected %v", requested, actual, expected)
		}
	}
}

// The second part of the buffer is a mapping whose page fault waits for longer than nextRequestTimeout.
func TestStalledWriteEndsShort(t *testing.T) {
	t.Parallel()
	f := newPublicFixture(t)
	checkStalledWrite(f, f.startInterpreter(f.mounts[0].mountpoint))
}

func checkStalledWrite(f *fixture, runLine func(string) error) {
	f.writeFile(f.mounts[0].getPath("input"), strings.Repeat("a", 4096))
	f.check(runLine(`import mmap; head = mmap.mmap(-1, 1 << 20); head[:] = b"a" * len(head); ` +
		`tail = mmap.mmap(os.open("input", os.O_RDONLY), 0, prot=mmap.PROT_READ); output = os.open("output", os.O_CREAT | os.O_WRONLY)`))
	other, unlock := f.openFile(f.mounts[1].getPath("output"), os.O_RDWR), f.lockData("input")
	result := startOperation(func() error { return runLine(`length = os.writev(output, [head, tail])`) })
	clustertest.WaitUntil(f, "the first part is written", func() bool { return f.getStat(filepath.Join(f.source, "output")).Size == 1<<20 })
	_, err := other.WriteAt([]byte("bb"), 1<<20-1)
	unlock()
	f.check(errors.Join(err, f.waitForResult(result)))
	actual := make([]byte, 2)
	if _, err := other.ReadAt(actual, 1<<20-1); err != nil || string(actual) != "bb" {
		f.Errorf("the other node's write has become %q, with error %v", actual, err)
	}
	f.check(runLine(`assert length == len(head), length`))
}

// The append's reply raises the kernel's size past the end of the file, after the append has waited for the read's page.
func TestReadBesideAppendAfterTruncation(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	client, record := clustertest.Dial(t, f.cluster, 3), strings.Repeat("n", 300)
	for round := range 5 {
		name := fmt.Sprint(round)
		f.writeFile(f.mounts[0].getPath(name), strings.Repeat("o", 1000))
		reader, appender := f.openFile(f.mounts[0].getPath(name), os.O_RDONLY), f.openFile(f.mounts[0].getPath(name), os.O_WRONLY|os.O_APPEND)
		output, unlock := f.openFile(filepath.Join(t.TempDir(), name), os.O_CREATE|os.O_WRONLY), f.lockData(name)
		write := startOperation(func() error { return writeFull(int(appender.Fd()), []byte(record), 0) })
		f.waitForWaiters(client, f.getResource(inodeFamily, name, loftlock.Write), 1)
		read := startOperation(func() error {
			_, err := unix.Sendfile(int(output.Fd()), int(reader.Fd()), nil, 1)
			return err
		})
		f.expectPending("the read", read)
		f.check(os.Truncate(filepath.Join(f.source, name), 1))
		unlock()
		f.check(errors.Join(f.waitForResult(write), f.waitForResult(read)))
		f.expectContent(output.Name(), "o")
	}
}
