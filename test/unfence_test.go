package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// storageAgentScript is a storage agent. The file node-K beside it exists while node K may write.
const storageAgentScript = `path=${0%/*}/node-$LOFTLOCK_NODE
case $(sed -n 's/^action=//p') in
metadata) echo '<resource-agent name="storage"><actions><action name="on" automatic="1"/>
	<action name="off"/></actions></resource-agent>' ;;
on) touch "$path" ;;
off) rm "$path" ;;
*) exit 1 ;;
esac`

func TestStorageIsUnfencedOnlyAfterOldHoldersExit(t *testing.T) {
	agent := writeScript(t, storageAgentScript)
	settings := map[string]any{"fence.device": []any{map[string]any{"agent": agent}}}
	c := startCluster(t, localcluster.Options{Settings: settings})
	requireAccess := func(expected bool, when string) {
		t.Helper()
		if _, err := os.Stat(filepath.Join(filepath.Dir(agent), "node-3")); (err == nil) != expected {
			t.Fatalf("%s: node 3 may write = %v, expected %v", when, err == nil, expected)
		}
	}
	target := newResource("/held")
	holder := c.startHolder(3, target)
	holder.waitForGrant()
	requireAccess(true, "after the start")
	next := c.enqueue(1, target, loftlock.EX)
	for _, isKilled := range []bool{false, true} {
		c.restartDaemon(3, isKilled)
		requireAccess(true, "after a replay")
		next.requireWaiting(0)
	}
	c.require(c.KillNode(3))
	next.waitForGrant()

	serveArguments := []string{"serve", "--config", filepath.Join(filepath.Dir(c.GetSocketPath(3)), "loftlock.toml")}
	requireFailure(t, "are clients of the previous daemon", serveArguments...)
	c.require(os.Rename(c.GetDataDirectory(3), c.GetDataDirectory(3)+".old"))
	requireFailure(t, "does not show that the previous daemon's clients have exited", serveArguments...)
	c.require(os.RemoveAll(c.GetDataDirectory(3)))
	c.require(os.Rename(c.GetDataDirectory(3)+".old", c.GetDataDirectory(3)))
	requireAccess(false, "while the old holder runs")

	c.require(holder.command.Process.Kill())
	c.waitUntil("the holder has exited", func() bool { return !holder.isRunning() })
	c.require(c.RestartNode(c.newContext(), 3))
	c.lock(3, newResource("/other"), loftlock.EX)
	requireAccess(true, "after the restart")
}

func TestUnusableFenceDeviceIsRefusedEverywhere(t *testing.T) {
	t.Parallel()
	const agent = "/usr/sbin/fence_dummy"
	if _, err := os.Stat(agent); err != nil {
		t.Skip("the test needs the package fence-agents")
	}
	directory := filepath.Join(t.TempDir(), "cluster")
	newInitArguments := func(key string) []string {
		return []string{
			"init", "--dir", directory, "--in-place", "--fence-agent", agent,
			"--fence-parameter", fmt.Sprintf("%s=%s/state", key, directory), "only=127.0.0.1",
		}
	}
	const expected = `no parameter "STATUS_FILE"`
	requireFailure(t, expected, newInitArguments("STATUS_FILE")...)
	requireCommand(t, newInitArguments("status_file")...)
	path := filepath.Join(directory, "only", "loftlock.toml")
	requireCommand(t, "serve", "--check", "--config", path)
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), "status_file", "STATUS_FILE", 1)), 0o600))
	requireFailure(t, expected, "serve", "--check", "--config", path)
	requireFailure(t, expected, "serve", "--config", path)
}

func TestLateSuccessorFlushesOldPagesBeforeUnfencing(t *testing.T) {
	agent := writeScript(t, storageAgentScript)
	accessPath, flush := filepath.Join(filepath.Dir(agent), "node-4"), filepath.Join(t.TempDir(), "sync")
	requireNoError(t, os.Rename(writeScript(t, fmt.Sprintf(`[ -e %q ] || touch "$0.fenced"`, accessPath)), flush))
	c := startCluster(t, localcluster.Options{
		NodeCount: 4, FailureTimeout: shortFailureTimeout, UseProxies: true,
		Settings:    map[string]any{"fence.device": []any{map[string]any{"agent": agent}}},
		Environment: []string{"PATH=" + filepath.Dir(flush) + ":" + os.Getenv("PATH")},
	})
	target := newResource("/held")
	holder := c.startHolder(4, target)
	holder.waitForGrant()
	c.require(errors.Join(c.IsolateNode(4), c.KillNode(4), c.StartNode(4)))
	c.lock(1, target, loftlock.EX)
	c.require(holder.command.Process.Kill())
	c.waitUntil("the holder has exited", func() bool { return !holder.isRunning() })
	c.require(c.Heal())
	c.lock(4, newResource("/other"), loftlock.EX)
	if _, err := os.Stat(flush + ".fenced"); err != nil {
		t.Fatal("the node was unfenced without a sync:", err)
	}
}

func TestSuccessorThatCannotUnfenceReleasesAndRestarts(t *testing.T) {
	agent := writeScript(t, strings.Replace(storageAgentScript, `on) `, `on) [ ! -e "$0.broken" ] && `, 1))
	c, target := startClusterWithAgent(t, agent), newResource("/held")
	client := c.dial(4)
	released, err := client.Lock(c.newContext(), newResource("/released"), loftlock.EX)
	c.require(err)
	lock := c.lock(4, target, loftlock.EX)
	c.require(os.WriteFile(agent+".broken", nil, 0o600))
	c.require(errors.Join(c.TerminateNode(4), c.StartNode(4)))
	c.unlock(released)
	c.waitForStatusText(1, "1 suspended")
	c.waitForStatusText(1, "cannot be unfenced")
	for _, caller := range []*loftlock.Client{client, c.dial(4)} {
		_, err = caller.Lock(c.newContext(), newResource("/new"), loftlock.EX)
		requireErrorIs(t, err, loftlock.ErrUnavailable)
	}
	c.require(errors.Join(c.TerminateNode(4), os.Remove(agent+".broken"), c.StartNode(4)))
	_, err = client.Lock(c.newContext(), newResource("/new"), loftlock.EX)
	c.require(err)
	c.requireRetained(lock, target, 1)
}

func TestUnfencingEndsWhileItsDaemonIsStopped(t *testing.T) {
	agent := writeScript(t, strings.Replace(storageAgentScript, `on) `,
		`on) while [ -e "$0.slow" ]; do touch "$0.started"; sleep 0.1; done; `, 1))
	c, target := startClusterWithAgent(t, agent), newResource("/held")
	c.lock(4, target, loftlock.EX)
	c.require(errors.Join(os.WriteFile(agent+".slow", nil, 0o600), c.TerminateNode(4), c.StartNode(4)))
	c.waitUntil("the action runs", func() bool { _, err := os.Stat(agent + ".started"); return err == nil })
	c.require(c.PauseNode(4))
	c.lock(1, target, loftlock.EX)
	c.require(os.Remove(agent + ".slow"))
	time.Sleep(observationTime)
	_, err := os.Stat(filepath.Join(filepath.Dir(agent), "node-4"))
	requireErrorIs(t, err, os.ErrNotExist)
}
