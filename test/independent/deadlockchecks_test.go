package independent

import (
	"cmp"
	"slices"
	"strings"
)

// cycle is a set of requests that may have waited for each other, in order of ID.
type cycle []*request

func newCycle(requests ...*request) cycle {
	return slices.SortedFunc(slices.Values(requests), func(a, b *request) int { return strings.Compare(a.ID, b.ID) })
}

// getWaitEnd returns the latest time at which the request may have waited.
func (r *request) getWaitEnd() int64 { return min(cmp.Or(r.grantTime, infiniteTime), r.possibleEnd) }

// findConversionCycles pairs each selected conversion with every request that its held mode may have blocked.
func findConversionCycles(h *history, isSelected func(*request) bool) map[*request][]cycle {
	cycles := map[*request][]cycle{}
	h.visitOverlaps(getPossibleInterval, func(conversion, other *request) {
		if conversion.parent != nil && isSelected(conversion) && other != conversion.parent && modesConflict(conversion.parent.Mode, other.getMasterMode()) {
			cycles[conversion] = append(cycles[conversion], newCycle(conversion, other))
		}
	})
	return cycles
}

// findOwnerCycles returns the cycles that extend path, in which each request's owner holds the resource that the
// previous request waits for. All of a cycle's requests wait at one time between startTime and endTime.
func findOwnerCycles(candidates, path []*request, startTime, endTime int64) (cycles []cycle) {
	resource := path[len(path)-1].Resource
	if resource == path[0].Holding {
		return []cycle{newCycle(path...)}
	}
	for _, next := range candidates {
		nextStart, nextEnd := max(startTime, next.Time), min(endTime, next.getWaitEnd())
		if next.Holding == resource && nextStart < nextEnd && !slices.Contains(path, next) {
			cycles = append(cycles, findOwnerCycles(candidates, append(slices.Clip(path), next), nextStart, nextEnd)...)
		}
	}
	return cycles
}

// checkDeadlockVictims relies on the workload, whose only cycles are conversions, and owners that hold one lock and wait for another in EX.
func checkDeadlockVictims(h *history, report reportFunc) {
	cycles := findConversionCycles(h, func(r *request) bool { return r.Error == errorDeadlock })
	var victims, ownerRequests []*request
	for _, r := range h.requests {
		if r.Error == errorDeadlock {
			victims = append(victims, r)
		}
		if r.Holding != "" {
			ownerRequests = append(ownerRequests, r)
		}
	}
	for _, victim := range victims {
		if victim.Holding == "" {
			continue
		}
		var candidates []*request
		for _, other := range ownerRequests {
			if other.Time < victim.failTime && other.getWaitEnd() > victim.Time {
				candidates = append(candidates, other)
			}
		}
		cycles[victim] = findOwnerCycles(candidates, []*request{victim}, victim.Time, victim.failTime)
	}
	for _, victim := range victims {
		switch own := cycles[victim]; len(own) {
		case 0:
			report("%v is the victim of no cycle", victim)
		case 1:
			for _, other := range own[0] {
				if other != victim && len(cycles[other]) == 1 && slices.Equal(cycles[other][0], own[0]) {
					report("%v and %v are both victims of one cycle", victim, other)
				}
			}
		}
	}
}

// checkDemotions covers the conversions with DemoteOnDeadlock. None is a victim, each demotion needs
// a cycle, and without WasDemoted the previous mode was held throughout, so that cached data is still current.
func checkDemotions(h *history, report reportFunc) {
	cycles := findConversionCycles(h, func(r *request) bool { return r.wasDemoted })
	for _, requests := range h.byResource {
		grants := selectNewGrants(requests)
		slices.SortFunc(grants, func(a, b *request) int { return cmp.Compare(a.Sequence, b.Sequence) })
		for index, r := range grants {
			if r.wasDemoted && len(cycles[r]) == 0 {
				report("%v was demoted without a cycle", r)
			}
			if !r.Demote || r.wasDemoted {
				continue
			}
			for _, other := range slices.Backward(grants[:index]) {
				if other.Sequence <= r.parent.Sequence {
					break
				}
				if modesConflict(other.Mode, r.parent.Mode) {
					report("%v reports no demotion, but %v was granted after %v", r, other, r.parent)
				}
			}
		}
	}
	for _, r := range h.requests {
		if r.Demote && r.Error == errorDeadlock {
			report("%v failed instead of dropping to NL", r)
		}
	}
}
