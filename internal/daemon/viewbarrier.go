package daemon

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine"
)

// A master releases the locks of a removed member when it applies the view without it, which may be later than this
// node does. So the daemon reports such a release only once each peer has that view, or has outlasted every lease
// that it got before it.

// viewBarrier is one wait for the peers. It is guarded by Daemon.mutex.
type viewBarrier struct {
	awaited    engine.Acknowledgements
	hasExpired bool
	finish     func()
	finished   chan struct{}
}

// viewBarrierQueue finishes the barriers in their order.
type viewBarrierQueue struct {
	daemon   *Daemon
	barriers []*viewBarrier
}

// awaitPeerViews makes the loop call finish once no peer serves in an earlier view than the present one.
func (q *viewBarrierQueue) awaitPeerViews(finish func()) {
	d := q.daemon
	barrier := &viewBarrier{awaited: d.engine.RequestAcknowledgements(), finish: finish, finished: make(chan struct{})}
	q.barriers = append(q.barriers, barrier)
	d.goroutines.Go(func() {
		select {
		case <-time.After(d.runner.GetMaxFailureTimeout()):
			d.post(func() { barrier.hasExpired = true })
		case <-barrier.finished:
		case <-d.ctx.Done():
		}
	})
}

// finishBarriers precedes each run of the engine.
func (q *viewBarrierQueue) finishBarriers() {
	for len(q.barriers) > 0 {
		first := q.barriers[0]
		if !first.hasExpired && !q.daemon.engine.HasAcknowledgements(first.awaited) {
			return
		}
		q.barriers = slices.Delete(q.barriers, 0, 1)
		close(first.finished)
		first.finish()
	}
}
