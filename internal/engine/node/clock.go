package node

import (
	"cmp"
	"math"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// Grants, tickets and generations come from the node's Lamport clock, which every frame carries.

const (
	counterMask = 1<<view.CounterBits - 1
	// CounterLimit is the counter at which the node waits for a new epoch.
	// The rest of the range is for what one step can still cause.
	CounterLimit = counterMask - 1<<29
	// valuesPerSpareValue gives the same share of one segment of an epoch.
	valuesPerSpareValue = (counterMask + 1) / (counterMask - CounterLimit)
)

// clockRange holds values of the Lamport clock.
type clockRange struct {
	// The node asks for an epoch above middle, and waits for it from limit on.
	middle, limit uint64
	// start is the first value of the node's first view.
	start uint64
}

// setClockRange follows each view. Every number that a dead or replaced member has seen is below those from here on.
func (n *Node) setClockRange() {
	first, end := n.View.GetClockRange()
	n.Network.Clock, n.clock.start = max(n.Network.Clock, first), cmp.Or(n.clock.start, first)
	n.clock.middle, n.clock.limit = first+(end-1-first)/2, end-1-(end-first)/valuesPerSpareValue
	if n.IsWorker { // It issues no number, and may hear those of later segments.
		n.clock.middle, n.clock.limit = math.MaxUint64, math.MaxUint64
	}
}

// IsBeforeStart reports whether sequence was issued before the node's first view.
func (n *Node) IsBeforeStart(sequence uint64) bool { return sequence < n.clock.start }

// GetEpoch returns the epoch of a value of the Lamport clock.
func GetEpoch(clock uint64) uint32 { return uint32(clock >> view.CounterBits) }

// AdvanceClock returns the first of count new values of the Lamport clock.
func (n *Node) AdvanceClock(count int) uint64 {
	first := n.Network.Clock + 1
	n.Network.Clock += uint64(count)
	return first
}

// NeedsEpoch reports whether half of the view's numbers are used.
func (n *Node) NeedsEpoch() bool { return n.Network.Clock > n.clock.middle }

// CanServe reports whether the node may process peer messages, its own included, and grant locks.
func (n *Node) CanServe() bool {
	return n.Now < n.LeaseDeadline && n.Network.Clock < n.clock.limit
}

// networkHost is the Node as a network.Host.
type networkHost Node

// CanReceive makes a frame from a later epoch wait for that view, so that
// a receiver always knows every member and shard that the sender did. A server also waits for the sender's workers.
// A frame from beyond the clock's limit waits too, so that one step after another cannot pass the end of the range.
func (h *networkHost) CanReceive(clock uint64, workerVersion uint32) bool {
	hasWorkers := workerVersion <= h.View.Workers.Version() || h.IsWorker
	return GetEpoch(clock) <= h.View.Epoch && hasWorkers && clock < h.clock.limit && (*Node)(h).CanServe()
}

func (h *networkHost) GetLoad() peer.Load {
	metrics := (*Node)(h).GetReportedMetrics()
	return peer.Load{
		UsedKiB:        uint32(metrics.UsedBytes >> 10),
		MasteredKiB:    uint32(metrics.MasteredBytes >> 10),
		MasterRate:     uint32(metrics.MasterRate),
		WorkerCapacity: uint16(h.Network.GetWorkerCapacity()),
	}
}

func (h *networkHost) LacksMemory() bool { return h.NeedsBackpressure != nil && h.NeedsBackpressure() }
