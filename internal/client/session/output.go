package session

import (
	"fmt"
	"runtime"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// maxBatchBytes is the amount of output at which an open batch is written anyway.
	maxBatchBytes = 32 << 10
	// maxIdleBufferBytes is the largest buffer that is kept for reuse.
	maxIdleBufferBytes = 1 << 20
	// maxCallerWrites bounds the writes that one caller makes for other goroutines.
	maxCallerWrites = 2
	// minCoalescedCallers is the number of synchronous callers that one read
	// must wake before their next requests are collected into one write.
	minCoalescedCallers = 4
	// writeErrorTimeout is the time that the reader gets, after a failed write,
	// to receive the daemon's reason for closing the connection.
	writeErrorTimeout = 100 * time.Millisecond
)

// NonblockingWriter is an optional interface of the connection given to [NewClient].
type NonblockingWriter interface {
	// TryWrite writes a prefix of data without blocking and returns its length.
	// The client passes the rest to Write on another goroutine.
	TryWrite(data []byte) int
}

// outputQueue holds the encoded requests. At most one goroutine writes at a
// time, and it also writes what the others append meanwhile.
type outputQueue struct {
	nonblocking NonblockingWriter // nil if the connection has none
	inline      inlineConnection  // nil unless the daemon is in this process
	pending     []byte
	spare       []byte // the buffer to swap in; owned by the writer while isWriting
	isWriting   bool
	// hasFailed says that the writer has stopped, because the daemon has closed the connection.
	hasFailed bool
	// isCoalescing is set while many synchronous callers are runnable at once.
	isCoalescing bool
	batchDepth   int
	drained      chan struct{} // nil until Close waits
}

func (q *outputQueue) append(message *wire.Request) { q.pending = message.Append(q.pending) }

// takePending returns the pending bytes, which stay valid until its next call.
func (q *outputQueue) takePending() []byte {
	data := q.pending
	q.pending, q.spare = q.spare[:0], data
	if cap(data) > maxIdleBufferBytes {
		q.spare = nil
	}
	return data
}

func (q *outputQueue) finishWriting() {
	q.isWriting = false
	if q.drained != nil {
		close(q.drained)
		q.drained = nil
	}
}

// BeginBatch buffers the asynchronous requests of all goroutines until the matching EndBatch, so that one system call
// carries them.
func (c *Client) BeginBatch() {
	c.mutex.Lock()
	c.output.batchDepth++
	c.mutex.Unlock()
}

// EndBatch ends one BeginBatch and writes the buffered requests.
func (c *Client) EndBatch() {
	c.mutex.Lock()
	if c.output.batchDepth == 0 {
		c.mutex.Unlock()
		panic("loftlock: EndBatch without BeginBatch")
	}
	c.output.batchDepth--
	c.flushAndUnlock()
}

// submitAndUnlock ends a call that appended a request for target.
func (c *Client) submitAndUnlock(target completion) {
	q := &c.output
	overlapsOtherRequest := c.requests.activeCount > c.requests.newCount
	c.requests.newCount = 0
	switch {
	case target.waiter == nil && q.batchDepth > 0 && len(q.pending) < maxBatchBytes:
		c.mutex.Unlock()
	case target.waiter != nil && q.isCoalescing && !q.isWriting:
		q.isWriting = true
		c.mutex.Unlock()
		go c.writeInBackground(nil)
	case q.inline != nil && !q.isWriting:
		c.exchangeAndUnlock(target.waiter)
	case target.waiter != nil && c.tryStartCallerRead(overlapsOtherRequest):
		c.flushAndReadAsCaller()
	default:
		c.flushAndUnlock()
	}
}

// flushAndUnlock starts writing the pending bytes. It never blocks: what the
// connection does not accept at once is left to a goroutine.
func (c *Client) flushAndUnlock() {
	q := &c.output
	if q.isWriting {
		c.mutex.Unlock()
		return
	}
	if q.inline != nil {
		c.exchangeAndUnlock(nil)
		return
	}
	q.isWriting = true
	for writeCount := 0; len(q.pending) > 0; writeCount++ {
		data := q.takePending()
		c.mutex.Unlock()
		if q.nonblocking != nil && writeCount < maxCallerWrites {
			data = data[q.nonblocking.TryWrite(data):]
		}
		if len(data) > 0 {
			go c.writeInBackground(data)
			return
		}
		c.mutex.Lock()
	}
	q.finishWriting()
	c.mutex.Unlock()
}

// writeInBackground writes data and then all pending bytes. The caller has set isWriting.
func (c *Client) writeInBackground(data []byte) {
	q := &c.output
	if len(data) == 0 {
		runtime.Gosched() // lets the other runnable callers append their requests
	}
	if q.inline != nil {
		c.mutex.Lock()
		c.exchangeAndUnlock(nil)
		return
	}
	for {
		if len(data) > 0 && q.nonblocking != nil {
			data = data[q.nonblocking.TryWrite(data):]
		}
		if len(data) > 0 {
			if _, err := c.connection.Write(data); err != nil {
				c.handleWriteError(err)
				return
			}
		}
		c.mutex.Lock()
		if len(q.pending) == 0 {
			q.finishWriting()
			c.mutex.Unlock()
			return
		}
		data = q.takePending()
		c.mutex.Unlock()
	}
}

func (c *Client) handleWriteError(err error) {
	if !c.canResumeAfter(err) {
		time.AfterFunc(writeErrorTimeout, func() { c.terminate(fmt.Errorf("%w: %w", ErrClosed, err)) })
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.output.hasFailed = true
}

// drainOutput waits until the pending bytes are written, for at most timeout.
func (c *Client) drainOutput(timeout time.Duration) {
	c.mutex.Lock()
	if c.output.drained == nil {
		c.output.drained = make(chan struct{})
	}
	drained := c.output.drained
	c.flushAndUnlock()
	select {
	case <-drained:
	case <-c.done:
	case <-time.After(timeout):
	}
}
