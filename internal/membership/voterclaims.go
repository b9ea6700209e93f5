package membership

import (
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// Two machines can have one voter's ID: a clone and its original, or a replacement and a machine that returns.
// These rules let only one of them vote:
//
//  1. The voters that raise their term for a catch-up also store its claim of the ID. They meet every quorum.
//  2. Each Raft message has the claims that its sender knows. A message from a daemon whose claim is superseded
//     is dropped, and a candidate or leader that has counted one ends its term.
//  3. A disk does not count as its voter's own once another disk, or a later state of this one, has claimed the ID.
//
// A further rule keeps the vote with the daemon that has it: no node helps a catch-up while that daemon is connected.

// voterConflict tells a daemon that another one has its vote.
type voterConflict struct {
	// Address is that of the other daemon, if that is connected to the sender.
	Address string             `json:"address,omitempty"`
	Claims  []store.VoterClaim `json:"claims,omitempty"`
	// IsRunning says that the sender has just heard the other daemon.
	IsRunning bool `json:"running,omitempty"`
}

// voterDaemon is the daemon that has last acted as the voter of a node.
type voterDaemon struct {
	address     string
	incarnation uint64
	time        time.Duration
}

// raftSender is the daemon whose messages a replica has last accepted for a voter ID, and the term of the last of them.
type raftSender struct{ incarnation, term uint64 }

// listClaims never returns nil, which marks the messages of a release without claims.
func (m *Machine) listClaims() []store.VoterClaim {
	if m.claims == nil {
		return []store.VoterClaim{}
	}
	return m.claims
}

func findClaim(claims []store.VoterClaim, voterID uint64) *store.VoterClaim {
	return replicated.FindFirst(claims, func(claim *store.VoterClaim) bool { return claim.VoterID == voterID })
}

// mergeClaims stores those of claims that are new, and ends whatever relies on a superseded one.
func (m *Machine) mergeClaims(claims ...store.VoterClaim) {
	isRetired := func(voterID uint64) bool { return m.member.state != nil && m.member.state.HasRetired(voterID) }
	for _, claim := range claims {
		if known := findClaim(m.claims, claim.VoterID); known != nil && !claim.Supersedes(*known) || isRetired(claim.VoterID) {
			continue
		}
		m.claims = append(slices.DeleteFunc(slices.Clone(m.claims), func(other store.VoterClaim) bool {
			return other.VoterID == claim.VoterID || isRetired(other.VoterID)
		}), claim)
		m.disk.requestWrite()
		if m.replica != nil {
			m.replica.handleClaim(claim)
		}
	}
}

func (r *replica) handleClaim(claim store.VoterClaim) {
	sender, isKnown := r.senders[claim.VoterID]
	switch {
	case claim.VoterID == r.id && claim.Incarnation != r.config.Incarnation:
		r.logger.Warn("stopped serving as a voter: another daemon with this node's number has caught up")
		r.stopCoordinator()
		r.idleLog, r.provenance = r.exportLog(), min(r.provenance, store.ProvenanceUnknown)
		r.replica = nil
		r.startCatchUp(replicated.Voter{Peer: r.getPeer(), ID: r.id}, nil)
	case isKnown && sender.incarnation != claim.Incarnation && sender.term >= r.getTerm() && r.isCountingVotes():
		r.raiseTerm(r.getTerm() + 1)
	}
}

// acceptRaftSender reports whether the sender of message may act as voterID.
func (m *Machine) acceptRaftSender(message *Message, voterID uint64) bool {
	m.mergeClaims(message.Raft.Claims...)
	claim := findClaim(m.claims, voterID)
	if claim != nil && claim.Incarnation != message.Incarnation && message.Raft.Claims != nil {
		m.reply(message, &Message{VoterConflict: &voterConflict{Claims: m.claims}})
		return false
	}
	m.noteVoterDaemon(message)
	return true
}

func (m *Machine) noteVoterDaemon(message *Message) {
	m.voterDaemons[message.From.Node] = voterDaemon{
		address: message.From.Address, incarnation: message.Incarnation, time: m.now,
	}
}

// refuseSecondVoter refuses the query of a catch-up if another daemon of that node is connected as a voter.
// The probe closes the connection of a machine that has lost power.
func (m *Machine) refuseSecondVoter(query *Message) (isRefused bool) {
	other, isKnown := m.voterDaemons[query.From.Node]
	if !isKnown || other.incarnation == query.Incarnation || !m.config.IsConnected(other.address, other.incarnation) {
		return false
	}
	m.send(&Message{To: replicated.Peer{Address: other.address}, ToIncarnation: other.incarnation, Ping: &probe{}})
	conflict := &voterConflict{Address: other.address, IsRunning: m.now-other.time < 2*m.timing.renewal}
	m.reply(query, &Message{VoterConflict: conflict})
	return true
}

// refusal is the last voterConflict with an address from one node.
type refusal struct {
	address string
	time    time.Duration
}

func (m *Machine) handleVoterConflict(message *Message) {
	m.mergeClaims(message.VoterConflict.Claims...)
	if address := message.VoterConflict.Address; address != "" && m.catchUp != nil {
		m.catchUp.refusals[message.From.Node] = refusal{address: address, time: m.now}
		if message.VoterConflict.IsRunning {
			m.catchUp.noteRunningVoter()
		}
	}
}

// noteRunningVoter marks this daemon as a duplicate once another has voted beside it for a failure timeout.
func (c *catchUp) noteRunningVoter() {
	if c.duplicateDeadline == 0 {
		c.duplicateDeadline = c.now + c.config.FailureTimeout
	} else if c.now >= c.duplicateDeadline {
		c.member.isDuplicate = true
		c.member.handleSuccessionRefusal()
	}
}

// findConflictWaitCondition names the daemon that has this node's vote, or returns "".
func (c *catchUp) findConflictWaitCondition() string {
	var latest refusal
	for _, refused := range c.refusals {
		if c.now-refused.time < 2*c.timing.renewal && refused.time >= latest.time {
			latest = refused
		}
	}
	if latest.address == "" {
		return c.findCloneWaitCondition()
	}
	return fmt.Sprintf("another daemon with node number %d votes at %s", c.config.Node, latest.address)
}

// isDiskReplaced reports whether another disk has served as this voter since this node's did.
func (c *catchUp) isDiskReplaced() bool {
	claim := findClaim(c.claims, c.self.ID)
	if claim == nil || claim.DiskID == c.diskID && claim.Term <= c.claimedTerm {
		return false
	}
	// A release without claims drops the ID. An entry from after the claim shows that this disk has served since.
	return c.diskID != 0 || !c.hasOwnLog() || c.idleLog.State == nil || c.idleLog.GetPosition().Term < claim.Term
}

// startClaim makes the claim for the term minTerm. A disk that cannot be shown to be the last one gets a new ID.
// Any other stores the term first, so that a claim with a higher one exposes a snapshot.
func (c *catchUp) startClaim() {
	c.claim = store.VoterClaim{VoterID: c.self.ID, Term: c.minTerm, Incarnation: c.config.Incarnation, DiskID: c.diskID}
	if c.provenance < store.ProvenanceClosed || !c.hasOwnLog() || c.isDiskReplaced() {
		c.claim.DiskID, c.claimSerial = c.config.Incarnation, 0
		c.queryNow()
	} else {
		c.claimedTerm, c.claimSerial = c.minTerm, c.disk.requestWrite()
	}
}

// noteClaimReport records which of this daemon's claims the voter with report has stored.
func (c *catchUp) noteClaimReport(report *logReport) {
	term := report.Log.Term
	if report.Claims != nil {
		c.mergeClaims(report.Claims...)
		claim := findClaim(report.Claims, c.self.ID)
		if claim == nil || claim.Incarnation != c.config.Incarnation {
			return
		}
		term = claim.Term
	}
	c.claimedTerms[report.Log.VoterID] = max(c.claimedTerms[report.Log.VoterID], term)
}
