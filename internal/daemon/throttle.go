package daemon

import "time"

const (
	// Only a read with minBurstCount new lock requests is a burst. Releases free memory and never count.
	minBurstCount = 12
	// A burst is followed by a pause of up to maxThrottleSteps times throttleStep.
	throttleStep     = 2 * time.Millisecond
	maxThrottleSteps = 50
)

// throttleTarget is the connection that a throttle pauses.
type throttleTarget interface {
	// isMakingRoom is engine.Engine.IsMakingRoom, and false once the connection has ended.
	isMakingRoom() bool
	postAfter(delay time.Duration, function func())
	// updatePause is called after each change of throttle.isActive.
	updatePause()
}

// throttle stops the reading from a pipelining client while a node is about to
// refuse locks and is making room. A short delay serves the client better than
// a refusal and its retry hint.
type throttle struct{ isActive bool }

// recordRead takes the number of new lock requests in one read from target.
func (t *throttle) recordRead(target throttleTarget, lockCount int) {
	if lockCount >= minBurstCount && !t.isActive {
		t.runStep(target, maxThrottleSteps)
	}
}

func (t *throttle) runStep(target throttleTarget, remainingCount int) {
	wasActive := t.isActive
	if t.isActive = remainingCount > 0 && target.isMakingRoom(); t.isActive {
		target.postAfter(throttleStep, func() { t.runStep(target, remainingCount-1) })
	}
	if t.isActive != wasActive {
		target.updatePause()
	}
}

func (c *client) isConnected() bool {
	return c.connection != nil && !c.isDisconnected && !c.isClosed && !c.daemon.isStopped
}

func (c *client) isMakingRoom() bool {
	return c.hasSession && c.isConnected() && c.daemon.engine.IsMakingRoom()
}

func (c *client) postAfter(delay time.Duration, function func()) {
	c.daemon.loop.PostAfter(delay, function)
}

func (c *client) updatePause() {
	if c.isConnected() {
		c.connection.SetPaused(c.throttle.isActive || c.deferredLength > maxDeferredLength)
	}
}
