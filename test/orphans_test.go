package test

import (
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/faultydisk"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// killRun kills the three processes of the `run` with supervisorPID, so that none reacts to the death of another.
func (c *testCluster) killRun(supervisorPID int32) { c.killRuns(supervisorPID) }

// killRuns kills the frontends, then the watchdogs, and then the supervisors, of which the last in supervisorPIDs goes first.
func (c *testCluster) killRuns(supervisorPIDs ...int32) {
	var frontendPIDs, watchdogPIDs []int32
	slices.Reverse(supervisorPIDs)
	for _, pid := range supervisorPIDs {
		ancestors := procfs.ListAncestors(int(pid))
		frontendPIDs, watchdogPIDs = append(frontendPIDs, ancestors[1]), append(watchdogPIDs, ancestors[0])
	}
	for _, pid := range slices.Concat(frontendPIDs, watchdogPIDs, supervisorPIDs) {
		c.require(syscall.Kill(int(pid), syscall.SIGKILL))
		c.waitUntil("a process of run has exited", func() bool { return !isProcessRunning(int(pid)) })
	}
}

func TestDescendantsEndWithoutAnyProcessOfRun(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options     string
		isRestarted bool
	}{
		"WithConnection":    {"close_fds=False", false},
		"WithoutConnection": {"close_fds=True", false},
		"DuringRestart":     {"close_fds=True", true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{NodeCount: 1, FenceMethod: "lease"})
			target, pidPath := newResource("/held"), t.TempDir()+"/pid"
			c.startScript(1, `exec "$LOFTLOCK" run --exact /held python3 -c "$0" "$1"`, `import subprocess, sys
subprocess.run(["sh", "-c", "echo $$ >$0; exec sleep 1000", sys.argv[1]], env={}, start_new_session=True, `+test.options+`)`, pidPath)
			childPID := c.waitForPID(pidPath)
			child, err := os.FindProcess(childPID)
			c.require(err)
			defer func() { _ = child.Kill() }()
			supervisorPID := c.getLocks(1, target).Granted[0].PID
			if test.isRestarted {
				c.stopDaemon(1, false)
			}
			if c.killRun(supervisorPID); test.isRestarted {
				c.startNodes(1)
			}
			if c.lock(1, target, loftlock.EX); isProcessRunning(childPID) {
				t.Error("the command's child runs at the next grant")
			}
		})
	}
}

func TestKilledRunKeepsLocksUntilItsWriterHasExited(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		innerOption string
		killJob     func(*testCluster, int32)
	}{
		"Supervisor": {"--close", func(c *testCluster, pid int32) { c.require(syscall.Kill(int(pid), syscall.SIGKILL)) }},
		"All":        {"--close", (*testCluster).killRun},
		"BothRuns": {"", func(c *testCluster, pid int32) {
			c.killRuns(pid, c.getLocks(1, newResource("/frame")).Granted[0].PID)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{NodeCount: 1})
			directory := t.TempDir()
			disk := faultydisk.Mount(t, directory+"/disk")
			removeFault := sync.OnceFunc(disk.InjectFault(faultydisk.Fault{SyncDelay: time.Hour, IsUninterruptible: true}))
			defer removeFault()
			// The writer has no descriptor of either connection, and the daemon does not end the descendants of `run --close`.
			c.startScript(1, `exec "$LOFTLOCK" run --exact /job sh -c '"$LOFTLOCK" run `+test.innerOption+` --exact /frame python3 -c "$0" "$1"; true' "$0" "$1"`,
				`import subprocess, sys
subprocess.run(["sh", "-c", "echo $$ >pid; exec dd if=pid of=disk/frame conv=fsync"], cwd=sys.argv[1])`, directory)
			writerPID := c.waitForPID(directory + "/pid")
			c.waitUntil("the writer waits for the disk", func() bool { return disk.CountDelayedSyncs() > 0 })
			waiters := []*waiter{c.enqueue(1, newResource("/frame"), loftlock.EX), c.enqueue(1, newResource("/job"), loftlock.EX)}
			test.killJob(c, c.getLocks(1, newResource("/job")).Granted[0].PID)
			for _, next := range waiters {
				next.requireWaiting(500 * time.Millisecond)
			}
			removeFault()
			for _, next := range waiters {
				if next.waitForGrant(); isProcessRunning(writerPID) {
					t.Fatal("the writer runs at the next grant")
				}
			}
		})
	}
}

func TestLockOfKilledRunIsListedWithItsRemainingProcess(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 1})
	target, directory := newResource("/frame"), t.TempDir()
	disk := faultydisk.Mount(t, directory+"/disk")
	defer disk.InjectFault(faultydisk.Fault{SyncDelay: time.Hour, IsUninterruptible: true})()
	c.startScript(1, `cd "$0" && exec "$LOFTLOCK" run --exact /frame sh -c 'echo $$ >pid; exec dd if=pid of=disk/frame conv=fsync'`, directory)
	writerPID := c.waitForPID(directory + "/pid")
	c.waitUntil("the writer waits for the disk", func() bool { return disk.CountDelayedSyncs() > 0 })
	c.require(syscall.Kill(int(c.getLocks(1, target).Granted[0].PID), syscall.SIGKILL))
	c.waitUntil("the lock has the writer's PID", func() bool { return int(c.getLocks(1, target).Granted[0].PID) == writerPID })
}

func TestRunKillsCommandWithPIDNamespace(t *testing.T) {
	if err := exec.Command("unshare", "--user", "--pid", "--fork", "true").Run(); err != nil {
		t.Skip("no user namespaces:", err)
	}
	c := startCluster(t, localcluster.Options{NodeCount: 1})
	pidPath := t.TempDir() + "/pid"
	// The exit of the namespace's first process waits until the shell has reaped the second one.
	c.startScript(1, `exec "$LOFTLOCK" run --exact /held unshare --user --pid sh -c 'sleep 1000 & sleep 1000 & echo $$ >"$0"; wait' "$0"`, pidPath)
	shellPID := c.waitForPID(pidPath)
	shell, err := os.FindProcess(shellPID)
	c.require(err)
	defer func() { _ = shell.Kill() }()
	c.stopDaemon(1, true)
	c.waitUntil("run has killed the command for the loss of its lock", func() bool { return !isProcessRunning(shellPID) })
}
