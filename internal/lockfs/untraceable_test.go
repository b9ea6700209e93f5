package lockfs

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// These are like TestKernelLimit, for a mount by a user other than root and a caller that it may not trace.
func TestUntraceableCallerLimit(t *testing.T) {
	t.Parallel()
	for name, issue := range map[string]struct {
		mark    func(*testing.T, string)
		pattern string
		run     func(f *fixture, runLine func(string) error)
	}{
		"LockFromEnd": {knownissue.ExpectFailure, "BlockingIOError", checkLockFromEnd},
		"OldMode":     {knownissue.AllowFailure, "AssertionError", checkModeOfUnopenedFile},
	} {
		t.Run(name, func(t *testing.T) {
			issue.mark(t, issue.pattern)
			runUntraceableCheck(t, issue.run)
		})
	}
}

func TestUntraceableCaller(t *testing.T) {
	t.Parallel()
	t.Run("StalledWrite", func(t *testing.T) { runUntraceableCheck(t, checkStalledWrite) })
	t.Run("StalledAppend", func(t *testing.T) { runUntraceableCheck(t, checkStalledAppend) })
	t.Run("TwoRenames", func(t *testing.T) { runUntraceableCheck(t, checkTwoRenames) })
}

func runUntraceableCheck(t *testing.T, check func(f *fixture, runLine func(string) error)) {
	f := newUnprivilegedFixture(t)
	runLine := f.startInterpreter(f.mounts[0].mountpoint)
	f.check(runLine(fmt.Sprintf(`import ctypes; ctypes.CDLL(None).prctl(%d, 0, 0, 0, 0)`, unix.PR_SET_DUMPABLE)))
	f.runAsMountUser(func() { check(f, runLine) })
}

// The append has taken the kernel's size, and waits for its buffer.
func checkStalledAppend(f *fixture, runLine func(string) error) {
	f.writeFile(f.mounts[0].getPath("input"), "new")
	f.check(runLine(`import mmap; record = mmap.mmap(os.open("input", os.O_RDONLY), 0, prot=mmap.PROT_READ); ` +
		`log = os.open("log", os.O_CREAT | os.O_WRONLY)`))
	unlock := f.lockData("input")
	result := startOperation(func() error { return runLine(`os.pwritev(log, [record], 0, os.RWF_APPEND)`) })
	f.waitForWaiters(clustertest.Dial(f, f.cluster, 3), f.getResource(inodeFamily, "input", loftlock.Write), 1)
	f.writeFile(f.mounts[1].getPath("log"), "other")
	if unlock(); f.waitForResult(result) == nil {
		f.expectContent(f.mounts[1].getPath("log"), "othernew")
	}
}

func checkLockFromEnd(f *fixture, runLine func(string) error) {
	f.check(runLine(fmt.Sprintf(`file, other = open_file("file"), open_file(%q)`, f.mounts[1].getPath("file"))))
	defer f.lockData("file")()
	f.check(errors.Join(os.Truncate(f.source+"/file", 100), runLine(`fcntl.lockf(file, fcntl.LOCK_EX, 1, 0, os.SEEK_END)`),
		runLine(`fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB, 1)`)))
}

func checkTwoRenames(f *fixture, runLine func(string) error) {
	if f.renameBesideRename(func(oldPath, newPath string) error {
		return runLine(fmt.Sprintf(`os.rename(%q, %q)`, oldPath, newPath))
	}) == nil {
		f.Error("both renames have succeeded")
	}
}

func checkModeOfUnopenedFile(f *fixture, runLine func(string) error) {
	file := f.openFile(f.mounts[0].getPath("file"), os.O_CREATE|os.O_WRONLY)
	f.repeatInBackground(func() error { return writeFull(int(file.Fd()), []byte{1}, 0) })
	repeatRace(func(index int) {
		f.check(os.Chmod(f.mounts[1].getPath("file"), [...]os.FileMode{0o600, 0o700}[index%2]))
		f.check(runLine(fmt.Sprintf(`assert os.access("file", os.X_OK) == %d`, index%2)))
	})
}

// runAsMountUser gives the calling thread the IDs of newUnprivilegedFixture, which FUSE requires, until its goroutine ends.
func (f *fixture) runAsMountUser(operation func()) {
	if os.Geteuid() != 0 {
		operation()
		return
	}
	runtime.LockOSThread()
	const noSetIDFixup = 4 // SECBIT_NO_SETUID_FIXUP keeps the capabilities.
	f.check(unix.Prctl(unix.PR_SET_SECUREBITS, noSetIDFixup, 0, 0, 0))
	for call, id := range map[uintptr]uintptr{unix.SYS_SETRESUID: uintptr(otherUser.Uid), unix.SYS_SETRESGID: uintptr(otherUser.Gid)} {
		if _, _, errno := unix.RawSyscall(call, id, id, id); errno != 0 {
			f.Fatal(errno)
		}
	}
	operation()
}
