package test

import (
	"fmt"
	"syscall"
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

func TestDrainBesideAStoppingVoterCanBeCanceled(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeSettings: map[int]map[string]any{3: {"drain_timeout": "1m"}}})
	lock := c.lock(3, newResource("/job"), loftlock.EX)
	c.require(syscall.Kill(c.GetPID(3), syscall.SIGINT))
	c.waitForStatusText(2, "stopped: [3]")
	operator := c.dial(2)
	drained := startCall(func() error { return operator.Drain(c.newContext()) })
	time.Sleep(2 * observationTime)
	c.unlock(lock)
	c.require(c.WaitForExit(c.newContext(), 3))
	c.require(operator.CancelDrain(c.newContext()))
	requireErrorIs(t, receive(t, drained), loftlock.ErrUnavailable)
	c.lock(2, newResource("/after"), loftlock.EX)
}
