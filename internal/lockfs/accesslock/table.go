// Package accesslock holds the locks by which a mount lets enforced locks exclude its users; see docs/trees.md.
//
// A call holds a shared lock for each directory entry that leads to its file. These are cached, so the usual call sends
// no message. They are not lockcache pins: an open file keeps one for hours, and a waiter that gives up must not leave
// later calls behind a revocation.
package accesslock

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Key selects a lock.
type Key struct {
	// Leaf is an entry of the directory Inode. Without it, the lock is that of Inode itself.
	Inode uint64
	Leaf  string
	Kind  loftlock.Kind
	Mode  loftlock.Mode
}

// The kinds of a Key.
const (
	// guardKind conflicts with the enforced lock.
	guardKind = loftlock.Open
	// nestedKind is held instead for the enforced lock's own job. The next enforced lock waits for it.
	nestedKind = loftlock.Meta
	// summaryKind stands for the locks of all entries of a directory, and is available while none has an enforced lock.
	summaryKind = loftlock.Write
)

// maxEvictionVisitCount bounds the locks that one grant examines for an eviction.
const maxEvictionVisitCount = 16

// cachedLock is a granted lock. The mutex of its Table guards the fields.
type cachedLock struct {
	key       Key
	lock      *loftlock.Lock
	userCount int
	// grantTime follows the grant, and is constant.
	grantTime time.Time
	// jobPID, for nestedKind, has held the enforced lock at some time since this grant.
	jobPID int32
	// confirmationTime is when FindTreeJob has last seen that lock.
	confirmationTime time.Time
}

// Config configures a Table.
type Config struct {
	Client    *loftlock.Client
	Lockspace string
	// MaxLockCount is the number of locks above which a grant evicts idle ones.
	MaxLockCount int
	// QueryLocks is Client.GetLocks, repeated until the daemon can serve it.
	QueryLocks func(context.Context, loftlock.Resource) (loftlock.LockDump, error)
	// QueryLocalLocks is QueryLocks, repeated until the dump has the holders of this node.
	QueryLocalLocks func(context.Context, loftlock.Resource) (loftlock.LockDump, error)
	// OuterEntries stand for the directories above the mount's source, the innermost first.
	OuterEntries []Entry
	// ListEntries returns the present Access.Directories for Access.DirectoryInodes.
	ListEntries func(inodes []uint64) []Entry
	// ListProcesses returns the process of a thread, followed by its ancestors.
	ListProcesses func(threadID uint32) []int32
}

// Table has the access locks of one mount. It is safe for concurrent use.
type Table struct {
	config Config
	mutex  sync.Mutex
	// available omits the locks that another client or the daemon has asked for. Those end with their last user.
	available map[Key]*cachedLock
	// handles has the Hold of each open file and directory.
	handles map[uint64]*Hold
}

// NewTable returns an empty table.
func NewTable(config Config) *Table {
	return &Table{config: config, available: map[Key]*cachedLock{}, handles: map[uint64]*Hold{}}
}

// GetOuterEntries returns Config.OuterEntries.
func (t *Table) GetOuterEntries() []Entry { return t.config.OuterEntries }

func (t *Table) getResource(key Key) loftlock.Resource {
	name := resource.FormatInodeAccessName(key.Inode)
	if key.Leaf != "" {
		name = resource.FormatEntryAccessName(key.Inode, key.Leaf)
	}
	return loftlock.Resource{Lockspace: t.config.Lockspace, Name: name, Kind: key.Kind}
}

// useCached returns nil if key is not available. It needs the mutex.
func (t *Table) useCached(key Key) *cachedLock {
	cached := t.available[key]
	if cached != nil {
		cached.userCount++
	}
	return cached
}

// endUse ends one use of each of locks.
func (t *Table) endUse(locks ...*cachedLock) {
	var unused []*loftlock.Lock
	t.mutex.Lock()
	for _, cached := range locks {
		if cached.userCount--; cached.userCount == 0 && t.available[cached.key] != cached {
			unused = append(unused, cached.lock)
		}
	}
	t.mutex.Unlock()
	unlockAll(unused)
}

func unlockAll(locks []*loftlock.Lock) {
	for _, lock := range locks {
		_ = lock.UnlockAsync() // It fails only if the lock is lost.
	}
}

// removeLock makes cached unavailable, and appends its lock to unused if it has no user. It needs the mutex.
func (t *Table) removeLock(cached *cachedLock, unused []*loftlock.Lock) []*loftlock.Lock {
	if cached == nil || t.available[cached.key] != cached {
		return unused
	}
	if delete(t.available, cached.key); cached.userCount == 0 {
		return append(unused, cached.lock)
	}
	return unused
}

// addLock makes cached available.
func (t *Table) addLock(cached *cachedLock, lock *loftlock.Lock) {
	t.mutex.Lock()
	unused := t.removeLock(t.available[cached.key], nil)
	cached.lock, cached.grantTime, t.available[cached.key] = lock, time.Now(), cached
	if visitCount := 0; len(t.available) > t.config.MaxLockCount {
		for _, candidate := range t.available { // The order is random.
			if candidate.userCount == 0 {
				unused = t.removeLock(candidate, unused)
			}
			if visitCount++; visitCount == maxEvictionVisitCount || len(t.available) <= t.config.MaxLockCount {
				break
			}
		}
	}
	t.mutex.Unlock()
	unlockAll(unused)
}

// tryResult is the outcome of a try-lock. cached has one use, unless err is set.
type tryResult struct {
	index  int
	cached *cachedLock
	err    error
}

// sendTryLock sends the outcome for key to results, which must have capacity for it.
func (t *Table) sendTryLock(index int, key Key, option loftlock.Option, results chan<- tryResult) {
	cached := &cachedLock{key: key, userCount: 1}
	revoke := func(*loftlock.Lock) {
		t.mutex.Lock()
		unused := t.removeLock(cached, nil)
		t.mutex.Unlock()
		unlockAll(unused)
	}
	handleConflict := func(lock *loftlock.Lock, _ loftlock.Mode) { revoke(lock) }
	handleResult := func(result loftlock.Result) {
		if result.Err == nil {
			t.addLock(cached, result.Lock)
		}
		results <- tryResult{index, cached, result.Err}
	}
	// Inline notifications follow handleResult.
	_, err := t.config.Client.LockAsync(t.getResource(key), key.Mode, handleResult, option, loftlock.NoWait(), loftlock.AllowDelegation(),
		loftlock.InlineNotifications(), loftlock.OnBlocking(handleConflict), loftlock.OnContended(handleConflict), loftlock.OnReclaim(revoke))
	if err != nil {
		results <- tryResult{index: index, err: err}
	}
}

// tryLocks requests keys in one write. An element of locks is nil if its key conflicts. It repeats a request after a memory refusal.
func (t *Table) tryLocks(ctx context.Context, option loftlock.Option, keys ...Key) (locks []*cachedLock, err error) {
	locks, results := make([]*cachedLock, len(keys)), make(chan tryResult, len(keys))
	t.config.Client.BeginBatch()
	for index, key := range keys {
		t.sendTryLock(index, key, option, results)
	}
	t.config.Client.EndBatch()
	pendingCount := len(keys)
	for pendingCount > 0 && err == nil {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case result := <-results:
			pendingCount--
			if refusal, isRefused := errors.AsType[*loftlock.MemoryLimitError](result.err); isRefused {
				if err = sleepContext(ctx, refusal.RetryAfter); err == nil {
					pendingCount++
					t.sendTryLock(result.index, keys[result.index], option, results)
				}
			} else if result.err == nil {
				locks[result.index] = result.cached
			} else if !errors.Is(result.err, loftlock.ErrWouldBlock) {
				err = result.err
			}
		}
	}
	if err == nil {
		return locks, nil
	}
	t.endUse(removeMissing(locks)...)
	go func() {
		for range pendingCount {
			if result := <-results; result.err == nil {
				t.endUse(result.cached)
			}
		}
	}()
	return nil, err
}

// tryLock is tryLocks for one key.
func (t *Table) tryLock(ctx context.Context, key Key, option loftlock.Option) (*cachedLock, error) {
	locks, err := t.tryLocks(ctx, option, key)
	if err != nil {
		return nil, err
	}
	return locks[0], nil
}
