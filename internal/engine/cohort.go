package engine

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
)

// A file that does not group is rarely busy enough to earn a move by itself.
// This file moves the recently used files of a placement.Cohort together.

const (
	// A request counts as the use of a distinct file if the file becomes busy or was idle for distinctUseGap.
	distinctUseGap = time.Second
	// A node remembers one recent file for each capBytesPerRecentFile of its cap, and at most maxRecentFiles.
	capBytesPerRecentFile = 2 << 10
	maxRecentFiles        = 16 << 10
	// A cohortMove has at most maxCohortLength files and ends after cohortMoveTimeout. At most maxCohortMoves run at once.
	maxCohortLength   = 1024
	cohortMoveTimeout = time.Second
	maxCohortMoves    = 8
)

// recentFile names a master record, which may since have been freed.
type recentFile struct {
	cell   arena.Cell
	cohort placement.Cohort
}

// cohortMove moves the files of a cohort.
type cohortMove struct {
	cohort   placement.Cohort
	target   view.MemberID
	deadline time.Duration
	cells    []arena.Cell
}

type cohortState struct {
	usages placement.Cohorts
	// recentFiles is a ring, and the only way from a cohort to its files.
	recentFiles []recentFile
	nextIndex   int
	moves       []cohortMove
	moveBytes   int
}

func (c *cohortState) countBytes() int { return 8*cap(c.recentFiles) + c.moveBytes }

func (e *Engine) addRecentFile(cell arena.Cell) {
	state := &e.cohorts
	if state.recentFiles == nil {
		length := int(min(e.config.CapBytes/capBytesPerRecentFile, maxRecentFiles))
		if !e.canAllocate(8*length/cellCost, e.memory.watermarks.Admission) {
			return
		}
		state.recentFiles = make([]recentFile, length)
	}
	state.recentFiles[state.nextIndex] = recentFile{cell, e.getMaster(cell).cohort}
	if state.nextIndex++; state.nextIndex == len(state.recentFiles) {
		state.nextIndex = 0
	}
}

// recordFileAccess counts a request for a file that does not group. A node gains
// a lead only by using distinct busy files: neither one hot file nor a single
// pass over a directory repays the move of all its files.
func (e *Engine) recordFileAccess(cell arena.Cell, user view.MemberID, isDistinctFile bool) {
	if isDistinctFile {
		e.addRecentFile(cell)
	}
	master, now := e.getMaster(cell), placement.ToTick(e.now)
	if master.usage == 0 {
		return
	}
	usage := e.cohorts.usages.FindOrCreate(master.cohort, now)
	if usage == nil || usage.IsLedBy(user) && !isDistinctFile {
		return
	}
	usage.Record(user, now, 0)
	if user != e.config.Self && usage.IsCohortDominatedBy(user) && e.policy.MayMove(usage, e.now) && e.mayMoveWithCohort(cell, master.cohort) {
		e.startCohortMove(cohortMove{cohort: master.cohort, target: user}, usage)
	}
}

// mayMoveWithCohort reports whether cell, which may have been freed, is a file of cohort that is free to move.
func (e *Engine) mayMoveWithCohort(cell arena.Cell, cohort placement.Cohort) bool {
	if !e.cells.HasTag(cell, tagMaster) {
		return false
	}
	master := e.getMaster(cell)
	return master.cohort == cohort && !master.isPinned && (master.usage == 0 || e.policy.MayMove(e.getUsage(master.usage), e.now))
}

func (e *Engine) startCohortMove(move cohortMove, usage *placement.Usage) {
	state := &e.cohorts
	if len(state.moves) == maxCohortMoves || !e.isRemastering() || !e.acquirePermit(placement.PriorityCohort) {
		return
	}
	usage.Postpone(placement.ToTick(e.now))
	for _, file := range state.recentFiles {
		if file.cohort == move.cohort {
			move.cells = append(move.cells, file.cell)
		}
	}
	slices.Sort(move.cells)
	cells := slices.Compact(move.cells)
	move.cells, move.deadline = slices.Clone(cells[:min(len(cells), maxCohortLength)]), e.now+cohortMoveTimeout
	state.moves, state.moveBytes = append(state.moves, move), state.moveBytes+4*cap(move.cells)
}

// endCohortMoves ends the moves for which isOver holds.
func (e *Engine) endCohortMoves(isOver func(cohortMove) bool) {
	state := &e.cohorts
	state.moves, state.moveBytes = slices.DeleteFunc(state.moves, isOver), 0
	for _, move := range state.moves {
		state.moveBytes += 4 * cap(move.cells)
	}
}

func (e *Engine) canContinueCohortMoves() bool {
	return len(e.cohorts.moves) > 0 && e.hasMigrationRoom() && e.acquirePermit(placement.PriorityCohort)
}

// continueCohortMoves offers one slice of the oldest move's files.
func (e *Engine) continueCohortMoves() {
	const sliceLength = 16
	if len(e.cohorts.moves) == 0 {
		return
	}
	move := &e.cohorts.moves[0]
	isOver := func(move cohortMove) bool { return len(move.cells) == 0 || e.now > move.deadline || !e.isRemastering() }
	for count := 0; count < sliceLength && !isOver(*move) && e.canContinueCohortMoves(); count++ {
		cell := move.cells[len(move.cells)-1]
		if move.cells = move.cells[:len(move.cells)-1]; !e.mayMoveWithCohort(cell, move.cohort) {
			continue
		}
		// The usage record makes a cooldown travel with the file.
		if master := e.getMaster(cell); e.canMigrate(cell, master) && (master.usage != 0 || e.createUsage(master)) {
			e.getUsage(master.usage).PenalizeReturn(move.target, placement.ToTick(e.now))
			e.offerGroup(cell, move.target, placement.TriggerAffinity)
		}
	}
	e.endCohortMoves(isOver)
}
