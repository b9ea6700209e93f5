package engine

import "github.com/lofthouse-pictures/loftlock/internal/engine/arena"

// The tasks are listed as code, so that their conditions are inlined. Every wake-up checks them all.

// turnOrder lets a list of tasks take turns at the work budget.
type turnOrder struct {
	cells *arena.Arena
	// A pass is at index, and skips the tasks before firstIndex. The next pass starts at nextIndex.
	index, firstIndex, nextIndex int
	// isDryRun makes a pass only look for work.
	isDryRun, hasWork bool
}

// runTasks gives a turn to the tasks that listTasks names, while the work budget lasts. It reports whether any had work.
func (o *turnOrder) runTasks(listTasks func(*turnOrder)) (hasWork bool) {
	o.index, o.firstIndex, o.nextIndex, o.hasWork = 0, o.nextIndex, 0, false
	listTasks(o)
	return o.hasWork
}

// canRun reports whether any of the tasks has work.
func (o *turnOrder) canRun(listTasks func(*turnOrder)) bool {
	o.isDryRun, o.hasWork = true, false
	listTasks(o)
	o.isDryRun = false
	return o.hasWork
}

// takeTurn reports whether the next task is to run.
func (o *turnOrder) takeTurn(hasWork bool) bool {
	o.index++
	return hasWork && o.claimBudget()
}

func (o *turnOrder) claimBudget() bool {
	o.hasWork = true
	if o.isDryRun || o.index < o.firstIndex || o.nextIndex != 0 {
		return false
	}
	if !o.cells.HasWorkBudget() {
		o.nextIndex = o.index
	}
	return o.nextIndex == 0
}

// listForegroundTasks names the work that clients wait for.
func (e *Engine) listForegroundTasks(turns *turnOrder) {
	r, m, links := e.requester, e.master, e.node.Network
	if turns.takeTurn(links.CanResumeInput()) {
		links.ResumeInput()
	}
	if turns.takeTurn(r.Backoffs.CanFireTimers()) {
		r.Backoffs.FireTimers()
	}
	if turns.takeTurn(r.CanResumeGroups()) {
		r.ResumeGroups()
	}
	if turns.takeTurn(r.Inquirer.CanSendInquiries()) {
		r.Inquirer.SendInquiries()
	}
	if turns.takeTurn(r.Replayer.CanSubmit()) {
		r.Replayer.Submit()
	}
	if turns.takeTurn(r.Collector.CanResumeExpedited()) {
		r.Collector.ResumeExpedited()
	}
	if turns.takeTurn(e.directory.CanReleaseResults()) {
		e.directory.ReleaseResults()
	}
	if turns.takeTurn(m.CanResumeQueues()) {
		m.ResumeQueues()
	}
	if turns.takeTurn(r.Delegate.CanReturnResources()) {
		r.Delegate.ReturnResources()
	}
	if turns.takeTurn(m.Delegator.CanResumeRecalls()) {
		m.Delegator.ResumeRecalls()
	}
	if turns.takeTurn(m.Claims.CanSendClaims()) {
		m.Claims.SendClaims()
	}
	if turns.takeTurn(m.Backups.CanResumeRevocations()) {
		m.Backups.ResumeRevocations()
	}
	if turns.takeTurn(m.Parked.CanResumeParked()) {
		m.Parked.ResumeParked()
	}
	// These free memory, and must keep up with the clients.
	if turns.takeTurn(r.CanEvict()) {
		r.Evict()
	}
	if turns.takeTurn(m.Idle.CanEvict()) {
		m.Idle.Evict()
	}
	if turns.takeTurn(m.CanResumeDiscards()) {
		m.ResumeDiscards()
	}
}

func (e *Engine) listBackgroundTasks(turns *turnOrder) {
	r, m, d := e.requester, e.master, e.directory
	if turns.takeTurn(r.HasClosingSessions()) {
		r.ReleaseClosedSessions()
	}
	if turns.takeTurn(m.Purger.IsPurging()) {
		m.Purger.ContinuePurge()
	}
	if turns.takeTurn(r.IsRelocating()) {
		r.ContinueRelocation()
	}
	if turns.takeTurn(d.IsScanning()) {
		d.ContinueScan()
	}
	if turns.takeTurn(d.CanRequestCopies()) {
		d.RequestCopies()
	}
	if turns.takeTurn(d.CanSendCopies()) {
		d.SendCopies()
	}
	if turns.takeTurn(d.CanApplyCopies()) {
		d.ApplyCopies()
	}
	if turns.takeTurn(d.CanPlace()) {
		d.Place()
	}
	if turns.takeTurn(r.Collector.CanResumeCollections()) {
		r.Collector.ResumeCollections()
	}
	if turns.takeTurn(m.CanResumeAccepted()) {
		m.ResumeAccepted()
	}
	if turns.takeTurn(m.CanResumeTransfers()) {
		m.ResumeTransfers()
	}
	if turns.takeTurn(m.Backups.IsScanningBackups()) {
		m.Backups.ContinueBackupScan()
	}
	if turns.takeTurn(m.CanExpandCompact()) {
		m.ExpandCompact()
	}
	if turns.takeTurn(m.CanFinishCompact()) {
		m.FinishCompact()
	}
	if turns.takeTurn(e.recovery.CanContinue()) {
		e.recovery.Continue()
	}
	if turns.takeTurn(e.deadlocks.CanContinue()) {
		e.deadlocks.Continue()
	}
	if turns.takeTurn(e.queries.CanContinue()) {
		e.queries.Continue()
	}
	if turns.takeTurn(r.Reclaimer.CanReclaim()) {
		r.Reclaimer.Reclaim()
	}
	if turns.takeTurn(e.rebalancer.CanSweep()) {
		e.rebalancer.Sweep()
	}
	if turns.takeTurn(e.rebalancer.CanHandOver()) {
		e.rebalancer.HandOver()
	}
}
