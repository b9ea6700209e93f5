package engine

import (
	"encoding/binary"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
)

// This file counts the requests for each group, and moves groups to the nodes that use them.

// A group gets a usage record at usageThreshold requests with no gap of coldTime.
const (
	usageThreshold = 3
	coldTime       = 4 * time.Second
)

// getIdleTime returns the time since the group's last use, modulo 68 minutes.
func (e *Engine) getIdleTime(master *masterRecord) time.Duration {
	return time.Duration(placement.ToShortTick(e.now)-master.usedAt) * placement.TickDuration
}

// createUsage gives a group a usage record if memory allows, and reports whether it did.
func (e *Engine) createUsage(master *masterRecord) bool {
	if !e.canAllocate(1, e.memory.watermarks.Admission) {
		return false
	}
	master.usage = e.cells.Allocate(tagUsage)
	return true
}

// encodeTravelState returns the policy's state that moves with a group to target.
func (e *Engine) encodeTravelState(master *masterRecord, target view.MemberID) []byte {
	state := binary.LittleEndian.AppendUint16(nil, uint16(master.cohort))
	if master.usage == 0 {
		return state
	}
	return e.getUsage(master.usage).AppendTravelState(state, e.config.Self, target, placement.ToTick(e.now))
}

// loadTravelState applies the result of encodeTravelState to the group that has arrived in cell.
func (e *Engine) loadTravelState(cell arena.Cell, state []byte) {
	const cohortLength = 2
	master := e.getMaster(cell)
	if len(state) >= cohortLength {
		master.cohort = placement.Cohort(binary.LittleEndian.Uint16(state))
	}
	if len(state) > cohortLength && e.createUsage(master) {
		e.getUsage(master.usage).LoadTravelState(state[cohortLength:], placement.ToTick(e.now))
		if !e.getGroup(master.group).hasDigits {
			e.addRecentFile(cell)
		}
	}
}

// recordAccess counts a request for a group, and moves the group if its use calls for that.
func (e *Engine) recordAccess(cell arena.Cell, master *masterRecord, user view.MemberID) {
	group, idleTime := e.getGroup(master.group), e.getIdleTime(master)
	if idleTime > coldTime {
		master.requestCount = 0
	}
	master.usedAt, master.requestCount = placement.ToShortTick(e.now), min(master.requestCount+1, usageThreshold)
	if master.cohort == 0 {
		master.cohort = placement.ComputeCohort(e.loadKey(group), user)
	}
	if target := e.policy.ProposeMove(e.now); target != 0 && target != e.config.Self && e.canMigrate(cell, master) {
		e.offerGroup(cell, target, placement.TriggerOperator)
	}
	isNewlyBusy := master.usage == 0 && master.requestCount == usageThreshold && e.createUsage(master)
	if !group.hasDigits {
		e.recordFileAccess(cell, user, isNewlyBusy || idleTime >= distinctUseGap)
	}
	if master.usage == 0 {
		return
	}
	usage, now := e.getUsage(master.usage), placement.ToTick(e.now)
	usage.Record(user, now, master.cellCount)
	dominant := usage.GetDominantNode(master.cellCount)
	if group.hasDigits {
		if cohort := e.cohorts.usages.FindOrCreate(master.cohort, now); cohort != nil {
			if cohort.Record(user, now, master.cellCount); cohort.GetDominantNode(master.cellCount) == user && usage.IsLedBy(user) {
				dominant = user
			}
		}
	}
	if dominant != e.config.Self && (dominant != 0 || e.policy.isOverloaded) {
		e.considerMove(cell, master, dominant)
	}
}

// considerMove moves a busy group to the node that dominates it or, if there is none, away from an overloaded master.
func (e *Engine) considerMove(cell arena.Cell, master *masterRecord, dominant view.MemberID) {
	usage := e.getUsage(master.usage)
	if !e.policy.MayMove(usage, e.now) || !e.isRemastering() || !e.canMigrate(cell, master) {
		return
	}
	if dominant == 0 && usage.GetRate(placement.ToTick(e.now)) < float64(e.counters.masterRate.get())/200 {
		return // too small a part of the load to be worth a move
	}
	if !e.acquirePermit(placement.PriorityAffinity) {
		return
	}
	target, trigger := dominant, placement.TriggerAffinity
	if dominant == 0 {
		target, trigger = e.policy.loads.ChooseTarget(placement.GoalLowRate, 0, e.config.Self, e.now), placement.TriggerLoad
		e.policy.isOverloaded = false // one move for each new measurement of the rate
	}
	e.offerGroup(cell, target, trigger)
}
