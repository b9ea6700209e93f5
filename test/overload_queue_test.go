package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
)

func TestOverloadOfWaitersWithOwners(t *testing.T) {
	const waiterCount, nodeCount = 100_000, 16
	c, results := startOverloadCluster(t, nodeCount, 1<<30), new(resultCounter)
	holder := c.lock(1, newResource("name"), loftlock.EX, loftlock.WithOwner(1))
	c.pin(newResource("name"), 1)
	for _, node := range c.listNodes() {
		client := c.dial(node)
		c.sendRequests(client, "name", waiterCount/nodeCount, func(index int) error {
			return requestAsOwner(client, 1+index, "name", loftlock.PR, results)
		})
	}
	var longestWait time.Duration
	for start := time.Now(); time.Since(start) < 15*time.Second; time.Sleep(20 * time.Millisecond) {
		requestTime := time.Now()
		c.getNodeStatus(1)
		longestWait = max(longestWait, time.Since(requestTime))
	}
	if knownissue.Logf(t, "the master answered within %v", longestWait); longestWait > time.Second {
		t.Error("the deadlock searches have stalled the master")
	}
	c.unlock(holder)
	c.waitUntil("all waiters are granted", func() bool { return results.grantedCount.Load() == waiterCount })
}

func TestOverloadOfAMillionWaiters(t *testing.T) {
	const waiterCount = 1_000_000
	c, results := startOverloadCluster(t, 4, 8<<30), new(resultCounter)
	holder, client := c.lockAtMaster(1, "name", loftlock.EX), c.dial(2)
	c.enqueueMany(client, "name", waiterCount, loftlock.PR, results)
	c.pin(newResource("name"), 3)
	c.unlock(holder)
	c.waitUntil("all waiters are granted", func() bool { return results.grantedCount.Load() == waiterCount })
	c.require(client.Close())
	c.lock(4, newResource("name"), loftlock.EX)
}

func requestAsOwner(client *loftlock.Client, owner int, name string, mode loftlock.Mode, results *resultCounter) error {
	_, err := client.LockAsync(newResource(name), mode, results.countResult, loftlock.WithOwner(uint32(owner)))
	return err
}

func TestOverloadHidesNoDeadlock(t *testing.T) {
	formatName := func(index int) string { return fmt.Sprintf("/%d/ring", index) }
	for name, test := range map[string]struct {
		ringLength, holderCount int
		hasOtherRequest         bool
	}{
		"other_request": {ringLength: 2, hasOtherRequest: true},
		"many_holders":  {ringLength: 2, holderCount: 10_000},
		"long_ring":     {ringLength: 1100},
	} {
		t.Run(name, func(t *testing.T) {
			c, results := startOverloadCluster(t, 3, 64<<20), new(resultCounter)
			clients := []*loftlock.Client{c.dial(1), c.dial(2)}
			addHolders := func() {
				for ringIndex := range 2 {
					c.lockAtMaster(3, formatName(ringIndex), loftlock.NL)
					c.sendRequests(clients[ringIndex], formatName(ringIndex), test.holderCount/2, func(index int) error {
						return requestAsOwner(clients[ringIndex], 10+index, formatName(ringIndex), loftlock.PR, results)
					})
				}
			}
			addHolders()
			for index := range test.ringLength {
				owner := loftlock.WithOwner(uint32(1 + index))
				_, err := clients[index%2].Lock(c.newContext(), newResource(formatName(index)), loftlock.PR, owner)
				c.require(err)
			}
			addHolders()
			for index := range test.ringLength {
				next := formatName((index + 1) % test.ringLength)
				c.require(requestAsOwner(clients[index%2], 1+index, next, loftlock.EX, results))
				if index == 0 && test.hasOtherRequest {
					other := c.lock(3, newResource("other"), loftlock.EX)
					c.require(requestAsOwner(clients[0], 1, "other", loftlock.EX, results))
					c.waitUntilEntryCounts(3, newResource("other"), 1, 1)
					c.unlock(other)
				}
			}
			c.waitUntil("the deadlock has a victim", func() bool { return results.deadlockCount.Load() > 0 })
			if time.Sleep(3 * time.Second); results.countFailures() != 1 {
				t.Errorf("%d requests have failed, expected one", results.countFailures())
			}
		})
	}
}

func TestOverloadCostsTimeInProportionToTheQueue(t *testing.T) {
	const shortCount, repeatCount, maxRatio = 5000, 10, 15
	for name, run := range map[string]func(c overloadCluster, client *loftlock.Client, name string, count int){
		"CR_among_PR_and_NL": func(c overloadCluster, client *loftlock.Client, name string, count int) {
			for _, mode := range []loftlock.Mode{loftlock.PR, loftlock.NL, loftlock.CR} {
				lockMany(c.t, client, count, func(int) string { return name }, mode)
			}
		},
		"conversions_behind_PW": func(c overloadCluster, client *loftlock.Client, name string, count int) {
			readers, results := lockMany(c.t, client, count, func(int) string { return name }, loftlock.CR), new(resultCounter)
			c.enqueueMany(client, name, count, loftlock.PW, results)
			c.sendRequests(client, name, count, func(index int) error {
				_, err := readers[index].ConvertAsync(loftlock.PR, results.countResult)
				return err
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startOverloadCluster(t, 1, 2<<30)
			measureSeconds := func(count, runCount int) float64 {
				firstSeconds := c.getNodeStatus(1).Process.CPUSeconds
				for index := range runCount {
					run(c, c.dial(1), fmt.Sprintf("/%d/%d/name", count, index), count)
				}
				return (c.getNodeStatus(1).Process.CPUSeconds - firstSeconds) / float64(runCount)
			}
			shortSeconds, longSeconds := measureSeconds(shortCount, repeatCount), measureSeconds(10*shortCount, 1)
			knownissue.Logf(t, "ten times the queue takes %.1f times the CPU time, %.3f s", longSeconds/shortSeconds, longSeconds)
			if longSeconds > maxRatio*shortSeconds {
				t.Errorf("the ratio exceeds %d", maxRatio)
			}
		})
	}
}
