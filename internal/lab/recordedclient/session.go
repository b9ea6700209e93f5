// Package recordedclient makes requests through the Go client and records each
// request and answer in a history, which package history checks.
package recordedclient

import (
	"context"
	"errors"
	"sync"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
)

// Session is one connection and its session file. It is safe for concurrent use.
type Session struct {
	client      *loftlock.Client
	clock       history.Clock
	getResource func(number uint64) loftlock.Resource

	// mutex orders the callers' records and those of OnQueued callbacks.
	mutex     sync.Mutex
	writer    *history.Writer
	lockCount uint64
}

// Lock is a lock that a Session has taken.
type Lock struct {
	// ResourceNumber is the argument of Acquire.
	ResourceNumber uint64

	lock       *loftlock.Lock
	lockNumber uint64
	// resourceCount is the number of consecutive resources and lock numbers that represent the lock in the history.
	resourceCount uint64
	// isPending is true while a request for the lock has no answer.
	isPending bool
}

// NewSession returns a session that owns writer. getResource maps the resource
// numbers of the history to resources, in the same way for all its sessions.
func NewSession(
	client *loftlock.Client, writer *history.Writer, clock history.Clock, getResource func(uint64) loftlock.Resource,
) *Session {
	return &Session{client: client, writer: writer, clock: clock, getResource: getResource}
}

// Acquire locks resource number in mode. It returns nil if the request fails.
// A deadline of ctx is recorded as a cancellation, and any other end of ctx as a lost request.
func (s *Session) Acquire(ctx context.Context, number uint64, mode loftlock.Mode, options ...loftlock.Option) *Lock {
	return s.acquireLock(ctx, &Lock{ResourceNumber: number, resourceCount: 1}, s.getResource(number), mode, options)
}

// AcquireRange is Acquire for bytes of resource number. The history has one lock
// per byte, on resource number+offset, so each byte is checked against every promise.
func (s *Session) AcquireRange(
	ctx context.Context, number uint64, bytes loftlock.Range, mode loftlock.Mode, options ...loftlock.Option,
) *Lock {
	lock := &Lock{ResourceNumber: number + bytes.Start, resourceCount: bytes.Last - bytes.Start + 1}
	return s.acquireLock(ctx, lock, s.getResource(number), mode, append(options, loftlock.WithRange(bytes, 0)))
}

func (s *Session) acquireLock(
	ctx context.Context, lock *Lock, target loftlock.Resource, mode loftlock.Mode, options []loftlock.Option,
) *Lock {
	isGranted := s.recordRequest(lock, mode, func(onQueued loftlock.Option) (err error) {
		lock.lock, err = s.client.Lock(ctx, target, mode, append(options, onQueued)...)
		return err
	})
	if !isGranted {
		return nil
	}
	return lock
}

// Convert changes the mode of lock. It reports whether that took a new grant, which a down-conversion does not.
func (s *Session) Convert(ctx context.Context, lock *Lock, mode loftlock.Mode) bool {
	if lock.lock.Mode().Covers(mode) {
		s.appendRecord(lock, history.Record{Type: history.Downgrade, Mode: history.ConvertMode(mode)})
		_ = lock.lock.Convert(ctx, mode) // It fails only with the connection.
		return false
	}
	return s.recordRequest(lock, mode, func(onQueued loftlock.Option) error {
		return lock.lock.Convert(ctx, mode, onQueued)
	})
}

// Release releases lock and does not wait for the confirmation.
func (s *Session) Release(lock *Lock) {
	s.appendRecord(lock, history.Record{Type: history.Release})
	_ = lock.lock.UnlockAsync() // It fails only with the connection.
}

// MarkAlive records that the connection is still open, and whether its locks are valid.
func (s *Session) MarkAlive() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := s.clock.Now(); s.client.Err() == nil {
		s.writer.MarkAlive(now, !s.client.Suspended())
	}
}

// Close ends the session file. The caller closes the client afterward.
func (s *Session) Close() error {
	s.MarkAlive()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.client.Err() != nil {
		return s.writer.Close(history.Lost)
	}
	return s.writer.Close(history.Closed)
}

// recordRequest records the request that send makes, its ticket and its answer. It reports whether that was a grant.
func (s *Session) recordRequest(lock *Lock, mode loftlock.Mode, send func(onQueued loftlock.Option) error) bool {
	s.appendRecord(lock, history.Record{Type: history.Request, Mode: history.ConvertMode(mode)})
	err := send(loftlock.OnQueued(func(position loftlock.QueuePosition) {
		s.appendRecord(lock, history.Record{Type: history.Queued, Value: position.Ticket})
	}))
	answer := history.Record{Type: history.Failed, Tag: history.FailureOther}
	switch {
	case err == nil:
		answer = history.Record{Type: history.Granted, Mode: history.ConvertMode(mode), Value: lock.lock.Sequence()}
	case errors.Is(err, loftlock.ErrWouldBlock):
		answer.Tag = history.FailureWouldBlock
	case errors.Is(err, loftlock.ErrDeadlock):
		answer.Tag = history.FailureDeadlock
	case errors.Is(err, context.DeadlineExceeded):
		answer.Tag = history.FailureCanceled
	}
	if refusal, ok := errors.AsType[*loftlock.MemoryLimitError](err); ok {
		answer.Tag, answer.Value = history.FailureRefused, uint64(refusal.RetryAfter)
	}
	s.appendRecord(lock, answer)
	s.MarkAlive()
	return err == nil
}

func (s *Session) appendRecord(lock *Lock, record history.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if lock.lockNumber == 0 {
		lock.lockNumber = s.lockCount + 1
		s.lockCount += lock.resourceCount
	}
	if record.Type != history.Queued {
		lock.isPending = record.Type == history.Request
	} else if !lock.isPending {
		return // The ticket belongs to a request that has timed out.
	}
	for index := range lock.resourceCount {
		record.Resource, record.Lock = lock.ResourceNumber+index, lock.lockNumber+index
		s.writer.Append(s.clock.Now(), record)
	}
}
