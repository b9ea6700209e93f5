package membership

import (
	"cmp"
	"slices"
	"time"
)

// voterContact is the latest Raft response of a voter. Before the first one,
// incarnation is zero and time is when the coordinator began to expect it.
type voterContact struct {
	time        time.Duration
	incarnation uint64
}

func (c *coordinator) noteVoterResponse(voterID, incarnation uint64) {
	c.voterContacts[voterID] = voterContact{time: c.now, incarnation: incarnation}
}

func (c *coordinator) isResponsive(v voter) bool {
	contact := c.voterContacts[v.ID]
	return v.ID == c.replica.id || contact.incarnation != 0 && c.now-contact.time <= 2*c.timing.heartbeat
}

// hasFailed reports whether v has been silent for the failure timeout, as it is
// with a stalled or full disk, or belongs to a dead member without a successor.
func (c *coordinator) hasFailed(v voter) bool {
	contact := c.voterContacts[v.ID]
	if v.ID == c.replica.id {
		contact = voterContact{time: c.now, incarnation: c.config.Incarnation}
	}
	if c.now-contact.time >= c.config.FailureTimeout {
		return true
	}
	member := c.getState().findNode(v.Node)
	if member == nil {
		departed := c.getState().findDeparture(v.Node, contact.incarnation)
		return departed != nil && departed.Cause != ""
	}
	s := c.sessions[member.ID]
	hasSuccessor := s.hasRestartProof || c.joins[v.Node] != nil
	return s.deathCause != "" && (contact.incarnation == member.Incarnation || contact.incarnation == 0 && !hasSuccessor)
}

// planVoters adds or removes at most one voter. A failed voter is removed
// before it is replaced, so that the quorum never grows while one is missing.
// A draining voter is removed after it is replaced.
func (c *coordinator) planVoters(d *draft) {
	for index, v := range d.Voters {
		if _, exists := c.voterContacts[v.ID]; !exists {
			c.voterContacts[v.ID] = voterContact{time: c.now}
		}
		if member := d.findNode(v.Node); member != nil && member.Stage == stageAlive {
			d.Voters[index].Address = member.Address
		}
	}
	if len(d.PreviousVoters) > 0 {
		d.PreviousVoters = nil
		return
	}
	if !c.hasRecentQuorum() {
		return
	}

	// A failure never leaves one voter, whose disk nothing could check.
	for _, v := range d.Voters {
		if len(d.Voters) > 2 && c.hasFailed(v) {
			if c.removeVoter(d, v); len(d.PreviousVoters) > 0 {
				return
			}
		}
	}
	// The coordinator goes last, because its removal causes an election.
	voters := slices.Clone(d.Voters)
	if index := slices.IndexFunc(voters, func(v voter) bool { return v.ID == c.replica.id }); index >= 0 {
		voters = append(slices.Delete(voters, index, index+1), d.Voters[index])
	}
	draining := slices.DeleteFunc(slices.Clone(voters), func(v voter) bool {
		member := d.findNode(v.Node)
		return member == nil || !member.Draining
	})
	isOverfull := len(voters) > d.VoterCount
	if len(voters) == d.VoterCount && len(draining) == 0 {
		return
	}
	// Planned changes wait until every voter, a new one too, has stored its log.
	if slices.ContainsFunc(voters, func(v voter) bool { return !c.isResponsive(v) }) {
		c.planSoon(c.now + 4*c.timing.retry)
		return
	}
	if isOverfull {
		c.removeVoter(d, append(draining, voters...)[0])
	} else if !c.addVoter(d, len(draining) > 0) {
		if leaving := findFirst(draining, func(v *voter) bool { return c.mustShrinkFor(d, *v) }); leaving != nil {
			c.removeVoter(d, *leaving)
		}
	}
}

// mustShrinkFor reports whether the draining voter v, which has no replacement,
// has waited long enough for the other members to leave together with it.
func (c *coordinator) mustShrinkFor(d *draft, v voter) bool {
	delay := c.config.FailureTimeout / 2
	if slices.ContainsFunc(d.Members, func(member record) bool { return !member.Draining }) {
		delay = c.timing.heartbeat
	}
	s := c.sessions[d.findNode(v.Node).ID]
	if s.isLeaving() && c.now < s.leaveTime+delay {
		c.planSoon(s.leaveTime + delay)
		return false
	}
	return s.isLeaving()
}

// removeVoter does nothing unless the remaining voters have a responsive quorum.
func (c *coordinator) removeVoter(d *draft, removed voter) {
	remaining := slices.DeleteFunc(slices.Clone(d.Voters), func(v voter) bool { return v.ID == removed.ID })
	responsiveCount := 0
	for _, v := range remaining {
		if c.isResponsive(v) {
			responsiveCount++
		}
	}
	if responsiveCount >= getQuorumSize(len(remaining)) {
		d.PreviousVoters, d.Voters = d.Voters, remaining
	}
}

func (c *coordinator) addVoter(d *draft, isReplacement bool) bool {
	var candidates []*record
	for index := range d.Members {
		member := &d.Members[index]
		s := c.sessions[member.ID]
		if s != nil && s.deathCause == "" && s.isRenewing(c.now, member.FailureTimeout) && !s.renewal.HasDiskFault &&
			!member.Draining && c.isWitnessed(member) && findVoterOfNode(d.Voters, member.Node) == nil {
			candidates = append(candidates, member)
		}
	}
	// Two voters stop at either one's failure, so they are only a step toward three.
	if len(candidates) == 0 || len(d.Voters) == 1 && len(candidates) == 1 && !isReplacement {
		return false
	}
	chosen := slices.MinFunc(candidates, func(a, b *record) int { return cmp.Compare(a.Node, b.Node) })
	d.PreviousVoters = d.Voters
	d.Voters = append(slices.Clone(d.Voters), voter{
		Peer: chosen.getPeer(), ID: newVoterID(d.Version, uint32(c.term)), Incarnation: chosen.Incarnation,
	})
	return true
}

func listVoterNodes(voters []voter) []uint32 {
	nodes := make([]uint32, len(voters))
	for index, v := range voters {
		nodes[index] = v.Node
	}
	slices.Sort(nodes)
	return nodes
}
