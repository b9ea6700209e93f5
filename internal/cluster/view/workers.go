package view

import (
	"encoding/json"
	"iter"
	"slices"
)

const memberIDBits, nodeNumberBits = 16, 32

// WorkerTable is an immutable set of workers with a version of its own. The zero value is the empty table of
// version 0. Apply, Diff and ListChanges take time in proportion to the number of changed workers.
type WorkerTable struct {
	version uint32
	count   int
	// exitCount is the number of deltas that have removed or replaced a worker; see clock.go.
	exitCount uint32
	byID      *trie
	// byNode has the workers without a successor, and bySuccessor the others.
	byNode, bySuccessor *trie
}

// WorkerDelta turns one WorkerTable into a later one.
type WorkerDelta struct {
	// Version is the version of the resulting table.
	Version uint32 `json:"version"`
	// Updated holds the new and the changed workers.
	Updated []Member   `json:"updated,omitempty"`
	Removed []MemberID `json:"removed,omitempty"`
	// ExitCount is set by Diff, whose result may stand for several deltas. If it is zero, Apply counts the delta itself.
	ExitCount uint32 `json:"exit_count,omitempty"`
}

func (d *WorkerDelta) hasExit() bool {
	return len(d.Removed) > 0 || slices.ContainsFunc(d.Updated, func(worker Member) bool { return worker.Successor != 0 })
}

// Version returns the version of the last applied delta.
func (t WorkerTable) Version() uint32 { return t.version }

// Len returns the number of workers, predecessors included.
func (t WorkerTable) Len() int { return t.count }

// Find returns the worker with the given id, or nil. The caller must not modify it.
func (t WorkerTable) Find(id MemberID) *Member { return t.byID.find(uint32(id), memberIDBits) }

// FindNode returns the worker that is the current incarnation of node, or nil.
func (t WorkerTable) FindNode(node uint32) *Member { return t.byNode.find(node, nodeNumberBits) }

// FindPredecessor returns the worker that successor has replaced, or nil.
func (t WorkerTable) FindPredecessor(successor MemberID) *Member {
	return t.bySuccessor.find(uint32(successor), memberIDBits)
}

// All returns the workers in the order of their IDs.
func (t WorkerTable) All() iter.Seq[*Member] {
	return func(yield func(*Member) bool) {
		compareTries(nil, t.byID, memberIDBits, func(_, worker *Member) bool { return yield(worker) })
	}
}

// Apply returns the table that results from delta. It removes first, and sets the Role of each updated worker.
func (t WorkerTable) Apply(delta WorkerDelta) WorkerTable {
	t.version = delta.Version
	if delta.ExitCount != 0 {
		t.exitCount = delta.ExitCount
	} else if delta.hasExit() {
		t.exitCount++
	}
	for _, id := range delta.Removed {
		t.remove(id)
	}
	for _, worker := range delta.Updated {
		t.remove(worker.ID)
	}
	for _, worker := range delta.Updated {
		worker.Role = RoleWorker
		t.remove(worker.ID) // delta may list it twice
		t.setEntries(&worker, &worker)
		t.count++
	}
	return t
}

func (t *WorkerTable) remove(id MemberID) {
	if worker := t.Find(id); worker != nil {
		t.setEntries(worker, nil)
		t.count--
	}
}

// setEntries stores value under each key of worker.
func (t *WorkerTable) setEntries(worker, value *Member) {
	t.byID = t.byID.put(uint32(worker.ID), memberIDBits, value)
	switch {
	case worker.Successor != 0 && (value != nil || t.FindPredecessor(worker.Successor) == worker):
		t.bySuccessor = t.bySuccessor.put(uint32(worker.Successor), memberIDBits, value)
	case worker.Successor == 0 && (value != nil || t.FindNode(worker.Node) == worker):
		t.byNode = t.byNode.put(worker.Node, nodeNumberBits, value)
	}
}

// ListChanges returns each worker that differs between previous and t, as it was and as it is, in the order of the IDs.
// The first value is nil for a new worker, and the second for a removed one.
func (t WorkerTable) ListChanges(previous WorkerTable) iter.Seq2[*Member, *Member] {
	return func(yield func(before, after *Member) bool) {
		compareTries(previous.byID, t.byID, memberIDBits, yield)
	}
}

// Diff returns the delta that turns previous into t. With the zero table as previous, that is a snapshot.
func (t WorkerTable) Diff(previous WorkerTable) WorkerDelta {
	delta := WorkerDelta{Version: t.version, ExitCount: t.exitCount}
	for before, after := range t.ListChanges(previous) {
		if after == nil {
			delta.Removed = append(delta.Removed, before.ID)
		} else {
			delta.Updated = append(delta.Updated, *after)
		}
	}
	return delta
}

// Select returns the part of the table that worker id needs: that worker and its predecessor, with the same version.
func (t WorkerTable) Select(id MemberID) WorkerTable {
	delta := WorkerDelta{Version: t.version, ExitCount: t.exitCount}
	for _, worker := range []*Member{t.Find(id), t.FindPredecessor(id)} {
		if worker != nil {
			delta.Updated = append(delta.Updated, *worker)
		}
	}
	return WorkerTable{}.Apply(delta)
}

// IsZero reports whether t is the zero table, for the JSON option omitzero.
func (t WorkerTable) IsZero() bool { return t.version == 0 && t.count == 0 }

// MarshalJSON encodes the table as its snapshot.
func (t WorkerTable) MarshalJSON() ([]byte, error) { return json.Marshal(t.Diff(WorkerTable{})) }

// UnmarshalJSON decodes the result of MarshalJSON.
func (t *WorkerTable) UnmarshalJSON(data []byte) error {
	var snapshot WorkerDelta
	if err := json.Unmarshal(data, &snapshot); err != nil {
		return err
	}
	*t = WorkerTable{}.Apply(snapshot)
	return nil
}
