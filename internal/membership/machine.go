package membership

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/detector"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/quorumfile"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// ErrDeclaredDead is wrapped by the error with which an incarnation ends.
var ErrDeclaredDead = errors.New("this incarnation was declared dead")

// Output is what the caller of Machine.Run must do and publish, in the order of the fields.
type Output struct {
	Messages []*Message
	// Write must be stored durably, and be answered with Machine.FinishWrite.
	Write *store.State
	// QuorumReads lists the nodes whose records in the quorum file must be passed to Machine.FinishQuorumRead.
	QuorumReads []uint32
	// QuorumUpdate must be applied to the quorum file, and be answered with Machine.FinishQuorumUpdate.
	QuorumUpdate *quorumfile.Update
	// StartedJobs must each be run and answered with Machine.FinishJob, also
	// after their Target.Incarnation has appeared in CanceledJobs.
	StartedJobs  []fence.Job
	CanceledJobs []uint64

	// View is a new view that contains this incarnation, or nil.
	View   *view.View
	Events []wire.MembershipEvent
	// Lease is the new lease deadline, or nil. It is zero once the lease has ended for good.
	Lease *time.Duration
	// ServiceLease is a new time before which no view demotes this member, or nil. It applies only after View.
	ServiceLease *time.Duration
	Load         *view.ClusterLoad
	PolicyPaused *bool
	Responses    []Response
	// IsSuccessionRefused is set once, if the node learns before it joins that it cannot be a successor.
	IsSuccessionRefused bool
	// HasLeft is set once, when the removal that Leave asked for is committed and the node may exit.
	HasLeft bool
	// Death is set once, when this incarnation learns that it was declared dead.
	Death error

	// Deadline is the time at which Run must be called again, if no input comes first.
	Deadline time.Duration
}

// Machine is the membership protocol of one incarnation. It is deterministic
// and is not safe for concurrent use. For each input the caller reads the
// clock after the input has arrived, then calls SetTime, the input's method
// and Run.
//
// Every Machine is a member. It may also be a voter: a restarted one is in
// catchUp, and then becomes a replica. The leading replica is the coordinator.
type Machine struct {
	config       Config
	timing       timing
	logger       *slog.Logger
	random       *rand.Rand
	now          time.Duration
	generation   uint32
	epochOffset  uint32
	output       Output
	loopback     []*Message
	disk         diskState
	quorumRecord quorumRecord
	// runDeadline is the last Output.Deadline.
	runDeadline time.Duration

	// clusterID is empty until the node has met a cluster. clusterMismatch describes the last node with another.
	clusterID, clusterMismatch string
	provenance                 store.Provenance
	shutdown                   shutdownState
	// hasLostVote is set once this incarnation has been replaced as a voter while it was a member.
	hasLostVote bool

	member      member
	probing     probing
	pings       []pendingPing
	catchUp     *catchUp
	replica     *replica
	coordinator *coordinator

	// idleLog is the log on disk while there is no replica.
	idleLog        *store.Log
	retiredVersion uint64
	logQueries     map[uint32]*Message
	// claims is immutable, and is on disk with diskID and claimedTerm. voterDaemons is indexed by node. See voterclaims.go.
	claims              []store.VoterClaim
	diskID, claimedTerm uint64
	voterDaemons        map[uint32]voterDaemon

	witness store.WitnessRecord
	// witnessQueries are unanswered, by their sender and the address that it used. termLimits is indexed by node.
	witnessQueries map[replicated.Peer]*Message
	termLimits     map[uint32]termLimit
	// ownAddresses has the advertised address and the seeds that have led to this node.
	ownAddresses map[string]bool
	// recoveredNode is store.State.RecoveredNode.
	recoveredNode uint32
	// Until witnessDeadline, a coordinator may serve because this node has witnessed its admission.
	witnessDeadline time.Duration
	// isAddressVerified is set by an address check. hasOriginalDisk says that the disk at the start was no copy.
	isAddressVerified, hasOriginalDisk bool
	// witnessedVersion is the latest version whose loss from this voter's disk would be detected.
	witnessedVersion uint64
	// witnessedSuccessors has, by node, the last incarnation that has succeeded a witnessed member.
	witnessedSuccessors map[uint32]uint64
	resumption          resumption
	lostPostFence       lostPostFence
	// restoredEpoch is store.State.RestoredEpoch, and memberHost is store.State.Host.
	restoredEpoch uint32
	memberHost    store.Host
	// acknowledgedPredecessor is the incarnation whose fence an operator has confirmed to this only voter, or zero.
	acknowledgedPredecessor uint64
	// peerEpochFloor is the highest epoch floor in the reports to this node's catch-up.
	peerEpochFloor uint32
	// Until peerServiceDeadline, another voter's report shows that the cluster was in steady service at this start.
	peerServiceDeadline time.Duration

	// addresses and voterRoutes hold the latest addresses heard for servers and
	// voter IDs. They supersede the stored ones, which a restart can outdate.
	addresses   map[uint32]string
	voterRoutes map[uint64]replicated.Peer
	// maxJoinerNode is the highest node number in the join requests of the period that ends at joinerDeadline.
	maxJoinerNode  int
	joinerDeadline time.Duration
	// runningJobs has the node of each incarnation for which a fence.Job is unanswered.
	runningJobs map[uint64]uint32
	// inheritedJobs has those of an earlier term that are not canceled. See inheritedjobs.go.
	inheritedJobs map[uint64]bool
	// fencedIncarnations lists the dead members whose agents have succeeded on this node. Messages share its elements.
	fencedIncarnations []uint64
	unfenced           unfencedIndex
}

// NewMachine returns the machine of a node whose disk holds stored, which is
// nil for an empty disk. seed determines all of its random choices.
func NewMachine(config Config, stored *store.State, seed uint64, now time.Duration) (*Machine, error) {
	config = config.ApplyDefaults()
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if stored == nil {
		stored = &store.State{Node: config.Node}
	}
	if config.IsNodeAutomatic {
		config.Node = stored.Node
	}
	if err := stored.CheckOwner(config.Node); err != nil {
		return nil, err
	}
	m := &Machine{
		config: config, timing: newTiming(config.FailureTimeout), logger: config.Logger,
		random: rand.New(rand.NewPCG(seed, config.Incarnation)), now: now, runDeadline: now,
		clusterID: stored.ClusterID, provenance: stored.Provenance,
		hasOriginalDisk: stored.Provenance >= store.ProvenanceClosed,
		generation:      stored.Generation, recoveredNode: stored.RecoveredNode, epochOffset: stored.EpochOffset,
		idleLog: stored.Log, retiredVersion: stored.RetiredVersion,
		claims: stored.Claims, diskID: stored.DiskID, voterDaemons: map[uint32]voterDaemon{},
		restoredEpoch: stored.RestoredEpoch, memberHost: stored.Host, witnessedSuccessors: map[uint32]uint64{},
		logQueries: map[uint32]*Message{}, addresses: map[uint32]string{},
		voterRoutes: map[uint64]replicated.Peer{}, runningJobs: map[uint64]uint32{}, inheritedJobs: map[uint64]bool{},
		witness: stored.Witness, witnessQueries: map[replicated.Peer]*Message{}, termLimits: map[uint32]termLimit{},
		quorumRecord: newQuorumRecord(config.HasQuorumFile, stored),
		ownAddresses: map[string]bool{config.Address: true},
		probing:      probing{prober: detector.NewProber(config.FailureTimeout)},
	}
	m.member = member{
		Machine: m, startTime: now, savedEpoch: stored.Epoch, voterHints: stored.Voters,
		redirects: redirectQueue{deadlines: map[uint64]time.Duration{}},
	}
	if stored.Provenance == store.ProvenanceCopied { // The copy may lack a death, or later clients.
		m.member.handleSuccessionRefusal()
	}
	if m.isWorker() && stored.Log != nil && !m.hasRetired(stored.Log.VoterID) {
		return nil, fmt.Errorf(`role is "worker", and node %d is a voter: start it as a server, and drain it first`, config.Node)
	}
	if stored.Log == nil && !m.isWorker() { // The nodes of a large cluster start together, above all when it is new.
		spread := m.timing.renewal
		if stored.Generation == 0 {
			spread *= 4
		}
		m.member.sendTime = now + m.drawDuration(scaleInterval(spread, m.EstimateClusterSize()))
	}
	if stored.Log != nil { // An earlier release stores no ClaimedTerm.
		m.claimedTerm = cmp.Or(stored.ClaimedTerm, stored.Log.Term)
	}
	if stored.Log != nil && !m.hasRetired(stored.Log.VoterID) {
		m.startCatchUp(replicated.Voter{Peer: m.getPeer(), ID: stored.Log.VoterID}, nil)
	}
	return m, nil
}

// SetTime advances the machine's clock to now.
func (m *Machine) SetTime(now time.Duration) {
	m.noteTimerDelay(now, now-m.runDeadline)
	if delay := now - m.runDeadline; delay > m.timing.maxLoopDelay && delay <= m.config.FailureTimeout/2 {
		m.notePause(now, delay)
	}
	if now-m.runDeadline > m.timing.maxLoopDelay && m.coordinator != nil {
		m.coordinator.workers.resumeTime = now
	}
	m.now, m.runDeadline = max(m.now, now), math.MaxInt64
}

// notePause records that the daemon has not run for duration, which is too short for a failure, until endTime.
func (m *Machine) notePause(endTime, duration time.Duration) {
	m.member.pauseDuration += endTime - m.now
	if c := m.coordinator; c != nil {
		for id, contact := range c.voterContacts {
			contact.time += duration // They were not asked meanwhile.
			c.voterContacts[id] = contact
		}
	}
	if r := m.replica; r != nil && r.leaderTerm != 0 && endTime-duration > r.minQuorumDeadline {
		r.minQuorumDeadline = endTime + m.timing.election
	}
}

// Receive handles a message from another node.
func (m *Machine) Receive(message *Message) {
	if message.From.Node != m.config.Node || message.Incarnation != m.config.Incarnation {
		m.dispatch(message)
	} else if slices.Contains(m.config.Seeds, message.To.Address) || message.Probe != nil {
		m.ownAddresses[message.To.Address] = true // It is another name of this node.
	}
}

// ReceiveBacklog handles messages of one sender, oldest first, and skips those that a later one replaces.
// The first has waited for inputDelay behind those of other senders, so a coordinator takes no shorter silence for a failure.
func (m *Machine) ReceiveBacklog(messages []*Message, inputDelay time.Duration) {
	if m.coordinator != nil {
		m.coordinator.noteInputDelay(inputDelay)
	}
	for index, message := range messages {
		if !slices.ContainsFunc(messages[index+1:], func(later *Message) bool { return later.Replaces(message) }) {
			m.Receive(message)
		}
	}
}

// HandleDisconnect reports that a connection to address broke or could not be made.
func (m *Machine) HandleDisconnect(address string) {
	m.member.handleDisconnect(address)
	if m.coordinator != nil {
		m.coordinator.handleDisconnect(address)
	}
}

// HandleRefusal reports that address refused a connection attempt that began at dialTime.
func (m *Machine) HandleRefusal(address string, dialTime time.Duration) {
	m.member.skipSearchTarget(address)
	m.removePendingExits(address)
	if m.replica != nil {
		m.replica.handleRefusal(address)
	}
	if m.coordinator != nil {
		m.coordinator.handleRefusal(address)
	}
	if m.probing.prober.RecordRefusal(address, dialTime) {
		m.sendProbeReport()
	}
}

// Run does the work that is due and returns everything that is new since the last call.
func (m *Machine) Run() Output {
	for isActive := true; isActive; {
		m.output.Deadline = math.MaxInt64
		if m.catchUp != nil {
			m.catchUp.runTimers()
		}
		if m.replica != nil {
			m.replica.runTimers()
		}
		if m.coordinator != nil {
			m.coordinator.runTimers()
			m.coordinator.silences.runTimers()
		}
		m.runShutdownTimers()
		m.member.runTimers()
		m.sendProbes()
		m.runPingTimers()

		isActive = len(m.loopback) > 0
		for len(m.loopback) > 0 {
			message := m.loopback[0]
			m.loopback = m.loopback[1:]
			m.dispatch(message)
		}
		for m.replica != nil && m.replica.processReady() {
			isActive = true
		}
	}
	m.superviseInheritedJobs()
	m.superviseQuorumRecord()
	m.answerLogQueries()
	m.answerWitnessQueries()
	m.startWrite()
	output := m.output
	m.output, m.runDeadline = Output{}, max(output.Deadline, m.now)
	return output
}

func (m *Machine) dispatch(message *Message) {
	if message.To.Node != 0 && message.To.Node != m.config.Node ||
		message.ToIncarnation != 0 && message.ToIncarnation != m.config.Incarnation &&
			(message.Probe == nil || message.Probe.ID == addressProbeID || !m.member.isUnheardSuccessor(message.ToIncarnation)) {
		return
	}
	if m.refuseGeneration(message) || !m.acceptCluster(message) {
		return
	}
	if m.compareGeneration(message) > 0 && !m.repeatRecovery(message) {
		m.adoptGeneration(message.Generation, message.RecoveredNode, message.EpochOffset)
	}
	if message.From.Node != m.config.Node {
		if message.Role == view.RoleServer {
			m.addresses[message.From.Node] = message.From.Address
		}
		if message.Role == view.RoleServer && message.Join != nil {
			m.noteJoiner(message.From.Node)
		}
		if m.catchUp != nil {
			m.catchUp.noteEarlierGeneration(message)
		}
		if m.catchUp != nil && m.compareGeneration(message) == 0 {
			m.catchUp.noteMemberMessage(message)
		}
	}
	if m.compareGeneration(message) == 0 {
		m.raiseRestoredEpoch(message.RestoredEpoch)
	}
	if message.NeedsAddressCheck {
		m.sendAddressCheck(message)
	}
	switch {
	case message.AddressCheck != nil:
		m.handleAddressCheck()
	case m.compareGeneration(message) < 0:
		m.member.sendRedirect(message)
	case message.Raft != nil:
		m.handleRaftMessage(message)
	case (message.LogQuery != nil || message.WitnessQuery != nil) && m.refuseSecondVoter(message):
	case message.VoterConflict != nil:
		m.handleVoterConflict(message)
	case message.LogQuery != nil:
		m.handleLogQuery(message)
	case message.LogReport != nil:
		if m.catchUp != nil && message.ToIncarnation != 0 {
			m.catchUp.handleReport(message.From, message.LogReport)
		}
	case message.WitnessQuery != nil:
		m.handleWitnessQuery(message)
	case message.WitnessReport != nil:
		m.handleWitnessReport(message)
	case message.Probe != nil:
		m.answerProbe(message)
	case message.ProbeAnswer != nil && message.ProbeAnswer.ID == addressProbeID:
		if m.coordinator != nil {
			m.coordinator.handleAddressProof(message)
		}
	case message.ProbeAnswer != nil:
		m.probing.prober.RecordAnswer(m.now, message.ProbeAnswer.ID)
	case message.ProbeRequest != nil:
		m.handleProbeRequest(message)
	case message.ProbeReport != nil:
		if m.coordinator != nil {
			m.coordinator.handleProbeReport(message)
		}
	case m.handleSilenceMessage(message):
	case message.Update != nil && m.isSuperseded(message, message.Update.Term):
	case message.Join == nil && message.Renewal == nil && message.Request == nil:
		m.member.handleMessage(message)
	case m.coordinator != nil:
		m.coordinator.handleMessage(message)
	default:
		m.member.sendRedirect(message)
	}
}

func (m *Machine) handleRaftMessage(message *Message) {
	decoded, err := decodeRaftMessage(message.Raft.Data)
	if err != nil {
		m.logger.Warn("dropped a malformed Raft message", "from_node", message.From.Node, "error", err)
		return
	}
	if m.isSuperseded(message, decoded.GetTerm()) || !m.acceptRaftSender(message, decoded.GetFrom()) {
		return
	}
	m.voterRoutes[decoded.GetFrom()] = message.From
	if m.replica == nil || m.replica.id != decoded.GetTo() {
		addressed := &replicated.Voter{Peer: message.To, ID: decoded.GetTo(), Incarnation: message.Raft.Appointee}
		m.considerAppointment(addressed, []replicated.Voter{{Peer: message.From, ID: decoded.GetFrom()}})
	}
	if m.replica != nil && m.replica.id == decoded.GetTo() {
		m.replica.stepMessage(decoded, message.Incarnation)
	}
}

// adoptGeneration discards everything from before a recovery of the cluster, except the saved epoch.
func (m *Machine) adoptGeneration(generation, recoveredNode, epochOffset uint32) {
	m.stopCoordinator()
	m.recoveredNode, m.epochOffset, m.witnessDeadline = recoveredNode, epochOffset, 0
	m.generation, m.replica, m.catchUp, m.idleLog, m.retiredVersion = generation, nil, nil, nil, 0
	m.witness, m.resumption, m.quorumRecord.staleLog = store.WitnessRecord{}, resumption{}, nil
	m.probing = probing{prober: detector.NewProber(m.config.FailureTimeout)}
	m.claims, m.diskID, m.claimedTerm, m.restoredEpoch = nil, 0, 0, 0
	clear(m.voterDaemons)
	clear(m.voterRoutes)
	clear(m.termLimits)
	clear(m.witnessQueries)
	m.member.resetGeneration()
	m.disk.requestWrite()
}

func (m *Machine) isWorker() bool { return m.config.Role == view.RoleWorker }

func (m *Machine) getPeer() replicated.Peer {
	return replicated.Peer{Node: m.config.Node, Address: m.config.Address}
}

func (m *Machine) send(message *Message) {
	message.ClusterID, message.EpochOffset, message.RestoredEpoch = m.clusterID, m.epochOffset, m.restoredEpoch
	message.RecoveredNode = m.recoveredNode
	message.Generation, message.From, message.Incarnation, message.Role = m.generation, m.getPeer(), m.config.Incarnation, m.config.Role
	switch {
	case message.To.Address == "" || message.To.Address == m.config.Address && message.RequiresDial:
	case message.To.Address == m.config.Address:
		m.loopback = append(m.loopback, message)
	default:
		m.output.Messages = append(m.output.Messages, message)
	}
}

// sendToNode sends message to the stored address of peer and to the one last heard.
func (m *Machine) sendToNode(peer replicated.Peer, message Message) {
	if heard := m.addresses[peer.Node]; heard != "" && heard != peer.Address {
		duplicate := message
		duplicate.To = replicated.Peer{Node: peer.Node, Address: heard}
		m.send(&duplicate)
	}
	message.To = peer
	m.send(&message)
}

func (m *Machine) reply(request, response *Message) {
	response.To, response.ToIncarnation = request.From, request.Incarnation
	m.send(response)
}

// wakeAt may be called only from runTimers, which Run repeats until nothing changes.
func (m *Machine) wakeAt(deadline time.Duration) {
	m.output.Deadline = min(m.output.Deadline, deadline)
}

func (m *Machine) drawDuration(limit time.Duration) time.Duration {
	if limit == 0 {
		return 0
	}
	return time.Duration(m.random.Int64N(int64(limit)))
}

func (m *Machine) exportLog() *store.Log {
	if m.replica != nil {
		return m.replica.storage.ExportLog(m.replica.id)
	}
	return m.idleLog
}

// requireSuccess panics on an error that only a violated invariant can cause.
func requireSuccess(err error) {
	if err != nil {
		panic(fmt.Sprintf("membership: %v", err))
	}
}
