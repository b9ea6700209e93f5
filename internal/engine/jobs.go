package engine

import "slices"

// This file schedules the bulk work that a node does for its peers during a
// recovery: answering surveys (report.go) and sending records (collect.go).

// backgroundSlice is the work of one background step, in units of about one
// cache miss. A request waits for at most one step.
const backgroundSlice = 256

func (p *peer) hasJobs() bool { return p.collect.hasWork() || p.report.hasWork() }

func (e *Engine) scheduleJobs(receiver *peer) {
	if !receiver.isScheduled {
		receiver.isScheduled = true
		e.peers.scheduled = append(e.peers.scheduled, receiver)
	}
}

func (e *Engine) clearJobs(receiver *peer) {
	e.clearReportJob(receiver)
	e.clearCollectJob(receiver)
}

func (e *Engine) clearCollectJob(receiver *peer) {
	e.peers.jobBytes -= receiver.collect.countBytes()
	receiver.collect = collectJob{}
}

func (e *Engine) canContinueJobs() bool { return slices.ContainsFunc(e.peers.scheduled, e.hasBulkRoom) }

// continueJobs does one slice of work for the first peers that have room on their links, which then go last.
func (e *Engine) continueJobs() {
	peers := &e.peers
	budget := backgroundSlice
	for remaining := len(peers.scheduled); remaining > 0 && budget > 0; remaining-- {
		receiver := peers.scheduled[0]
		for budget > 0 && receiver.hasJobs() && e.hasBulkRoom(receiver) {
			// Surveys come first: a directory places nothing until it has every report.
			if receiver.report.hasWork() {
				budget -= e.reportNextItems(receiver)
			} else {
				budget -= e.collectNextGroups(receiver)
			}
		}
		peers.scheduled, receiver.isScheduled = slices.Delete(peers.scheduled, 0, 1), false
		if receiver.hasJobs() {
			e.scheduleJobs(receiver)
		}
	}
}
