package engine

import (
	"fmt"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The new backup's copy lacks the lost worker, which the owner's entry must then not list as a user of its ID.
func TestWorkerWithReusedIDKeepsItsLockInAFailover(t *testing.T) {
	for _, otherWorkerCount := range []int{0, 100} {
		t.Run(fmt.Sprint(otherWorkerCount, " other users"), func(t *testing.T) {
			const serverCount = 6
			c := newTestCluster(t, serverCount, 64<<20, firstNodeMasters)
			c.joinWorkers(otherWorkerCount+1, 1<<20)
			workerIndex := len(c.engines) - 1
			for index := serverCount - 1; index <= workerIndex; index++ {
				c.lock(index, 1, []byte("/shot/a.01"), resource.PR, 0)
				c.expectEvent(wire.EventGranted)
			}
			worker := *c.view.FindMember(c.engines[workerIndex].node.Self)
			c.removeWorkers(workerIndex, workerIndex+1)
			c.removeNode(int(c.getBackup().node.Self) - 1)
			c.exchange()
			for range view.MinIDReuseDistance / view.IDSweepDistance {
				c.view.LastMemberID += view.IDSweepDistance
				c.changeWorkers(view.WorkerDelta{})
				c.exchange()
			}

			c.engines = c.engines[:workerIndex]
			c.changeWorkers(view.WorkerDelta{Updated: []view.Member{worker}})
			c.startEngine(worker, placement.Options{})
			c.lock(workerIndex, 1, []byte("/shot/a.02"), resource.EX, 0)
			c.expectEvent(wire.EventGranted)
			c.view.Shards = []view.Shard{{Owner: c.getBackup().node.Self, Epoch: c.view.Epoch + 1}}
			c.removeNode(0)
			c.exchange()
			c.lock(serverCount-1, 2, []byte("/shot/a.02"), resource.EX, wire.FlagTry)
			c.expectEvent(wire.EventFailed)
		})
	}
}
