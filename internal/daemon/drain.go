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
func (d *Daemon) Shutdown() { d.post(d.startShutdown) }

func (d *Daemon) startShutdown() {
	if d.drain.releaseDeadline == 0 {
		d.drain.releaseDeadline = d.now + d.config.DrainTimeout
		d.startDrain()
	}
}

func (d *Daemon) startDrain() {
	if d.drain.isDraining {
		return
	}
	d.logger.Info("draining", "holder_count", len(d.listHolders()))
	d.drain.isDraining, d.drain.progressTime = true, d.now
	for client := range d.clients {
		if client.isRefusedByDrain() {
			client.refuseDeferredForDrain()
		}
	}
	isShutdown := d.drain.releaseDeadline != 0
	d.goroutines.Go(func() {
		if cause := d.runDrain(isShutdown); !errors.Is(cause, errDrainCanceled) {
			d.stop(cause)
			return
		}
		d.runner.CancelDrain()
		d.post(d.finishCancellation)
	})
}

func (d *Daemon) handleDrainRequest(call adminCall, action string) {
	drain := &d.drain
	hadPreviousDrain := action == wire.DrainCancel && d.cancelPreviousDrain()
	switch {
	case action == "":
		drain.calls = append(drain.calls, call)
		d.startLastingDrain()
	case action != wire.DrainCancel:
		call.fail(wire.StatusInvalid, fmt.Errorf("unknown drain action %q", action))
	case !drain.isDraining && hadPreviousDrain:
		call.finishEmpty(nil)
	case !drain.isDraining:
		call.fail(wire.StatusInvalid, errors.New("the node is not draining"))
	case drain.releaseDeadline != 0:
		call.fail(wire.StatusUnavailable, errStopping)
	case drain.failure != nil:
		call.fail(wire.StatusUnavailable, fmt.Errorf("the node must leave: %w", drain.failure))
	case drain.isLeaving:
		call.fail(wire.StatusUnavailable, errors.New("the node has ended its lease and is leaving"))
	default:
		drain.cancelCalls = append(drain.cancelCalls, call)
	}
}

// finishCancellation resumes the service, unless Shutdown was called meanwhile.
func (d *Daemon) finishCancellation() {
	canceled := d.drain
	d.drain = drainState{releaseDeadline: canceled.releaseDeadline, failure: canceled.failure}
	d.directMounts()
	if d.isRestartable {
		d.publishFile(&d.drainFile, drainRecordSuffix, nil)
	}
	var err error
	if canceled.releaseDeadline != 0 || canceled.failure != nil {
		err = errStopping
		d.startDrain()
	}
	for _, call := range canceled.calls {
		call.finishEmpty(errDrainCanceled)
	}
	for _, call := range canceled.cancelCalls {
		call.finishEmpty(err)
	}
}

// runDrain runs outside the loop, and returns the reason for stopping.
func (d *Daemon) runDrain(isShutdown bool) error {
	if err := d.waitForReplay(d.checkDrainBeforeReplay); err != nil {
		return err
	}
	if err := d.waitUntilDrained(isShutdown, d.runner.OfferVote); err != nil {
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
			mayWait := canFinish && d.now < d.drain.releaseDeadline+holderExitTimeout+leaveTimeout
			isFinished = leaveError == nil || d.drain.releaseDeadline != 0 && !mayWait
			if isFinished {
				d.finishDrain(leaveError)
				cause = cmp.Or(d.drain.failure, cause)
			}
		})
		if err != nil {
			return err
		}
	}
	return cause
}

// checkDrainBeforeReplay returns an error if a drain is to end although the replay is pending.
func (d *Daemon) checkDrainBeforeReplay() error {
	switch drain := &d.drain; {
	case len(drain.cancelCalls) > 0:
		return errDrainCanceled
	case drain.releaseDeadline != 0 && d.hasJoinTimedOut(drain.releaseDeadline-d.config.DrainTimeout):
		return errors.New("stopped before joining, so the node will be fenced: clients of the previous daemon still run")
	}
	return nil
}

// waitUntilDrained runs outside the loop, and returns nil once the node is leaving.
func (d *Daemon) waitUntilDrained(keepsVote bool, offerVote func()) error {
	if keepsVote {
		d.runner.Stop()
	} else {
		d.runner.Drain()
	}
	var offerTime time.Time
	for mayLeave := keepsVote; ; {
		var failure error
		var drain drainState
		if err := d.runInline(func() { failure = d.advanceDrain(mayLeave); drain = d.drain }); err != nil {
			return err
		}
		if failure != nil || drain.isLeaving {
			return failure
		}
		if drain.releaseDeadline != 0 || drain.failure != nil { // The node leaves in any case.
			d.runner.ForceDrain()
		}
		if mayLeave = keepsVote || drain.awaitsVote && d.canLeaveVoters(offerTime); mayLeave || !drain.awaitsVote {
			time.Sleep(drainPollInterval)
		} else if keepsVote = drain.releaseDeadline != 0 || d.isClusterDrained(); keepsVote {
			d.runner.Stop()
		} else {
			offerTime = cmp.Or(offerTime, time.Now())
			offerVote()
			time.Sleep(votePollInterval)
		}
	}
}

// advanceDrain sets isLeaving once the node is drained and mayLeave holds. An error ends the drain without leaving.
func (d *Daemon) advanceDrain(mayLeave bool) error {
	drain := &d.drain
	drain.awaitsVote = false
	if len(drain.cancelCalls) > 0 {
		return errDrainCanceled
	}
	if d.engine == nil {
		drain.isLeaving = true
		return nil
	}
	isShutdown := drain.releaseDeadline != 0
	isOverdue := isShutdown && d.now >= drain.releaseDeadline
	if isOverdue {
		d.disconnectSessions()
	}
	hasMounts := d.directMounts() && !isOverdue
	if holders := d.listHolders(); len(holders) > 0 || hasMounts {
		if isShutdown && d.now >= drain.releaseDeadline+holderExitTimeout {
			return fmt.Errorf("stopped without leaving, so the node will be fenced: processes %v still hold locks after drain_timeout %v",
				holders, d.config.DrainTimeout)
		}
		drain.progressTime = d.now
		return nil
	}

	statistics := d.engine.GetStatistics()
	if statistics.MasteredGroups < drain.groupCount || drain.groupCount == 0 && statistics.MasteredGroups > 0 {
		drain.groupCount, drain.progressTime = statistics.MasteredGroups, d.now
	}
	hasSuccessor := slices.ContainsFunc(d.view.Members, func(member view.Member) bool {
		return !member.Draining && member.Node != d.getNode()
	})
	awaitsStalls := isShutdown && !isOverdue && d.arePeersConnected()
	if awaitsStalls {
		d.discountStalls()
	}
	drain.pollTime = d.now
	hasWaiters := statistics.PendingRequests > 0 && !isOverdue
	hasTimedOut := d.now-drain.progressTime >= handoverTimeout
	isStuck := isShutdown && (statistics.Suspended && (hasTimedOut || !awaitsStalls) || !hasWaiters && hasTimedOut)
	if d.engine.IsDrained() || isStuck || !hasSuccessor && !hasWaiters {
		if drain.awaitsVote = !mayLeave; mayLeave {
			drain.isLeaving, d.leaseDeadline = true, 0
			d.engine.SetLease(0)
		}
	}
	return nil
}

// discountStalls keeps a stall of this node or of another from counting toward handoverTimeout.
func (d *Daemon) discountStalls() {
	if drain := &d.drain; d.now-drain.progressTime >= handoverProbeDelay {
		if d.engine.ProbePeers(); len(d.listSilentNodes(false, nil)) > 0 || d.now-drain.pollTime >= handoverProbeDelay {
			drain.progressTime = d.now - handoverProbeDelay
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
func (d *Daemon) disconnectSessions() {
	for client := range d.clients {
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
func (d *Daemon) finishDrain(leaveError error) {
	for _, call := range d.drain.calls {
		call.finishEmpty(leaveError)
	}
	for client := range d.clients {
		client.disconnectForStop(errStopping)
		client.close()
	}
}
