package sim

import "github.com/lofthouse-pictures/loftlock/internal/resource"

// In WorkloadDeadlock each client has at most one request, and each resource at
// most one holder. A request therefore waits for at most one other, cycles are
// disjoint, and only a new request can close one.

// markCycle marks the requests of the wait-for cycle that added closes, if any.
func (m *model) markCycle(added *request) {
	if m.simulation.scenario.workload != WorkloadDeadlock {
		return
	}
	var path []*request
	for current := added; len(path) <= len(m.resources); {
		path = append(path, current)
		holders := m.getResource(resourceKey{current.name, resource.Write}).holders
		if len(holders) == 0 || len(holders[0].client.requests) == 0 {
			return
		}
		if current = holders[0].client.requests[0]; current == added {
			for _, member := range path {
				member.cycle, member.wasInCycle = path, true
			}
			return
		}
	}
}

// claimVictim reports whether victim belongs to a cycle that has had no victim yet.
func claimVictim(victim *request) bool {
	cycle := victim.cycle
	for _, member := range cycle {
		if len(member.cycle) > 0 && &member.cycle[0] == &cycle[0] {
			member.cycle = nil
		}
	}
	return cycle != nil
}
