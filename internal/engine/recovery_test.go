package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A bucket that splits behind the cursor of a scan makes it visit an orphan twice.
// If that orphan then fits nowhere, its directory entry must stay.
func TestUnmasteredGroupsSurviveIndexGrowth(t *testing.T) {
	const groupCount = 2048
	c := newTestCluster(t, 3, 16<<20, placement.Options{Disabled: true})
	directory := c.engines[0]
	formatName := func(index int) []byte { return fmt.Appendf(nil, "%d/x", index) }
	for index := range groupCount {
		directory.Remaster(wire.RemasterMove, nil, formatName(index), 3, func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		})
		c.exchange()
		c.lock(1, 1, formatName(index), resource.EX, 0)
		c.expectEvent(wire.EventGranted)
	}

	next := c.view
	next.Epoch, next.Members = 2, c.view.Members[:2]
	c.stalled, c.engines = c.engines[2], c.engines[:2]
	for _, survivor := range c.engines {
		survivor.ApplyView(c.addBackups(&next))
	}
	for directory.directory.CountRecovering() == 0 {
		directory.Run()
	}
	for index := range 100 {
		c.lock(0, index, formatName(groupCount+index), resource.EX, 0)
	}
	for _, survivor := range c.engines {
		marks := &survivor.node.Memory.Watermarks
		survivor.SetExternalBytes(marks.Rebuild - survivor.node.Memory.GetUsedBytes() + (marks.Records-marks.Rebuild)/2)
	}
	c.exchange()
	if directory.directory.CountUnmastered() == 0 {
		t.Fatal("no group is unmastered")
	}

	for _, survivor := range c.engines {
		survivor.SetExternalBytes(0)
	}
	c.advanceTime(5 * time.Second)
	for index := range groupCount {
		c.lock(0, groupCount, formatName(index), resource.EX, wire.FlagTry)
		if event := c.exchange()[0]; event.Type != wire.EventFailed || event.Status != wire.StatusWouldBlock {
			t.Fatalf("a try-lock of %s, which node 2 holds in EX, got event type %d with status %d", formatName(index), event.Type, event.Status)
		}
	}
}

// A report waits for room on one link at a time. If requests used up the window of
// recovery traffic, each wait would last a round trip and let only a few reports pass.
func TestRecoveryProceedsOnSaturatedLinks(t *testing.T) {
	const groupCount, maxRoundTripCount = 4000, 50
	c := newShardedTestCluster(t, 4, 2, 64<<20, placement.Options{Disabled: true})
	for index := range groupCount {
		name := fmt.Appendf(nil, "%d/x", index)
		c.engines[0].Remaster(wire.RemasterMove, nil, name, 4, func(error) {})
		c.exchange()
		c.lock(2, 1, name, resource.EX, 0)
		c.expectEvent(wire.EventGranted)
	}
	c.stalled, c.engines = c.engines[3], c.engines[:3]
	next := c.view
	next.Epoch, next.Members = 2, c.view.Members[:3]
	for _, survivor := range c.engines {
		survivor.ApplyView(c.addBackups(&next))
	}

	for count := 0; slices.ContainsFunc(c.engines, func(e *Engine) bool { return e.recovery.CountRecovering() > 0 }); count++ {
		if count == maxRoundTripCount {
			t.Fatalf("the recovery of %d groups has not ended after %d round trips", groupCount, count)
		}
		for _, sender := range c.engines {
			for _, receiver := range next.Members {
				for links := sender.node.Network; receiver.ID != sender.node.Self && links.HasCredit(receiver.ID, network.Request); {
					network.SendAs(links, receiver.ID, network.Request, network.Immediate, peer.Load{})
				}
			}
			for isBusy := true; isBusy; {
				isBusy = sender.Run() <= c.now
			}
			for _, id := range sender.TakeReadyPeers() {
				c.transfer(sender, c.engines[id-1])
			}
		}
	}
	if rebuiltCount := c.engines[0].master.Counters.RebuiltCount + c.engines[1].master.Counters.RebuiltCount; rebuiltCount != groupCount {
		t.Errorf("%d groups were rebuilt, expected %d", rebuiltCount, groupCount)
	}
}

func TestAwaitedGroupsAreRebuiltAheadOfThePacedRest(t *testing.T) {
	const groupCount, awaitedCount = 30_000, 1000
	c := newTestCluster(t, 4, 256<<20, placement.Options{Variant: experiment.Variant{Baseline: experiment.FirstUser}})
	formatName := func(index int) []byte { return fmt.Appendf(nil, "%d00", index) }
	for _, nodeIndex := range []int{3, 1} {
		for index := range groupCount {
			c.lock(nodeIndex, index, formatName(index), resource.PR, 0)
			c.expectEvent(wire.EventGranted)
		}
	}
	c.removeNode(3)
	for index := range awaitedCount {
		c.lock(2, index, formatName(index*groupCount/awaitedCount), resource.PR, 0)
	}
	c.expectEvents(wire.EventGranted, awaitedCount)
	if count := c.engines[0].GetLoadReport().RecoveringCount; count < groupCount/2 {
		t.Errorf("only %d of %d groups were left for later", count, groupCount)
	}
	if c.advanceTime(6 * time.Second); c.engines[0].GetLoadReport().RecoveringCount != 0 {
		t.Errorf("%d groups have no master after 6 s", c.engines[0].GetLoadReport().RecoveringCount)
	}
}

func TestRoundsOfIdleClusterConnectFewPairs(t *testing.T) {
	const nodeCount, maxPeerCount = 64, 2 * 8
	c := newShardedTestCluster(t, nodeCount, nodeCount, 16<<20, placement.Options{})
	linkCount := 0
	for _, e := range c.engines {
		if count := e.recovery.CountRecovering(); count != 0 {
			t.Fatalf("node %d has %d incomplete shards", e.node.Self, count)
		}
		for _, member := range c.view.Members {
			if member.ID != e.node.Self && e.node.Network.HasRecentFrame(member.ID, time.Hour) {
				linkCount++
			}
		}
	}
	if linkCount > nodeCount*maxPeerCount {
		t.Errorf("the nodes have used %d links, expected at most %d for each of %d", linkCount, maxPeerCount, nodeCount)
	}
}

func TestRoundDoesNotWaitForSilentRelay(t *testing.T) {
	const nodeCount = 16
	c := newClusterWithoutBackups(t, nodeCount, 16<<20, placement.Options{})
	c.advanceTime(time.Minute) // no link is in use any more
	c.view.Epoch, c.view.Shards = 2, []view.Shard{{Owner: 1, Epoch: 2}}
	c.stalled = c.engines[1]
	c.applyView()
	for range 8 {
		c.advanceTime(time.Second / 4)
	}
	// The members behind the relay have reported, so its removal completes the shard without another request.
	c.view.Epoch, c.view.Members = 3, slices.Delete(slices.Clone(c.view.Members), 1, 2)
	next := c.view
	c.engines[0].ApplyView(c.addBackups(&next))
	if count := c.engines[0].directory.CountRecovering(); count != 0 {
		t.Errorf("the directory has %d incomplete shards after the removal of the relay", count)
	}
}
