// Package rebalance decides which of a master's groups move, and starts their migrations. affinity.go moves a
// group to the node that uses it. shedding.go moves groups in bulk, which sweep.go finds. Package placement holds
// the thresholds. No promise depends on any of this.
package rebalance

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

const (
	// viewDelay is how long after a view change the node starts no automatic
	// migration: shards may be incomplete, and the cluster's totals are changing.
	viewDelay = time.Second
	// These bound a node's concurrent outgoing migrations.
	maxOutgoingCount    = 512
	maxOutgoingBytes    = 2 << 20
	capPerOutgoingBytes = 100

	// A migration costs the node's budget the group's bytes and migrationBytes more.
	migrationBytes = 1 << 10
	// Affinity may overdraw the budget by affinityCreditTime of its rate, so it comes before balance.
	affinityCreditTime = 12 * time.Second
)

// Rebalancer is the remastering policy of one node.
type Rebalancer struct {
	*node.Node
	master *master.Master
	// IsPaused stops automatic migrations. Draining and operators' moves continue.
	IsPaused bool

	viewChangedAt time.Duration
	isOverloaded  bool
	// budget is the one token bucket, in bytes, for all moves that are not needed to avoid a refusal.
	budget   placement.Budget
	cohorts  placement.Cohorts
	shedding sheddingState
	sweep    sweepState
}

// New returns the policy of the master of host, and registers it there.
func New(host *node.Node, m *master.Master) *Rebalancer {
	r := &Rebalancer{Node: host, master: m}
	m.Policy = r
	peer.Handle(&host.Router, r.handleLoad)
	peer.Handle(&host.Router, r.handleRebalanceRequest)
	return r
}

// RecordViewChange pauses automatic migrations for a moment.
func (r *Rebalancer) RecordViewChange() { r.viewChangedAt = r.Now }

func (r *Rebalancer) handleLoad(sender view.MemberID, message peer.Load) {
	r.Placement.ReceiveMetrics(sender, placement.LoadMetrics{
		UsedBytes:     int64(message.UsedKiB) << 10,
		MasteredBytes: int64(message.MasteredKiB) << 10,
		MasterRate:    int64(message.MasterRate),
	}, r.Now)
}

// RunHousekeeping renews the decisions that depend on the whole node.
func (r *Rebalancer) RunHousekeeping() {
	r.Placement.ReceiveMetrics(r.Self, r.GetLoadMetrics(), r.Now)
	self := r.Describe()
	r.isOverloaded = self.IsOverloaded()
	r.updateShedding()
	r.requestRebalance()
	r.scheduleSweep()
}

func (r *Rebalancer) isRemastering() bool {
	return !r.Policy.Disabled && r.Placement.IsRemastering() && !r.IsPaused && r.Now-r.viewChangedAt >= viewDelay
}

// canMigrate reports whether the policy may start a migration of the group now.
func (r *Rebalancer) canMigrate(cell arena.Cell, groupCopy *master.Copy) bool {
	return (!groupCopy.IsPinned() || r.IsDraining) && r.master.IsStable(cell) && r.hasMigrationCapacity()
}

func (r *Rebalancer) hasMigrationCapacity() bool {
	counters := &r.master.Counters
	return counters.OutgoingCount < maxOutgoingCount &&
		store.ToBytes(counters.OutgoingCells) < min(r.CapBytes/capPerOutgoingBytes, maxOutgoingBytes)
}

// hasBudget refills the budget, up to burstTime of its rate, and reports whether it lacks less than creditTime of it.
func (r *Rebalancer) hasBudget(burstTime, creditTime time.Duration) bool {
	rate := float64(max(placement.ComputeMigrationRate(r.Loads.GetFairShare(r.CapBytes)), r.shedding.BytesPerSecond))
	return r.budget.Refill(r.Now, rate, rate*burstTime.Seconds()) > -rate*creditTime.Seconds()
}

// offerGroup starts a migration to target, which may be zero, and reports whether it did.
func (r *Rebalancer) offerGroup(cell arena.Cell, target view.MemberID, trigger placement.Trigger) bool {
	groupCopy := r.master.GetCopy(cell)
	bytes := r.master.CountBytes(groupCopy)
	migration := master.Migration{Target: target, Trigger: trigger}
	if trigger == r.shedding.Trigger {
		migration.Metric = r.shedding.Metric
	} else if groupCopy.Usage != 0 {
		migration.Metric = int64(r.getUsage(groupCopy).GetRate(placement.ToTick(r.Now)))
	}
	migration.Finish = func(result master.MigrationResult) {
		if result == master.MigrationRejected {
			r.recordRejection(groupCopy, &migration, bytes)
		} else if result == master.MigrationCommitted && trigger == r.shedding.Trigger {
			r.shedding.recordProgress(r.Now)
		}
	}
	if !r.master.StartMigration(cell, migration) {
		return false
	}
	r.Placement.RecordOffer(trigger)
	r.Loads.AddBytes(target, bytes)
	if trigger == placement.TriggerBalance && r.shedding.BytesPerSecond > 0 {
		r.chargeMigration(trigger, bytes, 0) // leveling keeps its pace however small the groups are
	} else {
		r.chargeMigration(trigger, bytes, migrationBytes)
	}
	return true
}

// chargeMigration counts an offered group, or with negative bytes a rejected one.
func (r *Rebalancer) chargeMigration(trigger placement.Trigger, bytes, overheadBytes int64) {
	if trigger == r.shedding.Trigger {
		r.shedding.ExcessBytes -= bytes
	}
	if trigger == placement.TriggerAffinity || trigger == placement.TriggerBalance || trigger == placement.TriggerLoad {
		r.budget.Spend(float64(bytes + overheadBytes))
	}
}

func (r *Rebalancer) recordRejection(groupCopy *master.Copy, migration *master.Migration, bytes int64) {
	r.chargeMigration(migration.Trigger, -bytes, 0)
	if migration.Trigger == r.shedding.Trigger {
		// The added bytes stay in the target's metrics, which makes it a less likely choice.
		r.shedding.countRejection(r.Now)
		if r.NeedsBackpressure() {
			r.Loads.MarkFullFor(migration.Target, bytes, r.Now, minShedPause) // so that the next offers go elsewhere
		}
		return
	}
	r.Loads.AddBytes(migration.Target, -bytes)
	groupCopy.Lead = 0
	if groupCopy.Usage != 0 && migration.Trigger != placement.TriggerOperator {
		r.getUsage(groupCopy).Postpone(placement.ToTick(r.Now))
	}
}
