package loftlock_test

import (
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestWatchEndsAtAGap(t *testing.T) {
	f := newFixture(t)
	var events <-chan loftlock.MembershipEvent
	watching := startCall(func() (err error) {
		events, err = f.client.WatchMembership(t.Context())
		return err
	})
	f.SendEvents(wire.Event{Type: wire.EventAdmin, ID: f.ExpectRequest(wire.RequestAdmin).ID, Payload: []byte("{}")})
	requireError(t, receiveValue(t, watching), nil)
	for _, payload := range []string{`{"type":"left"}`, `{"type":"incomplete"}`, `{"type":"joined"}`} {
		f.SendEvents(wire.Event{Type: wire.EventMembership, Payload: []byte(payload)})
	}
	requireEqual(t, "event before the gap", receiveValue(t, events), loftlock.MembershipEvent{Type: "left"})
	requireEqual(t, "event at the gap", receiveValue(t, events), loftlock.MembershipEvent{})
}
