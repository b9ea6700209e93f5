package soak

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

var (
	errCanceledByCaller = errors.New("the workload canceled the request")
	errUnanswered       = errors.New("no answer within answerTimeout after the end of the load")
)

// A session is one connection of one workload.
type session struct {
	*worker
	client       *loftlock.Client
	workload     string
	connectionID uint32
}

// An operation is a recorded asynchronous request. Callbacks own its record until waitForAnswer returns.
type operation struct {
	record
	session    *session
	request    loftlock.Request
	lock       *loftlock.Lock
	isAnswered chan struct{}
	// cancelDelay, if set, is the wait after which the request is canceled.
	cancelDelay time.Duration
}

func (s *session) newRecord(name string, mode loftlock.Mode) record {
	return record{
		Workload: s.workload, Name: name, Node: s.node, ConnectionID: s.connectionID, Mode: mode, SendTime: getTime(),
	}
}

func (s *session) newOperation(name string, mode loftlock.Mode) *operation {
	return &operation{record: s.newRecord(name, mode), session: s, isAnswered: make(chan struct{})}
}

// recordError records err, if it is not nil, as the outcome of a call that concerns name.
func (s *session) recordError(name string, err error) {
	if err != nil {
		entry := s.newRecord(name, loftlock.NL)
		entry.setAnswer(err)
		s.addRecord(entry)
	}
}

func (o *operation) handleTicket(position loftlock.QueuePosition) {
	o.Ticket = position.Ticket
	o.QueueTime = getTime()
}

func (o *operation) handleResult(result loftlock.Result) {
	if o.cancelDelay > 0 && errors.Is(result.Err, context.Canceled) {
		result.Err = errCanceledByCaller
	}
	o.setAnswer(result.Err)
	if result.Err == nil {
		o.lock = result.Lock
		o.Sequence = o.lock.Sequence()
	}
	close(o.isAnswered)
}

func (o *operation) setRequest(request loftlock.Request, err error) *operation {
	o.request = request
	if err != nil {
		o.handleResult(loftlock.Result{Err: err})
	}
	return o
}

func (o *operation) sendLock(options ...loftlock.Option) *operation {
	options = append(options, loftlock.OnQueued(o.handleTicket))
	if o.AllowsDelegation {
		options = append(options, loftlock.AllowDelegation())
	}
	return o.setRequest(o.session.client.LockAsync(loftlock.Resource{Name: o.Name}, o.Mode, o.handleResult, options...))
}

// sendConversion returns the operation that converts the granted lock to mode.
func (o *operation) sendConversion(mode loftlock.Mode) *operation {
	next := o.session.newOperation(o.Name, mode)
	next.IsConversion = true
	next.NullLockTime = o.NullLockTime
	return next.setRequest(o.lock.ConvertAsync(mode, next.handleResult, loftlock.OnQueued(next.handleTicket)))
}

// waitForAnswer reports whether the request was granted, and records any other outcome.
func (o *operation) waitForAnswer() bool {
	if o.cancelDelay > 0 {
		defer time.AfterFunc(o.cancelDelay, o.request.Cancel).Stop()
	}
	select {
	case <-o.isAnswered:
	case <-o.session.ctx.Done():
		o.session.recordError(o.Name, errUnanswered)
		return false
	}
	if o.Outcome != granted {
		o.session.addRecord(o.record)
	}
	return o.Outcome == granted
}

// extendHold advances ValidTime if the lock or pin is valid.
func (r *record) extendHold(lock interface{ Valid() bool }) {
	if now := getTime(); lock.Valid() {
		r.ValidTime = now
	}
}

func (s *session) recordRelease(hold record) {
	hold.ReleaseTime = getTime()
	s.addRecord(hold)
}

func (o *operation) releaseLock() {
	o.extendHold(o.lock)
	o.session.recordError(o.Name, o.lock.Unlock(o.session.ctx))
	o.session.recordRelease(o.record)
}

// holdAndRelease waits for the answer, and releases a granted lock after holdTime.
func (o *operation) holdAndRelease(holdTime time.Duration) {
	if o.waitForAnswer() {
		time.Sleep(holdTime)
		o.releaseLock()
	}
}

// chooseHoldTime is mostly short. A few holds outlast the clock difference between machines.
func chooseHoldTime() time.Duration {
	if rand.N(100) == 0 {
		return 150 * time.Millisecond
	}
	return rand.N(3 * time.Millisecond)
}

func chooseElement[T any](elements ...T) T { return elements[rand.N(len(elements))] }
