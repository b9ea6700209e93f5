package loftlock

import (
	"context"
	"fmt"
	"slices"
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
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
	result := c.waitForLocks(ctx, file.Lockspace, cleanPath(file.Path), modes, 0, options)
	return result.Locks, result.Err
}

// LockAsync sends a lock request without waiting. Unless it returns an error,
// callback is called exactly once; it must not block. Requests are buffered
// without limit, so the caller bounds how many are unanswered.
func (c *Client) LockAsync(target Resource, mode Mode, callback func(Result), options ...Option) (Request, error) {
	modes, err := selectKind(target.Kind, mode)
	if err != nil {
		return Request{}, err
	}
	return c.sendLock(target.Lockspace, target.Name, modes, 0, options, completion{callback: callback})
}

// LockFileAsync is the asynchronous form of LockFile; see [Client.LockAsync].
// Unlocking either field of the [Result], Lock or Locks, releases all its locks.
func (c *Client) LockFileAsync(file File, modes FileModes, callback func(Result), options ...Option) (Request, error) {
	return c.sendLock(file.Lockspace, cleanPath(file.Path), modes, 0, options, completion{callback: callback})
}

func (c *Client) lockResource(
	ctx context.Context, target Resource, mode Mode, flags wire.Flags, options []Option,
) (*Lock, error) {
	modes, err := selectKind(target.Kind, mode)
	if err != nil {
		return nil, err
	}
	result := c.waitForLocks(ctx, target.Lockspace, target.Name, modes, flags, options)
	return result.Lock, result.Err
}

func (c *Client) waitForLocks(
	ctx context.Context, lockspace, name string, modes FileModes, flags wire.Flags, options []Option,
) Result {
	if err := ctx.Err(); err != nil {
		return Result{Err: err}
	}
	target := newWaiter()
	pending, err := c.sendLock(lockspace, name, modes, flags, options, target)
	if err != nil {
		return Result{Err: err}
	}
	return c.waitForResult(ctx, pending, target)
}

func (c *Client) sendLock(
	lockspace, name string, modes FileModes, flags wire.Flags, options []Option, target completion,
) (Request, error) {
	if err := checkLockRequest(lockspace, name, modes, target); err != nil {
		return Request{}, err
	}
	c.mutex.Lock()
	if err := c.err; err != nil {
		c.mutex.Unlock()
		return Request{}, err
	}
	if !c.supportsRanges && slices.ContainsFunc(options, func(option Option) bool { return option.byteRange != nil }) {
		c.mutex.Unlock()
		return Request{}, errRangesUnsupported
	}
	entry := c.requests.allocateEntry(wire.RequestLock, target)
	entry.modes, entry.options.flags = modes, flags
	entry.options.merge(options)
	frameOffset := len(c.output.pending)
	c.output.append(&wire.Request{
		Type: wire.RequestLock, ID: entry.id, Flags: entry.options.flags&^c.unsupportedFlags | c.requiredFlags,
		Owner: entry.options.owner,
		Modes: modes.toProtocol(), Lockspace: aliasBytes(lockspace), Name: aliasBytes(name),
		Range: entry.options.byteRange,
	})
	if c.session.token != 0 {
		entry.recordIndex, c.session.mayBeRegistered = c.records.addRecord(c.output.pending[frameOffset:]), true
	}
	return c.submitEntryAndUnlock(entry), nil
}

// aliasBytes returns the bytes of text without a copy. They must not be modified.
func aliasBytes(text string) []byte {
	return unsafe.Slice(unsafe.StringData(text), len(text)) //nolint:gosec // Request.Append only reads them.
}

// selectKind returns the FileModes that ask for only kind, in mode.
func selectKind(kind Kind, mode Mode) (FileModes, error) {
	var modes FileModes
	switch {
	case !kind.IsValid():
		return modes, fmt.Errorf("%w: kind %d is not Meta, Write or Open", ErrInvalid, uint8(kind))
	case !mode.IsValid():
		return modes, newModeError(mode)
	}
	modes[kind] = mode
	return modes, nil
}

func checkName(lockspace, name string) error {
	if err := resource.CheckName(len(lockspace), len(name)); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

func checkLockRequest(lockspace, name string, modes FileModes, target completion) error {
	if !target.isSet() {
		return fmt.Errorf("%w: callback is nil", ErrInvalid)
	}
	if modes == (FileModes{}) {
		return fmt.Errorf("%w: FileModes is empty: expected a mode for Meta, Write or Open", ErrInvalid)
	}
	for _, mode := range modes {
		if mode != NoMode && !mode.IsValid() {
			return newModeError(mode)
		}
	}
	return checkName(lockspace, name)
}

// acceptLocks creates the locks that event grants to entry.
func (c *Client) acceptLocks(entry *request, event *wire.Event) (Result, error) {
	var result Result
	grants := event.Grants[:event.GrantCount]
	for _, kind := range protocolKinds {
		mode := entry.modes[kind]
		if mode == NoMode {
			continue
		}
		if len(grants) == 0 {
			return result, fmt.Errorf("%w: request %d got only %d grants",
				wire.ErrMalformed, event.ID, event.GrantCount)
		}
		lock := c.newLock(kind, entry, grants[0].Handle)
		lock.applyGrant(mode, event.Path, &grants[0])
		grants = grants[1:]
		if entry.isAbandoned {
			// The caller never wrote, so an explicit unlock keeps the value block valid.
			lock.appendUnlock(completion{})
		}
		result.Locks[kind] = lock
	}
	result.Lock = result.Locks.getFirst()
	if event.GrantCount > 1 && entry.target.callback != nil {
		result.Lock = newCompositeLock(result.Locks)
	}
	return result, nil
}
