package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
)

// Every step does bounded work, measured in record accesses. What does not fit waits in the role that owns it,
// which offers it here as a task.

const (
	// defaultSliceLength makes a background step take 50 to 100 µs. A request waits for at most one.
	defaultSliceLength = 256
	workPerSliceUnit   = 16
	// Work that clients wait for gets foregroundSliceCount slices in a step.
	foregroundSliceCount = 4

	// Housekeeping runs at idleHousekeepingInterval once the node has been unused for idleTime.
	idleHousekeepingInterval = time.Second
	idleTime                 = 2 * time.Second
	// Each housekeeping keeps refusalDecay of the recent refusals, and returns up to trimmedBlockCount blocks.
	refusalDecay      = 0.8
	trimmedBlockCount = 8
)

// task is work that runs while the work budget lasts.
type task struct {
	canRun func() bool
	run    func()
}

// taskList holds tasks that take turns.
type taskList struct {
	tasks     []task
	nextIndex int
}

// runTasks runs each task at most once, while the work budget lasts, and reports whether it ran any.
func (l *taskList) runTasks(cells *arena.Arena) (hasRun bool) {
	for remaining := len(l.tasks); remaining > 0 && cells.HasWorkBudget(); remaining-- {
		next := &l.tasks[l.nextIndex]
		l.nextIndex++
		if l.nextIndex == len(l.tasks) {
			l.nextIndex = 0
		}
		if next.canRun() {
			next.run()
			hasRun = true
		}
	}
	return hasRun
}

func (l *taskList) canRun() bool {
	return slices.ContainsFunc(l.tasks, func(candidate task) bool { return candidate.canRun() })
}

type scheduler struct {
	foreground, background taskList
	sliceWork              int
	nextHousekeepingAt     time.Duration
	// inputWork is the work that Receive has done since the last Run.
	inputWork int
}

func (e *Engine) createTasks() {
	r, m, d, links := e.requester, e.master, e.directory, e.node.Network
	e.sliceWork = cmp.Or(e.node.SliceLength, defaultSliceLength) * workPerSliceUnit
	e.foreground.tasks = []task{
		{links.CanResumeInput, links.ResumeInput},
		{r.CanFireTimers, r.FireTimers},
		{r.CanResumeGroups, r.ResumeGroups},
		{m.CanResumeQueues, m.ResumeQueues},
		{r.CanReturnSlots, r.ReturnSlots},
		{m.CanResumeRecalls, m.ResumeRecalls},
		{m.CanResumeParked, m.ResumeParked},
		// These free memory, and must keep up with the clients.
		{r.CanEvict, r.Evict},
		{m.CanEvict, m.Evict},
		{m.CanResumeDiscards, m.ResumeDiscards},
	}
	e.background.tasks = []task{
		{r.HasClosingSessions, r.ReleaseClosedSessions},
		{m.IsPurging, m.ContinuePurge},
		{r.IsRelocating, r.ContinueRelocation},
		{d.IsScanning, d.ContinueScan},
		{d.CanPlace, d.Place},
		{r.CanResumeCollections, r.ResumeCollections},
		{m.CanResumeTransfers, m.ResumeTransfers},
		{e.recovery.CanContinue, e.recovery.Continue},
		{e.deadlocks.CanContinue, e.deadlocks.Continue},
		{e.queries.CanContinue, e.queries.Continue},
		{r.CanReclaim, r.Reclaim},
		{e.rebalancer.CanSweep, e.rebalancer.Sweep},
	}
}

func (e *Engine) startForegroundStep() {
	e.node.Cells.SetWorkBudget(foregroundSliceCount * e.sliceWork)
}
func (e *Engine) startBackgroundStep() { e.node.Cells.SetWorkBudget(e.sliceWork) }

// Run does one step of the work that waits. The caller runs it after
// each batch of input, and again at the returned time, which may be the present.
func (e *Engine) Run() time.Duration {
	host := e.node
	e.inputWork = 0
	if host.Now >= e.nextHousekeepingAt {
		e.runHousekeeping()
	}
	isBusy := false
	if host.CanServe() {
		isBusy = e.runTasks()
	} else if e.queries.CanContinue() {
		e.queries.Continue() // a suspended node's queries still time out
	}
	host.Memory.RecordPeak()
	host.Network.FlushBatches(isBusy)
	switch {
	case isBusy:
		return host.Now
	case !host.CanServe():
		return e.nextHousekeepingAt
	}
	return e.queries.GetNextDeadline(e.deadlocks.GetNextDeadline(e.requester.GetNextDeadline(e.nextHousekeepingAt)))
}

// runTasks reports whether work is left that can run at once.
func (e *Engine) runTasks() bool {
	cells, links := e.node.Cells, e.node.Network
	e.startForegroundStep()
	links.ReceiveLocalMessages()
	e.startForegroundStep()
	hasRun := e.foreground.runTasks(cells)
	if !hasRun || !e.hasExcessIdleState() {
		e.rebalancer.CheckGrowth()
	}
	e.startBackgroundStep()
	if !e.background.runTasks(cells) && !hasRun {
		return links.HasLocalMessages()
	}
	e.startForegroundStep()
	links.ReceiveLocalMessages()
	return links.HasLocalMessages() || e.foreground.canRun() || e.background.canRun()
}

func (e *Engine) hasExcessIdleState() bool {
	return e.requester.HasExcessIdleState() || e.master.HasExcessIdleState()
}

func (e *Engine) runHousekeeping() {
	host := e.node
	e.startBackgroundStep()
	host.Activity.Update(host.Now)
	if e.master.HasTransitions() || e.queries.HasQueries() || e.recovery.CountRecovering() > 0 {
		host.Activity.LastActiveAt = host.Now
	}
	host.Network.CheckLinks(host.FailureTimeout)
	if host.CanServe() {
		e.recovery.RunHousekeeping()
		e.directory.RunHousekeeping()
		e.master.RunHousekeeping()
		e.rebalancer.RunHousekeeping()
		e.requester.RetryRefused()
		e.requester.ScheduleReclaim(!e.hasExcessIdleState())
	}
	host.Memory.RecentRefusals *= refusalDecay
	host.Cells.Trim(trimmedBlockCount)
	e.nextHousekeepingAt = host.Now + node.HousekeepingInterval
	if host.Now-host.Activity.LastActiveAt > idleTime && !e.rebalancer.IsShedding() {
		host.Network.Trim()
		e.nextHousekeepingAt = host.Now + idleHousekeepingInterval
	}
}
