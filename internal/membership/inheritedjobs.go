package membership

import (
	"maps"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// A fence agent outlives the term in which it started, so that recurring elections cannot keep a slow one from ever
// finishing. It runs for as long as its node has a lease, since only a member's reports keep the target from rejoining.

// unfencedIndex caches the incarnations that are dead and unfenced in state.
type unfencedIndex struct {
	state   *replicated.State
	members map[uint64]*replicated.Record
}

// findMember returns the member of state, which may be nil, that is incarnation and is dead and unfenced, or nil.
func (i *unfencedIndex) findMember(state *replicated.State, incarnation uint64) *replicated.Record {
	if state == nil {
		return nil
	}
	if state != i.state {
		i.state, i.members = state, map[uint64]*replicated.Record{}
		for member := range state.AllRecords() {
			if member.Stage == replicated.StageDead {
				i.members[member.Incarnation] = member
			}
		}
	}
	return i.members[incarnation]
}

// superviseInheritedJobs cancels the jobs of earlier terms that must not continue, and forgets committed results.
// Its work grows with their number, so it runs only if the state is new or the lease has ended.
func (m *Machine) superviseInheritedJobs() {
	if len(m.inheritedJobs)+len(m.fencedIncarnations) == 0 {
		m.unfenced = unfencedIndex{}
		return
	}
	hasLease := m.now < m.member.leaseDeadline
	if !hasLease || m.unfenced.state != m.member.state {
		awaitsAgent := func(incarnation uint64) bool { return m.unfenced.findMember(m.member.state, incarnation) != nil }
		for _, incarnation := range slices.Sorted(maps.Keys(m.inheritedJobs)) {
			if !hasLease || !awaitsAgent(incarnation) {
				delete(m.inheritedJobs, incarnation)
				m.output.CanceledJobs = append(m.output.CanceledJobs, incarnation)
			}
		}
		m.fencedIncarnations = slices.DeleteFunc(slices.Clone(m.fencedIncarnations), func(incarnation uint64) bool {
			return !awaitsAgent(incarnation)
		})
	}
	if len(m.inheritedJobs) > 0 {
		m.wakeAt(m.member.leaseDeadline)
	}
}

// noteReportedFences adopts the results of the agents that earlier coordinators ran against incarnations.
func (c *coordinator) noteReportedFences(incarnations []uint64) {
	var index unfencedIndex
	for _, incarnation := range incarnations {
		if member := index.findMember(c.getState(), incarnation); member != nil && c.sessions[member.ID].needsAgent() {
			c.sessions[member.ID].fenceProgress = fenceProgress{isAgentDone: true}
			c.forgetSuccessorContact(member)
			c.planSoon(c.now)
		}
	}
}
