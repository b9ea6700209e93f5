package view

import "testing"

func TestClockRangeAfterAnExitIsAboveEveryEarlierOne(t *testing.T) {
	const exitCount = 10 * SegmentCount
	current := &View{Epoch: 1}
	apply := func(delta WorkerDelta) {
		delta.Version = current.Workers.Version() + 1
		next := current.WithWorkers(current.Workers.Apply(delta))
		if next.Workers.NeedsEpoch(current.Workers) {
			next.Epoch++
		}
		_, previousEnd := current.GetClockRange()
		first, _ := next.GetClockRange()
		if delta.hasExit() && first < previousEnd {
			t.Fatalf("version %d starts at %#x, below %#x", delta.Version, first, previousEnd)
		}
		if copied, _ := next.WithWorkers(next.Workers.Select(1)).GetClockRange(); copied != first {
			t.Fatalf("a worker's copy of version %d starts at %#x, expected %#x", delta.Version, copied, first)
		}
		current = next
	}
	for range exitCount / 2 {
		apply(WorkerDelta{Updated: []Member{{ID: 1}}})
		apply(WorkerDelta{Updated: []Member{{ID: 1, Successor: 2}, {ID: 2}}})
		apply(WorkerDelta{Removed: []MemberID{1, 2}})
	}
	if expected := uint32(2 + exitCount/SegmentCount); current.Epoch != expected {
		t.Errorf("epoch = %d after %d exits, expected %d", current.Epoch, exitCount, expected)
	}
}
