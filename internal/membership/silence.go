package membership

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/detector"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// This file finds the members that are silent enough for a demotion. A member reports the peers that leave its lock
// traffic unanswered. The coordinator pings each of them, and if that fails, has the other observers ping it too.
// Package detector never sees these pings, so they cannot contribute to a death.
//
// The voters rewrite their state meanwhile, and confirm a silence only once that has succeeded. Leases need no disk,
// but a demotion that most voters cannot store would stop the quorum checks.

const (
	// maxSuspectCount and maxWorkerSuspectCount bound the servers and the workers in one report.
	maxSuspectCount, maxWorkerSuspectCount = 8, 128
	// maxObservedCount bounds the checks for which observers ping, since each ping may cost them a TLS handshake.
	maxObservedCount = 4
)

// pingRequest asks an observer to ping Target. StartTime identifies the silenceCheck.
type pingRequest struct {
	Target    detector.Target `json:"target"`
	StartTime time.Duration   `json:"start_time"`
}

type pingReport struct {
	ID        view.MemberID `json:"id"`
	StartTime time.Duration `json:"start_time"`
	IsSilent  bool          `json:"silent,omitempty"`
}

// pendingPing is an observer's state for one pingRequest.
type pendingPing struct {
	request  *Message
	deadline time.Duration
	// diskSerial is the test write of a voter, or zero.
	diskSerial uint64
}

// silenceCheck is the coordinator's state for one reported member.
type silenceCheck struct {
	pingRequest
	expiryTime time.Duration
	// isOverdue is set once the coordinator's own ping has timed out.
	isAnswered, isOverdue bool
	// pendingNodes lists those of the observerCount other observers that have not reported silence.
	observerCount int
	pendingNodes  []uint32
	// diskSerial is the coordinator's test write.
	diskSerial uint64
}

// isSilent reports whether s, which may be nil, shows that the coordinator's ping has timed out.
func (s *silenceCheck) isSilent() bool { return s != nil && s.isOverdue && !s.isAnswered }

// isConfirmed reports whether no observer has reached the member, and a majority with the coordinator has tried.
func (s *silenceCheck) isConfirmed() bool {
	return !s.isAnswered && s.observerCount > 0 && len(s.pendingNodes) <= s.observerCount/2
}

// ReportSuspects tells the coordinator at once that the result of Config.GetSuspects has changed.
func (m *Machine) ReportSuspects() {
	if suspects := m.member.listSuspects(); len(suspects) > 0 {
		m.send(&Message{To: m.member.target, Suspects: suspects})
	}
}

// listSuspects leaves out the members that are demoted already.
func (m *member) listSuspects() (suspects []view.MemberID) {
	if m.view == nil || m.hasEnded {
		return nil
	}
	remainingCounts := [...]int{view.RoleServer: maxSuspectCount, view.RoleWorker: maxWorkerSuspectCount}
	for _, id := range m.config.GetSuspects() {
		if peer := m.view.FindMember(id); peer != nil && !peer.IsDemoted() && remainingCounts[peer.Role] > 0 {
			suspects = append(suspects, id)
			remainingCounts[peer.Role]--
		}
	}
	return suspects
}

// handleSilenceMessage reports whether message has one of this file's bodies.
func (m *Machine) handleSilenceMessage(message *Message) bool {
	switch c := m.coordinator; {
	case message.Ping != nil:
		if m.config.GetStallDuration() <= m.timing.maxLoopDelay {
			m.reply(message, &Message{PingAnswer: message.Ping})
		}
	case message.PingAnswer != nil:
		m.finishPings(false, func(p pendingPing) bool { return p.request.PingRequest.Target.ID == message.PingAnswer.ID })
		if c != nil {
			c.silences.endCheck(message.PingAnswer.ID)
		}
	case message.PingRequest != nil:
		ping := pendingPing{request: message, deadline: m.now + m.timing.observerPing}
		if m.replica != nil {
			ping.diskSerial = m.disk.requestWrite()
		}
		m.pings = append(m.pings, ping)
		m.sendPing(message.PingRequest.Target)
	case message.PingReport != nil && c != nil:
		c.silences.handlePingReport(message.From.Node, message.PingReport)
	case len(message.Suspects) > 0 && c != nil:
		c.silences.startChecks(message.Suspects...)
	default:
		return false
	}
	return true
}

func (m *Machine) sendPing(target detector.Target) {
	peer := replicated.Peer{Address: target.Address}
	m.send(&Message{To: peer, ToIncarnation: target.Incarnation, Ping: &probe{ID: target.ID}})
}

// finishPings reports the result of each pending ping that matches.
func (m *Machine) finishPings(isSilent bool, matches func(pendingPing) bool) {
	for _, p := range m.pings {
		if request := p.request.PingRequest; matches(p) {
			report := &pingReport{ID: request.Target.ID, StartTime: request.StartTime, IsSilent: isSilent}
			m.reply(p.request, &Message{PingReport: report})
		}
	}
	m.pings = slices.DeleteFunc(m.pings, matches)
}

func (m *Machine) runPingTimers() {
	awaitsDisk := func(p pendingPing) bool { return m.disk.durableSerial < p.diskSerial }
	m.pings = slices.DeleteFunc(m.pings, func(p pendingPing) bool { return awaitsDisk(p) && m.getDiskFault() != nil })
	for index := range m.pings {
		p := &m.pings[index]
		wasPaused := m.now > p.deadline+m.timing.ping // The answer may be unread.
		if wasPaused || m.now >= p.deadline && awaitsDisk(*p) {
			p.deadline = m.now + m.timing.ping
		}
	}
	m.finishPings(true, func(p pendingPing) bool { return m.now >= p.deadline })
	for _, p := range m.pings {
		m.wakeAt(p.deadline)
	}
}

// silenceChecker is the part of a coordinator that pings the reported servers.
type silenceChecker struct {
	coordinator *coordinator
	// checks is ordered by start time.
	checks []silenceCheck
}

func (s *silenceChecker) findCheck(id view.MemberID) *silenceCheck {
	return replicated.FindFirst(s.checks, func(check *silenceCheck) bool { return check.Target.ID == id })
}

func (s *silenceChecker) startChecks(suspects ...view.MemberID) {
	c := s.coordinator
	for _, id := range suspects {
		member := c.getState().FindMember(id)
		if member != nil && member.IsWorker() {
			c.workers.noteReport(member)
			continue
		}
		if c.config.DisablesDemotion || member == nil || member.IsDemoted() || c.sessions[id].deathCause != "" ||
			c.announcer.isPending[member.Address] || c.isFromBeforeRestart(member) || s.findCheck(id) != nil {
			continue
		}
		s.checks = append(s.checks, silenceCheck{
			pingRequest: pingRequest{Target: newProbeTarget(member), StartTime: c.now},
			expiryTime:  max(c.now, c.getServiceExpiryTime(member)) + c.timing.renewal,
		})
		c.sendPing(newProbeTarget(member))
	}
}

// endCheck records an answer. The check stays until its first timeout, which limits the rate of pings.
func (s *silenceChecker) endCheck(id view.MemberID) {
	if check := s.findCheck(id); check != nil {
		check.isAnswered = true
		s.planIfConfirmed()
	}
}

// planIfConfirmed has a demotion planned if the checks confirm a silence, and show none outside that member's rack or remote site.
func (s *silenceChecker) planIfConfirmed() {
	c := s.coordinator
	confirmed := replicated.FindFirst(s.checks, (*silenceCheck).isConfirmed)
	if confirmed != nil && !slices.ContainsFunc(s.checks, func(check silenceCheck) bool {
		return check.isSilent() && !s.mayFailTogether(check.Target.ID, confirmed.Target.ID)
	}) {
		c.planSoon(c.now)
	}
}

// mayFailTogether reports whether two members are the same, share a rack, or share a site other than the primary one.
func (s *silenceChecker) mayFailTogether(firstID, secondID view.MemberID) bool {
	c := s.coordinator
	first, second := c.getState().FindMember(firstID), c.getState().FindMember(secondID)
	return first != nil && second != nil && (first.SharesRack(&second.Member) || first.Site != "" && first.Site == second.Site)
}

// checkFailureDomain pings the servers that may have failed together with a silent one, so that one view demotes them all.
func (s *silenceChecker) checkFailureDomain(silentID view.MemberID) {
	c := s.coordinator
	for index := range c.getState().Members {
		if member := &c.getState().Members[index]; (member.Rack != "" || member.Site != "") && s.mayFailTogether(member.ID, silentID) {
			s.startChecks(member.ID)
			c.wakeAt(c.now + c.timing.ping)
		}
	}
}

func (s *silenceChecker) handlePingReport(observer uint32, report *pingReport) {
	switch check := s.findCheck(report.ID); {
	case check == nil || check.StartTime != report.StartTime:
	case report.IsSilent:
		check.pendingNodes = slices.DeleteFunc(check.pendingNodes, func(node uint32) bool { return node == observer })
		s.planIfConfirmed()
	default:
		s.endCheck(report.ID)
	}
}

func (s *silenceChecker) runTimers() {
	c := s.coordinator
	s.checks = slices.DeleteFunc(s.checks, func(check silenceCheck) bool {
		return c.now >= check.expiryTime || check.isAnswered && c.now >= check.StartTime+c.timing.ping
	})
	for index := range s.checks {
		check := &s.checks[index]
		switch deadline := check.StartTime + c.timing.ping; {
		case check.isAnswered || check.isOverdue:
		case c.now < deadline:
			c.wakeAt(deadline)
		default:
			check.isOverdue = true
			if index < maxObservedCount { // The earlier checks are overdue too.
				s.requestPings(check)
				s.checkFailureDomain(check.Target.ID)
			}
		}
	}
}

func (s *silenceChecker) requestPings(check *silenceCheck) {
	c := s.coordinator
	for _, node := range c.detector.ListObservers() {
		if peer := c.findPeer(node); node != c.config.Node && peer.Address != check.Target.Address {
			check.pendingNodes = append(check.pendingNodes, node)
			c.sendToNode(peer, Message{PingRequest: new(check.pingRequest)})
		}
	}
	check.observerCount, check.diskSerial = len(check.pendingNodes), c.disk.requestWrite()
}
