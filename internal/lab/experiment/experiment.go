// Package experiment holds the placement policies with which tests and
// benchmarks reproduce known failures. None gains anything in production, and
// no daemon's configuration can select one. journal/remastering-policy.md has
// their numbers.
package experiment

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
)

// Variant is a placement.Variant. Its zero value is the shipped policy.
type Variant struct {
	// Baseline replaces part of the policy with a naive one.
	Baseline Baseline `json:"baseline,omitempty"`
	// LoadReportDelay delays each load report by a random time up to this value.
	LoadReportDelay time.Duration `json:"load_report_delay_ns,omitempty"`
	// ForcedMigrationRate is the number of groups in use that each node moves to random nodes per second.
	ForcedMigrationRate int `json:"forced_migration_rate,omitempty"`
}

// ListBaselines returns the names of the baselines.
func ListBaselines() []Baseline { return slices.Sorted(maps.Keys(baselineConstructors)) }

// Validate returns an error that names the first invalid field.
func (v Variant) Validate() error {
	switch {
	case v.Baseline != "" && baselineConstructors[v.Baseline] == nil:
		return fmt.Errorf("the baseline is %q: expected one of %q", v.Baseline, ListBaselines())
	case v.LoadReportDelay < 0:
		return fmt.Errorf("the load report delay is %v: it must not be negative", v.LoadReportDelay)
	case v.ForcedMigrationRate < 0:
		return fmt.Errorf("the forced migration rate is %d: it must not be negative", v.ForcedMigrationRate)
	}
	return nil
}

// Derive returns one node's policy. The Variant must be valid.
func (v Variant) Derive(standard *placement.Standard, random *rand.Rand) placement.Policy {
	var policy placement.Policy = standard
	if v.Baseline != "" {
		policy = baselineConstructors[v.Baseline](standard)
	}
	if v.LoadReportDelay > 0 {
		policy = &delayedReports{Policy: policy, random: random, maxDelay: v.LoadReportDelay}
	}
	if v.ForcedMigrationRate > 0 {
		policy = &forcedMigrations{Policy: policy, loads: standard.Loads, rate: float64(v.ForcedMigrationRate)}
	}
	return policy
}
