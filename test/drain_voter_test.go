package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

func TestDrainOfAllNodesServesTheLastJob(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4, FailureTimeout: shortFailureTimeout})
	job := c.dial(4)
	jobLock, err := job.Lock(c.newContext(), newResource("/job"), loftlock.EX)
	c.require(err)
	var drains []<-chan error
	for node := 4; node >= 1; node-- {
		operator := c.dial(node)
		drains = append(drains, startCall(func() error { return operator.Drain(c.newContext()) }))
		if node == 4 {
			c.waitUntil("the node drains", func() bool { return c.getNodeStatus(4).State == loftlock.NodeDraining })
		}
	}
	for index, endTime := 0, time.Now().Add(2*shortFailureTimeout); time.Now().Before(endTime); index++ {
		lock, err := job.Lock(c.newContext(), newResource(fmt.Sprintf("/%d/frame", index)), loftlock.EX)
		c.require(err)
		c.unlock(lock)
		time.Sleep(20 * time.Millisecond)
	}
	c.unlock(jobLock)
	for _, drained := range drains {
		c.require(receive(t, drained))
	}
	c.requireNoFence()
}

func TestDrainOfANeededVoterCanBeCanceled(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.require(c.StopNode(3))
	operator := c.dial(2)
	drained := startCall(func() error { return operator.Drain(c.newContext()) })
	c.waitUntil("the node drains", func() bool { return c.getNodeStatus(2).State == loftlock.NodeDraining })
	time.Sleep(2 * observationTime)
	c.require(operator.CancelDrain(c.newContext()))
	requireErrorIs(t, receive(t, drained), loftlock.ErrUnavailable)
	c.lock(2, newResource("/after"), loftlock.EX)
}
