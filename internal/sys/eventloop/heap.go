package eventloop

import (
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// releasePauseFactor keeps ReleaseHeap to a third of the time.
const releasePauseFactor = 2

var isDedicated, isReleasingHeap atomic.Bool

// ReadResidentHeapBytes returns the size of the Go heap with its garbage and free pages, or zero before DedicateProcess.
func ReadResidentHeapBytes() (total int64) {
	if !isDedicated.Load() {
		return 0
	}
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	for _, sample := range samples {
		total += int64(sample.Value.Uint64())
	}
	return total
}

// ReleaseHeap starts to return the heap's garbage to the kernel, unless that is in progress.
func ReleaseHeap() {
	if isReleasingHeap.Swap(true) {
		return
	}
	go func() {
		startTime := time.Now()
		debug.FreeOSMemory()
		time.Sleep(max(releasePauseFactor*time.Since(startTime), time.Second))
		isReleasingHeap.Store(false)
	}()
}
