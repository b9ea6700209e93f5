package accesslock

import (
	"context"
	"maps"
	"slices"

	"github.com/lofthouse-pictures/loftlock"
)

// FollowMoves calls FollowMove for each handle.
func (t *Table) FollowMoves(ctx context.Context) {
	t.mutex.Lock()
	handles := slices.Collect(maps.Keys(t.handles))
	t.mutex.Unlock()
	for _, handle := range handles {
		t.FollowMove(ctx, handle)
	}
}

// FollowMove gives handle the locks of the entries that now lead to its directories. It keeps the old ones if ctx ends.
func (t *Table) FollowMove(ctx context.Context, handle uint64) {
	for {
		t.mutex.Lock()
		hold := t.handles[handle]
		if hold == nil {
			t.mutex.Unlock()
			return
		}
		held := hold.directories
		t.mutex.Unlock()
		entries := t.config.ListEntries(hold.opener.DirectoryInodes)
		isSame := func(cached *cachedLock, entry Entry) bool { return Entry{cached.key.Inode, cached.key.Leaf} == entry }
		if len(entries) == 0 || slices.EqualFunc(held, entries, isSame) || t.replaceLocks(ctx, handle, hold, entries) != nil {
			return
		}
	}
}

func (t *Table) replaceLocks(ctx context.Context, handle uint64, hold *Hold, entries []Entry) error {
	var locks []*cachedLock
	defer func() { t.endUse(locks...) }()
	for _, entry := range entries {
		cached, err := t.passGuard(ctx, (&Access{IsWrite: hold.opener.IsWrite}).getKey(entry))
		if err != nil {
			return err
		}
		locks = append(locks, cached)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.handles[handle] == hold {
		hold.directories, locks = locks, hold.directories
	}
	return nil
}

// passGuard returns the lock of key. If an enforced lock has that, its holder has made the move, and the result is the nested
// kind, for which the next one waits. Both conflict only while an enforced lock passes its barrier.
func (t *Table) passGuard(ctx context.Context, key Key) (cached *cachedLock, err error) {
	for err == nil {
		for _, key.Kind = range []loftlock.Kind{guardKind, nestedKind} {
			t.mutex.Lock()
			cached = t.useCached(key)
			t.mutex.Unlock()
			if cached == nil {
				cached, err = t.tryLock(ctx, key, loftlock.IgnoreWaiters())
			}
			if cached != nil || err != nil {
				return cached, err
			}
		}
		err = sleepContext(ctx, minRecheckInterval)
	}
	return nil, err
}
