package rebalance

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// Before a planned restart, the node moves the groups away of which a rebuild would not restore everything.

// maxHandoverPassCount ends a handover whose groups no node takes, or whose node keeps getting new ones.
const maxHandoverPassCount = 8

type handoverState struct {
	scan       store.Scan
	isScanning bool
	passCount  int
	// hasFound is set if the last pass has found such a group.
	hasFound bool
}

// PollHandover starts the next pass of the handover if that is due, and reports whether the handover has ended.
func (r *Rebalancer) PollHandover() bool {
	r.master.IsHandingOver = true
	switch state := &r.handover; {
	case state.isScanning, state.hasFound && r.master.Counters.OutgoingCount > 0:
	case state.hasFound && r.hasOneSilentMember(): // a group may wait for that node's return or demotion
		*state = handoverState{isScanning: true, passCount: state.passCount}
	case state.passCount == 0, state.hasFound && state.passCount < maxHandoverPassCount:
		*state = handoverState{isScanning: true, passCount: state.passCount + 1}
	default:
		return true
	}
	return false
}

// hasOneSilentMember is false if no demotion can end the silence, as when all daemons exit together. Their clients cannot wait.
func (r *Rebalancer) hasOneSilentMember() bool {
	silentCount := 0
	for index := range r.View.Members {
		if r.Network.IsSilent(r.View.Members[index].ID) {
			silentCount++
		}
	}
	return silentCount == 1 && len(r.View.Members) > 2
}

// CanHandOver reports whether HandOver has work.
func (r *Rebalancer) CanHandOver() bool { return r.handover.isScanning && r.hasMigrationCapacity() }

// HandOver visits groups while the work budget lasts.
func (r *Rebalancer) HandOver() {
	for state := &r.handover; r.CanHandOver() && r.Cells.HasWorkBudget(); {
		groups, isLast := r.Groups.ListNext(&state.scan, store.PartCopy)
		for _, groupCell := range groups {
			cell := r.Groups.Get(groupCell).Copy
			if cell == 0 || !r.master.HasUniqueState(cell) {
				continue
			}
			if state.hasFound = true; r.master.IsStable(cell) {
				bytes := r.master.CountBytes(r.master.GetCopy(cell))
				r.offerGroup(cell, r.Placement.ChooseShedTarget(placement.GoalFreeMemory, bytes, r.Self, r.Now), placement.TriggerDrain, 0)
			}
		}
		state.isScanning = !isLast
	}
}
