package membership

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
)

// maxUnreachableCount bounds the peers in one report. Those that cannot reach its sender report that too.
const maxUnreachableCount = 64

// linkGraph has, for each member, the members that it cannot exchange messages with.
type linkGraph map[view.MemberID]map[view.MemberID]bool

func (g linkGraph) addLink(a, b view.MemberID) {
	for _, pair := range [][2]view.MemberID{{a, b}, {b, a}} {
		if g[pair[0]] == nil {
			g[pair[0]] = map[view.MemberID]bool{}
		}
		g[pair[0]][pair[1]] = true
	}
}

func (g linkGraph) removeMember(id view.MemberID) {
	for other := range g[id] {
		if delete(g[other], id); len(g[other]) == 0 {
			delete(g, other)
		}
	}
	delete(g, id)
}

// takeCover empties g and returns members whose removal leaves no broken link.
// It takes the only neighbor of a member if there is one, which is optimal,
// and otherwise the member with the most links. compareCost breaks ties.
func (g linkGraph) takeCover(compareCost func(a, b view.MemberID) int) []view.MemberID {
	var cover []view.MemberID
	for len(g) > 0 {
		var candidates []view.MemberID
		for _, neighbors := range g {
			if len(neighbors) == 1 {
				candidates = slices.AppendSeq(candidates, maps.Keys(neighbors))
			}
		}
		if len(candidates) == 0 {
			candidates = slices.Collect(maps.Keys(g))
		}
		chosen := slices.MinFunc(candidates, func(a, b view.MemberID) int {
			return cmp.Or(cmp.Compare(len(g[b]), len(g[a])), compareCost(a, b), cmp.Compare(b, a))
		})
		cover = append(cover, chosen)
		g.removeMember(chosen)
	}
	return cover
}

// countDisjointLinks returns a lower bound on the size of a cover, which is at least half of it.
func (g linkGraph) countDisjointLinks() int {
	isTaken := map[view.MemberID]bool{}
	for _, id := range slices.Sorted(maps.Keys(g)) {
		for _, other := range slices.Sorted(maps.Keys(g[id])) {
			if !isTaken[id] && !isTaken[other] {
				isTaken[id], isTaken[other] = true, true
			}
		}
	}
	return len(isTaken) / 2
}

// noteUnreachablePeers follows the renewal that s has just taken.
func (s *session) noteUnreachablePeers() {
	previous := s.unreachableTimes
	s.unreachableTimes = nil
	for _, id := range s.renewal.Report.Unreachable {
		if s.unreachableTimes == nil {
			s.unreachableTimes = map[view.MemberID]time.Duration{}
		}
		s.unreachableTimes[id] = cmp.Or(previous[id], s.renewalTime)
	}
}

// markCongestion notes whether the leases or the links of many members are failing. Leases count
// because a suspended member's links are not reported. The mark outlasts both, so that the last
// links to recover are not taken for a single fault.
func (c *coordinator) markCongestion() {
	if len(c.sessions) <= smallClusterSize {
		return
	}
	timeout := c.config.FailureTimeout
	if c.isMassFailure(c.countSuspendedMembers()) || c.isMassFailure(c.listReportedLinks(timeout/2).countDisjointLinks()) {
		// A search of so many reports at every plan would add to the congestion.
		c.congestionDeadline, c.minPartitionTime = c.now+timeout, c.now+timeout/3
	}
}

func (c *coordinator) countSuspendedMembers() (count int) {
	for index := range c.getState().Members {
		member := &c.getState().Members[index]
		s := c.sessions[member.ID]
		if s.deathCause == "" && !s.isLeaving() && (s.getSuspendedDuration() > 0 || s.isGrantExpired(c.now, member.FailureTimeout)) {
			count++
		}
	}
	return count
}

// getPartitionDelay returns for how long a link must have been reported. Every member reports once
// more. Links that are only slow recover meanwhile, and are likelier in a large cluster, under
// overload, and where no single member explains the reports. Unless many members
// fail together, the delay must let service resume within 30 s; docs/membership.md has the sum.
func (c *coordinator) getPartitionDelay(reported linkGraph) time.Duration {
	timeout, delay := c.config.FailureTimeout, c.timing.renewal+c.timing.heartbeat
	switch scaled := scaleBoundedInterval(timeout, len(c.sessions)); {
	case len(c.sessions) <= smallClusterSize:
		return delay
	case c.now < c.congestionDeadline:
		return delay + 2*scaled + maxExtensionFactor*timeout
	case c.isOverloaded() || reported.countDisjointLinks() > 1:
		return delay + timeout
	default:
		return delay + scaled
	}
}

// listReportedLinks counts a report only between members that have both renewed
// without a gap for its whole period. A stalled or suspended peer also stops acknowledging.
// It leaves out the links that have been reported for less than minAge.
func (c *coordinator) listReportedLinks(minAge time.Duration) linkGraph {
	current := c.getState()
	isSteady := func(member *record, period time.Duration) bool {
		s := c.sessions[member.ID]
		return s.deathCause == "" && s.renewalTime-s.steadyTime >= period
	}
	graph := linkGraph{}
	for index := range current.Members {
		reporter := &current.Members[index]
		s := c.sessions[reporter.ID]
		for id, reportTime := range s.unreachableTimes {
			peer := current.findMember(id)
			if peer == nil || peer == reporter || !isSteady(reporter, reporter.FailureTimeout) || !isSteady(peer, reporter.FailureTimeout) {
				s.unreachableTimes[id] = c.now
			} else if c.now-reportTime >= minAge {
				graph.addLink(reporter.ID, id)
			}
		}
	}
	return graph
}

// listBrokenLinks is listReportedLinks without the members whose renewal is overdue.
// That renewal will show whether the member or the coordinator was late.
func (c *coordinator) listBrokenLinks(minAge time.Duration) linkGraph {
	graph := c.listReportedLinks(minAge)
	for id := range graph {
		if !c.sessions[id].isRenewing(c.now, c.getState().findMember(id).FailureTimeout) {
			graph.removeMember(id)
		}
	}
	return graph
}

// detectPartition decides the death of the fewest members that restores connectivity among the rest.
func (c *coordinator) detectPartition() {
	if c.now < c.minPartitionTime {
		return
	}
	c.markCongestion()
	reported := c.listReportedLinks(0)
	if len(reported) == 0 || !c.hasRecentQuorum() {
		return
	}
	delay := c.getPartitionDelay(reported)
	if len(c.listBrokenLinks(delay)) == 0 {
		return
	}
	// The other members have reported the same fault up to one renewal interval later.
	graph := c.listBrokenLinks(delay - c.timing.renewal - c.timing.heartbeat)

	current := c.getState()
	var cover []view.MemberID
	if len(current.Voters) == 1 { // The only voter cannot be spared.
		cover = slices.Sorted(maps.Keys(graph[c.member.id]))
		for _, id := range cover {
			graph.removeMember(id)
		}
	}
	getRank := func(id view.MemberID) int {
		if id == c.member.id {
			return 2
		} else if findVoterOfNode(current.Voters, current.findMember(id).Node) != nil {
			return 1
		}
		return 0
	}
	cover = append(cover, graph.takeCover(func(a, b view.MemberID) int {
		// A link is reported only once it is used, so newer reports can show which end of the first is faulty.
		return cmp.Or(cmp.Compare(len(reported[b]), len(reported[a])), cmp.Compare(getRank(a), getRank(b)),
			cmp.Compare(c.sessions[a].renewal.Report.HeldLocks, c.sessions[b].renewal.Report.HeldLocks))
	})...)
	// One voter at a time, so that each is replaced before the next one exits.
	hasVoter := false
	for _, id := range cover {
		if isVoter := getRank(id) > 0; !isVoter || !hasVoter {
			hasVoter = hasVoter || isVoter
			c.decideDeath(current.findMember(id), "it cannot exchange messages with other members")
		}
	}
}
