package test

import (
	"context"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

func TestNodeStatusPassesCallsThatAwaitASilentNode(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4, MemoryCap: 2 << 20})
	target, monitor := newResource("held"), c.dial(2)
	c.lock(4, target, loftlock.EX)
	c.pin(target, 4)
	c.require(c.PauseNode(4))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	const moveCount = 6 // more than fit under the cap
	moved := make(chan error, moveCount)
	for range moveCount {
		operator := c.dial(2)
		go func() { moved <- operator.MoveGroup(ctx, target, 3) }()
	}
	for deadline := time.Now().Add(300 * time.Millisecond); time.Now().Before(deadline); {
		_, err := monitor.GetNodeStatus(c.newContext())
		c.require(err)
	}
	if len(moved) > 0 {
		t.Errorf("the status came only after the end of a move, with the error %v", <-moved)
	}
	c.require(c.ResumeNode(4))
}
