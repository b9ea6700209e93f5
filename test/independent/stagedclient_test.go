package independent

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	stagedPeerCount = 3
	// contentionDuration is the time over which the peers spread their requests, from the first daemon's exit.
	contentionDuration = 1500 * time.Millisecond
	// claimReadCount is a number of remote reads after which a master narrows its claim on a group.
	claimReadCount = 12
)

// staging is the part of clientSettings for the staged clients of one restart fault.
//
// The other clients wait for each answer, so a restart soon blocks all of their loops. Staged clients build holders and
// queues on new names beforehand, one stage for each line of input, and send requests at fixed times during the fault.
// Each owner has an early and a late client, and each peer an early one.
type staging struct {
	Generation    int // distinguishes the names of different faults
	Owners, Peers []int
	QueueLength   int
	// StoresByUnlock has the first peer store the owner's value blocks by an unlock, and not by a down-conversion before it.
	StoresByUnlock bool
}

// actor selects the clients that run a stagedAction on one owner's names.
type actor int

const (
	firstPeer actor = iota
	secondPeer
	thirdPeer
	earlyOwner
	lateOwner
	everyEarlyOwner
)

// stagedNames are the resources of one owner. The node that locks a group first is its master.
type stagedNames struct {
	// The owner masters these groups of one name each, and holds them in EX and PR.
	exclusive, shared []string
	// Four frames of each sequence: the owner masters it with the first, peers read two, and the owner writes the last.
	anchors, read, readWithValue, written []string
	// One directory, which filling makes too large for one group. The owner waits to convert the others.
	converted, filling []string
	// Queues, with the owner and the first peer as master.
	ownerQueue, peerQueue []string
	// Value blocks that only the owner's NL lock retains, with the owner and the first peer as master.
	ownerValues, peerValues []string
	// The first peer masters these files and byte ranges, and the owner releases them while it has no daemon.
	releasedFiles, releasedRanges, peerRanges []string
}

func (s *staging) listNames(owner int) stagedNames {
	prefix := fmt.Sprintf("/staged/%d/%d/", s.Generation, owner)
	list := func(format string, count int) (names []string) {
		for index := range count {
			names = append(names, prefix+fmt.Sprintf(format, index))
		}
		return names
	}
	var directory []string
	for index := range 1070 {
		directory = append(directory, prefix+"large/"+replaceDigits(strconv.Itoa(index)))
	}
	return stagedNames{
		exclusive: list("exclusive/%d/file", 150), shared: list("shared/%d/file", 600),
		anchors: list("sequence/%d/frame.1000.exr", 16), read: list("sequence/%d/frame.1001.exr", 16),
		readWithValue: list("sequence/%d/frame.1002.exr", 12), written: list("sequence/%d/frame.1003.exr", 16),
		converted: directory[:40], filling: directory[40:],
		ownerQueue: list("owner-queue/%d/file", 4), peerQueue: list("peer-queue/%d/file", 1),
		ownerValues: list("owner-value/%d/file", 8), peerValues: list("peer-value/%d/file", 4),
		releasedFiles: list("released/%d/file", 4), releasedRanges: list("range/%d/file$1", 4), peerRanges: list("range/%d/file$0", 4),
	}
}

type stagedAction struct {
	actor actor
	run   func(*worker, stagedNames)
}

var setupStages = [][]stagedAction{
	{
		{earlyOwner, func(w *worker, n stagedNames) { w.holdLocks(event{Mode: "PR"}, n.shared, n.anchors) }},
		{lateOwner, func(w *worker, n stagedNames) {
			w.holdLocks(event{Mode: "EX"}, n.exclusive)
			w.holdLocks(event{Mode: "NL"}, n.ownerQueue, n.ownerValues)
			w.holdLocks(event{Mode: "PR"}, n.converted)
			w.startWaiters(n.converted, w.lockAndConvert)
		}},
		{firstPeer, func(w *worker, n stagedNames) {
			w.holdLocks(event{Mode: "EX"}, n.peerQueue, n.peerRanges)
			w.holdLocks(event{Mode: "NL"}, n.releasedFiles)
			runForEach(n.releasedFiles, w.buildLockCycle(event{Mode: "EX", WithValue: true}))
			w.holdLocksUntil(w.stageStarts[2], event{Mode: "EX", WithValue: true}, n.peerValues)
			runForEach(n.peerValues, w.pinGroup)
		}},
	},
	{
		{earlyOwner, func(w *worker, n stagedNames) {
			w.holdLocks(event{Mode: "PR"}, n.filling)
			w.holdLocks(event{Mode: "NL"}, n.peerValues)
			w.holdLocksUntil(w.contentionStart, event{Mode: "PW", WithValue: true}, n.releasedFiles)
			w.holdLocksUntil(w.contentionStart, event{Mode: "EX"}, n.releasedRanges)
		}},
		{firstPeer, func(w *worker, n stagedNames) {
			w.holdLocks(event{Mode: "EX"}, n.ownerQueue)
			w.holdLocksAndCall(w.contentionStart, event{Mode: "EX", WithValue: true}, n.ownerValues, func(held *heldLock) bool {
				return (w.Staging.StoresByUnlock || w.convertLock(held, "PR", false, 0)) && w.releaseLock(held)
			})
		}},
		{secondPeer, func(w *worker, n stagedNames) {
			for range claimReadCount {
				runForEach(n.read, w.buildLockCycle(event{Mode: "PR"}))
			}
		}},
	},
	{
		{secondPeer, (*worker).startWriters},
		{thirdPeer, func(w *worker, n stagedNames) {
			runForEach(n.readWithValue, w.buildLockCycle(event{Mode: "PR", WithValue: true}))
		}},
	},
	{
		{lateOwner, func(w *worker, n stagedNames) { w.holdLocks(event{Mode: "EX"}, n.written) }},
		{everyEarlyOwner, func(w *worker, n stagedNames) {
			names := slices.Concat(slices.Repeat(n.ownerQueue, shortQueueLength), slices.Repeat(n.peerQueue, w.Staging.QueueLength))
			w.startWaiters(names, w.buildLockCycle(event{Mode: "PR", Async: true}))
		}},
	},
	{{thirdPeer, (*worker).startWriters}},
}

// contentionStage does not wait for any answer.
var contentionStage = []stagedAction{
	{firstPeer, func(w *worker, n stagedNames) {
		w.startAtIntervals(n.exclusive, w.buildLockCycle(event{Mode: "EX"}))
		for _, name := range n.releasedFiles {
			w.group.Go(func() { w.tryUntilGranted(event{Resource: name, Mode: "EX", WithValue: true}) })
		}
		for _, name := range n.releasedRanges {
			w.group.Go(func() { w.tryUntilGranted(event{Resource: name, Mode: "EX"}) })
		}
	}},
	{secondPeer, func(w *worker, n stagedNames) {
		w.group.Go(func() { runForEach(n.written, w.buildLockCycle(event{Mode: "PR"})) })
	}},
	{thirdPeer, func(w *worker, n stagedNames) { w.startAtIntervals(n.shared, w.lockAndConvert) }},
}

// verificationStage runs once all nodes are active again.
var verificationStage = []stagedAction{
	{secondPeer, func(w *worker, n stagedNames) {
		var calls []event
		for _, name := range slices.Concat(n.exclusive, n.shared, n.anchors, n.written, n.converted, n.filling) {
			calls = append(calls, event{Resource: name})
		}
		w.probeLocks(calls)
	}},
	{firstPeer, func(w *worker, n stagedNames) {
		runForEach(n.ownerValues, w.buildLockCycle(event{Mode: "PR", WithValue: true, Retained: true}))
		runForEach(n.peerValues, w.buildLockCycle(event{Mode: "PR", WithValue: true, Retained: true, Master: w.Node}))
		for _, name := range n.peerValues {
			_ = w.client.UnpinGroup(context.Background(), parseResource(name)) // The pin may have ended with its node's daemon.
		}
	}},
}

// prepareStages sets runNextStage.
func (w *worker) prepareStages() {
	stages := append(slices.Clone(setupStages), contentionStage, verificationStage)
	for range stages {
		w.stageStarts = append(w.stageStarts, make(chan struct{}))
	}
	w.contentionStart = w.stageStarts[len(setupStages)]
	index := 0
	w.runNextStage = func() {
		close(w.stageStarts[index])
		for _, action := range stages[index] {
			for _, owner := range w.Staging.Owners {
				if w.isActor(action.actor, owner) {
					action.run(w, w.Staging.listNames(owner))
				}
			}
		}
		index++
	}
}

func (w *worker) isActor(selected actor, owner int) bool {
	switch selected {
	case earlyOwner:
		return w.Node == owner && w.Interface == "early"
	case lateOwner:
		return w.Node == owner && w.Interface == "late"
	case everyEarlyOwner:
		return slices.Contains(w.Staging.Owners, w.Node) && w.Interface == "early"
	default:
		return w.Node == w.Staging.Peers[selected]
	}
}

// runForEach calls operation for all names concurrently, and waits for the calls.
func runForEach(names []string, operation func(name string)) {
	var group sync.WaitGroup
	for _, name := range names {
		group.Go(func() { operation(name) })
	}
	group.Wait()
}

// acquireStagedLock repeats a request that is refused for memory. It returns nil once the worker has stopped.
func (w *worker) acquireStagedLock(call event, name string) *heldLock {
	call.Resource = name
	for ; w.stopped.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if held := w.acquireLock(call, 0); held != nil {
			return held
		}
	}
	return nil
}

// holdLocks returns after the grants, and holds the locks until the worker stops.
func (w *worker) holdLocks(call event, names ...[]string) {
	w.holdLocksUntil(nil, call, slices.Concat(names...))
}

// holdLocksUntil is holdLocks, which also releases the locks when end is closed.
func (w *worker) holdLocksUntil(end <-chan struct{}, call event, names []string) {
	w.holdLocksAndCall(end, call, names, w.releaseLock)
}

// holdLocksAndCall is holdLocksUntil, with release in place of releaseLock.
func (w *worker) holdLocksAndCall(end <-chan struct{}, call event, names []string, release func(*heldLock) bool) {
	runForEach(names, func(name string) {
		if held := w.acquireStagedLock(call, name); held != nil {
			w.group.Go(func() {
				select {
				case <-end:
				case <-w.stopped.Done():
				}
				release(held)
			})
		}
	})
}

// buildLockCycle returns a function that locks a name as in call, and releases it.
func (w *worker) buildLockCycle(call event) func(name string) {
	return func(name string) {
		if held := w.acquireStagedLock(call, name); held != nil {
			w.releaseLock(held)
		}
	}
}

// lockAndConvert converts PR to EX as soon as it is granted, and releases that.
func (w *worker) lockAndConvert(name string) {
	if held := w.acquireStagedLock(event{Mode: "PR"}, name); held != nil && w.convertLock(held, "EX", false, 0) {
		w.releaseLock(held)
	}
}

func (w *worker) tryUntilGranted(call event) {
	call.Try = true
	for ; w.stopped.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if held := w.acquireLock(call, 0); held != nil {
			w.releaseLock(held)
			return
		}
	}
}

// pinGroup repeats a pin that fails, as it may during a move of the group.
func (w *worker) pinGroup(name string) {
	for w.client.PinGroup(w.stopped, parseResource(name), uint32(w.Node)) != nil && w.stopped.Err() == nil {
		time.Sleep(100 * time.Millisecond)
	}
}

// startWaiters starts operation for each name, and returns once as many tickets have arrived.
func (w *worker) startWaiters(names []string, operation func(name string)) {
	expectedCount := w.ticketCount.Load() + int64(len(names))
	for _, name := range names {
		w.group.Go(func() { operation(name) })
	}
	for w.ticketCount.Load() < expectedCount && w.stopped.Err() == nil {
		time.Sleep(5 * time.Millisecond)
	}
}

// startWriters adds an EX waiter to each queue.
func (w *worker) startWriters(n stagedNames) {
	w.startWaiters(slices.Concat(n.ownerQueue, n.peerQueue), w.buildLockCycle(event{Mode: "EX"}))
}

// startAtIntervals starts operation for one name after another during contentionDuration.
func (w *worker) startAtIntervals(names []string, operation func(name string)) {
	for index, name := range names {
		w.group.Go(func() {
			select {
			case <-time.After(contentionDuration * time.Duration(index) / time.Duration(len(names))):
				operation(name)
			case <-w.stopped.Done():
			}
		})
	}
}
