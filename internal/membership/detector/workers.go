package detector

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// This file has the rules for workers. No other rule counts them, so no number of silent workers delays the verdict
// on a server. The observers probe only a sample of them, which shows whether the coordinator is at fault.

const (
	// maxProbedWorkerCount suspects are probed at a time. That many can all start in one round.
	maxProbedWorkerCount = 32
	// minMissedWorkerCount workers that only the coordinator misses put the fault on it, and so do all of several.
	minMissedWorkerCount = 4
	// One worker in workersPerSurvivor that still renews shows that the link to its rack or site works.
	workersPerSurvivor = 4
)

// domain is a site, or one rack of it.
type domain struct{ site, rack string }

// domainState has the evidence on the suspects of one domain. Its times are readings of the quorum clock.
type domainState struct {
	workerCount, suspectCount int
	// returnDeadline follows the last return of a worker from a mass failure.
	returnDeadline time.Duration
	// For a site, failureTime is when most of its probed suspects had last failed, and no observer had reached any.
	failureTime              time.Duration
	failedCount, probedCount int
	// Until overloadDeadline, a suspect of the site has recently answered the coordinator, so the others may only be late.
	overloadDeadline time.Duration
}

// workerState is the part of a memberState that only a worker has.
type workerState struct {
	// domains has the worker's site, and then its rack if it has one.
	domains  []*domainState
	isProbed bool
	// mayBeCutOff is set if the suspect's mass failure may be an outage of a link or an overload, either of which can end.
	mayBeCutOff bool
	// minProbeTime lets other suspects into the sample once this one has answered.
	minProbeTime time.Duration
}

// workerSet is the workers of a Detector.
type workerSet struct {
	// members is sorted by ID.
	members []*memberState
	domains map[domain]*domainState
	// probed has the suspects that the observers probe, as of the last call of Evaluate.
	probed []*memberState
}

func (w *workerSet) addWorker(m *memberState) {
	if w.domains == nil {
		w.domains = map[domain]*domainState{}
	}
	for _, key := range listDomains(m) {
		w.domains[key] = cmp.Or(w.domains[key], &domainState{})
		w.domains[key].workerCount++
		m.domains = append(m.domains, w.domains[key])
	}
	w.members = slices.Insert(w.members, searchMember(w.members, m.ID), m)
}

func (w *workerSet) removeWorker(m *memberState) {
	for _, key := range listDomains(m) {
		if w.domains[key].workerCount--; w.domains[key].workerCount == 0 {
			delete(w.domains, key)
		}
	}
	index := searchMember(w.members, m.ID)
	w.members = slices.Delete(w.members, index, index+1)
}

func listDomains(m *memberState) []domain {
	return slices.Compact([]domain{{site: m.Site}, {site: m.Site, rack: m.Rack}})
}

func searchMember(members []*memberState, id view.MemberID) int {
	index, _ := slices.BinarySearchFunc(members, id, func(m *memberState, id view.MemberID) int { return cmp.Compare(m.ID, id) })
	return index
}

// isMassFailure reports whether the suspects of the domain probably have a common cause.
func (s *domainState) isMassFailure() bool {
	return s.suspectCount >= max(minMassFailureCount, s.workerCount/100)
}

// mayBeCutOff reports whether a mass failure has left too few workers of the domain to show that its link works.
func (s *domainState) mayBeCutOff() bool {
	return s.isMassFailure() && (s.workerCount-s.suspectCount)*workersPerSurvivor < s.workerCount
}

// listServersAndWorkers returns all members.
func (d *Detector) listServersAndWorkers() []*memberState {
	return slices.Concat(d.members, d.workers.members)
}

// isSuspectWorker reports whether id is a worker whose silence explains each failure of its links.
func (d *Detector) isSuspectWorker(id view.MemberID) bool {
	return d.byID[id].IsWorker && d.isSuspect(d.byID[id])
}

// noteWorkerReturn is called when the worker m, which was part of a mass failure, shows a lease at quorumTime.
func (d *Detector) noteWorkerReturn(m *memberState, quorumTime time.Duration) {
	for _, state := range m.domains {
		state.returnDeadline = quorumTime + d.timing.timeout/2
	}
}

// updateWorkerSuspects returns the suspects among the workers, marks those of a mass failure, and selects those to probe.
func (d *Detector) updateWorkerSuspects() (suspects []*memberState) {
	w := &d.workers
	for _, state := range w.domains {
		state.suspectCount, state.probedCount, state.failedCount = 0, 0, 0
	}
	w.probed = w.probed[:0]
	for _, m := range w.members {
		isSuspect := d.isSuspect(m)
		if isSuspect || m.renewal.IsStalled {
			m.steadyTime = d.quorumTime + 2*d.timing.round
		}
		if isSuspect {
			suspects = append(suspects, m)
			for _, state := range m.domains {
				state.suspectCount++
			}
		}
		if m.isProbed = m.isProbed && isSuspect && d.quorumTime >= m.minProbeTime; m.isProbed { // It stays in the sample, since a verdict takes many rounds.
			w.probed = append(w.probed, m)
			m.domains[0].probedCount++
		}
	}
	// The members of a new term are still connecting.
	isCoordinatorLate := d.backlog.delay > 0 || d.areVotersStarved() || d.quorumTime < d.timing.timeout
	for _, m := range suspects {
		m.isLateWithOthers = m.isLateWithOthers || slices.ContainsFunc(m.domains, (*domainState).isMassFailure)
		m.mayBeCutOff = m.isLateWithOthers && (m.mayBeCutOff || isCoordinatorLate || slices.ContainsFunc(m.domains, (*domainState).mayBeCutOff))
	}
	// Each site gets a share, also if another has filled the sample.
	for _, m := range suspects {
		site := m.domains[0]
		if !m.isProbed && d.quorumTime >= m.minProbeTime &&
			(len(w.probed) < maxProbedWorkerCount || site.probedCount < minMassFailureCount && len(w.probed) < 2*maxProbedWorkerCount) {
			m.isProbed, w.probed = true, append(w.probed, m)
			site.probedCount++
		}
	}
	return suspects
}

// evaluateWorkers declares the deaths among suspects, which is the result of updateWorkerSuspects.
func (d *Detector) evaluateWorkers(now time.Duration, suspects []*memberState, observers []uint32, decision *Decision) {
	reachedSites, waitingCount := map[*domainState]bool{}, 0
	for _, m := range suspects {
		if !m.isProbed && d.quorumTime >= m.minProbeTime {
			waitingCount++
		}
	}
	for _, m := range d.workers.probed {
		results := d.countResults(m, observers)
		d.updateMiss(m, results, false)
		if own := d.reports[d.self].rawResults[m.ID]; own != nil && own.isReached() && m.isLateWithOthers {
			if m.domains[0].overloadDeadline = d.quorumTime + 2*d.timing.timeout; waitingCount > 0 && own.IsReliable() {
				m.minProbeTime, waitingCount = d.quorumTime+d.timing.maxSuspicion, waitingCount-1
			}
		}
		if reachedSites[m.domains[0]] = reachedSites[m.domains[0]] || results.reachedCount > 0; d.hasFailedProbes(m, results) {
			m.domains[0].failedCount++
		}
	}
	for _, m := range d.workers.probed {
		if site := m.domains[0]; reachedSites[site] {
			site.failureTime = 0
		} else if 2*site.failedCount > site.probedCount {
			site.failureTime = d.quorumTime
		}
	}
	isCoordinatorAtFault := len(d.listMissedWorkers()) > 0
	for _, m := range suspects {
		if death := d.judgeWorker(m, observers, isCoordinatorAtFault); death.Cause != "" {
			d.declareDeath(death, decision)
		} else if remaining := d.getWorkerMaxAge(m) - d.getAge(m); remaining > 0 {
			decision.Deadline = min(decision.Deadline, now+remaining)
		}
	}
}

// hasFailedProbes reports whether a majority of the observers gets no answer from m, and the coordinator gets none either.
func (d *Detector) hasFailedProbes(m *memberState, results tally) bool {
	own := d.reports[d.self].rawResults[m.ID]
	return results.isMajority(results.failedCount) && (own == nil || !own.isReached())
}

// getWorkerMaxAge returns the age from which m can be declared dead. After a common cause that can end, it is later.
// It is also later while other workers of its rack or site return.
func (d *Detector) getWorkerMaxAge(m *memberState) time.Duration {
	if !m.isLateWithOthers {
		return m.getMaxAge()
	}
	intervals := newTiming(m.FailureTimeout)
	maxAge := m.getMaxAge()
	if m.mayBeCutOff {
		maxAge = intervals.workerOutage
	}
	for _, state := range m.domains {
		maxAge = max(maxAge, min(state.returnDeadline-m.leaseTime, intervals.maxWorkerOutage))
	}
	return maxAge
}

// judgeWorker returns the verdict on the suspect m. Its Cause is empty if there is none.
func (d *Detector) judgeWorker(m *memberState, observers []uint32, isCoordinatorAtFault bool) Death {
	death, age, intervals := Death{ID: m.ID}, d.getAge(m), newTiming(m.FailureTimeout)
	var results tally
	if m.isProbed {
		results = d.countResults(m, observers)
	}
	isSilent := d.hasFailedProbes(m, results) ||
		results.reachedCount == 0 && d.quorumTime >= m.minProbeTime && m.domains[0].failureTime > max(0, m.leaseTime+intervals.timeout/2)
	switch {
	case results.isMajority(results.refusedCount) && !m.isReplaceable && !m.isLateWithOthers:
		death.Cause = "its address refuses connections"
	case age < d.getWorkerMaxAge(m) || d.mayBeLateByOverload(m):
	case isSilent:
		death.Cause = fmt.Sprintf("it has not renewed its lease for %v", m.FailureTimeout)
	case d.quorumTime < intervals.timeout/2: // This coordinator must have had time to grant a lease.
	case m.isLateWithOthers && d.quorumTime < m.domains[0].overloadDeadline:
	case m.isMissed && !isCoordinatorAtFault && age >= intervals.workerOutage && d.hasFailedOwnProbes(m):
		death.Cause, death.UnreachedNodes = "it cannot exchange messages with the coordinator", d.listFailedObservers(m, observers)
	case age >= intervals.maxSuspicion && (len(d.voters) > 1 || d.hasOtherLease()):
		death.Cause = fmt.Sprintf("it has had no lease for %v", intervals.maxSuspicion)
	}
	return death
}

func (d *Detector) hasFailedOwnProbes(m *memberState) bool {
	own := d.reports[d.self].rawResults[m.ID]
	return own != nil && own.countSilentRounds() >= failedRoundCount
}

// hasOtherLease reports whether another node renews. An only voter has a quorum during its own outage too.
func (d *Detector) hasOtherLease() bool {
	return slices.ContainsFunc(d.listServersAndWorkers(), func(m *memberState) bool { return m.Node != d.self && !d.isSuspect(m) })
}

// listMissedWorkers returns the workers that other observers reach and the coordinator does not,
// if they are enough for a handover. A worker does not count if it has caused one already.
func (d *Detector) listMissedWorkers() (missed []*memberState) {
	for _, m := range d.workers.probed {
		if m.isMissed && d.quorumTime-m.missTime >= d.timing.round/2 && d.hasFailedOwnProbes(m) && d.byID[m.ID] != nil &&
			(m.formerCoordinator == 0 || m.formerCoordinator == d.self) {
			missed = append(missed, m)
		}
	}
	if len(missed) < min(minMissedWorkerCount, max(2, len(d.workers.members))) {
		return nil
	}
	return missed
}

// judgeWorkerLink removes the worker of a broken link, unless the server fails its other peers too:
// more other servers than the worker does, or a larger share of its peers while the worker reaches most of its own.
func (d *Detector) judgeWorkerLink(worker, server linkEnd, decision *Decision) (needsHandover bool) {
	if server.IsWorker {
		worker, server = server, worker
	}
	workerFailureCount, serverFailures := max(1, len(d.listFailedPeers(worker.memberState))), d.listFailedPeers(server.memberState)
	failedServerCount := len(slices.DeleteFunc(slices.Clone(serverFailures), func(id view.MemberID) bool { return d.byID[id].IsWorker }))
	hasLargerShare := len(serverFailures) > 1 && 2*workerFailureCount <= len(d.members) &&
		len(serverFailures)*len(d.members) > workerFailureCount*(len(d.byID)-1)
	switch isServerAtFault := failedServerCount >= workerFailureCount || hasLargerShare || isOnlyLossyEnd(server, worker); {
	case !isServerAtFault || isOnlyLossyEnd(worker, server):
		d.removeEnd(worker, server, decision)
	case server.Node == d.self && len(d.listCandidates()) > 0:
		return true
	default:
		d.removeEnd(server, worker, decision)
	}
	return false
}
