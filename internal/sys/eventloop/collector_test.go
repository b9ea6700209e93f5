package eventloop

import (
	"runtime/debug"
	"testing"
	"time"
)

func TestHeapHasMoreSlackOnlyWhileTheProcessIsBusy(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(idleGCPercent))
	defer busyHeapSlackBytes.Store(busyHeapSlackBytes.Swap(1 << 30))
	var tuner collectorTuner
	for index, step := range []struct {
		duration             time.Duration
		addedBytes           int64
		isRaised, isReleased bool
	}{
		{releaseDelay, 0, false, false}, {time.Second, busyByteRate - 1, false, false}, {time.Second, busyByteRate, true, false},
		{time.Second, busyByteRate / 2, true, false}, {time.Second, busyByteRate/2 - 1, false, false},
		{releaseDelay - time.Second, 0, false, true}, {releaseDelay, 0, false, false},
	} {
		isReleased := tuner.applyAllocations(tuner.startTime+step.duration, tuner.allocatedBytes+step.addedBytes)
		percent := debug.SetGCPercent(-1)
		debug.SetGCPercent(percent)
		if percent < idleGCPercent || percent > idleGCPercent != step.isRaised || isReleased != step.isReleased {
			t.Errorf("step %d, %+v: GOGC is %d, and isReleased = %t", index, step, percent, isReleased)
		}
	}
}
