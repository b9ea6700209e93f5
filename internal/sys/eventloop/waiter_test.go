package eventloop

import (
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

const (
	renewalDelay = 300 * time.Millisecond
	// starvationTimeout is far above renewalDelay, so that a loaded machine fails no test.
	starvationTimeout = 20 * time.Second
)

// scheduleRenewal does what a lease renewal needs from the runtime: a timer
// fires, and another goroutine's read returns. The result is set after both.
func scheduleRenewal(t *testing.T) *atomic.Bool {
	t.Helper()
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	var isScheduled, isFinished atomic.Bool
	go func() {
		defer reader.Close()
		time.AfterFunc(renewalDelay, func() { _ = writer.Close() })
		isScheduled.Store(true)
		_, err := io.ReadAll(reader)
		isFinished.Store(err == nil)
	}()
	// A timer belongs to the processor that created it. Spinning makes that another one than the loop's.
	for end := time.Now(); time.Until(end) > 0 || !isScheduled.Load(); {
		if !isScheduled.Load() {
			end = time.Now().Add(2 * time.Millisecond)
		}
	}
	return &isFinished
}

// The loop's events come from its own timer descriptor, so no other goroutine wakes the runtime.
func TestLoadAfterAnIdlePeriodStarvesNoTimerOrSocket(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorCount))
	for name, runStep := range map[string]func(*Loop){
		"frequent wake-ups": func(loop *Loop) { loop.Wait(boottime.Now() + 200*time.Microsecond) },
		"blocking": func(loop *Loop) {
			forceBlocking(loop)
			loop.Wait(boottime.Now() + 200*time.Microsecond)
		},
		"no wait":                    func(loop *Loop) { loop.Wait(0) },
		"handler that never returns": func(*Loop) {},
	} {
		t.Run(name, func(t *testing.T) {
			loop := newTestLoop(t)
			isRenewed := scheduleRenewal(t)
			loop.Wait(boottime.Now() + renewalDelay/10)
			for deadline := boottime.Now() + starvationTimeout; !isRenewed.Load(); {
				if boottime.Now() > deadline {
					t.Fatalf("the renewal is unfinished after %v", starvationTimeout)
				}
				loop.Dispatch()
				runStep(loop)
			}
		})
	}
}

func TestLoopWakesAfterABusyPeriod(t *testing.T) {
	loop := newTestLoop(t)
	for !loop.waiter.isBusy {
		loop.Wait(0)
	}
	if err := loop.waiter.outerFile.SetDeadline(time.Now().Add(starvationTimeout)); err != nil {
		t.Fatal(err)
	}
	for loop.waiter.isBusy {
		deadline := boottime.Now() + yieldInterval
		if now := loop.Wait(deadline); now < deadline {
			t.Fatalf("Wait returned at %v: expected at least %v", now, deadline)
		}
		loop.Dispatch()
	}
}

func TestYieldPauseGrowsOnlyOnABusyCore(t *testing.T) {
	const sliceTime = 3 * time.Millisecond
	var backoff yieldBackoff
	if backoff.recordYield(time.Second, time.Second+slowYieldTime); backoff.resumeTime != 0 {
		t.Fatalf("resumeTime is %v after a fast yield: expected 0", backoff.resumeTime)
	}
	for _, step := range []struct{ delay, expectedPause time.Duration }{
		{time.Second, 10 * sliceTime}, {0, 20 * sliceTime}, {0, 40 * sliceTime}, {0, 80 * sliceTime}, {0, 160 * sliceTime},
		{0, 320 * sliceTime}, {0, maxYieldPause}, {maxYieldPause / 4, maxYieldPause}, {maxYieldPause, 10 * sliceTime},
	} {
		end := backoff.resumeTime + step.delay + sliceTime
		if backoff.recordYield(end-sliceTime, end); backoff.resumeTime-end != step.expectedPause {
			t.Fatalf("the pause is %v after a delay of %v: expected %v", backoff.resumeTime-end, step.delay, step.expectedPause)
		}
	}
}
