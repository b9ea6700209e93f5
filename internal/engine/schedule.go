package engine

import (
	"time"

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

type scheduler struct {
	foreground, background turnOrder
	sliceWork              int
	nextHousekeepingAt     time.Duration
	// inputWork is the work that Receive has done since the last Run.
	inputWork int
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
	if host.Network.CanCheckSilence() && host.Network.CheckSilence() {
		host.Loads.Suspects = host.Network.SuspectedServers
		e.directory.RerouteResults()
		e.master.RetrySilentWaits()
		e.requester.UnsentStores.ResumeHeldBackGroups()
	}
	isBusy := false
	if host.CanServe() {
		isBusy = e.runTasks()
	} else if e.queries.CanContinue() {
		e.queries.Continue() // a suspended node's queries still time out
	}
	host.CheckExcess()
	host.Memory.RecordPeak()
	host.Network.FlushBatches(isBusy)
	switch {
	case isBusy:
		return host.Now
	case !host.CanServe():
		return e.nextHousekeepingAt
	}
	deadline := e.requester.Backoffs.GetNextDeadline(host.Network.GetNextDeadline(e.nextHousekeepingAt))
	return e.queries.GetNextDeadline(e.deadlocks.GetNextDeadline(deadline))
}

// runTasks reports whether work is left that can run at once.
func (e *Engine) runTasks() bool {
	links := e.node.Network
	e.startForegroundStep()
	links.ReceiveLocalMessages()
	e.startForegroundStep()
	hasRun := e.foreground.runTasks(e.listForegroundTasks)
	if !hasRun || !e.hasExcessIdleState() {
		e.rebalancer.CheckGrowth()
	}
	e.startBackgroundStep()
	if !e.background.runTasks(e.listBackgroundTasks) && !hasRun {
		return links.HasLocalMessages()
	}
	e.startForegroundStep()
	links.ReceiveLocalMessages()
	return links.HasLocalMessages() || e.foreground.canRun(e.listForegroundTasks) || e.background.canRun(e.listBackgroundTasks)
}

func (e *Engine) hasExcessIdleState() bool {
	return e.requester.HasExcessIdleState() || e.master.Idle.HasExcessIdleState()
}

func (e *Engine) runHousekeeping() {
	host := e.node
	e.startBackgroundStep()
	host.Activity.Update(host.Now)
	if e.master.HasTransitions() || e.queries.HasQueries() || e.recovery.CountRecovering() > 0 ||
		host.Network.HasSilentServers() {
		host.Activity.LastActiveAt = host.Now
	}
	host.Network.CheckLinks(host.FailureTimeout)
	if host.CanServe() {
		if !host.IsWorker {
			e.directory.RunHousekeeping()
			e.master.RunHousekeeping()
			e.rebalancer.RunHousekeeping()
		}
		e.requester.RetryRefused()
		e.requester.Inquirer.RepeatInquiries()
		e.requester.Protector.RepeatProtections()
		e.requester.UnsentStores.TrimUnsentStores()
		e.requester.Reclaimer.ScheduleReclaim(!e.hasExcessIdleState())
	}
	host.UpdateShardAcceptance()
	host.UpdateReserve(e.recovery.CountRecovering() > 0)
	host.Memory.RecentRefusals *= refusalDecay
	host.Cells.Trim(trimmedBlockCount)
	e.nextHousekeepingAt = host.Now + node.HousekeepingInterval
	if host.Now-host.Activity.LastActiveAt > idleTime && !e.rebalancer.IsShedding() {
		host.Network.Trim()
		e.nextHousekeepingAt = host.Now + idleHousekeepingInterval
	}
}
