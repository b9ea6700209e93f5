// Package bench runs a workload on a cluster of real processes, injects faults,
// and turns the load processes' files into a checked Result.
package bench

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/fence"
	"github.com/lofthouse-pictures/loftlock/internal/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/workload"
)

const (
	// studioCapBytes is the cap of a node at workload.ResourcesPerNode.
	studioCapBytes = 1_500_000_000
	// minDefaultCapBytes keeps a small run's cap above a daemon's fixed needs.
	minDefaultCapBytes = 16 << 20
	// overloadCapDivisor lowers the default cap so that the scans fill it within seconds.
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
	// Directory receives the history, the samples and the cluster's own
	// directory. It must be empty or absent. The default is a temporary
	// directory, which is removed unless the run fails.
	Directory string
	// Fill, if positive, replaces the caps with unequal ones of which the held locks take about this fraction.
	Fill float64
	// Failure applies to the heavy-master scenario.
	Failure Failure
	// Faults names the faults to inject, in random order, while the traffic runs.
	Faults []string
	// Report, if set, receives progress messages.
	Report func(format string, arguments ...any)
}

// scenarioSettings holds the configuration that is part of a scenario. Options.Cluster.Settings overrides it.
var scenarioSettings = map[workload.Scenario]map[string]any{
	workload.StaleReports:  {"remastering.load_report_delay": "60s"},
	workload.MigrationRace: {"remastering.forced_migration_rate": 1000},
}

// NormalizePlan checks plan and brings its keywords into lower case.
func NormalizePlan(plan *load.Plan) error {
	switch err := plan.Normalize(); {
	case err != nil:
		return err
	case plan.Duration <= 0 || plan.Warmup < 0 || plan.EchoDuration < 0:
		return fmt.Errorf("the duration is %v, the warm-up %v and the echo duration %v: the first must be positive and none negative", plan.Duration, plan.Warmup, plan.EchoDuration)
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
	if o.Failure, err = workload.ParseChoice("failure", string(cmp.Or(o.Failure, FailureKill)), []Failure{FailureKill, FailureFreeze, FailureNone}); err != nil {
		return err
	}
	if o.Faults, err = parseFaults(o.Faults, o.NodeCount); err != nil {
		return err
	}
	if len(o.Faults) > 0 && (o.HasPlacements() || o.Scenario == workload.Overload) {
		return errors.New("faults can be injected into the studio, stale-reports and migration-race scenarios only")
	}
	if o.Report == nil {
		o.Report = func(string, ...any) {}
	}
	cluster := &o.Cluster
	if cluster.MemoryCap == 0 {
		cluster.MemoryCap = studioCapBytes * o.ResourceCount / int64(o.NodeCount) / workload.ResourcesPerNode
		if o.Scenario == workload.Overload {
			cluster.MemoryCap /= overloadCapDivisor
		}
		cluster.MemoryCap = max(cluster.MemoryCap, minDefaultCapBytes)
	}
	if o.Fill != 0 {
		if !(o.Fill >= 0.01 && o.Fill < 1) {
			return fmt.Errorf("the fill is %g: expected a fraction from 0.01 to below 1", o.Fill)
		}
		cluster.NodeMemoryCaps = computeTightCaps(o.Spec, o.Fill)
	}
	settings := make(map[string]any)
	maps.Copy(settings, scenarioSettings[o.Scenario])
	maps.Copy(settings, cluster.Settings)
	if digitCount, isSet := settings[groupDigitsKey].(int64); isSet {
		o.GroupDigits = int(digitCount)
	}
	cluster.Settings, cluster.NodeCount = settings, o.NodeCount
	for _, name := range o.Faults {
		cluster.UseProxies = cluster.UseProxies || faults[name].needsProxies
	}
	o.FenceStopsClients = cluster.FenceMethod != string(fence.MethodLease)
	o.UnpinsHeavyMaster = o.Scenario == workload.HeavyMaster && o.Failure == FailureNone
	return nil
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
