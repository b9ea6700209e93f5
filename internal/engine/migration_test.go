package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A new master sends the group's name to every holder. These tests use the longest names.

const sharedGroupCount = 60

func formatLongName(index int) []byte {
	return fmt.Appendf(nil, "%d/%s", index, strings.Repeat("long", 1000))
}

// newSharingCluster returns 32 nodes that all hold sharedGroupCount groups of node 1.
func newSharingCluster(t *testing.T) *testCluster {
	t.Helper()
	c := newTestCluster(t, 32, 4<<20, firstNodeMasters)
	for index := range sharedGroupCount {
		for nodeIndex := range c.engines {
			c.lock(nodeIndex, 1, formatLongName(index), resource.PR, 0)
			c.expectEvent(wire.EventGranted)
		}
	}
	return c
}

// offerByName starts a migration without the source's own bounds, as if each group had another source.
func (e *Engine) offerByName(name []byte, target view.MemberID, trigger placement.Trigger) bool {
	key, _ := resource.AppendGroupKey(nil, nil, name, resource.DefaultGroupDigits)
	cell := e.node.Groups.Get(e.node.Groups.Find(resource.HashKey(key), key)).Copy
	return e.master.StartMigration(cell, master.Migration{Target: target, Trigger: trigger, Finish: func(master.MigrationResult) {}})
}

// exchangeOnce carries one message and its answer. The other holders acknowledge nothing.
func (c *testCluster) exchangeOnce(source, target *Engine) {
	c.transfer(source, target)
	target.Run()
	c.transfer(target, source)
	source.Run()
}

func TestAnnouncementsOfTargetStayUnderCap(t *testing.T) {
	c := newSharingCluster(t)
	source, target := c.engines[0], c.engines[1]
	for index := range sharedGroupCount {
		for !source.offerByName(formatLongName(index), 2, placement.TriggerOperator) {
			c.exchangeOnce(source, target) // which returns the link's credit
		}
	}
	for range 10 {
		c.exchangeOnce(source, target)
	}
	if peakBytes := target.node.Memory.PeakBytes; peakBytes > target.node.CapBytes || target.master.Counters.GroupCount == 0 {
		t.Errorf("node 2 used %d bytes of %d, and masters %d groups", peakBytes, target.node.CapBytes, target.master.Counters.GroupCount)
	}
}

// Four targets stall after they have accepted, so the source commits to itself.
func TestAnnouncementsOfAbortingSourceStayUnderCap(t *testing.T) {
	c := newSharingCluster(t)
	source := c.engines[0]
	for index := range sharedGroupCount {
		source.Remaster(wire.RemasterMove, nil, formatLongName(index), uint32(2+index%4), func(error) {})
		source.Run()
	}
	for _, target := range c.engines[1:5] {
		c.exchangeOnce(source, target)
	}
	if source.master.Counters.OutgoingCount == 0 {
		t.Fatal("no migration has started")
	}
	for range 8 {
		c.now += node.HousekeepingInterval
		source.SetTime(c.now)
		source.Run()
	}
	if peakBytes := source.node.Memory.PeakBytes; peakBytes > source.node.CapBytes {
		t.Errorf("node 1 used %d bytes of %d", peakBytes, source.node.CapBytes)
	}
}

// The target has room for the group, but not for its announcement too.
func TestDrainToNearlyFullNodeKeepsValueBlock(t *testing.T) {
	c, name, value := newTestCluster(t, 32, 4<<20, firstNodeMasters), formatLongName(0), resource.Value{7}
	c.lock(2, 1, name, resource.NL, 0)
	c.expectEvent(wire.EventGranted)
	c.lock(3, 1, name, resource.EX, wire.FlagValue)
	c.engines[3].HandleRequest(1, &wire.Request{Type: wire.RequestUnlock, Handle: c.expectEvent(wire.EventGranted).Grants[0].Handle, Value: &value})
	c.exchange()

	target := c.engines[1]
	target.SetExternalBytes(target.node.Memory.Rebuild - target.node.Memory.GetUsedBytes() - 24<<10)
	c.engines[0].offerByName(name, 2, placement.TriggerDrain)
	c.exchange()
	target.SetExternalBytes(0)
	c.lock(4, 1, name, resource.PR, wire.FlagValue)
	if actual := c.expectEvent(wire.EventGranted).Grants[0].Value; actual == nil || *actual != value {
		t.Errorf("the value block is %v, expected %v", actual, value)
	}
}
