package session

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Package loftlock documents these errors.
var (
	ErrWouldBlock        = errors.New("lock request would block")
	ErrDeadlock          = errors.New("lock request would deadlock")
	ErrLockLost          = errors.New("lock lost")
	ErrReleased          = errors.New("lock already released")
	ErrConversionPending = errors.New("lock has an unanswered conversion")
	ErrClosed            = errors.New("connection to the daemon is closed")
	ErrInvalid           = errors.New("invalid request")
	ErrDenied            = errors.New("permission denied")
	ErrUnavailable       = errors.New("service unavailable")
)

// MemoryLimitError refuses a new lock because a node is near its memory cap.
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

// NewModeError returns the error for an invalid mode.
func NewModeError(mode Mode) error {
	return fmt.Errorf("%w: mode %d is not NL, CR, CW, PR, PW or EX", ErrInvalid, uint8(mode))
}
