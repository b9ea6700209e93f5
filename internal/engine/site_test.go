package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestGroupIsInRemoteSiteOnlyWhileOneNodeThereUsesIt(t *testing.T) {
	const nodeCount, remoteIndex = 10, 9
	c := newTestCluster(t, nodeCount, 16<<20, placement.Options{})
	c.view.Epoch, c.view.Members = 2, slices.Clone(c.view.Members)
	c.view.Members[remoteIndex].Site = "cloud"
	c.applyView()
	c.runFor(2 * time.Second)
	visitCount := 0
	visit := func(nodeIndex int) (isMasterRemote bool) {
		visitCount++
		c.lock(nodeIndex, 1, fmt.Appendf(nil, "/shot/a.%02d", visitCount), resource.PR, 0)
		c.expectEvent(wire.EventGranted)
		c.advanceTime(time.Millisecond)
		return c.engines[remoteIndex].master.Counters.GroupCount > 0
	}
	for index := range 12 {
		if isMasterRemote := visit(remoteIndex); isMasterRemote != (index == 11) {
			t.Fatalf("after %d visits of the remote server, its mastership is %t", index+1, isMasterRemote)
		}
	}
	for nodeIndex := range remoteIndex {
		visit(nodeIndex)
	}
	if visit(0) {
		t.Error("a group that all servers use is still in the remote site")
	}
}

// newClusterOfTwoSites has primaryCount servers in the primary site, as many in another, and a worker.
func newClusterOfTwoSites(t *testing.T, primaryCount int) *testCluster {
	t.Helper()
	servers := buildServers(slices.Repeat([]int64{2 << 20}, 2*primaryCount)...)
	for index := range servers[primaryCount:] {
		servers[primaryCount+index].Site = "cloud"
	}
	c := newClusterOf(t, servers)
	c.joinWorkers(1, 64<<20)
	return c
}

func TestFullPrimarySiteShedsToAnotherSite(t *testing.T) {
	c := newClusterOfTwoSites(t, 2)
	for nodeIndex := range 2 {
		const shotCount = 700
		if count := c.lockShots(nodeIndex, shotCount); count < shotCount {
			t.Errorf("node %d is refused after %d of %d shots, at a total of %d bytes", nodeIndex+1, count, shotCount, c.sumLoad().UsedBytes)
		}
	}
}

func TestDrainOverflowsIntoAnotherSite(t *testing.T) {
	c := newClusterOfTwoSites(t, 3)
	c.lockShots(6, 2400)
	c.setDraining(2, true)
	c.runFor(5 * time.Second)
	if !c.engines[2].IsDrained() {
		t.Errorf("the draining server still masters %d groups", c.engines[2].GetStatistics().MasteredGroups)
	}
	c.lock(0, 1, []byte("name"), resource.EX, 0)
	c.expectEvent(wire.EventGranted)
}
