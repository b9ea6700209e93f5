package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"
)

// batchDuration is the span of history that is in memory at a time.
const batchDuration = 50 * time.Millisecond

// The record types that the checker inserts into each session.
const (
	validityEnd RecordType = recordTypeLimit + iota
	retentionEnd
	sessionEnd
)

// step is a record with its position in the history.
type step struct {
	Record
	session, index uint32
}

// compareSteps orders steps by time. Among steps of one time, each session keeps its own order.
func compareSteps(a, b step) int {
	if a.Time != b.Time {
		return cmp.Compare(a.Time, b.Time)
	}
	return cmp.Or(cmp.Compare(a.session, b.session), cmp.Compare(a.index, b.index))
}

// source splits one session file into batches, by shard.
type source struct {
	reader    *Reader
	session   uint32
	hasRecord bool
	// markers holds the inserted records that are still to come, in order.
	markers []Record
	batches [][]step
}

// getNextTime returns the time of the next record, or a time above maxTime at the end.
func (s *source) getNextTime() time.Duration {
	next := time.Duration(maxTime + 1)
	if s.hasRecord {
		next = s.reader.Record.Time
	}
	if len(s.markers) > 0 {
		next = min(next, s.markers[0].Time)
	}
	return next
}

// readBatch fills s.batches with the records before end.
func (s *source) readBatch(end time.Duration) {
	for shardIndex := range s.batches {
		s.batches[shardIndex] = s.batches[shardIndex][:0]
	}
	for index := uint32(0); s.getNextTime() < end; index++ {
		if s.hasRecord && (len(s.markers) == 0 || s.reader.Record.Time <= s.markers[0].Time) {
			record := &s.reader.Record
			hash := (record.Resource / pageLength * 0x9E3779B97F4A7C15) >> 32
			shardIndex := hash * uint64(len(s.batches)) >> 32
			s.batches[shardIndex] = append(s.batches[shardIndex], step{*record, s.session, index})
			lastTime := record.Time
			s.hasRecord = s.reader.Next()
			if !s.hasRecord {
				s.addSessionEnd(lastTime)
			}
			continue
		}
		for shardIndex := range s.batches {
			s.batches[shardIndex] = append(s.batches[shardIndex], step{s.markers[0], s.session, index})
		}
		s.markers = s.markers[1:]
	}
}

func (s *source) addSessionEnd(lastTime time.Duration) {
	session := &s.reader.Session
	s.markers = append(s.markers, Record{Type: sessionEnd, Time: max(lastTime, session.ValidUntil, session.AliveUntil)})
}

const (
	// maxStateBytes bounds the state of one pass. With garbage, the process takes up to twice as much.
	maxStateBytes = 768 << 20
	// A history has one shard for each fileBytesPerShard of its session files. A shard's state is about six times
	// that size, and at most 50 times.
	fileBytesPerShard = 8 << 20
	// maxPassShardCount shards of the usual size fit in maxStateBytes.
	maxPassShardCount = maxStateBytes / (6 * fileBytesPerShard)
	// roundChunkCount chunks of each shard are checked between two estimates of the state's size.
	roundChunkCount = 4
)

// Check checks the history at path, a directory or a single session file, against the seven promises. Its memory is
// bounded, because it divides the history by resource in a temporary file, and checks the parts in passes. The error
// reports an unreadable history, never a violation.
func Check(ctx context.Context, path string) (*Report, error) {
	c, err := newChecker(path)
	if err != nil {
		return nil, err
	}
	return c.checkInPasses(ctx)
}

// checker holds what the passes over one history share.
type checker struct {
	path          string
	events        []Event
	sessions      []Session
	report        *Report
	maxStateBytes int
	// The resources are hashed to shardCount shards, of which those below firstShard are checked.
	firstShard, shardCount int
	passCount              int
}

func newChecker(path string) (*checker, error) {
	paths, err := ListFiles(path, SessionSuffix)
	if err != nil {
		return nil, err
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("%s contains no session file (*%s)", path, SessionSuffix)
	}
	var totalBytes int64
	for _, sessionPath := range paths {
		if info, err := os.Stat(sessionPath); err == nil { // else opening it fails
			totalBytes += info.Size()
		}
	}
	events, err := ReadEvents(path)
	return &checker{
		path: path, events: events, report: newReport(), maxStateBytes: maxStateBytes,
		shardCount: max(runtime.GOMAXPROCS(0), int(totalBytes/fileBytesPerShard)),
	}, err
}

func (c *checker) checkInPasses(ctx context.Context) (_ *Report, err error) {
	divided, err := c.divideHistory(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, divided.close()) }()
	c.report.SessionCount = len(c.sessions)
	checkEvents(c.report, c.sessions, c.events)
	for ; c.firstShard < c.shardCount; c.passCount++ {
		runtime.GC()
		count, err := c.checkPass(ctx, divided, min(maxPassShardCount, c.shardCount-c.firstShard))
		if err != nil {
			return nil, err
		}
		c.firstShard += count
	}
	return c.report, nil
}

// divideHistory reads the session files, and sets c.sessions and the report's clock uncertainty.
func (c *checker) divideHistory(ctx context.Context) (divided *partition, err error) {
	sources, err := openSources(c.path, c.shardCount)
	if err == nil {
		divided, err = newPartition(ctx, sources, c.shardCount)
	}
	for _, source := range sources {
		c.sessions, err = append(c.sessions, source.reader.Session), errors.Join(err, source.reader.Close())
		c.report.ClockUncertainty = max(c.report.ClockUncertainty, source.reader.Session.ClockUncertainty)
	}
	if err != nil && divided != nil {
		return nil, errors.Join(err, divided.close())
	}
	return divided, err
}

// checkPass starts with the next maxCount shards, and leaves the last of them to a later pass whenever their state
// exceeds maxStateBytes. It returns the number that it has added to the report.
func (c *checker) checkPass(ctx context.Context, divided *partition, maxCount int) (checkedCount int, err error) {
	outages := slices.DeleteFunc(slices.Clone(c.events), func(event Event) bool { return event.Type != EventOutage })
	shards, readers := make([]*shard, maxCount), make([]*stepReader, maxCount)
	for index := range shards {
		shards[index], readers[index] = newShard(c.sessions, outages, c.report.ClockUncertainty), divided.newReader(c.firstShard+index)
	}
	for slices.ContainsFunc(readers[:len(shards)], func(reader *stepReader) bool { return len(reader.chunks) > 0 }) {
		err := runInParallel(len(shards), func(index int) (err error) {
			for count := min(roundChunkCount, len(readers[index].chunks)); count > 0 && err == nil; count-- {
				err = readers[index].readChunk(shards[index].applyStep)
			}
			return err
		})
		if err := cmp.Or(context.Cause(ctx), err); err != nil {
			return 0, err
		}
		shards = c.dropExcessShards(shards)
	}
	for _, shard := range shards {
		shard.publishGrants(2*maxTime - 1)
		if shard.err != nil {
			return 0, fmt.Errorf("malformed history %s: %w", c.path, shard.err)
		}
		c.report.merge(shard.report)
	}
	return len(shards), nil
}

// dropExcessShards returns the first shard, and as many more as fit in maxStateBytes.
func (c *checker) dropExcessShards(shards []*shard) []*shard {
	stateBytes := 0
	for index, shard := range shards {
		if stateBytes += shard.estimateBytes(); stateBytes > c.maxStateBytes && index > 0 {
			return slices.Delete(shards, index, len(shards))
		}
	}
	return shards
}

// openSources returns the sources that it opened, also with an error.
func openSources(path string, shardCount int) (sources []*source, err error) {
	paths, err := ListFiles(path, SessionSuffix)
	if err != nil {
		return nil, err
	}
	for index, path := range paths {
		reader, err := Open(path)
		if err != nil {
			return sources, err
		}
		next := &source{
			reader: reader, session: uint32(index), hasRecord: reader.Next(), batches: make([][]step, shardCount),
		}
		next.markers = []Record{
			{Type: validityEnd, Time: reader.Session.ValidUntil},
			{Type: retentionEnd, Time: reader.Session.getRetentionEnd()},
		}
		sources = append(sources, next)
	}
	return sources, nil
}

// checkEvents checks the memory reports, and that each lost session has a cause.
func checkEvents(report *Report, sessions []Session, events []Event) {
	isOverCap := make(map[uint32]bool)
	lastRemoval := make(map[uint32]time.Duration)
	for _, event := range events {
		switch {
		case event.Type == EventStopped || event.Type == EventFenced:
			lastRemoval[event.Node] = event.Time
		case event.Type == EventMemory && event.PeakBytes > event.CapBytes && !isOverCap[event.Node]:
			isOverCap[event.Node] = true
			report.addViolation(Cap, event.Time, event.Node, "lock memory reached %d bytes with a cap of %d",
				event.PeakBytes, event.CapBytes)
		}
	}
	for _, session := range sessions {
		removal, isRemoved := lastRemoval[session.Node]
		if session.Ending == Lost && (!isRemoved || removal+report.ClockUncertainty < session.Start) {
			report.addViolation(Retention, session.AliveUntil, session.Node,
				"a client lost its locks although its node was neither stopped nor fenced")
		}
	}
}
