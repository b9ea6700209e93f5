package test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// The overload tests give real daemons the extreme loads that package engine tests in memory.
// This file has those about memory, and overload_queue_test.go those about long queues.

var runsOverloadTests = flag.Bool("overload", false, "run the overload tests, which take minutes and several GiB")

// overloadCluster fails its test if a node is fenced, or exceeds its cap in lock memory or resident growth.
type overloadCluster struct{ *testCluster }

func startOverloadCluster(t *testing.T, nodeCount int, capBytes int64) overloadCluster {
	t.Helper()
	if !*runsOverloadTests {
		t.Skip("it needs -overload")
	}
	options := selectBinary(localcluster.Options{NodeCount: nodeCount, MemoryCap: capBytes})
	c := overloadCluster{&testCluster{clustertest.Start(t, options), t}}
	var idleBytes []int64
	for _, node := range c.listNodes() {
		idleBytes = append(idleBytes, c.getNodeStatus(node).Process.ResidentBytes)
	}
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), clustertest.Timeout)
		defer cancel()
		var peakBytes, growthBytes int64
		for index, node := range c.listNodes() {
			status, err := c.GetNodeStatus(ctx, node)
			if _, isFenced := c.GetFenceTime(node); isFenced || err != nil {
				t.Fatalf("node %d has failed (fenced: %t): %v", node, isFenced, err)
			}
			peakBytes = max(peakBytes, status.Engine.PeakBytes)
			growthBytes = max(growthBytes, status.Process.PeakResidentBytes-idleBytes[index])
		}
		knownissue.Logf(t, "highest lock memory %d MiB and resident growth %d MiB", peakBytes>>20, growthBytes>>20)
		if max(peakBytes, growthBytes) > capBytes {
			t.Errorf("a node has exceeded its cap of %d MiB", capBytes>>20)
		}
	})
	return c
}

// lockAtMaster takes a lock through node, and makes that node its master.
func (c overloadCluster) lockAtMaster(node int, name string, mode loftlock.Mode) *loftlock.Lock {
	c.t.Helper()
	lock := c.lock(node, newResource(name), mode, loftlock.WithValue())
	c.pin(newResource(name), node)
	return lock
}

// resultCounter counts the results of asynchronous requests.
type resultCounter struct{ grantedCount, refusedCount, deadlockCount, otherCount atomic.Int64 }

func (r *resultCounter) countResult(result loftlock.Result) {
	switch {
	case result.Err == nil:
		r.grantedCount.Add(1)
	case isMemoryRefusal(result.Err):
		r.refusedCount.Add(1)
	case errors.Is(result.Err, loftlock.ErrDeadlock):
		r.deadlockCount.Add(1)
	default:
		r.otherCount.Add(1)
	}
}

func (r *resultCounter) countFailures() int64 {
	return r.refusedCount.Load() + r.deadlockCount.Load() + r.otherCount.Load()
}

func isMemoryRefusal(err error) bool { return errors.As(err, new(*loftlock.MemoryLimitError)) }

// sendRequests calls send count times, and returns once the master of name has seen client's requests for it.
func (c overloadCluster) sendRequests(client *loftlock.Client, name string, count int, send func(index int) error) {
	c.t.Helper()
	const batchLength = 1000
	for index := range count {
		c.require(send(index))
		if (count-1-index)%batchLength == 0 {
			lock, err := client.Lock(c.newContext(), newResource(name), loftlock.NL)
			if !isMemoryRefusal(err) {
				c.require(err)
				c.require(lock.UnlockAsync())
			}
		}
	}
}

// enqueueMany sends count requests for name.
func (c overloadCluster) enqueueMany(
	client *loftlock.Client, name string, count int, mode loftlock.Mode, results *resultCounter,
	options ...loftlock.Option,
) {
	c.t.Helper()
	c.sendRequests(client, name, count, func(int) error {
		_, err := client.LockAsync(newResource(name), mode, results.countResult, options...)
		return err
	})
}

func TestOverloadKeepsTheValueOfEveryAdmittedWriter(t *testing.T) {
	const batchLength, sampleInterval = 1000, 101
	c := startOverloadCluster(t, 3, 64<<20)
	locks, writer, results := make([]*loftlock.Lock, 4_000_000), c.dial(1), new(resultCounter)
	for sentCount := 0; results.countFailures() == 0; sentCount += batchLength {
		var answers sync.WaitGroup
		answers.Add(batchLength)
		for index := sentCount; index < sentCount+batchLength; index++ {
			_, err := writer.LockAsync(newResource(formatFrameName(index)), loftlock.EX, func(result loftlock.Result) {
				locks[index] = result.Lock
				results.countResult(result)
				answers.Done()
			})
			c.require(err)
		}
		answers.Wait()
	}
	locks = locks[:slices.Index(locks, nil)]
	knownissue.Logf(t, "%d writers were admitted", len(locks))
	for index, lock := range locks {
		c.require(lock.SetValue(loftlock.Value{byte(index)}))
		_, err := lock.ConvertAsync(loftlock.NL, func(loftlock.Result) {})
		c.require(err)
	}
	lockCount := len(locks) / 3 // The release of the others leaves memory for the readers.
	for _, lock := range locks[:len(locks)-lockCount] {
		c.require(lock.UnlockAsync())
	}
	c.waitUntil("the releases are handled", func() bool {
		return c.getNodeStatus(1).Engine.HeldLocks <= int64(lockCount+batchLength)
	})
	time.Sleep(2 * time.Second) // The load reports follow.
	getIndex := func(sampleIndex int) int { return len(locks) - 1 - sampleIndex*sampleInterval }
	getName := func(sampleIndex int) string { return formatFrameName(getIndex(sampleIndex)) }
	readers := lockMany(t, c.dial(2), lockCount/sampleInterval, getName, loftlock.PR, loftlock.WithValue())
	lostCount := 0
	for index, reader := range readers {
		if value, isValid := reader.Value(); !isValid || value[0] != byte(getIndex(index)) {
			lostCount++
		}
	}
	if lostCount > 0 {
		t.Errorf("%d of %d value blocks are lost", lostCount, len(readers))
	}
}

// fillNode takes locks through one client of node until that has been refused for a while.
func (c overloadCluster) fillNode(node int, options ...loftlock.Option) {
	const batchLength, maxRefusedCount = 1000, 20_000
	client, results := c.dial(node), new(resultCounter)
	for index := 0; results.refusedCount.Load() < maxRefusedCount && results.otherCount.Load() == 0; {
		c.sendRequests(client, "barrier", batchLength, func(int) error {
			index++
			_, err := client.LockAsync(newResource("/filler"+formatFrameName(index)), loftlock.PR, results.countResult, options...)
			return err
		})
	}
	knownissue.Logf(c.t, "node %d is full at %d locks", node, results.grantedCount.Load())
}

func TestOverloadGrantsLongQueuesOfValueReadersUnderTheCap(t *testing.T) {
	const queueCount, readerCount = 14, 14_000
	c, results := startOverloadCluster(t, 9, 256<<20), new(resultCounter)
	var writers []*loftlock.Lock
	for index := range queueCount {
		name := fmt.Sprintf("/%d/queue", index)
		writers = append(writers, c.lockAtMaster(1, name, loftlock.EX))
		for _, node := range c.listNodes(1) {
			c.enqueueMany(c.dial(node), name, readerCount, loftlock.PR, results, loftlock.WithValue())
		}
	}
	for _, writer := range writers {
		c.require(errors.Join(writer.SetValue(loftlock.Value{1}), writer.UnlockAsync()))
	}
	expectedCount := int64(queueCount * readerCount * (c.GetNodeCount() - 1))
	c.waitUntil("all readers are answered", func() bool {
		return results.grantedCount.Load()+results.countFailures() == expectedCount
	})
	knownissue.Logf(t, "%d of %d readers were granted", results.grantedCount.Load(), expectedCount)
	if results.grantedCount.Load() < expectedCount/2 || results.otherCount.Load() > 0 {
		t.Errorf("%d readers were refused and %d failed", results.refusedCount.Load(), results.otherCount.Load())
	}
}

func TestOverloadOfReleasedNamesReclaimsNothing(t *testing.T) {
	c, results := startOverloadCluster(t, 3, 143<<20), new(resultCounter)
	var reclaimCount atomic.Int64
	onReclaim := loftlock.OnReclaim(func(*loftlock.Lock) { reclaimCount.Add(1) })
	lockMany(t, c.dial(1), 60_000, formatFrameName, loftlock.PR, onReclaim)
	client, index := c.dial(1), 0
	for start := time.Now(); time.Since(start) < 15*time.Second; {
		c.sendRequests(client, "barrier", 1000, func(int) error {
			index++
			name := fmt.Sprintf("/shots/%d/a.%d_v003.exr", index%2*index, index) // Half have their own directory.
			_, err := client.LockAsync(newResource(name), loftlock.EX, func(result loftlock.Result) {
				if results.countResult(result); result.Err == nil {
					_ = result.Lock.UnlockAsync() // It fails only after the test has ended.
				}
			})
			return err
		})
	}
	if reclaimCount.Load() > 0 || results.countFailures() > 0 {
		t.Errorf("%d names caused %d reclaim events and %d failures", index, reclaimCount.Load(), results.countFailures())
	}
}

func TestOverloadOfOneClientSparesItsNeighbor(t *testing.T) {
	const maxReclaimsPerSecond = 20_000
	c := startOverloadCluster(t, 4, 64<<20)
	var reclaimCount atomic.Int64
	c.fillNode(1, loftlock.OnReclaim(func(*loftlock.Lock) { reclaimCount.Add(1) }))
	start, firstCount := time.Now(), reclaimCount.Load()
	time.Sleep(2 * time.Second)
	if rate := float64(reclaimCount.Load()-firstCount) / time.Since(start).Seconds(); rate > maxReclaimsPerSecond {
		t.Errorf("the client got %.0f reclaim events a second, expected at most %d", rate, maxReclaimsPerSecond)
	}
	lockMany(t, c.dial(1), 100, func(index int) string { return fmt.Sprintf("/%d/x", index) }, loftlock.EX)
}

func TestOverloadOfOneQueueSparesTheNextFrame(t *testing.T) {
	c, results := startOverloadCluster(t, 4, 64<<20), new(resultCounter)
	c.lockAtMaster(1, "/shot/beauty.1001.exr", loftlock.EX)
	for client := c.dial(2); results.countFailures() == 0; {
		c.enqueueMany(client, "/shot/beauty.1001.exr", 1000, loftlock.EX, results)
	}
	c.lock(3, newResource("/shot/beauty.1002.exr"), loftlock.EX)
}

func TestOverloadOfClosingTenMillionLocks(t *testing.T) {
	c := startOverloadCluster(t, 4, 2<<30)
	closed := c.dial(1)
	lockMany(t, closed, 10_000_000, formatFrameName, loftlock.PR)
	c.checkNeighborDuringClose(closed, 1, "/neighbor")
}

func TestOverloadOfClosingManyLocksInOneGroup(t *testing.T) {
	c := startOverloadCluster(t, 3, 1<<30)
	c.lockAtMaster(1, "/shared/a", loftlock.NL)
	c.lockAtMaster(1, "/neighbor", loftlock.NL)
	closed := c.dial(2)
	lockMany(t, closed, 100_000, func(int) string { return "/shared/a" }, loftlock.PR)
	time.Sleep(3 * time.Second) // The links become idle.
	c.checkNeighborDuringClose(closed, 2, "/neighbor")
}

// checkNeighborDuringClose closes a client of node, and locks name through another until 3 s after the last release.
func (c overloadCluster) checkNeighborDuringClose(closed *loftlock.Client, node int, name string) {
	const maxWait = 500 * time.Millisecond
	neighbor, start := c.dial(node), time.Now()
	var longestWait, releaseTime time.Duration
	go closed.Close()
	for releaseTime == 0 || time.Since(start) < releaseTime+3*time.Second {
		time.Sleep(20 * time.Millisecond)
		requestTime := time.Now()
		lock, err := neighbor.Lock(c.newContext(), newResource(name), loftlock.EX)
		c.require(err)
		c.unlock(lock)
		longestWait = max(longestWait, time.Since(requestTime))
		if releaseTime == 0 && c.getNodeStatus(node).Engine.HeldLocks == 0 {
			releaseTime = time.Since(start)
		}
	}
	knownissue.Logf(c.t, "the release took %v, and the neighbor waited for up to %v", releaseTime, longestWait)
	if longestWait > maxWait {
		c.t.Errorf("the neighbor's wait exceeds %v", maxWait)
	}
}
