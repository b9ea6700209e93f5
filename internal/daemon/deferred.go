package daemon

import (
	"bytes"
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A lock request is deferred while its client has no session or no room in the window.
// The client's later releases, conversions and cancellations pass it.

// canceledFrameType replaces the type of a deferred request that was canceled.
const canceledFrameType = 0

// frameQueue is a FIFO of encoded requests.
type frameQueue struct {
	frames bytes.Buffer
	// count leaves out the canceled frames.
	count int
	// firstOffset is the number of bytes that have been taken, modulo 2³².
	firstOffset uint32
}

func (q *frameQueue) addRequest(request *wire.Request) (frameOffset uint32) {
	frameOffset = q.firstOffset + uint32(q.frames.Len())
	q.frames.Write(request.Append(q.frames.AvailableBuffer()))
	q.count++
	return frameOffset
}

// takeRequest decodes the first request, which stays valid until addRequest.
func (q *frameQueue) takeRequest(request *wire.Request) {
	var body []byte
	for body == nil || body[0] == canceledFrameType {
		body, _, _ = wire.SplitFrame(q.frames.Bytes(), wire.MaxRequestFrameLength) // addRequest has encoded it.
		length := wire.FrameHeaderLength + len(body)
		q.frames.Next(length)
		q.firstOffset += uint32(length)
	}
	if err := request.Decode(body); err != nil {
		panic(fmt.Sprintf("decode the deferred request %x: %v", body, err))
	}
	q.decrementCount()
}

func (q *frameQueue) cancelRequest(frameOffset uint32) {
	q.frames.Bytes()[frameOffset-q.firstOffset+wire.FrameHeaderLength] = canceledFrameType
	q.decrementCount()
}

func (q *frameQueue) decrementCount() {
	q.count--
	if q.count == 0 {
		q.frames.Reset()
	}
}

// compact frees the buffer of an empty queue.
func (q *frameQueue) compact() {
	if q.count == 0 {
		*q = frameQueue{}
	}
}

// getLength is countBytes without the buffer's spare capacity.
func (q *frameQueue) getLength() int { return q.frames.Len() + q.count*pendingRequestBytes }

func (q *frameQueue) countBytes() int64 { return int64(q.frames.Cap() + q.count*pendingRequestBytes) }

func (c *client) mustDeferLock() bool {
	return c.deferred.count > 0 || !c.daemon.scheduler.turn.canStartLock()
}

// canDeferRequest counts the client's own buffer twice, since it may double. That also leaves room for shorter queues.
func (c *client) canDeferRequest() bool {
	d := c.daemon
	otherBytes := d.buffers.deferredBytes - c.charges.deferredBytes
	return c.deferred.getLength() < d.scheduler.turn.deferredBytes &&
		otherBytes+2*c.deferred.countBytes() < d.buffers.limits.deferredBytes
}

// startDeferredRequests passes one turn's worth of deferred requests to the engine.
func (c *client) startDeferredRequests() {
	current, request := c.beginTurn(), &c.daemon.requests[0]
	for ; c.deferred.count > 0 && current.canStartLock() && current.handledCount < current.maxHandledCount; current.handledCount++ {
		c.deferred.takeRequest(request)
		started, _ := c.pending.findRequest(request.ID)
		c.addInFlight(&started)
		c.pending.updateRequest(request.ID, started)
		c.submitRequest(request)
	}
	c.endTurn()
}

// failDeferredRequests answers each deferred request with status.
func (c *client) failDeferredRequests(status wire.Status, reason error) {
	failure := wire.Event{Type: wire.EventFailed, Status: status, Payload: []byte(reason.Error())}
	if status == wire.StatusMemoryLimit {
		failure.RetryMilliseconds = sessionRetryMilliseconds
	}
	var request wire.Request
	for c.deferred.count > 0 {
		c.deferred.takeRequest(&request)
		failure.ID = request.ID
		c.answerDeferredRequest(&failure)
	}
	c.requestTurn()
}

func (c *client) answerDeferredRequest(failure *wire.Event) {
	failed, _ := c.pending.findRequest(failure.ID)
	c.pending.removeRequest(failure.ID, failed)
	c.updateCharges()
	c.sendEvent(failure)
	c.noteLockStateEnd()
}
