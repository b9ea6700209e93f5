package master

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A restart makes every group of its node a partial copy at once, and a transition is several times as large as a small
// group. So a partial copy that has no waiter, and awaits only one predecessor, gives up its transition and is compact.
// It gets one back when it needs it, and to end its rebuild.

// compactCost is the memory that a compact copy is charged, apart from its entry in compactSet.cells.
const compactCost = 20

// compactSet holds the compact copies that await one predecessor.
type compactSet struct {
	predecessor view.MemberID
	// shared stands for the rebuild of each of them.
	shared rebuild
	// cells may have been freed or reused.
	cells container.Queue[arena.Cell]
}

type compactState struct {
	predecessors map[arena.Cell]view.MemberID // by copy
	sets         []*compactSet
}

func newCompactRebuild(awaited []view.MemberID) rebuild {
	return rebuild{awaited: slices.Clone(awaited), claim: peer.AllSlots(), isPartial: true}
}

// findSet returns nil if no copy awaits predecessor, which may be zero.
func (s *compactState) findSet(predecessor view.MemberID) *compactSet {
	for _, set := range s.sets {
		if set.predecessor == predecessor {
			return set
		}
	}
	return nil
}

// compactCopy makes a copy compact if it can be.
func (m *Master) compactCopy(current *transition) {
	state := current.rebuild
	if len(state.awaited) != 1 || !m.IsReplaced(state.awaited[0]) || state.absentNode != 0 || current.queues.Len() > 0 {
		return
	}
	set := m.compact.findSet(state.awaited[0])
	if set == nil {
		set = &compactSet{state.awaited[0], newCompactRebuild(state.awaited), container.NewQueue[arena.Cell](m.Memory.HeapBytes)}
		m.compact.sets = append(m.compact.sets, set)
	}
	m.finishImport(current)
	state.isPartial = false // so that the partial service outlasts the transition
	m.endTransition(current.cell, MigrationAborted)
	m.compact.predecessors[current.cell] = set.predecessor
	set.cells.Push(current.cell)
	*m.Memory.HeapBytes += compactCost
}

// expandCopy returns the transition of a copy, or nil. A compact copy gets one.
func (m *Master) expandCopy(cell arena.Cell) *transition {
	set := m.compact.findSet(m.compact.predecessors[cell])
	if set == nil {
		return m.transitions[cell]
	}
	delete(m.compact.predecessors, cell)
	*m.Memory.HeapBytes -= compactCost
	state := newCompactRebuild(set.shared.awaited)
	state.waiters, state.hasPlaceholders = container.NewHeap[arena.Cell](m.Memory.HeapBytes), set.shared.hasPlaceholders
	return m.startTransition(&transition{cell: cell, owners: slices.Clone(state.awaited), rebuild: &state})
}

// updateCompactSets follows a change of view.
func (m *Master) updateCompactSets() {
	for _, set := range m.compact.sets {
		if !m.IsAlive(set.predecessor) {
			set.shared.awaited = nil
		}
	}
}

// CanFinishCompact reports whether FinishCompact has work.
func (m *Master) CanFinishCompact() bool { return len(m.compact.sets) > 0 && m.findFinishedSet() >= 0 }

func (m *Master) findFinishedSet() int {
	return slices.IndexFunc(m.compact.sets, func(set *compactSet) bool { return set.shared.awaited == nil })
}

// FinishCompact ends the rebuilds of the compact copies whose predecessor has left, while the work budget lasts.
func (m *Master) FinishCompact() {
	index := m.findFinishedSet()
	set := m.compact.sets[index]
	for ; set.cells.Len() > 0; m.Cells.AddWork(1) {
		if !m.Cells.HasWorkBudget() {
			return
		}
		if cell := set.cells.Pop(); m.compact.predecessors[cell] == set.predecessor {
			m.finishRebuild(m.expandCopy(cell))
		}
	}
	set.cells.Clear()
	m.wakeParked(&set.shared.parked)
	if m.compact.sets = slices.Delete(m.compact.sets, index, index+1); len(m.compact.sets) == 0 {
		m.compact.predecessors = make(map[arena.Cell]view.MemberID) // a map never shrinks
	}
}
