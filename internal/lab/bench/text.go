package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
)

func formatLatency(microseconds float64) string {
	if microseconds >= float64(missLatency.Microseconds()) {
		return "miss"
	}
	return fmt.Sprintf("%.0f", microseconds)
}

func (d *DelayResult) writeText(text *strings.Builder) {
	fmt.Fprintf(text, "\n%-29s %9s %10s %10s %21s\n", "Delayed by a silent node",
		fmt.Sprint("> ", load.DelayThreshold), fmt.Sprint("> ", load.LongDelayThreshold), "max (s)", "max after fence (s)")
	writeRow := func(label Cause, counts DelayCounts) {
		fmt.Fprintf(text, "%-29s %9d %10d %10.3f %21.3f\n",
			label, counts.Count, counts.LongCount, counts.MaxSeconds, counts.MaxAfterFenceSeconds)
	}
	for _, cause := range causes {
		if d.Causes[cause].Count > 0 {
			writeRow(cause, d.Causes[cause])
		}
	}
	writeRow(classNonConflicting, d.NonConflicting)
	fmt.Fprintf(text, "Of %d requests meanwhile, %.2f%% were delayed without a conflict, and %.1f%% of those for at most %v\n",
		d.RequestCount, 100*divide(d.NonConflicting.Count, d.RequestCount), 100*d.ShortFraction, load.LongDelayThreshold)
	if d.FenceSeconds > 0 {
		fmt.Fprintf(text, "The fence came %.3f s after the failure, and all was rebuilt %.3f s later\n",
			d.FenceSeconds, d.RebuildSeconds)
	}
}

func (r *Result) writePhases(text *strings.Builder) {
	fmt.Fprintf(text, "\n%-29s %9s %10s %10s %10s %10s\n", "Phase (s; -1 is never)", "nodes", "half", "90%", "last", "last node")
	for _, name := range phases {
		if phase, hasRun := r.Phases[name]; hasRun {
			fmt.Fprintf(text, "%-29s %9d %10.2f %10.2f %10.2f %10d\n",
				name, phase.NodeCount, phase.HalfSeconds, phase.MostSeconds, phase.LastSeconds, phase.LastNode)
		}
	}
}

// WriteText writes the main figures for a terminal.
func (r *Result) WriteText(output io.Writer) error {
	var text strings.Builder
	writeLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-12s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	writeLine("Scenario", "%s, %d nodes, %d resources (%s), %d held locks, seed %d",
		r.Scenario, r.NodeCount, r.ResourceCount, r.Names, r.HeldLockCount, r.Seed)
	writeLine("Throughput", "%.0f operations/s, %.0f%% of grants local, %d refusals",
		r.OpsPerSecond, 100*r.LocalGrantFraction, r.RefusedCount)
	if r.WorstNode != 0 {
		writeLine("Acquires",
			"%.1f%% needed no network; %.3f%% of playback frames waited over %v; the worst node is %d",
			100*r.NoNetworkFraction, 100*r.LateFrameFraction, frameDeadline, r.WorstNode)
	}
	if r.Latency[classJobRead].Count > 0 {
		writeLine("Job", "%.1f%% of its lookups and reads were granted locally", 100*r.LocalReadFraction)
	}
	writeLine("Memory", "peak %.1f%% of the cap by the daemon's count, %.1f%% by the kernel's; idle daemon %s",
		100*r.PeakLockMemoryFraction, 100*r.PeakResidentFraction, bytesize.Format(r.IdleResidentBytes))
	writeLine("", "%.1f bytes per resource by the daemons' count, %.1f by the kernel's",
		r.LockBytesPerResource, r.BytesPerResource)
	writeLine("Mastery",
		"highest node %.2f of the mean (%.2f at the start); up to %.1f migrations/s, each pausing %.0f µs",
		r.MasteryMaxOverMean, r.StartMasteryMaxOverMean, r.MigrationsPerSecond, r.MigrationPause)
	if shots := r.HotShots; shots.MoveCount > 0 {
		writeLine("Hot shots", "%d of %d moves became 90%% local: median %.2f s, worst %.2f s",
			shots.LocalCount, shots.MoveCount, shots.MedianSeconds, shots.MaxSeconds)
	}
	writeLine("CPU", "daemons %.2f cores, echo daemons %.2f, load processes %.2f",
		r.DaemonCores, r.EchoCores, r.LoadCores)
	for _, name := range slices.Sorted(maps.Keys(r.Roles)) {
		if role := r.Roles[name]; len(r.Roles) > 1 {
			writeLine("", "%d %ss: %.2f cores, up to %.2f on node %d; up to %s resident (%s idle) and %d peers",
				role.NodeCount, name, role.Cores, role.MaxCores, role.MaxCoresNode, bytesize.Format(role.MaxResidentBytes),
				bytesize.Format(role.MaxIdleResidentBytes), role.MaxPeerCount)
		}
	}
	if r.Delays != nil {
		writeLine("Delayed", "%.2f%% of the survivors' non-conflicting requests waited over %v, and %.2f%% over %v",
			100*r.Delayed42Fraction, frameDeadline, 100*r.Delayed1500Fraction, load.LongDelayThreshold)
	}
	if r.OutageSeconds > 0 {
		writeLine("Recovery", "%.3f s after the fence, %.3f s after the failure", r.RecoverySeconds, r.OutageSeconds)
	}
	if r.Join != nil {
		writeLine("Join", "the new node served its shards after %.2f s and mastered its share after %.1f s "+
			"(-1 is never)", r.Join.ShardSeconds, r.Join.MasterySeconds)
	}
	if r.UnplannedFailureCount > 0 {
		writeLine("FAILURES", "nodes %s lost their locks without a fault", formatNodeRanges(r.UnplannedFailureNodes))
	}
	if r.UnplannedSuspensionCount > 0 {
		writeLine("SUSPENSIONS", "nodes %s were suspended without a fault, %d times in all",
			formatNodeRanges(r.UnplannedSuspensionNodes), r.UnplannedSuspensionCount)
	}
	if overload := r.Overload; overload != nil {
		writeLine("Overload", "one scan: %d refusals on its node, %d elsewhere; filled to %.0f%%; up to %d groups "+
			"unmastered, %d at the end",
			overload.ScannerRefusedCount, overload.OtherRefusedCount, 100*overload.FilledMemoryFraction,
			overload.PeakUnmasteredCount, overload.FinalUnmasteredCount)
	}
	r.writePhases(&text)
	if r.Delays != nil {
		r.Delays.writeText(&text)
	}
	if len(r.Latency) > 0 {
		fmt.Fprintf(&text, "\n%-29s %9s %10s %10s %10s %10s\n", "Latency (µs)", "count", "p50", "p99", "p99.9", "max")
	}
	for _, class := range slices.Sorted(maps.Keys(r.Latency)) {
		latency := r.Latency[class]
		fmt.Fprintf(&text, "%-29s %9d %10s %10s %10s %10s\n", class, latency.Count,
			formatLatency(latency.P50), formatLatency(latency.P99), formatLatency(latency.P999),
			formatLatency(latency.Max))
	}
	if _, err := io.WriteString(output, text.String()+"\n"); err != nil {
		return err
	}
	return r.Check.WriteText(output)
}
