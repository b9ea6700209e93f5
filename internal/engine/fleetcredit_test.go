package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The even share of a link among 2,000 members holds about 20 requests.
func TestWorkerOfALargeClusterLocksADirectoryInFewRoundTrips(t *testing.T) {
	const memberCount, nameCount, maxRoundTripCount = 2000, 1000, 6
	f := newFleet(t, 3, 1)
	var idle view.WorkerDelta
	for number := len(f.nodes) + 1; number <= memberCount; number++ {
		idle.Updated = append(idle.Updated, view.Member{ID: view.MemberID(number), Node: uint32(number), CapBytes: fleetCapBytes})
		f.nodes = append(f.nodes, &fleetNode{Engine: f.nodes[3].Engine, isSilent: true})
	}
	f.changeWorkers(idle)
	f.runFor(2 * time.Second)
	var record waitRecord
	for index := range nameCount {
		f.nodes[3].useLock(fmt.Sprintf("/show/assets/castle/textures/%c%c%c_diffuse.tx", 'a'+index%26, 'a'+index/26%26, 'a'+index/676), resource.EX, 0, &record)
	}
	f.runFor(20 * time.Second)
	longestWait := record.computeQuantile(1)
	t.Logf("%d locks took %v", len(record.waits), longestWait)
	if maxWait := maxRoundTripCount * 2 * workerLatency; longestWait > maxWait {
		t.Errorf("%d locks took %v, expected at most %v", nameCount, longestWait, maxWait)
	}
}

func TestStalledServerStaysUnderCapBesideWorkersWithLoans(t *testing.T) {
	const workerCount, busyCount, firstCount, lockCount = 400, 40, 400, 2500
	c := newTestCluster(t, 1, 2*placement.ComputeMinCap(1+workerCount), firstNodeMasters)
	c.joinWorkers(workerCount, 64<<20)
	lockNames := func(firstID, count int) {
		for index := range busyCount * count {
			nodeIndex := 1 + index/count
			c.lock(nodeIndex, firstID+index, fmt.Appendf(nil, "/shot/%d/a.%02d", nodeIndex, index%100), resource.PR, 0)
		}
	}
	lockNames(0, firstCount)
	c.awaitEvents(wire.EventGranted, busyCount*firstCount)
	server := c.engines[0]
	firstLimit, idleLimit := c.engines[1].node.Network.GetCreditLimit(1, network.Request), c.engines[workerCount].node.Network.GetCreditLimit(1, network.Request)
	if firstLimit <= idleLimit {
		t.Fatalf("a busy worker has a credit of %d bytes, expected more than the %d of an idle one", firstLimit, idleLimit)
	}
	server.SetExternalBytes(server.node.Memory.Records - server.node.Memory.GetUsedBytes())
	server.SetLease(0)
	lockNames(busyCount*firstCount, lockCount)
	c.exchange() // which checks the cap
	server.SetLease(1000 * time.Hour)
	c.awaitEvents(wire.EventFailed, busyCount*lockCount)
}
