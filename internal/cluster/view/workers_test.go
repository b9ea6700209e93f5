package view

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func checkWorkers(t *testing.T, table WorkerTable, expected map[MemberID]Member) {
	t.Helper()
	var ids []MemberID
	for worker := range table.All() {
		ids = append(ids, worker.ID)
		found := table.FindNode(worker.Node)
		if worker.Successor != 0 {
			found = table.FindPredecessor(worker.Successor)
		}
		if *worker != expected[worker.ID] || table.Find(worker.ID) != worker || found != worker {
			t.Fatalf("worker %+v is indexed as %+v, expected %+v", worker, found, expected[worker.ID])
		}
	}
	if expectedIDs := slices.Sorted(maps.Keys(expected)); !slices.Equal(ids, expectedIDs) || table.Len() != len(ids) {
		t.Fatalf("table of length %d has IDs %v, expected %v", table.Len(), ids, expectedIDs)
	}
}

func TestWorkerTableMatchesAMapAndKeepsEarlierVersions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	tables, states := []WorkerTable{{}}, []map[MemberID]Member{{}}
	for version := uint32(1); version < 300; version++ {
		table, state, delta := tables[version-1], maps.Clone(states[version-1]), WorkerDelta{Version: version}
		node := random.Uint32N(20) * 200_000_001
		added := Member{ID: MemberID(version * 211), Node: node, Role: RoleWorker}
		switch current := table.FindNode(node); {
		case current == nil:
			delta.Updated = []Member{added}
		case table.FindPredecessor(current.ID) != nil:
			delta.Removed = []MemberID{table.FindPredecessor(current.ID).ID}
		case random.IntN(2) == 0:
			delta.Removed = []MemberID{current.ID}
		default:
			predecessor := *current
			predecessor.Successor = added.ID
			delta.Updated = []Member{added, predecessor}
		}
		for _, id := range delta.Removed {
			delete(state, id)
		}
		for _, worker := range delta.Updated {
			state[worker.ID] = worker
		}
		tables, states = append(tables, table.Apply(delta)), append(states, state)
	}
	for version, table := range tables {
		checkWorkers(t, table, states[version])
		earlier := tables[random.IntN(version+1)]
		checkWorkers(t, earlier.Apply(table.Diff(earlier)), states[version])
		var decoded WorkerTable
		encoded, err := json.Marshal(table)
		if err != nil || json.Unmarshal(encoded, &decoded) != nil || decoded.Version() != uint32(version) {
			t.Fatalf("version %d decodes as version %d, encoding error %v", version, decoded.Version(), err)
		}
		checkWorkers(t, decoded, states[version])
		if delta := decoded.Diff(table); len(delta.Updated)+len(delta.Removed) > 0 {
			t.Fatalf("equal tables differ by %+v", delta)
		}
	}
}

func TestChangeOfOneWorkerDoesNotDependOnTheTableSize(t *testing.T) {
	countAllocations := func(workerCount int) float64 {
		var snapshot WorkerDelta
		for index := 1; index <= workerCount; index++ {
			snapshot.Updated = append(snapshot.Updated, Member{ID: MemberID(index), Node: uint32(index)})
		}
		table := WorkerTable{}.Apply(snapshot)
		return testing.AllocsPerRun(10, func() { table.Apply(WorkerDelta{Version: 1, Removed: []MemberID{1}}).Diff(table) })
	}
	if small, large := countAllocations(2), countAllocations(20_000); large > small {
		t.Errorf("a removal takes %v allocations among 20,000 workers, and %v among 2", large, small)
	}
}

func TestSelectKeepsAWorkerAndItsPredecessor(t *testing.T) {
	predecessor, successor := Member{ID: 1, Node: 7, Role: RoleWorker, Successor: 3}, Member{ID: 3, Node: 7, Role: RoleWorker}
	table := WorkerTable{}.Apply(WorkerDelta{Version: 5, Updated: []Member{predecessor, {ID: 2, Node: 8}, successor}}).Select(3)
	checkWorkers(t, table, map[MemberID]Member{1: predecessor, 3: successor})
	if table.Version() != 5 {
		t.Errorf("version = %d, expected 5", table.Version())
	}
}
