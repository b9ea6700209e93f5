package eventloop

import (
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// crypto/tls allocates 24 bytes for each packet that it receives. On a heap of a few megabytes a busy
// loop would thus cause several garbage collections a second, each of which delays it by milliseconds.

const (
	// idleGCPercent keeps the Go heap's slack, which no memory cap counts, near 1 MiB.
	idleGCPercent = 25
	// MaxHeapSlackBytes is the slack beyond which collections are too rare to show in a p99.9.
	MaxHeapSlackBytes = 8 << 20
	// minHeapBytes is the size that the runtime assumes for a smaller heap.
	minHeapBytes = 4 << 20
	// A loop is busy from busyEventRate events a second, until it has half as many.
	busyEventRate     = 10_000
	eventRateInterval = 250 * time.Millisecond
)

// busyHeapSlackBytes is zero unless DedicateProcess controls the garbage collector.
var busyHeapSlackBytes atomic.Int64

// collectorTuner gives the heap more slack while its loop is busy.
type collectorTuner struct {
	startTime  time.Duration
	eventCount int
	isBusy     bool
}

func (t *collectorTuner) recordEvents(now time.Duration, eventCount int) {
	t.eventCount += eventCount
	if now-t.startTime < eventRateInterval {
		return
	}
	rate := float64(t.eventCount) / (now - t.startTime).Seconds()
	isBusy := rate >= busyEventRate || t.isBusy && rate >= busyEventRate/2
	if slackBytes := busyHeapSlackBytes.Load(); slackBytes > 0 && isBusy != t.isBusy {
		percent := idleGCPercent
		if isBusy {
			percent = max(percent, int(100*slackBytes/max(readLiveHeapBytes(), minHeapBytes)))
		}
		debug.SetGCPercent(percent)
	}
	*t = collectorTuner{startTime: now, isBusy: isBusy}
}

func readLiveHeapBytes() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}
