package membership

import (
	"maps"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// A fence agent outlives the term in which it started, so that recurring elections cannot keep a slow one from ever
// finishing. It runs for as long as its node has a lease, since only a member's reports keep the target from rejoining.

// awaitsAgent reports whether incarnation is dead and unfenced in this member's state.
func (m *Machine) awaitsAgent(incarnation uint64) bool {
	return m.member.state != nil && slices.ContainsFunc(m.member.state.Members, func(member replicated.Record) bool {
		return member.Incarnation == incarnation && member.Stage == replicated.StageDead
	})
}

// superviseInheritedJobs cancels the jobs of earlier terms that must not continue, and forgets committed results.
func (m *Machine) superviseInheritedJobs() {
	if len(m.inheritedJobs)+len(m.fencedIncarnations) == 0 {
		return
	}
	for _, incarnation := range slices.Sorted(maps.Keys(m.inheritedJobs)) {
		if m.now < m.member.leaseDeadline && m.awaitsAgent(incarnation) {
			m.wakeAt(m.member.leaseDeadline)
		} else {
			delete(m.inheritedJobs, incarnation)
			m.output.CanceledJobs = append(m.output.CanceledJobs, incarnation)
		}
	}
	m.fencedIncarnations = slices.DeleteFunc(slices.Clone(m.fencedIncarnations), func(incarnation uint64) bool {
		return !m.awaitsAgent(incarnation)
	})
}

// noteReportedFences adopts the results of the agents that earlier coordinators ran against incarnations.
func (c *coordinator) noteReportedFences(incarnations []uint64) {
	for _, incarnation := range incarnations {
		member := replicated.FindFirst(c.getState().Members, func(member *replicated.Record) bool {
			return member.Incarnation == incarnation && member.Stage == replicated.StageDead
		})
		if member != nil && c.sessions[member.ID].needsAgent() {
			c.sessions[member.ID].fenceProgress = fenceProgress{isAgentDone: true}
			c.forgetSuccessorContact(member)
			c.planSoon(c.now)
		}
	}
}
