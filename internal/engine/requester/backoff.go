package requester

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
)

// backoffDelays holds the delays before a lookup is repeated. Each attempt goes one level up, to maxBackoffLevel.
var backoffDelays = [...]time.Duration{
	1 * time.Millisecond, 2 * time.Millisecond, 4 * time.Millisecond, 8 * time.Millisecond, 16 * time.Millisecond,
	maxBackoffLevel: 32 * time.Millisecond,
	unmasteredLevel: 200 * time.Millisecond,
}

const (
	maxBackoffLevel = 5
	unmasteredLevel = 6
)

// backoff is a timer. It is never canceled, and at worst ends a later backoff of the same cell early.
type backoff struct {
	group arena.Cell
	// deadline is in microseconds, modulo 2³².
	deadline uint32
}

// Backoffs holds the timers. Those of one level expire in the order of their start.
type Backoffs struct {
	*node.Node
	onExpiry func(groupCell arena.Cell)
	levels   [len(backoffDelays)]container.Queue[backoff]
	count    int
}

func newBackoffs(host *node.Node, onExpiry func(groupCell arena.Cell)) Backoffs {
	b := Backoffs{Node: host, onExpiry: onExpiry}
	for level := range b.levels {
		b.levels[level] = container.NewQueue[backoff](host.Memory.HeapBytes)
	}
	return b
}

// backOff repeats the lookup of a group that has work, after a delay of at least minLevel.
func (r *Requester) backOff(groupCell arena.Cell, minLevel uint8) {
	location := r.getLocation(groupCell)
	if !location.hasWork() {
		location.state = locationUnknown
		return
	}
	level := max(location.backoffLevel, minLevel)
	location.state, location.backoffLevel = locationBackoff, min(location.backoffLevel+1, maxBackoffLevel)
	r.Backoffs.startBackoff(groupCell, level)
}

func (b *Backoffs) startBackoff(groupCell arena.Cell, level uint8) {
	b.levels[level].Push(backoff{groupCell, uint32((b.Now + backoffDelays[level]).Microseconds())})
	b.count++
}

func (r *Requester) endBackoff(groupCell arena.Cell) {
	if location := r.findLocationByCell(groupCell); location != nil && location.state == locationBackoff {
		location.state = locationUnknown
		r.flushGroup(groupCell)
	}
	r.Protector.endProtectionBackoff(groupCell)
}

// getRemainingDelay returns the time until the first timer of a level expires, or zero.
func (b *Backoffs) getRemainingDelay(level int) time.Duration {
	remaining := b.levels[level].GetFirst().deadline - uint32(b.Now.Microseconds())
	if delay := time.Duration(remaining) * time.Microsecond; delay <= backoffDelays[level] {
		return delay
	}
	return 0
}

// GetNextDeadline returns the earlier of limit and the time at which FireTimers has work.
func (b *Backoffs) GetNextDeadline(limit time.Duration) time.Duration {
	for level := 0; b.count > 0 && level < len(backoffDelays); level++ {
		if b.levels[level].Len() > 0 {
			limit = min(limit, b.Now+b.getRemainingDelay(level))
		}
	}
	return limit
}

// CanFireTimers reports whether FireTimers has work.
func (b *Backoffs) CanFireTimers() bool {
	return b.count > 0 && b.GetNextDeadline(b.Now+1) == b.Now
}

// FireTimers repeats the lookups that are due, while the work budget lasts.
func (b *Backoffs) FireTimers() {
	for level := range b.levels {
		timers := &b.levels[level]
		for timers.Len() > 0 && b.getRemainingDelay(level) == 0 && b.Cells.HasWorkBudget() {
			b.count--
			b.Cells.AddWork(1)
			b.onExpiry(timers.Pop().group)
		}
	}
}
