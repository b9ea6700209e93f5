package engine

import (
	"fmt"
	"math"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// The simulator's tables are too small to be prefetched, so this test covers
// handles and lock IDs that name any cell, a freed one or none.
func TestPrefetchAcceptsAnyLockID(t *testing.T) {
	const groupCount = 2048 // enough to be prefetched
	cluster := newSpeedCluster(t, 2, true, false)
	for index := range groupCount {
		cluster.lock(uint32(index), fmt.Appendf(nil, "%s.%d00.exr", speedNamePrefix, index))
		cluster.exchange()
	}
	cluster.lock(groupCount, []byte("unanswered"))
	for _, tested := range cluster.engines {
		cellCount := tested.node.Cells.Len()
		var requests []wire.Request
		var messages []peer.Encoded
		for id := range uint32(2 * cellCount) {
			lockID := id
			if id%7 == 0 {
				lockID = math.MaxUint32 - id
			}
			requests = append(requests, wire.Request{Type: wire.RequestUnlock, Handle: lockID})
			encoded := peer.Encode(new(peer.Coder), peer.Released{LockAddress: peer.LockAddress{Reference: peer.Reference{Hash: id}, LockID: lockID}})
			split, _ := peer.Split(make([]peer.Encoded, 0, 1), encoded)
			message := split[0]
			message.Type = [...]peer.Type{peer.TypeAnswer, peer.TypeRelease, peer.TypeAcquire}[id%3]
			messages = append(messages, message)
			if len(requests) == InputBatchLength {
				tested.PrefetchRequests(requests)
				tested.prefetchMessages(3-tested.node.Self, messages)
				requests, messages = requests[:0], messages[:0]
			}
		}
		if tested.node.Cells.Len() != cellCount {
			t.Errorf("member %d has %d cells after prefetching: expected %d", tested.node.Self, tested.node.Cells.Len(), cellCount)
		}
	}
	if cluster.exchange(); len(cluster.handles) != groupCount+1 {
		t.Errorf("%d locks are granted: expected %d", len(cluster.handles), groupCount+1)
	}
}
