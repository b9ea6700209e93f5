package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// The demotion or loss of a rack's servers raises the admission watermark at once, to make room for their groups. Those arrive
// only when a request waits for them, or after the fence. Until then the rise is kept from new locks, apart from what the node has rebuilt.

type pendingRebuild struct {
	// limitFraction is zero, or the part of the cap that new locks may fill.
	limitFraction float64
	// absentCapBytes sums the caps of the racks' demoted and lost servers in the last view, which admitted admissionFraction of the cap.
	absentCapBytes    int64
	admissionFraction float64
	hasDemotedServer  bool
	// expectedAt is the last time at which further rebuilds were known to follow.
	expectedAt time.Duration
}

func isDemotedInRack(server view.Member) bool {
	return server.Rack != "" && server.Successor == 0 && server.IsDemoted()
}

// followAbsentServers follows each change of the watermarks by a view.
func (n *Node) followAbsentServers() {
	state, absentCapBytes := &n.reserve.pending, n.View.LostCapBytes
	for _, server := range n.View.Members {
		if isDemotedInRack(server) {
			absentCapBytes += server.CapBytes
		}
	}
	if absentCapBytes > state.absentCapBytes && !n.IsWorker {
		state.limitFraction = cmp.Or(state.limitFraction, state.admissionFraction)
	}
	if absentCapBytes > state.absentCapBytes || state.hasDemotedServer {
		state.expectedAt = n.Now
	}
	state.absentCapBytes, state.admissionFraction = absentCapBytes, float64(n.surplus.watermarks.Admission)/float64(n.CapBytes)
	state.hasDemotedServer = slices.ContainsFunc(n.View.Members, isDemotedInRack)
	n.updateClusterExcess()
}

// RecordRebuild follows the rebuild of a group, or of a directory entry or its backup, of the given size.
func (n *Node) RecordRebuild(bytes int64) {
	if n.countPendingRebuildBytes() > 0 {
		n.reserve.pending.limitFraction += float64(bytes) / float64(n.CapBytes)
		n.updateClusterExcess()
	}
}

// countPendingRebuildBytes returns the memory below the admission watermark that new locks must leave free.
func (n *Node) countPendingRebuildBytes() int64 {
	if fraction := n.reserve.pending.limitFraction; fraction != 0 {
		return max(n.surplus.watermarks.Admission-int64(fraction*float64(n.CapBytes)), 0)
	}
	return 0
}

// expire frees the rest once no rebuild has been due for rebuildDelay, as after the loss of a rack that was not full.
func (p *pendingRebuild) expire(now time.Duration, isRecovering bool) {
	if isRecovering || p.hasDemotedServer {
		p.expectedAt = now
	} else if now-p.expectedAt > rebuildDelay {
		p.limitFraction = 0
	}
}
