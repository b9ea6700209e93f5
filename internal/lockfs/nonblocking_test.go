package lockfs

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// expectTryLockResults makes a flock and an fcntl try-lock on file at the same time.
func (f *fixture) expectTryLockResults(file *os.File, expected error) {
	f.Helper()
	flock := startOperation(func() error { return tryLockFunctions["flock"](file) })
	posix := startOperation(func() error { return tryLockFunctions["posix"](file) })
	f.expectError("flock", f.waitForResult(flock), expected)
	f.expectError("fcntl", f.waitForResult(posix), expected)
}

func TestTryLockBesideAWaiterOfTheSameFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	files := f.openOnEachMount("lock")
	f.check(setFlock(files[0], unix.LOCK_SH))
	waiter := startOperation(func() error { return setFlock(files[1], unix.LOCK_EX) })
	f.waitForWaiters(clustertest.Dial(t, f.cluster, 1), f.getResource(flockFamily, "lock", loftlock.Write), 1)
	for operation, expected := range map[int]error{unix.LOCK_EX: unix.EAGAIN, unix.LOCK_SH: nil} {
		result := startOperation(func() error { return setFlock(files[1], operation|unix.LOCK_NB) })
		f.expectError("a try-lock", f.waitForResult(result), expected)
	}
	f.expectPending("the waiter", waiter)
	f.check(errors.Join(files[0].Close(), f.waitForResult(waiter)))
	f.expectError("a shared lock", setFlock(files[2], unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN)
}

func TestTryLockOfAFrozenMountsFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	files := f.openOnEachMount("lock")
	duplicate, err := unix.FcntlInt(files[0].Fd(), unix.F_DUPFD_CLOEXEC, 0)
	f.check(errors.Join(err, tryLockFunctions["flock"](files[0]), tryLockFunctions["ofd"](files[0]), unix.Close(duplicate)))
	f.check(localcluster.PauseProcess(f.mounts[0].command.Process.Pid))
	f.expectTryLockResults(files[1], unix.ENOLCK) // Only that mount knows whether the close was the last.
	// The daemon would have killed the mount before a try-lock that waits for it had returned.
	f.check(f.mounts[0].command.Process.Signal(syscall.SIGCONT))
	f.writeFile(f.mounts[0].getPath("lock"), "")
}

func TestTryLockDuringASuspension(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	client, file := clustertest.Dial(t, f.cluster, 1), f.openFile(f.mounts[0].getPath("lock"), os.O_CREATE|os.O_RDWR)
	f.check(errors.Join(f.cluster.PauseNode(2), f.cluster.PauseNode(3)))
	clustertest.WaitUntil(t, "node 1 is suspended", client.Suspended)
	var largeRanges []<-chan error // Samba would take ENOLCK for success.
	for _, bytes := range []unix.Flock_t{{Type: unix.F_WRLCK, Start: 1 << 31, Len: 1}, {Type: unix.F_WRLCK, Len: 1 << 31}} {
		largeRanges = append(largeRanges, startOperation(func() error { return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &bytes) }))
	}
	f.expectTryLockResults(file, unix.ENOLCK)
	for _, result := range largeRanges {
		f.expectError("a try-lock of a large range", f.waitForResult(result), unix.EIO)
	}
	f.check(errors.Join(f.cluster.ResumeNode(2), f.cluster.ResumeNode(3)))
	other := f.openFile(f.mounts[1].getPath("lock"), os.O_RDWR)
	f.check(f.waitForResult(startOperation(func() error {
		return errors.Join(setFlock(other, unix.LOCK_EX), setRecordLock(other, unix.F_SETLKW, unix.F_WRLCK))
	})))
}

func TestQueryAndDowngradeWaitForARecovery(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	client, file := clustertest.Dial(t, f.cluster, 1), f.openFile(f.mounts[0].getPath("lock"), os.O_CREATE|os.O_RDWR)
	f.check(setRecordLock(file, unix.F_SETLK, unix.F_WRLCK))
	f.check(errors.Join(f.cluster.PauseNode(2), f.cluster.PauseNode(3)))
	clustertest.WaitUntil(t, "node 1 is suspended", client.Suspended)
	var results []<-chan error
	for _, command := range []int{unix.F_GETLK, unix.F_SETLK} {
		results = append(results, startOperation(func() error {
			return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: unix.F_RDLCK, Len: 10})
		}))
	}
	time.Sleep(tryTimeout + tryTimeout/4)
	f.check(errors.Join(f.cluster.ResumeNode(2), f.cluster.ResumeNode(3)))
	f.check(errors.Join(f.waitForResult(results[0]), f.waitForResult(results[1])))
}

// It is not parallel, since the child of another test would keep the file open until its exec.
func TestTryLockAfterCloseDuringReadahead(t *testing.T) {
	f := newFixture(t, localcluster.Options{})
	f.writeFile(f.source+"/lock", "content")
	holder, contender := f.openFile(f.mounts[0].getPath("lock"), os.O_RDONLY), f.openFile(f.mounts[1].getPath("lock"), os.O_RDONLY)
	f.check(setFlock(holder, unix.LOCK_SH))
	writer, err := clustertest.Dial(t, f.cluster, 3).Lock(t.Context(), f.getResource(inodeFamily, "lock", loftlock.Write), loftlock.EX)
	f.check(errors.Join(err, unix.Fadvise(int(holder.Fd()), 0, 0, unix.FADV_WILLNEED), holder.Close()))
	result := startOperation(func() error { return tryLockFunctions["flock"](contender) })
	f.expectPending("a try-lock", result)
	f.check(errors.Join(writer.Unlock(t.Context()), f.waitForResult(result)))
}

// The mount is frozen between the FLUSH and the RELEASE, which the close of a socket with the descriptor causes.
func TestClosedFileOfAFrozenMountIsNoConflict(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	runInHolder, contender := f.startInterpreter(f.mounts[0].mountpoint), f.openFile(f.mounts[1].getPath("ofd"), os.O_CREATE|os.O_RDWR)
	f.check(errors.Join(
		runInHolder(`fcntl.fcntl(open_file("ofd"), fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))`),
		runInHolder(`import socket; ends = socket.socketpair(); socket.send_fds(ends[0], [b"x"], [files["ofd"]]); os.close(files["ofd"])`),
		localcluster.PauseProcess(f.mounts[0].command.Process.Pid), runInHolder(`ends[1].close()`)))
	holder := unix.Flock_t{Type: unix.F_RDLCK}
	query := startOperation(func() error { return unix.FcntlFlock(contender.Fd(), unix.F_GETLK, &holder) })
	tryErr := tryLockFunctions["posix"](contender)
	time.Sleep(tryTimeout / 4)
	f.check(errors.Join(f.mounts[0].command.Process.Signal(syscall.SIGCONT), f.waitForResult(query)))
	if holder.Type != unix.F_UNLCK || !errors.Is(tryErr, unix.ENOLCK) {
		t.Errorf("F_GETLK returned %+v and F_SETLK %v: expected no holder and ENOLCK", holder, tryErr)
	}
}

// The daemon kills the frozen mount, and keeps its lock.
func TestGetLkBesideFrozenMountReturns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	runInHolder, contender := f.startInterpreter(f.mounts[0].mountpoint), f.openFile(f.mounts[1].getPath("ofd"), os.O_CREATE|os.O_RDWR)
	f.check(errors.Join(
		runInHolder(`fcntl.fcntl(open_file("ofd"), fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))`),
		runInHolder(`os.close(os.dup(files["ofd"]))`), localcluster.PauseProcess(f.mounts[0].command.Process.Pid)))
	holder := unix.Flock_t{Type: unix.F_RDLCK}
	f.check(f.waitForResult(startOperation(func() error { return unix.FcntlFlock(contender.Fd(), unix.F_GETLK, &holder) })))
	if f.waitForExit(f.mounts[0]); holder.Type != unix.F_WRLCK {
		t.Errorf("F_GETLK returned %+v: expected the lock of the open file", holder)
	}
}

func TestTryLockIgnoresFrozenMountOfWaiter(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	_, stopHolder := f.startHolder(f.mounts[0].getPath("lock"))
	waiter := startOperation(f.newScript(`exec flock "$3/lock" true`, "flock").Run)
	f.waitForWaiters(clustertest.Dial(t, f.cluster, 1), f.getResource(flockFamily, "lock", loftlock.Write), 1)
	contender := f.openFile(f.mounts[1].getPath("lock"), os.O_RDONLY)
	f.check(localcluster.PauseProcess(f.mounts[2].command.Process.Pid))
	tryErr := tryLockFunctions["flock"](contender)
	f.check(f.mounts[2].command.Process.Signal(syscall.SIGCONT))
	stopHolder()
	f.check(f.waitForResult(waiter))
	f.expectError("the try-lock", tryErr, unix.EAGAIN)
}

// The attempts alternate and only the shortest of each file counts, so the machine's load affects both alike.
func TestFailedTryLockIgnoresOtherRanges(t *testing.T) {
	t.Parallel()
	const rangeCount, attemptCount, maxRatio = 2000, 50, 5
	f := newFixture(t, localcluster.Options{})
	single, many := f.openOnEachMount("single"), f.openOnEachMount("many")
	f.check(setRange(single[0], unix.F_OFD_SETLK, unix.F_WRLCK, 0, 1))
	for index := range int64(rangeCount) {
		f.check(setRange(many[0], unix.F_OFD_SETLK, unix.F_WRLCK, 2*index, 1))
	}
	measureTryLock := func(file *os.File) time.Duration {
		start := time.Now()
		f.expectError("the try-lock", setRange(file, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 1), unix.EAGAIN)
		return time.Since(start)
	}
	singleTime, manyTime := time.Hour, time.Hour
	for range attemptCount {
		singleTime, manyTime = min(singleTime, measureTryLock(single[1])), min(manyTime, measureTryLock(many[1]))
	}
	if manyTime > maxRatio*singleTime {
		t.Errorf("a failed try-lock takes %v beside %d ranges and %v beside one: expected a ratio of at most %d",
			manyTime, rangeCount, singleTime, maxRatio)
	}
}

// A query for the holder takes 1 s, so simultaneous try-locks that needed one would fail with ENOLCK.
func TestTryLockDoesNotWaitForSilentHolder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{FailureTimeout: 5 * time.Minute, Settings: map[string]any{"remastering.disabled": true}})
	// The silent node must be neither a master nor the directory node of the query for waiters.
	contender, client := f.openFile(f.mounts[1].getPath("lock"), os.O_CREATE|os.O_RDWR), clustertest.Dial(t, f.cluster, 2)
	for _, family := range []string{closeFamily, waitFamily} {
		_, err := client.Lock(t.Context(), f.getResource(family, "lock", loftlock.Write), loftlock.NL)
		f.check(err)
	}
	location, err := client.GetLocation(t.Context(), f.getResource(waitFamily, "lock", loftlock.Write))
	silentNode := 3
	if location.DirectoryNode == 3 {
		silentNode = 1
	}
	f.check(errors.Join(err, setRange(contender, unix.F_OFD_SETLK, unix.F_WRLCK, 9, 1),
		f.startInterpreter(f.mounts[silentNode-1].mountpoint)(`fcntl.lockf(open_file("lock"), fcntl.LOCK_EX, 1)`), f.cluster.PauseNode(silentNode)))
	defer func() { f.check(f.cluster.ResumeNode(silentNode)) }()
	clustertest.WaitUntil(t, "a try-lock fails with EAGAIN within 0.5 s", func() bool {
		start := time.Now()
		return errors.Is(setRange(contender, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 1), unix.EAGAIN) && time.Since(start) < time.Second/2
	})
}

// The kernel writes pages back through the open file that was mapped last. A socket has the last reference to that one.
func TestTryLockAfterCloseDuringWriteback(t *testing.T) {
	t.Parallel()
	f, links := newLinkedFixture(t, "")
	f.writeFile(f.source+"/cache", "old")
	runInWriter, runInHolder := f.startInterpreter(f.mounts[0].mountpoint), f.startInterpreter(f.mounts[0].mountpoint)
	contender := f.openFile(f.mounts[1].getPath("cache"), os.O_RDONLY)
	const mapFile = `import mmap, socket; page = mmap.mmap(open_file("cache"), 0); `
	f.check(errors.Join(runInWriter(mapFile), runInHolder(mapFile+`page.close(); fcntl.flock(files["cache"], fcntl.LOCK_EX); `+
		`ends = socket.socketpair(); socket.send_fds(ends[0], [b"x"], [files["cache"]]); os.close(files["cache"])`)))
	openGate := f.closeGate(&links[0].writeGate)
	flushed := startOperation(func() error { return runInWriter(`page[:] = b"new"; page.flush()`) })
	clustertest.WaitUntil(t, "the writeback awaits its reply", func() bool {
		content, err := os.ReadFile(f.source + "/cache")
		return err == nil && string(content) == "new"
	})
	f.check(runInHolder(`ends[1].close()`))
	f.expectError("the try-lock", tryLockFunctions["flock"](contender), unix.ENOLCK)
	openGate()
	f.check(f.waitForResult(flushed))
	f.waitForTryLock("flock", contender)
}
