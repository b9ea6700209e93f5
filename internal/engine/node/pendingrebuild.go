package node

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// The demotion or loss of a rack's servers raises the admission watermark at once, to make room for their groups. Those arrive
// only when a request waits for them, or after the fence. Until then the rise is kept from new locks, apart from what the node has rebuilt.

type pendingRebuild struct {
	bytes int64
	// absentCapBytes sums the caps of the racks' demoted and lost servers in the last view, which gave admissionBytes.
	absentCapBytes, admissionBytes int64
	hasDemotedServer               bool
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
	if absentCapBytes != state.absentCapBytes && state.admissionBytes != 0 && !n.IsWorker {
		state.bytes = max(state.bytes+n.Memory.Admission-state.admissionBytes, 0)
	}
	if absentCapBytes > state.absentCapBytes || state.hasDemotedServer {
		state.expectedAt = n.Now
	}
	state.absentCapBytes, state.admissionBytes = absentCapBytes, n.Memory.Admission
	state.hasDemotedServer = slices.ContainsFunc(n.View.Members, isDemotedInRack)
	n.updateClusterExcess()
}

// RecordRebuild follows the rebuild of a group of the given size.
func (n *Node) RecordRebuild(bytes int64) {
	if state := &n.reserve.pending; state.bytes > 0 {
		state.bytes = max(state.bytes-bytes, 0)
		n.updateClusterExcess()
	}
}

// expire frees the rest once no rebuild has been due for rebuildDelay, as in a rack that was not full.
func (p *pendingRebuild) expire(now time.Duration, isRecovering bool) {
	if isRecovering || p.hasDemotedServer {
		p.expectedAt = now
	} else if now-p.expectedAt > rebuildDelay {
		p.bytes = 0
	}
}
