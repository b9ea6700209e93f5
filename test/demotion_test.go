package test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// silentNode is no voter in a cluster of that many nodes.
const silentNode = 5

// findDemotion returns what node 1 knows of silentNode's demotions.
func (c *testCluster) findDemotion() loftlock.DemotionStatus {
	c.t.Helper()
	demotions := c.getStatus(1).Demotions
	if index := slices.IndexFunc(demotions, func(d loftlock.DemotionStatus) bool { return d.Node == silentNode }); index >= 0 {
		return demotions[index]
	}
	return loftlock.DemotionStatus{}
}

// findForeignName returns a resource whose directory is not silentNode.
func (c *testCluster) findForeignName(prefix string) loftlock.Resource {
	c.t.Helper()
	client := c.dial(1)
	for index := 0; ; index++ {
		target := newResource(fmt.Sprintf("%s/%d/file", prefix, index))
		location, err := client.GetLocation(c.newContext(), target)
		c.require(err)
		if location.DirectoryNode != silentNode {
			return target
		}
	}
}

// lockUnusedNames requests names of all shards through node 1, and returns once they are granted. A fifth are in the shards of silentNode.
func (c *testCluster) lockUnusedNames(prefix string) {
	c.t.Helper()
	const nameCount = 400
	client := c.dial(1)
	defer client.Close()
	ctx, cancel := context.WithCancel(c.newContext())
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	var grantCount atomic.Int64
	for index := range nameCount {
		requests.Go(func() {
			if _, err := client.Lock(ctx, newResource(fmt.Sprintf("%s/%d/name", prefix, index)), loftlock.EX); err == nil {
				grantCount.Add(1)
			}
		})
	}
	c.waitUntil("the unused names are granted", func() bool { return grantCount.Load() == nameCount })
}

func TestUnfencedNodeBlocksOnlyWhatItMayHold(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: silentNode})
	c.require(c.SetFenceFault(silentNode, localcluster.FenceFails))
	held, heldLocally := c.findForeignName("/held"), c.findForeignName("/held-locally")
	mastered, shared := c.findForeignName("/mastered"), c.findForeignName("/shared")
	c.lock(silentNode, held, loftlock.EX)
	c.pin(held, 2)
	c.lock(silentNode, heldLocally, loftlock.EX)
	c.pin(heldLocally, silentNode)
	first := c.lock(2, mastered, loftlock.EX)
	c.pin(mastered, silentNode)
	second := c.enqueue(3, mastered, loftlock.EX)
	c.lock(2, shared, loftlock.PR)
	c.pin(shared, silentNode)
	c.lock(silentNode, shared, loftlock.PR)
	c.readRepeatedly(shared)

	c.require(c.PauseNode(silentNode))
	c.lockUnusedNames("/unused")
	c.unlock(first)
	if granted := second.waitForGrant(); granted.Sequence() <= first.Sequence() {
		t.Errorf("sequence number %d follows %d", granted.Sequence(), first.Sequence())
	}
	c.unlock(c.lock(4, shared, loftlock.PR))

	var grantCount atomic.Int64
	for _, target := range []loftlock.Resource{held, heldLocally} {
		client := c.dial(1)
		go func() {
			if _, err := client.Lock(t.Context(), target, loftlock.PR); err == nil {
				grantCount.Add(1)
			}
		}()
	}
	c.waitForFence(1, silentNode, hasFailed)
	output := requireCommand(t, "status", "--socket", c.GetSocketPath(1))
	requireContains(t, output, "node 5 (node-5) is demoted since ")
	requireContains(t, output, "1 parked requests")
	c.lockUnusedNames("/unused-after-death")
	if count := grantCount.Load(); count != 0 {
		t.Fatalf("%d of the unfenced node's locks were granted to another", count)
	}
	c.require(c.SetFenceFault(silentNode, localcluster.FenceWorks))
	c.waitUntil("the fenced node's locks are granted", func() bool { return grantCount.Load() == 2 })
}

// readRepeatedly shows the master of target that other nodes read its group.
func (c *testCluster) readRepeatedly(target loftlock.Resource) {
	c.t.Helper()
	clients := []*loftlock.Client{c.dial(1), c.dial(2), c.dial(3)}
	for deadline := time.Now().Add(2 * observationTime); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		for _, client := range clients {
			lock, err := client.Lock(c.newContext(), target, loftlock.PR)
			c.require(err)
			c.unlock(lock)
		}
	}
}

func TestWrongDemotionLosesNothing(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: silentNode, FailureTimeout: 15 * time.Second})
	target, value := newResource("/queue/file"), loftlock.Value{42}
	valueHolder := c.lock(4, target, loftlock.NL)
	c.pin(target, silentNode)
	writer := c.lock(2, target, loftlock.EX, loftlock.WithValue())
	c.require(writer.SetValue(value))
	c.unlock(writer)
	holder := c.lock(silentNode, target, loftlock.EX)
	first, second := c.enqueue(3, target, loftlock.EX, loftlock.WithValue()), c.enqueue(2, target, loftlock.EX)
	load := c.startLoad()

	for round := range 2 {
		load.recordOutage(func() {
			c.require(c.PauseNode(silentNode))
			c.lockUnusedNames(fmt.Sprint("/unused-", round))
			if c.findDemotion().DemotedSince.IsZero() {
				t.Errorf("node %d is not demoted in round %d", silentNode, round)
			}
			c.require(c.ResumeNode(silentNode))
			c.waitUntil("the node is promoted", func() bool { return c.findDemotion().DemotedSince.IsZero() })
		})
		c.requireRetained(holder, target, 1)
		first.requireWaiting(observationTime)
	}
	if count := c.findDemotion().RecentCount; count < 2 {
		t.Errorf("the status shows %d recent demotions, expected 2", count)
	}

	c.unlock(holder)
	granted := first.waitForGrant()
	if actual, isValid := granted.Value(); !isValid || actual != value || granted.Sequence() <= holder.Sequence() {
		t.Errorf("value = %q, valid = %t, and sequence number %d follows %d", actual, isValid, granted.Sequence(), holder.Sequence())
	}
	c.unlock(granted)
	second.waitForGrant()
	c.unlock(valueHolder)
	load.check()
}

func TestQueriesForASilentNodeDoNotDelayTheirConnection(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: silentNode, MemoryCap: 2 << 20})
	c.require(c.SetFenceFault(silentNode, localcluster.FenceFails))
	held, released := c.findForeignName("/held"), c.findForeignName("/released")
	c.lock(silentNode, held, loftlock.EX)
	c.pin(held, silentNode)
	client, ctx := c.dial(1), c.newContext()
	lock, err := client.Lock(ctx, released, loftlock.EX)
	c.require(err)
	c.pin(released, 2)
	next := c.enqueue(3, released, loftlock.EX)

	c.require(c.PauseNode(silentNode))
	const queryCount = 60 // Two at a time, each until its timeout, would outlast the test's.
	results := make(chan error, queryCount)
	for range queryCount {
		go func() { results <- client.MoveGroup(ctx, held, 2) }()
	}
	requireErrorIs(t, receive(t, results), loftlock.ErrUnavailable)
	c.unlock(lock)
	next.waitForGrant()
}
