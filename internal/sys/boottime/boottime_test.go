package boottime

import (
	"testing"
	"time"
)

func checkAgainstKernel(t *testing.T) {
	t.Helper()
	before := readKernelClock()
	now := Now()
	after := readKernelClock()
	if now < before-time.Millisecond || now > after {
		t.Fatalf("Now() = %v, expected between the kernel's readings %v and %v", now, before, after)
	}
}

func TestNowFollowsKernelAndNeverDecreases(t *testing.T) {
	previous := Now()
	for index := range 20000 {
		if index%100 == 0 {
			calibrate()
		}
		checkAgainstKernel(t)
		now := Now()
		if now < previous {
			t.Fatalf("Now() = %v after %v", now, previous)
		}
		previous = now
	}
}

func TestNowCountsSuspendTime(t *testing.T) {
	// A calibration from before a suspend has a lower offset and a lower skew.
	const suspendDuration = 20 * time.Millisecond
	calibrate()
	stale := *current.Load()
	stale.offset -= suspendDuration
	stale.skew -= suspendDuration
	current.Store(&stale)
	checkAgainstKernel(t)
}

func TestNowIgnoresWallClockStep(t *testing.T) {
	calibrate()
	stale := *current.Load()
	stale.skew -= time.Hour
	current.Store(&stale)
	checkAgainstKernel(t)
}

func BenchmarkNow(b *testing.B) {
	for b.Loop() {
		Now()
	}
}

func BenchmarkSystemCall(b *testing.B) {
	for b.Loop() {
		readKernelClock()
	}
}
