package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// This file models what surrounds membership: the lock engine, and the systemd unit that restarts the daemon.

const (
	serviceTickInterval = 100 * time.Millisecond
	// unreachableTimeout is the time without an acknowledgement after which the engine reports a peer.
	unreachableTimeout = DefaultFailureTimeout + time.Second
	// recoveryExchangeCount round trips with every member complete a node's part of a recovery.
	recoveryExchangeCount = 3
	// restartDelay is the unit's RestartSec, and bootDuration the time that a fenced machine takes to start again.
	restartDelay = time.Second
	bootDuration = 10 * time.Second
)

// lockService has every engine keep one request to every other member in flight.
type lockService struct {
	*simulator
	engines map[*simProcess]*simEngine
	// isFaulty marks the hosts whose waits do not count, and staysOff those that are not restarted.
	isFaulty, staysOff map[*simHost]bool
	stopTimes          map[*simHost]time.Duration
	// isLinkUsed, if set, limits the links that carry requests.
	isLinkUsed func(from, to *simHost) bool
	// maxWait is the longest that a healthy node has waited for a lease or for the answer to a request.
	// It counts from faultTime, when the latest fault began, if that is later.
	maxWait, faultTime time.Duration
	// maxTotalWait also counts the part of a wait before faultTime.
	maxTotalWait time.Duration
}

type simEngine struct {
	view     *view.View
	requests map[view.MemberID]*simRequest
	// The node last had a lease at leaseTime, and last had none at suspensionTime.
	leaseTime, suspensionTime time.Duration
	// orphanTime is the start of the oldest request to a removed member, or zero. It waits for the recovery.
	orphanTime time.Duration
}

type simRequest struct {
	// The request is on the way back if isAnswered. Its current hop is complete at arrivalTime.
	startTime, arrivalTime time.Duration
	isAnswered             bool
	// missingExchangeCount is the number of round trips that a recovery still needs.
	missingExchangeCount int
}

func (s *simulator) startLockService() *lockService {
	service := &lockService{
		simulator: s, engines: map[*simProcess]*simEngine{},
		isFaulty: map[*simHost]bool{}, staysOff: map[*simHost]bool{}, stopTimes: map[*simHost]time.Duration{},
	}
	s.schedule(0, service.runTick)
	return service
}

func (l *lockService) runTick() {
	l.schedule(serviceTickInterval, l.runTick)
	for _, host := range l.hosts {
		if host.process == nil {
			l.restartHost(host)
		} else if host.process.leaseDeadline != 0 && l.now >= host.process.resumeTime {
			l.runEngine(host.process)
		}
	}
}

func (l *lockService) restartHost(host *simHost) {
	l.stopTimes[host] = cmp.Or(l.stopTimes[host], l.now)
	delay := restartDelay
	if host.isOff {
		delay = bootDuration
	}
	if !l.staysOff[host] && l.now >= l.stopTimes[host]+delay {
		delete(l.stopTimes, host)
		l.startProcess(host)
	}
}

func (l *lockService) canServe(p *simProcess) bool {
	return p.host.process == p && l.hasLease(p) && l.now >= p.resumeTime && p.stallTime == 0
}

func (l *lockService) recordWait(p *simProcess, startTime time.Duration) {
	if !l.isFaulty[p.host] {
		l.maxWait = max(l.maxWait, l.now-max(startTime, l.faultTime))
		l.maxTotalWait = max(l.maxTotalWait, l.now-startTime)
	}
}

// applyView starts a recovery if next lacks a member. That needs the members of next, and outlasts later views.
func (e *simEngine) applyView(next *view.View, now time.Duration) {
	e.view = next
	for id, request := range e.requests {
		if next.FindMember(id) != nil {
			continue
		}
		e.orphanTime = min(cmp.Or(e.orphanTime, request.startTime), request.startTime)
		delete(e.requests, id)
		for _, member := range next.Members {
			e.requests[member.ID] = cmp.Or(e.requests[member.ID], &simRequest{startTime: now})
			e.requests[member.ID].missingExchangeCount = recoveryExchangeCount
		}
	}
}

func (l *lockService) runEngine(p *simProcess) {
	if l.engines[p] == nil {
		l.engines[p] = &simEngine{requests: map[view.MemberID]*simRequest{}, leaseTime: l.now}
	}
	e := l.engines[p]
	if e.view != p.view {
		e.applyView(p.view, l.now)
	}
	if l.canServe(p) {
		e.leaseTime = l.now
	} else if !l.hasLease(p) {
		e.suspensionTime = l.now
	}
	report := view.LoadReport{Epoch: e.view.Epoch}
	for _, member := range e.view.Members {
		peer := l.checks.processes[member.Incarnation]
		if peer == p || l.isLinkUsed != nil && !l.isLinkUsed(p.host, peer.host) && e.orphanTime == 0 && e.requests[member.ID] == nil {
			continue
		}
		if e.requests[member.ID] == nil {
			e.requests[member.ID] = &simRequest{startTime: l.now}
		}
		request := e.requests[member.ID]
		l.advanceRequest(request, p, peer)
		l.recordWait(p, request.startTime)
		if l.now-max(request.startTime, e.suspensionTime) > unreachableTimeout {
			report.Unreachable = append(report.Unreachable, member.ID)
		}
		if request.missingExchangeCount > 0 {
			report.RecoveringCount++
		}
	}
	l.recordWait(p, min(e.leaseTime, cmp.Or(e.orphanTime, l.now)))
	if report.RecoveringCount == 0 {
		e.orphanTime = 0
	}
	p.report = report
}

// advanceRequest moves request by at most one round trip. TCP needs both directions for either.
func (l *lockService) advanceRequest(request *simRequest, p, peer *simProcess) {
	if l.packets.filterPacket(p.host, peer.host) != filterAccept || l.packets.filterPacket(peer.host, p.host) != filterAccept {
		return
	}
	if !request.isAnswered && l.now >= request.arrivalTime && l.canServe(peer) {
		delay, _ := l.packets.drawLossDelay(peer.host, p.host) // The engine retransmits on the next connection.
		request.isAnswered, request.arrivalTime = true, l.now+delay
	}
	if request.isAnswered && l.now >= request.arrivalTime && l.canServe(p) {
		delay, _ := l.packets.drawLossDelay(p.host, peer.host)
		*request = simRequest{startTime: l.now, arrivalTime: l.now + delay, missingExchangeCount: max(request.missingExchangeCount-1, 0)}
	}
}

// listDeadNodes returns the node of each incarnation that has been declared dead, in ascending order.
func (s *simulator) listDeadNodes() (nodes []uint32) {
	isDead := map[uint64]bool{}
	for _, committed := range s.checks.states {
		for _, member := range committed.Members {
			isDead[member.Incarnation] = isDead[member.Incarnation] || member.Stage != replicated.StageAlive
		}
		for _, departed := range committed.Departures {
			isDead[departed.Incarnation] = departed.Cause != ""
		}
	}
	for incarnation, p := range s.checks.processes {
		if isDead[incarnation] {
			nodes = append(nodes, p.host.node)
		}
	}
	slices.Sort(nodes)
	return nodes
}
