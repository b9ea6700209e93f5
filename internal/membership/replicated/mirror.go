package replicated

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// Mirror is a member's copy of the state. Every member applies each change of the workers, and a copy of their records
// for each would cost it a garbage collection. So a Mirror edits those records and their departures in place, and the
// Workers of a state that it has returned are valid only until its next change. The zero value has no state.
type Mirror struct {
	state *State
	// workers is the table of state.Workers.
	workers view.WorkerTable
}

// SetState replaces the state with a copy of next, which it returns.
func (m *Mirror) SetState(next *State) *State {
	var previous []Record
	if m.state != nil {
		previous = m.state.Workers
	}
	m.state = new(*next)
	m.state.Workers, m.state.WorkerDepartures = slices.Clone(next.Workers), slices.Clip(next.WorkerDepartures)
	m.updateWorkers(previous, next.Workers)
	return m.state
}

// ApplyChange is State.ApplyChange for a mirror that has a state. After an error that state is unchanged.
func (m *Mirror) ApplyChange(changes ...*Change) (*State, error) {
	next := *m.state
	if err := next.applyAllButWorkers(changes); err != nil {
		return nil, err
	}
	edits := listRecordEdits(changes, view.RoleWorker)
	previous := edits.selectRecords(next.Workers)
	next.Workers, m.state = edits.applyInPlace(next.Workers), &next
	m.updateWorkers(previous, edits.selectRecords(next.Workers))
	return m.state, nil
}

// updateWorkers takes the earlier and the present records of at least the changed workers, sorted by ID.
func (m *Mirror) updateWorkers(before, after []Record) {
	delta := view.WorkerDelta{Version: m.state.WorkerVersion, ExitCount: m.state.WorkerExitCount}
	for len(before)+len(after) > 0 {
		switch {
		case len(before) > 0 && len(after) > 0 && before[0].HasSameView(&after[0]):
			before, after = before[1:], after[1:]
		case len(after) == 0 || len(before) > 0 && before[0].ID <= after[0].ID:
			if before[0].HasPredecessor() { // Updated has it again if it stays.
				delta.Removed = append(delta.Removed, before[0].Predecessor.ID)
			}
			if len(after) == 0 || before[0].ID != after[0].ID {
				delta.Removed = append(delta.Removed, before[0].ID)
			}
			before = before[1:]
		default:
			delta.Updated, after = append(delta.Updated, ListViewMembers(after[:1])...), after[1:]
		}
	}
	m.workers = m.workers.Apply(delta)
}

// AdvanceView returns the view that the state describes, given an earlier one. It shares what has not changed.
// If the state has no server, the result has the last servers and their epoch, since a view needs an owner for each shard.
func (m *Mirror) AdvanceView(previous *view.View) *view.View {
	s, next := m.state, previous.WithWorkers(m.workers)
	next.LastMemberID = s.LastMemberID
	if s.Epoch != previous.Epoch && len(s.Members) > 0 {
		next.Epoch, next.GroupDigits, next.Members, next.Shards = s.Epoch, s.GroupDigits, ListViewMembers(s.Members), s.Shards
		next.Backups, next.LostCapBytes = s.Backups, s.LostCapBytes
	}
	return next
}
