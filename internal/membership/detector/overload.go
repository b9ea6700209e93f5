package detector

import (
	"slices"
	"time"
)

// This file recognizes the overload of a large cluster: many members are late, and late ones keep reporting back.
// Connections then fail for minutes between healthy machines, so probes prove nothing, and an election adds load.
// Machines that are lost do not report back, so their verdict is not delayed.

const (
	// One member in membersPerLateMember must be a suspect.
	membersPerLateMember = 20
	// An overload starts once minOverloadReturnCount suspects have renewed within one failure timeout,
	// and lasts while minContinuedReturnCount do.
	minOverloadReturnCount, minContinuedReturnCount = 8, 2
	// maxOverloadFactor failure timeouts bound the delay of a verdict or a handover.
	maxOverloadFactor = 20
)

// overloadState has readings of the quorum clock.
type overloadState struct {
	isActive  bool
	startTime time.Duration
	// returnTimes has the latest returns of distinct suspects, oldest first.
	returnTimes []time.Duration
}

// noteRenewalOfSuspect is called when m renews at quorumTime, with or without a lease.
func (d *Detector) noteRenewalOfSuspect(m *memberState, quorumTime time.Duration) {
	if d.isHandoverCostly() && d.isSuspect(m) && quorumTime >= m.nextReturnTime {
		o := &d.overload
		o.returnTimes = append(o.returnTimes[max(0, len(o.returnTimes)+1-minOverloadReturnCount):], quorumTime)
		m.nextReturnTime = quorumTime + d.timing.timeout
	}
}

func (d *Detector) updateOverload(suspectCount int) {
	o := &d.overload
	o.returnTimes = slices.DeleteFunc(o.returnTimes, func(returnTime time.Duration) bool { return d.quorumTime-returnTime > d.timing.timeout })
	isStarting := d.isHandoverCostly() && suspectCount >= len(d.byID)/membersPerLateMember &&
		(len(o.returnTimes) >= minOverloadReturnCount || d.quorumTime < d.timing.timeout/2) // A new term has no evidence yet.
	if !o.isActive {
		o.startTime = d.quorumTime
	}
	o.isActive = isStarting || o.isActive && len(o.returnTimes) >= minContinuedReturnCount
}

// isOverloaded reports whether handovers and the verdicts on links wait.
func (d *Detector) isOverloaded() bool {
	return d.overload.isActive && d.quorumTime-d.overload.startTime < maxOverloadFactor*d.timing.timeout
}

// mayBeLateByOverload reports whether the verdict on the suspect m waits.
func (d *Detector) mayBeLateByOverload(m *memberState) bool {
	return d.overload.isActive && m.isLateWithOthers && d.getAge(m) < maxOverloadFactor*m.FailureTimeout
}
