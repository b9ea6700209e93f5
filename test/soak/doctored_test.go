package soak

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

const second = int64(time.Second)

// An example is a correct history, in which each test case changes some fields.
type example struct {
	writer, reader, delegate, tryLock, probe, refusal, sample, loss, fileWrite, fileRead record
}

func newExample() *example {
	newRecord := func(node int, mode loftlock.Mode, result outcome, sendSeconds int64) record {
		return record{
			Workload: "queue", Name: "name", Node: node, ConnectionID: uint32(node), Mode: mode, Outcome: result,
			SendTime: sendSeconds * second, AnswerTime: (sendSeconds + 2) * second,
			ValidTime: (sendSeconds + 4) * second, ReleaseTime: (sendSeconds + 5) * second,
			Sequence: uint64(sendSeconds), Value: 10, Limit: 10, HasValidValue: true, NullLockTime: 1,
		}
	}
	e := &example{
		writer:    newRecord(1, loftlock.EX, granted, 10),
		reader:    newRecord(2, loftlock.PR, granted, 20),
		delegate:  newRecord(3, loftlock.PR, granted, 30),
		tryLock:   newRecord(2, loftlock.PR, wouldBlock, 12),
		probe:     newRecord(1, loftlock.PR, wouldBlock, 110),
		refusal:   newRecord(1, loftlock.NL, refused, 10),
		sample:    newRecord(1, loftlock.NL, measured, 10),
		loss:      newRecord(4, loftlock.NL, disconnected, 110),
		fileWrite: newRecord(1, loftlock.EX, observed, 70),
		fileRead:  newRecord(2, loftlock.PR, observed, 80),
	}
	e.delegate.AllowsDelegation = true
	e.delegate.Sequence = e.reader.Sequence
	e.probe.Workload = "probe"
	e.probe.Name = getRetainedName(4)
	return e
}

func (e *example) listFailedChecks() (names []string) {
	records := []*record{
		&e.writer, &e.reader, &e.delegate, &e.tryLock, &e.probe,
		&e.refusal, &e.sample, &e.loss, &e.fileWrite, &e.fileRead,
	}
	h := newHistory(records, []fault{{4, 100 * second, 200 * second}}, 50*time.Millisecond)
	for name, check := range checks {
		check(h, func(string, ...*record) { names = append(names, name) })
	}
	return names
}

func TestChecksRejectDoctoredRecords(t *testing.T) {
	untested := maps.Clone(checks)
	for _, testCase := range []struct {
		expected, name string
		modify         func(e *example)
	}{
		{"", "unchanged", func(*example) {}},
		{"", "overlap within the clock bound", func(e *example) { e.writer.ValidTime = e.reader.AnswerTime + 1 }},
		{"", "overlap of disjoint ranges", func(e *example) {
			e.writer.Bytes = loftlock.Range{Start: 1, Last: 3}
			e.writer.ValidTime = e.reader.ValidTime
		}},
		{"exclusion", "overlap", func(e *example) { e.writer.ValidTime = e.reader.ValidTime }},
		{"exclusion", "overlap in one byte", func(e *example) {
			e.writer.Bytes = loftlock.Range{Start: 1, Last: 3}
			e.reader.Bytes = loftlock.Range{Start: 3, Last: 5}
			e.writer.ValidTime = e.reader.ValidTime
		}},
		{"exclusion", "pin of a revoked lock", func(e *example) {
			e.reader.IsRetained = true
			e.reader.Sequence = 5
		}},
		{"sequence", "lower delegated number", func(e *example) { e.delegate.Sequence-- }},
		{"sequence", "repeated without delegation", func(e *example) { e.delegate.AllowsDelegation = false }},
		{"sequence", "equal across a conflict", func(e *example) {
			e.reader.AllowsDelegation = true
			e.reader.Sequence = e.writer.Sequence
		}},
		{"retention", "healthy node disconnected", func(e *example) { e.loss.Node = 1 }},
		{"order", "later request first", func(e *example) {
			e.reader.SendTime = second
			e.reader.QueueTime = 2 * second
		}},
		{"order", "later ticket first", func(e *example) {
			e.reader.SendTime = e.writer.SendTime
			e.reader.QueueTime = e.writer.AnswerTime
			e.reader.Ticket = 1
			e.writer.Ticket = 2
		}},
		{"no loss", "no answer", func(e *example) { e.refusal.Outcome = unanswered }},
		{"no loss", "undocumented error", func(e *example) { e.refusal.Outcome = failed }},
		{"cap", "over the limit", func(e *example) { e.sample.Value++ }},
		{"cap", "no retry hint", func(e *example) { e.refusal.Value = 0 }},
		{"resumption", "late answer", func(e *example) { e.refusal.AnswerTime += resumptionLimit }},
		{"resumption", "late fence", func(e *example) {
			e.probe.SendTime += resumptionLimit
			e.probe.AnswerTime += resumptionLimit
		}},
		{"value", "outdated", func(e *example) { e.reader.Value-- }},
		{"value", "never stored", func(e *example) { e.reader.Value++ }},
		{"value", "lost", func(e *example) { e.reader.HasValidValue = false }},
		{"value", "valid after an invalidation", func(e *example) { e.writer.InvalidatesValue = true }},
		{"try-lock", "no conflict", func(e *example) {
			e.tryLock.SendTime = e.reader.SendTime
			e.tryLock.AnswerTime = e.reader.AnswerTime
		}},
		{"mount", "outdated read", func(e *example) { e.fileRead.Value-- }},
		{"mount", "lost increment", func(e *example) { e.fileRead.Mode = loftlock.EX }},
	} {
		e := newExample()
		testCase.modify(e)
		actual := e.listFailedChecks()
		if !slices.Contains(actual, testCase.expected) && (testCase.expected != "" || len(actual) > 0) {
			t.Errorf("%s: the failed checks are %q, expected %q", testCase.name, actual, testCase.expected)
		}
		delete(untested, testCase.expected)
	}
	for name := range untested {
		t.Errorf("no test case fails the check %q", name)
	}
}
