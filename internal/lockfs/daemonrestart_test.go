package lockfs

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// restartOptions leave a daemon more than tryTimeout to start again.
var restartOptions = localcluster.Options{FailureTimeout: 15 * time.Second}

func (f *fixture) isLastNodeFenced() bool {
	_, isFenced := f.cluster.GetFenceTime(nodeCount)
	return isFenced
}

// startLoop repeats operation until it fails, or until one more call has followed that of stop.
func (f *fixture) startLoop(operation func() error) (stop func()) {
	var isStopped atomic.Bool
	result := startOperation(func() error {
		for !isStopped.Load() {
			if err := operation(); err != nil {
				return err
			}
			time.Sleep(5 * time.Millisecond)
		}
		return operation()
	})
	return func() {
		f.Helper()
		isStopped.Store(true)
		f.check(f.waitForResult(result))
	}
}

// startInterpreter returns a function that runs a line of Python in one process, whose working directory is directory.
// The test process itself must have no file open on a mount without a daemon, or the next daemon's exec would wait for it.
func (f *fixture) startInterpreter(directory string) (runLine func(line string) error) {
	f.Helper()
	command := f.newScript(`cd "$WORKING_DIRECTORY"; exec python3 -uc '
import fcntl, os, struct, sys
files = {}
def open_file(name):
    files[name] = os.open(name, os.O_CREAT | os.O_RDWR | os.O_APPEND)
    return files[name]
for line in sys.stdin:
    try:
        exec(line)
        print("ok")
    except Exception as error:
        print(repr(error))'`, "python3")
	command.Env = append(os.Environ(), "WORKING_DIRECTORY="+directory)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	f.check(errors.Join(inputErr, outputErr, command.Start()))
	f.Cleanup(func() { _, _ = input.Close(), command.Wait() }) // The end of the test may have killed it.
	results := bufio.NewScanner(output)
	runLine = func(line string) error {
		_, err := fmt.Fprintln(input, line)
		if results.Scan(); results.Text() != "ok" {
			return fmt.Errorf("%q printed %q: expected ok", line, results.Text())
		}
		return err
	}
	f.check(runLine("pass"))
	return runLine
}

func TestDaemonRestartKeepsFilesOpen(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	f.check(os.Mkdir(f.mounts[0].getPath("show"), 0o755))
	runLine := f.startInterpreter(f.mounts[2].getPath("show"))
	rows := &database{fixture: f, journalMode: "delete"}
	commitRow, _ := rows.startWriter(f.mounts[2])
	f.check(errors.Join(commitRow(), runLine(`open_file("log")`)))
	var expected []byte
	stops := []func(){f.startLoop(commitRow), f.startLoop(func() error {
		record := fmt.Sprint(len(expected), ",")
		expected = append(expected, record...)
		return runLine(fmt.Sprintf(`os.write(files["log"], b%q)`, record))
	}), f.startLoop(func() error {
		_, err := os.Stat(f.mounts[0].getPath("show/log"))
		return err
	})}
	for _, stopDaemon := range []func(int) error{f.cluster.TerminateNode, f.cluster.KillNode} {
		f.check(errors.Join(stopDaemon(3), f.cluster.RestartNode(clustertest.NewContext(t), 3)))
		// A new file needs a new lock, which waits for the end of the replay.
		f.runScript(`echo content > "$(mktemp -p "$3")"`)
	}
	for _, stop := range stops {
		stop()
	}
	f.expectContent(f.mounts[0].getPath("show/log"), string(expected))
	f.writeFile(f.mounts[0].getPath("show/log"), "new")
	f.check(runLine(`assert open("log", "rb").read() == os.pread(files["log"], 9, 0) == b"new"`))
	rows.expectCommittedRows()
	if f.isLastNodeFenced() {
		t.Error("node 3 was fenced")
	}
}

func TestDaemonRestartKeepsAdvisoryLocks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	mountpoint := f.mounts[2].mountpoint
	runInHolder := f.startInterpreter(mountpoint)
	f.check(errors.Join(runInHolder(`fcntl.flock(open_file("flock"), fcntl.LOCK_EX)`),
		runInHolder(`fcntl.lockf(open_file("posix"), fcntl.LOCK_EX); open_file("free")`),
		runInHolder(`fcntl.fcntl(open_file("ofd"), fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))`)))
	runInWaiter, runWithoutSession := f.startInterpreter(mountpoint), f.startInterpreter(mountpoint)
	awaited := f.openFile(f.mounts[0].getPath("awaited"), os.O_CREATE)
	f.check(errors.Join(setFlock(awaited, unix.LOCK_EX), runWithoutSession(`open_file("free")`)))
	waiter := startOperation(func() error { return runInWaiter(`fcntl.flock(open_file("awaited"), fcntl.LOCK_EX)`) })
	f.waitForWaiters(clustertest.Dial(t, f.cluster, 1), f.getResource("flock", "awaited", loftlock.Write), 1)

	f.check(f.cluster.KillNode(3))
	tryResult := startOperation(func() error {
		return runInHolder(`fcntl.lockf(files["free"], fcntl.LOCK_EX | fcntl.LOCK_NB)`)
	})
	newSessionResult := startOperation(func() error {
		return runWithoutSession(`fcntl.flock(files["free"], fcntl.LOCK_EX | fcntl.LOCK_NB)`)
	})
	time.Sleep(tryTimeout + 200*time.Millisecond)
	f.check(f.cluster.RestartNode(clustertest.NewContext(t), 3))
	f.check(errors.Join(f.waitForResult(tryResult), f.waitForResult(newSessionResult)))
	f.expectPending("flock", waiter)
	f.check(errors.Join(setFlock(awaited, unix.LOCK_UN), f.waitForResult(waiter)))

	// The new daemon knows the holders, and the next mount does not take their locks as lost.
	f.killMount(f.mounts[2])
	f.check(runInHolder(fmt.Sprintf(`open_file(%q)`, f.startMount(3, mountpoint).getPath("output"))))
	for lockType, tryLock := range tryLockFunctions {
		contender := f.openFile(f.mounts[0].getPath(lockType), os.O_RDWR)
		f.expectError("a "+lockType+" lock", tryLock(contender), unix.EAGAIN)
		_ = runInHolder(fmt.Sprintf(`os.close(files[%q])`, lockType)) // It reports that the mount has ended.
		f.waitForTryLock(lockType, contender)
	}
	if f.isLastNodeFenced() {
		t.Error("node 3 was fenced")
	}
}

func TestMountKilledDuringDaemonRestart(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(*fixture){
		"WithoutDaemon": func(f *fixture) {
			f.check(f.cluster.KillNode(3))
			f.killMount(f.mounts[2])
			f.check(f.cluster.StartNode(3))
		},
		"BeforeItsReplay": func(f *fixture) { killDuringReplay(f, f.mounts[2].command.Process.Pid) },
	} {
		t.Run(name+"WithNetworkSource", func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, restartOptions)
			f.writeFile(f.cluster.GetSocketPath(3)+".network-source", "")
			f.startBlockedRequest() // No eviction can then replace the fence.
			if f.takeLockAfterRestart(restart); !f.isLastNodeFenced() {
				t.Error("the lock was released without a fence")
			}
		})
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, restartOptions)
			if isHolderRunning := f.takeLockAfterRestart(restart); isHolderRunning && !f.isLastNodeFenced() {
				t.Error("the lock of a running holder was released without a fence")
			}
		})
	}
}

func TestRunKilledDuringDaemonRestartKeepsOtherLocks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	other, killed := f.startJob(3, "--exact", "other", "--"), f.startJob(3, "--exact", "killed", "--")
	const holderLine = `python3 -c 'import fcntl, os, time; os.closerange(3, 1024)
fcntl.lockf(os.open("lock", os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
os.mkdir("locked"); time.sleep(1000)' & until [ -d locked ]; do sleep 0.01; done`
	other.runLine("true")
	killed.runLine(holderLine)
	watchdogPID := procfs.ReadChildren(killed.pid)[0]
	runPIDs := []int{killed.pid, watchdogPID, procfs.ReadChildren(watchdogPID)[0]}
	f.check(f.cluster.KillNode(3))
	for _, pid := range runPIDs {
		process, _ := registry.IdentifyProcess(int32(pid))
		f.check(syscall.Kill(pid, syscall.SIGKILL))
		clustertest.WaitUntil(t, "a process of run has exited", func() bool { return !process.IsRunning() })
	}
	// The holder's exit waits for the mount's unlock, and that waits for the next daemon.
	f.check(f.cluster.StartNode(3))
	f.startJob(1, "--exact", "killed", "--").runLine("true")
	if other.runLine("true"); f.isLastNodeFenced() {
		t.Error("node 3 was fenced")
	}
}

// killDuringReplay stops process pid, for which the replay then waits.
func killDuringReplay(f *fixture, pid int) {
	f.Cleanup(func() { _ = f.mounts[2].command.Process.Kill() }) // It fails unless the test has failed.
	f.check(errors.Join(localcluster.PauseProcess(pid), f.cluster.KillNode(3), f.cluster.StartNode(3)))
	clustertest.WaitUntil(f, "the replay waits only for the stopped process", func() bool {
		status, err := f.cluster.GetNodeStatus(f.Context(), 3)
		return err == nil && status.Process != nil && len(status.Process.ReplayPIDs) == 1
	})
	f.killMount(f.mounts[2])
}

// takeLockAfterRestart starts a holder on node 3, calls restart, and waits for the holder's lock on node 1.
func (f *fixture) takeLockAfterRestart(restart func(*fixture)) (isHolderRunning bool) {
	pid, _ := f.startHolder(f.mounts[2].getPath("lock"))
	holder, _ := registry.IdentifyProcess(int32(pid))
	contender := f.openFile(f.mounts[0].getPath("lock"), os.O_RDONLY)
	restart(f)
	f.check(f.waitForResult(startOperation(func() error { return setFlock(contender, unix.LOCK_EX) })))
	return holder.IsRunning()
}

func TestMountAndDaemonKilledWhileFenceFails(t *testing.T) {
	t.Parallel()
	isHolderRunning := newFixture(t, restartOptions).takeLockAfterRestart(func(f *fixture) {
		f.check(errors.Join(f.cluster.SetFenceFault(3, localcluster.FenceFails), f.cluster.KillNode(3)))
		f.killMount(f.mounts[2])
		f.check(f.cluster.StartNode(3))
	})
	if isHolderRunning {
		t.Error("the lock of a running holder was released without a fence")
	}
}

func TestHolderOutlivesMountAndDaemon(t *testing.T) {
	t.Parallel()
	const failureTimeout = 3 * time.Second
	f := newFixture(t, localcluster.Options{FailureTimeout: failureTimeout})
	_, stopHolder := f.startHolder(f.mounts[2].getPath("lock"))
	runInContender := f.startInterpreter(f.mounts[0].mountpoint)
	f.check(errors.Join(runInContender(`open_file("lock")`), f.cluster.SetFenceFault(3, localcluster.FenceFails), f.cluster.KillNode(3)))
	f.killMount(f.mounts[2])
	clustertest.WaitUntil(t, "node 3 is dead, and can have no successor", func() bool {
		status, err := f.cluster.GetClusterStatus(t.Context(), 1)
		return err == nil && slices.ContainsFunc(status.Nodes, func(node loftlock.NodeStatus) bool { return node.State == loftlock.NodeDead })
	})
	f.check(f.cluster.StartNode(3))
	contender := startOperation(func() error { return runInContender(`fcntl.flock(files["lock"], fcntl.LOCK_EX)`) })
	time.Sleep(3 * failureTimeout)
	f.expectPending("flock beside the running holder", contender)
	stopHolder()
	f.check(f.waitForResult(contender))
}

func TestMountKilledWithoutDaemonKeepsOtherLocks(t *testing.T) {
	t.Parallel()
	testMountKilledWithoutDaemon(newFixture(t, restartOptions))
}

func TestMountOfNetworkSourceKilledWithoutDaemon(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*fixture){
		"FirstProcess": func(*fixture) {}, "Successor": func(f *fixture) { f.restartMount(false) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, restartOptions)
			f.writeFile(f.cluster.GetSocketPath(3)+".network-source", "")
			prepare(f)
			testMountKilledWithoutDaemon(f)
		})
	}
}

// The mount names the holders of its locks only when the replays of all clients have ended.
func TestMountKilledAfterItsReplayKeepsAllLocks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	other, runInHolder := f.startMount(3, t.TempDir()), f.startInterpreter(f.mounts[2].mountpoint)
	f.check(runInHolder(`fcntl.flock(open_file("first"), fcntl.LOCK_EX); fcntl.flock(open_file("second"), fcntl.LOCK_EX)`))
	f.writeFile(f.cluster.GetSocketPath(3)+".network-source", "")
	f.startBlockedRequest() // The daemon has the mount's own description of its source, by which this change ends with the process.
	killDuringReplay(f, other.command.Process.Pid)
	_ = other.command.Process.Signal(syscall.SIGCONT) // A fence would have killed it.
	startContender := func(name string) <-chan error {
		file := f.openFile(f.mounts[0].getPath(name), os.O_RDONLY)
		return startOperation(func() error { return setFlock(file, unix.LOCK_EX) })
	}
	first, second := startContender("first"), startContender("second")
	f.writeFile(other.getPath("frame"), "") // It waits for the I/O locks of the killed mount.
	f.expectPending("flock of an open file", first)
	f.check(errors.Join(runInHolder(`os.closerange(files["first"], files["first"] + 1)`), f.waitForResult(first)))
	time.Sleep(time.Second)
	f.expectPending("flock of the other open file", second)
	f.check(errors.Join(runInHolder(`os.closerange(files["second"], files["second"] + 1)`), f.waitForResult(second)))
	if f.isLastNodeFenced() {
		t.Error("node 3 was fenced")
	}
}

// The replay waits for node 2, which masters some of the mount's locks.
func TestMountKilledDuringItsReplayIsEvicted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	f.runScript(`cd "$2"; touch $(seq 100); cd "$3"; cat $(seq 100)`)
	isHolderRunning := f.takeLockAfterRestart(func(f *fixture) {
		f.check(errors.Join(f.cluster.KillNode(3), f.cluster.PauseNode(2), f.cluster.StartNode(3)))
		clustertest.WaitUntil(f, "the mount has begun its replay", func() bool {
			status, err := f.cluster.GetNodeStatus(f.Context(), 3)
			return err == nil && status.Process != nil && len(status.Process.ReplayPIDs) == 1 && len(status.Process.Mounts) == 1
		})
		time.Sleep(500 * time.Millisecond)
		f.killMount(f.mounts[2])
		f.check(f.cluster.ResumeNode(2))
	})
	if isHolderRunning || f.isLastNodeFenced() {
		t.Fatal("the holder of the flock still runs, or node 3 was fenced")
	}
	f.runScript(`cd "$1"; rm $(seq 100)`)
}

func testMountKilledWithoutDaemon(f *fixture) {
	ctx, client := clustertest.NewContext(f), clustertest.Dial(f, f.cluster, 3)
	lock, err := client.Lock(ctx, loftlock.Resource{Name: "shot"}, loftlock.EX)
	pid, _ := f.startHolder(f.mounts[2].getPath("lock"))
	holder, _ := registry.IdentifyProcess(int32(pid))
	f.check(errors.Join(err, f.cluster.TerminateNode(3)))
	f.killMount(f.mounts[2])
	f.check(f.cluster.StartNode(3))
	if _, err := client.Lock(ctx, loftlock.Resource{Name: "frame"}, loftlock.EX); err != nil || !lock.Valid() {
		f.Fatalf("another client has lost its lock: %v", err)
	}
	if holder.IsRunning() || f.isLastNodeFenced() {
		f.Error("the holder of the flock still runs, or node 3 was fenced")
	}
	f.check(tryLockFunctions["flock"](f.openFile(f.mounts[0].getPath("lock"), os.O_RDONLY)))
}

// The master grants the lock to the previous daemon, which the mount's cancellation has not reached.
func TestWaiterKilledDuringDaemonRestartIsNoConflict(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	runInHolder, runInContender := f.startInterpreter(f.mounts[0].mountpoint), f.startInterpreter(f.mounts[1].mountpoint)
	f.check(runInHolder(`fcntl.flock(open_file("lock"), fcntl.LOCK_EX)`))
	waiter := f.newScript(`exec flock "$3/lock" true`, "flock")
	f.check(errors.Join(runInHolder(`os.close(os.dup(files["lock"]))`), runInContender(`open_file("lock")`), waiter.Start()))
	f.waitForWaiters(clustertest.Dial(t, f.cluster, 1), f.getResource(flockFamily, "lock", loftlock.Write), 1)
	f.check(errors.Join(f.cluster.TerminateNode(3), waiter.Process.Kill()))
	_ = waiter.Wait() // It reports the signal.
	f.check(runInHolder(`fcntl.flock(files["lock"], fcntl.LOCK_UN)`))
	err := runInContender(`fcntl.flock(files["lock"], fcntl.LOCK_EX | fcntl.LOCK_NB)`)
	if err != nil && !strings.Contains(err.Error(), "No locks available") {
		t.Errorf("the try-lock of the free file failed: %v", err)
	}
	f.check(errors.Join(f.cluster.RestartNode(clustertest.NewContext(t), 3), runInContender(`fcntl.flock(files["lock"], fcntl.LOCK_EX)`)))
}
