package membership

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/view"
)

const (
	// retainedChangeCount changes are kept for members that lag; others get the whole state.
	retainedChangeCount = 64
	// loadSampleCount is the number of other members' reports in a grant.
	loadSampleCount = 4
)

// coordinator is the role of the Raft leader once it has applied the entries
// of all earlier terms. Nothing in it outlives its term.
type coordinator struct {
	*Machine
	term      uint64
	startTime time.Duration
	sessions  map[view.MemberID]*session
	joins     map[uint32]*pendingJoin
	// voterContacts has the last Raft response of each voter ID.
	voterContacts map[uint64]voterContact
	requests      []pendingRequest

	// witnessContacts is indexed by node. The last query was for witnessQueryVersion.
	witnessContacts     map[uint32]witnessContact
	witnessQueryTime    time.Duration
	witnessQueryVersion uint64

	// checks are the quorum checks in progress, oldest first. waiting are the
	// renewals that arrived after the last of them began.
	checks      []quorumCheck
	checkSerial uint64
	waiting     []waitingRenewal
	needsCheck  bool
	checkTime   time.Duration
	// confirmedTime is the start of the latest check that succeeded.
	confirmedTime time.Duration

	// isProposing is set while a change is in the log and not yet applied.
	isProposing bool
	planTime    time.Duration
	joinTime    time.Duration
	// hasSurvivor is set once a member from before this term has renewed, or a node has joined.
	hasSurvivor   bool
	needsEpoch    bool
	policyPaused  bool
	partitionTime time.Duration
	announceTime  time.Duration

	// changes and publicState are without secrets. publicState is built on demand.
	changes     []*change
	publicState *state
}

// session is what the coordinator knows about one member.
type session struct {
	createTime time.Duration
	// heardTime is the base of failure detection. grantTime is not before the
	// send time of any renewal that was granted, in this or an earlier term.
	heardTime, grantTime time.Duration
	// renewal arrived at renewalTime. It is nil until the member renews in this term.
	renewal     *renewal
	renewalTime time.Duration
	// steadyTime starts the member's period of renewals without a gap, and
	// suspendedTime its period of renewals without a lease.
	steadyTime, suspendedTime time.Duration
	sentVersion               uint64
	// leaveTime is when the member first asked to leave.
	leaveTime time.Duration

	probeTime    time.Duration // zero if no probe is due
	probeBackoff backoff

	// deathCause is set once the member's death is decided. It gets no lease from then on.
	deathCause string
	fenceProgress
}

type waitingRenewal struct {
	id          view.MemberID
	renewal     *renewal
	receiptTime time.Duration
}

type quorumCheck struct {
	serial    uint64
	startTime time.Duration
	renewals  []waitingRenewal
}

func (m *Machine) startCoordinator() {
	c := &coordinator{
		Machine: m, term: m.replica.leaderTerm, startTime: m.now, confirmedTime: m.now,
		sessions: map[view.MemberID]*session{}, joins: map[uint32]*pendingJoin{}, voterContacts: map[uint64]voterContact{},
		witnessContacts: map[uint32]witnessContact{},
	}
	m.coordinator = c
	m.replica.quorumDeadline = m.now + m.timing.quorum
	m.logger.Info("became the coordinator", "term", c.term)
	current := c.getState()
	c.policyPaused = current.PolicyPaused
	c.createSessions(current.Members, current.Version)
	for _, member := range current.Members {
		if member.Stage == stageDead { // A successor that has a restart proof needs time to present it.
			c.sessions[member.ID].retryTime = c.now + c.timing.heartbeat
		}
	}
	c.applyResumption()

	announced := map[string]bool{}
	announce := func(address string) {
		if !announced[address] {
			announced[address] = true
			c.send(&Message{To: Peer{Address: address}, Update: &update{Term: c.term}})
		}
	}
	announce(c.config.Address)
	for index := range current.Members {
		announce(current.Members[index].Address)
	}
	for _, node := range slices.Sorted(maps.Keys(c.addresses)) {
		announce(c.addresses[node])
	}
}

func (m *Machine) stopCoordinator() {
	if m.coordinator == nil {
		return
	}
	m.logger.Info("stopped being the coordinator", "term", m.coordinator.term)
	m.coordinator = nil
	m.output.CanceledJobs = slices.AppendSeq(m.output.CanceledJobs, maps.Keys(m.runningJobs))
	slices.Sort(m.output.CanceledJobs)
}

func (c *coordinator) getState() *state { return c.replica.storage.state }

// createSessions assumes that the members' leases have just been renewed.
func (c *coordinator) createSessions(members []record, sentVersion uint64) {
	for _, member := range members {
		if c.sessions[member.ID] == nil {
			c.sessions[member.ID] = &session{
				createTime: c.now, heardTime: c.now, grantTime: c.now, sentVersion: sentVersion, deathCause: member.Cause,
			}
		}
	}
}

func (c *coordinator) handleMessage(message *Message) {
	switch {
	case message.Renewal != nil:
		c.handleRenewal(message)
	case message.Join != nil:
		c.handleJoin(message)
	default:
		c.handleRequest(message)
	}
}

func (c *coordinator) handleRenewal(message *Message) {
	r, current := message.Renewal, c.getState()
	if r.Version > current.Version {
		return // A later term has begun.
	}
	member := current.findMember(r.ID)
	if member == nil || member.Node != message.From.Node || member.Incarnation != message.Incarnation {
		c.reply(message, &Message{Update: c.newUpdate(r.Version)})
		return
	}
	s := c.sessions[r.ID]
	if s.renewal != nil && r.SendTime < s.renewal.SendTime {
		return
	}
	s.sentVersion = r.Version
	if s.deathCause != "" {
		c.sendUpdate(member, nil)
		return
	}
	needsEpoch := r.Report.NeedsEpoch && r.Report.Epoch == current.Epoch
	if s.renewal == nil || needsEpoch || r.IsLeaving || r.IsDraining != member.Draining {
		c.planSoon(c.now + c.timing.retry)
	}
	c.needsEpoch, c.hasSurvivor = c.needsEpoch || needsEpoch, true
	s.noteRenewal(r, c.now, member.FailureTimeout)
	c.waiting = append(c.waiting, waitingRenewal{id: r.ID, renewal: r, receiptTime: c.now})
	c.needsCheck = c.needsCheck || r.LeaseLeft < member.FailureTimeout/2
}

func (s *session) noteRenewal(r *renewal, now, failureTimeout time.Duration) {
	if !s.isRenewing(now, failureTimeout) || r.LeaseLeft == 0 || r.IsStalled {
		s.steadyTime = now
	}
	if !s.isRenewing(now, failureTimeout) || s.renewal.LeaseLeft > 0 {
		s.suspendedTime = now
	}
	if !s.isLeaving() {
		s.leaveTime = now
	}
	s.renewal, s.renewalTime, s.heardTime = r, now, now
	s.probeTime, s.probeBackoff = 0, backoff{}
}

func (s *session) isLeaving() bool {
	return s.renewal != nil && s.renewal.IsLeaving && s.deathCause == ""
}

// isRenewing reports whether the member's next renewal is not overdue.
func (s *session) isRenewing(now, failureTimeout time.Duration) bool {
	return s.renewal != nil && now-s.renewalTime < 2*newTiming(failureTimeout).renewal
}

func (c *coordinator) planSoon(deadline time.Duration) { c.planTime = min(c.planTime, deadline) }

func (c *coordinator) runTimers() {
	if c.replica.ready != nil {
		return // Raft takes further work once the disk write has finished.
	}
	if c.now >= c.checkTime || c.needsCheck && len(c.checks) == 0 {
		c.startQuorumCheck()
	}
	c.wakeAt(c.checkTime)
	if c.isProposing {
		return
	}
	if c.now >= c.planTime {
		c.planTime = c.now + c.timing.renewal // Each quorum check makes it earlier.
		c.sendProbes()
		c.announceToSeeds()
		c.queryWitnesses()
		c.startJobs()
		c.proposeNextChange()
	}
	c.wakeAt(c.planTime)
}

// startQuorumCheck sends heartbeats. A quorum's responses prove that no later
// term had a leader when the waiting renewals arrived.
func (c *coordinator) startQuorumCheck() {
	if c.now >= c.checkTime {
		c.checkTime = c.now + c.timing.heartbeat
		c.planSoon(c.now)
	}
	c.checkSerial++
	c.checks = append(c.checks, quorumCheck{serial: c.checkSerial, startTime: c.now, renewals: c.waiting})
	c.waiting, c.needsCheck = nil, false
	c.replica.node.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, c.term), c.checkSerial))
}

func (c *coordinator) finishQuorumCheck(token []byte) {
	if binary.BigEndian.Uint64(token) != c.term {
		return
	}
	for serial := binary.BigEndian.Uint64(token[8:]); len(c.checks) > 0 && c.checks[0].serial <= serial; {
		check := c.checks[0]
		c.checks = c.checks[1:]
		if gap := check.startTime - c.confirmedTime; gap > 2*c.timing.heartbeat {
			c.excuseSilence(gap)
		}
		c.confirmedTime = check.startTime
		c.replica.quorumDeadline = check.startTime + c.timing.quorum
		c.grantLeases(check.renewals)
	}
}

// hasRecentQuorum reports whether the coordinator is itself running and
// connected, so that it can blame others for their silence.
func (c *coordinator) hasRecentQuorum() bool { return c.now-c.confirmedTime <= 2*c.timing.heartbeat }

// excuseSilence discounts a period in which the coordinator itself was stalled or cut off.
func (c *coordinator) excuseSilence(duration time.Duration) {
	for _, s := range c.sessions {
		s.heardTime, s.suspendedTime, s.steadyTime = min(c.now, s.heardTime+duration), c.now, c.now
	}
}

func (c *coordinator) grantLeases(renewals []waitingRenewal) {
	if len(renewals) == 0 {
		return
	}
	current, totals := c.getState(), c.sumLoad()
	for _, waiting := range renewals {
		member := current.findMember(waiting.id)
		if member == nil {
			continue
		}
		s := c.sessions[waiting.id]
		if s.deathCause != "" || waiting.renewal.IsLeaving {
			c.sendUpdate(member, nil)
			continue
		}
		s.grantTime = max(s.grantTime, waiting.receiptTime)
		load := totals
		load.Samples = c.sampleLoad(member.ID)
		c.sendUpdate(member, &grant{SendTime: waiting.renewal.SendTime, Load: load})
	}
}

func (c *coordinator) sumLoad() view.ClusterLoad {
	var load view.ClusterLoad
	for index := range c.getState().Members {
		member := &c.getState().Members[index]
		if s := c.sessions[member.ID]; s.renewal != nil && s.deathCause == "" {
			load.MemberCount++
			load.UsedBytes += s.renewal.Report.UsedBytes
			load.MasteredBytes += s.renewal.Report.MasteredBytes
			load.MasterRate += s.renewal.Report.MasterRate
			if !member.Draining {
				load.CapBytes += member.CapBytes
			}
		}
	}
	return load
}

// sampleLoad returns the reports of distinct random members other than receiver.
func (c *coordinator) sampleLoad(receiver view.MemberID) []view.LoadSample {
	members := c.getState().Members
	var samples []view.LoadSample
	for attempt := 0; attempt < 3*loadSampleCount && len(samples) < loadSampleCount; attempt++ {
		id := members[c.random.IntN(len(members))].ID
		s := c.sessions[id]
		isSampled := slices.ContainsFunc(samples, func(sample view.LoadSample) bool { return sample.Member == id })
		if id != receiver && !isSampled && s.renewal != nil && s.deathCause == "" {
			sample := view.LoadSample{Member: id, Age: c.now - s.renewalTime, Report: s.renewal.Report}
			sample.Report.Unreachable = nil
			samples = append(samples, sample)
		}
	}
	return samples
}

// newUpdate returns the update that brings a node from version to the current state.
func (c *coordinator) newUpdate(version uint64) *update {
	current, u := c.getState(), &update{Term: c.term}
	if missingCount := current.Version - version; version != 0 && missingCount <= uint64(len(c.changes)) {
		u.Changes = slices.Clip(c.changes[len(c.changes)-int(missingCount):])
		return u
	}
	if c.publicState == nil {
		c.publicState = new(*current)
		c.publicState.Members = removeSecrets(current.Members)
	}
	u.State = c.publicState
	return u
}

func (c *coordinator) sendUpdate(member *record, lease *grant) {
	if member.Stage == stageAlive && !c.isWitnessed(member) {
		return
	}
	s := c.sessions[member.ID]
	u := c.newUpdate(s.sentVersion)
	u.Grant, s.sentVersion = lease, c.getState().Version
	c.send(&Message{To: member.getPeer(), ToIncarnation: member.Incarnation, Update: u})
}

// publishChange sends the change that led from previous to the current state to all members.
func (c *coordinator) publishChange(previous *state, applied *change) {
	c.isProposing, c.publicState = false, nil
	c.planSoon(c.now)
	c.logChange(previous, applied)
	public := *applied
	public.Members = removeSecrets(applied.Members)
	c.changes = append(c.changes[max(0, len(c.changes)-retainedChangeCount):], &public)

	for _, departed := range applied.Departures {
		if member := previous.findMember(departed.ID); member.Stage == stageAlive && departed.Cause == "" {
			c.sendUpdate(member, nil)
		}
		delete(c.sessions, departed.ID)
	}
	c.createSessions(applied.Members, 0)
	for index := range c.getState().Members {
		c.sendUpdate(&c.getState().Members[index], nil)
	}
	c.answerRequests()
}

func (c *coordinator) logChange(previous *state, applied *change) {
	for _, member := range applied.Members {
		if old := previous.findMember(member.ID); old != nil && old.Stage == stageAlive && member.Stage != stageAlive {
			c.logger.Warn("declared a member dead", "dead_node", member.Node, "cause", member.Cause)
		}
	}
	for _, departed := range applied.Departures {
		c.logger.Info("removed a member", "removed_node", departed.Node, "fenced", departed.Cause != "", "epoch", applied.Epoch)
	}
	if len(applied.Voters) != len(previous.Voters) {
		c.logger.Info("changed the voters", "voters", listVoterNodes(applied.Voters))
	}
}

func (c *coordinator) findMemberAt(address string) *record {
	return findFirst(c.getState().Members, func(r *record) bool { return r.Address == address && r.Stage == stageAlive })
}

func (c *coordinator) handleDisconnect(address string) { c.scheduleProbe(c.findMemberAt(address)) }

// scheduleProbe has a message sent to member, which shows whether its address refuses connections.
func (c *coordinator) scheduleProbe(member *record) {
	if member == nil {
		return
	}
	if s := c.sessions[member.ID]; s.probeTime == 0 {
		s.probeTime = c.now + s.probeBackoff.takeDelay(c.timing.retry/4, c.timing.renewal)
		c.planSoon(s.probeTime)
	}
}

func (c *coordinator) sendProbes() {
	for index := range c.getState().Members {
		member := &c.getState().Members[index]
		if s := c.sessions[member.ID]; s.probeTime > c.now {
			c.planSoon(s.probeTime)
		} else if s.probeTime != 0 {
			s.probeTime = 0
			c.sendUpdate(member, nil)
		}
	}
}

func (c *coordinator) handleRefusal(address string, dialTime time.Duration) {
	member := c.findMemberAt(address)
	if member == nil {
		return
	}
	// An attempt from before the session may have preceded the member's start.
	if s := c.sessions[member.ID]; dialTime < s.createTime {
		c.scheduleProbe(member)
	} else if c.now >= c.getRestartDeadline(member) {
		c.decideDeath(member, "its address refuses connections")
	}
}

// announceToSeeds lets joining nodes find a coordinator that none of the seeds knows.
func (c *coordinator) announceToSeeds() {
	if c.now < c.announceTime {
		return
	}
	c.announceTime = c.now + c.timing.renewal
	isInformed := func(address string) bool {
		member := c.findMemberAt(address)
		return address == c.config.Address || member != nil && c.sessions[member.ID].isRenewing(c.now, member.FailureTimeout)
	}
	if !slices.ContainsFunc(c.config.Seeds, isInformed) {
		for _, address := range c.config.Seeds {
			c.send(&Message{To: Peer{Address: address}, Update: &update{Term: c.term}})
		}
	}
}
