package history

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Promise names one of the seven promises.
type Promise string

// The promises.
const (
	Exclusion  Promise = "exclusion"
	Sequence   Promise = "sequence"
	Retention  Promise = "retention"
	Order      Promise = "order"
	NoLoss     Promise = "no_loss"
	Cap        Promise = "cap"
	Resumption Promise = "resumption"
)

// Promises lists the promises in their documented order.
var Promises = []Promise{Exclusion, Sequence, Retention, Order, NoLoss, Cap, Resumption}

const (
	// ResumptionLimit is the longest time for which a node's failure may delay a request.
	ResumptionLimit = 30 * time.Second
	// maxListedViolations bounds the examples of each promise in Report.Violations.
	maxListedViolations = 20
)

// Violation is one broken promise.
type Violation struct {
	Promise Promise       `json:"promise"`
	Time    time.Duration `json:"time_ns"`
	Node    uint32        `json:"node"`
	Message string        `json:"message"`
}

// Report is the result of Check.
type Report struct {
	SessionCount int   `json:"session_count"`
	RecordCount  int64 `json:"record_count"`
	// GrantCount is the number of grants that a client could use, all of which were checked.
	GrantCount int64 `json:"checked_grant_count"`
	// TicketCount is the number of grants to waiters with a ticket.
	TicketCount      int64             `json:"checked_ticket_count"`
	ClockUncertainty time.Duration     `json:"clock_uncertainty_ns"`
	ViolationCount   int64             `json:"violation_count"`
	ViolationCounts  map[Promise]int64 `json:"violation_counts"`
	// Violations holds the first examples of each broken promise, in order of time.
	Violations []Violation `json:"violations,omitempty"`
	// Handoffs holds the nanoseconds from a release to the grant that waited
	// for it. It is empty unless ClockUncertainty is zero.
	Handoffs *hdrhistogram.Histogram `json:"-"`
}

// NewHistogram returns a histogram for nanoseconds up to an hour, with an error below 1%.
func NewHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(100, int64(time.Hour), 2) }

// RecordDuration adds duration to histogram, limited to the histogram's range.
func RecordDuration(histogram *hdrhistogram.Histogram, duration time.Duration) {
	_ = histogram.RecordValue(int64(min(max(duration, 0), time.Hour))) // fails only outside the range
}

func newReport() *Report {
	report := &Report{ViolationCounts: make(map[Promise]int64), Handoffs: NewHistogram()}
	for _, promise := range Promises {
		report.ViolationCounts[promise] = 0
	}
	return report
}

func (r *Report) addViolation(promise Promise, now time.Duration, node uint32, format string, arguments ...any) {
	r.ViolationCount++
	r.ViolationCounts[promise]++
	if r.ViolationCounts[promise] <= maxListedViolations {
		r.Violations = append(r.Violations, Violation{promise, now, node, fmt.Sprintf(format, arguments...)})
	}
}

func (r *Report) merge(other *Report) {
	r.RecordCount += other.RecordCount
	r.GrantCount += other.GrantCount
	r.TicketCount += other.TicketCount
	r.ViolationCount += other.ViolationCount
	for promise, count := range other.ViolationCounts {
		r.ViolationCounts[promise] += count
	}
	r.Handoffs.Merge(other.Handoffs)
	r.Violations = append(r.Violations, other.Violations...)
	slices.SortStableFunc(r.Violations, func(a, b Violation) int { return cmp.Compare(a.Time, b.Time) })
	listedCounts := make(map[Promise]int)
	r.Violations = slices.DeleteFunc(r.Violations, func(violation Violation) bool {
		listedCounts[violation.Promise]++
		return listedCounts[violation.Promise] > maxListedViolations
	})
}

// DescribeViolations returns their count with that of each broken promise, such as "3 violations (1 order, 2 no_loss)".
func (r *Report) DescribeViolations() string {
	var parts []string
	for _, promise := range Promises {
		if count := r.ViolationCounts[promise]; count > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", count, promise))
		}
	}
	if len(parts) == 0 {
		return "0 violations"
	}
	return fmt.Sprintf("%d violations (%s)", r.ViolationCount, strings.Join(parts, ", "))
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Checked %d grants (%d after a wait) in %d sessions: %s\n",
		r.GrantCount, r.TicketCount, r.SessionCount, r.DescribeViolations())
	if r.ClockUncertainty > 0 {
		fmt.Fprintf(&text, "  Events within %v of each other count as concurrent\n",
			r.ClockUncertainty.Round(time.Microsecond))
	}
	for _, promise := range Promises {
		verdict := "ok"
		if count := r.ViolationCounts[promise]; count > 0 {
			verdict = fmt.Sprintf("VIOLATED %d times", count)
		}
		fmt.Fprintf(&text, "  %-11s %s\n", strings.ReplaceAll(string(promise), "_", " "), verdict)
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "%.6f node %d: %s: %s\n",
			violation.Time.Seconds(), violation.Node, violation.Promise, violation.Message)
	}
	_, err := io.WriteString(output, text.String())
	return err
}
