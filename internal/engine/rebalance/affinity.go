package rebalance

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
)

const (
	// visitTime is the time within which a node's requests for one file are one visit.
	visitTime = 50 * time.Millisecond
	// Delegates use a group without visits, and a move ends their delegations. A group with more stays.
	maxDelegateCount = 2
	// slotBits gives the size of the direct-mapped tables of groups.
	slotBits = 9
)

func getSlotIndex(cell arena.Cell) uint32 {
	const goldenRatio = 0x9E3779B1
	return uint32(cell) * goldenRatio >> (32 - slotBits)
}

// visit is the last visit to a group.
type visit struct {
	cell      arena.Cell
	fileIndex uint16
	startedAt time.Duration
}

// includes reports whether next, by the same node, is a part of the visit. Requests of one step shared their packets.
func (v visit) includes(next visit) bool {
	elapsed := next.startedAt - v.startedAt
	return v.cell == next.cell && (elapsed == 0 || v.fileIndex == next.fileIndex && elapsed < visitTime)
}

// EncodeMigrationState implements master.Policy.
func (r *Rebalancer) EncodeMigrationState(groupCopy *master.Copy) []byte {
	groupCopy.Usage.Age(r.Now)
	return groupCopy.Usage.EncodeMigrationState(r.forecast)
}

// LoadMigrationState implements master.Policy.
func (r *Rebalancer) LoadMigrationState(groupCopy *master.Copy, state []byte) {
	groupCopy.Usage.LoadMigrationState(r.forecast, state, r.Now)
}

// RecordAccess implements master.Policy. It moves the group to user if that repays the move.
func (r *Rebalancer) RecordAccess(cell arena.Cell, groupCopy *master.Copy, user view.MemberID, fileIndex uint16) {
	if target := r.Placement.ProposeMove(r.Now); target != 0 && target != r.Self && r.canMigrate(cell, groupCopy) {
		r.offerGroup(cell, target, placement.TriggerOperator, 0)
	}
	r.hotGroups.countRequest(cell)
	usage, isRemote := &groupCopy.Usage, user != r.Self
	last, next := &r.visits[getSlotIndex(cell)], visit{cell, fileIndex, r.Now}
	if user == usage.GetUser() && (!isRemote && usage.IsSaturated() || last.includes(next)) {
		return
	}
	*last = next
	usage.Age(r.Now)
	usage.RecordVisit(r.forecast, user, isRemote, r.GetElapsed(groupCopy.UsedAt))
	if !isRemote {
		return
	}
	trigger := r.chooseAffinityTrigger(groupCopy, user)
	if trigger != placement.TriggerNone && !r.Network.IsWorker(user) && r.isRemastering() && r.canMigrate(cell, groupCopy) &&
		(trigger == placement.TriggerLoad || r.master.Delegator.CountDelegates(cell) <= maxDelegateCount) && r.hasAffinityBudget() {
		r.affinityBudget.Spend(1)
		r.offerGroup(cell, user, trigger, int64(usage.GetRunState()))
	}
}

// chooseAffinityTrigger returns the reason to move a group to another node that has just visited it, if any. A group leaves
// the primary site only for a long run, and returns once it has many users, since all of them then depend on the link.
func (r *Rebalancer) chooseAffinityTrigger(groupCopy *master.Copy, user view.MemberID) placement.Trigger {
	switch usage := &groupCopy.Usage; {
	case r.Placement.RepaysMove(usage, groupCopy.CellCount) && (usage.HasLongRun() || !r.Loads.IsRemote(user)):
		return placement.TriggerAffinity
	case r.IsRemote && usage.HasManyUsers() && !usage.WasRejected() && !r.Loads.IsRemote(user):
		return placement.TriggerLoad
	}
	return placement.TriggerNone
}

// hasAffinityBudget keeps the whole cluster to maxRate moves a second, since a few thousand starve the lock traffic.
func (r *Rebalancer) hasAffinityBudget() bool {
	const maxRate, burstSeconds, minBurst, minMemberCount = 1000, 5, 16, 8
	if len(r.View.Members) < minMemberCount { // One job is then much of the traffic, and its moves are for its own benefit.
		return true
	}
	rate := maxRate / float64(len(r.View.Members))
	return r.affinityBudget.Refill(r.Now, rate, max(burstSeconds*rate, minBurst)) >= 1
}
