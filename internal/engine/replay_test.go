package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// replaceNode gives the engine at nodeIndex, which must own no shard, a successor, and returns the index of that.
func (c *testCluster) replaceNode(nodeIndex int) int {
	successor := c.view.Members[nodeIndex]
	successor.ID = view.MemberID(len(c.engines) + 1)
	c.view.Epoch++
	c.view.Members = append(slices.Clone(c.view.Members), successor)
	c.view.Members[nodeIndex].Successor, c.view.Members[nodeIndex].DemotedEpoch = successor.ID, c.view.Epoch
	c.removed = append(c.removed, c.engines[nodeIndex])
	for index, e := range c.engines {
		if next := c.view; index != nodeIndex {
			e.ApplyView(&next)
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
