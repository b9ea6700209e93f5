package daemon

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// demotionReporter tells membership about the node's clients and peers.
type demotionReporter struct {
	daemon *Daemon
	// suspects is the engine's latest list, or nil. The list is immutable.
	suspects atomic.Pointer[[]view.MemberID]
	// activityReportTime is when a lock request is next reported. It is guarded by Daemon.mutex.
	activityReportTime time.Duration
}

// getSuspects implements membership.Config.GetSuspects.
func (r *demotionReporter) getSuspects() []view.MemberID {
	if suspects := r.suspects.Load(); suspects != nil {
		return *suspects
	}
	return nil
}

// reportSuspects is called after each run of the engine. It also reports the activity of a master without clients.
func (r *demotionReporter) reportSuspects() {
	d := r.daemon
	if d.engine.TakeServiceLeaseDemand() {
		r.reportActivity(0)
	}
	if !slices.Equal(d.engine.GetSuspects(), r.getSuspects()) {
		r.suspects.Store(new(d.engine.GetSuspects()))
		d.goroutines.Go(d.runner.ReportSuspects)
	}
}

// reportActivity is called for each lock request. A report lasts for a failure timeout, and doubles the rate of renewals.
// A worker masters nothing, so it needs the service lease only for its delegations.
func (r *demotionReporter) reportActivity(flags wire.Flags) {
	d := r.daemon
	if d.now >= r.activityReportTime && (d.config.Role == view.RoleServer || flags&wire.FlagAllowDelegation != 0) {
		r.activityReportTime = d.now + d.config.FailureTimeout/2
		d.goroutines.Go(d.runner.ReportActivity)
	}
}

// applyServiceLease is posted after the view with the node's last promotion, so the engine has applied that.
func (d *Daemon) applyServiceLease(deadline time.Duration) {
	if d.engine != nil {
		d.engine.SetServiceLease(deadline)
	}
}
