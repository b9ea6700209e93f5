package lockfs

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// A signal ends a blocking lock call, and its restart is a new request. Periodic signals would thus keep the call at the
// end of the queue. So a restarted call waits through a reservation, which outlasts the following interruptions. If that is
// granted between two calls, it is released at once.

// callRestartTimeout is the longest time between an interruption and the call that counts as its restart.
const callRestartTimeout = 250 * time.Millisecond

// callKey is equal for a call and its restart.
type callKey struct {
	node  *node
	owner advisoryOwner
	bytes loftlock.Range
	mode  loftlock.Mode
}

func (r advisoryRequest) getCallKey() callKey { return callKey{r.node, r.owner, r.bytes, r.mode} }

// interruptedCall is what passes from an interrupted call to its restart.
type interruptedCall struct {
	expiry *time.Timer
	// reservation is nil until a restarted call has to wait.
	reservation *reservation
}

// interruptedCalls has the calls that may be restarted.
type interruptedCalls struct {
	mutex sync.Mutex
	byKey map[callKey]*interruptedCall
	// reservations includes those of the calls in progress.
	reservations map[*reservation]*node
}

// takeCall returns nil unless request is a restart.
func (c *interruptedCalls) takeCall(request advisoryRequest) *interruptedCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := c.byKey[request.getCallKey()]
	if call == nil || !call.expiry.Stop() {
		return nil
	}
	delete(c.byKey, request.getCallKey())
	return call
}

// finishCall precedes the reply to a blocking request.
func (t *advisoryTable) finishCall(request advisoryRequest, isInterrupted bool) {
	calls, key, call := &t.interrupted, request.getCallKey(), &interruptedCall{}
	if request.restarted != nil {
		call.reservation = request.restarted.reservation
	}
	if !isInterrupted {
		_ = request.from.waitForChannel(t.fs.lifetime, call.reservation.withdraw()) // The result of the call stands.
		return
	}
	calls.mutex.Lock()
	defer calls.mutex.Unlock()
	calls.byKey[key] = call
	call.expiry = time.AfterFunc(callRestartTimeout, func() {
		call.reservation.withdraw()
		calls.mutex.Lock()
		defer calls.mutex.Unlock()
		if calls.byKey[key] == call {
			delete(calls.byKey, key)
		}
	})
}

// reservation is a request that keeps the queue position of a call.
type reservation struct {
	cancel context.CancelFunc
	// ended is closed once the request is answered, and its lock is released or in result.
	ended chan struct{}

	mutex   sync.Mutex
	hasCall bool
	result  loftlock.Result
}

// withdraw returns ended, or nil for a nil reservation.
func (r *reservation) withdraw() <-chan struct{} {
	if r == nil {
		return nil
	}
	r.cancel()
	return r.ended
}

func (r *reservation) attachCall() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasCall = true
}

// detachCall returns the result, which is zero unless it has arrived while the call was attached.
func (r *reservation) detachCall() (result loftlock.Result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result, r.result, r.hasCall = r.result, loftlock.Result{}, false
	return result
}

// deliverResult returns false if no call waits.
func (r *reservation) deliverResult(result loftlock.Result) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hasCall {
		r.result = result
	}
	return r.hasCall
}

// startReservation returns once a handover would wait for the reservation.
func (t *advisoryTable) startReservation(request advisoryRequest) *reservation {
	fs := t.fs
	ctx, cancel := context.WithCancel(fs.gate.getWaitContext(fs.lifetime))
	calls, reserved := &t.interrupted, &reservation{cancel: cancel, ended: make(chan struct{}), hasCall: true}
	state, _ := t.referenceAdvisoryLock(request) // The request has had the same result.
	options := []loftlock.Option{notifyDaemonOfBlocking, loftlock.InlineNotifications()}
	if !request.owner.isFlock {
		options = append(options, loftlock.WithRange(request.bytes, state.rangeOwnerID))
		if !request.isOFDHolder {
			options = append(options, request.owner.getDeadlockOption())
		}
	}
	calls.mutex.Lock()
	calls.reservations[reserved] = request.node
	calls.mutex.Unlock()
	// A try-lock that fails for the reservation then reaches withdrawIdleReservations.
	announced, started := t.startCloseAnnouncement(request.node, nil), make(chan struct{})
	go fs.gate.runCounted(true, func() {
		close(started)
		defer close(reserved.ended)
		defer cancel()
		defer t.dropAdvisoryLock(state)
		if (caller{}).waitForChannel(ctx, announced) == nil {
			lock, err := state.session.client.Lock(ctx, request.resource, request.mode, options...)
			if !reserved.deliverResult(loftlock.Result{Lock: lock, Err: err}) && err == nil {
				_ = lock.Unlock(fs.lifetime) // After any error the lock is released or lost.
			}
		}
		calls.mutex.Lock()
		defer calls.mutex.Unlock()
		delete(calls.reservations, reserved)
	})
	<-started
	return reserved
}

// withdrawIdleReservations ends the reservations on target for which no call waits.
func (t *advisoryTable) withdrawIdleReservations(ctx context.Context, target *node) {
	var ends []<-chan struct{}
	calls := &t.interrupted
	calls.mutex.Lock()
	for reserved, reservedNode := range calls.reservations {
		reserved.mutex.Lock()
		if reservedNode == target && !reserved.hasCall {
			ends = append(ends, reserved.withdraw())
		}
		reserved.mutex.Unlock()
	}
	calls.mutex.Unlock()
	for _, ended := range ends {
		_ = caller{}.waitForChannel(ctx, ended) // The caller sees the end of ctx.
	}
}

// waitWithReservation replaces acquire without options for a restarted call.
func (t *advisoryTable) waitWithReservation(
	ctx context.Context, request advisoryRequest, acquire acquireFunction,
) (*loftlock.Lock, error) {
	for call := request.restarted; ; call.reservation = nil {
		if call.reservation == nil {
			call.reservation = t.startReservation(request)
		}
		call.reservation.attachCall()
		waitErr := caller{}.waitForChannel(ctx, call.reservation.ended)
		switch result := call.reservation.detachCall(); {
		case result.Lock != nil && request.owner.isFlock:
			return result.Lock, nil
		case result.Lock != nil:
			// The ranges of one owner do not conflict, and no other owner has a conflicting one now.
			uninterrupted, stop := request.from.newContext(t.fs.lifetime, false)
			lock, err := acquire(uninterrupted, tryOptions...)
			_ = result.Lock.Unlock(uninterrupted) // After any error the lock is released or lost.
			if stop(); !errors.Is(err, loftlock.ErrWouldBlock) {
				return lock, err
			}
		case result.Err != nil && !errors.Is(result.Err, context.Canceled):
			return nil, result.Err
		case waitErr != nil:
			return nil, waitErr
		}
	}
}
