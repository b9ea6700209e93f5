package placement

// Options configures the policy. The zero value is the shipped policy.
type Options struct {
	// Disabled stops automatic remastering. New groups and recovery are still
	// placed by memory, and draining still works. It saves the cost of moves
	// but keeps every remote group remote; it is the reference for
	// measuring the policy. See journal/remastering-policy.md.
	Disabled bool `toml:"disabled,omitempty"`
	// Variant, which only tests and benchmarks set, replaces the standard policy.
	Variant Variant `toml:"-"`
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
