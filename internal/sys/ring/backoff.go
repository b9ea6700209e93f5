package ring

// maxSkipCount makes the timeouts of a spin that never succeeds cost under 1% of the time on the socket.
const maxSkipCount = 1023

// Backoff skips exponentially more occasions to spin while the spins time out, as they do when the other
// process waits for a processor. The zero value skips none.
type Backoff struct{ penaltyCount, skipCount int }

// AllowSpin counts one occasion, and reports whether to spin on it.
func (b *Backoff) AllowSpin() bool {
	if b.skipCount == 0 || IsForced {
		return true
	}
	b.skipCount--
	return false
}

// RecordInput follows a spin that has ended with input. About 11 of them make up for one timeout.
func (b *Backoff) RecordInput() { b.penaltyCount = b.penaltyCount * 15 / 16 }

// RecordTimeout follows a spin that has ended without input.
func (b *Backoff) RecordTimeout() {
	b.penaltyCount = min(2*b.penaltyCount+1, maxSkipCount)
	b.skipCount = b.penaltyCount
}
