package independent

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// bulkBatchSize is the number of a bulk client's unanswered requests.
const bulkBatchSize = 1000

// formatBulkResource returns a name without digits, which is a group of its own, in a directory of 500 names.
func formatBulkResource(owner, index int) string {
	return replaceDigits("/BULK/" + strconv.Itoa(owner) + "/" + strconv.Itoa(index/500) + "/" + strconv.Itoa(index))
}

// replaceDigits replaces each digit with a letter, so that a name has no frame number.
func replaceDigits(digits string) string {
	return strings.Map(func(character rune) rune {
		if character >= '0' && character <= '9' {
			return character - '0' + 'a'
		}
		return character
	}, digits)
}

func drawBulkResource(random *rand.Rand, nodeCount, nameCount int) string {
	return formatBulkResource(1+random.IntN(nodeCount), random.IntN(nameCount))
}

// listBulkCalls returns the locks that the node holds. A quarter of the names have two PR holders, and the others
// an EX holder and mostly an NL holder. A node asks for other owners' names first, so that it becomes their master.
func (w *worker) listBulkCalls() (calls []event) {
	var ownedCalls []event
	for owner := 1; owner <= w.NodeCount; owner++ {
		for index := range w.BulkNameCount {
			ownerMode, partnerMode := "EX", "NL"
			if index%4 == 0 {
				ownerMode, partnerMode = "PR", "PR"
			}
			partner := 1 + (owner+index/8%(w.NodeCount-1))%w.NodeCount
			if owner == w.Node {
				ownedCalls = append(ownedCalls, event{Resource: formatBulkResource(owner, index), Mode: ownerMode})
			} else if partner == w.Node && index%8 != 7 {
				calls = append(calls, event{Resource: formatBulkResource(owner, index), Mode: partnerMode})
			}
		}
	}
	return append(calls, ownedCalls...)
}

func (w *worker) startBulkLoops() {
	w.startResident(w.holdBulkLocks)
	w.startLoop(20*time.Millisecond, func(random *rand.Rand) {
		calls := make([]event, 32)
		for index := range calls {
			calls[index] = event{Resource: drawBulkResource(random, w.NodeCount, w.BulkNameCount)}
		}
		w.probeLocks(calls)
	})
}

// sendBatches pipelines calls, each after prepare has completed it, and passes each result to onResult.
func (w *worker) sendBatches(calls []event, prepare func(event) event, onResult func(event, loftlock.Result)) {
	for start := 0; start < len(calls) && w.stopped.Err() == nil; start += bulkBatchSize {
		var answers sync.WaitGroup
		for _, call := range calls[start:min(len(calls), start+bulkBatchSize)] {
			call = prepare(call)
			answers.Add(1)
			callback := func(result loftlock.Result) {
				onResult(call, result)
				answers.Done()
			}
			if _, err := w.client.LockAsync(parseResource(call.Resource), parseMode(call.Mode), callback, w.buildOptions(call)...); err != nil {
				callback(loftlock.Result{Err: err})
			}
		}
		answers.Wait()
	}
}

// recordBulkUse records a use and the release without a shared file, since there are too many resources.
func (w *worker) recordBulkUse(held heldLock) {
	w.recordEvent(event{Type: eventUse, ID: held.call.ID, Valid: held.lock.Valid()})
	w.recordEvent(event{Type: eventRelease, ID: held.call.ID})
}

// holdBulkLocks holds the node's locks until the worker stops. The end of the connection releases them.
func (w *worker) holdBulkLocks(onAnswered func()) {
	var mutex sync.Mutex
	var locks []heldLock
	for calls := w.listBulkCalls(); len(calls) > 0 && w.stopped.Err() == nil; time.Sleep(100 * time.Millisecond) {
		var refusedCalls []event
		w.sendBatches(calls, w.recordCall, func(call event, result loftlock.Result) {
			mutex.Lock()
			defer mutex.Unlock()
			if result.Err != nil {
				w.recordFailure(call, result.Err)
				refusedCalls = append(refusedCalls, event{Resource: call.Resource, Mode: call.Mode})
				return
			}
			w.recordEvent(event{Type: eventGrant, ID: call.ID, Sequence: result.Lock.Sequence()})
			locks = append(locks, heldLock{result.Lock, call})
		})
		calls = refusedCalls
	}
	onAnswered()
	<-w.stopped.Done()
	for _, held := range locks {
		w.recordBulkUse(held)
	}
}

// probeAllLocks tries each name of the other owners.
func (w *worker) probeAllLocks() {
	var calls []event
	for index := range w.BulkNameCount {
		for owner := 1; owner <= w.NodeCount; owner++ {
			if owner != w.Node {
				calls = append(calls, event{Resource: formatBulkResource(owner, index)})
			}
		}
	}
	w.probeLocks(calls)
}

// probeLocks sends an EX try-lock for the resource of each call. To bound the record, it only counts
// conflicts, omits refusals with a retry hint, and records any other request once it has its answer.
func (w *worker) probeLocks(calls []event) {
	var mutex sync.Mutex
	summary := event{Type: eventProbes, Client: w.Name}
	w.sendBatches(calls, func(call event) event {
		call.Mode, call.Try, call.Time = "EX", true, readClock()
		return call
	}, func(call event, result loftlock.Result) {
		mutex.Lock()
		defer mutex.Unlock()
		refusal, isRefused := errors.AsType[*loftlock.MemoryLimitError](result.Err)
		switch {
		case errors.Is(result.Err, loftlock.ErrWouldBlock):
			summary.Count++
		case isRefused && refusal.RetryAfter > 0:
		case result.Err != nil:
			w.recordFailure(w.recordCall(call), result.Err)
		default:
			call = w.recordCall(call)
			w.recordEvent(event{Type: eventGrant, ID: call.ID, Sequence: result.Lock.Sequence()})
			w.recordBulkUse(heldLock{result.Lock, call})
			_ = result.Lock.UnlockAsync() // It fails only if the connection has ended.
		}
	})
	w.recordEvent(summary)
}
