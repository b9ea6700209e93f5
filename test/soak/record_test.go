package soak

import (
	"bufio"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

type outcome string

const (
	granted      outcome = "granted"
	wouldBlock   outcome = "would block"
	canceled     outcome = "canceled"
	deadlocked   outcome = "deadlock"
	refused      outcome = "refused" // Value is the retry hint
	disconnected outcome = "disconnected"
	unanswered   outcome = "unanswered"
	failed       outcome = "failed"   // a result that the documentation does not allow
	observed     outcome = "observed" // Value is a version in a file, written in EX or read in PR
	measured     outcome = "measured" // Value is a number of bytes, which Limit bounds
	migrated     outcome = "migrated"
)

// A record describes one request and, after a grant, the period for which that mode was held.
type record struct {
	Workload     string
	Name         string
	Bytes        loftlock.Range // zero for a lock on the whole resource
	Node         int
	ConnectionID uint32
	Mode         loftlock.Mode
	Outcome      outcome
	Detail       string

	AllowsDelegation bool
	IsConversion     bool
	// IsRetained marks a hold whose grant may precede SendTime: a pin, a down-conversion or an owner's range.
	IsRetained bool

	// Times are Unix nanoseconds, or zero. Valid returned true after ValidTime.
	// ReleaseTime follows the confirmation that the mode is no longer held.
	SendTime, QueueTime, AnswerTime, ValidTime, ReleaseTime int64

	Ticket, Sequence uint64
	Value, Limit     uint64
	HasValidValue    bool
	InvalidatesValue bool
	// NullLockTime is when the connection got the NL lock that keeps the value block.
	NullLockTime int64
}

func getTime() int64 { return time.Now().UnixNano() }

// setAnswer stores the time and the outcome of a request that returned err.
func (r *record) setAnswer(err error) {
	r.AnswerTime = getTime()
	var refusal *loftlock.MemoryLimitError
	switch {
	case err == nil:
		r.Outcome = granted
	case errors.Is(err, loftlock.ErrWouldBlock):
		r.Outcome = wouldBlock
	case errors.Is(err, loftlock.ErrDeadlock) && r.IsConversion:
		r.Outcome = deadlocked
	case errors.As(err, &refusal):
		r.Outcome = refused
		r.Value = uint64(max(refusal.RetryAfter, 0))
	case errors.Is(err, loftlock.ErrClosed), errors.Is(err, loftlock.ErrLockLost):
		r.Outcome = disconnected
		r.Detail = err.Error()
	case errors.Is(err, errCanceledByCaller):
		r.Outcome = canceled
	case errors.Is(err, errUnanswered):
		r.Outcome = unanswered
	default:
		r.Outcome = failed
		r.Detail = err.Error()
	}
}

// A recorder appends compressed batches of records to one file.
type recorder struct {
	file       *os.File
	compressor *gzip.Writer
	encoder    *gob.Encoder
	mutex      sync.Mutex
	batch      []record
}

func newRecorder(outputDirectory string, node int) (*recorder, error) {
	file, err := os.CreateTemp(outputDirectory, fmt.Sprintf("node-%d-*.records", node))
	if err != nil {
		return nil, err
	}
	compressor, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	return &recorder{file: file, compressor: compressor, encoder: gob.NewEncoder(compressor)}, err
}

func (r *recorder) addRecord(entry record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.batch = append(r.batch, entry)
}

// flushBatch writes the buffered records. Its calls must not overlap.
func (r *recorder) flushBatch() error {
	r.mutex.Lock()
	batch := r.batch
	r.batch = nil
	r.mutex.Unlock()
	return errors.Join(r.encoder.Encode(batch), r.compressor.Flush())
}

// readRecords returns the complete batches in path. The file has no trailer, because its worker can be killed.
func readRecords(path string) ([]*record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var records []*record
	decompressor, err := gzip.NewReader(bufio.NewReader(file))
	for decoder := gob.NewDecoder(decompressor); err == nil; {
		var batch []record
		err = decoder.Decode(&batch)
		for index := range batch {
			records = append(records, &batch[index])
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return records, nil
	}
	return nil, fmt.Errorf("read %s: %w", path, err)
}
