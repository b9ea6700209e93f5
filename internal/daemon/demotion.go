package daemon

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// demotionState is what the daemon has told membership about its clients and its peers.
type demotionState struct {
	// suspects is the engine's latest list, or nil. The list is immutable.
	suspects atomic.Pointer[[]view.MemberID]
	// activityReportTime is when a lock request is next reported. It is guarded by Daemon.mutex.
	activityReportTime time.Duration
}

// getSuspects implements membership.Config.GetSuspects.
func (d *Daemon) getSuspects() []view.MemberID {
	if suspects := d.demotion.suspects.Load(); suspects != nil {
		return *suspects
	}
	return nil
}

// reportSuspects is called after each run of the engine. It also reports the activity of a master without clients.
func (d *Daemon) reportSuspects() {
	if d.engine.TakeServiceLeaseDemand() {
		d.reportActivity(0)
	}
	if !slices.Equal(d.engine.GetSuspects(), d.getSuspects()) {
		d.demotion.suspects.Store(new(d.engine.GetSuspects()))
		d.goroutines.Go(d.runner.ReportSuspects)
	}
}

// reportActivity is called for each lock request. A report lasts for a failure timeout, and doubles the rate of renewals.
// A worker masters nothing, so it needs the service lease only for its delegations.
func (d *Daemon) reportActivity(flags wire.Flags) {
	if d.now >= d.demotion.activityReportTime && (d.config.Role == view.RoleServer || flags&wire.FlagAllowDelegation != 0) {
		d.demotion.activityReportTime = d.now + d.config.FailureTimeout/2
		d.goroutines.Go(d.runner.ReportActivity)
	}
}

// applyServiceLease is posted after the view with the node's last promotion, so the engine has applied that.
func (d *Daemon) applyServiceLease(deadline time.Duration) {
	if d.engine != nil {
		d.engine.SetServiceLease(deadline)
	}
}
