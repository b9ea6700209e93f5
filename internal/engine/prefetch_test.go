package engine

import (
	"fmt"
	"math"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The simulator's tables are too small to be prefetched, so this test covers
// handles and lock IDs that name any cell, a freed one or none.
func TestPrefetchAcceptsAnyLockID(t *testing.T) {
	const groupCount = 2 * minPrefetchGroupCount
	cluster := newSpeedCluster(t, 2, true)
	for index := range groupCount {
		cluster.lock(uint32(index), fmt.Appendf(nil, "%s.%d00.exr", speedNamePrefix, index))
		cluster.exchange()
	}
	cluster.lock(groupCount, []byte("unanswered"))
	for _, tested := range cluster.engines {
		cellCount := tested.cells.Len()
		var requests []wire.Request
		var messages []wire.Message
		for id := range uint32(2 * cellCount) {
			lockID := id
			if id%7 == 0 {
				lockID = math.MaxUint32 - id
			}
			requests = append(requests, wire.Request{Type: wire.RequestUnlock, Handle: lockID})
			messageType := [...]wire.MessageType{wire.MessageAnswer, wire.MessageRelease, wire.MessageAcquire}[id%3]
			messages = append(messages, wire.Message{Type: messageType, LockID: lockID, Reference: wire.Reference{Hash: id}})
			if len(requests) == InputBatchLength {
				tested.PrefetchRequests(requests)
				tested.prefetchMessages(3-tested.config.Self, messages)
				requests, messages = requests[:0], messages[:0]
			}
		}
		for index := range tested.groups.CountBuckets() {
			tested.prefetchBuckets(index, sweepSlice)
		}
		if tested.cells.Len() != cellCount {
			t.Errorf("member %d has %d cells after prefetching: expected %d", tested.config.Self, tested.cells.Len(), cellCount)
		}
	}
	if cluster.exchange(); len(cluster.handles) != groupCount+1 {
		t.Errorf("%d locks are granted: expected %d", len(cluster.handles), groupCount+1)
	}
}
