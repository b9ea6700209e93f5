package eventloop

import (
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// processorCount leaves processors beside the loop for leases, handshakes and
	// the garbage collector. Each further one costs memory and wake-ups.
	processorCount = 3
	// timeSlice is the shortest that the kernel accepts.
	timeSlice = 100 * time.Microsecond
)

// DedicateProcess sets up the Go runtime of a process whose main work is one
// Loop. While it is busy, the heap may hold heapSlackBytes of garbage. GOGC in
// the environment takes precedence.
func DedicateProcess(heapSlackBytes int64) {
	runtime.GOMAXPROCS(processorCount)
	isDedicated.Store(true)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(idleGCPercent)
		busyHeapSlackBytes.Store(min(heapSlackBytes, MaxHeapSlackBytes))
	}
}

// ShortenTimeSlice lets the process's threads preempt other work when they wake,
// without a larger share of the CPU. It keeps their nice values and skips those
// with another scheduling policy; new threads inherit it. It needs no privilege.
// Linux before 6.12 ignores it, and a failure costs only latency.
func ShortenTimeSlice() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(timeSlice)
			_ = unix.SchedSetAttr(threadID, attributes, 0)
		}
	}
}
