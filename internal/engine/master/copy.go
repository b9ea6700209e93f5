package master

import (
	"fmt"
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// State is the state of a Copy.
type State uint8

// The states.
const (
	Active     State = iota
	Frozen           // the source of a migration, from the target's acceptance on
	incoming         // the target of a migration, until the transfer ends
	committing       // the target, until the directory answers
	rebuilding       // the target of an assignment, until all users have sent their records
	measuring        // the same, once it is clear that they do not fit
	discarded        // no longer part of a group, while its locks are freed
)

// Copy is the master's record of a group. Its cell is the group for the lock table.
type Copy struct {
	_     arena.Tag
	State State
	flags copyFlags
	// Usage belongs to the Policy.
	Usage      placement.Usage
	UsedAt     placement.ShortTick
	generation arena.Uint64
	Group      arena.Cell
	// CellCount is the memory of the group's locks.
	CellCount uint32
}

const _ = arena.CellSize - unsafe.Sizeof(Copy{})

type copyFlags uint8

const (
	isPinned copyFlags = 1 << iota
	isListedAsIdle
	isSealed
	hasTerm
	keepsValues // the copy may have value blocks, and no takeover is possible
	// The bits from writeScoreUnit up count down the requests that can be delegated, after one that cannot.
	writeScoreUnit
)

// IsPinned reports whether an operator has pinned the group.
func (c *Copy) IsPinned() bool { return c.flags&isPinned != 0 }

// HasUniqueState reports whether a copy may have a value block or a seal, which a replay does not restore.
func (m *Master) HasUniqueState(cell arena.Cell) bool {
	groupCopy, pending := m.GetCopy(cell), m.Claims.byCopy[cell]
	return groupCopy.CellCount > 0 && (groupCopy.flags&(keepsValues|isSealed) != 0 || pending != nil && pending.requestsValues)
}

// copyTable gives the master and each of its components the records of the copies and of their locks.
type copyTable struct {
	*node.Node
	Table *locktable.Table
}

// GetCopy returns the record of a copy.
func (t *copyTable) GetCopy(cell arena.Cell) *Copy {
	return arena.Get[Copy](t.Cells, cell, store.TagCopy)
}

// SetPinned pins or unpins a group.
func (m *Master) SetPinned(cell arena.Cell, mustPin bool) {
	groupCopy := m.GetCopy(cell)
	groupCopy.flags &^= isPinned
	if mustPin {
		groupCopy.flags |= isPinned
	}
	groupCopy.UsedAt = placement.ToShortTick(m.Now)
	m.Idle.listIfIdle(cell, groupCopy)
}

// findCopy returns the copy of a reference, in any state, or nil.
func (t *copyTable) findCopy(reference peer.Reference) (arena.Cell, *Copy) {
	for cell := t.Groups.GetFirst(reference.Hash); cell != 0; cell = t.Groups.GetNext(cell) {
		if group := t.Groups.Get(cell); group.Hash == reference.Hash && group.Copy != 0 {
			if groupCopy := t.GetCopy(group.Copy); groupCopy.generation.Load() == reference.Generation {
				return group.Copy, groupCopy
			}
		}
	}
	return 0, nil
}

// FindActiveCopy returns the copy of a reference if it is served, or nil.
func (t *copyTable) FindActiveCopy(reference peer.Reference) (arena.Cell, *Copy) {
	if cell, groupCopy := t.findCopy(reference); groupCopy != nil && groupCopy.State == Active {
		return cell, groupCopy
	}
	return 0, nil
}

// GetReference returns the reference of a copy.
func (t *copyTable) GetReference(groupCopy *Copy) peer.Reference {
	return peer.Reference{Hash: t.Groups.Get(groupCopy.Group).Hash, Generation: groupCopy.generation.Load()}
}

// CountBytes returns the memory of a copy with its key.
func (m *Master) CountBytes(groupCopy *Copy) int64 {
	return store.ToBytes(int(groupCopy.CellCount) + m.Groups.Get(groupCopy.Group).CountCells())
}

// createCopy adds an empty copy. Any other that the node has of the group is of an older generation, and is discarded.
func (m *Master) createCopy(reference peer.Reference, key []byte, state State) arena.Cell {
	groupCell := m.Groups.FindOrCreate(reference.Hash, key)
	group := m.Groups.Get(groupCell)
	if group.Copy != 0 {
		m.detachCopy(group.Copy)
	}
	group.Copy = m.Cells.AllocateAdjacent(store.TagCopy)
	groupCopy := m.GetCopy(group.Copy)
	groupCopy.State, groupCopy.Group, groupCopy.UsedAt = state, groupCell, placement.ToShortTick(m.Now)
	groupCopy.generation.Store(reference.Generation)
	m.Memory.MasteredCells += group.CountCells()
	m.Counters.GroupCount++
	return group.Copy
}

// deleteCopy frees a copy with all of its locks.
func (m *Master) deleteCopy(cell arena.Cell) {
	groupCell := m.GetCopy(cell).Group
	m.detachCopy(cell)
	m.Groups.DeleteIfUnused(groupCell)
}

// discard is the rest of the work of freeing a copy.
type discard struct {
	cell   arena.Cell
	cursor locktable.GroupCursor
}

func (m *Master) detachCopy(cell arena.Cell) {
	groupCopy := m.GetCopy(cell)
	group := m.Groups.Get(groupCopy.Group)
	if groupCopy.State == incoming || groupCopy.State == committing {
		m.sendMigrationEnd(m.transitions[cell], false)
	}
	groupCopy.State = discarded
	m.Parked.retrySilentWaitsOf(m.GetReference(groupCopy))
	if partial := m.findPartial(cell); partial != nil {
		m.Parked.wakeParked(&partial.parked)
		m.expandCopy(cell)
	}
	m.endTransition(cell, MigrationAborted)
	m.Seals.deleteSeal(cell, groupCopy)
	m.Delegator.deleteTerm(cell, groupCopy)
	m.largeGroups.Remove(cell)
	m.Claims.deleteClaim(cell)
	m.Memory.MasteredCells -= int(groupCopy.CellCount) + group.CountCells()
	m.Counters.GroupCount--
	group.Copy, groupCopy.Group = 0, 0
	if groupCopy.CellCount == 0 {
		m.Cells.Free(cell)
	} else {
		m.continueDiscard(&discard{cell, m.Table.NewGroupCursor(cell, m.GetIndexLimit(group))})
	}
}

func (m *Master) continueDiscard(job *discard) {
	for m.Table.Discard(&job.cursor) {
		if !m.Cells.HasWorkBudget() {
			m.discards.Schedule(job)
			return
		}
	}
	m.Cells.Free(job.cell)
}

// CanResumeDiscards reports whether ResumeDiscards has work.
func (m *Master) CanResumeDiscards() bool { return m.discards.CanResume() }

// ResumeDiscards frees the locks of discarded copies while the work budget lasts.
func (m *Master) ResumeDiscards() { m.discards.Resume(m.continueDiscard) }

// chargeCopy assigns to a copy what the arena has gained or lost since it had previousLength cells.
func (m *Master) chargeCopy(cell arena.Cell, groupCopy *Copy, previousLength int) {
	change := m.Cells.Len() - previousLength
	if int(groupCopy.CellCount)+change < 0 {
		panic(fmt.Sprintf("master: a group of %d cells has freed %d", groupCopy.CellCount, -change))
	}
	groupCopy.CellCount = uint32(int(groupCopy.CellCount) + change)
	m.Memory.MasteredCells += change
	if store.ToBytes(int(groupCopy.CellCount)+max(-change, 0)) >= m.Memory.Group {
		m.updateStandby(cell, groupCopy)
	}
	m.Idle.listIfIdle(cell, groupCopy)
}
