package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// newMasterCluster returns two nodes, of which the first masters groupCount groups that the second holds.
func newMasterCluster(t *testing.T, groupCount int) *testCluster {
	t.Helper()
	c := newTestCluster(t, 2, 8<<20, placement.Options{})
	for index := range groupCount {
		name := fmt.Appendf(nil, "%d/x", index)
		c.lock(0, 1, name, resource.NL, 0)
		handle := c.expectEvent(wire.EventGranted).Grants[0].Handle
		c.lock(1, 1, name, resource.NL, 0)
		c.unlock(0, handle)
		c.expectEvent(wire.EventGranted)
	}
	c.advanceTime(time.Minute)
	return c
}

// fillToAdmission charges the node's cap up to freeBytes below its admission watermark.
func fillToAdmission(e *Engine, freeBytes int64) {
	e.SetExternalBytes(e.node.Memory.ExternalBytes + e.node.Memory.Admission - freeBytes - e.node.Memory.GetUsedBytes())
}

func TestNodeNeedsBackpressureOnlyWhileGroupsMove(t *testing.T) {
	for _, isTargetFull := range []bool{false, true} {
		c := newMasterCluster(t, 4000)
		source := c.engines[0]
		if source.NeedsBackpressure() {
			t.Fatal("a node with free memory needs backpressure")
		}
		if isTargetFull {
			fillToAdmission(c.engines[1], 0)
		}
		fillToAdmission(source, 0)
		source.rebalancer.RunHousekeeping()
		c.now += 100 * time.Millisecond
		c.exchange()
		// A fast client takes the room again.
		if fillToAdmission(source, 0); source.NeedsBackpressure() == isTargetFull {
			t.Errorf("NeedsBackpressure is %v with isTargetFull %v", source.NeedsBackpressure(), isTargetFull)
		}
	}
}

func TestAnswerOfFullMasterSlowsTheRequester(t *testing.T) {
	c := newMasterCluster(t, 100)
	master, requester := c.engines[0], c.engines[1]
	fillToAdmission(master, 4<<10)
	master.rebalancer.RunHousekeeping()
	c.lock(1, 1, []byte("0/x"), resource.NL, 0)
	c.transfer(requester, master)
	c.expectEvent(wire.EventGranted)
	isSlowed := requester.NeedsBackpressure()
	if c.advanceTime(10 * time.Millisecond); !isSlowed || requester.NeedsBackpressure() {
		t.Errorf("NeedsBackpressure is %v after the answer and %v later", isSlowed, requester.NeedsBackpressure())
	}
}

func TestClientThatReleasesReclaimedLocksIsNeverRefused(t *testing.T) {
	const lockCount, locksPerInterval = 10_000, 50
	for flags, isRefused := range map[wire.Flags]bool{0: true, wire.FlagReclaimable: false} {
		c, refusedCount := newTestCluster(t, 2, 1<<20, placement.Options{}), 0
		for index := range lockCount {
			c.now += node.HousekeepingInterval / locksPerInterval
			c.lock(1, 1, fmt.Appendf(nil, "%d/x", index), resource.PR, flags)
			for _, event := range slices.Clone(c.exchange()) {
				if event.Type == wire.EventReclaim {
					c.unlock(1, event.Handle)
				} else if event.Status == wire.StatusMemoryLimit {
					refusedCount++
				}
			}
		}
		if refusedCount > 0 != isRefused {
			t.Errorf("%d of %d locks with flags %#x were refused", refusedCount, lockCount, flags)
		}
	}
}

func TestIdleNodeStopsSweeping(t *testing.T) {
	for _, isUnderPressure := range []bool{false, true} {
		c := newMasterCluster(t, 1000)
		tested := c.engines[0]
		tested.SetPolicyPaused(true)
		if isUnderPressure {
			fillToAdmission(tested, 0)
		}
		c.advanceTime(time.Minute)
		previousWork := tested.CountWork()
		c.advanceTime(10 * time.Second)
		if work := tested.CountWork() - previousWork; work != 0 {
			t.Fatalf("the node accesses %d records after an idle minute, with isUnderPressure %v", work, isUnderPressure)
		}
	}
}
