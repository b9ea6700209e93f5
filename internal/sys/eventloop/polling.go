package eventloop

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// A sleep costs the loop two context switches, and the next sender an interprocessor interrupt. A loop that works
// most of the time, or whose waits are short, therefore polls briefly before it sleeps.
// journal/kernel-time.md and journal/cold-requests.md have the measurements.

const (
	// maxPollTime is about twice the latency of a wake-up in a virtual machine.
	maxPollTime = 100 * time.Microsecond
	// A loop is loaded once it has worked for loadedWorkTime longer than it has waited.
	loadedWorkTime = 2 * time.Millisecond
	// shortWaitTime is about the processor time that a sleep costs the loop and the sender together, plus the wake-up's latency.
	shortWaitTime = 50 * time.Microsecond
	// The mean wait is over about averagedWaitCount waits, each of which counts as at most maxCountedWait.
	averagedWaitCount = 64
	maxCountedWait    = 4 * maxPollTime
)

// loadMeter compares the time that a loop works with the time that it polls or sleeps.
type loadMeter struct{ excessWorkTime, meanWaitTime time.Duration }

// recordIteration bounds workTime, so that one long step or preemption is no load.
func (m *loadMeter) recordIteration(workTime, waitTime time.Duration) {
	m.excessWorkTime = min(max(m.excessWorkTime+min(workTime, loadedWorkTime/8)-waitTime, 0), 2*loadedWorkTime)
	m.meanWaitTime += (min(waitTime, maxCountedWait) - m.meanWaitTime) / averagedWaitCount
}

func (m *loadMeter) isLoaded() bool { return m.excessWorkTime >= loadedWorkTime }

func (m *loadMeter) shouldPoll() bool { return m.meanWaitTime < shortWaitTime || m.isLoaded() }

// pollUntil polls until there is an event or until deadline. It gives up if another thread needs the processor.
func (w *waiter) pollUntil(deadline time.Duration) {
	w.setBusy(true)
	for w.loop.pollEvents(); w.loop.eventCount == 0 && w.mayYield() && boottime.Now() < deadline; w.loop.pollEvents() {
		w.yieldProcessor()
	}
}
