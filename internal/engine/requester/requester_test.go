package requester

import (
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/engine/node/nodetest"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

type eventRecorder []wire.Event

func (r *eventRecorder) DeliverEvent(_ SessionID, event *wire.Event) { *r = append(*r, *event) }
func (*eventRecorder) CloseSession(_ SessionID, reason error)        { panic(reason) }

func TestRequesterFollowsOneGenerationAndKeepsALockUntilItsReleaseIsConfirmed(t *testing.T) {
	host := nodetest.NewNode(t)
	lookups, acquires := nodetest.NewRecorder[peer.Lookup](host), nodetest.NewRecorder[peer.Acquire](host)
	releases := nodetest.NewRecorder[peer.Release](host)
	var events eventRecorder
	tested, err := New(host, &events)
	if err != nil {
		t.Fatal(err)
	}
	defer tested.Close()
	id, _ := tested.OpenSession(1, "")
	modes := [...]resource.Mode{resource.NoMode, resource.EX, resource.NoMode}
	tested.HandleRequest(id, &wire.Request{Type: wire.RequestLock, ID: 7, Name: []byte("name"), Modes: modes})
	lookup := lookups.TakeMessages(t, 1)[0]
	staleGeneration := host.AdvanceClock(1)
	reference := peer.Reference{Hash: lookup.Hash, Generation: host.AdvanceClock(1)}
	nodetest.SendMessage(host, peer.Located{Reference: reference, Token: lookup.Token, Directory: host.Self})

	address := peer.LockAddress{Reference: reference, LockID: acquires.TakeMessages(t, 1)[0].Items[0].LockID}
	answer := peer.Answer{LockAddress: address, GrantedCount: 1, Sequence: host.AdvanceClock(1)}
	stale := answer
	stale.Generation = staleGeneration
	if nodetest.SendMessage(host, stale); len(events) != 0 {
		t.Fatalf("the grant of an earlier generation caused the events %+v", events)
	}
	nodetest.SendMessage(host, answer)
	if len(events) != 1 || events[0].ID != 7 || events[0].Grants[0].Sequence != answer.Sequence {
		t.Fatalf("the events are %+v, expected the grant of request 7 with sequence number %d", events, answer.Sequence)
	}

	tested.HandleRequest(id, &wire.Request{Type: wire.RequestUnlock, Handle: events[0].Grants[0].Handle})
	if release := releases.TakeMessages(t, 1)[0]; release.LockAddress != address || tested.Counters.ClientLocks != 1 {
		t.Fatalf("%d locks remain at the release %+v, expected one at %+v", tested.Counters.ClientLocks, release, address)
	}
	nodetest.SendMessage(host, peer.Released{LockAddress: address})
	if err := tested.Inspector.CheckAccounting(); err != nil || tested.Counters.ClientLocks != 0 {
		t.Errorf("%d locks remain after the confirmation: %v", tested.Counters.ClientLocks, err)
	}
}
