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
