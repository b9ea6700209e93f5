// Package lockcache keeps cluster locks after their use, so that the next use
// needs no message and no system call.
//
// An operation takes a [Pin] instead of a lock. The first pin of a resource
// requests the lock, and the cache retains it after the last pin has ended. The
// cache revokes a lock when it blocks another client, when it has made a try-lock
// fail, when the daemon needs the memory or drains, and when the cache is full.
//
// A revocation has three steps. It admits no new pins and waits for the existing
// ones, it calls [Config.OnRevoke], and it releases the lock. So a goroutine that
// has a pin must not wait for a second pin of the same resource, except with
// [PriorityReentrant], and pins of several resources need a common order.
package lockcache

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lofthouse-pictures/loftlock"
)

// DefaultMaxLockCount is the default of [Config.MaxLockCount].
const DefaultMaxLockCount = 65536

// maxBusyEntryCount bounds the entries in use that one eviction pass skips, so
// that a grant takes constant time even if every lock is pinned.
const maxBusyEntryCount = 16

// ErrClosed reports the use of a cache after [Cache.Close].
var ErrClosed = errors.New("lock cache is closed")

// Reason says why a lock is revoked.
type Reason uint8

// The reasons for a revocation.
const (
	ReasonBlocking Reason = iota + 1 // the lock blocks a waiting request
	ReasonTryLock                    // the lock has made a try-lock fail
	ReasonReclaim                    // the daemon needs the memory, or drains
	ReasonUpgrade                    // a pin needs a stronger mode, and the conversion failed
	ReasonEvicted                    // the cache holds more than Config.MaxLockCount locks
	ReasonReleased                   // Entry.Release or Cache.Close was called
)

// Config configures a [Cache]. The zero value is valid.
type Config struct {
	// MaxLockCount is the number of locks above which a new grant evicts idle locks
	// that were not used recently. Zero selects [DefaultMaxLockCount], and a
	// negative number disables eviction.
	MaxLockCount int
	// Options are added to every lock request, for example [loftlock.AllowDelegation].
	// The cache sets the notification options itself. [loftlock.NoWait] makes a pin
	// fail with [loftlock.ErrWouldBlock] instead of queueing behind another client.
	Options []loftlock.Option
	// AllowConflictingPins lets pins of one entry overlap even if their modes
	// conflict, for a caller that serializes its own operations. By default they
	// exclude each other like locks.
	AllowConflictingPins bool
	// OnRevoke, if set, is called before each release, to write back or discard
	// the data that the lock protects. It runs on its own goroutine and may block.
	// The loss of the connection is no revocation: see [loftlock.Client.Done].
	OnRevoke func(entry *Entry, reason Reason)
	// OnPinsBlock, if set, is called when [Entry.IsBlocking] becomes true while the
	// entry has pins. It runs on its own goroutine.
	OnPinsBlock func(entry *Entry)
}

// Cache retains the locks of one client. It is safe for concurrent use.
type Cache struct {
	client *loftlock.Client
	config Config
	// heldCount counts the entries in stateHeld.
	heldCount atomic.Int64
	isClosed  atomic.Bool

	// mutex guards the fields below. It is locked after an Entry's mutex.
	mutex sync.RWMutex
	// index holds the entries of Cache.Pin.
	index map[loftlock.Resource]*Entry
	// active holds each entry that has a lock or a request, in the order of eviction.
	active entryRing
	// unconfirmedCount counts the releases since Close that the daemon has not confirmed.
	unconfirmedCount int
	// drained is closed once the cache is closed and has no lock, request or release left.
	drained     chan struct{}
	drainedOnce sync.Once
}

// New returns an empty cache that takes its locks through client.
func New(client *loftlock.Client, config Config) *Cache {
	config.MaxLockCount = cmp.Or(config.MaxLockCount, DefaultMaxLockCount)
	return &Cache{client: client, config: config, index: map[loftlock.Resource]*Entry{}, drained: make(chan struct{})}
}

// Pin waits until the cache holds target in a mode that covers mode, and pins the
// lock. It is [Entry.Pin] on an entry that the cache creates and removes itself.
func (c *Cache) Pin(ctx context.Context, target loftlock.Resource, mode loftlock.Mode) (Pin, error) {
	for {
		pin, err := c.getEntry(target).PinWithPriority(ctx, mode, PriorityNormal)
		if err == nil || !errors.Is(err, errEntryRemoved) {
			return pin, err
		}
	}
}

// NewEntry returns an entry for target that the caller keeps, for example in its
// record of an inode, which saves the lookup of [Cache.Pin]. Each entry has its own
// lock, which conflicts with those of other entries for the same resource. options
// follow [Config.Options]. An entry that holds no lock needs no cleanup.
func (c *Cache) NewEntry(target loftlock.Resource, data any, options ...loftlock.Option) *Entry {
	entry := &Entry{cache: c, resource: target, data: data}
	if len(options) > 0 {
		entry.options = new(slices.Concat(c.config.Options, options))
	}
	return entry
}

// Len returns the number of locks that are held and not being revoked.
func (c *Cache) Len() int { return int(c.heldCount.Load()) }

// Close fails the waiting pins with [ErrClosed], revokes every lock, and waits
// until the releases are confirmed. If ctx ends first, the revocations continue.
// Close leaves the client open, and may be repeated.
func (c *Cache) Close(ctx context.Context) error {
	for _, entry := range c.markClosed() {
		entry.Release()
	}
	select {
	case <-c.drained:
		return nil
	case <-c.client.Done():
		return nil // The locks have ended with the connection.
	case <-ctx.Done():
		return ctx.Err()
	}
}

// markClosed refuses further activations and returns the active entries.
func (c *Cache) markClosed() []*Entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed.Store(true)
	c.signalIfDrained()
	return slices.Collect(c.active.all())
}

// signalIfDrained needs the mutex.
func (c *Cache) signalIfDrained() {
	if c.isClosed.Load() && c.active.first == nil && c.unconfirmedCount == 0 {
		c.drainedOnce.Do(func() { close(c.drained) })
	}
}

func (c *Cache) getEntry(target loftlock.Resource) *Entry {
	c.mutex.RLock()
	entry := c.index[target]
	c.mutex.RUnlock()
	if entry != nil {
		return entry
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.index[target] == nil {
		c.index[target] = &Entry{cache: c, resource: target, isIndexed: true}
	}
	return c.index[target]
}

// activateEntry adds entry, whose mutex the caller holds, to the active list. It
// returns false if the cache is closed.
func (c *Cache) activateEntry(entry *Entry) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed.Load() {
		return false
	}
	c.active.addLast(entry)
	return true
}

// deactivateEntry drops every reference to entry, whose mutex the caller holds.
func (c *Cache) deactivateEntry(entry *Entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.active.remove(entry)
	if entry.isIndexed && !entry.isRemoved {
		delete(c.index, entry.resource)
		entry.isRemoved = true
	}
	c.signalIfDrained()
}

// releaseLock releases lock. Only Close needs the daemon's confirmation.
func (c *Cache) releaseLock(lock *loftlock.Lock) {
	if !c.isClosed.Load() {
		_ = lock.UnlockAsync() // It fails only if the lock is lost.
		return
	}
	c.addUnconfirmed(1)
	if lock.UnlockWithCallback(func(loftlock.Result) { c.addUnconfirmed(-1) }) != nil {
		c.addUnconfirmed(-1)
	}
}

func (c *Cache) addUnconfirmed(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unconfirmedCount += delta
	c.signalIfDrained()
}

// evictIdleLocks enforces MaxLockCount with the CLOCK algorithm, which lets a hit
// set one flag instead of reordering a shared list. The caller holds no mutex.
func (c *Cache) evictIdleLocks() {
	limit := c.config.MaxLockCount
	for busyCount := 0; limit > 0 && c.Len() > limit && busyCount < maxBusyEntryCount; {
		entry := c.rotateActiveList()
		if entry == nil || !entry.ageIfIdle() {
			busyCount++
		}
	}
}

// rotateActiveList moves the first active entry to the end and returns it, or nil if there is none.
func (c *Cache) rotateActiveList() *Entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.active.rotate()
}
