package lockfs

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// restartMount replaces the mount of node 3, through an interim process if usesSignal.
func (f *fixture) restartMount(usesSignal bool, flags ...string) (warnings string) {
	f.Helper()
	previous := f.mounts[2]
	if usesSignal {
		f.check(previous.command.Process.Signal(syscall.SIGHUP))
		clustertest.WaitUntil(f, "the process has exited", func() bool { return previous.command.Process.Signal(syscall.Signal(0)) != nil })
	}
	f.mounts[2] = f.startMount(3, previous.mountpoint, flags...)
	if code := f.waitForExit(previous); code != 0 {
		f.Fatalf("the previous mount exited with status %d:\n%s", code, &previous.stderr)
	}
	return previous.stderr.String()
}

func TestHandoverKeepsFilesOpenUnderLoad(t *testing.T) {
	t.Parallel()
	const recordBytes = 1<<20 + 4096 // The kernel splits each write.
	f := newFixture(t, restartOptions)
	f.check(os.Mkdir(f.mounts[0].getPath("show"), 0o755))
	rows := &database{fixture: f, journalMode: "delete"}
	commitRow, _ := rows.startWriter(f.mounts[2])
	stops := []func(){f.startLoop(commitRow)}
	var incrementCounts [2]int
	for index, mount := range []*mountProcess{f.mounts[0], f.mounts[2]} {
		runInMapper, runInAppender := f.startInterpreter(mount.getPath("show")), f.startInterpreter(mount.getPath("show"))
		f.check(errors.Join(runInAppender(`log = open_file("log"); import time`),
			runInMapper(`import mmap; counter = open_file("counter"); os.ftruncate(counter, 8); page = mmap.mmap(counter, 8)`)))
		stops = append(stops, f.startLoop(func() error {
			incrementCounts[index]++
			return runInMapper(`fcntl.lockf(counter, fcntl.LOCK_EX); page[:] = b"%8d" % (int(page[:].replace(b"\0", b"0")) + 1); ` +
				`open("new", "w").close(); os.rename("new", "current"); fcntl.lockf(counter, fcntl.LOCK_UN)`)
		}), f.startLoop(func() error {
			return runInAppender(fmt.Sprintf(`os.write(log, b"%d" * %d); time.sleep(0.01)`, index, recordBytes))
		}))
	}
	for index := range 8 {
		if warnings := f.restartMount(index%2 == 0); warnings != "" {
			t.Error(warnings)
		}
		if index == 3 { // The next daemon must accept the replay from the successor.
			f.check(errors.Join(f.cluster.KillNode(3), f.cluster.RestartNode(clustertest.NewContext(t), 3)))
		}
	}
	for _, stop := range stops {
		stop()
	}
	f.expectContent(f.mounts[1].getPath("show/counter"), fmt.Sprintf("%8d", incrementCounts[0]+incrementCounts[1]))
	rows.expectCommittedRows()
	content, err := os.ReadFile(f.mounts[1].getPath("show/log"))
	f.check(err)
	for offset := 0; offset < len(content); offset += recordBytes {
		if bytes.Count(content[offset:min(offset+recordBytes, len(content))], content[offset:offset+1]) != recordBytes {
			t.Fatalf("the record at offset %d is torn", offset)
		}
	}
	if f.isLastNodeFenced() {
		t.Error("node 3 was fenced")
	}
}

func TestHandoverKeepsLocksAndCaches(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	client := clustertest.Dial(t, f.cluster, 1)
	f.runScript(`mkdir "$1/directory"; printf old >"$1/cached"`)
	runInHolder, runInWaiter := f.startInterpreter(f.mounts[2].mountpoint), f.startInterpreter(f.mounts[2].mountpoint)
	f.check(errors.Join(runInHolder(`fcntl.flock(open_file("flock"), fcntl.LOCK_EX)`),
		runInHolder(`fcntl.lockf(open_file("posix"), fcntl.LOCK_EX); fcntl.lockf(files["posix"], fcntl.LOCK_SH, 1, 500)`),
		runInHolder(`fcntl.fcntl(open_file("ofd"), fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))`),
		runInHolder(`os.write(open_file("removed"), b"content"); os.unlink("removed")`),
		runInHolder(`import mmap; page = mmap.mmap(open_file("cached"), 3); page[0:1] = b"O"; os.chdir("directory")`)))
	awaited := f.openFile(f.mounts[0].getPath("awaited"), os.O_CREATE)
	f.check(setFlock(awaited, unix.LOCK_EX))
	waiter := startOperation(func() error { return runInWaiter(`fcntl.flock(open_file("awaited"), fcntl.LOCK_EX)`) })
	f.waitForWaiters(client, f.getResource("flock", "awaited", loftlock.Write), 1)
	getOpenLock := func() loftlock.LockEntry {
		dump, err := f.getLocks(client, f.getResource(inodeFamily, "flock", loftlock.Open))
		f.check(err)
		return dump.Granted[0]
	}
	before := getOpenLock()

	f.restartMount(true)
	if after := getOpenLock(); after.Sequence != before.Sequence || int(after.PID) != f.mounts[2].command.Process.Pid {
		t.Errorf("the open lock is %+v: expected sequence %d and the new process", after, before.Sequence)
	}
	f.expectPending("flock", waiter)
	f.check(errors.Join(setFlock(awaited, unix.LOCK_UN), f.waitForResult(waiter)))
	f.expectContent(f.mounts[0].getPath("cached"), "Old")
	f.runScript(`printf newer 1<>"$1/cached"; mv "$1/directory" "$1/moved"`)
	f.check(errors.Join(runInHolder(`assert page[:] == b"new" and os.getcwd().endswith("/moved")`),
		runInHolder(`assert os.pread(files["removed"], 9, 0) == b"content"`)))
	for lockType, tryLock := range tryLockFunctions {
		contender := f.openFile(f.mounts[0].getPath(lockType), os.O_RDWR)
		f.expectError("a "+lockType+" lock", tryLock(contender), unix.EAGAIN)
		f.check(errors.Join(runInHolder(fmt.Sprintf(`os.close(files[%q])`, lockType)), tryLock(contender)))
	}

	// The daemon follows the holders after a crash of the successor too.
	f.killMount(f.mounts[2])
	f.expectError("flock", tryLockFunctions["flock"](awaited), unix.EAGAIN)
	_ = runInWaiter(`os.close(files["awaited"])`) // It reports that the mount has ended.
	f.waitForTryLock("flock", awaited)
}

func TestFailedHandoverLeavesMountServing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	runLine := f.startInterpreter(f.mounts[2].mountpoint)
	f.check(runLine(`fcntl.flock(open_file("flock"), fcntl.LOCK_EX)`))
	// The first successor is refused, and the second exits once it has the state.
	for _, version := range []int{handoverVersion + 1, handoverVersion} {
		previous := dialPredecessor(&Options{Source: f.source, Mountpoint: f.mounts[2].mountpoint, MaxCachedFiles: 1})
		f.check(previous.sendMessage(handoverMessage{
			Settings:    &mountSettings{version, f.source, DefaultLockspace, f.cluster.GetSocketPath(3), false, false},
			FormatLevel: formatLevel,
		}))
		_, descriptors, err := previous.receiveMessage()
		if isRefused := err != nil && strings.Contains(err.Error(), "settings"); isRefused != (version != handoverVersion) {
			t.Fatalf("a successor of version %d got error %v", version, err)
		}
		for _, descriptor := range descriptors {
			closeDescriptor(descriptor)
		}
		f.check(errors.Join(previous.Close(), runLine(`os.write(files["flock"], b"x")`)))
	}
	f.expectContent(f.mounts[0].getPath("flock"), "xx")
	if warnings := f.restartMount(false); !strings.Contains(warnings, "cannot pass") {
		t.Errorf("the mount printed %q: expected the failure of the handover", warnings)
	}
	f.expectError("flock", tryLockFunctions["flock"](f.openFile(f.mounts[0].getPath("flock"), os.O_RDWR)), unix.EAGAIN)
}

func TestTerminationKeepsBindMounts(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a bind mount needs root")
	}
	f := newFixture(t, restartOptions)
	container, previous := t.TempDir(), f.mounts[2]
	f.runScript(`mkdir "$3/show"; printf content >"$3/show/file"`)
	f.check(unix.Mount(previous.getPath("show"), container, "", unix.MS_BIND, ""))
	defer func() { f.check(unix.Unmount(container, unix.MNT_DETACH)) }()
	f.check(previous.command.Process.Signal(syscall.SIGTERM))
	clustertest.WaitUntil(f, "the process has exited", func() bool { return previous.command.Process.Signal(syscall.Signal(0)) != nil })
	f.restartMount(false)
	f.expectContent(container+"/file", "content")
}

// It is not parallel, since its namespace would keep the mounts of other tests.
func TestTerminationKeepsMountOfOtherNamespace(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a mount namespace needs root")
	}
	f := newFixture(t, restartOptions)
	previous := f.mounts[2]
	f.writeFile(previous.getPath("file"), "content")
	runInContainer := f.startInterpreter("/")
	f.check(runInContainer(fmt.Sprintf(`import ctypes; assert ctypes.CDLL(None).unshare(%d) == 0`, unix.CLONE_NEWNS)))
	// A copy of the namespace delays no unmount.
	f.check(f.mounts[1].command.Process.Signal(syscall.SIGTERM))
	clustertest.WaitUntil(f, "the process has exited", func() bool { return f.mounts[1].command.Process.Signal(syscall.Signal(0)) != nil })
	f.expectError("access after the exit", unix.Access(f.mounts[1].getPath("file"), unix.F_OK), unix.ENOENT)
	f.check(runInContainer(fmt.Sprintf(`root, path = b%q, b%q; os.makedirs(root + path); `+
		`assert ctypes.CDLL(None).mount(path, root + path, None, %d, None) == 0; os.chroot(root)`, t.TempDir(), previous.mountpoint, unix.MS_BIND)))
	f.check(previous.command.Process.Signal(syscall.SIGTERM))
	clustertest.WaitUntil(f, "the process has exited", func() bool { return previous.command.Process.Signal(syscall.Signal(0)) != nil })
	f.restartMount(false)
	f.check(runInContainer(fmt.Sprintf(`assert open(%q).read() == "content"`, previous.getPath("file"))))
	_ = runInContainer(`sys.exit()`) // It prints nothing.
}

func TestInterimProcessReplacesOnlyItsParent(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	output, err := f.runCommand("mount", "--interim=100ms", f.source, f.mounts[1].mountpoint)
	if err == nil || !strings.Contains(output, "another process has replaced") {
		t.Errorf("the interim process of another mount returned %v: %s", err, output)
	}
	f.writeFile(f.mounts[1].getPath("file"), "content")
	f.expectContent(f.mounts[0].getPath("file"), "content")
}

// startBlockedRequest makes a request on node 3 wait for an I/O lock, which delays a handover.
func (f *fixture) startBlockedRequest() (finishRequest func() error) {
	f.writeFile(f.source+"/blocked", "")
	ctx, client, runLine := clustertest.NewContext(f), clustertest.Dial(f, f.cluster, 1), f.startInterpreter(f.mounts[2].mountpoint)
	blocked := f.getResource(inodeFamily, "blocked", loftlock.Meta)
	blocker, err := client.Lock(ctx, blocked, loftlock.PR)
	f.check(err)
	change := startOperation(func() error { return runLine(`os.chmod("blocked", 0o600)`) })
	f.waitForWaiters(client, blocked, 1)
	return func() error { return errors.Join(blocker.Unlock(ctx), <-change) }
}

// A handover that cannot finish makes the mount read requests without handling them.
func TestCloseThatAKilledMountHasRead(t *testing.T) {
	t.Parallel()
	if !fusedev.CanResend() {
		knownissue.AllowFailure(t, "the closed file is still locked")
	}
	f := newFixture(t, restartOptions)
	runInHolder, contender := f.startInterpreter(f.mounts[2].mountpoint), f.openFile(f.mounts[0].getPath("lock"), os.O_CREATE)
	// The close of the socket that contains the descriptor sends a RELEASE without a FLUSH.
	f.check(runInHolder(`import socket; open_file("other"); fcntl.flock(open_file("lock"), fcntl.LOCK_EX); ` +
		`ends = socket.socketpair(); socket.send_fds(ends[0], [b"x"], [files["lock"]]); os.close(files["lock"])`))
	f.startBlockedRequest()
	previous := dialPredecessor(&Options{Source: f.source, Mountpoint: f.mounts[2].mountpoint, MaxCachedFiles: 1})
	defer previous.Close()
	f.check(previous.sendMessage(handoverMessage{
		Settings:    &mountSettings{handoverVersion, f.source, DefaultLockspace, f.cluster.GetSocketPath(3), false, false},
		FormatLevel: formatLevel,
	}))
	time.Sleep(maxAttemptTime)
	f.check(runInHolder(`ends[1].close()`))
	time.Sleep(50 * time.Millisecond)
	f.check(f.cluster.PauseNode(3)) // The daemon reacts only after the exit.
	f.killMount(f.mounts[2])
	f.check(f.cluster.ResumeNode(3))
	for startTime := time.Now(); tryLockFunctions["flock"](contender) != nil; time.Sleep(10 * time.Millisecond) {
		if time.Since(startTime) > 20*time.Second {
			t.Fatal("the closed file is still locked")
		}
	}
}

func TestHandoverDuringEvictions(t *testing.T) {
	t.Parallel()
	flags := []string{"--max-cached-files", "10"}
	f := newFixture(t, restartOptions, flags...)
	f.runScript(`cd "` + f.source + `"; mkdir tree $(seq 20); cd tree; touch $(seq 300)`)
	runInScanner, runInJob := f.startInterpreter(f.mounts[2].mountpoint), f.startInterpreter(f.mounts[2].mountpoint)
	f.check(runInJob(`import itertools, time; logs = itertools.cycle([open(f"{index + 1}/log", "w") for index in range(20)])`))
	defer f.startLoop(func() error { return runInScanner(`[entry.stat() for entry in os.scandir("tree")]`) })()
	defer f.startLoop(func() error { return runInJob(`os.stat(next(logs).name); time.sleep(0.05)`) })()
	for range 3 {
		time.Sleep(2 * time.Second)
		f.restartMount(false, flags...)
	}
}

func TestDaemonRestartDuringHandover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	runInHolder := f.startInterpreter(f.mounts[2].mountpoint)
	f.check(runInHolder(`fcntl.flock(open_file("flock"), fcntl.LOCK_EX)`))
	ctx, finishRequest := clustertest.NewContext(t), f.startBlockedRequest()
	restart := startOperation(func() error {
		time.Sleep(time.Second) // The successor connects meanwhile.
		return errors.Join(f.cluster.KillNode(3), f.cluster.RestartNode(ctx, 3), finishRequest())
	})
	f.restartMount(false)
	f.check(errors.Join(f.waitForResult(restart), runInHolder(`os.write(files["flock"], b"x")`)))
	// The record of the successor names the new daemon, which keeps the lock.
	status, err := f.cluster.GetNodeStatus(ctx, 3)
	f.check(err)
	clustertest.WaitUntil(t, "the record has the new incarnation", func() bool {
		_, incarnation, _ := readLockRecord(listLostLockRecords(f.mounts[2].mountpoint)[0])
		return incarnation == status.Incarnation
	})
}
