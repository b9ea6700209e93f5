package requester

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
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

// backoffQueues holds the timers. Those of one level expire in the order of their start.
type backoffQueues struct {
	levels [len(backoffDelays)]container.Queue[backoff]
	count  int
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
	r.startBackoff(groupCell, level)
}

func (r *Requester) startBackoff(groupCell arena.Cell, level uint8) {
	r.backoffs.levels[level].Push(backoff{groupCell, uint32((r.Now + backoffDelays[level]).Microseconds())})
	r.backoffs.count++
}

func (r *Requester) endBackoff(groupCell arena.Cell) {
	if location := r.findLocationByCell(groupCell); location != nil && location.state == locationBackoff {
		location.state = locationUnknown
		r.flushGroup(groupCell)
	}
	r.endProtectionBackoff(groupCell)
}

// getRemainingDelay returns the time until the first timer of a level expires, or zero.
func (r *Requester) getRemainingDelay(level int) time.Duration {
	remaining := r.backoffs.levels[level].GetFirst().deadline - uint32(r.Now.Microseconds())
	if delay := time.Duration(remaining) * time.Microsecond; delay <= backoffDelays[level] {
		return delay
	}
	return 0
}

// GetNextDeadline returns the earlier of limit and the time at which FireTimers has work.
func (r *Requester) GetNextDeadline(limit time.Duration) time.Duration {
	for level := 0; r.backoffs.count > 0 && level < len(backoffDelays); level++ {
		if r.backoffs.levels[level].Len() > 0 {
			limit = min(limit, r.Now+r.getRemainingDelay(level))
		}
	}
	return limit
}

// CanFireTimers reports whether FireTimers has work.
func (r *Requester) CanFireTimers() bool {
	return r.backoffs.count > 0 && r.GetNextDeadline(r.Now+1) == r.Now
}

// FireTimers repeats the lookups that are due, while the work budget lasts.
func (r *Requester) FireTimers() {
	for level := range r.backoffs.levels {
		timers := &r.backoffs.levels[level]
		for timers.Len() > 0 && r.getRemainingDelay(level) == 0 && r.Cells.HasWorkBudget() {
			r.backoffs.count--
			r.Cells.AddWork(1)
			r.endBackoff(timers.Pop().group)
		}
	}
}
