package engine

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func (c *testCluster) lockRange(id, owner int, requested resource.Range) {
	c.send(0, wire.Request{
		Type: wire.RequestLock, ID: uint32(id), Owner: uint32(owner), Name: []byte("name"),
		Modes: selectWrite(resource.EX), Range: &requested,
	})
}

func TestRangeDeadlockSearchIsBounded(t *testing.T) {
	c := newTestCluster(t, 1, 256<<20, placement.Options{})
	const base = 1 << 20
	for id := range 3000 {
		c.lockRange(id, 2, resource.Range{Start: uint64(id), Last: uint64(id), Owner: uint32(1 + id%8)})
		c.exchange()
	}
	c.lockRange(0, 0, resource.Range{Start: base, Last: base, Owner: 99})
	c.exchange()
	for id := range 1000 {
		c.lockRange(id, id/999, resource.Range{Start: base + uint64(id), Last: base + uint64(id) + 1, Owner: uint32(1 + id%8)})
		c.expectEvents(0, 0)
	}
	c.advanceTime(1500 * time.Millisecond)
}

func TestRangeWaiterIsNotStarvedByUnrelatedRanges(t *testing.T) {
	c := newTestCluster(t, 1, 256<<20, placement.Options{})
	const holderCount, waiterCount = 1500, 600
	var handles []uint32
	for id := range holderCount {
		c.lockRange(id, 0, resource.Range{Start: uint64(id), Last: uint64(id)})
		handles = append(handles, c.expectEvent(wire.EventGranted).Grants[0].Handle)
	}
	for id := range waiterCount {
		c.lockRange(id, 0, resource.Range{Start: uint64(id), Last: uint64(id)})
		c.expectEvents(0, 0)
	}
	c.unlock(0, handles[waiterCount-1])
	unrelated := resource.Range{Start: 1 << 20, Last: 1 << 20}
	c.lockRange(waiterCount, 0, unrelated)
	for range 2000 {
		c.engines[0].Run()
		events := slices.Clone(c.events)
		c.events = c.events[:0]
		for _, event := range events {
			if event.ID == waiterCount-1 {
				return
			}
			c.unlock(0, event.Grants[0].Handle)
			c.lockRange(waiterCount, 0, unrelated)
		}
	}
	t.Error("the waiter for a free range is not granted in 2000 steps")
}

func TestRangeProbeWorkIsLinear(t *testing.T) {
	const holderCount, maxWorkPerHolder = 4000, 100
	c := newTestCluster(t, 1, 256<<20, placement.Options{})
	for id := range holderCount {
		c.lockRange(id, 2, resource.Range{Start: uint64(id), Last: uint64(id)})
		c.expectEvent(wire.EventGranted)
	}
	c.lockRange(0, 1, resource.Range{})
	c.expectEvents(0, 0)
	previousWork := c.countWork()
	c.advanceTime(1500 * time.Millisecond)
	if work := c.countWork() - previousWork; work > maxWorkPerHolder*holderCount {
		t.Errorf("one search accesses %d records, expected at most %d", work, maxWorkPerHolder*holderCount)
	}
}

func TestRangeWaiterGetsTicketDespiteUnrelatedRanges(t *testing.T) {
	const holderCount, waiterCount, maxStepCount = 1500, 600, 2000
	c := newTestCluster(t, 1, 256<<20, placement.Options{})
	for id := range holderCount + waiterCount {
		c.lockRange(id, 0, resource.Range{Start: uint64(id % holderCount), Last: uint64(id % holderCount)})
		c.exchange()
	}
	unrelated := resource.Range{Start: 1 << 20, Last: 1 << 20}
	c.lockRange(0, 0, unrelated)
	c.send(0, wire.Request{
		Type: wire.RequestLock, ID: 1, Name: []byte("name"), Modes: selectWrite(resource.EX),
		Range: new(resource.Range), Flags: wire.FlagReportQueued,
	})
	for range maxStepCount {
		c.engines[0].Run()
		events := slices.Clone(c.events)
		c.events = c.events[:0]
		for _, event := range events {
			if event.Type == wire.EventQueued {
				return
			}
			c.unlock(0, event.Grants[0].Handle)
			c.lockRange(0, 0, unrelated)
		}
	}
	t.Errorf("the waiter has no ticket after %d steps", maxStepCount)
}

func TestRangeDeadlockIsFoundThroughALongChain(t *testing.T) {
	const chainLength, otherByte = 5000, 1 << 20
	c := newTestCluster(t, 1, 256<<20, placement.Options{})
	c.lockRange(0, 1, resource.Range{})
	c.expectEvent(wire.EventGranted)
	c.lockRange(0, 2, resource.Range{Start: otherByte, Last: otherByte})
	c.expectEvent(wire.EventGranted)
	for id := range chainLength {
		c.lockRange(id, 0, resource.Range{Start: uint64(id), Last: uint64(id) + 1})
		c.expectEvents(0, 0)
	}
	c.lockRange(chainLength, 2, resource.Range{Start: chainLength, Last: chainLength})
	c.lockRange(chainLength+1, 1, resource.Range{Start: otherByte, Last: otherByte})
	c.expectEvents(0, 0)
	c.expectOneVictim()
}

func TestTryLockPassesAQueueThatTakesManyStepsToSearch(t *testing.T) {
	const chainLength = 2000
	c := newTestCluster(t, 1, 256<<20, placement.Options{})
	c.lockRange(0, 0, resource.Range{Owner: 1})
	c.expectEvent(wire.EventGranted)
	for id := range chainLength {
		c.lockRange(id, 0, resource.Range{Start: uint64(id), Last: uint64(id) + 1})
		c.expectEvents(0, 0)
	}
	for owner, expected := range []wire.EventType{wire.EventFailed, wire.EventGranted} {
		c.send(0, wire.Request{
			Type: wire.RequestLock, ID: chainLength, Name: []byte("name"), Modes: selectWrite(resource.EX), Flags: wire.FlagTry,
			Range: &resource.Range{Start: chainLength, Last: chainLength, Owner: uint32(owner)},
		})
		c.expectEvent(expected)
	}
}

// checkStep bounds the work of the master for each frame of releases.
func TestReleasesOfOverlappingRangesTakeBoundedSteps(t *testing.T) {
	skipUnderRaceDetector(t)
	t.Parallel()
	const heldCount, waiterCount = 20_000, 2000
	c := newTestCluster(t, 3, 256<<20, firstNodeMasters)
	random := rand.New(rand.NewPCG(1, 1))
	lockRandomRange := func(nodeIndex, id int, mode resource.Mode, maxLength uint64) {
		start := random.Uint64N(heldCount)
		c.send(nodeIndex, wire.Request{
			Type: wire.RequestLock, ID: uint32(id), Name: []byte("name"), Modes: selectWrite(mode),
			Range: &resource.Range{Start: start, Last: start + random.Uint64N(maxLength), Owner: 1 + random.Uint32N(1000)},
		})
		c.exchange()
	}
	for id := range heldCount {
		lockRandomRange(1, id, resource.PR, 100)
	}
	for id := range 2 * waiterCount {
		lockRandomRange(2-id/waiterCount, id, resource.EX, heldCount)
	}
	c.engines[1].CloseSession(1)
	c.engines[2].CloseSession(1)
	c.expectNoRecords()
}
