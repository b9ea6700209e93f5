package session

import (
	"context"
	"errors"
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Convert changes the lock's mode.
func (l *Lock) Convert(ctx context.Context, mode Mode, options ...Option) error {
	if err := ctx.Err(); err != nil && !l.Mode().Covers(mode) {
		return err
	}
	target := newWaiter()
	for {
		pending, err := l.sendConversion(mode, options, target)
		if err == nil {
			return l.client.waitForResult(ctx, pending, target).Err
		}
		if !errors.Is(err, ErrConversionPending) {
			return err
		}
		if err := l.getPrimary().waitForAbandonedConversion(ctx, mode); err != nil {
			return err
		}
	}
}

// ConvertAsync is the asynchronous form of Convert.
func (l *Lock) ConvertAsync(mode Mode, callback func(Result), options ...Option) (Request, error) {
	return l.sendConversion(mode, options, completion{callback: callback})
}

func (l *Lock) sendConversion(mode Mode, options []Option, target completion) (Request, error) {
	if !mode.IsValid() {
		return Request{}, NewModeError(mode)
	}
	l = l.getPrimary()
	if l.hasState(stateRange) && mode != PR {
		return Request{}, fmt.Errorf("%w: a range lock converts only to PR, not to %v", ErrInvalid, mode)
	}
	c := l.client
	c.mutex.Lock()
	err := l.checkHeld()
	if err == nil && l.hasState(stateConverting) {
		err = ErrConversionPending
	}
	if err != nil {
		c.mutex.Unlock()
		return Request{}, err
	}
	if l.Mode().Covers(mode) {
		pending := l.appendDowngrade(mode, target)
		c.submitAndUnlock(target)
		return pending, nil
	}
	entry := c.requests.allocateEntry(wire.RequestConvert, target)
	entry.options.merge(options)
	entry.lock, entry.mode, entry.options.tag = l, mode, l.tag
	l.updateState(stateDemoted, stateConverting)
	c.appendConversion(entry)
	return c.submitEntryAndUnlock(entry), nil
}

// waitForAbandonedConversion waits for the answer to a conversion whose caller
// has already returned. It returns ErrConversionPending if that caller still waits.
// If ctx ends first, a down-conversion to mode takes effect, and is sent after that answer.
func (l *Lock) waitForAbandonedConversion(ctx context.Context, mode Mode) error {
	c := l.client
	c.mutex.Lock()
	for _, entry := range c.requests.entries {
		if entry.lock != l || entry.requestType != wire.RequestConvert {
			continue
		}
		if !entry.isAbandoned || entry.target.isSet() {
			c.mutex.Unlock()
			return ErrConversionPending
		}
		answered := make(chan Result, 1)
		entry.target.waiter = &waiter{results: answered}
		pending := Request{client: c, id: entry.id, generation: entry.generation}
		c.mutex.Unlock()
		select {
		case <-answered:
			return nil
		case <-ctx.Done():
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if pending.findEntry() == nil {
			return nil
		}
		entry.target = completion{}
		if l.Mode().Covers(mode) && !l.hasState(stateValueModified) { // A replay in mode could not store the value block.
			l.weakenMode(mode)
			entry.needsDowngrade = true
			return ctx.Err()
		}
		return errors.Join(ErrConversionPending, ctx.Err())
	}
	c.mutex.Unlock()
	return nil
}

func (c *Client) appendConversion(entry *request) {
	entry.isQueued = false
	message := c.newConversion(entry, entry.lock.getHandle())
	c.output.append(&message)
}

func (c *Client) newConversion(entry *request, handle uint32) wire.Request {
	return wire.Request{
		Type: wire.RequestConvert, ID: entry.id, Handle: handle, Mode: entry.mode.ToProtocol(),
		Flags: entry.options.flags&(wire.FlagTry|wire.FlagIgnoreWaiters|wire.FlagReportQueued) | c.requiredFlags |
			wire.FlagAcknowledge,
	}
}

func (l *Lock) weakenMode(mode Mode) {
	if paused := l.client.paused; paused != nil {
		paused.preserveMode(l)
	}
	l.updateState(stateModeMask, lockState(mode))
}

// appendDowngrade weakens the lock and encodes the request, whose confirmation
// goes to target. The caller holds the mutex.
func (l *Lock) appendDowngrade(mode Mode, target completion) Request {
	message := wire.Request{Type: wire.RequestDowngrade, Handle: l.getHandle(), Mode: mode.ToProtocol()}
	if l.hasState(stateValueModified) && !target.isSet() {
		target.callback = func(Result) {} // A replay must know whether the master has the value block.
	}
	l.attachValue(&message)
	l.weakenMode(mode)
	// EventDowngraded names only the mode, so it could not be told from the confirmation of an earlier value block.
	isAmbiguous := false
	for entry := l.client.downgrades[message.Handle]; entry != nil; entry = entry.next {
		isAmbiguous = entry.mode == mode && mode.CanWriteValue()
	}
	pending := l.requestConfirmation(&message, l.client.downgrades, target)
	if isAmbiguous && target.isSet() {
		message.Flags &^= wire.FlagAcknowledge
		pending.findEntry().isDeferred = true
	}
	l.client.output.append(&message)
	return pending
}

// requestDeferredConfirmations repeats the lock's down-conversion once only deferred requests wait for a confirmation.
func (c *Client) requestDeferredConfirmations(handle uint32) {
	first := c.downgrades[handle]
	for entry := first; entry != nil; entry = entry.next {
		if !entry.isDeferred || entry.lock.hasState(stateConverting) {
			return
		}
	}
	for entry := first; entry != nil; entry = entry.next {
		entry.isDeferred, entry.mode = false, entry.lock.Mode()
	}
	if first != nil {
		c.output.append(&wire.Request{
			Type: wire.RequestDowngrade, Handle: handle, Mode: first.mode.ToProtocol(), Flags: wire.FlagAcknowledge,
		})
	}
}

// acceptConversion applies the answer to a conversion. isFinal is false if the
// conversion has been sent again, or waits for a confirmation.
func (c *Client) acceptConversion(entry *request, event *wire.Event) (result Result, isFinal bool) {
	lock := entry.lock
	isDemoting := event.Type == wire.EventFailed && event.Status == wire.StatusDeadlock &&
		entry.options.isDemotedOnFailure && lock.Mode() != NL
	switch {
	case lock.hasState(stateReleased):
		result.Err = ErrReleased
	case event.Type == wire.EventGranted && entry.isAbandoned:
		// A modified value block stays with the holder: this is not its down-conversion.
		c.output.append(&wire.Request{Type: wire.RequestDowngrade, Handle: lock.getHandle(), Mode: lock.Mode().ToProtocol()})
	case event.Type == wire.EventGranted:
		hasBothModes := !entry.mode.Covers(lock.Mode())
		lock.applyGrant(entry.mode, event.Path, &event.Grants[0])
		if hasBothModes {
			c.endPreviousMode(entry)
			return result, false
		}
	case isDemoting && entry.isCanceled:
		result.Err = context.Canceled
	case isDemoting:
		lock.updateState(0, stateDemoted)
		lock.appendDowngrade(NL, completion{})
		c.appendConversion(entry)
		return result, false
	default:
		result.Err = decodeFailure(event)
	}
	c.endConversion(entry)
	return result, true
}

// endConversion sends the down-conversions that have waited for the answer to entry.
func (c *Client) endConversion(entry *request) {
	lock := entry.lock
	lock.updateState(stateConverting, 0)
	if !lock.hasState(stateReleased) {
		if entry.needsDowngrade {
			lock.appendDowngrade(lock.Mode(), completion{})
		}
		c.requestDeferredConfirmations(lock.getHandle())
	}
}

// endPreviousMode follows the grant of a conversion between PR and CW, for which the daemon holds PW. It turns entry
// into the down-conversion to the new mode.
func (c *Client) endPreviousMode(entry *request) {
	handle := entry.lock.getHandle()
	entry.lock.updateState(stateConverting, 0)
	entry.requestType, entry.isGranted, entry.isCanceled = wire.RequestDowngrade, true, false
	appendConfirmation(c.downgrades, handle, entry)
	c.output.append(&wire.Request{
		Type: wire.RequestDowngrade, Handle: handle, Mode: entry.mode.ToProtocol(), Flags: wire.FlagAcknowledge,
	})
}
