package replicated

import (
	"cmp"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The values of wire.MembershipEvent.Type.
const (
	EventJoined = "joined"
	EventFenced = "fenced"
	EventLeft   = "left"
	// EventReplaced follows the EventJoined of the member's successor.
	EventReplaced = "replaced"
)

// ListEvents returns the changes of membership from the state with firstVersion on, in their order.
// Within one change, removals come first. If s has dropped some of them, the result starts with a marker.
func (s *State) ListEvents(firstVersion uint64) (events []wire.MembershipEvent) {
	addEvent := func(eventType string, member *view.Member, epoch uint32, version uint64) {
		if version >= firstVersion {
			events = append(events, wire.MembershipEvent{
				Type: eventType, Node: member.Node, Name: member.Name, Incarnation: member.Incarnation,
				Epoch: cmp.Or(epoch, s.Epoch), Version: version,
			})
		}
	}
	var gap wire.MembershipEvent
	for _, departures := range [...][]Departure{s.Departures, s.WorkerDepartures} {
		for index := range departures {
			departed := &departures[index]
			member := &view.Member{Node: departed.Node, Name: departed.Name, Incarnation: departed.Incarnation}
			addEvent(departed.getEventType(), member, departed.Epoch, departed.Version)
			if departed.JoinEpoch != 0 {
				addEvent(EventJoined, member, departed.JoinEpoch, departed.JoinVersion)
			}
		}
		if len(departures) >= MinDepartureCount && min(departures[0].Version, s.ExpiredVersion) >= firstVersion {
			gap = wire.MembershipEvent{
				Type: wire.MembershipIncomplete, Epoch: max(gap.Epoch, departures[0].Epoch),
				Version: max(gap.Version, min(departures[0].Version, s.ExpiredVersion)),
			}
		}
	}
	for member := range s.AllRecords() {
		if p := &member.Predecessor; member.HasPredecessor() {
			addEvent(EventJoined, &p.Member, p.JoinEpoch, p.JoinVersion)
		}
		addEvent(EventJoined, &member.Member, member.JoinEpoch, member.JoinVersion)
	}
	getRank := func(event wire.MembershipEvent) int {
		if event.Type == EventJoined {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(events, func(first, second wire.MembershipEvent) int {
		return cmp.Or(cmp.Compare(first.Epoch, second.Epoch), cmp.Compare(first.Version, second.Version), getRank(first)-getRank(second))
	})
	if gap.Type != "" {
		events = slices.Insert(events, 0, gap)
	}
	return events
}

func (d *Departure) getEventType() string {
	switch {
	case d.IsReplaced:
		return EventReplaced
	case d.Cause == "":
		return EventLeft
	}
	return EventFenced
}
