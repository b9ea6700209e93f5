package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/delegation"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// acquireDelegation makes an engine a delegate of the group of name.
func (c *testCluster) acquireDelegation(nodeIndex int, name string) {
	c.t.Helper()
	const maxAttemptCount = 1000
	previousCount := c.engines[nodeIndex].CountDelegatedGrants()
	for range maxAttemptCount {
		c.lock(nodeIndex, 0, []byte(name), resource.PR, wire.FlagAllowDelegation)
		c.unlock(nodeIndex, c.expectEvent(wire.EventGranted).Grants[0].Handle)
		c.exchange()
		if c.engines[nodeIndex].CountDelegatedGrants() > previousCount {
			return
		}
	}
	c.t.Fatalf("none of %d requests for %q was granted by the delegate", maxAttemptCount, name)
}

func TestDelegationResumesAfterDump(t *testing.T) {
	c := newTestCluster(t, 2, 16<<20, firstNodeMasters)
	c.acquireDelegation(1, "name")
	c.engines[0].DumpLocks(nil, []byte("name"), resource.Write, func(wire.LockDump, error) {})
	c.advanceTime(time.Second)
	c.acquireDelegation(1, "name")
}

func TestDelegationResumesAfterWriteBurst(t *testing.T) {
	c := newTestCluster(t, 2, 16<<20, firstNodeMasters)
	c.acquireDelegation(1, "f.99")
	for index := range 5 {
		c.lock(0, 0, fmt.Appendf(nil, "f.%02d", index), resource.EX, 0)
		c.unlock(0, c.expectEvent(wire.EventGranted).Grants[0].Handle)
	}
	c.advanceTime(5 * time.Second)
	c.acquireDelegation(1, "f.99")
}

func TestCanceledParkedRequestsAreFreed(t *testing.T) {
	c := newTestCluster(t, 3, 16<<20, firstNodeMasters)
	c.acquireDelegation(1, "name")
	c.lock(0, 1, []byte("unrelated"), resource.NL, 0) // a lookup would wait until the shard's backup, which is about to stall, is a suspect
	c.lock(2, 1, []byte("name"), resource.NL, 0)
	c.expectEvents(wire.EventGranted, 2)
	c.stalled = c.engines[1]
	for range 25_000 {
		c.lock(2, 1, []byte("name"), resource.EX, 0)
		c.send(2, wire.Request{Type: wire.RequestCancel, ID: 1})
		c.expectEvent(wire.EventFailed)
	}
	c.lock(0, 1, []byte("unrelated"), resource.EX, 0)
	c.expectEvent(wire.EventGranted)
}

func TestDelegatedLocksRespectGroupLimit(t *testing.T) {
	for _, trigger := range []string{"dump", "death"} {
		t.Run(trigger, func(t *testing.T) {
			const nodeCount, lockCount = 12, 60_000
			c := newTestCluster(t, nodeCount, 16<<20, placement.Options{Disabled: true})
			c.move("name", 1)
			c.move("unrelated", 1)
			c.lock(1, 1, []byte("unrelated"), resource.PR, 0)
			c.exchange()
			for nodeIndex := 2; nodeIndex < nodeCount; nodeIndex++ {
				c.acquireDelegation(nodeIndex, "name")
			}
			for nodeIndex := 2; nodeIndex < nodeCount; nodeIndex++ {
				for id := range lockCount {
					c.lock(nodeIndex, id, []byte("name"), resource.PR, wire.FlagAllowDelegation)
				}
				c.exchange()
			}
			name := "unrelated"
			if trigger == "dump" {
				c.engines[0].DumpLocks(nil, []byte("name"), resource.Write, func(wire.LockDump, error) {})
			} else {
				c.removeNode(1)
			}
			c.advanceTime(31 * time.Second)
			if count := c.engines[0].GetLoadReport().UnmasteredCount; count != 0 {
				t.Fatalf("%d groups are unmastered", count)
			}
			c.lock(0, 1, []byte(name), resource.PR, 0)
			c.expectEvent(wire.EventGranted)
		})
	}
}

func TestDelegatedFragmentStillSplits(t *testing.T) {
	const nodeCount = 97
	c := newTestCluster(t, nodeCount, 256<<20, firstNodeMasters)
	formatName := func(index int) []byte { return fmt.Appendf(nil, "/textures/t%xz.tx", index) }
	for nodeIndex := 1; nodeIndex < nodeCount; nodeIndex++ {
		c.acquireDelegation(nodeIndex, "/textures/a")
		for index := range 256 {
			c.lock(nodeIndex, index, formatName(nodeIndex*256+index), resource.PR, wire.FlagAllowDelegation)
		}
		c.expectEvents(wire.EventGranted, 256)
	}
	for index := range 100_000 {
		c.lock(1, index, formatName(1<<20+index), resource.PR, 0)
	}
	c.expectEvents(wire.EventGranted, 100_000)
	c.advanceTime(3 * time.Second) // those requests have recalled the whole kind
	c.acquireDelegation(1, string(formatName(256)))
}

func TestSequenceRisesWhileDeadDelegateIsPurged(t *testing.T) {
	c := newTestCluster(t, 3, 256<<20, firstNodeMasters)
	formatName := func(index int) []byte { return fmt.Appendf(nil, "/d/t%xz", index) }
	var handles []uint32
	for index := 0; c.engines[0].master.Counters.GroupCount < 2; index++ {
		c.lock(1, 0, formatName(index), resource.PR, 0)
		handles = append(handles, c.expectEvent(wire.EventGranted).Grants[0].Handle)
	}
	childName := formatName(len(handles) - 1)
	for index := range 50_000 { // separates the seal lock from the delegation lock in the arena
		c.lock(2, index, fmt.Appendf(nil, "%07d", index), resource.PR, 0)
	}
	c.exchange()
	c.acquireDelegation(1, string(formatName(0)))
	for _, handle := range handles {
		c.unlock(1, handle)
	}
	c.lock(1, 0, childName, resource.EX, 0)
	written := c.expectEvent(wire.EventGranted).Grants[0].Sequence
	c.removeNode(1)
	for range 5 {
		c.engines[0].Run()
	}
	c.lock(0, 0, childName, resource.PR, wire.FlagAllowDelegation)
	if sequence := c.expectEvent(wire.EventGranted).Grants[0].Sequence; sequence <= written {
		t.Errorf("PR has sequence number %#x after EX had %#x", sequence, written)
	}
}

func TestRecallDoesNotWaitForALazyConfirmation(t *testing.T) {
	c := newTestCluster(t, 2, 16<<20, firstNodeMasters)
	c.acquireDelegation(1, "name")
	c.lock(1, 0, []byte("name"), resource.PR, wire.FlagAllowDelegation)
	handle := c.expectEvent(wire.EventGranted).Grants[0].Handle
	c.lock(0, 0, []byte("name"), resource.EX, 0)
	c.engines[0].Run()
	c.transfer(c.engines[0], c.engines[1]) // the recall, which starts the registration
	c.transfer(c.engines[1], c.engines[0])
	c.engines[0].TakeReadyPeers()
	c.unlock(1, handle)
	c.transfer(c.engines[0], c.engines[1]) // the registration's confirmation, which the release has replaced
	c.expectEvent(wire.EventGranted)
}

func TestDelegationOfUnusedResourcesEnds(t *testing.T) {
	c := newTestCluster(t, 3, 16<<20, firstNodeMasters)
	for index := range 100 {
		c.acquireDelegation(1, fmt.Sprintf("f.%02d", index))
	}
	for range 60 {
		c.acquireDelegation(1, "f.00")
		c.advanceTime(time.Second)
	}
	c.lock(2, 0, []byte("f.51"), resource.NL, 0) // a lookup would wait until the shard's backup is a suspect
	c.expectEvent(wire.EventGranted)
	c.stalled = c.engines[1]
	c.lock(2, 0, []byte("f.50"), resource.EX, 0)
	c.expectEvent(wire.EventGranted)
}

func TestScanDelegatesFewResources(t *testing.T) {
	const directoryCount, frameCount = 200, 100
	c := newTestCluster(t, 2, 256<<20, firstNodeMasters)
	formatName := func(index int) []byte {
		return fmt.Appendf(nil, "/shot%xz/f.%02d", index/frameCount, index*37%frameCount) // an order without read-ahead
	}
	for index := range directoryCount * frameCount {
		c.lock(1, 0, formatName(index), resource.PR, wire.FlagAllowDelegation)
		c.unlock(1, c.expectEvent(wire.EventGranted).Grants[0].Handle)
	}
	c.acquireDelegation(1, "/hot") // repeated reads are delegated although the scan has used up the burst
	c.stalled = c.engines[1]
	for index := range directoryCount * frameCount {
		c.lock(0, index, formatName(index), resource.EX, 0)
	}
	recalledCount := directoryCount*frameCount - len(c.exchange())
	if recalledCount == 0 || recalledCount > delegation.FirstReadBurst {
		t.Errorf("%d writers wait for a recall, expected 1 to %d", recalledCount, delegation.FirstReadBurst)
	}
	c.resume()
	c.expectEvents(wire.EventGranted, recalledCount)
}
