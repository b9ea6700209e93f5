// Package replay holds the replays that a successor has taken from its clients and that no master has adopted yet, and
// decides when each is submitted. It knows requests and bindings only by their cells.
package replay

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// Cost is the memory that a replay is charged until it is adopted.
	Cost = 112
	// DeferredCost is the additional memory of a deferred replay with a ticket.
	DeferredCost = 20
	// A batch fills while up to maxDelayCount later replays arrive, unless none does for idleStepCount steps.
	// So 12,000 groups that a client replays in random order get batches of 20.
	maxDelayCount = 256 << 10
	idleStepCount = 8
)

type record struct {
	wire.Replay
	isDeferred bool
}

// delayedRequest is a deferred replay of held locks, with the value of Table.arrivalCount at its deferral.
type delayedRequest struct {
	request      arena.Cell
	arrivalCount uint32
}

// Table holds the replays of one node.
type Table struct {
	heapBytes *int
	records   map[arena.Cell]record // by request
	batches   batchTable

	// waiters holds the deferred requests with a ticket by the kind that they wait for, and held those without one.
	// Their cells may have been freed or reused.
	waiters [resource.KindCount]container.Heap[arena.Cell]
	held    container.Queue[delayedRequest]
	// waiterCount is the number of deferred requests with a ticket.
	waiterCount int
	// arrivalCount counts the replays, modulo 2³², and stepCount the steps since the last, up to idleStepCount.
	arrivalCount uint32
	stepCount    int
	// hasNewSeal is set from the arrival of a seal until each submitted replay is adopted or, after a redirection, deferred again.
	// No waiter is submitted meanwhile, since it would reach a child ahead of those.
	hasNewSeal bool
	hasEnded   bool
}

// NewTable returns an empty table that adds its size to heapBytes. A batch takes at most maxBatchCount replays.
func NewTable(heapBytes *int, maxBatchCount int) Table {
	t := Table{heapBytes: heapBytes, held: container.NewQueue[delayedRequest](heapBytes), batches: batchTable{maxCount: maxBatchCount}}
	for kind := range t.waiters {
		t.waiters[kind] = container.NewHeap[arena.Cell](heapBytes)
	}
	return t
}

// IsEmpty reports whether no request is a replay.
func (t *Table) IsEmpty() bool { return len(t.records) == 0 }

// Add makes request a replay.
func (t *Table) Add(request arena.Cell, replay *wire.Replay) {
	if t.records == nil {
		t.records = make(map[arena.Cell]record)
	}
	t.records[request] = record{Replay: *replay}
	t.countArrival()
	*t.heapBytes += Cost
}

func (t *Table) countArrival() { t.arrivalCount, t.stepCount = t.arrivalCount+1, 0 }

// Find returns the replay of a request that has not been adopted.
func (t *Table) Find(request arena.Cell) (replay wire.Replay, isFound bool) {
	found, isFound := t.records[request]
	return found.Replay, isFound
}

// Delete removes the replay of request, if any, and returns its batch or nil.
func (t *Table) Delete(request arena.Cell) *Batch {
	deleted, isFound := t.records[request]
	if !isFound {
		return nil
	}
	if deleted.isDeferred && deleted.Ticket != 0 {
		t.waiterCount--
	}
	delete(t.records, request)
	*t.heapBytes -= Cost
	return t.takeBatch(request)
}

// MustDeferWaiter reports whether a replay with a ticket must be deferred. Before all held locks are adopted, it might be granted against one.
func (t *Table) MustDeferWaiter() bool { return !t.hasEnded || t.hasNewSeal }

// Defer has SubmitDeferred pass the replay of request.
func (t *Table) Defer(request arena.Cell) {
	deferred := t.records[request]
	deferred.isDeferred = true
	if t.records[request] = deferred; deferred.Ticket == 0 {
		t.held.Push(delayedRequest{request, t.arrivalCount})
		return
	}
	t.waiters[deferred.Kind].Push(deferred.Ticket, request)
	t.waiterCount++
}

// Undefer reports whether the replay of request was deferred, and ends that.
func (t *Table) Undefer(request arena.Cell) bool {
	found := t.records[request]
	if !found.isDeferred {
		return false
	}
	found.isDeferred = false
	if t.records[request] = found; found.Ticket != 0 {
		t.waiterCount--
	}
	return true
}

// RecordSeal notes that the node has got a seal.
func (t *Table) RecordSeal() { t.hasNewSeal = true }

// End says that the clients have sent their last replay.
func (t *Table) End() { t.hasEnded = true }

// HasEnded reports whether End has been called.
func (t *Table) HasEnded() bool { return t.hasEnded }

// IsFinished reports whether the masters have adopted all that the clients have replayed.
func (t *Table) IsFinished() bool { return t.hasEnded && t.IsEmpty() }

// FreeMemory takes a table that IsFinished.
func (t *Table) FreeMemory() {
	t.records, t.batches = nil, batchTable{}
	t.held.Clear()
	for kind := range t.waiters {
		t.waiters[kind].Clear()
	}
}

// CanSubmit reports whether SubmitDeferred has work.
func (t *Table) CanSubmit() bool {
	return t.records != nil && (t.held.Len() > 0 || t.canSubmitWaiters())
}

func (t *Table) canSubmitWaiters() bool {
	return t.waiterCount > 0 && t.hasEnded && (!t.hasNewSeal || len(t.records) == t.waiterCount)
}

// SubmitDeferred passes deferred requests to submit while the work budget of cells lasts. It is called once in each step.
//
// Held locks wait for a pause in the arrivals, so batches are the larger the busier the node is. A waiter holds the kinds
// before the one that it waits for. So the last kind comes first, or a child without records would grant those kinds to their waiters.
func (t *Table) SubmitDeferred(cells *arena.Arena, submit func(request arena.Cell)) {
	t.stepCount = min(t.stepCount+1, idleStepCount)
	isIdle := t.stepCount == idleStepCount
	for cells.AddWork(1); t.held.Len() > 0 && cells.HasWorkBudget(); cells.AddWork(1) {
		if !isIdle && t.arrivalCount-t.held.GetFirst().arrivalCount < maxDelayCount {
			break
		}
		if request := t.held.Pop().request; t.records[request].Ticket == 0 && t.Undefer(request) {
			submit(request)
		}
	}
	if !t.canSubmitWaiters() {
		return
	}
	t.hasNewSeal = false
	for kind := len(t.waiters) - 1; kind >= 0; kind-- {
		for waiters := &t.waiters[kind]; waiters.Len() > 0 && cells.HasWorkBudget(); cells.AddWork(1) {
			if ticket, request := waiters.GetLowestKey(), waiters.Pop(); t.records[request].Ticket == ticket && t.Undefer(request) {
				submit(request)
			}
		}
	}
}
