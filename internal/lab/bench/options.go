package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const (
	// studioCapBytes is the cap of a node at workload.ResourcesPerNode.
	studioCapBytes = 1_500_000_000
	// minDefaultCapBytes keeps a small run's cap above a daemon's fixed needs.
	minDefaultCapBytes = 16 << 20
	// overloadCapDivisor lowers the default cap so that the scans fill it within seconds.
	// Opaque names fill it that fast anyway, and their held locks would not fit.
	overloadCapDivisor = 4
	maxDepth           = 1 << 16
	groupDigitsKey     = "group_digits"
)

// Failure is the way in which the heavy master, or the demo's node, fails.
type Failure string

// The failures.
const (
	FailureKill   Failure = "kill"   // its daemon gets SIGKILL
	FailureFreeze Failure = "freeze" // its daemon gets SIGSTOP
	FailureNone   Failure = "none"   // it stays, and the policy may level its share
)

// Options describes a run on a local cluster.
type Options struct {
	load.Plan
	// Cluster needs no Directory or NodeCount. A MemoryCap of zero selects the studio's proportion.
	Cluster localcluster.Options
	// DaemonBinary, if set, is another version's executable for the daemons. The load processes run Cluster.Binary.
	DaemonBinary string
	// Directory receives the history, the samples and the cluster's own
	// directory. It must be empty or absent. The default is a temporary
	// directory, which is removed unless the run fails.
	Directory string
	// Fill, if positive, replaces the caps with unequal ones of which the held locks take about this fraction.
	Fill float64
	// Variant changes the daemons' placement policy. A scenario fills in the fields that it needs, if they are zero.
	Variant experiment.Variant
	// Failure applies to the heavy-master scenario.
	Failure Failure
	// Faults names the faults to inject, in random order, while the traffic runs.
	Faults []string
	// AddsNode makes one more node, without a load process, join while the traffic runs.
	AddsNode bool
	// Report, if set, receives progress messages.
	Report func(format string, arguments ...any)
}

// ServeCommand is the subcommand that runs a daemon with an experiment.Variant, given as JSON.
const ServeCommand = "bench-serve"

// applyVariant makes the daemons run Options.Variant, with the scenario's part of it.
func (o *Options) applyVariant() error {
	variant := &o.Variant
	variant.Baseline = experiment.Baseline(strings.ToLower(string(variant.Baseline)))
	if o.Scenario == workload.StaleReports {
		variant.LoadReportDelay = cmp.Or(variant.LoadReportDelay, time.Minute)
	}
	if o.Scenario == workload.MigrationRace {
		variant.ForcedMigrationRate = cmp.Or(variant.ForcedMigrationRate, 1000)
	}
	if *variant == (experiment.Variant{}) {
		return nil
	}
	encoded, err := json.Marshal(variant)
	o.Cluster.ServeArguments = []string{ServeCommand, string(encoded)}
	return cmp.Or(variant.Validate(), err)
}

// NormalizePlan checks plan and brings its keywords into lower case.
func NormalizePlan(plan *load.Plan) error {
	switch err := plan.Normalize(); {
	case err != nil:
		return err
	case plan.Duration <= 0 || plan.Warmup < 0 || plan.EchoDuration < 0:
		return fmt.Errorf("the duration is %v, the warm-up %v and the echo duration %v: the first must be positive "+
			"and none negative", plan.Duration, plan.Warmup, plan.EchoDuration)
	case plan.Depth < 1 || plan.Depth > maxDepth:
		return fmt.Errorf("the pipeline depth is %d: expected 1 to %d", plan.Depth, maxDepth)
	}
	if plan.Scenario == workload.Footprint {
		plan.EchoDuration = 0
	}
	plan.GroupDigits = resource.DefaultGroupDigits
	return nil
}

func (o *Options) normalize() (err error) {
	if err := NormalizePlan(&o.Plan); err != nil {
		return err
	}
	if o.Failure, err = workload.ParseChoice("failure", string(cmp.Or(o.Failure, FailureKill)),
		[]Failure{FailureKill, FailureFreeze, FailureNone}); err != nil {
		return err
	}
	if o.Faults, err = parseFaults(o.Faults, o.NodeCount); err != nil {
		return err
	}
	hasOwnEvents := o.HasPlacements() || o.Scenario == workload.Overload || o.Scenario == workload.Stalls
	if o.AddsNode && (len(o.Faults) > 0 || hasOwnEvents) {
		return errors.New("a node can join in the studio, job-launch, stale-reports and migration-race scenarios " +
			"only, without faults")
	}
	if len(o.Faults) > 0 && hasOwnEvents {
		return errors.New("faults can be injected into the studio, job-launch, stale-reports and migration-race " +
			"scenarios only")
	}
	if limit := o.Duration/2 + maxPromisedFenceDuration; o.getFenceDuration() > limit {
		return fmt.Errorf("a fence can take %v, but the load processes wait for at most %v: raise the duration",
			o.getFenceDuration(), limit)
	}
	if o.Report == nil {
		o.Report = func(string, ...any) {}
	}
	cluster := &o.Cluster
	if cluster.MemoryCap == 0 {
		cluster.MemoryCap = studioCapBytes * o.ResourceCount / int64(o.NodeCount) / workload.ResourcesPerNode
		if o.Scenario == workload.Overload && o.Names != workload.Opaque {
			cluster.MemoryCap /= overloadCapDivisor
		}
		cluster.MemoryCap = max(cluster.MemoryCap, minDefaultCapBytes, placement.ComputeMinCap(o.NodeCount+1))
	}
	if o.Fill != 0 {
		if !(o.Fill >= 0.01 && o.Fill < 1) {
			return fmt.Errorf("the fill is %g: expected a fraction from 0.01 to below 1", o.Fill)
		}
		cluster.NodeMemoryCaps = computeTightCaps(o.Spec, o.Fill)
	}
	if digitCount, isSet := cluster.Settings[groupDigitsKey].(int64); isSet {
		o.GroupDigits = int(digitCount)
	}
	if cluster.NodeCount = o.NodeCount; o.AddsNode {
		cluster.NodeCount, cluster.SpareNodeCount = o.NodeCount+1, 1
	}
	for _, name := range o.Faults {
		cluster.UseProxies = cluster.UseProxies || faults[name].needsProxies
	}
	o.FenceStopsClients = cluster.FenceMethod != string(fence.MethodLease)
	o.UnpinsHeavyMaster = o.Scenario == workload.HeavyMaster && o.Failure == FailureNone
	return o.applyVariant()
}

// getFenceDuration returns the most time that Cluster.FenceTiming adds to a fence.
func (o *Options) getFenceDuration() time.Duration {
	timing := o.Cluster.FenceTiming
	if timing.FailureDuration > 0 { // The interval between two attempts grows to the failure timeout.
		return timing.FailureDuration + config.Default().FailureTimeout + timing.Delay
	}
	return timing.Delay
}

// GetDefaultDuration returns the time for which scenario is measured by default.
func GetDefaultDuration(scenario workload.Scenario) time.Duration {
	switch scenario {
	case workload.Footprint:
		return 2 * time.Second
	case workload.Overload:
		return 40 * time.Second
	}
	return 20 * time.Second
}
