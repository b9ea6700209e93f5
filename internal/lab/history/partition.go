package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// chunkLength bytes of one shard's steps are written and read at a time.
const chunkLength = 64 << 10

// partition is a temporary copy of a history's steps, divided by shard and in order of time. It lets the checker
// read the session files once, however few shards fit in memory.
type partition struct {
	file    *os.File
	length  atomic.Int64
	streams []stepStream
}

// stepStream holds the steps of one shard.
type stepStream struct {
	chunks []chunk
	// buffer holds the encoded steps that follow chunks.
	buffer []byte
	codec  codec
}

// chunk locates encoded steps in the file. Each is its session and either a record, or a marker's type and time.
type chunk struct {
	offset int64
	length int
}

// newPartition reads sources to their ends. The caller must call close.
func newPartition(ctx context.Context, sources []*source, shardCount int) (*partition, error) {
	file, err := os.CreateTemp("", "loftlock-check-")
	if err != nil {
		return nil, err
	}
	p := &partition{file: file, streams: make([]stepStream, shardCount)}
	if err := errors.Join(os.Remove(file.Name()), p.writeSources(ctx, sources)); err != nil {
		return nil, errors.Join(err, p.close())
	}
	return p, nil
}

func (p *partition) close() error { return p.file.Close() }

func (p *partition) writeSources(ctx context.Context, sources []*source) (err error) {
	for err == nil {
		start := sources[0].getNextTime()
		for _, source := range sources {
			start = min(start, source.getNextTime())
		}
		if start > maxTime {
			return runInParallel(len(p.streams), func(index int) error { return p.writeChunk(&p.streams[index]) })
		}
		_ = runInParallel(len(sources), func(index int) error { // Reader.Close returns the errors.
			sources[index].readBatch(min(start+batchDuration, maxTime+1))
			return nil
		})
		err = errors.Join(context.Cause(ctx), runInParallel(len(p.streams), func(index int) error { return p.writeBatch(sources, index) }))
	}
	return err
}

// writeBatch appends the steps of the shard with shardIndex in the current batch of sources.
func (p *partition) writeBatch(sources []*source, shardIndex int) error {
	stepCount := 0
	for _, source := range sources {
		stepCount += len(source.batches[shardIndex])
	}
	steps := make([]step, 0, stepCount)
	for _, source := range sources {
		steps = append(steps, source.batches[shardIndex]...)
	}
	slices.SortFunc(steps, compareSteps)
	stream := &p.streams[shardIndex]
	for index := range steps {
		if stream.appendStep(&steps[index]); len(stream.buffer) < chunkLength {
			continue
		}
		if err := p.writeChunk(stream); err != nil {
			return err
		}
	}
	return nil
}

func (s *stepStream) appendStep(current *step) {
	if current.Type >= recordTypeLimit {
		s.buffer = append(binary.AppendUvarint(s.buffer, uint64(current.session)<<1|1), byte(current.Type))
		s.buffer = binary.AppendUvarint(s.buffer, uint64(current.Time))
		return
	}
	var encoded [maxRecordLength]byte
	length := s.codec.encodeRecord(encoded[:], &current.Record)
	s.buffer = append(binary.AppendUvarint(s.buffer, uint64(current.session)<<1), encoded[:length]...)
}

func (p *partition) writeChunk(stream *stepStream) error {
	length := len(stream.buffer)
	written := chunk{offset: p.length.Add(int64(length)) - int64(length), length: length}
	if _, err := p.file.WriteAt(stream.buffer, written.offset); err != nil {
		return fmt.Errorf("copy the history to the temporary directory ($TMPDIR): %w", err)
	}
	stream.chunks, stream.buffer = append(stream.chunks, written), stream.buffer[:0]
	return nil
}

// stepReader reads the steps of one shard.
type stepReader struct {
	file *os.File
	// chunks holds those that are unread.
	chunks []chunk
	buffer []byte
	codec  codec
}

func (p *partition) newReader(shardIndex int) *stepReader {
	return &stepReader{file: p.file, chunks: p.streams[shardIndex].chunks}
}

// readChunk calls handle for each step of the next chunk, which must exist.
func (r *stepReader) readChunk(handle func(*step)) error {
	next := r.chunks[0]
	r.chunks, r.buffer = r.chunks[1:], slices.Grow(r.buffer[:0], next.length)[:next.length]
	if _, err := r.file.ReadAt(r.buffer, next.offset); err != nil {
		return err
	}
	var current step
	for data := r.buffer; len(data) > 0; handle(&current) {
		header, length := binary.Uvarint(data)
		if data, current.session = data[length:], uint32(header>>1); header&1 != 0 {
			markerTime, timeLength := binary.Uvarint(data[1:])
			current.Record, length = Record{Type: RecordType(data[0]), Time: time.Duration(markerTime)}, 1+timeLength
		} else if length = r.codec.decodeRecord(data, &current.Record); length == 0 {
			return fmt.Errorf("the records of session file %d are not in order of time", current.session+1)
		}
		data = data[length:]
	}
	return nil
}

// runInParallel calls run for each index below count, on all processors.
func runInParallel(count int, run func(index int) error) error {
	var group sync.WaitGroup
	var nextIndex atomic.Int64
	errs := make([]error, min(count, runtime.GOMAXPROCS(0)))
	for worker := range errs {
		group.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < count && errs[worker] == nil; index = int(nextIndex.Add(1)) - 1 {
				errs[worker] = run(index)
			}
		})
	}
	group.Wait()
	return cmp.Or(errs...)
}
