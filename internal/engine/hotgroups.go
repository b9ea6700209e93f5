package engine

import (
	"cmp"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file ranks the busiest groups that the sweep visits, for the status report.

const maxHotGroups = 8

// hotGroup has no name, because an allocation can make the sweep start the garbage collector.
type hotGroup struct {
	reference wire.Reference
	rate      float64
}

// rankHotGroup keeps the busiest groups of the pass.
func (e *Engine) rankHotGroup(master *masterRecord, rate float64) {
	ranking := e.sweep.nextHotGroups
	if rate < placement.BusyRate || len(ranking) == maxHotGroups && rate <= ranking[maxHotGroups-1].rate {
		return
	}
	index, _ := slices.BinarySearchFunc(ranking, rate, func(ranked hotGroup, rate float64) int { return cmp.Compare(rate, ranked.rate) })
	e.sweep.nextHotGroups = slices.Insert(ranking[:min(len(ranking), maxHotGroups-1)], index, hotGroup{e.getMasterReference(master), rate})
}

// describeHotGroups returns the busiest groups of the last pass that the node still masters.
func (e *Engine) describeHotGroups() (groups []wire.HotGroup) {
	for _, ranked := range e.sweep.hotGroups {
		if _, master := e.findMaster(ranked.reference); master != nil {
			lockspace, pattern := resource.FormatGroupKey(e.loadKey(e.getGroup(master.group)), e.view.GroupDigits)
			groups = append(groups, wire.HotGroup{Lockspace: lockspace, Pattern: pattern, Rate: ranked.rate})
		}
	}
	return groups
}
