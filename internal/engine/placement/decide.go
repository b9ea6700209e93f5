package placement

import "time"

// Limits on a node's mastered bytes, as multiples of its fair share. Each rule
// that adds groups stops below the point where another would remove them, or
// removes only cold groups while it adds only busy ones, so that the triggers
// do not undo each other.
const (
	requestStartLimit  = 0.80 // start asking other nodes for groups
	requestStopLimit   = 0.95 // stop asking
	balanceAcceptLimit = 1.03 // accept a cold group from a node above its share
	balanceStopLimit   = 1.08 // stop shedding
	firstUseLimit      = 1.10 // master a new group that the node's own client uses
	balanceStartLimit  = 1.18 // start shedding cold groups
	affinityLimit      = 1.24 // accept a group that the node dominates
	urgentLimit        = 1.25 // shed fast enough to level in levelingTime
	rebuildLimit       = 1.30 // accept a dead node's group while other nodes may have memory

	// A group moves for balance only to a node that is emptier than its source by
	// one of these factors. Both metrics are current, so a stale share moves
	// nothing between equal nodes.
	requestedMargin = 1.04
	balanceMargin   = 1.08
	urgentMargin    = 1.2

	// levelingTime is the time in which a node returns to urgentLimit, at a constant pace.
	levelingTime = 12 * time.Second
	// A node sheds for balance, or takes what it has asked for, at one share in shareTime or at minPace bytes a second.
	shareTime = 20 * time.Second
	minPace   = 512 << 10

	// balanceSlackBytes is the imbalance that is never worth a move.
	balanceSlackBytes = 128 << 10
	// However empty the cluster is, a node may master the groups
	// that it uses in one part in capPerAffinityBytes of its cap.
	capPerAffinityBytes = 256

	// memoryAcceptFraction and memoryStopFraction are fractions of the shed
	// level: up to the first a node accepts groups, down to the second it sheds.
	memoryAcceptFraction = 0.95
	memoryStopFraction   = 0.97

	// A master is overloaded above overloadFactor times the mean rate and above minOverloadRate.
	overloadFactor  = 3
	minOverloadRate = 10_000
)

// Node holds a node's own, current metrics, and what it knows of the cluster.
type Node struct {
	LoadMetrics
	CapBytes   int64
	Watermarks Watermarks
	// FairShare and MeanUsedBytes are the mastered and used bytes of an average node with this cap.
	FairShare, MeanUsedBytes int64
	MeanRate                 int64
	IsDraining               bool
	// IsRemote is set outside the primary site. Such a node gets groups only by affinity, or when no other has memory.
	IsRemote bool
}

// GetShedLevel returns the usage above which the node sheds groups. It follows
// the mean from the shed watermark up, so that the last memory of a nearly full
// cluster is shared out before any node refuses a lock.
func (n *Node) GetShedLevel() int64 {
	return max(n.Watermarks.Shed, min(scale(n.MeanUsedBytes, 1.08), scale(n.Watermarks.Admission, 0.98)))
}

func (n *Node) computeBalanceLimit(factor float64) int64 {
	return scale(n.FairShare, factor) + balanceSlackBytes
}

func (n *Node) isBalancedWith(bytes int64, factor float64) bool {
	return n.MasteredBytes+bytes <= n.computeBalanceLimit(factor)
}

// OffersFirstUse reports whether the node offers to master a new group that it uses first.
func (n *Node) OffersFirstUse() bool {
	return !n.IsDraining && !n.IsRemote && n.UsedBytes < scale(n.GetShedLevel(), memoryAcceptFraction) &&
		n.isBalancedWith(0, firstUseLimit)
}

// GetFill returns the node's usage in thousandths of its admission watermark.
func (n *Node) GetFill() int64 { return 1000 * n.UsedBytes / n.Watermarks.Admission }

// computeMastery returns the mastered bytes, with bytes more, in billionths of the cap.
func (n *Node) computeMastery(bytes int64) int64 {
	return scale(n.MasteredBytes+bytes, 1e9/float64(n.CapBytes))
}

// AcceptsFromFullerNode reports whether the node takes a group from a source that sheds
// at sourceFill, even above its own limits. Both metrics are current, and the
// margin keeps the group from returning.
func (n *Node) AcceptsFromFullerNode(bytes, sourceFill int64) bool {
	const marginFill, maxFill = 15, 975
	fill := n.GetFill() + 1000*bytes/n.Watermarks.Admission
	return !n.IsDraining && fill <= min(sourceFill-marginFill, maxFill)
}

// AcceptsMigration is the target's veto on a group of the given size. metric is
// Shedding.Metric for TriggerMemory, TriggerDrain and TriggerBalance, the group's rate for TriggerLoad,
// and the RunState for TriggerAffinity.
func (n *Node) AcceptsMigration(trigger Trigger, bytes, metric int64) bool {
	switch {
	case n.IsDraining, n.IsRemote && (trigger == TriggerBalance || trigger == TriggerLoad):
		return false
	case trigger == TriggerDrain && metric != 0:
		return 1000*(n.UsedBytes+bytes) <= metric*n.Watermarks.Admission
	case trigger == TriggerDrain:
		return n.UsedBytes+bytes <= n.Watermarks.Rebuild
	case trigger == TriggerOperator:
		return n.UsedBytes+bytes <= n.Watermarks.Admission
	case n.UsedBytes+bytes > scale(n.GetShedLevel(), memoryAcceptFraction):
		return trigger == TriggerMemory && n.AcceptsFromFullerNode(bytes, metric)
	case trigger == TriggerMemory:
		return true
	case trigger == TriggerBalance:
		return n.MasteredBytes < scale(n.FairShare, balanceAcceptLimit) && n.isBalancedWith(bytes, balanceStartLimit) &&
			n.computeMastery(bytes) <= metric
	case trigger == TriggerLoad && n.MasterRate+metric > n.MeanRate*(overloadFactor+1)/2:
		return false
	}
	return n.isBalancedWith(bytes, affinityLimit) || trigger == TriggerAffinity && n.isNearlyEmptyWith(bytes)
}

func (n *Node) isNearlyEmptyWith(bytes int64) bool {
	return n.MasteredBytes+bytes <= n.CapBytes/capPerAffinityBytes
}

// PrefersRebuild reports whether a dead node's group of the given size keeps the
// node balanced and open to new locks.
func (n *Node) PrefersRebuild(bytes int64) bool {
	return !n.IsDraining && n.UsedBytes+bytes <= scale(n.GetShedLevel(), memoryAcceptFraction) &&
		n.isBalancedWith(bytes, rebuildLimit)
}

// IsOverloaded reports whether the node should move busy shared groups away.
func (n *Node) IsOverloaded() bool {
	return n.MasterRate > minOverloadRate && n.MasterRate > overloadFactor*n.MeanRate && n.MeanRate > 0
}

// Shedding is a decision to move groups away in bulk.
type Shedding struct {
	Trigger Trigger
	// ExcessBytes is the amount still to move.
	ExcessBytes int64
	// BytesPerSecond, if it is above ComputeMigrationRate, is the pace of TriggerBalance.
	BytesPerSecond int64
	// IsRequested restricts the moves to the node that has asked for them.
	IsRequested bool
	// RejectsAffinity is set if the node is too full to accept a group for affinity.
	RejectsAffinity bool
	// Metric goes with each offer: the source's fill for TriggerMemory, and for
	// TriggerBalance the highest mastery that the target may reach. For TriggerDrain it is
	// the highest fill that the target may reach, or zero if the group may use the reserve.
	Metric int64
}

// ComputeMigrationRate returns the bytes a second that a node with fairShare spends on moves that it can put off.
func ComputeMigrationRate(fairShare int64) int64 {
	return max(fairShare/int64(shareTime/time.Second), minPace)
}

// DecideShedding returns what the node should shed now. A node that has been
// shedding, by the previous decision, continues to a lower limit.
func (n *Node) DecideShedding(previous Shedding) Shedding {
	memoryTarget := scale(n.GetShedLevel(), memoryStopFraction)
	if n.UsedBytes > n.GetShedLevel() || previous.Trigger == TriggerMemory && n.UsedBytes > memoryTarget {
		excess := n.UsedBytes - memoryTarget
		return Shedding{Trigger: TriggerMemory, ExcessBytes: excess, RejectsAffinity: true, Metric: n.GetFill()}
	}
	excess := n.MasteredBytes - n.computeBalanceLimit(balanceStopLimit)
	isContinuing := previous.Trigger == TriggerBalance && !previous.IsRequested && excess > 0
	if n.FairShare == 0 || n.isBalancedWith(0, balanceStartLimit) && !isContinuing {
		return Shedding{}
	}
	next := Shedding{Trigger: TriggerBalance, ExcessBytes: excess, Metric: scale(n.computeMastery(0), 1/balanceMargin)}
	if urgentBytes := n.MasteredBytes - n.computeBalanceLimit(urgentLimit); urgentBytes > 0 {
		next.BytesPerSecond = max(urgentBytes/int64(levelingTime/time.Second), previous.BytesPerSecond)
		next.Metric, next.RejectsAffinity = scale(n.computeMastery(0), 1/urgentMargin), !n.isNearlyEmptyWith(0)
	}
	return next
}

// DecideRebalanceRequest returns the bytes to ask another node for in the next
// interval, or zero. A node that wasRequesting continues to a higher limit.
func (n *Node) DecideRebalanceRequest(wasRequesting bool, interval time.Duration) int64 {
	limit := requestStartLimit
	if wasRequesting {
		limit = requestStopLimit
	}
	bytes := scale(ComputeMigrationRate(n.FairShare), interval.Seconds())
	hasMemory := n.UsedBytes+bytes < scale(n.GetShedLevel(), memoryAcceptFraction)
	if n.IsDraining || n.IsRemote || !hasMemory || n.MasteredBytes >= min(scale(n.FairShare, limit), n.FairShare-balanceSlackBytes) {
		return 0
	}
	return bytes
}

// AnswerRebalanceRequest returns what the node sheds to one that has asked for bytes.
func (n *Node) AnswerRebalanceRequest(bytes int64) Shedding {
	if n.MasteredBytes <= n.FairShare {
		return Shedding{}
	}
	return Shedding{
		Trigger: TriggerBalance, IsRequested: true, ExcessBytes: bytes,
		BytesPerSecond: 2 * ComputeMigrationRate(n.FairShare), Metric: scale(n.computeMastery(0), 1/requestedMargin),
	}
}
