package master

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// ApplyView follows the node's move from the view of previousEpoch. A member is
// absent from a view only after it has been fenced, so its locks end here.
func (m *Master) ApplyView(previousEpoch uint32, hasRemoved bool) {
	m.reservations.ApplyView()
	m.largeGroups.ApplyView()
	m.applyMembers(previousEpoch, hasRemoved || m.WorkerChanges.HasRemoved)
}

// ApplyWorkers is ApplyView for a view of the same epoch.
func (m *Master) ApplyWorkers() {
	if m.WorkerChanges.HasChanged {
		m.applyMembers(m.View.Epoch, m.WorkerChanges.HasRemoved)
	}
}

func (m *Master) applyMembers(previousEpoch uint32, hasRemoved bool) {
	if hasRemoved {
		m.Purger.requirePurge()
		m.Table.DropTicketCursors()
	}
	m.RetrySilentWaits()
	m.Delegator.wakeAllTerms()
	m.updateCompactSets()
	for _, current := range m.listTransitions() {
		groupCopy := m.GetCopy(current.cell)
		hasShardMoved := m.GetShard(m.Groups.Get(groupCopy.Group).Hash).Epoch > previousEpoch
		switch {
		case hasShardMoved && m.canOutlastDirectory(current):
			current.outgoing.isUnreported, current.mustRecommit = true, current.mustRecommit || current.isCommitSent
			m.abortMigration(current)
		case hasShardMoved && groupCopy.State != Active, current.isUnreported() && !m.MayBeRunning(current.peer):
			// The old directory may or may not have committed another copy.
			// If no copy is active, the new one has the group rebuilt.
			m.deleteCopy(current.cell)
		case current.rebuild != nil:
			m.removeDeadUsers(current)
		case m.MayBeRunning(current.peer):
		case current.outgoing != nil:
			m.abortMigration(current)
		case groupCopy.State == incoming:
			m.deleteCopy(current.cell)
		}
	}
}

func (m *Master) removeDeadUsers(current *transition) {
	state, isDead := current.rebuild, func(id view.MemberID) bool { return !m.IsAlive(id) }
	state.awaited = slices.DeleteFunc(state.awaited, isDead)
	state.hasDeadUsers = state.hasDeadUsers || slices.ContainsFunc(current.owners, isDead)
	m.Parked.wakeParked(&state.parked)
	m.transfers.Schedule(current.transitionKey)
}
