package replicated

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// workerModel holds the workers by ID, and draws changes of them.
type workerModel struct {
	header  Header
	workers map[view.MemberID]Record
	random  *rand.Rand
}

func (m *workerModel) drawChange() *Change {
	const idCount = 40 // so that their cycle restarts often
	m.header.Version, m.header.WorkerVersion, m.header.ExpiredVersion = m.header.Version+1, m.header.WorkerVersion+1, m.header.Version
	change := &Change{Header: m.header}
	for id := view.MemberID(1); id <= idCount; id++ {
		_, isMember := m.workers[id]
		switch draw := m.random.IntN(12); {
		case draw == 0 && isMember:
			change.Departures = append(change.Departures, Departure{ID: id, Role: view.RoleWorker, Version: change.Version})
			delete(m.workers, id)
		case draw == 1:
			m.workers[id] = Record{Member: view.Member{ID: id, Node: uint32(id), Role: view.RoleWorker, CapBytes: m.random.Int64()}}
			change.Members = append(change.Members, m.workers[id])
		}
	}
	return change
}

func TestMirrorFollowsChangesAndModifiesNoOtherState(t *testing.T) {
	model := workerModel{workers: map[view.MemberID]Record{}, random: rand.New(rand.NewPCG(1, 2))}
	var mirror Mirror
	state := new(State)
	mirror.SetState(state)
	for step := range 2000 {
		changes := []*Change{model.drawChange()}
		for model.random.IntN(3) == 0 {
			changes = append(changes, model.drawChange())
		}
		previous, previousWorkers := state, slices.Clone(state.Workers)
		if _, err := mirror.ApplyChange(append(slices.Clip(changes), changes[0])...); err == nil {
			t.Fatalf("step %d: the mirror has applied version %d twice", step, changes[0].Version)
		}
		state, _ = previous.ApplyChange(changes...)
		var mirrored *State
		if step%7 == 0 {
			mirrored = mirror.SetState(state)
		} else {
			mirrored, _ = mirror.ApplyChange(changes...)
		}
		expected := slices.SortedFunc(maps.Values(model.workers), func(a, b Record) int { return int(a.ID) - int(b.ID) })
		if !slices.Equal(state.Workers, expected) || !slices.Equal(mirrored.Workers, expected) || !slices.Equal(previous.Workers, previousWorkers) {
			t.Fatalf("step %d: workers = %v, and %v in the mirror; expected %v and no change of the previous state", step, state.Workers, mirrored.Workers, expected)
		}
		table := mirror.AdvanceView(new(view.View)).Workers.Diff(view.WorkerTable{})
		if !slices.Equal(table.Updated, ListViewMembers(expected)) || !slices.Equal(mirrored.WorkerDepartures, state.WorkerDepartures) {
			t.Fatalf("step %d: the mirror's table %v or its departures differ from those of the state", step, table.Updated)
		}
	}
}
