package master

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// This file gives their transitions back to the compact copies that lack a running user, a few at a time.

// capPerExpansionBytes gives the memory of the transitions that await the collections of one such user.
const capPerExpansionBytes = 200

// expansion is the work of asking user for its locks in the copies of a set.
type expansion struct {
	setID compactSetID
	user  view.MemberID
}

// expansionWindow holds the number of copies that await one user's answer, and the sets that wait for that number to fall.
type expansionWindow struct {
	copyCount     int
	blockedSetIDs []compactSetID
}

type expansionQueue struct {
	waiting network.WaitQueue[expansion]
	windows map[view.MemberID]*expansionWindow
}

func newExpansionQueue(links *network.Network) expansionQueue {
	return expansionQueue{network.NewWaitQueue[expansion](links), make(map[view.MemberID]*expansionWindow)}
}

func (q *expansionQueue) add(job expansion) { q.waiting.Add(job.user, network.Bulk, job) }

// endCollection follows the answer of state.expandedFor, and the end of the transition.
func (q *expansionQueue) endCollection(state *rebuild) {
	user := state.expandedFor
	if user == 0 {
		return
	}
	window := q.windows[user]
	window.copyCount--
	// Each answer lets one set continue, and the last one all.
	for hasRoom := true; len(window.blockedSetIDs) > 0 && hasRoom; hasRoom = window.copyCount == 0 {
		q.add(expansion{window.blockedSetIDs[0], user})
		window.blockedSetIDs = window.blockedSetIDs[1:]
	}
	if state.expandedFor = 0; window.copyCount == 0 {
		delete(q.windows, user)
	}
}

// CanExpandCompact reports whether ExpandCompact has work.
func (m *Master) CanExpandCompact() bool { return m.expansions.waiting.CanResume() }

// ExpandCompact asks the users that have credit again for their locks in compact copies, while the work budget lasts.
func (m *Master) ExpandCompact() { m.expansions.waiting.Resume(m.expandNextCopy) }

func (m *Master) expandNextCopy(job expansion) {
	set, window := m.compact.findSet(job.setID), m.expansions.windows[job.user]
	switch {
	case set == nil || !m.MayBeRunning(job.user) || !slices.Contains(set.shared.awaited, job.user):
		return
	case set.cells.Len() == 0:
		m.compact.finishSet(job.setID)
		return
	case window != nil && int64(window.copyCount*transitionCost) >= m.CapBytes/capPerExpansionBytes:
		window.blockedSetIDs = append(window.blockedSetIDs, job.setID)
		return
	}
	if cell := set.cells.Pop(); m.compact.predecessors[cell] == job.setID {
		if window == nil {
			window = new(expansionWindow)
			m.expansions.windows[job.user] = window
		}
		window.copyCount++
		current := m.expandCopy(cell)
		current.rebuild.expandedFor = job.user
		m.continueRebuild(current)
	}
	m.expansions.add(job)
}

// prepareParking returns the list in which a request waits that checkPartialService has assigned to list of partial. A copy
// that lacks a running user gets lists of its own if it can, so that its requests need not wait for the rest of its set.
func (m *Master) prepareParking(cell arena.Cell, partial *rebuild, list *[]parkedKey) *[]parkedKey {
	if m.transitions[cell] != nil {
		return list
	}
	if !m.awaitsRunningUser(partial) || !m.Memory.CanAllocate(store.CountHeapCells(transitionCost), m.Memory.Admission) {
		return &partial.parked
	}
	current := m.expandCopy(cell)
	current.rebuild.staysExpanded = true
	m.transfers.Schedule(current.transitionKey)
	if list == &partial.parkedBehindHolders {
		return &current.rebuild.parkedBehindHolders
	}
	return &current.rebuild.parked
}
