package engine

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestAdmittedWritersKeepTheirValues(t *testing.T) {
	for _, flags := range []wire.Flags{0, wire.FlagValue} {
		c := newTestCluster(t, 3, 4<<20, firstNodeMasters)
		formatName := func(index int) []byte { return fmt.Appendf(nil, "%07d", index) }
		var handles []uint32
		for isRefused := false; !isRefused; {
			c.lock(1, 1, formatName(len(handles)), resource.EX, flags)
			event := c.exchange()[0]
			if isRefused = event.Type != wire.EventGranted; !isRefused {
				handles = append(handles, event.Grants[0].Handle)
			}
		}
		for _, e := range c.engines[:2] {
			e.SetExternalBytes(e.node.Memory.Records - e.node.Memory.GetUsedBytes())
		}
		for index, handle := range handles {
			request := wire.Request{Type: wire.RequestDowngrade, Handle: handle, Value: &resource.Value{byte(index)}}
			if !c.engines[1].CanHandle(&request) {
				c.exchange()
			}
			c.send(1, request)
		}
		c.exchange()
		for _, e := range c.engines {
			e.SetExternalBytes(-1 << 20) // lets the readers in
		}
		c.exchange()
		for index := range handles {
			c.lock(2, 1, formatName(index), resource.PR, wire.FlagValue)
			grant := c.expectEvent(wire.EventGranted).Grants[0]
			if grant.Value == nil || grant.Value[0] != byte(index) {
				t.Fatalf("with flags %#x, value block %d of %d is %v", flags, index, len(handles), grant.Value)
			}
			c.unlock(2, grant.Handle)
		}
	}
}

func TestReleasedNamesAreNoPressure(t *testing.T) {
	const cachedCount, churnCount = 1000, 100_000
	for _, format := range []string{"%d/a.1001_v003.exr", "name-%dx1"} {
		c := newTestCluster(t, 3, 4<<20, placement.Options{})
		for index := range cachedCount {
			c.lock(1, index, fmt.Appendf(nil, "%07d", index), resource.PR, wire.FlagReclaimable)
		}
		c.expectEvents(wire.EventGranted, cachedCount)
		for index := range churnCount {
			c.now += 100 * time.Microsecond
			c.lock(1, 1, fmt.Appendf(nil, format, 100*index), resource.EX, 0)
			c.unlock(1, c.expectEvent(wire.EventGranted).Grants[0].Handle)
		}
	}
}

func TestGreedySessionIsRefusedFirst(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 8} {
		c := newShardedTestCluster(t, nodeCount, 1, 8<<20, placement.Options{})
		greedyIndex := nodeCount - 1
		c.advanceTime(2 * time.Second)
		var refusal wire.Event
		for index, refusedCount := 0, 0; refusedCount < 2000; index++ {
			c.now += 100 * time.Microsecond
			c.lock(greedyIndex, 1, fmt.Appendf(nil, "%07d", index), resource.PR, 0)
			if event := c.exchange()[0]; event.Type == wire.EventFailed {
				refusal = event
				refusedCount++
			}
		}
		if !regexp.MustCompile(`^node \d+ .*memory_cap`).Match(refusal.Payload) {
			t.Errorf("the refusal %q names no node and limit", refusal.Payload)
		}
		neighbor, _ := c.engines[greedyIndex].OpenSession(0, "")
		for index := range 20 {
			request := wire.Request{Type: wire.RequestLock, Name: fmt.Appendf(nil, "%d/x", index), Modes: selectWrite(resource.EX)}
			c.engines[greedyIndex].HandleRequest(neighbor, &request)
			c.expectEvents(wire.EventGranted, 1)
		}
	}
}

func TestUnansweredReclaimsAreRateLimited(t *testing.T) {
	const maxEventsPerSecond = 5000
	c := newTestCluster(t, 1, 32<<20, placement.Options{})
	for index, isRefused := 0, false; !isRefused; index++ {
		c.lock(0, 1, fmt.Appendf(nil, "%07d", index), resource.PR, wire.FlagReclaimable)
		isRefused = c.exchange()[0].Type == wire.EventFailed
	}
	if count := len(c.advanceTime(time.Second)); count == 0 || count > maxEventsPerSecond {
		t.Errorf("the client got %d reclaim events in a second, expected 1 to %d", count, maxEventsPerSecond)
	}
}

func TestFullQueueLeavesItsNeighborsAlone(t *testing.T) {
	c := newTestCluster(t, 2, 16<<20, firstNodeMasters)
	var events []wire.Event
	for id := 0; len(events) == 0 || events[0].Type != wire.EventFailed; id++ {
		c.lock(1, id, []byte("/shot/beauty.1001.exr"), resource.EX, 0)
		events = c.exchange()
	}
	if expected := "node 1 is at the limit for the locks and waiters of one resource"; string(events[0].Payload) != expected {
		t.Errorf("the refusal is %q, expected %q", events[0].Payload, expected)
	}
	c.lock(1, 0, []byte("/shot/beauty.1002.exr"), resource.EX, 0)
	c.expectEvents(wire.EventGranted, 1)
}

func TestNodeIsNotDrainedBeforeItsReleasesAreConfirmed(t *testing.T) {
	c := newTestCluster(t, 2, 4<<20, firstNodeMasters)
	c.lock(1, 1, []byte("name"), resource.EX, 0)
	handle := c.expectEvent(wire.EventGranted).Grants[0].Handle
	c.view.Epoch, c.view.Members = 2, slices.Clone(c.view.Members)
	c.view.Members[1].Draining = true
	c.applyView()
	c.stalled = c.engines[0]
	c.send(1, wire.Request{Type: wire.RequestUnlock, Handle: handle, Flags: wire.FlagAcknowledge})
	if c.exchange(); c.engines[1].IsDrained() {
		t.Error("the node is drained while a client waits for the confirmation of its release")
	}
	c.resume()
	if c.expectEvent(wire.EventReleased); !c.engines[1].IsDrained() {
		t.Error("the node is not drained after its last release")
	}
}

func TestRaisedCapAdmitsMoreLocks(t *testing.T) {
	c := newTestCluster(t, 1, 1<<20, placement.Options{})
	tested, firstCount := c.engines[0], len(c.fill(0, "a%07d"))
	for _, capBytes := range []int64{512 << 10, 9 << 20} {
		if tested.SetCapBytes(capBytes) == nil {
			t.Errorf("a full node of 1 MiB accepts a cap of %d bytes", capBytes)
		}
	}
	if err := tested.SetCapBytes(3 << 20); err != nil {
		t.Fatal(err)
	}
	if count := len(c.fill(0, "b%07d")); count < firstCount*19/10 {
		t.Errorf("2 MiB more admit %d locks, and the first admitted %d", count, firstCount)
	}
}

// The asset's 48,000 locks take twice placement.Watermarks.Group, but none of its resources is congested.
func TestAssetThatEveryNodeHoldsIsAdmitted(t *testing.T) {
	skipUnderRaceDetector(t)
	const nodeCount, fileCount = 400, 40
	c := newTestCluster(t, nodeCount, 16<<20, placement.Options{})
	request := wire.Request{Type: wire.RequestLock, Modes: [...]resource.Mode{resource.PR, resource.PR, resource.PR}}
	for nodeIndex := range nodeCount {
		for request.ID = range fileCount {
			request.Name = fmt.Appendf(nil, "/asset/color.%04d.tx", request.ID)
			c.send(nodeIndex, request)
		}
	}
	events := c.advanceTime(10 * time.Second)
	failures := slices.DeleteFunc(slices.Clone(events), func(event wire.Event) bool {
		return event.Type == wire.EventGranted
	})
	if len(events) != nodeCount*fileCount || len(failures) != 0 {
		t.Errorf("%d requests got %d answers with the failures %s",
			nodeCount*fileCount, len(events), formatEvents(failures))
	}
}

func TestFullNodeTakesValuesWhileTheirMasterIsSilent(t *testing.T) { storeValuesOnFullNode(t, 400) }

// journal/bug-values-stall-connection.md
func TestFullNodeTakesValuesBeyondItsReserve(t *testing.T) {
	knownissue.ExpectFailure(t, "must wait for the master")
	storeValuesOnFullNode(t, 4000)
}

// storeValuesOnFullNode requires that no unlock holds back the later requests of its connection.
func storeValuesOnFullNode(t *testing.T, valueCount int) {
	t.Helper()
	c := newTestCluster(t, 2, 2<<20, firstNodeMasters)
	handles := c.fill(1, "/shot/frame.%05d")
	full := c.engines[1]
	full.SetExternalBytes(full.node.Memory.Admission - full.node.Memory.GetUsedBytes())
	c.stalled = c.engines[0]
	for index, handle := range handles[:valueCount] {
		request := wire.Request{Type: wire.RequestUnlock, Handle: handle, Value: &resource.Value{1}}
		if !full.CanHandle(&request) {
			t.Fatalf("unlock %d must wait for the master", index)
		}
		c.send(1, request)
	}
}
