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

// fencer unfences the node, checks that it can be fenced, and requests fences (fence_request.go).
type fencer struct {
	daemon *Daemon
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

func (f *fencer) getBootHistory() fence.BootHistory {
	return fence.BootHistory{MayHaveDirtyPages: f.hasPredecessor || len(f.replaceable) > 0, HasUnfenced: f.hasPredecessor}
}

// prepareConfig returns an error if the node could not be fenced or unfenced.
func (f *fencer) prepareConfig() (err error) {
	d := f.daemon
	f.admitted = make(chan struct{})
	f.needsPowerCheck = d.expectsResumptions() // A device may take longer than the clients can wait.
	ctx := d.ctx
	if f.needsPowerCheck { // So may a password's store.
		ctx = fence.WithoutPasswordCheck(ctx)
	}
	f.config, err = fence.Prepare(ctx, d.config.Fence.GetConfig(), d.config.GetFenceTarget())
	if err == nil && !f.needsPowerCheck {
		err = f.checkOwnPower(f.config)
	}
	if err != nil || !f.config.NeedsUnfencing() {
		return err
	}
	f.isFenced.Store(true)
	f.replaceable = d.registry.ListReplaceableIncarnations()
	if err := f.readUnfenceRecord(); err != nil {
		return fmt.Errorf("cannot unfence this node: %w", err)
	}
	if d.expectsResumptions() {
		return nil
	}
	if err := f.checkPredecessorStopped(); err != nil {
		return fmt.Errorf("cannot unfence this node: %w", err)
	}
	return fence.Unfence(d.ctx, f.config, d.config.GetFenceTarget(), f.getBootHistory())
}

func (f *fencer) checkOwnPower(config fence.Config) error {
	d := f.daemon
	return fence.CheckOwnPower(d.ctx, config, d.config.GetFenceTarget(), d.logger)
}

// checkPowerAfterStart drains the node if its fence would be false. Unlike Shutdown, a drain never needs that fence.
func (f *fencer) checkPowerAfterStart() {
	d := f.daemon
	config := f.config
	config.Devices = slices.Clone(config.Devices) // Membership reads the original.
	if err := f.checkOwnPower(config); err != nil {
		d.logger.Error("draining, because the node cannot be fenced", "error", err)
		d.runner.DisableFence()
		d.post(func() {
			d.drain.failure = err
			d.drain.startDrain()
		})
	}
}

// checkPasswordsAfterStart only logs a failure: it may be brief, and the script that fences this node runs on another.
func (f *fencer) checkPasswordsAfterStart() {
	d := f.daemon
	select {
	case <-d.ctx.Done():
		return
	case <-d.ready:
	}
	if _, err := fence.Prepare(d.ctx, d.config.Fence.GetConfig(), d.config.GetFenceTarget()); err != nil && d.ctx.Err() == nil {
		d.logger.Error("this machine may be unable to fence a node", "error", err)
	}
}

// isUnfencedSuccessor reports whether the daemon is a successor, and no client of a fenced incarnation may run.
// The caller holds the mutex.
func (f *fencer) isUnfencedSuccessor() bool {
	return f.daemon.replay.predecessor != 0 && !f.daemon.replay.hasObsoleteClients && (!f.hasPredecessor ||
		slices.Contains(f.replaceable, f.unfencedIncarnation))
}

func (f *fencer) readUnfenceRecord() error {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return err
	}
	f.bootID = string(bootID)
	record, err := os.ReadFile(f.daemon.config.Socket.Path + unfenceRecordSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var text string
	if text, f.hasPredecessor = strings.CutPrefix(string(record), f.bootID); f.hasPredecessor {
		f.unfencedIncarnation, _ = strconv.ParseUint(text, 10, 64) // Zero is no incarnation.
	}
	return nil
}

// checkPredecessorStopped returns an error if a client of an earlier incarnation may still run.
func (f *fencer) checkPredecessorStopped() error {
	d := f.daemon
	if inherited := d.registry.ListInheritedClients(); len(inherited) > 0 {
		var pids []int32
		for _, process := range inherited {
			pids = append(pids, process.PID)
		}
		return fmt.Errorf("processes %v are clients of the previous daemon: end them, or reboot", pids)
	}
	if f.hasPredecessor && !slices.Contains(d.registry.ListStoppedIncarnations(), f.unfencedIncarnation) {
		return errors.New("the data directory does not show that the previous daemon's clients have exited: reboot")
	}
	return d.checkExitedMounts()
}

// startTasks starts the second unfencing and the checks of the devices.
func (f *fencer) startTasks() {
	d := f.daemon
	if f.isFenced.Load() {
		d.goroutines.Go(f.unfenceAfterAdmission)
	}
	if f.needsPowerCheck {
		d.goroutines.Go(f.checkPowerAfterStart)
		d.goroutines.Go(f.checkPasswordsAfterStart)
	}
	if interval := d.config.Fence.StatusInterval; interval > 0 {
		d.goroutines.Go(func() { f.monitor.Run(d.ctx, interval, d.runner.ListFenceMembers, d.logger) })
	}
}

// mayServeClients reports whether the node has been unfenced, or may serve replays. The caller holds the mutex, and the node a lease.
func (f *fencer) mayServeClients() bool {
	if !f.isAdmitted {
		f.isAdmitted = true
		close(f.admitted)
	}
	return !f.isFenced.Load() || f.isUnfencedSuccessor()
}

func (f *fencer) unfenceAfterAdmission() {
	d := f.daemon
	select {
	case <-d.ctx.Done():
		return
	case <-f.admitted:
	}
	d.mutex.Lock()
	isSuccessor := f.isUnfencedSuccessor()
	d.mutex.Unlock()
	if err := f.checkPredecessorStopped(); err != nil && !isSuccessor {
		d.post(func() {
			d.drain.failure = fmt.Errorf("cannot unfence this node: %w", err)
			if d.replay.isActive() { // It would never end.
				d.stop(d.drain.failure)
			}
			d.drain.startShutdown()
		})
		return
	}
	for startTime := time.Now(); ; {
		err := f.unfenceAsMember(isSuccessor)
		if err == nil {
			d.logger.Info("unfenced")
			f.isFenced.Store(false)
			d.post(func() {
				f.refusal = nil
				d.startServing()
				d.finishUnfencedReplay()
			})
			return
		}
		d.logger.Error("cannot unfence this node; it grants no lock", "error", err)
		if isSuccessor && time.Since(startTime) >= d.config.FailureTimeout { // Releases and a further restart must not wait.
			d.post(func() {
				f.refusal = fmt.Errorf("node %d cannot be unfenced, as its log shows", d.getNode())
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

func (f *fencer) unfenceAsMember(isSuccessor bool) error {
	d := f.daemon
	record := fmt.Append(nil, f.bootID, d.incarnation)
	if err := os.WriteFile(d.config.Socket.Path+unfenceRecordSuffix, record, 0o600); err != nil {
		return err
	}
	if isSuccessor {
		ctx := fence.WithStallTimeout(d.ctx, d.config.FailureTimeout/renewalTimeoutDivisor)
		return fence.RestoreAccess(ctx, f.config, d.config.GetFenceTarget(), f.getBootHistory(), d.waitForRenewal)
	}
	return fence.Unfence(d.ctx, f.config, d.config.GetFenceTarget(), f.getBootHistory())
}

func (f *fencer) writeMetrics(w metricWriter) {
	const name = "loftlock_fence_device_up"
	w.writeFamily(name, "gauge", "On the coordinator, 1 if a member's fence device passed its latest check.", "", nil)
	for _, status := range f.monitor.ListStatuses() {
		fmt.Fprintf(w, "%s{node=\"%d\",device=\"%d\"} %v\n",
			name, status.Node, status.DeviceNumber, convertBool(status.IsUp))
	}
}
