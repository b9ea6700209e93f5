package membership

import (
	"net"
	"slices"
	"strings"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// A joiner with a member's node number can end that member, replace its fence or succeed it. A clone of the member's
// machine, or a daemon with a copy of its configuration, presents the same evidence. So the evidence counts only if
// the member has no connection left, and a dial of its address has shown that the joiner runs on its machine.

// addressProbeID is the ID of the probe that shows who listens at an address. No member has it.
const addressProbeID = 0

// checkHost drops the evidence that the host of member contradicts. The joiner has it from its disk, which can be copied.
func (j *pendingJoin) checkHost(member *replicated.Record) {
	differs := func(first, second uint64) bool { return first != 0 && second != 0 && first != second }
	hasEvidence := slices.Contains(j.Join.Stopped, member.Incarnation) || slices.Contains(j.Join.Replaceable, member.Incarnation)
	if !hasEvidence || !differs(member.Host.Boot, j.Join.Host.Boot) {
		return
	}
	j.Message = new(*j.Message)
	j.Join = new(*j.Join)
	j.Join.HasRebooted, j.Join.Replaceable = true, nil
	if differs(member.Host.Product, j.Join.Host.Product) {
		j.Join.Stopped = nil
	}
}

// hasTakenAddress reports whether the sender of join has replaced member at that member's address,
// at another port of its host, or after a restart of the whole cluster.
func (c *coordinator) hasTakenAddress(member *replicated.Record, join *pendingJoin) bool {
	s := c.sessions[member.ID]
	isListener := join.Incarnation == s.addressOwner || join.Join.IsAddressVerified && join.From.Address == member.Address ||
		join.Incarnation == c.config.Incarnation && c.ownAddresses[member.Address] && (!c.mayBeClone() || c.isOnlyVoter())
	hasChangedPort := s.isRefused && join.From.Address != member.Address &&
		getHost(join.From.Address) == getHost(member.Address)
	return (isListener || hasChangedPort || c.hasChangedAddress(member, join)) &&
		!c.config.IsConnected(member.Address, member.Incarnation)
}

func getHost(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return address
}

// hasChangedAddress reports whether member has had time to renew since the whole cluster was down, and has not.
// Only then can a joiner on another host be its machine.
func (c *coordinator) hasChangedAddress(member *replicated.Record, join *pendingJoin) bool {
	return join.From.Address != member.Address && c.isFromBeforeRestart(member) &&
		!c.announcer.isPending[member.Address] && c.now >= c.startTime+c.timing.election
}

// mayRunBesideClone reports whether member may still have a lease although join claims a reboot.
// A clone with the member's IP address takes its connections away, as a rebooted machine does.
func (c *coordinator) mayRunBesideClone(member *replicated.Record, join *pendingJoin) bool {
	s := c.sessions[member.ID]
	return join.Join.HasRebooted && (s.renewal != nil || c.hadLeaseAtStart || c.wasInService) &&
		c.now < s.grantTime+member.FailureTimeout
}

// needsAgentAttempt reports whether the agent of member must run once before the reboot that join claims counts.
// That stops the original of such a clone. A cluster that stays in service without the member's node runs the agent
// after any slower reboot too. The hardware IDs of a virtual machine confirm no reboot, so there the agent must succeed.
func (c *coordinator) needsAgentAttempt(member *replicated.Record, join *pendingJoin) bool {
	s := c.sessions[member.ID]
	mayHaveRun := s.attemptCount > 0 || member.Stage != replicated.StageAlive && !s.hasDiedInThisTerm && member.Cause != causeQuickReboot
	return join.Join.HasRebooted && len(member.Fence.Devices) > 0 && (!mayHaveRun || join.Join.IsVirtual) &&
		(s.renewal != nil || c.wasInService && !c.isFromBeforeRestart(member)) &&
		(replicated.FindVoterOfNode(c.getState().Voters, member.Node) == nil || c.hasQuorumWithout(member.Node))
}

// causeQuickReboot tells a later coordinator that the joiner came before any agent.
const causeQuickReboot = "its node has rebooted within its lease, or a clone has taken its address"

// selectDeathCause returns the cause with which the death of member is committed.
func (c *coordinator) selectDeathCause(member *replicated.Record) string {
	cause, join := c.sessions[member.ID].deathCause, c.joins[member.Node]
	if join != nil && c.needsAgentAttempt(member, join) && !strings.HasPrefix(cause, OperatorCausePrefix) {
		return causeQuickReboot
	}
	return cause
}

// hasLostQuorum reports whether so many voters have stopped or restarted that the others are no quorum.
func (c *coordinator) hasLostQuorum() bool {
	current, remainingCount := c.getState(), 0
	for _, v := range current.Voters {
		incarnation := c.replica.senders[v.ID].incarnation
		if v.ID == c.replica.id {
			incarnation = c.config.Incarnation
		} else if claim := findClaim(c.claims, v.ID); claim != nil && claim.Term > c.replica.senders[v.ID].term {
			incarnation = claim.Incarnation // It has caught up since its last Raft message.
		}
		if member := current.FindNode(v.Node); member != nil && (incarnation == 0 || incarnation == member.Incarnation) {
			remainingCount++
		}
	}
	return remainingCount < replicated.GetQuorumSize(len(current.Voters))
}

// verifyAddress tests the member's connection, and has the member's address dialed.
func (c *coordinator) verifyAddress(member *replicated.Record, join *pendingJoin) {
	if c.hasTakenAddress(member, join) {
		return
	}
	c.scheduleRedial(member)
	if s := c.sessions[member.ID]; s.proofDeadline == 0 && c.hasRestartProof(member, join) {
		s.proofDeadline = c.now + c.timing.lease
	}
	c.send(&Message{
		To: member.GetPeer(), ToIncarnation: join.Incarnation, Probe: &probe{ID: addressProbeID}, RequiresDial: true,
	})
}

func (c *coordinator) handleAddressProof(message *Message) {
	if member := c.getState().FindNode(message.From.Node); member != nil {
		c.sessions[member.ID].addressOwner = message.Incarnation
		c.examinePredecessors()
	}
}

// noteRefusedAddress records that no daemon listens at address.
func (c *coordinator) noteRefusedAddress(address string) {
	for member := range c.getState().AllRecords() {
		if member.Address == address {
			c.sessions[member.ID].isRefused = true
		}
	}
	c.examinePredecessors()
}

// examinePredecessors draws conclusions about the members whose node numbers the joiners have.
func (c *coordinator) examinePredecessors() {
	if len(c.joins) == 0 {
		return
	}
	for member := range c.getState().AllRecords() {
		if join := c.joins[member.Node]; join != nil && join.Incarnation != member.Incarnation && !c.isExpired(join) {
			c.examinePredecessor(member, join)
		}
	}
}

// examinePredecessor draws conclusions about member from a join request with its node number.
func (c *coordinator) examinePredecessor(member *replicated.Record, join *pendingJoin) {
	const cause = "its node has restarted"
	switch hasTakenAddress := c.hasTakenAddress(member, join); {
	case c.maySucceed(member, join):
		if hasTakenAddress && !join.isVerified {
			join.isVerified = true
			c.planSoon(c.now)
		}
	case c.mayRunBesideClone(member, join):
	case c.hasRestartProof(member, join) && hasTakenAddress:
		if s := c.sessions[member.ID]; !s.hasRestartProof {
			s.hasRestartProof = true
			c.planSoon(max(c.now, c.startTime+c.timing.retry))
		}
		c.decideDeath(member, cause)
	case join.Join.Predecessor == member.Incarnation && hasTakenAddress:
		c.decideDeath(member, cause)
	}
}

// OperatorCausePrefix starts the cause of a fence that tests the member's devices, and so takes no restart proof.
const OperatorCausePrefix = "an operator on node "

func (c *coordinator) hasRestartProof(member *replicated.Record, join *pendingJoin) bool {
	if strings.HasPrefix(member.Cause, OperatorCausePrefix) && len(member.Fence.Devices) > 0 || c.needsAgentAttempt(member, join) {
		return false
	}
	return slices.Contains(join.Join.Stopped, member.Incarnation) &&
		(!member.HasPredecessor() || slices.Contains(join.Join.Stopped, member.Predecessor.Incarnation))
}

// isVerifyingProof reports whether the agent of member waits for the verification of a new joiner's restart proof.
func (c *coordinator) isVerifyingProof(member *replicated.Record) bool {
	join := c.joins[member.Node]
	return join != nil && c.hasRestartProof(member, join) &&
		(c.now < c.sessions[member.ID].proofDeadline || c.mayRunBesideClone(member, join))
}

// isDuplicate reports whether member has renewed long after the start of join's sender.
func (c *coordinator) isDuplicate(member *replicated.Record, join *pendingJoin) bool {
	return c.sessions[member.ID].renewalTime > join.firstReceiptTime+member.FailureTimeout
}
