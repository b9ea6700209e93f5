package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// changeSetting replaces the value of a key that the configuration file of node has.
func (c *testCluster) changeSetting(node int, key, value string) {
	c.t.Helper()
	content, err := os.ReadFile(c.GetConfigPath(node))
	c.require(err)
	requireContains(c.t, string(content), key+" = ")
	content = regexp.MustCompile(key+" = .*").ReplaceAllLiteral(content, fmt.Appendf(nil, "%s = %q", key, value))
	c.require(os.WriteFile(c.GetConfigPath(node), content, 0o600))
}

// The node's fence covers only the successor's leases once the predecessor is removed.
func TestLowerFailureTimeoutAwaitsTheLeaseOfALateClient(t *testing.T) {
	clustertest.RequireSocketDiagnostics(t)
	c := startCluster(t, localcluster.Options{
		NodeCount: 4, FailureTimeout: shortFailureTimeout, NodeSettings: map[int]map[string]any{4: {"failure_timeout": "12s"}},
	})
	client, resume := c.dialDelayed(4)
	lock, err := client.Lock(c.newContext(), newResource("/held"), loftlock.EX)
	c.require(err)
	c.changeSetting(4, "failure_timeout", shortFailureTimeout.String())
	c.restartDaemon(4, false)
	if remaining, _ := client.Lease(); remaining > shortFailureTimeout {
		t.Fatalf("the client's lease lasts for %v after the replay, expected at most %v", remaining, shortFailureTimeout)
	}
	resume()
	c.unlock(lock)
	c.requireNoFence()
}

func TestRestartWithTooLowACapKeepsThePreviousOne(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]string{"members": "256KiB", "locks": "512KiB", "crash": "512KiB"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{NodeCount: 4})
			client := c.dial(4)
			var lock *loftlock.Lock
			var target loftlock.Resource
			for index := range 200 {
				var err error
				target = newResource(fmt.Sprintf("%x%s/file", index, strings.Repeat("n", 4000)))
				lock, err = client.Lock(c.newContext(), target, loftlock.EX)
				c.require(err)
			}
			c.waitUntil("the usage is recorded for a crash", func() bool {
				var usage struct{ RequesterBytes int64 }
				content, _ := os.ReadFile(c.GetSocketPath(4) + ".memory")
				return name != "crash" || json.Unmarshal(content, &usage) == nil && usage.RequesterBytes > 512<<10
			})
			c.changeSetting(4, "memory_cap", size)
			c.restartDaemon(4, name == "crash")
			c.requireRetained(lock, target, 1)

			c.changeSetting(4, "memory_cap", "8MiB")
			c.restartDaemon(4, false)
			c.requireRetained(lock, target, 1)
			if capBytes := c.getNodeStatus(4).CapBytes; capBytes != 8<<20 {
				t.Fatalf("the cap is %d bytes, although 8MiB holds the locks", capBytes)
			}
			c.requireNoFence()
		})
	}
}

func TestSlowPasswordScriptDoesNotDelayTheReplay(t *testing.T) {
	parameters := `<parameters><parameter name="password_script"><content type="string"/></parameter></parameters>`
	agent := writeScript(t, strings.Replace(powerAgentScript, "<actions>", parameters+"<actions>", 1))
	script, target := writeScript(t, `[ ! -e "$0.slow" ] || sleep 60; echo password`), newResource("/held")
	c := startCluster(t, localcluster.Options{NodeCount: 4, Settings: map[string]any{
		"fence.device": []any{map[string]any{"agent": agent, "parameters": map[string]any{"password_script": script}}},
	}})
	lock := c.lock(4, target, loftlock.EX)
	c.require(os.WriteFile(script+".slow", nil, 0o600))
	c.restartDaemon(4, true)
	c.requireRetained(lock, target, 1)
}

func TestServeCheckRefusesASuspendedNodeWithLocks(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4, FailureTimeout: shortFailureTimeout})
	c.lock(4, newResource("/held"), loftlock.EX)
	for _, voter := range []int{1, 2, 3} {
		c.require(c.KillNode(voter))
	}
	c.waitUntil("the node is suspended", func() bool { return c.getNodeStatus(4).State == loftlock.NodeSuspended })
	requireFailure(t, "suspended", "serve", "--check", "--config", c.GetConfigPath(4))
	c.require(c.KillNode(4))
}

func TestSuccessorContinuesADrain(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4})
	target := newResource("/held")
	lock := c.lock(4, target, loftlock.EX)
	hasRecord := func() bool { _, err := os.Stat(c.GetSocketPath(4) + ".drain"); return err == nil }
	requireState := func(expected string) {
		t.Helper()
		if state := c.getNodeStatus(4).State; state != expected {
			t.Fatalf("the successor is %v, expected %v", state, expected)
		}
		c.requireRetained(lock, target, 1)
	}
	restartDaemon := func(isKilled bool) {
		c.stopDaemon(4, isKilled)
		c.require(c.StartNode(4))
		c.waitUntil("the replay is complete", func() bool {
			status, err := c.GetNodeStatus(c.newContext(), 4)
			return err == nil && status.State != loftlock.NodeJoining && status.State != loftlock.NodeReplaying
		})
	}
	operator, ctx := c.dial(4), c.newContext()
	startCall(func() error { return operator.Drain(ctx) })
	c.waitUntil("the node drains", func() bool { return c.getNodeStatus(4).State == loftlock.NodeDraining })
	for _, isKilled := range []bool{false, true} {
		restartDaemon(isKilled)
		requireState(loftlock.NodeDraining)
	}
	requireCommand(t, "drain", "--cancel", "--socket", c.GetSocketPath(4), "4")
	c.waitUntil("the drain's record is removed", func() bool { return !hasRecord() })
	restartDaemon(false)
	requireState(loftlock.NodeActive)
}

func TestServeCheckRefusesAnotherNodeNumber(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 1})
	content, err := os.ReadFile(c.GetConfigPath(1))
	c.require(err)
	c.require(os.WriteFile(c.GetConfigPath(1), []byte(strings.Replace(string(content), "node = 1", "node = 9", 1)), 0o600))
	requireFailure(t, "running daemon is node 1", "serve", "--check", "--config", c.GetConfigPath(1))
}

func TestServeCheckRefusesASocketThatExcludesAHolder(t *testing.T) {
	requireRoot(t)
	directory := t.TempDir()
	requireNoError(t, errors.Join(os.Chmod(directory, 0o755), os.Chmod(filepath.Dir(directory), 0o755)))
	c := startCluster(t, localcluster.Options{Directory: directory, NodeCount: 1, Settings: map[string]any{"socket.mode": "0666"}})
	holder := exec.CommandContext(c.newContext(), c.GetBinary(), "run", "--socket", c.GetSocketPath(1), "held", "--", "cat")
	holder.Dir, holder.SysProcAttr = directory, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 60001, Gid: 60002}}
	input, err := holder.StdinPipe()
	c.require(err)
	c.require(holder.Start())
	defer func() { _, _ = input.Close(), holder.Wait() }()
	c.waitUntil("the process holds its lock", func() bool { return c.getNodeStatus(1).Engine.HeldLocks > 0 })
	arguments := []string{"serve", "--check", "--config", c.GetConfigPath(1)}
	requireCommand(t, arguments...)
	c.changeSetting(1, "mode", "0660")
	requireFailure(t, "exclude process", arguments...)
}

func TestServeCheckRefusesOtherPathsBesideAHolder(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"path", "data_directory"} {
		t.Run(key, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{NodeCount: 1})
			c.changeSetting(1, key, "other")
			arguments := []string{"serve", "--check", "--config", c.GetConfigPath(1)}
			requireCommand(t, arguments...)
			c.lock(1, newResource("/held"), loftlock.EX)
			requireFailure(t, "drain the node", arguments...)
		})
	}
}

// configureCopiedDataDirectory gives the next daemon of node 1 a copy of its data directory.
func configureCopiedDataDirectory(c *testCluster) {
	directory := filepath.Dir(c.GetConfigPath(1))
	c.waitUntil("the copy meets no temporary file", func() bool {
		c.require(os.RemoveAll(directory + "/other"))
		return os.CopyFS(directory+"/other", os.DirFS(directory+"/data")) == nil
	})
	c.changeSetting(1, "data_directory", "other")
}

func TestServeCheckRefusesACopiedDataDirectoryBesideAHolder(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 1})
	c.lock(1, newResource("/held"), loftlock.EX)
	configureCopiedDataDirectory(c)
	requireFailure(t, "drain the node", "serve", "--check", "--config", c.GetConfigPath(1))
}

func TestServeCheckRefusesAnEarlierCopyWithAnotherSocket(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 1})
	configureCopiedDataDirectory(c)
	c.lock(1, newResource("/held"), loftlock.EX)
	c.changeSetting(1, "path", "other.sock")
	requireFailure(t, "drain the node", "serve", "--check", "--config", c.GetConfigPath(1))
}

func TestServeCheckRefusesTwoOtherPathsBesideAHolder(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 1})
	c.lock(1, newResource("/held"), loftlock.EX)
	c.changeSetting(1, "data_directory", "other")
	c.changeSetting(1, "path", "other.sock")
	arguments := []string{"serve", "--check", "--config", c.GetConfigPath(1)}
	requireFailure(t, "drain the node", arguments...)
	c.stopDaemon(1, true)
	requireCommand(t, arguments...)
}

func TestDrainIsCanceledDuringAReplay(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4, FailureTimeout: 30 * time.Second})
	client, resume := c.dialDelayed(4)
	lock, err := client.Lock(c.newContext(), newResource("/held"), loftlock.EX)
	c.require(err)
	operator, ctx := c.dial(4), c.newContext()
	startCall(func() error { return operator.Drain(ctx) })
	c.waitUntil("the node drains", func() bool { return c.getNodeStatus(4).State == loftlock.NodeDraining })
	c.stopDaemon(4, false)
	c.require(c.StartNode(4))
	c.waitUntilReplaying(4, os.Getpid())
	requireCommand(t, "drain", "--cancel", "--socket", c.GetSocketPath(4), "4")
	resume()
	c.unlock(lock)
	c.lock(4, newResource("/next"), loftlock.EX)
}
