// Package boottime reads CLOCK_BOOTTIME, the monotonic clock that also counts
// the time for which the machine was suspended. All processes of one machine
// share its origin.
//
// The Go runtime reads only CLOCK_MONOTONIC and CLOCK_REALTIME without a system
// call. CLOCK_BOOTTIME is CLOCK_MONOTONIC plus an offset that changes only
// across a suspend, and a suspend moves CLOCK_REALTIME by the same amount. So
// the offset is cached, and measured again when the two clocks move apart.
package boottime

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxSkewChange is the change of CLOCK_REALTIME minus CLOCK_MONOTONIC that
	// invalidates a calibration. It bounds the suspend time that Now can omit.
	maxSkewChange = 50 * time.Microsecond
	// calibrationLifetime bounds the error if a step of the wall clock cancels
	// a suspend to within maxSkewChange.
	calibrationLifetime = time.Second
	// calibrationSampleCount samples make it unlikely that all are preempted.
	calibrationSampleCount = 4
)

// calibration relates the clocks. Monotonic readings are relative to origin.
type calibration struct {
	offset time.Duration // CLOCK_BOOTTIME minus the monotonic reading; never decreases
	skew   time.Duration // CLOCK_REALTIME minus the monotonic reading
	expiry time.Duration // the monotonic reading at which the calibration ends
}

var (
	origin           = time.Now()
	current          atomic.Pointer[calibration]
	calibrationMutex sync.Mutex
)

// Now returns the time since the machine booted. Successive readings never
// decrease, and are typically less than a microsecond behind the kernel's.
func Now() time.Duration {
	monotonic, skew := readRuntimeClocks()
	if c := current.Load(); c != nil && monotonic >= 0 && monotonic < c.expiry && (skew-c.skew).Abs() < maxSkewChange {
		return monotonic + c.offset
	}
	if monotonic < 0 { // The fake clock of testing/synctest must not enter a calibration.
		return readKernelClock()
	}
	return calibrate()
}

func readRuntimeClocks() (monotonic, skew time.Duration) {
	now := time.Now()
	monotonic = now.Sub(origin)
	return monotonic, time.Duration(now.UnixNano()) - monotonic
}

func readKernelClock() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading); err != nil {
		panic(fmt.Sprintf("clock_gettime(CLOCK_BOOTTIME): %v", err))
	}
	return time.Duration(reading.Nano())
}

// calibrate measures the offset and returns the current time. Each sample is a
// lower bound of the offset, so the highest one is the best.
func calibrate() time.Duration {
	calibrationMutex.Lock()
	defer calibrationMutex.Unlock()
	var next calibration
	if previous := current.Load(); previous != nil {
		next.offset = previous.offset
	}
	// The skew is read first, so that a suspend during the samples invalidates the result.
	monotonic, skew := readRuntimeClocks()
	next.skew, next.expiry = skew, monotonic+calibrationLifetime
	for range calibrationSampleCount {
		reading := readKernelClock()
		monotonic = time.Since(origin)
		next.offset = max(next.offset, reading-monotonic)
	}
	current.Store(&next)
	return monotonic + next.offset
}
