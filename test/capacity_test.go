package test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// lockUntilRefused takes PR on frames up to the first batch with a refusal.
func (c *testCluster) lockUntilRefused(client *loftlock.Client) (locks []*loftlock.Lock) {
	const batchLength = 1000
	results := make(chan loftlock.Result, batchLength)
	for count := 0; count == len(locks); count += batchLength {
		for index := range batchLength {
			_, err := client.LockAsync(newResource(formatFrameName(count+index)), loftlock.PR, func(result loftlock.Result) { results <- result })
			c.require(err)
		}
		for range batchLength {
			if result := <-results; !isMemoryRefusal(result.Err) {
				c.require(result.Err)
				locks = append(locks, result.Lock)
			}
		}
	}
	return locks
}

// enqueueUntilRefused queues requests with owners, most of whose memory is on the Go heap.
func (c *testCluster) enqueueUntilRefused(client *loftlock.Client) {
	results := new(resultCounter)
	for index := 0; results.countFailures() == 0; index++ {
		target := newResource(fmt.Sprintf("/queue/%d/name", index))
		if _, err := client.Lock(c.newContext(), target, loftlock.EX); isMemoryRefusal(err) {
			return
		}
		for offset := range 1000 {
			_, err := client.LockAsync(target, loftlock.PR, results.countResult, loftlock.WithOwner(uint32(1+1000*index+offset)))
			c.require(err)
		}
	}
}

func TestResidentMemoryStaysBelowCapInAnyOrder(t *testing.T) {
	if clustertest.IsRaceEnabled() {
		t.Skip("the race detector multiplies the resident memory")
	}
	const capBytes, allowanceBytes = 256 << 20, 32 << 20
	for _, startsWithWaiters := range []bool{false, true} {
		t.Run(fmt.Sprint(startsWithWaiters), func(t *testing.T) {
			c := &testCluster{clustertest.Start(t, localcluster.Options{NodeCount: 1, MemoryCap: capBytes}), t}
			client := c.dial(1)
			if startsWithWaiters {
				c.enqueueUntilRefused(client)
				c.require(client.Close())
				c.waitUntil("the waiters are gone", func() bool { return c.getNodeStatus(1).Engine.UsedBytes < capBytes/10 })
				c.waitUntil("locks fill most of the cap", func() bool {
					c.lockUntilRefused(c.dial(1))
					return c.getNodeStatus(1).Engine.UsedBytes > capBytes*3/4
				})
			} else {
				for index, lock := range c.lockUntilRefused(client) {
					if index%1000 != 0 {
						c.require(lock.UnlockAsync())
					}
				}
				c.waitUntil("the locks are released", func() bool { return c.getNodeStatus(1).Engine.UsedBytes < capBytes/10 })
				c.enqueueUntilRefused(client)
			}
			if peakBytes := c.getNodeStatus(1).Process.PeakResidentBytes; peakBytes > capBytes+allowanceBytes {
				t.Errorf("the daemon had %d MiB resident under a cap of %d MiB", peakBytes>>20, capBytes>>20)
			}
		})
	}
}

func TestFullNodeGivesUpItsShards(t *testing.T) {
	if clustertest.IsRaceEnabled() {
		t.Skip("under the race detector, its daemons would starve those of other tests")
	}
	const nodeCount, capBytes, fullNode = 24, 16 << 20, 24
	c := startCluster(t, localcluster.Options{NodeCount: nodeCount, MemoryCap: capBytes})
	c.waitUntil("the node's own locks fill it", func() bool {
		c.lockUntilRefused(c.dial(fullNode))
		status := c.getNodeStatus(fullNode).Engine
		return status.UsedBytes-status.MasteredBytes > capBytes*7/10
	})
	time.Sleep(3 * time.Second) // The node's report reaches the coordinator with a renewal.
	errs := make(chan error)
	for _, node := range c.listNodes(fullNode) {
		ctx, client := c.newContext(), c.dial(node)
		go func() {
			var err error
			// Each name is a group whose directory entry is as large as its lock. They fill half of a cap.
			for index := 0; index < 1800 && err == nil; index++ {
				_, err = client.Lock(ctx, newResource(fmt.Sprintf("/%s/%d-%d/asset", strings.Repeat("x", 1000), node, index)), loftlock.PR)
			}
			errs <- err
		}()
	}
	for range nodeCount - 1 {
		if err := receive(t, errs); err != nil {
			t.Error(err)
		}
	}
}

func TestQueriesForSilentMasterDelayNoOtherQuery(t *testing.T) {
	c := startCluster(t, localcluster.Options{FailureTimeout: 30 * time.Second})
	coordinator, others := c.findCoordinator()
	silent, healthy := newResource("/silent/file"), newResource("/healthy/file")
	c.lock(others[0], silent, loftlock.EX)
	c.pin(silent, others[0])
	c.require(c.PauseNode(others[0]))
	defer func() { c.require(c.ResumeNode(others[0])) }()
	c.lock(coordinator, healthy, loftlock.EX)
	ctx, client := c.newContext(), c.dial(coordinator)
	for range 8 {
		go func(ctx context.Context) { _, _ = client.GetRangeLocks(ctx, silent) }(ctx)
	}
	time.Sleep(observationTime)
	limited, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_, err := client.GetRangeLocks(limited, healthy)
	c.require(err)
}
