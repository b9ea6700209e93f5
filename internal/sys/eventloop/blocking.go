package eventloop

import (
	"time"
	_ "unsafe" // for go:linkname
)

// Parking costs each wake-up three further calls of epoll_pwait, a kernel timer and a pass through the Go scheduler. A loop
// with frequent wake-ups therefore blocks in a raw epoll_pwait, which the runtime cannot tell from a goroutine that
// computes. That keeps the runtime's monitor thread awake, so a loop with few wake-ups parks. journal/cold-requests.md has the measurements.
//
// The loop's thread may be the one that the runtime counts on to wait for timers and sockets, those of lease renewal among
// them (journal/lease-starvation.md). runtime.Gosched starts another thread for that. So the loop blocks only after a
// Gosched that followed its last parking, and only until pollerInterval after that call.

const (
	// pollerInterval bounds the delay of the process's timers, if no other thread is free to wait for them.
	pollerInterval = 50 * time.Millisecond

	// A loop blocks from a mean interval of startBlockingInterval between its iterations, and parks again from twice that.
	startBlockingInterval = 800 * time.Microsecond
	// The mean is over about averagedIterationCount intervals, so that it spans the pauses between bursts.
	averagedIterationCount = 256
	// maxMeanInterval bounds the time for which an idle period delays blocking.
	maxMeanInterval = 8 * startBlockingInterval
)

// rateMeter decides between blocking and parking.
type rateMeter struct {
	meanInterval time.Duration
	isFrequent   bool
}

func newRateMeter() rateMeter { return rateMeter{meanInterval: maxMeanInterval} }

func (m *rateMeter) recordIteration(interval time.Duration) {
	m.meanInterval = min(m.meanInterval+(interval-m.meanInterval)/averagedIterationCount, maxMeanInterval)
	m.isFrequent = m.meanInterval < startBlockingInterval || m.isFrequent && m.meanInterval < 2*startBlockingInterval
}

// shouldBlock is false in a process that has other work, which may need the loop's processor.
func (w *waiter) shouldBlock() bool { return w.rate.isFrequent && w.isDedicated }

// blockForEvents follows yieldIfBusy. A signal ends it early, such as the one with which the runtime preempts a goroutine.
func (w *waiter) blockForEvents() {
	w.loop.armTimer(w.pollerDeadline)
	w.loop.readEvents(noTimeout)
}

// restartTimeSlice enters the Go scheduler like runtime.Gosched, but wakes no thread. Without it the runtime would preempt
// a blocking loop 50 times a second. The runtime keeps this function for go:linkname (go.dev/issue/67401).
//
//go:linkname restartTimeSlice runtime.goyield
func restartTimeSlice()
