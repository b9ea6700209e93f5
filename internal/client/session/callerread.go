package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

const (
	// callerReadTimeout bounds the time for which a caller blocks its thread and ignores
	// its context. It covers an answer from another node of a local network.
	callerReadTimeout = time.Millisecond
	// overlapBackoffCount calls leave the socket to the reading goroutine after one that
	// overlapped another request. Concurrent callers gain more from sharing its reads.
	overlapBackoffCount = 64
)

// tryStartCallerRead makes a synchronous caller the reader of the socket. Otherwise
// the answer wakes the reading goroutine, whose handoff to the caller makes the Go
// scheduler wake a second thread. The caller holds the client's mutex, and must call
// flushAndReadAsCaller if the result is true.
func (c *Client) tryStartCallerRead(overlapsOtherRequest bool) bool {
	if overlapsOtherRequest {
		c.callerReadBackoff = overlapBackoffCount
	}
	if c.callerReadBackoff > 0 {
		c.callerReadBackoff--
		return false
	}
	return c.socket != nil && !c.output.isWriting && c.reader.mutex.TryLock()
}

// flushAndReadAsCaller sends the pending requests, unlocks the client's mutex and reads once.
func (c *Client) flushAndReadAsCaller() {
	r := &c.reader
	var length int
	var err error
	if r.tryOpenRing() {
		c.flushAndUnlock()
		length, err = r.readRing()
		if length == 0 && err == nil {
			length, err = r.readSocket(func() {})
		}
	} else {
		length, err = r.readSocket(c.flushAndUnlock)
	}
	r.isCaller = true
	err = cmp.Or(r.dispatchInput(length), err)
	r.isCaller, r.rings.callEndTime = false, boottime.Now()
	if err != nil && !c.canResumeAfter(err) { // The reading goroutine also gets the end of file.
		c.terminateAfterRead(err)
	}
	if len(r.deliveries) == 0 {
		r.mutex.Unlock()
		return
	}
	// The caller may hold a mutex that a callback takes.
	go func() {
		defer r.mutex.Unlock()
		if err := r.dispatchInput(0); err != nil {
			c.terminateAfterRead(err)
		}
	}()
}

// readSocket calls send, and then reads the socket once without waking the reading goroutine.
func (r *eventReader) readSocket(send func()) (int, error) {
	socket := r.client.socket
	err := socket.SetWaitEnabled(false)
	send()
	length, readErr := socket.TryRead(r.buffer[r.bufferLength:], callerReadTimeout)
	return length, cmp.Or(socket.SetWaitEnabled(true), readErr, err)
}

// canDeliver reports whether the current goroutine may run the queued deliveries.
func (r *eventReader) canDeliver() bool {
	isCallback := func(next delivery) bool { return next.target.waiter == nil }
	return !r.isCaller || !slices.ContainsFunc(r.deliveries, isCallback)
}
