package history

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

// EventType says what an observer of the cluster did or saw.
type EventType string

// The event types.
const (
	// EventStopped reports that Node's daemon was killed or stopped on purpose.
	EventStopped EventType = "stopped"
	// EventFenced reports that the cluster removed Node after a fence.
	EventFenced EventType = "fenced"
	// EventOutage covers, from Time to End, a fault that is worse than the
	// failure of one node, or a pause of a client. The resumption promise counts from End.
	EventOutage EventType = "outage"
	// EventSuspended reports that a client of Node saw its lease expire.
	EventSuspended EventType = "suspended"
	// EventMemory reports Node's peak lock memory so far, and its cap.
	EventMemory EventType = "memory"
)

// Event is one line of an event file.
type Event struct {
	Type EventType     `json:"type"`
	Time time.Duration `json:"time_ns"`
	End  time.Duration `json:"end_ns,omitempty"`
	Node uint32        `json:"node,omitempty"`
	// Incarnation is Node's, and Observer is the node that saw the event in the view Epoch, if any.
	Incarnation uint64 `json:"incarnation,omitempty"`
	Observer    uint32 `json:"observer,omitempty"`
	Epoch       uint32 `json:"epoch,omitempty"`
	PeakBytes   int64  `json:"peak_bytes,omitempty"`
	CapBytes    int64  `json:"cap_bytes,omitempty"`
}

// Log appends values to a file as lines of JSON, with one write each. It is
// safe for concurrent use.
type Log[T any] struct {
	mutex sync.Mutex
	file  *os.File
	err   error
}

// EventLog writes an event file.
type EventLog = Log[Event]

// OpenLog opens the file at path for appending, and creates it if necessary.
func OpenLog[T any](path string) (*Log[T], error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	return &Log[T]{file: file}, nil
}

// Append writes value. Close returns the first error.
func (l *Log[T]) Append(value T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err == nil {
		l.err = json.NewEncoder(l.file).Encode(value)
	}
}

// Close closes the file.
func (l *Log[T]) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return errors.Join(l.err, l.file.Close())
}

// ReadLogs returns the values in all files at or below path whose names end in
// suffix. correctTimes, if set, is called for each value with the correction of its file.
func ReadLogs[T any](path, suffix string, correctTimes func(*T, *ClockCorrection)) (values []T, err error) {
	paths, err := ListFiles(path, suffix)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		fileValues, err := readLog[T](path)
		correction, clockErr := readClockCorrection(path)
		if err := cmp.Or(err, clockErr); err != nil {
			return nil, err
		}
		for index := 0; correctTimes != nil && index < len(fileValues); index++ {
			correctTimes(&fileValues[index], &correction)
		}
		values = append(values, fileValues...)
	}
	return values, nil
}

// readLog returns the values in one file. It ignores an unterminated last line, which a kill can leave.
func readLog[T any](path string) (values []T, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	lineNumber := 0
	for line := range bytes.Lines(content) {
		lineNumber++
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		var value T
		if err := json.Unmarshal(line, &value); err == nil {
			values = append(values, value)
		} else if bytes.HasSuffix(line, []byte("\n")) {
			return nil, fmt.Errorf("%s, line %d: %w", path, lineNumber, err)
		}
	}
	return values, nil
}

// ReadEvents returns the events of the history at path in order of time.
func ReadEvents(path string) ([]Event, error) {
	events, err := ReadLogs(path, EventSuffix, func(event *Event, correction *ClockCorrection) {
		event.Time, event.End = correction.CorrectTime(event.Time), correction.CorrectTime(event.End)
	})
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Time, b.Time) })
	return events, err
}
