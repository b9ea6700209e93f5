package detector

import (
	"slices"
	"time"
)

// This file has rule 3: a coordinator that may be the faulty node lets another decide.

// maxLateCheckCount late quorum checks within two failure timeouts are tolerated, since an election has costs too.
const maxLateCheckCount = 2

// A coordinator loses packets if minBriefMissCount suspects, and one member in membersPerBriefMiss,
// leave one of its probes unanswered while they answer another voter promptly.
const (
	minBriefMissCount   = 2
	membersPerBriefMiss = 16
)

// Above maxPromptHandoverCount members, a handover needs evidence that an overload does not produce. All members
// would reconnect, which adds to the overload and suspends more of them than a few lost messages do.
const maxPromptHandoverCount = 256

func (d *Detector) isHandoverCostly() bool { return len(d.byID) > maxPromptHandoverCount }

// updateMiss records whether the evidence on the suspect m points to the coordinator.
func (d *Detector) updateMiss(m *memberState, results tally, exceedsReserve bool) {
	own := d.reports[d.self].results[m.ID]
	isSilent := own != nil && own.countSilentRounds() >= silentRoundCount
	isReachedByHalf := 2*results.reachedCount >= results.reportCount-1
	if own != nil && own.MissedRounds != 0 && results.steadyCount > 0 && m.hasShownLease {
		m.briefMissDeadline = d.quorumTime + 2*d.timing.timeout
	}
	if !m.isMissed {
		m.missTime = d.quorumTime
	}
	m.isMissed = results.reachedCount > 0 && !d.isReturning(m) &&
		(isSilent && (isReachedByHalf || exceedsReserve) || d.IsOverdue(m.ID))
	if (d.isHandoverCostly() || d.areVotersStarved()) && d.getAge(m) < d.timing.maxSuspicion { // An overload is slow, and a broken path is silent.
		m.isMissed = m.isMissed && own != nil && own.countSilentRounds() >= brokenRoundCount && results.steadyCount > 0
	}
}

// listMissedMembers leaves out new misses: a member that resumes after a stall answers one of the voters first.
func (d *Detector) listMissedMembers() (missed []*memberState) {
	for _, m := range d.members {
		if m.isMissed && d.quorumTime-m.missTime >= d.timing.round/2 {
			missed = append(missed, m)
		}
	}
	return missed
}

// countBriefMisses returns the number of members besides excluded, which may be nil, that were recently missed.
func (d *Detector) countBriefMisses(excluded *memberState) (count int) {
	for _, m := range d.members {
		if m != excluded && d.quorumTime < m.briefMissDeadline {
			count++
		}
	}
	return count
}

// isLosingPackets reports whether the coordinator has recently missed several members, and hears one of them again.
func (d *Detector) isLosingPackets() bool {
	hasReturned := func(m *memberState) bool { return d.quorumTime < m.briefMissDeadline && !d.isSuspect(m) }
	return d.countBriefMisses(nil) >= max(minBriefMissCount, len(d.members)/membersPerBriefMiss) &&
		slices.ContainsFunc(d.members, hasReturned)
}

// findDegradation returns why the coordinator is slow or lossy, or "". Where a handover is costly, that must have lasted.
func (d *Detector) findDegradation() (reason string) {
	switch {
	case d.hasFasterCandidate():
		reason = "it lacks CPU time, and another voter does not"
	case d.isLosingPackets():
		reason = "it loses messages of several members that other voters receive"
	case len(d.clock.lateTimes) > maxLateCheckCount && len(d.listCandidates()) > len(d.voters)/2:
		// The quorum has a voter to spare, so no single other voter explains the delays.
		reason = "its quorum checks are repeatedly late"
	case d.backlog.delay >= d.timing.timeout/2:
		reason = "it cannot keep up with the renewals"
	}
	if reason == "" || d.areVotersStarved() {
		d.healthyTime, reason = d.quorumTime, ""
	}
	if d.isHandoverCostly() && d.quorumTime-d.healthyTime < 2*d.timing.maxSuspicion {
		return ""
	}
	return reason
}

func (d *Detector) planHandover(now time.Duration, isLinkEnd bool, decision *Decision) {
	missed := append(d.listMissedMembers(), d.listMissedWorkers()...)
	isFirstCoordinator := func(m *memberState) bool { return m.formerCoordinator == 0 || m.formerCoordinator == d.self }
	reason := d.findDegradation()
	switch {
	case now < d.handoverTime:
		return
	case slices.ContainsFunc(missed, isFirstCoordinator), len(missed) > 0 && d.quorumTime > d.timing.timeout:
		reason = "other voters reach members that it does not"
	case reason != "":
	case isLinkEnd:
		reason = "it is an end of a broken link"
	default:
		return
	}
	successor := d.selectSuccessor(missed)
	if successor == 0 {
		return
	}
	decision.Successor, decision.HandoverReason = successor, reason
	d.handoverTime = now + d.timing.round
	for _, m := range missed {
		if m.formerCoordinator == 0 {
			m.formerCoordinator = d.self
		}
		d.suspectOwnLink(m)
	}
}

// suspectOwnLink has the successor examine the link between this node and m.
func (d *Detector) suspectOwnLink(m *memberState) {
	index := slices.IndexFunc(d.members, func(other *memberState) bool { return other.Node == d.self })
	if index < 0 || m.Node == d.self {
		return
	}
	if ends := sortEnds(d.members[index].ID, m.ID); d.links[ends] == nil {
		d.links[ends] = &linkState{LinkSuspicion: LinkSuspicion{Ends: ends}}
		d.links[ends].MissCounts[slices.Index(ends[:], d.members[index].ID)] = d.countBriefMisses(m)
	}
}

// hasSpareVoter reports whether the live voters have a quorum without any one of them.
func (d *Detector) hasSpareVoter() bool {
	liveCount := 0
	for _, m := range d.members {
		if d.isVoter(m.Node) && !d.isSuspect(m) {
			liveCount++
		}
	}
	return liveCount-1 > len(d.voters)/2
}

// listCandidates returns the members that could take over.
func (d *Detector) listCandidates() (candidates []*memberState) {
	for _, m := range d.members {
		if m.Node != d.self && slices.Contains(d.voters, Voter{Node: m.Node, CanLead: true}) {
			candidates = append(candidates, m)
		}
	}
	return candidates
}

// selectSuccessor returns the node of the candidate with the fewest failures, or zero. Among equals
// it prefers the one that has been steady for longest.
func (d *Detector) selectSuccessor(missed []*memberState) uint32 {
	var best *memberState
	var bestCount int
	for _, candidate := range d.listCandidates() {
		failureCount := len(d.listFailedPeers(candidate)) + int(candidate.renewal.Lag/minHandoverLag)
		for _, m := range missed {
			if result := d.reports[candidate.Node].results[m.ID]; result == nil || !result.isReached() {
				failureCount++
			}
		}
		if best == nil || failureCount < bestCount ||
			failureCount == bestCount && candidate.steadyTime < best.steadyTime {
			best, bestCount = candidate, failureCount
		}
	}
	if best == nil {
		return 0
	}
	return best.Node
}
