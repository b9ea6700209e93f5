package detector

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
)

// This file has rule 5: the verdict on links between members that both have a lease.

const (
	// maxProbedLinkCount links are examined at a time, and each of their ends probes up to maxSampleSize peers.
	// The two bound the connections that are opened when congestion causes many reports.
	maxProbedLinkCount = 48
	maxSampleSize      = 128
	// maxLinkCount bounds the links that are tracked. Further reports wait until there is capacity.
	maxLinkCount = 1024
	// maxUnreachedCount bounds Death.UnreachedNodes, which is replicated.
	maxUnreachedCount = 16
)

// LinkSuspicion describes a link that one of its ends has reported, or that has caused a handover.
// Its ages count only the time in which neither end is a suspect or stalled.
type LinkSuspicion struct {
	// Ends is in ascending order.
	Ends [2]view.MemberID `json:"ends"`
	// ReportAge is how long the link has been reported, and ProbeAge how long it has carried no probe.
	ReportAge time.Duration `json:"report_age,omitempty"`
	ProbeAge  time.Duration `json:"probe_age,omitempty"`
	// IdleAge is the time since either of those was last the case.
	IdleAge time.Duration `json:"idle_age,omitempty"`
}

type linkState struct {
	LinkSuspicion
	isReported bool
}

func (l *linkState) isFailing() bool { return l.isReported || l.ProbeAge > 0 }

func sortEnds(first, second view.MemberID) [2]view.MemberID {
	return [2]view.MemberID{min(first, second), max(first, second)}
}

// updateLinks follows the members' latest reports, and adds elapsed to the ages.
func (d *Detector) updateLinks(elapsed time.Duration) {
	for _, link := range d.links { // The report of an earlier term holds until both ends have renewed in this one.
		link.isReported = link.ReportAge > 0 && (!d.byID[link.Ends[0]].hasShownLease || !d.byID[link.Ends[1]].hasShownLease)
	}
	for _, m := range d.members {
		for _, id := range m.renewal.Unreachable {
			ends := sortEnds(m.ID, id)
			if link := d.links[ends]; link != nil {
				link.isReported = true
			} else if id != m.ID && d.byID[id] != nil && len(d.links) < maxLinkCount {
				// The report arrived at the end of elapsed.
				d.links[ends] = &linkState{LinkSuspicion: LinkSuspicion{Ends: ends, ReportAge: -elapsed}, isReported: true}
			}
		}
	}
	for ends, link := range d.links {
		d.updateAges(link, elapsed)
		// A link that has recovered stays until its ends have a full history, which shows whether one is lossy.
		if link.IdleAge > d.timing.linkReport {
			delete(d.links, ends)
		}
	}
}

func (d *Detector) updateAges(link *linkState, elapsed time.Duration) {
	first, second := d.byID[link.Ends[0]], d.byID[link.Ends[1]]
	if d.isSuspect(first) || d.isSuspect(second) || first.renewal.IsStalled || second.renewal.IsStalled {
		elapsed = 0
	}
	link.ReportAge += elapsed
	if !link.isReported {
		link.ReportAge = 0
	}
	// A probe is a round trip, so the result of either end covers both directions.
	result, reverse := d.reports[first.Node].results[second.ID], d.reports[second.Node].results[first.ID]
	if result == nil || reverse != nil && reverse.RoundCount > result.RoundCount {
		result = reverse
	}
	if result != nil && result.isReached() {
		link.ProbeAge = 0
	} else if result != nil { // The current round is not in the result yet.
		link.ProbeAge = min(link.ProbeAge+elapsed, time.Duration(result.countSilentRounds()+1)*d.timing.round)
	}
	link.IdleAge += elapsed
	if link.isFailing() {
		link.IdleAge = 0
	}
}

// sortLinks returns the links, with those that are closest to a verdict first.
func (d *Detector) sortLinks() []*linkState {
	return slices.SortedFunc(maps.Values(d.links), func(a, b *linkState) int {
		return cmp.Or(cmp.Compare(b.ProbeAge, a.ProbeAge), cmp.Compare(b.ReportAge, a.ReportAge), slices.Compare(a.Ends[:], b.Ends[:]))
	})
}

// selectLinks returns the links to examine. No two of them have a common end.
func (d *Detector) selectLinks() (selected []*linkState) {
	isTaken := map[view.MemberID]bool{}
	for _, link := range d.sortLinks() {
		first, second := d.byID[link.Ends[0]], d.byID[link.Ends[1]]
		isAlive := !d.IsOverdue(first.ID) && !d.IsOverdue(second.ID)
		if len(selected) < maxProbedLinkCount && isAlive && !isTaken[first.ID] && !isTaken[second.ID] {
			selected = append(selected, link)
			isTaken[first.ID], isTaken[second.ID] = true, true
		}
	}
	return selected
}

// samplePeers returns the further peers that the ends of a link probe: all members, or evenly spaced ones.
func (d *Detector) samplePeers() (peers []*memberState) {
	stride := (len(d.members) + maxSampleSize - 1) / maxSampleSize
	for _, m := range d.members {
		if int(m.ID)%stride == 0 && len(peers) < maxSampleSize {
			peers = append(peers, m)
		}
	}
	return peers
}

// updateCongestion records whether the leases or the links of many members are failing. The mark
// outlasts both, so that the last links to recover are not taken for a single fault.
func (d *Detector) updateCongestion(links []*linkState) {
	suspendedCount, slowLinkCount := 0, 0
	for _, m := range d.members {
		if m.hasShownLease && !m.renewal.HasLease || d.IsOverdue(m.ID) {
			suspendedCount++
		}
	}
	for _, link := range links {
		if link.ReportAge >= d.timing.timeout/2 {
			slowLinkCount++
		}
	}
	if d.isMassFailure(max(suspendedCount, slowLinkCount)) {
		d.congestionDeadline = d.quorumTime + d.timing.timeout
	}
}

func (d *Detector) isCongested() bool { return d.quorumTime < d.congestionDeadline }

// getReportTimeout returns how long a link that carries probes may stay reported.
func (d *Detector) getReportTimeout() time.Duration {
	if d.isCongested() {
		return d.timing.congestedLinkReport
	}
	return d.timing.linkReport
}

// needsFurtherPeers reports whether the ends of link, one of linkCount, must probe more than each other.
// With many links that adds to a congestion, and so waits until a verdict is near.
func (d *Detector) needsFurtherPeers(link *linkState, linkCount int) bool {
	return !d.isMassFailure(linkCount) || link.ProbeAge > d.timing.round ||
		link.ReportAge >= d.getReportTimeout()-d.timing.timeout*2/3
}

// isSteady reports whether the member with the given id can be expected to answer probes.
func (d *Detector) isSteady(id view.MemberID) bool {
	return d.byID[id] != nil && d.quorumTime >= d.byID[id].steadyTime
}

// listFailedPeers returns the steady members with which m has a failing link, or which do not answer its probes.
func (d *Detector) listFailedPeers(m *memberState) (peers []view.MemberID) {
	for ends, link := range d.links {
		if index := slices.Index(ends[:], m.ID); index >= 0 && link.isFailing() {
			peers = append(peers, ends[1-index])
		}
	}
	for id, result := range d.reports[m.Node].results {
		if result.countSilentRounds() >= silentRoundCount {
			peers = append(peers, id)
		}
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(id view.MemberID) bool { return !d.isSteady(id) })
}

// linkEnd summarizes the probes that one end of a link has sent to further peers.
type linkEnd struct {
	*memberState
	// isComplete is set if the end has probed the other end and its further peers for silentRoundCount rounds.
	isComplete bool
	// isLossy is set if lossyPeers has most of the further peers.
	isLossy        bool
	lossyPeers     []view.MemberID
	slowRoundCount int
}

func (d *Detector) summarizeEnd(id, otherID view.MemberID) linkEnd {
	end := linkEnd{memberState: d.byID[id]}
	results := d.reports[end.Node].results
	peerCount, completeCount := 0, 0
	for _, peer := range d.samplePeers() {
		if peer.ID == id || peer.ID == otherID || !d.isSteady(peer.ID) {
			continue
		}
		peerCount++
		if result := results[peer.ID]; result != nil && result.RoundCount >= silentRoundCount {
			completeCount++
			end.slowRoundCount += bits.OnesCount16(result.SlowRounds)
			if result.countLosses() >= minLossCount {
				end.lossyPeers = append(end.lossyPeers, peer.ID)
			}
		}
	}
	// Members that have just joined must not delay the verdict.
	end.isComplete = results[otherID] != nil && completeCount >= peerCount*9/10
	end.isLossy = len(end.lossyPeers) > peerCount/2
	return end
}

// isOnlyLossyEnd takes other as the control: it shows that the further peers themselves answer.
func isOnlyLossyEnd(end, other linkEnd) bool {
	return end.isLossy && len(other.lossyPeers) <= len(end.lossyPeers)/4
}

func (d *Detector) isBroken(link *linkState, first, second linkEnd) bool {
	// Further rounds may still show which end is faulty.
	isConclusive := max(first.slowRoundCount, second.slowRoundCount) >= 2*min(first.slowRoundCount, second.slowRoundCount)+silentRoundCount
	if link.ProbeAge >= d.timing.timeout/2 && isConclusive || link.ProbeAge >= d.timing.timeout*3/4 {
		return true
	}
	return link.ReportAge >= d.getReportTimeout() ||
		!d.isCongested() && (isOnlyLossyEnd(first, second) || isOnlyLossyEnd(second, first))
}

// judgeLinks declares one end of each broken link dead. It reports whether a link waits for another coordinator.
func (d *Detector) judgeLinks(links []*linkState, decision *Decision) (needsHandover bool) {
	isImpartial := func(m *memberState) bool { return len(d.listFailedPeers(m)) == 0 }
	for _, link := range links {
		if d.links[link.Ends] == nil {
			continue // One end has just been declared dead.
		}
		first, second := d.summarizeEnd(link.Ends[0], link.Ends[1]), d.summarizeEnd(link.Ends[1], link.Ends[0])
		switch {
		case !first.isComplete || !second.isComplete || !d.isBroken(link, first, second):
		case (first.Node == d.self || second.Node == d.self) && slices.ContainsFunc(d.listCandidates(), isImpartial):
			needsHandover = true
		case d.compareEnds(first, second) > 0:
			d.removeEnd(first, second, decision)
		default:
			d.removeEnd(second, first, decision)
		}
	}
	return needsHandover
}

// compareEnds is positive if first should be removed rather than second.
// Without a difference in failures, it spares the coordinator, a voter, and the holder of more locks.
func (d *Detector) compareEnds(first, second linkEnd) int {
	getRank := func(end linkEnd) int {
		switch {
		case end.Node == d.self:
			return 2
		case d.isVoter(end.Node):
			return 1
		}
		return 0
	}
	countFailures := func(end, other linkEnd) int {
		peers := d.listFailedPeers(end.memberState)
		if isOnlyLossyEnd(end, other) {
			peers = append(peers, end.lossyPeers...)
		}
		return len(slices.DeleteFunc(peers, func(id view.MemberID) bool { return id == other.ID }))
	}
	return cmp.Or(
		cmp.Compare(countFailures(first, second), countFailures(second, first)),
		cmp.Compare(first.slowRoundCount, second.slowRoundCount),
		cmp.Compare(getRank(second), getRank(first)),
		cmp.Compare(second.renewal.HeldLocks, first.renewal.HeldLocks),
		cmp.Compare(first.ID, second.ID))
}

// removeEnd declares faulty dead, unless the quorum needs it.
func (d *Detector) removeEnd(faulty, other linkEnd, decision *Decision) {
	if d.isVoter(faulty.Node) && !d.hasSpareVoter() {
		// One of several voters waits until the group is whole again. An only voter cannot be replaced.
		failureCount := max(len(d.listFailedPeers(faulty.memberState)), 1+len(faulty.lossyPeers))
		if len(d.voters) > 1 || d.exceedsReserve(failureCount) {
			return
		}
		faulty, other = other, faulty
	}
	death := Death{ID: faulty.ID, Cause: "it cannot exchange messages with other members"}
	for _, id := range slices.Concat([]view.MemberID{other.ID}, d.listFailedPeers(faulty.memberState), faulty.lossyPeers) {
		if node := d.byID[id].Node; len(death.UnreachedNodes) < maxUnreachedCount && !slices.Contains(death.UnreachedNodes, node) {
			death.UnreachedNodes = append(death.UnreachedNodes, node)
		}
	}
	d.declareDeath(death, decision)
}
