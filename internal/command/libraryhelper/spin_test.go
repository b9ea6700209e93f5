package libraryhelper

import (
	"testing"
	"time"
)

func TestOnlyConsecutiveLocalCallsSpin(t *testing.T) {
	const callCount = 10000
	for name, test := range map[string]struct {
		interval           time.Duration
		isLocal, timesOut  bool
		minCount, maxCount int
	}{
		"hot":        {time.Microsecond, true, false, callCount - minHotCallCount, callCount - 1},
		"cold":       {2 * maxHotInterval, true, false, 0, 0},
		"remote":     {time.Microsecond, false, false, 0, 0},
		"busy cores": {time.Microsecond, true, true, 1, callCount / 100},
	} {
		var policy spinPolicy
		spinCount := 0
		for index := range callCount {
			if now := time.Duration(index+1) * test.interval; policy.finishCall(now, now, test.isLocal) {
				spinCount++
				policy.recordSpins(test.timesOut)
			}
		}
		if spinCount < test.minCount || spinCount > test.maxCount {
			t.Errorf("%s: %d calls spin, expected %d to %d", name, spinCount, test.minCount, test.maxCount)
		}
	}
}
