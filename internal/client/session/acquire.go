package session

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// SendLock requests modes of name without waiting. Unless it returns an error, callback is called exactly once.
func (c *Client) SendLock(lockspace, name string, modes FileModes, callback func(Result), options []Option) (Request, error) {
	return c.sendLock(lockspace, name, modes, 0, options, completion{callback: callback})
}

// WaitForLocks requests modes of name, and returns the one outcome.
func (c *Client) WaitForLocks(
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
	if entry.options.labels != "" {
		if err := c.checkLabels(entry.options.labels); err != nil {
			c.requests.freeEntry(entry)
			c.requests.newCount = 0
			c.mutex.Unlock()
			return Request{}, err
		}
	}
	frameOffset := len(c.output.pending)
	c.output.append(&wire.Request{
		Type: wire.RequestLock, ID: entry.id, Flags: entry.options.flags&^c.unsupportedFlags | c.requiredFlags,
		Owner: entry.options.owner,
		Modes: modes.ToProtocol(), Lockspace: aliasBytes(lockspace), Name: aliasBytes(name),
		Range: entry.options.byteRange, Labels: aliasBytes(string(entry.options.labels)),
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

// CheckName returns an error that wraps ErrInvalid unless the lengths of lockspace and name are within their limits.
func CheckName(lockspace, name string) error {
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
			return NewModeError(mode)
		}
	}
	return CheckName(lockspace, name)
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

var errRangesUnsupported = fmt.Errorf("%w: byte ranges need client protocol version 2, and the daemon has version 1: "+
	"upgrade the daemon", errors.ErrUnsupported)

// CheckRangeSupport returns an error unless the daemon knows range locks.
func (c *Client) CheckRangeSupport() error {
	if !c.supportsRanges {
		return errRangesUnsupported
	}
	return nil
}

func (c *Client) checkLabels(labels wire.Labels) error {
	if !c.supportsLabels {
		return fmt.Errorf("%w: labels need client protocol version %d: upgrade the daemon", errors.ErrUnsupported, wire.LabelVersion)
	}
	if err := labels.Check(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}
