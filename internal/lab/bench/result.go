package bench

import (
	"fmt"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// Result holds the figures of one run. The package comment defines them. A figure
// that the run could not measure is zero.
type Result struct {
	load.Plan
	Settings    map[string]any           `json:"settings,omitempty"`
	Variant     experiment.Variant       `json:"variant,omitzero"`
	FenceTiming localcluster.FenceTiming `json:"fence_timing,omitzero"`

	OpsPerSecond       float64 `json:"ops_per_second"`
	AcquireP50         float64 `json:"acquire_p50_us"`
	AcquireP99         float64 `json:"acquire_p99_us"`
	AcquireP999        float64 `json:"acquire_p999_us"`
	EchoP50            float64 `json:"echo_p50_us"`
	EchoP99            float64 `json:"echo_p99_us"`
	EchoP999           float64 `json:"echo_p999_us"`
	LocalGrantFraction float64 `json:"local_grant_fraction"`
	NoNetworkFraction  float64 `json:"no_network_fraction"`
	LocalReadFraction  float64 `json:"local_read_fraction"`
	LateFrameFraction  float64 `json:"late_frame_fraction"`
	WorstNodeP99       float64 `json:"worst_node_p99_us"`
	WorstNodeP999      float64 `json:"worst_node_p999_us"`
	RefusedCount       int64   `json:"refused_count"`
	// Latency holds the distribution of each class of request that occurred.
	Latency        map[string]Latency `json:"latency"`
	WorstNode      uint32             `json:"worst_node"`
	PreloadSeconds float64            `json:"preload_seconds"`
	HotShots       ShotResult         `json:"hot_shots"`

	PeakMemoryFraction     float64 `json:"peak_memory_fraction"`
	PeakLockMemoryFraction float64 `json:"peak_lock_memory_fraction"`
	PeakResidentFraction   float64 `json:"peak_resident_fraction"`
	BytesPerResource       float64 `json:"bytes_per_resource"`
	LockBytesPerResource   float64 `json:"lock_bytes_per_resource"`
	IdleResidentBytes      int64   `json:"idle_resident_bytes"`
	HeldLockCount          int64   `json:"held_lock_count"`

	MasteryMaxOverMean         float64 `json:"mastery_max_over_mean"`
	StartMasteryMaxOverMean    float64 `json:"start_mastery_max_over_mean"`
	RecoveryMasteryMaxOverMean float64 `json:"recovery_mastery_max_over_mean"`
	// LevelingSeconds is -1 if mastery never became level.
	LevelingSeconds          float64           `json:"leveling_seconds"`
	MigrationsPerSecond      float64           `json:"migrations_per_second"`
	FinalMigrationsPerSecond float64           `json:"final_migrations_per_second"`
	MigrationCounts          map[string]uint64 `json:"migration_counts"`
	MigrationPause           float64           `json:"migration_pause_us"`

	DaemonCores           float64 `json:"daemon_cores"`
	EchoCores             float64 `json:"echo_cores"`
	LoadCores             float64 `json:"load_cores"`
	OpsPerDaemonCPUSecond float64 `json:"ops_per_daemon_cpu_second"`

	RecoverySeconds          float64                `json:"recovery_seconds"`
	OutageSeconds            float64                `json:"outage_seconds"`
	UnplannedFailureCount    int                    `json:"unplanned_failure_count"`
	UnplannedFailureNodes    []uint32               `json:"unplanned_failure_nodes,omitempty"`
	UnplannedSuspensionCount int                    `json:"unplanned_suspension_count"`
	UnplannedSuspensionNodes []uint32               `json:"unplanned_suspension_nodes,omitempty"`
	Delayed42Fraction        float64                `json:"delayed_42ms_fraction"`
	Delayed1500Fraction      float64                `json:"delayed_1500ms_fraction"`
	Phases                   map[string]PhaseResult `json:"phases"`
	Roles                    map[string]RoleResult  `json:"roles"`
	Faults                   []FaultRecord          `json:"faults,omitempty"`
	Delays                   *DelayResult           `json:"delays,omitempty"`
	Overload                 *OverloadResult        `json:"overload,omitempty"`
	Join                     *JoinResult            `json:"join,omitempty"`
	Nodes                    []NodeResult           `json:"node_results"`

	CheckedGrantCount int64           `json:"checked_grant_count"`
	ViolationCount    int64           `json:"violation_count"`
	Check             *history.Report `json:"check"`
}

// Latency summarizes a distribution, in microseconds.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_us"`
	P99   float64 `json:"p99_us"`
	P999  float64 `json:"p999_us"`
	Max   float64 `json:"max_us"`
}

func summarizeLatency(histogram *hdrhistogram.Histogram) Latency {
	if histogram.TotalCount() == 0 {
		return Latency{}
	}
	getPercentile := func(percentile float64) float64 { return float64(histogram.ValueAtPercentile(percentile)) / 1000 }
	return Latency{
		histogram.TotalCount(), getPercentile(50), getPercentile(99), getPercentile(99.9), getPercentile(100),
	}
}

// ShotResult says how quickly mastery followed the hot shots that moved.
type ShotResult struct {
	MoveCount int `json:"move_count"`
	// LocalCount moves reached 90% local grants before the next. The others count with their whole period.
	LocalCount    int     `json:"local_count"`
	MedianSeconds float64 `json:"median_seconds_to_local"`
	MaxSeconds    float64 `json:"max_seconds_to_local"`
}

// OverloadResult holds the figures of the overload scenario.
type OverloadResult struct {
	// ScannerRefusedCount and OtherRefusedCount are the refusals on the scanning
	// node and on all others, while it alone scans.
	ScannerRefusedCount int64 `json:"scanner_refused_count"`
	OtherRefusedCount   int64 `json:"other_refused_count"`
	// FilledMemoryFraction is the cluster's lock memory over its caps before the first kill.
	FilledMemoryFraction float64 `json:"filled_memory_fraction"`
	PeakUnmasteredCount  int64   `json:"peak_unmastered_count"`
	FinalUnmasteredCount int64   `json:"final_unmastered_count"`
	// LastRefusalSeconds is the time from the start of the scans' release to the last refusal.
	LastRefusalSeconds float64 `json:"last_refusal_seconds"`
}

// RoleResult holds the daemons' figures of one role. A maximum is that of one daemon.
type RoleResult struct {
	NodeCount            int     `json:"node_count"`
	Cores                float64 `json:"cores"`
	MaxCores             float64 `json:"max_cores"`
	MaxCoresNode         uint32  `json:"max_cores_node"`
	MaxIdleResidentBytes int64   `json:"max_idle_resident_bytes"`
	MaxResidentBytes     int64   `json:"max_resident_bytes"`
	MaxPeerCount         int     `json:"max_peer_count"`
}

// NodeResult holds one node's figures. The gauges are those at the start of the measurement.
type NodeResult struct {
	Node                    uint32  `json:"node"`
	AcquireP99              float64 `json:"acquire_p99_us"`
	RefusedCount            int64   `json:"refused_count"`
	CapBytes                int64   `json:"cap_bytes"`
	UsedBytes               int64   `json:"used_bytes"`
	PeakBytes               int64   `json:"peak_bytes"`
	PeakResidentGrowthBytes int64   `json:"peak_resident_growth_bytes"`
	MasteredResources       int64   `json:"mastered_resources"`
	Cores                   float64 `json:"cores"`
}

// Err returns an error if the run had a violation, if a healthy node failed or was suspended, or if a removal or
// a join did not finish.
func (r *Result) Err() error {
	if fences, rejoins := r.Phases[phaseFence], r.Phases[phaseRejoin]; fences.UnfinishedCount+rejoins.UnfinishedCount > 0 {
		return fmt.Errorf("the run had %s, %d lost nodes that were not removed and %d that did not rejoin",
			r.Check.DescribeViolations(), fences.UnfinishedCount, rejoins.UnfinishedCount)
	}
	if r.ViolationCount > 0 || r.UnplannedFailureCount > 0 || r.UnplannedSuspensionCount > 0 {
		return fmt.Errorf("the run had %s, %d unplanned failures and %d unplanned suspensions",
			r.Check.DescribeViolations(), r.UnplannedFailureCount, r.UnplannedSuspensionCount)
	}
	return nil
}

// divide returns zero instead of a value that JSON cannot hold.
func divide[A, B int | int64 | uint64 | float64](dividend A, divisor B) float64 {
	if divisor == 0 {
		return 0
	}
	return float64(dividend) / float64(divisor)
}
