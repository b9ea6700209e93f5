package membership

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// maxUnreachableCount bounds the peers in one report. Those that cannot reach its sender report that too.
const maxUnreachableCount = 64

// workerEpochSaveInterval spares thousands of disks a write for each view. The servers store every epoch.
const workerEpochSaveInterval = time.Minute

// member is the role of every node: it joins, renews its lease and follows the state.
type member struct {
	*Machine
	startTime time.Duration
	// pauseDuration is the sum of the short pauses of the daemon.
	pauseDuration     time.Duration
	starvation        starvationMeter
	timerLag, loopLag lagMeter
	// state is the latest committed state that a coordinator has sent, or nil. It is that of mirror.
	state  *replicated.State
	mirror replicated.Mirror
	// id is zero until the node has joined.
	id         view.MemberID
	joinedTime time.Duration
	// view was derived from viewState, of which only the header stays valid.
	view          *view.View
	viewState     *replicated.State
	leaseDeadline time.Duration
	policyPaused  bool
	// Until outageDeadline, machines may still return from an outage that has ended the quorum or this node's lease.
	outageDeadline time.Duration
	// The service lease ends at serviceDeadline. It is renewed without a gap until activityDeadline.
	serviceDeadline, activityDeadline time.Duration

	offersVote, hasFalseFence, isDrainForced bool
	// minLeaseDeadline is the deadline that RenewLease asks for.
	minLeaseDeadline                         time.Duration
	isDraining, isLeaving                    bool
	isSuccessionRefused, releasesPredecessor bool
	// isDuplicate is set once an incarnation that the data directory lists as an earlier one has run beside this one.
	isDuplicate bool
	// hasEnded is set once the incarnation is dead or has left.
	hasEnded bool

	// savedEpoch and voterHints are kept on disk.
	savedEpoch uint32
	voterHints []replicated.Peer
	// A worker starts no write for a new epoch before epochSaveTime.
	epochSaveTime time.Duration

	// target is the presumed coordinator. A coordinator was last heard at
	// contactTime, and first heard at firstContactTime, if hasContact.
	target                        replicated.Peer
	targetTerm                    uint64
	hasContact                    bool
	contactTime, firstContactTime time.Duration

	sendTime    time.Duration
	sendBackoff backoff
	// predecessor and removalEpoch are from the latest joinReply that had them.
	predecessor  uint64
	removalEpoch uint32
	joinWait     string
	search       search
	redirects    redirectQueue

	requests      []*Request
	lastRequestID uint64
}

// HasJoined reports whether this incarnation has been admitted.
func (m *Machine) HasJoined() bool { return m.member.id != 0 }

// SetCapBytes asks for a view in which this member has the memory cap capBytes.
func (m *Machine) SetCapBytes(capBytes int64) {
	m.config.CapBytes = capBytes
	m.member.sendNow()
}

// Submit sends request to the coordinator, and repeats it until Output.Responses
// has the returned ID or CancelRequest is called.
func (m *Machine) Submit(request Request) (id uint64) {
	m.member.lastRequestID++
	request.ID, request.Incarnation = m.member.lastRequestID, 0
	if err := checkLabel("reason", request.Cause); err != nil {
		m.output.Responses = append(m.output.Responses, Response{ID: request.ID, Error: err.Error()})
		return request.ID
	}
	if m.acknowledgeMove(&request) {
		m.output.Responses = append(m.output.Responses, Response{ID: request.ID, Incarnation: m.acknowledgedPredecessor})
		return request.ID
	}
	if known := m.member.state; known != nil {
		target := known.FindNode(request.Node)
		if target != nil && (request.Kind == RequestFence || target.Stage != replicated.StageAlive) {
			request.Incarnation = target.Incarnation
		}
	}
	m.member.requests = append(m.member.requests, &request)
	m.send(&Message{To: m.member.target, Request: &request})
	return request.ID
}

// CancelRequest stops repeating the request with the given id, and reports whether it was pending.
func (m *Machine) CancelRequest(id uint64) bool {
	count := len(m.member.requests)
	m.member.requests = slices.DeleteFunc(m.member.requests, func(r *Request) bool { return r.ID == id })
	return len(m.member.requests) < count
}

// ReportRefused tells the coordinator that node refused a connection. The
// coordinator acts only on a refusal that it sees itself.
func (m *Machine) ReportRefused(node uint32) {
	m.send(&Message{To: m.member.target, Request: &Request{Kind: requestProbe, Node: node}})
}

func (m *member) sendNow() { m.sendTime = m.now }

// hasCoordinator reports whether a coordinator has been heard recently.
func (m *member) hasCoordinator() bool {
	return m.hasContact && m.now-m.contactTime < m.timing.lease/2
}

func (m *member) runTimers() {
	if m.hasEnded {
		return
	}
	m.releaseRedirects()
	if m.now >= m.sendTime {
		m.sendTime = m.now + m.getRenewalInterval()
		if m.id == 0 {
			firstDelay := m.timing.retry + scaleInterval(m.timing.renewal, m.EstimateClusterSize())
			if m.isWorker() {
				firstDelay = m.timing.heartbeat / 2
			}
			m.sendTime = m.now + m.sendBackoff.takeDelay(firstDelay, m.timing.renewal)
			m.sendToCoordinator(Message{Join: m.newJoinRequest(), NeedsAddressCheck: m.needsAddressCheck()})
		} else if stallDuration := m.config.GetStallDuration(); stallDuration < m.config.FailureTimeout {
			m.sendToCoordinator(Message{Renewal: m.newRenewal(stallDuration)})
		} else { // Without an ID it renews nothing, but its answer shows a death whose update was lost.
			m.sendToCoordinator(Message{Renewal: &renewal{Version: m.state.Version}})
		}
		for _, request := range m.requests {
			m.send(&Message{To: m.target, Request: request})
		}
	}
	m.wakeAt(m.sendTime)
}

func (m *member) newJoinRequest() *joinRequest {
	join := m.config.newJoinRequest()
	join.SavedEpoch, join.Predecessor, join.Stopped = m.savedEpoch, m.predecessor, m.config.ListStoppedIncarnations()
	pids, _ := m.config.ListSurvivingClients()
	join.RemovalEpoch, join.HasSurvivingClients = m.removalEpoch, len(pids) > 0
	join.HasRebooted, join.IsAddressVerified = m.config.HasRebooted || m.memberHost.IsOtherBoot(m.config.Host), m.isAddressVerified
	join.IsVirtual, join.Host = m.config.Host.IsVirtual, m.config.Host.GetID()
	m.offerSuccession(join)
	if m.isDuplicate || m.memberHost.IsOtherMachine(m.config.Host) {
		join.Stopped = nil
	}
	for _, peer := range m.listVoterPeers() {
		join.Lookups = append(join.Lookups, peer.Node)
	}
	return join
}

func (m *member) newRenewal(stallDuration time.Duration) *renewal {
	m.loopLag.addSample(m.now, stallDuration)
	report := m.config.GetLoadReport()
	report.Epoch = cmp.Or(report.Epoch, m.state.Epoch) // A node without an engine has nothing to recover.
	report.Unreachable = report.Unreachable[:min(len(report.Unreachable), maxUnreachableCount)]
	return &renewal{
		ID: m.id, SendTime: m.now, LeaseLeft: m.getReportedLease(),
		Term: m.targetTerm, Version: m.state.Version, Report: report, CapBytes: m.config.CapBytes,
		IsDraining: m.isDraining, IsLeaving: m.isLeaving, ReleasesPredecessor: m.releasesPredecessor,
		KeepsVote: m.shutdown.keepsVote, IsIdle: m.isIdle(), HasLostVote: m.hasLostVote,
		IsStalled: stallDuration > m.timing.renewal, HasDiskFault: m.getDiskFault() != nil,
		HasUnsavedState: !m.disk.isClean() && m.getDiskFault() == nil,
		PauseDuration:   m.pauseDuration, IsStarved: m.starvation.isStarved(m.now, m.config.FailureTimeout),
		Lag:        m.getLag(),
		OffersVote: m.offersVote, HasFalseFence: m.hasFalseFence, IsDrainForced: m.isDrainForced,
		IsEstablished:      m.now-m.joinedTime >= m.timing.heartbeat,
		FencingNodes:       slices.Sorted(maps.Values(m.runningJobs)),
		FencedIncarnations: m.fencedIncarnations,
		Service:            m.newServiceRequest(stallDuration), Suspects: m.listSuspects(),
	}
}

func (m *member) handleDisconnect(address string) {
	if address == m.target.Address && m.id != 0 {
		// The attempt to send shows whether the coordinator's process is gone.
		m.sendTime = min(m.sendTime, m.now+m.sendBackoff.takeDelay(m.timing.retry/4, m.timing.renewal))
	}
}

func (m *member) handleMessage(message *Message) {
	switch {
	case m.hasEnded:
	case message.Redirect != nil:
		m.handleRedirect(message.Redirect)
		if m.hasCoordinator() && (m.isWorker() || m.EstimateClusterSize() > smallClusterSize) { // The sender holds a slot for this node.
			m.reply(message, &Message{Arrival: &struct{}{}})
		} else if m.isWorker() && message.Redirect.Coordinator.Address != "" && !slices.Contains(m.search.redirectors, message.From.Address) {
			m.search.redirectors = append(m.search.redirectors, message.From.Address)
		}
	case message.Arrival != nil:
		delete(m.redirects.deadlines, message.Incarnation)
	case message.JoinReply != nil && message.JoinReply.Node != 0:
		m.noteContact(message.From, message.JoinReply.Term)
		m.adoptNumber(message.JoinReply.Node)
	case message.JoinReply != nil:
		m.noteContact(message.From, message.JoinReply.Term)
		if m.id == 0 { // else the reply is late
			m.joinWait = message.JoinReply.Reason
		}
		m.isDuplicate = m.isDuplicate || message.JoinReply.IsDuplicate
		if message.JoinReply.IsSuccessionRefused || m.isDuplicate {
			m.handleSuccessionRefusal()
		}
		if m.predecessor != message.JoinReply.Predecessor && message.JoinReply.Predecessor != 0 {
			m.predecessor = message.JoinReply.Predecessor
			m.sendNow()
		}
		if m.removalEpoch != message.JoinReply.RemovalEpoch && message.JoinReply.RemovalEpoch != 0 {
			m.removalEpoch = message.JoinReply.RemovalEpoch
			m.sendNow()
		}
	case message.Update != nil && message.Update.DeathCause != "" && message.ToIncarnation != 0:
		m.endIncarnation(message.Update.DeathCause)
	case message.Update != nil:
		m.noteContact(message.From, message.Update.Term)
		if message.From == m.target {
			m.noteVoterDaemon(message)
		}
		m.handleUpdate(message.Update, message.ToIncarnation != 0)
	case message.Response != nil && message.Response.Successor != 0:
		m.redirectFence(message.Response)
	case message.Response != nil:
		if m.CancelRequest(message.Response.ID) {
			m.output.Responses = append(m.output.Responses, *message.Response)
		}
	}
}

func (m *member) setTarget(peer replicated.Peer, term uint64) {
	m.target, m.targetTerm, m.sendBackoff = peer, term, backoff{}
	m.sendNow()
}

func (m *member) noteContact(from replicated.Peer, term uint64) {
	if term < m.targetTerm && m.hasCoordinator() {
		return
	}
	if term != m.targetTerm || from != m.target {
		m.setTarget(from, term)
	}
	if term != m.probing.reportedTerm {
		m.probing.reportedTerm = term
		m.sendSnapshot(from)
	}
	if !m.hasContact {
		m.firstContactTime = m.now
	}
	for _, address := range append(m.search.redirectors, m.search.address) { // An empty address gets no message.
		m.send(&Message{To: replicated.Peer{Address: address}, Arrival: &struct{}{}})
	}
	m.hasContact, m.contactTime, m.search = true, m.now, search{}
}

// handleUpdate accepts state from a coordinator of any term, because all of it is committed.
func (m *member) handleUpdate(u *update, isAddressed bool) {
	next := m.state
	if u.State != nil && (next == nil || u.State.Version > next.Version) {
		next = m.mirror.SetState(u.State)
	}
	changes := u.Changes
	for next != nil && len(changes) > 0 && changes[0].Version <= next.Version {
		changes = changes[1:]
	}
	if len(changes) > 0 && (next == nil || changes[0].Version > next.Version+1) {
		m.sendNow() // The renewal tells the coordinator which changes are missing.
	} else if len(changes) > 0 {
		if applied, err := m.mirror.ApplyChange(changes...); err != nil {
			m.logger.Error("dropped a malformed change", "error", err)
		} else {
			next = applied
		}
	}
	if next != m.state {
		m.state = next
		if !m.isWorker() || len(next.Voters) == 1 { // An only voter asks every member for its position.
			m.raiseWitnessRecord(store.WitnessRecord{Position: store.Position{Term: u.Term, Version: next.Version}})
		}
		m.adoptState(next)
	}
	if u.Grant != nil && isAddressed && m.id != 0 && !m.hasEnded && m.mayAcceptLease() {
		m.sendBackoff = backoff{}
		m.alignRenewal()
		m.acceptServiceLease(u.Grant)
		m.output.Load = &u.Grant.Load
		if deadline := min(u.Grant.SendTime, m.now) + m.timing.lease; deadline > m.leaseDeadline {
			if m.leaseDeadline != 0 && m.leaseDeadline <= u.Grant.SendTime {
				// The member is a suspect until it shows that it has kept running with the new lease.
				m.sendTime = min(m.sendTime, m.now+m.timing.heartbeat/2)
			}
			if m.leaseDeadline <= m.now && (m.leaseDeadline != 0 || m.config.HasRebooted) {
				m.outageDeadline = m.now + m.config.RestartTimeout
			}
			m.setLease(deadline)
		}
	}
}

// alignRenewal moves the next renewal to shortly before a quorum check, whose
// phase the grant has just shown. The coordinator then receives the renewals in
// a few bursts instead of waking for each, and answers them without delay.
func (m *member) alignRenewal() {
	lead := m.timing.heartbeat / 5
	aligned := m.now + m.timing.renewal - lead
	for aligned > m.sendTime+lead {
		aligned -= m.timing.heartbeat
	}
	if m.sendTime > m.now && aligned > m.now {
		m.sendTime = aligned
	}
}

// hasSteadyLease reports whether this node has a lease, and has not recently been suspended or rebooted.
func (m *member) hasSteadyLease() bool { return m.now < m.leaseDeadline && m.now >= m.outageDeadline }

func (m *member) setLease(deadline time.Duration) {
	m.leaseDeadline, m.output.Lease = deadline, &deadline
}

func (m *member) adoptState(next *replicated.State) {
	m.state = next
	m.saveHints()
	if appointment := replicated.FindVoterOfNode(slices.Concat(next.Voters, next.PreviousVoters),
		m.config.Node); appointment != nil {
		m.considerAppointment(appointment, next.Voters)
	} else {
		m.retireVoter(next.Version)
	}

	self := next.FindNode(m.config.Node)
	if self != nil && (self.Incarnation != m.config.Incarnation || m.id != 0 && self.ID != m.id) {
		self = nil
	}
	departed := next.FindDeparture(m.config.Node, m.config.Incarnation)
	switch {
	case self != nil && self.Stage != replicated.StageAlive:
		m.endIncarnation(self.Cause)
	case self != nil && m.id == 0 && len(next.Members) == 0: // A worker's first view needs a server.
	case self != nil:
		m.publishState(self.ID)
	case departed != nil:
		m.endIncarnation(departed.Cause)
	case m.id != 0:
		m.endIncarnation("it is no longer a member")
	}
}

func (m *member) saveHints() {
	var hints []replicated.Peer
	for _, v := range m.state.Voters {
		hints = append(hints, v.Peer)
	}
	isEpochDue := m.state.Epoch > m.savedEpoch && (!m.isWorker() || m.now >= m.epochSaveTime)
	if isEpochDue || !slices.Equal(hints, m.voterHints) {
		m.epochSaveTime = m.now + workerEpochSaveInterval
		m.disk.requestWrite()
	}
	m.savedEpoch, m.voterHints = max(m.savedEpoch, m.state.Epoch), hints
}

func (m *member) publishState(id view.MemberID) {
	if m.id == 0 {
		m.id, m.joinedTime, m.joinWait, m.sendBackoff = id, m.now, "", backoff{}
		m.sendNow()
		if m.provenance == store.ProvenanceCopied { // Whatever the copy lacks is from before this incarnation.
			m.provenance = store.ProvenanceUnknown
		}
		m.memberHost = m.config.Host
		m.disk.requestWrite()
		m.logger.Info("joined the cluster", "epoch", m.state.Epoch, "member_id", id, "node_number", m.config.Node)
	}
	if m.policyPaused != m.state.PolicyPaused {
		m.policyPaused, m.output.PolicyPaused = m.state.PolicyPaused, new(m.state.PolicyPaused)
	}
	previous, previousState := m.view, m.viewState
	switch m.viewState = m.state; {
	case previous == nil:
		m.view = m.mirror.AdvanceView(new(view.View))
		m.output.View = m.view
	case m.state.Epoch != previousState.Epoch || m.state.WorkerVersion != previousState.WorkerVersion:
		m.view = m.mirror.AdvanceView(previous)
		if m.view.Epoch != previous.Epoch || m.state.WorkerVersion != previousState.WorkerVersion {
			m.output.View = m.view
		}
		m.output.Events = append(m.output.Events, m.state.ListEvents(previousState.Version+1)...)
		if previous.FindMember(id).IsDemoted() != m.isDemoted() {
			m.logDemotion()
			m.sendNow() // It asks for its promotion, or for a service lease.
		}
	}
}

// endIncarnation takes an empty cause for a member that has left.
func (m *member) endIncarnation(cause string) {
	m.hasEnded = true
	m.setLease(0)
	if cause == "" && m.isLeaving {
		m.shutdown.isLingering = true
	} else {
		m.output.Death = fmt.Errorf("%w: %s", ErrDeclaredDead, cmp.Or(cause, "it was removed"))
	}
}

func (m *member) resetGeneration() {
	if m.id != 0 && !m.hasEnded {
		m.endIncarnation("an operator has recovered the cluster without it")
	}
	m.state, m.mirror = nil, replicated.Mirror{}
	m.target, m.targetTerm, m.hasContact = replicated.Peer{}, 0, false
	m.sendNow()
}
