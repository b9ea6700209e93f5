package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/faultydisk"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// newCommand returns a command that reaches the daemon of node, and finds the program in $LOFTLOCK.
func (c *testCluster) newCommand(node int, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.newContext(), program, arguments...)
	command.Env = append(os.Environ(), loftlock.SocketVariable+"="+c.GetSocketPath(node), "LOFTLOCK="+c.GetBinary())
	command.Dir = "/"
	return command
}

// startScript starts a shell script in a process group, which the end of the test kills.
func (c *testCluster) startScript(node int, script string, arguments ...string) *exec.Cmd {
	command := c.newCommand(node, "sh", append([]string{"-c", script}, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	c.require(command.Start())
	c.t.Cleanup(func() {
		if command.ProcessState == nil {
			_, _ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL), command.Wait()
		}
	})
	return command
}

// waitForOutput repeats a command of loftlock until its output matches pattern.
func (c *testCluster) waitForOutput(node int, arguments, pattern string) {
	c.t.Helper()
	var output string
	c.waitUntil(fmt.Sprintf("%q prints %q", arguments, pattern), func() bool {
		previous := output
		output, _ = runProcess(c.t, c.newCommand(node, c.GetBinary(), strings.Fields(arguments)...))
		isMatch := regexp.MustCompile(pattern).MatchString(output)
		if !isMatch && output != previous {
			knownissue.Logf(c.t, "%s:\n%s", arguments, output)
		}
		return isMatch
	})
}

func (c *testCluster) waitForPID(pidPath string) (pid int) {
	c.t.Helper()
	c.waitUntil(pidPath+" has a PID", func() bool {
		content, _ := os.ReadFile(pidPath)
		pid, _ = strconv.Atoi(strings.TrimSpace(string(content)))
		return pid != 0
	})
	return pid
}

// evict accepts an eviction that outlasts its answer, since a busy machine can delay the search for the processes.
func (c *testCluster) evict(sourceNode int, holder loftlock.LockEntry) {
	c.t.Helper()
	if _, err := c.dial(sourceNode).Evict(c.newContext(), holder.Node, holder.PID, "test"); err != nil {
		requireContains(c.t, err.Error(), "continues by itself")
	}
}

func TestListingsNameHoldersAndBlockers(t *testing.T) {
	c := startCluster(t, localcluster.Options{Settings: map[string]any{"log.slow_wait": "100ms", "log.format": "json"}})
	self, err := user.Current()
	c.require(err)
	userName, target := regexp.QuoteMeta(self.Username), newResource("/shot/frame.2")
	c.startScript(2, `exec "$LOFTLOCK" run --exact --label job=88 --label 'note=a "b"' --write /shot/frame.# --frames 1-3 sleep 1000`)
	c.waitUntilEntryCounts(1, target, 1, 0)
	holder := c.getLocks(1, target).Granted[0]
	labels, err := loftlock.NewLabels(map[string]string{"job": "99"})
	c.require(err)
	c.enqueue(3, target, loftlock.PR, loftlock.WithLabels(labels))

	var line struct {
		Name, Labels string
		Blocker      struct {
			PID          int32
			User, Labels string
		}
	}
	c.waitUntil("the wait is logged with its blocker", func() bool {
		content, _ := os.ReadFile(c.GetLogPath(3))
		return json.Unmarshal(regexp.MustCompile(`.*"long wait".*\n`).Find(content), &line) == nil
	})
	if line.Name != target.Name || line.Labels != "job=99" || line.Blocker.PID != holder.PID || line.Blocker.User != self.Username ||
		line.Blocker.Labels != `job=88,note=a "b"` {
		t.Errorf("the log has %+v for the holder %+v", line, holder)
	}

	blocker := fmt.Sprintf(`held in EX by %s, process %d \(run:sleep\) on node 2 .* with job=88,note=a "b"\n`, userName, holder.PID)
	c.restartDaemon(2, false)
	c.restartDaemon(3, false)
	c.waitForOutput(1, "locks --blockers", `^STATE.*\nwaiting .* `+userName+` +job=99 +default +/shot/frame.2\n  `+blocker+`$`)
	c.waitForOutput(1, "run --verbose -n --exact --read /free --read /shot/frame.3 true", "/shot/frame.3 is "+blocker)
	c.waitForOutput(3, "locks --exact --json /shot/frame.1", `"labels": {\s+"job": "88",\s+"note": "a \\"b\\""`)
	c.waitForOutput(1, "run --label job=\x1b[2J /free true", "without control characters")
	_, err = c.dial(1).Lock(c.newContext(), target, loftlock.NL, loftlock.WithLabels(loftlock.Labels("job="+strings.Repeat("9", 252))))
	requireErrorIs(t, err, loftlock.ErrInvalid)

	c.require(c.CrashNode(c.newContext(), 2))
	c.waitForOutput(1, "locks --blockers", "^no matching locks\n$")
}

func TestOtherUsersSeeNoHolderAndCannotEvict(t *testing.T) {
	requireRoot(t)
	directory := t.TempDir()
	requireNoError(t, errors.Join(os.Chmod(directory, 0o755), os.Chmod(filepath.Dir(directory), 0o755)))
	c := startCluster(t, localcluster.Options{Directory: directory, NodeCount: 1, Settings: map[string]any{"socket.mode": "0666"}})
	c.lock(1, newResource("/held"), loftlock.PR, loftlock.WithLabels("show=secret"))
	command := c.newCommand(1, "sh", "-c", `
		"$LOFTLOCK" run --label show=own -s --exact /held "$LOFTLOCK" locks --exact /held
		"$LOFTLOCK" run --verbose -n --exact /held true
		"$LOFTLOCK" run --exact /held true &
		until "$LOFTLOCK" locks --blockers | grep '^  held'; do sleep 0.05; done; kill $!
		"$LOFTLOCK" evict --node 1 --pid $0`, fmt.Sprint(os.Getpid()))
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 60001, Gid: 60001}}
	output, _ := runProcess(t, command)
	for _, expected := range []string{"60001  show=own", "/held is held in PR by process", "\n  held in PR by process", "permission denied"} {
		requireContains(t, output, expected)
	}
	if strings.Contains(output, "secret") || strings.Contains(output, "by root") {
		t.Errorf("another user has learned the holder's labels or user:\n%s", output)
	}
}

func TestEvictKillsDescendantsBeforeTheRelease(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	target, other := newResource("/held"), newResource("/neighbor")
	_, childPID := c.startJob(3, target, 0)
	neighbor, next := c.lock(3, other, loftlock.EX), c.enqueue(1, target, loftlock.EX)
	c.waitForOutput(1, "evict --node 3 --pid 1", "process 1 neither holds nor awaits a lock on node 3")
	c.waitForOutput(1, fmt.Sprint("evict --node 3 --pid ", os.Getpid()), "the daemon or one of its ancestors")
	c.restartDaemon(3, false)
	c.unlock(c.lock(3, newResource("/replayed"), loftlock.EX))
	c.evict(2, c.getLocks(2, target).Granted[0])
	if next.waitForGrant(); isProcessRunning(childPID) {
		t.Fatal("the holder's descendant runs at the next grant")
	}
	c.requireRetained(neighbor, other, 1)

	c.require(c.KillNode(3))
	c.waitForOutput(1, "evict --node 3 --pid 1", "node 3 has not answered .* `loftlock fence node 3`|node 3 is not a member")
}

func TestEvictEndsTheLocksOfAStoppedHolderAfterARestart(t *testing.T) {
	c, holder := restartUnderProxy(t)
	listing, err := c.dial(1).ListLocks(c.newContext(), loftlock.LockFilter{PID: int32(holder.command.Process.Pid)})
	c.require(err)
	c.evict(1, listing.Locks[0].LockEntry)
	c.lock(1, newResource(listing.Locks[0].Name), loftlock.EX)
	c.requireNoFence()
}

func TestEvictKeepsTheLockOfAnUninterruptibleWriter(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	target, directory := newResource("/held"), t.TempDir()
	disk := faultydisk.Mount(t, directory+"/disk")
	removeFault := sync.OnceFunc(disk.InjectFault(faultydisk.Fault{SyncDelay: time.Hour, IsUninterruptible: true}))
	defer removeFault()
	// The writer has no descriptor of the connection.
	c.startScript(3, `exec "$LOFTLOCK" run --exact /held python3 -c "$0" "$1"`, `import subprocess, sys
subprocess.run(["sh", "-c", "echo $$ >pid; exec dd if=pid of=disk/frame conv=fsync"], cwd=sys.argv[1])`, directory)
	writerPID := c.waitForPID(directory + "/pid")
	c.waitUntil("the writer waits for the disk", func() bool { return disk.CountDelayedSyncs() > 0 })
	next := c.enqueue(1, target, loftlock.EX)
	holder := c.getLocks(1, target).Granted[0]
	c.waitForOutput(2, fmt.Sprint("evict --node 3 --pid ", holder.PID),
		fmt.Sprintf(`still held: process %d \("dd"\) is in uninterruptible sleep.* `+"`loftlock fence node 3`", writerPID))
	c.restartDaemon(3, false)
	c.unlock(c.lock(3, newResource("/replayed"), loftlock.EX))
	next.requireWaiting(100 * time.Millisecond)
	removeFault()
	if next.waitForGrant(); isProcessRunning(writerPID) {
		t.Fatal("the writer runs at the next grant")
	}
}

func TestUsersOfAMountHavePathsAndCanBeEvicted(t *testing.T) {
	requireRoot(t)
	c := startCluster(t, localcluster.Options{})
	faultydisk.Mount(t, t.TempDir()) // It skips the test without FUSE.
	source, mountpoint, pidPath := t.TempDir(), t.TempDir(), t.TempDir()+"/pid"
	c.require(os.WriteFile(source+"/comp.nk", nil, 0o644))
	mount := c.startScript(2, `exec "$LOFTLOCK" mount "$0" "$1"`, source, mountpoint)
	t.Cleanup(func() {
		_, _, _ = unix.Unmount(mountpoint, unix.MNT_DETACH), mount.Process.Signal(syscall.SIGTERM), mount.Wait()
	})
	path := mountpoint + "/comp.nk"
	c.waitUntil("the mount serves", func() bool { return unix.Access(path, unix.R_OK) == nil })
	holder := c.startScript(2, `exec flock "$0" sh -c 'echo $$ >"$0"; exec sleep 1000' "$1"`, path, pidPath)
	childPID := c.waitForPID(pidPath)
	waiter := c.startScript(3, `exec "$LOFTLOCK" run "$0" true`, path)
	c.waitForOutput(1, "locks --blockers", fmt.Sprintf(`flock/\d+ +%s\n  held in EX by root, process %d \(flock\)`, regexp.QuoteMeta(path), holder.Process.Pid))
	c.evict(1, loftlock.LockEntry{Node: 2, PID: int32(holder.Process.Pid)})
	if c.require(waiter.Wait()); isProcessRunning(childPID) {
		t.Fatal("the holder's child runs after the next grant")
	}

	c.require(os.Remove(pidPath))
	shell := c.startScript(2, `exec 9<"$0"; flock 9 & wait; echo $! >"$1"; exec sleep 1000`, path, pidPath)
	c.waitForOutput(1, fmt.Sprint("evict --node 2 --pid ", c.waitForPID(pidPath)), fmt.Sprintf(`the processes \[.*\b%d\b.*\] have the file open`, shell.Process.Pid))
	waiter = c.startScript(3, `exec "$LOFTLOCK" run "$0" true`, path)
	c.evict(1, loftlock.LockEntry{Node: 2, PID: int32(shell.Process.Pid)})
	c.require(waiter.Wait())
}

func TestEvictKeepsTheLocksOfADescendantUntilItsWriterHasExited(t *testing.T) {
	t.Parallel()
	t.Run("run", func(t *testing.T) {
		// The writer has no descriptor of either connection.
		testEvictionOfNestedHolder(t, `exec "$LOFTLOCK" run --exact /job "$LOFTLOCK" run --exact /frame python3 -c "$0" "$1"`, `import subprocess, sys
subprocess.run(["sh", "-c", "echo $$ >pid; exec dd if=pid of=disk/frame conv=fsync"], cwd=sys.argv[1])`)
	})
	t.Run("process group", func(t *testing.T) {
		packagePath, err := filepath.Abs("../clients/python")
		requireNoError(t, err)
		testEvictionOfNestedHolder(t, `export PYTHONDONTWRITEBYTECODE=1 PYTHONPATH='`+packagePath+`'; exec python3 -c "$0" "$1" "$0"`, `import loftlock, subprocess, sys
is_job = len(sys.argv) == 3
with loftlock.Lock("/job" if is_job else "/frame"):
    writer = ["sh", "-c", "echo $$ >pid; exec dd if=pid of=disk/frame conv=fsync"]
    subprocess.run(["timeout", "1h", sys.executable, "-c", sys.argv[2], "."] if is_job else writer, cwd=sys.argv[1])`)
	})
}

// testEvictionOfNestedHolder runs script, whose job holds /job, and below that /frame for a writer. Its arguments are program and a directory.
func testEvictionOfNestedHolder(t *testing.T, script, program string) {
	t.Helper()
	c := startCluster(t, localcluster.Options{})
	frame, directory := newResource("/frame"), t.TempDir()
	disk := faultydisk.Mount(t, directory+"/disk")
	removeFault := sync.OnceFunc(disk.InjectFault(faultydisk.Fault{SyncDelay: time.Hour, IsUninterruptible: true}))
	defer removeFault()
	c.startScript(3, script, program, directory)
	writerPID := c.waitForPID(directory + "/pid")
	c.waitUntil("the writer waits for the disk", func() bool { return disk.CountDelayedSyncs() > 0 })
	next := c.enqueue(1, frame, loftlock.EX)
	eviction := c.startScript(2, `exec "$LOFTLOCK" evict --node 3 --pid "$0"`, fmt.Sprint(c.getLocks(1, newResource("/job")).Granted[0].PID))
	c.waitUntil("the writer is killed", func() bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", writerPID))
		pending := regexp.MustCompile(`ShdPnd:\s+(\w+)`).FindSubmatch(status)
		if pending == nil {
			t.Fatal("the writer has exited during its fsync")
		}
		signals, err := strconv.ParseUint(string(pending[1]), 16, 64)
		return err == nil && signals>>(syscall.SIGKILL-1)&1 != 0
	})
	next.requireWaiting(500 * time.Millisecond)
	removeFault()
	if next.waitForGrant(); isProcessRunning(writerPID) {
		t.Fatal("the writer runs at the next grant")
	}
	_ = eviction.Wait() // A busy machine can delay it beyond its answer.
	c.lock(1, newResource("/job"), loftlock.EX)
}
