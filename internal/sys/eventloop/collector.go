package eventloop

import (
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// crypto/tls allocates 24 bytes for each packet that it receives. On a heap of a few megabytes a busy
// loop would thus cause several garbage collections a second, each of which delays it by milliseconds.
// So would handshakes, which allocate 57 kB each, and the messages of a large membership.

const (
	// idleGCPercent keeps the Go heap's slack, which no memory cap counts, near 1 MiB.
	idleGCPercent = 25
	// MaxHeapSlackBytes is the slack beyond which collections are too rare to show in a p99.9.
	MaxHeapSlackBytes = 8 << 20
	// minHeapBytes is the size that the runtime assumes for a smaller heap.
	minHeapBytes = 4 << 20
	// A process is busy from the allocation of busyByteRate bytes a second, until it allocates half as much.
	busyByteRate = 240_000
	rateInterval = 250 * time.Millisecond
	// releaseDelay after it was last busy, it returns the slack to the kernel.
	releaseDelay = 10 * time.Second
)

// busyHeapSlackBytes is zero unless DedicateProcess controls the garbage collector.
var busyHeapSlackBytes atomic.Int64

// collectorTuner gives the heap more slack while the process is busy.
type collectorTuner struct {
	// allocatedBytes is the total at startTime.
	startTime      time.Duration
	allocatedBytes int64
	isBusy         bool
	percent        int
	// releaseTime is zero unless the slack is still to be released.
	releaseTime time.Duration
}

func (t *collectorTuner) tune(now time.Duration) {
	if now-t.startTime >= rateInterval && busyHeapSlackBytes.Load() > 0 && t.applyAllocations(now, readMetric("/gc/heap/allocs:bytes")) {
		ReleaseHeap()
	}
}

// applyAllocations takes the total of the process's allocations, and reports whether the slack is to be released now.
func (t *collectorTuner) applyAllocations(now time.Duration, allocatedBytes int64) (isReleaseDue bool) {
	rate := float64(allocatedBytes-t.allocatedBytes) / (now - t.startTime).Seconds()
	isBusy := rate >= busyByteRate || t.isBusy && rate >= busyByteRate/2
	// The live heap grows with the connections, so the percentage is renewed.
	const percentStep = 25 // Each change stops the world.
	percent := idleGCPercent
	if isBusy {
		percent = max(percent, int(100*busyHeapSlackBytes.Load()/max(readMetric("/gc/heap/live:bytes"), minHeapBytes)))
	}
	if isBusy != t.isBusy || percent+percentStep <= t.percent {
		t.percent = percent
		debug.SetGCPercent(percent)
	}
	t.startTime, t.allocatedBytes, t.isBusy = now, allocatedBytes, isBusy
	if isReleaseDue = !isBusy && t.releaseTime != 0 && now >= t.releaseTime; isReleaseDue {
		t.releaseTime = 0
	} else if isBusy {
		t.releaseTime = now + releaseDelay
	}
	return isReleaseDue
}

func readMetric(name string) int64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}
