package test

import (
	"cmp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

const (
	hotReaderCount    = 8
	hotReaderDepth    = 128
	hotWriterInterval = 50 * time.Millisecond
)

// startHotReader keeps hotReaderDepth PR requests for target unanswered, and releases each lock at once.
func startHotReader(
	b *testing.B, client *loftlock.Client, target loftlock.Resource, options []loftlock.Option,
) (stopReader func() (grantCount int)) {
	var isStopped atomic.Bool
	var slots sync.WaitGroup
	var handleResult func(loftlock.Result)
	grantCount := 0
	continueSlot := func(err error) {
		if err == nil && !isStopped.Load() {
			if _, err = client.LockAsync(target, loftlock.PR, handleResult, options...); err == nil {
				return
			}
		}
		if err != nil {
			b.Errorf("a reader failed: %v", err)
		}
		slots.Done()
	}
	handleResult = func(result loftlock.Result) {
		if result.Err == nil {
			grantCount++
			result.Err = result.Lock.UnlockAsync()
		}
		continueSlot(result.Err)
	}
	slots.Add(hotReaderDepth)
	for range hotReaderDepth {
		continueSlot(nil)
	}
	return func() int {
		isStopped.Store(true)
		slots.Wait()
		return grantCount
	}
}

// BenchmarkHotResource measures eight nodes that pipeline PR on one resource, while a ninth
// takes EX on it 20 times a second. Run it with -benchtime 100x.
func BenchmarkHotResource(b *testing.B) {
	b.Run("default", func(b *testing.B) { measureHotResource(b) })
	b.Run("delegation", func(b *testing.B) { measureHotResource(b, loftlock.AllowDelegation()) })
}

func measureHotResource(b *testing.B, options ...loftlock.Option) {
	cluster := clustertest.Start(b, selectBinary(localcluster.Options{NodeCount: 1 + hotReaderCount, MemoryCap: 256 << 20}))
	target, writer := newResource("/shows/demo/assets/texture.tx"), clustertest.Dial(b, cluster, 1+hotReaderCount)
	var stopFunctions []func() int
	start := time.Now()
	for node := 1; node <= hotReaderCount; node++ {
		stopFunctions = append(stopFunctions, startHotReader(b, clustertest.Dial(b, cluster, node), target, options))
	}
	var waits []time.Duration
	for ticks := time.Tick(hotWriterInterval); b.Loop(); {
		<-ticks
		requestTime := time.Now()
		lock, err := writer.Lock(b.Context(), target, loftlock.EX)
		waits = append(waits, time.Since(requestTime))
		if err := cmp.Or(err, lock.Unlock(b.Context())); err != nil {
			b.Errorf("the writer failed: %v", err)
		}
	}
	grantCount := 0
	for _, stopReader := range stopFunctions {
		grantCount += stopReader()
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(grantCount)/time.Since(start).Seconds(), "grants/s")
	reportWaits(b, "writer", waits)
}
