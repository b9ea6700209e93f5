package replay

import (
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

type testTable struct {
	Table
	t         *testing.T
	cells     *arena.Arena
	usedBytes int
}

func newTestTable(t *testing.T, maxBatchCount int) *testTable {
	cells, err := arena.New(1024, 1024)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cells.Close)
	tested := &testTable{t: t, cells: cells}
	tested.Table = NewTable(&tested.usedBytes, maxBatchCount)
	return tested
}

// expectStep runs one step, and compares the requests that it submits.
func (d *testTable) expectStep(expected ...arena.Cell) {
	d.t.Helper()
	var actual []arena.Cell
	if d.cells.SetWorkBudget(1 << 20); d.CanSubmit() {
		d.SubmitDeferred(d.cells, func(request arena.Cell) { actual = append(actual, request) })
	}
	if !slices.Equal(actual, expected) {
		d.t.Fatalf("the step submitted %v, expected %v", actual, expected)
	}
}

func (d *testTable) deferWaiter(request arena.Cell, kind resource.Kind, ticket uint64) {
	d.Add(request, &wire.Replay{Kind: kind, Ticket: ticket})
	d.Defer(request)
}

func (d *testTable) deferLeader(binding, leader arena.Cell) *Batch {
	d.Add(leader, new(wire.Replay))
	d.OpenBatch(binding, leader)
	d.Defer(leader)
	return d.FindOpenBatch(binding)
}

func newHeldReplay(lockID uint32, leaf string) *peer.Replay {
	held := &peer.Replay{PreviousIDs: [resource.KindCount]uint32{lockID + 100}}
	held.Acquisition.File, held.Acquisition.ItemCount = resource.NewLeafFile([]byte(leaf)), 1
	held.Acquisition.Items[0] = peer.Item{LockID: lockID, Kind: resource.Write, Mode: resource.PR}
	return held
}

func TestWaitersFollowTheEndByKindAndTicket(t *testing.T) {
	tested := newTestTable(t, 4)
	tested.deferWaiter(1, resource.Meta, 10)
	tested.deferWaiter(2, resource.Open, 30)
	tested.deferWaiter(3, resource.Open, 20)
	tested.deferWaiter(4, resource.Open, 5)
	tested.Delete(4)
	tested.deferWaiter(4, resource.Open, 40) // The heap still has the cell's earlier ticket.
	tested.expectStep()
	tested.End()
	tested.expectStep(3, 2, 4, 1)
	tested.expectStep()
}

func TestSealHoldsWaitersBackUntilTheSubmittedOnesAreAnswered(t *testing.T) {
	tested := newTestTable(t, 4)
	tested.End()
	tested.Add(1, &wire.Replay{Ticket: 10})
	if tested.RecordSeal(); !tested.MustDeferWaiter() {
		t.Fatal("a waiter may be submitted behind a new seal")
	}
	tested.deferWaiter(2, resource.Meta, 20)
	tested.expectStep()
	tested.Defer(1)
	tested.expectStep(1, 2)
}

func TestBatchIsSubmittedOnceNoReplayArrives(t *testing.T) {
	tested := newTestTable(t, 4)
	batch := tested.deferLeader(7, 1)
	for range 2 {
		tested.Append(batch, 50, newHeldReplay(2, "a"))
		for range idleStepCount - 1 {
			tested.expectStep()
		}
	}
	tested.expectStep(1)
}

func TestSteadyInputDelaysABatchForABoundedNumberOfReplays(t *testing.T) {
	tested := newTestTable(t, 4)
	tested.deferLeader(7, 1)
	tested.deferLeader(8, 2)
	for range maxDelayCount - 1 {
		tested.Add(3, new(wire.Replay))
	}
	tested.expectStep(1)
}

func TestBatchIsClosedAtEitherLimit(t *testing.T) {
	for leafLength, expectedCount := range map[int]int{1: 16, 250: 8} {
		tested := newTestTable(t, 16)
		batch, held := tested.deferLeader(7, 1), newHeldReplay(2, string(make([]byte, leafLength)))
		for isFull := false; !isFull; {
			isFull = tested.Append(batch, 0, held)
		}
		if batch.Len() != expectedCount || tested.FindOpenBatch(7) != nil {
			t.Errorf("leaves of %d bytes fill a batch after %d replays, expected a closed one after %d", leafLength, batch.Len(), expectedCount)
		}
	}
}

func TestDeletedLeaderReturnsItsBatchAndAllMemory(t *testing.T) {
	tested := newTestTable(t, 4)
	batch, other := tested.deferLeader(7, 1), tested.deferLeader(8, 9)
	for _, lockID := range []uint32{2, 3} {
		tested.Append(batch, 50+lockID, newHeldReplay(lockID, "leaf"))
	}
	if tested.Delete(1) != batch || tested.FindOpenBatch(7) != nil || tested.FindOpenBatch(8) != other {
		t.Fatal("the deletion of a leader has not closed and returned exactly its batch")
	}
	for _, lockID := range []uint32{2, 3} {
		var held peer.Replay
		if requestID := tested.TakeFirst(batch, &held); requestID != 50+lockID || held.Acquisition.Items[0].LockID != lockID ||
			held.PreviousIDs[0] != lockID+100 || string(held.Acquisition.File.Leaf) != "leaf" {
			t.Fatalf("request %d has the replay %+v, expected that of lock %d", requestID, held, lockID)
		}
	}
	tested.Delete(9)
	tested.End()
	if tested.FreeMemory(); !tested.IsFinished() || tested.CanSubmit() || tested.CountBatched() != 0 {
		t.Fatalf("an empty table has work: %+v", tested.Table)
	}
	if tested.usedBytes != 0 {
		t.Errorf("%d bytes are still charged", tested.usedBytes)
	}
}
