package membership

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/detector"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// This file connects package detector to the messages: every node's Prober, and the coordinator's Detector.

// probing is a node's part in failure detection.
type probing struct {
	prober *detector.Prober
	// request is the latest probe request, or nil. It arrived at requestTime.
	request     *Message
	requestTime time.Duration
	// linkEnd is that of the latest request.
	linkEnd view.MemberID
	// reportedTerm is that of the last coordinator for which sendSnapshot was called.
	reportedTerm uint64
}

func (m *Machine) handleProbeRequest(message *Message) {
	p := &m.probing
	isFromEarlierTerm := p.request != nil && message.ProbeRequest.Term < p.request.ProbeRequest.Term
	if isFromEarlierTerm && m.now-p.requestTime < m.timing.election {
		return
	}
	p.request, p.requestTime, p.linkEnd = message, m.now, message.ProbeRequest.LinkEnd
	p.prober.SetTargets(m.now, message.ProbeRequest.Targets)
	m.sendProbeReport()
}

func (m *Machine) sendProbeReport() {
	m.reply(m.probing.request, &Message{ProbeReport: &probeReport{Results: m.probing.prober.ListResults()}})
}

// sendSnapshot passes this voter's counts to a new coordinator, which may have restarted or missed them.
func (m *Machine) sendSnapshot(coordinator replicated.Peer) {
	if report := m.newSnapshotReport(); len(report.Snapshot.Members)+len(report.Snapshot.Links) > 0 {
		report.Results = m.probing.prober.ListResults()
		m.send(&Message{To: coordinator, ProbeReport: &report})
	}
}

// newSnapshotReport returns the counts in the latest request, unless they are too old to mean anything.
func (m *Machine) newSnapshotReport() probeReport {
	p := &m.probing
	if p.request == nil || m.now-p.requestTime >= 2*m.config.FailureTimeout {
		return probeReport{}
	}
	return probeReport{Snapshot: p.request.ProbeRequest.Snapshot, SnapshotAge: m.now - p.requestTime}
}

func (m *Machine) sendProbes() {
	targets, deadline := m.probing.prober.TakeDueTargets(m.now)
	for _, target := range targets {
		if target.ID == m.probing.linkEnd && !target.IsWorker && !m.isWorker() { // It decides only between two servers.
			m.probing.prober.SetBlockedLocally(target.ID, m.config.IsBlockedLocally(target.Address))
			m.probing.prober.ExamineSilence(target.ID, m.config.ExamineHandshakes)
		}
		m.sendProbe(target)
	}
	m.wakeAt(deadline)
}

func (m *Machine) sendProbe(target detector.Target) {
	peer := replicated.Peer{Address: target.Address}
	m.send(&Message{To: peer, ToIncarnation: target.Incarnation, Probe: &probe{ID: target.ID}})
}

// answerProbe answers only while the event loop makes progress.
func (m *Machine) answerProbe(message *Message) {
	if message.Probe.ID == addressProbeID && message.To.Address == m.config.Address {
		m.isAddressVerified = true
	}
	if m.config.GetStallDuration() <= m.timing.renewal {
		m.reply(message, &Message{ProbeAnswer: message.Probe})
	}
}

func newProbeTarget(r *replicated.Record) detector.Target {
	return detector.Target{ID: r.ID, Address: r.Address, Incarnation: r.Incarnation, IsWorker: r.IsWorker()}
}

// restoreSuspicions continues the counts of the previous coordinator.
func (c *coordinator) restoreSuspicions(report *probeReport) {
	c.detector.Restore(c.now, report.Snapshot, report.SnapshotAge)
	if len(report.Snapshot.Members) > 0 {
		c.planSoon(c.now)
	}
}

func (c *coordinator) handleProbeReport(message *Message) {
	node, results := message.From.Node, message.ProbeReport.Results
	if join := c.joins[node]; join != nil && join.Incarnation == message.Incarnation {
		join.probeResults = results
	}
	c.restoreSuspicions(message.ProbeReport)
	c.detector.RecordResults(c.now, node, results)
	isDecisive := func(result detector.Result) bool { // Some worker always fails, and can wait for the next quorum check's plan.
		_, isServer := replicated.SearchMember(c.getState().Members, result.ID)
		return isServer && (result.IsRefused || c.detector.IsOverdue(result.ID))
	}
	if slices.ContainsFunc(results, isDecisive) {
		c.planSoon(c.now)
	}
}

func (c *coordinator) noteInputDelay(delay time.Duration) {
	if delay > c.timing.maxLoopDelay {
		c.workers.resumeTime = c.now
		c.detector.RecordInputDelay(c.now, delay)
	}
}

func (c *coordinator) detectFailures() {
	current := c.getState()
	for member := range current.AllRecords() {
		c.detector.SetReplaceable(member.ID, isReplaceable(member))
		if c.now < c.getRestartDeadline(member)-member.FailureTimeout {
			c.detector.ClearSuspicion(c.now, member.ID) // The deadline may have moved.
		} else if c.announcer.isPending[member.Address] && c.announcer.countsFromCall(member) {
			c.detector.DeferSuspicion(c.now, member.ID)
		}
	}
	voters := make([]detector.Voter, len(current.Voters))
	for index, v := range current.Voters {
		voters[index] = detector.Voter{Node: v.Node, CanLead: c.isResponsive(v) && c.canAffordElection()}
	}
	c.detector.RecordLag(c.member.id, c.member.getLag())
	decision := c.detector.Evaluate(c.now, voters, c.isRecovering)
	c.needsSpareVoter = decision.NeedsSpareVoter
	for _, node := range decision.SlowNodes {
		c.logger.Warn("a server lacks CPU time, and is drained until it has enough; its clients keep their locks", "slow_node", node)
	}
	for _, death := range decision.Deaths {
		c.decideDeath(current.FindMember(death.ID), death.Cause)
		c.sessions[death.ID].unreachedNodes = death.UnreachedNodes
	}
	for _, request := range c.addLinkProofRequests(decision.Requests) {
		c.sendToNode(c.findPeer(request.Node), Message{ProbeRequest: &probeRequest{Term: c.term, Request: request}})
	}
	if decision.Successor != 0 {
		c.logger.Warn("handing over as the coordinator",
			"successor_node", decision.Successor, "reason", decision.HandoverReason)
		c.replica.transferLeadership(replicated.FindVoterOfNode(current.Voters, decision.Successor).ID)
	}
	c.planSoon(decision.Deadline)
}

// findPeer returns the address of a member, voter or joiner.
func (c *coordinator) findPeer(node uint32) replicated.Peer {
	if member := c.getState().FindNode(node); member != nil {
		return member.GetPeer()
	}
	if v := replicated.FindVoterOfNode(c.getState().Voters, node); v != nil {
		return v.Peer
	}
	if join := c.joins[node]; join != nil && join.Role == view.RoleWorker {
		return join.From
	}
	return replicated.Peer{Node: node, Address: c.addresses[node]}
}

func (c *coordinator) findMemberAt(address string) *replicated.Record {
	return c.getState().FindRecord(func(r *replicated.Record) bool {
		return r.Address == address && r.Stage == replicated.StageAlive
	})
}

func (c *coordinator) handleDisconnect(address string) {
	if member := c.findMemberAt(address); member != nil {
		c.sessions[member.ID].stateSendTime = 0
		if !member.IsWorker() || !member.IsDemoted() && !c.sessions[member.ID].isRefused { // The observers probe a sample of those.
			c.scheduleRedial(member)
		}
	}
}

// scheduleRedial has a message sent to member, which shows whether its address refuses connections.
func (c *coordinator) scheduleRedial(member *replicated.Record) {
	if member == nil {
		return
	}
	if s := c.sessions[member.ID]; s.redialTime == 0 {
		s.redialTime = c.now + s.redialBackoff.takeDelay(c.timing.retry/4, c.timing.renewal)
		c.planSoon(s.redialTime)
	}
}

func (c *coordinator) redialMembers() {
	for member := range c.getState().AllRecords() {
		if s := c.sessions[member.ID]; s.redialTime > c.now {
			c.planSoon(s.redialTime)
		} else if s.redialTime != 0 {
			s.redialTime = 0
			c.sendUpdate(member, nil)
		}
	}
}

func (c *coordinator) handleRefusal(address string) {
	c.noteRefusedAddress(address)
	if member := c.findMemberAt(address); member != nil && c.now >= max(c.getRestartDeadline(member), c.sessions[member.ID].minRefusalTime) {
		if c.detector.RecordRefusal(c.now, member.ID); !member.IsWorker() {
			c.planSoon(c.now)
		}
	}
}
