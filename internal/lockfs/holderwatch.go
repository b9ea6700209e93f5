package lockfs

import (
	"context"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// The intervals between the queries for the end of a watched holder, while a request waits for its proxy and otherwise.
const blockingProxyInterval, idleProxyInterval = 20 * time.Millisecond, time.Second

// holderWatch finds the end of a client's lock, on whose behalf the mount holds proxied.
type holderWatch struct {
	fs            *fileSystem
	held, proxied loftlock.Resource
	holder        loftlock.LockEntry
	// A request of the holder's own job ends the proxy if it conflicts with yieldMode.
	yieldMode loftlock.Mode
	// blocked has a value once the proxy has blocked a request.
	blocked chan struct{}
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

// isNeeded reports whether the holder may still have its lock. If isBlocking, it is also false if the holder's own job is next.
func (w *holderWatch) isNeeded(ctx context.Context, isBlocking bool) bool {
	dump, err := w.fs.queryLocks(ctx, w.held)
	if err != nil || dump.DemotedNode != 0 {
		return true
	}
	if !slices.ContainsFunc(dump.Granted, func(holder loftlock.LockEntry) bool {
		return holder.Node == w.holder.Node && (holder.Sequence == 0 || holder.PID == w.holder.PID && holder.Sequence == w.holder.Sequence)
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
	return !next.Mode.ConflictsWith(w.yieldMode) || next.Node != w.holder.Node || next.PID != w.holder.PID &&
		(next.Node != w.fs.client.Node() || !slices.Contains(listProcesses(uint32(next.PID)), w.holder.PID))
}
