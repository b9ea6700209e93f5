package daemon

import (
	"slices"
	"testing"
	"time"
)

// fakeThrottleTarget runs a throttle's timers in virtual time. Its node makes room until roomAt.
type fakeThrottleTarget struct {
	throttle
	now, roomAt time.Duration
	timers      []func()
	// changeTimes holds the times at which the connection was paused or resumed.
	changeTimes []time.Duration
}

func (f *fakeThrottleTarget) isMakingRoom() bool { return f.now < f.roomAt }
func (f *fakeThrottleTarget) updatePause()       { f.changeTimes = append(f.changeTimes, f.now) }

func (f *fakeThrottleTarget) postAfter(delay time.Duration, function func()) {
	dueAt := f.now + delay
	f.timers = append(f.timers, func() {
		f.now = dueAt
		function()
	})
}

func TestThrottlePausesABurstWhileTheNodeMakesRoom(t *testing.T) {
	for name, test := range map[string]struct {
		lockCounts []int
		roomAt     time.Duration
		expected   []time.Duration
	}{
		"node has room":          {[]int{1000}, 0, nil},
		"reads are no bursts":    {[]int{0, minBurstCount - 1, minBurstCount - 1}, time.Hour, nil},
		"room ends the pause":    {[]int{minBurstCount}, 5 * time.Millisecond, []time.Duration{0, 6 * time.Millisecond}},
		"pause has a limit":      {[]int{minBurstCount}, time.Hour, []time.Duration{0, 100 * time.Millisecond}},
		"second burst adds none": {[]int{minBurstCount, minBurstCount}, time.Hour, []time.Duration{0, 100 * time.Millisecond}},
	} {
		target := &fakeThrottleTarget{roomAt: test.roomAt}
		for _, lockCount := range test.lockCounts {
			target.recordRead(target, lockCount)
		}
		for ; len(target.timers) > 0; target.timers = target.timers[1:] {
			if len(target.timers) > 1 || !target.isActive {
				t.Fatalf("%s: %d timers run with isActive %v", name, len(target.timers), target.isActive)
			}
			target.timers[0]()
		}
		if !slices.Equal(target.changeTimes, test.expected) || target.isActive {
			t.Errorf("%s: the pause changed at %v and isActive is %v, expected %v and false", name, target.changeTimes, target.isActive, test.expected)
		}
	}
}
