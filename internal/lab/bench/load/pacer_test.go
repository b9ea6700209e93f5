package load

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	loftlock "github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
)

func startTestPacer(tb testing.TB) *pacer {
	p, err := startPacer(history.Clock{}, func(runActions func()) { runActions() })
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() {
		if err := p.close(); err != nil {
			tb.Error(err)
		}
	})
	return p
}

func TestPacerRunsActionsInOrderAndNeverEarly(t *testing.T) {
	const actionCount = 4 * maxActionsPerTurn
	p, times := startTestPacer(t), make(chan time.Duration, actionCount)
	p.Lock()
	p.schedule(p.clock.Now()+time.Hour, func(time.Duration) { t.Error("the action that is due in an hour ran") })
	start := p.clock.Now()
	for range actionCount { // Half are overdue.
		p.schedule(start+rand.N(20*time.Millisecond)-10*time.Millisecond, func(scheduled time.Duration) {
			if now := p.clock.Now(); now < scheduled {
				t.Errorf("an action ran %v early", scheduled-now)
			}
			times <- scheduled
		})
	}
	p.Unlock()
	var order []time.Duration
	for range actionCount {
		order = append(order, <-times)
	}
	if !slices.IsSorted(order) {
		t.Error("the actions did not run in order of time")
	}
}

func TestSeriesKeepsItsScheduleAfterAStall(t *testing.T) {
	p, times := startTestPacer(t), make(chan time.Duration, 10)
	p.Lock()
	start := p.clock.Now()
	p.scheduleSeries(start, start+10*time.Millisecond, func(scheduled time.Duration) time.Duration {
		times <- scheduled - start
		return time.Millisecond
	})
	time.Sleep(20 * time.Millisecond)
	p.Unlock()
	for index := range 10 {
		if actual, expected := <-times, time.Duration(index)*time.Millisecond; actual != expected {
			t.Errorf("action %d was scheduled at %v, expected %v", index, actual, expected)
		}
	}
}

func TestEchoMixFollowsThePaths(t *testing.T) {
	var mix messageMix
	for path, count := range map[loftlock.Path]int64{
		0: 40, loftlock.PathRemote: 10, loftlock.PathFirstUse: 10, loftlock.PathRemote | loftlock.PathFirstUse | loftlock.PathForwarded: 10,
	} {
		mix.requests[GetLegCount(path)] += count
	}
	mix.releases[2] = 30
	var chosen messageMix
	random := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		if legCount, isRelease := mix.chooseMessage(random); isRelease {
			chosen.releases[legCount]++
		} else {
			chosen.requests[legCount]++
		}
	}
	for index, expected := range []int64{0, 40, 20, 10, 0, 0, 30, 0} {
		if actual := (slices.Concat(chosen.requests[:], chosen.releases[:])[index] + 500) / 1000; actual != expected {
			t.Errorf("share %d is %d%%, expected %d%%", index, actual, expected)
		}
	}
}

// BenchmarkSendDelay compares the pacer's lateness with that of a Go timer, at a node's share of the studio's rate.
func BenchmarkSendDelay(b *testing.B) {
	p, wakeUps := startTestPacer(b), make(chan struct{}, 1)
	for name, sleepUntil := range map[string]func(time.Duration){
		"timer": func(due time.Duration) { time.Sleep(due - p.clock.Now()) },
		"pacer": func(due time.Duration) {
			p.Lock()
			p.schedule(due, func(time.Duration) { wakeUps <- struct{}{} })
			p.Unlock()
			<-wakeUps
		},
	} {
		b.Run(name, func(b *testing.B) {
			delays := history.NewHistogram()
			for due := p.clock.Now(); b.Loop(); due += time.Duration(rand.ExpFloat64() * float64(time.Millisecond)) {
				sleepUntil(due)
				history.RecordDuration(delays, p.clock.Now()-due)
			}
			b.ReportMetric(float64(delays.ValueAtPercentile(50))/1000, "p50-µs")
			b.ReportMetric(float64(delays.ValueAtPercentile(99))/1000, "p99-µs")
		})
	}
}
