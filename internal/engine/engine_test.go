package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// These tests cover sizes and internal limits. Package sim has the protocol's races, as scripts.

// Any step that took time in proportion to the queue would keep this test from ending.
func TestMillionWaiters(t *testing.T) {
	skipUnderRaceDetector(t)
	const waiterCount = 1_000_000
	c, name := newTestCluster(t, 2, 2<<30, firstNodeMasters), []byte("name")
	for id := range waiterCount + 1 {
		c.lock(1, id, name, resource.EX, 0)
	}
	for id := range uint32(waiterCount + 1) {
		granted := c.expectEvent(wire.EventGranted)
		if granted.ID != id {
			t.Fatalf("request %d is granted, expected %d", granted.ID, id)
		}
		c.unlock(1, granted.Grants[0].Handle)
	}
	c.expectNoRecords()
}

func TestNameChurnStrandsNoMemory(t *testing.T) {
	c := newTestCluster(t, 2, 2<<20, placement.Options{})
	formats := []string{"%d.", strings.Repeat("long", 500) + "%d/x"}
	var lockCounts [2]int
	for round := range 6 {
		handles := c.fill(1, formats[round%2])
		if first := lockCounts[round%2]; len(handles) < max(first*95/100, 100) {
			t.Fatalf("round %d holds %d locks, and the first such round held %d", round, len(handles), first)
		} else if first == 0 {
			lockCounts[round%2] = len(handles)
		}
		for _, handle := range handles {
			c.unlock(1, handle)
		}
		c.expectNoRecords()
	}
}

func TestReleasesToStalledMasterStayUnderCap(t *testing.T) {
	c := newTestCluster(t, 2, 2<<20, firstNodeMasters)
	handles, requester := c.fill(1, "%07d"), c.engines[1]
	requester.SetExternalBytes(requester.node.Memory.Rebuild - requester.node.Memory.GetUsedBytes())
	c.stalled = c.engines[0]
	for _, handle := range handles {
		c.unlock(1, handle)
	}
	c.exchange()
	c.stalled = nil
	c.transfer(requester, c.engines[0])
	c.expectNoRecords()
}

// Each release needs a lookup, which carries a long name.
func TestLookupsAtStalledDirectoryStayUnderCap(t *testing.T) {
	c := newTestCluster(t, 3, 2<<20, firstNodeMasters)
	handles, requester := c.fill(2, strings.Repeat("long", 250)+"%d/x"), c.engines[2]
	requester.SetExternalBytes(requester.node.Memory.Rebuild - requester.node.Memory.GetUsedBytes())
	c.view.Epoch, c.view.Members, c.view.Shards = 2, c.view.Members[1:], []view.Shard{{Owner: 2, Epoch: 2}}
	requester.ApplyView(c.addBackups(&c.view))
	c.stalled = c.engines[1]
	for _, handle := range handles {
		c.unlock(2, handle)
	}
	c.exchange()
	if !requester.HasOutput(2) {
		t.Fatal("no lookup waits for the directory")
	}
}

// No master can confirm a release in a shard that does not fit, so the releases themselves must make it fit.
func TestOverflowedShardReturnsAfterReleases(t *testing.T) {
	c := newClusterWithoutBackups(t, 3, 2<<20, firstNodeMasters)
	handles, directory := c.fill(2, strings.Repeat("long", 100)+"%d/x"), c.engines[1]
	directory.SetExternalBytes(directory.node.Memory.Admission)
	c.stalled = c.engines[0]
	c.view.Epoch, c.view.Members, c.view.Shards = 2, c.view.Members[1:], []view.Shard{{Owner: 2, Epoch: 2}}
	for _, survivor := range c.engines[1:] {
		survivor.ApplyView(c.addBackups(&c.view))
	}
	if c.advanceTime(time.Second); directory.directory.CountUnmastered() == 0 {
		t.Fatalf("the entries of %d groups fit in the directory", len(handles))
	}
	for _, handle := range handles {
		c.unlock(2, handle)
	}
	c.expectNoRecords()
}

func TestReclaimAsksOncePerPass(t *testing.T) {
	c := newTestCluster(t, 1, 1<<20, placement.Options{})
	c.lock(0, 1, []byte("cached"), resource.PR, wire.FlagReclaimable)
	handle := c.expectEvent(wire.EventGranted).Grants[0].Handle
	c.fill(0, "%07d")
	c.now += node.HousekeepingInterval
	if event := c.expectEvent(wire.EventReclaim); event.Handle != handle {
		t.Errorf("handle %d is reclaimed, expected %d", event.Handle, handle)
	}
}

func TestCounterNeverCarriesIntoEpoch(t *testing.T) {
	c := newTestCluster(t, 2, MinCapBytes, firstNodeMasters)
	const counterMask = 1<<view.CounterBits - 1
	master := c.engines[0]
	master.node.Network.Clock |= counterMask/2 + 1
	c.lock(1, 1, []byte("name"), resource.PR, 0)
	first := c.expectEvent(wire.EventGranted).Grants[0].Sequence
	if !master.GetLoadReport().NeedsEpoch {
		t.Error("the node does not ask for an epoch with half of the counter used")
	}
	master.node.Network.Clock = master.node.Network.Clock&^counterMask | node.CounterLimit
	c.lock(1, 1, []byte("name"), resource.PR, 0)
	if events := c.advanceTime(time.Second); len(events) != 0 {
		t.Fatalf("events at the counter's limit: %+v", events)
	}
	c.view.Epoch++
	for _, e := range c.engines {
		e.ApplyView(c.addBackups(&c.view))
	}
	if second := c.expectEvent(wire.EventGranted).Grants[0].Sequence; node.GetEpoch(first) != 1 || node.GetEpoch(second) != 2 {
		t.Errorf("sequence numbers are %#x and %#x", first, second)
	}
}

func TestRemasteringKeepsGrantOrder(t *testing.T) {
	const nodeCount = 3
	run := func(policy placement.Options) (grantedIDs []uint32, migrationCount int64) {
		c, random := newTestCluster(t, nodeCount, 8<<20, policy), rand.New(rand.NewPCG(1, 1))
		var held []wire.Event
		for step := range 5000 {
			if nodeIndex := (step/200 + random.IntN(10)/9) % nodeCount; len(held) == 0 || random.IntN(5) < 2 {
				c.lock(nodeIndex, step*nodeCount+nodeIndex, fmt.Appendf(nil, "%d", 98+random.IntN(4)), resource.Mode(random.IntN(6)), 0)
			} else {
				index := random.IntN(len(held))
				c.unlock(int(held[index].ID%nodeCount), held[index].Grants[0].Handle)
				held = slices.Delete(held, index, index+1)
			}
			// Compatible waiters are granted together, in no defined order between nodes.
			c.now += 10 * time.Millisecond
			events := c.exchange()
			slices.SortFunc(events, func(first, second wire.Event) int { return int(first.ID) - int(second.ID) })
			for _, event := range events {
				held, grantedIDs = append(held, event), append(grantedIDs, event.ID)
			}
		}
		for _, e := range c.engines {
			migrationCount += e.GetLoadReport().MigrationCount
		}
		return grantedIDs, migrationCount
	}
	expected, _ := run(placement.Options{Disabled: true})
	for _, policy := range []placement.Options{{Variant: experiment.Variant{Baseline: experiment.Undamped}}, {Variant: experiment.Variant{ForcedMigrationRate: 1}}} {
		if actual, migrationCount := run(policy); !slices.Equal(actual, expected) || migrationCount == 0 {
			t.Errorf("%+v: %d grants with %d migrations differ from the %d without", policy, len(actual), migrationCount, len(expected))
		}
	}
}

func TestRequestPathDoesNotAllocate(t *testing.T) {
	for nodeIndex := range 2 {
		c, name := newTestCluster(t, 2, 64<<20, firstNodeMasters), []byte("/shot/beauty.1001.exr")
		// The count covers the whole process. Its mean is rounded down, which hides one allocation of the runtime.
		allocationCount := testing.AllocsPerRun(2, func() {
			for range 2000 {
				c.lock(nodeIndex, 1, name, resource.EX, wire.FlagValue)
				handle := c.expectEvent(wire.EventGranted).Grants[0].Handle
				c.lock(nodeIndex, 2, name, resource.PR, 0)
				c.exchange()
				c.unlock(nodeIndex, handle)
				c.unlock(nodeIndex, c.expectEvent(wire.EventGranted).Grants[0].Handle)
			}
		})
		if allocationCount != 0 {
			t.Errorf("2000 contended locks of node %d make %v allocations", nodeIndex+1, allocationCount)
		}
	}
}

func TestInvalidRequests(t *testing.T) {
	c := newTestCluster(t, 1, MinCapBytes, placement.Options{})
	c.lock(0, 1, []byte("name"), resource.PR, 0)
	handle := c.expectEvent(wire.EventGranted).Grants[0].Handle
	c.lock(0, 9, []byte("name"), resource.EX, 0)
	other, _ := c.engines[0].OpenSession(0, "")
	for reason, test := range map[string]struct {
		session SessionID
		request wire.Request
	}{
		"is not a lock that this connection holds": {other, wire.Request{Type: wire.RequestUnlock, Handle: handle}},
		"handle 4294967295":                        {1, wire.Request{Type: wire.RequestUnlock, Handle: 1<<32 - 1}},
		"already in use":                           {1, wire.Request{Type: wire.RequestLock, ID: 9, Name: []byte("other")}},
		"name is empty":                            {1, wire.Request{Type: wire.RequestLock}},
		"unknown lock mode 6":                      {1, wire.Request{Type: wire.RequestLock, Name: []byte("other"), Modes: [3]resource.Mode{6}}},
		"is a downgrade":                           {1, wire.Request{Type: wire.RequestConvert, Handle: handle, Mode: resource.CR}},
		"is not a downgrade":                       {1, wire.Request{Type: wire.RequestDowngrade, Handle: handle, Mode: resource.CW}},
		"cannot set the value block":               {1, wire.Request{Type: wire.RequestUnlock, Handle: handle, Value: new(resource.Value)}},
	} {
		c.engines[0].HandleRequest(test.session, &test.request)
		if events := c.exchange(); len(events) != 1 || !strings.Contains(string(events[0].Payload), reason) {
			t.Errorf("events are %+v, expected one with %q", events, reason)
		}
	}
}
