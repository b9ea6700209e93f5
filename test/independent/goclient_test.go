package independent

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// heldLock is a lock and the call that gave it its current mode.
type heldLock struct {
	lock *loftlock.Lock
	call event
}

// parseResource reads NAME[#KIND][@LOCKSPACE][$OFFSET]. The default kind is write.
// With an offset, buildOptions locks only that byte, which the checks treat as a resource of its own.
func parseResource(text string) loftlock.Resource {
	text, _, _ = strings.Cut(text, "$")
	text, lockspace, _ := strings.Cut(text, "@")
	name, kindName, _ := strings.Cut(text, "#")
	kinds := map[string]loftlock.Kind{"": loftlock.Write, "meta": loftlock.Meta, "open": loftlock.Open}
	return loftlock.Resource{Lockspace: lockspace, Name: name, Kind: kinds[kindName]}
}

func parseMode(text string) loftlock.Mode {
	mode, err := loftlock.ParseMode(text)
	if err != nil {
		panic(err)
	}
	return mode
}

// encodeValue fills all 64 bytes from number, so that decodeValue detects a torn block.
func encodeValue(number uint64) (value loftlock.Value) {
	for index := range len(value) / 8 {
		binary.LittleEndian.PutUint64(value[8*index:], number*uint64(2*index+1))
	}
	return value
}

// decodeValue returns zero for an invalid block, and a number that is never stored for a corrupt one.
func decodeValue(value loftlock.Value, isValid bool) uint64 {
	number := binary.LittleEndian.Uint64(value[:])
	switch {
	case !isValid:
		return 0
	case number == 0 || value != encodeValue(number):
		return math.MaxUint64
	}
	return number
}

// createContext returns a context that ends after timeout, or never for zero, and sets call.Deadline.
func createContext(call *event, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(context.Background())
	}
	call.Deadline = readClock() + int64(timeout)
	return context.WithTimeout(context.Background(), timeout)
}

func (w *worker) buildOptions(call event) []loftlock.Option {
	options := []loftlock.Option{loftlock.OnQueued(func(position loftlock.QueuePosition) {
		w.recordEvent(event{Type: eventQueued, ID: call.ID, Ticket: position.Ticket})
		w.ticketCount.Add(1)
	})}
	_, offsetText, _ := strings.Cut(call.Resource, "$")
	if offset, err := strconv.ParseUint(offsetText, 10, 64); err == nil {
		options = append(options, loftlock.WithRange(loftlock.Range{Start: offset, Last: offset}, 1))
	}
	if call.Try {
		options = append(options, loftlock.NoWait())
	}
	if call.Delegable {
		options = append(options, loftlock.AllowDelegation())
	}
	if call.Demote {
		options = append(options, loftlock.DemoteOnDeadlock())
	}
	if call.WithValue && call.Parent == "" {
		options = append(options, loftlock.WithValue())
	}
	return options
}

func (w *worker) recordGrant(held *heldLock) {
	grant := event{Type: eventGrant, ID: held.call.ID, Sequence: held.lock.Sequence(), Demote: held.call.Demote && held.lock.WasDemoted()}
	if held.call.WithValue {
		grant.Value = decodeValue(held.lock.Value())
	}
	w.recordEvent(grant)
	w.useLock(held)
}

func (w *worker) recordFailure(call event, err error) {
	failure := event{Type: eventFail, ID: call.ID, Error: err.Error()}
	var refusal *loftlock.MemoryLimitError
	switch {
	case errors.As(err, &refusal):
		failure.Error, failure.RetryAfter = errorMemory, int64(refusal.RetryAfter)
	case errors.Is(err, context.DeadlineExceeded), call.Async && errors.Is(err, context.Canceled):
		failure.Error = errorCanceled
	case errors.Is(err, loftlock.ErrWouldBlock):
		failure.Error = errorWouldBlock
	case errors.Is(err, loftlock.ErrDeadlock):
		failure.Error = errorDeadlock
	case errors.Is(err, loftlock.ErrClosed), errors.Is(err, loftlock.ErrLockLost):
		failure.Error = errorClosed
	case errors.Is(err, loftlock.ErrUnavailable):
		failure.Error = errorUnavailable
	}
	w.recordEvent(failure)
}

// waitForCallback calls send, cancels the request when ctx ends, and returns its result. A second callback panics.
func waitForCallback(ctx context.Context, send func(func(loftlock.Result)) (loftlock.Request, error)) loftlock.Result {
	results := make(chan loftlock.Result, 1)
	request, err := send(func(result loftlock.Result) {
		results <- result
		close(results)
	})
	if err != nil {
		close(results)
		return loftlock.Result{Err: err}
	}
	defer context.AfterFunc(ctx, request.Cancel)()
	return <-results
}

func (w *worker) sendLock(ctx context.Context, call event, options []loftlock.Option) (*loftlock.Lock, error) {
	resource, mode := parseResource(call.Resource), parseMode(call.Mode)
	if !call.Async {
		return w.client.Lock(ctx, resource, mode, options...)
	}
	result := waitForCallback(ctx, func(callback func(loftlock.Result)) (loftlock.Request, error) {
		return w.client.LockAsync(resource, mode, callback, options...)
	})
	return result.Lock, result.Err
}

func (held *heldLock) sendConversion(ctx context.Context, mode loftlock.Mode, options []loftlock.Option) error {
	if !held.call.Async {
		return held.lock.Convert(ctx, mode, options...)
	}
	return waitForCallback(ctx, func(callback func(loftlock.Result)) (loftlock.Request, error) {
		return held.lock.ConvertAsync(mode, callback, options...)
	}).Err
}

func (held *heldLock) sendUnlock() error {
	if !held.call.Async {
		return held.lock.Unlock(context.Background())
	}
	return waitForCallback(context.Background(), func(callback func(loftlock.Result)) (loftlock.Request, error) {
		return loftlock.Request{}, held.lock.UnlockWithCallback(callback)
	}).Err
}

// acquireLock returns nil after an error. A timeout of zero is none.
func (w *worker) acquireLock(call event, timeout time.Duration, options ...loftlock.Option) *heldLock {
	return w.acquireWithNotifications(call, timeout, nil, options...)
}

// acquireWithNotifications is acquireLock, which also records each notification and then passes it to a non-nil onNotified.
func (w *worker) acquireWithNotifications(call event, timeout time.Duration, onNotified func(event), options ...loftlock.Option) *heldLock {
	ctx, cancel := createContext(&call, timeout)
	defer cancel()
	call = w.recordCall(call)
	if onNotified != nil {
		options = append(options, w.buildNotificationOptions(call, onNotified)...)
	}
	lock, err := w.sendLock(ctx, call, append(options, w.buildOptions(call)...))
	if err != nil {
		w.recordFailure(call, err)
		return nil
	}
	held := &heldLock{lock, call}
	w.recordGrant(held)
	return held
}

func (w *worker) useLock(held *heldLock) {
	if w.Staging != nil { // It has too many resources for a shared file each.
		w.recordEvent(event{Type: eventUse, Time: readClock(), ID: held.call.ID, Valid: held.lock.Valid()})
		return
	}
	w.recordUse(held.call.ID, held.call.Resource, held.lock.Valid)
}

// prepareRelease uses the lock a last time and, for a writer, sets the value block to its sequence number.
// Every sixteenth writer invalidates it instead.
func (w *worker) prepareRelease(held *heldLock) {
	w.useLock(held)
	release := event{Type: eventRelease, ID: held.call.ID, Sequence: held.lock.Sequence()}
	switch {
	case !held.call.WithValue || !isWriteMode(held.call.Mode):
	case held.lock.Sequence()%16 == 0:
		release.Invalidate = held.lock.InvalidateValue() == nil
	case held.lock.SetValue(encodeValue(held.lock.Sequence())) == nil:
		release.Value = held.lock.Sequence()
	}
	w.recordEvent(release)
}

func (w *worker) releaseLock(held *heldLock) bool {
	w.prepareRelease(held)
	return w.unlockAndRecord(held)
}

// unlockAndRecord reports whether the release was confirmed.
func (w *worker) unlockAndRecord(held *heldLock) bool {
	if held.sendUnlock() != nil {
		return false
	}
	w.recordEvent(event{Type: eventReleased, ID: held.call.ID})
	return true
}

// convertLock updates held, and returns whether the lock still needs releaseLock.
// An up-conversion on one of demoteResources has the option DemoteOnDeadlock.
func (w *worker) convertLock(held *heldLock, mode string, isTry bool, timeout time.Duration) bool {
	previous := held.call
	call := event{Resource: previous.Resource, Mode: mode, Parent: previous.ID, WithValue: previous.WithValue, Async: previous.Async, Try: isTry}
	call.Demote = slices.Contains(demoteResources, call.Resource)
	if call.Downgrade = modeCovers(previous.Mode, mode); call.Downgrade {
		call.Try, call.Demote, timeout = false, false, 0
	}
	ctx, cancel := createContext(&call, timeout)
	defer cancel()
	call = w.recordCall(call)
	if call.Downgrade {
		w.prepareRelease(held)
	}
	if err := held.sendConversion(ctx, parseMode(mode), w.buildOptions(call)); err != nil {
		w.recordFailure(call, err)
		if errors.Is(err, loftlock.ErrLockLost) || errors.Is(err, loftlock.ErrClosed) {
			if !call.Downgrade && !isWriteMode(previous.Mode) {
				w.recordEvent(event{Type: eventRelease, ID: previous.ID})
			}
			return false
		}
		if call.Demote && held.lock.Mode() != parseMode(previous.Mode) {
			w.unlockAndRecord(held) // The lock is in NL, and must not be used in its previous mode.
			return false
		}
		return true
	}
	if !call.Downgrade {
		w.recordEvent(event{Type: eventRelease, ID: previous.ID})
	}
	w.recordEvent(event{Type: eventReleased, ID: previous.ID})
	held.call = call
	w.recordGrant(held)
	return true
}
