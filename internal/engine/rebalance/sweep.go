package rebalance

import (
	"cmp"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// The sweep visits the master's groups in turn. It drops expired usage records, ranks the busiest groups and picks
// groups to shed. It is slow unless it finds what the node needs, and stops on an idle node.

const (
	// An unhurried pass takes passHousekeepingCount housekeeping intervals, or more with over maxSlowBuckets in each.
	passHousekeepingCount = 16
	maxSlowBuckets        = 2048
	// In each interval the sweep searches searchBuckets for something to shed, or
	// urgentSearchBuckets if a client waits for that. Each find pays for bucketsPerFind more.
	searchBuckets       = 2048
	urgentSearchBuckets = 64 << 10
	bucketsPerFind      = 64
	// Up to two passes show that no preferred group is left, and a third takes any.
	searchPassCount = 3

	maxHotGroups = 8
)

// hotGroup has no name, because an allocation can make the sweep start the garbage collector.
type hotGroup struct {
	reference peer.Reference
	rate      float64
}

type sweepState struct {
	scan store.Scan
	// The budgets are the buckets left to visit: in the periodic pass, and for groups to shed.
	slowBudget, shedBudget int
	// hadUsage is set if the last pass, and hasUsage if the running one, has left a usage record.
	hadUsage, hasUsage bool

	hotGroups, nextHotGroups []hotGroup
}

func (r *Rebalancer) scheduleSweep() {
	sweep := &r.sweep
	isActive := r.Now-r.Activity.LastActiveAt <= coldTime
	if !isActive {
		sweep.hotGroups, sweep.nextHotGroups = nil, nil
	}
	sweep.hasUsage = sweep.hasUsage || isActive
	if r.master.Counters.GroupCount > 0 && (sweep.hadUsage || sweep.hasUsage) {
		sweep.slowBudget = min(r.Groups.CountBuckets()/passHousekeepingCount+1, maxSlowBuckets)
	}
	r.renewSearchBudget()
}

func (r *Rebalancer) renewSearchBudget() {
	bucketCount, isActive := searchBuckets, r.Now-r.Activity.LastActiveAt <= coldTime
	if r.IsDraining || r.Memory.RecentRefusals >= 1 || isActive && r.isCloseToRefusal(backpressurePercent) {
		bucketCount = urgentSearchBuckets
	}
	r.sweep.shedBudget = min(bucketCount, searchPassCount*(r.Groups.CountBuckets()+store.ScanBucketCount))
}

// CanSweep reports whether Sweep has work.
func (r *Rebalancer) CanSweep() bool {
	return r.sweep.slowBudget > 0 || r.sweep.shedBudget > 0 && r.canShed()
}

// Sweep visits groups while the work budget lasts.
func (r *Rebalancer) Sweep() {
	for sweep, shedding := &r.sweep, &r.shedding; r.CanSweep() && r.Cells.HasWorkBudget(); {
		sweep.slowBudget -= store.ScanBucketCount
		if r.canShed() { // the search is charged only while it can offer a group
			sweep.shedBudget -= store.ScanBucketCount
		}
		groups, isLast := r.Groups.ListNext(&sweep.scan, store.PartCopy)
		for _, groupCell := range groups {
			if cell := r.Groups.Get(groupCell).Copy; cell != 0 {
				r.sweepCopy(cell, r.master.GetCopy(cell))
			}
		}
		if isLast {
			shedding.takesAnyGroup, shedding.hasPreferredGroup = !shedding.hasPreferredGroup, false
			sweep.hotGroups, sweep.nextHotGroups = sweep.nextHotGroups, sweep.hotGroups[:0]
			sweep.hadUsage, sweep.hasUsage = sweep.hasUsage, false
		}
	}
}

func (r *Rebalancer) sweepCopy(cell arena.Cell, groupCopy *master.Copy) {
	if groupCopy.Usage != 0 {
		usage, now := r.getUsage(groupCopy), placement.ToTick(r.Now)
		if usage.IsExpired(now) && r.master.IsStable(cell) {
			r.Cells.Free(groupCopy.Usage)
			groupCopy.Usage = 0
		} else {
			r.sweep.hasUsage = true
			r.rankHotGroup(groupCopy, usage.GetRate(now))
		}
	}
	if groupCopy.State == master.Active && r.considerShedding(cell, groupCopy) {
		r.sweep.shedBudget = min(r.sweep.shedBudget+bucketsPerFind, urgentSearchBuckets)
	}
}

// rankHotGroup keeps the busiest groups of the pass.
func (r *Rebalancer) rankHotGroup(groupCopy *master.Copy, rate float64) {
	ranking := r.sweep.nextHotGroups
	if rate < placement.BusyRate || len(ranking) == maxHotGroups && rate <= ranking[maxHotGroups-1].rate {
		return
	}
	index, _ := slices.BinarySearchFunc(ranking, rate, func(ranked hotGroup, rate float64) int {
		return cmp.Compare(rate, ranked.rate)
	})
	ranking = ranking[:min(len(ranking), maxHotGroups-1)]
	r.sweep.nextHotGroups = slices.Insert(ranking, index, hotGroup{r.master.GetReference(groupCopy), rate})
}

// ListHotGroups returns the busiest groups of the last pass that the node still masters.
func (r *Rebalancer) ListHotGroups() (groups []wire.HotGroup) {
	for _, ranked := range r.sweep.hotGroups {
		if _, groupCopy := r.master.FindActiveCopy(ranked.reference); groupCopy != nil {
			key := r.Groups.LoadKey(r.Groups.Get(groupCopy.Group))
			lockspace, pattern := resource.FormatGroupKey(key, r.View.GroupDigits)
			groups = append(groups, wire.HotGroup{Lockspace: lockspace, Pattern: pattern, Rate: ranked.rate})
		}
	}
	return groups
}
