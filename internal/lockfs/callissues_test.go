package lockfs

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// A local file system answers the calls of this file differently. journal/bug-mount-open-issues.md has the reasons.

func TestTryLockOfFreeFileOutlastsStalledDaemon(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, unix.ENOLCK.Error())
	f := newFixture(t, localcluster.Options{FailureTimeout: time.Minute})
	file := f.openFile(f.mounts[2].getPath("lock"), os.O_CREATE|os.O_RDWR)
	f.check(f.cluster.PauseNode(3))
	result := startOperation(func() error { return setRecordLock(file, unix.F_SETLK, unix.F_WRLCK) })
	time.Sleep(3 * tryTimeout)
	f.check(errors.Join(f.cluster.ResumeNode(3), f.waitForResult(result)))
}

func TestDeadlockIsReportedBeforeDeadlockTimeout(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the request that closes the cycle still waits")
	f := newFixture(t, localcluster.Options{Settings: map[string]any{"deadlock_timeout": "1m"}})
	files := f.openOnEachMount("lock")
	f.check(errors.Join(setRange(files[0], unix.F_SETLK, unix.F_WRLCK, 0, 1), setRange(files[1], unix.F_SETLK, unix.F_WRLCK, 1, 1)))
	first := f.enqueueWriter(files[0], "lock", 1, 1)
	second := startWithoutSignals(func() error { return setRange(files[1], unix.F_SETLKW, unix.F_WRLCK, 0, 1) })
	select {
	case err := <-second:
		f.expectError("the request that closes the cycle", err, unix.EDEADLK)
	case <-time.After(2 * time.Second):
		t.Error("the request that closes the cycle still waits after 2 s")
		defer func() { f.check(f.waitForResult(second)) }() // The cleanup must not close the file during that call.
	}
	f.check(errors.Join(setRange(files[1], unix.F_SETLK, unix.F_UNLCK, 1, 1), f.waitForResult(first), files[0].Close()))
}

func TestGetLkReportsPIDOfRemoteHolder(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, `returned \{Type:1 .*Pid:0 `)
	f := newFixture(t, localcluster.Options{})
	files := f.openOnEachMount("lock")
	f.check(setRecordLock(files[0], unix.F_SETLK, unix.F_WRLCK))
	f.expectHolder(files[1], 0, unix.Flock_t{Type: unix.F_WRLCK, Pid: int32(os.Getpid())})
}

// openByHandleAfterRemount opens a file by a handle from the previous mount, once the new one has created other files.
func openByHandleAfterRemount(f *fixture) error {
	mount := f.mounts[0]
	f.writeFile(mount.getPath("file"), "")
	fileHandle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, mount.getPath("file"), 0)
	f.check(err)
	openByHandle := func() error {
		descriptor, err := unix.OpenByHandleAt(int(f.openFile(mount.mountpoint, os.O_RDONLY).Fd()), fileHandle, unix.O_RDONLY|unix.O_CLOEXEC)
		if err != nil {
			return err
		}
		var stat unix.Stat_t
		f.check(errors.Join(unix.Fstat(descriptor, &stat), unix.Close(descriptor)))
		if expected := f.getStat(mount.getPath("file")).Ino; stat.Ino != expected {
			f.Fatalf("the handle of inode %d has opened inode %d", expected, stat.Ino)
		}
		return nil
	}
	if err = openByHandle(); errors.Is(err, unix.EPERM) {
		f.Skip("open_by_handle_at needs CAP_DAC_READ_SEARCH")
	}
	f.check(err)
	f.killMount(mount)
	f.startMount(1, mount.mountpoint)
	f.runScript(`cd "$1"; touch first second third`)
	return openByHandle()
}

func TestOldFileHandleOpensNoOtherFile(t *testing.T) {
	t.Parallel()
	if err := openByHandleAfterRemount(newFixture(t, localcluster.Options{})); err != nil && !errors.Is(err, unix.ESTALE) {
		t.Error(err)
	}
}

func TestFileHandleSurvivesRemount(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "after the remount returned "+unix.ESTALE.Error())
	f := newFixture(t, localcluster.Options{})
	f.expectError("open_by_handle_at after the remount", openByHandleAfterRemount(f), nil)
}

func TestUntraceableOFDCycleIsNoDeadlock(t *testing.T) {
	t.Parallel()
	knownissue.AllowFailure(t, "Resource deadlock avoided")
	f := newUnprivilegedFixture(t)
	runLine := f.startInterpreter(f.mounts[0].mountpoint)
	f.check(errors.Join(
		runLine(fmt.Sprintf(`import ctypes, threading; ctypes.CDLL(None).prctl(%d, 0, 0, 0, 0)`, unix.PR_SET_DUMPABLE)),
		runLine(`set_lock = lambda file, mode: fcntl.fcntl(file, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", mode, 0, 0, 0, 0))`),
		runLine(`first, second = open_file("lock"), open_file("lock"); set_lock(first, fcntl.F_RDLCK); set_lock(second, fcntl.F_RDLCK)`),
		runLine(`threading.Thread(target=set_lock, args=(first, fcntl.F_WRLCK), daemon=True).start()`)))
	f.waitForWaiters(clustertest.Dial(t, f.cluster, 1), f.getResource(fcntlFamily, "lock", loftlock.Write), 1)
	f.check(runLine(`threading.Timer(5, set_lock, (first, fcntl.F_UNLCK)).start(); set_lock(second, fcntl.F_WRLCK)`))
}
