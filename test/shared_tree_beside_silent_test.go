package test

import (
	"context"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// A reader below a directory takes CR on its tree name, and a shared tree lock CW.
func TestSharedTreeGuardPassesSilentDelegateThatHasOnlyRead(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the guard was not granted")
	c := &testCluster{clustertest.Start(t, localcluster.Options{NodeCount: silentNode, WorkerCount: 1}), t}
	c.require(c.SetFenceFault(silentNode, localcluster.FenceFails))
	target, reader := c.findForeignName("//tree/volume"), c.dial(silentNode)
	c.lock(2, target, loftlock.CR)
	c.pin(target, 2)
	c.waitUntil("the worker grants by itself", func() bool {
		lock, err := reader.Lock(c.newContext(), target, loftlock.CR, loftlock.AllowDelegation())
		c.require(err)
		defer c.unlock(lock)
		return lock.Path() == 0
	})
	c.require(c.PauseNode(silentNode))
	c.waitForFence(1, silentNode, hasFailed)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := c.dial(1).Lock(ctx, target, loftlock.CW); err != nil {
		t.Errorf("the guard was not granted: %v", err)
	}
	c.require(c.SetFenceFault(silentNode, localcluster.FenceWorks))
}
