package eventloop

import (
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// forceBlocking makes the next Wait block, however slow the machine is.
func forceBlocking(loop *Loop) {
	loop.waiter.isDedicated, loop.waiter.rate = true, rateMeter{isFrequent: true}
}

func TestLoopBlocksOnlyAtAHighRate(t *testing.T) {
	meter := newRateMeter()
	for _, phase := range []struct {
		name           string
		iterationCount int
		interval       time.Duration
		isFrequent     bool
	}{
		{"a burst", 100, 0, false},
		{"1,000 wake-ups a second", 1000, time.Millisecond, false},
		{"2,500 wake-ups a second", 1000, 400 * time.Microsecond, true},
		{"a pause between bursts", 2, pollerInterval, true},
		{"a return to 1,000 wake-ups a second", 1000, time.Millisecond, true},
		{"end of the load", 10, pollerInterval, false},
	} {
		for range phase.iterationCount {
			meter.recordIteration(phase.interval)
		}
		if meter.isFrequent != phase.isFrequent {
			t.Errorf("after %s, isFrequent is %t", phase.name, meter.isFrequent)
		}
	}
}

func TestBlockingIsBoundedAndFollowsAYieldAfterParking(t *testing.T) {
	loop := newTestLoop(t)
	for range 2 {
		forceBlocking(loop)
		startTime := loop.now
		loop.Wait(NoDeadline)
		if deadline := loop.waiter.pollerDeadline; deadline != startTime+pollerInterval || loop.timerDeadline > deadline {
			t.Fatalf("pollerDeadline is %v and timerDeadline %v: expected %v and no later time",
				deadline, loop.timerDeadline, startTime+pollerInterval)
		}
		for loop.waiter.rate = newRateMeter(); !loop.waiter.hasParked; {
			loop.Dispatch()
			loop.Wait(boottime.Now() + time.Millisecond)
		}
		loop.Dispatch()
	}
}

func TestIdleLoopReturnsToParking(t *testing.T) {
	loop := newTestLoop(t)
	forceBlocking(loop)
	runUntil(t, loop, func() bool { return loop.waiter.hasParked })
}
