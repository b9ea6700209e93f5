package master

import "github.com/lofthouse-pictures/loftlock/internal/engine/arena"

// When a shard moves, both copies of a migration are discarded and the group is rebuilt. That would lose value blocks,
// so a source that may have some keeps its frozen copy until the target has answered, even if its own commit fails.
// It reports that copy if the target has not activated its own.

func (t *transition) isUnreported() bool { return t.outgoing != nil && t.outgoing.isUnreported }

func (m *Master) canOutlastDirectory(current *transition) bool {
	groupCopy := m.GetCopy(current.cell)
	return groupCopy.State == Frozen && groupCopy.flags&keepsValues != 0 && m.MayBeRunning(current.peer)
}

// CanReport reports false while PrepareReport needs the answer of a copy's target. cell may be zero.
func (m *Master) CanReport(cell arena.Cell) bool {
	current := m.transitions[cell]
	return current == nil || !current.isUnreported() || !current.outgoing.mayBeActivated
}
