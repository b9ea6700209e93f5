package session

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// readBufferBytes is the size of the read buffer unless one frame needs more.
	readBufferBytes = 64 << 10
	// maxEventsPerCriticalSection bounds how long the reader holds the mutex.
	maxEventsPerCriticalSection = 64
)

// delivery is a result or a notification that is passed on outside the mutex.
type delivery struct {
	eventType wire.EventType // of a notification or a ticket; zero for a result
	mode      Mode
	target    completion
	result    Result
	extension *lockExtension // of a notification's lock, as read under the mutex
	onQueued  func(QueuePosition)
	position  QueuePosition
}

// eventReader is the state of the goroutine that reads the connection. While
// that waits in an inlineConnection's Read, the holder of the mutex may use it.
type eventReader struct {
	// mutex is held by the goroutine that reads Client.socket and dispatches its input.
	mutex      sync.Mutex
	isCaller   bool // that goroutine is a synchronous caller
	client     *Client
	event      wire.Event
	deliveries []delivery
	// deferred holds, in order, the frames of the grants that arrived after the
	// lease had expired and of the notifications behind them.
	deferred     []byte
	isSuspended  bool // as of the start of the critical section or the last lease event
	isWelcomed   bool
	wakeupCount  int   // the synchronous callers that the current read has answered
	inlineError  error // the failure of dispatchInline
	bufferLength int
	buffer       []byte
	rings        ringPolicy
}

// readEvents runs until the connection ends, and then fails the unanswered requests.
func (c *Client) readEvents() {
	r := &c.reader
	var err error
	for err == nil {
		if err = r.readBatch(); err != nil && c.canResumeAfter(err) {
			err = r.resumeSession()
		}
	}
	c.terminateAfterRead(err)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	c.mutex.Lock()
	for _, entry := range c.requests.entries {
		switch {
		case entry.lock != nil:
			r.finishRequest(entry, Result{Err: NewLossError(c.err)})
		case entry.requestType != 0:
			r.finishRequest(entry, Result{Err: c.err})
		}
	}
	c.notifiable, c.releases, c.downgrades = nil, nil, nil
	c.mutex.Unlock()
	r.runDeliveries()
}

func (c *Client) terminateAfterRead(err error) {
	if errors.Is(err, io.EOF) {
		err = errors.New("the daemon has exited or closed it")
	}
	c.terminate(fmt.Errorf("%w: %w", ErrClosed, err))
}

// readBatch reads once and dispatches the complete frames.
func (r *eventReader) readBatch() error {
	socket := r.client.socket
	if socket == nil { // This Read blocks, so PauseReading takes effect before the next one.
		r.mutex.Lock()
		free := r.buffer[r.bufferLength:]
		r.mutex.Unlock()
		length, err := r.client.connection.Read(free)
		return cmp.Or(r.dispatchInput(length), err)
	}
	if err := socket.WaitUntilReadable(); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	length, err := socket.TryRead(r.buffer[r.bufferLength:], 0)
	return cmp.Or(r.dispatchInput(length), err)
}

// dispatchInput dispatches the complete frames of the buffer, which has grown by length bytes.
func (r *eventReader) dispatchInput(length int) error {
	rest, err := r.dispatchFrames(r.buffer[:r.bufferLength+length])
	if err != nil {
		return err
	}
	switch {
	case len(rest) == len(r.buffer):
		r.buffer = make([]byte, 2*len(rest))
	case len(rest) == 0 && len(r.buffer) > readBufferBytes:
		r.buffer = make([]byte, readBufferBytes)
	}
	r.bufferLength = copy(r.buffer, rest)
	return nil
}

// dispatchFrames handles the complete frames in data and returns the rest. The
// requests that callbacks make meanwhile form one batch.
func (r *eventReader) dispatchFrames(data []byte) (rest []byte, err error) {
	c := r.client
	c.mutex.Lock()
	r.wakeupCount = 0
	c.output.batchDepth++
	for hasMore := true; hasMore && err == nil; {
		err, r.isSuspended = cmp.Or(c.err, r.inlineError), c.Suspended()
		for eventCount := 0; hasMore && err == nil && eventCount < maxEventsPerCriticalSection; eventCount++ {
			var body []byte
			if body, rest, err = wire.SplitFrame(data, wire.MaxEventFrameLength); body != nil {
				err = r.handleFrame(data[:len(data)-len(rest)])
			}
			hasMore, data = body != nil, rest
		}
		c.output.isCoalescing = r.wakeupCount >= minCoalescedCallers
		if !r.canDeliver() {
			break
		}
		if len(r.deliveries) > 0 {
			c.mutex.Unlock()
			r.runDeliveries()
			c.mutex.Lock()
		}
	}
	c.output.batchDepth--
	c.flushAndUnlock()
	return data, err
}

// handleFrame applies one event. The caller holds the mutex.
func (r *eventReader) handleFrame(frame []byte) error {
	c, event := r.client, &r.event
	if err := event.Decode(frame[wire.FrameHeaderLength:]); err != nil {
		return err
	}
	if event.Type != wire.EventFatal && r.isWelcomed == (event.Type == wire.EventWelcome) {
		return fmt.Errorf("%w: event type %d is out of order", wire.ErrMalformed, event.Type)
	}
	isNotification := event.Type == wire.EventBlocking || event.Type == wire.EventContended ||
		event.Type == wire.EventReclaim
	if event.Type == wire.EventGranted && r.isSuspended || isNotification && len(r.deferred) > 0 {
		r.deferred = append(r.deferred, frame...)
		return nil
	}
	switch event.Type {
	case wire.EventWelcome:
		return r.handleWelcome(event)
	case wire.EventLease:
		return r.handleLease(event.LeaseDeadline)
	case wire.EventGranted, wire.EventFailed, wire.EventAdmin, wire.EventQueued:
		r.rings.recordAnswer(event)
		return r.handleAnswer(event)
	case wire.EventRings:
		r.handleRings()
	case wire.EventReleased:
		r.handleConfirmation(c.releases, event.Handle, NL)
	case wire.EventDowngraded:
		r.handleConfirmation(c.downgrades, event.Handle, DecodeMode(event.Mode))
		c.requestDeferredConfirmations(event.Handle)
	case wire.EventBlocking, wire.EventContended, wire.EventReclaim:
		r.handleNotification(event)
	case wire.EventMembership:
		return c.publishMembershipEvent(event.Payload)
	case wire.EventFatal:
		return fmt.Errorf("%w: %s", errDaemonReport, event.Payload)
	}
	return nil
}

func (r *eventReader) handleWelcome(event *wire.Event) error {
	if event.Version < wire.MinClientVersion || event.Version > wire.MaxClientVersion {
		return fmt.Errorf("the daemon chose protocol version %d: expected %d to %d",
			event.Version, wire.MinClientVersion, wire.MaxClientVersion)
	}
	if event.Version == 1 { // Such a daemon reads one byte of flags, and would take a second one for a mode.
		r.client.unsupportedFlags = wire.FlagAllowDelegation | wire.FlagNotifyTry | wire.FlagIgnoreWaiters
	}
	if r.client.session.Reconnect != nil && event.Token != 0 {
		r.client.session.token, r.client.requiredFlags = event.Token, wire.FlagReportQueued
	}
	r.client.session.timeoutMilliseconds = event.RetryMilliseconds
	r.client.supportsRanges = event.Version > 1
	r.client.isFencedByLease.Store(event.IsFencedByLease)
	r.client.supportsLabels = event.Version >= wire.LabelVersion || r.client.session.Reconnect == nil && event.Version > 1
	r.rings.isSupported = event.Version >= wire.RingVersion
	r.isWelcomed, r.client.node = true, event.Node
	r.client.compareClocks(event.Clock)
	err := r.handleLease(event.LeaseDeadline)
	close(r.client.welcomed)
	return err
}

// handleLease sets the deadline and, if it lies ahead, replays the deferred frames.
func (r *eventReader) handleLease(deadline int64) error {
	r.client.setLeaseDeadline(deadline)
	if r.isSuspended = r.client.Suspended(); r.isSuspended {
		return nil
	}
	frames := r.deferred
	r.deferred = nil
	for len(frames) > 0 {
		_, rest, err := wire.SplitFrame(frames, wire.MaxEventFrameLength)
		if err == nil {
			err = r.handleFrame(frames[:len(frames)-len(rest)])
		}
		if err != nil {
			return err
		}
		frames = rest
	}
	return nil
}

// handleAnswer handles an event that names a request by its ID.
func (r *eventReader) handleAnswer(event *wire.Event) (err error) {
	c := r.client
	entry := c.requests.findEntry(event.ID)
	if entry == nil {
		return fmt.Errorf("%w: event type %d names the unknown request %d", wire.ErrMalformed, event.Type, event.ID)
	}
	var result Result
	isFinal := true
	switch {
	case event.Type == wire.EventQueued:
		isFinal = false
		if isNew := entry.storeTicket(event); isNew && entry.options.onQueued != nil && !entry.isAbandoned {
			position := QueuePosition{Tag: entry.options.tag, Kind: protocolKinds[event.Kind], Ticket: event.Ticket}
			r.deliveries = append(r.deliveries,
				delivery{eventType: event.Type, onQueued: entry.options.onQueued, position: position})
		}
	case entry.requestType == wire.RequestConvert && event.Type != wire.EventAdmin:
		result, isFinal = c.acceptConversion(entry, event)
	case entry.requestType == wire.RequestLock && event.Type == wire.EventGranted:
		result, err = c.acceptLocks(entry, event)
	case entry.requestType == wire.RequestAdmin && event.Type == wire.EventAdmin:
		*entry.answer = bytes.Clone(event.Payload)
	case entry.lock == nil && event.Type == wire.EventFailed:
		result.Err = decodeFailure(event)
	default:
		err = fmt.Errorf("%w: event type %d cannot answer request type %d",
			wire.ErrMalformed, event.Type, entry.requestType)
	}
	if isFinal && err == nil {
		r.finishRequest(entry, result)
	}
	return err
}

// handleConfirmation finishes the requests of handle that the master has applied
// by weakening the lock to appliedMode. The others were sent after that.
func (r *eventReader) handleConfirmation(confirmations map[uint32]*request, handle uint32, appliedMode Mode) {
	entry := confirmations[handle]
	for entry != nil && entry.mode.Covers(appliedMode) && (!entry.isDeferred || entry.mode != appliedMode) {
		next := entry.next
		r.finishRequest(entry, Result{})
		entry = next
	}
	if entry == nil {
		delete(confirmations, handle)
	} else {
		confirmations[handle] = entry
	}
}

func (r *eventReader) handleNotification(event *wire.Event) {
	lock := r.client.notifiable[event.Handle]
	mode := DecodeMode(event.Mode)
	// A notification can cross the release, or the downgrade that ends a conversion between PR and CW.
	if lock == nil || mode == lock.Mode() && (mode == PR || mode == CW) {
		return
	}
	if event.Type == wire.EventReclaim {
		lock.updateState(0, stateWasReclaimed)
	} else {
		lock.updateState(0, stateWasBlocking)
	}
	notification := delivery{eventType: event.Type, mode: mode, extension: lock.extension}
	notification.result.Lock = lock
	r.deliveries = append(r.deliveries, notification)
}

// finishRequest frees entry and queues result for its receiver.
func (r *eventReader) finishRequest(entry *request, result Result) {
	if entry.target.isSet() {
		result.Tag = entry.options.tag
		if entry.lock != nil {
			result.Lock = entry.lock
		}
		if entry.target.waiter != nil {
			r.wakeupCount++
		}
		r.deliveries = append(r.deliveries, delivery{target: entry.target, result: result})
	}
	if entry.requestType == wire.RequestLock && r.client.session.token != 0 {
		r.client.records.finishRequest(entry.recordIndex)
	}
	r.client.requests.freeEntry(entry)
}

func (r *eventReader) runDeliveries() {
	for index := range r.deliveries {
		switch next := &r.deliveries[index]; {
		case next.target.callback != nil:
			next.target.callback(next.result)
		case next.target.waiter != nil:
			next.target.waiter.results <- next.result
		case next.eventType == wire.EventQueued:
			next.onQueued(next.position)
		case next.result.Lock.hasState(stateInline):
			next.result.Lock.runNotification(next.eventType, next.mode, next.extension)
		default:
			go next.result.Lock.runNotification(next.eventType, next.mode, next.extension)
		}
	}
	clear(r.deliveries)
	r.deliveries = r.deliveries[:0]
}

func (l *Lock) runNotification(eventType wire.EventType, mode Mode, extension *lockExtension) {
	switch {
	case l.hasState(stateReleased):
	case eventType == wire.EventBlocking && l.onBlocking != nil:
		l.onBlocking(l, mode)
	case extension == nil:
	case eventType == wire.EventContended && extension.onContended != nil:
		extension.onContended(l, mode)
	case eventType == wire.EventReclaim && extension.onReclaim != nil:
		extension.onReclaim(l)
	}
}
