package libraryhelper

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/ring"
)

// A channel is hot while one call follows another, and the node itself grants each lock at once. Both processes then
// poll the socket instead of sleeping. journal/c-library.md has the measurements.

const (
	// maxHotInterval is the longest time from a reply to the next request of a hot channel. It includes two wake-ups.
	maxHotInterval = 150 * time.Microsecond
	// spinTimeout bounds the helper's wait for the next request.
	spinTimeout = 100 * time.Microsecond
	// minHotCallCount hot calls precede a spin.
	minHotCallCount = 16
)

// spinPolicy decides for both ends of a channel.
type spinPolicy struct {
	hotCallCount int
	replyTime    time.Duration
	backoff      ring.Backoff
}

// recordSpins follows the arrival of a request for which the helper has spun. timedOut covers both processes.
func (p *spinPolicy) recordSpins(timedOut bool) {
	if timedOut {
		p.backoff.RecordTimeout()
	} else {
		p.backoff.RecordInput()
	}
}

// finishCall counts a call, and reports whether both processes spin during the next. isLocal says that it needed no other node.
func (p *spinPolicy) finishCall(requestTime, replyTime time.Duration, isLocal bool) bool {
	if p.hotCallCount = min(p.hotCallCount+1, minHotCallCount); !isLocal || requestTime-p.replyTime > maxHotInterval {
		p.hotCallCount = 0
	}
	p.replyTime = replyTime
	return p.hotCallCount == minHotCallCount && p.backoff.AllowSpin()
}
