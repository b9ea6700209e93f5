package membership

import (
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

const (
	maxAppendBytes     = 1 << 20
	maxInflightAppends = 16
)

// silentLogger discards Raft's log lines; its Panic methods still panic.
var silentLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// replica is a voter whose log is known to be current, so that it may vote and
// acknowledge. It keeps its own timers, because Raft's draw on a global random
// source: only a leader is ever ticked, to send heartbeats.
type replica struct {
	*Machine
	id          uint64
	node        *raft.RawNode
	storage     *store.LogStorage
	changeTimes changeTimes
	// catchUpElections is indexed by node.
	catchUpElections map[uint32]catchUpElection
	// senders is indexed by voter ID.
	senders map[uint64]raftSender

	// ready waits for the disk write with the serial number readySerial.
	ready       *raft.Ready
	readySerial uint64
	readyTime   time.Duration

	// leaderID was last heard at leaderTime. It is zero if no leader is presumed alive.
	leaderID        uint64
	leaderTime      time.Duration
	electionTime    time.Duration
	electionBackoff backoff
	lastLeaderID    uint64
	// minElectionTime keeps a leader that has handed over from winning the next election.
	minElectionTime time.Duration
	// The last candidacy began at candidacyTime in candidacyTerm. It lasts at least until candidacyDeadline.
	candidacyTerm                    uint64
	candidacyTime, candidacyDeadline time.Duration
	// maxDelay is the longest recent gap in a live leader's exchanges. It was seen at maxDelayTime.
	maxDelay, maxDelayTime time.Duration

	// leaderTerm is not zero while this replica leads.
	leaderTerm    uint64
	heartbeatTime time.Duration
	// quorumDeadline is the time at which a leader that no quorum has answered steps down.
	quorumDeadline time.Duration
	// minQuorumDeadline gives a leader that was paused the time for one more quorum check.
	minQuorumDeadline time.Duration
}

func newReplica(m *Machine, stored *store.Log) *replica {
	r := &replica{
		Machine: m, id: stored.VoterID, storage: store.NewLogStorage(stored), changeTimes: newChangeTimes(),
		catchUpElections: map[uint32]catchUpElection{}, senders: map[uint64]raftSender{},
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.id, Storage: r.storage, Applied: stored.Index, Logger: silentLogger,
		HeartbeatTick: 1, ElectionTick: math.MaxInt32 / 2,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: math.MaxUint64, MaxInflightMsgs: maxInflightAppends,
		PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	requireSuccess(err)
	r.node, r.witnessedVersion = node, 0
	if stored.State != nil {
		r.witnessedVersion = stored.GetPosition().Version
	}
	r.scheduleElection()
	return r
}

// decodeRaftMessage accepts only the messages that replicas send, with payloads that can be applied.
func decodeRaftMessage(data []byte) (*raftpb.Message, error) {
	message := &raftpb.Message{}
	if err := proto.Unmarshal(data, message); err != nil {
		return nil, err
	}
	if message.GetTerm() == 0 || message.GetTo() == 0 || message.GetFrom() == message.GetTo() {
		return nil, errors.New("term, sender or receiver is invalid")
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		for _, entry := range message.GetEntries() {
			if _, _, err := store.NewLogEntry(entry).Decode(); err != nil {
				return nil, err
			}
		}
	case raftpb.MsgSnap:
		if _, err := codec.DecodeJSON[replicated.State](message.GetSnapshot().GetData()); err != nil {
			return nil, err
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgReadIndex, raftpb.MsgReadIndexResp,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
	default:
		return nil, fmt.Errorf("type %v is not used", message.GetType())
	}
	return message, nil
}

func (r *replica) getTerm() uint64 { return r.node.BasicStatus().GetTerm() }

func (r *replica) stepMessage(message *raftpb.Message, senderIncarnation uint64) {
	if r.handleBlockedCheckMessage(message, senderIncarnation) {
		return
	}
	if r.ready != nil && r.now-r.readyTime > r.timing.quorum {
		return // Responses would accumulate behind the stalled disk.
	}
	isCurrent := message.GetTerm() >= r.getTerm()
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if isCurrent {
			r.noteLeaderMessage(message)
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if r.coordinator != nil {
			r.coordinator.noteVoterResponse(message.GetFrom(), senderIncarnation)
		}
	case raftpb.MsgPreVote:
		if r.hasLeaderBesides(message.GetFrom()) {
			return
		}
		// Nobody votes in a term before a quorum has stored the preceding one.
		// That bounds the terms in which a restarted voter can have voted.
		r.raiseTerm(message.GetTerm() - 1)
	case raftpb.MsgTimeoutNow:
		if !isCurrent || !r.canCampaign() {
			return
		}
		r.forgetLeader()
	case raftpb.MsgVote:
		if isCurrent {
			r.scheduleElection()
		}
	}
	// Step fails only for a response from a voter that has been removed.
	_ = r.node.Step(message)
	r.senders[message.GetFrom()] = raftSender{incarnation: senderIncarnation, term: r.getTerm()}
	r.updateRole()
}

// noteLeaderMessage postpones the next election.
func (r *replica) noteLeaderMessage(message *raftpb.Message) {
	if r.hasRemovedItself(message) {
		return
	}
	if message.GetFrom() == r.lastLeaderID && message.GetTerm() == r.getTerm() {
		r.noteDelay(r.now - r.leaderTime)
	}
	r.leaderID, r.lastLeaderID, r.leaderTime, r.electionBackoff = message.GetFrom(), message.GetFrom(), r.now, backoff{}
	r.electionTime = r.now + r.getElectionTimeout() + r.drawDuration(r.timing.heartbeat)
}

func (r *replica) isCountingVotes() bool {
	role := r.node.BasicStatus().RaftState
	return role == raft.StateCandidate || role == raft.StateLeader
}

// hasLeaderBesides reports whether this replica leads, or has recently heard a leader other than voterID.
func (r *replica) hasLeaderBesides(voterID uint64) bool {
	return r.leaderTerm != 0 || r.leaderID != 0 && r.leaderID != voterID && r.now-r.leaderTime < r.getElectionTimeout()
}

// hasRemovedItself reports whether message is a late one from a leader that has stepped down on its removal.
func (r *replica) hasRemovedItself(message *raftpb.Message) bool {
	applied := r.storage.State
	return applied != nil && replicated.FindVoter(applied.PreviousVoters, message.GetFrom()) != nil &&
		replicated.FindVoter(applied.Voters, message.GetFrom()) == nil
}

// raiseTerm makes the replica a follower in term, unless its term is already as high.
func (r *replica) raiseTerm(term uint64) {
	if term <= r.getTerm() {
		return
	}
	requireSuccess(r.node.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(term)}))
	if r.leaderID != 0 {
		r.forgetLeader()
	}
	r.updateRole()
}

// forgetLeader starts an election without waiting for the leader's silence.
func (r *replica) forgetLeader() {
	r.leaderID, r.electionBackoff = 0, backoff{}
	r.scheduleElection()
}

func (r *replica) scheduleElection() {
	isRetry := r.electionBackoff.delay != 0
	delay := r.electionBackoff.takeDelay(r.timing.retry, r.timing.election/2)
	if isRetry {
		delay = max(delay, r.estimateElectionWriteDuration())
	}
	r.electionTime = max(r.now, r.minElectionTime) + delay + r.drawDuration(2*delay)
	// A member campaigns first: this node may be about to fail again, or to be fenced.
	if r.member.id == 0 && r.storage.State != nil && len(r.storage.State.Members) > 0 {
		r.electionTime += 4 * r.timing.retry
	}
}

// transferLeadership has the voter successorID campaign at once. Raft's own transfer is not used, because it refuses
// proposals until a tick ends it. No pre-vote is needed: a quorum has stored this term, which precedes the new one.
func (r *replica) transferLeadership(successorID uint64) {
	r.minElectionTime = r.now + r.getElectionTimeout()
	r.sendRaftMessage(&raftpb.Message{
		Type: raftpb.MsgTimeoutNow.Enum(), From: new(r.id), To: new(successorID), Term: new(r.leaderTerm),
	})
}

// updateRole follows Raft's changes of leadership. It runs after every input,
// so that the coordinator never acts in a term that has ended.
func (r *replica) updateRole() {
	status := r.node.BasicStatus()
	isLeader := status.RaftState == raft.StateLeader
	if r.leaderTerm != 0 && (!isLeader || r.leaderTerm != status.GetTerm()) {
		r.leaderTerm = 0
		r.stopCoordinator()
		if r.leaderID == 0 {
			r.forgetLeader()
		}
	}
	if status.RaftState == raft.StateCandidate && r.candidacyTerm != status.GetTerm() {
		r.candidacyTerm, r.candidacyTime, r.candidacyDeadline = status.GetTerm(), r.now, r.now
		if r.electionBackoff.delay >= r.timing.election/2 { // Many campaigns have failed, perhaps for another voter's slow disk.
			r.candidacyDeadline += 2*r.timing.quorum + r.electionTime - min(r.now, r.electionTime)
		}
	}
	if isLeader && r.leaderTerm == 0 {
		r.leaderTerm, r.leaderID = status.GetTerm(), 0
		r.heartbeatTime = r.now + r.timing.heartbeat
		r.quorumDeadline = r.now + 2*max(r.getQuorumTimeout(), r.estimateElectionWriteDuration()) // The first commit includes disk writes.
		if r.candidacyTerm == r.leaderTerm {
			r.quorumDeadline = max(r.quorumDeadline, r.now+3*(r.now-r.candidacyTime))
		}
	}
}

func (r *replica) runTimers() {
	r.quorumDeadline = max(r.quorumDeadline, r.minQuorumDeadline)
	if r.leaderTerm != 0 && r.now >= r.quorumDeadline && len(r.storage.State.Voters) == 1 {
		r.quorumDeadline = r.now + r.timing.quorum // It was stalled, and no other node can lead.
	}
	if r.leaderTerm != 0 && r.now >= r.quorumDeadline {
		r.logger.Warn("stepping down as the coordinator: no quorum has answered", "term", r.leaderTerm)
		r.raiseTerm(r.leaderTerm + 1)
	}
	switch {
	case r.leaderTerm != 0:
		r.wakeAt(r.quorumDeadline)
		if r.coordinator != nil {
			return // Its quorum checks are the heartbeats.
		}
		if r.now >= r.heartbeatTime {
			r.heartbeatTime = r.now + r.timing.heartbeat
			r.node.Tick()
		}
		r.wakeAt(r.heartbeatTime)
	case r.now < r.candidacyDeadline && r.isCountingVotes():
		r.wakeAt(r.candidacyDeadline)
	case r.ready == nil && r.canCampaign():
		if r.now >= r.electionTime {
			r.leaderID = 0
			r.scheduleElection()
			requireSuccess(r.node.Campaign())
		}
		r.wakeAt(r.electionTime)
	}
}

func (r *replica) canCampaign() bool {
	return r.storage.State != nil && replicated.FindVoter(r.storage.State.Voters, r.id) != nil && !r.hasRetired(r.id)
}

// processReady handles one batch of Raft's output, and reports whether it made progress.
func (r *replica) processReady() bool {
	if r.ready != nil {
		if r.disk.durableSerial < r.readySerial {
			return false
		}
		r.finishReady()
		return true
	}
	if !r.node.HasReady() {
		if r.leaderTerm == 0 || r.coordinator != nil || r.storage.AppliedTerm != r.leaderTerm {
			return false
		}
		r.startCoordinator() // Every entry of an earlier term is applied.
		return true
	}

	ready := r.node.Ready()
	r.ready, r.readyTime, r.readySerial = &ready, r.now, 0
	isSameTerm := ready.HardState == nil || ready.GetTerm() == r.storage.HardState.GetTerm()
	hasSnapshot := !raft.IsEmptySnap(ready.Snapshot)
	if hasSnapshot {
		restored, err := codec.DecodeJSON[replicated.State](ready.Snapshot.GetData())
		requireSuccess(err)
		r.witnessedVersion = restored.Version
		r.storage.RestoreState(restored, ready.Snapshot.GetMetadata().GetIndex(),
			ready.Snapshot.GetMetadata().GetTerm())
	}
	requireSuccess(r.storage.Append(ready.Entries))
	if !raft.IsEmptyHardState(ready.HardState) {
		r.storage.UpdateHardState(ready.HardState)
		r.deferWrite() // Nothing waits for a new commit index. MustSync covers the term and the vote.
	}
	if ready.MustSync || hasSnapshot {
		r.readySerial = r.disk.requestWrite()
	}
	if r.leaderTerm != 0 && isSameTerm {
		r.sendLeaderMessages()
	}
	for _, entry := range ready.CommittedEntries {
		r.applyEntry(entry)
	}
	for _, readState := range ready.ReadStates {
		if r.coordinator != nil {
			r.coordinator.finishQuorumCheck(readState.RequestCtx)
		}
	}
	return true
}

// sendLeaderMessages sends the messages that need not wait for the leader's
// own disk, so that it writes in parallel with the followers.
func (r *replica) sendLeaderMessages() {
	var remaining []*raftpb.Message
	for _, message := range r.ready.Messages {
		if message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat {
			r.sendRaftMessage(message)
		} else {
			remaining = append(remaining, message)
		}
	}
	r.ready.Messages = remaining
}

func (r *replica) finishReady() {
	ready := r.ready
	r.ready = nil
	r.node.Advance(*ready)
	for _, message := range ready.Messages {
		r.sendRaftMessage(message)
		if message.GetType() == raftpb.MsgSnap {
			// If the snapshot is lost, the next probe is rejected and it is sent again.
			r.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
		}
	}
	r.storage.CompactLog()
	r.updateRole()
}

func (r *replica) applyEntry(entry *raftpb.Entry) {
	c, confChange, err := store.NewLogEntry(entry).Decode()
	requireSuccess(err)
	r.storage.AppliedIndex, r.storage.AppliedTerm = entry.GetIndex(), entry.GetTerm()
	if c == nil {
		return
	}
	previous := r.storage.State
	r.storage.State, err = previous.ApplyChange(c)
	requireSuccess(err)
	r.changeTimes.recordChange(r.now, c, r.storage.State)
	r.changeTimes.recordReturns(r.now, previous, c)
	if len(previous.Voters) > 1 {
		r.witnessedVersion = c.Version
	}
	if r.coordinator != nil {
		r.coordinator.publishChange(previous, c)
	}
	if confChange != nil {
		r.node.ApplyConfChange(confChange)
		if confChange.GetType() == raftpb.ConfChangeRemoveNode && confChange.GetNodeId() == r.leaderID {
			r.forgetLeader()
		}
		r.updateRole()
	}
}

// proposeChange appends c, which adds or removes at most one voter, to the leader's log.
func (r *replica) proposeChange(c *replicated.Change) {
	data := codec.EncodeJSON(c)
	propose := func(changeType raftpb.ConfChangeType, voterID uint64) {
		requireSuccess(r.node.ProposeConfChange(&raftpb.ConfChange{
			Type: changeType.Enum(), NodeId: new(voterID), Context: data,
		}))
	}
	current := r.storage.State.Voters
	if added := replicated.FindFirst(c.Voters, func(v *replicated.Voter) bool {
		return replicated.FindVoter(current, v.ID) == nil
	}); added != nil {
		propose(raftpb.ConfChangeAddNode, added.ID)
	} else if removed := replicated.FindFirst(current, func(v *replicated.Voter) bool {
		return replicated.FindVoter(c.Voters, v.ID) == nil
	}); removed != nil {
		propose(raftpb.ConfChangeRemoveNode, removed.ID)
	} else {
		requireSuccess(r.node.Propose(data))
	}
}

// findRoute returns where voterID is, and the incarnation that was appointed as it.
func (r *replica) findRoute(voterID uint64) (peer replicated.Peer, appointee uint64) {
	if r.storage.State != nil {
		if v := replicated.FindVoter(r.storage.State.Voters, voterID); v != nil {
			peer, appointee = v.Peer, v.Incarnation
		}
	}
	if heard, exists := r.voterRoutes[voterID]; exists {
		peer = heard
	}
	return peer, appointee
}

func (r *replica) sendRaftMessage(message *raftpb.Message) {
	peer, appointee := r.findRoute(message.GetTo())
	data, err := proto.Marshal(message)
	requireSuccess(err)
	r.send(&Message{To: peer, Raft: &raftMessage{Data: data, Appointee: appointee, Claims: r.listClaims()}})
}

func (r *replica) handleRefusal(address string) {
	if leader, _ := r.findRoute(r.leaderID); r.leaderID != 0 && leader.Address == address {
		r.forgetLeader()
	}
}
