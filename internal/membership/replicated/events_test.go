package replicated

import (
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestEventsReportForgottenDepartures(t *testing.T) {
	const firstEpoch = 100
	state := State{Header: Header{Epoch: firstEpoch + MaxDepartureCount}}
	for index := range uint32(MaxDepartureCount) {
		state.Departures = append(state.Departures, Departure{
			Node: 1, Incarnation: uint64(1 + index), JoinEpoch: firstEpoch + index - 1, Epoch: firstEpoch + index,
		})
	}
	for knownEpoch, isExpected := range map[uint32]bool{firstEpoch - 10: true, firstEpoch: false} {
		if first := state.ListEvents(&view.View{Epoch: knownEpoch})[0]; (first.Type == wire.MembershipIncomplete) != isExpected {
			t.Errorf("the first event after epoch %d is %+v; expected a gap: %t", knownEpoch, first, isExpected)
		}
	}
}
