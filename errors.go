package loftlock

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The errors that callers can test for with errors.Is.
var (
	// ErrWouldBlock answers a request that may not wait and conflicts with a holder or an earlier waiter.
	ErrWouldBlock = errors.New("lock request would block")
	// ErrDeadlock answers a request that would close a wait-for cycle. A conversion keeps its mode.
	ErrDeadlock = errors.New("lock request would deadlock")
	// ErrLockLost reports that a lock ended without a call to Unlock.
	ErrLockLost = errors.New("lock lost")
	// ErrReleased reports the use of a lock after Unlock.
	ErrReleased = errors.New("lock already released")
	// ErrConversionPending refuses a conversion while another one of the same lock is unanswered.
	ErrConversionPending = errors.New("lock has an unanswered conversion")
	// ErrClosed reports that the connection has ended, and with it every lock and request.
	ErrClosed = errors.New("connection to the daemon is closed")
	// ErrInvalid reports an argument that is out of range, such as an oversized name.
	ErrInvalid = errors.New("invalid request")
	// ErrDenied refuses an operator command to a user who is not an operator.
	ErrDenied = errors.New("permission denied")
	// ErrUnavailable reports that the daemon cannot serve the request now.
	ErrUnavailable = errors.New("service unavailable")
)

// MemoryLimitError refuses a new lock because a node is near its memory cap.
// The request left no state and may be repeated.
type MemoryLimitError struct {
	// RetryAfter is the daemon's hint of how long to wait. It includes jitter.
	RetryAfter time.Duration
	// Detail names the node that refused the request and its limit. It may be empty.
	Detail string
}

func (e *MemoryLimitError) Error() string {
	if e.Detail != "" {
		return fmt.Sprintf("lock memory limit reached: %s: retry after %v", e.Detail, e.RetryAfter)
	}
	return fmt.Sprintf("lock memory limit reached: retry after %v", e.RetryAfter)
}

var statusErrors = map[wire.Status]error{
	wire.StatusWouldBlock:  ErrWouldBlock,
	wire.StatusDeadlock:    ErrDeadlock,
	wire.StatusCanceled:    context.Canceled,
	wire.StatusInvalid:     ErrInvalid,
	wire.StatusDenied:      ErrDenied,
	wire.StatusUnavailable: ErrUnavailable,
}

// decodeFailure returns the error for an EventFailed.
func decodeFailure(event *wire.Event) error {
	if event.Status == wire.StatusMemoryLimit {
		retryAfter := time.Duration(event.RetryMilliseconds) * time.Millisecond
		return &MemoryLimitError{RetryAfter: retryAfter, Detail: string(event.Payload)}
	}
	err, isKnown := statusErrors[event.Status]
	if !isKnown {
		err = fmt.Errorf("request failed with status %d", event.Status)
	}
	if len(event.Payload) == 0 {
		return err
	}
	return fmt.Errorf("%w: %s", err, event.Payload)
}

func newModeError(mode Mode) error {
	return fmt.Errorf("%w: mode %d is not NL, CR, CW, PR, PW or EX", ErrInvalid, uint8(mode))
}
