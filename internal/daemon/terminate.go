package daemon

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	pollInterval = 5 * time.Millisecond
	// The renewal before an exit may take failure_timeout divided by lastRenewalTimeoutDivisor. Without a quorum it fails,
	// while the daemons that have exited earlier are running out of time.
	lastRenewalTimeoutDivisor = 60
)

// lastHandoverTimeoutDivisor gives the part of the last lease that the value blocks stored during its renewal may take.
const lastHandoverTimeoutDivisor = 30

// terminator prepares an exit for a restart. Daemon.mutex guards it.
type terminator struct {
	daemon *Daemon
	// startTime is when Terminate was first called, or zero.
	startTime time.Duration
}

// Terminate stops the daemon for a restart, and returns at once. Use Wait.
//
// If clients that can resume hold or await locks, the daemon exits without leaving the cluster, after up to drain_timeout
// for the other clients. The node is then fenced unless its next daemon joins within failure_timeout. Otherwise, or
// beside a mount that cannot resume, Terminate is Shutdown.
func (d *Daemon) Terminate() {
	d.post(func() {
		if d.terminator.startTime == 0 {
			d.terminator.startTime = d.now
			d.goroutines.Go(d.terminator.runTermination)
		}
	})
}

// runTermination runs outside the loop, and calls terminate once the next daemon could take over.
func (t *terminator) runTermination() {
	d := t.daemon
	err := d.waitForReplay(func() error {
		if !d.hasJoinTimedOut(t.startTime) {
			return nil
		}
		d.expectsRestart = true
		return ErrStopped
	})
	if err != nil {
		d.stop(err)
		return
	}
	mayLeaveLocks := false
	d.pollUntil(d.config.DrainTimeout, func() (isDone bool) {
		_ = d.runInline(func() { // A stopped daemon ends the poll.
			if mayLeaveLocks = t.mayLeaveLocks(); !mayLeaveLocks {
				t.terminate() // In a later iteration it could find a new request, and exit without a handover.
			}
			isDone = !mayLeaveLocks || !d.hasClient(func(c *client) bool {
				return c.wouldLoseLocks() || c.resumption.phase > resumptionRequested // It is claiming a proxy.
			})
		})
		return isDone
	})
	if !mayLeaveLocks {
		return
	}
	t.prepareRestart()
	deadline := time.Now().Add(d.config.FailureTimeout / lastHandoverTimeoutDivisor)
	d.post(func() { t.terminateAfterHandover(deadline) })
}

// prepareRestart saves the value blocks, gives the clients a whole lease, and
// keeps quick restarts from counting as a crash loop.
func (t *terminator) prepareRestart() {
	d := t.daemon
	select {
	case <-d.startFileRepair():
	case <-time.After(d.config.DrainTimeout): // The disk is stalled.
	}
	d.pollUntil(d.config.DrainTimeout, func() (isDone bool) {
		_ = d.runInline(func() { // A stopped daemon ends the poll.
			d.engine.SetPeersConnected(d.arePeersConnected())
			isDone = d.engine.PollHandover()
		})
		return isDone
	})
	d.pollUntil(d.config.FailureTimeout/renewalTimeoutDivisor, d.runner.IsReplaceable)
	d.renewLease(d.config.FailureTimeout / lastRenewalTimeoutDivisor)
}

// terminateAfterHandover terminates in the step in which the handover has ended, so that no value block is stored in between.
func (t *terminator) terminateAfterHandover(deadline time.Time) {
	if t.daemon.engine.PollHandover() || time.Now().After(deadline) {
		t.terminate()
		return
	}
	time.AfterFunc(pollInterval, func() { t.daemon.post(func() { t.terminateAfterHandover(deadline) }) })
}

// pollUntil runs outside the loop until isDone holds, timeout has passed or the daemon stops.
func (d *Daemon) pollUntil(timeout time.Duration, isDone func() bool) {
	for deadline := time.Now().Add(timeout); !isDone() && d.ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
}

func (d *Daemon) hasClient(isSelected func(*client) bool) bool {
	for client := range d.clients {
		if isSelected(client) {
			return true
		}
	}
	return false
}

func (t *terminator) terminate() {
	d := t.daemon
	if d.drain.releaseDeadline != 0 {
		return
	}
	hasLoss := false
	for client := range d.clients {
		if client.wouldLoseLocks() {
			hasLoss = true
			d.logger.Warn("a client cannot keep its locks across a restart", "pid", client.pid, "command", client.command)
		}
	}
	d.leavesLocks = t.mayLeaveLocks()
	if d.expectsRestart = d.leavesLocks || !hasLoss; !d.leavesLocks {
		d.drain.startShutdown()
		return
	}
	for client := range d.clients {
		if !client.hasLockState() || client.heldCount == 0 && !client.canResume() { // The next daemon need not wait for it.
			client.disconnectForStop(errStopping)
			client.close()
		}
	}
	d.logger.Info("exiting with the clients' locks held; the node is fenced unless its next daemon joins in time",
		"session_count", len(d.clients), "failure_timeout", d.config.FailureTimeout)
	d.isStopped = true
	d.stop(ErrStopped)
}

// mayLeaveLocks reports whether a successor would adopt a lock or a request. It can evict any client but a mount.
func (t *terminator) mayLeaveLocks() bool {
	d := t.daemon
	return !d.drain.isLeaving && d.hasClient(func(c *client) bool { return c.hasLockState() && c.canResume() }) &&
		!d.hasClient(func(c *client) bool { return c.mount != nil && c.wouldLoseLocks() })
}

func (c *client) wouldLoseLocks() bool { return c.hasLockState() && !c.canResume() }

// canResume is false also if only a descendant of the registered process has the connection, and for a mount whose
// changes hang, since no process could replay its change record.
func (c *client) canResume() bool {
	return c.token != 0 && !c.isDisconnected && !c.isOutputClosed && c.process.IsRunning() &&
		(c.mount == nil || c.mount.source.changeRecord == nil)
}

// willReconnect reports whether the daemon is stopping and the client is to connect to the next one.
// The client then repeats the lock requests that this daemon leaves unanswered.
func (c *client) willReconnect() bool { return c.daemon.expectsRestart && c.token != 0 }

func (c *client) disconnectForStop(reason error) {
	if c.willReconnect() {
		reason = nil
	}
	c.disconnect(reason)
}

// revokeSession keeps the next daemon from waiting for the client's replay.
func (c *client) revokeSession() {
	d, slot := c.daemon, c.registrySlot
	record := registry.Session{Process: c.process, Socket: c.socket, IsMount: c.mount != nil}
	d.updateRegistryQueue(func(queue *registryQueue) {
		queue.removals = append(queue.removals, func() error { return d.registry.Revoke(slot, record) })
	})
}

func (c *client) refuseLockForDrain(id uint32) {
	if !c.willReconnect() {
		c.failRequest(id, wire.StatusUnavailable, errDraining)
	}
}

func (c *client) refuseDeferredForDrain() {
	if !c.willReconnect() {
		c.failDeferredRequests(wire.StatusUnavailable, errDraining)
	}
}
