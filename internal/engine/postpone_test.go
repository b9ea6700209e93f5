package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Node 4 dies with groups and, in one case, their shard. Node 3 holds the recovery up for a second.
func TestWaitingRequestsDoNotPollDuringRecovery(t *testing.T) {
	const groupCount = 100
	for name, isShardLost := range map[string]bool{"orphaned groups": false, "lost shard": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 4, 64<<20, placement.Options{Disabled: true})
			formatName := func(index int) []byte { return fmt.Appendf(nil, "%d/x", index) }
			for index := range groupCount {
				c.engines[0].Remaster(wire.RemasterMove, nil, formatName(index), 4, func(error) {})
				c.exchange()
				c.lock(2, 1, formatName(index), resource.PR, 0)
				c.expectEvent(wire.EventGranted)
			}
			next := c.view
			next.Epoch, next.Members = 2, c.view.Members[:3]
			if isShardLost {
				next.Shards = append(next.Shards[:0:0], next.Shards...)
				next.Shards[0].Owner, next.Shards[0].Epoch = 1, 2
			}
			c.stalled, c.engines = c.engines[3], c.engines[:3]
			for _, survivor := range c.engines {
				survivor.ApplyView(c.addBackups(&next))
			}
			requester := c.engines[1]
			c.stalled = c.engines[2]
			for index := range groupCount {
				c.lock(1, index, formatName(index), resource.PR, 0)
			}
			for end := c.now + time.Second; c.now < end; c.now += time.Millisecond {
				if events := c.exchange(); len(events) != 0 {
					t.Fatalf("event %+v came before the recovery", events[0])
				}
			}
			if limit := uint64(groupCount * (1 + time.Second/node.HousekeepingInterval)); requester.requester.Counters.LookupCount > limit {
				t.Errorf("%d waiting groups sent %d lookups in a second, expected at most %d", groupCount, requester.requester.Counters.LookupCount, limit)
			}

			// No timer is needed from here on.
			c.resume()
			if events := c.exchange(); len(events) != groupCount {
				t.Errorf("%d requests were answered at the end of the recovery, expected %d", len(events), groupCount)
			}
		})
	}
}
