package daemon

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/membership/runner"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func (d *Daemon) startMembership(keys config.Keyring) (err error) {
	var listReplaceable func() []uint64
	if d.isRestartable {
		listReplaceable = d.registry.ListReplaceableIncarnations
	}
	d.runner, err = runner.Start(runner.Options{
		Config: membership.Config{
			ClusterID:                   keys[0].GetClusterID(),
			KeyIDs:                      d.keyIDs,
			Node:                        d.config.Node,
			IsNodeAutomatic:             d.config.IsNodeAutomatic,
			Name:                        d.config.Name,
			Release:                     d.version,
			Role:                        d.config.Role,
			Rack:                        d.config.Rack,
			Site:                        d.config.Site,
			Incarnation:                 d.incarnation,
			Address:                     d.config.Address,
			CapBytes:                    d.capBytes.Load(),
			Seeds:                       d.config.Seeds,
			FailureTimeout:              d.config.FailureTimeout,
			RestartTimeout:              d.config.RestartTimeout,
			DisablesDemotion:            !d.config.Demotion,
			Fence:                       d.fencing.config,
			AllowedCommands:             d.config.Fence.ListAllowedCommands(),
			Logger:                      d.logger,
			GetLoadReport:               d.getLoadReport,
			GetSuspects:                 d.demotion.getSuspects,
			IsIdle:                      d.isIdle,
			GetStallDuration:            d.getStallDuration,
			ListStoppedIncarnations:     d.listStoppedIncarnations,
			HasRebooted:                 d.registry.HasRebooted(),
			ListReplaceableIncarnations: listReplaceable,
			ListSurvivingClients:        d.registry.ListSurvivingClients,
		},
		DataDirectory:       d.config.DataDirectory,
		QuorumFile:          d.config.QuorumFile,
		ClusterKey:          keys[0][:],
		OtherKeys:           keys.ListOtherKeys(),
		Transport:           d.transport,
		OnView:              func(next *view.View) { d.post(func() { d.applyView(next) }) },
		OnLease:             d.postLease,
		OnServiceLease:      func(deadline time.Duration) { d.post(func() { d.applyServiceLease(deadline) }) },
		OnClusterLoad:       func(load view.ClusterLoad) { d.post(func() { d.applyClusterLoad(load) }) },
		OnPolicyPaused:      func(isPaused bool) { d.post(func() { d.applyPolicyPaused(isPaused) }) },
		OnEvent:             func(event wire.MembershipEvent) { d.post(func() { d.eventLog.notifyWatchers(event) }) },
		OnSuccessionRefused: func() { d.post(d.refuseResumptions) },
		OnPastEvents:        func(events []wire.MembershipEvent) { d.post(func() { d.eventLog.setPastEvents(events) }) },
		OnDead:              d.fencing.handleOwnDeath,
	})
	if err != nil {
		return fmt.Errorf("start membership: %w", err)
	}
	d.addCleanup(func() { d.logCloseError(d.runner.Close()) })
	return nil
}

func (d *Daemon) markStateAsCopy() error { return store.MarkAsCopy(d.config.DataDirectory) }

// getLoadReport never waits for the loop: while that is busy, it returns the
// report from the last lease renewal.
func (d *Daemon) getLoadReport() view.LoadReport {
	if d.mutex.TryLock() {
		defer d.mutex.Unlock()
		d.setEngineTime(boottime.Now())
		d.refreshLoadReport()
	}
	return *d.loadReport.Load()
}

func (d *Daemon) refreshLoadReport() {
	if d.engine != nil {
		report := d.engine.GetLoadReport()
		report.Unreachable = slices.DeleteFunc(report.Unreachable, d.mesh.IsConnecting)
		d.loadReport.Store(&report)
	}
}

func (d *Daemon) getStallDuration() time.Duration {
	if start := d.busySince.Load(); start != 0 {
		return boottime.Now() - time.Duration(start)
	}
	return 0
}

func (d *Daemon) applyView(next *view.View) {
	d.logger.Debug("applying a view", "epoch", next.Epoch, "member_count", len(next.Members))
	if d.engine != nil {
		d.view = next
		d.engine.ApplyView(next)
		d.mesh.ApplyView(next)
		d.applyViewToReplay()
		return
	}
	self := next.FindNode(d.getNode()).ID
	created, err := engine.New(engine.Config{
		Self:            self,
		CapBytes:        d.capBytes.Load(),
		Seed:            rand.Uint64(),
		FailureTimeout:  d.config.FailureTimeout,
		DeadlockTimeout: d.config.DeadlockTimeout,
		Policy:          d.config.Remastering,
		AllowsDemotion:  true, // Any coordinator may have the setting.

		BeforeSealRelease: d.invalidateSavedSeals,
	}, next, (*engineOutput)(d), d.now)
	if err != nil {
		d.stop(fmt.Errorf("start the lock engine: %w", err))
		return
	}
	d.engine, d.view = created, next
	d.scheduler.pressure = created
	d.restoreSeals(self)
	d.engine.ReserveReplayMemory(d.memoryRecord.inheritedBytes)
	d.engine.SetPolicyPaused(d.isPolicyPaused)
	d.mesh.Start(d.engine, self, next)
	d.numberGate.open(d.getNode())
	d.applyViewToReplay()
}

// renewalTimeoutDivisor turns failure_timeout into the time of two lease renewals.
const renewalTimeoutDivisor = 3

// waitForRenewal runs outside the loop. It reports whether the coordinator has granted a lease that was requested
// after the call, which shows that the node had not been declared dead by then.
func (d *Daemon) waitForRenewal() (isRenewed bool) {
	return d.renewLease(d.config.FailureTimeout / renewalTimeoutDivisor)
}

// renewLease is waitForRenewal with a timeout.
func (d *Daemon) renewLease(timeout time.Duration) (isRenewed bool) {
	minDeadline := boottime.Now() + membership.GetLeaseDuration(d.config.FailureTimeout)
	d.runner.RenewLease()
	d.pollUntil(timeout, func() bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		isRenewed = d.leaseDeadline >= minDeadline
		return isRenewed
	})
	return isRenewed
}

func (d *Daemon) postLease(deadline time.Duration) {
	d.pendingLeaseCount.Add(1)
	grantTime := boottime.Now()
	d.post(func() {
		d.logLateRenewal(deadline, grantTime)
		d.applyLease(deadline)
		d.pendingLeaseCount.Add(-1)
	})
}

// logLateRenewal warns if less than a third of the failure timeout was left of the lease that deadline extends.
// A delay after grantTime is the event loop's, and any other is that of membership or the network.
func (d *Daemon) logLateRenewal(deadline, grantTime time.Duration) {
	now := boottime.Now()
	if d.leaseDeadline != 0 && deadline > d.leaseDeadline && d.leaseDeadline-now < d.config.FailureTimeout/3 {
		d.logger.Warn("the lease was renewed late", "remaining", d.leaseDeadline-now, "event_loop_delay", now-grantTime)
	}
}

// isIdle implements membership.Config.IsIdle. It never waits for the loop.
func (d *Daemon) isIdle() bool {
	if !d.mutex.TryLock() {
		return false
	}
	defer d.mutex.Unlock()
	return d.pendingLeaseCount.Load() == 0 && d.leaseDeadline == 0 && len(d.listHolders()) == 0 && len(d.replay.sessions) == 0
}

func (d *Daemon) applyLease(deadline time.Duration) {
	if d.engine == nil || d.drain.isLeaving {
		return
	}
	if d.isReady && d.leaseDeadline != 0 && d.leaseDeadline <= d.now && deadline > d.now {
		d.logger.Warn("resumed after a suspension", "duration", d.now-d.leaseDeadline)
	}
	isExtended := deadline > d.leaseDeadline
	d.leaseDeadline = deadline
	d.engine.SetLease(deadline)
	d.refreshLoadReport()
	if !isExtended {
		return
	}
	d.mesh.RecordRenewal(d.now-(deadline-membership.GetLeaseDuration(d.config.FailureTimeout)), d.config.FailureTimeout/renewalTimeoutDivisor)
	d.rings.revokeUnused(d.now)
	d.saveStalledClients()
	d.publishProxyLease()
	d.recordMemoryUsage(false)
	d.saveNewSeals()
	for client := range d.clients {
		client.sendLease()
		client.compactRequests()
		client.collectLongWaits()
	}
	d.logLongWaits()
	d.startServing()
}

// startServing makes the node ready, if it has had a lease and is unfenced.
func (d *Daemon) startServing() {
	if !d.isReady && d.fencing.mayServeClients() {
		d.isReady = true
		d.recordAutomaticAddress()
		d.logger.Info("ready", "epoch", d.view.Epoch, "member_count", len(d.view.Members))
		if !d.replay.isActive() {
			close(d.ready)
		}
		for client := range d.clients {
			client.openSession()
		}
	}
}

func (d *Daemon) applyClusterLoad(load view.ClusterLoad) {
	if d.engine != nil {
		d.engine.SetClusterLoad(load)
	}
}

func (d *Daemon) applyPolicyPaused(isPaused bool) {
	if d.isPolicyPaused = isPaused; d.engine != nil {
		d.engine.SetPolicyPaused(isPaused)
	}
}
