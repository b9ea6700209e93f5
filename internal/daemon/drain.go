package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A drain refuses new jobs (jobs.go), waits for the clients to release their locks, hands the
// node's groups to other members and leaves the cluster without a fence.
//
// It never takes a lock from a running process. An operator's drain waits
// without limit. Shutdown has timeouts: after drain_timeout it disconnects the
// holders and releases a holder's locks only once its process has exited. If
// one keeps running, the daemon exits without leaving, and the fence stops it.

const (
	drainPollInterval = 10 * time.Millisecond
	votePollInterval  = 100 * time.Millisecond
	// holderExitTimeout is how long a disconnected holder has to exit.
	holderExitTimeout = 3 * time.Second
	// handoverTimeout is how long Shutdown waits for the next group to be handed
	// over. The other members rebuild the groups that remain.
	handoverTimeout = 2 * time.Second
	// After handoverProbeDelay without progress, Shutdown looks for a stalled member, for which it waits up to drain_timeout.
	handoverProbeDelay = 200 * time.Millisecond
	leaveTimeout       = 3 * time.Second
	// leaveTimePerMember extends leaveTimeout, since the views of a large cluster are paced.
	leaveTimePerMember = 10 * time.Millisecond
)

var (
	errDraining      = errors.New("the node is draining")
	errDrainCanceled = errors.New("the drain was canceled")
	errStopping      = errors.New("the daemon is stopping")
)

// drainer runs the node's drain. Daemon.mutex guards it.
type drainer struct {
	daemon *Daemon
	drainState
	// recordFile tells a successor of the drain. drainedIncarnation is from that of an earlier daemon, or zero.
	recordFile         publicFile
	drainedIncarnation uint64
}

// drainState is what a cancellation resets.
type drainState struct {
	isDraining bool
	// isLeaving is set once the node holds no lock and grants none.
	isLeaving bool
	// awaitsVote says that the node is drained, but may still be needed as a voter (drain_voter.go).
	awaitsVote bool
	// calls are the operators' requests, answered once the node has left.
	calls []adminCall
	// cancelCalls are the requests to end the drain.
	cancelCalls []adminCall
	// releaseDeadline is the end of drain_timeout, or zero before Shutdown.
	releaseDeadline time.Duration
	// failure, unless it is nil, has caused the Shutdown.
	failure error
	// groupCount is the lowest number of mastered groups so far, reached at progressTime.
	groupCount   int64
	progressTime time.Duration
	// pollTime is when advanceDrain last looked at the handover.
	pollTime time.Duration
}

// Shutdown starts a drain that ends in bounded time, and returns at once. Use Wait.
func (d *Daemon) Shutdown() { d.post(d.drain.startShutdown) }

func (r *drainer) startShutdown() {
	if r.releaseDeadline == 0 {
		r.releaseDeadline = r.daemon.now + r.daemon.config.DrainTimeout
		r.startDrain()
	}
}

func (r *drainer) startDrain() {
	d := r.daemon
	if r.isDraining {
		return
	}
	d.logger.Info("draining", "holder_count", len(d.listHolders()))
	r.isDraining, r.progressTime = true, d.now
	for client := range d.clients {
		if client.isRefusedByDrain() {
			client.refuseDeferredForDrain()
		}
	}
	isShutdown := r.releaseDeadline != 0
	d.goroutines.Go(func() {
		if cause := r.runDrain(isShutdown); !errors.Is(cause, errDrainCanceled) {
			d.stop(cause)
			return
		}
		d.runner.CancelDrain()
		d.post(r.finishCancellation)
	})
}

func (r *drainer) handleRequest(call adminCall, action string) {
	hadPreviousDrain := action == wire.DrainCancel && r.cancelPreviousDrain()
	switch {
	case action == "":
		r.calls = append(r.calls, call)
		r.startLastingDrain()
	case action != wire.DrainCancel:
		call.fail(wire.StatusInvalid, fmt.Errorf("unknown drain action %q", action))
	case !r.isDraining && hadPreviousDrain:
		call.finishEmpty(nil)
	case !r.isDraining:
		call.fail(wire.StatusInvalid, errors.New("the node is not draining"))
	case r.releaseDeadline != 0:
		call.fail(wire.StatusUnavailable, errStopping)
	case r.failure != nil:
		call.fail(wire.StatusUnavailable, fmt.Errorf("the node must leave: %w", r.failure))
	case r.isLeaving:
		call.fail(wire.StatusUnavailable, errors.New("the node has ended its lease and is leaving"))
	default:
		r.cancelCalls = append(r.cancelCalls, call)
	}
}

// finishCancellation resumes the service, unless Shutdown was called meanwhile.
func (r *drainer) finishCancellation() {
	canceled := r.drainState
	r.drainState = drainState{releaseDeadline: canceled.releaseDeadline, failure: canceled.failure}
	r.directMounts()
	if r.daemon.isRestartable {
		r.daemon.publishFile(&r.recordFile, drainRecordSuffix, nil)
	}
	var err error
	if canceled.releaseDeadline != 0 || canceled.failure != nil {
		err = errStopping
		r.startDrain()
	}
	for _, call := range canceled.calls {
		call.finishEmpty(errDrainCanceled)
	}
	for _, call := range canceled.cancelCalls {
		call.finishEmpty(err)
	}
}

// runDrain runs outside the loop, and returns the reason for stopping.
func (r *drainer) runDrain(isShutdown bool) error {
	d := r.daemon
	if err := d.waitForReplay(r.checkDrainBeforeReplay); err != nil {
		return err
	}
	if err := r.waitUntilDrained(isShutdown, d.runner.OfferVote); err != nil {
		return err
	}
	timeout := leaveTimeout + time.Duration(len(d.runner.GetLocalStatus().Nodes))*leaveTimePerMember
	cause := ErrStopped
	for isFinished := false; !isFinished; {
		ctx, cancel := context.WithTimeout(d.ctx, timeout)
		leaveError := d.runner.Leave(ctx)
		cancel()
		canFinish := leaveError != nil && d.ctx.Err() == nil && d.runner.CanFinishLeaving()
		if canFinish {
			d.logger.Info("waiting for the coordinator, or for draining members that need this voter")
		} else if leaveError != nil {
			d.logger.Warn("cannot leave the cluster", "error", leaveError)
			time.Sleep(drainPollInterval)
		}
		err := d.runInline(func() {
			mayWait := canFinish && d.now < r.releaseDeadline+holderExitTimeout+leaveTimeout
			isFinished = leaveError == nil || r.releaseDeadline != 0 && !mayWait
			if isFinished {
				r.finishDrain(leaveError)
				cause = cmp.Or(r.failure, cause)
			}
		})
		if err != nil {
			return err
		}
	}
	return cause
}

// checkDrainBeforeReplay returns an error if a drain is to end although the replay is pending.
func (r *drainer) checkDrainBeforeReplay() error {
	switch {
	case len(r.cancelCalls) > 0:
		return errDrainCanceled
	case r.releaseDeadline != 0 && r.daemon.hasJoinTimedOut(r.releaseDeadline-r.daemon.config.DrainTimeout):
		return errors.New("stopped before joining, so the node will be fenced: clients of the previous daemon still run")
	}
	return nil
}

// waitUntilDrained runs outside the loop, and returns nil once the node is leaving.
func (r *drainer) waitUntilDrained(keepsVote bool, offerVote func()) error {
	d := r.daemon
	if keepsVote {
		d.runner.Stop()
	} else {
		d.runner.Drain()
	}
	for mayLeave := keepsVote; ; {
		var failure error
		var state drainState
		if err := d.runInline(func() { failure = r.advanceDrain(mayLeave); state = r.drainState }); err != nil {
			return err
		}
		if failure != nil || state.isLeaving {
			return failure
		}
		if state.releaseDeadline != 0 || state.failure != nil { // The node leaves in any case.
			d.runner.ForceDrain()
		}
		if mayLeave = keepsVote || state.awaitsVote && !d.runner.GetLocalStatus().IsVoter; mayLeave || !state.awaitsVote {
			time.Sleep(drainPollInterval)
		} else if keepsVote = state.releaseDeadline != 0 || r.isClusterDrained(); keepsVote {
			d.runner.Stop()
		} else {
			offerVote()
			time.Sleep(votePollInterval)
		}
	}
}

// advanceDrain sets isLeaving once the node is drained and mayLeave holds. An error ends the drain without leaving.
func (r *drainer) advanceDrain(mayLeave bool) error {
	d := r.daemon
	r.awaitsVote = false
	if len(r.cancelCalls) > 0 {
		return errDrainCanceled
	}
	if d.engine == nil {
		r.isLeaving = true
		return nil
	}
	isShutdown := r.releaseDeadline != 0
	isOverdue := isShutdown && d.now >= r.releaseDeadline
	if isOverdue {
		r.disconnectSessions()
	}
	hasMounts := r.directMounts() && !isOverdue
	if holders := d.listHolders(); len(holders) > 0 || hasMounts {
		if isShutdown && d.now >= r.releaseDeadline+holderExitTimeout {
			return fmt.Errorf("stopped without leaving, so the node will be fenced: processes %v still hold locks after drain_timeout %v",
				holders, d.config.DrainTimeout)
		}
		r.progressTime = d.now
		return nil
	}

	statistics := d.engine.GetStatistics()
	if statistics.MasteredGroups < r.groupCount || r.groupCount == 0 && statistics.MasteredGroups > 0 {
		r.groupCount, r.progressTime = statistics.MasteredGroups, d.now
	}
	hasSuccessor := slices.ContainsFunc(d.view.Members, func(member view.Member) bool {
		return !member.Draining && member.Node != d.getNode()
	})
	awaitsStalls := isShutdown && !isOverdue && d.arePeersConnected()
	if awaitsStalls {
		r.discountStalls()
	}
	r.pollTime = d.now
	hasWaiters := statistics.PendingRequests > 0 && !isOverdue
	hasTimedOut := d.now-r.progressTime >= handoverTimeout
	isStuck := isShutdown && (statistics.Suspended && (hasTimedOut || !awaitsStalls) || !hasWaiters && hasTimedOut)
	if d.engine.IsDrained() || isStuck || !hasSuccessor && !hasWaiters {
		if r.awaitsVote = !mayLeave; mayLeave {
			r.isLeaving, d.leaseDeadline = true, 0
			d.engine.SetLease(0)
		}
	}
	return nil
}

// discountStalls keeps a stall of this node or of another from counting toward handoverTimeout.
func (r *drainer) discountStalls() {
	d := r.daemon
	if d.now-r.progressTime >= handoverProbeDelay {
		if d.engine.ProbePeers(); len(d.listSilentNodes(false, nil)) > 0 || d.now-r.pollTime >= handoverProbeDelay {
			r.progressTime = d.now - handoverProbeDelay
		}
	}
}

// arePeersConnected is false beside a daemon that has exited. That one may be started only after this one's exit,
// so a handover must not wait for it.
func (d *Daemon) arePeersConnected() bool { return d.mesh.IsComplete() }

// listHolders returns the process IDs of the clients that hold locks.
func (d *Daemon) listHolders() (pids []int32) {
	for client := range d.clients {
		if client.heldCount > 0 {
			pids = append(pids, client.getDisplayPID())
		}
	}
	slices.Sort(pids)
	return slices.Compact(pids)
}

// disconnectSessions ends the sessions that hold nothing or whose process has
// exited. The others learn that their locks are lost, and keep them.
// A mount needs its sessions to write its dirty pages, and mount_orphan.go ends them.
// A holder's connection that outlives its process stays open: a descendant has
// inherited it, and only its close shows that the descendant has exited.
func (r *drainer) disconnectSessions() {
	for client := range r.daemon.clients {
		if !client.hasSession || client.mount != nil {
			continue
		}
		if client.heldCount > 0 && client.process.IsRunning() {
			client.disconnect(errStopping)
		} else if client.heldCount == 0 || client.isDisconnected {
			client.disconnect(errStopping)
			client.close()
		}
	}
}

// finishDrain answers the operators and closes the clients, which hold no
// locks, so that the registry keeps no record of them.
func (r *drainer) finishDrain(leaveError error) {
	for _, call := range r.calls {
		call.finishEmpty(leaveError)
	}
	for client := range r.daemon.clients {
		client.disconnectForStop(errStopping)
		client.close()
	}
}
