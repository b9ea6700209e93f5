package engine

import "github.com/lofthouse-pictures/loftlock/internal/engine/arena"

// defaultSliceLength makes a background step take 50 to 100 µs. A request waits for at most one step.
const defaultSliceLength = 256

// recoveryTasks holds the long tasks that a view change starts. They take turns.
var recoveryTasks = [...]struct {
	canContinue func(*Engine) bool
	runSlice    func(*Engine)
}{
	{(*Engine).canContinuePurge, (*Engine).continuePurge},
	{(*Engine).canContinueSurvey, (*Engine).continueSurvey},
	{(*Engine).canContinueGathering, (*Engine).continueGathering},
	{(*Engine).canContinueCollections, (*Engine).continueCollections},
	{(*Engine).canQueueOrphans, (*Engine).queueOrphans},
	{(*Engine).canPlace, (*Engine).continuePlacement},
}

func (e *Engine) hasRecoveryTasks() bool {
	return e.purge.isRunning || e.survey.isRunning || len(e.peers.scheduled) > 0 || len(e.directory.ready) > 0
}

// hasBackgroundTasks reports whether any work beside lock traffic exists, even blocked work.
// Most runs have none, and then do not bring its code into the processor's cache.
func (e *Engine) hasBackgroundTasks() bool {
	return e.hasRecoveryTasks() || e.purge.isRecovering || e.barrier.pendingStep != 0 ||
		len(e.peers.blocked) > 0 || !e.peers.local.isEmpty() || e.canContinueSweep()
}

// findNextTask returns the index of the recovery task whose turn it is, or -1 if none can continue.
func (e *Engine) findNextTask() int {
	if !e.hasRecoveryTasks() {
		return -1
	}
	for offset := range recoveryTasks {
		if index := (e.lastTaskIndex + 1 + offset) % len(recoveryTasks); recoveryTasks[index].canContinue(e) {
			return index
		}
	}
	return -1
}

// runBackground does one slice of a recovery task or, if none can continue, of the sweep.
func (e *Engine) runBackground() {
	if index := e.findNextTask(); index >= 0 {
		e.lastTaskIndex = index
		recoveryTasks[index].runSlice(e)
	} else {
		e.continueSweep()
	}
	e.checkPendingStep()
	e.updateRecoveryTime()
}

// hasUnblockedWork reports whether another Run would do something at once.
func (e *Engine) hasUnblockedWork() bool {
	return e.findNextTask() >= 0 || e.canContinueSweep() || e.canResumeBlockedGroups()
}

// scanCells is arena.Scan for one slice. Cells in memory order cost far less than a cache miss each.
func (e *Engine) scanCells(cursor int, visit func(arena.Cell, arena.Tag)) int {
	return e.cells.Scan(cursor, 16*e.config.SliceLength, visit)
}
