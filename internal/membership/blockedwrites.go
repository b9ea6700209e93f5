package membership

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// Raft holds a voter's messages behind its disk write, so its quorum checks stop if most voters cannot store a change.
// A lease needs no disk, only a quorum that has not voted in a later term. This file asks the voters for
// that directly, with MsgReadIndex and MsgReadIndexResp, which are never passed to Raft. Index is the check's serial.
// A blocked voter requests such a query by answering a heartbeat with Index 0.
//
// Only a blocked voter takes a query for a heartbeat. So a coordinator whose own disk has failed is still replaced
// if a quorum can elect another.

func (r *replica) isWriteBlocked() bool {
	return r.ready != nil && r.now-r.readyTime >= r.timing.heartbeat
}

// runBlockedTimers starts the quorum checks while the coordinator's own write is in progress.
func (c *coordinator) runBlockedTimers() {
	if c.replica.isWriteBlocked() && c.now >= c.checkTime {
		c.addQuorumCheck()
		c.checks[len(c.checks)-1].isOutsideRaft = true
		c.queryVoterTerms()
	}
	c.wakeAt(max(c.checkTime, c.replica.readyTime+c.timing.heartbeat))
}

// queryVoterTerms asks all voters, this one too, to confirm the latest quorum check.
func (c *coordinator) queryVoterTerms() {
	if len(c.checks) == 0 || c.checks[len(c.checks)-1].hasQuery {
		return
	}
	c.checks[len(c.checks)-1].hasQuery = true
	for _, v := range c.getState().Voters {
		if v.ID == c.replica.id {
			c.countConfirmation(v.ID, c.checkSerial)
			continue
		}
		c.replica.sendRaftMessage(&raftpb.Message{
			Type: raftpb.MsgReadIndex.Enum(), From: new(c.replica.id), To: new(v.ID), Term: new(c.term),
			Index: new(c.checkSerial),
		})
	}
}

// handleBlockedCheckMessage reports whether message has one of this file's types.
func (r *replica) handleBlockedCheckMessage(message *raftpb.Message, senderIncarnation uint64) bool {
	messageType := message.GetType()
	isQuery, isResponse := messageType == raftpb.MsgReadIndex, messageType == raftpb.MsgReadIndexResp
	switch {
	case message.GetTerm() != r.getTerm():
	case isQuery:
		if r.isWriteBlocked() {
			r.noteLeaderMessage(message)
		}
		r.confirmTerm(message.GetFrom(), message.GetIndex())
	case messageType == raftpb.MsgHeartbeat && r.isWriteBlocked():
		r.noteLeaderMessage(message)
		r.confirmTerm(message.GetFrom(), 0)
	case !isResponse || r.coordinator == nil:
	case message.GetIndex() == 0:
		r.coordinator.queryVoterTerms()
	default:
		r.senders[message.GetFrom()] = raftSender{incarnation: senderIncarnation, term: r.getTerm()} // See handleClaim.
		r.coordinator.countConfirmation(message.GetFrom(), message.GetIndex())
	}
	return isQuery || isResponse
}

func (r *replica) confirmTerm(leaderID, serial uint64) {
	r.sendRaftMessage(&raftpb.Message{
		Type: raftpb.MsgReadIndexResp.Enum(), From: new(r.id), To: new(leaderID), Term: new(r.getTerm()), Index: new(serial),
	})
}

// countConfirmation grants the leases of the checks up to serial once a quorum has confirmed that one.
// The detector is not told: it sends no probes during a proposal, so that time must count against no member.
func (c *coordinator) countConfirmation(voterID, serial uint64) {
	voters := c.getState().Voters
	index := slices.IndexFunc(c.checks, func(check quorumCheck) bool { return check.serial == serial })
	if index < 0 || replicated.FindVoter(voters, voterID) == nil || slices.Contains(c.checks[index].confirmedVoterIDs, voterID) {
		return
	}
	confirmed := &c.checks[index]
	confirmed.confirmedVoterIDs = append(confirmed.confirmedVoterIDs, voterID)
	if len(confirmed.confirmedVoterIDs) < replicated.GetQuorumSize(len(voters)) {
		return
	}
	c.replica.quorumDeadline = confirmed.startTime + c.replica.getQuorumTimeout()
	for _, check := range c.checks[:index+1] {
		c.grantLeases(check.renewals)
	}
	c.checks = c.checks[index+1:]
}
