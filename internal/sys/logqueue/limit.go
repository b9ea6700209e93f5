package logqueue

import (
	"log/slog"
	"time"
)

const (
	// Of warnings and errors with the same message, burstCount are written at once, which
	// covers one for each node of a rack. After that one is written in each repeatInterval.
	burstCount     = 50
	repeatInterval = time.Second
	// maxMessageCount bounds the limiter's memory. Further messages share one limit.
	maxMessageCount = 256
)

// limiter is a token bucket for each message.
type limiter struct{ buckets map[string]bucket }

type bucket struct {
	// fullTime is when the bucket has burstCount tokens again.
	fullTime        time.Time
	suppressedCount int
}

// admitRecord reports whether record is to be written. It adds the number of those suppressed before it.
func (l *limiter) admitRecord(record *slog.Record) bool {
	if record.Level < slog.LevelWarn {
		return true
	}
	if l.buckets == nil {
		l.buckets = make(map[string]bucket)
	}
	key := record.Message
	if _, isKnown := l.buckets[key]; !isKnown && len(l.buckets) >= maxMessageCount {
		key = ""
	}
	state := l.buckets[key]
	refillTime := max(state.fullTime.Sub(record.Time), 0) + repeatInterval
	if refillTime > burstCount*repeatInterval {
		state.suppressedCount++
		l.buckets[key] = state
		return false
	}
	if state.suppressedCount > 0 {
		record.AddAttrs(slog.Int("suppressed_count", state.suppressedCount))
	}
	l.buckets[key] = bucket{fullTime: record.Time.Add(refillTime)}
	return true
}
