package membership

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/detector"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// loadSampleCount is the number of other members' reports in a grant.
const loadSampleCount = 4

// coordinator is the role of the Raft leader once it has applied the entries
// of all earlier terms. Nothing in it outlives its term.
type coordinator struct {
	*Machine
	term      uint64
	startTime time.Duration
	// startMemberCount includes the workers.
	startMemberCount, startServerCount int
	detector                           *detector.Detector
	sessions                           map[view.MemberID]*session
	joins                              map[uint32]*pendingJoin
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
	// The next plan is due at planTime, and is not made before minPlanTime.
	planTime, minPlanTime time.Duration
	changeLimiter         rateLimiter
	joinTime              time.Duration
	// admissionVersion was the last change that admitted nodes. It was planned at admissionTime.
	admissionVersion uint64
	admissionTime    time.Duration
	// isRecovering makes the detector stricter; see updateRecovery. The recovery of recoveredEpoch has finished.
	isRecovering   bool
	recoveredEpoch uint32
	// needsSpareVoter is that of the detector's last decision.
	needsSpareVoter bool
	// proofRequestTime is when joiners are next asked to prove their links.
	proofRequestTime time.Duration
	// hadLeaseAtStart is set if this node's lease from an earlier term ran at startTime.
	hadLeaseAtStart bool
	// wasInService is set if no outage of the cluster has shortly preceded startTime.
	wasInService bool
	// hasSurvivor is set once a member from before this term has voted or renewed, or a node has joined.
	hasSurvivor bool
	// restartDeadline ends the wait for the machines after a restart of the whole cluster.
	restartDeadline time.Duration
	needsEpoch      bool
	policyPaused    bool
	// The last view of this term was committed at viewTime.
	viewTime time.Duration

	announcer announcer
	silences  silenceChecker
	updates   updateSource
	// shardless lists the members whose shards this coordinator has moved away for memory.
	shardless []view.MemberID
	capacity  capacityState
	workers   workerPlanner
	numbers   numberPool
	// jobReporters has the other members whose last renewal lists a running fence program.
	jobReporters map[view.MemberID]*session
}

// session is what the coordinator knows about one member.
type session struct {
	createTime time.Duration
	// grantTime is not before the send time of any renewal that was granted, in this or an earlier term.
	grantTime time.Duration
	// renewal arrived at renewalTime. It is nil until the member renews in this term.
	renewal     *renewal
	renewalTime time.Duration
	// recoveredEpoch is the latest epoch in which the member has reported no recovery.
	recoveredEpoch uint32
	// sentVersion is the last version that was sent. The member is to confirm awaitedVersion, unless that is zero.
	// It was sent at stateSendTime, which is zero if it may have been lost.
	sentVersion, awaitedVersion uint64
	stateSendTime               time.Duration
	// A worker gets no change after neededVersion before deferralDeadline.
	neededVersion    uint64
	deferralDeadline time.Duration
	// callTime is when this coordinator announced itself to the member, or zero.
	callTime time.Duration
	// leaveTime is when the member first asked to leave.
	leaveTime time.Duration
	// drainWaitCondition is the last result of findDrainWaitCondition. It stays until drainRetryTime.
	drainWaitCondition string
	drainRetryTime     time.Duration

	// addressOwner is the later incarnation that a dial of the member's address has last reached, or zero.
	// The member's agent waits until proofDeadline for that.
	addressOwner  uint64
	proofDeadline time.Duration
	// isRefused is set if the member's address has refused a connection since the last renewal.
	isRefused bool
	// The detector learns of no refusal before minRefusalTime. Each starts probes, and the next plan would discard it.
	minRefusalTime time.Duration

	redialTime    time.Duration // zero if no redial is due
	redialBackoff backoff

	// deathCause is set once the member's death is decided. It gets no lease from then on.
	deathCause     string
	unreachedNodes []uint32
	// hasDiedInThisTerm is set once this coordinator has proposed the death.
	hasDiedInThisTerm bool
	// deathVersion is a version that has the death. hasDeathWitness is set once another member has stored it.
	deathVersion    uint64
	hasDeathWitness bool
	fenceProgress
	demotionProgress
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
	// confirmedVoterIDs have confirmed the check outside Raft. See blockedwrites.go.
	confirmedVoterIDs []uint64
	// hasQuery is set once the voters have been asked for that.
	hasQuery bool
	// isOutsideRaft marks a check that began during a blocked write. That time must count against no member.
	isOutsideRaft bool
}

func (m *Machine) startCoordinator() {
	c := &coordinator{
		Machine: m, term: m.replica.leaderTerm, startTime: m.now, confirmedTime: m.now,
		sessions: map[view.MemberID]*session{}, joins: map[uint32]*pendingJoin{},
		voterContacts:   map[uint64]voterContact{},
		witnessContacts: map[uint32]witnessContact{},
		detector:        detector.New(m.config.Node, m.config.FailureTimeout, m.now),
	}
	m.coordinator, c.workers, c.jobReporters = c, workerPlanner{coordinator: c, roundDeadline: m.now + m.config.FailureTimeout}, map[view.MemberID]*session{}
	c.announcer, c.silences = announcer{coordinator: c}, silenceChecker{coordinator: c}
	m.replica.quorumDeadline = m.now + m.replica.getQuorumTimeout()
	m.logger.Info("became the coordinator", "term", c.term)
	current := c.getState()
	c.policyPaused, c.startMemberCount, c.startServerCount = current.PolicyPaused, current.CountMembers(), len(current.Members)
	c.createSessions(current.Members, current.Version)
	c.createSessions(current.Workers, current.Version)
	if known := m.member.state; known != nil && known.Version < current.Version {
		m.shutdown.minExitTime = m.now + m.timing.quorum
	}
	c.hadLeaseAtStart = m.member.leaseDeadline > m.now
	if len(current.Members) > 0 && c.hasLostQuorum() {
		m.member.outageDeadline, m.peerServiceDeadline = m.now+m.config.RestartTimeout, 0
	}
	c.wasInService = m.member.hasSteadyLease() || m.now < m.peerServiceDeadline
	for member := range current.AllRecords() {
		if v := replicated.FindVoterOfNode(current.Voters, member.Node); v != nil {
			c.hasSurvivor = c.hasSurvivor || m.replica.senders[v.ID].incarnation == member.Incarnation
		}
		if member.Stage == replicated.StageDead { // A successor that has a restart proof needs time to present it.
			c.sessions[member.ID].retryTime = c.now + c.timing.heartbeat
		}
		// No lease is granted after a death is committed, so an election need not restart the wait for its end.
		if deathTime, isKnown := m.replica.changeTimes.deaths[member.Incarnation]; isKnown {
			c.sessions[member.ID].grantTime = deathTime
		}
	}
	c.reportForbiddenFence(current.Members...)
	c.reportForbiddenFence(current.Workers...)
	c.updateRestartDeadline()
	c.restoreSuspicions(new(m.newSnapshotReport()))
	c.applyResumption()
	c.repeatLostRemovals()
	c.noteReportedFences(m.fencedIncarnations)
	c.announcer.startAnnouncement()
}

func (m *Machine) stopCoordinator() {
	if m.coordinator == nil {
		return
	}
	m.logger.Info("stopped being the coordinator", "term", m.coordinator.term)
	m.coordinator, m.unfenced = nil, unfencedIndex{}
	for incarnation := range m.runningJobs {
		m.inheritedJobs[incarnation] = true
	}
}

func (c *coordinator) getState() *replicated.State { return c.replica.storage.State }

// createSessions assumes that the members' leases have just been renewed.
func (c *coordinator) createSessions(members []replicated.Record, sentVersion uint64) {
	for _, member := range members {
		if c.sessions[member.ID] != nil {
			continue
		}
		c.sessions[member.ID] = &session{
			createTime: c.now, grantTime: c.now, sentVersion: sentVersion, neededVersion: c.getState().Version, deathCause: member.Cause,
		}
		if member.Stage == replicated.StageAlive {
			c.detector.AddMember(c.now, detector.Member{
				Target: newProbeTarget(&member), Node: member.Node, FailureTimeout: member.FailureTimeout,
				Rack: member.Rack, Site: member.Site,
			})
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
	member := current.FindMember(r.ID)
	if cause := c.findCommittedDeath(message, member); cause != "" { // Its state may be from a lost part of the history.
		c.reply(message, &Message{Update: &update{Term: c.term, DeathCause: cause}})
		return
	}
	if r.Version > current.Version {
		return // A later term has begun.
	}
	if member == nil || member.Node != message.From.Node || member.Incarnation != message.Incarnation {
		c.reply(message, &Message{Update: c.updates.newUpdate(c.term, r.Version, c.getState())})
		return
	}
	s := c.sessions[r.ID]
	if s.renewal != nil && r.SendTime < s.renewal.SendTime {
		return
	}
	c.noteConfirmedVersion(s, r.Version)
	if s.deathCause != "" {
		c.sendUpdate(member, nil)
		return
	}
	needsEpoch := r.Report.NeedsEpoch && r.Report.Epoch == current.Epoch
	if s.renewal == nil || needsEpoch || r.IsLeaving || r.OffersVote || r.HasFalseFence || r.IsDraining != member.Draining {
		c.planSoon(c.now + c.timing.retry)
	}
	if r.ReleasesPredecessor && member.HasPredecessor() || r.IsEstablished && member.QuickRestartCount > 0 {
		c.planSoon(c.now)
	}
	c.needsEpoch, c.hasSurvivor = c.needsEpoch || needsEpoch, true
	c.announcer.noteAnswer(member.Address)
	c.detector.RecordRenewal(c.now, r.ID, detector.Renewal{
		HasLease: r.LeaseLeft > 0 || r.IsLeaving, IsStalled: r.IsStalled, IsStarved: r.IsStarved,
		HeldLocks: r.Report.HeldLocks, Unreachable: r.Report.Unreachable, PauseDuration: r.PauseDuration,
		Lag: r.Lag, MasterRate: r.Report.MasterRate, ClientRate: r.Report.ClientRate, IsDraining: r.IsDraining,
		IsDrained: member.Draining,
	})
	s.noteRenewal(r, c.now)
	if delete(c.jobReporters, r.ID); len(r.FencingNodes) > 0 && r.ID != c.member.id {
		c.jobReporters[r.ID] = s
	}
	c.noteReportedFences(r.FencedIncarnations)
	c.handleServiceRequest(member, r.Service)
	c.silences.startChecks(r.Suspects...)
	c.waiting = append(c.waiting, waitingRenewal{id: r.ID, renewal: r, receiptTime: c.now})
	c.needsCheck = c.needsCheck || r.LeaseLeft < member.FailureTimeout/2
}

// findCommittedDeath returns the cause of the death of the worker that has sent the renewal in message, or "".
// member has the ID in that renewal, and may be nil.
func (c *coordinator) findCommittedDeath(message *Message, member *replicated.Record) string {
	if message.Role != view.RoleWorker {
		return ""
	}
	if member != nil && member.Incarnation == message.Incarnation {
		return member.Cause
	}
	if departed := c.getState().FindDeparture(message.From.Node, message.Incarnation); departed != nil {
		return departed.Cause
	}
	return ""
}

func (s *session) noteRenewal(r *renewal, now time.Duration) {
	if r.Report.RecoveringCount <= r.Report.UnmasteredCount {
		s.recoveredEpoch = r.Report.Epoch
	}
	if !s.isLeaving() {
		s.leaveTime = now
	}
	s.renewal, s.renewalTime, s.isRefused = r, now, false
	s.redialTime, s.redialBackoff = 0, backoff{}
}

func (s *session) isLeaving() bool {
	return s.renewal != nil && s.renewal.IsLeaving && s.deathCause == ""
}

// isGrantExpired reports whether the lease from the last granted renewal has certainly ended.
func (s *session) isGrantExpired(now, failureTimeout time.Duration) bool {
	return now >= s.grantTime+newTiming(failureTimeout).lease
}

// isRenewing reports whether the member's next renewal is not overdue.
func (s *session) isRenewing(now, failureTimeout time.Duration) bool {
	return s.renewal != nil && now-s.renewalTime < 2*newTiming(failureTimeout).renewal
}

func (c *coordinator) planSoon(deadline time.Duration) { c.planTime = min(c.planTime, deadline) }

func (c *coordinator) runTimers() {
	if c.replica.ready != nil {
		c.runBlockedTimers()
		return // Raft takes further work once the disk write has finished.
	}
	if c.now >= c.checkTime || c.needsCheck && len(c.checks) == 0 {
		c.startQuorumCheck()
	}
	c.wakeAt(c.checkTime)
	c.announcer.continueAnnouncement()
	if c.isProposing {
		return
	}
	if c.now >= max(c.planTime, c.minPlanTime) {
		c.planTime = c.now + c.timing.renewal                                  // Each quorum check makes it earlier.
		c.minPlanTime = c.now + scaleInterval(c.timing.retry, len(c.sessions)) // A plan visits every member.
		c.updateRestartDeadline()
		c.redialMembers()
		c.announcer.announceToSeeds()
		c.queryWitnesses()
		c.examinePredecessors()
		c.startJobs()
		c.proposeNextChange()
	}
	c.wakeAt(max(c.planTime, c.minPlanTime))
}

// startQuorumCheck sends heartbeats. A quorum's responses prove that no later
// term had a leader when the waiting renewals arrived.
func (c *coordinator) startQuorumCheck() {
	c.addQuorumCheck()
	c.replica.node.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, c.term), c.checkSerial))
}

func (c *coordinator) addQuorumCheck() {
	if c.now >= c.checkTime {
		c.checkTime = c.now + c.timing.heartbeat
		c.planSoon(c.now)
	}
	c.checkSerial++
	c.checks = append(c.checks, quorumCheck{serial: c.checkSerial, startTime: c.now, renewals: c.waiting})
	c.waiting, c.needsCheck = nil, false
}

func (c *coordinator) finishQuorumCheck(token []byte) {
	if binary.BigEndian.Uint64(token) != c.term {
		return
	}
	for serial := binary.BigEndian.Uint64(token[8:]); len(c.checks) > 0 && c.checks[0].serial <= serial; {
		check := c.checks[0]
		c.checks = c.checks[1:]
		if check.isOutsideRaft {
			c.grantLeases(check.renewals)
			continue
		}
		if !c.hasRecentQuorum() {
			c.planSoon(c.now) // The last plan could decide nothing.
		}
		c.detector.RecordQuorum(check.startTime)
		c.replica.noteDelay(c.now - c.confirmedTime)
		c.confirmedTime = check.startTime
		c.replica.quorumDeadline = check.startTime + c.replica.getQuorumTimeout()
		c.grantLeases(check.renewals)
	}
}

// hasRecentQuorum reports whether the coordinator is itself running and
// connected, so that it can blame others for their silence.
func (c *coordinator) hasRecentQuorum() bool { return c.now-c.confirmedTime <= 2*c.timing.heartbeat }

func (c *coordinator) grantLeases(renewals []waitingRenewal) {
	if len(renewals) == 0 {
		return
	}
	current, totals := c.getState(), c.sumLoad()
	for _, waiting := range renewals {
		member := current.FindMember(waiting.id)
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
		if !member.IsWorker() {
			load.Samples = c.sampleLoad(member.ID)
		}
		service := c.newServiceGrant(member, waiting.renewal.Service)
		c.sendUpdate(member, &grant{SendTime: waiting.renewal.SendTime, Load: load, Service: service})
	}
}

func (c *coordinator) sumLoad() view.ClusterLoad {
	var load view.ClusterLoad
	for index := range c.getState().Members {
		member := &c.getState().Members[index]
		if s := c.sessions[member.ID]; s.renewal != nil && s.deathCause == "" {
			load.MemberCount++
			load.UsedBytes += s.renewal.Report.CountEffectiveBytes()
			load.MasteredBytes += s.renewal.Report.MasteredBytes
			load.MasterRate += s.renewal.Report.MasterRate
			if member.Site != "" {
				load.RemoteMasteredBytes += s.renewal.Report.MasteredBytes
			}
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
	samples := make([]view.LoadSample, 0, loadSampleCount)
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
