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

// Failure is the way in which a scenario's nodes fail.
type Failure string

// The failures.
const (
	FailureKill   Failure = "kill"   // its daemon gets SIGKILL
	FailureFreeze Failure = "freeze" // its daemon gets SIGSTOP
	FailureStall  Failure = "stall"  // it is paused for 3 s, with its clients
	FailureNone   Failure = "none"   // it stays, and the policy may level a heavy master's share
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
	// Failure applies to heavy-master, where the default is FailureKill, and to the scenarios with losses, where it
	// is FailureFreeze.
	Failure Failure
	// LostFraction is the part of the workers that fails in fleet-loss or rack-loss. The default is DefaultLostFraction in the first, and none in the second.
	LostFraction float64
	// NodesPerProcess bounds the nodes of one load process. The default is 1, and more in a large cluster.
	NodesPerProcess int
	// Schedule and ClockServer are those of load.Options, for RunOnHost.
	Schedule    *load.Schedule
	ClockServer string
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
	return normalizeTopology(plan)
}

// normalizeTopology gives a scenario with losses the racks or workers that it needs, and checks them.
func normalizeTopology(plan *load.Plan) error {
	const defaultRackCount, minServerCount = 4, 3
	serverCount := plan.NodeCount - plan.WorkerCount
	switch {
	case plan.Scenario == workload.RackLoss:
		plan.RackCount = cmp.Or(plan.RackCount, min(defaultRackCount, serverCount))
		if plan.RackCount < minServerCount {
			return fmt.Errorf("the rack count is %d: %s needs at least %d, so that a quorum remains",
				plan.RackCount, plan.Scenario, minServerCount)
		}
	case plan.HasLosses():
		if plan.WorkerCount = cmp.Or(plan.WorkerCount, min(plan.NodeCount*3/4, plan.NodeCount-minServerCount)); plan.WorkerCount < 1 {
			return fmt.Errorf("the worker count is %d: %s needs at least 1", plan.WorkerCount, plan.Scenario)
		}
	case plan.WorkerCount > 0 && plan.HasPlacements():
		return fmt.Errorf("%s makes every node a master, so it cannot have workers", plan.Scenario)
	}
	return localcluster.Topology{NodeCount: plan.NodeCount, WorkerCount: plan.WorkerCount, RackCount: plan.RackCount}.Validate()
}

// stopsSingleClients reports whether the run pauses or fences nodes outside of its losses.
func (o *Options) stopsSingleClients() bool {
	return len(o.Faults) > 0 || o.Scenario == workload.HeavyMaster && !o.losesHeavyMaster() ||
		o.Scenario == workload.Overload || o.Scenario == workload.Stalls
}

func (o *Options) normalizeFailures() (err error) {
	failures := []Failure{FailureKill, FailureFreeze, FailureNone}
	if o.HasLosses() {
		failures = []Failure{FailureFreeze, FailureKill, FailureStall, FailureNone}
	}
	if o.Failure, err = workload.ParseChoice("failure", string(cmp.Or(o.Failure, failures[0])), failures); err != nil {
		return err
	}
	if o.Faults, err = parseFaults(o.Faults, o.NodeCount); err != nil {
		return err
	}
	if o.Scenario != workload.RackLoss {
		o.LostFraction = cmp.Or(o.LostFraction, DefaultLostFraction)
	}
	switch {
	case !(o.LostFraction >= 0 && o.LostFraction <= 1):
		return fmt.Errorf("the lost fraction is %g: expected more than 0 and at most 1", o.LostFraction)
	case o.Scenario == workload.RackLoss && o.LostFraction > 0 && o.WorkerCount == 0:
		return fmt.Errorf("the lost fraction is %g, but the worker count is 0", o.LostFraction)
	case o.NodesPerProcess < 0:
		return fmt.Errorf("a load process is to drive %d nodes: expected at least 1", o.NodesPerProcess)
	case o.stopsSingleClients() && (o.NodesPerProcess > 1 || o.Schedule != nil):
		return errors.New("faults and the overload and stalls scenarios need one machine, and on one machine they and " +
			"heavy-master need a load process for each node")
	case o.AddsNode && (o.WorkerCount+o.RackCount > 0 || o.Schedule != nil):
		return errors.New("a node can join only on one machine, in a cluster without workers and racks")
	}
	return nil
}

func (o *Options) normalize() error {
	if err := NormalizePlan(&o.Plan); err != nil {
		return err
	}
	if err := o.normalizeFailures(); err != nil {
		return err
	}
	hasOwnEvents := o.HasPlacements() || o.HasLosses() || o.Scenario == workload.Overload || o.Scenario == workload.Stalls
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
	cluster.WorkerCount, cluster.RackCount = o.WorkerCount, o.RackCount
	cluster.FenceMethod = cmp.Or(cluster.FenceMethod, cluster.GetDefaultFenceMethod())
	if cluster.Hosts.IsSet() != (o.Schedule != nil) {
		return errors.New("a run on several machines needs both their hosts and a start time")
	}
	if cluster.MemoryCap == 0 {
		cluster.MemoryCap = studioCapBytes * o.ResourceCount / int64(o.NodeCount) / workload.ResourcesPerNode
		// The servers master the groups of the workers too.
		cluster.MemoryCap = cluster.MemoryCap * int64(o.NodeCount) / int64(o.NodeCount-o.WorkerCount)
		if o.Scenario == workload.Overload && o.Names != workload.Opaque {
			cluster.MemoryCap /= overloadCapDivisor
		}
		cluster.MemoryCap = max(cluster.MemoryCap, minDefaultCapBytes, placement.ComputeMinCap(o.NodeCount+1))
	}
	if o.Fill != 0 {
		if !(o.Fill >= 0.01 && o.Fill < 1) {
			return fmt.Errorf("the fill is %g: expected a fraction from 0.01 to below 1", o.Fill)
		}
		cluster.NodeMemoryCaps = computeTightCaps(o.Plan, o.Fill)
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
	if cluster.Hosts.IsSet() {
		if err := cluster.Hosts.Validate(cluster.GetTopology()); err != nil {
			return err
		}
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
	case workload.RackLoss, workload.FleetLoss, workload.WorkerChurn:
		return 45 * time.Second
	}
	return 20 * time.Second
}
