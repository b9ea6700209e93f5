package membership

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// RenewLease sends a renewal at once. The time that the node has for a restart counts from its last one.
func (m *Machine) RenewLease() {
	m.member.minLeaseDeadline = m.now + m.timing.lease
	m.member.sendNow()
}

// getReportedLease understates the remaining lease after RenewLease, because the coordinator renews a short one at once.
func (m *member) getReportedLease() time.Duration {
	remaining := max(0, m.leaseDeadline-m.now)
	if m.leaseDeadline < m.minLeaseDeadline {
		return min(remaining, m.timing.renewal)
	}
	return remaining
}

// DisableFence makes every fence of this incarnation fail, because its devices would confirm one while it runs.
func (m *Machine) DisableFence() {
	m.member.hasFalseFence = true
	m.member.sendNow()
}

const failingAgent = "false"

func (c *coordinator) planDisabledFences(records []replicated.Record) {
	for index := range records {
		member := &records[index]
		if r := c.sessions[member.ID].renewal; r != nil && r.HasFalseFence && !isFenceDisabled(member.Fence) {
			disabled := *member.Fence
			disabled.Devices = []fence.Device{{Name: "disabled", Agent: failingAgent}}
			member.Fence = &disabled
		}
	}
}

func isFenceDisabled(config *fence.Config) bool {
	return len(config.Devices) == 1 && config.Devices[0].Agent == failingAgent
}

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
		for member := range known.AllRecords() {
			timeout = max(timeout, member.FailureTimeout, member.Predecessor.FailureTimeout)
		}
	}
	return timeout
}
