package test

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// waitUntilLocksAreSaved returns the content of the file, once it differs from previous.
func (c *testCluster) waitUntilLocksAreSaved(node int, previous []byte) (content []byte) {
	c.t.Helper()
	c.waitUntil("the daemon has saved the locks", func() bool {
		content, _ = os.ReadFile(c.GetSocketPath(node) + ".locks")
		return len(content) > 0 && string(content) != string(previous)
	})
	return content
}

// removeSavedLocks makes the next daemon of node depend on its clients' replays.
func (c *testCluster) removeSavedLocks(node int) {
	c.t.Helper()
	c.require(os.RemoveAll(c.GetSocketPath(node) + ".locks"))
}

// dialDelayed returns a client that does not reconnect before resume is called.
func (c *testCluster) dialDelayed(node int) (client *loftlock.Client, resume func()) {
	c.t.Helper()
	ctx := c.t.Context()
	delay, resume := context.WithCancel(ctx)
	connection, err := unixsocket.Dial(ctx, c.GetSocketPath(node))
	c.require(err)
	client, err = loftlock.NewResumingClient(ctx, connection, loftlock.Resumption{Reconnect: func(context.Context) (net.Conn, error) {
		<-delay.Done()
		return unixsocket.Dial(ctx, c.GetSocketPath(node))
	}})
	c.require(err)
	c.t.Cleanup(func() { _ = client.Close() })
	return client, resume
}

func TestClientThatIsStoppedDuringARestartKeepsItsLock(t *testing.T) {
	t.Parallel()
	clustertest.RequireSocketDiagnostics(t)
	for _, isKilled := range []bool{false, true} {
		t.Run(fmt.Sprint("killed=", isKilled), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout, Directory: clustertest.CreateMemoryDirectory(t)})
			target := newResource("/held")
			holder := c.startHolder(3, target)
			sequence := holder.waitForGrant()
			holder.pause()
			var saved []byte
			for range 2 {
				if isKilled {
					saved = c.waitUntilLocksAreSaved(3, saved)
				}
				c.restartDaemon(3, isKilled)
			}
			c.waitUntilMembers(1, 2, 3)
			c.requireBlocked(1, target)
			holder.sendSignal(syscall.SIGCONT)
			c.waitUntil("the lock is valid", holder.isLockValid)
			if entry := c.getLocks(1, target).Granted[0]; entry.Sequence != sequence || int(entry.PID) != holder.command.Process.Pid {
				t.Fatalf("holder = %+v, expected the stopped process with sequence number %d", entry, sequence)
			}
			holder.runOperation("unlock")
			c.lock(1, target, loftlock.EX, loftlock.NoWait())
			c.requireNoFence()
		})
	}
}

func TestClientThatIsStoppedJustBeforeACrashKeepsItsLock(t *testing.T) {
	knownissue.AllowFailure(t, "the stopped holder has lost its lock")
	c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout, Directory: clustertest.CreateMemoryDirectory(t)})
	holder := c.startHolder(3, newResource("/held"))
	holder.waitForGrant()
	holder.pause()
	if c.restartDaemon(3, true); !holder.isRunning() {
		t.Fatal("the stopped holder has lost its lock")
	}
}

func TestLocksOfAStoppedClientEndWithItsProcess(t *testing.T) {
	clustertest.RequireSocketDiagnostics(t)
	c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout})
	target := newResource("/held")
	holder := c.startHolder(3, target)
	holder.waitForGrant()
	holder.pause()
	c.restartDaemon(3, false)
	c.requireBlocked(1, target)
	holder.sendSignal(syscall.SIGKILL)
	c.lock(1, target, loftlock.EX)
	c.requireNoFence()
}

func TestLocksThatChangedAfterSavingAreNotReplayed(t *testing.T) {
	t.Parallel()
	clustertest.RequireSocketDiagnostics(t)
	t.Run("grant", func(t *testing.T) { checkChangeAfterSaving(t, false) })
	t.Run("release", func(t *testing.T) { checkChangeAfterSaving(t, true) })
}

func checkChangeAfterSaving(t *testing.T, isRelease bool) {
	c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout, Directory: clustertest.CreateMemoryDirectory(t)})
	client := c.dialRaw(helloFrame, encodeLockRequest(1, "/first", resource.EX))
	client.requireEvent(wire.EventGranted)
	change, expectedCount := encodeLockRequest(2, "/second", resource.EX), 1
	if isRelease {
		_, err := client.Write(change)
		c.require(err)
		handle := client.requireEvent(wire.EventGranted).Grants[0].Handle
		change, expectedCount = (&wire.Request{Type: wire.RequestUnlock, Handle: handle}).Append(nil), 0
		c.pin(newResource("/second"), 1) // No other node can then contradict a replay.
	}
	c.waitUntilLocksAreSaved(1, nil)
	_, err := client.Write(change)
	c.require(err)
	c.waitUntilEntryCounts(2, newResource("/second"), expectedCount, 0)
	c.require(c.KillNode(1))
	c.require(c.StartNode(1))
	isFenced := false // The daemon cannot evict its parent.
	c.waitUntil("the replay has ended or failed", func() bool {
		status, err := c.GetNodeStatus(c.newContext(), 1)
		_, isFenced = c.GetFenceTime(1)
		return isFenced || err == nil && status.State == loftlock.NodeActive
	})
	if !isFenced && len(c.getLocks(2, newResource("/second")).Granted) != expectedCount {
		t.Fatalf("the replay has undone the change: expected %d holders", expectedCount)
	}
}

func TestLateClientKeepsItsLocksTicketsAndNotifications(t *testing.T) {
	clustertest.RequireSocketDiagnostics(t)
	for _, grantTime := range []string{"between the restarts", "before the resumption", "after the resumption"} {
		t.Run(grantTime, func(t *testing.T) { checkLateClient(t, grantTime) })
	}
}

func checkLateClient(t *testing.T, grantTime string) {
	c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout})
	client, resume := c.dialDelayed(3)
	ranged, converted, file := newResource("/ranges"), newResource("/converted"), loftlock.File{Path: "/shots/a.0001.exr"}
	ranged.Lockspace = "other"
	blocked, bytes := make(chan loftlock.Mode, 1), loftlock.WithRange(loftlock.Range{Start: 10, Last: 19}, 1)
	rangeLock, err := client.Lock(c.newContext(), ranged, loftlock.EX, bytes,
		loftlock.OnBlocking(func(_ *loftlock.Lock, mode loftlock.Mode) { sendIfEmpty(blocked, mode) }))
	c.require(err)
	shared, err := client.Lock(c.newContext(), converted, loftlock.PR, loftlock.WithOwner(7))
	c.require(err)
	blockers := []*loftlock.Lock{c.lock(1, converted, loftlock.PR), c.lock(1, file.Resource(loftlock.Write), loftlock.EX)}
	conversion, fileResult := c.enqueueConversion(shared, loftlock.CW), make(chan loftlock.Result, 1)
	c.startWaiter(func(_ func(loftlock.Result), onQueued loftlock.Option) (loftlock.Request, error) {
		return client.LockFileAsync(file, loftlock.FileModes{loftlock.EX, loftlock.EX, loftlock.EX},
			func(result loftlock.Result) { fileResult <- result }, onQueued)
	})
	later := []*waiter{c.enqueue(2, converted, loftlock.PR), c.enqueue(2, file.Resource(loftlock.Write), loftlock.EX)}

	for _, step := range []string{"between the restarts", "before the resumption", "after the resumption"} {
		if step == "after the resumption" {
			later = append(later, c.enqueue(2, ranged, loftlock.PR, bytes))
			resume()
			receive(t, blocked)
		} else {
			c.restartDaemon(3, false)
		}
		if step == grantTime {
			c.unlock(blockers[0])
			c.unlock(blockers[1])
			c.waitUntilEntryCounts(3, file.Resource(loftlock.Open), 1, 0)
		}
	}
	conversion.waitForGrant()
	granted := receive(t, fileResult)
	c.require(granted.Err)
	for _, next := range later {
		next.requireWaiting(0)
	}
	c.restartDaemon(3, true) // The client's handles must be those of the proxy.
	c.unlock(shared)
	c.unlock(rangeLock)
	c.require(granted.Locks.Unlock(c.newContext()))
	for _, next := range later {
		next.waitForGrant()
	}
	c.requireNoFence()
}

func TestLateReplayUndoesWhatThePreviousDaemonMissed(t *testing.T) {
	clustertest.RequireSocketDiagnostics(t)
	c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout})
	released, weakened, canceled := newResource("/released"), newResource("/weakened"), newResource("/canceled")
	blocker, writer := c.lock(2, canceled, loftlock.EX), c.lock(2, weakened, loftlock.EX, loftlock.WithValue())
	c.require(writer.SetValue(loftlock.Value{1}))
	c.require(writer.Convert(c.newContext(), loftlock.NL))
	first := c.dialRaw(helloFrame, encodeLockRequest(1, weakened.Name, resource.EX))
	grant := first.requireEvent(wire.EventGranted).Grants[0]
	_, err := first.Write(append(encodeLockRequest(2, released.Name, resource.EX), encodeLockRequest(3, canceled.Name, resource.EX)...))
	c.require(err)
	first.requireEvent(wire.EventGranted)
	c.waitUntilEntryCounts(1, canceled, 1, 1)
	c.restartDaemon(1, false)
	c.requireBlocked(2, released)

	second := c.dialRaw(helloFrame, (&wire.Request{Type: wire.RequestResume, Token: first.token}).Append(nil))
	second.requireEvent(wire.EventResuming)
	second.sendRequest(newReplay(canceled.Name, resource.PR, grant))
	second.requireEvent(wire.EventFailed)
	second.sendRequest(newReplay(weakened.Name, resource.PR, grant))
	second.requireEvent(wire.EventGranted)
	second.sendRequest(wire.Request{Type: wire.RequestEndReplay})
	second.requireEvent(wire.EventResumed)
	c.lock(2, released, loftlock.EX, loftlock.NoWait())
	c.requireBlocked(2, weakened)
	if _, isValid := c.lock(2, weakened, loftlock.PR, loftlock.NoWait(), loftlock.WithValue()).Value(); isValid {
		t.Fatal("the value block is valid, although the downgrade may have stored another one")
	}
	c.unlock(blocker)
	c.lock(2, canceled, loftlock.EX, loftlock.NoWait())
}

// restartUnderProxy returns once the new daemon of node 3 keeps the lock of a stopped holder.
func restartUnderProxy(t *testing.T) (*testCluster, *holderProcess) {
	clustertest.RequireSocketDiagnostics(t)
	c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout, Directory: clustertest.CreateMemoryDirectory(t)})
	holder := c.startHolder(3, newResource("/held"))
	holder.waitForGrant()
	holder.pause()
	c.restartDaemon(3, false)
	return c, holder
}

func TestCrashJustAfterAReplayKeepsTheLockOfAStoppedClient(t *testing.T) {
	c, _ := restartUnderProxy(t)
	c.unlock(c.lock(3, newResource("/other"), loftlock.EX)) // This client's record is written after the saved locks.
	c.restartDaemon(3, true)
	c.requireBlocked(1, newResource("/held"))
}

func TestStoppedClientThatContinuesBetweenTwoDaemonsKeepsItsLock(t *testing.T) {
	c, holder := restartUnderProxy(t)
	time.Sleep(shortFailureTimeout / 2)
	c.require(c.TerminateNode(3))
	holder.sendSignal(syscall.SIGCONT)
	time.Sleep(shortFailureTimeout / 6)
	c.require(c.RestartNode(c.newContext(), 3))
	holder.runOperation("unlock")
}

func TestStoppedClientThatContinuesWithoutADaemonLearnsOfItsLossInTime(t *testing.T) {
	c, holder := restartUnderProxy(t)
	c.require(c.SetFenceFault(3, localcluster.FenceHangs)) // The holder must give up by itself.
	c.require(c.TerminateNode(3))
	content, err := os.ReadFile(c.GetSocketPath(3) + wire.ProxyLeaseSuffix)
	c.require(err)
	deadline := time.Duration(binary.LittleEndian.Uint64(content))
	time.Sleep(deadline + shortFailureTimeout/2 - boottime.Now())
	holder.sendSignal(syscall.SIGCONT)
	startTime := time.Now()
	_, err = fmt.Fprintln(holder.input, "unlock")
	c.require(err)
	requireContains(t, holder.readLine(), "error")
	if delay := time.Since(startTime); delay >= shortFailureTimeout {
		t.Fatalf("the client reported the loss after %v, although the published lease had ended", delay)
	}
}

func TestLeaseIsPublishedForAClientWithAFullSocket(t *testing.T) {
	clustertest.RequireSocketDiagnostics(t)
	c := startCluster(t, localcluster.Options{NodeCount: 1})
	client := c.dialRaw(helloFrame, encodeLockRequest(1, "/held", resource.EX))
	client.requireEvent(wire.EventGranted)
	var input []byte
	for id := range uint32(2000) {
		input = (&wire.Request{Type: wire.RequestAdmin, ID: id, Payload: []byte(`{"command":"node"}`)}).Append(input)
	}
	_, err := client.Write(input)
	c.require(err)
	hasFile := func() bool { _, err := os.Stat(c.GetSocketPath(1) + wire.ProxyLeaseSuffix); return err == nil }
	c.waitUntil("the lease is published", hasFile)
	c.require(client.Close())
	c.waitUntil("the file is removed", func() bool { return !hasFile() })
}

func TestLateClientGetsTheValueOfItsGrant(t *testing.T) {
	clustertest.RequireSocketDiagnostics(t)
	c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout})
	target := newResource("/value")
	writer := c.lock(1, target, loftlock.EX, loftlock.WithValue())
	c.pin(target, 1)
	client, resume := c.dialDelayed(3)
	reader := c.startWaiter(func(callback func(loftlock.Result), onQueued loftlock.Option) (loftlock.Request, error) {
		return client.LockAsync(target, loftlock.EX, callback, onQueued, loftlock.WithValue())
	})
	c.restartDaemon(3, false)
	c.require(writer.SetValue(loftlock.Value{42}))
	c.unlock(writer)
	c.waitUntil("the proxy has the grant", func() bool { return c.getNodeStatus(3).Engine.HeldLocks == 1 })
	c.restartDaemon(3, false)
	resume()
	if value, isValid := reader.waitForGrant().Value(); !isValid || value[0] != 42 {
		t.Fatalf("value = %d with validity %t, expected 42", value[0], isValid)
	}
}

func TestGrantThatALateClientNeverSawKeepsTheValue(t *testing.T) {
	clustertest.RequireSocketDiagnostics(t)
	c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout})
	target := newResource("/value")
	writer := c.lock(2, target, loftlock.EX, loftlock.WithValue())
	c.pin(target, 2)
	first := c.dialRaw(helloFrame)
	first.sendRequest(wire.Request{
		Type: wire.RequestLock, Flags: wire.FlagReportQueued, Name: []byte(target.Name),
		Modes: [...]resource.Mode{resource.NoMode, resource.EX, resource.NoMode},
	})
	first.requireEvent(wire.EventQueued)
	c.restartDaemon(1, false)
	c.require(writer.SetValue(loftlock.Value{42}))
	c.require(writer.Convert(c.newContext(), loftlock.NL))
	c.waitUntil("the proxy has the grant", func() bool { return c.getNodeStatus(1).Engine.HeldLocks == 1 })

	second := c.dialRaw(helloFrame, (&wire.Request{Type: wire.RequestResume, Token: first.token}).Append(nil))
	second.requireEvent(wire.EventResuming)
	second.sendRequest(wire.Request{Type: wire.RequestEndReplay})
	second.requireEvent(wire.EventResumed)
	if value, isValid := c.lock(2, target, loftlock.PR, loftlock.WithValue()).Value(); !isValid || value[0] != 42 {
		t.Fatalf("value = %d with validity %t, expected 42", value[0], isValid)
	}
}

func TestSavedLocksAreBoundedByTheCap(t *testing.T) {
	const capBytes = 1 << 20
	c := startCluster(t, localcluster.Options{NodeCount: 1, MemoryCap: capBytes})
	c.lock(1, newResource("/short"), loftlock.EX)
	client := c.dial(1)
	for index := range 800 { // The engine stores their directory once.
		_, err := client.Lock(c.newContext(), newResource(fmt.Sprintf("/%s/frame.%04d", strings.Repeat("n", 4000), index)), loftlock.EX)
		c.require(err)
	}
	c.require(c.TerminateNode(1))
	if length := len(c.waitUntilLocksAreSaved(1, nil)); length > capBytes/2 {
		t.Fatalf("the daemon has encoded %d bytes under a cap of %d", length, capBytes)
	}
}

func TestLateClientThatGivesUpIsEvicted(t *testing.T) {
	clustertest.RequireSocketDiagnostics(t)
	c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout})
	client := c.dialRaw(helloFrame, encodeLockRequest(1, "/held", resource.EX))
	client.requireEvent(wire.EventGranted)
	c.restartDaemon(1, false)
	c.requireBlocked(2, newResource("/held"))
	c.require(client.Close())
	c.lock(2, newResource("/held"), loftlock.EX)
	if _, isFenced := c.GetFenceTime(1); !isFenced { // The daemon cannot kill its parent.
		t.Fatal("the lock was released without a fence")
	}
}
