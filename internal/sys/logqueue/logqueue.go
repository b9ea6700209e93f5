// Package logqueue writes log records from a goroutine of its own, so that a log
// on a stalled disk or a full pipe cannot delay locks or lease renewals.
// It also limits the rate of repeated warnings and errors.
package logqueue

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxQueuedRecords bounds a Queue. Further records are dropped and counted.
	maxQueuedRecords = 1024
	flushTimeout     = 2 * time.Second
)

// Queue holds the records that are not yet written. The zero value is ready for use.
type Queue struct {
	mutex   sync.Mutex
	entries []entry
	limiter limiter
	// idle is closed when the goroutine exits. It is nil while none runs.
	idle chan struct{}
}

type entry struct {
	handler slog.Handler
	record  slog.Record
	// droppedCount is the number of records that were dropped after this one.
	droppedCount int
}

// WrapLogger returns a logger whose records reach logger through the queue.
// The values of their attributes must not change after the call that logs them.
func (q *Queue) WrapLogger(logger *slog.Logger) *slog.Logger {
	return slog.New(queuedHandler{Handler: logger.Handler(), queue: q})
}

// Flush waits until the queued records are written, for at most two seconds.
func (q *Queue) Flush() { q.FlushWithin(flushTimeout) }

// FlushWithin is Flush with the given timeout.
func (q *Queue) FlushWithin(timeout time.Duration) {
	q.mutex.Lock()
	idle := q.idle
	q.mutex.Unlock()
	if idle != nil {
		select {
		case <-idle:
		case <-time.After(timeout):
		}
	}
}

func (q *Queue) addEntry(added entry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.limiter.admitRecord(&added.record) {
		return
	}
	if len(q.entries) == maxQueuedRecords {
		q.entries[maxQueuedRecords-1].droppedCount++
		return
	}
	q.entries = append(q.entries, added)
	if q.idle == nil {
		q.idle = make(chan struct{})
		go q.writeEntries()
	}
}

// takeEntries ends the goroutine's turn if it returns none.
func (q *Queue) takeEntries() (entries []entry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if entries, q.entries = q.entries, nil; len(entries) == 0 {
		close(q.idle)
		q.idle = nil
	}
	return entries
}

func (q *Queue) writeEntries() {
	for entries := q.takeEntries(); len(entries) > 0; entries = q.takeEntries() {
		for _, queued := range entries {
			_ = queued.handler.Handle(context.Background(), queued.record) // slog.Logger ignores this error too
			if queued.droppedCount > 0 {
				slog.New(queued.handler).Warn("log records were dropped because the log is too slow", "count",
					queued.droppedCount)
			}
		}
	}
}

type queuedHandler struct {
	slog.Handler
	queue *Queue
}

func (h queuedHandler) Handle(_ context.Context, record slog.Record) error {
	h.queue.addEntry(entry{handler: h.Handler, record: record.Clone()})
	return nil
}

func (h queuedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return queuedHandler{Handler: h.Handler.WithAttrs(attributes), queue: h.queue}
}

func (h queuedHandler) WithGroup(name string) slog.Handler {
	return queuedHandler{Handler: h.Handler.WithGroup(name), queue: h.queue}
}
