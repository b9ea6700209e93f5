package node

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// Grants, tickets and generations come from the node's Lamport clock, which every frame carries.

const (
	counterMask = 1<<view.CounterBits - 1
	// CounterLimit is the counter at which the node waits for a new epoch.
	// The rest of the range is for what one step can still cause.
	CounterLimit = counterMask - 1<<29
)

// GetEpoch returns the epoch of a value of the Lamport clock.
func GetEpoch(clock uint64) uint32 { return uint32(clock >> view.CounterBits) }

// AdvanceClock returns the first of count new values of the Lamport clock.
func (n *Node) AdvanceClock(count int) uint64 {
	first := n.Network.Clock + 1
	n.Network.Clock += uint64(count)
	return first
}

// NeedsEpoch reports whether half of the epoch's numbers are used.
func (n *Node) NeedsEpoch() bool { return n.Network.Clock&counterMask > counterMask/2 }

// CanServe reports whether the node may process peer messages, its own included, and grant locks.
func (n *Node) CanServe() bool {
	return n.Now < n.LeaseDeadline && n.Network.Clock&counterMask < CounterLimit
}

// networkHost is the Node as a network.Host.
type networkHost Node

// CanReceive makes a frame from a later epoch wait for that view, so that
// a receiver always knows every member and shard that the sender did.
func (h *networkHost) CanReceive(clock uint64) bool {
	return GetEpoch(clock) <= h.View.Epoch && (*Node)(h).CanServe()
}

func (h *networkHost) GetLoad() peer.Load {
	metrics := (*Node)(h).GetLoadMetrics()
	return peer.Load{
		UsedKiB:     uint32(metrics.UsedBytes >> 10),
		MasteredKiB: uint32(metrics.MasteredBytes >> 10),
		MasterRate:  uint32(metrics.MasterRate),
	}
}

func (h *networkHost) LacksMemory() bool { return h.NeedsBackpressure != nil && h.NeedsBackpressure() }
