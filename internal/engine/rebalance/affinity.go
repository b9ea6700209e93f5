package rebalance

import (
	"time"
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
)

// coldTime is the gap between requests up to which a group gets a usage record.
const coldTime = 4 * time.Second

// A group below smallGroupCells moves after two requests, so its returns are damped more.
const smallGroupCells = 32

// usageRecord is kept for a group that is busy or has moved.
type usageRecord struct {
	_      arena.Tag
	cohort placement.Cohort
	placement.Usage
}

const _ = arena.CellSize - unsafe.Sizeof(usageRecord{})

func (r *Rebalancer) getUsage(groupCopy *master.Copy) *usageRecord {
	return arena.Get[usageRecord](r.Cells, groupCopy.Usage, store.TagUsage)
}

// createUsage gives a group a usage record if memory allows.
func (r *Rebalancer) createUsage(groupCopy *master.Copy, limitBytes int64) {
	if r.Memory.CanAllocate(1, limitBytes) {
		groupCopy.Usage = r.Cells.Allocate(store.TagUsage)
		r.getUsage(groupCopy).cohort = placement.ComputeCohort(r.Groups.LoadKey(r.Groups.Get(groupCopy.Group)))
	}
}

// EncodeMigrationState implements master.Policy.
func (r *Rebalancer) EncodeMigrationState(groupCopy *master.Copy, target view.MemberID) []byte {
	if groupCopy.Usage == 0 {
		return nil
	}
	if groupCopy.CellCount < smallGroupCells {
		r.getUsage(groupCopy).PenalizeReturn(target)
	}
	return r.getUsage(groupCopy).AppendMigrationState(nil, r.Self, target, placement.ToTick(r.Now))
}

// LoadMigrationState implements master.Policy.
func (r *Rebalancer) LoadMigrationState(groupCopy *master.Copy, state []byte) {
	if len(state) > 0 {
		r.createUsage(groupCopy, r.Memory.Admission)
	}
	if groupCopy.Usage != 0 {
		r.getUsage(groupCopy).LoadMigrationState(state, placement.ToTick(r.Now))
	}
}

// RecordAccess implements master.Policy. It moves the group if its use calls for that.
func (r *Rebalancer) RecordAccess(cell arena.Cell, groupCopy *master.Copy, user view.MemberID) {
	if target := r.Placement.ProposeMove(r.Now); target != 0 && target != r.Self && r.canMigrate(cell, groupCopy) {
		r.offerGroup(cell, target, placement.TriggerOperator)
	}
	vote := placement.Vote{Candidate: groupCopy.Candidate, Lead: groupCopy.Lead}
	cost := placement.ComputeMoveCost(groupCopy.CellCount)
	isRepeated := vote.Lead > 1 || vote.Lead == 1 && vote.Candidate != user
	if groupCopy.Usage == 0 && isRepeated && r.GetElapsed(groupCopy.UsedAt) <= coldTime {
		r.createUsage(groupCopy, r.Memory.Shed)
	}
	isDominant := vote.Record(user, cost, r.GetElapsed(groupCopy.UsedAt))
	groupCopy.Candidate, groupCopy.Lead = vote.Candidate, vote.Lead
	if groupCopy.Usage != 0 {
		usage := r.getUsage(groupCopy)
		usage.Record(placement.ToTick(r.Now))
		if usage.cohort != 0 && r.cohorts.Record(usage.cohort, user, cost) && vote.Candidate == user {
			isDominant = true
		}
	}
	switch {
	case isDominant && user != r.Self:
		r.considerMove(cell, groupCopy, user)
	case r.isOverloaded && vote.Lead < cost && groupCopy.Usage != 0:
		r.considerMove(cell, groupCopy, 0)
	}
}

// minLoadShare is the inverse of the smallest part of an overloaded master's rate that is worth a move.
const minLoadShare = 200

// considerMove moves a group to the node that dominates it or, if that is zero, away from an overloaded master.
func (r *Rebalancer) considerMove(cell arena.Cell, groupCopy *master.Copy, dominant view.MemberID) {
	if groupCopy.Usage != 0 && !r.Placement.MayMove(&r.getUsage(groupCopy).Usage, r.Now) ||
		!r.isRemastering() || !r.canMigrate(cell, groupCopy) ||
		r.Placement.IsRateLimited() && !r.hasBudget(node.HousekeepingInterval, affinityCreditTime) {
		return
	}
	if groupCopy.Usage == 0 {
		r.createUsage(groupCopy, r.Memory.Admission) // so that a cooldown travels with the group
	}
	switch {
	case groupCopy.Usage == 0:
	case dominant != 0:
		r.offerGroup(cell, dominant, placement.TriggerAffinity)
	case r.getUsage(groupCopy).GetRate(placement.ToTick(r.Now))*minLoadShare >= float64(r.Activity.Master.Get()):
		r.isOverloaded = false // one move for each new measurement of the rate
		r.offerGroup(cell, r.Loads.ChooseTarget(placement.GoalLowRate, 0, r.Self, r.Now), placement.TriggerLoad)
	}
}
