package test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
)

// startJob runs a command under `run`, and returns the IDs of `run`'s own processes, parents first, and of the command's child.
func (c *testCluster) startJob(node int, target loftlock.Resource, cloneFlags uintptr) (runPIDs []int, childPID int) {
	c.t.Helper()
	pidPath := filepath.Join(c.t.TempDir(), "pid")
	command := exec.CommandContext(c.newContext(), clustertest.BuildBinary(c.t), "run", "--socket", c.GetSocketPath(node),
		"--exact", target.Name, "--", "sh", "-c", `setsid sleep 100 & echo $! >"$0"; wait`, pidPath)
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: cloneFlags}
	c.require(command.Start())
	c.t.Cleanup(func() { _ = command.Wait() }) // The end of the context has killed it.
	c.waitUntil("the command runs", func() bool {
		content, _ := os.ReadFile(pidPath)
		childPID, _ = strconv.Atoi(strings.TrimSpace(string(content)))
		return childPID != 0
	})
	for pid := int(c.getLocks(node, target).Granted[0].PID); pid != os.Getpid(); pid = registry.GetParentPID(pid) {
		if pid <= 1 {
			c.t.Fatal("the holder is no descendant of the test")
		}
		runPIDs = slices.Insert(runPIDs, 0, pid)
	}
	for _, pid := range append([]int{childPID}, runPIDs...) {
		process, err := os.FindProcess(pid)
		c.require(err)
		c.t.Cleanup(func() { _ = process.Kill() })
	}
	return runPIDs, childPID
}

func TestClientThatDoesNotReplayIsKilledWithItsDescendants(t *testing.T) {
	c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout})
	target, other := newResource("/held"), newResource("/neighbor")
	runPIDs, childPID := c.startJob(3, target, 0)
	neighbor, next := c.lock(3, other, loftlock.EX), c.enqueue(1, target, loftlock.EX)
	for _, pid := range runPIDs {
		c.require(localcluster.PauseProcess(pid))
	}
	c.require(c.TerminateNode(3))
	c.removeSavedLocks(3)
	c.require(c.StartNode(3))
	if next.waitForGrant(); isProcessRunning(childPID) {
		t.Fatal("the holder's descendant runs at the next grant")
	}
	c.requireNoFence()
	c.requireRetained(neighbor, other, 1)
}

func TestClientThatCannotReplayLosesOnlyItsLease(t *testing.T) {
	t.Parallel()
	for _, isKilled := range []bool{false, true} {
		t.Run(fmt.Sprint("killed=", isKilled), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout, FenceMethod: "lease"})
			target, other := newResource("/held"), newResource("/neighbor")
			connection, err := unixsocket.Dial(c.newContext(), c.GetSocketPath(3))
			c.require(err)
			client, err := loftlock.NewClient(c.newContext(), struct{ net.Conn }{connection})
			c.require(err)
			defer client.Close()
			_, err = client.Lock(c.newContext(), target, loftlock.EX)
			c.require(err)
			neighbor := c.lock(3, other, loftlock.EX)
			holder := c.startHolder(3, newResource("/stopped"))
			defer holder.logStateOnFailure()
			holder.waitForGrant()
			holder.pause()

			c.stopDaemon(3, isKilled)
			c.removeSavedLocks(3)
			c.require(c.RestartNode(c.newContext(), 3))
			c.lock(1, newResource("/stopped"), loftlock.EX)
			if holder.sendSignal(syscall.SIGCONT); holder.isLockValid() {
				t.Fatal("the stopped holder has a valid lock")
			}
			if !holder.isRunning() {
				t.Fatal("the stopped holder has exited")
			}
			c.lock(1, target, loftlock.EX)
			c.requireRetained(neighbor, other, 1)
		})
	}
}

// The client is the test's process, which is an ancestor of the daemon. Each of its children has the connection between fork and exec.
func TestEvictionThatCannotSucceedKillsNoProcess(t *testing.T) {
	clustertest.RequireSocketDiagnostics(t)
	c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout})
	target := newResource("/held")
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: c.GetSocketPath(2)})
	c.require(err)
	client, err := loftlock.NewClient(c.newContext(), struct{ net.Conn }{connection})
	c.require(err)
	defer client.Close()
	_, err = client.Lock(c.newContext(), target, loftlock.EX)
	c.require(err)
	descriptor, err := connection.File()
	c.require(err)
	defer descriptor.Close()
	child := exec.CommandContext(c.newContext(), "sleep", "1000")
	child.ExtraFiles = []*os.File{descriptor}
	c.require(child.Start())
	t.Cleanup(func() { _ = child.Wait() }) // The end of the context has killed it.

	c.require(c.KillNode(2))
	c.removeSavedLocks(2)
	c.require(c.StartNode(2))
	if c.lock(1, target, loftlock.EX); !isProcessRunning(child.Process.Pid) {
		t.Fatal("the eviction has killed a process, although it could not kill the client")
	}
}

func TestReplayAwaitsOnlyClientsWithLocks(t *testing.T) {
	c := startCluster(t, localcluster.Options{Directory: clustertest.CreateMemoryDirectory(t)})
	target := newResource("/held")
	idle := c.startHolder(3, newResource("/released"))
	idle.waitForGrant()
	idle.runOperation("unlock")
	idle.pause()
	holder := c.startHolder(3, target)
	holder.waitForGrant()
	holder.runOperation("unlock")
	holder.runOperation("lock")
	holder.pause()

	c.require(c.KillNode(3))
	c.require(c.StartNode(3))
	c.waitUntilReplaying(3, holder.command.Process.Pid)
	holder.sendSignal(syscall.SIGCONT)
	c.waitUntilMembers(1, 2, 3)
	c.requireBlocked(1, target)
	idle.sendSignal(syscall.SIGCONT)
	idle.runOperation("lock")
	c.requireNoFence()
}

func TestRestartAwaitsADescendantWithTheConnection(t *testing.T) {
	t.Parallel()
	clustertest.RequireSocketDiagnostics(t)
	for _, variant := range []string{"SIGTERM", "SIGKILL", "network namespace"} {
		t.Run(variant, func(t *testing.T) {
			var cloneFlags uintptr
			if variant == "network namespace" {
				if cloneFlags = unix.CLONE_NEWNET; exec.Command("unshare", "--net", "true").Run() != nil {
					t.Skip("the test needs a network namespace")
				}
			}
			c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout})
			target := newResource("/held")
			runPIDs, childPID := c.startJob(3, target, cloneFlags)
			for _, pid := range runPIDs {
				c.require(localcluster.PauseProcess(pid))
			}
			for _, pid := range slices.Backward(runPIDs) {
				c.require(syscall.Kill(pid, syscall.SIGKILL))
				c.waitUntil("the process has exited", func() bool { return !isProcessRunning(pid) })
			}
			next := c.enqueue(1, target, loftlock.EX)
			if variant == "SIGTERM" {
				c.require(c.TerminateNode(3))
			} else {
				c.require(c.KillNode(3))
			}
			c.require(c.StartNode(3))
			if next.waitForGrant(); isProcessRunning(childPID) {
				t.Fatal("the descendant runs at the next grant")
			}
		})
	}
}

func TestCrashDuringAReplayKeepsLocks(t *testing.T) {
	knownissue.ExpectFailure(t, "the session cannot be resumed|the replay failed")
	c, holder, _, neighbor := restartUnderStoppedHolder(t, newResource("/held"))
	c.require(c.KillNode(3))
	holder.sendSignal(syscall.SIGCONT)
	c.require(c.StartNode(3))
	c.unlock(neighbor)
}
