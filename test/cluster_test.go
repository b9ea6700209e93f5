package test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

const (
	// shortFailureTimeout is for tests that wait for a silent failure to be detected.
	shortFailureTimeout = 3 * time.Second
	// observationTime is how long a test watches for something that must not happen.
	observationTime = time.Second
)

// testCluster adds methods that fail the test instead of returning errors.
type testCluster struct {
	*localcluster.Cluster
	t *testing.T
}

// startCluster marks the test as parallel and starts its cluster.
func startCluster(t *testing.T, options localcluster.Options) *testCluster {
	t.Helper()
	t.Parallel()
	return &testCluster{clustertest.Start(t, options), t}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

func requireContains(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected) {
		t.Fatalf("%q does not contain %q", text, expected)
	}
}

func requireRoot(t *testing.T) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("the test needs root")
	}
}

func newResource(name string) loftlock.Resource {
	return loftlock.Resource{Name: name, Kind: loftlock.Write}
}

func isProcessRunning(pid int) bool {
	process, _ := registry.IdentifyProcess(int32(pid))
	return process.PID != registry.UnknownPID
}

// writeScript returns the path of a new shell script with the given body.
func writeScript(t *testing.T, body string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "script")
	// A child that another test forks would inherit a descriptor open for writing, and cause ETXTBSY.
	command := exec.Command("install", "-m", "755", "/dev/stdin", path)
	command.Stdin = strings.NewReader("#!/bin/sh\n" + body + "\n")
	requireNoError(t, command.Run())
	return path
}

// runCommand runs the loftlock binary and returns its output and exit code.
func runCommand(t *testing.T, arguments ...string) (output string, exitCode int) {
	t.Helper()
	return runProcess(t, exec.CommandContext(clustertest.NewContext(t), clustertest.BuildBinary(t), arguments...))
}

func runProcess(t *testing.T, command *exec.Cmd) (output string, exitCode int) {
	t.Helper()
	content, err := command.CombinedOutput()
	if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
		requireNoError(t, err)
	}
	return string(content), command.ProcessState.ExitCode()
}

// requireCommand runs the loftlock binary, which must succeed.
func requireCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, exitCode := runCommand(t, arguments...)
	if exitCode != 0 {
		t.Fatalf("loftlock %s exited with %d:\n%s", strings.Join(arguments, " "), exitCode, output)
	}
	return output
}

func (c *testCluster) newContext() context.Context { return clustertest.NewContext(c.t) }

func (c *testCluster) require(err error) {
	c.t.Helper()
	requireNoError(c.t, err)
}

func (c *testCluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	clustertest.WaitUntil(c.t, description, isDone)
}

func (c *testCluster) dial(node int) *loftlock.Client {
	c.t.Helper()
	return clustertest.Dial(c.t, c.Cluster, node)
}

// lock takes a lock through a new client of node.
func (c *testCluster) lock(node int, target loftlock.Resource, mode loftlock.Mode, options ...loftlock.Option) *loftlock.Lock {
	c.t.Helper()
	lock, err := c.dial(node).Lock(c.newContext(), target, mode, options...)
	c.require(err)
	return lock
}

func (c *testCluster) unlock(lock *loftlock.Lock) {
	c.t.Helper()
	c.require(lock.Unlock(c.newContext()))
}

// requireBlocked checks that node cannot get an EX lock on target.
func (c *testCluster) requireBlocked(node int, target loftlock.Resource) {
	c.t.Helper()
	_, err := c.dial(node).TryLock(c.newContext(), target, loftlock.EX)
	requireErrorIs(c.t, err, loftlock.ErrWouldBlock)
}

// requireRetained checks that lock is or becomes valid, and still excludes node.
func (c *testCluster) requireRetained(lock *loftlock.Lock, target loftlock.Resource, node int) {
	c.t.Helper()
	c.waitUntil("the lock is valid", func() bool {
		select {
		case <-lock.Lost():
			c.t.Fatalf("the lock on %s was lost", target.Name)
		default:
		}
		return lock.Valid()
	})
	c.requireBlocked(node, target)
}

// pin makes node the master of target, which must be locked.
func (c *testCluster) pin(target loftlock.Resource, node int) {
	c.t.Helper()
	c.require(c.dial(node).PinGroup(c.newContext(), target, uint32(node)))
	if master := c.getLocks(node, target).MasterNode; master != uint32(node) {
		c.t.Fatalf("the master of %s is node %d, expected node %d", target.Name, master, node)
	}
}

func (c *testCluster) getLocks(node int, target loftlock.Resource) loftlock.LockDump {
	c.t.Helper()
	client := c.dial(node)
	defer client.Close()
	dump, err := client.GetLocks(c.newContext(), target)
	c.require(err)
	return dump
}

// waitUntilEntryCounts waits until node sees the given numbers of holders and waiters on target.
func (c *testCluster) waitUntilEntryCounts(node int, target loftlock.Resource, grantedCount, waitingCount int) {
	c.t.Helper()
	c.waitUntil("the queues of "+target.Name+" have the expected lengths", func() bool {
		dump := c.getLocks(node, target)
		return len(dump.Granted) == grantedCount && len(dump.Waiting) == waitingCount
	})
}

func (c *testCluster) getStatus(node int) loftlock.ClusterStatus {
	c.t.Helper()
	status, err := c.GetClusterStatus(c.newContext(), node)
	c.require(err)
	return status
}

func (c *testCluster) getNodeStatus(node int) loftlock.NodeStatus {
	c.t.Helper()
	status, err := c.GetNodeStatus(c.newContext(), node)
	c.require(err)
	return status
}

// listNodes returns the numbers of all nodes except the excluded ones.
func (c *testCluster) listNodes(excluded ...int) (nodes []int) {
	for node := 1; node <= c.GetNodeCount(); node++ {
		if !slices.Contains(excluded, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// findCoordinator returns the coordinator that node 1 knows, and all other nodes.
func (c *testCluster) findCoordinator() (coordinator int, others []int) {
	c.t.Helper()
	c.waitUntil("a coordinator is known", func() bool {
		coordinator = int(c.getStatus(1).CoordinatorNode)
		return coordinator != 0
	})
	return coordinator, c.listNodes(coordinator)
}

// listVoters returns the voters that node knows.
func (c *testCluster) listVoters(node int) (voters []int) {
	c.t.Helper()
	for _, member := range c.getStatus(node).Nodes {
		if member.IsVoter {
			voters = append(voters, int(member.Node))
		}
	}
	return voters
}

// waitUntilMembers waits until the first of nodes sees exactly nodes, in ascending order, as active members.
func (c *testCluster) waitUntilMembers(nodes ...int) {
	c.t.Helper()
	c.waitUntil("the expected nodes are the members", func() bool {
		return slices.EqualFunc(c.getStatus(nodes[0]).Nodes, nodes, func(member loftlock.NodeStatus, node int) bool {
			return member.Node == uint32(node) && member.State == loftlock.NodeActive
		})
	})
}

// waitForFence waits until observer sees a fence of node for which isExpected holds.
func (c *testCluster) waitForFence(observer, node int, isExpected func(loftlock.FenceStatus) bool) {
	c.t.Helper()
	c.waitUntil("the fence is in the expected state", func() bool {
		return slices.ContainsFunc(c.getStatus(observer).Fences, func(fence loftlock.FenceStatus) bool {
			return fence.Node == uint32(node) && isExpected(fence)
		})
	})
}

func hasFailed(fence loftlock.FenceStatus) bool { return fence.LastError != "" }

// waiter is a lock request that has a ticket.
type waiter struct {
	t       *testing.T
	request loftlock.Request
	ticket  uint64
	result  chan loftlock.Result
}

// enqueue asks for target through a new client of node, and returns once the request has a ticket.
func (c *testCluster) enqueue(node int, target loftlock.Resource, mode loftlock.Mode, options ...loftlock.Option) *waiter {
	c.t.Helper()
	client := c.dial(node)
	return c.startWaiter(func(callback func(loftlock.Result), onQueued loftlock.Option) (loftlock.Request, error) {
		return client.LockAsync(target, mode, callback, append(options, onQueued)...)
	})
}

// enqueueConversion is enqueue for a conversion of lock.
func (c *testCluster) enqueueConversion(lock *loftlock.Lock, mode loftlock.Mode) *waiter {
	c.t.Helper()
	return c.startWaiter(func(callback func(loftlock.Result), onQueued loftlock.Option) (loftlock.Request, error) {
		return lock.ConvertAsync(mode, callback, onQueued)
	})
}

func (c *testCluster) startWaiter(send func(func(loftlock.Result), loftlock.Option) (loftlock.Request, error)) *waiter {
	c.t.Helper()
	started := &waiter{t: c.t, result: make(chan loftlock.Result, 1)}
	tickets := make(chan uint64, 1)
	var err error
	started.request, err = send(func(result loftlock.Result) { started.result <- result },
		loftlock.OnQueued(func(position loftlock.QueuePosition) { sendIfEmpty(tickets, position.Ticket) }))
	c.require(err)
	select {
	case started.ticket = <-tickets:
	case result := <-started.result:
		c.t.Fatalf("the request ended without waiting, with error %v", result.Err)
	case <-c.newContext().Done():
		c.t.Fatal("timeout while waiting for a ticket")
	}
	return started
}

func sendIfEmpty[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}

func receive[T any](t *testing.T, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(clustertest.Timeout):
		t.Fatalf("timeout while waiting for a %T", value)
	}
	return value
}

func (w *waiter) waitForResult() loftlock.Result {
	w.t.Helper()
	return receive(w.t, w.result)
}

func (w *waiter) waitForGrant() *loftlock.Lock {
	w.t.Helper()
	result := w.waitForResult()
	requireNoError(w.t, result.Err)
	return result.Lock
}

// requireWaiting checks that the request gets no answer within duration.
func (w *waiter) requireWaiting(duration time.Duration) {
	w.t.Helper()
	time.Sleep(duration)
	if len(w.result) > 0 {
		w.t.Fatalf("the waiter was answered, with error %v", (<-w.result).Err)
	}
}
