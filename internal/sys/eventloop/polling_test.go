package eventloop

import (
	"testing"
	"time"
)

func TestLoopIsLoadedOnlyWhileItMostlyWorks(t *testing.T) {
	const microsecond = time.Microsecond
	var meter loadMeter
	for _, phase := range []struct {
		name               string
		iterationCount     int
		workTime, waitTime time.Duration
		isLoaded           bool
	}{
		{"utilization of 45%", 1000, 45 * microsecond, 55 * microsecond, false},
		{"one long step", 1, time.Second, 0, false},
		{"utilization of 55%", 1000, 55 * microsecond, 45 * microsecond, true},
		{"one failed poll", 1, 0, 2 * maxPollTime, true},
		{"end of the load", 1, 0, 5 * time.Millisecond, false},
	} {
		for range phase.iterationCount {
			meter.recordIteration(phase.workTime, phase.waitTime)
		}
		if meter.isLoaded() != phase.isLoaded {
			t.Errorf("after %s, isLoaded is %t", phase.name, meter.isLoaded())
		}
	}
}
