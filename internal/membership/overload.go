package membership

import "time"

// When many members fall silent together, the cause is more likely the
// coordinator or its network than each of them, and evictions would add load.
// Their deadlines are extended for as long as others of them keep returning. A
// single failure is never extended, and a partition has no member that returns.

const (
	// minMassFailureCount members, and at least one in a hundred, must fail together.
	minMassFailureCount = 4
	// maxExtensionFactor bounds an extension, in failure timeouts.
	maxExtensionFactor = 3
)

// isSilent reports whether the member has missed more than one renewal.
func (s *session) isSilent(now, failureTimeout time.Duration) bool {
	return now-max(s.renewalTime, s.createTime) > newTiming(failureTimeout).renewal*5/2
}

// getSuspendedDuration returns for how long the member has renewed without receiving a lease.
func (s *session) getSuspendedDuration() time.Duration {
	if s.renewal == nil || s.renewal.LeaseLeft > 0 || s.renewal.IsLeaving {
		return 0
	}
	return s.renewalTime - s.suspendedTime
}

// isMassFailure reports whether memberCount failures at once are likely to have a common cause.
func (c *coordinator) isMassFailure(memberCount int) bool {
	return memberCount >= max(minMassFailureCount, len(c.sessions)/100)
}

// markMassLateness marks the members that are late together with many others.
func (c *coordinator) markMassLateness() {
	var late []*session
	for index := range c.getState().Members {
		member := &c.getState().Members[index]
		s := c.sessions[member.ID]
		// The silence of a former leader caused this term, so it has preceded the others'.
		isFailedLeader := s.formerLeaderID != 0 && c.voterContacts[s.formerLeaderID].incarnation == 0
		if s.deathCause == "" && !isFailedLeader && (s.isSilent(c.now, member.FailureTimeout) || s.getSuspendedDuration() > member.FailureTimeout/3) {
			late = append(late, s)
		}
	}
	if !c.isMassFailure(len(late)) {
		return
	}
	for _, s := range late {
		s.isLateWithOthers = true
		s.isLateWithMany = s.isLateWithMany || len(c.sessions) > smallClusterSize && len(late) > len(c.sessions)/4
	}
}

// noteReturn is called before s takes the renewal r.
func (c *coordinator) noteReturn(s *session, r *renewal, failureTimeout time.Duration) {
	if !s.isLateWithOthers {
		return
	}
	if s.isSilent(c.now, failureTimeout) || r.LeaseLeft > 0 {
		if !c.isOverloaded() {
			c.logger.Warn("many members are late together; extending their deadlines while they return")
		}
		c.overloadTime = c.now
	}
	if r.LeaseLeft > 0 {
		s.isLateWithOthers, s.isLateWithMany = false, false
	}
}

func (c *coordinator) isOverloaded() bool {
	return c.overloadTime != 0 && c.now < c.overloadTime+c.config.FailureTimeout
}

// extendDeadline returns the time at which the member of s fails, if it would alone fail at deadline.
func (c *coordinator) extendDeadline(s *session, deadline, failureTimeout time.Duration) time.Duration {
	extended := deadline
	if s.isLateWithMany { // The first of them may need longer than that to return.
		extended += failureTimeout
	}
	if s.isLateWithOthers && c.overloadTime != 0 {
		extended = max(extended, c.overloadTime+failureTimeout)
	}
	return min(extended, deadline+maxExtensionFactor*failureTimeout)
}
