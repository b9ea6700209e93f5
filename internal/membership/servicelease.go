package membership

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// A service lease promises a member that no view demotes it before a deadline. It comes with the ordinary
// lease, so the same quorum check proves that no later coordinator existed when the member asked.

// serviceGrant is the part of a grant that gives a service lease.
type serviceGrant struct {
	// PromotedEpoch is that of the member in the coordinator's state.
	PromotedEpoch uint32 `json:"promoted_epoch,omitempty"`
}

// ReportActivity says that a client has requested a lock. For the next failure timeout
// the member renews often enough to have a service lease at all times.
func (m *Machine) ReportActivity() {
	if !m.member.isActive() && m.member.id != 0 {
		m.member.sendNow()
	}
	m.member.activityDeadline = m.now + m.config.FailureTimeout
}

func (m *member) isActive() bool { return m.now < m.activityDeadline }

func (m *member) isDemoted() bool { return m.view != nil && m.view.FindMember(m.id).IsDemoted() }

func (m *member) getRenewalInterval() time.Duration {
	if m.isActive() {
		return m.timing.heartbeat
	}
	return m.timing.renewal
}

// serviceRequest is the part of a renewal that demotions and service leases depend on.
type serviceRequest struct {
	// IsImpaired says that the member's event loop is behind, or that it does not hear the coordinator.
	IsImpaired bool `json:"impaired,omitempty"`
	// IsActive asks for an answer before ServiceLeaseLeft has passed.
	IsActive         bool          `json:"active,omitempty"`
	ServiceLeaseLeft time.Duration `json:"service_lease_left,omitempty"`
	// DemotedEpoch is that of the member in its own view.
	DemotedEpoch uint32 `json:"demoted_epoch,omitempty"`
}

func (m *member) newServiceRequest(stallDuration time.Duration) serviceRequest {
	return serviceRequest{
		IsImpaired: stallDuration > m.timing.maxLoopDelay || m.now-m.contactTime > m.timing.renewal+m.timing.heartbeat,
		IsActive:   m.isActive(), ServiceLeaseLeft: max(0, m.serviceDeadline-m.now),
		DemotedEpoch: m.view.FindMember(m.id).DemotedEpoch,
	}
}

// acceptServiceLease ignores a lease from after a promotion that the member has not seen. Its
// engine would apply that lease to the groups and delegations from before the demotion.
func (m *member) acceptServiceLease(granted *grant) {
	self := m.view.FindMember(m.id)
	if granted.Service == nil || self.IsDemoted() || granted.Service.PromotedEpoch != self.PromotedEpoch {
		return
	}
	if deadline := min(granted.SendTime, m.now) + m.timing.serviceLease; deadline > m.serviceDeadline {
		m.serviceDeadline, m.output.ServiceLease = deadline, &deadline
	}
}

// handleServiceRequest is called when a renewal of member arrives.
func (c *coordinator) handleServiceRequest(member *replicated.Record, request serviceRequest) {
	s := c.sessions[member.ID]
	if request.IsImpaired {
		return
	}
	s.serviceTime, s.answeredDemotionEpoch, s.isReported = c.now, request.DemotedEpoch, false
	c.silences.endCheck(member.ID)
	if member.IsDemoted() {
		c.planSoon(c.now)
	} else if request.IsActive && c.checkTime-c.now > request.ServiceLeaseLeft/2 {
		c.needsCheck = true
	}
}

// newServiceGrant returns nil if request gets no service lease.
func (c *coordinator) newServiceGrant(member *replicated.Record, request serviceRequest) *serviceGrant {
	if request.IsImpaired || max(member.DemotedEpoch, c.sessions[member.ID].proposedDemotionEpoch) > member.PromotedEpoch {
		return nil
	}
	return &serviceGrant{PromotedEpoch: member.PromotedEpoch}
}

// getServiceExpiryTime returns the time at which each service lease of member has certainly ended.
func (c *coordinator) getServiceExpiryTime(member *replicated.Record) time.Duration {
	s := c.sessions[member.ID]
	return max(s.createTime, s.serviceTime) + newTiming(member.FailureTimeout).serviceExpiry
}
