package replicated

import (
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestDeparturesStayUntilTheyExpire(t *testing.T) {
	const changeCount, workersPerChange = 4, 400
	state := newTestState()
	applyChange := func(change *Change, expiredVersion uint64) {
		t.Helper()
		change.Header = state.Header
		change.Version, change.ExpiredVersion = state.Version+1, expiredVersion
		var err error
		if state, err = state.ApplyChange(change); err != nil {
			t.Fatal(err)
		}
	}
	applyChange(&Change{Departures: []Departure{{Node: 2, Incarnation: 2, Version: state.Version + 1}}}, 0)
	firstVersion := state.Version + 1
	for changeIndex := range uint32(changeCount) {
		change := &Change{}
		for index := range uint32(workersPerChange) {
			node := 1000 + changeIndex*workersPerChange + index
			change.Departures = append(change.Departures, Departure{Node: node, Role: view.RoleWorker, Version: state.Version + 1})
		}
		applyChange(change, 0)
	}
	if events := state.ListEvents(firstVersion); len(events) != changeCount*workersPerChange || events[0].Type != EventLeft {
		t.Fatalf("%d events start with %+v, expected %d departures", len(events), events[0], changeCount*workersPerChange)
	}

	applyChange(&Change{}, firstVersion)
	if state.FindLastDeparture(1000).Node != 0 || len(state.WorkerDepartures) != (changeCount-1)*workersPerChange {
		t.Errorf("%d departures remain, expected all but those of version %d", len(state.WorkerDepartures), firstVersion)
	}
	for version, isExpected := range map[uint64]bool{firstVersion: true, firstVersion + 1: false} {
		if first := state.ListEvents(version)[0]; (first.Type == wire.MembershipIncomplete) != isExpected {
			t.Errorf("the first event from version %d is %+v; expected a gap: %t", version, first, isExpected)
		}
	}
	applyChange(&Change{}, state.Version)
	if len(state.WorkerDepartures) != MinDepartureCount || state.FindDeparture(2, 2) == nil {
		t.Errorf("%d workers' and %d servers' departures remain, expected %d and 1",
			len(state.WorkerDepartures), len(state.Departures), MinDepartureCount)
	}
}
