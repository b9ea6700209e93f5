package session

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// cancelTimeout is how long a call whose context has ended waits for the daemon
// to confirm the cancellation. A live master answers in one round trip.
const cancelTimeout = 250 * time.Millisecond

// Result is the outcome of an asynchronous request.
type Result struct {
	// Lock is the granted lock, or nil after an error. For a conversion or a
	// release it is always the lock concerned.
	//
	// If LockFileAsync granted several locks, Lock represents them together: its
	// unlock methods release all of them, and its other methods apply to the
	// first in the order Meta, Write, Open.
	Lock *Lock
	// Locks holds the newly granted locks by kind. Each can be released by itself.
	Locks FileLocks
	// Tag is the [WithTag] value of the request or of the lock.
	Tag uint64
	// Err is context.Canceled after a successful [Request.Cancel].
	Err error
}

// Request identifies an asynchronous request.
type Request struct {
	client     *Client
	id         uint32
	generation uint32
}

// Cancel withdraws a lock request or a conversion that waits.
func (r Request) Cancel() {
	c := r.client
	if c == nil {
		return
	}
	c.mutex.Lock()
	if entry := r.findEntry(); entry != nil && entry.isCancelable() && !entry.isCanceled {
		entry.isCanceled = true
		c.output.append(&wire.Request{Type: wire.RequestCancel, ID: r.id})
	}
	c.submitAndUnlock(completion{})
}

// findEntry returns the state of the request, or nil if it has been answered.
func (r Request) findEntry() *request {
	if entry := r.client.requests.findEntry(r.id); entry != nil && entry.generation == r.generation {
		return entry
	}
	return nil
}

// completion is the receiver of a Result: a callback, a synchronous caller or nobody.
type completion struct {
	callback func(Result)
	waiter   *waiter
}

func (t completion) isSet() bool { return t.callback != nil || t.waiter != nil }

// waiter is a synchronous caller.
type waiter struct {
	results chan Result
	// inlineResult replaces results if the caller's own goroutine has applied the answer.
	inlineResult    Result
	hasInlineResult bool
}

var waiterPool = sync.Pool{New: func() any { return &waiter{results: make(chan Result, 1)} }}

func newWaiter() completion {
	pooled, _ := waiterPool.Get().(*waiter)
	return completion{waiter: pooled}
}

// request is the state of one unanswered request.
type request struct {
	id          uint32
	generation  uint32           // distinguishes the successive users of id
	requestType wire.RequestType // zero while the entry is free
	isCanceled  bool
	// isAbandoned is set once the caller has been given an error, so a grant must be undone.
	isAbandoned bool
	// isGranted marks a RequestDowngrade that completes a conversion, which has therefore succeeded.
	isGranted bool
	// needsDowngrade marks an abandoned RequestConvert whose lock has been weakened without telling the daemon.
	needsDowngrade bool
	// isDeferred marks a RequestDowngrade that asks for its confirmation only after that of an earlier one.
	isDeferred bool
	modes      FileModes // of RequestLock
	mode       Mode      // of RequestConvert and RequestDowngrade
	options    Option
	target     completion
	lock       *Lock    // of RequestConvert, RequestDowngrade and RequestUnlock
	answer     *[]byte  // receives the payload of EventAdmin
	next       *request // links the free list, or the confirmations of one handle

	// The remaining fields serve a replay. serial orders the requests by their start.
	serial uint64
	// ticket, queuedKind and queuedHandles are those of the last EventQueued. isQueued says that the present daemon sent it.
	ticket        uint64
	queuedHandles [KindCount]uint32
	queuedKind    resource.Kind
	isQueued      bool
	recordIndex   uint32 // of RequestLock
}

// storeTicket applies an EventQueued. isNew is false if that repeats the position from before a restart.
func (r *request) storeTicket(event *wire.Event) (isNew bool) {
	isNew = r.ticket != event.Ticket || r.queuedKind != event.Kind
	r.isQueued, r.ticket, r.queuedKind = true, event.Ticket, event.Kind
	for kind := range r.queuedHandles {
		r.queuedHandles[kind] = event.Grants[kind].Handle
	}
	return isNew
}

func (r *request) isCancelable() bool {
	return r.requestType == wire.RequestLock || r.requestType == wire.RequestConvert
}

// requestTable finds requests by ID, which is their index. An ID is reused as
// soon as it is answered: a cancellation of the old request precedes the new
// request in the stream.
type requestTable struct {
	entries []*request
	free    *request
	// activeCount counts the entries in use, and newCount those that the current call has allocated.
	activeCount, newCount int
	lastSerial            uint64
}

func (t *requestTable) findEntry(id uint32) *request {
	if uint64(id) >= uint64(len(t.entries)) || t.entries[id].requestType == 0 {
		return nil
	}
	return t.entries[id]
}

func (t *requestTable) allocateEntry(requestType wire.RequestType, target completion) *request {
	entry := t.free
	if entry == nil {
		entry = &request{id: uint32(len(t.entries))}
		t.entries = append(t.entries, entry)
	}
	t.free, entry.next = entry.next, nil
	t.activeCount++
	t.newCount++
	t.lastSerial++
	entry.requestType, entry.target, entry.serial = requestType, target, t.lastSerial
	return entry
}

func (t *requestTable) freeEntry(entry *request) {
	*entry = request{id: entry.id, generation: entry.generation + 1, next: t.free}
	t.free = entry
	t.activeCount--
}

// submitEntryAndUnlock ends a call that appended the message of entry.
func (c *Client) submitEntryAndUnlock(entry *request) Request {
	pending := Request{client: c, id: entry.id, generation: entry.generation}
	c.submitAndUnlock(entry.target)
	return pending
}

// waitForResult returns the one outcome of pending, whose receiver is target.
func (c *Client) waitForResult(ctx context.Context, pending Request, target completion) Result {
	var result Result
	if w := target.waiter; w.hasInlineResult {
		result, w.inlineResult, w.hasInlineResult = w.inlineResult, Result{}, false
	} else if ended := ctx.Done(); ended == nil {
		result = <-target.waiter.results
	} else {
		select {
		case result = <-target.waiter.results:
		case <-ended:
			result = c.cancelWait(ctx, pending, target)
		}
	}
	waiterPool.Put(target.waiter)
	return result
}

// cancelWait withdraws pending after ctx has ended. It returns the daemon's
// answer if that comes within cancelTimeout, and otherwise abandons the request.
func (c *Client) cancelWait(ctx context.Context, pending Request, target completion) Result {
	c.BeginBatch()
	pending.Cancel()
	c.EndBatch()

	c.mutex.Lock()
	entry := pending.findEntry()
	isCanceled := entry != nil && entry.isCanceled
	c.mutex.Unlock()
	if isCanceled {
		select {
		case result := <-target.waiter.results:
			return replaceCancellation(ctx, result)
		case <-time.After(cancelTimeout):
		}
	}

	c.mutex.Lock()
	if entry = pending.findEntry(); entry == nil {
		c.mutex.Unlock()
		return replaceCancellation(ctx, <-target.waiter.results)
	}
	entry.isAbandoned, entry.target = true, completion{}
	err := ctx.Err()
	if entry.isGranted {
		err = nil
	}
	c.flushAndUnlock()
	return Result{Err: err}
}

// replaceCancellation reports a confirmed cancellation as the error of ctx.
func replaceCancellation(ctx context.Context, result Result) Result {
	if errors.Is(result.Err, context.Canceled) {
		result.Err = ctx.Err()
	}
	return result
}
