package session

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// inlineConnection is the connection of package embedded, whose daemon runs a
// request on the goroutine that makes it. The client calls these methods with
// its mutex held, and never calls Write.
type inlineConnection interface {
	// Exchange runs the request frames. If the reading goroutine waits in Read,
	// so that it has applied every earlier event, Exchange returns the new event
	// frames, valid until its next call, and a boot time read during the call.
	// Otherwise the events go to Read.
	Exchange(requests []byte) (events []byte, now time.Duration)
	// WakeReader makes Read return, even without data.
	WakeReader()
}

// exchangeAndUnlock is flushAndUnlock for an inlineConnection. caller is the
// waiter of the calling goroutine, or nil.
func (c *Client) exchangeAndUnlock(caller *waiter) {
	q := &c.output
	if len(q.pending) > 0 && c.err == nil {
		if events, now := q.inline.Exchange(q.takePending()); len(events) > 0 {
			c.reader.dispatchInline(events, now, caller)
		}
	}
	q.finishWriting()
	c.mutex.Unlock()
}

// dispatchInline applies events in place of the idle reading goroutine, and
// answers the synchronous callers. It leaves callbacks, and all that follows
// one, to that goroutine: the caller may hold a mutex that a callback takes.
func (r *eventReader) dispatchInline(events []byte, now time.Duration, caller *waiter) {
	c := r.client
	r.wakeupCount, r.isSuspended = 0, time.Duration(c.leaseDeadline.Load()) <= now
	for len(events) > 0 && r.inlineError == nil {
		_, rest, err := wire.SplitFrame(events, wire.MaxEventFrameLength)
		if err == nil {
			err = r.handleFrame(events[:len(events)-len(rest)])
		}
		events, r.inlineError = rest, err
	}
	c.output.isCoalescing = r.wakeupCount >= minCoalescedCallers
	switch {
	// An event can also cause a request, such as the release of an abandoned grant.
	case r.inlineError != nil || r.wakeupCount < len(r.deliveries) || len(c.output.pending) > 0:
		c.output.inline.WakeReader()
	case len(r.deliveries) == 1 && r.deliveries[0].target.waiter == caller:
		caller.inlineResult, caller.hasInlineResult = r.deliveries[0].result, true
		clear(r.deliveries)
		r.deliveries = r.deliveries[:0]
	default:
		r.runDeliveries()
	}
}
