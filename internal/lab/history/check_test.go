package history

import (
	"fmt"
	"maps"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// writeScript writes a history of one resource. Each statement is
// "MILLISECONDS NODE ACTION ARGUMENT...", and each node has one lock and one
// session, which is closed after the last statement unless the script ends it.
func writeScript(t *testing.T, template Session, script string) string {
	t.Helper()
	directory := t.TempDir()
	events, err := OpenLog[Event](filepath.Join(directory, "cluster"+EventSuffix))
	requireNoError(t, err)
	writers := make(map[uint32]*Writer)
	var lastTime time.Duration
	for statement := range strings.FieldsFuncSeq(script, func(r rune) bool { return r == ';' || r == '\n' }) {
		fields := strings.Fields(statement)
		if len(fields) == 0 {
			continue
		}
		parseField := func(index int) int64 {
			number, err := strconv.ParseInt(fields[index], 10, 64)
			requireNoError(t, err)
			return number
		}
		now, node, action := time.Duration(parseField(0))*time.Millisecond, uint32(parseField(1)), fields[2]
		lastTime = max(lastTime, now)
		if writers[node] == nil && node != 0 {
			template.Node, template.Start = node, now
			writers[node], err = Create(filepath.Join(directory, fmt.Sprint(node, SessionSuffix)), template)
			requireNoError(t, err)
		}
		writer, record := writers[node], Record{Resource: 7, Lock: 1}
		switch action {
		case "request", "downgrade":
			record.Type = map[string]RecordType{"request": Request, "downgrade": Downgrade}[action]
			record.AllowsDelegation = fields[len(fields)-1] == "delegable"
			record.Mode, err = resource.ParseMode(fields[3])
			requireNoError(t, err)
		case "queued", "granted":
			record.Type, record.Value = map[string]RecordType{"queued": Queued, "granted": Granted}[action], uint64(parseField(3))
		case "refused":
			record.Type, record.Tag, record.Value = Failed, FailureRefused, uint64(parseField(3))
		case "canceled", "error":
			record.Type, record.Tag = Failed, map[string]Failure{"canceled": FailureCanceled, "error": FailureOther}[action]
		case "release":
			record.Type = Release
		case "valid", "suspended":
			writer.MarkAlive(now, action == "valid")
		case "killed", "lost":
			requireNoError(t, writer.Close(map[string]Ending{"killed": Killed, "lost": Lost}[action]))
			delete(writers, node)
		case "fenced", "stopped":
			events.Append(Event{Type: EventType(action), Time: now, Node: uint32(parseField(3))})
		case "outage":
			events.Append(Event{Type: EventOutage, Time: now, End: time.Duration(parseField(3)) * time.Millisecond})
		case "memory":
			events.Append(Event{Type: EventMemory, Time: now, Node: 1, PeakBytes: parseField(3), CapBytes: parseField(4)})
		default:
			t.Fatalf("unknown action in %q", statement)
		}
		if record.Type != 0 {
			writer.Append(now, record)
		}
	}
	for _, writer := range writers {
		writer.MarkAlive(lastTime+time.Millisecond, true)
		requireNoError(t, writer.Close(Closed))
	}
	requireNoError(t, events.Close())
	return directory
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// scriptCase is a history, and the only promise that it breaks, if any.
type scriptCase struct {
	name     string
	session  Session
	script   string
	expected Promise
}

func runScripts(t *testing.T, cases []scriptCase) {
	t.Helper()
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			requireViolation(t, writeScript(t, test.session, test.script), test.expected)
		})
	}
}

// requireViolation requires that the history in directory breaks promise once, or nothing if promise is empty.
func requireViolation(t *testing.T, directory string, promise Promise) {
	t.Helper()
	report, err := Check(t.Context(), directory)
	requireNoError(t, err)
	expected := newReport().ViolationCounts
	if promise != "" {
		expected[promise] = 1
	}
	if !maps.Equal(report.ViolationCounts, expected) {
		t.Errorf("violations = %v, expected %v", report.Violations, expected)
	}
}

var (
	agentFencing = Session{FenceStopsClients: true}
	skewedClocks = Session{ClockUncertainty: 50 * time.Millisecond}
)

const (
	firstHoldsEX = "1 1 request EX; 2 1 granted 10;"
	firstHoldsPR = "1 1 request PR; 2 1 granted 10;"
	twoWaiters   = firstHoldsEX + "3 2 request EX; 4 2 queued 11; 5 3 request EX; 6 3 queued 12; 7 1 release;"
)

func TestExclusion(t *testing.T) {
	runScripts(t, []scriptCase{
		{name: "overlap", expected: Exclusion, script: firstHoldsEX + "3 2 request PR; 4 2 granted 11; 5 2 release; 6 1 release"},
		{name: "lock that is never released", expected: Exclusion, script: firstHoldsPR + "3 2 request CW; 4 2 granted 11; 5 2 release"},
		{name: "overlap before a downgrade", expected: Exclusion, script: firstHoldsEX + "3 2 request PR; 4 2 granted 11; 5 1 downgrade PR"},
		{name: "overlap during a conversion", expected: Exclusion, script: firstHoldsPR + "3 1 request EX; 4 2 request EX; 5 2 granted 11; 6 2 release; 7 1 granted 12"},
		{name: "overlap before a kill", expected: Exclusion, script: firstHoldsEX + "3 2 request EX; 4 2 granted 11; 5 1 valid; 6 1 killed"},
		{name: "short lock under skewed clocks", expected: Exclusion, session: skewedClocks, script: firstHoldsEX + "99 2 request EX; 100 2 granted 11; 101 2 release; 152 1 release"},
		{name: "overlap within the clock uncertainty", session: skewedClocks, script: firstHoldsEX + "99 2 request EX; 100 2 granted 11; 101 2 release; 149 1 release"},
		{name: "handoff", script: firstHoldsEX + "3 2 request EX; 4 1 release; 5 2 granted 11"},
		{name: "downgrade keeps its number", script: firstHoldsEX + "3 1 downgrade PR; 4 2 request PR; 5 2 granted 11; 6 1 release"},
		{name: "PR to CW completes before the client knows", script: firstHoldsPR + "3 1 request CW; 4 2 request CW; 5 2 granted 12; 6 1 granted 11"},
		{name: "holder was killed", script: firstHoldsEX + "3 1 valid; 3 1 killed; 4 2 request EX; 5 2 granted 11"},
		{name: "lease fencing", script: firstHoldsEX + "3 1 valid; 4 2 request EX; 5 2 granted 11; 6 1 suspended; 7 1 release; 8 1 killed"},
	})
}

func TestExclusionFollowsTheCompatibilityMatrix(t *testing.T) {
	matrix := []string{"111111", "111110", "111000", "110100", "110000", "100000"}
	var cases []scriptCase
	for first, row := range matrix {
		for second, isCompatible := range row {
			script := fmt.Sprintf("1 1 request %s; 2 1 granted 10; 3 2 request %s; 4 2 granted 11", resource.Mode(first), resource.Mode(second))
			cases = append(cases, scriptCase{name: fmt.Sprint(first, second), script: script, expected: map[rune]Promise{'0': Exclusion}[isCompatible]})
		}
	}
	runScripts(t, cases)
}

func TestSequence(t *testing.T) {
	runScripts(t, []scriptCase{
		{name: "lower after the resource was freed", expected: Sequence, script: firstHoldsPR + "3 1 release; 4 2 request PR; 5 2 granted 9"},
		{name: "lower for a waiter", expected: Sequence, script: "0 2 request EX;" + firstHoldsEX + "3 1 release; 4 2 granted 9"},
		{name: "equal for concurrent grants", expected: Sequence, script: "0 2 request PR;" + firstHoldsPR + "3 2 granted 10"},
		{name: "equal under skewed clocks", expected: Sequence, session: skewedClocks, script: firstHoldsEX + "3 2 request EX; 4 2 granted 10"},
		{name: "conversion keeps its number", expected: Sequence, session: skewedClocks, script: firstHoldsPR + "3 1 request EX; 4 1 granted 10"},
		{name: "compatible grants arrive out of order", script: "0 2 request PR;" + firstHoldsPR + "3 2 granted 9"},
		{name: "lower within the clock uncertainty", session: skewedClocks, script: firstHoldsEX + "3 1 release; 4 2 request EX; 5 2 granted 9; 6 2 release"},
		{name: "fenced client reads an old grant", script: "0 2 request EX; 0 2 valid;" + firstHoldsEX + "3 2 granted 9; 4 2 killed"},
	})
}

func TestSequenceWithDelegation(t *testing.T) {
	// Each grant is "MODE [delegable] NUMBER", and is released before the next request.
	for grants, expected := range map[string]Promise{
		"PR delegable 10, PR delegable 10, CR delegable 10": "",
		"PR delegable 10, EX 11, PR delegable 12":           "",
		"PR 10, PR delegable 10":                            "",
		"PR delegable 10, PR delegable 9":                   Sequence,
		"PR delegable 10, PR 10":                            Sequence,
		"PR delegable 10, EX 10":                            Sequence,
		"PR delegable 10, PR 11, PR delegable 10":           Sequence,
		"PR delegable 10, EX 11, PR delegable 10":           Sequence,
		"EX 10, PR delegable 10":                            Sequence,
		"CW delegable 10, CW delegable 10":                  Sequence,
		"PR delegable 0":                                    Sequence,
	} {
		var script strings.Builder
		for index, grant := range strings.Split(grants, ", ") {
			split := strings.LastIndex(grant, " ")
			fmt.Fprintf(&script, "%[1]d %[1]d request %[2]s; %[1]d %[1]d granted %[3]s; %[1]d %[1]d release;",
				index+1, grant[:split], grant[split:])
		}
		runScripts(t, []scriptCase{{name: grants, script: script.String(), expected: expected}})
	}
	const delegate = "1 1 request PR delegable; 2 1 granted 10;"
	runScripts(t, []scriptCase{
		{name: "writer beside a delegate", expected: Exclusion, script: delegate + "3 2 request EX; 4 2 granted 11"},
		{name: "conversion keeps the shared number", expected: Sequence, script: delegate + "3 1 request PR delegable; 4 1 granted 10"},
		{
			name: "two concurrent default grants share the number", expected: Sequence,
			script: "0 2 request PR; 0 3 request PR;" + delegate + "3 2 granted 10; 4 3 granted 10",
		},
		{
			name: "conflict within the clock uncertainty", expected: Sequence, session: skewedClocks,
			script: delegate + "3 1 release; 4 2 request EX; 5 2 granted 10",
		},
		{
			name: "delegate passes a waiting writer", expected: Order,
			script: delegate + "3 2 request EX; 4 2 queued 11; 5 3 request PR delegable; 6 3 granted 10; 7 3 release; 8 1 release; 9 2 granted 12",
		},
	})
}

func TestRetention(t *testing.T) {
	const regrant = firstHoldsEX + "3 1 valid; 4 1 suspended; 5 2 request EX; 6 2 granted 11;"
	runScripts(t, []scriptCase{
		{name: "lost without a fence", expected: Retention, script: firstHoldsEX + "3 1 lost; 4 0 fenced 2"},
		{name: "lost after an earlier incarnation's fence", expected: Retention, script: "0 0 fenced 1;" + firstHoldsEX + "3 1 lost"},
		{name: "regranted before the fence", expected: Retention, session: agentFencing, script: regrant + "7 1 suspended; 8 1 killed"},
		{name: "regranted during a suspension that ends", expected: Exclusion, script: regrant + "7 2 release; 8 1 valid"},
		{name: "regranted after the fence", session: agentFencing, script: regrant + "5 1 killed"},
		{name: "lost and fenced", script: firstHoldsEX + "3 1 lost; 4 0 fenced 1"},
		{name: "lost with a stopped daemon", script: firstHoldsEX + "3 0 stopped 1; 4 1 lost"},
	})
}

func TestOrder(t *testing.T) {
	const waitingWriter = firstHoldsPR + "3 2 request EX; 4 2 queued 12;"
	runScripts(t, []scriptCase{
		{name: "higher ticket first", expected: Order, script: twoWaiters + "8 3 granted 13; 9 3 release; 10 2 granted 14"},
		{name: "higher ticket first under skewed clocks", expected: Order, session: skewedClocks, script: twoWaiters + "8 2 granted 14; 9 3 granted 13; 10 3 release"},
		{name: "reader passes a waiting writer", expected: Order, script: waitingWriter + "5 3 request PR; 6 3 granted 13; 7 3 release; 8 1 release; 9 2 granted 14"},
		{name: "conversion from NL passes a waiter", expected: Order, script: "0 3 request NL; 0 3 granted 9;" + waitingWriter + "5 3 request PR; 6 3 granted 13; 7 3 release; 8 1 release; 9 2 granted 14"},
		{name: "ticket order", script: twoWaiters + "8 2 granted 13; 9 2 release; 10 3 granted 14"},
		{name: "first waiter cancels", script: twoWaiters + "8 3 granted 13; 9 2 canceled"},
		{name: "compatible waiters", script: firstHoldsEX + "3 2 request PR; 4 2 queued 11; 5 3 request PR; 6 3 queued 12; 7 1 release; 8 3 granted 13; 9 2 granted 14"},
		{name: "conversion passes a waiter that it blocks", script: waitingWriter + "5 1 request EX; 6 1 granted 13; 7 1 release; 8 2 granted 14"},
		{name: "request sent before the ticket was known", script: "0 3 request PR;" + waitingWriter + "6 3 granted 11; 7 3 release; 8 1 release; 9 2 granted 14"},
	})
}

func TestNoLoss(t *testing.T) {
	runScripts(t, []scriptCase{
		{name: "no answer", expected: NoLoss, script: "1 1 request EX"},
		{name: "no answer after a ticket", expected: NoLoss, script: firstHoldsEX + "3 2 request EX; 4 2 queued 11; 5 1 release"},
		{name: "two answers", expected: NoLoss, script: "1 1 request EX; 2 1 canceled; 3 1 granted 10"},
		{name: "undocumented error", expected: NoLoss, script: "1 1 request EX; 2 1 error"},
		{name: "requester was killed", script: "1 1 request EX; 2 1 killed"},
		{name: "requester was fenced", script: "1 1 request EX; 2 1 error; 3 1 lost; 4 0 fenced 1"},
	})
}

func TestCap(t *testing.T) {
	runScripts(t, []scriptCase{
		{name: "above the cap", expected: Cap, script: firstHoldsEX + "3 0 memory 1001 1000; 4 0 memory 1002 1000"},
		{name: "refusal without a hint", expected: Cap, script: "1 1 request EX; 2 1 refused 0"},
		{name: "refusal at the cap", script: "1 1 request EX; 2 1 refused 5000000; 3 0 memory 1000 1000"},
	})
}

func TestResumption(t *testing.T) {
	const waiter = firstHoldsEX + "3 2 request EX; 4 2 queued 11;"
	runScripts(t, []scriptCase{
		{name: "late grant", expected: Resumption, script: "1 1 request EX; 30002 1 granted 10"},
		{name: "late ticket", expected: Resumption, script: firstHoldsEX + "3 2 request EX; 31000 2 queued 11; 31001 1 release; 31002 2 granted 12"},
		{name: "dead holder blocks a waiter", expected: Resumption, script: waiter + "5 1 valid; 5 1 killed; 31000 2 granted 12"},
		{name: "late grant after an outage", expected: Resumption, script: "1 1 request EX; 2 0 outage 1000; 31001 1 granted 10"},
		{name: "grant at the limit", script: "1 1 request EX; 30001 1 granted 10"},
		{name: "live holder blocks a waiter", script: waiter + "60000 1 release; 60001 2 granted 12"},
		{name: "live holder under skewed clocks", session: skewedClocks, script: waiter + "60000 2 granted 12; 60040 1 release"},
		{name: "holder dies after a long time", script: waiter + "60000 1 valid; 60000 1 killed; 68000 2 granted 12"},
		{name: "no quorum for a minute", script: "1 1 request EX; 2 0 outage 60000; 62000 1 granted 10"},
	})
}

func TestCheckRejectsAMalformedHistory(t *testing.T) {
	for script, expected := range map[string]string{
		"1 1 release":                     "no lock is held",
		firstHoldsPR + "3 1 downgrade CW": "no lock is held",
		"1 1 request EX; 2 1 request EX":  "second unanswered request",
		"1 0 fenced 1":                    "contains no session file",
	} {
		if _, err := Check(t.Context(), writeScript(t, Session{}, script)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Check(%q) = %v, expected %q", script, err, expected)
		}
	}
}

func TestHandoffIsMeasuredFromTheLastRelease(t *testing.T) {
	script := firstHoldsPR + "3 3 request PR; 4 3 granted 11; 5 2 request EX; 6 2 queued 12; 10 1 release; 20 3 release; 25 2 granted 13"
	report, err := Check(t.Context(), writeScript(t, Session{}, script))
	requireNoError(t, err)
	if !report.Handoffs.ValuesAreEquivalent(report.Handoffs.Max(), int64(5*time.Millisecond)) || report.Handoffs.TotalCount() != 1 {
		t.Errorf("%d handoffs of at most %d ns, expected one of 5 ms", report.Handoffs.TotalCount(), report.Handoffs.Max())
	}
}

// writeHandoffs writes sessions that take turns on resourceCount resources. The
// first session never releases brokenResource.
func writeHandoffs(tb testing.TB, sessionCount, resourceCount, brokenResource uint64) string {
	directory := tb.TempDir()
	for session := range sessionCount {
		writer, err := Create(filepath.Join(directory, fmt.Sprint(session, SessionSuffix)), Session{Node: uint32(session + 1)})
		if err != nil {
			tb.Fatal(err)
		}
		for number := range resourceCount {
			now := time.Duration(number*sessionCount+session) * time.Microsecond
			writer.Append(now, Record{Type: Request, Resource: number, Lock: number, Mode: resource.EX})
			writer.Append(now+1, Record{Type: Granted, Resource: number, Lock: number, Value: uint64(now) + 1})
			if session > 0 || number != brokenResource {
				writer.Append(now+2, Record{Type: Release, Resource: number, Lock: number})
			}
		}
		writer.MarkAlive(time.Hour, true)
		if err := writer.Close(Closed); err != nil {
			tb.Fatal(err)
		}
	}
	return directory
}

func TestCheckFindsOneViolationAmongManyBatches(t *testing.T) {
	directory := writeHandoffs(t, 3, 60_000, 41_234)
	for stateBytes, expectedPassCounts := range map[int][2]int{maxStateBytes: {1, 1}, 2 << 20: {2, 15}, 1: {16, 16}} {
		c, err := newChecker(directory)
		requireNoError(t, err)
		c.maxStateBytes, c.shardCount = stateBytes, 16
		report, err := c.checkInPasses(t.Context())
		requireNoError(t, err)
		if c.passCount < expectedPassCounts[0] || c.passCount > expectedPassCounts[1] {
			t.Errorf("%d passes with %d bytes, expected %v", c.passCount, stateBytes, expectedPassCounts)
		}
		if report.GrantCount != 180_000 || report.ViolationCount != 1 || !strings.HasPrefix(report.Violations[0].Message, "resource 41234:") {
			t.Errorf("%d grants and violations %v, expected 180000 and one on resource 41234", report.GrantCount, report.Violations)
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	directory := writeHandoffs(b, 16, 200_000, MaxResource)
	var recordCount int64
	for b.Loop() {
		report, err := Check(b.Context(), directory)
		if err != nil {
			b.Fatal(err)
		}
		recordCount += report.RecordCount
	}
	b.ReportMetric(float64(recordCount)/b.Elapsed().Seconds(), "records/s")
}

func TestReportNamesAndListsEachBrokenPromise(t *testing.T) {
	var script strings.Builder
	for index := range 2 * maxListedViolations {
		fmt.Fprintf(&script, "%d 1 request EX; %d 1 refused 0\n", 2*index+1, 2*index+2)
	}
	report, err := Check(t.Context(), writeScript(t, Session{}, script.String()+"1000 1 request EX"))
	requireNoError(t, err)
	if description, expected := report.DescribeViolations(), "41 violations (1 no_loss, 40 cap)"; description != expected {
		t.Errorf("the description is %q, expected %q", description, expected)
	}
	if listed := report.Violations; len(listed) != maxListedViolations+1 || listed[maxListedViolations].Promise != NoLoss {
		t.Errorf("the examples are %v, expected %d of cap and one of no_loss", listed, maxListedViolations)
	}
}

// The first shard has a queue that fills the memory of a pass by itself.
func TestLongQueueDoesNotShrinkLaterPasses(t *testing.T) {
	const queueLength = 100_000
	directory := writeHandoffs(t, 1, 1000, MaxResource)
	writer, err := Create(filepath.Join(directory, "queue"+SessionSuffix), Session{Node: 2})
	requireNoError(t, err)
	for lock := range uint64(queueLength) {
		writer.Append(time.Second, Record{Type: Request, Lock: lock, Mode: resource.EX})
	}
	requireNoError(t, writer.Close(Killed))
	c, err := newChecker(directory)
	requireNoError(t, err)
	c.maxStateBytes, c.shardCount = 4<<20, 16
	report, err := c.checkInPasses(t.Context())
	requireNoError(t, err)
	if c.passCount != 2 || report.RecordCount != 3000+queueLength {
		t.Errorf("%d passes over %d records, expected 2 over %d", c.passCount, report.RecordCount, 3000+queueLength)
	}
}
