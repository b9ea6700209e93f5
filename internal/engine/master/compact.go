package master

import (
	"encoding/binary"
	"maps"
	"slices"
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/intent"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A restart, or a death beside a silent user, makes every group of a node a partial copy at once, and a transition is several
// times as large as a small group. So a partial copy that awaits no answer gives up its transition and is compact: each of its
// missing users is a predecessor, or has had no credit for the request. It shares the state of its rebuild with the copies
// that lack the same users, and gets a transition back only to ask one of them, to park a request, or to end that rebuild.

const (
	// compactCost is the memory that a compact copy is charged, apart from its entries in the lists of its set.
	compactCost = 24
	// compactSetCost is the same for a set, with its key in a map.
	compactSetCost = 2 * int(unsafe.Sizeof(compactSet{})+unsafe.Sizeof(compactKey{}))
	// maxCompactedEntryCount bounds the waiters and queues that compactCopy moves. More are much larger than a transition.
	maxCompactedEntryCount = 256
)

// compactSetID identifies a compactSet. It is never zero.
type compactSetID uint32

// compactKey is what the copies of a set have in common.
type compactKey struct {
	// users encodes those that the set lacked at first.
	users string
	bound intent.Bound
	// claim is zero if the users are all predecessors.
	claim peer.Intents
}

// compactSet holds the compact copies that lack the same users.
type compactSet struct {
	key compactKey
	// shared stands for the rebuild of each copy.
	shared rebuild
	// The cells of the copies, of their suspended queues and of their waiters may have been freed or reused.
	// There are no queues or waiters while a missing user may answer, since its answer ends the rebuilds one by one.
	cells, queues container.Queue[arena.Cell]
	waiters       container.Heap[compactWaiter] // by ticket
	isFinished    bool
}

type compactWaiter struct{ copyCell, lockCell arena.Cell }

type compactState struct {
	predecessors map[arena.Cell]compactSetID // by copy
	sets         map[compactSetID]*compactSet
	idsByKey     map[compactKey]compactSetID
	lastID       compactSetID
	// finishedIDs holds the sets whose users or copies have all left.
	finishedIDs []compactSetID
}

// findSet returns nil if id is zero.
func (s *compactState) findSet(id compactSetID) *compactSet { return s.sets[id] }

// finishSet has FinishCompact free a set.
func (s *compactState) finishSet(id compactSetID) {
	if set := s.findSet(id); !set.isFinished {
		set.isFinished, s.finishedIDs = true, append(s.finishedIDs, id)
		delete(s.idsByKey, set.key)
	}
}

func (m *Master) findOrCreateCompactSet(source *rebuild) compactSetID {
	var users []byte
	for _, user := range source.awaited {
		users = binary.AppendUvarint(users, uint64(user))
	}
	key, hasClaim := compactKey{users: string(users), bound: source.bound}, source.claim != nil && m.awaitsRunningUser(source)
	if hasClaim {
		key.claim = *source.claim
	}
	state, heapBytes := &m.compact, m.Memory.HeapBytes
	if id := state.idsByKey[key]; id != 0 {
		return id
	}
	if state.sets == nil {
		state.predecessors = make(map[arena.Cell]compactSetID)
		state.sets, state.idsByKey = make(map[compactSetID]*compactSet), make(map[compactKey]compactSetID)
	}
	set := &compactSet{
		key: key, shared: rebuild{awaited: slices.Clone(source.awaited), bound: key.bound, isPartial: true},
		waiters: container.NewHeap[compactWaiter](heapBytes),
		cells:   container.NewQueue[arena.Cell](heapBytes), queues: container.NewQueue[arena.Cell](heapBytes),
	}
	if hasClaim {
		set.shared.claim = &set.key.claim
	}
	state.lastID++
	state.sets[state.lastID], state.idsByKey[key] = set, state.lastID
	*heapBytes += set.countBytes()
	for _, user := range source.awaited {
		if m.MayBeRunning(user) {
			m.expansions.add(expansion{state.lastID, user})
		}
	}
	return state.lastID
}

func (s *compactSet) countBytes() int { return compactSetCost + rebuildUserCost*len(s.key.users) }

func (m *Master) awaitsRunningUser(state *rebuild) bool {
	return slices.ContainsFunc(state.awaited, m.MayBeRunning)
}

// compactCopy makes a partial copy compact if it can be.
func (m *Master) compactCopy(current *transition) {
	state, maxEntryCount := current.rebuild, maxCompactedEntryCount
	if m.awaitsRunningUser(state) {
		maxEntryCount = 0
	}
	mayAnswer := func(user view.MemberID) bool {
		return m.MayBeRunning(user) && !slices.Contains(state.unrequested, user)
	}
	if state.staysExpanded || state.waiters.Len()+current.queues.Len() > maxEntryCount || slices.ContainsFunc(state.awaited, mayAnswer) {
		return
	}
	id := m.findOrCreateCompactSet(state)
	set := m.compact.findSet(id)
	for state.waiters.Len() > 0 {
		set.waiters.Push(state.waiters.GetLowestKey(), compactWaiter{current.cell, state.waiters.Pop()})
		m.Cells.AddWork(sortWork)
	}
	for current.queues.Len() > 0 {
		set.queues.Push(current.queues.Pop())
	}
	set.shared.hasPlaceholders = set.shared.hasPlaceholders || state.hasPlaceholders
	m.Parked.wakeParked(&state.parked)
	m.Parked.wakeParked(&state.parkedBehindHolders)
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
	shared := &set.shared
	state := &rebuild{
		awaited: slices.Clone(shared.awaited), unrequested: slices.Clone(shared.awaited), bound: shared.bound, isPartial: true,
		waiters: container.NewHeap[arena.Cell](m.Memory.HeapBytes), hasPlaceholders: shared.hasPlaceholders,
		hasDeadUsers: true, // those that have answered are no longer known
	}
	if shared.claim != nil {
		state.claim = new(*shared.claim)
	}
	return m.startTransition(cell, &transition{owners: slices.Clone(state.awaited), rebuild: state})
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
			m.compact.finishSet(id)
		} else {
			m.Parked.wakeParked(&state.parked) // the last successor may get a seal
		}
	}
}

// CanFinishCompact reports whether FinishCompact has work.
func (m *Master) CanFinishCompact() bool { return len(m.compact.finishedIDs) > 0 }

// FinishCompact ends the rebuilds of the compact copies whose users have left, while the work budget lasts.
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
	*m.Memory.HeapBytes -= set.countBytes()
	m.Parked.wakeParked(&set.shared.parked)
	delete(state.sets, id)
	if state.finishedIDs = state.finishedIDs[1:]; len(state.sets) == 0 {
		*state = compactState{lastID: state.lastID} // a map never shrinks
	}
}
