package test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

func (c *testCluster) stopNodes(nodes ...int) {
	c.t.Helper()
	for _, node := range nodes {
		c.require(c.StopNode(node))
	}
}

func (c *testCluster) startNodes(nodes ...int) {
	c.t.Helper()
	for _, node := range nodes {
		c.require(c.StartNode(node))
	}
	for _, node := range nodes {
		c.require(c.WaitUntilServing(c.newContext(), node))
	}
}

// requireSequenceAbove locks and unlocks one resource on node, and returns its sequence number.
func (c *testCluster) requireSequenceAbove(node int, previous uint64) uint64 {
	c.t.Helper()
	client := c.dial(node)
	lock, err := client.Lock(c.newContext(), newResource("/counted"), loftlock.EX)
	c.require(err)
	sequence := lock.Sequence()
	c.unlock(lock)
	c.require(client.Close())
	if sequence <= previous {
		c.t.Fatalf("sequence = %d, expected more than %d", sequence, previous)
	}
	return sequence
}

func (c *testCluster) waitForStatusText(node int, expected string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the status of node %d contains %q", node, expected), func() bool {
		output, _ := runCommand(c.t, "status", "--socket", c.GetSocketPath(node))
		return strings.Contains(output, expected)
	})
}

func (c *testCluster) getDatabasePath(node int) string {
	return filepath.Join(c.GetDataDirectory(node), store.FileName)
}

func TestMajorityOfVotersServesAfterSequentialStops(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ stopped, started []int }{
		{[]int{1, 2, 3, 4}, []int{1, 2}},
		{[]int{4, 3, 2, 1}, []int{2, 3}},
	} {
		t.Run(fmt.Sprint(test.stopped), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{NodeCount: 4})
			sequence := c.requireSequenceAbove(1, 0)
			c.stopNodes(test.stopped...)
			for _, node := range c.listNodes() { // Service must not depend on a fence.
				c.require(c.SetFenceFault(node, localcluster.FenceFails))
			}
			c.startNodes(test.started...)
			c.requireSequenceAbove(test.started[0], sequence)
			status := c.getStatus(test.started[0])
			if !slices.Equal(status.Voters, []uint32{1, 2, 3}) || len(status.Fences) > 0 {
				t.Errorf("voters = %v and fences = %v, expected nodes 1 to 3 and no fence", status.Voters, status.Fences)
			}
		})
	}
}

func TestVoterRemovePassesTheVoteOn(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4})
	c.stopNodes(1)
	c.waitForStatusText(4, "nodes [1 2 3], of which 2 must run; stopped: [1]")
	requireCommand(t, "voter", "remove", "1", "--socket", c.GetSocketPath(4))
	c.waitForStatusText(4, "nodes [2 3 4], of which 2 must run\n")
}

func TestKeyChangeKeepsTheState(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4})
	sequence := c.requireSequenceAbove(1, 0)
	requireCommand(t, "remaster", "pause", "--socket", c.GetSocketPath(1))
	c.stopNodes(4, 3, 2, 1)
	c.require(errors.Join(os.Remove(c.GetKeyPath()), config.NewKey().Write(c.GetKeyPath())))
	c.require(c.EraseDisk(c.newContext(), 4))
	c.startNodes(1, 2, 3, 4)
	c.requireSequenceAbove(4, sequence)
	if !c.getStatus(4).PolicyPaused {
		t.Error("the committed pause of the policy was lost")
	}
}

func TestSequenceRisesAcrossRestoresOfAllDisks(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	backups := map[int][]byte{}
	for _, node := range c.listNodes() {
		c.require(c.PauseNode(node))
		content, err := os.ReadFile(c.getDatabasePath(node))
		c.require(errors.Join(err, c.ResumeNode(node)))
		backups[node] = content
	}
	for range 6 { // The views outrun the wall clock's floor.
		c.stopNodes(3)
		c.startNodes(3)
	}
	sequence := c.requireSequenceAbove(1, 0)
	for range 2 {
		for node, content := range backups {
			c.require(c.CrashNode(c.newContext(), node))
			c.require(os.WriteFile(c.getDatabasePath(node), content, 0o600))
		}
		c.require(c.RestartCluster(c.newContext()))
		sequence = c.requireSequenceAbove(1, sequence)
	}
}

// copyDataDirectories returns a function that kills the daemons and restores their present data directories.
func (c *testCluster) copyDataDirectories() (restore func()) {
	backups := map[int]string{}
	for _, node := range c.listNodes() {
		backups[node] = c.t.TempDir()
		c.require(c.PauseNode(node))
		c.require(errors.Join(os.CopyFS(backups[node], os.DirFS(c.GetDataDirectory(node))), c.ResumeNode(node)))
	}
	return func() {
		for node := range backups {
			c.require(c.PauseNode(node))
		}
		for node, backup := range backups {
			c.require(c.KillNode(node))
			c.require(errors.Join(os.RemoveAll(c.GetDataDirectory(node)), os.CopyFS(c.GetDataDirectory(node), os.DirFS(backup))))
		}
	}
}

func TestCopiesOfRunningVotersServeWithoutAFence(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			settings := map[string]any{"fence.device": []any{map[string]any{"agent": "false"}}}
			c := startCluster(t, localcluster.Options{NodeCount: nodeCount, Settings: settings})
			restore := c.copyDataDirectories()
			holder := c.startHolder(1, newResource("/counted"))
			sequence := holder.waitForGrant()
			c.require(holder.command.Process.Kill())
			restore()
			c.startNodes(c.listNodes()...)
			c.requireSequenceAbove(1, sequence)
		})
	}
}

func TestFenceAfterARestoreStopsAHolderThatTheCopyLacks(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 1})
	restore := c.copyDataDirectories()
	holder := c.startHolder(1, newResource("/counted"))
	sequence := holder.waitForGrant()
	process, _ := registry.IdentifyProcess(int32(holder.command.Process.Pid))
	c.require(holder.command.Process.Signal(syscall.SIGSTOP))
	restore()
	c.startNodes(1)
	if c.requireSequenceAbove(1, sequence); process.IsRunning() {
		t.Error("the lock was granted again while its holder runs")
	}
}

func TestSequenceRisesAfterADataDirectoryIsRenamedBack(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 1})
	directory, original := c.GetDataDirectory(1), c.GetDataDirectory(1)+".original"
	c.stopNodes(1)
	c.require(errors.Join(os.Rename(directory, original), os.CopyFS(directory, os.DirFS(original))))
	c.startNodes(1)
	sequence := c.requireSequenceAbove(1, 0)
	c.stopNodes(1)
	c.require(errors.Join(os.RemoveAll(directory), os.Rename(original, directory)))
	c.startNodes(1)
	c.requireSequenceAbove(1, sequence)
}

func TestVoterWithTruncatedDatabaseCatchesUp(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	sequence := c.requireSequenceAbove(1, 0)
	c.stopNodes(1)
	c.require(os.Truncate(c.getDatabasePath(1), int64(2*os.Getpagesize())))
	c.startNodes(1)
	c.requireSequenceAbove(1, sequence)
	c.waitUntil("the damaged file is kept", func() bool {
		_, err := os.Stat(c.getDatabasePath(1) + ".damaged")
		return err == nil
	})
}

func TestOnlyVoterWithTruncatedDatabaseAsksForRecovery(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 1})
	sequence := c.requireSequenceAbove(1, 0)
	c.stopNodes(1)
	c.require(errors.Join(os.Truncate(c.getDatabasePath(1), int64(2*os.Getpagesize())), c.StartNode(1)))
	c.waitForStatusText(1, "membership.db: the file is damaged")
	c.waitForStatusText(1, "loftlock recover")
	c.require(c.CrashNode(c.newContext(), 1))
	requireCommand(t, "recover", "--config", c.GetConfigPath(1), "--all-stopped")
	c.startNodes(1)
	c.requireSequenceAbove(1, sequence)
}

// Node 1 serves the holder while no other node runs, so no other disk records that incarnation.
func TestRestoredOnlyVoterWaitsForUnwitnessedHolder(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 2} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{NodeCount: nodeCount})
			c.stopNodes(append(c.listNodes(1), 1)...)
			dataDirectory, backupDirectory := c.GetDataDirectory(1), t.TempDir()
			c.require(os.CopyFS(backupDirectory, os.DirFS(dataDirectory)))
			c.startNodes(1)
			holder := c.startHolder(1, newResource("/counted"))
			sequence := holder.waitForGrant()

			c.require(c.KillNode(1))
			c.require(errors.Join(os.RemoveAll(dataDirectory), os.CopyFS(dataDirectory, os.DirFS(backupDirectory))))
			for _, node := range c.listNodes() {
				c.require(c.StartNode(node))
			}
			c.waitUntil("node 1 accepts clients", func() bool {
				connection, err := net.Dial("unix", c.GetSocketPath(1))
				return err == nil && connection.Close() == nil
			})
			next := c.startHolder(1, newResource("/counted"))
			grants := make(chan string, 1)
			go func() { grants <- next.readLine() }()
			expected := fmt.Sprintf("processes [%d]: end them, or reboot", holder.command.Process.Pid)
			c.waitUntil("a grant, or a status that names the holder", func() bool {
				output, _ := runCommand(t, "status", "--socket", c.GetSocketPath(1))
				return len(grants) > 0 || strings.Contains(output, expected)
			})
			select {
			case line := <-grants:
				t.Fatalf("a second EX request ended with %q while the first holder runs", line)
			case <-time.After(3 * time.Second): // A restored voter's first view takes up to 2 s.
			}

			c.require(holder.command.Process.Kill())
			nextSequence, err := strconv.ParseUint(receive(t, grants), 10, 64)
			if c.require(err); nextSequence <= sequence {
				t.Errorf("sequence = %d, expected more than %d", nextSequence, sequence)
			}
		})
	}
}

func TestTwoNodeClusterExplainsItsOnlyVoter(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 2, FailureTimeout: shortFailureTimeout})
	for nodes, isExpected := range map[string]bool{"a": true, "a b": true, "--voters=1 a b c": true, "a b c": false} {
		arguments := append([]string{"init", "--fence=lease", "--no-quorum-file", "--dir", t.TempDir()}, strings.Fields(nodes)...)
		if output := requireCommand(t, arguments...); strings.Contains(output, "Node 1 is the only voter") != isExpected {
			t.Errorf("init %s printed %q; expected the note on the only voter: %t", nodes, output, isExpected)
		}
	}
	c.waitForStatusText(2, "node 1 is the only voter: nothing is granted")
	c.require(c.KillNode(1))
	output, exitCode := runCommand(t, "fence", "ack", "1", "--socket", c.GetSocketPath(2))
	requireContains(t, output, "node 1 is the only voter, so no other node can record its fence")
	if exitCode == 0 {
		t.Error("fence ack succeeded without a coordinator")
	}
	c.waitForStatusText(2, "node 1 is the only voter, and is stopped, down or unreachable")
}
