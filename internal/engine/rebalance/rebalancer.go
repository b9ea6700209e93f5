// Package rebalance decides which of a master's groups move, and starts their migrations. affinity.go moves a
// group to the node that uses it, and hotgroups.go one away from an overloaded master. shedding.go moves groups in
// bulk, which sweep.go finds and rank.go orders. Package placement holds the thresholds.
// No promise depends on any of this, except that handover.go keeps value blocks through a planned restart.
package rebalance

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

const (
	// viewDelay is how long after a view change the node starts no automatic
	// migration: shards may be incomplete, and the cluster's totals are changing.
	// A node that is above its admission watermark or already sheds for memory does not wait.
	viewDelay = time.Second
	// These bound a node's concurrent outgoing migrations.
	maxOutgoingCount    = 512
	maxOutgoingBytes    = 2 << 20
	capPerOutgoingBytes = 100
)

// Rebalancer is the remastering policy of one node.
type Rebalancer struct {
	*node.Node
	master *master.Master
	// IsPaused stops automatic migrations. Draining and operators' moves continue.
	IsPaused bool
	// ArePeersConnected says that no silent member has exited.
	ArePeersConnected bool

	viewChangedAt  time.Duration
	forecast       *placement.Forecast
	visits         [1 << slotBits]visit
	affinityBudget placement.Budget
	hotGroups      hotGroupTable
	shedding       sheddingState
	sweep          sweepState
	handover       handoverState
	// handoverRejecters lists the members that have not taken a group of the handover.
	handoverRejecters []view.MemberID
}

// New returns the policy of the master of host, and registers it there.
func New(host *node.Node, m *master.Master) *Rebalancer {
	r := &Rebalancer{Node: host, master: m, forecast: host.Placement.GetForecast()}
	m.Policy = r
	peer.Handle(&host.Router, r.handleLoad)
	peer.Handle(&host.Router, r.handleRebalanceRequest)
	return r
}

// RecordViewChange pauses automatic migrations for a moment.
func (r *Rebalancer) RecordViewChange() { r.viewChangedAt = r.Now }

func (r *Rebalancer) handleLoad(sender view.MemberID, message peer.Load) {
	if r.IsWorker {
		r.Network.SetPeerWorkerCapacity(sender, int(message.WorkerCapacity))
	} else {
		r.SetPeerUsage(sender, int64(message.UsedKiB)<<10)
	}
	r.Placement.ReceiveMetrics(sender, placement.LoadMetrics{
		UsedBytes:     int64(message.UsedKiB) << 10,
		MasteredBytes: int64(message.MasteredKiB) << 10,
		MasterRate:    int64(message.MasterRate),
	}, r.Now)
}

// RunHousekeeping renews the decisions that depend on the whole node.
func (r *Rebalancer) RunHousekeeping() {
	r.Placement.ReceiveMetrics(r.Self, r.GetReportedMetrics(), r.Now)
	r.forecast.Update()
	r.hotGroups.decayCounts(r.Now)
	if self := r.Describe(); self.IsOverloaded() && r.isRemastering() {
		r.shedOverload()
	}
	r.updateShedding()
	r.requestRebalance()
	r.renewSearchBudget()
}

func (r *Rebalancer) isRemastering() bool {
	return !r.Policy.Disabled && r.Placement.IsRemastering() && !r.IsPaused &&
		(r.Now-r.viewChangedAt >= viewDelay || r.Memory.GetUsedBytes() > r.Memory.Admission || r.shedding.Trigger == placement.TriggerMemory)
}

// canMigrate reports whether the policy may start a migration of the group now.
func (r *Rebalancer) canMigrate(cell arena.Cell, groupCopy *master.Copy) bool {
	return (!groupCopy.IsPinned() || r.IsDraining) && r.master.IsStable(cell) && r.hasMigrationCapacity()
}

func (r *Rebalancer) hasMigrationCapacity() bool {
	counters := &r.master.Counters
	return counters.OutgoingCount < maxOutgoingCount &&
		store.ToBytes(counters.OutgoingCells) < min(r.Memory.EffectiveCap/capPerOutgoingBytes, maxOutgoingBytes)
}

// offerGroup starts a migration to target, which may be zero, and reports whether it did.
func (r *Rebalancer) offerGroup(cell arena.Cell, target view.MemberID, trigger placement.Trigger, metric int64) bool {
	bytes := r.master.CountBytes(r.master.GetCopy(cell))
	migration := master.Migration{Target: target, Trigger: trigger, Metric: metric}
	migration.Finish = func(result master.MigrationResult) { r.finishOffer(cell, &migration, bytes, result) }
	if !r.master.StartMigration(cell, migration) {
		return false
	}
	r.Placement.RecordOffer(trigger)
	r.Loads.AddBytes(target, bytes)
	return true
}

func (r *Rebalancer) finishOffer(
	cell arena.Cell, migration *master.Migration, bytes int64, result master.MigrationResult,
) {
	if result == master.MigrationCommitted {
		r.hotGroups.findOrReplace(cell).requestCount = 0 // the cell is about to be reused
	} else if r.master.IsHandingOver {
		r.recordHandoverRejection(migration.Target)
	}
	if migration.Trigger == r.shedding.Trigger {
		r.finishShedding(migration.Target, bytes, result)
	} else if result == master.MigrationRejected {
		r.Loads.AddBytes(migration.Target, -bytes)
		if migration.Trigger == placement.TriggerAffinity || migration.Trigger == placement.TriggerLoad {
			r.master.GetCopy(cell).Usage.RecordRejection()
		}
	}
}
