package engine

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// lineCollector describes each listed lock. A request's wait time in nanoseconds is its ID.
type lineCollector []string

func (*lineCollector) GetWaitTime(_ SessionID, id uint32) time.Duration { return time.Duration(id) }
func (*lineCollector) IsVisible(SessionID) bool                         { return true }
func (*lineCollector) CountLock(bool, time.Duration) bool               { return true }

func (c *lineCollector) AddLock(lock *wire.ListedLock) {
	line := fmt.Sprintf("%s %s %v %v", lock.Lockspace, lock.Name, lock.Kind, lock.Mode)
	if lock.Range != nil {
		line += fmt.Sprintf(" %d-%d", lock.Range.Start, lock.Range.Last)
	}
	if lock.IsWaiting {
		line += fmt.Sprintf(" request %d", lock.Age)
	}
	*c = append(*c, line)
}

// listLocks returns the sorted lines of a listing, and calls afterStep between its steps.
func (c *testCluster) listLocks(nodeIndex int, filter wire.LockFilter, afterStep func()) []string {
	var lines lineCollector
	for cursor, listed := 0, c.engines[nodeIndex]; ; afterStep() {
		c.checkStep(listed, func() { cursor = listed.ListLocks(cursor, &filter, &lines) })
		if cursor == 0 {
			return slices.Sorted(slices.Values(lines))
		}
	}
}

func (c *testCluster) expectListing(nodeIndex int, filter wire.LockFilter, expected ...string) {
	c.t.Helper()
	slices.Sort(expected)
	if actual := c.listLocks(nodeIndex, filter, func() {}); !slices.Equal(actual, expected) {
		c.t.Errorf("filter %+v lists %d locks, expected %d: %.2000s", filter, len(actual), len(expected),
			strings.Join(actual, "; "))
	}
}

func TestListingRebuildsNamesOfEveryShape(t *testing.T) {
	c := newTestCluster(t, 2, 64<<20, firstNodeMasters)
	names := []string{"a", "/", "/a", "00", "/s/", "/s/f.1007.exr", "/s/\xff\x00", "/s/" + strings.Repeat("x", 4000)}
	for index := range 5000 { // These fill a fragment and reach its children.
		names = append(names, fmt.Sprintf("/s/large/v%dx.nk", index))
	}
	var expected []string
	for _, name := range names {
		c.lock(1, 1, []byte(name), resource.PR, 0)
		c.send(1, wire.Request{
			Type: wire.RequestLock, ID: 2, Name: []byte(name), Modes: selectWrite(resource.EX),
			Range: &resource.Range{Start: 3, Last: 9},
		})
		c.expectEvents(wire.EventGranted, 2)
		expected = append(expected, "default "+name+" write PR", "default "+name+" write EX 3-9")
	}
	c.expectListing(0, wire.LockFilter{})
	c.expectListing(1, wire.LockFilter{Directories: [][]byte{[]byte("/s/large/")}}, expected[2*8:]...)
	c.expectListing(1, wire.LockFilter{}, expected...)
}

func TestListingShowsEachStateAndAppliesFilters(t *testing.T) {
	c := newTestCluster(t, 2, 4<<20, firstNodeMasters)
	c.lock(0, 1, []byte("/d/busy"), resource.PR, 0)
	c.expectEvents(wire.EventGranted, 1)
	c.lock(1, 1, []byte("/d/busy"), resource.PR, 0)
	handle := c.expectEvent(wire.EventGranted).Grants[0].Handle
	c.send(1, wire.Request{Type: wire.RequestConvert, ID: 2, Handle: handle, Mode: resource.EX})
	modes := [...]resource.Mode{resource.CR, resource.PW, resource.CW}
	c.send(1, wire.Request{Type: wire.RequestLock, ID: 3, Name: []byte("/d/busy"), Modes: modes})
	other, _ := c.engines[1].OpenSession(77, "")
	c.engines[1].HandleRequest(other, &wire.Request{
		Type: wire.RequestLock, Lockspace: []byte("show"), Name: []byte("/dd/x"), Modes: selectWrite(resource.NL),
	})
	c.expectEvents(wire.EventGranted, 1)
	c.engines[1].SetLease(0)

	waiters := []string{
		"default /d/busy write EX request 2", "default /d/busy write PW request 3", "default /d/busy open CW request 3",
	}
	all := append([]string{"default /d/busy write PR", "default /d/busy meta CR"}, waiters...)
	c.expectListing(1, wire.LockFilter{IsWaitingOnly: true}, waiters...)
	c.expectListing(1, wire.LockFilter{Lockspace: []byte("default")}, all...)
	c.expectListing(1, wire.LockFilter{Directories: [][]byte{[]byte("/e/"), []byte("/d/")}}, all...)
	c.expectListing(1, wire.LockFilter{Kind: new(resource.Meta)}, "default /d/busy meta CR")
	c.expectListing(1, wire.LockFilter{PID: 77}, "show /dd/x write NL")
	c.engines[1].CloseSession(other)
	c.expectListing(1, wire.LockFilter{PID: 77})
}

func TestListingIncludesDelegatedLocksButNotTheDelegation(t *testing.T) {
	c := newTestCluster(t, 2, 4<<20, firstNodeMasters)
	var expected []string
	for c.engines[1].CountDelegatedGrants() == 0 {
		c.lock(1, 1, []byte("/d/f.1001.exr"), resource.PR, wire.FlagAllowDelegation)
		c.advanceTime(time.Millisecond)
		expected = append(expected, "default /d/f.1001.exr write PR")
		if len(expected) > 1000 {
			t.Fatal("1000 reads got no delegation")
		}
	}
	c.expectListing(1, wire.LockFilter{}, expected...)
}

func TestListingVisitsEachRetainedLockOnceWhileOthersChange(t *testing.T) {
	const lockCount = 60_000 // One step over all of them would exceed maxStepWork.
	c := newTestCluster(t, 1, 64<<20, placement.Options{})
	var expected []string
	var handles []uint32
	lockTemporary := func() {
		c.lock(0, 1, fmt.Appendf(nil, "/temporary/%07d", len(handles)), resource.PR, 0)
		handles = append(handles, c.expectEvent(wire.EventGranted).Grants[0].Handle)
	}
	for index := range lockCount / 2 {
		c.lock(0, 1, fmt.Appendf(nil, "/retained/%07d", index), resource.PR, 0)
		c.expectEvent(wire.EventGranted)
		expected = append(expected, fmt.Sprintf("default /retained/%07d write PR", index))
		lockTemporary()
	}
	actual := c.listLocks(0, wire.LockFilter{}, func() {
		for range 20 {
			c.unlock(0, handles[0])
			handles = handles[1:]
			lockTemporary()
		}
	})
	actual = slices.DeleteFunc(actual, func(line string) bool { return strings.Contains(line, "/temporary/") })
	if !slices.Equal(actual, expected) {
		t.Errorf("the listing has %d retained locks, expected each of %d once", len(actual), len(expected))
	}
}
