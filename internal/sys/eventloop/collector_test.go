package eventloop

import (
	"runtime/debug"
	"testing"
	"time"
)

func TestHeapHasMoreSlackOnlyWhileTheLoopIsBusy(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(idleGCPercent))
	defer busyHeapSlackBytes.Store(busyHeapSlackBytes.Swap(1 << 30))
	var tuner collectorTuner
	for index, step := range []struct {
		eventCount int
		isRaised   bool
	}{{busyEventRate - 1, false}, {busyEventRate, true}, {busyEventRate / 2, true}, {busyEventRate/2 - 1, false}} {
		tuner.recordEvents(time.Duration(index+1)*time.Second, step.eventCount)
		percent := debug.SetGCPercent(-1)
		debug.SetGCPercent(percent)
		if percent < idleGCPercent || percent > idleGCPercent != step.isRaised {
			t.Errorf("second %d with %d events: GOGC is %d, expected isRaised = %t", index, step.eventCount, percent, step.isRaised)
		}
	}
}
