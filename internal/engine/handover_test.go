package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// storeValues has the first node keep PR on names with value blocks, most of which it masters.
func (c *testCluster) storeValues(firstIndex, count int) {
	for index := firstIndex; index < firstIndex+count; index++ {
		c.storeValue(index, fmt.Appendf(nil, "/%d/name", index))
	}
}

func (c *testCluster) storeValue(id int, name []byte) {
	c.lock(0, id, name, resource.EX, wire.FlagValue)
	for _, event := range c.exchange() {
		c.send(0, wire.Request{Type: wire.RequestDowngrade, Handle: event.Grants[0].Handle, Mode: resource.PR, Value: &resource.Value{1}})
	}
}

// finishHandover returns the number of groups with value blocks that the first node has kept.
func (c *testCluster) finishHandover(timeout time.Duration) (keptCount int) {
	c.t.Helper()
	first := c.engines[0]
	for deadline := c.now + timeout; !first.PollHandover(); c.exchange() {
		first.SetLease(first.node.LeaseDeadline)
		if c.now += 5 * time.Millisecond; c.now > deadline {
			c.t.Fatalf("the handover has not ended after %v beside %d exited peers", timeout, len(c.removed))
		}
	}
	for _, group := range first.ListGroupCopies() {
		key := []byte(group.Key)
		if first.master.HasUniqueState(first.node.Groups.Get(first.node.Groups.Find(resource.HashKey(key), key)).Copy) {
			keptCount++
		}
	}
	return keptCount
}

// The daemons that have exited may be started only after this one's exit.
func TestHandoverDoesNotWaitForExitedPeers(t *testing.T) {
	for _, exitedCount := range []int{1, 2, 15} {
		c := newShardedTestCluster(t, 16, 4, 16<<20, placement.Options{})
		c.storeValues(0, 20)
		c.removed = c.engines[1 : 1+exitedCount]
		c.finishHandover(3500 * time.Millisecond)
	}
}

func TestHandoverWaitsOnlyFromTheStartOfASilence(t *testing.T) {
	c := newShardedTestCluster(t, 4, 4, 16<<20, placement.Options{})
	c.storeValues(0, 20)
	c.removed = c.engines[1:]
	c.storeValues(20, 20)
	c.advanceTime(3 * time.Second)
	c.finishHandover(time.Second)
}

func TestHandoverOutlastsTwoSilentDirectories(t *testing.T) {
	c := newShardedTestCluster(t, 8, 4, 16<<20, placement.Options{})
	c.storeValues(0, 40)
	c.removed = c.engines[1:3]
	for range 400 {
		c.now += 5 * time.Millisecond
		if c.exchange(); c.engines[0].PollHandover() {
			t.Fatal("the handover has ended within 2 s")
		}
	}
	if c.removed = nil; c.finishHandover(time.Second) != 0 {
		t.Error("the node has kept groups with value blocks")
	}
}

func TestHandoverCoversLaterValues(t *testing.T) {
	c := newShardedTestCluster(t, 4, 4, 16<<20, placement.Options{})
	c.lock(0, 100, []byte("name"), resource.EX, 0)
	handle := c.expectEvent(wire.EventGranted).Grants[0].Handle
	c.finishHandover(time.Second)
	c.send(0, wire.Request{Type: wire.RequestDowngrade, Handle: handle, Mode: resource.NL, Value: &resource.Value{1}})
	c.storeValues(0, 20)
	if keptCount := c.finishHandover(time.Second); keptCount != 0 {
		t.Errorf("the node has kept %d groups with value blocks", keptCount)
	}
}

// The link's credit covers only a few offers of such groups in each pass.
func TestHandoverMovesManyGroupsWithLongNames(t *testing.T) {
	c := newShardedTestCluster(t, 2, 2, 256<<20, placement.Options{})
	for index := range 3000 {
		c.storeValue(index, fmt.Appendf(nil, "/%d/%s/name", index, strings.Repeat("n", 4000)))
	}
	for pollCount := 0; !c.engines[0].PollHandover() && pollCount < 1000; pollCount++ {
		c.now += 5 * time.Millisecond
		c.stalled = c.engines[1] // The peer answers after the pass.
		c.exchange()
		c.resume()
		c.exchange()
	}
	if keptCount := c.finishHandover(time.Second); keptCount != 0 {
		t.Errorf("the node has kept %d groups with value blocks", keptCount)
	}
}

func TestHandoverFindsTheOnlyNodeThatStays(t *testing.T) {
	c := newShardedTestCluster(t, 8, 4, 16<<20, placement.Options{})
	c.storeValues(0, 100)
	for _, e := range c.engines[2:] {
		e.master.IsHandingOver = true
	}
	if keptCount := c.finishHandover(time.Second); keptCount != 0 {
		t.Errorf("the node has kept %d groups with value blocks", keptCount)
	}
}

func TestHandoverBesideAnExitedPeerKeepsValues(t *testing.T) {
	knownissue.ExpectFailure(t, "groups with value blocks")
	c := newShardedTestCluster(t, 4, 4, 16<<20, placement.Options{})
	c.storeValues(0, 20)
	c.removed = c.engines[1:2]
	if keptCount := c.finishHandover(10 * time.Second); keptCount != 0 {
		t.Errorf("the node has kept %d groups with value blocks", keptCount)
	}
}
