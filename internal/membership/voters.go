package membership

import (
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// voterContact is the latest Raft response of a voter. Before the first one,
// incarnation is zero and time is when the coordinator began to expect it.
type voterContact struct {
	time        time.Duration
	incarnation uint64
	// isCatchingUp is set if the voter has restarted since.
	isCatchingUp bool
}

func (c *coordinator) noteVoterResponse(voterID, incarnation uint64) {
	c.voterContacts[voterID] = voterContact{time: c.now, incarnation: incarnation}
}

func (c *coordinator) getVoterContact(v replicated.Voter) voterContact {
	if v.ID == c.replica.id {
		return voterContact{time: c.now, incarnation: c.config.Incarnation}
	}
	return c.voterContacts[v.ID]
}

func (c *coordinator) isResponsive(v replicated.Voter) bool {
	contact := c.getVoterContact(v)
	return contact.incarnation != 0 && !contact.isCatchingUp && c.now-contact.time <= 2*c.timing.heartbeat
}

// listVotersBesides returns the voters other than node that answer, and are not about to exit or to be fenced.
func (c *coordinator) listVotersBesides(node uint32) []replicated.Voter {
	return slices.DeleteFunc(slices.Clone(c.getState().Voters), func(v replicated.Voter) bool {
		member := c.getState().FindNode(v.Node)
		return v.Node == node || member != nil && c.sessions[member.ID].deathCause != "" || !c.isResponsive(v)
	})
}

func (c *coordinator) hasQuorumWithout(node uint32) bool {
	return len(c.listVotersBesides(node)) >= replicated.GetQuorumSize(len(c.getState().Voters))
}

// hasDied reports whether the latest member on node was declared dead.
func (c *coordinator) hasDied(node uint32) bool {
	if member := c.getState().FindNode(node); member != nil {
		return c.sessions[member.ID].deathCause != ""
	}
	return c.getState().FindLastDeparture(node).Cause != ""
}

// hasFailed reports whether v has been silent for the failure timeout, as it is
// with a stalled or full disk, or belongs to a dead member without a successor.
func (c *coordinator) hasFailed(v replicated.Voter) bool {
	member := c.getState().FindNode(v.Node)
	if v.IsStopped && !c.hasDied(v.Node) || member != nil && member.IsIdle {
		return false
	}
	contact := c.getVoterContact(v)
	// A suspect waits for the detector's verdict, since the coordinator's own links may be at fault.
	if c.now-contact.time >= c.config.FailureTimeout && (member == nil || !c.detector.IsSuspect(member.ID)) {
		return true
	}
	if member == nil {
		departed := c.getState().FindDeparture(v.Node, contact.incarnation)
		return departed != nil && departed.Cause != ""
	}
	s := c.sessions[member.ID]
	hasSuccessor := s.hasRestartProof || c.joins[v.Node] != nil
	return s.deathCause != "" &&
		(contact.incarnation == member.Incarnation || contact.incarnation == 0 && !hasSuccessor)
}

// planVoters adds or removes at most one voter. A failed voter is removed
// before it is replaced, so that the quorum never grows while one is missing.
// A draining voter is removed after it is replaced, and a stopped one stays.
func (c *coordinator) planVoters(d *draft) {
	for index, v := range d.Voters {
		if _, exists := c.voterContacts[v.ID]; !exists {
			c.voterContacts[v.ID] = voterContact{time: c.now}
		}
		if member := d.FindNode(v.Node); member != nil && member.Stage == replicated.StageAlive {
			d.Voters[index].Address, d.Voters[index].Rack, d.Voters[index].Site = member.Address, member.Rack, member.Site
		}
	}
	if len(d.PreviousVoters) > 0 {
		d.PreviousVoters = nil
		return
	}
	if !c.hasRecentQuorum() || d.IsQuorumStopped() {
		return
	}

	needsSubstitute := c.needsSpareVoter && len(d.Voters) >= d.VoterCount && len(c.listCandidates(d, false)) > 0
	// A failure never leaves one voter, whose disk nothing could check.
	for _, v := range d.Voters {
		if len(d.Voters) > 2 && c.hasFailed(v) || v.IsStopped && (needsSubstitute || c.isRemovalRequested(v.Node)) {
			if c.removeVoter(d, v); len(d.PreviousVoters) > 0 {
				return
			}
		}
	}
	voters := c.orderForRemoval(d)
	draining := slices.DeleteFunc(slices.Clone(voters), func(v replicated.Voter) bool {
		member := d.FindNode(v.Node)
		return member == nil || !member.Draining || v.IsStopped
	})
	isOverfull := len(voters) > d.VoterCount
	candidates := c.listCandidates(d, len(voters) == d.VoterCount && len(draining) == 0)
	if !isOverfull && len(draining) == 0 && len(candidates) == 0 {
		return
	}
	// Planned changes wait until every running voter, a new one too, has stored its log.
	if slices.ContainsFunc(voters, func(v replicated.Voter) bool { return !v.IsStopped && !c.isResponsive(v) }) {
		c.planSoon(c.now + 4*c.timing.retry)
		return
	}
	if isOverfull {
		c.removeVoter(d, append(draining, voters...)[0])
	} else if !c.addVoter(d, candidates, draining) {
		if leaving := replicated.FindFirst(draining, func(v *replicated.Voter) bool {
			return c.mustShrinkFor(d, *v)
		}); leaving != nil {
			c.removeVoter(d, *leaving)
		}
	}
}

// mustShrinkFor reports whether the draining voter v, which has no replacement,
// has waited long enough for the other members to leave together with it.
func (c *coordinator) mustShrinkFor(d *draft, v replicated.Voter) bool {
	s := c.sessions[d.FindNode(v.Node).ID]
	if s.renewal != nil && s.renewal.OffersVote && slices.ContainsFunc(d.Voters, func(other replicated.Voter) bool {
		member := d.FindNode(other.Node)
		return member != nil && !member.Draining
	}) {
		return true
	}
	delay := c.config.FailureTimeout / 2
	if slices.ContainsFunc(d.Members, func(member replicated.Record) bool { return !member.Draining }) {
		delay = c.timing.heartbeat
	}
	if s.isLeaving() && c.now < s.leaveTime+delay {
		c.planSoon(s.leaveTime + delay)
		return false
	}
	return s.isLeaving()
}

// removeVoter does nothing unless the remaining voters have a responsive quorum.
func (c *coordinator) removeVoter(d *draft, removed replicated.Voter) {
	remaining := slices.DeleteFunc(slices.Clone(d.Voters), func(v replicated.Voter) bool { return v.ID == removed.ID })
	responsiveCount := 0
	for _, v := range remaining {
		if c.isResponsive(v) && !v.IsStopped {
			responsiveCount++
		}
	}
	if responsiveCount >= replicated.GetQuorumSize(len(remaining)) {
		d.PreviousVoters, d.Voters = d.Voters, remaining
	}
}

// listCandidates returns the members that can become voters. If isGroupFull,
// those are the ones that are due to replace a voter with a higher voterCost.
func (c *coordinator) listCandidates(d *draft, isGroupFull bool) (candidates []*replicated.Record) {
	for index := range d.Members {
		member := &d.Members[index]
		s := c.sessions[member.ID]
		if isGroupFull && !d.isBetterVoter(member) || s == nil || !s.isRenewing(c.now, member.FailureTimeout) {
			continue
		}
		minUptime := member.FailureTimeout
		if isGroupFull && d.FindLastDeparture(member.Node).History != nil {
			minUptime *= earlyFailureFactor
		}
		// An only voter's handover depends on one disk, so it needs a drain.
		isDue := d.VoterCount > 1 && !s.renewal.HasLostVote && c.now-s.createTime >= minUptime
		isHealthy := s.deathCause == "" && !s.renewal.HasDiskFault && !member.Draining && c.isWitnessed(member)
		if isHealthy && (!isGroupFull || isDue) && replicated.FindVoterOfNode(d.Voters, member.Node) == nil {
			candidates = append(candidates, member)
		}
	}
	return candidates
}

func (c *coordinator) isRemovalRequested(node uint32) bool {
	return slices.ContainsFunc(c.requests, func(pending pendingRequest) bool {
		return pending.message.Request.Kind == RequestRemoveVoter && pending.message.Request.Node == node
	})
}

// checkVoterRemoval returns an error unless node is a stopped voter, or has just ceased to be one.
func checkVoterRemoval(s *replicated.State, node uint32) error {
	switch v := replicated.FindVoterOfNode(slices.Concat(s.Voters, s.PreviousVoters), node); {
	case v == nil:
		return fmt.Errorf("node %d is not a voter: the voters are nodes %v", node, listVoterNodes(s.Voters))
	case !v.IsStopped:
		return fmt.Errorf("voter %d has not been stopped: use `loftlock drain` for a running node", node)
	}
	return nil
}

func (c *coordinator) addVoter(d *draft, candidates []*replicated.Record, draining []replicated.Voter) bool {
	// Two voters stop at either one's failure, so they are only a step toward three.
	if len(candidates) == 0 || len(d.Voters) == 1 && len(candidates) == 1 && len(draining) == 0 {
		return false
	}
	hasFailedRecently := func(member *replicated.Record) bool { return d.FindLastDeparture(member.Node).History != nil }
	if reliable := slices.DeleteFunc(slices.Clone(candidates), hasFailedRecently); len(reliable) > 0 {
		candidates = reliable
	}
	var replacedNode uint32
	if len(draining) > 0 {
		replacedNode = draining[0].Node
	}
	chosen := d.selectVoter(candidates, replacedNode)
	added := newCandidate(chosen)
	added.ID, added.Incarnation = replicated.NewVoterID(d.Version, uint32(c.term)), chosen.Incarnation
	d.PreviousVoters, d.Voters = d.Voters, append(slices.Clone(d.Voters), added)
	return true
}

func listVoterNodes(voters []replicated.Voter) []uint32 {
	nodes := make([]uint32, len(voters))
	for index, v := range voters {
		nodes[index] = v.Node
	}
	slices.Sort(nodes)
	return nodes
}
