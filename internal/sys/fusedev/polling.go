package fusedev

import (
	"sync/atomic"
	"time"
)

// A program sends its next request a few microseconds after it has got a reply. Waking a worker for that costs more than
// handling it, so the worker that has replied polls the device for a moment (journal/mount-speed.md).

const (
	// pollTimeout covers the wake-up of the program in a virtual machine.
	pollTimeout = 100 * time.Microsecond
	// After a miss, no worker polls for up to 1<<maxSkipExponent replies.
	maxSkipExponent = 10
	// toleratedMissCount misses in excess of the hits skip no poll.
	toleratedMissCount = 2
)

// pollPolicy lets one worker poll at a time, and only while that finds requests. On busy processors it does not, since
// the program then waits for the worker's processor.
type pollPolicy struct {
	isPolling atomic.Bool
	// The worker that has set isPolling owns the fields below.
	missCount, skipCount int
}

// tryBegin precedes end if it returns true.
func (p *pollPolicy) tryBegin() bool {
	if !p.isPolling.CompareAndSwap(false, true) {
		return false
	}
	if p.skipCount == 0 {
		return true
	}
	p.skipCount--
	p.isPolling.Store(false)
	return false
}

// end records whether the poll has found a request in time.
func (p *pollPolicy) end(isHit bool) {
	if isHit {
		p.missCount = max(p.missCount-1, 0)
	} else if p.missCount = min(p.missCount+1, toleratedMissCount+maxSkipExponent); p.missCount > toleratedMissCount {
		p.skipCount = 1 << (p.missCount - toleratedMissCount)
	}
	p.isPolling.Store(false)
}
