package master

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/intent"
)

// A restart makes every group of its node a partial copy at once, and a transition is several times as large as a small
// group. So a partial copy that awaits only predecessors gives up its transition and is compact. It shares the state of
// its rebuild with the copies that await the same ones, and gets a transition back only to end that rebuild.

const (
	// compactCost is the memory that a compact copy is charged, apart from its entries in the lists of its set.
	compactCost = 20
	// maxCompactedEntryCount bounds the waiters and queues that compactCopy moves. More are much larger than a transition.
	maxCompactedEntryCount = 256
)

// compactSetID identifies a compactSet. It is never zero.
type compactSetID uint32

// compactSet holds the compact copies that await the same predecessors. It is charged as a transition.
type compactSet struct {
	// key encodes the predecessors that the set awaited at first.
	key string
	// shared stands for the rebuild of each copy.
	shared rebuild
	// The cells of the copies, of their suspended queues and of their waiters may have been freed or reused.
	cells, queues container.Queue[arena.Cell]
	waiters       container.Heap[compactWaiter] // by ticket
}

type compactWaiter struct{ copyCell, lockCell arena.Cell }

type compactState struct {
	predecessors map[arena.Cell]compactSetID // by copy
	sets         map[compactSetID]*compactSet
	idsByKey     map[string]compactSetID
	lastID       compactSetID
	// finishedIDs holds the sets whose predecessors have all left.
	finishedIDs []compactSetID
}

func newCompactRebuild(awaited []view.MemberID) rebuild {
	return rebuild{awaited: slices.Clone(awaited), bound: intent.NewFullBound(), isPartial: true}
}

// findSet returns nil if id is zero.
func (s *compactState) findSet(id compactSetID) *compactSet { return s.sets[id] }

func (m *Master) findOrCreateCompactSet(awaited []view.MemberID) compactSetID {
	var key []byte
	for _, predecessor := range awaited {
		key = binary.AppendUvarint(key, uint64(predecessor))
	}
	state, heapBytes := &m.compact, m.Memory.HeapBytes
	if id := state.idsByKey[string(key)]; id != 0 {
		return id
	}
	if state.sets == nil {
		state.predecessors = make(map[arena.Cell]compactSetID)
		state.sets, state.idsByKey = make(map[compactSetID]*compactSet), make(map[string]compactSetID)
	}
	set := &compactSet{
		key: string(key), shared: newCompactRebuild(awaited), waiters: container.NewHeap[compactWaiter](heapBytes),
		cells: container.NewQueue[arena.Cell](heapBytes), queues: container.NewQueue[arena.Cell](heapBytes),
	}
	state.lastID++
	state.sets[state.lastID], state.idsByKey[set.key] = set, state.lastID
	*heapBytes += transitionCost
	return state.lastID
}

// compactCopy makes a copy compact if it can be.
func (m *Master) compactCopy(current *transition) {
	state := current.rebuild
	if slices.ContainsFunc(state.awaited, func(id view.MemberID) bool { return !m.IsReplaced(id) }) {
		return
	}
	if state.waiters.Len()+current.queues.Len() > maxCompactedEntryCount {
		return
	}
	id := m.findOrCreateCompactSet(state.awaited)
	set := m.compact.findSet(id)
	for state.waiters.Len() > 0 {
		set.waiters.Push(state.waiters.GetLowestKey(), compactWaiter{current.cell, state.waiters.Pop()})
		m.Cells.AddWork(sortWork)
	}
	for current.queues.Len() > 0 {
		set.queues.Push(current.queues.Pop())
	}
	m.finishImport(current)
	state.isPartial = false // so that the partial service outlasts the transition
	m.endTransition(current.cell, MigrationAborted)
	m.compact.predecessors[current.cell] = id
	set.cells.Push(current.cell)
	*m.Memory.HeapBytes += compactCost
}

// addRestoredWaiter has the end of a partial copy's rebuild sort a waiter, and resume queue unless that is zero.
func (m *Master) addRestoredWaiter(cell, lockCell, queue arena.Cell, ticket uint64) {
	set := m.compact.findSet(m.compact.predecessors[cell])
	if set == nil {
		m.transitions[cell].addQueue(queue)
		m.transitions[cell].rebuild.waiters.Push(ticket, lockCell)
		return
	}
	if set.waiters.Push(ticket, compactWaiter{cell, lockCell}); queue != 0 {
		set.queues.Push(queue)
	}
}

// expandCopy returns the transition of a copy, or nil. A compact copy gets one, without its waiters and queues.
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
	isDead := func(id view.MemberID) bool { return !m.IsAlive(id) }
	for _, id := range slices.Sorted(maps.Keys(m.compact.sets)) {
		state := &m.compact.findSet(id).shared
		if !slices.ContainsFunc(state.awaited, isDead) {
			continue
		}
		if state.awaited = slices.DeleteFunc(state.awaited, isDead); len(state.awaited) == 0 {
			m.compact.finishedIDs = append(m.compact.finishedIDs, id)
		} else {
			m.Parked.wakeParked(&state.parked) // the last successor may get a seal
		}
	}
}

// CanFinishCompact reports whether FinishCompact has work.
func (m *Master) CanFinishCompact() bool { return len(m.compact.finishedIDs) > 0 }

// FinishCompact ends the rebuilds of the compact copies whose predecessors have left, while the work budget lasts.
func (m *Master) FinishCompact() {
	state := &m.compact
	id := state.finishedIDs[0]
	set := state.findSet(id)
	for ; set.waiters.Len()+set.cells.Len()+set.queues.Len() > 0; m.Cells.AddWork(1) {
		switch {
		case !m.Cells.HasWorkBudget():
			return
		case set.waiters.Len() > 0:
			if ticket, waiter := set.waiters.GetLowestKey(), set.waiters.Pop(); state.predecessors[waiter.copyCell] == id {
				m.Table.MoveWaiterToEnd(waiter.copyCell, ticket, waiter.lockCell)
			}
			m.Cells.AddWork(sortWork)
		case set.cells.Len() > 0:
			if cell := set.cells.Pop(); state.predecessors[cell] == id {
				m.finishRebuild(m.expandCopy(cell))
			}
		default:
			m.resumeQueue(set.queues.Pop())
		}
	}
	set.waiters.Clear()
	set.cells.Clear()
	set.queues.Clear()
	*m.Memory.HeapBytes -= transitionCost
	m.Parked.wakeParked(&set.shared.parked)
	delete(state.sets, id)
	delete(state.idsByKey, set.key)
	if state.finishedIDs = state.finishedIDs[1:]; len(state.sets) == 0 {
		*state = compactState{} // a map never shrinks
	}
}
