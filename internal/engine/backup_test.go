package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestBackupsStayWithinTheirShare(t *testing.T) {
	const valueCount = 4000
	c := newTestCluster(t, 3, 4<<20, firstNodeMasters)
	formatName := func(index int) []byte { return fmt.Appendf(nil, "%07d", index) }
	for index := range valueCount {
		c.lock(1, 1, formatName(index), resource.NL, 0)
		c.expectEvent(wire.EventGranted)
	}
	memory := &c.engines[1].node.Memory
	lockCells := memory.RequesterCells
	for index := range valueCount {
		c.lock(2, 1, formatName(index), resource.EX, 0)
		handle := c.expectEvent(wire.EventGranted).Grants[0].Handle
		c.send(2, wire.Request{Type: wire.RequestUnlock, Handle: handle, Value: &resource.Value{1}})
		c.exchange()
	}
	if bytes, limit := store.ToBytes(memory.RequesterCells-lockCells), memory.Admission/16; bytes > limit || bytes < limit*9/10 {
		t.Errorf("the backups take %d bytes, expected just under %d", bytes, limit)
	}

	c.stalled = c.engines[1]
	heapBytes := c.engines[0].node.Memory.HeapBytes
	limit := *heapBytes + 64<<10
	for index := range valueCount {
		c.lock(2, 1, formatName(index), resource.EX, 0)
		c.exchange()
		c.send(2, wire.Request{Type: wire.RequestCancel, ID: 1})
		c.expectEvent(wire.EventFailed)
	}
	if *heapBytes > limit {
		t.Errorf("the master's buffers take %d bytes beside a stalled node, expected at most %d", *heapBytes, limit)
	}
	c.lock(2, 1, formatName(valueCount/4), resource.EX, 0)
	c.runFor(time.Second)
	c.resume()
	c.expectEvent(wire.EventGranted)
}

func TestWritersThatAwaitRevocationsAreNotRefused(t *testing.T) { convertBesideStalledBackups(t, 2) }

// journal/bug-revocation-delays-and-refuses-requests.md
func TestMastersOwnWritersThatAwaitRevocationsAreNotRefused(t *testing.T) {
	knownissue.ExpectFailure(t, "node 1 is at the admission watermark")
	convertBesideStalledBackups(t, 0)
}

// convertBesideStalledBackups requires a burst of conversions to be granted by a master with 128 KiB of room.
func convertBesideStalledBackups(t *testing.T, writerIndex int) {
	t.Helper()
	c := newTestCluster(t, 3, 16<<20, firstNodeMasters)
	handles := make([]uint32, 3000)
	for index := range handles {
		name := fmt.Appendf(nil, "%07d", index)
		c.lock(1, 1, name, resource.NL, 0)
		c.expectEvent(wire.EventGranted)
		c.lock(writerIndex, 1, name, resource.EX, 0)
		handles[index] = c.expectEvent(wire.EventGranted).Grants[0].Handle
		c.send(writerIndex, wire.Request{Type: wire.RequestDowngrade, Handle: handles[index], Value: &resource.Value{1}})
		c.exchange()
	}
	memory := &c.engines[0].node.Memory
	c.engines[0].SetExternalBytes(memory.Admission - memory.GetUsedBytes() - 128<<10)
	c.stalled = c.engines[1]
	var events []wire.Event
	for index, handle := range handles {
		c.send(writerIndex, wire.Request{Type: wire.RequestConvert, ID: uint32(index), Handle: handle, Mode: resource.EX})
		events = append(events, c.exchange()...)
	}
	c.resume()
	grantedCount := 0
	for _, event := range append(events, c.advanceTime(time.Minute)...) {
		if grantedCount++; event.Type != wire.EventGranted {
			t.Fatalf("a conversion has failed: %s", event.Payload)
		}
	}
	if grantedCount != len(handles) {
		t.Errorf("%d of %d conversions are granted", grantedCount, len(handles))
	}
}
