package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// demoteServer stalls and demotes the server at nodeIndex, which owns no shard.
func (c *testCluster) demoteServer(nodeIndex int) {
	c.stalled = c.engines[nodeIndex]
	c.view.Epoch++
	c.view.Members = slices.Clone(c.view.Members)
	c.view.FindMember(c.stalled.node.Self).DemotedEpoch = c.view.Epoch
	c.applyView()
}

// expectProbeGrants has the first engine request mode on each of names, and requires all grants within 10 s.
func (c *testCluster) expectProbeGrants(mode resource.Mode, names ...string) {
	c.t.Helper()
	const firstProbeID = 1 << 30
	for index, name := range names {
		c.lock(0, firstProbeID+index, []byte(name), mode, 0)
	}
	grants := slices.DeleteFunc(c.advanceTime(10*time.Second), func(event wire.Event) bool {
		return event.ID < firstProbeID || event.Type != wire.EventGranted
	})
	if len(grants) != len(names) {
		c.t.Errorf("%d probes are granted, expected %d", len(grants), len(names))
	}
}

// The log to a silent backup uses up the credit that the directory needs to tell the same node of a takeover.
func TestTakeoverFollowsBurstOfNewNames(t *testing.T) {
	knownissue.ExpectFailure(t, "0 probes are granted")
	c := newTestCluster(t, 4, 16<<20, placement.Options{Disabled: true})
	silentIndex := int(c.lastView.Backups[0].Member) - 1
	clientIndex := 1 + silentIndex%3
	c.lock(clientIndex, 1, []byte("held"), resource.PR, 0)
	c.expectEvent(wire.EventGranted)
	c.move("held", silentIndex)
	c.advanceTime(time.Second)
	c.stalled = c.engines[silentIndex]
	for index := range 5000 {
		c.lock(0, index, formatAssetName(index), resource.PR, 0)
		c.exchange()
	}
	c.advanceTime(500 * time.Millisecond)
	c.demoteServer(silentIndex)
	c.expectProbeGrants(resource.PR, "held")
}

// A Forget for which the link has no credit is never repeated, so the directory keeps the worker as a user.
func TestWorkerThatReleasesManyGroupsStopsUsingThem(t *testing.T) {
	knownissue.ExpectFailure(t, "probes are granted")
	const groupCount, masterIndex, workerIndex = 3000, 1, 3
	c := newTestCluster(t, 3, 64<<20, placement.Options{Disabled: true})
	c.joinWorkers(1, 64<<20)
	var names []string
	for index := range groupCount {
		names = append(names, fmt.Sprintf("/shots/%d/frame.1001", index))
		c.move(names[index], masterIndex)
		c.lock(2, index, []byte(names[index]), resource.PR, 0)
		c.expectEvent(wire.EventGranted)
		c.lock(workerIndex, index, fmt.Appendf(nil, "/shots/%d/frame.1002", index), resource.EX, 0)
		c.unlock(workerIndex, c.expectEvent(wire.EventGranted).Grants[0].Handle)
	}
	c.advanceTime(time.Minute)
	c.stalled = c.engines[workerIndex]
	c.setWorkerDemoted(workerIndex, true)
	c.removeNode(masterIndex)
	for index := range names {
		names[index] = fmt.Sprintf("/shots/%d/frame.1003", index)
	}
	c.expectProbeGrants(resource.EX, names...)
}

// Requested groups are assigned although their silent user has no credit, and their rebuilds fill the directory's window.
func TestRebuildPassesRequestedGroupsOfSilentWorker(t *testing.T) {
	skipUnderRaceDetector(t)
	knownissue.ExpectFailure(t, "0 probes are granted")
	const groupCount, masterIndex, workerIndex = 10_000, 1, 3
	c := newTestCluster(t, 3, 16<<20, placement.Options{Disabled: true})
	c.joinWorkers(1, 16<<20)
	for index := range groupCount {
		c.move(string(formatAssetName(index)), masterIndex)
		c.lock(workerIndex, index, formatAssetName(index), resource.EX, 0)
		c.expectEvent(wire.EventGranted)
	}
	c.move("unrelated", masterIndex)
	c.lock(0, 1, []byte("unrelated"), resource.PR, 0)
	c.expectEvent(wire.EventGranted)
	c.stalled = c.engines[workerIndex]
	c.setWorkerDemoted(workerIndex, true)
	for index := range groupCount {
		c.lock(2, index, formatAssetName(index), resource.EX, 0)
		c.exchange()
	}
	c.advanceTime(5 * time.Second)
	c.engines[c.replaceNode(masterIndex)].FinishReplay()
	c.advanceTime(time.Second)
	c.removeNode(masterIndex)
	c.advanceTime(5 * time.Second)
	c.expectProbeGrants(resource.PR, "unrelated")
}

// No view can be committed while the quorum file fails. The advance of the clock stands for about 6 million shared requests.
func TestGrantsContinueAfterOneSegmentWithoutNewView(t *testing.T) {
	knownissue.ExpectFailure(t, "0 probes are granted")
	c := newTestCluster(t, 3, 16<<20, placement.Options{})
	c.joinWorkers(1, 16<<20)
	c.engines[0].node.AdvanceClock(1 << view.CounterBits / view.SegmentCount)
	c.expectProbeGrants(resource.PR, "name")
}
