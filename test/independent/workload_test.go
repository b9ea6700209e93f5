package independent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// listResources returns count names, of which each two share a group.
func listResources(prefix string, count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("/%s/frame.%d.exr", prefix, 1000+50*index))
	}
	return names
}

var (
	hotResources     = listResources("hot", 4)     // every mode, conversions and value blocks
	sparseResources  = listResources("sparse", 12) // mostly free, so that a false ErrWouldBlock has no possible cause
	commonResources  = listResources("common", 3)  // used through every interface
	assetResources   = listResources("asset", 6)   // mostly read, with AllowDelegation
	cancelResources  = listResources("cancel", 1)
	fileResources    = listResources("file", 3)
	setResources     = listResources("set", 6)     // taken together, in any order
	orderedResources = listResources("ordered", 4) // owners lock in ascending order, so no request may be a victim
	cyclicResources  = []string{"/cyclic/left", "/cyclic/right"}
	// An owner locks one resource of a ring and then the next, so each cycle has as many owners as the ring has resources.
	ringResources   = [][]string{listResources("ring-three", 3), listResources("ring-four", 4)}
	demoteResources = listResources("demote", 1) // conversions with DemoteOnDeadlock
	cachedResources = listResources("cached", 3) // held until a blocking notification arrives
	// Names of other resources in a second lockspace, which must not conflict with them.
	lockspaceResources = []string{hotResources[0] + "@other", cachedResources[0] + "@other"}

	// A migration repeats the blocking notifications, and would hide a missing one. So the last cached resource is not moved.
	movedResources = slices.Concat(allResources[:len(allResources)-1], lockspaceResources)
	allResources   = slices.Concat(hotResources, sparseResources, commonResources, cancelResources, fileResources, setResources, orderedResources, cyclicResources,
		slices.Concat(ringResources...), assetResources, demoteResources, cachedResources)
)

// formatResidentResource names the lock that a node's client holds in EX for its whole life.
func formatResidentResource(clientInterface string, node int) string {
	return fmt.Sprintf("/resident/%s/node%d/lock", clientInterface, node)
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// drawWait returns a try-lock, a short timeout or, most often, neither.
func drawWait(random *rand.Rand) (isTry bool, timeout time.Duration) {
	switch random.IntN(8) {
	case 0:
		return true, 0
	case 1:
		return false, drawDuration(random, 10*time.Millisecond)
	}
	return false, 0
}

func (w *worker) startGoLoops() {
	w.startResident(w.holdResidentLocks)
	for range 3 {
		w.startLoop(40*time.Millisecond, w.useHotResource)
	}
	w.startLoop(60*time.Millisecond, w.convertWithDemotion)
	w.startNotifiedLoops()
	w.watchMembership()
	w.startLoop(40*time.Millisecond, func(random *rand.Rand) { w.lockAndRelease(random, sparseResources, true) })
	w.startLoop(200*time.Millisecond, func(random *rand.Rand) { w.lockAndRelease(random, lockspaceResources, true) })
	w.startLoop(80*time.Millisecond, func(random *rand.Rand) { w.lockAndRelease(random, commonResources, false) })
	w.startLoop(40*time.Millisecond, w.probeResidentLock)
	w.startLoop(80*time.Millisecond, w.lockFile)
	w.startLoop(20*time.Millisecond, w.useAsset)
	w.startOwnerLoops()
	if stride := w.NodeCount / baseNodeCount; w.HasSets && w.Node%stride == 0 { // as in startOwnerLoops
		w.startLoop(100*time.Millisecond/time.Duration(stride), w.lockSet)
	}
	isCancellationConfirmed := true
	w.startLoop(30*time.Millisecond, func(random *rand.Rand) { isCancellationConfirmed = w.cancelRequest(random, isCancellationConfirmed) })
	if w.HasChurn {
		w.startLoop(40*time.Millisecond, func(*rand.Rand) {
			locks, _ := w.lockNewNames(100)
			for _, lock := range locks {
				_ = lock.UnlockAsync() // It fails only if the connection has ended.
			}
		})
	}
}

// startOwnerLoops runs on about five nodes of any cluster, at one rate. Its holds are
// long, so the queues of more nodes would by themselves last longer than resumptionLimit.
func (w *worker) startOwnerLoops() {
	stride := w.NodeCount / baseNodeCount
	if w.Node%stride != 0 {
		return
	}
	w.startLoop(300*time.Millisecond/time.Duration(stride), func(random *rand.Rand) {
		index := random.IntN(len(orderedResources) - 1)
		// The hold may exceed deadlock_timeout, so that waiters start searches.
		w.lockPair(random, 1, "EX", orderedResources[index], drawElement(random, orderedResources[index+1:]), 150*time.Millisecond)
	})
	w.startLoop(400*time.Millisecond/time.Duration(stride), func(random *rand.Rand) {
		index := random.IntN(2)
		w.lockPair(random, 2, "EX", cyclicResources[index], cyclicResources[1-index], 40*time.Millisecond)
	})
	for ringIndex, ring := range ringResources {
		w.startLoop(100*time.Millisecond/time.Duration(stride), func(random *rand.Rand) {
			// Neighboring nodes start at neighboring resources, which makes a cycle likely.
			index, mode := (w.Node/stride+random.IntN(2))%len(ring), drawElement(random, []string{"PR", "EX"})
			w.lockPair(random, uint32(3+ringIndex), mode, ring[index], ring[(index+1)%len(ring)], 200*time.Millisecond)
		})
	}
}

// holdResidentLocks holds the node's resident lock, and the NL locks that retain the value blocks.
// It keeps writing for ExitDelay after the connection has ended, like an application that ignores Lost.
func (w *worker) holdResidentLocks(onAnswered func()) {
	calls := []event{{Resource: formatResidentResource("go", w.Node), Mode: "EX"}}
	for _, resource := range hotResources {
		calls = append(calls, event{Resource: resource, Mode: "NL", WithValue: true})
	}
	var locks []*heldLock
	for _, call := range calls {
		if held := w.acquireLock(call, 0); held != nil {
			locks = append(locks, held)
		}
	}
	onAnswered()
	useLocks := func() {
		for _, held := range locks {
			w.useLock(held)
		}
		time.Sleep(time.Duration(w.NodeCount/baseNodeCount) * 50 * time.Millisecond)
	}
	for w.stopped.Err() == nil {
		useLocks()
	}
	for exitTime := time.Now().Add(w.ExitDelay); w.client.Err() != nil && time.Now().Before(exitTime); {
		useLocks()
	}
	for _, held := range locks {
		w.releaseLock(held)
	}
}

func (w *worker) useHotResource(random *rand.Rand) {
	isTry, timeout := drawWait(random)
	call := event{Resource: drawElement(random, hotResources), Mode: drawMode(random), Try: isTry, WithValue: true, Async: random.IntN(3) == 0}
	held := w.acquireWithNotifications(call, timeout, drawElement(random, []func(event){nil, func(event) {}}))
	if held == nil {
		return
	}
	sleepRandomly(random, 8*time.Millisecond)
	for random.IntN(3) == 0 {
		mode := drawMode(random)
		isTry, timeout = drawWait(random)
		if mode != held.call.Mode && !w.convertLock(held, mode, isTry, timeout) {
			return
		}
		sleepRandomly(random, 4*time.Millisecond)
	}
	w.releaseLock(held)
}

// convertWithDemotion converts a shared lock up, which would deadlock whenever another holder does too.
func (w *worker) convertWithDemotion(random *rand.Rand) {
	modes := drawElement(random, [][2]string{{"PR", "EX"}, {"PR", "PW"}, {"PR", "CW"}, {"CR", "EX"}, {"CW", "PR"}})
	held := w.acquireLock(event{Resource: demoteResources[0], Mode: modes[0], Async: random.IntN(3) == 0}, 0)
	if held == nil {
		return
	}
	sleepRandomly(random, 20*time.Millisecond)
	if _, timeout := drawWait(random); w.convertLock(held, modes[1], false, timeout) {
		sleepRandomly(random, 4*time.Millisecond)
		w.releaseLock(held)
	}
}

// watchMembership records the changes of membership until the worker stops.
func (w *worker) watchMembership() {
	w.group.Go(func() {
		changes, err := w.client.WatchMembership(w.stopped)
		if err != nil {
			return // The worker or its connection has ended.
		}
		for change := range changes {
			detail := fmt.Sprintf("node %d incarnation %d %s", change.Node, change.Incarnation, change.Type)
			w.recordEvent(event{Type: eventMember, Client: w.Name, Count: int(change.Epoch), Detail: detail})
		}
	})
}

func (w *worker) lockAndRelease(random *rand.Rand, resources []string, isTry bool) {
	if held := w.acquireLock(event{Resource: drawElement(random, resources), Mode: drawMode(random), Try: isTry, Async: random.IntN(3) == 0}, 0); held != nil {
		sleepRandomly(random, 4*time.Millisecond)
		w.releaseLock(held)
	}
}

// useAsset leaves out AllowDelegation rarely enough that the groups are delegated, and each such request recalls them.
func (w *worker) useAsset(random *rand.Rand) {
	const requestsPerRecall = 100
	isTry, timeout := drawWait(random)
	call := event{Resource: drawElement(random, assetResources), Mode: drawMode(random), Try: isTry}
	if random.IntN(requestsPerRecall) != 0 {
		call.Mode, call.Delegable = drawElement(random, []string{"NL", "CR", "PR", "PR"}), true
	}
	if held := w.acquireLock(call, timeout); held != nil {
		sleepRandomly(random, 10*time.Millisecond)
		w.releaseLock(held)
	}
}

func (w *worker) drawOtherNode(random *rand.Rand) int {
	return 1 + (w.Node+random.IntN(w.NodeCount-1))%w.NodeCount
}

// probeResidentLock tries another node's resident lock, and so gets it as soon as it is wrongly released.
func (w *worker) probeResidentLock(random *rand.Rand) {
	node := w.drawOtherNode(random)
	resource := formatResidentResource(drawElement(random, listResidentInterfaces()), node)
	if held := w.acquireLock(event{Resource: resource, Mode: "EX", Try: true}, 0); held != nil {
		w.releaseLock(held)
	}
}

// lockPair takes first in firstMode, and then second in EX.
func (w *worker) lockPair(random *rand.Rand, owner uint32, firstMode, first, second string, maximumHold time.Duration) {
	outer := w.acquireLock(event{Resource: first, Mode: firstMode}, 0, loftlock.WithOwner(owner))
	if outer == nil {
		return
	}
	defer w.releaseLock(outer)
	sleepRandomly(random, maximumHold)
	if inner := w.acquireLock(event{Resource: second, Mode: "EX", Holding: first}, 0, loftlock.WithOwner(owner)); inner != nil {
		w.releaseLock(inner)
	}
}

// lockFile records one LockFile call as three requests.
func (w *worker) lockFile(random *rand.Rand) {
	path := drawElement(random, fileResources)
	_, timeout := drawWait(random)
	var template event
	ctx, cancel := createContext(&template, timeout)
	defer cancel()
	var modes loftlock.FileModes
	calls := map[loftlock.Kind]event{}
	for _, suffix := range []string{"#meta", "", "#open"} {
		template.Resource, template.Mode = path+suffix, drawMode(random)
		kind := parseResource(template.Resource).Kind
		calls[kind], modes[kind] = w.recordCall(template), parseMode(template.Mode)
	}
	locks, err := w.client.LockFile(ctx, loftlock.File{Path: path}, modes, loftlock.OnQueued(func(position loftlock.QueuePosition) {
		w.recordEvent(event{Type: eventQueued, ID: calls[position.Kind].ID, Ticket: position.Ticket})
	}))
	for kind, call := range calls {
		if err != nil {
			w.recordFailure(call, err)
			continue
		}
		held := &heldLock{locks[kind], call}
		w.recordGrant(held)
		defer w.releaseLock(held)
	}
	sleepRandomly(random, 20*time.Millisecond)
}

// lockSet records one LockAll call as a request for each member, without its ticket.
func (w *worker) lockSet(random *rand.Rand) {
	_, timeout := drawWait(random)
	var template event
	ctx, cancel := createContext(&template, timeout)
	defer cancel()
	var members []loftlock.SetMember
	var calls []event
	for _, index := range random.Perm(len(setResources))[:1+random.IntN(4)] {
		template.Resource, template.Mode = setResources[index], drawMode(random)
		members = append(members, loftlock.SetMember{Resource: parseResource(template.Resource), Mode: parseMode(template.Mode)})
		calls = append(calls, w.recordCall(template))
	}
	set, err := w.client.LockAll(ctx, members)
	for index, call := range calls {
		if err != nil {
			w.recordFailure(call, err)
			continue
		}
		held := &heldLock{set.Lock(index), call}
		w.recordGrant(held)
		defer w.releaseLock(held)
	}
	sleepRandomly(random, 5*time.Millisecond)
}

// cancelRequest races a cancellation with the grant, and then looks for the process in the queue.
// isCancellationConfirmed, which it also returns, is false while an unconfirmed cancellation may have left an entry.
func (w *worker) cancelRequest(random *rand.Rand, isCancellationConfirmed bool) bool {
	resource, timeout := cancelResources[0], drawDuration(random, 6*time.Millisecond)
	deadline := readClock() + int64(timeout)
	if held := w.acquireLock(event{Resource: resource, Mode: "EX"}, timeout); held != nil {
		sleepRandomly(random, 12*time.Millisecond)
		return w.releaseLock(held)
	}
	if !isCancellationConfirmed || readClock() >= deadline+cancelTimeout {
		return false
	}
	if dump, err := w.client.GetLocks(context.Background(), parseResource(resource)); err == nil {
		entries := slices.DeleteFunc(slices.Concat(dump.Granted, dump.Waiting), func(entry loftlock.LockEntry) bool {
			return int(entry.PID) != os.Getpid()
		})
		w.recordEvent(event{Type: eventDump, Client: w.Name, Resource: resource, Count: len(entries), Detail: fmt.Sprintf("%+v", entries)})
	}
	return true
}

// lockNewNames pipelines count unrecorded requests for names that are never used again.
func (w *worker) lockNewNames(count int) (locks []*loftlock.Lock, refusal error) {
	var answers sync.WaitGroup
	for range count {
		answers.Add(1)
		name := fmt.Sprintf("/new/%s/%s/frame.%d.exr", w.Name, strings.Repeat("x", 80), 10*w.requestCount.Add(1))
		if _, err := w.client.LockAsync(parseResource(name), loftlock.EX, func(result loftlock.Result) {
			if result.Err == nil {
				locks = append(locks, result.Lock)
			} else if errors.As(result.Err, new(*loftlock.MemoryLimitError)) {
				refusal = result.Err
			}
			answers.Done()
		}); err != nil {
			answers.Done()
		}
	}
	answers.Wait()
	return locks, refusal
}

// startPressureLoop takes locks without releasing any. An audit waits for its first refusal.
func (w *worker) startPressureLoop() {
	w.startResident(func(onAnswered func()) {
		for w.stopped.Err() == nil {
			if _, refusal := w.lockNewNames(500); refusal != nil {
				w.recordFailure(w.recordCall(event{Resource: "/new", Mode: "EX"}), refusal)
				onAnswered()
				time.Sleep(100 * time.Millisecond)
			}
		}
	})
}
