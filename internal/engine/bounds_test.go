package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// testCluster bounds the work of every step and every node's memory. These tests give it huge queues.

const hugeCount = 100_000

func TestHugeQueueIsGrantedMovedRebuiltAndClosedInSteps(t *testing.T) {
	skipUnderRaceDetector(t)
	t.Parallel()
	c, name := newTestCluster(t, 5, 2<<30, placement.Options{Disabled: true}), []byte("name")
	c.lock(0, 0, name, resource.EX, 0)
	handle := c.expectEvent(wire.EventGranted).Grants[0].Handle
	for id := range hugeCount {
		c.lock(1+id%2, id, name, resource.PR, wire.FlagNotify|wire.FlagValue)
	}
	c.expectEvents(0, 0)
	c.move("name", 3)
	c.removeNode(3)
	c.expectEvents(0, 0)
	c.unlock(0, handle)
	c.expectEvents(wire.EventGranted, hugeCount)
	c.lock(0, 0, name, resource.EX, 0)
	c.expectEvents(wire.EventBlocking, hugeCount)

	var dump wire.LockDump
	c.engines[4].DumpLocks(nil, name, resource.Write, func(result wire.LockDump, _ error) { dump = result })
	c.exchange()
	if count := len(dump.Granted) + len(dump.Waiting) + dump.OmittedCount; count != hugeCount+1 {
		t.Errorf("the dump accounts for %d locks, expected %d", count, hugeCount+1)
	}
	c.engines[1].CloseSession(1)
	c.removeNode(2)
	c.expectEvents(wire.EventGranted, 1)
}

func TestWaitersWithOwnersCostLittle(t *testing.T) {
	skipUnderRaceDetector(t)
	t.Parallel()
	const nodeCount, maxWorkPerWaiter = 8, 400
	c := newTestCluster(t, nodeCount, 1<<30, firstNodeMasters)
	c.lockAs(0, 0, 1, "name", resource.EX)
	c.expectEvent(wire.EventGranted)
	for id := 1; id <= hugeCount; id++ {
		c.lockAs(id%nodeCount, id, 1+id, "name", resource.PR)
	}
	c.exchange()
	previousWork := c.countWork()
	if events := c.advanceTime(3 * time.Second); len(events) != 0 {
		t.Errorf("a request without a cycle got %+v", events[0])
	}
	if work := (c.countWork() - previousWork) / hugeCount; work > maxWorkPerWaiter || work == 0 {
		t.Errorf("the searches access %d records for each waiter, expected 1 to %d", work, maxWorkPerWaiter)
	}
}

func TestWorkGrowsLinearlyWithQueues(t *testing.T) {
	skipUnderRaceDetector(t)
	name := []byte("name")
	lockAll := func(c *testCluster, firstID, count int, mode resource.Mode) []wire.Event {
		for id := range count {
			c.lock(0, firstID+id, name, mode, 0)
		}
		return slices.Clone(c.exchange())
	}
	for description, run := range map[string]func(*testCluster, int){
		"CR among PR and NL holders": func(c *testCluster, count int) {
			for _, mode := range []resource.Mode{resource.PR, resource.NL, resource.CR} {
				lockAll(c, 0, count, mode)
			}
		},
		"conversions behind PW waiters": func(c *testCluster, count int) {
			readers := lockAll(c, 0, count, resource.CR)
			lockAll(c, count, count, resource.PW)
			for id, reader := range readers {
				c.send(0, wire.Request{Type: wire.RequestConvert, ID: uint32(id), Handle: reader.Grants[0].Handle, Mode: resource.PR})
			}
			c.expectEvents(0, 0)
		},
		"CR behind PW waiters and an EX": func(c *testCluster, count int) {
			lockAll(c, 0, count, resource.PW)
			lockAll(c, count, 1, resource.EX)
			lockAll(c, count+1, count, resource.CR)
		},
	} {
		t.Run(description, func(t *testing.T) {
			t.Parallel()
			var work [2]int
			for index, count := range []int{5000, 50_000} {
				c := newTestCluster(t, 1, 2<<30, placement.Options{})
				run(c, count)
				work[index] = c.countWork()
			}
			if work[1] > 12*work[0] {
				t.Errorf("ten times the locks take %d record accesses instead of %d", work[1], work[0])
			}
		})
	}
}

// The readers' node is stalled while their queues are granted, so each grant and value would stay in a buffer.
func TestGrantsToStalledNodeStayUnderCap(t *testing.T) {
	const queueCount, readerCount = 14, 4000
	c, value := newTestCluster(t, 2, 32<<20, firstNodeMasters), resource.Value{1}
	var handles []uint32
	for index := range queueCount {
		name := fmt.Appendf(nil, "%c", 'a'+index)
		c.lock(0, 0, name, resource.EX, 0)
		handles = append(handles, c.expectEvent(wire.EventGranted).Grants[0].Handle)
		for id := range readerCount {
			c.lock(1, index*readerCount+id, name, resource.PR, wire.FlagValue)
		}
		c.expectEvents(0, 0)
	}
	memory := &c.engines[0].node.Memory
	c.engines[0].SetExternalBytes(memory.Rebuild - memory.GetUsedBytes())
	c.stalled = c.engines[1]
	for _, handle := range handles {
		c.send(0, wire.Request{Type: wire.RequestUnlock, Handle: handle, Value: &value})
	}
	c.exchange()
	c.resume()
	for _, event := range c.expectEvents(wire.EventGranted, queueCount*readerCount) {
		if event.Grants[0].Value == nil {
			t.Fatalf("request %d got no value block", event.ID)
		}
	}
}

// No time passes, so nothing may wait for a timer.
func TestClosedSessionDoesNotDelayItsNeighbor(t *testing.T) {
	skipUnderRaceDetector(t)
	c := newTestCluster(t, 2, 1<<30, firstNodeMasters)
	closed, _ := c.engines[1].OpenSession(0, "")
	for id := range uint32(hugeCount) {
		c.engines[1].HandleRequest(closed, &wire.Request{Type: wire.RequestLock, ID: id, Name: []byte("a"), Modes: selectWrite(resource.PR)})
	}
	c.expectEvents(wire.EventGranted, hugeCount)
	c.advanceTime(5 * time.Second)
	c.engines[1].CloseSession(closed)
	c.exchange()
	c.lock(1, 1, []byte("a"), resource.EX, 0)
	c.expectEvent(wire.EventGranted)
}
