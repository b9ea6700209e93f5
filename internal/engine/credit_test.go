package engine

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// These tests check that a message for which a link has no credit does not wait for the housekeeping.

// storeInLongNames has the second node send unlocks with value blocks that it has not read.
// Under a cap of 1 MiB, one lookup of such a name takes all the credit of a link.
func (c *testCluster) storeInLongNames(lockCount, masterIndex int) {
	var handles []uint32
	for index := range lockCount {
		name := fmt.Sprintf("%s%dx", strings.Repeat("p", 4000), index)
		c.lock(1, index, []byte(name), resource.EX, 0)
		handles = append(handles, c.expectEvent(wire.EventGranted).Grants[0].Handle)
		c.move(name, masterIndex)
	}
	for _, handle := range handles {
		c.send(1, wire.Request{Type: wire.RequestUnlock, Flags: wire.FlagAcknowledge, Handle: handle, Value: &resource.Value{1}})
	}
}

func TestStoresOfLongNamesAreReleasedPromptly(t *testing.T) {
	const lockCount = 20
	for _, masterIndex := range []int{0, 2} { // The first node is the directory.
		c := newTestCluster(t, 3, 1<<20, placement.Options{Disabled: true})
		c.storeInLongNames(lockCount, masterIndex)
		// The master's links are full for a moment.
		c.stalled = c.engines[2]
		releasedCount := len(c.exchange())
		c.resume()
		for deadline := c.now + 200*time.Millisecond; c.now < deadline; c.now += time.Millisecond {
			releasedCount += len(c.exchange())
		}
		if releasedCount != lockCount {
			t.Errorf("node %d has released %d of %d locks after 200 ms", masterIndex+1, releasedCount, lockCount)
		}
	}
}

func TestFirstReadsOfManyValuesAreGrantedPromptly(t *testing.T) {
	const lockCount = 300
	c := newTestCluster(t, 3, 1<<20, placement.Options{Disabled: true})
	for _, flags := range []wire.Flags{0, wire.FlagValue} {
		for index := range lockCount {
			if c.lock(1, index, fmt.Appendf(nil, "/%d/name", index), resource.PR, flags); flags == 0 {
				c.expectEvent(wire.EventGranted)
			}
		}
	}
	c.stalled = c.engines[0]
	grantCount := len(c.exchange())
	c.resume()
	c.expectEvents(wire.EventGranted, lockCount-grantCount)
}

func TestStoresDoNotWaitForTheCreditOfAFormerDirectory(t *testing.T) {
	const lockCount = 5
	c := newTestCluster(t, 3, 1<<20, placement.Options{Disabled: true})
	c.storeInLongNames(lockCount, 1)
	c.stalled = c.engines[0]
	c.exchange()
	c.view.Epoch++
	c.view.Members = slices.Clone(c.view.Members)
	c.view.Members[0].DemotedEpoch, c.view.Shards = c.view.Epoch, []view.Shard{{Owner: 3, Epoch: c.view.Epoch}}
	c.applyView()
	if events := c.advanceTime(time.Second); len(events) != lockCount {
		t.Errorf("%d of %d locks are released", len(events), lockCount)
	}
}

// A range costs its master up to a thousand times the work of another lock.
func TestRequestWaitsBehindFewRangeMessages(t *testing.T) {
	const rangeCount, maxInFlightCount = 5000, 600
	c := newTestCluster(t, 2, 256<<20, firstNodeMasters)
	lockByte := func(id int) {
		byteRange := &resource.Range{Start: uint64(id), Last: uint64(id)}
		c.send(1, wire.Request{Type: wire.RequestLock, ID: uint32(id), Name: []byte("name"), Modes: selectWrite(resource.EX), Range: byteRange})
	}
	lockByte(rangeCount)
	c.expectEvent(wire.EventGranted)
	master := c.engines[0]
	countInFlight := func(kind string) {
		c.stalled = master
		c.exchange()
		startCount := master.node.Activity.Master.Count
		for c.resume(); master.node.Network.CanResumeInput(); {
			master.Run()
		}
		if count := master.node.Activity.Master.Count - startCount; count == 0 || count > maxInFlightCount {
			t.Errorf("%d %s were in flight, expected 1 to %d", count, kind, maxInFlightCount)
		}
	}
	for id := range rangeCount {
		lockByte(id)
	}
	countInFlight("requests")
	c.expectEvents(wire.EventGranted, rangeCount)
	c.engines[1].CloseSession(1)
	countInFlight("releases")
	c.expectNoRecords()
}
