package lockfs

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

var (
	firstSeed = flag.Int("first-seed", 1, "first seed of the differential test")
	seedCount = flag.Int("seed-count", 5, "number of programs in the differential test")
)

// Each subtest expects what a local file system does.
func TestLockSemantics(t *testing.T) {
	t.Parallel()
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"Differential":             testDifferential,
		"QueryHasNoEffect":         testQueryHasNoEffect,
		"TryLockHasNoEffect":       testTryLockHasNoEffect,
		"TryLockAfterClose":        testTryLockAfterClose,
		"WaiterBlocksNobody":       testWaiterBlocksNobody,
		"QueuedReaderPassesWriter": testQueuedReaderPassesWriter,
		"UpgradeBehindWriter":      testUpgradeBehindWriter,
		"SeekEndUnderLock":         testSeekEndUnderLock,
		"SizeAfterGrant":           testSizeAfterGrant,
		"HolderProcess":            testHolderProcess,
		"VirtualAttributes":        testVirtualAttributes,
		"LockOnPathOfNewFile":      testLockOnPathOfNewFile,
	})
}

func testDifferential(f *fixture) {
	if _, err := exec.LookPath("python3"); err != nil {
		f.Skip(err)
	}
	output, err := exec.CommandContext(f.Context(), "python3", "testdata/differential.py", fmt.Sprint(*firstSeed),
		fmt.Sprint(*seedCount), f.TempDir(), f.mounts[0].mountpoint, f.mounts[1].mountpoint).CombinedOutput()
	if err != nil {
		f.Fatalf("%v\n%s", err, output)
	}
}

// repeatInBackground calls operation until the test ends.
func (f *fixture) repeatInBackground(operation func() error) {
	var isStopped atomic.Bool
	result := startOperation(func() (err error) {
		for err == nil && !isStopped.Load() {
			err = operation()
		}
		return err
	})
	f.Cleanup(func() {
		isStopped.Store(true)
		f.check(f.waitForResult(result))
	})
}

func queryRecordLock(file *os.File, lockType int16) (unix.Flock_t, error) {
	query := unix.Flock_t{Type: lockType}
	err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &query)
	return query, err
}

func testQueryHasNoEffect(f *fixture) {
	files := f.openOnEachMount("queried")
	f.repeatInBackground(func() error {
		_, err := queryRecordLock(files[1], unix.F_WRLCK)
		return err
	})
	for round := range 200 {
		if holder, err := queryRecordLock(files[0], unix.F_WRLCK); err != nil || holder.Type != unix.F_UNLCK {
			f.Fatalf("round %d: F_GETLK returned %+v and error %v: expected no holder", round, holder, err)
		}
		f.check(setRecordLock(files[0], unix.F_SETLK, unix.F_WRLCK))
		f.check(setRecordLock(files[0], unix.F_SETLK, unix.F_UNLCK))
	}
}

func testTryLockHasNoEffect(f *fixture) {
	files := f.openOnEachMount("tried")
	f.check(setFlock(files[0], unix.LOCK_SH))
	f.repeatInBackground(func() error {
		if err := setFlock(files[1], unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
			return errors.Join(errors.New("an exclusive try-lock did not return EWOULDBLOCK"), err)
		}
		return nil
	})
	for range 200 {
		f.check(errors.Join(setFlock(files[2], unix.LOCK_SH|unix.LOCK_NB), setFlock(files[2], unix.LOCK_UN)))
	}
}

// tryLockFunctions has a non-blocking exclusive lock of each type.
var tryLockFunctions = map[string]func(*os.File) error{
	"flock": func(file *os.File) error { return setFlock(file, unix.LOCK_EX|unix.LOCK_NB) },
	"posix": func(file *os.File) error { return setRecordLock(file, unix.F_SETLK, unix.F_WRLCK) },
	"ofd":   func(file *os.File) error { return setRecordLock(file, unix.F_OFD_SETLK, unix.F_WRLCK) },
}

// Python runs the loops: in this process, a parallel test's fork would keep a closed file open until its exec.
func testTryLockAfterClose(f *fixture) {
	f.runScript(`
		program='
import fcntl, os, struct, sys
request = struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0)
for index in range(300):
    descriptor = os.open(sys.argv[1 + index % 2], os.O_CREAT | os.O_RDWR)
    if index < 100:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    else:
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, request)
    os.close(descriptor)'
		pids=
		for name in 1 2 3 4 5 6; do python3 -c "$program" "$1/closed$name" "$2/closed$name" & pids="$pids $!"; done
		for pid in $pids; do wait $pid; done`, "python3")
}

// A shared holder may wait for another process that needs a shared lock, on any node.
func testWaiterBlocksNobody(f *fixture) {
	client := clustertest.Dial(f, f.cluster, 1)
	for family, setLock := range map[string]func(*os.File, int16) error{
		"flock": func(file *os.File, lockType int16) error {
			operations := map[int16]int{unix.F_RDLCK: unix.LOCK_SH, unix.F_WRLCK: unix.LOCK_EX,
				unix.F_UNLCK: unix.LOCK_UN}
			return setFlock(file, operations[lockType])
		},
		"fcntl": func(file *os.File,
			lockType int16) error {
			return setRecordLock(file, unix.F_OFD_SETLKW, lockType)
		},
	} {
		name := "nested-" + family
		files := append(f.openOnEachMount(name), f.openFile(f.mounts[0].getPath(name), os.O_RDWR))
		readers := []*os.File{files[0], files[3], files[2]}
		f.check(setLock(readers[0], unix.F_RDLCK))
		writer := startOperation(func() error { return setLock(files[1], unix.F_WRLCK) })
		f.Cleanup(func() { f.check(errors.Join(setLock(files[0], unix.F_UNLCK), setLock(files[1], unix.F_UNLCK))) })
		f.waitForWaiters(client, f.getResource(family, name, loftlock.Write), 1)
		for _, reader := range readers[1:] {
			f.check(f.waitForResult(startOperation(func() error { return setLock(reader, unix.F_RDLCK) })))
		}
		f.expectPending("the writer", writer)
		for _, reader := range readers {
			f.check(setLock(reader, unix.F_UNLCK))
		}
		f.check(f.waitForResult(writer))
	}
}

func testQueuedReaderPassesWriter(f *fixture) {
	files, client := f.openOnEachMount("downgraded"), clustertest.Dial(f, f.cluster, 1)
	target := f.getResource("flock", "downgraded", loftlock.Write)
	f.check(setFlock(files[0], unix.LOCK_EX))
	writer := startOperation(func() error { return setFlock(files[1], unix.LOCK_EX) })
	f.waitForWaiters(client, target, 1)
	reader := startOperation(func() error { return setFlock(files[2], unix.LOCK_SH) })
	f.waitForWaiters(client, target, 2)
	f.check(errors.Join(setFlock(files[0], unix.LOCK_SH), f.waitForResult(reader)))
	f.check(errors.Join(setFlock(files[0], unix.LOCK_UN), setFlock(files[2], unix.LOCK_UN), f.waitForResult(writer)))
}

func testUpgradeBehindWriter(f *fixture) {
	files := f.openOnEachMount("upgraded")
	for _, reader := range files[:2] {
		f.check(setRecordLock(reader, unix.F_SETLK, unix.F_RDLCK))
	}
	writer := startOperation(func() error { return setRecordLock(files[2], unix.F_SETLKW, unix.F_WRLCK) })
	f.waitForWaiters(clustertest.Dial(f, f.cluster, 1), f.getResource("fcntl", "upgraded", loftlock.Write), 1)
	upgrade := startOperation(func() error { return setRecordLock(files[0], unix.F_SETLKW, unix.F_WRLCK) })
	f.expectPending("the upgrade", upgrade)
	f.check(errors.Join(files[1].Close(), f.waitForResult(upgrade), files[0].Close(), f.waitForResult(writer)))
}

// Other threads' stat calls make the kernel discard the reply that SEEK_END has asked for.
func testSeekEndUnderLock(f *fixture) {
	files := f.openOnEachMount("records")
	for _, mount := range f.mounts {
		f.repeatInBackground(func() error { return unix.Stat(mount.getPath("records"), new(unix.Stat_t)) })
	}
	var expectedSize atomic.Int64
	f.runOnEachMount(func(index int, _ *mountProcess) (err error) {
		file := files[index]
		for round := 0; round < 400 && err == nil; round++ {
			if err := setFlock(file, unix.LOCK_EX); err != nil {
				return err
			}
			size, seekErr := file.Seek(0, io.SeekEnd)
			switch {
			case size != expectedSize.Load():
				err = fmt.Errorf("round %d: SEEK_END returned %d: expected %d", round, size, expectedSize.Load())
			case round%3 == 2:
				err = file.Truncate(size / 2)
				expectedSize.Store(size / 2)
			default:
				_, err = file.WriteString("record")
				expectedSize.Add(int64(len("record")))
			}
			err = errors.Join(seekErr, err, setFlock(file, unix.LOCK_UN))
		}
		return err
	})
}

// The offset after an append, and sendfile, use the kernel's size without asking for it.
func testSizeAfterGrant(f *fixture) {
	writer := f.openFile(f.mounts[0].getPath("sized"), os.O_CREATE|os.O_WRONLY)
	appender := f.openFile(f.mounts[1].getPath("sized"), os.O_WRONLY|os.O_APPEND)
	reader := f.openFile(f.mounts[2].getPath("sized"), os.O_RDONLY)
	_, writeErr := writer.WriteString("12345")
	f.check(errors.Join(writeErr, setFlock(appender, unix.LOCK_SH)))
	_, writeErr = appender.WriteString("678")
	if offset, err := appender.Seek(0, io.SeekCurrent); errors.Join(writeErr, err) != nil || offset != 8 {
		f.Errorf("the offset after an append is %d with errors %v and %v: expected 8", offset, writeErr, err)
	}
	f.check(setFlock(reader, unix.LOCK_SH))
	output := f.openFile(filepath.Join(f.TempDir(), "output"), os.O_CREATE|os.O_WRONLY)
	if length, err := unix.Sendfile(int(output.Fd()), int(reader.Fd()), nil, 100); err != nil || length != 8 {
		f.Errorf("sendfile returned %d and error %v: expected 8", length, err)
	}
}

// startHolder returns a process that has locked path with flock and fcntl, and a function that ends it.
func (f *fixture) startHolder(path string) (pid int, stop func()) {
	f.Helper()
	holder := f.newScript(`exec python3 -c '
import fcntl, os, sys
descriptor = os.open(os.environ["LOCKED_PATH"], os.O_CREAT | os.O_RDWR)
fcntl.flock(descriptor, fcntl.LOCK_EX)
fcntl.lockf(descriptor, fcntl.LOCK_EX)
os.write(1, b"x")
sys.stdin.read()'`, "python3")
	holder.Env = append(os.Environ(), "LOCKED_PATH="+path)
	input, inputErr := holder.StdinPipe()
	output, outputErr := holder.StdoutPipe()
	f.check(errors.Join(inputErr, outputErr, holder.Start()))
	stop = sync.OnceFunc(func() { _, _ = input.Close(), holder.Wait() }) // The end of the test may have killed it.
	f.Cleanup(stop)
	_, err := output.Read(make([]byte, 1))
	f.check(err)
	return holder.Process.Pid, stop
}

func testHolderProcess(f *fixture) {
	pid, _ := f.startHolder(f.mounts[0].getPath("owned"))
	for _, family := range []string{"flock", "fcntl"} {
		dump, err := f.getLocks(clustertest.Dial(f, f.cluster, 2), f.getResource(family, "owned", loftlock.Write))
		f.check(err)
		if len(dump.Granted) != 1 || int(dump.Granted[0].PID) != pid ||
			!strings.HasPrefix(dump.Granted[0].Command, "python") {
			f.Errorf("the %s holders are %+v: expected Python process %d", family, dump.Granted, pid)
		}
	}
	for index, file := range f.openOnEachMount("owned")[:2] {
		expectedPID := []int{pid, 0}[index]
		holder, err := queryRecordLock(file, unix.F_RDLCK)
		if err != nil || holder.Type != unix.F_WRLCK || int(holder.Pid) != expectedPID {
			f.Errorf("F_GETLK on node %d returned %+v and error %v: expected process %d", index+1, holder, err,
				expectedPID)
		}
	}
}

func testVirtualAttributes(f *fixture) {
	f.writeFile(f.mounts[0].getPath("named"), "")
	for _, family := range []string{"inode", "flock", "fcntl"} {
		target, value := f.getResource(family, "named", loftlock.Write), make([]byte, 100)
		length, err := unix.Getxattr(f.mounts[1].getPath("named"), "system.loftlock."+family, nil)
		f.check(err)
		_, err = unix.Getxattr(f.mounts[1].getPath("named"), "system.loftlock."+family, value[:length])
		if expected := target.Lockspace + "\x00" + target.Name; err != nil || string(value[:length]) != expected {
			f.Errorf("attribute %s is %q with error %v: expected %q", family, value[:length], err, expected)
		}
	}
}

// `loftlock run` locks the name of a file that does not exist yet.
func testLockOnPathOfNewFile(f *fixture) {
	name := f.getResource("entry", ".", loftlock.Write)
	name.Name += "/new"
	lock, err := clustertest.Dial(f, f.cluster, 2).Lock(f.Context(), name, loftlock.EX)
	f.check(err)
	file := f.openFile(f.mounts[0].getPath("new"), os.O_CREATE)
	f.expectError("a try-lock", setFlock(file, unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
	waiter := startOperation(func() error { return setFlock(file, unix.LOCK_EX) })
	f.expectPending("flock", waiter)
	f.check(errors.Join(lock.Unlock(f.Context()), f.waitForResult(waiter)))
}
