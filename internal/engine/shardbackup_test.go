package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// lockNewGroups has the last engine lock count names that are groups of their own.
func (c *testCluster) lockNewGroups(prefix string, count int) {
	c.t.Helper()
	for index := range count {
		c.lock(len(c.engines)-1, index, fmt.Appendf(nil, "%s%d/x", prefix, index), resource.EX, 0)
		c.expectEvent(wire.EventGranted)
	}
}

func (c *testCluster) getBackup() *Engine { return c.engines[c.lastView.Backups[0].Member-1] }

func (c *testCluster) expectBackup(expectedShardCount, expectedEntryCount int) {
	c.t.Helper()
	if shardCount, entryCount := c.getBackup().directory.CountBackups(); shardCount != expectedShardCount || entryCount != expectedEntryCount {
		c.t.Fatalf("the backup has %d complete shards and %d entries, expected %d and %d", shardCount, entryCount, expectedShardCount, expectedEntryCount)
	}
}

func TestFullBackupDropsItsCopyAndIsRefilled(t *testing.T) {
	c := newTestCluster(t, 4, 16<<20, firstNodeMasters)
	c.lockNewGroups("first", 2000)
	c.expectBackup(1, 2000)
	memory := &c.getBackup().node.Memory
	c.getBackup().SetExternalBytes(memory.Rebuild - memory.GetUsedBytes())
	c.lockNewGroups("second", 1000)
	c.runFor(10 * time.Second)
	c.expectBackup(0, 0)
	c.getBackup().SetExternalBytes(0)
	c.runFor(time.Second)
	c.expectBackup(1, 3000)
}

func TestSilentBackupTakesBoundedMemoryAndIsRefilled(t *testing.T) {
	const groupCount = 20_000
	c := newTestCluster(t, 4, 64<<20, firstNodeMasters)
	c.stalled = c.getBackup()
	c.lock(3, 0, []byte("first"), resource.EX, 0)
	var events []wire.Event
	for range 4 {
		events = append(events, c.advanceTime(100*time.Millisecond)...)
	}
	if len(events) != 1 || events[0].Type != wire.EventGranted {
		t.Fatalf("the events 0.4 s after a first use are %+v, expected its grant", events)
	}
	c.lockNewGroups("second", groupCount)
	owner := c.engines[0].node
	if bytes, limit := owner.Memory.GetBufferBytes(), (owner.CapBytes-owner.Memory.Records)/int64(len(c.engines)); bytes > limit {
		t.Errorf("the owner has %d bytes in buffers, expected at most %d", bytes, limit)
	}
	c.stalled = nil
	c.transfer(c.engines[0], c.getBackup())
	c.runFor(time.Second)
	c.expectBackup(1, groupCount+1)
}

func TestInheritedShardNeedsNoReport(t *testing.T) {
	const groupCount = 5000
	c := newTestCluster(t, 5, 64<<20, firstNodeMasters)
	c.lockNewGroups("held", groupCount)
	c.stalled = c.engines[3]
	c.removeNode(0)
	for index := range groupCount {
		c.lock(2, index, fmt.Appendf(nil, "held%d/x", index), resource.EX, wire.FlagTry)
		if event := c.expectEvent(wire.EventFailed); event.Status != wire.StatusWouldBlock {
			t.Fatalf("a try-lock of held name %d has the status %d", index, event.Status)
		}
	}
}
