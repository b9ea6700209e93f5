package membership

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// catchUp brings a restarted voter up to date. The voter cannot tell whether
// its disk is old, so it neither votes nor acknowledges until it has:
//
//  1. asked enough other voters to meet every quorum that it can have been
//     part of. If M is their highest term, it acted in no term above M+1,
//     because of the rule for MsgPreVote in replica.stepMessage;
//  2. had as many of them store a term of at least M+2, which ends every
//     election and commit that could still count its forgotten messages;
//  3. adopted that term and the best of their logs.
//
// A voter whose disk has a good provenance needs none of that, but still tries
// it for a short time, which exposes a block-level snapshot. Then it counts its
// own disk, so that a majority of the voters is enough.
type catchUp struct {
	*Machine
	// self is the latest known appointment of this node.
	self replicated.Voter
	// best is the best log so far, or nil. headers is its ListHeaders.
	best    *store.Log
	headers []replicated.Header
	// contacts are queried beside the voters of the best log, which may be obsolete.
	contacts []replicated.Voter
	// terms has the highest term that each voter ID has reported.
	terms   map[uint64]uint64
	maxTerm uint64
	// minTerm is M+2, computed from the reports of minTermSources.
	minTerm        uint64
	minTermSources map[uint64]uint64
	// claim goes with minTerm. claimedTerms has the term of this daemon's last claim that each voter ID has stored.
	claim        store.VoterClaim
	claimedTerms map[uint64]uint64
	// claimSerial is the disk write that claim waits for before it is sent, or zero.
	claimSerial uint64
	// refusals is indexed by node.
	refusals          map[uint32]refusal
	duplicateDeadline time.Duration

	// currentTerms is the part of terms from disks that cannot be old, and originalTerms from those that are no known copies.
	currentTerms, originalTerms map[uint64]uint64
	// originalDeadline ends the wait of awaitOriginalDisks. It is zero before that.
	originalDeadline time.Duration

	// trustTime is when this voter's own disk begins to count, if its provenance allows that.
	trustTime time.Duration
	// witnessedPosition is the latest that any node has reported.
	witnessedPosition store.Position

	// memberVersions has, by node, the version that each running member has reported.
	memberVersions map[uint32]uint64
	// earlierMemberTimes has, by node, when each member of an earlier generation was last heard.
	earlierMemberTimes map[uint32]time.Duration
	// diskCheck is set while the best log says that this node was the only voter.
	diskCheck *diskCheck
	// pendingAddresses have not answered pollEpochs, which waits for them until pollDeadline.
	pendingAddresses []string
	pollDeadline     time.Duration

	queryTime    time.Duration
	queryBackoff backoff
}

// considerAppointment starts a replica or a catch-up if v is an appointment of
// this node that is newer than the one it serves. contacts are v's fellow voters.
func (m *Machine) considerAppointment(v *replicated.Voter, contacts []replicated.Voter) {
	switch {
	case m.isWorker():
	case v == nil || m.replica != nil && v.ID <= m.replica.id || m.idleLog != nil && v.ID < m.idleLog.VoterID:
	case m.hasRetired(v.ID):
	case m.isNewAppointment(v):
		m.startReplica(&store.Log{VoterID: v.ID})
	case m.replica != nil:
	case m.catchUp != nil:
		m.catchUp.addContacts(contacts)
	case m.canServeAs(v):
		m.startCatchUp(*v, contacts)
	}
}

// isNewAppointment reports whether v was appointed for this incarnation, and no daemon has caught up as v since.
func (m *Machine) isNewAppointment(v *replicated.Voter) bool {
	return v.Incarnation == m.config.Incarnation && findClaim(m.claims, v.ID) == nil
}

// canServeAs keeps a second daemon that was given the same node number by
// mistake from acting as v beside the real one.
func (m *Machine) canServeAs(v *replicated.Voter) bool {
	return m.idleLog != nil || v.Address == m.config.Address || slices.Contains(m.config.Seeds, m.config.Address)
}

// retireVoter records that the committed state with the given version has no
// use for this node as a voter. The log goes with the next such state, by which
// time the voters' disks know that they do not need it. Old logs that stayed
// could help a stale voter to revive an obsolete group.
func (m *Machine) retireVoter(version uint64) {
	m.hasLostVote = m.hasLostVote ||
		m.replica != nil && m.member.id != 0 && replicated.GetAppointmentVersion(m.replica.id) <= version
	if log := m.exportLog(); log != nil {
		if replicated.GetAppointmentVersion(log.VoterID) <= m.retiredVersion && version > m.retiredVersion {
			m.stopCoordinator()
			m.replica, m.catchUp, m.idleLog = nil, nil, nil
		}
		m.disk.requestWrite()
	}
	m.retiredVersion = max(m.retiredVersion, version)
}

// HasRetired reports whether this node must never again serve as voterID.
func (m *Machine) hasRetired(voterID uint64) bool {
	return replicated.GetAppointmentVersion(voterID) <= m.retiredVersion ||
		m.member.state != nil && m.member.state.HasRetired(voterID)
}

func (m *Machine) startReplica(log *store.Log) {
	m.stopCoordinator()
	m.replica, m.catchUp, m.idleLog = newReplica(m, log), nil, nil
	m.provenance = store.ProvenanceCurrent
	m.disk.requestWrite()
	m.logger.Info("serving as a voter", "term", log.Term, "log_index", log.GetLastIndex())
}

func (m *Machine) startCatchUp(self replicated.Voter, contacts []replicated.Voter) {
	m.catchUp = &catchUp{
		Machine: m, self: self, contacts: contacts, terms: map[uint64]uint64{}, currentTerms: map[uint64]uint64{},
		claimedTerms: map[uint64]uint64{}, refusals: map[uint32]refusal{}, memberVersions: map[uint32]uint64{},
		originalTerms: map[uint64]uint64{}, earlierMemberTimes: map[uint32]time.Duration{}, trustTime: m.now + m.timing.renewal,
	}
	if m.idleLog != nil {
		m.catchUp.considerLog(m.idleLog)
	}
	m.catchUp.advance()
}

func (c *catchUp) considerLog(log *store.Log) {
	c.maxTerm = max(c.maxTerm, log.Term)
	if log.State == nil || c.best != nil && !log.IsAheadOf(c.best) {
		return
	}
	headers, err := log.ListHeaders()
	requireSuccess(err) // The log was validated when it was decoded.
	previousVoters := c.listVoters()
	c.best, c.headers, c.diskCheck = log, headers, nil
	if c.wasOnlyVoter() {
		c.diskCheck = newDiskCheck(c.Machine, log)
	}
	if !slices.Equal(previousVoters, c.listVoters()) {
		c.queryNow()
	}
}

func (c *catchUp) addContacts(contacts []replicated.Voter) {
	for _, v := range contacts {
		if replicated.FindVoter(c.contacts, v.ID) == nil {
			c.contacts = append(slices.Clip(c.contacts), v)
		}
	}
}

func (c *catchUp) queryNow() { c.queryTime, c.queryBackoff = c.now, backoff{} }

// listConfigurations returns every list of voters that may be in use according to the best log.
func (c *catchUp) listConfigurations() [][]replicated.Voter {
	var configurations [][]replicated.Voter
	for _, h := range c.headers {
		if len(h.PreviousVoters) > 0 {
			configurations = append(configurations, h.PreviousVoters)
		}
		configurations = append(configurations, h.Voters)
	}
	return configurations
}

func (c *catchUp) listVoters() []replicated.Voter {
	var voters []replicated.Voter
	for _, v := range slices.Concat(c.listConfigurations()...) {
		if replicated.FindVoter(voters, v.ID) == nil {
			voters = append(voters, v)
		}
	}
	return voters
}

// meetsEveryQuorum reports whether the other voters that have at least minTerm
// in terms include a member of every quorum of every configuration. With
// countsSelf, this voter is one of them.
func (c *catchUp) meetsEveryQuorum(terms map[uint64]uint64, minTerm uint64, countsSelf bool) bool {
	for _, voters := range c.listConfigurations() {
		var otherCount, answeredCount int
		for _, v := range voters {
			if v.Node == c.config.Node {
				continue
			}
			otherCount++
			if term, exists := terms[v.ID]; exists && term >= minTerm {
				answeredCount++
			}
		}
		requiredCount := len(voters) - replicated.GetQuorumSize(len(voters)) + 1
		if countsSelf && replicated.FindVoter(voters, c.self.ID) != nil {
			requiredCount--
		}
		if answeredCount < min(otherCount, requiredCount) {
			return false
		}
	}
	return true
}

// handleReport counts a report under the voter ID on the sender's disk. So a
// disk that is empty, or is from an earlier appointment, does not count.
func (c *catchUp) handleReport(from replicated.Peer, report *logReport) {
	log := report.Log
	if delete(c.refusals, from.Node); log == nil {
		return
	}
	c.noteClaimReport(report)
	c.raiseSavedEpoch(report.SavedEpoch)
	c.peerEpochFloor = max(c.peerEpochFloor, report.EpochFloor)
	if report.IsCurrent {
		c.currentTerms[log.VoterID] = log.Term
	}
	if !report.IsCopy {
		c.originalTerms[log.VoterID] = log.Term
	}
	if report.HasSteadyLease {
		c.peerServiceDeadline = c.now + c.timing.lease
	}
	c.voterRoutes[log.VoterID] = from
	c.terms[log.VoterID] = max(c.terms[log.VoterID], log.Term)
	c.considerLog(log)
	c.advance()
}

func (c *catchUp) advance() {
	if c.best == nil {
		return
	}
	voters := c.listVoters()
	if latest := replicated.FindVoterOfNode(voters, c.config.Node); latest != nil && latest.ID >= c.self.ID {
		c.self = *latest
	} else if latest == nil && c.headers[0].HasRetired(c.self.ID) {
		c.retiredVersion, c.catchUp = max(c.retiredVersion, c.headers[0].Version), nil
		return
	}
	if replicated.FindVoter(voters, c.self.ID) == nil {
		return // The best log so far precedes the appointment.
	}
	if c.isNewAppointment(&c.self) {
		c.startReplica(&store.Log{VoterID: c.self.ID})
		return
	}
	if c.findQuorumFileWaitCondition() != "" || c.findEpochWaitCondition() != "" || c.findConflictWaitCondition() != "" || c.findGenerationWaitCondition() != "" {
		return
	}
	countsSelf := c.canTrustOwnDisk()
	if c.diskCheck != nil {
		c.diskCheck.advance()
		if !c.hasOwnLog() || !c.diskCheck.hasPassed() && !countsSelf || c.diskCheck.findClientWaitCondition() != "" ||
			!c.diskCheck.runLostPostFence() {
			return
		}
		c.maxTerm, c.resumption = max(c.maxTerm, c.diskCheck.query.Record.ReservedTerm), c.diskCheck.newResumption()
		c.raiseSavedEpoch(c.diskCheck.query.Epoch)
	}
	latest := findClaim(c.claims, c.self.ID)
	if latest != nil && latest.Supersedes(c.claim) {
		c.minTerm, c.maxTerm = 0, max(c.maxTerm, latest.Term)
	}
	if c.minTerm == 0 || c.claim.VoterID != c.self.ID || !c.meetsEveryQuorum(c.minTermSources, 0, countsSelf) {
		if !c.meetsEveryQuorum(c.terms, 0, countsSelf) {
			return
		}
		c.minTerm, c.minTermSources = c.maxTerm+2, maps.Clone(c.terms)
		c.startClaim()
	}
	if !c.meetsEveryQuorum(c.claimedTerms, c.minTerm, countsSelf) {
		return
	}
	if c.mayHaveLostViews() {
		epoch, isUsable := c.boundLostEpochs(c.getKnownEpoch())
		if !isUsable || c.diskCheck == nil && !c.pollEpochs() {
			return
		}
		c.raiseSavedEpoch(epoch)
	}
	if c.findRestoreWaitCondition() != "" || c.awaitOriginalDisks() {
		return
	}
	adopted := *c.best
	adopted.VoterID, adopted.Term, adopted.Vote = c.self.ID, max(c.maxTerm, c.minTerm), 0
	c.diskID, c.claimedTerm = c.claim.DiskID, c.claim.Term
	if c.hasSeveralCopies() {
		c.raiseRestoredEpoch(c.headers[len(c.headers)-1].Epoch)
	}
	c.mergeClaims(c.claim)
	c.startReplica(&adopted)
}

// pollEpochs asks the seeds and members that do not vote for their epochs, which expose a clock that was restored
// together with the voters' disks. It reports whether all have answered or the poll has timed out.
func (c *catchUp) pollEpochs() bool {
	const maxPolledCount = 16 // Each query may cost a TLS handshake.
	if c.pollDeadline == 0 {
		c.pollDeadline = c.now + c.timing.heartbeat
		addresses, voters := c.listWitnesses(), c.listVoters()
		for index := range c.best.State.Members {
			addresses = append(addresses, c.best.State.Members[index].Address)
		}
		for _, address := range addresses {
			isVoter := slices.ContainsFunc(voters, func(v replicated.Voter) bool { return v.Address == address })
			if !isVoter && len(c.pendingAddresses) < maxPolledCount && !slices.Contains(c.pendingAddresses, address) {
				c.pendingAddresses = append(c.pendingAddresses, address)
			}
		}
		c.queryNow()
	}
	return len(c.pendingAddresses) == 0 || c.now >= c.pollDeadline
}

// canTrustOwnDisk reports whether this voter's disk counts like another voter's answer.
func (c *catchUp) canTrustOwnDisk() bool {
	return c.provenance >= store.ProvenanceClosed && c.hasOwnLog() && !c.isDiskReplaced() && c.now >= c.trustTime &&
		c.witnessedPosition.Compare(c.best.GetPosition()) <= 0
}

func (c *catchUp) handleWitnessReport(message *Message) {
	if reported := message.WitnessReport.Record.Position; reported.Compare(c.witnessedPosition) > 0 {
		c.witnessedPosition = reported
	}
	delete(c.refusals, message.From.Node)
	c.memberVersions[message.From.Node] = message.WitnessReport.MemberVersion
	c.raiseSavedEpoch(message.WitnessReport.Epoch)
	c.peerEpochFloor = max(c.peerEpochFloor, message.WitnessReport.EpochFloor)
	c.pendingAddresses = slices.DeleteFunc(c.pendingAddresses, func(address string) bool {
		return address == message.WitnessReport.Address
	})
	if c.diskCheck != nil {
		c.diskCheck.handleReport(message)
	}
	c.advance()
}

// mayHaveLostViews reports whether some quorum has no disk that is known to be current.
func (c *catchUp) mayHaveLostViews() bool {
	isCurrent := c.provenance == store.ProvenanceCurrent && c.hasOwnLog() && !c.isDiskReplaced()
	return c.diskCheck != nil && !isCurrent || !c.meetsEveryQuorum(c.currentTerms, 0, isCurrent)
}

func (c *catchUp) getKnownEpoch() uint32 {
	return max(c.member.savedEpoch, c.headers[len(c.headers)-1].Epoch)
}

// findEpochWaitCondition returns why this voter could repeat an epoch, or "".
func (c *catchUp) findEpochWaitCondition() string {
	if c.best == nil || !c.mayHaveLostViews() {
		return ""
	}
	return c.findClockWaitCondition(c.getKnownEpoch())
}

// wasOnlyVoter reports whether this node can have committed changes that no other disk has.
func (c *catchUp) wasOnlyVoter() bool {
	return slices.ContainsFunc(c.headers, func(h replicated.Header) bool {
		return len(h.Voters) == 1 && h.Voters[0].Node == c.config.Node
	})
}

func (c *catchUp) hasOwnLog() bool { return c.idleLog != nil && c.idleLog.VoterID == c.self.ID }

func (c *catchUp) runTimers() {
	if c.hasRetired(c.self.ID) {
		c.catchUp = nil
		return
	}
	if c.diskCheck != nil {
		c.diskCheck.sendStoredReservation()
	}
	if c.claimSerial != 0 && c.disk.durableSerial >= c.claimSerial {
		c.claimSerial = 0
		c.queryNow()
	}
	if c.now >= c.queryTime {
		if c.advance(); c.catchUp != c {
			return
		}
		c.queryTime = c.now + c.queryBackoff.takeDelay(c.timing.retry, c.timing.renewal)
		for _, deadline := range []time.Duration{c.trustTime, c.pollDeadline} {
			if c.now < deadline {
				c.queryTime = min(c.queryTime, deadline)
			}
		}
		query := &logQuery{VoterID: c.self.ID, Voters: c.listVoters()}
		if c.claimSerial == 0 {
			query.MinTerm, query.DiskID = c.minTerm, c.claim.DiskID
		}
		queried := []replicated.Peer{}
		for _, v := range slices.Concat(query.Voters, c.contacts) {
			if v.Node != c.config.Node && !slices.Contains(queried, v.Peer) {
				queried = append(queried, v.Peer)
				c.sendToNode(v.Peer, Message{LogQuery: query})
			}
		}
		c.sendWitnessQueries()
		if c.diskCheck != nil || replicated.FindVoter(query.Voters, c.self.ID) == nil {
			for _, peer := range c.member.listSearchTargets() {
				c.send(&Message{To: peer, LogQuery: query})
			}
		}
	}
	c.wakeAt(c.queryTime)
}

func (c *catchUp) sendWitnessQueries() {
	if c.diskCheck != nil && c.hasOwnLog() {
		c.diskCheck.sendQueries()
		return
	}
	addresses := c.pendingAddresses
	if c.provenance >= store.ProvenanceClosed {
		addresses = slices.Concat(addresses, c.listWitnesses())
	}
	for _, address := range addresses {
		c.send(&Message{To: replicated.Peer{Address: address}, WitnessQuery: &witnessQuery{}})
	}
}

func (c *catchUp) describeWait() string {
	if waitCondition := cmp.Or(c.findGenerationWaitCondition(), c.findConflictWaitCondition(),
		c.findEpochWaitCondition()); waitCondition != "" {
		return waitCondition
	}
	if c.diskCheck != nil && !c.hasOwnLog() {
		return "this node was the only voter and has lost its state" + RecoveryHint
	}
	if c.diskCheck != nil {
		if waitCondition := c.diskCheck.findClientWaitCondition(); waitCondition != "" {
			return waitCondition
		}
		if progress := &c.lostPostFence; progress.incarnation != 0 || progress.lastError != nil {
			return progress.describeWait()
		}
		if !c.diskCheck.hasPassed() {
			return c.diskCheck.describeWait()
		}
	}
	var nodes []uint32
	for _, v := range c.listVoters() {
		if term, exists := c.terms[v.ID]; v.Node != c.config.Node && (!exists || term < c.minTerm) {
			nodes = append(nodes, v.Node)
		}
	}
	if waitCondition := c.findRestoreWaitCondition(); waitCondition != "" && len(nodes) == 0 {
		return waitCondition
	}
	if c.isDiskReplaced() && c.provenance >= store.ProvenanceClosed {
		return fmt.Sprintf("another data directory has voted as this node, "+
			"so it waits for the stored state of the voters on nodes %v"+RecoveryHint, nodes)
	}
	if c.provenance >= store.ProvenanceClosed {
		return fmt.Sprintf("this voter waits for a majority of the voters: start those on nodes %v"+RecoveryHint, nodes)
	}
	return fmt.Sprintf("this voter's disk may be out of date (it is new, copied or upgraded, or the machine "+
		"lost power), "+
		"so it waits for the stored state of the voters on nodes %v"+RecoveryHint, nodes)
}

// handleLogQuery raises the term as asked. answerLogQueries replies once that is durable.
func (m *Machine) handleLogQuery(message *Message) {
	query := message.LogQuery
	if _, isKnown := m.voterRoutes[query.VoterID]; !isKnown && m.catchUp != nil {
		m.catchUp.queryNow() // The sender has only just started, and has missed the earlier queries.
	}
	m.voterRoutes[query.VoterID] = message.From
	m.considerAppointment(replicated.FindVoterOfNode(query.Voters, m.config.Node), query.Voters)
	if c := m.coordinator; c != nil {
		if contact, exists := c.voterContacts[query.VoterID]; exists && contact.incarnation != message.Incarnation {
			contact.isCatchingUp = true
			c.voterContacts[query.VoterID] = contact
		}
	}
	if m.replica != nil {
		m.replica.raiseTermForCatchUp(message)
	} else if m.raiseIdleTerm(query.MinTerm) && m.catchUp != nil {
		m.catchUp.considerLog(m.idleLog)
	}
	if query.MinTerm != 0 && (m.replica != nil && m.replica.getTerm() >= query.MinTerm || m.idleLog != nil) {
		m.mergeClaims(store.VoterClaim{
			VoterID: query.VoterID, Term: query.MinTerm, Incarnation: message.Incarnation, DiskID: query.DiskID,
		})
	}
	m.logQueries[message.From.Node] = message
}

// raiseIdleTerm stores term in idleLog, and reports whether that exists and had a lower one.
func (m *Machine) raiseIdleTerm(term uint64) bool {
	if m.idleLog == nil || m.idleLog.Term >= term {
		return false
	}
	raised := *m.idleLog
	raised.Term, raised.Vote = term, 0
	m.idleLog = &raised
	m.disk.requestWrite()
	return true
}

// catchUpElection is the latest election that the catch-up of one node has caused.
type catchUpElection struct {
	time        time.Duration
	incarnation uint64
	// repeatCount is the number of such elections in a row that came soon after the one before.
	repeatCount int
}

// maxStaleRepeatCount is the repeatCount from which even a disk that may be stale waits for its catch-up.
const maxStaleRepeatCount = 3

// raiseTermForCatchUp raises the term as the logQuery in message asks, which causes an election. An election delays
// fences and cancels post-fence commands. So a voter that the quorum does not need waits, and is replaced like any silent
// voter, if it has restarted twice within earlyFailureFactor failure timeouts or if another node's agent is due.
// A disk with a new ID waits only in a restart loop: it may be stale, and a second stale one would stop the cluster.
func (r *replica) raiseTermForCatchUp(message *Message) {
	node, minTerm := message.From.Node, message.LogQuery.MinTerm
	last, exists := r.catchUpElections[node]
	if minTerm == 0 {
		return
	}
	next := catchUpElection{time: r.now, incarnation: message.Incarnation}
	if exists && r.now-last.time < earlyFailureFactor*r.config.FailureTimeout {
		next.repeatCount = last.repeatCount + 1
	}
	isUrgent := message.LogQuery.DiskID == message.Incarnation && next.repeatCount < maxStaleRepeatCount
	needsAgent := func(member replicated.Record) bool {
		return member.Node != node && member.Stage == replicated.StageDead && member.AgentTimeout != 0
	}
	if last.incarnation != message.Incarnation && r.storage.State != nil && len(r.storage.State.Members) > 0 {
		if !isUrgent && r.hasLeaderBesides(message.LogQuery.VoterID) &&
			(next.repeatCount > 0 || slices.ContainsFunc(r.storage.State.Members, needsAgent)) {
			return
		}
		r.catchUpElections[node] = next
	}
	r.raiseTerm(minTerm)
}

func (m *Machine) answerLogQueries() {
	if len(m.logQueries) == 0 || !m.disk.isClean() || m.catchUp != nil && m.catchUp.findConflictWaitCondition() != "" {
		return
	}
	floor, _ := getEpochFloor(m.config.GetWallTime())
	report := &logReport{
		Log: m.exportLog(), IsCurrent: m.provenance == store.ProvenanceCurrent, SavedEpoch: m.member.savedEpoch,
		Claims: m.listClaims(), IsCopy: m.provenance == store.ProvenanceCopied, HasSteadyLease: m.member.hasSteadyLease(),
		EpochFloor: floor,
	}
	for _, node := range slices.Sorted(maps.Keys(m.logQueries)) {
		m.reply(m.logQueries[node], &Message{LogReport: report})
	}
	clear(m.logQueries)
}
