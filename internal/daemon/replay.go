package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A daemon that joins as the successor of the node's previous one serves only replays, until each session in the
// registry of that predecessor has been replayed, has exited or is evicted. It then has the predecessor removed,
// which releases the other locks. resume.go has the part of each client.

const (
	// replayPollInterval separates the checks for the exit of an awaited process.
	replayPollInterval = 20 * time.Millisecond
	// A check of thousands of processes adds checkPauseFactor times its duration, which leaves the CPU to their replays.
	checkPauseFactor = 4
	maxCheckPause    = 500 * time.Millisecond
	// A replay fails after waiting for the cluster for stalledReplayTimeoutFactor times failure_timeout, as it can for
	// a master without memory. That is longer than another node's death and recovery take.
	stalledReplayTimeoutFactor = 3
)

var errNotSuccessor = errors.New("the previous daemon was declared dead, so its locks are lost")

type replayPhase uint8

const (
	replayUndecided replayPhase = iota // The daemon may still join as a successor.
	replayAwaitingClients
	replayAwaitingEngine
	replayAwaitingView
	replayAwaitingPeers // The predecessor is removed, but a master may not know that yet.
	replayAwaitingUnfencing
	replayFailed // The node's fence is requested.
	replayFinished
)

// replayState is a part of loopState.
type replayState struct {
	phase replayPhase
	// predecessor is an incarnation, or zero unless the daemon has joined as a successor.
	predecessor uint64
	startTime   time.Duration
	// progressTime is when a lock was last adopted, or the replay had a cause to wait that will end.
	progressTime time.Duration
	silence      silenceTracker
	sessions     []*inheritedSession
	reservations connectionReservations
	// isRefused says that the daemon will not join as a successor.
	isRefused bool
	// hasObsoleteClients says that clients of an earlier incarnation than the predecessor ran at the start.
	hasObsoleteClients bool
}

// inheritedSession is a session of an earlier daemon.
type inheritedSession struct {
	registry.Session
	// client is the connection that resumes the session, or nil.
	client *client
	// saved is what the predecessor has saved, until proxy takes it. Both may be nil.
	saved *registry.SavedSession
	proxy *proxy
	// extraTimeout is by how much the failure_timeout of the client's last lease exceeds this daemon's.
	extraTimeout time.Duration
	// hasExited says that no process can use the session's locks any more.
	hasExited bool
	isEvicted bool
	// progressTime is when the replay was last seen to advance, with heldCount locks.
	progressTime time.Duration
	heldCount    int
	// refusalTime is when a replay was last refused for memory, or zero.
	refusalTime time.Duration
	// savedTargets caches the result of listSavedTargets.
	savedTargets []uint64
}

// isActive reports whether the daemon has joined as a successor, and serves only replays.
func (s *replayState) isActive() bool { return s.phase != replayUndecided && s.phase != replayFinished }

// mayHaveMissingLocks reports whether clients of the previous daemon may hold locks that the engine lacks.
func (s *replayState) mayHaveMissingLocks() bool {
	return len(s.sessions) > 0 && s.phase != replayAwaitingPeers && s.phase != replayAwaitingUnfencing
}

// isPending reports whether a replay is active, or may still begin.
func (s *replayState) isPending() bool { return s.isActive() || len(s.sessions) > 0 && !s.isRefused }

func (s *inheritedSession) isAwaited() bool {
	c := s.client
	return !s.hasExited && (s.isEvicted || c == nil || c.resumption.phase != resumptionEnded || c.deferred.count > 0)
}

func (s *inheritedSession) markExited() {
	if s.hasExited = true; s.client != nil && (s.isEvicted || s.client.resumption.phase != resumptionEnded) {
		if s.client.mount != nil {
			s.client.mount.closeEvictedSession(s.client)
		}
		s.client.close()
	}
}

func (d *Daemon) loadInheritedSessions() {
	d.replay.reservations.countByPID = map[int32]int{}
	saved := d.registry.TakeSavedSessions()
	for _, session := range d.registry.ListInheritedSessions() {
		d.replay.reservations.addCount(max(session.Process.PID, 0), 1)
		inherited := &inheritedSession{Session: session}
		// Only the socket's close shows that the client has given up, unless the locks end with their origins.
		if found := saved[session.Token]; found != nil && (session.Socket.Inode != 0 || len(found.Origins) > 0) {
			inherited.saved = found
		}
		if inherited.saved != nil {
			inherited.extraTimeout = max(inherited.saved.FailureTimeout-d.config.FailureTimeout, 0)
			if inherited.saved.ClientToken != session.Token {
				d.addProxy(inherited)
			}
		}
		d.replay.sessions = append(d.replay.sessions, inherited)
	}
}

// applyViewToReplay is called once the engine has d.view.
func (d *Daemon) applyViewToReplay() {
	state := &d.replay
	if state.phase == replayFinished || state.phase == replayAwaitingPeers || state.phase == replayAwaitingUnfencing {
		return
	}
	predecessor := d.view.FindPredecessor(d.view.FindNode(d.getNode()).ID)
	switch {
	case predecessor == nil && state.phase == replayUndecided:
		d.finishReplay()
	case predecessor == nil:
		d.confirmReplay()
	case state.phase == replayUndecided:
		state.phase, state.predecessor, state.startTime = replayAwaitingClients, predecessor.Incarnation, d.now
		state.sessions = slices.DeleteFunc(state.sessions, func(session *inheritedSession) bool {
			// A record without an incarnation may be the predecessor's.
			isObsolete := session.Incarnation != state.predecessor && session.Incarnation != 0
			state.hasObsoleteClients = state.hasObsoleteClients || isObsolete
			if isObsolete && session.client != nil {
				session.client.closeWithError(errNotSuccessor)
			}
			return isObsolete
		})
		d.logger.Info("joined as the successor of the previous daemon", "awaited_processes", d.listAwaitedPIDs())
		d.goroutines.Go(d.superviseReplay)
	}
}

// refuseResumptions tells the waiting clients that their locks are lost. Their exit may be the proof that the join needs.
func (d *Daemon) refuseResumptions() {
	d.replay.isRefused, d.replay.reservations = true, connectionReservations{}
	for _, p := range d.proxies {
		if p.client == nil {
			p.refuseClaims(errNotSuccessor)
		}
	}
	for _, session := range d.replay.sessions {
		session.Token = 0
		if c := session.client; c != nil && c.resumption.phase == resumptionRequested {
			c.closeWithError(errNotSuccessor)
		}
	}
}

func (d *Daemon) listAwaitedPIDs() (pids []int32) {
	for _, session := range d.replay.sessions {
		if d.replay.isActive() && session.isAwaited() {
			pids = append(pids, session.Process.PID)
		}
	}
	slices.Sort(pids)
	return slices.Compact(pids)
}

// superviseReplay runs outside the loop until the masters have adopted all locks, or the replay has failed.
func (d *Daemon) superviseReplay() {
	var exited []*inheritedSession
	var checkDuration, stallTime time.Duration
	for isRunning := true; isRunning; {
		var awaited []*inheritedSession
		var fencedNodes []uint32
		if stallTime >= d.config.FailureTimeout {
			for _, pending := range d.runner.GetLocalStatus().Fences {
				fencedNodes = append(fencedNodes, pending.Node)
			}
		}
		err := d.runInline(func() {
			// The later phases wait only for other nodes.
			if isRunning = d.replay.phase == replayAwaitingClients || d.replay.phase == replayAwaitingEngine; isRunning {
				awaited = d.checkAwaitedSessions(exited)
				d.checkReplayProgress(fencedNodes)
				isRunning, stallTime = d.replay.phase != replayFailed, d.getReplayStallTime()
			}
		})
		if err != nil {
			return
		}
		time.Sleep(replayPollInterval + min(checkPauseFactor*checkDuration, maxCheckPause))
		startTime := time.Now()
		exited = slices.DeleteFunc(awaited, func(session *inheritedSession) bool {
			return session.Process.IsRunning() || session.Socket.IsOpen()
		})
		checkDuration = time.Since(startTime)
	}
}

// checkAwaitedSessions returns the sessions whose replay or exit is still awaited, and evicts those that have timed out.
func (d *Daemon) checkAwaitedSessions(exited []*inheritedSession) (awaited []*inheritedSession) {
	for _, session := range exited {
		if session.IsMount {
			if session.isAwaited() && !session.isEvicted {
				d.handleExitedMount(session.Process)
			}
			continue
		}
		if !session.isEvicted { // Its descendants may still run.
			session.markExited()
		}
	}
	var overdue []*inheritedSession
	for _, session := range d.replay.sessions {
		if !session.isAwaited() {
			continue
		}
		if session.isEvicted {
			d.replay.progressTime = d.now
			continue
		}
		if c := session.client; c != nil && c.heldCount > session.heldCount {
			session.heldCount, session.progressTime, d.replay.progressTime = c.heldCount, d.now, d.now
		}
		if !d.isReady || session.progressTime == 0 || session.isWaitingForCluster() || d.isWaitingForMemory(session) {
			session.progressTime = d.now
		}
		// A proxy lets the predecessor be removed, after which a fence would not wait for the client's longer lease.
		if endTime := d.replay.startTime + session.extraTimeout; session.client == nil && session.progressTime < endTime {
			session.progressTime = min(d.now, endTime)
			d.replay.progressTime = max(d.replay.progressTime, session.progressTime)
		}
		if session.saved != nil && session.client == nil && d.now-session.progressTime >= d.config.FailureTimeout {
			d.addProxy(session)
		}
		if session.proxy != nil && session.proxy.client == nil {
			session.proxy.startReplay()
		}
		switch {
		case d.now-session.progressTime < d.config.FailureTimeout:
			awaited = append(awaited, session)
		case session.IsMount:
			d.failReplay(fmt.Sprintf("process %d, a mount, has not replayed its locks within %v",
				session.Process.PID, d.config.FailureTimeout))
		default:
			overdue = append(overdue, session)
		}
	}
	if len(overdue) > 0 {
		d.replay.progressTime = d.now
		d.startEviction(overdue)
	}
	return awaited
}

// isWaitingForCluster reports whether the client waits for a master, or for its record in the registry.
func (s *inheritedSession) isWaitingForCluster() bool {
	c := s.client
	return c != nil && !c.isDisconnected && (c.pending.countUnanswered() > c.resumption.ticketCount || c.resumption.phase == resumptionRequested)
}

// isWaitingForMemory ends one failure_timeout before the replay would fail, so that the client is evicted instead.
func (d *Daemon) isWaitingForMemory(s *inheritedSession) bool {
	timeout := d.config.FailureTimeout
	return s.refusalTime != 0 && d.now-s.refusalTime < timeout && d.getReplayStallTime() < (stalledReplayTimeoutFactor-1)*timeout
}

func (d *Daemon) getReplayStallTime() time.Duration {
	return d.now - max(d.replay.progressTime, d.replay.startTime)
}

// checkReplayProgress does not count the time without a lease or with another node silent, which must not get this one
// fenced. A silent node need not be demoted, and may delay the replay by way of a third.
func (d *Daemon) checkReplayProgress(fencedNodes []uint32) {
	state := &d.replay
	silentNodes := d.listSilentNodes(d.getReplayStallTime() >= d.config.FailureTimeout, fencedNodes)
	if d.leaseDeadline <= d.now || state.silence.explainsStall(d.now, state.progressTime, d.config.FailureTimeout, silentNodes) {
		state.progressTime = d.now
	}
	stallTime := d.getReplayStallTime()
	if timeout := stalledReplayTimeoutFactor * d.config.FailureTimeout; stallTime >= timeout {
		d.failReplay(fmt.Sprintf("the replay of the previous daemon's locks has made no progress for %v", timeout))
	} else if stallTime >= d.config.FailureTimeout {
		d.engine.ProbePeers()
	}
}

func (d *Daemon) failReplay(reason string) {
	if d.replay.phase != replayFailed {
		d.replay.phase = replayFailed
		d.fencing.requireOwnFence(reason)
	}
}

// endClientReplays precedes each run of the engine while a session is awaited.
func (d *Daemon) endClientReplays() {
	if !slices.ContainsFunc(d.replay.sessions, (*inheritedSession).isAwaited) {
		d.replay.phase = replayAwaitingEngine
		d.engine.FinishReplay()
	}
}

// releasePredecessor follows each run of the engine after FinishReplay.
func (d *Daemon) releasePredecessor() {
	if d.engine.IsReplayFinished() {
		d.replay.phase = replayAwaitingView
		d.goroutines.Go(d.runner.ReleasePredecessor)
	}
}

// confirmReplay follows the predecessor's removal. EventResumed confirms the releases that it did not answer.
func (d *Daemon) confirmReplay() {
	d.replay.phase = replayAwaitingPeers
	finish := func() {
		d.replay.phase = replayAwaitingUnfencing
		d.finishUnfencedReplay()
	}
	if slices.ContainsFunc(d.replay.sessions, func(session *inheritedSession) bool { return session.client != nil }) {
		d.viewBarriers.awaitPeerViews(finish)
	} else {
		finish()
	}
}

// finishUnfencedReplay lets no client take a new lock while a fence of the node might have no effect.
func (d *Daemon) finishUnfencedReplay() {
	if d.replay.phase == replayAwaitingUnfencing && (!d.fencing.isFenced.Load() || d.fencing.refusal != nil) {
		d.finishReplay()
	}
}

// finishReplay starts the ordinary service, once the view has no predecessor.
func (d *Daemon) finishReplay() {
	d.refuseResumptions()
	finished := d.replay
	d.replay = replayState{phase: replayFinished, predecessor: finished.predecessor}
	if finished.predecessor == 0 {
		d.updateRegistryQueue(func(queue *registryQueue) {
			queue.removals = append(queue.removals, d.registry.RemoveExitedMounts)
		})
		return
	}
	d.updateRegistryQueue(func(queue *registryQueue) {
		queue.removals = append(queue.removals, func() error { return d.registry.RemoveInherited(finished.predecessor) })
	})
	d.needsSave, d.mayHaveLeaseFile = true, true // That removes the predecessor's files.

	if d.drain.releaseDeadline != 0 { // No client could release a lock during the replay.
		d.drain.releaseDeadline, d.drain.progressTime = d.now+d.config.DrainTimeout, d.now
	}
	if d.isReady {
		close(d.ready)
	}
	heldCount := 0
	for client := range d.clients {
		if client.resumption.phase == resumptionEnded {
			client.resumption = resumption{}
			client.sendEvent(&wire.Event{Type: wire.EventResumed})
			client.noteLockStateEnd()
			heldCount += client.heldCount
		}
		client.openSession()
	}
	d.saveProxies()
	d.publishProxyLease()
	d.logger.Info("the replay is complete", "lock_count", heldCount, "duration", d.now-finished.startTime)
	d.drain.continuePreviousDrain()
}

// waitForReplay runs outside the loop. A member cannot drain, leave or have a successor while it has a predecessor,
// and a daemon that has asked to join can get one at any time. An error is the reason for stopping, or errDrainCanceled.
func (d *Daemon) waitForReplay(checkAbort func() error) error {
	for {
		var isPending bool
		var cause error
		err := d.runInline(func() {
			if isPending = d.replay.isPending(); isPending {
				cause = checkAbort()
			}
		})
		if err = cmp.Or(err, cause); err != nil || !isPending {
			return err
		}
		time.Sleep(replayPollInterval)
	}
}

// hasJoinTimedOut reports whether a daemon that was told to stop at stopTime is to exit without having joined.
func (d *Daemon) hasJoinTimedOut(stopTime time.Duration) bool {
	return d.replay.phase == replayUndecided && d.now-stopTime >= d.config.FailureTimeout
}

// listNodes returns the servers and then the workers, without those that a successor has replaced.
func (d *Daemon) listNodes() []view.Member {
	members := slices.Clone(d.view.Members)
	for worker := range d.view.Workers.All() {
		members = append(members, *worker)
	}
	return slices.DeleteFunc(members, func(member view.Member) bool { return member.Successor != 0 })
}
