package engine

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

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
	// removed holds the engines that are no longer members.
	removed []*Engine
	// ignoresCap leaves the check of the peaks to the test.
	ignoresCap bool
	// maxTotalWork, unless it is zero, bounds countWork.
	maxTotalWork int
	// lastView is the latest that addBackups has seen.
	lastView     *view.View
	omitsBackups bool
}

func newTestCluster(t *testing.T, nodeCount int, capBytes int64, policy placement.Options) *testCluster {
	t.Helper()
	return newShardedTestCluster(t, nodeCount, 1, capBytes, policy)
}

// newShardedTestCluster gives one shard to each of the first shardCount engines.
func newShardedTestCluster(t *testing.T, nodeCount, shardCount int, capBytes int64, policy placement.Options) *testCluster {
	t.Helper()
	return (&testCluster{t: t}).start(nodeCount, shardCount, capBytes, policy)
}

// newClusterWithoutBackups is newTestCluster for a test of a shard that is rebuilt from reports.
func newClusterWithoutBackups(t *testing.T, nodeCount int, capBytes int64, policy placement.Options) *testCluster {
	t.Helper()
	return (&testCluster{t: t, omitsBackups: true}).start(nodeCount, 1, capBytes, policy)
}

func (c *testCluster) start(nodeCount, shardCount int, capBytes int64, policy placement.Options) *testCluster {
	c.now = time.Second
	c.view = view.View{Epoch: 1, GroupDigits: resource.DefaultGroupDigits}
	for owner := 1; owner <= shardCount; owner++ {
		c.view.Shards = append(c.view.Shards, view.Shard{Owner: view.MemberID(owner), Epoch: 1})
	}
	for node := 1; node <= nodeCount; node++ {
		c.view.Members = append(c.view.Members, view.Member{ID: view.MemberID(node), Node: uint32(node), CapBytes: capBytes})
	}
	for _, member := range c.view.Members {
		c.startEngine(member, policy)
	}
	c.exchange()
	return c
}

// addBackups sets the backups of next as membership does, and returns it.
func (c *testCluster) addBackups(next *view.View) *view.View {
	if c.lastView == nil {
		c.lastView = &view.View{Shards: make([]view.Shard, len(next.Shards))}
	}
	if next.Backups = c.lastView.Backups; next.Epoch > c.lastView.Epoch && !c.omitsBackups {
		next.AssignBackups(c.lastView)
		c.lastView = new(*next)
	}
	return next
}

func (c *testCluster) startEngine(member view.Member, policy placement.Options) {
	firstView := c.view
	c.addBackups(&firstView)
	added, err := New(Config{Self: member.ID, AllowsDemotion: true, CapBytes: member.CapBytes, FailureTimeout: 6 * time.Second, DeadlockTimeout: time.Second, Policy: policy}, &firstView, c, c.now)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(added.Close)
	added.SetLease(1000 * time.Hour)
	added.SetServiceLease(1000 * time.Hour)
	if _, err := added.OpenSession(0, ""); err != nil {
		c.t.Fatal(err)
	}
	c.engines = append(c.engines, added)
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
			if sender == c.stalled || slices.Contains(c.removed, sender) {
				continue
			}
			if c.maxTotalWork != 0 && c.countWork() > c.maxTotalWork {
				c.t.Fatalf("the nodes accessed more than %d records", c.maxTotalWork)
			}
			sender.SetTime(c.now)
			c.checkStep(sender, func() { isBusy = sender.Run() <= c.now || isBusy })
			for _, id := range sender.TakeReadyPeers() {
				isBusy = c.transfer(sender, c.engines[id-1]) || isBusy
			}
			if peakBytes := sender.node.Memory.PeakBytes; peakBytes > sender.node.CapBytes && !c.ignoresCap {
				c.t.Fatalf("node %d used %d bytes of %d", sender.node.Self, peakBytes, sender.node.CapBytes)
			}
		}
	}
	events := c.events
	c.events = c.events[:0]
	return events
}

// maxStepWork bounds the record accesses of one call of an engine, in every test.
const maxStepWork = 150_000

func (c *testCluster) checkStep(e *Engine, call func()) {
	previousWork := e.CountWork()
	call()
	if work := e.CountWork() - previousWork; work > maxStepWork {
		c.t.Fatalf("node %d accessed %d records in one step, expected at most %d", e.node.Self, work, maxStepWork)
	}
}

func (c *testCluster) transfer(sender, receiver *Engine) (hasSent bool) {
	for ; receiver != c.stalled; hasSent = true {
		length := sender.ReadOutput(receiver.node.Self, c.buffer[:])
		if length == 0 {
			break
		}
		c.checkStep(receiver, func() {
			if err := receiver.Receive(sender.node.Self, c.buffer[:length]); err != nil {
				c.t.Fatal(err)
			}
		})
	}
	return hasSent
}

func (c *testCluster) advanceTime(duration time.Duration) (events []wire.Event) {
	for end := c.now + duration; c.now < end; {
		c.now += node.HousekeepingInterval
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
		c.t.Fatalf("events are %s, expected one of type %d", formatEvents(events), eventType)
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
		if err := e.CheckAccounting(); e != c.stalled && (err != nil || e.node.Cells.Len() != 0) {
			c.t.Fatalf("node %d keeps %d cells: %v", e.node.Self, e.node.Cells.Len(), err)
		}
	}
}

// removeNode gives the other engines a view without the one at nodeIndex.
func (c *testCluster) removeNode(nodeIndex int) {
	removed := c.engines[nodeIndex]
	c.removed = append(c.removed, removed)
	c.view.Epoch++
	c.view.Members = slices.DeleteFunc(slices.Clone(c.view.Members), func(member view.Member) bool {
		return member.ID == removed.node.Self
	})
	if slices.ContainsFunc(c.view.Shards, func(shard view.Shard) bool { return shard.Owner == removed.node.Self }) {
		c.view.Shards = view.AssignShards(c.view.Shards, c.view.Members, nil, c.view.Epoch)
	}
	c.applyView()
}

func (c *testCluster) applyView() {
	for _, e := range c.engines {
		if next := c.view; next.FindMember(e.node.Self) != nil {
			e.ApplyView(c.addBackups(&next))
		}
	}
}

// resume ends the stall, and delivers what waits for the stalled engine.
func (c *testCluster) resume() {
	resumed := c.stalled
	c.stalled = nil
	for _, sender := range c.engines {
		if !slices.Contains(c.removed, sender) {
			c.transfer(sender, resumed)
		}
	}
}

func (c *testCluster) move(name string, nodeIndex int) {
	c.t.Helper()
	err := errors.New("the move has not ended")
	c.engines[0].Remaster(wire.RemasterMove, nil, []byte(name), uint32(nodeIndex+1), func(result error) { err = result })
	if events := c.exchange(); err != nil || len(events) > 0 {
		c.t.Fatalf("moving %q gave %d events and the error %v", name, len(events), err)
	}
}

func formatEvents(events []wire.Event) (text string) {
	for _, event := range events[:min(len(events), 5)] {
		text += fmt.Sprintf("{type %d, ID %d, status %d %s}", event.Type, event.ID, event.Status, event.Payload)
	}
	return fmt.Sprintf("%d: %s", len(events), text)
}

func selectWrite(mode resource.Mode) [resource.KindCount]resource.Mode {
	return [...]resource.Mode{resource.NoMode, mode, resource.NoMode}
}

// send passes a request from the first session of an engine.
func (c *testCluster) send(nodeIndex int, request wire.Request) {
	c.checkStep(c.engines[nodeIndex], func() { c.engines[nodeIndex].HandleRequest(1, &request) })
}

// lockAs asks for a lock of owner.
func (c *testCluster) lockAs(nodeIndex, id, owner int, name string, mode resource.Mode) {
	request := wire.Request{Type: wire.RequestLock, ID: uint32(id), Owner: uint32(owner), Name: []byte(name)}
	request.Modes = selectWrite(mode)
	c.send(nodeIndex, request)
}

// expectEvents returns the events of an exchange, which must be count of the given type.
func (c *testCluster) expectEvents(eventType wire.EventType, count int) []wire.Event {
	c.t.Helper()
	events := slices.Clone(c.exchange())
	if index := slices.IndexFunc(events, func(event wire.Event) bool { return event.Type != eventType }); index >= 0 {
		c.t.Fatalf("events from index %d are %s, expected type %d", index, formatEvents(events[index:]), eventType)
	}
	if len(events) != count {
		c.t.Fatalf("there are %d events of type %d, expected %d", len(events), eventType, count)
	}
	return events
}

func (c *testCluster) countWork() (total int) {
	for _, e := range c.engines {
		total += e.CountWork()
	}
	return total
}

func skipUnderRaceDetector(t *testing.T) {
	t.Helper()
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector would take minutes over one goroutine")
	}
}
