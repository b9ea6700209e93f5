package lockfs

import (
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestAdvisoryLocks(t *testing.T) {
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"Flock":           testFlock,
		"Fcntl":           testFcntl,
		"OpenFileLocks":   testOpenFileLocks,
		"InterruptedWait": testInterruptedWait,
		"InterruptedDown": testInterruptedDownConversion,
		"FrequentSignals": testFrequentSignals,
		"KilledReader":    testKilledReader,
	})
}

func (f *fixture) openOnEachMount(name string) (files []*os.File) {
	for _, mount := range f.mounts {
		files = append(files, f.openFile(mount.getPath(name), os.O_CREATE|os.O_RDWR))
	}
	return files
}

func setFlock(file *os.File, operation int) error { return unix.Flock(int(file.Fd()), operation) }

func setRecordLock(file *os.File, command int, lockType int16) error {
	return setRange(file, command, lockType, 0, 0)
}

func testFlock(f *fixture) {
	files := f.openOnEachMount("flock")
	sameNode := f.openFile(f.mounts[0].getPath("flock"), os.O_RDONLY)
	f.check(setFlock(files[0], unix.LOCK_EX))
	f.expectError("a shared lock on another node", setFlock(files[1], unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
	f.expectError("a shared lock on the same node", setFlock(sameNode, unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
	f.check(setRecordLock(files[1], unix.F_SETLK, unix.F_WRLCK))
	f.check(setFlock(files[0], unix.LOCK_SH))
	f.check(setFlock(files[1], unix.LOCK_SH|unix.LOCK_NB))

	duplicate, err := unix.FcntlInt(files[0].Fd(), unix.F_DUPFD_CLOEXEC, 0)
	f.check(err)
	f.check(files[0].Close())
	upgrade := startOperation(func() error { return setFlock(files[1], unix.LOCK_EX) })
	f.expectPending("an upgrade while a duplicate descriptor is open", upgrade)
	f.check(unix.Close(duplicate))
	f.check(f.waitForResult(upgrade))
	f.check(setFlock(files[1], unix.LOCK_UN))
	f.check(setFlock(files[2], unix.LOCK_EX|unix.LOCK_NB))
}

// One process is a different owner on each mount.
func testFcntl(f *fixture) {
	files := f.openOnEachMount("fcntl")
	expectConflict := func(file *os.File, expected int16) {
		f.Helper()
		probe := unix.Flock_t{Type: unix.F_WRLCK}
		if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &probe); err != nil || probe.Type != expected {
			f.Fatalf("F_GETLK returned type %d and error %v: expected type %d", probe.Type, err, expected)
		}
	}
	f.check(setRecordLock(files[0], unix.F_SETLK, unix.F_WRLCK))
	f.expectError("a conflicting lock", setRecordLock(files[1], unix.F_SETLK, unix.F_RDLCK), unix.EAGAIN)
	expectConflict(files[0], unix.F_UNLCK)
	expectConflict(files[1], unix.F_WRLCK)
	f.check(setRecordLock(files[0], unix.F_SETLK, unix.F_RDLCK))
	expectConflict(files[0], unix.F_UNLCK)
	f.check(setRecordLock(files[1], unix.F_SETLK, unix.F_RDLCK))
	expectConflict(files[0], unix.F_RDLCK)

	upgrade := startOperation(func() error { return setRecordLock(files[0], unix.F_SETLKW, unix.F_WRLCK) })
	f.waitForWaiters(clustertest.Dial(f, f.cluster, 1), f.getResource("fcntl", "fcntl", loftlock.Write), 1)
	f.expectError("a second upgrade", setRecordLock(files[1], unix.F_SETLKW, unix.F_WRLCK), unix.EDEADLK)
	// Closing any descriptor of the file releases the lock of the process.
	f.check(f.openFile(f.mounts[1].getPath("fcntl"), os.O_RDONLY).Close())
	f.check(f.waitForResult(upgrade))
	f.check(files[0].Close())
	f.check(setRecordLock(files[2], unix.F_SETLK, unix.F_WRLCK))
}

func testOpenFileLocks(f *fixture) {
	files := f.openOnEachMount("ofd")
	f.check(setRecordLock(files[0], unix.F_OFD_SETLK, unix.F_WRLCK))
	f.check(f.openFile(f.mounts[0].getPath("ofd"), os.O_RDONLY).Close())
	waiter := startOperation(func() error { return setRecordLock(files[1], unix.F_OFD_SETLKW, unix.F_WRLCK) })
	f.expectPending("a conflicting lock", waiter)
	f.check(files[0].Close())
	f.check(f.waitForResult(waiter))
}

// flock(1) implements its timeout with a signal.
func testInterruptedWait(f *fixture) {
	f.check(setFlock(f.openFile(f.mounts[0].getPath("held"), os.O_CREATE), unix.LOCK_EX))
	f.runScript(`status=0; flock -E 7 -w 0.2 "$2/held" true || status=$?; test $status = 7`, "flock")
	f.waitForWaiters(clustertest.Dial(f, f.cluster, 1), f.getResource("flock", "held", loftlock.Write), 0)
}

// After EINTR the caller assumes its write lock, so the other mount must not get a read lock.
// The script is Python, because Go's signal handlers restart the call.
func testInterruptedDownConversion(f *fixture) {
	f.runScript(`python3 - "$1/down" "$2/down" <<'END'
import ctypes, fcntl, os, signal, struct, sys
library = ctypes.CDLL(None)
def set_lock(descriptor, command, lock_type):
    return library.fcntl(descriptor, command, struct.pack("hhqqi", lock_type, 0, 0, 0, 0)) == 0
holder, other = (os.open(path, os.O_CREAT | os.O_RDWR) for path in sys.argv[1:])
signal.signal(signal.SIGALRM, lambda *_: None)
for index in range(500):
    assert set_lock(holder, fcntl.F_SETLKW, fcntl.F_WRLCK)
    signal.setitimer(signal.ITIMER_REAL, (1 + index % 50) * 5e-6)
    is_converted = set_lock(holder, fcntl.F_SETLKW, fcntl.F_RDLCK)
    signal.setitimer(signal.ITIMER_REAL, 0)
    assert is_converted or not set_lock(other, fcntl.F_SETLK, fcntl.F_RDLCK), f"overlap in round {index}"
END`, "python3")
}

// If most attempts on a free lock fail, a caller that restarts them may never get it.
func testFrequentSignals(f *fixture) {
	f.runScript(`python3 - "$1/signals" <<'END'
import ctypes, fcntl, os, signal, sys
library = ctypes.CDLL(None)
descriptors = [os.open(f"{sys.argv[1]}-{index}", os.O_CREAT | os.O_RDWR) for index in range(100)]
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 1e-4, 1e-4)
failure_count = sum(library.flock(descriptor, fcntl.LOCK_EX) != 0 for descriptor in descriptors)
signal.setitimer(signal.ITIMER_REAL, 0)
assert failure_count < 50, f"{failure_count} of 100 calls on free locks failed: expected fewer than 50"
END`, "python3")
}

func testKilledReader(f *fixture) {
	f.writeFile(f.mounts[0].getPath("blocked"), "content")
	client, target := clustertest.Dial(f, f.cluster, 1), f.getResource("inode", "blocked", loftlock.Write)
	_, err := client.Lock(clustertest.NewContext(f), target, loftlock.EX)
	f.check(err)
	reader := f.newScript(`exec cat "$2/blocked"`)
	f.check(reader.Start())
	f.waitForWaiters(client, target, 1)
	f.check(reader.Process.Signal(syscall.SIGTERM))
	if f.waitForResult(startOperation(reader.Wait)) == nil {
		f.Error("the reader succeeded without the lock")
	}
}
