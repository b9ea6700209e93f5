package daemon

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// One report has at most maxReportedCount lines for a client, and maxReportLineCount in all. Further clients are in the next.
const (
	maxReportedCount   = 16
	maxReportLineCount = 256
)

// longWait is a request that has waited for log.slow_wait. omittedCount others of its client get no line.
type longWait struct {
	*wire.ListedLock
	omittedCount int
}

// longWaitReport collects the long waits during a lease renewal, which visits every client anyway.
type longWaitReport struct {
	waits     []longWait
	isWriting bool
}

// collectLongWaits adds the client's requests that have become long waits since its last call.
func (c *client) collectLongWaits() {
	d := c.daemon
	report, threshold := &d.longWaits, d.config.Log.SlowWait
	// The requests of one second are reported together.
	endTime := (d.now - threshold).Truncate(time.Second)
	if len(c.pending.arrivals) == 0 || threshold == 0 || !c.hasSession || report.isWriting || len(report.waits) >= maxReportLineCount ||
		!c.pending.hasArrivalBetween(c.reportedUntil, endTime) {
		return
	}
	firstIndex := len(report.waits)
	c.pending.visitRequests(func(id uint32, request pendingRequest) {
		if request.arrivalTime < c.reportedUntil || request.arrivalTime >= endTime {
			return
		}
		if len(report.waits) == firstIndex+maxReportedCount {
			report.waits[len(report.waits)-1].omittedCount++
		} else if waiter := d.engine.DescribeRequest(c.session, id); waiter != nil {
			waiter.Node, waiter.Age = d.getNode(), d.now-request.arrivalTime
			report.waits = append(report.waits, longWait{ListedLock: waiter})
		}
	})
	c.reportedUntil = endTime
}

func (p *pendingRequests) hasArrivalBetween(startTime, endTime time.Duration) bool {
	index, _ := slices.BinarySearchFunc(p.arrivals, startTime, compareArrivalSecond)
	return index < len(p.arrivals) && p.arrivals[index].firstTime < endTime
}

func (t *requestTable) visitRequests(visit func(id uint32, request pendingRequest)) {
	for id, request := range t.indexed {
		if request.arrivalTime != 0 {
			visit(uint32(id), request)
		}
	}
	for id, request := range t.hashed {
		visit(id, request)
	}
}

// logLongWaits writes a line for each collected wait, once its blockers are known.
func (d *Daemon) logLongWaits() {
	waits := d.longWaits.waits
	if len(waits) == 0 {
		return
	}
	d.longWaits = longWaitReport{isWriting: true}
	d.goroutines.Go(func() {
		defer d.post(func() { d.longWaits.isWriting = false })
		locks := make([]*wire.ListedLock, len(waits))
		for index, wait := range waits {
			locks[index] = wait.ListedLock
		}
		addPaths(locks)
		d.lister.addBlockers(d.ctx, locks)
		d.lister.addPathsOfBlockers(d.ctx, locks)
		holderViewer{}.presentLocks(locks)
		for _, wait := range waits {
			d.logger.Info("long wait", wait.listAttributes()...)
		}
	})
}

func (w longWait) listAttributes() []any {
	attributes := []any{
		"name", string(w.Name), "lockspace", string(w.Lockspace), "kind", w.Kind.String(), "mode", w.Mode.String(),
		"wait_seconds", int(w.Age / time.Second), "pid", w.PID, "command", w.Command, "user", w.User, "labels", w.Labels.String(),
	}
	if w.Path != "" {
		attributes = append(attributes, "path", w.Path)
	}
	if w.Range != nil {
		attributes = append(attributes, "range", fmt.Sprint(w.Range.Start, "-", w.Range.Last))
	}
	if len(w.Blockers) > 0 {
		first := w.Blockers[0]
		attributes = append(attributes, "blocker_count", len(w.Blockers)+w.OmittedBlockerCount, slog.Group("blocker",
			"node", first.Node, "host", first.Host, "pid", first.PID, "command", first.Command, "user", first.User,
			"labels", first.Labels.String(), "mode", first.Mode.String(), "waiting", first.Ticket != 0, "age_seconds", first.AgeSeconds))
	}
	if w.BlockerError != "" {
		attributes = append(attributes, "blocker_error", w.BlockerError)
	}
	if w.omittedCount > 0 {
		attributes = append(attributes, "omitted_wait_count", w.omittedCount)
	}
	return attributes
}
