package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The draining node does not know that node 2 has just filled up.
func TestDrainUsesTheReserveOnlyIfNoTargetHasRoom(t *testing.T) {
	for _, fullCount := range []int{1, 2} {
		c := newTestCluster(t, 3, 4<<20, firstNodeMasters)
		for shot := range 200 {
			c.lockFiles(0, 1, wire.Request{Modes: selectWrite(resource.EX)}, 20, func(index int) []byte {
				return fmt.Appendf(nil, "/shot/%d/a.%02d", shot, index)
			})
		}
		c.runFor(time.Second)
		for _, e := range c.engines[1:][:fullCount] {
			e.SetExternalBytes(e.node.Memory.Admission*95/100 - e.node.Memory.GetUsedBytes())
		}
		c.setDraining(0, true)
		c.runFor(time.Second)
		if count := c.engines[0].GetStatistics().MasteredGroups; count != 0 {
			t.Errorf("%d full targets: the draining node still masters %d groups", fullCount, count)
		}
		if count := c.engines[1].GetStatistics().MasteredGroups; (count == 0) != (fullCount == 1) {
			t.Errorf("%d full targets: the first of them has taken %d groups", fullCount, count)
		}
	}
}
