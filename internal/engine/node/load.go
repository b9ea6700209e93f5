package node

import (
	"math"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// Rate is a counter with its growth per second, smoothed over about a second.
type Rate struct {
	Count     uint64
	lastCount uint64
	perSecond float64
}

// Get returns the growth per second.
func (r *Rate) Get() int64 { return int64(r.perSecond + 0.5) }

// update reports whether the counter has grown.
func (r *Rate) update(elapsed time.Duration) bool {
	growth := r.Count - r.lastCount
	weight := 1 - math.Exp2(-2*elapsed.Seconds())
	r.perSecond += weight * (float64(growth)/elapsed.Seconds() - r.perSecond)
	r.lastCount = r.Count
	return growth > 0
}

// Activity counts the operations of the node's clients and those that it serves as a master.
type Activity struct {
	Client, Master Rate
	LastActiveAt   time.Duration
	updatedAt      time.Duration
}

// Update renews the rates.
func (a *Activity) Update(now time.Duration) {
	elapsed := now - a.updatedAt
	if elapsed <= 0 {
		return
	}
	a.updatedAt = now
	hasClientWork, hasMasterWork := a.Client.update(elapsed), a.Master.update(elapsed)
	if hasClientWork || hasMasterWork {
		a.LastActiveAt = now
	}
}

// HousekeepingInterval is the period of a busy node's timed work.
const HousekeepingInterval = 250 * time.Millisecond

// GetLoadMetrics returns the node's load, with its incoming groups.
func (n *Node) GetLoadMetrics() placement.LoadMetrics {
	incomingBytes := store.ToBytes(n.Memory.IncomingCells)
	return placement.LoadMetrics{
		UsedBytes:     n.Memory.GetUsedBytes() + incomingBytes,
		MasteredBytes: store.ToBytes(n.Memory.MasteredCells) + incomingBytes,
		MasterRate:    n.Activity.Master.Get(),
	}
}

// GetMeanUsedBytes returns the usage of an average node with this node's effective cap and used surplus.
func (n *Node) GetMeanUsedBytes() int64 {
	return int64(n.Loads.GetMeanUsage()*float64(n.Memory.EffectiveCap)) + n.surplus.usedBytes
}

// UpdateShardAcceptance has the node decline shards once its clients' locks and its directory entries, which no
// migration moves, pass the shed watermark. Otherwise it would refuse the new groups of all other nodes.
func (n *Node) UpdateShardAcceptance() {
	memory := &n.Memory
	fixedBytes := memory.GetUsedBytes() - store.ToBytes(memory.MasteredCells)
	switch {
	case n.IsWorker, memory.RequesterCells < memory.ShardlessCells:
		memory.ShardlessCells = 0
	case memory.ShardlessCells == 0 && fixedBytes > max(memory.Shed, n.GetMeanUsedBytes()) &&
		store.ToBytes(memory.RequesterCells) > memory.Shed/2:
		memory.ShardlessCells = memory.RequesterCells * 3 / 4
	}
}

// GetFairShare returns the node's mastered bytes in a balanced cluster.
func (n *Node) GetFairShare() int64 {
	if n.IsRemote {
		return n.Loads.GetRemoteShare(n.Memory.EffectiveCap)
	}
	return n.Loads.GetFairShare(n.Memory.EffectiveCap)
}

// Describe returns the node as package placement sees it.
func (n *Node) Describe() placement.Node {
	watermarks := n.surplus.watermarks
	watermarks.Rebuild -= n.surplus.usedBytes
	return placement.Node{
		LoadMetrics:   n.GetReportedMetrics(),
		CapBytes:      n.Memory.EffectiveCap,
		Watermarks:    watermarks,
		IsDraining:    n.IsDraining,
		IsRemote:      n.IsRemote,
		FairShare:     n.GetFairShare(),
		MeanRate:      n.Loads.GetMeanRate(),
		MeanUsedBytes: n.GetMeanUsedBytes() - n.surplus.usedBytes,
	}
}

// RecordRefusal counts one refusal and returns its retry hint in milliseconds.
func (n *Node) RecordRefusal() uint16 {
	memory := &n.Memory
	memory.RecentRefusals++
	hint := placement.ComputeRetryHint(memory.GetUsedBytes(), memory.Admission, memory.RecentRefusals,
		n.Random.Float64())
	return uint16(hint.Milliseconds())
}
