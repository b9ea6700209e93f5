package daemon

import (
	"bytes"
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A lock request is deferred while its client has no session or is being paced.
// The client's later releases, conversions and cancellations pass it.

const (
	// maxDeferredBytes is the memory of one client's deferred requests. Further ones wait in the socket.
	maxDeferredBytes = 16 << 10
	// maxThrottledBytes replaces it while the client's lock requests do not advance at all.
	maxThrottledBytes = 512 << 10
	// canceledFrameType replaces the type of a deferred request that was canceled.
	canceledFrameType = 0
)

// frameQueue is a FIFO of encoded requests. An empty one holds no memory.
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

// takeRequest decodes the first request, which stays valid until addRequest, and returns its length.
func (q *frameQueue) takeRequest(request *wire.Request) (length int) {
	var body []byte
	for body == nil || body[0] == canceledFrameType {
		body, _, _ = wire.SplitFrame(q.frames.Bytes(), wire.MaxRequestFrameLength) // addRequest has encoded it.
		length = wire.FrameHeaderLength + len(body)
		q.frames.Next(length)
		q.firstOffset += uint32(length)
	}
	if err := request.Decode(body); err != nil {
		panic(fmt.Sprintf("decode the deferred request %x: %v", body, err))
	}
	q.decrementCount()
	return length
}

func (q *frameQueue) cancelRequest(frameOffset uint32) {
	q.frames.Bytes()[frameOffset-q.firstOffset+wire.FrameHeaderLength] = canceledFrameType
	q.decrementCount()
}

func (q *frameQueue) decrementCount() {
	q.count--
	if q.count == 0 {
		*q = frameQueue{}
	}
}

func (q *frameQueue) countBytes() int64 { return int64(q.frames.Cap() + q.count*pendingRequestBytes) }

// canDeferRequest keeps half of the node's limit for clients with short queues.
func (c *client) canDeferRequest() bool {
	d, ownBytes := c.daemon, c.deferred.countBytes()
	if ownBytes < maxDeferredBytes {
		return d.buffers.deferredBytes < d.buffers.limits.deferredBytes
	}
	return ownBytes < maxThrottledBytes && c.throttle.isActive(d.scheduler.pressure, d.now) &&
		d.buffers.deferredBytes < d.buffers.limits.deferredBytes/2
}

// startDeferredRequests passes one turn's worth of deferred requests to the engine.
func (c *client) startDeferredRequests() {
	d, request := c.daemon, &c.daemon.requests[0]
	turnCount, lockCount := c.getTurnCount(), 0
	for length := 0; length < eventloop.ClientOptions.ReadLength && lockCount < turnCount; lockCount++ {
		if c.deferred.count == 0 || c.isDisconnected || !c.mayStartLock() {
			break
		}
		length += c.deferred.takeRequest(request)
		started, _ := c.pending.findRequest(request.ID)
		c.addInFlight(&started)
		c.pending.updateRequest(request.ID, started)
		c.submitRequest(request)
	}
	d.scheduler.handledCount += lockCount
	if lockCount > 0 {
		c.throttle.recordTurn(d.scheduler.pressure, d.now, lockCount+c.deferred.count)
		c.updateCharges()
	}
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
}
