package daemon

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// HandleInput implements eventloop.Handler. It stops at the end of the client's
// turn, or at a request that has to wait; the scheduler then continues from there.
func (c *client) HandleInput(data []byte) (consumedLength int) {
	if c.connection != nil && c.daemon.engine != nil {
		// data may have arrived during a pause since the loop read the clock, and after the service lease ended.
		c.daemon.engine.SetTime(boottime.Now())
	}
	d, current := c.daemon, c.beginTurn()
	c.hasUnhandledInput = false
	for !c.hasUnhandledInput && !c.isDisconnected && consumedLength < len(data) {
		// One request beyond the turn shows whether there is more.
		requests, err := d.decodeRequests(data[consumedLength:], max(current.maxHandledCount-current.handledCount, 1))
		if len(requests) == 0 {
			if err != nil {
				c.closeWithError(err)
			}
			break
		}
		if len(requests) > 1 && !c.mustDeferLock() {
			d.engine.PrefetchRequests(requests)
		}
		for index := 0; index < len(requests) && !c.isDisconnected; index++ {
			request := &requests[index]
			if current.handledCount == current.maxHandledCount || !c.canHandle(request) {
				c.hasUnhandledInput = true
				break
			}
			c.handleRequest(request)
			consumedLength += d.requestLengths[index]
			current.handledCount++
		}
	}
	if c.connection != nil {
		c.connection.SetPaused(c.hasUnhandledInput)
	}
	c.endTurn()
	c.requestTurn()
	return consumedLength
}

// decodeRequests fills d.requests and d.requestLengths from at most maxCount complete frames
// of data, up to the first malformed one.
func (d *Daemon) decodeRequests(data []byte, maxCount int) ([]wire.Request, error) {
	maxCount = min(maxCount, len(d.requests))
	for index := range maxCount {
		body, rest, err := wire.SplitFrame(data, wire.MaxRequestFrameLength)
		if body != nil {
			err = d.requests[index].Decode(body)
		}
		if err != nil || body == nil {
			return d.requests[:index], err
		}
		d.requestLengths[index] = len(data) - len(rest)
		data = rest
	}
	return d.requests[:maxCount], nil
}

// canHandle reports whether there is memory for request, and a node number for a hello. If not, it and the client's later requests wait.
func (c *client) canHandle(request *wire.Request) bool {
	switch request.Type {
	case wire.RequestHello:
		return c.daemon.numberGate.admitHello(c)
	case wire.RequestAdmin:
		return !c.mustDelayAdminCall(request)
	case wire.RequestLock:
		if !c.mustDeferLock() || c.canDeferRequest() && !c.isHeldReplay(request) || c.hasHungUp() {
			return true
		}
		c.requestSession()
		return false
	case wire.RequestUnlock, wire.RequestDowngrade:
		return !c.hasSession || c.daemon.engine.CanHandle(request)
	}
	return true
}

func (c *client) hasHungUp() bool { return c.connection != nil && c.connection.HasHungUp() }

// handleOperation takes a request that is meant for the engine.
func (c *client) handleOperation(request *wire.Request) {
	switch {
	case request.Type == wire.RequestLock && c.hasHungUp():
		// The close would withdraw it, and it must not delay the releases behind it.
	case request.Type == wire.RequestCancel:
		c.cancelRequest(request)
	case request.Type != wire.RequestLock && !c.hasSession:
		c.closeWithError(fmt.Errorf("handle %d names no lock of this connection", request.Handle))
	case request.Type == wire.RequestLock || request.Type == wire.RequestConvert:
		c.addPendingRequest(request)
	default:
		c.submitRequest(request)
	}
}

func (c *client) addPendingRequest(request *wire.Request) {
	if _, isUsed := c.pending.findRequest(request.ID); isUsed {
		c.closeWithError(fmt.Errorf("request ID %d is already in use", request.ID))
		return
	}
	if refusal := c.daemon.fencing.refusal; refusal != nil && request.Replay == nil && !c.daemon.replay.isActive() {
		c.failRequest(request.ID, wire.StatusUnavailable, refusal)
		return
	}
	added := pendingRequest{arrivalTime: c.daemon.now}
	if request.Flags&wire.FlagReportQueued != 0 {
		added.flags |= pendingReportsQueued
	}
	if request.Type == wire.RequestConvert {
		added.flags |= pendingConversion
	} else if c.mustDeferLock() {
		added.flags |= pendingDeferred
		added.frameOffset = c.deferred.addRequest(request)
		c.pending.addRequest(request, added)
		c.requestSession()
		return
	}
	c.addInFlight(&added)
	c.pending.addRequest(request, added)
	c.submitRequest(request)
}

func (c *client) cancelRequest(request *wire.Request) {
	switch canceled, isPending := c.pending.findRequest(request.ID); {
	case canceled.flags&pendingDeferred != 0:
		c.deferred.cancelRequest(canceled.frameOffset)
		c.answerDeferredRequest(&wire.Event{Type: wire.EventFailed, ID: request.ID, Status: wire.StatusCanceled})
	case isPending:
		c.submitRequest(request)
	}
}

func (c *client) submitRequest(request *wire.Request) {
	c.discardSavedLocks()
	c.trackRequest(request)
	if request.Type == wire.RequestLock || request.Type == wire.RequestConvert {
		request.Flags |= wire.FlagReportQueued // A request that waits for a holder is no longer in flight.
		c.daemon.demotion.reportActivity(request.Flags)
		c.idleFlag.Clear()
	}
	c.daemon.engine.HandleRequest(c.session, request)
	c.noteLockStateEnd()
}

// trackAnswer updates the pending requests, and reports whether the client has asked for event.
func (c *client) trackAnswer(event *wire.Event) (isRequested bool) {
	if event.Type != wire.EventGranted && event.Type != wire.EventFailed && event.Type != wire.EventQueued {
		return true
	}
	c.discardSavedLocks()
	request, isPending := c.pending.findRequest(event.ID)
	if !isPending && c.pending.heldReplayCount > 0 {
		c.trackHeldReplayAnswer(event)
		return true
	}
	if !isPending {
		panic(fmt.Sprintf("session %d: event type %d for unknown request %d", c.session, event.Type, event.ID))
	}
	c.removeInFlight(&request)
	if event.Type == wire.EventQueued {
		c.pending.updateRequest(event.ID, request)
		return request.flags&pendingReportsQueued != 0
	}
	if event.Type == wire.EventGranted && request.flags&pendingConversion == 0 {
		c.heldCount += int(event.GrantCount)
	}
	c.pending.removeRequest(event.ID, request)
	c.daemon.waitTimes.recordAnswer(event, c.daemon.now-request.arrivalTime)
	c.updateCharges()
	return true
}
