package rebalance

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// Before a planned restart, the node moves the groups away of which a rebuild would not restore everything.

const (
	// maxHandoverPassCount ends a handover whose groups no node takes, or whose node keeps getting new ones.
	// It omits the passes that leave work but show progress, since a link's credit limits the offers of each.
	maxHandoverPassCount = 8
	// A handover waits for a silent member for FailureTimeout / silenceTimeoutDivisor from the start of that silence.
	silenceTimeoutDivisor = 3
	// After that it gives its migrations stallTimeout, since one whose directory has exited does not end.
	stallTimeout = 400 * time.Millisecond
)

type handoverState struct {
	scan       store.Scan
	isScanning bool
	passCount  int
	scannedAt  time.Duration
	// foundCount and previousFoundCount are the numbers of such groups in the last pass and in the one before it.
	foundCount, previousFoundCount int
	// hasSkipped is set if the last pass could not offer one.
	hasSkipped bool
	// hasNewRejecter is set if a member has rejected its first offer since the start of the last pass.
	hasNewRejecter bool
}

// PollHandover starts the next pass of the handover if that is due, and reports whether the handover has ended.
// It continues if another group gets its first value block.
func (r *Rebalancer) PollHandover() bool {
	state := &r.handover
	switch r.master.IsHandingOver = true; {
	case state.isScanning, state.foundCount > 0 && r.master.Counters.OutgoingCount > 0:
		if r.Now-state.scannedAt < stallTimeout {
			return false
		}
		for index := range r.View.Members { // so that no further pass offers a group to a silent member
			r.Network.Probe(r.View.Members[index].ID)
		}
		return r.Network.HasSilentServers() && !r.canAwaitSilentMembers()
	case state.hasSkipped && r.canAwaitSilentMembers():
	case state.foundCount > 0 && state.hasNewRejecter:
	case state.hasSkipped && state.foundCount < state.previousFoundCount && !r.Network.HasSilentServers():
	case state.passCount == 0, (state.foundCount > 0 || r.master.Claims.HasNewValues) && state.passCount < maxHandoverPassCount:
		state.passCount++
	default:
		return true
	}
	*state = handoverState{isScanning: true, passCount: state.passCount, scannedAt: r.Now, previousFoundCount: state.foundCount}
	r.master.Claims.HasNewValues = false
	return false
}

// canAwaitSilentMembers reports whether a group may wait for a member's return or demotion. That member may have exited
// and be started only after this node's exit, so the wait ends well before its fence. If it was the coordinator, the
// node's last lease shows for how long it has been silent. A stalled member is awaited while that lease leaves time for a restart.
func (r *Rebalancer) canAwaitSilentMembers() bool {
	if r.ArePeersConnected {
		return r.Network.HasSilentServers() && r.Now-r.LeaseRenewedAt < r.FailureTimeout-r.FailureTimeout/silenceTimeoutDivisor
	}
	return r.Network.HasSilentServers() && r.Network.GetLongestSilence() < r.FailureTimeout/silenceTimeoutDivisor &&
		r.Now-r.LeaseRenewedAt < r.FailureTimeout/2
}

// CanHandOver reports whether HandOver has work.
func (r *Rebalancer) CanHandOver() bool { return r.handover.isScanning && r.hasMigrationCapacity() }

// mustHandOver also holds for a group of an own shard without a backup, while a worker is demoted. Without its directory
// entry, its rebuild would need the reports of all workers, and the replay would wait for that one's fence.
func (r *Rebalancer) mustHandOver(cell arena.Cell) bool {
	groupCopy := r.master.GetCopy(cell)
	index := r.GetShardIndex(r.master.GetReference(groupCopy).Hash)
	return r.master.HasUniqueState(cell) || r.Network.HasDemotedWorkers() && groupCopy.CellCount > 0 &&
		r.View.Shards[index].Owner == r.Self && r.View.GetBackup(index).Member == 0
}

// HandOver visits groups while the work budget lasts.
func (r *Rebalancer) HandOver() {
	for state := &r.handover; r.CanHandOver() && r.Cells.HasWorkBudget(); {
		groups, isLast := r.Groups.ListNext(&state.scan, store.PartCopy)
		for _, groupCell := range groups {
			cell := r.Groups.Get(groupCell).Copy
			if cell == 0 || !r.mustHandOver(cell) {
				continue
			}
			bytes := r.master.CountBytes(r.master.GetCopy(cell))
			isOffered := r.master.IsStable(cell) &&
				r.offerGroup(cell, r.chooseHandoverTarget(bytes), placement.TriggerDrain, 0)
			state.foundCount++
			state.hasSkipped = state.hasSkipped || !isOffered
		}
		state.isScanning, state.scannedAt = !isLast, r.Now
	}
}

// recordHandoverRejection notes a target that has not taken a group, probably because it is about to restart too.
func (r *Rebalancer) recordHandoverRejection(target view.MemberID) {
	if !slices.Contains(r.handoverRejecters, target) {
		r.handoverRejecters, r.handover.hasNewRejecter = append(r.handoverRejecters, target), true
	}
}

// chooseHandoverTarget returns a member that has rejected an offer only if no other can be asked.
func (r *Rebalancer) chooseHandoverTarget(bytes int64) view.MemberID {
	target := r.Placement.ChooseShedTarget(placement.GoalFreeMemory, bytes, r.Self, r.Now)
	if !slices.Contains(r.handoverRejecters, target) {
		return target
	}
	candidateCount := 0
	for member := range r.Loads.EachCandidate(bytes, r.Self, r.Now) {
		if slices.Contains(r.handoverRejecters, member.ID) || r.Network.IsSilent(member.ID) || r.FindPredecessor(member.ID) != 0 {
			continue
		}
		if candidateCount++; r.Random.IntN(candidateCount) == 0 {
			target = member.ID
		}
	}
	return target
}
