package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

// A storage agent leaves a fenced machine running, so unfencing must not give the storage back
// to a holder of the fenced incarnation. A daemon with such an agent starts only once those
// processes are certainly gone. It unfences before it joins, because it needs the storage to fence
// others as the coordinator. It unfences again before it serves clients, because the fence of its
// predecessor may have come in between; no agent runs against a node once it has been admitted.
//
// The exception is a daemon whose predecessor's clients wait to replay their locks. It joins without unfencing. As a
// successor it knows that the node was not fenced, and unfences beside the replay, since its keys may have changed or
// been lost. Otherwise it leaves again and fails, if one of those clients still runs.

const (
	// unfenceRecordSuffix names a file beside the socket, with the boot ID and the last incarnation that
	// served clients. Unlike the client registry, it remains if the data directory is replaced.
	unfenceRecordSuffix  = ".unfenced"
	unfenceRetryInterval = 2 * time.Second
	bootIDPath           = "/proc/sys/kernel/random/boot_id"
)

type fencingState struct {
	// config is the node's prepared configuration.
	config fence.Config
	// isFenced is set until the node may serve clients.
	isFenced atomic.Bool
	// admitted is closed by the first lease, under Daemon.mutex.
	admitted   chan struct{}
	isAdmitted bool
	bootID     string
	// hasPredecessor says that an incarnation has served clients since the boot. unfencedIncarnation is the last one.
	hasPredecessor      bool
	unfencedIncarnation uint64
	// replaceable has the incarnations whose clients the registry knew at the start.
	replaceable []uint64
	monitor     fence.Monitor
	// needsPowerCheck says that the start has skipped fence.CheckOwnPower and the password scripts.
	needsPowerCheck bool
	// refusal is the error for lock requests while a successor fails to unfence. Daemon.mutex guards it.
	refusal error
	// ownFenceCalls are the operators' unanswered requests to fence this node. Daemon.mutex guards it.
	ownFenceCalls []adminCall
}

func (s *fencingState) getBootHistory() fence.BootHistory {
	return fence.BootHistory{MayHaveDirtyPages: s.hasPredecessor || len(s.replaceable) > 0, HasUnfenced: s.hasPredecessor}
}

// prepareFencing returns an error if the node could not be fenced or unfenced.
func (d *Daemon) prepareFencing() (err error) {
	d.fencing.admitted = make(chan struct{})
	d.fencing.needsPowerCheck = d.expectsResumptions() // A device may take longer than the clients can wait.
	ctx := d.ctx
	if d.fencing.needsPowerCheck { // So may a password's store.
		ctx = fence.WithoutPasswordCheck(ctx)
	}
	d.fencing.config, err = fence.Prepare(ctx, d.config.Fence.GetConfig(), d.config.GetFenceTarget())
	if err == nil && !d.fencing.needsPowerCheck {
		err = d.checkOwnPower(d.fencing.config)
	}
	if err != nil || !d.fencing.config.NeedsUnfencing() {
		return err
	}
	d.fencing.isFenced.Store(true)
	d.fencing.replaceable = d.registry.ListReplaceableIncarnations()
	if err := d.readUnfenceRecord(); err != nil {
		return fmt.Errorf("cannot unfence this node: %w", err)
	}
	if d.expectsResumptions() {
		return nil
	}
	if err := d.checkPredecessorStopped(); err != nil {
		return fmt.Errorf("cannot unfence this node: %w", err)
	}
	return fence.Unfence(d.ctx, d.fencing.config, d.config.GetFenceTarget(), d.fencing.getBootHistory())
}

func (d *Daemon) checkOwnPower(config fence.Config) error {
	return fence.CheckOwnPower(d.ctx, config, d.config.GetFenceTarget(), d.logger)
}

// checkPowerAfterStart drains the node if its fence would be false. Unlike Shutdown, a drain never needs that fence.
func (d *Daemon) checkPowerAfterStart() {
	config := d.fencing.config
	config.Devices = slices.Clone(config.Devices) // Membership reads the original.
	if err := d.checkOwnPower(config); err != nil {
		d.logger.Error("draining, because the node cannot be fenced", "error", err)
		d.runner.DisableFence()
		d.post(func() {
			d.drain.failure = err
			d.startDrain()
		})
	}
}

// checkPasswordsAfterStart only logs a failure: it may be brief, and the script that fences this node runs on another.
func (d *Daemon) checkPasswordsAfterStart() {
	select {
	case <-d.ctx.Done():
		return
	case <-d.ready:
	}
	if _, err := fence.Prepare(d.ctx, d.config.Fence.GetConfig(), d.config.GetFenceTarget()); err != nil && d.ctx.Err() == nil {
		d.logger.Error("this machine may be unable to fence a node", "error", err)
	}
}

// expectsResumptions reports whether the daemon may become the successor of one whose clients still run.
func (d *Daemon) expectsResumptions() bool {
	replaceable := d.registry.ListReplaceableIncarnations()
	return d.isRestartable && slices.ContainsFunc(d.registry.ListInheritedSessions(), func(session registry.Session) bool {
		return slices.Contains(replaceable, session.Incarnation)
	})
}

// isUnfencedSuccessor reports whether the daemon is a successor, and no client of a fenced incarnation may run.
// The caller holds the mutex.
func (d *Daemon) isUnfencedSuccessor() bool {
	return d.replay.predecessor != 0 && !d.replay.hasObsoleteClients && (!d.fencing.hasPredecessor ||
		slices.Contains(d.fencing.replaceable, d.fencing.unfencedIncarnation))
}

func (d *Daemon) readUnfenceRecord() error {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return err
	}
	d.fencing.bootID = string(bootID)
	record, err := os.ReadFile(d.config.Socket.Path + unfenceRecordSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var text string
	if text, d.fencing.hasPredecessor = strings.CutPrefix(string(record), d.fencing.bootID); d.fencing.hasPredecessor {
		d.fencing.unfencedIncarnation, _ = strconv.ParseUint(text, 10, 64) // Zero is no incarnation.
	}
	return nil
}

// checkPredecessorStopped returns an error if a client of an earlier incarnation may still run.
func (d *Daemon) checkPredecessorStopped() error {
	if inherited := d.registry.ListInheritedClients(); len(inherited) > 0 {
		var pids []int32
		for _, process := range inherited {
			pids = append(pids, process.PID)
		}
		return fmt.Errorf("processes %v are clients of the previous daemon: end them, or reboot", pids)
	}
	if d.fencing.hasPredecessor && !slices.Contains(d.registry.ListStoppedIncarnations(), d.fencing.unfencedIncarnation) {
		return errors.New("the data directory does not show that the previous daemon's clients have exited: reboot")
	}
	return d.checkExitedMounts()
}

// startFencing starts the second unfencing and the checks of the devices.
func (d *Daemon) startFencing() {
	if d.fencing.isFenced.Load() {
		d.goroutines.Go(d.unfenceAfterAdmission)
	}
	if d.fencing.needsPowerCheck {
		d.goroutines.Go(d.checkPowerAfterStart)
		d.goroutines.Go(d.checkPasswordsAfterStart)
	}
	if interval := d.config.Fence.StatusInterval; interval > 0 {
		d.goroutines.Go(func() { d.fencing.monitor.Run(d.ctx, interval, d.runner.ListFenceMembers, d.logger) })
	}
}

// mayServeClients reports whether the node has been unfenced, or may serve replays. The caller holds the mutex, and the node a lease.
func (d *Daemon) mayServeClients() bool {
	if !d.fencing.isAdmitted {
		d.fencing.isAdmitted = true
		close(d.fencing.admitted)
	}
	return !d.fencing.isFenced.Load() || d.isUnfencedSuccessor()
}

func (d *Daemon) unfenceAfterAdmission() {
	select {
	case <-d.ctx.Done():
		return
	case <-d.fencing.admitted:
	}
	d.mutex.Lock()
	isSuccessor := d.isUnfencedSuccessor()
	d.mutex.Unlock()
	if err := d.checkPredecessorStopped(); err != nil && !isSuccessor {
		d.post(func() {
			d.drain.failure = fmt.Errorf("cannot unfence this node: %w", err)
			if d.replay.isActive() { // It would never end.
				d.stop(d.drain.failure)
			}
			d.startShutdown()
		})
		return
	}
	for startTime := time.Now(); ; {
		err := d.unfenceAsMember(isSuccessor)
		if err == nil {
			d.logger.Info("unfenced")
			d.fencing.isFenced.Store(false)
			d.post(func() {
				d.fencing.refusal = nil
				d.startServing()
				d.finishUnfencedReplay()
			})
			return
		}
		d.logger.Error("cannot unfence this node; it grants no lock", "error", err)
		if isSuccessor && time.Since(startTime) >= d.config.FailureTimeout { // Releases and a further restart must not wait.
			d.post(func() {
				d.fencing.refusal = fmt.Errorf("node %d cannot be unfenced, as its log shows", d.getNode())
				d.finishUnfencedReplay()
			})
		}
		select {
		case <-d.ctx.Done():
			return
		case <-time.After(unfenceRetryInterval):
		}
	}
}

func (d *Daemon) unfenceAsMember(isSuccessor bool) error {
	record := fmt.Append(nil, d.fencing.bootID, d.incarnation)
	if err := os.WriteFile(d.config.Socket.Path+unfenceRecordSuffix, record, 0o600); err != nil {
		return err
	}
	if isSuccessor {
		ctx := fence.WithStallTimeout(d.ctx, d.config.FailureTimeout/renewalTimeoutDivisor)
		return fence.RestoreAccess(ctx, d.fencing.config, d.config.GetFenceTarget(), d.fencing.getBootHistory(), d.waitForRenewal)
	}
	return fence.Unfence(d.ctx, d.fencing.config, d.config.GetFenceTarget(), d.fencing.getBootHistory())
}

func (d *Daemon) writeFenceMetrics(w metricWriter) {
	const name = "loftlock_fence_device_up"
	w.writeFamily(name, "gauge", "On the coordinator, 1 if a member's fence device passed its latest check.", "", nil)
	for _, status := range d.fencing.monitor.ListStatuses() {
		fmt.Fprintf(w, "%s{node=\"%d\",device=\"%d\"} %v\n",
			name, status.Node, status.DeviceNumber, convertBool(status.IsUp))
	}
}
