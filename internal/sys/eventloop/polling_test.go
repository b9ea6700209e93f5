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

func TestLoopPollsOnlyAfterManyShortWaits(t *testing.T) {
	var meter loadMeter
	for _, phase := range []struct {
		name           string
		iterationCount int
		waitTime       time.Duration
		shouldPoll     bool
	}{
		{"a studio's rate", 1000, 200 * time.Microsecond, false},
		{"a burst", 50, 0, false},
		{"a synchronous caller", 1000, 30 * time.Microsecond, true},
		{"one long wait", 1, time.Second, true},
		{"end of the load", 4, time.Second, false},
	} {
		for range phase.iterationCount {
			meter.recordIteration(0, phase.waitTime)
		}
		if meter.shouldPoll() != phase.shouldPoll {
			t.Errorf("after %s, shouldPoll is %t", phase.name, meter.shouldPoll())
		}
	}
}
