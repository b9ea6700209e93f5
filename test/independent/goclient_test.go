package independent

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// heldLock is a lock and the call that gave it its current mode.
type heldLock struct {
	lock *loftlock.Lock
	call event
}

// parseResource reads NAME, which is of kind write, or NAME#KIND.
func parseResource(text string) loftlock.Resource {
	name, kindName, _ := strings.Cut(text, "#")
	kinds := map[string]loftlock.Kind{"": loftlock.Write, "meta": loftlock.Meta, "open": loftlock.Open}
	return loftlock.Resource{Name: name, Kind: kinds[kindName]}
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
	})}
	if call.Try {
		options = append(options, loftlock.NoWait())
	}
	if call.WithValue && call.Parent == "" {
		options = append(options, loftlock.WithValue())
	}
	return options
}

func (w *worker) recordGrant(held *heldLock) {
	grant := event{Type: eventGrant, ID: held.call.ID, Sequence: held.lock.Sequence()}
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
	case errors.Is(err, context.DeadlineExceeded):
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

// acquireLock returns nil after an error. A timeout of zero is none.
func (w *worker) acquireLock(call event, timeout time.Duration, options ...loftlock.Option) *heldLock {
	ctx, cancel := createContext(&call, timeout)
	defer cancel()
	call = w.recordCall(call)
	lock, err := w.client.Lock(ctx, parseResource(call.Resource), parseMode(call.Mode), append(options, w.buildOptions(call)...)...)
	if err != nil {
		w.recordFailure(call, err)
		return nil
	}
	held := &heldLock{lock, call}
	w.recordGrant(held)
	return held
}

func (w *worker) useLock(held *heldLock) {
	w.recordUse(held.call.ID, held.call.Resource, held.lock.Valid)
}

// prepareRelease uses the lock a last time and, for a writer, sets the value block to its sequence number.
func (w *worker) prepareRelease(held *heldLock) {
	w.useLock(held)
	release := event{Type: eventRelease, ID: held.call.ID}
	if held.call.WithValue && isWriteMode(held.call.Mode) && held.lock.SetValue(encodeValue(held.lock.Sequence())) == nil {
		release.Value = held.lock.Sequence()
	}
	w.recordEvent(release)
}

func (w *worker) releaseLock(held *heldLock) bool {
	w.prepareRelease(held)
	if held.lock.Unlock(context.Background()) != nil {
		return false
	}
	w.recordEvent(event{Type: eventReleased, ID: held.call.ID})
	return true
}

// convertLock updates held, and returns whether the lock still needs releaseLock.
func (w *worker) convertLock(held *heldLock, mode string, isTry bool, timeout time.Duration) bool {
	previous := held.call
	call := event{Resource: previous.Resource, Mode: mode, Parent: previous.ID, WithValue: previous.WithValue, Try: isTry}
	if call.Downgrade = modeCovers(previous.Mode, mode); call.Downgrade {
		call.Try, timeout = false, 0
	}
	ctx, cancel := createContext(&call, timeout)
	defer cancel()
	call = w.recordCall(call)
	if call.Downgrade {
		w.prepareRelease(held)
	}
	if err := held.lock.Convert(ctx, parseMode(mode), w.buildOptions(call)...); err != nil {
		w.recordFailure(call, err)
		if errors.Is(err, loftlock.ErrLockLost) || errors.Is(err, loftlock.ErrClosed) {
			if !call.Downgrade && !isWriteMode(previous.Mode) {
				w.recordEvent(event{Type: eventRelease, ID: previous.ID})
			}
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
