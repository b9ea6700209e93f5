package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/arena"
	"github.com/lofthouse-pictures/loftlock/internal/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The sweep visits all groups in turn. It drops idle state, asks for reclaimable
// locks and picks groups to shed. It is slow unless the node is under pressure,
// and stops on an idle node.

const (
	// An empty group and a cached location are kept this long after their last use.
	emptyGroupLinger = 20 * time.Second
	locationLinger   = 20 * time.Second
	// An unhurried pass takes passHousekeepingCount housekeeping intervals, or more with over maxIdleBuckets in each.
	passHousekeepingCount = 16
	maxIdleBuckets        = 4096
	sweepSlice            = 256
	maxHotGroups          = 8
	// quietTime is how long after its last use the node may still have state to drop.
	quietTime = 4 * time.Minute
)

type sweepState struct {
	cursor int
	// budget is the number of buckets left to visit without a reason to hurry.
	budget int
	// fruitlessCount is the number of buckets visited since the sweep last freed or shed something.
	fruitlessCount int
	// reclaimCells is the number of cells that clients are still to be asked for.
	reclaimCells int
	// reclaimBuckets limits the asking to one pass, so that no lock is asked for twice.
	reclaimBuckets int
	reclaimedAt    time.Duration
	hasShed        bool // in this pass

	hotGroups, nextHotGroups []wire.HotGroup
}

func (e *Engine) isUnderPressure() bool {
	watermarks := &e.memory.watermarks
	return e.getUsedBytes() > watermarks.Shed || toBytes(e.memory.requesterCells) > watermarks.Requester/10*9
}

func (e *Engine) scheduleSweep() {
	sweep := &e.sweep
	sweep.fruitlessCount = 0
	passTime := time.Duration(e.groups.CountBuckets()/maxIdleBuckets) * idleHousekeepingInterval
	if e.now-e.counters.lastActiveAt < quietTime+passTime && e.groups.Len() > 0 {
		sweep.budget = min(e.groups.CountBuckets()/passHousekeepingCount+1, maxIdleBuckets)
	} else {
		sweep.hotGroups = nil
	}
	// The node's locks also take memory at other masters, so a full cluster counts as pressure.
	isClusterFull := e.getMeanUsedBytes() > e.memory.watermarks.Shed
	if !e.isUnderPressure() && !isClusterFull && e.memory.recentRefusals < 1 {
		sweep.reclaimCells = 0
	} else if e.now-sweep.reclaimedAt >= busyHousekeepingInterval {
		sweep.reclaimCells, sweep.reclaimBuckets, sweep.reclaimedAt = e.memory.requesterCells/8+1, e.groups.CountBuckets(), e.now
	}
}

// canContinueSweep reports whether the sweep has buckets to visit now.
func (e *Engine) canContinueSweep() bool {
	sweep := &e.sweep
	isShedding := e.policy.shedding.Trigger != placement.TriggerNone && e.canShed()
	if isShedding && !e.hasMigrationRoom() && !e.isUnderPressure() {
		return false // the end of a migration makes room
	}
	isHurried := isShedding || sweep.reclaimCells > 0 && e.counters.reclaimableLocks > 0 || e.isUnderPressure()
	return sweep.budget > 0 || isHurried && sweep.fruitlessCount < min(e.groups.CountBuckets(), 16*maxIdleBuckets)
}

// continueSweep visits one slice of buckets and reports whether more can be visited at once.
func (e *Engine) continueSweep() bool {
	if !e.canContinueSweep() {
		return false
	}
	sweep, isUnderPressure := &e.sweep, e.isUnderPressure()
	for range min(sweepSlice, e.groups.CountBuckets()) {
		sweep.budget = max(sweep.budget-1, 0)
		sweep.fruitlessCount++
		e.eachGroupInBucket(sweep.cursor, func(cell arena.Cell) {
			if e.sweepGroup(cell, isUnderPressure) {
				sweep.fruitlessCount = 0
			}
		})
		if sweep.reclaimBuckets--; sweep.reclaimBuckets <= 0 {
			sweep.reclaimCells = 0
		}
		if sweep.cursor++; sweep.cursor == e.groups.CountBuckets() {
			e.policy.shedsBusyGroups = e.policy.shedding.Trigger == placement.TriggerMemory && (e.policy.shedsBusyGroups || !sweep.hasShed)
			sweep.cursor, sweep.hasShed = 0, false
			sweep.hotGroups, sweep.nextHotGroups = sweep.nextHotGroups, nil
		}
		if e.policy.shedding.Trigger != placement.TriggerNone && !e.hasMigrationRoom() && !isUnderPressure {
			break
		}
	}
	return e.canContinueSweep()
}

// sweepGroup reports whether it freed, shed or asked for anything.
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
		return false
	}
	if e.sweep.reclaimCells <= 0 || e.counters.reclaimableLocks == 0 {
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
	isExpendable := isUnderPressure || e.policy.isDraining || !master.isPinned && now-master.usedAt > placement.ToTick(emptyGroupLinger)
	if master.cellCount == 0 && isExpendable && e.transitions[cell] == nil {
		e.removeEmptyGroup(cell)
		return true
	}
	if e.policy.shedding.Trigger != placement.TriggerNone && e.considerShedding(cell, master) {
		e.sweep.hasShed = true
		return true
	}
	return false
}

// rankHotGroup keeps the busiest groups of the pass for the status report.
func (e *Engine) rankHotGroup(master *masterRecord, rate float64) {
	ranking := e.sweep.nextHotGroups
	if rate < placement.BusyRate || len(ranking) == maxHotGroups && rate <= ranking[maxHotGroups-1].Rate {
		return
	}
	lockspace, pattern := resource.FormatGroupKey(e.loadKey(e.getGroup(master.group)), e.view.GroupDigits)
	ranking = append(ranking, wire.HotGroup{Lockspace: lockspace, Pattern: pattern, Rate: rate})
	slices.SortFunc(ranking, func(first, second wire.HotGroup) int { return cmp.Compare(second.Rate, first.Rate) })
	e.sweep.nextHotGroups = ranking[:min(len(ranking), maxHotGroups)]
}
