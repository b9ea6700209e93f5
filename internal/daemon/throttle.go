package daemon

import "time"

const (
	// Only a read with minBurstCount new lock requests is a burst. Releases free memory and never count.
	minBurstCount = 12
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
