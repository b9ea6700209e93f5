package transport

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// maxActiveCount keeps one processor busy at a round trip of a few milliseconds.
	maxActiveCount = 8
	// With maxActiveCount, these let 400 dials and 1,000 handshakes start each second,
	// however slow the peers are. Dials set the packet rate of the whole cluster.
	dialStallAge      = 20 * time.Millisecond
	handshakeStallAge = 8 * time.Millisecond
	// pacedDialStallAge is above the duration of a dial to a distant or busy server, so that such dials
	// start only as fast as they finish. Against peers that do not answer, 16 start each second.
	pacedDialStallAge = 500 * time.Millisecond
	// evictionCheckInterval is how often a task above evictionAge looks for waiting ones.
	evictionCheckInterval = 100 * time.Millisecond
)

var errEvicted = errors.New("the peer was too slow while other connections waited")

// taskQueue paces dials or handshakes. It runs maxActiveCount tasks at once, not
// counting those above stallAge, so that dead or slow peers do not block live
// ones. Waiting tasks have no goroutine, and start in random order: nodes that
// all have the same list of peers then neither converge on one nor dial each other.
//
// It is safe for concurrent use.
type taskQueue struct {
	// stallAge is the age from which a task is assumed to wait for its peer.
	stallAge time.Duration
	// While compute is overloaded, the delay is this node's own and no task counts as stalled.
	compute *computeLock
	// maxRunningCount bounds the memory of all running tasks. While it makes
	// others wait, tasks above evictionAge are canceled. Half of the slots are
	// exempt, or no task would finish on a network that is slower than evictionAge.
	maxRunningCount int
	evictionAge     time.Duration
	// pacer, if set, can delay the start of each task.
	pacer *dialPacer

	mutex                                  sync.Mutex
	waiting                                []task
	activeCount, runningCount, exemptCount int
	// pacerTimer is set while the next task waits for the pacer.
	pacerTimer *time.Timer
}

type task struct {
	ctx context.Context
	run func(ctx context.Context)
}

// newDialQueue returns a queue without eviction: there is at most one dial for each peer.
func newDialQueue(compute *computeLock, pacer *dialPacer, stallAge time.Duration) *taskQueue {
	return &taskQueue{compute: compute, pacer: pacer, stallAge: stallAge, maxRunningCount: math.MaxInt}
}

func newHandshakeQueue(compute *computeLock, evictionAge time.Duration) *taskQueue {
	return &taskQueue{
		compute: compute, stallAge: handshakeStallAge, maxRunningCount: maxHandshakeCount, evictionAge: evictionAge,
	}
}

// submitTask calls run exactly once, in another goroutine, with a context derived from ctx.
func (q *taskQueue) submitTask(ctx context.Context, run func(ctx context.Context)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, task{ctx: ctx, run: run})
	q.startWorker()
}

func (q *taskQueue) countWaitingTasks() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.waiting)
}

func (q *taskQueue) getMaxRunningCount() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.maxRunningCount
}

// setMaxRunningCount lets the running tasks finish, even if there are more than count.
func (q *taskQueue) setMaxRunningCount(count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.maxRunningCount = count
}

// takeTask requires q.mutex. It returns false if no task can start.
func (q *taskQueue) takeTask() (task, bool) {
	if len(q.waiting) == 0 || q.activeCount == maxActiveCount || q.runningCount >= q.maxRunningCount || q.waitsForPacer() {
		return task{}, false
	}
	index, last := rand.N(len(q.waiting)), len(q.waiting)-1
	taken := q.waiting[index]
	q.waiting[index], q.waiting[last] = q.waiting[last], task{}
	q.waiting = q.waiting[:last]
	if last == 0 {
		q.waiting = nil
	}
	q.activeCount++
	q.runningCount++
	return taken, true
}

// waitsForPacer requires q.mutex. It takes a start from the pacer, or schedules the next attempt.
func (q *taskQueue) waitsForPacer() bool {
	if q.pacer == nil {
		return false
	}
	delay := q.pacer.takeStart()
	if delay > 0 && q.pacerTimer == nil {
		q.pacerTimer = time.AfterFunc(delay, q.resumeTasks)
	}
	return delay > 0
}

// resumeTasks starts as many tasks as the pacer now allows.
func (q *taskQueue) resumeTasks() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.pacerTimer != nil {
		q.pacerTimer.Stop()
		q.pacerTimer = nil
	}
	for range maxActiveCount {
		q.startWorker()
	}
}

// startWorker requires q.mutex. A worker runs tasks in turn, which saves growing a stack for each.
func (q *taskQueue) startWorker() {
	if next, ok := q.takeTask(); ok {
		go func() {
			for ok {
				next, ok = q.runTask(next)
			}
		}()
	}
}

// runTask returns the task that follows current.
func (q *taskQueue) runTask(current task) (next task, ok bool) {
	ctx, cancel := context.WithCancelCause(current.ctx)
	defer cancel(nil)
	var timer *time.Timer
	var isStalled, isFinished bool
	q.mutex.Lock()
	isExempt := q.exemptCount < q.maxRunningCount/2
	if isExempt {
		q.exemptCount++
	}
	timer = time.AfterFunc(q.stallAge, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		switch {
		case isFinished:
		case q.compute.isOverloaded():
			timer.Reset(q.stallAge)
		case !isStalled:
			isStalled = true
			q.activeCount--
			q.startWorker()
			if !isExempt {
				timer.Reset(q.evictionAge - q.stallAge)
			}
		case len(q.waiting) > 0 && q.runningCount >= q.maxRunningCount:
			cancel(errEvicted)
		default:
			timer.Reset(evictionCheckInterval)
		}
	})
	q.mutex.Unlock()

	current.run(ctx)

	q.mutex.Lock()
	defer q.mutex.Unlock()
	timer.Stop()
	isFinished = true
	if !isStalled {
		q.activeCount--
	}
	if isExempt {
		q.exemptCount--
	}
	q.runningCount--
	return q.takeTask()
}
