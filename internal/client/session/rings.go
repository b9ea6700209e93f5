package session

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/ring"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A connection is hot while one synchronous call follows another, and the node itself grants each lock at once. The
// caller then spins for its answer on a shared-memory ring, and the daemon for the next request. Spinning for any
// other answer wastes CPU time and raises the p99 on busy cores. journal/rings.md has the measurements.

const (
	// maxHotInterval is the longest time between two calls of a hot connection. It is below the time for which the daemon spins.
	maxHotInterval = 40 * time.Microsecond
	// minSpinCallCount hot calls precede a spin, and minRequestCallCount a request for rings, which costs about five calls.
	minSpinCallCount    = 8
	minRequestCallCount = 64
	// spinTimeout covers the wake-up of a sleeping daemon.
	spinTimeout = 100 * time.Microsecond
	// ringRequestInterval separates two requests for rings.
	ringRequestInterval = time.Second
)

// ringPolicy decides when a caller spins. The holder of eventReader.mutex may use it.
type ringPolicy struct {
	// isSupported says that the daemon has wire.RingVersion, and that this process has seen all bytes of the connection.
	isSupported bool
	// isRequested says that wire.RequestRings is unanswered.
	isRequested     bool
	nextRequestTime time.Duration
	// hotCallCount is the number of consecutive hot calls, the last of which ended at callEndTime.
	hotCallCount int
	callEndTime  time.Duration
	backoff      ring.Backoff
}

// recordAnswer takes each answer to a lock request or a conversion.
func (p *ringPolicy) recordAnswer(event *wire.Event) {
	if event.Type == wire.EventQueued || event.Path != 0 {
		p.hotCallCount = 0
	}
}

// beginCall counts a synchronous call at the time now, and reports whether it should spin.
func (p *ringPolicy) beginCall(now time.Duration) bool {
	if now-p.callEndTime > maxHotInterval {
		p.hotCallCount = 0
	}
	p.hotCallCount = min(p.hotCallCount+1, minRequestCallCount)
	return p.isSupported && (p.hotCallCount >= minSpinCallCount || ring.IsForced) && p.backoff.AllowSpin()
}

// beginRequest reports whether a call that should spin, and has no rings, is to request them at the time now.
func (p *ringPolicy) beginRequest(now time.Duration) bool {
	if p.isRequested || now < p.nextRequestTime || p.hotCallCount < minRequestCallCount && !ring.IsForced {
		return false
	}
	p.isRequested, p.nextRequestTime = true, now+ringRequestInterval
	return true
}

// tryOpenRing reports whether the caller is to spin in readRing. The caller holds both mutexes.
func (r *eventReader) tryOpenRing() bool {
	c, now := r.client, boottime.Now()
	if !r.rings.beginCall(now) || r.bufferLength > 0 {
		return false
	}
	if c.socket.OpenInputRing() {
		return true
	}
	if r.rings.beginRequest(now) {
		c.socket.ExpectRings(true)
		c.output.append(&wire.Request{Type: wire.RequestRings})
	}
	return false
}

// readRing fills the empty buffer. It returns zero if the input is to be expected from the socket.
func (r *eventReader) readRing() (int, error) {
	length, timedOut, err := r.client.socket.ReadInputRing(r.buffer, spinTimeout)
	if timedOut {
		r.rings.backoff.RecordTimeout()
	} else if length > 0 {
		r.rings.backoff.RecordInput()
	}
	return length, err
}

// handleRings applies wire.EventRings. The socket has already mapped any rings that came with it.
func (r *eventReader) handleRings() {
	if r.rings.isRequested {
		r.rings.isRequested = false
		r.client.socket.ExpectRings(false)
	}
}
