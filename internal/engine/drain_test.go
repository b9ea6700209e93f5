package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The draining node does not know that node 2 has just filled up.
func TestDrainUsesTheReserveOnlyIfNoTargetHasRoom(t *testing.T) {
	for _, fullCount := range []int{1, 2} {
		c := newTestCluster(t, 3, 4<<20, firstNodeMasters)
		for shot := range 200 {
			c.lockFiles(0, 1, wire.Request{Modes: selectWrite(resource.EX)}, 20, func(index int) []byte {
				return fmt.Appendf(nil, "/shot/%d/a.%02d", shot, index)
			})
		}
		c.runFor(time.Second)
		for _, e := range c.engines[1:][:fullCount] {
			e.SetExternalBytes(e.node.Memory.Admission*95/100 - e.node.Memory.GetUsedBytes())
		}
		c.setDraining(0, true)
		c.runFor(time.Second)
		if count := c.engines[0].GetStatistics().MasteredGroups; count != 0 {
			t.Errorf("%d full targets: the draining node still masters %d groups", fullCount, count)
		}
		if count := c.engines[1].GetStatistics().MasteredGroups; (count == 0) != (fullCount == 1) {
			t.Errorf("%d full targets: the first of them has taken %d groups", fullCount, count)
		}
	}
}

func TestDrainOfAStandbyWaitsForAnother(t *testing.T) {
	c, standbyIndex := newFullClusterWithLargeGroup(t, 7)
	standby, spareIndex := c.engines[standbyIndex], 6
	if standbyIndex == spareIndex {
		spareIndex--
	}
	c.setDraining(standbyIndex, true)
	if c.runFor(5 * time.Second); standby.node.Cells.CountReserved() < c.engines[3].node.Memory.MasteredCells {
		t.Fatal("the draining standby has lost its reservation, although no other node has room")
	}
	if count := standby.CountReservations(); count != 1 || standby.IsDrained() {
		t.Fatalf("the standby has %d reservations, and IsDrained is %t", count, standby.IsDrained())
	}
	c.engines[spareIndex].SetExternalBytes(0)
	if c.runFor(5 * time.Second); standby.CountReservations() != 0 || c.engines[spareIndex].CountReservations() != 1 {
		t.Error("the reservation has not moved to the node with room")
	}
}

func TestDrainOfTheOnlyPossibleStandbyEnds(t *testing.T) {
	c := newTestCluster(t, 2, 1<<20, firstNodeMasters)
	c.lockManyRanges()
	c.setDraining(1, true)
	if c.runFor(time.Second); !c.engines[1].IsDrained() {
		t.Error("the drain waits for a standby that cannot exist")
	}
}
