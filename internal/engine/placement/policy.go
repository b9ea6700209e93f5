package placement

import (
	"math/rand/v2"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// Policy makes one node's placement decisions. Standard is the only
// implementation that a daemon's configuration can select. Tests and benchmarks
// override some of its methods to reproduce known failures.
type Policy interface {
	// ReceiveMetrics and ReceiveSummary take a member's report and the coordinator's summary.
	ReceiveMetrics(id view.MemberID, metrics LoadMetrics, reportedAt time.Duration)
	ReceiveSummary(summary view.ClusterLoad, now time.Duration)

	// ChooseFirstMaster returns the node to which a directory first offers a new group, or zero.
	ChooseFirstMaster(use FirstUse, now time.Duration) view.MemberID

	// CountSpareBytes returns the memory that node, a directory, may fill with orphans of unknown size.
	CountSpareBytes(node Node) int64
	// ChooseRebuildTarget returns the node to assign an orphaned group to, or zero.
	// Nodes have declined it declineCount times.
	ChooseRebuildTarget(holders []view.MemberID, bytes int64, declineCount int, now time.Duration) view.MemberID
	// PrefersRebuild reports whether node takes an orphaned group that other nodes may have memory for.
	PrefersRebuild(node Node, bytes int64) bool
	// GetRebuildOvercommit returns the factor by which rebuilds may exceed their memory limit.
	GetRebuildOvercommit() int64

	// IsRemastering reports whether groups move automatically.
	IsRemastering() bool
	// IsRateLimited reports whether a group's recent moves keep it from being shed.
	IsRateLimited() bool
	// GetForecast returns the node's Forecast.
	GetForecast() *Forecast
	// RepaysMove reports whether a group of cellCount cells should move to the node that makes the run in usage.
	RepaysMove(usage *Usage, cellCount uint32) bool
	// ChooseShedTarget returns the node to offer a group of the given size to, or zero.
	ChooseShedTarget(goal Goal, bytes int64, source view.MemberID, now time.Duration) view.MemberID
	// ProposeMove returns a node to which a group that has just been used moves
	// with TriggerOperator, whatever its usage, or zero.
	ProposeMove(now time.Duration) view.MemberID
	// RecordOffer counts a migration that the node has started.
	RecordOffer(trigger Trigger)
	// AcceptsMigration is the target's veto, with the parameters of Node.AcceptsMigration.
	AcceptsMigration(node Node, trigger Trigger, bytes, metric int64) bool
}

// Variant derives a Policy from the standard one.
type Variant interface {
	// Derive is called once for each node. All random choices must come from random.
	Derive(standard *Standard, random *rand.Rand) Policy
}

// NewPolicy returns the policy that options select, for a node that knows loads.
func NewPolicy(options Options, loads *Loads) Policy {
	standard := &Standard{Loads: loads, forecast: NewForecast()}
	if options.Variant != nil {
		return options.Variant.Derive(standard, loads.random)
	}
	return standard
}

// FirstUse describes the first request for a group.
type FirstUse struct {
	// User is zero if the node that sent the request has died or is a worker.
	Directory, User view.MemberID
	// AcceptsMastership is the user's Node.OffersFirstUse.
	AcceptsMastership bool
}

// Standard is the shipped Policy.
type Standard struct {
	Loads    *Loads
	forecast *Forecast
}

// ReceiveMetrics stores the report in Loads.
func (s *Standard) ReceiveMetrics(id view.MemberID, metrics LoadMetrics, reportedAt time.Duration) {
	s.Loads.SetMetrics(id, metrics, reportedAt)
}

// ReceiveSummary stores the summary in Loads.
func (s *Standard) ReceiveSummary(summary view.ClusterLoad, now time.Duration) {
	s.Loads.SetCluster(summary, now)
}

// ChooseFirstMaster returns the user if it is willing, and else the better of two random nodes.
func (s *Standard) ChooseFirstMaster(use FirstUse, now time.Duration) view.MemberID {
	if use.AcceptsMastership {
		return use.User
	}
	return s.Loads.ChooseTarget(GoalBalance, 0, 0, now)
}

// CountSpareBytes looks only at memory: shards are shared out by cap, and so are a dead node's groups.
func (*Standard) CountSpareBytes(node Node) int64 {
	if node.IsDraining {
		return 0
	}
	return node.GetShedLevel() - node.UsedBytes
}

// MaxCreateAttempts is the number of nodes that may decline a new group before its request is refused.
const MaxCreateAttempts = 8

// BalancedRebuildAttempts is the number of nodes that may decline an orphaned group for balance alone.
const BalancedRebuildAttempts = 3

// ChooseRebuildTarget returns the better of two random nodes: by mastered bytes at first, and then by free memory.
func (s *Standard) ChooseRebuildTarget(
	_ []view.MemberID, bytes int64, declineCount int, now time.Duration,
) view.MemberID {
	if declineCount < BalancedRebuildAttempts {
		return s.Loads.ChooseTarget(GoalBalance, bytes, 0, now)
	}
	return s.Loads.ChooseTarget(GoalFreeMemory, bytes, 0, now)
}

// PrefersRebuild returns Node.PrefersRebuild.
func (*Standard) PrefersRebuild(node Node, bytes int64) bool { return node.PrefersRebuild(bytes) }

// GetRebuildOvercommit returns 1.
func (*Standard) GetRebuildOvercommit() int64 { return 1 }

// IsRemastering returns true.
func (*Standard) IsRemastering() bool { return true }

// IsRateLimited returns true.
func (*Standard) IsRateLimited() bool { return true }

// GetForecast returns the node's Forecast.
func (s *Standard) GetForecast() *Forecast { return s.forecast }

// RepaysMove requires both the node's Forecast and the group's own runs to cover the cost.
func (s *Standard) RepaysMove(usage *Usage, cellCount uint32) bool {
	return s.forecast.RepaysMove(usage.GetRunState()) && usage.CoversCost(cellCount)
}

// ChooseShedTarget returns the better of two random nodes.
func (s *Standard) ChooseShedTarget(goal Goal, bytes int64, source view.MemberID, now time.Duration) view.MemberID {
	return s.Loads.ChooseTarget(goal, bytes, source, now)
}

// ProposeMove returns zero.
func (*Standard) ProposeMove(time.Duration) view.MemberID { return 0 }

// RecordOffer does nothing.
func (*Standard) RecordOffer(Trigger) {}

// AcceptsMigration returns Node.AcceptsMigration. For affinity, the target's own Forecast must also agree.
func (s *Standard) AcceptsMigration(node Node, trigger Trigger, bytes, metric int64) bool {
	return node.AcceptsMigration(trigger, bytes, metric) &&
		(trigger != TriggerAffinity || s.forecast.RepaysMove(RunState(metric)))
}
