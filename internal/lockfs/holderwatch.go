package lockfs

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	clientsession "github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/accesslock"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The intervals between the queries for the end of a watched holder, while a request waits for its proxy and otherwise.
const blockingProxyInterval, idleProxyInterval = 20 * time.Millisecond, time.Second

// holderWatch finds the end of the clients' locks on whose behalf the mount holds proxied. It is safe for concurrent use.
type holderWatch struct {
	fs      *fileSystem
	proxied loftlock.Resource
	// A request of a holder's own job ends the proxy if it conflicts with yieldMode.
	yieldMode loftlock.Mode
	// requeue, if it is set, is called instead, provided that no other job waits.
	requeue func(context.Context)
	// maxGrantTime is the latest boot time that the age of a converted origin can give for its grant, or zero if none is converted.
	maxGrantTime time.Duration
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
	return loftlock.OnBlocking(func(*loftlock.Lock, loftlock.Mode) { w.signalBlocking() })
}

func (w *holderWatch) signalBlocking() {
	select {
	case w.blocked <- struct{}{}:
	default:
	}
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
	queryTime := boottime.Now()
	dump, err := w.fs.queryLocks(ctx, origin.Resource)
	expected := origin.Holder
	if err != nil || !linksearch.HasAllHolders(dump) && !linksearch.HasLocalHolders(dump, expected.Node) {
		return true
	}
	if !slices.ContainsFunc(dump.Granted, func(holder loftlock.LockEntry) bool {
		if holder.Node != expected.Node || holder.Mode == loftlock.NL && expected.Mode != loftlock.NL {
			return false
		} else if holder.Sequence == 0 || holder.PID != expected.PID || holder.Sequence <= expected.Sequence {
			return holder.Sequence == 0 || holder.PID == expected.PID && holder.Sequence == expected.Sequence
		}
		// An up-conversion raises the sequence number and keeps the age. The process's next lock has a new age.
		return w.maxGrantTime != 0 && (holder.WasReplayed ||
			queryTime-time.Duration(holder.AgeSeconds)*time.Second <= w.maxGrantTime && w.mayBeConverted(ctx, origin.Resource, holder))
	}) {
		return false
	}
	if !isBlocking {
		return true
	}
	if dump, err = w.fs.queryLocks(ctx, w.proxied); err != nil || len(dump.Waiting) == 0 {
		return true
	}
	isOfOtherJob := func(waiter loftlock.LockEntry) bool {
		return waiter.Node != expected.Node || waiter.PID != expected.PID &&
			(waiter.Node != w.fs.client.Node() || !slices.Contains(listProcesses(uint32(waiter.PID)), expected.PID))
	}
	if w.requeue == nil {
		return !dump.Waiting[0].Mode.ConflictsWith(w.yieldMode) || isOfOtherJob(dump.Waiting[0])
	}
	if dump.DemotedNode == 0 && dump.OmittedCount == 0 && !slices.ContainsFunc(dump.Waiting, isOfOtherJob) {
		w.requeue(ctx)
	}
	return true
}

// mayBeConverted returns false if holder, an entry of target, has never been converted up.
func (w *holderWatch) mayBeConverted(ctx context.Context, target loftlock.Resource, holder loftlock.LockEntry) bool {
	var dump wire.LockDump
	err := w.fs.runQuery(ctx, func() error {
		return (*clientsession.Client)(w.fs.client).CallAdmin(ctx, newDumpRequest(target), &dump)
	})
	return err != nil || holder.Node != w.fs.client.Node() || dump.OmittedCount > 0 || slices.ContainsFunc(dump.Granted, func(entry wire.LockEntry) bool {
		return entry.Node == holder.Node && (entry.Sequence == 0 || entry.PID == holder.PID && (entry.WasConverted || entry.WasReplayed))
	})
}
