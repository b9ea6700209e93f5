package bench

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	loftlock "github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
)

const (
	migrationWindow = 10 * time.Second
	// levelMastery is the highest mastery over the mean that counts as level.
	levelMastery = 1.25
	seriesStep   = 500 * time.Millisecond
)

// getMaxSampleAge returns the age beyond which a node's last sample no longer describes it.
func (a *analysis) getMaxSampleAge() time.Duration { return a.GetSampleInterval() * 3 / 2 }

func isWorker(sample *load.Sample) bool { return sample.Role == loftlock.RoleWorker }

// incarnation holds the samples of one daemon process, in order of time.
type incarnation []*load.Sample

func (i incarnation) findMark(mark load.Mark) *load.Sample {
	if index := slices.IndexFunc(i, func(sample *load.Sample) bool { return sample.Mark == mark }); index >= 0 {
		return i[index]
	}
	return nil
}

// findLast returns the last sample up to now, or else the first.
func (i incarnation) findLast(now time.Duration) *load.Sample {
	index, _ := slices.BinarySearchFunc(i, now, func(sample *load.Sample, now time.Duration) int {
		if sample.Time <= now {
			return -1
		}
		return 1
	})
	return i[max(0, index-1)]
}

// getResidentGrowth returns the kernel's count of what the daemon had added at sample.
func (i incarnation) getResidentGrowth(sample *load.Sample) int64 {
	return sample.Process.ResidentBytes - i[0].Process.ResidentBytes
}

type incarnations []incarnation

func (a *analysis) listIncarnations() (all incarnations) {
	indexes := make(map[[2]uint64]int)
	for index := range a.samples {
		if sample := &a.samples[index]; sample.Engine != nil && sample.Process != nil {
			key := [2]uint64{uint64(sample.Node), sample.Incarnation}
			if _, isKnown := indexes[key]; !isKnown {
				indexes[key], all = len(all), append(all, nil)
			}
			all[indexes[key]] = append(all[indexes[key]], sample)
		}
	}
	return all
}

// listCurrent returns the samples that describe the live servers at now.
func (a *analysis) listCurrent(all incarnations, now time.Duration) (samples []*load.Sample) {
	for _, current := range all {
		if !isWorker(current[0]) && current[0].Time <= now && current[len(current)-1].Time+a.getMaxSampleAge() > now {
			samples = append(samples, current.findLast(now))
		}
	}
	return samples
}

// getMasteredFraction returns the ratio of mastered bytes to caps over samples.
func getMasteredFraction(samples ...*load.Sample) float64 {
	var masteredBytes, capBytes int64
	for _, sample := range samples {
		masteredBytes, capBytes = masteredBytes+sample.Engine.MasteredBytes, capBytes+sample.Engine.CapBytes
	}
	return divide(masteredBytes, capBytes)
}

// getMastery returns the highest ratio of mastered bytes to cap, over the cluster's ratio.
func (a *analysis) getMastery(all incarnations, now time.Duration) float64 {
	var highest float64
	samples := a.listCurrent(all, now)
	for _, sample := range samples {
		highest = max(highest, getMasteredFraction(sample))
	}
	return divide(highest, getMasteredFraction(samples...))
}

func countMigrations(sample *load.Sample) (count uint64) {
	for _, triggerCount := range sample.Engine.Migrations {
		count += triggerCount
	}
	return count
}

// getMigrationRate returns the cluster's migrations per second between two times.
func (all incarnations) getMigrationRate(start, end time.Duration) float64 {
	var count uint64
	for _, current := range all {
		count += countMigrations(current.findLast(end)) - countMigrations(current.findLast(start))
	}
	return divide(count, (end - start).Seconds())
}

// summarizeNodes computes the figures that come from the samples.
func (a *analysis) summarizeNodes() {
	all, nodes := a.listIncarnations(), make(map[uint32]*NodeResult)
	for _, current := range all {
		number := current[0].Node
		if nodes[number] == nil {
			nodes[number] = &NodeResult{Node: number, CapBytes: current[0].Engine.CapBytes}
		}
		a.addMemory(nodes[number], current)
		a.addCPU(nodes[number], current)
	}
	result := a.result
	for _, number := range slices.Sorted(maps.Keys(nodes)) {
		result.Nodes = append(result.Nodes, *nodes[number])
	}
	for _, sample := range a.samples {
		result.EchoCores += sample.EchoCores
	}
	result.PeakMemoryFraction = max(result.PeakLockMemoryFraction, result.PeakResidentFraction)
	a.summarizeRoles(all, nodes)
	a.summarizeMastery(all)
	a.summarizeMigrations(all)
	a.summarizeJoin(all)
	if result.Overload != nil {
		a.summarizeOverload(all)
	}
}

func (a *analysis) addMemory(node *NodeResult, current incarnation) {
	result, last := a.result, current[len(current)-1]
	node.PeakBytes = max(node.PeakBytes, last.Engine.PeakBytes)
	node.PeakResidentGrowthBytes = max(node.PeakResidentGrowthBytes,
		last.Process.PeakResidentBytes-current[0].Process.ResidentBytes)
	result.PeakLockMemoryFraction = max(result.PeakLockMemoryFraction, divide(node.PeakBytes, node.CapBytes))
	result.PeakResidentFraction = max(result.PeakResidentFraction, divide(node.PeakResidentGrowthBytes, node.CapBytes))
	if start := current.findMark(load.MarkStart); start != nil {
		node.UsedBytes, node.MasteredResources = start.Engine.UsedBytes, start.Engine.MasteredResources
		result.HeldLockCount += start.Engine.HeldLocks
		result.IdleResidentBytes = max(result.IdleResidentBytes, current[0].Process.ResidentBytes)
		result.BytesPerResource += divide(current.getResidentGrowth(start), a.ResourceCount)
		result.LockBytesPerResource += divide(start.Engine.UsedBytes-current[0].Engine.UsedBytes, a.ResourceCount)
	}
}

func (a *analysis) addCPU(node *NodeResult, current incarnation) {
	start, end := current.findMark(load.MarkStart), current.findMark(load.MarkEnd)
	if start == nil {
		start = current[0]
	}
	if end == nil {
		end = current.findLast(a.GetTime(1))
	}
	cores := divide(end.Process.CPUSeconds-start.Process.CPUSeconds, a.Duration.Seconds())
	node.Cores += cores
	a.result.DaemonCores += cores
	a.result.LoadCores += divide(end.LoadCPUSeconds-start.LoadCPUSeconds, a.Duration.Seconds())
}

func (a *analysis) summarizeRoles(all incarnations, nodes map[uint32]*NodeResult) {
	roles, isCounted := make(map[string]RoleResult), make(map[uint32]bool)
	for _, current := range all {
		name, node := cmp.Or(current[0].Role, loftlock.RoleServer), nodes[current[0].Node]
		role := roles[name]
		if !isCounted[node.Node] {
			isCounted[node.Node] = true
			role.NodeCount, role.Cores = role.NodeCount+1, role.Cores+node.Cores
		}
		if node.Cores > role.MaxCores {
			role.MaxCores, role.MaxCoresNode = node.Cores, node.Node
		}
		role.MaxIdleResidentBytes = max(role.MaxIdleResidentBytes, current[0].Process.ResidentBytes)
		for _, sample := range current {
			role.MaxResidentBytes = max(role.MaxResidentBytes, sample.Process.PeakResidentBytes)
			role.MaxPeerCount = max(role.MaxPeerCount, sample.Process.PeerCount)
		}
		roles[name] = role
	}
	a.result.Roles = roles
}

func (a *analysis) summarizeMastery(all incarnations) {
	result, start, end := a.result, a.GetTime(0), a.GetTime(1)
	result.StartMasteryMaxOverMean, result.MasteryMaxOverMean = a.getMastery(all, start), a.getMastery(all, end)
	for _, current := range a.recoveries {
		result.RecoveryMasteryMaxOverMean = max(result.RecoveryMasteryMaxOverMean,
			a.getMastery(all, current.endTime+a.getMaxSampleAge()))
	}
	for now := start; a.getMastery(all, now) > levelMastery; now += seriesStep {
		if result.LevelingSeconds += seriesStep.Seconds(); now >= end {
			result.LevelingSeconds = -1
			break
		}
	}
}

func (a *analysis) summarizeMigrations(all incarnations) {
	result, start, end := a.result, a.GetTime(0), a.GetTime(1)
	window := min(migrationWindow, a.Duration)
	result.FinalMigrationsPerSecond = all.getMigrationRate(end-window, end)
	for now := end; now-window >= start; now -= seriesStep {
		result.MigrationsPerSecond = max(result.MigrationsPerSecond, all.getMigrationRate(now-window, now))
	}
	var count uint64
	var pauseNanoseconds int64
	for _, current := range all {
		first, last := current.findLast(start), current.findLast(end)
		for trigger, triggerCount := range last.Engine.Migrations {
			result.MigrationCounts[trigger] += triggerCount - first.Engine.Migrations[trigger]
		}
		count += countMigrations(last) - countMigrations(first)
		pauseNanoseconds += last.Engine.MigrationPauseNanoseconds - first.Engine.MigrationPauseNanoseconds
	}
	result.MigrationPause = divide(pauseNanoseconds, count) / 1000
}

func (a *analysis) summarizeOverload(all incarnations) {
	overload := a.result.Overload
	var usedBytes, capBytes int64
	for _, sample := range a.listCurrent(all, a.GetTime(load.OverloadFailureStart)) {
		usedBytes, capBytes = usedBytes+sample.Engine.UsedBytes, capBytes+sample.Engine.CapBytes
	}
	overload.FilledMemoryFraction = divide(usedBytes, capBytes)
	for now := a.GetTime(1); now >= a.GetTime(0); now -= seriesStep {
		var count int64
		for _, sample := range a.listCurrent(all, now) {
			count += sample.Engine.UnmasteredCount
		}
		if overload.PeakUnmasteredCount = max(overload.PeakUnmasteredCount, count); now == a.GetTime(1) {
			overload.FinalUnmasteredCount = count
		}
	}
}

// writeMemorySeries writes every sample as CSV. Time zero is the start of the measurement.
func (a *analysis) writeMemorySeries(path string) error {
	var text bytes.Buffer
	text.WriteString("seconds,node,cap_bytes,used_bytes,resident_growth_bytes,mastered_bytes,mastered_resources\n")
	for _, current := range a.listIncarnations() {
		for _, sample := range current {
			engine := sample.Engine
			fmt.Fprintf(&text, "%.3f,%d,%d,%d,%d,%d,%d\n", (sample.Time - a.GetTime(0)).Seconds(), sample.Node,
				engine.CapBytes, engine.UsedBytes, current.getResidentGrowth(sample), engine.MasteredBytes,
				engine.MasteredResources)
		}
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}
