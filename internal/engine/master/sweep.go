package master

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// Sweep deletes the locks and requests of removed members that could otherwise wait for another node's fence until
// those members' IDs are reused. The purge spares a copy that is out of service. Sweep returns those that may have
// such locks, and the next call has them rebuilt if they are still out of service.
func (m *Master) Sweep(previousCopies map[peer.Reference]bool) (copies map[peer.Reference]bool) {
	m.Purger.requirePurge()
	for lock := range m.Parked.byLock {
		if !m.IsAlive(lock.owner) {
			m.Parked.removeParked(lock)
		}
	}
	copies = make(map[peer.Reference]bool)
	isRemoved := func(id view.MemberID) bool { return id != locktable.PlaceholderOwner && !m.IsAlive(id) }
	for _, current := range m.listTransitions() {
		groupCopy := m.GetCopy(current.cell)
		switch reference := m.GetReference(groupCopy); {
		case groupCopy.State == Active || !slices.ContainsFunc(current.owners, isRemoved):
		case !previousCopies[reference]:
			copies[reference] = true
		case current.rebuild != nil:
			m.abandonRebuild(current, peer.AssignUnbalanced)
		case current.outgoing != nil:
			m.abortMigration(current)
			m.abandonRebuild(current, peer.AssignUnbalanced)
		default:
			m.deleteCopy(current.cell)
		}
	}
	return copies
}
