package node

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// A server whose cap is above its effective cap may have a placement.Watermarks.Surplus. Its own clients' locks and its buffers
// end with the node, so they go there first. Placement, and so every other node, sees only the rest of its usage.

type surplusState struct {
	// watermarks is without usedBytes, by which Shed, Requester and Admission in Memory are higher.
	watermarks placement.Watermarks
	usedBytes  int64
}

// updateSurplus follows each step.
func (n *Node) updateSurplus() {
	state, memory := &n.surplus, &n.Memory
	if memory.Surplus == 0 {
		return
	}
	// RequesterCells includes the keys that mastered groups share.
	ownBytes := min(store.ToBytes(memory.RequesterCells)+memory.GetBufferBytes(), memory.GetUsedBytes()-store.ToBytes(memory.MasteredCells))
	state.usedBytes = min(max(ownBytes, 0)+store.ToBytes(memory.ReplayCells), memory.Surplus)
	memory.Shed, memory.Admission = state.watermarks.Shed+state.usedBytes, state.watermarks.Admission+state.usedBytes
	memory.Requester = state.watermarks.Requester + state.usedBytes
}

// GetUsedSurplus returns the part of the node's usage that is in its surplus.
func (n *Node) GetUsedSurplus() int64 { return n.surplus.usedBytes }

// GetReportedMetrics is GetLoadMetrics without the surplus.
func (n *Node) GetReportedMetrics() placement.LoadMetrics {
	metrics := n.GetLoadMetrics()
	metrics.UsedBytes = max(metrics.UsedBytes-n.surplus.usedBytes, 0)
	return metrics
}
