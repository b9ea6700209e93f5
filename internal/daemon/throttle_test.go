package daemon

import (
	"testing"
	"time"
)

// fakePressure is a node that sheds groups until endTime.
type fakePressure struct{ now, endTime time.Duration }

func (f *fakePressure) NeedsBackpressure() bool { return f.now < f.endTime }

func TestThrottlePausesABurstWhileTheNodeSheds(t *testing.T) {
	for name, test := range map[string]struct {
		// lockCounts has one turn for each millisecond.
		lockCounts        []int
		endTime, expected time.Duration
	}{
		"no pressure":            {[]int{1000}, 0, 0},
		"turns are no bursts":    {[]int{0, minThrottledCount - 1, minThrottledCount - 1}, time.Hour, 0},
		"the pressure ends":      {[]int{minThrottledCount}, 5 * time.Millisecond, 5 * time.Millisecond},
		"pause has a limit":      {[]int{minThrottledCount}, time.Hour, 100 * time.Millisecond},
		"second burst adds none": {[]int{minThrottledCount, minThrottledCount}, time.Hour, 100 * time.Millisecond},
	} {
		var paced throttle
		var pause time.Duration
		source := &fakePressure{endTime: test.endTime}
		for index := range 1000 {
			source.now = time.Duration(index) * time.Millisecond
			if index < len(test.lockCounts) {
				paced.recordTurn(source, source.now, test.lockCounts[index])
			}
			if paced.isActive(source, source.now) {
				pause += time.Millisecond
			}
		}
		if pause != test.expected {
			t.Errorf("%s: the pause is %v, expected %v", name, pause, test.expected)
		}
	}
}
