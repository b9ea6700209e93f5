package test

import (
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

func TestConversionFromPRToCWBehindCWWaiterIsNoDeadlock(t *testing.T) {
	cluster, target := startCluster(t, selectBinary(localcluster.Options{NodeCount: 3})), newResource("name")
	converted, other := cluster.lock(1, target, loftlock.PR), cluster.lock(2, target, loftlock.PR)
	queued := cluster.enqueue(3, target, loftlock.CW)
	conversion := cluster.enqueueConversion(converted, loftlock.CW)
	cluster.unlock(other)
	conversion.waitForGrant()
	queued.waitForGrant()
}

func TestUnlockDuringDrainWaitsForPausedMaster(t *testing.T) {
	options := localcluster.Options{NodeCount: 7, FailureTimeout: time.Minute} // Nodes 6 and 7 do not vote.
	cluster, target := startCluster(t, selectBinary(options)), newResource("name")
	lock := cluster.lock(6, target, loftlock.EX)
	cluster.pin(target, 7)
	operator, ctx, results := cluster.dial(6), cluster.newContext(), make(chan error, 2)
	go func() { results <- operator.Drain(ctx) }()
	cluster.waitUntil("node 6 drains", func() bool { return cluster.getNodeStatus(6).State == loftlock.NodeDraining })
	time.Sleep(observationTime)
	cluster.require(cluster.PauseNode(7))
	go func() { results <- lock.Unlock(ctx) }()
	time.Sleep(observationTime)
	cluster.require(cluster.ResumeNode(7))
	cluster.require(receive(t, results))
	cluster.require(receive(t, results))
}
