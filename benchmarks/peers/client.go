package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/cpucache"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// heldLockCount is the number of its latest grants that a client keeps. A lock
// that was released at once could not be seen to overlap with another.
const heldLockCount = 4

var errExclusion = errors.New("exclusion is violated")

// connection sends one client's requests to a system. It passes each answer to
// client.complete, on another goroutine.
type connection interface {
	// send starts a try-lock or a release. Calls are serialized.
	send(*request) error
	// BeginBatch and EndBatch enclose requests that one write may carry.
	BeginBatch()
	EndBatch()
	Close() error
}

// lock is one acquisition of a name.
type lock struct {
	nameIndex int32
	token     uint64         // unique within a measurement
	grant     *loftlock.Lock // only for Loftlock
	pin       lockcache.Pin  // only for lockcache
	isShared  bool
}

// exclusiveWeight exceeds the number of shared locks on one name, each of which has weight 1.
const exclusiveWeight = 1 << 20

func (l *lock) getWeight() int32 {
	if l.isShared {
		return 1
	}
	return exclusiveWeight
}

// hasConflict reports whether locks on one name whose weights add up to totalWeight conflict.
func hasConflict(totalWeight int32) bool { return totalWeight > exclusiveWeight }

// request is one slot of a client's pipeline.
type request struct {
	lock
	slot      int
	isRelease bool
	scheduled time.Duration // the open-loop send time of an acquire
}

// counters count answers. A refusal is not an operation.
type counters struct{ grants, releases, refusals, remoteOperations int64 }

// client keeps up to options.Depth requests unanswered on one connection. Each
// grant is followed, in the same slot, by the release of the oldest held lock.
type client struct {
	index int
	trial *trial

	mutex      sync.Mutex
	connection connection
	sequence   []int32
	drawCount  uint64
	modeRandom *rand.Rand
	freeSlots  []*request
	held       []lock
	// claims has, for each name, the weight of the locks that this client holds or has
	// requested. It is nil unless the system is reentrant, and so sees no conflict among those.
	claims []int32
	// arrivals holds the scheduled times of the acquires that wait for a slot.
	arrivals []time.Duration
	// isSaturating fills every free slot; isDraining releases the held locks at the end.
	isSaturating, isDraining bool
	drained                  chan struct{}
	counters                 counters
	latencies                *hdrhistogram.Histogram
}

// trial is the state that the clients of one measurement share.
type trial struct {
	system         *system
	sharedFraction float64
	// holders has the total weight of the locks that are held on each name.
	holders []atomic.Int32
	// children is listed before start, because the scan of /proc can take seconds under load.
	children map[int][]int
	// Acquires that are scheduled from start until end are measured.
	start, end time.Duration
	fail       func(error)
}

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(100, int64(time.Hour), 3)
}

func newClient(t *trial, index int, sequence []int32) *client {
	c := &client{index: index, trial: t, sequence: sequence, drained: make(chan struct{}), latencies: newHistogram()}
	c.modeRandom = rand.New(rand.NewPCG(^t.system.options.Seed, uint64(index)))
	for slot := range t.system.options.Depth {
		c.freeSlots = append(c.freeSlots, &request{slot: slot})
	}
	if t.system.isReentrant {
		c.claims = make([]int32, len(t.system.names))
	}
	return c
}

func (c *client) getName(r *request) *lockName { return &c.trial.system.names[r.nameIndex] }

// update applies change and sends the requests that it allows, in one batch.
func (c *client) update(change func()) {
	c.connection.BeginBatch()
	c.mutex.Lock()
	change()
	c.fillSlots()
	c.mutex.Unlock()
	c.connection.EndBatch()
}

// complete handles the answer to r. isAccepted is false if the server refused it.
func (c *client) complete(r *request, isAccepted bool, err error) {
	if err == nil && r.isRelease && !isAccepted {
		err = fmt.Errorf("%w: client %d no longer held %s at its release", errExclusion, c.index, c.getName(r).text)
	}
	if err != nil {
		c.trial.fail(err)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isAccepted && r.grant != nil && r.grant.Path()&loftlock.PathRemote != 0 {
		c.counters.remoteOperations++
	}
	switch {
	case r.isRelease:
		c.counters.releases++
	case isAccepted:
		c.recordGrant(r)
	default:
		c.counters.refusals++
		c.addClaim(r.nameIndex, -r.getWeight())
	}
	c.freeSlots = append(c.freeSlots, r)
	c.fillSlots()
}

func (c *client) recordGrant(r *request) {
	t := c.trial
	if hasConflict(t.holders[r.nameIndex].Add(r.getWeight())) {
		t.fail(fmt.Errorf("%w: client %d was granted a conflicting lock on %s", errExclusion, c.index, c.getName(r).text))
	}
	c.counters.grants++
	c.held = append(c.held, r.lock)
	if r.scheduled >= t.start {
		if err := c.latencies.RecordValue(int64(boottime.Now() - r.scheduled)); err != nil {
			t.fail(err)
		}
	}
}

func (c *client) addClaim(nameIndex, weight int32) {
	if c.claims != nil {
		c.claims[nameIndex] += weight
	}
}

// fillSlots sends the due releases and then the due acquires. The caller holds the mutex.
func (c *client) fillSlots() {
	for len(c.freeSlots) > 0 {
		r := c.freeSlots[len(c.freeSlots)-1]
		switch {
		case len(c.held) > heldLockCount || len(c.held) > 0 && c.isDraining:
			r.lock, r.isRelease = c.held[0], true
			c.held = c.held[:copy(c.held, c.held[1:])]
			c.trial.holders[r.nameIndex].Add(-r.getWeight())
			c.addClaim(r.nameIndex, -r.getWeight()) // A reentrant server answers in order.
		case c.isSaturating || len(c.arrivals) > 0:
			if !c.prepareAcquire(r) {
				continue
			}
		default:
			if c.isDraining && len(c.freeSlots) == c.trial.system.options.Depth {
				close(c.drained)
			}
			return
		}
		c.freeSlots = c.freeSlots[:len(c.freeSlots)-1]
		if err := c.connection.send(r); err != nil {
			c.trial.fail(err)
			return
		}
	}
}

// prepareAcquire draws the next name into r. It returns false if the client refuses it by itself.
func (c *client) prepareAcquire(r *request) bool {
	c.prefetchNames()
	r.lock = lock{nameIndex: c.getNameIndex(c.drawCount), token: uint64(c.index)<<40 | c.drawCount}
	r.isShared = c.modeRandom.Float64() < c.trial.sharedFraction
	r.isRelease, r.scheduled = false, 0
	c.drawCount++
	if len(c.arrivals) > 0 {
		r.scheduled, c.arrivals = c.arrivals[0], c.arrivals[1:]
	}
	if c.claims != nil && hasConflict(c.claims[r.nameIndex]+r.getWeight()) {
		c.counters.refusals++
		return false
	}
	c.addClaim(r.nameIndex, r.getWeight())
	return true
}

func (c *client) getNameIndex(drawCount uint64) int32 {
	return c.sequence[drawCount%uint64(len(c.sequence))]
}

// prefetchNames loads what later acquires will read. Those cache misses would
// otherwise be the largest part of the load generator's time.
//
//nolint:gosec // A prefetch accesses no memory.
func (c *client) prefetchNames() {
	const distance = 4
	names := c.trial.system.names
	cpucache.Prefetch(unsafe.Pointer(&names[c.getNameIndex(c.drawCount+2*distance)]), int(unsafe.Sizeof(lockName{})))
	nameIndex := c.getNameIndex(c.drawCount + distance)
	cpucache.Prefetch(unsafe.Pointer(unsafe.StringData(names[nameIndex].text)), len(names[nameIndex].text))
	cpucache.Prefetch(unsafe.Pointer(&c.trial.holders[nameIndex]), 1)
}
