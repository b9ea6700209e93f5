package lockfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestRecordLocks(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{Settings: map[string]any{"deadlock_timeout": "200ms"}}
	runSubtests(t, newFixture(t, options), map[string]func(*fixture){
		"SplitAndMerge":       testSplitAndMerge,
		"WaiterBlocksNoRange": testWaiterBlocksNoRange,
		"Deadlock":            testRangeDeadlock,
		"InterruptedUpgrade":  testInterruptedUpgrade,
		"GrantAfterClose":     testGrantAfterClose,
		"RangesOutliveMount":  testRangesOutliveMount,
	})
}

func setRange(file *os.File, command int, lockType int16, start, length int64) error {
	return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: lockType, Start: start, Len: length})
}

// expectHolder requires F_GETLK to return expected for a write lock from offset start on.
func (f *fixture) expectHolder(file *os.File, start int64, expected unix.Flock_t) {
	f.Helper()
	actual := unix.Flock_t{Type: unix.F_WRLCK, Start: start}
	if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &actual); err != nil || actual != expected {
		f.Fatalf("F_GETLK from offset %d returned %+v and error %v: expected %+v", start, actual, err, expected)
	}
}

// enqueueWriter returns the result of a write lock on file, once that is the only waiter of name.
func (f *fixture) enqueueWriter(file *os.File, name string, start, length int64) <-chan error {
	f.Helper()
	result := startWithoutSignals(func() error { return setRange(file, unix.F_SETLKW, unix.F_WRLCK, start, length) })
	f.waitForWaiters(clustertest.Dial(f, f.cluster, 1), f.getResource(fcntlFamily, name, loftlock.Write), 1)
	return result
}

func testSplitAndMerge(f *fixture) {
	files := f.openOnEachMount("split")
	f.check(setRange(files[0], unix.F_SETLK, unix.F_WRLCK, 10, 0))
	f.check(setRange(files[0], unix.F_SETLK, unix.F_UNLCK, 20, 10))
	f.check(setRange(files[0], unix.F_SETLK, unix.F_RDLCK, 25, 10))
	f.expectHolder(files[1], 0, unix.Flock_t{Type: unix.F_WRLCK, Start: 10, Len: 10})
	f.expectHolder(files[1], 20, unix.Flock_t{Type: unix.F_RDLCK, Start: 25, Len: 10})
	f.expectHolder(files[1], 99, unix.Flock_t{Type: unix.F_WRLCK, Start: 35})
	f.check(setRange(files[0], unix.F_SETLKW, unix.F_WRLCK, 20, 15))
	f.expectHolder(files[1], 0, unix.Flock_t{Type: unix.F_WRLCK, Start: 10})

	f.check(setRange(files[1], unix.F_OFD_SETLK, unix.F_RDLCK, 0, 10))
	waiter := f.enqueueWriter(files[2], "split", 50, 1)
	output, err := f.runCommand("locks", f.mounts[1].getPath("split"))
	pattern := fmt.Sprintf(`(?s)blocking +EX\[10-EOF\] +1 +node-1 +%d .*granted +PR\[0-9\].*waiting #1 +EX\[50-50\]`,
		os.Getpid())
	if err != nil || !regexp.MustCompile(pattern).MatchString(output) {
		f.Errorf("locks returned error %v: expected %q in:\n%s", err, pattern, output)
	}
	f.check(errors.Join(files[0].Close(), f.waitForResult(waiter)))
}

// Neither another owner nor another thread of the waiter's process waits behind it.
func testWaiterBlocksNoRange(f *fixture) {
	files := f.openOnEachMount("passed")
	f.check(setRange(files[0], unix.F_SETLK, unix.F_WRLCK, 0, 1))
	waiter := f.enqueueWriter(files[1], "passed", 0, 10)
	f.check(f.waitForResult(startOperation(func() error {
		return errors.Join(setRange(files[2], unix.F_SETLK, unix.F_WRLCK, 5, 1),
			setRange(files[2], unix.F_SETLKW, unix.F_WRLCK, 7, 1),
			setRange(files[1], unix.F_SETLKW, unix.F_WRLCK, 10, 5))
	})))
	f.check(errors.Join(files[0].Close(), setRange(files[2], unix.F_SETLK, unix.F_UNLCK, 0, 9), f.waitForResult(waiter)))
	f.expectHolder(files[2], 0, unix.Flock_t{Type: unix.F_WRLCK, Len: 15})
}

func testRangeDeadlock(f *fixture) {
	files := f.openOnEachMount("deadlocked")
	for index, file := range files[:2] {
		f.check(setRange(file, unix.F_SETLK, unix.F_WRLCK, int64(index), 1))
	}
	waiter := f.enqueueWriter(files[0], "deadlocked", 1, 1)
	second := startOperation(func() error { return setRange(files[1], unix.F_SETLKW, unix.F_WRLCK, 0, 1) })
	f.expectError("the request that closes the cycle", f.waitForResult(second), unix.EDEADLK)
	f.check(errors.Join(files[1].Close(), f.waitForResult(waiter)))
}

// The script is Python, because Go's signal handlers restart the call.
func testInterruptedUpgrade(f *fixture) {
	f.runScript(`python3 - "$1/interrupted" "$2/interrupted" <<'END'
import ctypes, errno, fcntl, os, signal, struct, sys
library = ctypes.CDLL(None, use_errno=True)
def set_lock(descriptor, command, lock_type, start, length):
    request = struct.pack("hhqqi", lock_type, 0, start, length, 0)
    return library.fcntl(descriptor, command, request) and ctypes.get_errno()
owner, other = (os.open(path, os.O_CREAT | os.O_RDWR) for path in sys.argv[1:])
assert set_lock(owner, fcntl.F_SETLK, fcntl.F_RDLCK, 0, 10) == set_lock(other, fcntl.F_SETLK, fcntl.F_RDLCK, 5, 1) == 0
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
assert set_lock(owner, fcntl.F_SETLKW, fcntl.F_WRLCK, 5, 10) == errno.EINTR
signal.setitimer(signal.ITIMER_REAL, 0)
assert set_lock(other, fcntl.F_SETLK, fcntl.F_UNLCK, 5, 1) == 0
assert set_lock(other, fcntl.F_SETLK, fcntl.F_WRLCK, 9, 1) == errno.EAGAIN
assert set_lock(other, fcntl.F_SETLK, fcntl.F_RDLCK, 0, 0) == 0
END`, "python3")
}

func testRangesOutliveMount(f *fixture) {
	mount := f.startMount(1, f.TempDir())
	holder := f.openFile(mount.getPath("orphaned"), os.O_CREATE|os.O_RDWR)
	contender := f.openFile(f.mounts[1].getPath("orphaned"), os.O_RDWR)
	f.check(setRange(holder, unix.F_SETLK, unix.F_WRLCK, 0, 30))
	f.check(setRange(holder, unix.F_SETLK, unix.F_UNLCK, 10, 10))
	_, err := holder.WriteString("old")
	f.check(errors.Join(err, mount.command.Process.Kill()))
	f.waitForExit(mount)
	_, err = contender.WriteString("new") // It waits until the daemon has released what the old mount does not keep.
	f.check(err)
	f.expectHolder(contender, 0, unix.Flock_t{Type: unix.F_WRLCK, Len: 10})
	f.expectHolder(contender, 10, unix.Flock_t{Type: unix.F_WRLCK, Start: 20, Len: 10})
	_ = holder.Close() // It reports that the mount has ended.
	f.waitForTryLock("posix", contender)
}

// The child's exit ends an open file that its parent had used for locks, and had closed before the grant.
func testGrantAfterClose(f *fixture) {
	files := f.openOnEachMount("inherited")
	f.check(setRange(files[0], unix.F_SETLK, unix.F_WRLCK, 0, 1))
	waiter := f.enqueueWriter(files[1], "inherited", 0, 1)
	inherited, child := f.openFile(files[1].Name(), os.O_RDWR), f.newScript("exec sleep 600")
	child.ExtraFiles = []*os.File{inherited}
	f.check(errors.Join(setRange(inherited, unix.F_SETLK, unix.F_WRLCK, 5, 1), child.Start(), inherited.Close()))
	f.check(errors.Join(files[0].Close(), f.waitForResult(waiter), child.Process.Kill()))
	_ = child.Wait() // It was killed.
	contender := startOperation(func() error { return setRange(files[2], unix.F_SETLKW, unix.F_WRLCK, 0, 1) })
	f.expectPending("a conflicting lock", contender)
	f.check(errors.Join(files[1].Close(), f.waitForResult(contender)))
}

// Linux detects no deadlock through an OFD lock, since another thread may release it.
func TestCycleOfOFDLocksIsNoDeadlock(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{Settings: map[string]any{"deadlock_timeout": "200ms"}})
	_ = unix.Prctl(unix.PR_SET_PTRACER, uintptr(os.Getpid()), 0, 0, 0) // It admits the mounts, and fails without Yama.
	// A length of zero requests the whole file.
	waitInCycle := func(secondCommand int, length int64, start func(func() error) <-chan error) func(*fixture) {
		return func(f *fixture) {
			name := filepath.Base(f.Name())
			files := f.openOnEachMount(name)
			f.check(errors.Join(setRange(files[0], unix.F_OFD_SETLK, unix.F_WRLCK, 0, 1), setRange(files[1], secondCommand, unix.F_WRLCK, 1, 1)))
			first := start(func() error {
				return errors.Join(setRange(files[0], unix.F_OFD_SETLKW, unix.F_WRLCK, length, length), setRange(files[0], unix.F_OFD_SETLK, unix.F_UNLCK, 0, 0))
			})
			f.waitForWaiters(clustertest.Dial(f, f.cluster, 1), f.getResource(fcntlFamily, name, loftlock.Write), 1)
			second := start(func() error {
				return errors.Join(setRange(files[1], secondCommand, unix.F_WRLCK, 0, length), setRange(files[1], secondCommand, unix.F_UNLCK, 0, 0))
			})
			time.Sleep(2 * time.Second)
			f.check(errors.Join(setRange(files[0], unix.F_OFD_SETLK, unix.F_UNLCK, 0, 1), f.waitForResult(second), f.waitForResult(first)))
		}
	}
	startWithSignal := func(operation func() error) <-chan error {
		return startOperation(func() error {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			threadID := unix.Gettid()
			defer time.AfterFunc(100*time.Millisecond, func() { _ = unix.Tgkill(os.Getpid(), threadID, unix.SIGURG) }).Stop()
			return operation()
		})
	}
	runSubtests(t, f, map[string]func(*fixture){
		"Ranges":         waitInCycle(unix.F_OFD_SETLKW, 1, startWithoutSignals),
		"WholeFile":      waitInCycle(unix.F_OFD_SETLKW, 0, startWithoutSignals),
		"Restarted":      waitInCycle(unix.F_OFD_SETLKW, 1, startWithSignal),
		"POSIXRange":     waitInCycle(unix.F_SETLKW, 1, startWithoutSignals),
		"POSIXWholeFile": waitInCycle(unix.F_SETLKW, 0, startWithoutSignals),
	})
}

// The first waiter's other thread unlocks, at once or in two parts.
func TestUpgradeBehindWaiterWithoutRangesIsNoDeadlock(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	for name, start := range map[string]int64{"whole": 0, "parts": 1} {
		files := f.openOnEachMount(name)
		for _, file := range files {
			f.check(setRecordLock(file, unix.F_SETLK, unix.F_RDLCK))
		}
		first := f.enqueueWriter(files[0], name, 0, 0)
		f.check(errors.Join(setRange(files[0], unix.F_SETLK, unix.F_UNLCK, start, 0), setRange(files[0], unix.F_SETLK, unix.F_UNLCK, 0, 1)))
		second := startWithoutSignals(func() error { return setRecordLock(files[1], unix.F_SETLKW, unix.F_WRLCK) })
		time.Sleep(500 * time.Millisecond)
		f.check(errors.Join(files[2].Close(), f.waitForResult(second), files[1].Close(), f.waitForResult(first)))
	}
}
