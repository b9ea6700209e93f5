package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/lockcache"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// stopDaemon ends the daemon of node with SIGKILL or SIGTERM.
func (c *testCluster) stopDaemon(node int, isKilled bool) {
	c.t.Helper()
	if isKilled {
		c.require(c.KillNode(node))
	} else {
		c.require(c.TerminateNode(node))
	}
}

// restartDaemon replaces the daemon of node, after SIGKILL or SIGTERM.
func (c *testCluster) restartDaemon(node int, isKilled bool) {
	c.t.Helper()
	c.stopDaemon(node, isKilled)
	c.require(c.RestartNode(c.newContext(), node))
}

func (c *testCluster) requireNoFence() {
	c.t.Helper()
	for _, node := range c.listNodes() {
		if _, isFenced := c.GetFenceTime(node); isFenced {
			c.t.Fatalf("node %d was fenced", node)
		}
	}
}

func (c *testCluster) waitUntilFenced(node int) {
	c.t.Helper()
	c.waitUntil("the node is fenced", func() bool { _, isFenced := c.GetFenceTime(node); return isFenced })
}

// waitUntilReplaying waits until node waits only for process pid.
func (c *testCluster) waitUntilReplaying(node, pid int) {
	c.t.Helper()
	c.waitUntil("the node waits for a replay", func() bool {
		status, err := c.GetNodeStatus(c.newContext(), node)
		return err == nil && status.State == loftlock.NodeReplaying && slices.Equal(status.Process.ReplayPIDs, []int32{int32(pid)})
	})
}

// Every node is restarted twice, so that covers the coordinator, the other voters, the master and its directory.
func TestRestartKeepsLocksAndTheOrderOfWaiters(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 2, 5} {
		t.Run(strconv.Itoa(nodeCount), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{NodeCount: nodeCount})
			target := newResource("/held")
			first, second := c.lock(1, target, loftlock.PR), c.lock(nodeCount, target, loftlock.PR)
			sequence := first.Sequence()
			waiters := []*waiter{c.enqueueConversion(second, loftlock.EX)}
			for index := range 6 {
				waiters = append(waiters, c.enqueue(nodeCount-index%nodeCount, target, loftlock.EX))
			}
			for _, isKilled := range []bool{false, true} {
				for _, node := range c.listNodes() {
					c.restartDaemon(node, isKilled)
				}
			}
			c.waitUntilMembers(c.listNodes()...)
			c.requireRetained(first, target, nodeCount)
			c.waitUntilEntryCounts(1, target, 2, len(waiters))
			dump := c.getLocks(1, target)
			if !slices.ContainsFunc(dump.Granted, func(entry loftlock.LockEntry) bool { return entry.Sequence == sequence }) ||
				!slices.EqualFunc(dump.Waiting, waiters, func(entry loftlock.LockEntry, w *waiter) bool { return entry.Ticket == w.ticket }) {
				t.Fatalf("dump = %+v, expected sequence number %d and the original tickets", dump, sequence)
			}
			c.unlock(first)
			for _, next := range waiters {
				lock := next.waitForGrant()
				if lock.Sequence() <= sequence {
					t.Fatalf("sequence number %d follows %d", lock.Sequence(), sequence)
				}
				sequence = lock.Sequence()
				c.unlock(lock)
			}
			c.requireNoFence()
		})
	}
}

func TestRestartKeepsFileLocksRangesPathsAndWatches(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.waitUntilMembers(1, 2, 3)
	client, idleClient, ctx := c.dial(2), c.dial(3), c.newContext()
	file := loftlock.File{Path: "/shots/a.exr"}
	blocked := make(chan loftlock.Kind, 1)
	locks, err := client.LockFile(ctx, file, loftlock.FileModes{loftlock.EX, loftlock.EX, loftlock.EX},
		loftlock.OnBlocking(func(lock *loftlock.Lock, _ loftlock.Mode) { sendIfEmpty(blocked, lock.Kind()) }))
	c.require(err)
	c.unlock(locks[loftlock.Meta])
	ranged, bytes := newResource("/ranges"), loftlock.Range{Start: 10, Last: 19}
	_, err = client.Lock(ctx, ranged, loftlock.EX, loftlock.WithRange(bytes, 1))
	c.require(err)
	path := loftlock.File{Path: filepath.Join(t.TempDir(), "file")}
	pathLock, err := pathlock.Acquire(ctx, client, path, loftlock.Write, loftlock.EX)
	c.require(err)
	events, err := client.WatchMembership(ctx)
	c.require(err)
	idleEvents, err := idleClient.WatchMembership(ctx)
	c.require(err)

	c.restartDaemon(2, true)
	c.restartDaemon(3, false) // It has no holder, and so leaves.
	for _, expected := range []string{"2 joined", "2 replaced", "3 left", "3 joined"} {
		for _, channel := range []<-chan loftlock.MembershipEvent{events, idleEvents} {
			if event := receive(t, channel); fmt.Sprint(event.Node, " ", event.Type) != expected {
				t.Fatalf("event = %+v, expected %q", event, expected)
			}
		}
	}
	_, err = idleClient.TryLock(ctx, file.Resource(loftlock.Meta), loftlock.EX)
	c.require(err)
	_, err = idleClient.TryLock(ctx, ranged, loftlock.PR, loftlock.WithRange(bytes, 1))
	requireErrorIs(t, err, loftlock.ErrWouldBlock)
	_, err = client.TryLock(ctx, ranged, loftlock.EX, loftlock.WithRange(bytes, 1))
	c.require(err)
	_, err = pathlock.Acquire(ctx, idleClient, path, loftlock.Write, loftlock.EX, loftlock.NoWait())
	requireErrorIs(t, err, loftlock.ErrWouldBlock)
	c.require(pathLock.Unlock(ctx))
	next := c.enqueue(1, file.Resource(loftlock.Open), loftlock.PR)
	if kind := receive(t, blocked); kind != loftlock.Open {
		t.Fatalf("the blocking lock has kind %v, expected %v", kind, loftlock.Open)
	}
	c.require(locks.Unlock(ctx))
	next.waitForGrant()
	c.requireNoFence()
}

func TestContendedCallsSurviveRestarts(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	const resourceCount, callerCount = 3, 6
	var resources [resourceCount]struct {
		isHeld   atomic.Bool
		sequence atomic.Uint64
	}
	useResource := func(client *loftlock.Client, round int) error {
		ctx, state := t.Context(), &resources[round%resourceCount]
		lock, err := client.Lock(ctx, newResource(fmt.Sprintf("/%d/contended", round%resourceCount)),
			[]loftlock.Mode{loftlock.NL, loftlock.EX}[round%2])
		if err == nil {
			err = lock.Convert(ctx, loftlock.EX)
		}
		if err != nil {
			return err
		}
		if state.isHeld.Swap(true) || state.sequence.Swap(lock.Sequence()) >= lock.Sequence() {
			return fmt.Errorf("the grant with sequence number %d overlaps another or is out of order", lock.Sequence())
		}
		time.Sleep(time.Duration(round%5/4) * time.Millisecond)
		state.isHeld.Store(false)
		if round%7 < 3 {
			if err := lock.Convert(ctx, loftlock.PR); err != nil {
				return err
			}
		}
		return lock.Unlock(ctx)
	}
	running, stop := context.WithCancel(t.Context())
	defer stop()
	results := make(chan error, callerCount*c.GetNodeCount())
	for _, node := range c.listNodes() {
		client := c.dial(node)
		for firstRound := range callerCount {
			go func() {
				var err error
				for round := firstRound; running.Err() == nil && err == nil; round++ {
					err = useResource(client, round)
				}
				results <- err
			}()
		}
	}
	for index := 0; index < 2*c.GetNodeCount() && len(results) == 0; index++ {
		time.Sleep(100 * time.Millisecond)
		c.restartDaemon(1+index%c.GetNodeCount(), index%2 == 0)
	}
	stop()
	for range cap(results) {
		c.require(receive(t, results))
	}
	c.requireNoFence()
}

func TestRunSurvivesRestartsAndItsDescendantsKeepTheLock(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	target := newResource("/job")
	input, inputWriter, err := os.Pipe()
	c.require(err)
	defer inputWriter.Close()
	startedPath := filepath.Join(t.TempDir(), "started")
	// The daemon would kill descendants that have kept their mark, which is that limit.
	command := exec.CommandContext(c.newContext(), clustertest.BuildBinary(t), "run", "--socket", c.GetSocketPath(2),
		"--exact", target.Name, "--", "prlimit", "--locks=1000000", "sh", "-c", `(touch "$0"; cat); true`, startedPath)
	command.Stdin = input
	c.require(command.Start())
	c.require(input.Close())
	c.waitUntil("the command runs", func() bool { _, err := os.Stat(startedPath); return err == nil })
	for index := range 3 {
		c.restartDaemon(2, index == 1)
	}
	c.waitUntilEntryCounts(1, target, 1, 0)

	supervisorPID := int(c.getLocks(2, target).Granted[0].PID)
	if !isProcessRunning(supervisorPID) {
		t.Fatalf("the holder has the process ID %d", supervisorPID)
	}
	c.require(command.Process.Kill())
	_ = command.Wait()
	supervisorStat, err := procfs.ReadStat(supervisorPID)
	c.require(err)
	c.require(syscall.Kill(supervisorStat.ParentPID, syscall.SIGKILL)) // The watchdog would kill the descendants.
	c.require(syscall.Kill(supervisorPID, syscall.SIGKILL))
	next := c.enqueue(1, target, loftlock.EX)
	next.requireWaiting(observationTime)
	c.require(inputWriter.Close())
	next.waitForGrant()
	c.requireNoFence()
}

func TestDaemonThatDoesNotReturnIsFencedAfterItsClientsStop(t *testing.T) {
	c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout, FenceMethod: "lease"})
	target := newResource("/held")
	lock := c.lock(3, target, loftlock.EX)
	var wasValid atomic.Bool
	granted := make(chan error, 1)
	_, err := c.dial(1).LockAsync(target, loftlock.EX, func(result loftlock.Result) {
		wasValid.Store(lock.Valid())
		granted <- result.Err
	})
	c.require(err)
	c.require(c.TerminateNode(3))
	c.require(receive(t, granted))
	if wasValid.Load() {
		t.Fatal("the lock was still valid at the next grant")
	}
	receive(t, lock.Lost())
	c.waitUntilMembers(1, 2)
}

func TestDaemonHasItsWholeFailureTimeoutToRestart(t *testing.T) {
	t.Parallel()
	for _, isKilled := range []bool{false, true} {
		t.Run(fmt.Sprint("killed=", isKilled), func(t *testing.T) {
			const failureTimeout = 16 * time.Second // A tenth of it suffices for a start on a loaded machine.
			c := startCluster(t, localcluster.Options{FailureTimeout: failureTimeout, FenceMethod: "lease"})
			target := newResource("/held")
			lock := c.lock(3, target, loftlock.EX)
			c.stopDaemon(3, isKilled)
			time.Sleep(failureTimeout * 96 / 100)
			c.require(c.RestartNode(c.newContext(), 3))
			c.requireRetained(lock, target, 1)
		})
	}
}

func TestDaemonsThatAreStoppedInTurnKeepTheirLocks(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 8})
	var locks []*loftlock.Lock
	for _, node := range c.listNodes() {
		locks = append(locks, c.lock(node, newResource(fmt.Sprint("/held/", node)), loftlock.EX))
	}
	for _, node := range c.listNodes() {
		c.require(c.TerminateNode(node))
	}
	for _, node := range c.listNodes() {
		c.require(c.StartNode(node))
	}
	for _, lock := range locks {
		c.unlock(lock)
	}
	c.requireNoFence()
}

// restartUnderStoppedHolder returns while the new daemon of node 3 waits for the holder.
func restartUnderStoppedHolder(t *testing.T, target loftlock.Resource) (*testCluster, *holderProcess, *waiter, *loftlock.Lock) {
	c := startCluster(t, localcluster.Options{})
	holder := c.startHolder(3, target)
	holder.waitForGrant()
	neighbor, next := c.lock(3, newResource("/neighbor"), loftlock.EX), c.enqueue(1, target, loftlock.EX)
	holder.pause()
	c.require(c.KillNode(3))
	c.removeSavedLocks(3)
	c.require(c.StartNode(3))
	c.waitUntilReplaying(3, holder.command.Process.Pid)
	return c, holder, next, neighbor
}

func TestReplayWaitsForAStoppedClient(t *testing.T) {
	t.Parallel()
	target := newResource("/held")
	t.Run("continues", func(t *testing.T) {
		c, holder, next, _ := restartUnderStoppedHolder(t, target)
		output := requireCommand(t, "status", "--socket", c.GetSocketPath(1))
		requireContains(t, output, fmt.Sprintf("waits for processes [%d]", holder.command.Process.Pid))
		requireContains(t, output, "members: 2 active, 1 replaying\n")
		holder.sendSignal(syscall.SIGCONT)
		c.waitUntilMembers(1, 2, 3)
		c.waitUntil("the lock is valid", holder.isLockValid)
		next.requireWaiting(0)
		c.requireNoFence()
	})
	t.Run("exits", func(t *testing.T) {
		c, holder, next, neighbor := restartUnderStoppedHolder(t, target)
		holder.sendSignal(syscall.SIGKILL)
		next.waitForGrant()
		c.unlock(neighbor)
		c.requireNoFence()
	})
	for _, outcome := range []string{"times out", "second restart"} {
		t.Run(outcome, func(t *testing.T) {
			c, holder, next, neighbor := restartUnderStoppedHolder(t, target)
			if outcome == "second restart" {
				c.require(c.KillNode(3))
				c.require(c.StartNode(3))
			}
			if next.waitForGrant(); holder.isRunning() {
				t.Fatal("the stopped holder exists at the next grant")
			}
			if outcome == "times out" {
				c.unlock(neighbor)
				c.requireNoFence()
				return
			}
			c.waitUntilFenced(3)
			receive(t, neighbor.Lost())
		})
	}
}

func TestCloseThatTheDaemonMissedNeedsNoFence(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	client, target := c.dial(3), newResource("/held")
	_, err := client.Lock(c.newContext(), target, loftlock.EX)
	c.require(err)
	next := c.enqueue(1, target, loftlock.EX)
	c.require(c.PauseNode(3))
	c.require(client.Close())
	c.restartDaemon(3, true)
	next.waitForGrant()
	c.requireNoFence()
}

func TestDaemonAwaitsNoReplayOfLocksThatWereReportedLost(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	target := newResource("/held")
	holder := c.startHolder(3, target)
	holder.waitForGrant()
	c.require(c.StopNode(3))
	c.require(c.RestartNode(c.newContext(), 3))
	if c.lock(3, target, loftlock.EX); holder.isRunning() {
		t.Fatal("the holder exists at the next grant")
	}
	c.waitUntilFenced(3)
}

func TestCachedLockSurvivesARestartAndIsStillRevoked(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 2})
	cache, target := lockcache.New(c.dial(2), lockcache.Config{}), newResource("/cached")
	pin, err := cache.Pin(c.newContext(), target, loftlock.PR)
	c.require(err)
	c.restartDaemon(2, false)
	next := c.enqueue(1, target, loftlock.EX)
	c.restartDaemon(2, true)
	next.requireWaiting(0)
	pin.Unpin()
	next.waitForGrant()
	c.requireNoFence()
}

// The daemon cannot evict this client, which is its parent.
func TestClientOfProtocolVersion2GetsItsNodeFenced(t *testing.T) {
	c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout})
	hello := (&wire.Request{Type: wire.RequestHello, MinVersion: 1, MaxVersion: 2}).Append(nil)
	c.dialRaw(hello, encodeLockRequest(1, "/held", resource.EX)).requireEvent(wire.EventGranted)
	next := c.enqueue(2, newResource("/held"), loftlock.EX)
	c.require(c.KillNode(1))
	c.require(c.StartNode(1))
	next.waitForGrant()
	if _, isFenced := c.GetFenceTime(1); !isFenced {
		t.Fatal("the lock was released without a fence")
	}
}

func (r *rawClient) requireEvent(expectedType wire.EventType) wire.Event {
	r.t.Helper()
	event := r.readAnswer()
	if event.Type != expectedType {
		r.t.Fatalf("event = %+v (%s), expected type %d", event, event.Payload, expectedType)
	}
	return event
}

func (r *rawClient) sendRequest(request wire.Request) {
	r.t.Helper()
	_, err := r.Write(request.Append(nil))
	requireNoError(r.t, err)
}

func newReplay(name string, mode resource.Mode, grant wire.Grant) wire.Request {
	replay := new(wire.Replay)
	replay.Handles[resource.Write], replay.Sequences[resource.Write] = grant.Handle, grant.Sequence
	return wire.Request{
		Type: wire.RequestLock, Name: []byte(name), Modes: [...]resource.Mode{resource.NoMode, mode, resource.NoMode}, Replay: replay,
	}
}

func TestPlannedRestartRefusesInventedLock(t *testing.T) {
	clustertest.RequireSocketDiagnostics(t)
	c := startCluster(t, localcluster.Options{})
	held, invented := newResource("/own/a"), newResource("/own/b")
	first := c.dialRaw(helloFrame, encodeLockRequest(1, held.Name, resource.PR))
	grant := first.requireEvent(wire.EventGranted).Grants[0]
	c.pin(held, 1)
	c.stopDaemon(1, false)
	c.require(c.StartNode(1))
	c.waitUntilReplaying(1, os.Getpid())

	second := c.dialRaw(helloFrame, (&wire.Request{Type: wire.RequestResume, Token: first.token}).Append(nil))
	second.requireEvent(wire.EventResuming)
	second.sendRequest(newReplay(invented.Name, resource.PR, grant))
	if status := second.requireEvent(wire.EventFailed).Status; status != wire.StatusLost {
		t.Fatalf("the replay of %s has status %d, expected %d", invented.Name, status, wire.StatusLost)
	}
	second.sendRequest(newReplay(held.Name, resource.PR, grant))
	second.requireEvent(wire.EventGranted)
}

func TestReplayGainsNoLock(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	shared, foreign := newResource("/shared/a"), newResource("/foreign/a")
	for _, target := range []loftlock.Resource{shared, foreign} {
		c.lock(2, target, loftlock.NL)
		c.pin(target, 2)
	}
	first := c.dialRaw(helloFrame, encodeLockRequest(1, shared.Name, resource.PR))
	grant := first.requireEvent(wire.EventGranted).Grants[0]
	encodeResume := func(token uint64) []byte { return (&wire.Request{Type: wire.RequestResume, Token: token}).Append(nil) }
	c.dialRaw(helloFrame, encodeResume(first.token)).requireFatal("a token of the running daemon")
	c.require(c.KillNode(1))
	c.require(c.StartNode(1))
	c.waitUntilReplaying(1, os.Getpid())

	c.dialRaw(helloFrame, encodeResume(first.token+1)).requireFatal("an unknown token")
	second := c.dialRaw(helloFrame, encodeResume(first.token))
	second.requireEvent(wire.EventResuming)
	c.dialRaw(helloFrame, encodeResume(first.token)).requireFatal("a token that is in use")
	for _, request := range []wire.Request{newReplay(foreign.Name, resource.PR, grant), newReplay(shared.Name, resource.EX, grant)} {
		second.sendRequest(request)
		if status := second.requireEvent(wire.EventFailed).Status; status != wire.StatusLost {
			t.Fatalf("the replay of %s has status %d, expected %d", request.Name, status, wire.StatusLost)
		}
	}
	second.sendRequest(newReplay(shared.Name, resource.PR, grant))
	second.requireEvent(wire.EventGranted)

	// Before EndReplay, the close of a running process releases nothing.
	next := c.enqueue(2, shared, loftlock.EX)
	c.require(second.Close())
	next.waitForGrant()
	if _, isFenced := c.GetFenceTime(1); !isFenced {
		t.Fatal("the lock was released without a fence")
	}
}

func TestServeCheckComparesWithTheRunningDaemon(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 1})
	requireCommand(t, "serve", "--check", "--config", c.GetConfigPath(1))
	c.require(os.WriteFile(c.GetKeyPath(), []byte(strings.Repeat("0123456789abcdef", 4)), 0o600))
	requireFailure(t, "could not join the cluster of the running daemon", "serve", "--check", "--config", c.GetConfigPath(1))
}

func TestServeCheckRefusesACapThatCannotHoldTheReplay(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4})
	original, err := os.ReadFile(c.GetConfigPath(1))
	c.require(err)
	setCap := func(size string) {
		changed := regexp.MustCompile("memory_cap = .*").ReplaceAllLiteral(original, fmt.Appendf(nil, "memory_cap = %q", size))
		c.require(os.WriteFile(c.GetConfigPath(1), changed, 0o600))
	}
	arguments := []string{"serve", "--check", "--config", c.GetConfigPath(1)}
	c.waitUntilMembers(1, 2, 3, 4)
	setCap("256KiB")
	requireFailure(t, "for 4 members", arguments...)
	setCap("512KiB")
	requireCommand(t, arguments...)
	client := c.dial(1)
	for index := range 200 {
		_, err := client.Lock(c.newContext(), newResource(fmt.Sprintf("%x%s/file", index, strings.Repeat("n", 4000))), loftlock.EX)
		c.require(err)
	}
	requireFailure(t, "drain the node", arguments...)
	setCap("8MiB")
	requireCommand(t, arguments...)
}

// restartBesidePendingFence returns while the replay of node 4 waits for a master whose fence hangs.
func restartBesidePendingFence(t *testing.T) *testCluster {
	c := startCluster(t, localcluster.Options{
		NodeCount: 5, FailureTimeout: shortFailureTimeout, Settings: map[string]any{"demotion": false},
	})
	target := newResource("/shared")
	c.lock(4, target, loftlock.PR)
	c.lock(5, target, loftlock.PR)
	c.pin(target, 5)
	c.require(c.SetFenceFault(5, localcluster.FenceHangs))
	c.require(c.PauseNode(5))
	c.waitUntil("node 5 is dead", func() bool { return len(c.getStatus(1).Fences) > 0 })
	c.require(c.KillNode(4))
	c.require(c.StartNode(4))
	c.waitUntilReplaying(4, os.Getpid())
	return c
}

func TestOperatorLearnsThatAReplayCanWaitForAFence(t *testing.T) {
	c := restartBesidePendingFence(t)
	requireContains(t, requireCommand(t, "status", "--socket", c.GetSocketPath(1)), "may wait for the fence of node 5")
	requireFailure(t, "the fence of node 5", "serve", "--check", "--config", c.GetConfigPath(4))
	requireCommand(t, "serve", "--check", "--config", c.GetConfigPath(1))
}

func TestRestartBesidePendingFenceServesOtherNames(t *testing.T) {
	knownissue.ExpectFailure(t, "no free name was granted")
	c := restartBesidePendingFence(t)
	client := c.dial(4)
	for index := range 5 {
		ctx, cancel := context.WithTimeout(t.Context(), shortFailureTimeout/2)
		_, err := client.Lock(ctx, newResource(fmt.Sprintf("/free%c/name", 'a'+index)), loftlock.EX)
		if cancel(); err == nil {
			return
		}
	}
	t.Fatal("no free name was granted")
}

// TestReplayOfAFullNode logs how long the calls of a client wait that has as many locks as a studio's node.
func TestReplayOfAFullNode(t *testing.T) {
	if clustertest.IsRaceEnabled() && !*runsOverloadTests {
		t.Skip("pass -overload to run it with the race detector")
	}
	const lockCount = fullNodeLockCount
	// It is not parallel, since it would take the CPU from the tests that depend on timeouts.
	c := &testCluster{clustertest.Start(t, localcluster.Options{NodeCount: 5, MemoryCap: 1500 << 20}), t}
	client := c.dial(5)
	fillNode(t, client, lockPattern{getPath: getFramePath})
	knownissue.Logf(t, "the first daemon has used %.2f s of CPU to get the locks", c.getNodeStatus(5).Process.CPUSeconds)
	for _, stopDaemon := range []func(int) error{c.TerminateNode, c.KillNode, c.TerminateNode, c.KillNode} {
		startTime := time.Now()
		c.require(stopDaemon(5))
		c.require(c.StartNode(5))
		probe, err := client.Lock(c.newContext(), newResource("/probe"), loftlock.EX)
		c.require(err)
		waitTime := time.Since(startTime)
		c.unlock(probe)
		status := c.getNodeStatus(5)
		knownissue.Logf(t, "a call waited %v from the signal on; the new daemon has used %.2f s of CPU and masters %d resources",
			waitTime, status.Process.CPUSeconds, status.Engine.MasteredResources)
		if heldCount := status.Engine.HeldLocks; heldCount != lockCount {
			t.Fatalf("the node holds %d locks, expected %d", heldCount, lockCount)
		}
		c.requireBlocked(1, newResource(getFramePath(lockCount/2)))
		time.Sleep(observationTime)
	}
	c.requireNoFence()
}
