package rebalance

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file finds the busiest groups, for the status and for an overloaded master.

const (
	// meanLifetime is the time constant with which the request counts decay.
	meanLifetime = 3 * time.Second
	// minHotRate is the requests a second from which a group is hot.
	minHotRate   = 2
	maxHotGroups = 8
	// minLoadShare is the inverse of the smallest part of an overloaded master's rate that is worth a move.
	minLoadShare = 200
)

// hotGroup counts the recent requests of a copy, whose cell may have been freed since.
type hotGroup struct {
	cell         arena.Cell
	requestCount uint32
}

func (g hotGroup) getRate() float64 { return float64(g.requestCount) / meanLifetime.Seconds() }

// hotGroupTable has two entries in each slot, and replaces the one with the lower count.
type hotGroupTable struct {
	slots     [1 << slotBits][2]hotGroup
	decayedAt time.Duration
	ranking   []hotGroup
}

func (t *hotGroupTable) countRequest(cell arena.Cell) { t.findOrReplace(cell).requestCount++ }

func (t *hotGroupTable) findOrReplace(cell arena.Cell) *hotGroup {
	slot := &t.slots[getSlotIndex(cell)]
	entry := &slot[0]
	if entry.cell != cell && (slot[1].cell == cell || slot[1].requestCount < entry.requestCount) {
		entry = &slot[1]
	}
	if entry.cell != cell {
		*entry = hotGroup{cell: cell}
	}
	return entry
}

// decayCounts acts at most once a second, since each decay also rounds down.
func (t *hotGroupTable) decayCounts(now time.Duration) {
	if now-t.decayedAt < time.Second {
		return
	}
	weight := math.Exp(-float64(now-t.decayedAt) / float64(meanLifetime))
	t.decayedAt = now
	for index := range t.slots {
		for way := range t.slots[index] {
			entry := &t.slots[index][way]
			entry.requestCount = uint32(float64(entry.requestCount) * weight)
		}
	}
}

// rankHotGroups returns the hot groups that the node serves, the busiest first. The next call overwrites the result.
func (r *Rebalancer) rankHotGroups() []hotGroup {
	table := &r.hotGroups
	table.ranking = table.ranking[:0]
	for index := range table.slots {
		for _, entry := range table.slots[index] {
			if entry.getRate() >= minHotRate && r.Cells.HasTag(entry.cell, store.TagCopy) &&
				r.master.GetCopy(entry.cell).State == master.Active {
				table.ranking = append(table.ranking, entry)
			}
		}
	}
	slices.SortFunc(table.ranking, func(first, second hotGroup) int {
		return cmp.Compare(second.requestCount, first.requestCount)
	})
	return table.ranking
}

// ListHotGroups returns the busiest groups.
func (r *Rebalancer) ListHotGroups() (groups []wire.HotGroup) {
	ranking := r.rankHotGroups()
	for _, entry := range ranking[:min(len(ranking), maxHotGroups)] {
		key := r.Groups.LoadKey(r.Groups.Get(r.master.GetCopy(entry.cell).Group))
		lockspace, pattern := resource.FormatGroupKey(key, r.View.GroupDigits)
		groups = append(groups, wire.HotGroup{Lockspace: lockspace, Pattern: pattern, Rate: entry.getRate()})
	}
	return groups
}

// shedOverload offers one group, since the node then needs a new measurement
// of its rate: the busiest that several nodes use and that was not offered recently.
func (r *Rebalancer) shedOverload() {
	for _, entry := range r.rankHotGroups() {
		if entry.getRate()*minLoadShare < float64(r.Activity.Master.Get()) {
			return
		}
		groupCopy := r.master.GetCopy(entry.cell)
		usage := &groupCopy.Usage
		usage.Age(r.Now)
		if usage.CountRecentMoves() == 0 && !usage.HasSingleUser() && r.canMigrate(entry.cell, groupCopy) {
			target := r.Loads.ChooseTarget(placement.GoalLowRate, 0, r.Self, r.Now)
			r.offerGroup(entry.cell, target, placement.TriggerLoad, int64(entry.getRate()))
			return
		}
	}
}
