package membership

import (
	"context"
	"log/slog"
	"sync"
)

// maxQueuedRecords bounds a logQueue. Further records are dropped.
const maxQueuedRecords = 4096

// logQueue writes log records from a goroutine of its own, so that a log on a
// stalled disk or a full pipe cannot delay a lease renewal.
type logQueue struct {
	mutex  sync.Mutex
	writes []func()
	// idle is closed when the goroutine exits. It is nil while none runs.
	idle chan struct{}
}

func (q *logQueue) wrapLogger(logger *slog.Logger) *slog.Logger {
	return slog.New(queuedHandler{Handler: logger.Handler(), queue: q})
}

func (q *logQueue) add(write func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.writes) < maxQueuedRecords {
		q.writes = append(q.writes, write)
	}
	if q.idle == nil {
		q.idle = make(chan struct{})
		go q.writeRecords()
	}
}

func (q *logQueue) writeRecords() {
	for {
		q.mutex.Lock()
		writes := q.writes
		if q.writes = nil; len(writes) == 0 {
			close(q.idle)
			q.idle = nil
			q.mutex.Unlock()
			return
		}
		q.mutex.Unlock()
		for _, write := range writes {
			write()
		}
	}
}

// flush returns once the queued records are written.
func (q *logQueue) flush() {
	q.mutex.Lock()
	idle := q.idle
	q.mutex.Unlock()
	if idle != nil {
		<-idle
	}
}

// queuedHandler is a slog.Handler that defers to a logQueue.
type queuedHandler struct {
	slog.Handler
	queue *logQueue
}

func (h queuedHandler) Handle(ctx context.Context, record slog.Record) error {
	record = record.Clone()
	h.queue.add(func() { _ = h.Handler.Handle(ctx, record) }) // slog.Logger ignores this error too.
	return nil
}

func (h queuedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return queuedHandler{Handler: h.Handler.WithAttrs(attributes), queue: h.queue}
}

func (h queuedHandler) WithGroup(name string) slog.Handler {
	return queuedHandler{Handler: h.Handler.WithGroup(name), queue: h.queue}
}
