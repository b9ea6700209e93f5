package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// In a restart of all daemons, the other nodes' clients wait for the last exit.
func TestHandoverDoesNotWaitForExitedPeers(t *testing.T) {
	c := newShardedTestCluster(t, 4, 4, 16<<20, placement.Options{})
	for index := range 40 {
		if index == 20 {
			c.removed = c.engines[1:]
		}
		c.lock(0, index, fmt.Appendf(nil, "/%d/name", index), resource.EX, wire.FlagValue)
		for _, event := range c.exchange() {
			c.send(0, wire.Request{Type: wire.RequestDowngrade, Handle: event.Grants[0].Handle, Mode: resource.PR, Value: &resource.Value{1}})
		}
	}
	c.advanceTime(3 * time.Second)
	for deadline := c.now + 10*time.Second; !c.engines[0].PollHandover(); c.advanceTime(time.Millisecond) {
		if c.now > deadline {
			t.Fatal("the handover has not ended after 10 s")
		}
	}
}
