package test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// startCall runs call on another goroutine.
func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

// delayViews keeps the coordinator's messages from node for less time than a fence would need.
func (c *testCluster) delayViews(coordinator, node int) {
	c.t.Helper()
	c.require(c.BlockLink(coordinator, node))
	timer := time.AfterFunc(1500*time.Millisecond, func() { _ = c.Heal() }) // It fails only without proxies.
	c.t.Cleanup(func() { timer.Stop() })
}

func TestUnlockAcrossARestartWaitsForItsMaster(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 5, UseProxies: true})
	coordinator, _ := c.findCoordinator()
	target, reader := newResource("/released"), c.dial(5)
	c.lock(5, target, loftlock.NL)
	c.pin(target, 5)
	_, err := reader.Lock(c.newContext(), target, loftlock.NL)
	c.require(err)
	lock := c.lock(4, target, loftlock.EX)

	c.require(c.PauseNode(4))
	unlocked := startCall(func() error { return lock.Unlock(c.newContext()) })
	c.waitUntil("the release is sent", func() bool { return !lock.Valid() })
	c.require(c.KillNode(4))
	c.delayViews(coordinator, 5)
	c.require(c.StartNode(4))
	c.require(receive(t, unlocked))
	_, err = reader.TryLock(c.newContext(), target, loftlock.EX)
	c.require(err)
}

func TestFenceNodeWaitsForTheMasters(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 5, UseProxies: true})
	coordinator, others := c.findCoordinator()
	target, reader := newResource("/released"), c.dial(5)
	holder := c.startHolder(4, target)
	holder.waitForGrant()
	c.pin(target, 5)
	_, err := reader.Lock(c.newContext(), target, loftlock.NL)
	c.require(err)

	operator := c.dial(others[0])
	c.delayViews(coordinator, 5)
	c.require(operator.FenceNode(c.newContext(), 4, ""))
	_, err = reader.TryLock(c.newContext(), target, loftlock.EX)
	c.require(err)
}

func TestListingNamesANodeThatIsReplaying(t *testing.T) {
	c, holder, _, _ := restartUnderStoppedHolder(t, newResource("/held"))
	isNamed := func(observer int) bool {
		listing, err := c.dial(observer).ListLocks(c.newContext(), loftlock.LockFilter{})
		c.require(err)
		return slices.ContainsFunc(listing.SilentNodes, func(silent loftlock.SilentNode) bool { return silent.Node == 3 })
	}
	if !isNamed(1) || !isNamed(3) {
		t.Fatal("a listing lacks the locks of node 3, and does not say so")
	}
	c.require(holder.command.Process.Kill())
	c.waitUntil("the listing is complete", func() bool { return !isNamed(1) })
}

func TestStopBeforeTheJoinWaitsForTheReplay(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"SIGTERM", "SIGINT", "drain"} {
		t.Run(method, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{NodeCount: 4})
			coordinator, _ := c.findCoordinator()
			target := newResource("/held")
			lock := c.lock(4, target, loftlock.EX)
			c.require(c.PauseNode(coordinator))
			c.require(c.KillNode(4))
			c.require(c.StartNode(4))
			c.waitUntil("the daemon answers", func() bool { _, err := c.GetNodeStatus(c.newContext(), 4); return err == nil })
			operator := c.dial(4)
			stopped := startCall(map[string]func() error{
				"SIGTERM": func() error { return c.TerminateNode(4) },
				"SIGINT":  func() error { return c.StopNode(4) },
				"drain":   func() error { return operator.Drain(c.newContext()) },
			}[method])
			time.Sleep(200 * time.Millisecond)
			c.require(c.ResumeNode(coordinator))
			if method == "SIGTERM" {
				c.require(receive(t, stopped))
				c.require(c.RestartNode(c.newContext(), 4))
			}
			c.requireRetained(lock, target, coordinator)
			c.unlock(lock)
			if method != "SIGTERM" {
				c.require(receive(t, stopped))
				c.waitUntilMembers(1, 2, 3)
			}
			c.requireNoFence()
		})
	}
}

func TestDrainTimeoutStartsAfterTheReplay(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4, NodeSettings: map[int]map[string]any{4: {"failure_timeout": "20s"}}})
	c.startJob(4, newResource("/job"), 0)
	holder := c.startHolder(4, newResource("/held"))
	holder.waitForGrant()
	holder.pause()
	c.require(c.KillNode(4))
	c.require(c.StartNode(4))
	c.waitUntilReplaying(4, holder.command.Process.Pid)
	c.require(syscall.Kill(c.GetPID(4), syscall.SIGINT))
	time.Sleep(4 * time.Second) // That exceeds drain_timeout and the time for a holder's exit.
	c.require(holder.command.Process.Kill())
	c.require(c.WaitForExit(c.newContext(), 4))
	c.waitUntilMembers(1, 2, 3)
	c.requireNoFence()
}

func TestQuickPlannedRestartsAreNoCrashLoop(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4})
	target := newResource("/held")
	lock := c.lock(4, target, loftlock.EX)
	for range 8 {
		c.restartDaemon(4, false)
	}
	c.requireRetained(lock, target, 1)
	c.requireNoFence()
}

func TestRestartKeepsTheSessionOfAnUnconfirmedRelease(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 5})
	target := newResource("/released")
	c.lock(4, newResource("/neighbor"), loftlock.EX)
	lock := c.lock(4, target, loftlock.EX)
	c.lock(5, target, loftlock.NL, loftlock.WithValue()) // No other node takes this group over.
	c.pin(target, 5)
	writer := c.lock(5, loftlock.Resource{Name: target.Name, Kind: loftlock.Meta}, loftlock.EX, loftlock.WithValue())
	c.require(writer.SetValue(loftlock.Value{1}))
	c.require(writer.Convert(c.newContext(), loftlock.NL))

	c.require(c.PauseNode(5))
	unlocked := startCall(func() error { return lock.Unlock(c.newContext()) })
	c.waitUntil("the daemon has the release", func() bool { return c.getNodeStatus(4).Engine.HeldLocks == 1 })
	c.require(c.TerminateNode(4))
	c.require(c.ResumeNode(5))
	c.require(c.StartNode(4))
	c.require(receive(t, unlocked))
}

func TestReplayWaitsForTheFenceOfANodeThatIsNotDemoted(t *testing.T) {
	checkReplayWaitsForLastNode(t, localcluster.Options{Settings: map[string]any{"demotion": false}})
}

func TestReplayWaitsForTheFenceOfAWorker(t *testing.T) {
	checkReplayWaitsForLastNode(t, localcluster.Options{WorkerCount: 1})
}

// checkReplayWaitsForLastNode restarts node 4 while node 5 is paused and cannot be fenced.
func checkReplayWaitsForLastNode(t *testing.T, options localcluster.Options) {
	t.Helper()
	options.NodeCount, options.FailureTimeout = 5, shortFailureTimeout
	c := startCluster(t, options)
	client := c.dial(4)
	var lock *loftlock.Lock
	var target loftlock.Resource
	for index := range 30 {
		var err error
		target = newResource(fmt.Sprintf("/shot%c%c/frame", 'a'+index/10, 'a'+index%10))
		lock, err = client.Lock(c.newContext(), target, loftlock.EX)
		c.require(err)
	}
	c.require(c.SetFenceFault(5, localcluster.FenceHangs))
	c.require(c.PauseNode(5))
	c.require(c.KillNode(4))
	c.require(c.StartNode(4))
	time.Sleep(4 * shortFailureTimeout)
	c.require(c.SetFenceFault(5, localcluster.FenceWorks))
	c.waitUntilMembers(1, 2, 3, 4)
	c.requireRetained(lock, target, 1)
}

// powerAgentScript answers the action "status" as the file "status" beside it says.
const powerAgentScript = `case $(sed -n 's/^action=//p') in
metadata) echo '<resource-agent name="power"><actions><action name="off"/><action name="status"/></actions></resource-agent>' ;;
status) [ ! -e "$0.status" ] || . "$0.status" ;;
*) exit 1 ;;
esac`

func startClusterWithAgent(t *testing.T, agent string) *testCluster {
	t.Helper()
	return startCluster(t, localcluster.Options{
		NodeCount: 4, FailureTimeout: shortFailureTimeout,
		Settings: map[string]any{"fence.device": []any{map[string]any{"agent": agent}}},
	})
}

func TestPowerCheckDoesNotDelayTheReplay(t *testing.T) {
	agent, target := writeScript(t, powerAgentScript), newResource("/held")
	c := startClusterWithAgent(t, agent)
	lock := c.lock(4, target, loftlock.EX)
	c.require(os.WriteFile(agent+".status", []byte("exec sleep 60\n"), 0o600))
	c.require(c.KillNode(4))
	c.require(c.StartNode(4))
	c.requireRetained(lock, target, 1)
	c.waitUntil("the replay is complete", func() bool {
		status, err := c.GetNodeStatus(c.newContext(), 4)
		return err == nil && status.State != loftlock.NodeJoining && status.State != loftlock.NodeReplaying
	})
	c.requireRetained(lock, target, 1)

	// A device that reports the running node as off makes it leave, but only after its job.
	c.require(os.WriteFile(agent+".status", []byte("exit 2\n"), 0o600))
	c.require(c.KillNode(4))
	c.require(c.StartNode(4))
	c.waitUntil("the node drains", func() bool {
		status, err := c.GetNodeStatus(c.newContext(), 4)
		return err == nil && status.State == loftlock.NodeDraining
	})
	c.requireRetained(lock, target, 1)
	c.unlock(lock)
	c.waitUntilMembers(1, 2, 3)
}

// reservingAgentScript is a storage agent once the file "automatic" beside it says so.
const reservingAgentScript = `key=$0.key-$LOFTLOCK_NODE
case $(sed -n 's/^action=//p') in
metadata) echo "<resource-agent name='storage'><actions><action name='on' automatic='$(cat "$0.automatic")'/>
	<action name='off'/><action name='status'/></actions></resource-agent>" ;;
on) touch "$key" ;;
off) rm "$key" ;;
status) [ -e "$key" ] || [ "$(cat "$0.automatic")" = 0 ] || exit 2 ;;
esac`

func TestSuccessorRegistersItsStorageKey(t *testing.T) {
	t.Parallel()
	for name, firstSetting := range map[string]string{"lost or changed key": "1", "new device": "0"} {
		t.Run(name, func(t *testing.T) {
			agent, target := writeScript(t, reservingAgentScript), newResource("/held")
			requireNoError(t, os.WriteFile(agent+".automatic", []byte(firstSetting), 0o600))
			c := startClusterWithAgent(t, agent)
			lock := c.lock(4, target, loftlock.EX)
			c.require(os.RemoveAll(agent + ".key-4"))
			c.require(os.WriteFile(agent+".automatic", []byte("1"), 0o600))
			c.restartDaemon(4, false)
			c.lock(4, newResource("/new"), loftlock.EX)
			if _, err := os.Stat(agent + ".key-4"); err != nil {
				t.Fatalf("node 4 grants locks without a registered key: %v", err)
			}
			c.requireRetained(lock, target, 1)
		})
	}
}

func TestDeviceThatReportsASuccessorAsOffFencesNothing(t *testing.T) {
	agent, target := writeScript(t, strings.Replace(powerAgentScript, "*) exit 1", "*) exit 0", 1)), newResource("/held")
	c := startClusterWithAgent(t, agent)
	c.lock(4, target, loftlock.EX)
	next := c.enqueue(1, target, loftlock.EX)
	c.require(errors.Join(os.WriteFile(agent+".status", []byte("exit 2\n"), 0o600), c.KillNode(4), c.StartNode(4)))
	c.waitUntil("the node drains", func() bool {
		status, err := c.GetNodeStatus(c.newContext(), 4)
		return err == nil && status.State == loftlock.NodeDraining
	})
	cancelError := c.dial(4).CancelDrain(c.newContext())
	time.Sleep(observationTime)
	c.require(c.KillNode(4))
	c.waitUntil("the fence has run", func() bool { return len(next.result) > 0 || slices.ContainsFunc(c.getStatus(1).Fences, hasFailed) })
	next.requireWaiting(0)
	requireErrorIs(t, cancelError, loftlock.ErrUnavailable)
	c.require(c.dial(1).AcknowledgeFence(c.newContext(), 4))
	next.waitForGrant()
}

func TestRestartDoesNotCompleteAnOperatorsFence(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4})
	c.require(c.SetFenceFault(4, localcluster.FenceFails))
	operator := c.dial(1)
	fenced := startCall(func() error { return operator.FenceNode(c.newContext(), 4, "") })
	c.require(errors.Join(c.WaitForExit(c.newContext(), 4), c.StartNode(4)))
	if time.Sleep(3 * observationTime); len(fenced) > 0 {
		t.Fatalf("FenceNode returned %v although the device fails", <-fenced)
	}
	c.require(c.SetFenceFault(4, localcluster.FenceWorks))
	c.require(receive(t, fenced))
	c.waitUntilMembers(1, 2, 3, 4)
}
