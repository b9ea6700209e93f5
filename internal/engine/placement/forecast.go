package placement

import (
	"math/bits"
	"time"
)

const (
	// moveVisitCount is the cost of the smallest move, in remote visits of three packets. The move takes
	// six packets, and three more for its announcement and for a request that arrives during the pause.
	moveVisitCount = 3
	// A run of longRunLength visits is taken to continue, without a measurement.
	longRunLength = 12
	// A run's class is the bit length of the length of the group's previous run,
	// below resumedClass. That is the class of a run that has continued after minPause.
	resumedClass = 5
	classCount   = resumedClass + 1
	minPause     = time.Second / 2

	// updateInterval is the period in which a busy node calls Forecast.Update.
	updateInterval = 250 * time.Millisecond
	// A sample counts once its run has had time to continue. That takes minDelay
	// updates, repeatDelay after a run that repaid a move, and maxDelay in resumedClass.
	minDelay    = 4
	repeatDelay = 16
	maxDelay    = 32
	// The prior of a state weighs as much as priorWeight samples.
	priorWeight = 4
	// Samples have a half-life of 43 s, or of 3 s while a state has over sufficientWeight of them.
	slowDecay        = 0.996
	fastDecay        = 0.944
	sufficientWeight = 128
)

// RunState identifies the class and the length of a run.
type RunState uint8

const (
	statesPerClass = longRunLength + 1
	stateCount     = classCount * statesPerClass
)

func newRunState(class, visitCount int) RunState {
	return RunState(class*statesPerClass + min(visitCount, longRunLength))
}

func classifyRun(previousVisitCount int) int {
	return min(bits.Len(uint(previousVisitCount)), resumedClass-1)
}

func (s RunState) isResumed() bool { return s/statesPerClass == resumedClass }

func (s RunState) countVisits() int { return int(s % statesPerClass) }

// countPreviousVisits returns the least length of the previous run.
func (s RunState) countPreviousVisits() int { return 1 << (s / statesPerClass) >> 1 }

func (s RunState) followsRepayingRun() bool { return s.countPreviousVisits() > moveVisitCount }

func (s RunState) getDelay() int {
	switch {
	case s.isResumed():
		return maxDelay
	case s.followsRepayingRun():
		return repeatDelay
	}
	return minDelay
}

// getPrior returns the probability of another visit without any sample. A run is expected to repeat one
// that repaid a move, and otherwise to last as long again as it has lasted. A pause counts as a visit.
func (s RunState) getPrior() float32 {
	length := s.countVisits()
	if s.isResumed() {
		length++
	} else if s.followsRepayingRun() && length < s.countPreviousVisits() {
		return 1
	}
	return float32(length) / float32(length+1)
}

// samples counts the runs that have reached a state, and those of them that had another visit: soon, or after a pause.
type samples struct{ runCount, continuedCount, resumedCount float32 }

// merge lets s decay for one update, and adds due.
func (s *samples) merge(due samples) {
	const minCount = 1e-3 // far above the subnormal numbers, which are slow
	weight := float32(slowDecay)
	if s.runCount > sufficientWeight {
		weight = fastDecay
	}
	decay := func(count float32) float32 {
		if max(count, -count) < minCount {
			return 0
		}
		return count * weight
	}
	s.runCount = decay(s.runCount) + due.runCount
	s.continuedCount = decay(s.continuedCount) + due.continuedCount
	s.resumedCount = decay(s.resumedCount) + due.resumedCount
}

// Forecast is the feedback loop of affinity. It measures how often runs in each state continue, and derives the states
// in which a move saves more visits than it costs. A run counts on its master, and after a move on the target, so the
// measurement needs no trial moves, and a target sees what its own moves have saved.
type Forecast struct {
	// pending is a ring of the samples that do not count yet. The next update takes those at dueIndex.
	pending  [maxDelay][stateCount]samples
	dueIndex int
	counted  [stateCount]samples
	// savedVisits is what a move in each state saves, compared with the best decision at a later visit.
	savedVisits [stateCount]float32
}

// NewForecast returns a Forecast without samples.
func NewForecast() *Forecast {
	f := new(Forecast)
	f.Update()
	return f
}

func (f *Forecast) countRuns(state RunState, runCount float32) {
	f.getPending(state, state.getDelay()-1).runCount += runCount
}

// countContinuation completes the sample of a run that reached state idleTime ago.
func (f *Forecast) countContinuation(state RunState, idleTime time.Duration) {
	elapsedUpdates := int(idleTime/updateInterval) + 1
	if due := f.getPending(state, max(state.getDelay()-1-elapsedUpdates, 0)); idleTime < minPause {
		due.continuedCount++
	} else {
		due.resumedCount++
	}
}

// getPending returns the samples that are due after updateCount more updates.
func (f *Forecast) getPending(state RunState, updateCount int) *samples {
	return &f.pending[uint(f.dueIndex+updateCount)%maxDelay][state]
}

// Update counts the samples that are due, and renews the decisions.
func (f *Forecast) Update() {
	for index := stateCount - 1; index >= 0; index-- {
		state := RunState(index)
		f.counted[state].merge(*f.getPending(state, 0))
		f.savedVisits[state] = f.estimateSavedVisits(state)
	}
	clear(f.pending[f.dueIndex][:])
	f.dueIndex = (f.dueIndex + 1) % maxDelay
}

// estimateSavedVisits needs the savedVisits of all higher states.
func (f *Forecast) estimateSavedVisits(state RunState) float32 {
	if state.countVisits() == longRunLength {
		return moveVisitCount
	}
	// A move saves the next visit, and then at most the cost of moving at that visit instead.
	ifContinued := 1 + min(f.savedVisits[state+1], moveVisitCount)
	ifResumed := 1 + min(f.savedVisits[newRunState(resumedClass, state.countVisits()+1)], moveVisitCount)
	counted := &f.counted[state]
	return ((counted.continuedCount+priorWeight*state.getPrior())*ifContinued + counted.resumedCount*ifResumed) /
		(max(counted.runCount, counted.continuedCount+counted.resumedCount) + priorWeight)
}

// RepaysMove reports whether a move is best made now for a run in state. It is false for an invalid state.
func (f *Forecast) RepaysMove(state RunState) bool {
	return state < stateCount && f.savedVisits[state] >= moveVisitCount
}
