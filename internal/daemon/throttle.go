package daemon

import "time"

const (
	// Only a turn with minThrottledCount new lock requests is throttled. Releases free memory and never count.
	minThrottledCount = 12
	// maxThrottleTime is the longest pause after one such turn.
	maxThrottleTime = 100 * time.Millisecond
)

// pressureSource is the part of the engine that a throttle uses.
type pressureSource interface{ NeedsBackpressure() bool }

// throttle defers a pipelining client's lock requests while a node is about to
// refuse locks and is shedding groups. A short delay serves the client better
// than a refusal and its retry hint.
type throttle struct{ deadline time.Duration }

// recordTurn takes the number of lock requests that one turn has passed to the engine.
func (t *throttle) recordTurn(source pressureSource, now time.Duration, lockCount int) {
	if lockCount >= minThrottledCount && now >= t.deadline && source.NeedsBackpressure() {
		t.deadline = now + maxThrottleTime
	}
}

func (t *throttle) isActive(source pressureSource, now time.Duration) bool {
	if now < t.deadline && !source.NeedsBackpressure() {
		t.deadline = 0
	}
	return now < t.deadline
}
