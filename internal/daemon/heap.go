package daemon

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
)

const (
	heapCheckInterval = 100 * time.Millisecond
	// idleHeapBytes is the heap's part of the memory that a daemon may have beside its cap.
	idleHeapBytes = 20 << 20
	// The heap is released once its uncharged part exceeds 1/capPerGarbageByte of the cap.
	capPerGarbageByte = 50
)

// checkHeap tells the engine how much of the heap is resident, since records cannot reuse what the heap has freed.
func (d *Daemon) checkHeap() {
	d.buffers.nextHeapCheck = d.now + heapCheckInterval
	residentBytes := max(eventloop.ReadResidentHeapBytes()-idleHeapBytes, 0)
	d.engine.SetResidentHeapBytes(residentBytes)
	capBytes, unchargedBytes := d.capBytes.Load(), residentBytes-d.engine.CountHeapBytes()
	if unchargedBytes > capBytes/capPerGarbageByte && d.isUsageAbove(50-100*unchargedBytes/capBytes) {
		eventloop.ReleaseHeap()
	}
}
