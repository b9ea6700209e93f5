package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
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
