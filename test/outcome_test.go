package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

func TestFencedWaiterNeverSeesValidGrant(t *testing.T) {
	// Lease fencing leaves the daemon alive, so the grant in transit reaches it after the fence.
	c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout, FenceMethod: string(fence.MethodLease)})
	target := newResource("/contended")
	master, others := c.findCoordinator()
	lock := c.lock(master, target, loftlock.EX)
	c.pin(target, master)
	fenced, client := others[0], c.dial(others[0])
	isValid := make(chan bool, 1)
	_, err := client.LockAsync(target, loftlock.EX, func(result loftlock.Result) { isValid <- result.Err == nil && result.Lock.Valid() })
	c.require(err)
	c.waitUntilEntryCounts(master, target, 1, 1)
	next := c.enqueue(others[1], target, loftlock.EX)

	c.require(c.PauseNode(fenced))
	c.require(lock.UnlockAsync())
	next.waitForGrant()
	c.require(c.ResumeNode(fenced))
	if receive(t, isValid) {
		t.Error("the fenced waiter saw a valid grant")
	}
	if dump := c.getLocks(master, target); len(dump.Granted) != 1 || len(dump.Waiting) != 0 {
		t.Errorf("dump = %+v, expected only the new holder", dump)
	}
}

func TestCancelWhileGrantIsInTransit(t *testing.T) {
	c := startCluster(t, localcluster.Options{UseProxies: true})
	target := newResource("/contended")
	_, others := c.findCoordinator()
	master, requester := others[0], others[1]
	lock := c.lock(master, target, loftlock.EX)
	c.pin(target, master)
	ctx, cancel := context.WithCancel(c.newContext())
	defer cancel()
	client, result := c.dial(requester), make(chan error, 1)
	go func() {
		_, err := client.Lock(ctx, target, loftlock.EX)
		result <- err
	}()
	c.waitUntilEntryCounts(master, target, 1, 1)

	c.require(c.BlockLink(master, requester))
	c.unlock(lock)
	c.requireBlocked(master, target) // The master has granted the lock.
	cancel()
	requireErrorIs(t, receive(t, result), context.Canceled)
	c.require(c.Heal())
	c.waitUntilEntryCounts(master, target, 0, 0)
	c.lock(master, target, loftlock.EX, loftlock.NoWait())
}

func TestUnfencedNodeKeepsItsLocksWhileAnotherIsFenced(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 5})
	const fenced, unfenced = 4, 5
	load := c.startLoad()
	var successors []*waiter
	// The fenced node is the only other one that knows of the first lock.
	for _, master := range []int{fenced, unfenced, 1} {
		target := newResource(fmt.Sprint("/mastered-by/", master))
		c.startHolder(unfenced, target).waitForGrant()
		c.pin(target, master)
		successors = append(successors, c.enqueue(2, target, loftlock.EX))
	}
	load.recordOutage(func() {
		c.require(c.SetFenceFault(unfenced, localcluster.FenceFails))
		c.require(errors.Join(c.KillNode(unfenced), c.KillNode(fenced)))
		c.waitUntil("only the node whose fence fails remains", func() bool {
			status := c.getStatus(1)
			return len(status.Nodes) == 4 && len(status.Fences) == 1 && status.Fences[0].Node == unfenced && hasFailed(status.Fences[0])
		})
		time.Sleep(2 * observationTime)
		for _, successor := range successors {
			successor.requireWaiting(0)
		}
		c.require(c.SetFenceFault(unfenced, localcluster.FenceWorks))
	})
	for _, successor := range successors {
		successor.waitForGrant()
	}
	load.check(fenced, unfenced)
}

// competitor takes a lock that conflicts with EX, calls whileHolding and gives
// the lock up, again and again until an error.
type competitor func(ctx context.Context, client *loftlock.Client, target loftlock.Resource, whileHolding func()) error

func readRepeatedly(ctx context.Context, client *loftlock.Client, target loftlock.Resource, whileHolding func()) error {
	for {
		lock, err := client.Lock(ctx, target, loftlock.PR)
		if err != nil {
			return err
		}
		whileHolding()
		if err := errors.Join(lock.UnlockAsync(), ctx.Err()); err != nil {
			return err
		}
	}
}

func convertRepeatedly(ctx context.Context, client *loftlock.Client, target loftlock.Resource, whileHolding func()) error {
	lock, err := client.Lock(ctx, target, loftlock.NL)
	for err == nil {
		if err = lock.Convert(ctx, loftlock.EX); err == nil {
			whileHolding()
			err = errors.Join(lock.Convert(ctx, loftlock.NL), ctx.Err())
		}
	}
	return err
}

func TestQueuedWriterIsNotStarved(t *testing.T) {
	t.Parallel()
	for name, compete := range map[string]competitor{"OverlappingReaders": readRepeatedly, "ConvertersBetweenNLAndEX": convertRepeatedly} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{NodeCount: 5})
			target := newResource("/contended")
			blocker := c.lock(3, target, loftlock.PR)
			writer := c.enqueue(3, target, loftlock.EX)
			ctx, cancel := context.WithCancel(c.newContext())
			var competitors sync.WaitGroup
			defer competitors.Wait()
			defer cancel()
			var grantCount atomic.Int64
			for _, node := range []int{1, 2} {
				client := c.dial(node)
				competitors.Go(func() {
					err := compete(ctx, client, target, func() {
						grantCount.Add(1)
						time.Sleep(5 * time.Millisecond)
					})
					if ctx.Err() == nil {
						t.Errorf("competitor on node %d: %v", node, err)
					}
				})
			}
			// The competitors queue behind the writer, and stay there across a migration and the master's death.
			c.waitUntil("the competitors wait", func() bool { return len(c.getLocks(3, target).Waiting) == 3 })
			c.pin(target, 4)
			c.pin(target, 5)
			c.require(c.KillNode(5))
			c.waitUntilMembers(1, 2, 3, 4)
			c.unlock(blocker)
			lock := writer.waitForGrant()
			if count := grantCount.Load(); count != 0 {
				t.Fatalf("%d later requests were granted before the writer", count)
			}
			c.unlock(lock)

			// Now the competitors always hold or await the lock, and the writer must still get its turns.
			client := c.dial(3)
			for round := range 20 {
				expectedCount := grantCount.Load() + 4
				c.waitUntil("the competitors are granted", func() bool { return grantCount.Load() >= expectedCount })
				c.require(client.MoveGroup(ctx, target, uint32(round%4+1)))
				lock, err := client.Lock(ctx, target, loftlock.EX)
				c.require(err)
				c.unlock(lock)
			}
		})
	}
}

func TestSequenceNumbersRise(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4})
	target := newResource("/counted")
	var previous uint64
	requireHigherSequence := func(node int, event string) {
		t.Helper()
		lock := c.lock(node, target, loftlock.EX)
		if lock.Sequence() <= previous {
			t.Fatalf("sequence = %d after %s, expected more than %d", lock.Sequence(), event, previous)
		}
		previous = lock.Sequence()
		c.unlock(lock)
	}
	// Local grants advance the master's clock without any message to the other nodes.
	advanceClock := func(node int) {
		for range 50 {
			requireHigherSequence(node, "a release")
		}
	}
	advanceClock(1)
	c.waitUntil("the group is freed", func() bool { return c.getLocks(1, target).MasterNode == 0 })
	requireHigherSequence(2, "the resource was freed")

	c.lock(1, target, loftlock.NL)
	c.pin(target, 3)
	advanceClock(3)
	c.pin(target, 4)
	requireHigherSequence(4, "a migration")
	advanceClock(4)
	c.require(c.KillNode(4))
	requireHigherSequence(2, "the master's death")
	c.require(c.RestartCluster(c.newContext()))
	requireHigherSequence(3, "a restart of the cluster")
}

func TestPostFenceCommandPrecedesRegrant(t *testing.T) {
	directory := t.TempDir()
	startedPath, releasePath := filepath.Join(directory, "started"), filepath.Join(directory, "release")
	script := writeScript(t, `echo "$LOFTLOCK_NODE" > "$1"; until [ -e "$2" ]; do sleep 0.05; done`)
	c := startCluster(t, localcluster.Options{Settings: map[string]any{"fence.post_fence_command": []string{script, startedPath, releasePath}}})
	target := newResource("/journaled")
	c.lock(2, target, loftlock.NL)
	c.pin(target, 2)
	first := c.lock(1, target, loftlock.EX)
	c.require(first.SetValue(loftlock.Value{1}))
	c.unlock(first)
	if _, isValid := c.lock(3, target, loftlock.EX, loftlock.WithValue()).Value(); !isValid {
		t.Fatal("the value block is invalid before the failure")
	}
	next := c.enqueue(1, target, loftlock.EX, loftlock.WithValue())

	c.require(c.KillNode(3))
	c.waitUntil("post_fence_command runs for node 3", func() bool {
		content, _ := os.ReadFile(startedPath)
		return string(content) == "3\n"
	})
	next.requireWaiting(observationTime)
	c.require(os.WriteFile(releasePath, nil, 0o600))
	if _, isValid := next.waitForGrant().Value(); isValid {
		t.Error("the value block is valid after its writer's node died")
	}
}
