package transport

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestDialsSlowDownWhileTheLeaseIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxAge, dialCount = 2 * time.Second, 100
		pacer := new(dialPacer)
		queue := newDialQueue(new(computeLock), pacer, dialStallAge)
		var startCount atomic.Int32
		submitDials := func() {
			for range dialCount {
				queue.submitTask(t.Context(), func(context.Context) { startCount.Add(1) })
			}
		}
		requireStarts := func(situation string, minCount, maxCount int32) {
			t.Helper()
			synctest.Wait()
			if count := startCount.Swap(0); count < minCount || count > maxCount {
				t.Fatalf("%d dials have started %s, expected %d to %d", count, situation, minCount, maxCount)
			}
		}
		pacer.recordRenewal(0, maxAge)
		time.Sleep(maxAge)
		submitDials()
		requireStarts("in a small cluster", dialCount, dialCount)

		pacer.setMemberCount(maxUnpacedMemberCount + 1)
		submitDials()
		time.Sleep(time.Minute)
		requireStarts("without a lease", 0, 0)
		for _, maxCount := range []int32{1, 2, 6, 15, 45} {
			pacer.recordRenewal(0, maxAge)
			queue.resumeTasks()
			time.Sleep(time.Second)
			requireStarts("in a second after a renewal", 1, maxCount)
		}
		pacer.recordRenewal(0, maxAge)
		pacer.recordRenewal(0, maxAge)
		queue.resumeTasks()
		submitDials()
		requireStarts("with a timely lease", dialCount, 2*dialCount)

		time.Sleep(maxAge + time.Second/2)
		submitDials()
		requireStarts("after a quiet time with a late lease", 0, 1)
		pacer.setMemberCount(0)
		queue.resumeTasks()
	})
}
