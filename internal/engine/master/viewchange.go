package master

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// purgeState follows the passes that release the locks of dead nodes.
type purgeState struct {
	cursor int
	// passCount is the number of passes left, with the running one.
	passCount int
}

// requirePurge calls for a whole pass that starts after now. A running one continues, so that no series of removals starves its end.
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
		m.wakeParked(&m.parked.forPurge)
	}
}

// isPurgeable reports whether a lock's node is dead, or the lock is the placeholder of a copy that is now complete.
func (m *Master) isPurgeable(lock *locktable.Lock) bool {
	return !m.IsAlive(lock.Owner) && (lock.Owner != locktable.PlaceholderOwner || !m.IsPartial(m.Table.GetGroup(lock)))
}

// purgeLock releases a lock if its node is dead. A copy that is not active gets another pass when it is activated.
func (m *Master) purgeLock(lockCell arena.Cell) {
	lock := m.Table.GetLock(lockCell)
	if !m.isPurgeable(lock) {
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

// purgeFile ends those of a file's resources in which only dead nodes have locks, ahead of the pass. It reports false
// if the work budget ends first. Such a resource may be stale, because a dead node's seal locks no longer keep its names
// in this fragment: another fragment may since have given them a later value block and a higher sequence number.
func (m *Master) purgeFile(cell arena.Cell, file resource.File) bool {
	for kind := range resource.Kind(resource.KindCount) {
		for {
			lockCell := m.Table.GetFirstLock(locktable.Address{Group: cell, File: file, Kind: kind})
			if lockCell == 0 || !m.isPurgeable(m.Table.GetLock(lockCell)) {
				break
			}
			if m.purgeLock(lockCell); !m.Cells.HasWorkBudget() {
				return false
			}
		}
	}
	return true
}

// purgeBlockers releases all locks of dead nodes on the resources of a try-lock or a conversion, which could fail on
// them. Their release may have been confirmed by a restart. It reports false if the work budget ends first.
func (m *Master) purgeBlockers(cell arena.Cell, owner view.MemberID, request *peer.Acquire) bool {
	if !request.IsTry && m.Table.FindLock(cell, owner, request.Items[0].LockID) == 0 {
		return true
	}
	var dead []arena.Cell
	for _, item := range request.Items[:request.ItemCount] {
		lockCell := m.Table.GetFirstLock(locktable.Address{Group: cell, File: request.File, Kind: item.Kind})
		for count := 0; lockCell != 0; count, lockCell = count+1, m.Table.GetNextLock(lockCell) {
			if count >= smallGroupCells && !m.Cells.HasWorkBudget() {
				return false
			}
			if m.isPurgeable(m.Table.GetLock(lockCell)) {
				dead = append(dead, lockCell)
			}
		}
	}
	for _, lockCell := range dead {
		if m.purgeLock(lockCell); !m.Cells.HasWorkBudget() {
			return false
		}
	}
	return true
}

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
		m.requirePurge()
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
	state.hasDeadUsers = slices.ContainsFunc(current.owners, isDead)
	m.wakeParked(&state.parked)
	m.transfers.Schedule(current)
}
