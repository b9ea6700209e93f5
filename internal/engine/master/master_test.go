package master

import (
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/engine/node/nodetest"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

func TestCommitOfDiscardedCopyIsReturned(t *testing.T) {
	host := nodetest.NewNode(t)
	results := nodetest.NewRecorder[peer.AssignResult](host)
	tested, err := New(host)
	if err != nil {
		t.Fatal(err)
	}
	defer tested.Close()
	nodetest.SendMessage(host, peer.CommitResult{Reference: peer.Reference{Hash: 7, Generation: 3}, ShardEpoch: 1})
	nodetest.SendMessage(host, peer.CommitResult{Reference: peer.Reference{Hash: 7, Generation: 3}, ShardEpoch: 1, NextGeneration: 5})
	if result := results.TakeMessages(t, 1)[0]; result.Reference != (peer.Reference{Hash: 7, Generation: 5}) || result.Outcome == peer.AssignRebuilt {
		t.Errorf("the master has answered with %+v, expected it to give up generation 5", result)
	}
}

func TestMasterQueuesAConflictAndGrantsItAfterTheRelease(t *testing.T) {
	host := nodetest.NewNode(t)
	answers, grants := nodetest.NewRecorder[peer.Answer](host), nodetest.NewRecorder[peer.Granted](host)
	tickets, releases := nodetest.NewRecorder[peer.Ticket](host), nodetest.NewRecorder[peer.Released](host)
	locations, rejections := nodetest.NewRecorder[peer.Located](host), nodetest.NewRecorder[peer.NotMaster](host)
	tested, err := New(host)
	if err != nil {
		t.Fatal(err)
	}
	defer tested.Close()
	key, _ := resource.AppendGroupKey(nil, nil, []byte("name"), resource.DefaultGroupDigits)
	reference := peer.Reference{Hash: resource.HashKey(key), Generation: host.AdvanceClock(1)}
	lookup := peer.Lookup{LookupID: peer.LookupID{Hash: reference.Hash, Requester: host.Self}, Key: key}
	nodetest.SendMessage(host, peer.Create{Lookup: lookup, Generation: reference.Generation})
	locations.TakeMessages(t, 1)
	sendAcquire := func(reference peer.Reference, lockID uint32) {
		acquisition := peer.Acquisition{ItemCount: 1}
		acquisition.Items[0] = peer.Item{LockID: lockID, Mode: resource.EX}
		nodetest.SendMessage(host, peer.Acquire{Reference: reference, Acquisition: acquisition})
	}

	sendAcquire(peer.Reference{Hash: reference.Hash, Generation: reference.Generation + 1}, 1)
	rejections.TakeMessages(t, 1)
	sendAcquire(reference, 1)
	sendAcquire(reference, 2)
	answered := answers.TakeMessages(t, 2)
	if answered[0].GrantedCount != 1 || answered[1].Outcome != peer.OutcomeQueued {
		t.Fatalf("the answers are %+v, expected a grant and a queued request", answered)
	}
	tickets.TakeMessages(t, 1)
	grants.TakeMessages(t, 0)
	nodetest.SendMessage(host, peer.Release{LockAddress: answered[0].LockAddress})
	releases.TakeMessages(t, 1)
	if grant := grants.TakeMessages(t, 1)[0]; grant.LockID != 2 || grant.Sequence <= answered[0].Sequence {
		t.Errorf("the grant is %+v, expected lock 2 with a sequence number above %d", grant, answered[0].Sequence)
	}
	if err := tested.CheckAccounting(); err != nil {
		t.Error(err)
	}
}

// A demoted node has skipped views, and gets a group from the shard's new owner before it reports to that.
func TestDoubtSparesTheCopiesOfThePresentDirectory(t *testing.T) {
	host := nodetest.NewNode(t)
	locations := nodetest.NewRecorder[peer.Located](host)
	tested, err := New(host)
	if err != nil {
		t.Fatal(err)
	}
	defer tested.Close()
	key, _ := resource.AppendGroupKey(nil, nil, []byte("name"), resource.DefaultGroupDigits)
	reference := peer.Reference{Hash: resource.HashKey(key), Generation: host.AdvanceClock(1)}
	lookup := peer.Lookup{LookupID: peer.LookupID{Hash: reference.Hash, Requester: host.Self}, Key: key}
	tested.Doubts.byShard[0] = doubt{discardedEpoch: 3}
	nodetest.SendMessage(host, peer.Create{Lookup: lookup, Generation: reference.Generation})
	locations.TakeMessages(t, 1)
	cell, _ := tested.FindActiveCopy(reference)
	if generation, _ := tested.PrepareReport(cell); generation != reference.Generation {
		t.Fatalf("the copy of the present term is reported as generation %#x, expected %#x", generation, reference.Generation)
	}
	host.View.Shards[0].Epoch = 2
	if generation, _ := tested.PrepareReport(cell); generation != 0 {
		t.Errorf("the copy of an earlier term is reported as generation %#x, expected none", generation)
	}
}
