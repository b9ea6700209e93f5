package detector

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// This file has the first half of rule 5: which links are suspected, and for how long.

const (
	// maxProbedLinkCount links are examined at a time, and each of their ends probes up to maxSampleSize peers.
	// The two bound the connections that are opened when congestion causes many reports.
	maxProbedLinkCount = 48
	maxSampleSize      = 128
	// maxLinkCount bounds the links that are tracked. Further reports wait until there is capacity.
	maxLinkCount = 1024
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
	// MissCounts has, for each of Ends, the number of further members that it had missed when it handed over.
	MissCounts [2]int `json:"miss_counts,omitzero"`
}

type linkState struct {
	LinkSuspicion
	// isSelected is set while the link is being examined.
	isReported, isSelected bool
	// fastReportAge is the part of ReportAge since the last sign of congestion. A new term counts it from zero.
	fastReportAge time.Duration
}

func (l *linkState) isFailing() bool { return l.isReported || l.ProbeAge > 0 }

func sortEnds(first, second view.MemberID) [2]view.MemberID {
	return [2]view.MemberID{min(first, second), max(first, second)}
}

// updateLinks follows the members' latest reports, and adds elapsed to the ages.
func (d *Detector) updateLinks(elapsed time.Duration) {
	for _, link := range d.links { // The report of an earlier term holds until both ends have renewed in this one.
		haveRenewed := d.byID[link.Ends[0]].hasShownLease && d.byID[link.Ends[1]].hasShownLease
		link.isReported = link.ReportAge > 0 && !haveRenewed
	}
	maps.DeleteFunc(d.links, func(ends [2]view.MemberID, _ *linkState) bool { return slices.ContainsFunc(ends[:], d.isSuspectWorker) })
	for _, m := range d.listServersAndWorkers() {
		for _, id := range m.renewal.Unreachable {
			ends := sortEnds(m.ID, id)
			if link := d.links[ends]; link != nil {
				link.isReported = true
			} else if id != m.ID && d.byID[id] != nil && d.mayTrackLink(ends) {
				// The report arrived at the end of elapsed.
				suspicion := LinkSuspicion{Ends: ends, ReportAge: -elapsed}
				d.links[ends] = &linkState{LinkSuspicion: suspicion, isReported: true}
			}
		}
	}
	isAnyMemberLate := slices.ContainsFunc(d.members, func(m *memberState) bool { return !d.isSteady(m.ID) })
	for ends, link := range d.links {
		d.updateAges(link, elapsed)
		link.fastReportAge = min(link.fastReportAge+elapsed, link.ReportAge)
		if isAnyMemberLate || !d.hasOnlyFastProbes(ends[0], ends[1]) || !d.hasOnlyFastProbes(ends[1], ends[0]) {
			link.fastReportAge = 0
		}
		// A link that has recovered stays until its ends have a full history, which shows whether one is lossy.
		if link.IdleAge > d.timing.linkReport {
			delete(d.links, ends)
		}
	}
}

// mayTrackLink keeps some capacity for the links between servers.
func (d *Detector) mayTrackLink(ends [2]view.MemberID) bool {
	first, second := d.byID[ends[0]], d.byID[ends[1]]
	if !first.IsWorker && !second.IsWorker {
		return len(d.links) < maxLinkCount
	}
	return first.IsWorker != second.IsWorker && !slices.ContainsFunc(ends[:], d.isSuspectWorker) && len(d.links) < maxLinkCount*3/4
}

func (d *Detector) updateAges(link *linkState, elapsed time.Duration) {
	first, second := d.byID[link.Ends[0]], d.byID[link.Ends[1]]
	if d.isSuspect(first) || d.isSuspect(second) || first.renewal.IsStalled || second.renewal.IsStalled ||
		d.quorumTime < max(first.getOutageEnd(), second.getOutageEnd()) {
		elapsed = 0
	}
	link.ReportAge += elapsed
	if !link.isReported {
		link.ReportAge = 0
	}
	// A probe is a round trip, so the result of either end covers both directions.
	result, reverse := d.reports[first.Node].results[second.ID], d.reports[second.Node].results[first.ID]
	if result != nil && reverse != nil && d.hasSteadyPeers(first) && d.hasSteadyPeers(second) {
		// Both ends have run for these rounds, even if a lossy coordinator has not heard them.
		roundCount := min(result.countSilentRounds(), reverse.countSilentRounds())
		link.ProbeAge = max(link.ProbeAge, time.Duration(roundCount-1)*d.timing.round)
	}
	if result == nil || reverse != nil && reverse.RoundCount > result.RoundCount {
		result = reverse
	}
	if result != nil && result.isReached() {
		link.ProbeAge = 0
	} else if result != nil { // The current round is not in the result yet.
		maxAge := time.Duration(result.countSilentRounds()+1) * d.timing.round
		if result.countSilentRounds() == int(result.RoundCount) { // Probes that have begun anew refute no earlier ones.
			maxAge = max(maxAge, link.ProbeAge)
		}
		link.ProbeAge = min(link.ProbeAge+elapsed, maxAge)
	}
	link.IdleAge += elapsed
	if link.isFailing() {
		link.IdleAge = 0
	}
}

// hasOnlyFastProbes reports whether the member id probes otherID, and none of its recent probes of any peer was slow.
func (d *Detector) hasOnlyFastProbes(id, otherID view.MemberID) bool {
	results := d.reports[d.byID[id].Node].results
	for _, result := range results {
		if result.SlowRounds != 0 {
			return false
		}
	}
	return results[otherID] != nil
}

// hasSteadyPeers reports whether other members have answered each of the recent probes of m: a third of the rest, or
// more than can be cut off with m without a mass failure.
func (d *Detector) hasSteadyPeers(m *memberState) bool {
	steadyCount := 0
	for id, result := range d.reports[m.Node].results {
		if id != m.ID && result.RoundCount >= failedRoundCount && result.MissedRounds == 0 {
			steadyCount++
		}
	}
	return steadyCount > 0 && (3*steadyCount >= len(d.members)-2 || d.isMassFailure(1+steadyCount))
}

// sortLinks returns the links, with those that are closest to a verdict first.
func (d *Detector) sortLinks() []*linkState {
	return slices.SortedFunc(maps.Values(d.links), func(a, b *linkState) int {
		return cmp.Or(cmp.Compare(b.ProbeAge, a.ProbeAge), cmp.Compare(b.ReportAge, a.ReportAge),
			slices.Compare(a.Ends[:], b.Ends[:]))
	})
}

// selectLinks returns the links to examine. No two of them have a common end. A link
// stays selected while it fails, since the ends of another would have to start their probes anew.
func (d *Detector) selectLinks() (selected []*linkState) {
	var kept, others []*linkState
	for _, link := range d.sortLinks() {
		if link.isSelected && link.isFailing() {
			kept = append(kept, link)
		} else {
			others = append(others, link)
		}
	}
	isTaken := map[view.MemberID]bool{}
	for _, link := range slices.Concat(kept, others) {
		link.isSelected = len(selected) < maxProbedLinkCount && !isTaken[link.Ends[0]] && !isTaken[link.Ends[1]]
		if link.isSelected {
			selected = append(selected, link)
			isTaken[link.Ends[0]], isTaken[link.Ends[1]] = true, true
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
	lead := d.timing.timeout * 2 / 3
	return !d.isMassFailure(linkCount) || link.ProbeAge > d.timing.round ||
		link.ReportAge >= d.getReportTimeout()-lead || link.fastReportAge >= d.timing.fastLinkReport-lead
}
