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

// ListEvents returns the changes of membership since previous in the order of their epochs,
// also those of views that the node has skipped. Within one view, removals come first.
// A change whose epoch s does not record counts as part of the last view.
func (s *State) ListEvents(previous *view.View) []wire.MembershipEvent {
	var removals, joins []wire.MembershipEvent
	newEvent := func(eventType string, member view.Member, epoch uint32) wire.MembershipEvent {
		return wire.MembershipEvent{
			Type: eventType, Node: member.Node, Name: member.Name, Incarnation: member.Incarnation,
			Epoch: cmp.Or(epoch, s.Epoch),
		}
	}
	addRemoval := func(member view.Member) {
		eventType, epoch := EventFenced, uint32(0)
		if departed := s.FindDeparture(member.Node, member.Incarnation); departed != nil {
			if epoch = departed.Epoch; departed.IsReplaced {
				eventType = EventReplaced
			} else if departed.Cause == "" {
				eventType = EventLeft
			}
		}
		removals = append(removals, newEvent(eventType, member, epoch))
	}
	next := s.NewView()
	for _, member := range previous.Members {
		if current := next.FindMember(member.ID); current == nil || current.Incarnation != member.Incarnation {
			addRemoval(member)
		}
	}
	for _, departed := range s.Departures {
		if departed.JoinEpoch > previous.Epoch {
			member := view.Member{Node: departed.Node, Name: departed.Name, Incarnation: departed.Incarnation}
			joins = append(joins, newEvent(EventJoined, member, departed.JoinEpoch))
			addRemoval(member)
		}
	}
	addJoin := func(member *view.Member, epoch uint32) {
		if known := previous.FindMember(member.ID); known == nil || known.Incarnation != member.Incarnation {
			joins = append(joins, newEvent(EventJoined, *member, epoch))
		}
	}
	for index := range s.Members {
		member := &s.Members[index]
		if member.HasPredecessor() {
			addJoin(&member.Predecessor.Member, member.Predecessor.JoinEpoch)
		}
		addJoin(&member.Member, member.JoinEpoch)
	}
	events := slices.Concat(removals, joins)
	slices.SortStableFunc(events, func(first, second wire.MembershipEvent) int {
		return cmp.Compare(first.Epoch, second.Epoch)
	})
	if len(s.Departures) == MaxDepartureCount && s.Departures[0].Epoch > previous.Epoch {
		events = slices.Insert(events, 0, wire.MembershipEvent{Type: wire.MembershipIncomplete, Epoch: s.Departures[0].Epoch})
	}
	return events
}
