package daemon

import (
	"fmt"
	"strconv"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// waitBounds are the upper bounds of the histogram buckets. 40 ms is just below one frame at 24 frames a second.
var waitBounds = [...]time.Duration{
	100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond, time.Millisecond, 2500 * time.Microsecond,
	5 * time.Millisecond, 10 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond, 100 * time.Millisecond,
	250 * time.Millisecond, time.Second, 5 * time.Second, 30 * time.Second, 5 * time.Minute,
}

// The outcomes of a request, each with its own histogram.
const (
	outcomeLocal = iota
	outcomeRemote
	outcomeQueued
	outcomeFailed
	outcomeCount
)

var outcomeLabels = [outcomeCount]string{"local", "remote", "queued", "failed"}

// waitTimes holds the times from the arrival of lock and conversion requests to their answers.
type waitTimes [outcomeCount]struct {
	// counts has one more bucket for the times above all bounds.
	counts [len(waitBounds) + 1]uint64
	// sumNanoseconds is no integer, which a million waiters would overflow within hours.
	sumNanoseconds float64
}

func (t *waitTimes) recordAnswer(answer *wire.Event, wait time.Duration) {
	outcome := outcomeLocal
	switch {
	case answer.Type == wire.EventFailed:
		outcome = outcomeFailed
	case answer.Path&wire.PathQueued != 0:
		outcome = outcomeQueued
	case answer.Path&wire.PathRemote != 0:
		outcome = outcomeRemote
	}
	bucket := 0
	for bucket < len(waitBounds) && wait > waitBounds[bucket] {
		bucket++
	}
	t[outcome].counts[bucket]++
	t[outcome].sumNanoseconds += float64(wait)
}

func (t *waitTimes) writeHistograms(w metricWriter) {
	const name = "loftlock_wait_seconds"
	w.writeFamily(name, "histogram", "Time from a lock or conversion request to its answer, by outcome.", "", nil)
	for outcome, histogram := range t {
		label := outcomeLabels[outcome]
		var total uint64
		for bucket, count := range histogram.counts {
			bound := "+Inf"
			if bucket < len(waitBounds) {
				bound = strconv.FormatFloat(waitBounds[bucket].Seconds(), 'f', -1, 64)
			}
			total += count
			fmt.Fprintf(w, "%s_bucket{outcome=%q,le=%q} %d\n", name, label, bound, total)
		}
		fmt.Fprintf(w, "%s_sum{outcome=%q} %g\n", name, label, histogram.sumNanoseconds/float64(time.Second))
		fmt.Fprintf(w, "%s_count{outcome=%q} %d\n", name, label, total)
	}
}

func (d *Daemon) writeWaitMetrics(w metricWriter) {
	var times waitTimes
	var longestWait time.Duration
	var longestPID int32
	err := d.runInline(func() {
		times = d.waitTimes
		for client := range d.clients {
			if wait := client.pending.getLongestWait(d.now); wait > longestWait {
				longestWait, longestPID = wait, client.getDisplayPID()
			}
		}
	})
	if err != nil {
		return
	}
	times.writeHistograms(w)
	w.writeGauge("loftlock_longest_wait_seconds", "Age of the oldest unanswered request of the node's clients.",
		longestWait.Seconds())
	w.writeGauge("loftlock_longest_wait_pid", "Process that made that request, or 0.", float64(longestPID))
}
