package detector

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// This file has the second half of rule 5: whether a link is broken, and which end is at fault.

const (
	// maxUnreachedCount bounds Death.UnreachedNodes, which is replicated.
	maxUnreachedCount = 16
	// maxPeerScore is the failure score of a peer that answers no probe. One whose answers are all slow has half of it.
	maxPeerScore = 2 * roundsPerTimeout
)

// isSteady reports whether the member with the given id can be expected to answer probes.
func (d *Detector) isSteady(id view.MemberID) bool {
	return d.byID[id] != nil && d.quorumTime >= d.byID[id].steadyTime
}

// listFailedPeers returns the steady members with which m has a failing link, or which do not answer its probes.
// A peer that is not steady counts if the link had failed for silentRoundCount rounds in which it ran.
func (d *Detector) listFailedPeers(m *memberState) (peers []view.MemberID) {
	for ends, link := range d.links {
		if index := slices.Index(ends[:], m.ID); index >= 0 && link.isFailing() &&
			(d.isSteady(ends[1-index]) || link.ProbeAge >= silentRoundCount*d.timing.round) {
			peers = append(peers, ends[1-index])
		}
	}
	for id, result := range d.reports[m.Node].results {
		if result.countSilentRounds() >= silentRoundCount && d.isSteady(id) {
			peers = append(peers, id)
		}
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}

// linkEnd summarizes the probes that one end of a link has sent to further peers.
type linkEnd struct {
	*memberState
	// isComplete is set if the end has probed the other end and its further peers for silentRoundCount rounds.
	isComplete bool
	// isLossy is set if lossyPeers has most of the further peers. One is too few, since it may be at fault itself.
	// Unless the link is reported at present, one outage must not explain all of those losses.
	isLossy        bool
	lossyPeers     []view.MemberID
	slowRoundCount int
}

func (d *Detector) summarizeEnd(id, otherID view.MemberID) linkEnd {
	end := linkEnd{memberState: d.byID[id]}
	results := d.reports[end.Node].results
	peerCount, completeCount := 0, 0
	needsVerdict := d.links[sortEnds(id, otherID)].isReported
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
				needsVerdict = needsVerdict || !result.isOneOutage()
			}
		}
	}
	// Members that have just joined must not delay the verdict.
	end.isComplete = results[otherID] != nil && completeCount >= peerCount*9/10
	end.isLossy = needsVerdict && len(end.lossyPeers) > max(1, peerCount/2)
	return end
}

// isOnlyLossyEnd takes other as the control: it shows that the further peers themselves answer.
func isOnlyLossyEnd(end, other linkEnd) bool {
	return end.isLossy && len(other.lossyPeers) <= len(end.lossyPeers)/4
}

func (d *Detector) isBroken(link *linkState, first, second linkEnd) bool {
	// Further rounds may still show which end is faulty.
	lowerCount := min(first.slowRoundCount, second.slowRoundCount)
	isConclusive := max(first.slowRoundCount, second.slowRoundCount) >= 2*lowerCount+silentRoundCount
	// Packet loss can stall one connection for that long, so without such evidence its lock traffic must be overdue too.
	isOverdue := link.ReportAge >= d.timing.timeout/2 || link.ProbeAge >= d.timing.linkReport
	if link.ProbeAge >= d.timing.timeout/2 && isConclusive || link.ProbeAge >= d.timing.timeout*3/4 && isOverdue {
		return true
	}
	return link.ReportAge >= d.getReportTimeout() || link.fastReportAge >= d.timing.fastLinkReport ||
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
		case first.IsWorker != second.IsWorker:
			needsHandover = d.judgeWorkerLink(first, second, decision) || needsHandover
		case (first.Node == d.self || second.Node == d.self) && slices.ContainsFunc(d.listCandidates(), isImpartial):
			needsHandover = true
		case d.isOnLosingSide(first.memberState, second.memberState),
			!d.isOnLosingSide(second.memberState, first.memberState) && d.compareEnds(first, second) > 0:
			d.removeEnd(first, second, decision)
		default:
			d.removeEnd(second, first, decision)
		}
	}
	return needsHandover
}

// computeFailureScore sums the failures of end toward the members besides other, up to maxPeerScore for each.
// It counts only rounds in which both ends have probed a peer, so that a faulty peer adds about as much to either.
// A peer that is not steady counts if one end reaches it, since the coordinator may be the cause of its suspicion.
// Against the sign of a firewall, a peer that both ends miss does not count: the difference would be random.
func (d *Detector) computeFailureScore(end, other linkEnd) (total int) {
	link, otherScores := d.links[sortEnds(end.ID, other.ID)], d.scorePeers(other, end)
	total = min(link.MissCounts[slices.Index(link.Ends[:], end.ID)], 1) * maxPeerScore / 2
	if result := d.reports[end.Node].results[other.ID]; result != nil && result.IsBlockedLocally {
		total += maxPeerScore
	}
	hasFirewallSign := d.countFirewallSigns(end, other) != d.countFirewallSigns(other, end)
	for id, score := range d.scorePeers(end, other) {
		if id != end.ID && id != other.ID && (!hasFirewallSign || otherScores[id] == 0) &&
			!isCommonOutage(d.reports[end.Node].results[id], d.reports[other.Node].results[id]) {
			total += score
		}
	}
	return total
}

func (d *Detector) scorePeers(end, other linkEnd) map[view.MemberID]int {
	scores := map[view.MemberID]int{}
	for id, result := range d.reports[end.Node].results {
		control := d.reports[other.Node].results[id]
		if control == nil || d.byID[id] == nil || !d.isSteady(id) && !result.isReached() && !control.isReached() {
			continue
		}
		if roundCount := min(result.RoundCount, control.RoundCount); roundCount >= silentRoundCount {
			mask := uint16(1)<<roundCount - 1
			count := bits.OnesCount16(result.MissedRounds&mask) + bits.OnesCount16(result.SlowRounds&mask)
			scores[id] = maxPeerScore * count / (2 * int(roundCount))
		}
	}
	for _, id := range d.listFailedPeers(end.memberState) {
		scores[id] = maxPeerScore
	}
	return scores
}

// isCommonOutage reports whether two probers have lost their target within one round of each other.
func isCommonOutage(first, second *Result) bool {
	if first == nil || second == nil {
		return false
	}
	firstCount, secondCount := first.countSilentRounds(), second.countSilentRounds()
	return firstCount+secondCount > 0 && max(firstCount-secondCount, secondCount-firstCount) <= 1 &&
		first.SlowRounds>>firstCount == 0 && second.SlowRounds>>secondCount == 0
}

// countFirewallSigns counts the ends whose half-open connections point to a firewall rule on end.
func (d *Detector) countFirewallSigns(end, other linkEnd) (count int) {
	if result := d.reports[end.Node].results[other.ID]; result != nil && result.IsAnswerUnsent {
		count++
	}
	if result := d.reports[other.Node].results[end.ID]; result != nil && result.IsAnswerLost {
		count++
	}
	return count
}

// compareEnds is positive if first should be removed rather than second.
// Without a difference in failures or signs of a firewall,
// it spares the coordinator, a voter, and the holder of more locks.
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
	return cmp.Or(
		cmp.Compare(d.computeFailureScore(first, second), d.computeFailureScore(second, first)),
		cmp.Compare(d.countFirewallSigns(first, second), d.countFirewallSigns(second, first)),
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
			decision.NeedsSpareVoter = true
			return
		}
		faulty, other = other, faulty
	}
	death := Death{ID: faulty.ID, Cause: "it cannot exchange messages with other members"}
	peers := slices.Concat([]view.MemberID{other.ID}, d.listFailedPeers(faulty.memberState), faulty.lossyPeers)
	for _, id := range peers {
		node := d.byID[id].Node
		if len(death.UnreachedNodes) < maxUnreachedCount && !slices.Contains(death.UnreachedNodes, node) {
			death.UnreachedNodes = append(death.UnreachedNodes, node)
		}
	}
	d.sparePeers(faulty.memberState)
	d.declareDeath(death, decision)
}
