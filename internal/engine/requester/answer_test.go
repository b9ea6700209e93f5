package requester

import (
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/engine/node/nodetest"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

func TestAnswerThatDoesNotFitAConversionIsIgnored(t *testing.T) {
	host := nodetest.NewNode(t)
	lookups, acquires := nodetest.NewRecorder[peer.Lookup](host), nodetest.NewRecorder[peer.Acquire](host)
	var events eventRecorder
	tested, err := New(host, &events)
	if err != nil {
		t.Fatal(err)
	}
	defer tested.Close()
	id, _ := tested.OpenSession(1, "")
	modes := [...]resource.Mode{resource.NoMode, resource.PR, resource.NoMode}
	tested.HandleRequest(id, &wire.Request{Type: wire.RequestLock, ID: 1, Name: []byte("name"), Modes: modes})
	lookup := lookups.TakeMessages(t, 1)[0]
	reference := peer.Reference{Hash: lookup.Hash, Generation: host.AdvanceClock(1)}
	nodetest.SendMessage(host, peer.Located{Reference: reference, Token: lookup.Token, HasAcquisition: true})
	address := peer.LockAddress{Reference: reference, LockID: lookup.Acquisition.Items[0].LockID}
	sendAnswer := func(answer peer.Answer) {
		answer.LockAddress, answer.Sequence = address, host.AdvanceClock(1)
		nodetest.SendMessage(host, answer)
	}
	sendGranted := func(mode resource.Mode) {
		nodetest.SendMessage(host, peer.Granted{LockAddress: address, Sequence: host.AdvanceClock(1), HasMode: true, Mode: mode})
	}
	sendAnswer(peer.Answer{GrantedCount: 1, HasMode: true, Mode: resource.PR})
	tested.HandleRequest(id, &wire.Request{Type: wire.RequestConvert, ID: 2, Handle: address.LockID, Mode: resource.EX})
	if !acquires.TakeMessages(t, 1)[0].ChecksMode {
		t.Fatal("the conversion does not ask for the granted mode")
	}

	for _, answer := range []peer.Answer{
		{GrantedCount: 1, HasMode: true, Mode: resource.PR},
		{GrantedCount: 2},
		{GrantedCount: 15},
		{GrantedCount: 0},
		{GrantedCount: 1, Outcome: peer.OutcomeQueued},
		{Outcome: peer.OutcomeWouldBlock, HasMode: true, Mode: resource.PR},
	} {
		if sendAnswer(answer); len(events) != 1 {
			t.Fatalf("the answer %+v to a conversion to EX caused the events %+v", answer, events[1:])
		}
	}
	sendAnswer(peer.Answer{Outcome: peer.OutcomeQueued, HasMode: true, Mode: resource.EX})
	if sendGranted(resource.PR); len(events) != 1 {
		t.Fatalf("a grant of PR for a conversion to EX caused the events %+v", events[1:])
	}
	if sendGranted(resource.EX); len(events) != 2 || events[1].Type != wire.EventGranted || events[1].ID != 2 {
		t.Errorf("the events are %+v, expected the grants of requests 1 and 2", events)
	}
}
