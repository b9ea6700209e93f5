package eventloop

import (
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// countingSource has pendingCount inputs, and gets lateCount more just before the loop sleeps.
type countingSource struct{ pendingCount, lateCount, dispatchedCount int }

func (s *countingSource) HasInput() bool { return s.pendingCount > 0 }

func (s *countingSource) PrepareSleep() bool {
	s.pendingCount, s.lateCount = s.pendingCount+s.lateCount, 0
	return s.HasInput()
}

func (s *countingSource) DispatchInput() {
	if s.HasInput() {
		s.pendingCount--
		s.dispatchedCount++
	}
}

func TestLoopDoesNotSleepOnMemoryInput(t *testing.T) {
	for name, source := range map[string]*countingSource{"early": {pendingCount: 1}, "late": {lateCount: 1}} {
		loop := newTestLoop(t)
		loop.SetMemorySource(source)
		deadline := boottime.Now() + starvationTimeout
		now := loop.Wait(deadline)
		if loop.Dispatch(); now >= deadline || source.dispatchedCount != 1 {
			t.Errorf("%s input: dispatchedCount is %d at %v: expected 1 before %v", name, source.dispatchedCount, now, deadline)
		}
	}
}

func TestMemoryInputStarvesNoDescriptor(t *testing.T) {
	loop := newTestLoop(t)
	loop.SetMemorySource(&countingSource{pendingCount: 1 << 30})
	hasRun := false
	loop.Post(func() { hasRun = true })
	runUntil(t, loop, func() bool { return hasRun })
}
