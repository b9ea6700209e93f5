package sim

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// In workloadDeadlock each client has at most one request, and each resource at
// most one holder. A request therefore waits for at most one other, cycles are
// disjoint, and only a new request can close one.

// markCycle marks the requests of the wait-for cycle that added closes, if any.
func (m *model) markCycle(added *request) {
	if m.simulation.scenario.workload != workloadDeadlock {
		return
	}
	var path []*request
	for current := added; len(path) <= len(m.resources); {
		path = append(path, current)
		holders := m.getResource(current.getKey(resource.Write)).holders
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

// markMixedCycles marks each request of workloadMixedDeadlock that waits for
// itself. Only requests with a ticket count, so only a ticket can close a cycle.
func (m *model) markMixedCycles() {
	if m.simulation.scenario.workload != workloadMixedDeadlock {
		return
	}
	for _, state := range m.resources {
		state.abandoned = slices.DeleteFunc(state.abandoned, func(abandoned *request) bool {
			return !m.isQueuedAtMaster(abandoned)
		})
	}
	for _, owner := range m.simulation.listClients() {
		for _, start := range owner.requests {
			awaited := m.appendAwaited(nil, start)
			for index := 0; index < len(awaited); index++ {
				awaited = m.appendAwaited(awaited, awaited[index])
			}
			start.wasInCycle = start.wasInCycle || slices.Contains(awaited, start)
		}
	}
}

// appendAwaited appends the requests that waiter waits for and that are not yet
// in awaited: conflicting earlier waiters, and the requests of conflicting holders.
func (m *model) appendAwaited(awaited []*request, waiter *request) []*request {
	const kind = resource.Write
	ticket, mode := waiter.tickets[kind], waiter.getQueuedMode(kind)
	add := func(other *request) {
		if ticket != 0 && other.tickets[kind] != 0 && !slices.Contains(awaited, other) {
			awaited = append(awaited, other)
		}
	}
	state := m.getResource(waiter.getKey(kind))
	for _, other := range slices.Concat(state.requests, state.abandoned) {
		if other.tickets[kind] < ticket && other.getQueuedMode(kind).ConflictsWith(waiter.modes[kind]) &&
			other.byteRange.meets(waiter.byteRange) {
			add(other)
		}
	}
	for _, holder := range state.holders {
		if holder != waiter.converted && holder.mode.ConflictsWith(mode) && len(holder.client.requests) > 0 &&
			holder.byteRange.meets(waiter.byteRange) {
			add(holder.client.requests[0])
		}
	}
	return awaited
}

// getQueuedMode returns the mode for which the request waits at the master.
func (r *request) getQueuedMode(kind resource.Kind) resource.Mode {
	if r.converted != nil {
		return r.converted.mode.Join(r.modes[kind])
	}
	return r.modes[kind]
}

func (m *model) isQueuedAtMaster(waiter *request) bool {
	for _, member := range m.simulation.nodes {
		for _, group := range member.engine.ListGroupCopies() {
			hasTicket := func(queued peer.Entry) bool { return queued.Ticket == waiter.tickets[resource.Write] }
			if slices.ContainsFunc(group.Waiters, hasTicket) {
				return true
			}
		}
	}
	return false
}
