package membership

import "time"

// RenewLease sends a renewal at once. The time that the node has for a restart counts from its last one.
func (m *Machine) RenewLease() { m.member.sendNow() }

// IsReplaceable reports whether this incarnation could have a successor, in the latest state that it knows.
func (m *Machine) IsReplaceable() bool {
	if !m.HasJoined() || m.member.state == nil {
		return false
	}
	self := m.member.state.FindMember(m.member.id)
	return self != nil && isReplaceable(self)
}

// GetMaxFailureTimeout returns the longest failure timeout of any member or predecessor, which no lease outlasts.
func (m *Machine) GetMaxFailureTimeout() time.Duration {
	timeout := m.config.FailureTimeout
	if known := m.member.state; known != nil {
		for index := range known.Members {
			timeout = max(timeout, known.Members[index].FailureTimeout, known.Members[index].Predecessor.FailureTimeout)
		}
	}
	return timeout
}

// GetLeaseDuration returns the time from the sending of a renewal to the end of its lease.
func (m *Machine) GetLeaseDuration() time.Duration { return m.timing.lease }
