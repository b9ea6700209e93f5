package replicated

import (
	"math/rand/v2"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
)

// Long-lived workers leave just before the cycle reaches their IDs.
func TestIDIsReusedLongAfterItsRemoval(t *testing.T) {
	random, state := rand.New(rand.NewPCG(1, 2)), newTestState()
	state.LastMemberID = 3
	// position is LastMemberID without its wraparounds.
	position, removalPositions, reuseCount := int(state.LastMemberID), map[view.MemberID]int{}, 0
	for position < 3<<16 {
		change := &Change{Header: state.Header}
		change.Version++
		change.LastMemberID = state.FindFreeID(state.LastMemberID)
		id := change.LastMemberID
		position += int(id - state.LastMemberID)
		if id == 0 || state.FindMember(id) != nil {
			t.Fatalf("ID %d is zero or in use", id)
		}
		if removalPosition, wasUsed := removalPositions[id]; wasUsed {
			if reuseCount++; position-removalPosition < int(view.MinIDReuseDistance) {
				t.Fatalf("ID %d is reused %d IDs after its removal", id, position-removalPosition)
			}
		}
		change.Members = []Record{{Member: view.Member{ID: id, Node: uint32(id), Role: view.RoleWorker}}}
		for index := range state.Workers {
			workerID := state.Workers[index].ID
			if isLongLived := workerID%8000 == 0; !isLongLived || workerID-id < 100 && random.IntN(20) == 0 {
				change.Departures = append(change.Departures, Departure{ID: workerID, Role: view.RoleWorker})
				removalPositions[workerID] = position
			}
		}
		next, err := state.ApplyChange(change)
		if err != nil {
			t.Fatal(err)
		}
		if state, next.WorkerDepartures = next, nil; len(state.RetiredIDs) > 0 {
			if state, err = codec.DecodeJSON[State](codec.EncodeJSON(state)); err != nil {
				t.Fatal(err)
			}
		}
	}
	if reuseCount < 1<<16 || len(state.RetiredIDs) > 1 {
		t.Errorf("%d IDs were reused and %d are retired, expected at least %d and at most 1", reuseCount, len(state.RetiredIDs), 1<<16)
	}
}
