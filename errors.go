package loftlock

import (
	"github.com/lofthouse-pictures/loftlock/internal/client/session"
)

// The errors that callers can test for with errors.Is.
var (
	// ErrWouldBlock answers a request that may not wait and conflicts with a holder or an earlier waiter.
	ErrWouldBlock = session.ErrWouldBlock
	// ErrDeadlock answers a request that would close a wait-for cycle. A conversion keeps its mode.
	ErrDeadlock = session.ErrDeadlock
	// ErrLockLost reports that a lock ended without a call to Unlock.
	ErrLockLost = session.ErrLockLost
	// ErrReleased reports the use of a lock after Unlock.
	ErrReleased = session.ErrReleased
	// ErrConversionPending refuses a conversion while another one of the same lock is unanswered.
	ErrConversionPending = session.ErrConversionPending
	// ErrClosed reports that the connection has ended, and with it every lock and request.
	ErrClosed = session.ErrClosed
	// ErrInvalid reports an argument that is out of range, such as an oversized name.
	ErrInvalid = session.ErrInvalid
	// ErrDenied refuses an operator command to a user who is not an operator.
	ErrDenied = session.ErrDenied
	// ErrUnavailable reports that the daemon cannot serve the request now.
	ErrUnavailable = session.ErrUnavailable
)

// MemoryLimitError refuses a new lock because a node is near its memory cap.
// The request left no state and may be repeated.
//
// Its field RetryAfter, a time.Duration, is the daemon's hint of how long to wait, and includes jitter. Its field
// Detail, a string that may be empty, names the node that refused the request and its limit.
type MemoryLimitError = session.MemoryLimitError
