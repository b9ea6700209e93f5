package daemon

import "time"

const (
	// A client whose single read had minBurstLength bytes is pipelining; others are never slowed.
	minBurstLength = 2 << 10
	// A burst is followed by a pause of up to maxThrottleSteps times throttleStep.
	throttleStep     = 2 * time.Millisecond
	maxThrottleSteps = 50
)

// throttle stops reading from a pipelining client for as long as the node is
// about to refuse locks and is making room, but for at most stepCount steps. A
// short delay serves the client better than a refusal and its retry hint.
func (c *client) throttle(stepCount int) {
	if c.isDisconnected || c.isClosed || c.daemon.isStopped {
		return
	}
	wasThrottled := c.isThrottled
	if c.isThrottled = stepCount > 0 && c.daemon.engine.IsMakingRoom(); c.isThrottled {
		c.daemon.loop.PostAfter(throttleStep, func() { c.throttle(stepCount - 1) })
	}
	if c.isThrottled != wasThrottled {
		c.updatePause()
	}
}

func (c *client) updatePause() {
	c.connection.SetPaused(c.isThrottled || c.deferredLength > maxDeferredLength)
}
