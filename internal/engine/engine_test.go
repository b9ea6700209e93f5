package engine

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// These tests cover sizes and internal limits. Package sim has the protocol's races, as scripts.

// testCluster joins engines by memory copies. Each has session 1. By default the first owns the only shard.
type testCluster struct {
	t       *testing.T
	view    view.View
	engines []*Engine
	now     time.Duration
	events  []wire.Event
	buffer  [16 << 10]byte
	// stalled, if not nil, neither runs nor receives.
	stalled *Engine
	// ignoresCap leaves the check of the peaks to the test.
	ignoresCap bool
}

func newTestCluster(t *testing.T, nodeCount int, capBytes int64, policy placement.Options) *testCluster {
	t.Helper()
	return newShardedTestCluster(t, nodeCount, 1, capBytes, policy)
}

// newShardedTestCluster gives one shard to each of the first shardCount engines.
func newShardedTestCluster(t *testing.T, nodeCount, shardCount int, capBytes int64, policy placement.Options) *testCluster {
	t.Helper()
	c := &testCluster{t: t, now: time.Second}
	c.view = view.View{Epoch: 1, GroupDigits: resource.DefaultGroupDigits}
	for owner := 1; owner <= shardCount; owner++ {
		c.view.Shards = append(c.view.Shards, view.Shard{Owner: view.MemberID(owner), Epoch: 1})
	}
	for node := 1; node <= nodeCount; node++ {
		c.view.Members = append(c.view.Members, view.Member{ID: view.MemberID(node), Node: uint32(node), CapBytes: capBytes})
	}
	for _, member := range c.view.Members {
		firstView := c.view
		added, err := New(Config{Self: member.ID, CapBytes: capBytes, FailureTimeout: 6 * time.Second, Policy: policy}, &firstView, c, c.now)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(added.Close)
		added.SetLease(1000 * time.Hour)
		if _, err := added.OpenSession(0, ""); err != nil {
			t.Fatal(err)
		}
		c.engines = append(c.engines, added)
	}
	c.exchange()
	return c
}

// firstNodeMasters keeps every group on the directory node.
var firstNodeMasters = placement.Options{Variant: experiment.Variant{Baseline: experiment.Hashed}}

func (c *testCluster) DeliverEvent(_ SessionID, event *wire.Event) {
	c.events = append(c.events, *event)
}

func (c *testCluster) CloseSession(_ SessionID, reason error) {
	c.events = append(c.events, wire.Event{Type: wire.EventFatal, Payload: []byte(reason.Error())})
}

// exchange runs the engines until they are idle, and returns the events since the last call.
func (c *testCluster) exchange() []wire.Event {
	for isBusy := true; isBusy; {
		isBusy = false
		for _, sender := range c.engines {
			if sender == c.stalled {
				continue
			}
			sender.SetTime(c.now)
			isBusy = sender.Run() <= c.now || isBusy
			for _, id := range sender.TakeReadyPeers() {
				isBusy = c.transfer(sender, c.engines[id-1]) || isBusy
			}
			if peakBytes := sender.memory.peakBytes; peakBytes > sender.config.CapBytes && !c.ignoresCap {
				c.t.Fatalf("node %d used %d bytes of %d", sender.config.Self, peakBytes, sender.config.CapBytes)
			}
		}
	}
	events := c.events
	c.events = c.events[:0]
	return events
}

func (c *testCluster) transfer(sender, receiver *Engine) (hasSent bool) {
	for ; receiver != c.stalled; hasSent = true {
		length := sender.ReadOutput(receiver.config.Self, c.buffer[:])
		if length == 0 {
			break
		}
		if err := receiver.Receive(sender.config.Self, c.buffer[:length]); err != nil {
			c.t.Fatal(err)
		}
	}
	return hasSent
}

func (c *testCluster) advanceTime(duration time.Duration) (events []wire.Event) {
	for end := c.now + duration; c.now < end; {
		c.now += busyHousekeepingInterval
		events = append(events, c.exchange()...)
	}
	return events
}

func (c *testCluster) lock(nodeIndex, id int, name []byte, mode resource.Mode, flags wire.Flags) {
	modes := [resource.KindCount]resource.Mode{resource.NoMode, mode, resource.NoMode}
	c.engines[nodeIndex].HandleRequest(1, &wire.Request{Type: wire.RequestLock, ID: uint32(id), Name: name, Modes: modes, Flags: flags})
}

func (c *testCluster) unlock(nodeIndex int, handle uint32) {
	c.engines[nodeIndex].HandleRequest(1, &wire.Request{Type: wire.RequestUnlock, Handle: handle})
}

// expectEvent returns the only event of an exchange, which must have the given type.
func (c *testCluster) expectEvent(eventType wire.EventType) wire.Event {
	events := c.exchange()
	if len(events) != 1 || events[0].Type != eventType {
		c.t.Helper()
		c.t.Fatalf("events are %+v, expected one of type %d", slices.Clone(events[:min(len(events), 5)]), eventType)
	}
	return events[0]
}

// fill locks the names that format gives for 0, 1 and so on until one is refused, and returns the handles.
func (c *testCluster) fill(nodeIndex int, format string) (handles []uint32) {
	for {
		c.lock(nodeIndex, 1, fmt.Appendf(nil, format, len(handles)), resource.EX, 0)
		event := c.exchange()[0]
		if event.Type != wire.EventGranted {
			if event.Status != wire.StatusMemoryLimit || event.RetryMilliseconds == 0 {
				c.t.Fatalf("refusal is %+v", event)
			}
			return handles
		}
		handles = append(handles, event.Grants[0].Handle)
	}
}

func (c *testCluster) expectNoRecords() {
	c.t.Helper()
	c.advanceTime(time.Minute)
	for _, e := range c.engines {
		if err := e.CheckAccounting(); e != c.stalled && (err != nil || e.cells.Len() != 0) {
			c.t.Fatalf("node %d keeps %d cells: %v", e.config.Self, e.cells.Len(), err)
		}
	}
}

// Any step that took time in proportion to the queue would keep this test from ending.
func TestMillionWaiters(t *testing.T) {
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector would take minutes over one goroutine")
	}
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
	requester.SetExternalBytes(requester.memory.watermarks.Rebuild - requester.getUsedBytes())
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
	requester.SetExternalBytes(requester.memory.watermarks.Rebuild - requester.getUsedBytes())
	c.view.Epoch, c.view.Members, c.view.Shards = 2, c.view.Members[1:], []view.Shard{{Owner: 2, Epoch: 2}}
	requester.ApplyView(&c.view)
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
	c := newTestCluster(t, 3, 2<<20, firstNodeMasters)
	handles, directory := c.fill(2, strings.Repeat("long", 100)+"%d/x"), c.engines[1]
	directory.SetExternalBytes(directory.memory.watermarks.Admission)
	c.stalled = c.engines[0]
	c.view.Epoch, c.view.Members, c.view.Shards = 2, c.view.Members[1:], []view.Shard{{Owner: 2, Epoch: 2}}
	for _, survivor := range c.engines[1:] {
		survivor.ApplyView(&c.view)
	}
	if c.advanceTime(time.Second); !directory.directory.shards[0].wasTooLarge {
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
	c.now += busyHousekeepingInterval
	if event := c.expectEvent(wire.EventReclaim); event.Handle != handle {
		t.Errorf("handle %d is reclaimed, expected %d", event.Handle, handle)
	}
}

func TestCounterNeverCarriesIntoEpoch(t *testing.T) {
	c := newTestCluster(t, 2, MinCapBytes, firstNodeMasters)
	master := c.engines[0]
	master.links.Clock |= counterMask/2 + 1
	c.lock(1, 1, []byte("name"), resource.PR, 0)
	first := c.expectEvent(wire.EventGranted).Grants[0].Sequence
	if !master.GetLoadReport().NeedsEpoch {
		t.Error("the node does not ask for an epoch with half of the counter used")
	}
	master.links.Clock = master.links.Clock&^counterMask | counterLimit
	c.lock(1, 1, []byte("name"), resource.PR, 0)
	if events := c.advanceTime(time.Second); len(events) != 0 {
		t.Fatalf("events at the counter's limit: %+v", events)
	}
	c.view.Epoch++
	for _, e := range c.engines {
		e.ApplyView(&c.view)
	}
	if second := c.expectEvent(wire.EventGranted).Grants[0].Sequence; getEpoch(first) != 1 || getEpoch(second) != 2 {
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
		allocationCount := testing.AllocsPerRun(1, func() {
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
