package detector

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// This file has rules 2 and 4: the verdict on members that show no lease.

const (
	// minObserverCount nodes probe a suspect. Members make up for missing voters.
	minObserverCount = 3
	// The memory reserve covers one failure below twoFailureClusterSize members, and two from there.
	twoFailureClusterSize = 8
	// minMassFailureCount members, and at least one in a hundred, probably fail together for a common cause.
	minMassFailureCount = 4
)

const causeIntermittent = "it repeatedly stops answering while other members wait for it"

// getAge returns for how long m has shown no lease.
func (d *Detector) getAge(m *memberState) time.Duration { return d.quorumTime - m.leaseTime }

// getMaxAge returns the age from which m can be declared dead. The time for a restart counts from the daemon's exit.
func (m *memberState) getMaxAge() time.Duration {
	if !m.isReplaceable {
		return m.FailureTimeout
	}
	return max(m.FailureTimeout, m.restartAge)
}

func (d *Detector) isSuspect(m *memberState) bool {
	return m.isRefused || d.getAge(m) >= newTiming(m.FailureTimeout).suspicion+d.backlog.delay
}

// IsSuspect reports whether the member with the given id was a suspect at the last call of Evaluate.
func (d *Detector) IsSuspect(id view.MemberID) bool {
	m := d.byID[id]
	return m != nil && d.isSuspect(m)
}

// IsOverdue reports whether the member with the given id has shown no lease for its failure timeout,
// and has not been declared dead.
func (d *Detector) IsOverdue(id view.MemberID) bool {
	m := d.byID[id]
	return m != nil && d.getAge(m) >= m.getMaxAge()
}

func (d *Detector) isMassFailure(failureCount int) bool {
	return failureCount >= max(minMassFailureCount, len(d.members)/100)
}

// exceedsReserve reports whether failureCount deaths and the recent ones are more than the memory reserve covers.
func (d *Detector) exceedsReserve(failureCount int) bool {
	if len(d.members)+len(d.deathTimes) < twoFailureClusterSize {
		return failureCount+len(d.deathTimes) > 1
	}
	return failureCount+len(d.deathTimes) > 2
}

// updateSuspects returns the suspects, and marks those of a mass failure.
func (d *Detector) updateSuspects(elapsed time.Duration) (suspects []*memberState) {
	d.deathTimes = slices.DeleteFunc(d.deathTimes, func(deathTime time.Duration) bool {
		return d.quorumTime-deathTime > d.timing.suspicion
	})
	for _, m := range d.members {
		if d.isSuspect(m) {
			suspects = append(suspects, m)
		} else if !d.isRecovering {
			m.downtime = max(0, m.downtime-elapsed/4)
		}
		if d.isSuspect(m) || m.renewal.IsStalled {
			m.steadyTime = d.quorumTime + 2*d.timing.round
		}
	}
	for _, m := range suspects {
		if !m.isLateWithOthers && d.isMassFailure(len(suspects)) { // The first suspects are part of it too.
			m.isLateWithOthers, m.downtime = true, min(m.downtime, m.leaseDowntime)
			if d.quorumTime < m.repeatDeadline { // The cause has recurred, so those that had not returned wait with m.
				d.returnDeadline = max(d.returnDeadline, m.leaseTime+m.FailureTimeout)
			}
		}
	}
	return suspects
}

// ListObservers returns the nodes that probe the suspects.
func (d *Detector) ListObservers() (observers []uint32) {
	for _, v := range d.voters {
		observers = append(observers, v.Node)
	}
	for _, m := range d.members {
		if len(observers) < minObserverCount && !d.isSuspect(m) && !d.isVoter(m.Node) {
			observers = append(observers, m.Node)
		}
	}
	return observers
}

// tally counts the observers of one suspect, other than its own node, by their results.
type tally struct {
	observerCount, reportCount, reachedCount, steadyCount, silentCount, lossyCount, failedCount, refusedCount int
}

func (t *tally) isMajority(count int) bool { return count > t.observerCount/2 }

func (d *Detector) countResults(m *memberState, observers []uint32) (t tally) {
	for _, node := range observers {
		if node == m.Node && len(observers) > 1 {
			continue
		}
		t.observerCount++
		result := d.reports[node].rawResults[m.ID]
		if result == nil {
			continue
		}
		t.reportCount++
		if result.IsRefused {
			t.refusedCount++
		}
		if result.isReached() {
			t.reachedCount++
		}
		if result.RoundCount > 0 && result.SlowRounds == 0 {
			t.steadyCount++
		}
		if result.countSilentRounds() > 0 {
			t.silentCount++
		}
		if bits.OnesCount16(result.MissedRounds) >= minLossCount {
			t.lossyCount++
		}
		if result.countSilentRounds() >= failedRoundCount {
			t.failedCount++
		}
	}
	return t
}

func (d *Detector) evaluateSuspects(
	now, elapsed time.Duration, suspects []*memberState, observers []uint32, decision *Decision,
) {
	exceedsReserve := d.exceedsReserve(len(suspects))
	if exceedsReserve {
		d.excessTime = d.quorumTime
	}
	for _, m := range suspects {
		results := d.countResults(m, observers)
		d.updateOutage(m, results)
		isDown := 2*results.reachedCount < results.observerCount || results.isMajority(results.lossyCount)
		if isDown && !m.isLateWithOthers {
			m.downtime = min(m.downtime+elapsed, 2*m.FailureTimeout)
		}
		if cause := d.findDeathCause(m, results, exceedsReserve); cause != "" {
			death := Death{ID: m.ID, Cause: cause}
			if results.reachedCount > 0 || cause == causeIntermittent {
				death.UnreachedNodes = d.listFailedObservers(m, observers)
			}
			d.declareDeath(death, decision)
			continue
		}
		d.updateMiss(m, results, exceedsReserve)
		if remaining := m.getMaxAge() - d.getAge(m); remaining > 0 {
			decision.Deadline = min(decision.Deadline, now+remaining)
		}
	}
}

// findDeathCause returns why the suspect m is dead, or "".
func (d *Detector) findDeathCause(m *memberState, results tally, exceedsReserve bool) string {
	age, own := d.getAge(m), d.reports[d.self].rawResults[m.ID]
	isAlone, isAtBound := results.observerCount < 2, age >= newTiming(m.FailureTimeout).maxSuspicion
	needsUnanimity := exceedsReserve && !isAtBound
	// The coordinator's own result is the latest, and shows first that a suspect has returned.
	isVetoed := own != nil && own.isReached() || needsUnanimity && results.reachedCount > 0
	hasSecondCoordinator := m.formerCoordinator != 0 && m.formerCoordinator != d.self
	switch {
	case results.isMajority(results.refusedCount) && !isAlone && !exceedsReserve && (!m.isReplaceable || age >= m.getMaxAge()):
		return "its address refuses connections"
	case isAlone && exceedsReserve, d.mayBeLateByOverload(m), m.isReplaceable && age < m.restartAge && m.downtime <= age: // A restart is one outage.
		return ""
	case m.downtime >= m.FailureTimeout && results.isMajority(results.lossyCount) && d.isDelayingOthers(m):
		return causeIntermittent
	case age < m.getMaxAge():
		return ""
	case m.isLateWithOthers && d.quorumTime < d.returnDeadline && !isAtBound:
		return ""
	case results.isMajority(results.failedCount) && !isVetoed:
		return fmt.Sprintf("it has not renewed its lease for %v", m.FailureTimeout)
	case hasSecondCoordinator && m.isMissed && (d.quorumTime >= m.FailureTimeout && !exceedsReserve ||
		isAtBound && d.quorumTime >= m.FailureTimeout/2): // This coordinator must have had time to grant a lease.
		return "it has had no lease under two coordinators"
	case len(d.voters) == 1 && min(age, d.quorumTime-d.excessTime) >= 2*m.FailureTimeout:
		// An only voter has a quorum during its own outage, so the time with many suspects does not count.
		return "it gets no lease from the only voter"
	}
	return ""
}

// isDelayingOthers reports whether a recovery, which needs every member, or a reported link waits for m.
func (d *Detector) isDelayingOthers(m *memberState) bool {
	isLinkEnd := false
	for ends := range d.links {
		isLinkEnd = isLinkEnd || slices.Contains(ends[:], m.ID)
	}
	return !m.isLateWithOthers && (d.isRecovering || isLinkEnd)
}

func (d *Detector) listFailedObservers(m *memberState, observers []uint32) (nodes []uint32) {
	for _, node := range observers {
		if result := d.reports[node].rawResults[m.ID]; result != nil && result.MissedRounds != 0 && node != m.Node {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
