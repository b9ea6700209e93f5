package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// These tests restart a daemon whose machine is short of something, or has had its files changed.

func TestRestartAfterChmodKeepsLocks(t *testing.T) {
	t.Parallel()
	for _, isKilled := range []bool{false, true} {
		t.Run(fmt.Sprint("killed=", isKilled), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{})
			target := newResource("/held")
			lock := c.lock(3, target, loftlock.EX)
			time.Sleep(2500 * time.Millisecond) // The registry tolerates an earlier change.
			paths, err := filepath.Glob(filepath.Join(c.GetDataDirectory(3), "*"))
			c.require(err)
			for _, path := range append(paths, c.GetSocketPath(3)+".clients") {
				_ = os.Chmod(path, 0o600) // A temporary file may be gone.
			}
			if isKilled {
				time.Sleep(3 * observationTime)
			}
			c.restartDaemon(3, isKilled)
			c.requireRetained(lock, target, 1)
		})
	}
}

func TestRestartOnAFullDiskKeepsLocks(t *testing.T) {
	requireRoot(t)
	c := startCluster(t, localcluster.Options{NodeCount: 4, SpareNodeCount: 1})
	directory, target := c.GetDataDirectory(4), newResource("/held")
	c.require(os.MkdirAll(directory, 0o700))
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=1m"); err != nil {
		t.Skip("the test needs a mount:", err)
	}
	t.Cleanup(func() { c.require(unix.Unmount(directory, unix.MNT_DETACH)) })
	c.startNodes(4)
	var locks []*loftlock.Lock
	for range 100 {
		locks = append(locks, c.lock(4, target, loftlock.PR))
	}
	requireErrorIs(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 1<<20), 0o600), unix.ENOSPC)
	c.restartDaemon(4, false)
	c.restartDaemon(4, true)
	c.requireBlocked(1, target)
	for _, lock := range locks {
		c.unlock(lock)
	}
	requireFailure(t, "no space left", "serve", "--check", "--config", c.GetConfigPath(4))
}

// dialUntilRefused opens idle connections to node, at most maxCount, and returns the refusal of the next one.
func (c *testCluster) dialUntilRefused(node, maxCount int) error {
	for range maxCount + 1 {
		client, err := loftlock.Dial(c.newContext(), c.GetSocketPath(node))
		if err != nil {
			return err
		}
		c.t.Cleanup(func() { _ = client.Close() })
	}
	return errors.New("no connection was refused")
}

func TestNewClientsDoNotDisplaceAReplay(t *testing.T) {
	const maxCount = 8
	c := startCluster(t, localcluster.Options{NodeSettings: map[int]map[string]any{3: {"socket.max_connections": maxCount}}})
	holder := c.startHolder(3, newResource("/held"))
	holder.waitForGrant()
	holder.pause()
	c.require(c.KillNode(3))
	c.require(c.StartNode(3))
	c.waitUntilReplaying(3, holder.command.Process.Pid)
	requireContains(t, c.dialUntilRefused(3, maxCount).Error(), "too many connections")
	holder.sendSignal(unix.SIGCONT)
	holder.runOperation("unlock")
}

func TestClientsLeaveDescriptorsForPeers(t *testing.T) {
	const descriptorCount = 400
	c := startCluster(t, localcluster.Options{})
	target := newResource("/held")
	lock := c.lock(3, target, loftlock.EX)
	c.require(unix.Prlimit(c.GetPID(3), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorCount, Max: descriptorCount}, nil))
	requireContains(t, c.dialUntilRefused(3, descriptorCount).Error(), "RLIMIT_NOFILE")
	c.restartDaemon(1, true)
	c.requireRetained(lock, target, 1)
}

func TestBlockedStandardErrorDoesNotPreventAnExit(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4, SpareNodeCount: 1, FenceMethod: "lease", FailureTimeout: shortFailureTimeout})
	reader, writer, err := os.Pipe()
	c.require(err)
	defer reader.Close()
	defer writer.Close()
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	c.require(err)
	_, err = writer.WriteString(strings.Repeat("\n", capacity))
	c.require(err)

	command := exec.CommandContext(c.newContext(), c.GetBinary(), "serve", "--config", c.GetConfigPath(4))
	command.Env, command.Stderr = append(os.Environ(), "NOTIFY_SOCKET=/nonexistent"), writer // That causes a warning.
	c.require(command.Start())
	c.waitUntilMembers(1, 2, 3, 4)
	c.require(c.dial(1).FenceNode(c.newContext(), 4, ""))
	if err := command.Wait(); command.ProcessState.ExitCode() != 1 {
		t.Fatalf("the daemon ended with %v, expected exit status 1", err)
	}
}
