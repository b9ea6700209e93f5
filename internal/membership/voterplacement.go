package membership

import (
	"cmp"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// voterCost says how badly a node suits as a voter beside the others. The fields are in the order of their weight.
// A replacement must lower the cost, which lowers that of the whole group too, so the votes stop moving.
type voterCost struct {
	// remoteSiteCount is 1 outside the primary site, whose quorum must outlast the loss of the link to another.
	remoteSiteCount int
	// sameRackCount is the number of other voters that fail with the node's rack.
	sameRackCount int
	// substituteCount is 1 unless the node is a configured voter.
	substituteCount int
}

func (a voterCost) compare(b voterCost) int {
	return cmp.Or(cmp.Compare(a.remoteSiteCount, b.remoteSiteCount), cmp.Compare(a.sameRackCount, b.sameRackCount),
		cmp.Compare(a.substituteCount, b.substituteCount))
}

// newCandidate returns member as a voter without an appointment.
func newCandidate(member *replicated.Record) replicated.Voter {
	return replicated.Voter{Peer: member.GetPeer(), Rack: member.Rack, Site: member.Site}
}

// computeVoterCost returns the cost of v beside the voters other than itself and the one on replacedNode.
func (d *draft) computeVoterCost(v replicated.Voter, replacedNode uint32) (cost voterCost) {
	if v.Site != "" {
		cost.remoteSiteCount = 1
	}
	if !d.IsConfiguredVoter(v.Node) {
		cost.substituteCount = 1
	}
	for _, other := range d.Voters {
		if other.Node != v.Node && other.Node != replacedNode && v.Rack != "" && other.Rack == v.Rack && other.Site == v.Site {
			cost.sameRackCount++
		}
	}
	return cost
}

// isBetterVoter reports whether member would have a lower cost than a voter that it replaced.
func (d *draft) isBetterVoter(member *replicated.Record) bool {
	return slices.ContainsFunc(d.Voters, func(replaced replicated.Voter) bool {
		return d.computeVoterCost(newCandidate(member), replaced.Node).compare(d.computeVoterCost(replaced, 0)) < 0
	})
}

// selectVoter returns the best of candidates beside the voters other than the one on replacedNode.
func (d *draft) selectVoter(candidates []*replicated.Record, replacedNode uint32) *replicated.Record {
	return slices.MinFunc(candidates, func(a, b *replicated.Record) int {
		first, second := d.computeVoterCost(newCandidate(a), replacedNode), d.computeVoterCost(newCandidate(b), replacedNode)
		return cmp.Or(first.compare(second), cmp.Compare(a.Node, b.Node))
	})
}

// orderForRemoval returns the voters with the highest cost first. Among
// equals the coordinator is last, because its removal causes an election.
func (c *coordinator) orderForRemoval(d *draft) []replicated.Voter {
	getRank := func(v replicated.Voter) int {
		if v.ID == c.replica.id {
			return 1
		}
		return 0
	}
	return slices.SortedStableFunc(slices.Values(d.Voters), func(a, b replicated.Voter) int {
		return cmp.Or(d.computeVoterCost(b, 0).compare(d.computeVoterCost(a, 0)), getRank(a)-getRank(b))
	})
}
