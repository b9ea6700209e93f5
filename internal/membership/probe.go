package membership

import "time"

func (c *coordinator) findMemberAt(address string) *record {
	return findFirst(c.getState().Members, func(r *record) bool { return r.Address == address && r.Stage == stageAlive })
}

func (c *coordinator) handleDisconnect(address string) {
	if member := c.findMemberAt(address); member != nil {
		c.sessions[member.ID].stateSendTime = 0
		c.scheduleProbe(member)
	}
}

// scheduleProbe has a message sent to member, which shows whether its address refuses connections.
func (c *coordinator) scheduleProbe(member *record) {
	if member == nil {
		return
	}
	if s := c.sessions[member.ID]; s.probeTime == 0 {
		s.probeTime = c.now + s.probeBackoff.takeDelay(c.timing.retry/4, c.timing.renewal)
		c.planSoon(s.probeTime)
	}
}

func (c *coordinator) sendProbes() {
	for index := range c.getState().Members {
		member := &c.getState().Members[index]
		if s := c.sessions[member.ID]; s.probeTime > c.now {
			c.planSoon(s.probeTime)
		} else if s.probeTime != 0 {
			s.probeTime = 0
			c.sendUpdate(member, nil)
		}
	}
}

func (c *coordinator) handleRefusal(address string, dialTime time.Duration) {
	member := c.findMemberAt(address)
	if member == nil {
		return
	}
	// An attempt from before the session may have preceded the member's start.
	if s := c.sessions[member.ID]; dialTime < s.createTime {
		c.scheduleProbe(member)
	} else if c.now >= c.getRestartDeadline(member) {
		c.decideDeath(member, "its address refuses connections")
	}
}
