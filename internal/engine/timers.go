package engine

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
)

// timer asks for a lookup of the group, or a deadlock search for the request,
// in cell. A timer is never canceled: when it fires, the cell's tag and check
// show whether it still applies.
type timer struct {
	deadline time.Duration
	cell     arena.Cell
	check    uint32
}

// timerHeap is a binary min-heap by deadline. container/heap would allocate on each operation.
type timerHeap []timer

func (h *timerHeap) push(entry timer) {
	timers := append(*h, entry)
	for index := len(timers) - 1; index > 0; {
		parent := (index - 1) / 2
		if timers[parent].deadline <= timers[index].deadline {
			break
		}
		timers[parent], timers[index], index = timers[index], timers[parent], parent
	}
	*h = timers
}

func (h *timerHeap) pop() timer {
	first, last := (*h)[0], len(*h)-1
	(*h)[0] = (*h)[last]
	timers := (*h)[:last]
	for index := 0; 2*index+1 < last; {
		child := 2*index + 1
		if child+1 < last && timers[child+1].deadline < timers[child].deadline {
			child++
		}
		if timers[index].deadline <= timers[child].deadline {
			break
		}
		timers[index], timers[child], index = timers[child], timers[index], child
	}
	if last == 0 && cap(timers) > 1024 {
		timers = nil
	}
	*h = timers
	return first
}

func (e *Engine) fireTimers() {
	const maxTimersPerRun = 256
	for count := 0; count < maxTimersPerRun && len(e.timers) > 0 && e.timers[0].deadline <= e.now; count++ {
		switch entry := e.timers.pop(); {
		case e.cells.HasTag(entry.cell, tagGroup):
			e.endBackoff(entry.cell, entry.check)
		case e.cells.HasTag(entry.cell, tagRequest):
			e.startDeadlockSearch(entry.cell, entry.check)
		}
	}
}
