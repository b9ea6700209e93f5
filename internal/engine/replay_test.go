package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// replaceNode gives the engine at nodeIndex, which must own no shard, a successor, and returns the index of that.
func (c *testCluster) replaceNode(nodeIndex int) int {
	predecessorID := c.engines[nodeIndex].node.Self
	successor := *c.view.FindMember(predecessorID)
	successor.ID = view.MemberID(len(c.engines) + 1)
	c.view.Epoch++
	c.view.Members = append(slices.Clone(c.view.Members), successor)
	predecessor := c.view.FindMember(predecessorID)
	predecessor.Successor, predecessor.DemotedEpoch = successor.ID, c.view.Epoch
	c.removed = append(c.removed, c.engines[nodeIndex])
	for _, e := range c.engines {
		if next := c.view; !slices.Contains(c.removed, e) {
			e.ApplyView(c.addBackups(&next))
		}
	}
	c.startEngine(successor, c.engines[nodeIndex].node.Policy)
	return len(c.engines) - 1
}

func TestReplayOfManySmallGroupsFitsUnderCap(t *testing.T) {
	const groupCount = 2400
	c := newTestCluster(t, 2, 2<<20, placement.Options{Disabled: true})
	formatName := func(index int) []byte { return fmt.Appendf(nil, "/%d/f", index) }
	replays := make([]wire.Replay, groupCount)
	for index := range replays {
		c.move(string(formatName(index)), 1)
		c.lock(1, 1, formatName(index), resource.PR, 0)
		grant := c.expectEvent(wire.EventGranted).Grants[0]
		replays[index].Handles[resource.Write], replays[index].Sequences[resource.Write] = grant.Handle, grant.Sequence
	}
	other := &c.engines[0].node.Memory
	c.engines[0].SetExternalBytes(other.Admission - other.GetUsedBytes())

	successorIndex := c.replaceNode(1)
	c.advanceTime(time.Second)
	for index := range replays {
		c.send(successorIndex, wire.Request{
			Type: wire.RequestLock, ID: 1, Name: formatName(index), Modes: selectWrite(resource.PR), Replay: &replays[index],
		})
		c.expectEvent(wire.EventGranted)
	}
}

func TestReplayOfCombinedLocksKeepsGroupNearItsSize(t *testing.T) {
	const lockCount = 10_000
	c := newTestCluster(t, 3, 8<<20, firstNodeMasters)
	name := []byte("shared")
	for id := range lockCount {
		c.lock(1, id, name, resource.PR, 0)
	}
	grants, master := c.expectEvents(wire.EventGranted, lockCount), &c.engines[0].node.Memory
	previousCells := master.MasteredCells

	successorIndex := c.replaceNode(1)
	c.advanceTime(time.Second)
	for _, event := range grants {
		var replay wire.Replay
		replay.Handles[resource.Write], replay.Sequences[resource.Write] = event.Grants[0].Handle, event.Grants[0].Sequence
		c.send(successorIndex, wire.Request{Type: wire.RequestLock, ID: event.ID, Name: name, Modes: selectWrite(resource.PR), Replay: &replay})
	}
	c.expectEvents(wire.EventGranted, lockCount)
	if addedBytes, shareBytes := store.ToBytes(master.MasteredCells-previousCells), master.Group/2/3; addedBytes > shareBytes {
		t.Errorf("the replay added %d bytes to the group, expected at most %d", addedBytes, shareBytes)
	}
}

// recordedRequests holds the replays of one session's held locks and of its requests with a ticket.
type recordedRequests struct{ held, queued []wire.Request }

// lockAndRecord reports false if the request is refused.
func (c *testCluster) lockAndRecord(nodeIndex int, name string, mode resource.Mode, recorded *recordedRequests) bool {
	request := wire.Request{
		Type: wire.RequestLock, ID: uint32(len(recorded.held) + len(recorded.queued)), Name: []byte(name),
		Modes: selectWrite(mode), Flags: wire.FlagReportQueued,
	}
	c.send(nodeIndex, request)
	request.Replay = &wire.Replay{Kind: resource.Write}
	switch event := c.exchange()[0]; event.Type {
	case wire.EventGranted:
		request.Replay.Handles[resource.Write], request.Replay.Sequences[resource.Write] = event.Grants[0].Handle, event.Grants[0].Sequence
		recorded.held = append(recorded.held, request)
	case wire.EventQueued:
		request.Replay.Handles[resource.Write], request.Replay.Ticket = event.Grants[resource.Write].Handle, event.Ticket
		recorded.queued = append(recorded.queued, request)
	default:
		return false
	}
	return true
}

func (c *testCluster) replayRecorded(successorIndex int, recorded *recordedRequests) {
	c.t.Helper()
	for _, request := range recorded.held {
		c.send(successorIndex, request)
		c.expectEvent(wire.EventGranted)
	}
	for _, request := range recorded.queued {
		c.send(successorIndex, request)
	}
	c.engines[successorIndex].FinishReplay()
	c.expectEvents(wire.EventQueued, len(recorded.queued))
}

func TestReplayOfSmallGroupsWithWaitersFitsUnderCap(t *testing.T) {
	c := newTestCluster(t, 2, 2<<20, placement.Options{Disabled: true})
	var recorded recordedRequests
	for index := range 1100 {
		name := fmt.Sprintf("/%d/f", index)
		if c.move(name, 1); !c.lockAndRecord(1, name, resource.PR, &recorded) || !c.lockAndRecord(1, name, resource.EX, &recorded) {
			t.Fatalf("a request for %q was refused", name)
		}
	}
	other := &c.engines[0].node.Memory
	c.engines[0].SetExternalBytes(other.Rebuild - other.GetUsedBytes())
	usedBytes := c.engines[1].node.Memory.GetUsedBytes()

	successorIndex := c.replaceNode(1)
	c.advanceTime(3 * time.Second)
	c.replayRecorded(successorIndex, &recorded)
	if peakBytes := c.engines[successorIndex].node.Memory.PeakBytes; peakBytes > usedBytes*3/2 {
		t.Errorf("the replay of %d bytes took %d bytes, expected at most half as much again", usedBytes, peakBytes)
	}
}

func TestSmallGroupsOfTwoPredecessorsFitUnderCap(t *testing.T) {
	c := newTestCluster(t, 3, 2<<20, placement.Options{Disabled: true})
	var recorded [2]recordedRequests
	for index := range 3600 {
		name := fmt.Sprintf("/%d/f", index)
		c.move(name, 1+index%2)
		if !c.lockAndRecord(1, name, resource.PR, &recorded[0]) || !c.lockAndRecord(2, name, resource.PR, &recorded[1]) {
			t.Fatalf("a request for %q was refused", name)
		}
	}
	other := &c.engines[0].node.Memory
	c.engines[0].SetExternalBytes(other.Admission - other.GetUsedBytes())

	successorIndexes := []int{c.replaceNode(1), c.replaceNode(2)}
	c.advanceTime(3 * time.Second)
	for index, successorIndex := range successorIndexes {
		c.replayRecorded(successorIndex, &recorded[index])
	}
}

func TestNodeThatIsFullOfWaitersReplaysThem(t *testing.T) {
	c := newTestCluster(t, 8, 2<<20, placement.Options{Disabled: true})
	var recorded recordedRequests
	for index, isAdmitted := 0, true; isAdmitted; index++ {
		name := fmt.Sprintf("/%d/f", index/20)
		if index%20 == 0 {
			c.move(name, 2+index/20%6)
		}
		isAdmitted = c.lockAndRecord(1, name, resource.EX, &recorded)
	}
	successorIndex := c.replaceNode(1)
	c.advanceTime(time.Second)
	c.replayRecorded(successorIndex, &recorded)
}

// The external bytes stand for the groups of other restarted nodes, which take all that a successor has not reserved.
func TestWaiterOutlastsItsReplayOnAFullSuccessor(t *testing.T) {
	c := newTestCluster(t, 2, 2<<20, firstNodeMasters)
	var recorded recordedRequests
	c.lockAndRecord(0, "name", resource.EX, new(recordedRequests))
	c.lockAndRecord(1, "name", resource.EX, &recorded)
	successorIndex := c.replaceNode(1)
	c.advanceTime(time.Second)
	successor := c.engines[successorIndex]
	successor.ReserveReplayMemory(c.engines[1].CountReplayBytes())
	successor.SetExternalBytes(successor.node.Memory.Records - successor.node.GetLoadMetrics().UsedBytes)
	c.send(successorIndex, recorded.queued[0])
	successor.SetExternalBytes(0)
	successor.FinishReplay()
	c.expectEvent(wire.EventQueued)
}

// Only the waiters' file does not fit into the rebuilt fragment. Its seal arrives while they are being submitted.
func TestSealAmidReplayedWaitersKeepsTheirTickets(t *testing.T) {
	c := newTestCluster(t, 2, 64<<20, placement.Options{Disabled: true})
	c.engines[0].node.FragmentFileLimit = 2
	c.move("/t/a", 1)
	var recorded recordedRequests
	c.lockAndRecord(1, "/t/c", resource.EX, new(recordedRequests))
	for _, name := range append(slices.Repeat([]string{"/t/c"}, 20_000), "/t/a", "/t/b") {
		c.lockAndRecord(1, name, resource.EX, &recorded)
	}
	successorIndex := c.replaceNode(1)
	c.advanceTime(time.Second)
	for _, request := range slices.Concat(recorded.held, recorded.queued) {
		c.send(successorIndex, request)
	}
	c.expectEvents(wire.EventGranted, len(recorded.held))

	successor, master := c.engines[successorIndex], c.engines[0]
	for successor.FinishReplay(); successor.requester.Replayer.CanSubmit(); {
		successor.Run()
		c.transfer(successor, master)
		master.Run()
		length := master.ReadOutput(successor.node.Self, c.buffer[:]) // a part of the answers
		if err := successor.Receive(master.node.Self, c.buffer[:length]); err != nil {
			t.Fatal(err)
		}
	}
	c.transfer(master, successor)
	keptCount := 0
	for _, event := range c.advanceTime(time.Second) {
		if event.Type == wire.EventQueued && event.Ticket == recorded.queued[event.ID].Replay.Ticket {
			keptCount++
		}
	}
	if keptCount != len(recorded.queued) {
		t.Errorf("%d of %d waiters have kept their tickets", keptCount, len(recorded.queued))
	}
}

func TestRedirectionsDoNotReadTheKey(t *testing.T) {
	const requestCount, maxWorkPerRequest = 2000, 100
	c := newTestCluster(t, 2, 64<<20, firstNodeMasters)
	c.engines[0].node.FragmentFileLimit = 2
	directory := slices.Repeat([]byte("/directory"), 300)
	for id := range requestCount {
		c.lock(1, id, slices.Concat(directory, formatTextureName(min(id, 2))), resource.PR, wire.FlagValue)
	}
	c.expectEvents(wire.EventGranted, requestCount)
	if work := c.engines[0].CountWork() / requestCount; work > maxWorkPerRequest {
		t.Errorf("the master accessed %d records for each request, expected at most %d", work, maxWorkPerRequest)
	}
}

func TestSealReleaseIsReportedBeforehand(t *testing.T) {
	c := newTestCluster(t, 2, 2<<20, firstNodeMasters)
	c.engines[0].node.FragmentFileLimit = 2
	user := c.engines[1]
	var sealCounts []int
	user.node.BeforeSealRelease = func() { sealCounts = append(sealCounts, user.CountSeals()) }
	for _, name := range []string{"/t/a", "/t/b", "/t/c"} {
		c.lockAndRecord(1, name, resource.EX, new(recordedRequests))
	}
	user.CloseSession(1)
	for start := c.now; user.CountSeals() > 0 && c.now-start < time.Hour; {
		c.advanceTime(time.Second)
	}
	if !slices.Equal(sealCounts, []int{1}) {
		t.Errorf("BeforeSealRelease saw the seal counts %v, expected [1]", sealCounts)
	}
}

// recordFrames has the engine at index 1 lock frameCount frames of one group.
func (c *testCluster) recordFrames(frameCount int) []wire.Request {
	var recorded recordedRequests
	for frame := range frameCount {
		c.lockAndRecord(1, fmt.Sprintf("/shot/frame.10%02d.exr", frame), resource.EX, &recorded)
	}
	return recorded.held
}

func TestLocksOfAGroupAreReplayedInOneMessage(t *testing.T) {
	const frameCount, maxBytesPerLock = 100, 20 // A message of its own has 55.
	c := newTestCluster(t, 2, 8<<20, firstNodeMasters)
	replays := c.recordFrames(frameCount)
	successorIndex := c.replaceNode(1)
	c.advanceTime(time.Second)
	links, master := c.engines[successorIndex].node.Network, c.engines[0].node.Self
	startOffset := links.GetMessageEndOffset(master)
	for _, request := range replays {
		c.send(successorIndex, request)
	}
	for _, event := range c.expectEvents(wire.EventGranted, frameCount) {
		if expected := replays[event.ID].Replay.Sequences[resource.Write]; event.Grants[0].Sequence != expected {
			t.Fatalf("replay %d has sequence number %d, expected %d", event.ID, event.Grants[0].Sequence, expected)
		}
	}
	if length := links.GetMessageEndOffset(master) - startOffset; length > frameCount*maxBytesPerLock {
		t.Errorf("the replay of %d locks took %d bytes, expected at most %d for each", frameCount, length, maxBytesPerLock)
	}
}

func TestInventedLockInABatchFailsAlone(t *testing.T) {
	const frameCount, inventedID = 10, 4
	c := newTestCluster(t, 2, 8<<20, firstNodeMasters)
	replays := c.recordFrames(frameCount)
	replays[inventedID].Name = []byte("/shot/frame.1099.exr")
	successorIndex := c.replaceNode(1)
	c.advanceTime(time.Second)
	for _, request := range replays {
		c.send(successorIndex, request)
	}
	events := c.exchange()
	for _, event := range events {
		if (event.Status == wire.StatusLost) != (event.ID == inventedID) || (event.Type == wire.EventGranted) == (event.ID == inventedID) {
			t.Errorf("replay %d got the event %+v, expected a loss only for replay %d", event.ID, event, inventedID)
		}
	}
	if len(events) != frameCount {
		t.Errorf("%d replays got %d events", frameCount, len(events))
	}
}

func TestClosedSessionWithdrawsItsBatch(t *testing.T) {
	for _, isSent := range []bool{false, true} {
		c := newTestCluster(t, 2, 8<<20, firstNodeMasters)
		replays := c.recordFrames(10)
		successorIndex := c.replaceNode(1)
		successor := c.engines[successorIndex]
		c.advanceTime(time.Second)
		c.send(successorIndex, replays[0])
		c.expectEvent(wire.EventGranted)
		for _, request := range replays[1:] {
			c.send(successorIndex, request)
		}
		for isSent && successor.requester.Replayer.CanSubmit() {
			successor.Run()
		}
		successor.CloseSession(1)
		successor.FinishReplay()
		c.advanceTime(time.Second)
		if err := successor.requester.Inspector.CheckAccounting(); err != nil || !successor.IsReplayFinished() || successor.requester.Counters.ClientLocks != 0 {
			t.Errorf("isSent %t: %d locks remain, and IsReplayFinished is %t: %v",
				isSent, successor.requester.Counters.ClientLocks, successor.IsReplayFinished(), err)
		}
		expectedCount := int64(len(replays) - 1) // the predecessor's
		if isSent {
			expectedCount = 0
		}
		if count := int64(c.engines[0].master.Table.CountResources()); count != expectedCount {
			t.Errorf("isSent %t: the master has %d resources, expected %d", isSent, count, expectedCount)
		}
	}
}
