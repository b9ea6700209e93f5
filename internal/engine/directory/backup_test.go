package directory

import (
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node/nodetest"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

func TestArbiterRejectsBypassedAndEarlierCopies(t *testing.T) {
	tested := arbiter{bypassed: make(map[uint16]peer.CopyVersion)}
	tested.handleBypass(1, peer.Bypass{CopyVersion: peer.CopyVersion{ShardIndex: 1, Epoch: 5, Version: 20}})
	tested.handleBypass(2, peer.Bypass{CopyVersion: peer.CopyVersion{ShardIndex: 1, Epoch: 4, Version: 90}}) // It is late.
	for checked, expected := range map[peer.CopyVersion]bool{
		{ShardIndex: 1, Epoch: 5, Version: 20}: true,
		{ShardIndex: 1, Epoch: 4, Version: 99}: true,
		{ShardIndex: 1, Epoch: 5, Version: 21}: false,
		{ShardIndex: 1, Epoch: 6, Version: 10}: false,
		{ShardIndex: 2, Epoch: 5, Version: 20}: false,
	} {
		if actual := tested.isBypassed(checked); actual != expected {
			t.Errorf("isBypassed(%+v) is %t, expected %t", checked, actual, expected)
		}
	}
}

func TestResultQueueKeepsOrderAndBoundsMemory(t *testing.T) {
	const backup = 2
	host, heapBytes := nodetest.NewNode(t), 0
	next := *host.View
	next.Epoch, next.Members = 2, append(slices.Clone(next.Members), view.Member{ID: backup, Node: backup, CapBytes: host.CapBytes})
	host.SetView(&next)
	received, tested := nodetest.NewRecorder[peer.Retry](host), resultQueue{links: host.Network, heapBytes: &heapBytes}
	addResult := func(token uint32, awaited barrier) {
		message := peer.Encode(new(peer.Coder), peer.Retry{Token: token})
		tested.add(result{peer.LookupID{Hash: token}, host.Self, network.Reply, network.Immediate, message, awaited})
	}
	addResult(1, barrier{backup, 0})
	received.TakeMessages(t, 1)

	addResult(2, barrier{backup, host.Network.RequestAcknowledgement(backup)})
	count := uint32(3)
	for ; tested.hasCapacity(backup); count++ {
		addResult(count, barrier{backup, 0}) // It has passed its barrier, but must not overtake.
	}
	if limit := (heldCreditCount + 1) * host.Network.GetCreditLimit(backup, network.Notice); tested.canRelease() || heapBytes > limit {
		t.Fatalf("the queue has %d bytes with canRelease %t, expected at most %d and false", heapBytes, tested.canRelease(), limit)
	}
	if addResult(0, barrier{}); received.TakeMessages(t, 1)[0].Token != 0 || !tested.hasResult(backup, host.Self, 2) {
		t.Fatal("a result without a barrier has waited, or the first held one is missing")
	}
	if taken := tested.take(func(held *result) bool { return held.lookup.Hash == 2 }); len(taken) != 1 || !tested.canRelease() {
		t.Fatalf("take returns %d results with canRelease %t, expected 1 and true", len(taken), tested.canRelease())
	}
	tested.release()
	for index, message := range received.TakeMessages(t, int(count-3)) {
		if message.Token != uint32(index+3) {
			t.Fatalf("result %d has the token %d, expected %d", index, message.Token, index+3)
		}
	}
	if heapBytes != 0 || len(tested.held) != 0 {
		t.Errorf("an empty queue has %d bytes and %d lists", heapBytes, len(tested.held))
	}
}
