package experiment

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
)

// delayedReports delays and reorders load reports. A delayed report carries no
// sign of its delay, so it counts as new.
type delayedReports struct {
	placement.Policy
	random   *rand.Rand
	maxDelay time.Duration
	pending  []pendingReport
}

type pendingReport struct {
	dueAt   time.Duration
	deliver func(now time.Duration)
}

func (p *delayedReports) ReceiveMetrics(id view.MemberID, metrics placement.LoadMetrics, reportedAt time.Duration) {
	p.delayReport(reportedAt, func(now time.Duration) { p.Policy.ReceiveMetrics(id, metrics, now) })
}

func (p *delayedReports) ReceiveSummary(summary view.ClusterLoad, now time.Duration) {
	for _, sample := range summary.Samples {
		p.ReceiveMetrics(sample.Member, placement.ToLoadMetrics(sample.Report), now-sample.Age)
	}
	summary.Samples = nil
	p.delayReport(now, func(now time.Duration) { p.Policy.ReceiveSummary(summary, now) })
}

// delayReport queues one report and delivers those that are due. A node reports
// to itself in each housekeeping, so none is overdue for long.
func (p *delayedReports) delayReport(now time.Duration, deliver func(now time.Duration)) {
	p.pending = slices.DeleteFunc(p.pending, func(report pendingReport) bool {
		if report.dueAt <= now {
			report.deliver(report.dueAt)
		}
		return report.dueAt <= now
	})
	p.pending = append(p.pending, pendingReport{now + time.Duration(p.random.Int64N(int64(p.maxDelay))), deliver})
}

// forcedMigrations moves groups in use to random nodes, at most rate in a second.
type forcedMigrations struct {
	placement.Policy
	loads  *placement.Loads
	rate   float64
	budget placement.Budget
}

func (p *forcedMigrations) ProposeMove(now time.Duration) view.MemberID {
	if p.budget.Refill(now, p.rate, max(p.rate/10, 1)) < 1 {
		return 0
	}
	return p.loads.DrawMember()
}

func (p *forcedMigrations) RecordOffer(trigger placement.Trigger) {
	if trigger == placement.TriggerOperator {
		p.budget.Spend(1)
	}
	p.Policy.RecordOffer(trigger)
}
