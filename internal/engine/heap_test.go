package engine

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// These tests compare the Go heap with what the engines charge for it, for each kind of state that grows with the load.
// The cluster has three servers, of which the first is the directory, and two workers.

const (
	heapTestCount                       = 12_000
	firstWorkerIndex, secondWorkerIndex = 3, 4
)

func newHeapTestCluster(t *testing.T) *testCluster {
	t.Helper()
	skipUnderRaceDetector(t)
	c := newTestCluster(t, 3, 256<<20, placement.Options{Disabled: true})
	c.joinWorkers(2, 256<<20)
	return c
}

func formatAssetName(index int) []byte { return fmt.Appendf(nil, "/assets/%d/model", index) }

// requestAssets sends request for heapTestCount names, each in a group of its own.
func (c *testCluster) requestAssets(nodeIndex int, mode resource.Mode, request wire.Request) {
	request.Type, request.Modes = wire.RequestLock, selectWrite(mode)
	for index := range heapTestCount {
		request.ID, request.Name = uint32(mode)*heapTestCount+uint32(index), formatAssetName(index)
		c.send(nodeIndex, request)
		c.exchange()
	}
	c.advanceTime(time.Second)
}

// shareAssets has both workers read groups that the second server masters.
func (c *testCluster) shareAssets() {
	for index := range heapTestCount {
		c.move(string(formatAssetName(index)), 1)
	}
	c.requestAssets(firstWorkerIndex, resource.PR, wire.Request{})
	c.requestAssets(secondWorkerIndex, resource.PR, wire.Request{})
	c.advanceTime(10 * time.Second)
}

func (c *testCluster) setWorkerDemoted(nodeIndex int, isDemoted bool) {
	worker := *c.view.Workers.Find(c.engines[nodeIndex].node.Self)
	if isDemoted {
		worker.DemotedEpoch = c.view.Workers.Version() + 1
	} else {
		worker.PromotedEpoch = c.view.Workers.Version() + 1
	}
	c.changeWorkers(view.WorkerDelta{Updated: []view.Member{worker}})
}

// loseMasterBesideSilentWorker makes each group of shareAssets a partial copy.
func (c *testCluster) loseMasterBesideSilentWorker() {
	c.stalled = c.engines[secondWorkerIndex]
	c.setWorkerDemoted(secondWorkerIndex, true)
	c.removeNode(1)
	c.advanceTime(10 * time.Second)
	c.expectPartialCount(heapTestCount)
}

func (c *testCluster) expectPartialCount(expected int) {
	c.t.Helper()
	if count := c.engines[0].master.CountPartial() + c.engines[2].master.CountPartial(); count != expected {
		c.t.Fatalf("there are %d partial copies, expected %d", count, expected)
	}
}

// measureHeap returns the live heap of the process, and the sum of the engines' charges.
func (c *testCluster) measureHeap() (liveBytes, chargedBytes int64) {
	c.events = nil
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	for _, e := range c.engines {
		chargedBytes += e.CountHeapBytes()
	}
	return int64(statistics.HeapAlloc), chargedBytes
}

func TestChargesCoverTheHeap(t *testing.T) {
	// fixedBytes is for state that does not grow with heapTestCount.
	const fixedBytes = 128 << 10
	readAssets := func(c *testCluster) { c.requestAssets(firstWorkerIndex, resource.PR, wire.Request{}) }
	holdAssets := func(c *testCluster) { c.requestAssets(firstWorkerIndex, resource.EX, wire.Request{}) }
	awaitAssets := func(c *testCluster) { c.requestAssets(secondWorkerIndex, resource.EX, wire.Request{}) }
	for _, test := range []struct {
		name          string
		prepare, grow func(*testCluster)
	}{
		{"read-only claims", nil, readAssets},
		{"writers", nil, holdAssets},
		{"waiters", holdAssets, awaitAssets},
		{"waiters with owners", holdAssets, func(c *testCluster) {
			c.requestAssets(secondWorkerIndex, resource.EX, wire.Request{Owner: 1})
			c.advanceTime(3 * time.Second)
		}},
		{"ranges", nil, func(c *testCluster) {
			c.requestAssets(firstWorkerIndex, resource.EX, wire.Request{Range: &resource.Range{Last: 9}})
			c.requestAssets(secondWorkerIndex, resource.EX, wire.Request{Range: &resource.Range{Last: 9}})
		}},
		{"value blocks", nil, func(c *testCluster) {
			c.requestAssets(firstWorkerIndex, resource.PR, wire.Request{Flags: wire.FlagValue})
		}},
		{"delegations", readAssets, func(c *testCluster) {
			for _, nodeIndex := range []int{2, secondWorkerIndex, 2, secondWorkerIndex} {
				c.requestAssets(nodeIndex, resource.PR, wire.Request{Flags: wire.FlagAllowDelegation})
			}
		}},
		{"requests for a silent master", (*testCluster).shareAssets, func(c *testCluster) {
			c.stalled = c.engines[1]
			holdAssets(c)
		}},
		{"partial copies", (*testCluster).shareAssets, (*testCluster).loseMasterBesideSilentWorker},
		{"parked requests", (*testCluster).shareAssets, func(c *testCluster) {
			c.loseMasterBesideSilentWorker()
			holdAssets(c)
		}},
		{"copies that await a replay", func(c *testCluster) {
			c.requestAssets(1, resource.PR, wire.Request{})
			c.replaceNode(1)
		}, func(c *testCluster) { c.advanceTime(10 * time.Second) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newHeapTestCluster(t)
			if test.prepare != nil {
				test.prepare(c)
			}
			previousLiveBytes, previousChargedBytes := c.measureHeap()
			test.grow(c)
			liveBytes, chargedBytes := c.measureHeap()
			liveBytes, chargedBytes = liveBytes-previousLiveBytes, chargedBytes-previousChargedBytes
			t.Logf("for each group, the heap has grown by %d bytes and the charge by %d", liveBytes/heapTestCount, chargedBytes/heapTestCount)
			if liveBytes > chargedBytes+fixedBytes {
				t.Errorf("the heap has grown by %d bytes, and the charge by %d", liveBytes, chargedBytes)
			}
		})
	}
}

func TestRebuildBesideSilentWorkerTakesLittleMemory(t *testing.T) {
	c := newHeapTestCluster(t)
	c.shareAssets()
	directory := &c.engines[0].node.Memory
	limitBytes := directory.GetUsedBytes() + c.engines[1].node.Memory.GetUsedBytes() + directory.CapBytes/50
	c.loseMasterBesideSilentWorker()

	// The worker returns, and all copies are completed with its locks.
	c.setWorkerDemoted(secondWorkerIndex, false)
	c.resume()
	c.advanceTime(time.Second)
	if c.expectPartialCount(0); directory.PeakBytes > limitBytes {
		t.Errorf("the new master has used %d bytes, expected at most %d", directory.PeakBytes, limitBytes)
	}
	c.removeWorkers(firstWorkerIndex, firstWorkerIndex+1)
	c.advanceTime(time.Second)
	for index := range heapTestCount {
		c.lock(2, 1, formatAssetName(index), resource.EX, wire.FlagTry)
		if event := c.expectEvent(wire.EventFailed); event.Status != wire.StatusWouldBlock {
			t.Fatalf("the answer for group %d is %+v, expected a conflict", index, event)
		}
	}
}
