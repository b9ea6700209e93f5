package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
)

// RunOnHost runs this machine's part of a cluster that options.Cluster.Hosts spreads over several: its daemons, their
// load and their planned losses. The machines agree on the phases through options.Schedule, and on the end through
// a finishBarrier. Analyze reports on the directories of all machines.
func RunOnHost(ctx context.Context, options Options) (err error) {
	if options.Schedule == nil || options.Directory == "" {
		return errors.New("a run on several machines needs a start time and an output directory")
	}
	if err := options.normalize(); err != nil {
		return err
	}
	r := newRunner(options)
	if r.clock, err = load.ReadReferenceClock(ctx, r.ClockServer); err != nil {
		return err
	}
	if delay := r.clock.Now() - time.Duration(r.Schedule.Start.UnixNano()); delay > 0 {
		return fmt.Errorf("the start time passed %v ago", delay.Round(time.Millisecond))
	}
	if err := createOutputDirectory(r.Directory); err != nil {
		return err
	}
	r.timeline = load.Timeline{Plan: r.Plan, TrafficStart: r.Schedule.GetTrafficStart(&r.Plan)}
	return r.runCluster(ctx, func() error { return r.followSchedule(ctx) })
}

func (r *runner) followSchedule(ctx context.Context) error {
	r.Report("The %d nodes of this machine serve; the measurement runs from Unix time %.0f to %.0f",
		len(r.cluster.ListLocalNodes()), r.timeline.GetTime(0).Seconds(), r.timeline.GetTime(1).Seconds())
	barrier, err := r.enterFinishBarrier(ctx)
	if err != nil {
		return err
	}
	defer barrier.close()
	if err := r.runScenario(ctx); err != nil {
		return err
	}
	for _, process := range r.processes {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-process.exited:
			if process.exitErr != nil && r.isExpectedToRun(process) { // Analyze decides whether a fault accounts for it.
				r.Report("%v", process.exitErr)
			}
		}
	}
	if err := barrier.waitForMachines(ctx); err != nil && ctx.Err() == nil { // Analyze decides whether a fault accounts for it.
		r.Report("Cannot wait for the load processes of the other machines: %v", err)
	}
	// The other machines need this one's daemons until they too have passed the barrier.
	return r.sleepUntil(ctx, max(r.clock.Now(), r.timeline.GetTime(1)+r.Schedule.SettleTime)+r.Schedule.SettleTime)
}
