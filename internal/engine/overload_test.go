package engine

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Each new group is declined eight times, on links whose credit the other lookups use up.
func TestFullServersRefuseABurstOfNewGroups(t *testing.T) {
	const serverCount, workerCount, requestCount, capBytes = 4, 6, 2000, 4 << 20
	c := newShardedTestCluster(t, serverCount, serverCount, capBytes, placement.Options{})
	c.joinWorkers(workerCount, capBytes)
	for _, e := range c.engines[:serverCount] {
		e.SetExternalBytes(e.node.Memory.Admission)
	}
	for index := range workerCount * requestCount {
		c.lock(serverCount+index%workerCount, index, formatAssetName(index), resource.PR, 0)
	}
	refusedCount := 0
	for deadline := c.now + 5*time.Second; refusedCount < workerCount*requestCount && c.now < deadline; c.now += time.Millisecond {
		for _, sender := range c.engines { // Each message takes a millisecond.
			sender.SetTime(c.now)
			for isBusy := true; isBusy; {
				isBusy = sender.Run() <= c.now
			}
			for _, id := range sender.TakeReadyPeers() {
				c.transfer(sender, c.engines[id-1])
			}
		}
		for _, event := range c.events {
			if refusedCount++; event.Status != wire.StatusMemoryLimit {
				t.Fatalf("the answer is %+v, expected a refusal", event)
			}
		}
		c.events = c.events[:0]
	}
	if refusedCount != workerCount*requestCount {
		t.Errorf("%d of %d requests are answered after 5 s", refusedCount, workerCount*requestCount)
	}
}

func TestNewLocksLeaveRoomForTheGroupsOfALostRack(t *testing.T) {
	const serverCount, rackCount, capBytes = 8, 4, 4 << 20
	for _, isDemotedFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("isDemotedFirst=", isDemotedFirst), func(t *testing.T) {
			c := newShardedTestCluster(t, serverCount, 4, capBytes, placement.Options{})
			c.view.Epoch++
			c.view.Members = slices.Clone(c.view.Members)
			for index := range c.view.Members {
				c.view.Members[index].Rack = fmt.Sprint(index / (serverCount / rackCount))
			}
			c.applyView()
			c.joinWorkers(1, 16*capBytes)
			fillCluster := func(prefix string) (lockCount int) {
				for attempt := range 100 {
					lockCount += len(c.fill(serverCount, fmt.Sprintf("/%s/%d/a.%%06d", prefix, attempt)))
				}
				return lockCount
			}
			admittedCount := fillCluster("early")

			const firstLostIndex = serverCount - serverCount/rackCount
			c.removed = append(c.removed, c.engines[firstLostIndex:serverCount]...)
			lateCount := 0
			if isDemotedFirst {
				c.view.Epoch++
				c.view.Members = slices.Clone(c.view.Members)
				for index := firstLostIndex; index < serverCount; index++ {
					c.view.Members[index].DemotedEpoch = c.view.Epoch
				}
				c.applyView()
				c.advanceTime(5 * time.Second)
				lateCount += fillCluster("demoted")
			}
			c.view.Epoch++
			c.view.Members, c.view.LostCapBytes = c.view.Members[:firstLostIndex], serverCount/rackCount*capBytes
			c.applyView()
			lateCount += fillCluster("lost")
			c.runFor(10 * time.Second)
			for _, e := range c.engines[:firstLostIndex] {
				if count, excessBytes := e.GetLoadReport().RecoveringCount, e.node.Memory.ClusterExcessBytes; count != 0 || excessBytes > capBytes/20 {
					t.Errorf("node %d has %d groups without a master, and keeps %d bytes free", e.node.Self, count, excessBytes)
				}
			}
			if lateCount > admittedCount/20 {
				t.Errorf("the full cluster has admitted %d locks after the loss, and %d before", lateCount, admittedCount)
			}
		})
	}
}

// The withdrawal of a request that has been sent is a release, which must not need the entry that the directory lacks memory for.
func TestFullDirectoryConfirmsReleasesWithoutAnEntry(t *testing.T) {
	c := newTestCluster(t, 2, 4<<20, placement.Options{})
	c.engines[0].SetExternalBytes(c.engines[0].node.Memory.Rebuild)
	c.lock(1, 1, []byte("name"), resource.EX, 0)
	c.send(1, wire.Request{Type: wire.RequestCancel, ID: 1})
	c.expectEvent(wire.EventFailed)
	c.expectNoRecords()
}

// Freed records stay resident, so the heap has little room beside them.
func TestIdleSealsRefuseNoLock(t *testing.T) {
	const directoryCount = 100
	c := newTestCluster(t, 2, 1<<20, firstNodeMasters)
	if err := c.engines[0].SetCapBytes(8 << 20); err != nil {
		t.Fatal(err)
	}
	c.engines[0].node.FragmentFileLimit = 2
	formatName := func(directory, file int) []byte { return fmt.Appendf(nil, "/assets/%d/%c.dat", directory, 'a'+file) }
	for index := range 4 * directoryCount {
		c.lock(0, 1, formatName(index/4, index%4), resource.PR, 0)
		c.expectEvent(wire.EventGranted)
	}
	for index, handle := range c.fill(1, "/shot/a.%06d") {
		if index%100 != 0 {
			c.unlock(1, handle)
			c.exchange()
		}
	}
	for directory := range directoryCount {
		c.lock(1, 1, formatName(directory, 5), resource.PR, 0)
		c.unlock(1, c.expectEvent(wire.EventGranted).Grants[0].Handle)
		c.exchange()
	}
}

func TestFirstMigrationReservesAtMostTheAbortReserve(t *testing.T) {
	const capBytes = 1 << 20
	c := newTestCluster(t, 2, capBytes, firstNodeMasters)
	c.joinWorkers(16, capBytes)
	name := bytes.Repeat([]byte{'n'}, 4000)
	c.lock(0, 1, name, resource.PR, 0)
	c.expectEvent(wire.EventGranted)
	c.stalled = c.engines[1]
	c.engines[0].Remaster(wire.RemasterMove, nil, name, 2, func(error) {})
	c.exchange()
	if reservedBytes := store.ToBytes(c.engines[0].node.Memory.IncomingCells); reservedBytes == 0 || reservedBytes > capBytes/master.CapPerAbortReserve {
		t.Errorf("the migration has reserved %d bytes, expected 1 to %d", reservedBytes, capBytes/master.CapPerAbortReserve)
	}
}

// Most of the memory of small groups is in the directory, whose backups the survivors refill at the demotion.
func TestClusterWithRoomAdmitsLocksBesideADemotedRack(t *testing.T) {
	const serverCount, rackCount, capBytes = 6, 3, 4 << 20
	c := &testCluster{t: t, now: time.Second, view: view.View{Epoch: 1, GroupDigits: resource.DefaultGroupDigits}}
	for index := range serverCount {
		c.view.Members = append(c.view.Members, view.Member{ID: view.MemberID(index + 1), Node: uint32(index + 1), CapBytes: capBytes})
	}
	c.view.Shards = view.AssignShards(make([]view.Shard, 64), c.view.Members, nil, 1)
	for _, server := range c.view.Members {
		c.startEngine(server, placement.Options{})
	}
	changeView := func(change func(index int, server *view.Member)) {
		c.view.Epoch++
		c.view.Members = slices.Clone(c.view.Members)
		for index := range c.view.Members {
			change(index, &c.view.Members[index])
		}
		serving := slices.DeleteFunc(slices.Clone(c.view.Members), func(server view.Member) bool { return server.IsDemoted() })
		c.view.Shards = view.AssignShards(c.view.Shards, serving, nil, c.view.Epoch)
		c.applyView()
		c.advanceTime(5 * time.Second)
	}
	changeView(func(index int, server *view.Member) { server.Rack = fmt.Sprint(index % rackCount) })
	c.joinWorkers(1, 16*capBytes)
	readAsset := func(index int) wire.Event {
		c.lock(serverCount, 1, formatAssetName(index), resource.PR, 0)
		events := c.exchange()
		if len(events) == 0 {
			events = c.advanceTime(time.Second)
		}
		return events[0]
	}
	index := 0
	for ; c.sumLoad().UsedBytes < serverCount*c.engines[0].node.Memory.Admission*85/100; index++ {
		readAsset(index)
	}
	changeView(func(index int, server *view.Member) {
		if index%rackCount == 2 {
			server.DemotedEpoch, c.removed = c.view.Epoch, append(c.removed, c.engines[index])
		}
	})
	for end := index + 100; index < end; index++ {
		if event := readAsset(index); event.Type != wire.EventGranted {
			t.Fatalf("the answer is %+v (%s), expected a grant", event, event.Payload)
		}
	}
}
