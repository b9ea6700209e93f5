package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// A rebuild, a drain or a handover takes nodes above their admission watermarks. Each such node announces its excess at
// once, and a node's clients must leave the sum of the others' excesses free below its own watermark. So a new lock
// never takes the cluster above the sum of the watermarks, however many nodes admit locks together.
// A worker has no reserve and hears of no excess. Each master applies that rule to the workers' requests instead.

const (
	// capPerMargin gives the excess that has no effect, and capPerStep the change in it that is announced.
	capPerMargin, capPerStep = 100, 200
	// An excess is announced again after announcementInterval. It expires after excessTimeout, since an earlier release does not announce its end.
	announcementInterval = time.Second
	excessTimeout        = 3 * announcementInterval
	// A new node expects groups for rebuildDelay after its own directory's last rebuild, since other directories may
	// take longer, and for at most maxRebuildTime after its replay.
	rebuildDelay   = time.Second
	maxRebuildTime = 10 * time.Second
)

type excess struct {
	bytes      int64
	reportedAt time.Duration
}

type reserveState struct {
	excesses map[view.MemberID]excess
	// announced is the node's own last announcement.
	announced excess
	start     startState
	pending   pendingRebuild
}

// startState covers the time in which the groups of the node's earlier daemon may not be rebuilt yet, and so are in
// no excess. The node leaves as much memory free for them as would make it as full as the others were.
type startState struct {
	isReplaying, hasSummary, hasEnded bool
	// expectedBytes is the node's cap, times the others' usage in its first summary.
	expectedBytes int64
	// fixedBytes is the node's usage apart from its groups at replayedAt, the end of its replay.
	fixedBytes               int64
	replayedAt, recoveringAt time.Duration
}

func computeExcess(usedBytes, admissionBytes, capBytes int64) int64 {
	return max(usedBytes-admissionBytes-capBytes/capPerMargin, 0)
}

// SetPeerUsage records the usage that a peer has just reported on its link.
func (n *Node) SetPeerUsage(id view.MemberID, usedBytes int64) {
	state, member := &n.reserve, n.View.FindMember(id)
	if member == nil {
		return
	}
	capBytes := min(member.CapBytes, n.Reserve.MaxEffectiveCap)
	if bytes := computeExcess(usedBytes, n.Reserve.ComputeAdmission(capBytes), capBytes); bytes > 0 || state.excesses[id].bytes > 0 {
		state.excesses[id] = excess{bytes, n.Now}
		n.updateClusterExcess()
	}
}

// SetClusterLoad records the coordinator's summary.
func (n *Node) SetClusterLoad(load view.ClusterLoad) {
	capBytes := n.Memory.EffectiveCap
	if start, otherCapBytes := &n.reserve.start, n.Loads.LimitTotalCap(load.CapBytes)-capBytes; !start.hasSummary && otherCapBytes > 0 {
		// A summary may lack the node's own cap. otherCapBytes is then a difference of caps, which can be near zero.
		smallest := slices.MinFunc(n.View.Members, func(a, b view.Member) int { return cmp.Compare(a.CapBytes, b.CapBytes) })
		usedFraction := float64(load.UsedBytes-n.Memory.GetUsedBytes()+n.surplus.usedBytes) / float64(max(otherCapBytes, smallest.CapBytes))
		start.expectedBytes, start.hasSummary = int64(usedFraction*float64(capBytes)), true
		n.updateClusterExcess()
	}
}

// resetReserve follows each view, which may have other watermarks and new members.
func (n *Node) resetReserve() {
	state := &n.reserve
	if state.excesses == nil {
		state.excesses = make(map[view.MemberID]excess)
		state.start = startState{isReplaying: n.FindPredecessor(n.Self) != 0, replayedAt: n.Now, recoveringAt: n.Now, hasEnded: n.View.Epoch == 1 || n.IsWorker}
	}
	state.announced.reportedAt = n.Now - announcementInterval
	n.followAbsentServers()
}

// CheckExcess follows each step, and announces an excess that has grown or ended.
func (n *Node) CheckExcess() {
	n.updateSurplus()
	isAbove, announcedBytes := n.Memory.GetUsedBytes() > n.Memory.Admission, n.reserve.announced.bytes
	if isAbove && n.computeOwnExcess() > announcedBytes+n.Memory.EffectiveCap/capPerStep || !isAbove && announcedBytes > 0 && n.computeOwnExcess() == 0 {
		n.announceExcess()
	}
}

// computeOwnExcess leaves out the links' buffers, so that no announcement causes another.
func (n *Node) computeOwnExcess() int64 {
	return computeExcess(n.GetLoadMetrics().UsedBytes-int64(*n.Memory.HeapBytes), n.Memory.Admission, n.Memory.EffectiveCap)
}

func (n *Node) announceExcess() {
	if n.reserve.start.isReplaying || n.IsWorker { // The messages' buffers could take the replay's last memory.
		return
	}
	n.reserve.announced = excess{n.computeOwnExcess(), n.Now}
	load := (*networkHost)(n).GetLoad()
	for index := range n.View.Members {
		if id := n.View.Members[index].ID; id != n.Self && n.Network.HasCredit(id, network.Reply) {
			network.Send(n.Network, id, load)
		}
	}
}

// UpdateReserve is part of the housekeeping. isRecovering says that the node's directory has groups to rebuild.
func (n *Node) UpdateReserve(isRecovering bool) {
	state, start := &n.reserve, &n.reserve.start
	bytes, last := n.computeOwnExcess(), state.announced
	if bytes == 0 && last.bytes > 0 || bytes < last.bytes-n.Memory.EffectiveCap/capPerStep || bytes > 0 && n.Now-last.reportedAt >= announcementInterval {
		n.announceExcess()
	}
	if start.isReplaying {
		start.isReplaying = n.FindPredecessor(n.Self) != 0
		start.fixedBytes, start.replayedAt = n.Memory.GetUsedBytes()-n.surplus.usedBytes-store.ToBytes(n.Memory.MasteredCells), n.Now
	}
	if isRecovering {
		start.recoveringAt = n.Now
	}
	state.pending.expire(n.Now, isRecovering)
	start.hasEnded = start.hasEnded || n.Now-max(start.recoveringAt, start.replayedAt) > rebuildDelay || n.Now-start.replayedAt > maxRebuildTime
	n.updateClusterExcess()
}

func (n *Node) updateClusterExcess() {
	state, totalBytes := &n.reserve, int64(0)
	maps.DeleteFunc(state.excesses, func(id view.MemberID, last excess) bool {
		return last.bytes == 0 || n.Now-last.reportedAt > excessTimeout && !n.Network.IsSilent(id)
	})
	for _, last := range state.excesses {
		totalBytes += last.bytes
	}
	if start := &state.start; !start.hasEnded {
		totalBytes = max(totalBytes, start.expectedBytes-start.fixedBytes-store.ToBytes(n.Memory.MasteredCells))
	}
	n.Memory.ClusterExcessBytes = totalBytes + n.countPendingRebuildBytes()
}
