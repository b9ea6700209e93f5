package directory

import (
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node/nodetest"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

func TestDirectoryCreatesForwardsAndCommitsOnce(t *testing.T) {
	host := nodetest.NewNode(t)
	creates, forwards := nodetest.NewRecorder[peer.Create](host), nodetest.NewRecorder[peer.Forward](host)
	results := nodetest.NewRecorder[peer.CommitResult](host)
	requests, tested := nodetest.NewRecorder[peer.ReportRequest](host), New(host)
	tested.ApplyView(&view.View{Shards: make([]view.Shard, 1)})
	nodetest.SendMessage(host, peer.Commit{ShardEpoch: 1})
	if result := results.TakeMessages(t, 1)[0]; !result.IsPostponed {
		t.Fatalf("an incomplete shard answered a commit with %+v", result)
	}
	tested.EndReports(peer.ReportEnd{RoundID: requests.TakeMessages(t, 1)[0].RoundID})

	key, _ := resource.AppendGroupKey(nil, nil, []byte("name"), resource.DefaultGroupDigits)
	lookup := peer.Lookup{LookupID: peer.LookupID{Hash: resource.HashKey(key), Requester: host.Self}, Key: key}
	nodetest.SendMessage(host, lookup)
	first := peer.Reference{Hash: lookup.Hash, Generation: creates.TakeMessages(t, 1)[0].Generation}
	nodetest.SendMessage(host, peer.Commit{Reference: first, ShardEpoch: 1})
	nodetest.SendMessage(host, peer.Commit{Reference: first, ShardEpoch: 1})
	commits := results.TakeMessages(t, 2)
	second := peer.Reference{Hash: lookup.Hash, Generation: commits[0].NextGeneration}
	if second.Generation <= first.Generation || commits[1].NextGeneration != 0 {
		t.Fatalf("two commits of one generation have the results %+v, expected one success", commits)
	}

	nodetest.SendMessage(host, peer.Remove{Reference: first}) // It is stale.
	nodetest.SendMessage(host, lookup)
	if generation := forwards.TakeMessages(t, 1)[0].Generation; generation != second.Generation {
		t.Errorf("the lookup went to generation %#x, expected %#x", generation, second.Generation)
	}
	nodetest.SendMessage(host, peer.Remove{Reference: second})
	if err := tested.CheckAccounting(); err != nil || host.Cells.Len() != 0 {
		t.Errorf("%d cells remain after the removal: %v", host.Cells.Len(), err)
	}
}

func TestRepeatedAssignmentsQueueNoDuplicates(t *testing.T) {
	host := nodetest.NewNode(t)
	assignments := nodetest.NewRecorder[peer.Assign](host)
	requests, tested := nodetest.NewRecorder[peer.ReportRequest](host), New(host)
	tested.ApplyView(&view.View{Shards: make([]view.Shard, 1)})
	tested.EndReports(peer.ReportEnd{RoundID: requests.TakeMessages(t, 1)[0].RoundID})
	key, _ := resource.AppendGroupKey(nil, nil, []byte("name"), resource.DefaultGroupDigits)
	groupCell, entry := tested.createEntry(resource.HashKey(key), key, entryOrphaned)
	entry.users[0] = host.Self
	tested.assignGroup(groupCell)
	const declineCount = 20
	for range declineCount {
		reference := peer.Reference{Hash: resource.HashKey(key), Generation: entry.generation.Load()}
		nodetest.SendMessage(host, peer.AssignResult{Reference: reference, Outcome: peer.AssignUnbalanced})
	}
	if assignments.TakeMessages(t, declineCount+1); tested.orphans.Len() != 0 {
		t.Errorf("an assigned group has %d entries in the queue of orphans, expected 0", tested.orphans.Len())
	}
	for range declineCount { // A lookup takes the group out of turn, while the queue stands still.
		entry.master = 0
		tested.setState(groupCell, entryPending)
		tested.prioritizePlacement(groupCell)
	}
	if tested.orphans.Len() > 1 {
		t.Errorf("one group has %d entries in the queue of orphans, expected at most 1", tested.orphans.Len())
	}
}
