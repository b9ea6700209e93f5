package loftlock

import (
	"context"
	"fmt"
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Lock waits until it holds target in mode. It does not retry after a
// [*MemoryLimitError], and it returns no grant while the node is suspended.
//
// If ctx ends, Lock has exactly one outcome: the lock, or an error and no queue
// entry. If the daemon does not confirm the cancellation within 250 ms, Lock
// returns the error, and a later grant is released in the background.
func (c *Client) Lock(ctx context.Context, target Resource, mode Mode, options ...Option) (*Lock, error) {
	return c.lockResource(ctx, target, mode, 0, options)
}

// TryLock is Lock with [NoWait]: it returns [ErrWouldBlock] instead of queueing.
// It still waits for the master's answer, for example during a recovery.
func (c *Client) TryLock(ctx context.Context, target Resource, mode Mode, options ...Option) (*Lock, error) {
	return c.lockResource(ctx, target, mode, wire.FlagTry, options)
}

// LockFile takes any of a file's three locks in one request, always in the order
// Meta, Write, Open. After an error it keeps none. Otherwise it is like Lock.
func (c *Client) LockFile(ctx context.Context, file File, modes FileModes, options ...Option) (FileLocks, error) {
	result := c.getSession().WaitForLocks(ctx, file.Lockspace, cleanPath(file.Path), modes.toSession(), 0, options)
	return wrapFileLocks(result.Locks), result.Err
}

// LockAsync sends a lock request without waiting. Unless it returns an error,
// callback is called exactly once; it must not block. Requests are buffered
// without limit, so the caller bounds how many are unanswered.
func (c *Client) LockAsync(target Resource, mode Mode, callback func(Result), options ...Option) (Request, error) {
	modes, err := selectKind(target.Kind, mode)
	if err != nil {
		return Request{}, err
	}
	return c.sendLock(target.Lockspace, target.Name, modes, callback, options)
}

// LockFileAsync is the asynchronous form of LockFile; see [Client.LockAsync].
// Unlocking either field of the [Result], Lock or Locks, releases all its locks.
func (c *Client) LockFileAsync(file File, modes FileModes, callback func(Result), options ...Option) (Request, error) {
	return c.sendLock(file.Lockspace, cleanPath(file.Path), modes, callback, options)
}

func (c *Client) lockResource(
	ctx context.Context, target Resource, mode Mode, flags wire.Flags, options []Option,
) (*Lock, error) {
	modes, err := selectKind(target.Kind, mode)
	if err != nil {
		return nil, err
	}
	result := c.getSession().WaitForLocks(ctx, target.Lockspace, target.Name, modes.toSession(), flags, options)
	return (*Lock)(result.Lock), result.Err
}

func (c *Client) sendLock(lockspace, name string, modes FileModes, callback func(Result), options []Option) (Request, error) {
	pending, err := c.getSession().SendLock(lockspace, name, modes.toSession(), castCallback[func(session.Result)](callback), options)
	return Request(pending), err
}

// selectKind returns the FileModes that ask for only kind, in mode.
func selectKind(kind Kind, mode Mode) (FileModes, error) {
	var modes FileModes
	switch {
	case !kind.IsValid():
		return modes, fmt.Errorf("%w: kind %d is not Meta, Write or Open", ErrInvalid, uint8(kind))
	case !mode.IsValid():
		return modes, session.NewModeError(session.Mode(mode))
	}
	modes[kind] = mode
	return modes, nil
}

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

// Request identifies an asynchronous request. The zero value identifies none.
type Request session.Request

// Cancel withdraws a lock request or a conversion that waits. The request's
// callback is still called exactly once: with context.Canceled, or with the
// outcome that came first. Cancel has no effect on a finished request.
func (r Request) Cancel() { session.Request(r).Cancel() }

// castCallback returns callback as the type To, whose parameters are the session's counterparts of those of From.
// A wrapping closure would cost one allocation per request. The two must have the same memory layout, which a test checks.
func castCallback[To, From any](callback From) To {
	return *(*To)(unsafe.Pointer(&callback)) //nolint:gosec // See above.
}
