package engine

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The sweep visits all groups in turn. It drops idle state, asks for reclaimable
// locks and picks groups to shed. It is slow unless it finds what the node needs,
// and stops on an idle node.

const (
	// An empty group and a cached location are kept this long after their last use.
	emptyGroupLinger = 20 * time.Second
	locationLinger   = 20 * time.Second
	// An unhurried pass takes passHousekeepingCount housekeeping intervals, or more with over maxActiveBuckets
	// in each. A node without traffic visits at most maxIdleBuckets.
	passHousekeepingCount = 16
	maxActiveBuckets      = 2048
	maxIdleBuckets        = 512
	// In each interval the sweep searches searchBuckets for something to free or to shed, or
	// urgentSearchBuckets if a client waits for that. Each find pays for bucketsPerFind more.
	searchBuckets       = 2048
	urgentSearchBuckets = 64 << 10
	bucketsPerFind      = 64
	// A request waits for at most one slice of sweepSlice buckets.
	sweepSlice = 64
)

type sweepState struct {
	cursor int
	// The budgets are the buckets left to visit: without a reason to hurry, for memory to free, and for groups to shed.
	budget, freeBudget, shedBudget int
	// finalBuckets counts down the one pass that an idle node needs. It starts again
	// whenever the node has been used, or its cell count or its Lamport clock has changed.
	finalBuckets, cellCount int
	clock                   uint64
	// reclaimCells is the number of cells that clients are still to be asked for.
	reclaimCells int
	// reclaimBuckets limits the asking to one pass, so that no lock is asked for twice.
	reclaimBuckets int
	reclaimedAt    time.Duration

	hotGroups, nextHotGroups []hotGroup
}

func (e *Engine) isUnderPressure() bool {
	watermarks := &e.memory.watermarks
	return e.getUsedBytes() > watermarks.Shed || toBytes(e.memory.requesterCells) > watermarks.Requester/10*9
}

func (e *Engine) isReclaiming() bool {
	return e.sweep.reclaimCells > 0 && e.counters.reclaimableLocks > 0
}

func (e *Engine) scheduleSweep() {
	sweep, bucketCount := &e.sweep, e.groups.CountBuckets()
	// The node's locks also take memory at other masters, so a full cluster counts as pressure.
	isClusterFull := e.getMeanUsedBytes() > e.memory.watermarks.Shed
	if !e.isUnderPressure() && !isClusterFull && e.memory.recentRefusals < 1 {
		sweep.reclaimCells = 0
	} else if e.now-sweep.reclaimedAt >= busyHousekeepingInterval {
		sweep.reclaimCells, sweep.reclaimBuckets, sweep.reclaimedAt = e.memory.requesterCells/8+1, bucketCount, e.now
	}
	idleTime := e.now - e.counters.lastActiveAt
	if idleTime <= coldTime || sweep.cellCount != e.cells.Len() || sweep.clock != e.links.Clock {
		sweep.finalBuckets, sweep.cellCount, sweep.clock = bucketCount, e.cells.Len(), e.links.Clock
	}
	maxBuckets := maxActiveBuckets
	if idleTime > coldTime {
		sweep.hotGroups, sweep.nextHotGroups, maxBuckets = nil, nil, maxIdleBuckets
	}
	if e.renewSearchBudget(); e.groups.Len() > 0 && sweep.finalBuckets > 0 {
		sweep.budget = min(bucketCount/passHousekeepingCount+1, maxBuckets)
	}
}

// repeatFinalPass keeps the sweep running for idle state that it cannot drop yet.
func (e *Engine) repeatFinalPass() { e.sweep.finalBuckets = e.groups.CountBuckets() + 1 }

func (e *Engine) renewSearchBudget() {
	bucketCount, isActive := searchBuckets, e.now-e.counters.lastActiveAt <= coldTime
	if e.policy.isDraining || e.memory.recentRefusals >= 1 || isActive && (e.isReclaiming() || e.isCloseToRefusal(throttlePercent)) {
		bucketCount = urgentSearchBuckets
	}
	// Up to two passes show that no preferred group is left, and a third takes any.
	e.sweep.shedBudget = min(bucketCount, 3*e.groups.CountBuckets())
	// A node that has finished its final pass has no idle state, but may have reclaimable locks.
	if e.sweep.freeBudget = 0; e.sweep.finalBuckets > 0 || e.isReclaiming() {
		e.sweep.freeBudget = min(bucketCount, e.groups.CountBuckets())
	}
}

// canContinueSweep reports whether the sweep, or the move of a cohort, has work now.
func (e *Engine) canContinueSweep() bool { return e.hasBucketsToVisit() || e.canContinueCohortMoves() }

func (e *Engine) hasBucketsToVisit() bool {
	sweep := &e.sweep
	return sweep.budget > 0 || sweep.shedBudget > 0 && e.canShed() || sweep.freeBudget > 0 && (e.isReclaiming() || e.isUnderPressure())
}

// chargeBucket counts a visited bucket. The search for groups to shed is charged only while it can offer one.
func (e *Engine) chargeBucket() {
	sweep := &e.sweep
	sweep.budget, sweep.freeBudget, sweep.finalBuckets = max(sweep.budget-1, 0), max(sweep.freeBudget-1, 0), max(sweep.finalBuckets-1, 0)
	if sweep.shedBudget > 0 && e.canShed() {
		sweep.shedBudget--
	}
	if sweep.reclaimBuckets--; sweep.reclaimBuckets <= 0 {
		sweep.reclaimCells = 0
	}
}

// creditFind adds the buckets that one find pays for to budget.
func creditFind(budget *int) { *budget = min(*budget+bucketsPerFind, urgentSearchBuckets) }

// continueSweep visits one slice of buckets.
func (e *Engine) continueSweep() {
	e.continueCohortMoves()
	if !e.hasBucketsToVisit() {
		return
	}
	sweep, shedding, isUnderPressure := &e.sweep, &e.policy.shedding, e.isUnderPressure()
	e.prefetchBuckets(sweep.cursor, sweepSlice)
	for range min(sweepSlice, e.groups.CountBuckets()) {
		e.chargeBucket()
		e.eachGroupInBucket(sweep.cursor, func(cell arena.Cell) {
			if e.sweepGroup(cell, isUnderPressure) {
				creditFind(&sweep.freeBudget)
			}
		})
		if sweep.cursor++; sweep.cursor == e.groups.CountBuckets() {
			shedding.takesAnyGroup, shedding.hasPreferredGroup = !shedding.hasPreferredGroup, false
			sweep.cursor, sweep.hotGroups, sweep.nextHotGroups = 0, sweep.nextHotGroups, sweep.hotGroups[:0]
		}
		if shedding.Trigger != placement.TriggerNone && !e.hasBucketsToVisit() {
			break
		}
	}
}

// sweepGroup reports whether it freed or asked for anything.
func (e *Engine) sweepGroup(cell arena.Cell, isUnderPressure bool) (hasActed bool) {
	group := *e.getGroup(cell)
	if group.requester != 0 {
		hasActed = e.sweepRequester(cell, isUnderPressure)
	}
	if group.master != 0 {
		hasActed = e.sweepMaster(group.master, isUnderPressure) || hasActed
	}
	return hasActed
}

func (e *Engine) sweepRequester(groupCell arena.Cell, isUnderPressure bool) bool {
	requester := e.getRequester(groupCell)
	idleTime := time.Duration(uint16(e.getSecond())-requester.usedAtSecond) * time.Second
	if requester.bindings == 0 {
		if isUnderPressure || idleTime > locationLinger {
			e.deleteRequester(groupCell)
			return true
		}
		e.repeatFinalPass()
		return false
	}
	if !e.isReclaiming() {
		return false
	}
	previousCount := e.counters.reclaimCount
	e.eachLock(requester, func(cell arena.Cell, lock *lockRecord) {
		if lock.flags&(lockReclaimable|lockHasRequest|lockReleasing) == lockReclaimable {
			e.event = wire.Event{Type: wire.EventReclaim, Handle: uint32(cell)}
			e.deliver(e.getLockBinding(lock))
			e.counters.reclaimCount++
			e.sweep.reclaimCells--
		}
	})
	return e.counters.reclaimCount != previousCount
}

func (e *Engine) sweepMaster(cell arena.Cell, isUnderPressure bool) bool {
	master, now := e.getMaster(cell), placement.ToTick(e.now)
	if master.state != masterActive {
		e.repeatFinalPass()
		return false
	}
	if master.usage != 0 {
		if usage := e.getUsage(master.usage); usage.IsForgettable(now) {
			e.cells.Free(master.usage)
			master.usage = 0
		} else {
			e.rankHotGroup(master, usage.GetRate(now))
		}
	}
	isExpendable := isUnderPressure || e.policy.isDraining || !master.isPinned && e.getIdleTime(master) > emptyGroupLinger
	if master.cellCount == 0 && isExpendable && e.transitions[cell] == nil {
		e.removeEmptyGroup(cell)
		return true
	}
	if master.cellCount == 0 && !master.isPinned {
		e.repeatFinalPass()
	}
	if e.considerShedding(cell, master) {
		creditFind(&e.sweep.shedBudget)
	}
	return false
}
