package master

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// purgeState follows the passes that release the locks of dead nodes.
type purgeState struct {
	cursor int
	// passCount is the number of passes left, with the running one.
	passCount int
}

// requirePurge calls for a whole pass that starts after now.
func (m *Master) requirePurge() {
	m.purge.passCount = 1
	if m.purge.cursor != 0 {
		m.purge.passCount++
	}
}

// IsPurging reports whether ContinuePurge has work.
func (m *Master) IsPurging() bool { return m.purge.passCount > 0 }

// ContinuePurge visits locks while the work budget lasts.
func (m *Master) ContinuePurge() {
	m.purge.cursor = m.Cells.Scan(m.purge.cursor, locktable.TagLock, m.purgeLock)
	if m.purge.cursor == 0 {
		m.purge.passCount--
	}
}

// purgeLock releases a lock if its node is dead. A copy that is not active gets another pass when it is activated.
func (m *Master) purgeLock(lockCell arena.Cell) {
	lock := m.Table.GetLock(lockCell)
	if m.IsAlive(lock.Owner) {
		return
	}
	cell := m.Table.GetGroup(lock)
	if groupCopy := m.GetCopy(cell); groupCopy.State == Active {
		previousLength := m.Cells.Len()
		m.Table.SetValue(lock, nil)
		m.releaseLock(cell, groupCopy, lockCell)
		m.chargeCopy(cell, groupCopy, previousLength)
	}
}

// ApplyView follows the node's move from the view of previousEpoch. A member is
// absent from a view only after it has been fenced, so its locks end here.
func (m *Master) ApplyView(previousEpoch uint32, hasRemoved bool) {
	if hasRemoved {
		m.purge = purgeState{passCount: 1}
	}
	for _, current := range m.listTransitions() {
		groupCopy := m.GetCopy(current.cell)
		hasShardMoved := m.GetShard(m.Groups.Get(groupCopy.Group).Hash).Epoch > previousEpoch
		switch {
		case hasShardMoved && groupCopy.State != Active:
			// The old directory may or may not have committed another copy.
			// If no copy is active, the new one has the group rebuilt.
			if groupCopy.State == incoming {
				network.Send(m.Network, current.peer, peer.MigrationEnd{MigrationID: m.getMigrationID(current)})
			}
			m.deleteCopy(current.cell)
		case current.rebuild != nil:
			isDead := func(id view.MemberID) bool { return !m.IsAlive(id) }
			current.rebuild.awaited = slices.DeleteFunc(current.rebuild.awaited, isDead)
			m.transfers.Schedule(current)
		case m.IsAlive(current.peer):
		case current.outgoing != nil:
			m.abortMigration(current)
		case groupCopy.State == incoming:
			m.deleteCopy(current.cell)
		}
	}
}
