package membership

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// An agent that powers off a dead member's machine also stops the daemon that has started there since.
// If the quorum needs that successor's vote, the agent's result is never committed. The next daemon usually
// proves that the clients are gone, but after a restore it may be unable to, and each coordinator would run the agent
// again. So the successor is committed first, and the agent is not run again once that successor has ended.

// findNeededSuccessor returns the later incarnation of the dead member's node without whose vote there is no quorum,
// or zero. It also returns zero if that one reports surviving clients: a fence ends those, so it is not repeated.
func (c *coordinator) findNeededSuccessor(member *replicated.Record) uint64 {
	v, join := replicated.FindVoterOfNode(c.getState().Voters, member.Node), c.joins[member.Node]
	if v == nil || member.Fence.GetAgentTimeout() == 0 || join != nil && join.Join.HasSurvivingClients {
		return 0
	}
	incarnation := c.getVoterContact(*v).incarnation
	if incarnation == member.Incarnation || !c.isResponsive(*v) || c.hasQuorumWithout(member.Node) {
		return 0
	}
	return incarnation
}

// mayRunAgent reports whether the agent of the dead member can start without the risk of a loop.
// If an operator must act, it records that as the error of the fence.
func (c *coordinator) mayRunAgent(member *replicated.Record) bool {
	if member.Node == c.config.Node && c.hasQuorumWithout(member.Node) {
		c.handOverOwnFence()
		return false
	}
	successor := c.findNeededSuccessor(member)
	if successor == 0 || successor == member.FencedSuccessor {
		return successor == 0 || !c.mayLoseAgentResult()
	}
	message := fmt.Sprintf("the fence of node %d's previous daemon stops the quorum, so its result was lost, and the "+
		"data directory cannot show that its clients are gone: verify that they are, and run `loftlock fence ack %[1]d`",
		member.Node)
	if s := c.sessions[member.ID]; member.FencedSuccessor != 0 && s.lastError != message {
		s.lastError = message
		c.logger.Error("cannot remove a dead member; its locks stay", "dead_node", member.Node, "error", message)
	}
	return false
}

// forgetSuccessorContact keeps a successor that the agent of member may have stopped from counting toward a quorum.
func (c *coordinator) forgetSuccessorContact(member *replicated.Record) {
	v := replicated.FindVoterOfNode(c.getState().Voters, member.Node)
	if v != nil && c.isResponsive(*v) && c.voterContacts[v.ID].incarnation != member.Incarnation {
		c.voterContacts[v.ID] = voterContact{time: c.now}
	}
}

// handOverOwnFence makes another voter the coordinator, which outlives the fence of this machine and can commit it.
// It waits until no other agent's result would be lost.
func (c *coordinator) handOverOwnFence() {
	if !c.mayLoseAgentResult() && c.now >= c.replica.minElectionTime {
		c.replica.transferLeadership(c.listVotersBesides(c.config.Node)[0].ID)
	}
}

// mayLoseAgentResult reports whether the end of this term would lose the result of a program that has run, is running,
// or is about to make its first attempt. Only servers count, since some worker is always being fenced.
func (c *coordinator) mayLoseAgentResult() bool {
	isPending := func(member *replicated.Record) bool {
		s := c.sessions[member.ID]
		isDue := s.attemptCount == 0 && member.Node != c.config.Node && member.AgentTimeout != 0 &&
			c.joins[member.Node] != nil && c.findNeededSuccessor(member) == 0
		return member.Stage == replicated.StageDead && (!s.needsAgent() || isDue)
	}
	isRunning := func(member *replicated.Record) bool {
		_, isRunning := c.runningJobs[member.Incarnation]
		return isRunning
	}
	return replicated.FindFirst(c.getState().Members, isRunning) != nil || replicated.FindFirst(c.getState().Members, isPending) != nil
}
