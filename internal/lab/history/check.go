package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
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

// readBatch fills s.batches with the records before end, for the pass's activeCount shards.
func (s *source) readBatch(c *checker, activeCount int, end time.Duration) {
	s.batches = slices.Delete(s.batches, activeCount, len(s.batches))
	for shardIndex := range s.batches {
		s.batches[shardIndex] = s.batches[shardIndex][:0]
	}
	for index := uint32(0); s.getNextTime() < end; index++ {
		if s.hasRecord && (len(s.markers) == 0 || s.reader.Record.Time <= s.markers[0].Time) {
			record := &s.reader.Record
			hash := (record.Resource / pageLength * 0x9E3779B97F4A7C15) >> 32
			if shardIndex := int(hash*uint64(c.shardCount)>>32) - c.firstShard; shardIndex >= 0 && shardIndex < activeCount {
				s.batches[shardIndex] = append(s.batches[shardIndex], step{*record, s.session, index})
			}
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
)

// Check checks the history at path, a directory or a single session file, against the seven promises. Its memory is
// bounded, because it reads a large history once for each part of the resources that fits. The error reports an
// unreadable history, never a violation.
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
	for count := c.shardCount; c.firstShard < c.shardCount; c.firstShard += count {
		runtime.GC()
		if count, err = c.checkPass(ctx, min(count, c.shardCount-c.firstShard)); err != nil {
			return nil, err
		}
		c.passCount++
	}
	return c.report, nil
}

// checkPass starts with the next maxCount shards, and leaves the last of them to a later pass whenever their state
// exceeds maxStateBytes. It returns the number that it has added to the report.
func (c *checker) checkPass(ctx context.Context, maxCount int) (checkedCount int, err error) {
	sources, err := openSources(c.path, maxCount)
	defer func() {
		for _, source := range sources {
			err = errors.Join(err, source.reader.Close())
		}
	}()
	if err != nil {
		return 0, err
	}
	shards := c.createShards(sources, maxCount)
	for c.checkBatch(sources, shards) {
		if ctx.Err() != nil {
			return 0, context.Cause(ctx)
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

func (c *checker) createShards(sources []*source, count int) []*shard {
	report, sessions := c.report, make([]Session, len(sources))
	for index, source := range sources {
		sessions[index] = source.reader.Session
		report.ClockUncertainty = max(report.ClockUncertainty, sessions[index].ClockUncertainty)
	}
	if c.passCount == 0 {
		report.SessionCount = len(sessions)
		checkEvents(report, sessions, c.events)
	}
	outages := slices.DeleteFunc(slices.Clone(c.events), func(event Event) bool { return event.Type != EventOutage })
	shards := make([]*shard, count)
	for index := range shards {
		shards[index] = newShard(sessions, outages, report.ClockUncertainty)
	}
	return shards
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

// checkBatch checks the next batchDuration of history. It returns false if none is left.
func (c *checker) checkBatch(sources []*source, shards []*shard) bool {
	start := time.Duration(maxTime + 1)
	for _, source := range sources {
		start = min(start, source.getNextTime())
	}
	if start > maxTime {
		return false
	}
	var group sync.WaitGroup
	for _, source := range sources {
		group.Go(func() { source.readBatch(c, len(shards), min(start+batchDuration, maxTime+1)) })
	}
	group.Wait()
	for shardIndex, shard := range shards {
		group.Go(func() {
			shard.steps = shard.steps[:0]
			for _, source := range sources {
				shard.steps = append(shard.steps, source.batches[shardIndex]...)
			}
			slices.SortFunc(shard.steps, compareSteps)
			for index := range shard.steps {
				shard.applyStep(&shard.steps[index])
			}
		})
	}
	group.Wait()
	return true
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
