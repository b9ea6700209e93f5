package engine

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// These tests check that the state of any one node fits on the others, and that nothing is refused while it does.

// runFor advances the time, with the coordinator's summaries of the load.
func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.advanceTime(node.HousekeepingInterval) {
		load := c.sumLoad()
		for _, member := range c.view.Members {
			c.engines[member.ID-1].SetClusterLoad(load)
		}
	}
}

func (c *testCluster) sumLoad() (load view.ClusterLoad) {
	for _, member := range c.view.Members {
		report := c.engines[member.ID-1].GetLoadReport()
		load.MemberCount++
		if !member.Draining {
			load.CapBytes += member.CapBytes
		}
		load.UsedBytes += report.CountEffectiveBytes()
		load.MasteredBytes += report.MasteredBytes
	}
	return load
}

// lockFiles asks for the same locks on fileCount names, one at a time, and returns the number of refusals.
func (c *testCluster) lockFiles(nodeIndex int, session SessionID, request wire.Request, fileCount int, formatName func(int) []byte) (refusedCount int) {
	request.Type = wire.RequestLock
	for index := range fileCount {
		request.ID, request.Name = uint32(index), formatName(index)
		c.engines[nodeIndex].HandleRequest(session, &request)
		if events := c.exchange(); len(events) > 0 && events[0].Status == wire.StatusMemoryLimit {
			refusedCount++
		}
	}
	return refusedCount
}

func (c *testCluster) openSession(nodeIndex int) SessionID {
	session, err := c.engines[nodeIndex].OpenSession(0, "")
	if err != nil {
		c.t.Fatal(err)
	}
	return session
}

func (c *testCluster) findLargestMaster() (nodeIndex int) {
	return slices.Index(c.engines, slices.MaxFunc(c.engines, func(first, second *Engine) int {
		return first.node.Memory.MasteredCells - second.node.Memory.MasteredCells
	}))
}

// expectRecoveryFromLargestMaster removes the node that masters most, and requires all groups to be rebuilt.
func (c *testCluster) expectRecoveryFromLargestMaster() {
	c.t.Helper()
	c.expectRecoveryFrom(c.findLargestMaster())
}

func (c *testCluster) expectRecoveryFrom(nodeIndex int) {
	c.t.Helper()
	c.removeNode(nodeIndex)
	c.runFor(2 * time.Second)
	for _, member := range c.view.Members {
		if report := c.engines[member.ID-1].GetLoadReport(); report.RecoveringCount != 0 {
			c.t.Fatalf("node %d has %d groups without a master", member.ID, report.RecoveringCount)
		}
	}
}

func formatTextureName(index int) []byte {
	return fmt.Appendf(nil, "/textures/%x.tx", sha256.Sum256([]byte(strconv.Itoa(index))))
}

func TestDelegatedLocksLeaveTheReserveFree(t *testing.T) {
	const nodeCount, capBytes = 8, 8 << 20
	for _, fillPercent := range []int64{25, 55} {
		t.Run(fmt.Sprint(fillPercent), func(t *testing.T) {
			c := newShardedTestCluster(t, nodeCount, nodeCount, capBytes, placement.Options{})
			request := wire.Request{Modes: selectWrite(resource.PR), Flags: wire.FlagAllowDelegation}
			refusedCount := 0
			for group := 0; refusedCount == 0 && store.ToBytes(c.engines[0].node.Memory.RequesterCells) < capBytes*fillPercent/100; group++ {
				for offset := range nodeCount {
					refusedCount += c.lockFiles((group+offset)%nodeCount, 1, request, 700, func(index int) []byte {
						return fmt.Appendf(nil, "/shot/%d/a.%02d", group, index%100)
					})
				}
				c.runFor(time.Millisecond)
			}
			if fillPercent == 25 && refusedCount != 0 {
				t.Errorf("%d locks were refused although all fit in half of the cluster", refusedCount)
			}
			c.runFor(time.Minute)
			for _, e := range c.engines {
				if memory := &e.node.Memory; e.CountRecordBytes() > memory.Admission {
					t.Errorf("node %d uses %d bytes, above its admission watermark %d", e.node.Self, e.CountRecordBytes(), memory.Admission)
				}
			}
			c.expectRecoveryFromLargestMaster()
		})
	}
}

func TestGroupIsMeasuredAtItsTrueSize(t *testing.T) {
	const nodeCount, capBytes = 32, 64 << 20
	for name, test := range map[string]struct {
		mode                    resource.Mode
		sessionCount, fileCount int
	}{"holders": {resource.PR, 83, 1000}, "waiters": {resource.EX, 40, 1000}} {
		t.Run(name, func(t *testing.T) {
			c := newShardedTestCluster(t, nodeCount, nodeCount, capBytes, placement.Options{Disabled: true})
			for index := range test.sessionCount {
				nodeIndex := index % 8
				if count := c.lockFiles(nodeIndex, c.openSession(nodeIndex), wire.Request{Modes: selectWrite(test.mode)}, test.fileCount, formatTextureName); count != 0 {
					t.Fatalf("%d requests of session %d were refused", count, index)
				}
			}
			for _, e := range c.engines {
				e.SetExternalBytes(e.node.Memory.Admission - e.node.Memory.GetUsedBytes())
			}
			c.expectRecoveryFromLargestMaster()
		})
	}
}

func TestLargeGroupGrowsAndStaysRecoverable(t *testing.T) {
	const nodeCount, capBytes, sessionCount = 32, 16 << 20, 256
	c := newShardedTestCluster(t, nodeCount, nodeCount, capBytes, placement.Options{Disabled: true})
	request := wire.Request{Modes: [...]resource.Mode{resource.PR, resource.PR, resource.CR}, Owner: 1}
	for index := range sessionCount {
		nodeIndex := index % nodeCount
		if count := c.lockFiles(nodeIndex, c.openSession(nodeIndex), request, 150, formatTextureName); count != 0 {
			t.Fatalf("%d requests of session %d were refused in a nearly empty cluster", count, index)
		}
	}
	// The reservation must survive the death of the node that has it.
	standby := slices.MaxFunc(c.engines[1:], func(first, second *Engine) int { return first.node.Cells.Len() - second.node.Cells.Len() })
	c.removeNode(int(standby.node.Self) - 1)
	c.runFor(time.Second)
	for _, e := range c.engines {
		e.SetExternalBytes(e.node.Memory.Admission - e.node.Memory.GetUsedBytes())
	}
	c.expectRecoveryFromLargestMaster()
}

func TestIdleDelegatesDoNotFillTheirMaster(t *testing.T) {
	const nodeCount, groupCount, lockCount = 8, 40, 700
	c := newTestCluster(t, nodeCount, 8<<20, firstNodeMasters)
	request := wire.Request{Modes: selectWrite(resource.PR), Flags: wire.FlagAllowDelegation}
	for index := range groupCount * (nodeCount - 1) {
		nodeIndex, name := 1+index/groupCount, fmt.Sprintf("/shot/%d/a.00", index%groupCount)
		c.acquireDelegation(nodeIndex, name)
		previousCount := c.engines[nodeIndex].CountDelegatedGrants()
		c.lockFiles(nodeIndex, 1, request, lockCount, func(int) []byte { return []byte(name) })
		if count := c.engines[nodeIndex].CountDelegatedGrants() - previousCount; count != lockCount {
			t.Fatalf("node %d has granted %d locks on %s as a delegate, expected %d", nodeIndex+1, count, name, lockCount)
		}
	}
	c.runFor(time.Minute)
	c.lock(0, 1, []byte("unrelated"), resource.EX, 0)
	c.expectEvent(wire.EventGranted)
}

func TestDelegatesOfManyFilesFitOnASmallMaster(t *testing.T) {
	const nodeCount, groupCount = 8, 40
	c := newTestCluster(t, nodeCount, 8<<20, firstNodeMasters)
	request := wire.Request{Modes: selectWrite(resource.PR), Flags: wire.FlagAllowDelegation}
	refusedCount := 0
	for index := range groupCount * (nodeCount - 1) {
		refusedCount += c.lockFiles(1+index/groupCount, 1, request, 700, func(file int) []byte {
			return fmt.Appendf(nil, "/shot/%d/a.%02d", index%groupCount, file%100)
		})
	}
	if refusedCount > 0 {
		t.Fatalf("%d requests were refused, expected none", refusedCount)
	}
	c.runFor(time.Minute)
	c.lock(0, 1, []byte("unrelated"), resource.EX, 0)
	c.expectEvent(wire.EventGranted)
}

func TestDelegationOfUnpopularFilesTakesLittleMemory(t *testing.T) {
	const nodeCount, groupCount, capBytes = 4, 50, 8 << 20
	c := newTestCluster(t, nodeCount, capBytes, firstNodeMasters)
	for index := range (nodeCount - 1) * groupCount * 100 {
		nodeIndex := 1 + index/100%(nodeCount-1)
		c.lock(nodeIndex, 0, fmt.Appendf(nil, "/shot/%d/a.%02d", index/100, index%100), resource.PR, wire.FlagAllowDelegation)
		c.unlock(nodeIndex, c.expectEvent(wire.EventGranted).Grants[0].Handle)
		c.exchange()
	}
	if usedBytes := c.engines[0].CountRecordBytes(); usedBytes < capBytes/32 || usedBytes > capBytes/16 {
		t.Errorf("the master uses %d bytes, expected between 1/32 and 1/16 of its cap of %d", usedBytes, capBytes)
	}
}

func TestConversionsLeaveTheReserveFree(t *testing.T) {
	const nodeCount = 4
	c := newShardedTestCluster(t, nodeCount, nodeCount, 4<<20, placement.Options{})
	handles := c.fillEvenly(nodeCount)
	for index, handle := range handles {
		c.send(index%nodeCount, wire.Request{Type: wire.RequestConvert, ID: 1, Handle: handle, Mode: resource.EX})
		c.exchange()
	}
	for _, e := range c.engines {
		if e.CountRecordBytes() > e.node.Memory.Admission {
			t.Errorf("node %d uses %d bytes, above its admission watermark %d", e.node.Self, e.CountRecordBytes(), e.node.Memory.Admission)
		}
	}
	c.expectRecoveryFromLargestMaster()
}

// fillEvenly has the first clientCount nodes take PR on frames in turn until one is refused, and returns the handles.
func (c *testCluster) fillEvenly(clientCount int) (handles []uint32) {
	for isRepeated := false; ; {
		nodeIndex, frame := len(handles)%clientCount, len(handles)/clientCount
		c.lock(nodeIndex, 1, fmt.Appendf(nil, "/shot/%d/a.%06d", nodeIndex, frame), resource.PR, 0)
		switch event := c.exchange()[0]; {
		case event.Type == wire.EventGranted:
			handles, isRepeated = append(handles, event.Grants[0].Handle), false
		case isRepeated:
			return handles
		default:
			c.runFor(10 * time.Second)
			isRepeated = true
		}
	}
}

func TestDeathDuringDrainLeavesNoGroupUnmastered(t *testing.T) {
	const nodeCount = 4
	for _, drainsFirst := range []bool{false, true} {
		t.Run(fmt.Sprint(drainsFirst), func(t *testing.T) {
			c := newShardedTestCluster(t, nodeCount, 2, 4<<20, placement.Options{})
			if !drainsFirst {
				c.fillEvenly(2)
			}
			c.view.Epoch++
			c.view.Members = slices.Clone(c.view.Members)
			c.view.Members[2].Draining = true
			admissionBytes := c.engines[0].node.Memory.Admission
			if c.applyView(); c.engines[0].node.Memory.Admission < admissionBytes {
				t.Error("the drain has lowered the admission watermark, which refuses the jobs that it waits for")
			}
			if drainsFirst {
				c.fillEvenly(2)
			}
			c.runFor(time.Minute)
			c.removeNode(3)
			c.runFor(5 * time.Second)
			for _, e := range c.engines[:3] {
				if count := e.GetLoadReport().RecoveringCount; count != 0 {
					t.Errorf("node %d has %d groups without a master", e.node.Self, count)
				}
			}
		})
	}
}

func TestEmptyNodeAdmitsNothingWhileOthersUseTheReserve(t *testing.T) {
	c := newShardedTestCluster(t, 4, 1, 4<<20, placement.Options{})
	for _, isReserveUsed := range []bool{true, false, true} {
		for _, e := range c.engines[1:] {
			if e.SetExternalBytes(e.node.Memory.Admission); isReserveUsed {
				e.SetExternalBytes(e.node.Memory.Rebuild)
			}
		}
		c.runFor(time.Second)
		c.lock(0, 1, []byte("name"), resource.PR, 0)
		if event := c.exchange()[0]; (event.Status == wire.StatusMemoryLimit) != isReserveUsed {
			t.Errorf("isReserveUsed is %v, and the answer is %+v", isReserveUsed, event)
		}
	}
}

// A stalled user delays the rebuilds, so no node has an excess yet.
func TestSuccessorLeavesRoomForGroupsThatAwaitTheirRebuild(t *testing.T) {
	const nodeCount, nodeIndex = 5, 4
	c := newShardedTestCluster(t, nodeCount, 4, 4<<20, placement.Options{})
	c.fillEvenly(nodeCount - 1)
	firstLoad := c.sumLoad()
	firstLoad.CapBytes += c.view.Members[nodeIndex].CapBytes
	c.stalled = c.engines[0]
	successorIndex := c.replaceNode(nodeIndex)
	c.engines[successorIndex].SetClusterLoad(firstLoad)
	c.removeNode(nodeIndex)
	memory := &c.engines[successorIndex].node.Memory
	if c.advanceTime(time.Second / 2); memory.CanAllocate(0, memory.Admission*9/10-memory.ClusterExcessBytes) {
		t.Errorf("the successor leaves only %d bytes free below its admission watermark %d", memory.ClusterExcessBytes, memory.Admission)
	}
}

func TestConversionsLeaveTheExcessOfOthersFree(t *testing.T) {
	c := newShardedTestCluster(t, 4, 1, 4<<20, placement.Options{})
	c.lock(0, 1, []byte("name"), resource.PR, 0)
	handle := c.expectEvent(wire.EventGranted).Grants[0].Handle
	for _, e := range c.engines[1:] {
		e.SetExternalBytes(e.node.Memory.Rebuild)
	}
	c.exchange()
	c.send(0, wire.Request{Type: wire.RequestConvert, ID: 1, Handle: handle, Mode: resource.EX})
	if event := c.exchange()[0]; event.Status != wire.StatusMemoryLimit {
		t.Errorf("the answer is %+v, expected a refusal", event)
	}
}

func TestEmptyNodeAdmitsOnlyWhatTheOthersLeave(t *testing.T) {
	c := newShardedTestCluster(t, 4, 1, 4<<20, placement.Options{})
	for _, e := range c.engines[1:] {
		e.SetExternalBytes(e.node.Memory.Admission * 4 / 3)
	}
	c.runFor(time.Second)
	c.fill(0, "/shot/a.%06d")
	if bytes, limit := c.engines[0].CountRecordBytes(), 3*c.engines[0].node.CapBytes/100; bytes > limit {
		t.Errorf("the node has admitted %d bytes, expected at most the others' margins of %d", bytes, limit)
	}
}

func TestStaleSummaryRefusesNothingAfterARelease(t *testing.T) {
	c := newShardedTestCluster(t, 3, 1, 4<<20, placement.Options{})
	for _, e := range c.engines {
		e.SetExternalBytes(e.node.Memory.Rebuild)
	}
	c.runFor(time.Second)
	staleLoad := c.sumLoad()
	for _, e := range c.engines {
		e.SetExternalBytes(0)
	}
	c.exchange() // No time passes, so only an announcement can end the excesses.
	c.engines[0].SetClusterLoad(staleLoad)
	c.lock(0, 1, []byte("name"), resource.PR, 0)
	c.expectEvent(wire.EventGranted)
}

// The node's clients lock before any summary shows where its groups have gone.
func TestNodeThatHasLostItsGroupsLeavesTheReserveFree(t *testing.T) {
	const nodeCount, nodeIndex = 5, 4
	for name, loseGroups := range map[string]func(c *testCluster) int{
		"restart": func(c *testCluster) int {
			staleLoad := c.sumLoad()
			staleLoad.CapBytes += c.view.Members[nodeIndex].CapBytes
			successorIndex := c.replaceNode(nodeIndex)
			c.engines[successorIndex].SetClusterLoad(staleLoad)
			c.advanceTime(time.Second)
			c.removeNode(nodeIndex)
			return successorIndex
		},
		"canceled drain": func(c *testCluster) int {
			c.setDraining(nodeIndex, true)
			c.advanceTime(5 * time.Second)
			c.setDraining(nodeIndex, false)
			return nodeIndex
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newShardedTestCluster(t, nodeCount, 4, 4<<20, placement.Options{})
			c.fillEvenly(nodeCount - 1)
			c.fill(loseGroups(c), "/late/a.%06d")
			load, memory := c.sumLoad(), &c.engines[0].node.Memory
			if limitBytes := nodeCount * (memory.Admission + memory.CapBytes/50); load.UsedBytes > limitBytes {
				t.Errorf("the cluster uses %d bytes, expected at most %d", load.UsedBytes, limitBytes)
			}
			c.runFor(15 * time.Second)
			c.expectRecoveryFromLargestMaster()
		})
	}
}

func (c *testCluster) setDraining(nodeIndex int, isDraining bool) {
	c.view.Epoch++
	c.view.Members = slices.Clone(c.view.Members)
	c.view.Members[nodeIndex].Draining = isDraining
	c.applyView()
}

// growLargeGroup locks ranges of one name on the first nodes until its master refuses them.
func (c *testCluster) growLargeGroup(masterIndex int) (standby *Engine) {
	c.lockRange(0, 0, resource.Range{})
	c.exchange()
	c.move("name", masterIndex)
	for id := uint32(1); ; id++ {
		request := wire.Request{Type: wire.RequestLock, ID: id, Name: []byte("name"), Modes: selectWrite(resource.EX)}
		request.Range = &resource.Range{Start: uint64(id), Last: uint64(id)}
		if c.send(int(id%3), request); c.exchange()[0].Type != wire.EventGranted {
			break
		}
	}
	return slices.MaxFunc(slices.Delete(slices.Clone(c.engines), masterIndex, masterIndex+1),
		func(first, second *Engine) int {
			return first.node.Cells.CountReserved() - second.node.Cells.CountReserved()
		})
}

func TestStallOfOtherNodeKeepsStandby(t *testing.T) {
	const capBytes = 8 << 20
	c := newShardedTestCluster(t, 5, 1, capBytes, placement.Options{Disabled: true})
	for _, e := range c.engines {
		e.SetExternalBytes(capBytes / 4)
	}
	standby := c.growLargeGroup(3)
	reservedCount := standby.node.Cells.CountReserved()
	for _, c.stalled = range c.engines[:3] {
		c.runFor(5 * time.Second)
		c.resume()
		c.runFor(time.Second)
	}
	if count := standby.node.Cells.CountReserved(); count < reservedCount || count == 0 {
		t.Errorf("the standby's reservation went from %d to %d cells", reservedCount, count)
	}
}

func TestLargeGroupSurvivesDeathsOfStandbyAndMaster(t *testing.T) {
	c := newShardedTestCluster(t, 16, 1, 8<<20, placement.Options{Disabled: true})
	standby := c.growLargeGroup(3)
	for _, e := range c.engines {
		e.SetExternalBytes(e.node.Memory.Admission - e.node.Memory.GetUsedBytes())
	}
	c.removeNode(int(standby.node.Self) - 1)
	c.runFor(5 * time.Second)
	c.expectRecoveryFromLargestMaster()
}

func TestDrainingNodeOfHalfFullClusterAdmitsLocks(t *testing.T) {
	const capBytes = 4 << 20
	c := newShardedTestCluster(t, 3, 1, capBytes, placement.Options{})
	c.setDraining(2, true)
	for _, e := range c.engines {
		e.SetExternalBytes(capBytes * 45 / 100)
	}
	c.runFor(time.Second)
	c.lock(2, 1, []byte("name"), resource.PR, 0)
	c.expectEvent(wire.EventGranted)
}

func TestSummaryWithoutOwnCapRefusesNothing(t *testing.T) {
	const capBytes = 4 << 20
	c := newTestCluster(t, 2, capBytes, placement.Options{})
	successorIndex := c.replaceNode(1)
	c.engines[successorIndex].SetClusterLoad(view.ClusterLoad{MemberCount: 1, CapBytes: capBytes + 4096, UsedBytes: capBytes / 100})
	c.removeNode(1)
	c.exchange()
	c.lock(successorIndex, 1, []byte("name"), resource.PR, 0)
	c.expectEvent(wire.EventGranted)
}

func TestGroupsReturnPromptlyAfterARestart(t *testing.T) {
	c := newShardedTestCluster(t, 3, 2, 4<<20, placement.Options{})
	for shot := 0; c.sumLoad().UsedBytes < 3*c.engines[0].node.Memory.Admission*8/10; shot++ {
		c.lockFiles(shot%2, 1, wire.Request{Modes: selectWrite(resource.EX)}, 100, func(index int) []byte {
			return fmt.Appendf(nil, "/shot/%d/a.%02d", shot, index)
		})
		c.runFor(time.Millisecond)
	}
	c.replaceNode(2)
	c.advanceTime(time.Second)
	c.removeNode(2)
	c.advanceTime(time.Second / 2)
	for _, e := range c.engines[:2] {
		if memory := &e.node.Memory; memory.GetUsedBytes() > memory.Admission {
			t.Errorf("node %d uses %d bytes, above its admission watermark %d", e.node.Self, memory.GetUsedBytes(), memory.Admission)
		}
	}
}

func TestLargeGroupKeepsAStandbyAfterRestartOfMaster(t *testing.T) {
	c, _ := newFullClusterWithLargeGroup(t, 16)
	c.replaceNode(3)
	c.fillNodes()
	c.finishReplay(3)
	c.expectRecoveryFromLargestMaster()
}

func TestLargeGroupOfSmallClusterKeepsAStandbyAfterRestart(t *testing.T) {
	c, _ := newFullClusterWithLargeGroup(t, 7)
	c.replaceNode(3)
	c.finishReplay(3)
	c.expectRecoveryFromLargestMaster()
}

func TestLargeGroupKeepsAStandbyAfterManyRestarts(t *testing.T) {
	skipUnderRaceDetector(t)
	c, _ := newFullClusterWithLargeGroup(t, 16)
	for range 3 {
		masterIndex := c.findLargestMaster()
		c.replaceNode(masterIndex)
		c.finishReplay(masterIndex)
	}
	c.expectRecoveryFromLargestMaster()
}

func TestLargeGroupKeepsARestartedStandby(t *testing.T) {
	c, standbyIndex := newFullClusterWithLargeGroup(t, 7)
	c.replaceNode(standbyIndex)
	c.finishReplay(standbyIndex)
	c.expectRecoveryFromLargestMaster()
}

// newFullClusterWithLargeGroup has the node with index 3 master the group.
func newFullClusterWithLargeGroup(t *testing.T, nodeCount int) (c *testCluster, standbyIndex int) {
	t.Helper()
	c = newShardedTestCluster(t, nodeCount, 1, 8<<20, placement.Options{Disabled: true})
	standbyIndex = slices.Index(c.engines, c.growLargeGroup(3))
	c.fillNodes()
	return c, standbyIndex
}

// fillNodes takes each node to its admission watermark.
func (c *testCluster) fillNodes() {
	for _, e := range c.engines {
		memory := &e.node.Memory
		e.SetExternalBytes(memory.ExternalBytes + max(memory.Admission-memory.GetUsedBytes(), 0))
	}
}

// finishReplay removes a predecessor, and keeps the cluster full from that moment for 40 s.
func (c *testCluster) finishReplay(predecessorIndex int) {
	c.advanceTime(time.Second)
	c.removeNode(predecessorIndex)
	for range 160 {
		c.fillNodes()
		c.runFor(node.HousekeepingInterval)
	}
	c.fillNodes()
	c.engines[predecessorIndex].node.Memory.MasteredCells = 0 // It must not count as the largest master.
}
