package node

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
)

// A rebuild, a drain or a handover takes nodes above their admission watermarks. The memory reserve is then whole only
// if the emptier nodes leave that excess free below their own, until the groups have moved to them.

const (
	// excessMargin is the share of the other nodes' caps by which they may exceed the admission watermark without effect.
	excessMargin = 0.01
	// reportDelay is the time from the end of the node's replay or drain until the summaries include the groups that it has lost.
	reportDelay = 10 * time.Second
)

type reserveState struct {
	// usedFraction is the share of their caps that the other nodes use in the last summary.
	usedFraction float64
	// usedBytes is the node's own usage at that summary, and peakBytes its peak since the one before.
	usedBytes, peakBytes int64
	// awaitsFirstSummary is set for a successor, whose first summary gives the start of its forecast.
	awaitsFirstSummary bool
	// isLosingGroups is set while the node drains or has a predecessor.
	isLosingGroups bool
	// Until forecastUntil, the other nodes are taken to use at least lostBytes more than startFraction of their caps.
	startFraction float64
	lostBytes     int64
	forecastUntil time.Duration
}

// SetClusterLoad records the coordinator's summary.
func (n *Node) SetClusterLoad(load view.ClusterLoad) {
	state, memory := &n.reserve, &n.Memory
	// The summary has the node's own usage at an unknown time. In doubt it neither starts an excess nor ends one.
	usedBytes, peakBytes := memory.GetUsedBytes(), memory.TakeRecentPeak()
	ownBytes := max(peakBytes, state.peakBytes)
	if memory.ClusterExcessBytes > 0 {
		ownBytes = min(usedBytes, state.usedBytes)
	}
	state.usedBytes, state.peakBytes = usedBytes, peakBytes
	capBytes := load.CapBytes - n.CapBytes
	for index := range n.View.Members {
		if member := &n.View.Members[index]; member.Draining { // load has its usage, but not its cap.
			capBytes += member.CapBytes
		}
	}
	if state.usedFraction = 0; capBytes > 0 {
		state.usedFraction = float64(load.UsedBytes-ownBytes) / float64(capBytes)
		if state.awaitsFirstSummary {
			state.startFraction, state.awaitsFirstSummary = state.usedFraction, false
			state.lostBytes += int64(state.usedFraction * float64(n.CapBytes)) // a full cluster is evenly full
		}
	}
	n.updateClusterExcess()
}

// updateForecast follows each view.
func (n *Node) updateForecast() {
	state, usedBytes := &n.reserve, n.Memory.GetUsedBytes()
	wasLosingGroups, isSuccessor := state.isLosingGroups, n.FindPredecessor(n.Self) != 0
	switch state.isLosingGroups = n.IsDraining || isSuccessor; {
	case state.isLosingGroups == wasLosingGroups:
	case wasLosingGroups:
		state.lostBytes, state.forecastUntil = state.lostBytes-usedBytes, n.Now+reportDelay
	case isSuccessor:
		state.awaitsFirstSummary = true
	default:
		state.startFraction, state.lostBytes, state.forecastUntil = state.usedFraction, usedBytes, 0
	}
	n.updateClusterExcess()
}

func (n *Node) updateClusterExcess() {
	var otherCapBytes float64
	for index := range n.View.Members {
		if member := &n.View.Members[index]; member.ID != n.Self && member.Successor == 0 {
			otherCapBytes += float64(member.CapBytes)
		}
	}
	state, limitFraction := &n.reserve, float64(n.Memory.Admission)/float64(n.CapBytes)+excessMargin
	excessBytes := int64((state.usedFraction - limitFraction) * otherCapBytes)
	if n.Now < state.forecastUntil {
		excessBytes = max(excessBytes, int64((state.startFraction-limitFraction)*otherCapBytes)+state.lostBytes)
	}
	n.Memory.ClusterExcessBytes = max(excessBytes, 0)
}
