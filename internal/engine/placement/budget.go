package placement

import "time"

// Budget is a token bucket that may be overdrawn.
type Budget struct {
	tokens     float64
	refilledAt time.Duration
}

// Refill adds tokens at rate per second, up to burst, and returns their number.
func (b *Budget) Refill(now time.Duration, rate, burst float64) float64 {
	b.tokens = min(b.tokens+rate*(now-b.refilledAt).Seconds(), burst)
	b.refilledAt = now
	return b.tokens
}

// Spend withdraws tokens.
func (b *Budget) Spend(tokens float64) { b.tokens -= tokens }
