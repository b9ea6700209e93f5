package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// runSharedTests runs tests on one cluster of three nodes, under load and
// migrations. Each test gets a resource of its own.
func runSharedTests(t *testing.T, options localcluster.Options, tests map[string]func(*testCluster, loftlock.Resource)) {
	t.Helper()
	c := startCluster(t, options)
	load := c.startLoad()
	load.startMigrations(1)
	for name, test := range tests {
		t.Run(name, func(t *testing.T) { test(&testCluster{c.Cluster, t}, newResource("/"+t.Name())) })
	}
	load.check()
}

func TestSemantics(t *testing.T) {
	runSharedTests(t, localcluster.Options{Settings: map[string]any{"deadlock_timeout": "200ms"}}, map[string]func(*testCluster, loftlock.Resource){
		"CompatibilityMatrix":   checkCompatibilityMatrix,
		"IndependentResources":  checkIndependentResources,
		"FileLocks":             checkFileLocks,
		"Conversion":            checkConversion,
		"ConversionDeadlock":    checkConversionDeadlock,
		"DeadlockAcrossNodes":   checkDeadlockAcrossNodes,
		"Timeout":               checkTimeout,
		"QueueOrder":            checkQueueOrder,
		"BlockingNotification":  checkBlockingNotification,
		"ValueBlock":            checkValueBlock,
		"ClosedConnection":      checkClosedConnection,
		"UnlockIsVisibleAtOnce": checkUnlockIsVisibleAtOnce,
		"Pipelining":            checkPipelining,
	})
}

func checkCompatibilityMatrix(c *testCluster, target loftlock.Resource) {
	// The rows and columns are NL, CR, CW, PR, PW and EX.
	matrix := []string{"111111", "111110", "111000", "110100", "110000", "100000"}
	ctx, holder := c.newContext(), c.dial(1)
	for _, requester := range []*loftlock.Client{holder, c.dial(2), c.dial(3)} {
		for heldMode, row := range matrix {
			held, err := holder.Lock(ctx, target, loftlock.NL+loftlock.Mode(heldMode))
			c.require(err)
			for mode, isCompatible := range row {
				lock, err := requester.TryLock(ctx, target, loftlock.NL+loftlock.Mode(mode))
				if err == nil {
					c.unlock(lock)
				}
				if isCompatible == '1' && err != nil || isCompatible == '0' && !errors.Is(err, loftlock.ErrWouldBlock) {
					c.t.Errorf("TryLock(%v) on node %d while %v is held: error = %v", loftlock.NL+loftlock.Mode(mode), requester.Node(), held.Mode(), err)
				}
			}
			c.unlock(held)
		}
	}
}

func checkIndependentResources(c *testCluster, target loftlock.Resource) {
	name := target.Name
	resources := []loftlock.Resource{
		{Name: name, Kind: loftlock.Meta}, {Name: name, Kind: loftlock.Write}, {Name: name, Kind: loftlock.Open},
		{Name: name, Lockspace: "other"},
		{Name: name + ".1001.exr"}, {Name: name + ".1002.exr"}, {Name: name + ".01001.exr"}, {Name: name + ".10.exr"}, {Name: name + ".1001.EXR"},
		{Name: name + "\x00\xff\n"}, {Name: name + strings.Repeat("7", loftlock.MaxNameLength-len(name))},
	}
	for _, resource := range resources {
		c.lock(1, resource, loftlock.EX, loftlock.NoWait())
	}
	for _, resource := range resources {
		c.requireBlocked(2, resource)
	}
}

func checkFileLocks(c *testCluster, target loftlock.Resource) {
	ctx, client := c.newContext(), c.dial(2)
	file := loftlock.File{Path: target.Name + "/a/b"}
	sameFile := loftlock.File{Path: target.Name + "//a/./b"}
	modes := loftlock.FileModes{loftlock.Meta: loftlock.EX, loftlock.Write: loftlock.EX, loftlock.Open: loftlock.EX}
	open := c.lock(1, file.Resource(loftlock.Open), loftlock.PR)
	_, err := client.LockFile(ctx, sameFile, modes, loftlock.NoWait())
	requireErrorIs(c.t, err, loftlock.ErrWouldBlock)
	c.unlock(c.lock(3, file.Resource(loftlock.Meta), loftlock.EX))
	c.unlock(c.lock(3, file.Resource(loftlock.Write), loftlock.EX))

	c.unlock(open)
	locks, err := client.LockFile(ctx, sameFile, modes)
	c.require(err)
	for kind := range locks {
		c.requireBlocked(3, file.Resource(loftlock.Kind(kind)))
	}
	c.require(locks.Unlock(ctx))
	_, err = c.dial(3).LockFile(ctx, file, modes, loftlock.NoWait())
	c.require(err)
}

func checkConversion(c *testCluster, target loftlock.Resource) {
	ctx := c.newContext()
	lock, reader := c.lock(1, target, loftlock.PR), c.lock(2, target, loftlock.PR)
	requireErrorIs(c.t, lock.Convert(ctx, loftlock.EX, loftlock.NoWait()), loftlock.ErrWouldBlock)
	conversion := c.enqueueConversion(lock, loftlock.EX)
	if lock.Mode() != loftlock.PR {
		c.t.Fatalf("mode = %v during a conversion, expected PR", lock.Mode())
	}
	c.unlock(reader)
	sequence := conversion.waitForGrant().Sequence()
	if lock.Mode() != loftlock.EX || sequence <= reader.Sequence() {
		c.t.Fatalf("mode %v with sequence %d, expected EX above %d", lock.Mode(), sequence, reader.Sequence())
	}
	nextReader := c.enqueue(3, target, loftlock.PR)
	c.require(lock.Convert(ctx, loftlock.PR))
	nextReader.waitForGrant()
	if lock.Sequence() != sequence {
		c.t.Errorf("sequence = %d after a down-conversion, expected %d", lock.Sequence(), sequence)
	}
}

func checkConversionDeadlock(c *testCluster, target loftlock.Resource) {
	first, second := c.lock(1, target, loftlock.PR), c.lock(2, target, loftlock.PR)
	conversion := c.enqueueConversion(first, loftlock.EX)
	requireErrorIs(c.t, second.Convert(c.newContext(), loftlock.EX), loftlock.ErrDeadlock)
	if second.Mode() != loftlock.PR || !second.Valid() {
		c.t.Fatalf("mode = %v after a deadlock, expected a valid PR", second.Mode())
	}
	demoted := make(chan error, 1)
	go func() { demoted <- second.Convert(c.t.Context(), loftlock.EX, loftlock.DemoteOnDeadlock()) }()
	c.unlock(conversion.waitForGrant())
	c.require(receive(c.t, demoted))
	if !second.WasDemoted() {
		c.t.Error("WasDemoted = false, expected true")
	}
}

func checkDeadlockAcrossNodes(c *testCluster, target loftlock.Resource) {
	const ownerCount = 3
	owner := loftlock.WithOwner(1)
	getResource := func(index int) loftlock.Resource { return newResource(fmt.Sprint(target.Name, "/", index%ownerCount)) }
	var clients []*loftlock.Client
	for index := range ownerCount {
		clients = append(clients, c.dial(index+1))
		_, err := clients[index].Lock(c.newContext(), getResource(index), loftlock.EX, owner)
		c.require(err)
	}
	results := make(chan error, ownerCount)
	for index, client := range clients {
		go func() {
			_, err := client.Lock(c.t.Context(), getResource(index+1), loftlock.EX, owner)
			results <- err
			_ = client.Close()
		}()
	}
	requireErrorIs(c.t, receive(c.t, results), loftlock.ErrDeadlock)
	for range ownerCount - 1 {
		c.require(receive(c.t, results))
	}
}

func checkTimeout(c *testCluster, target loftlock.Resource) {
	c.lock(1, target, loftlock.PR)
	ctx, cancel := context.WithTimeout(c.newContext(), 100*time.Millisecond)
	defer cancel()
	_, err := c.dial(2).Lock(ctx, target, loftlock.EX)
	requireErrorIs(c.t, err, context.DeadlineExceeded)
	c.lock(3, target, loftlock.PR) // A remaining EX waiter would block it.

	writer := c.enqueue(2, target, loftlock.EX)
	reader := c.enqueue(3, target, loftlock.PR)
	writer.request.Cancel()
	requireErrorIs(c.t, writer.waitForResult().Err, context.Canceled)
	reader.waitForGrant()
}

func checkQueueOrder(c *testCluster, target loftlock.Resource) {
	lock := c.lock(1, target, loftlock.EX)
	waiters := c.enqueueAlternating(target, 2, 3, 1, 3, 2, 1)
	dump := c.getLocks(2, target)
	if len(dump.Granted) != 1 || dump.Granted[0].Sequence != lock.Sequence() || int(dump.Granted[0].PID) != os.Getpid() || len(dump.Waiting) != len(waiters) {
		c.t.Fatalf("dump = %+v, expected this process as the holder and %d waiters", dump, len(waiters))
	}
	for index, entry := range dump.Waiting {
		if entry.Ticket != waiters[index].ticket {
			c.t.Errorf("waiter %d has ticket %d in the dump, expected %d", index, entry.Ticket, waiters[index].ticket)
		}
	}
	c.requireGrantOrder(lock, waiters)
}

// enqueueAlternating queues one request on each of nodes, in PR and EX by turns.
func (c *testCluster) enqueueAlternating(target loftlock.Resource, nodes ...int) (waiters []*waiter) {
	c.t.Helper()
	for index, node := range nodes {
		waiters = append(waiters, c.enqueue(node, target, []loftlock.Mode{loftlock.PR, loftlock.EX}[index%2]))
	}
	return waiters
}

// requireGrantOrder releases lock and checks that waiters are granted one after another.
func (c *testCluster) requireGrantOrder(lock *loftlock.Lock, waiters []*waiter) {
	c.t.Helper()
	for index, next := range waiters {
		for _, later := range waiters[index:] {
			later.requireWaiting(0)
		}
		sequence := lock.Sequence()
		c.unlock(lock)
		if lock = next.waitForGrant(); lock.Sequence() <= sequence {
			c.t.Fatalf("waiter %d has sequence %d, expected more than %d", index, lock.Sequence(), sequence)
		}
	}
	c.unlock(lock)
}

func checkBlockingNotification(c *testCluster, target loftlock.Resource) {
	modes := make(chan loftlock.Mode, 1)
	for _, node := range c.listNodes() {
		c.lock(node, target, loftlock.PR, loftlock.OnBlocking(func(lock *loftlock.Lock, mode loftlock.Mode) {
			sendIfEmpty(modes, mode)
			_ = lock.UnlockAsync() // A repeated notification finds it released.
		}))
	}
	c.lock(2, target, loftlock.PW)
	if mode := receive(c.t, modes); mode != loftlock.PW {
		c.t.Errorf("notified mode = %v, expected PW", mode)
	}
}

func checkValueBlock(c *testCluster, target loftlock.Resource) {
	c.lock(3, target, loftlock.NL)
	writer := c.lock(1, target, loftlock.PW, loftlock.WithValue())
	if _, isValid := writer.Value(); isValid {
		c.t.Error("the value block is valid before its first write")
	}
	expected := loftlock.Value{0: 1, loftlock.ValueSize - 1: 2}
	c.require(writer.SetValue(expected))
	c.unlock(writer)
	for _, master := range c.listNodes() {
		c.pin(target, master)
		reader := c.lock(2, target, loftlock.PR, loftlock.WithValue())
		if value, isValid := reader.Value(); !isValid || value != expected {
			c.t.Errorf("master %d: value = %v, valid = %v, expected %v", master, value, isValid, expected)
		}
		requireErrorIs(c.t, reader.SetValue(expected), loftlock.ErrInvalid)
		c.unlock(reader)
	}
}

func checkClosedConnection(c *testCluster, target loftlock.Resource) {
	client := c.dial(1)
	lock, err := client.Lock(c.newContext(), target, loftlock.EX)
	c.require(err)
	next := c.enqueue(2, target, loftlock.EX)
	c.require(client.Close())
	next.waitForGrant()
	receive(c.t, lock.Lost())
	if lock.Valid() {
		c.t.Error("the lock is valid after Close")
	}
}

func checkUnlockIsVisibleAtOnce(c *testCluster, target loftlock.Resource) {
	ctx, clients := c.newContext(), []*loftlock.Client{c.dial(1), c.dial(2), c.dial(3)}
	for index := range 200 {
		lock, err := clients[index%len(clients)].TryLock(ctx, target, loftlock.EX)
		c.require(err)
		c.require(lock.Unlock(ctx))
	}
}

func checkPipelining(c *testCluster, target loftlock.Resource) {
	const lockCount = 5000
	getResource := func(index int) loftlock.Resource { return newResource(fmt.Sprintf("%s/%05d", target.Name, index)) }
	results := make(chan loftlock.Result, lockCount)
	for _, step := range []struct {
		node     int
		expected error
	}{{1, nil}, {2, loftlock.ErrWouldBlock}} {
		client := c.dial(step.node)
		for index := range lockCount {
			_, err := client.LockAsync(getResource(index), loftlock.EX, func(result loftlock.Result) { results <- result }, loftlock.NoWait())
			c.require(err)
		}
		for range lockCount {
			requireErrorIs(c.t, receive(c.t, results).Err, step.expected)
		}
	}
}

func TestCapRefusesNewLocksAndKeepsOldOnes(t *testing.T) {
	const capBytes = 8 << 20
	c := startCluster(t, localcluster.Options{MemoryCap: capBytes})
	target := newResource("/held")
	held := c.lock(1, target, loftlock.EX)
	ctx, scanner := c.newContext(), c.dial(1)
	var refusal *loftlock.MemoryLimitError
	for index := 0; refusal == nil; index++ {
		_, err := scanner.Lock(ctx, newResource(fmt.Sprintf("/%d/%s", index, strings.Repeat("x", 4000))), loftlock.PR)
		if !errors.As(err, &refusal) {
			c.require(err)
		}
	}
	if refusal.RetryAfter <= 0 {
		t.Errorf("RetryAfter = %v, expected a positive hint", refusal.RetryAfter)
	}
	c.require(held.Convert(ctx, loftlock.PR))
	c.require(scanner.Close())
	c.waitUntil("node 1 admits a lock again", func() bool {
		client := c.dial(1)
		defer client.Close()
		_, err := client.Lock(ctx, newResource("/new/"+strings.Repeat("x", 4000)), loftlock.EX)
		return err == nil
	})
	c.requireRetained(held, target, 2)
	for _, node := range c.listNodes() {
		if peakBytes := c.getNodeStatus(node).Engine.PeakBytes; peakBytes > capBytes {
			t.Errorf("node %d used %d bytes, expected at most %d", node, peakBytes, capBytes)
		}
	}
}
