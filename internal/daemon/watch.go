package daemon

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// maxPastEventCount bounds the changes of membership that are kept for watchers which resume after a restart.
const maxPastEventCount = 512

// eventLog passes the changes of membership to the watchers. Daemon.mutex guards it.
type eventLog struct {
	daemon     *Daemon
	pastEvents []wire.MembershipEvent
}

// startWatching subscribes the client. Unless start is zero, it first gets the changes from there on.
func (c *client) startWatching(call adminCall, start wire.WatchStart) {
	d := c.daemon
	if !c.isWatching {
		c.isWatching, c.watchStart = true, start
		c.sendPastEvents()
	}
	var answer wire.WatchStart
	if c.version >= wire.ReplayVersion && d.view != nil {
		if answer.FirstEpoch = d.view.Epoch + 1; len(d.eventLog.pastEvents) > 0 {
			answer.FirstVersion = d.eventLog.pastEvents[len(d.eventLog.pastEvents)-1].Version + 1
		}
	}
	call.finish(codec.EncodeJSON(&answer), nil)
}

func (c *client) sendPastEvents() {
	for _, event := range c.daemon.eventLog.pastEvents {
		start := c.watchStart
		if start.FirstVersion != 0 && event.Version >= start.FirstVersion ||
			start.FirstVersion == 0 && start.FirstEpoch != 0 && event.Epoch >= start.FirstEpoch {
			c.sendEvent(&wire.Event{Type: wire.EventMembership, Payload: codec.EncodeJSON(&event)})
		}
	}
}

// truncateEvents replaces the oldest of events with a marker, so that at most maxPastEventCount remain.
func truncateEvents(events []wire.MembershipEvent) []wire.MembershipEvent {
	for ; len(events) > maxPastEventCount; events = events[1:] {
		events[1] = wire.MembershipEvent{
			Type: wire.MembershipIncomplete, Epoch: max(events[0].Epoch, events[1].Epoch), Version: max(events[0].Version, events[1].Version),
		}
	}
	return events
}

// setPastEvents takes the changes up to the node's first view.
func (l *eventLog) setPastEvents(events []wire.MembershipEvent) {
	l.pastEvents = truncateEvents(slices.Clone(events))
	for client := range l.daemon.clients {
		client.sendPastEvents()
	}
}

func (l *eventLog) notifyWatchers(event wire.MembershipEvent) {
	d := l.daemon
	l.pastEvents = truncateEvents(append(l.pastEvents, event))
	payload := codec.EncodeJSON(&event)
	for client := range d.clients {
		send := func() { client.sendEvent(&wire.Event{Type: wire.EventMembership, Payload: payload}) }
		switch {
		case client.isWatching && client.hasRequestedFence && d.engine != nil:
			d.viewBarriers.awaitPeerViews(send)
		case client.isWatching:
			send()
		}
	}
}
