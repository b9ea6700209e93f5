package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// changeWorkers gives a delta to every engine that is still a member.
func (c *testCluster) changeWorkers(delta view.WorkerDelta) {
	previous := c.view.Workers
	delta.Version = previous.Version() + 1
	if c.view.Workers = previous.Apply(delta); c.view.Workers.NeedsEpoch(previous) {
		c.view.Epoch++
	}
	for _, e := range c.engines {
		if next := c.view; next.FindMember(e.node.Self) != nil {
			c.checkStep(e, func() { e.ApplyView(c.addBackups(&next)) })
		} else if !slices.Contains(c.removed, e) {
			c.removed = append(c.removed, e)
		}
	}
}

func (c *testCluster) joinWorkers(count int, capBytes int64) {
	var delta view.WorkerDelta
	for number := len(c.engines) + 1; len(delta.Updated) < count; number++ {
		delta.Updated = append(delta.Updated, view.Member{ID: view.MemberID(number), Node: uint32(number), Name: fmt.Sprint("host", number), CapBytes: capBytes})
	}
	c.changeWorkers(delta)
	for _, member := range delta.Updated {
		c.startEngine(member, placement.Options{})
	}
	c.exchange()
}

// removeWorkers removes the engines from firstIndex up to endIndex in one delta.
func (c *testCluster) removeWorkers(firstIndex, endIndex int) {
	var delta view.WorkerDelta
	for _, e := range c.engines[firstIndex:endIndex] {
		delta.Removed = append(delta.Removed, e.node.Self)
	}
	c.changeWorkers(delta)
}

// awaitEvents is expectEvents for a burst, some of whose lookups lack credit and are repeated later.
func (c *testCluster) awaitEvents(eventType wire.EventType, count int) {
	c.t.Helper()
	var events []wire.Event
	for deadline := c.now + time.Minute; len(events) < count && c.now < deadline; c.now += 5 * time.Millisecond {
		events = append(events, c.exchange()...)
	}
	c.events = events
	c.expectEvents(eventType, count)
}

func TestRemovalOfAllWorkersIsOnePass(t *testing.T) {
	const workerCount, locksPerWorker = 1600, 20
	c := newTestCluster(t, 1, 256<<20, firstNodeMasters)
	c.joinWorkers(workerCount, 1<<20)
	for index := range workerCount * locksPerWorker {
		c.lock(1+index/locksPerWorker, index, fmt.Appendf(nil, "/shot/a.%06d", index), resource.EX, 0)
	}
	c.awaitEvents(wire.EventGranted, workerCount*locksPerWorker)
	server := c.engines[0]
	epoch, firstWork := c.view.Epoch, server.CountWork()
	c.removeWorkers(1, 1+workerCount)
	c.exchange()
	const maxWorkPerLock = 60
	if work := server.CountWork() - firstWork; work > maxWorkPerLock*workerCount*locksPerWorker || c.view.Epoch != epoch {
		t.Errorf("the removal took %d record accesses and %d epochs, expected at most %d for each lock and none", work, c.view.Epoch-epoch, maxWorkPerLock)
	}
	if count := server.master.Table.CountResources(); count != 0 {
		t.Errorf("%d resources remain, expected none", count)
	}
}

func TestPurgeReachesItsEndDuringChurn(t *testing.T) {
	const workerCount, lockCount = 60, 100_000
	c := newTestCluster(t, 1, 256<<20, firstNodeMasters)
	c.joinWorkers(workerCount, 1<<20)
	for index := range lockCount {
		c.lock(0, index, fmt.Appendf(nil, "/shot/a.%06d", index), resource.PR, 0)
	}
	c.awaitEvents(wire.EventGranted, lockCount)
	c.lock(1, 0, []byte("last"), resource.EX, 0)
	c.expectEvent(wire.EventGranted)
	server := c.engines[0]
	for index := 1; server.master.Table.CountResources() > lockCount; index++ {
		if index > workerCount {
			t.Fatalf("the first worker's lock remains after %d removals", workerCount)
		}
		c.removeWorkers(index, index+1)
		server.Run()
		if server.Run(); index == 1 && !server.master.Purger.IsPurging() {
			t.Fatal("the pass has ended between two removals: raise lockCount")
		}
	}
}

func TestJoinOfAWorkerStartsNoWork(t *testing.T) {
	c := newShardedTestCluster(t, 3, 3, 64<<20, placement.Options{})
	c.joinWorkers(100, 1<<20)
	for index := range 1000 {
		c.lock(3, index, fmt.Appendf(nil, "name%dx", index), resource.PR, 0)
	}
	c.advanceTime(time.Minute)
	server := c.engines[0]
	next := c.view.WithWorkers(c.view.Workers.Apply(view.WorkerDelta{Version: 2, Updated: []view.Member{{ID: 500, Node: 500, CapBytes: 1 << 20}}}))
	firstWork := server.CountWork()
	server.ApplyView(next)
	if runAt := server.Run(); runAt <= c.now || server.CountWork() != firstWork || len(server.TakeReadyPeers()) > 0 {
		t.Errorf("the server accessed %d records and runs again after %v, expected no work and no output", server.CountWork()-firstWork, runAt-c.now)
	}
}

func TestMasterKeepsTheClusterExcessFreeOfWorkers(t *testing.T) {
	const capBytes = 8 << 20
	c := newTestCluster(t, 4, capBytes, firstNodeMasters)
	c.joinWorkers(1, 64<<20)
	full, master := c.engines[1], &c.engines[0].node.Memory
	full.SetExternalBytes(full.node.Memory.Admission + capBytes/5)
	c.advanceTime(time.Second)
	c.fill(4, "/shot/a.%06d")
	if limitBytes := master.Admission - master.ClusterExcessBytes; master.ClusterExcessBytes < capBytes/6 ||
		master.GetUsedBytes() > limitBytes+capBytes/100 || master.GetUsedBytes() < limitBytes-capBytes/20 {
		t.Errorf("a worker was refused at %d bytes of its master, expected %d, which leaves the excess of %d free",
			master.GetUsedBytes(), limitBytes, master.ClusterExcessBytes)
	}
}

func TestStalledServerStaysUnderCapBesideManyWorkers(t *testing.T) {
	const workerCount, lockCount = 200, 2000
	c := newTestCluster(t, 1, placement.ComputeMinCap(1+workerCount), firstNodeMasters)
	c.joinWorkers(workerCount, 64<<20)
	for nodeIndex := 1; nodeIndex <= workerCount; nodeIndex++ {
		c.lock(nodeIndex, 0, fmt.Appendf(nil, "/shot/%d/a.00", nodeIndex), resource.PR, 0)
	}
	c.awaitEvents(wire.EventGranted, workerCount)
	server := c.engines[0]
	server.SetExternalBytes(server.node.Memory.Records - server.node.Memory.GetUsedBytes())
	server.SetLease(0)
	for index := range workerCount * lockCount {
		nodeIndex := 1 + index/lockCount
		c.lock(nodeIndex, index, fmt.Appendf(nil, "/shot/%d/a.%02d", nodeIndex, index%100), resource.EX, 0)
	}
	c.exchange() // which checks the cap
	server.SetLease(1000 * time.Hour)
	c.awaitEvents(wire.EventFailed, workerCount*lockCount)
}

func TestRebuildAsksEveryUserOfAWideGroup(t *testing.T) {
	const workerCount = 300
	c := newTestCluster(t, 2, 64<<20, placement.Options{Disabled: true})
	c.move("name", 1)
	for range 2 { // The second workers take the room of the first.
		c.removeWorkers(2, max(len(c.engines)-1, 2))
		c.joinWorkers(workerCount, 1<<20)
		for nodeIndex := len(c.engines) - workerCount; nodeIndex < len(c.engines); nodeIndex++ {
			c.lock(nodeIndex, 0, []byte("name"), resource.PR, 0)
		}
		c.awaitEvents(wire.EventGranted, workerCount)
	}
	c.removeNode(1)
	c.advanceTime(time.Second)
	var dump wire.LockDump
	c.engines[len(c.engines)-1].DumpLocks(nil, []byte("name"), resource.Write, func(result wire.LockDump, _ error) { dump = result })
	c.exchange()
	isDescribed := func(entry wire.LockEntry) bool {
		return entry.Sequence != 0 && entry.Host == fmt.Sprint("host", entry.Node)
	}
	if count := len(slices.DeleteFunc(slices.Clone(dump.Granted), isDescribed)); len(dump.Granted) != workerCount+1 || count > 0 {
		t.Errorf("a worker's dump has %d holders, %d of them undescribed, expected %d", len(dump.Granted), count, workerCount+1)
	}
}
