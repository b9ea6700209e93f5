package test

import (
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

func TestDrainReclaimsIdleCachedLocks(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4})
	cache, target := lockcache.New(c.dial(4), lockcache.Config{}), newResource("/pinned")
	for index := range 3000 {
		pin, err := cache.Pin(t.Context(), newResource(formatFrameName(index)), loftlock.EX)
		c.require(err)
		pin.Unpin()
	}
	pin, err := cache.Pin(c.newContext(), target, loftlock.EX)
	c.require(err)
	operator := c.dial(4)
	drained := startCall(func() error { return operator.Drain(c.newContext()) })
	c.waitUntil("only the pinned lock is held", func() bool { return c.getNodeStatus(4).Engine.HeldLocks == 1 })
	c.requireBlocked(1, target)
	pin.Unpin()
	c.require(receive(t, drained))
	c.requireNoFence()
}
