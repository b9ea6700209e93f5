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

// awaitPeerViews makes the loop call finish once no peer serves in an earlier view than the present one.
// The calls keep their order.
func (d *Daemon) awaitPeerViews(finish func()) {
	barrier := &viewBarrier{awaited: d.engine.RequestAcknowledgements(), finish: finish, finished: make(chan struct{})}
	d.viewBarriers = append(d.viewBarriers, barrier)
	d.goroutines.Go(func() {
		select {
		case <-time.After(d.runner.GetMaxFailureTimeout()):
			d.post(func() { barrier.hasExpired = true })
		case <-barrier.finished:
		case <-d.ctx.Done():
		}
	})
}

// finishViewBarriers precedes each run of the engine.
func (d *Daemon) finishViewBarriers() {
	for len(d.viewBarriers) > 0 {
		first := d.viewBarriers[0]
		if !first.hasExpired && !d.engine.HasAcknowledgements(first.awaited) {
			return
		}
		d.viewBarriers = slices.Delete(d.viewBarriers, 0, 1)
		close(first.finished)
		first.finish()
	}
}
