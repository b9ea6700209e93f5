// Package placement decides where groups are mastered. It holds policy only:
// its functions take figures and return choices, and no promise depends on them.
package placement

import (
	"fmt"
	"slices"
	"time"
)

// Options configures the policy. The zero value is the shipped policy.
type Options struct {
	// Disabled stops automatic remastering. New groups and recovery are still
	// placed by memory, and draining still works. It saves the cost of moves
	// but keeps every remote group remote; it is the reference for
	// measuring the policy. See journal/remastering-policy.md.
	Disabled bool `toml:"disabled,omitempty"`

	// The remaining options exist so that benchmarks can reproduce known
	// failures and compare designs. None gains anything in production.

	// Baseline replaces part of the policy with a simpler one.
	Baseline Baseline `toml:"baseline,omitempty"`
	// LoadReportDelay delays each load report by a random time up to this value.
	LoadReportDelay time.Duration `toml:"load_report_delay,omitempty"`
	// ForcedMigrationRate is the number of groups in use that each node moves
	// to random nodes per second.
	ForcedMigrationRate int `toml:"forced_migration_rate,omitempty"`
}

// Baseline names a policy against which the shipped one is compared.
type Baseline string

// The baselines.
const (
	// BaselineHashed masters each group on its directory node and never moves it.
	BaselineHashed Baseline = "hashed"
	// BaselineFirstUser masters each group on its first user and never moves it.
	BaselineFirstUser Baseline = "first-user"
	// BaselineMemoryBlind rebuilds each orphaned group on its main user, whatever that node's cap.
	BaselineMemoryBlind Baseline = "memory-blind"
	// BaselineUndamped moves groups without cooldown, budget or the target's
	// balance veto, and sheds to the node whose last report is the lowest.
	BaselineUndamped Baseline = "undamped"
)

// Validate returns an error that names the first invalid option.
func (o Options) Validate() error {
	baselines := []Baseline{"", BaselineHashed, BaselineFirstUser, BaselineMemoryBlind, BaselineUndamped}
	switch {
	case !slices.Contains(baselines, o.Baseline):
		return fmt.Errorf("baseline is %q: expected one of %q", o.Baseline, baselines[1:])
	case o.LoadReportDelay < 0:
		return fmt.Errorf("load_report_delay is %v: it must not be negative", o.LoadReportDelay)
	case o.ForcedMigrationRate < 0:
		return fmt.Errorf("forced_migration_rate is %d: it must not be negative", o.ForcedMigrationRate)
	}
	return nil
}

// IsRemastering reports whether the options allow automatic moves.
func (o Options) IsRemastering() bool {
	return !o.Disabled && o.Baseline != BaselineHashed && o.Baseline != BaselineFirstUser
}

// Trigger is the reason for a migration.
type Trigger uint8

// The triggers.
const (
	TriggerNone Trigger = iota
	TriggerAffinity
	TriggerMemory
	TriggerBalance
	TriggerLoad
	TriggerDrain
	TriggerOperator
	TriggerCount
)

func (t Trigger) String() string {
	return [...]string{"none", "affinity", "memory", "balance", "load", "drain", "operator"}[t]
}
