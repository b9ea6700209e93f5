package detector

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// Member describes a live member.
type Member struct {
	Target
	Node           uint32
	FailureTimeout time.Duration
	Rack, Site     string
}

// Renewal is what a member says about itself when it renews its lease.
type Renewal struct {
	// HasLease shows that the coordinator's replies arrive.
	HasLease bool
	// IsStalled is set if the member's event loop is behind, which its peers take for a broken link.
	IsStalled bool
	// IsStarved is set if the member's daemon has repeatedly waited for a processor.
	IsStarved bool
	// Lag is the mean time for which the daemon was recently behind with its work.
	Lag time.Duration
	// MasterRate and ClientRate are those of its view.LoadReport.
	MasterRate, ClientRate int64
	// IsDraining is set if the member asks for a drain, and IsDrained if the view has it draining.
	IsDraining, IsDrained bool
	HeldLocks             int64
	// PauseDuration is the sum of the daemon's pauses of up to half its failure timeout. They are no outages.
	PauseDuration time.Duration
	// Unreachable lists the peers that acknowledge no lock traffic.
	Unreachable []view.MemberID
}

// Voter is a node of the Raft group. It need not be a member.
type Voter struct {
	Node uint32
	// CanLead is set if the voter answers the coordinator, and could take over from it.
	CanLead bool
}

// Death is the verdict on one member.
type Death struct {
	ID    view.MemberID
	Cause string
	// UnreachedNodes lists the nodes that the member's successor must reach before it is admitted.
	UnreachedNodes []uint32
}

// Request replaces the targets of the Prober on Node, which answers with its results.
type Request struct {
	Node    uint32   `json:"-"`
	Targets []Target `json:"targets,omitempty"`
	// LinkEnd is the other end of the node's suspected link, or zero. Only that target needs the costly evidence of a firewall.
	LinkEnd view.MemberID `json:"link_end,omitempty"`
	// Snapshot is empty unless Node is a voter.
	Snapshot Snapshot `json:"snapshot,omitzero"`
}

// Decision is what the caller of Evaluate must do, in the order of the fields.
type Decision struct {
	Deaths   []Death
	Requests []Request
	// Successor is the voter to which the coordinator must hand over for HandoverReason, or zero.
	Successor      uint32
	HandoverReason string
	// SlowNodes lists the servers for which NeedsDrain has just become true.
	SlowNodes []uint32
	// NeedsSpareVoter says that the faulty end of a broken link stays, because the quorum needs it.
	NeedsSpareVoter bool
	// Deadline is the time at which Evaluate must be called again, if no quorum check comes first.
	Deadline time.Duration
}

// memberState is what a Detector knows about a live member. Its times are readings of the quorum clock.
type memberState struct {
	Member
	workerState
	lagState
	renewal Renewal
	// leaseTime is when the member last showed a lease. hasShownLease is set if that was to this coordinator.
	leaseTime     time.Duration
	hasShownLease bool
	// restoredAge is the time without a lease that earlier terms have counted.
	restoredAge  time.Duration
	isInSnapshot bool
	// downtime rises while the member is a suspect that most observers miss. It falls at a quarter of that rate
	// while the member is no suspect and no recovery waits.
	downtime time.Duration
	// leaseDowntime is the downtime at leaseTime.
	leaseDowntime time.Duration
	// outageEnd is the end of the last outage, and pendingOutageEnd that of the present suspicion's. Each may be noOutage.
	outageEnd, pendingOutageEnd time.Duration
	// Until sparedDeadline, the member is on the side of a partition that a verdict has spared.
	sparedDeadline time.Duration
	// isRefused is set if the member's address has refused a connection since leaseTime.
	isRefused bool
	// restartAge is the age at which the time for a restart ends, or zero if no term has seen such a refusal.
	restartAge time.Duration
	// isReplaceable gives the member's daemon its failure timeout to restart.
	isReplaceable bool
	// steadyTime ends the period in which a failed probe of the member says nothing about the prober.
	steadyTime time.Duration
	// isMissed is set while other voters reach the suspect and the coordinator does not. It was set at missTime.
	isMissed bool
	missTime time.Duration
	// briefMissDeadline is two failure timeouts after the coordinator last lost a probe that another voter did not.
	briefMissDeadline time.Duration
	// formerCoordinator is the first node that has handed over because it missed the suspect, or zero.
	formerCoordinator uint32
	// isLateWithOthers is set if the suspect was part of a mass failure.
	isLateWithOthers bool
	// No renewal of the member counts as a return from an overload before nextReturnTime.
	nextReturnTime time.Duration
	// repeatDeadline is one failure timeout after the member's return from a mass failure.
	repeatDeadline time.Duration
}

// report holds the latest results of one node's Prober.
type report struct {
	receiptTime time.Duration
	// rawResults decide about suspects. results, for all other rules, lack the rounds up to the end of each outage.
	rawResults, results map[view.MemberID]*Result
}

// Detector is the failure detector of one coordinator's term. It is not safe for concurrent use.
type Detector struct {
	self   uint32
	timing timing
	clock  quorumClock

	// members has the servers, sorted by ID. byID also has the workers.
	members []*memberState
	workers workerSet
	byID    map[view.MemberID]*memberState
	byNode  map[uint32]*memberState
	links   map[[2]view.MemberID]*linkState
	// reports and probingNodes, whose last Request was not empty, are indexed by node.
	reports      map[uint32]report
	probingNodes map[uint32]bool

	// voters, isRecovering and quorumTime, a reading of clock, are those of the latest call of Evaluate.
	voters       []Voter
	isRecovering bool
	quorumTime   time.Duration
	// deathTimes has the recent deaths. A mass failure is not judged before returnDeadline, and links count as
	// congested until congestionDeadline. All three are readings of clock.
	deathTimes                         []time.Duration
	returnDeadline, congestionDeadline time.Duration
	// excessTime is the last reading of clock at which the suspects exceeded the memory reserve.
	excessTime time.Duration
	overload   overloadState
	backlog    inputBacklog
	// healthyTime is the last reading of clock at which the coordinator was neither slow nor lossy.
	healthyTime time.Duration
	// No Request is repeated before requestTime, and no handover before handoverTime.
	requestTime, handoverTime time.Duration
}

// New returns the Detector of the coordinator on node self, whose term starts at now.
func New(self uint32, failureTimeout, now time.Duration) *Detector {
	intervals := newTiming(failureTimeout)
	return &Detector{
		self: self, timing: intervals, clock: quorumClock{timing: intervals, checkTime: now},
		byID: map[view.MemberID]*memberState{}, links: map[[2]view.MemberID]*linkState{},
		byNode: map[uint32]*memberState{}, reports: map[uint32]report{}, probingNodes: map[uint32]bool{},
	}
}

// AddMember starts to monitor member, as if it had just shown a lease.
func (d *Detector) AddMember(now time.Duration, member Member) {
	added := &memberState{Member: member, leaseTime: d.clock.getTime(now), outageEnd: noOutage, pendingOutageEnd: noOutage}
	if d.byID[member.ID], d.byNode[member.Node] = added, added; member.IsWorker {
		d.workers.addWorker(added)
	} else {
		d.members = slices.Insert(d.members, searchMember(d.members, member.ID), added)
	}
}

// RemoveMember forgets a member that has left or is dead. Evaluate itself removes those that it declares dead.
func (d *Detector) RemoveMember(id view.MemberID) {
	m := d.byID[id]
	switch {
	case m == nil:
		return
	case m.IsWorker:
		d.workers.removeWorker(m)
	default:
		d.members = slices.DeleteFunc(d.members, func(other *memberState) bool { return other == m })
	}
	if d.byNode[m.Node] == m {
		delete(d.byNode, m.Node)
	}
	delete(d.byID, id)
	maps.DeleteFunc(d.links, func(ends [2]view.MemberID, _ *linkState) bool { return ends[0] == id || ends[1] == id })
}

// RecordRenewal records a renewal of the member with the given id.
func (d *Detector) RecordRenewal(now time.Duration, id view.MemberID, renewal Renewal) {
	m, quorumTime := d.byID[id], d.clock.getTime(now)
	if m == nil {
		return
	}
	pauseDuration := max(0, renewal.PauseDuration-m.renewal.PauseDuration)
	m.downtime, m.renewal = max(0, m.downtime-pauseDuration), renewal
	d.noteLateRenewal(m, quorumTime)
	d.continueDrain(m, quorumTime)
	d.finishOutage(m, pauseDuration >= newTiming(m.FailureTimeout).round)
	if !renewal.HasLease && !d.isCoordinatorLate(now) {
		return
	}
	if m.isLateWithOthers && m.IsWorker {
		d.noteWorkerReturn(m, quorumTime)
	} else if m.isLateWithOthers {
		d.returnDeadline, m.repeatDeadline = quorumTime+d.timing.timeout/2, quorumTime+d.timing.timeout
	}
	m.leaseTime, m.restoredAge, m.restartAge, m.hasShownLease = quorumTime, 0, 0, true
	m.isRefused, m.isMissed, m.isLateWithOthers, m.mayBeCutOff, m.formerCoordinator = false, false, false, false, 0
	m.leaseDowntime = m.downtime
}

// DeferSuspicion discards this term's count of a member that cannot be expected to renew yet,
// unless it is a suspect already.
func (d *Detector) DeferSuspicion(now time.Duration, id view.MemberID) {
	if m := d.byID[id]; m != nil && !d.isSuspect(m) {
		m.leaseTime = d.clock.getTime(now) - m.restoredAge
	}
}

// ResetSuspicion is DeferSuspicion for a member that is known to run. It also discards the count of earlier terms.
func (d *Detector) ResetSuspicion(now time.Duration, id view.MemberID) {
	if m := d.byID[id]; m != nil {
		m.restoredAge = 0
		d.DeferSuspicion(now, id)
	}
}

// ClearSuspicion discards the count of a member whose silence is expected, even if it is a suspect already.
func (d *Detector) ClearSuspicion(now time.Duration, id view.MemberID) {
	if m := d.byID[id]; m != nil {
		m.leaseTime, m.restoredAge, m.downtime = d.clock.getTime(now), 0, 0
	}
}

// RecordRefusal makes a suspect of a member whose address has refused the coordinator's connection.
func (d *Detector) RecordRefusal(now time.Duration, id view.MemberID) {
	if m := d.byID[id]; m != nil && !m.isRefused {
		m.isRefused, d.requestTime = true, 0
		intervals := newTiming(m.FailureTimeout)
		m.restartAge = cmp.Or(m.restartAge, min(d.clock.getTime(now)-m.leaseTime, intervals.suspicion)+intervals.restart)
	}
}

// SetReplaceable says whether the member with the given id can have a successor at present.
func (d *Detector) SetReplaceable(id view.MemberID, isReplaceable bool) {
	if m := d.byID[id]; m != nil {
		m.isReplaceable = isReplaceable
	}
}

// RecordResults records the answer of node to a Request.
func (d *Detector) RecordResults(now time.Duration, node uint32, results []Result) {
	received := report{
		receiptTime: now, rawResults: make(map[view.MemberID]*Result, len(results)),
		results: d.excludeOutages(d.clock.getTime(now), node, results),
	}
	for index := range results {
		received.rawResults[results[index].ID] = &results[index]
	}
	d.reports[node] = received
}

// RecordQuorum records the success of a quorum check that began at startTime.
func (d *Detector) RecordQuorum(startTime time.Duration) { d.clock.recordCheck(startTime) }

// Evaluate applies the rules. Call it at least once for each quorum check. voters includes the coordinator.
// isRecovering is set while the members wait for the recovery of a dead one.
func (d *Detector) Evaluate(now time.Duration, voters []Voter, isRecovering bool) Decision {
	decision := Decision{Deadline: math.MaxInt64}
	d.clock.detectStop(now)
	elapsed := d.clock.getTime(now) - d.quorumTime
	d.voters, d.isRecovering, d.quorumTime = voters, isRecovering, d.quorumTime+elapsed
	maps.DeleteFunc(d.reports, func(_ uint32, r report) bool { return now-r.receiptTime > d.timing.suspicion })

	d.backlog.expire(now)
	suspects, observers := d.updateSuspects(elapsed), d.ListObservers()
	workerSuspects := d.updateWorkerSuspects()
	d.updateOverload()
	d.updateSlowServers(&decision)
	d.updateLinks(elapsed)
	links := d.selectLinks()
	d.updateCongestion(links)
	if d.clock.isRunning(now) {
		d.evaluateSuspects(now, elapsed, suspects, observers, &decision)
		d.evaluateWorkers(now, workerSuspects, observers, &decision)
		if d.isOverloaded() {
			d.healthyTime = d.quorumTime // The overload explains its delays and losses.
		} else {
			d.planHandover(now, d.judgeLinks(links, &decision), &decision)
		}
	} else if d.hasFasterCandidate() && !d.isOverloaded() { // Its lag may keep every quorum check from being recent.
		d.planHandover(now, false, &decision)
	}
	if remaining := d.timing.firstRenewal - d.quorumTime; remaining > 0 {
		decision.Deadline = min(decision.Deadline, now+remaining)
	}
	// The term may end at any time. The voters must have each count by then, and keep it until the death is in their logs.
	hasNewCounts := d.updateSnapshotMembers() && d.quorumTime < d.timing.suspicion
	if (now >= d.requestTime || hasNewCounts) && len(decision.Deaths) == 0 || decision.Successor != 0 {
		d.requestTime = now + d.timing.round/2
		decision.Requests = d.listRequests(slices.Concat(suspects, d.workers.probed), observers, links)
	}
	return decision
}

func (d *Detector) declareDeath(death Death, decision *Decision) {
	decision.Deaths = append(decision.Deaths, death)
	if !d.byID[death.ID].IsWorker {
		d.deathTimes = append(d.deathTimes, d.quorumTime)
	}
	d.RemoveMember(death.ID)
}

func (d *Detector) isVoter(node uint32) bool {
	return slices.ContainsFunc(d.voters, func(v Voter) bool { return v.Node == node })
}

// listRequests has the observers probe the suspects, and the ends of links each other and further peers.
// It returns nothing in a healthy cluster.
func (d *Detector) listRequests(suspects []*memberState, observers []uint32, links []*linkState) []Request {
	targets, linkEnds := map[uint32][]*memberState{}, map[uint32]view.MemberID{}
	for node := range d.probingNodes {
		targets[node] = nil
	}
	for _, node := range observers {
		targets[node] = slices.Clone(suspects)
	}
	for _, link := range links {
		if first, second := d.byID[link.Ends[0]], d.byID[link.Ends[1]]; first != nil && second != nil {
			var peers []*memberState
			if d.needsFurtherPeers(link, len(links)) {
				peers = d.samplePeers()
			}
			targets[first.Node] = slices.Concat(targets[first.Node], []*memberState{second}, peers)
			targets[second.Node] = slices.Concat(targets[second.Node], []*memberState{first}, peers)
			linkEnds[first.Node], linkEnds[second.Node] = second.ID, first.ID
		}
	}
	var requests []Request
	snapshot := d.newSnapshot()
	for _, node := range slices.Sorted(maps.Keys(targets)) {
		request := Request{Node: node, Targets: d.listTargets(targets[node]), LinkEnd: linkEnds[node]}
		if d.isVoter(node) {
			request.Snapshot = snapshot
		}
		if len(request.Targets)+len(request.Snapshot.Members)+len(request.Snapshot.Links) > 0 {
			d.probingNodes[node] = true
			requests = append(requests, request)
		} else if d.probingNodes[node] {
			delete(d.probingNodes, node)
			requests = append(requests, request)
		}
	}
	return requests
}

// listTargets returns each of members that is alive once.
func (d *Detector) listTargets(members []*memberState) (targets []Target) {
	isListed := map[view.MemberID]bool{}
	for _, m := range members {
		if !isListed[m.ID] && d.byID[m.ID] != nil {
			targets, isListed[m.ID] = append(targets, m.Target), true
		}
	}
	return targets
}
