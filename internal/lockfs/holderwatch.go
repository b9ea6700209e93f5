package lockfs

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/accesslock"
)

// The intervals between the queries for the end of a watched holder, while a request waits for its proxy and otherwise.
const blockingProxyInterval, idleProxyInterval = 20 * time.Millisecond, time.Second

// holderWatch finds the end of the clients' locks on whose behalf the mount holds proxied. It is safe for concurrent use.
type holderWatch struct {
	fs      *fileSystem
	proxied loftlock.Resource
	// A request of a holder's own job ends the proxy if it conflicts with yieldMode.
	yieldMode loftlock.Mode
	// blocked has a value once the proxy has blocked a request.
	blocked chan struct{}

	mutex sync.Mutex
	// origins has those locks. Once it is empty, the proxy is being released.
	origins []accesslock.JobLock
}

func (w *holderWatch) listOrigins() []accesslock.JobLock {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.origins)
}

// addOrigins extends the proxy to the end of origins, unless it is being released.
func (w *holderWatch) addOrigins(origins []accesslock.JobLock) (isAdded bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.origins) == 0 {
		return false
	}
	for _, origin := range origins {
		if !slices.ContainsFunc(w.origins, origin.IsSameGrant) {
			w.origins = append(w.origins, origin)
		}
	}
	return true
}

// notifyOfBlocking is an option for the request of proxied.
func (w *holderWatch) notifyOfBlocking() loftlock.Option {
	w.blocked = make(chan struct{}, 1)
	return loftlock.OnBlocking(func(*loftlock.Lock, loftlock.Mode) {
		select {
		case w.blocked <- struct{}{}:
		default:
		}
	})
}

// pollHolder calls release, which must end ctx, once the proxy is not needed.
func (w *holderWatch) pollHolder(ctx context.Context, release func()) {
	for interval := idleProxyInterval; ctx.Err() == nil; {
		select {
		case <-w.blocked:
			interval = blockingProxyInterval
		case <-time.After(interval):
		case <-ctx.Done():
		}
		w.fs.gate.runTask(func() {
			if !w.isNeeded(ctx, interval < idleProxyInterval) {
				release()
			}
		})
		interval = min(interval+interval/8, idleProxyInterval)
	}
}

// isNeeded removes the origins that have ended, and reports whether any is left.
func (w *holderWatch) isNeeded(ctx context.Context, isBlocking bool) bool {
	ended := slices.DeleteFunc(w.listOrigins(), func(origin accesslock.JobLock) bool { return w.mayBeHeld(ctx, origin, isBlocking) })
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.origins = slices.DeleteFunc(w.origins, func(origin accesslock.JobLock) bool { return slices.ContainsFunc(ended, origin.IsSameGrant) })
	return len(w.origins) > 0
}

// mayBeHeld reports whether the holder may still have origin. If isBlocking, it is also false if the holder's own job is next.
func (w *holderWatch) mayBeHeld(ctx context.Context, origin accesslock.JobLock, isBlocking bool) bool {
	dump, err := w.fs.queryLocks(ctx, origin.Resource)
	if err != nil || dump.DemotedNode != 0 {
		return true
	}
	expected := origin.Holder
	if !slices.ContainsFunc(dump.Granted, func(holder loftlock.LockEntry) bool {
		// An up-conversion raises the sequence number. With the same mode, a higher one is taken for the process's next lock.
		isConverted := holder.Sequence > expected.Sequence && holder.Mode != expected.Mode
		return holder.Node == expected.Node &&
			(holder.Sequence == 0 || holder.PID == expected.PID && (holder.Sequence == expected.Sequence || isConverted))
	}) {
		return false
	}
	if !isBlocking {
		return true
	}
	if dump, err = w.fs.queryLocks(ctx, w.proxied); err != nil || len(dump.Waiting) == 0 {
		return true
	}
	next := dump.Waiting[0]
	return !next.Mode.ConflictsWith(w.yieldMode) || next.Node != expected.Node || next.PID != expected.PID &&
		(next.Node != w.fs.client.Node() || !slices.Contains(listProcesses(uint32(next.PID)), expected.PID))
}
