package bench

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	loftlock "github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
)

const (
	demoNodeCount = 5
	// demoEditor is the index of the node that takes over the next node's hot shot after 5 s.
	demoEditor     = 1
	memoryBarWidth = 30
)

// demo narrates a short studio run.
type demo struct {
	output io.Writer
	start  time.Time
}

// RunDemo runs the studio workload on a small local cluster, moves a hot shot,
// kills a node and checks the history. It describes each step on output.
func RunDemo(ctx context.Context, output io.Writer, binary string) error {
	d := &demo{output: output, start: time.Now()}
	spec := workload.Spec{
		Scenario: workload.Studio, Names: workload.Frames, NodeCount: demoNodeCount, ResourceCount: 300_000, Rate: 8000,
		Seed: 1,
	}
	result, err := runScript(ctx, Options{
		Plan:    load.Plan{Spec: spec, Warmup: time.Second, Duration: 17 * time.Second, Depth: 1},
		Cluster: localcluster.Options{Binary: binary, MemoryCap: 32 << 20},
		Report:  d.report,
	}, func(r *runner, ctx context.Context) error { return d.runSteps(ctx, r) })
	if err != nil {
		return err
	}
	steady := result.Latency[classBeforeFailure]
	fmt.Fprintf(output, "\n%.0f operations/s on %d resources with %d held locks; %d refusals\n",
		result.OpsPerSecond, result.ResourceCount, result.HeldLockCount, result.RefusedCount)
	fmt.Fprintf(output, "Acquire wait before the failure: p50 %.0f µs, p99 %.0f µs\n", steady.P50, steady.P99)
	fmt.Fprintf(output, "Hot shots: %d of %d moves became 90%% local, in a median of %.1f s\n",
		result.HotShots.LocalCount, result.HotShots.MoveCount, result.HotShots.MedianSeconds)
	fmt.Fprintf(output, "All service was back %.2f s after the kill, %.2f s after the fence\n",
		result.OutageSeconds, result.RecoverySeconds)
	fmt.Fprintf(output, "Peak memory of any node: %.0f%% of its cap\n\n", 100*result.PeakMemoryFraction)
	if err := result.Check.WriteText(output); err != nil {
		return err
	}
	return result.Err()
}

func (d *demo) report(format string, arguments ...any) {
	fmt.Fprintf(d.output, "[%4.1f s] %s\n", time.Since(d.start).Seconds(), fmt.Sprintf(format, arguments...))
}

func (d *demo) runSteps(ctx context.Context, r *runner) error {
	const observationTime = 3 * time.Second
	_, moveTime := r.GetShotSchedule(demoEditor).GetTurn(0)
	shot := loftlock.Resource{
		Name: string(r.Names.AppendName(nil, workload.NewPopulation(r.Spec, demoEditor).GetShotFile(moveTime))),
	}
	client, err := loftlock.Dial(ctx, r.cluster.GetSocketPath(demoEditor+1))
	if err != nil {
		return err
	}
	defer client.Close()
	showMaster := func(format string) error {
		dump, err := client.GetLocks(ctx, shot)
		if err == nil {
			d.report(format, dump.MasterNode)
		}
		return err
	}
	steps := []struct {
		elapsed time.Duration
		run     func() error
	}{
		{2 * time.Second, func() error { return d.showMemory(ctx, r) }},
		{moveTime - time.Second, func() error {
			d.report("Node %d is editing a hot shot, with frames such as\n           %s", demoEditor+2, shot.Name)
			return showMaster("The shot's master is node %d")
		}},
		{moveTime, func() error { d.report("The artist moves to node %d", demoEditor+1); return nil }},
		{moveTime + observationTime, func() error { return showMaster("The shot's master is now node %d") }},
		{moveTime + observationTime + time.Second, func() error { return r.failNode(ctx, demoNodeCount, FailureKill) }},
		{0, func() error {
			d.report("Node %d is fenced; the survivors rebuild its groups from their own records", demoNodeCount)
			return nil
		}},
		{moveTime + 2*observationTime, func() error { return d.showMemory(ctx, r) }},
	}
	for _, step := range steps {
		if err := r.sleepUntil(ctx, r.timeline.TrafficStart+step.elapsed); err != nil {
			return err
		}
		if err := step.run(); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) showMemory(ctx context.Context, r *runner) error {
	status, err := r.waitForStatus(ctx, "every node has answered and recovered", isRecovered)
	if err != nil {
		return err
	}
	d.report("Lock memory of each node against its cap:")
	for _, node := range status.Nodes {
		engine := node.Engine
		width := int(min(memoryBarWidth, (memoryBarWidth*engine.UsedBytes+engine.CapBytes-1)/engine.CapBytes))
		fmt.Fprintf(d.output, "           node %d [%-*s] %9s of %s, masters %6d resources, holds %6d locks\n",
			node.Node, memoryBarWidth, strings.Repeat("#", width), bytesize.Format(engine.UsedBytes),
			bytesize.Format(engine.CapBytes), engine.MasteredResources, engine.HeldLocks)
	}
	return nil
}
