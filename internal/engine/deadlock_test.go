package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// expectOneVictim requires that exactly one request fails, as a deadlock, within ten timeouts.
func (c *testCluster) expectOneVictim() {
	c.t.Helper()
	if events := c.advanceTime(10 * time.Second); len(events) != 1 || events[0].Status != wire.StatusDeadlock {
		c.t.Fatalf("the events are %s, expected one deadlock", formatEvents(events))
	}
}

// closeCycle has owner 1 of the first two nodes each hold one name and wait for the other's.
func (c *testCluster) closeCycle(heldMode resource.Mode, beforeLastRequest func()) {
	c.lockAs(0, 1, 1, "a", heldMode)
	c.lockAs(1, 1, 1, "b", heldMode)
	c.expectEvents(wire.EventGranted, 2)
	c.lockAs(0, 1, 1, "b", resource.EX)
	c.expectEvents(0, 0)
	beforeLastRequest()
	c.lockAs(1, 1, 1, "a", resource.EX)
}

func TestDeadlockOfOwnerWithAnotherRequest(t *testing.T) {
	for _, isOtherGranted := range []bool{false, true} {
		c := newTestCluster(t, 3, 16<<20, firstNodeMasters)
		c.closeCycle(resource.EX, func() {
			c.lock(2, 1, []byte("other"), resource.EX, 0)
			handle := c.expectEvent(wire.EventGranted).Grants[0].Handle
			c.lockAs(0, 2, 1, "other", resource.EX)
			c.expectEvents(0, 0)
			if isOtherGranted {
				c.unlock(2, handle)
				c.expectEvent(wire.EventGranted)
			}
		})
		c.expectOneVictim()
	}
}

func TestDeadlockAmongManyHolders(t *testing.T) {
	const holderCount = 10_000
	c := newTestCluster(t, 2, 32<<20, firstNodeMasters)
	addHolders := func(firstOwner int) {
		for owner := firstOwner; owner < firstOwner+holderCount; owner++ {
			c.lockAs(1, owner, owner, string(rune('a'+owner%2)), resource.PR)
		}
		c.expectEvents(wire.EventGranted, holderCount)
	}
	addHolders(10)
	c.lockAs(1, 1, 1, "a", resource.PR)
	c.lockAs(1, 2, 2, "b", resource.PR)
	c.expectEvents(wire.EventGranted, 2)
	addHolders(10 + holderCount)
	c.lockAs(1, 1, 1, "b", resource.EX)
	c.lockAs(1, 2, 2, "a", resource.EX)
	c.expectOneVictim()
}

func TestDeadlockOfLongRing(t *testing.T) {
	skipUnderRaceDetector(t)
	t.Parallel()
	const ownerCount, nodeCount = 1100, 4
	c := newTestCluster(t, nodeCount, 64<<20, firstNodeMasters)
	formatName := func(index int) string { return fmt.Sprintf("%d/x", index%ownerCount) }
	for index := range ownerCount {
		c.lockAs(index%nodeCount, index, 1+index, formatName(index), resource.EX)
	}
	c.expectEvents(wire.EventGranted, ownerCount)
	for index := ownerCount - 1; index >= 0; index-- { // so that each probe passes all older requests
		c.lockAs(index%nodeCount, index, 1+index, formatName(index+1), resource.EX)
		c.exchange()
	}
	c.expectOneVictim()
}

// Each search has width^layerCount paths.
func TestDeadlockOfLayersWithSharedHolders(t *testing.T) {
	skipUnderRaceDetector(t)
	t.Parallel()
	const width, layerCount, nodeCount, maxWork = 6, 60, 5, 200_000_000
	c := newTestCluster(t, nodeCount, 64<<20, firstNodeMasters)
	formatName := func(layer int) string { return fmt.Sprintf("%d/x", layer%layerCount) }
	for index := range width * layerCount {
		c.lockAs(index%nodeCount, index, 1+index, formatName(index/width), resource.PR)
	}
	c.expectEvents(wire.EventGranted, width*layerCount)
	for index := width*layerCount - 1; index >= 0; index-- {
		c.lockAs(index%nodeCount, index, 1+index, formatName(index/width+1), resource.EX)
		c.exchange()
	}
	c.maxTotalWork = c.countWork() + maxWork
	if events := c.advanceTime(1500 * time.Millisecond); len(events) == 0 || events[0].Status != wire.StatusDeadlock {
		t.Fatalf("the events are %s, expected a deadlock", formatEvents(events))
	}
}
