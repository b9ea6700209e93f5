package detector

import (
	"slices"
	"time"
)

// This file recognizes the overload of a large cluster: many members are late, and late ones keep reporting back.
// Connections then fail for minutes between healthy machines, so probes prove nothing, and an election adds load.
// Machines that are lost do not report back, so their verdict is not delayed.

const (
	// One member in membersPerLateMember must be late.
	membersPerLateMember = 20
	// An overload starts once minOverloadReturnCount late members have renewed within one failure timeout,
	// and lasts while minContinuedReturnCount do.
	minOverloadReturnCount, minContinuedReturnCount = 8, 2
	// maxOverloadFactor failure timeouts bound the delay of a verdict or a handover.
	maxOverloadFactor = 20
	// Up to maxSmallClusterSize members, an election costs too little to cause an overload.
	maxSmallClusterSize = 64
)

// overloadState has readings of the quorum clock.
type overloadState struct {
	isActive  bool
	startTime time.Duration
	// returnTimes has the latest returns of distinct late members, oldest first.
	returnTimes []time.Duration
}

// inputBacklog is the longest recent wait of a message for the coordinator itself. A renewal may be unread for that long.
type inputBacklog struct{ delay, expiryTime time.Duration }

// RecordInputDelay records that a member's message has waited for delay behind others.
func (d *Detector) RecordInputDelay(now, delay time.Duration) {
	if d.backlog.expire(now); delay >= d.backlog.delay {
		d.backlog = inputBacklog{delay: delay, expiryTime: now + max(delay, d.timing.suspicion)}
	}
}

func (b *inputBacklog) expire(now time.Duration) {
	if now >= b.expiryTime {
		b.delay = 0
	}
}

// isCoordinatorLate reports whether the coordinator's own delays explain why a member that renews has no lease.
func (d *Detector) isCoordinatorLate(now time.Duration) bool {
	d.backlog.expire(now)
	return d.backlog.delay >= d.timing.timeout/2 || d.isOverloaded() && d.areVotersStarved()
}

// areVotersStarved reports whether the coordinator of a large cluster lacks CPU time, and so do most of its voters.
// No successor would then be faster.
func (d *Detector) areVotersStarved() bool {
	starvedCount, isSelfStarved := 0, false
	for _, v := range d.voters {
		if m := d.byNode[v.Node]; m != nil && m.renewal.IsStarved {
			starvedCount, isSelfStarved = starvedCount+1, isSelfStarved || v.Node == d.self
		}
	}
	return len(d.byID) > maxSmallClusterSize && isSelfStarved && starvedCount > len(d.voters)/2
}

// isLate reports whether m has shown no lease for longer than usual, even if the coordinator's backlog explains that.
func (d *Detector) isLate(m *memberState) bool {
	return m.isRefused || d.getAge(m) >= newTiming(m.FailureTimeout).suspicion
}

// noteLateRenewal is called when m renews at quorumTime, with or without a lease.
func (d *Detector) noteLateRenewal(m *memberState, quorumTime time.Duration) {
	if len(d.byID) > maxSmallClusterSize && quorumTime >= m.nextReturnTime && (d.isLate(m) || m.hasShownLease && !m.renewal.HasLease) {
		o := &d.overload
		o.returnTimes = append(o.returnTimes[max(0, len(o.returnTimes)+1-minOverloadReturnCount):], quorumTime)
		m.nextReturnTime = quorumTime + d.timing.timeout
	}
}

func (d *Detector) updateOverload() {
	o := &d.overload
	o.returnTimes = slices.DeleteFunc(o.returnTimes, func(returnTime time.Duration) bool { return d.quorumTime-returnTime > d.timing.timeout })
	hasReturns := len(o.returnTimes) >= minOverloadReturnCount || d.quorumTime < d.timing.timeout/2 // A new term has no evidence yet.
	isStarting := hasReturns && (d.isHandoverCostly() || d.areVotersStarved()) && d.countLateMembers() >= len(d.byID)/membersPerLateMember
	if !o.isActive {
		o.startTime = d.quorumTime
	}
	o.isActive = isStarting || o.isActive && len(o.returnTimes) >= minContinuedReturnCount
}

func (d *Detector) countLateMembers() (count int) {
	for _, m := range d.byID {
		if d.isLate(m) {
			count++
		}
	}
	return count
}

// isOverloaded reports whether handovers and the verdicts on links wait.
func (d *Detector) isOverloaded() bool {
	return d.overload.isActive && d.quorumTime-d.overload.startTime < maxOverloadFactor*d.timing.timeout
}

// mayBeLateByOverload reports whether the verdict on the suspect m waits.
func (d *Detector) mayBeLateByOverload(m *memberState) bool {
	return d.overload.isActive && m.isLateWithOthers && d.getAge(m) < maxOverloadFactor*m.FailureTimeout
}
