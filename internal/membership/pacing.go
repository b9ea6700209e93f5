package membership

import "time"

// This file bounds the work that a large cluster gives its coordinator at once.
// journal/membership-scale.md has what each rule gains.

const (
	// smallClusterSize is the number of nodes up to which nothing is paced.
	smallClusterSize = 64
	// referenceClusterSize is the number of nodes at which scaleInterval returns its argument.
	referenceClusterSize = 1000
	// maxAdmissionCount bounds the nodes that one change admits, since each needs the whole state.
	maxAdmissionCount = 256
	// changeBurstCount changes may follow each other without delay: enough to remove and replace one voter.
	changeBurstCount = 6
)

// scaleInterval returns zero for a small cluster, and grows linearly to interval at referenceClusterSize.
func scaleInterval(interval time.Duration, clusterSize int) time.Duration {
	return interval / (referenceClusterSize - smallClusterSize) * time.Duration(max(0, clusterSize-smallClusterSize))
}

// ScaleBoundedInterval is scaleInterval, but does not grow beyond referenceClusterSize.
func ScaleBoundedInterval(interval time.Duration, clusterSize int) time.Duration {
	return scaleInterval(interval, min(clusterSize, referenceClusterSize))
}

// EstimateClusterSize takes servers' node numbers as hints: this node's own until it has
// seen a state, and those of recent joiners, since a forming cluster has few members.
func (m *Machine) EstimateClusterSize() int {
	size := int(min(m.config.Node, referenceClusterSize))
	if m.member.state != nil {
		size = m.member.state.CountMembers()
	} else if m.isWorker() {
		size = 0
	}
	if m.now < m.joinerDeadline {
		size = max(size, m.maxJoinerNode)
	}
	return size
}

func (m *Machine) noteJoiner(node uint32) {
	if m.now >= m.joinerDeadline {
		m.maxJoinerNode = 0
	}
	m.maxJoinerNode, m.joinerDeadline = max(m.maxJoinerNode, int(min(node, referenceClusterSize))),
		m.now+2*m.config.FailureTimeout
}

// rateLimiter spaces events by an interval, after a burst.
type rateLimiter struct{ nextTime time.Duration }

// reserveTime returns the earliest time from now for one more event.
func (l *rateLimiter) reserveTime(now, interval time.Duration, burstCount int) time.Duration {
	l.nextTime = max(l.nextTime, now-time.Duration(burstCount)*interval) + interval
	return max(now, l.nextTime)
}

// paceChange delays the next plan after a change of the servers, each of which receives and stores it.
func (c *coordinator) paceChange() {
	interval := scaleInterval(c.timing.renewal, len(c.getState().Members))
	c.minPlanTime = max(c.minPlanTime, c.changeLimiter.reserveTime(c.now, interval, changeBurstCount))
}

// isAbsorbingAdmission reports whether a tenth of the servers is still busy with the last admission.
func (c *coordinator) isAbsorbingAdmission() bool {
	age := c.now - c.admissionTime
	servers := c.getState().Members
	if len(servers) <= smallClusterSize || c.admissionVersion == 0 || age > 2*c.config.FailureTimeout {
		return false
	}
	busyCount := 0
	for index := range servers {
		switch s := c.sessions[servers[index].ID]; {
		case s.deathCause != "" || s.renewal == nil && s.createTime == c.startTime:
		case s.renewal == nil || s.renewal.Version < c.admissionVersion && age > c.timing.renewal+c.timing.heartbeat:
			busyCount++
		case s.renewal.Report.RecoveringCount > 0 && age < c.config.FailureTimeout/2:
			busyCount++
		}
	}
	return busyCount > len(servers)/10
}

// canResend reports whether state that s has not confirmed may be sent again.
// Under load it is more likely queued than lost, and a copy would add to the load.
func (c *coordinator) canResend(s *session) bool {
	return s.stateSendTime == 0 || c.now-s.stateSendTime >= ScaleBoundedInterval(3*c.timing.renewal, len(c.sessions))
}

// canAffordElection reports whether a handover may start. In a large cluster the members
// must first have connected to this coordinator, which is itself a cause of delays.
func (c *coordinator) canAffordElection() bool {
	return c.now-max(c.startTime, c.admissionTime) >= scaleInterval(2*c.config.FailureTimeout, c.EstimateClusterSize())
}
