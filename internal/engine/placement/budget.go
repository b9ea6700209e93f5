package placement

import "time"

// Budget is a token bucket that may be overdrawn by one withdrawal.
type Budget struct {
	tokens     float64
	refilledAt time.Duration
}

// IsAvailable refills the bucket at rate tokens per second, up to burst, and
// reports whether a token is left.
func (b *Budget) IsAvailable(now time.Duration, rate, burst float64) bool {
	b.tokens = min(b.tokens+rate*(now-b.refilledAt).Seconds(), burst)
	b.refilledAt = now
	return b.tokens >= 1
}

// Spend withdraws tokens.
func (b *Budget) Spend(tokens float64) { b.tokens -= tokens }
