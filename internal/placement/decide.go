package placement

// Limits on a node's mastered bytes, as multiples of its fair share. Each rule
// that adds groups stops below the point where another would remove them, or
// removes only cold groups while it adds only busy ones, so that the triggers
// do not undo each other.
const (
	balanceAcceptLimit = 1.03 // accept a cold group from a node above its share
	balanceStopLimit   = 1.08 // stop shedding
	firstUseLimit      = 1.10 // master a new group that the node's own client uses
	balanceStartLimit  = 1.18 // start shedding cold groups
	affinityLimit      = 1.24 // accept a group that the node dominates
	rebuildLimit       = 1.30 // accept a dead node's group while other nodes may have room

	// balanceSlackBytes is the imbalance that is never worth a move.
	balanceSlackBytes = 128 << 10

	// memoryAcceptFraction and memoryStopFraction are fractions of the shed
	// level: up to the first a node accepts groups, down to the second it sheds.
	memoryAcceptFraction = 0.95
	memoryStopFraction   = 0.97

	// A master is overloaded above overloadFactor times the mean rate and above minOverloadRate.
	overloadFactor  = 3
	minOverloadRate = 10_000
)

// Node holds a node's own, current figures, and what it knows of the cluster.
type Node struct {
	Figures
	Watermarks Watermarks
	// FairShare and MeanUsedBytes are the mastered and used bytes of an average node with this cap.
	FairShare, MeanUsedBytes int64
	MeanRate                 int64
	IsDraining               bool
}

// GetShedLevel returns the usage above which the node sheds groups. It follows
// the mean from the shed watermark up, so that the last room of a nearly full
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

// OffersFirstUse reports whether the node wants to master a new group that it uses first.
func (n *Node) OffersFirstUse() bool {
	return !n.IsDraining && n.UsedBytes < scale(n.GetShedLevel(), memoryAcceptFraction) && n.isBalancedWith(0, firstUseLimit)
}

// GetFill returns the node's usage in thousandths of its admission watermark.
func (n *Node) GetFill() int64 { return 1000 * n.UsedBytes / n.Watermarks.Admission }

// Relieves reports whether the node takes a group from a source that sheds at
// sourceFill, even above its own limits. Both figures are current, and the
// margin keeps the group from returning.
func (n *Node) Relieves(bytes, sourceFill int64) bool {
	const marginFill, maxFill = 30, 950
	fill := n.GetFill() + 1000*bytes/n.Watermarks.Admission
	return !n.IsDraining && fill <= min(sourceFill-marginFill, maxFill)
}

// AcceptsMigration is the target's veto on a group of the given size and rate.
func (n *Node) AcceptsMigration(trigger Trigger, bytes, rate int64) bool {
	switch {
	case n.IsDraining:
		return false
	case trigger == TriggerDrain:
		return n.UsedBytes+bytes <= n.Watermarks.Rebuild
	case trigger == TriggerOperator:
		return n.UsedBytes+bytes <= n.Watermarks.Admission
	case n.UsedBytes+bytes > scale(n.GetShedLevel(), memoryAcceptFraction):
		return false
	case trigger == TriggerMemory:
		return true
	case trigger == TriggerBalance:
		return n.MasteredBytes < scale(n.FairShare, balanceAcceptLimit) && n.isBalancedWith(bytes, balanceStartLimit)
	case trigger == TriggerLoad && n.MasterRate+rate > n.MeanRate*(overloadFactor+1)/2:
		return false
	}
	return n.isBalancedWith(bytes, affinityLimit)
}

// PrefersRebuild reports whether a dead node's group of the given size keeps the
// node balanced and open to new locks.
func (n *Node) PrefersRebuild(bytes int64) bool {
	return !n.IsDraining && n.UsedBytes+bytes <= scale(n.GetShedLevel(), memoryAcceptFraction) && n.isBalancedWith(bytes, rebuildLimit)
}

// IsOverloaded reports whether the node should move busy shared groups away.
func (n *Node) IsOverloaded() bool {
	return n.MasterRate > minOverloadRate && n.MasterRate > overloadFactor*n.MeanRate && n.MeanRate > 0
}

// Shedding is a decision to move groups away in bulk.
type Shedding struct {
	Trigger Trigger
	// ExcessBytes is the amount still to move, and BytesPerSecond the pace.
	ExcessBytes, BytesPerSecond int64
}

// DecideShedding returns what the node should shed now. previous is the trigger
// of the last decision; a node that sheds continues to a lower limit.
func (n *Node) DecideShedding(previous Trigger) Shedding {
	const minPace = 512 << 10
	memoryTarget := scale(n.GetShedLevel(), memoryStopFraction)
	if n.UsedBytes > n.GetShedLevel() || previous == TriggerMemory && n.UsedBytes > memoryTarget {
		excess := n.UsedBytes - memoryTarget
		return Shedding{TriggerMemory, excess, max(32*excess, minPace)}
	}
	excess := n.MasteredBytes - n.computeBalanceLimit(balanceStopLimit)
	if n.FairShare > 0 && (!n.isBalancedWith(0, balanceStartLimit) || previous == TriggerBalance && excess > 0) {
		return Shedding{TriggerBalance, excess, max(excess/16, n.FairShare/20, minPace)}
	}
	return Shedding{}
}
