package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// failHolder kills node 3 while it holds a lock, and returns the next waiter.
func (c *testCluster) failHolder() *waiter {
	c.t.Helper()
	target := newResource("/held")
	c.lock(3, target, loftlock.EX)
	next := c.enqueue(1, target, loftlock.EX)
	c.require(c.KillNode(3))
	return next
}

func TestFenceFaultDelaysRegrant(t *testing.T) {
	t.Parallel()
	for _, fault := range []localcluster.FenceFault{localcluster.FenceFails, localcluster.FenceHangs} {
		t.Run(string(fault), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{})
			load := c.startLoad()
			c.require(c.SetFenceFault(3, fault))
			var next *waiter
			load.recordOutage(func() {
				next = c.failHolder()
				c.waitForFence(1, 3, func(fence loftlock.FenceStatus) bool { return fault == localcluster.FenceHangs || hasFailed(fence) })
				next.requireWaiting(2 * observationTime)
				c.require(c.SetFenceFault(3, localcluster.FenceWorks))
			})
			next.waitForGrant()
			load.check(3)
		})
	}
}

func TestHangingAgentTimesOutAndOperatorAcknowledges(t *testing.T) {
	device := map[string]any{"agent": writeScript(t, "exec sleep 600"), "timeout": "500ms"}
	c := startCluster(t, localcluster.Options{Settings: map[string]any{"fence.device": []any{device}}})
	acknowledge := []string{"fence", "ack", "3", "--socket", c.GetSocketPath(2)}
	if output, exitCode := runCommand(t, acknowledge...); exitCode == 0 {
		t.Fatalf("fence ack succeeded for a live node:\n%s", output)
	}
	next := c.failHolder()
	c.waitForFence(1, 3, func(fence loftlock.FenceStatus) bool { return strings.Contains(fence.LastError, "timeout") })
	next.requireWaiting(observationTime)
	requireCommand(t, acknowledge...)
	next.waitForGrant()
}

func TestFenceNodeReleasesLocksOnlyAfterTheFence(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	target := newResource("/held")
	c.lock(3, target, loftlock.EX)
	next := c.enqueue(1, target, loftlock.EX)
	c.require(c.SetFenceFault(3, localcluster.FenceFails))
	arguments := []string{"fence", "node", "node-3", "--reason", "disk\nhangs", "--socket", c.GetSocketPath(2)}
	output, exitCode := runCommand(t, append(arguments, "--timeout", "1s")...)
	if exitCode == 0 || !strings.Contains(output, "not fenced yet") {
		t.Fatalf("fence node has exit code %d although the agent fails:\n%s", exitCode, output)
	}
	c.waitForFence(1, 3, hasFailed)
	next.requireWaiting(observationTime)
	if output, _ := runCommand(t, "status", "--socket", c.GetSocketPath(1)); !strings.Contains(output, "hangs") {
		t.Errorf("the status lacks the reason:\n%s", output)
	}
	c.require(c.SetFenceFault(3, localcluster.FenceWorks))
	next.waitForGrant()
	if output, _ := runCommand(t, "fence", "node", "9", "--socket", c.GetSocketPath(1)); !strings.Contains(output, "not a member") {
		t.Errorf("fence node for an unknown node prints:\n%s", output)
	}
	if output, _ := runCommand(t, "fence", "node", "1", "--socket", c.GetSocketPath(1)); !strings.Contains(output, "no quorum") {
		t.Errorf("fence node for one of two voters prints:\n%s", output)
	}
}

func TestFenceNodeFromAnotherNodeAndFromItself(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4})
	for _, node := range []int{4, 3} {
		target := newResource(fmt.Sprint("/held-by-", node))
		c.lock(node, target, loftlock.EX)
		next := c.enqueue(1, target, loftlock.EX)
		c.require(c.SetFenceFault(3, localcluster.FenceHangs)) // The agent would kill the command too.
		requireCommand(t, "fence", "node", fmt.Sprint(node), "--socket", c.GetSocketPath(3))
		c.require(c.SetFenceFault(3, localcluster.FenceWorks))
		next.waitForGrant()
	}
}

func TestRestartDoesNotCompleteTheFenceOfTheOperatorsOwnNode(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4})
	c.require(c.SetFenceFault(4, localcluster.FenceFails))
	requireCommand(t, "fence", "node", "4", "--socket", c.GetSocketPath(4))
	c.require(c.WaitForExit(t.Context(), 4))
	c.require(c.StartNode(4))
	const attemptCount = 4
	c.waitForFence(1, 4, func(fence loftlock.FenceStatus) bool { return fence.AttemptCount >= attemptCount })
}

func TestDebianAgentsAreTriedInOrder(t *testing.T) {
	agent, err := exec.LookPath("fence_dummy")
	if err != nil {
		if agent, err = exec.LookPath("/usr/sbin/fence_dummy"); err != nil {
			t.Skip("the test needs the package fence-agents")
		}
	}
	directory := t.TempDir()
	devices := []any{map[string]any{"agent": agent, "parameters": map[string]string{"type": "fail", "power_timeout": "1"}}}
	for _, name := range []string{"second", "third"} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte("on"), 0o600))
		devices = append(devices, map[string]any{"agent": agent, "parameters": map[string]string{"status_file": filepath.Join(directory, name)}})
	}
	c := startCluster(t, localcluster.Options{Settings: map[string]any{"fence.device": devices}})
	c.failHolder().waitForGrant()
	for name, expected := range map[string]string{"second": "off", "third": "on"} {
		if state, err := os.ReadFile(filepath.Join(directory, name)); string(state) != expected {
			t.Errorf("the %s device is %q (error %v), expected %q", name, state, err, expected)
		}
	}
}

func TestNewCoordinatorCompletesFence(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4})
	target := newResource("/held")
	coordinator, others := c.findCoordinator()
	holder := c.startHolder(4, target)
	holder.waitForGrant()
	next := c.enqueue(others[0], target, loftlock.EX)
	c.require(errors.Join(c.SetFenceFault(4, localcluster.FenceFails), c.KillNode(4)))
	c.waitForFence(coordinator, 4, hasFailed)
	c.require(errors.Join(c.KillNode(coordinator), c.SetFenceFault(4, localcluster.FenceWorks)))
	next.waitForGrant()
	if holder.isRunning() {
		t.Error("the lock was regranted while its holder's process exists")
	}
}

func TestDrainLeavesWithoutFence(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4})
	drained, others := c.findCoordinator()
	c.require(c.SetFenceFault(drained, localcluster.FenceFails))
	events, err := c.dial(others[0]).WatchMembership(c.newContext())
	c.require(err)
	target := newResource("/mastered")
	lock := c.lock(others[0], target, loftlock.EX)
	c.pin(target, drained)
	waiters := c.enqueueAlternating(target, others...)

	requireCommand(t, "drain", "--socket", c.GetSocketPath(drained))
	if event := receive(t, events); event.Type != "left" || int(event.Node) != drained {
		t.Errorf("event = %+v, expected that node %d left", event, drained)
	}
	c.waitUntilMembers(others...)
	c.requireRetained(lock, target, others[1])
	c.requireGrantOrder(lock, waiters)
}

func TestDeadVotersAreReplaced(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 5})
	load := c.startLoad()
	events, err := c.dial(5).WatchMembership(c.newContext())
	c.require(err)
	// Without replacement, the second death would end the quorum.
	var victims []int
	for _, victim := range []int{1, 2, 3} {
		c.waitUntil(fmt.Sprint("three live nodes vote, after the death of ", victims), func() bool {
			voters := c.listVoters(5)
			return len(voters) == 3 && !slices.ContainsFunc(voters, func(voter int) bool { return !c.IsRunning(voter) })
		})
		c.require(c.KillNode(victim))
		victims = append(victims, victim)
		if event := receive(t, events); event.Type != "fenced" || int(event.Node) != victim {
			t.Fatalf("event = %+v, expected that node %d was fenced", event, victim)
		}
	}
	load.check(victims...)
}
