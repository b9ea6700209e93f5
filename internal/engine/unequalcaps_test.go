package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func buildServers(caps ...int64) (servers []view.Member) {
	for index, capBytes := range caps {
		servers = append(servers, view.Member{ID: view.MemberID(index + 1), Node: uint32(index + 1), CapBytes: capBytes})
	}
	return servers
}

// newClusterOf starts servers, which share 64 shards.
func newClusterOf(t *testing.T, servers []view.Member) *testCluster {
	t.Helper()
	c := &testCluster{t: t, now: time.Second, view: view.View{Epoch: 1, GroupDigits: resource.DefaultGroupDigits, Members: servers}}
	c.view.Shards = view.AssignShards(make([]view.Shard, 64), servers, nil, 1)
	for _, member := range servers {
		c.startEngine(member, placement.Options{})
	}
	c.runFor(2 * time.Second)
	return c
}

// lockShots has a node lock the 20 frames of each of shotCount shots, and returns the number of shots before the first refusal.
func (c *testCluster) lockShots(nodeIndex, shotCount int) int {
	for shot := range shotCount {
		formatName := func(frame int) []byte { return fmt.Appendf(nil, "/shot/%d/%d/a.%02d", nodeIndex, shot, frame) }
		if c.lockFiles(nodeIndex, 1, wire.Request{Modes: selectWrite(resource.PR)}, 20, formatName) > 0 {
			return shot
		}
		if shot%20 == 0 {
			c.runFor(time.Millisecond)
		}
	}
	return shotCount
}

// lockManyRanges creates a group of about 70 KiB.
func (c *testCluster) lockManyRanges() {
	for id := range 500 {
		c.lockRange(id, 0, resource.Range{Start: uint64(2 * id), Last: uint64(2 * id)})
		c.expectEvent(wire.EventGranted)
	}
}

func TestSmallServerMakesNoGroupLarge(t *testing.T) {
	c := newClusterOf(t, buildServers(64<<20, 64<<20, 64<<20, 300<<10))
	for directory := range 50 {
		c.lockFiles(0, 1, wire.Request{Modes: selectWrite(resource.EX)}, 200, func(index int) []byte {
			return fmt.Appendf(nil, "/cache/%d/%x.dat", directory, formatTextureName(index)[10:18])
		})
	}
	c.runFor(time.Second)
	for _, e := range c.engines {
		if count := e.CountReservations(); count > 4 { // A group is large on the small server itself.
			t.Errorf("node %d has reserved room for %d groups of about 30 KiB", e.node.Self, count)
		}
	}
}

func TestReservationEndsOnceItsGroupIsNoLongerLarge(t *testing.T) {
	c := newTestCluster(t, 2, 1<<20, firstNodeMasters)
	c.lockManyRanges()
	if c.runFor(time.Second); c.engines[1].CountReservations() == 0 {
		t.Fatal("the group has no standby")
	}
	c.view.Epoch, c.view.Members = 2, buildServers(8<<20, 8<<20)
	c.applyView()
	for _, e := range c.engines {
		if err := e.SetCapBytes(8 << 20); err != nil {
			t.Fatal(err)
		}
	}
	if c.runFor(2 * time.Second); c.engines[1].CountReservations() != 0 {
		t.Error("the standby keeps its reservation")
	}
}

func TestLargeServerLowersNoOtherWatermark(t *testing.T) {
	c := newClusterOf(t, buildServers(2<<20, 2<<20, 256<<20))
	const shotCount = 600 // a quarter of a small cap
	if count := c.lockShots(0, shotCount); count < shotCount {
		t.Errorf("the small server is refused after %d of %d shots", count, shotCount)
	}
}

func TestSurvivorsHoldTheGroupsOfALargeServer(t *testing.T) {
	c := newClusterOf(t, buildServers(2<<20, 2<<20, 256<<20))
	c.joinWorkers(1, 64<<20)
	c.lockShots(3, 4000)
	c.expectRecoveryFrom(2)
}

func TestOwnClientsOfALargeServerUseItsSurplus(t *testing.T) {
	for victimIndex := range 2 {
		c := newClusterOf(t, buildServers(append([]int64{64 << 20}, slices.Repeat([]int64{1 << 20}, 7)...)...))
		c.lockShots(0, 10_000)
		large := &c.engines[0].node.Memory
		if bytes := c.engines[0].CountRequesterBytes(); bytes < large.EffectiveCap {
			t.Errorf("the large server's clients are refused at %d bytes, below its effective cap of %d", bytes, large.EffectiveCap)
		}
		c.expectRecoveryFrom(victimIndex)
	}
}

func TestCapIsNotLoweredBelowWhatTheServersUse(t *testing.T) {
	c := newShardedTestCluster(t, 3, 1, 8<<20, placement.Options{})
	c.engines[1].SetExternalBytes(4 << 20)
	c.engines[2].SetExternalBytes(4 << 20)
	c.runFor(time.Second)
	if err := c.engines[0].SetCapBytes(1 << 20); err == nil {
		t.Error("the empty server has lowered its cap, and with it the others' watermarks below their usage")
	}
	if err := c.engines[0].SetCapBytes(6 << 20); err != nil {
		t.Error(err)
	}
}
