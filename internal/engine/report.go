package engine

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file holds a member's side of a survey. It runs in slices, so that a large
// holder keeps serving its clients. A directory ignores a report of a group that has a master.

// findDirectoryWithRoom returns the owner of a shard, or nil if the task must wait for room on its link.
func (e *Engine) findDirectoryWithRoom(shardIndex int) *peer {
	directory := e.findPeer(e.view.Shards[shardIndex].Owner)
	if !e.hasBulkRoom(directory, reportWindowBytes) {
		if directory.link != nil {
			e.markReady(directory)
		}
		e.survey.blockedOn = directory
		return nil
	}
	e.survey.blockedOn = nil
	return directory
}

// reportShards reports a slice of the master copies and records in the incomplete shards, and whether it has finished.
func (e *Engine) reportShards() bool {
	const prefetchedCellCount = 10 // the group's key and first parts usually follow it
	if survey := &e.survey; len(survey.candidates) == 0 && !survey.hasScanned {
		for _, cell := range e.scanGroups() {
			if e.isInSurveyedShard(cell) {
				e.cells.Prefetch(cell, prefetchedCellCount)
				survey.candidates = append(survey.candidates, cell)
			}
		}
	}
	return e.reportCandidates((*Engine).isInSurveyedShard, (*Engine).reportGroup)
}

func (e *Engine) isInSurveyedShard(cell arena.Cell) bool {
	return e.survey.scope.hasShard(e.getShardIndex(e.getGroup(cell).hash))
}

// reportCandidates reports a slice of the candidates that still need it, and whether the task has finished.
func (e *Engine) reportCandidates(needsReport func(*Engine, arena.Cell) bool, report func(*Engine, *peer, arena.Cell) (cost int)) bool {
	survey := &e.survey
	for budget := e.config.SliceLength; budget > 0 && len(survey.candidates) > 0; budget-- {
		last := len(survey.candidates) - 1
		if cell := survey.candidates[last]; e.cells.HasTag(cell, tagGroup) && needsReport(e, cell) {
			directory := e.findDirectoryWithRoom(e.getShardIndex(e.getGroup(cell).hash))
			if directory == nil {
				return false
			}
			budget -= report(e, directory, cell)
		}
		survey.candidates = survey.candidates[:last]
	}
	return survey.hasScanned && len(survey.candidates) == 0
}

// reportGroup reports one group of an incomplete shard, and returns the cost in budget units.
func (e *Engine) reportGroup(directory *peer, cell arena.Cell) (cost int) {
	group := e.getGroup(cell)
	report := wire.Message{Type: wire.MessageReport, Reference: wire.Reference{Hash: group.hash}, Epoch: e.view.Epoch}
	if e.mayHoldOrphan(cell) {
		report.Count, cost = e.measureRecords(cell)
	}
	if group.master != 0 {
		// A copy that was frozen before the shard moved is gone, so no other copy of this one is active.
		if master := e.getMaster(group.master); master.state == masterActive || master.state == masterFrozen {
			report.Generation = master.generation.Load()
		}
	}
	if report.Generation != 0 || report.Count > 0 {
		report.Key = e.loadKey(group)
		e.send(directory.id, &report)
		directory.markCritical()
	}
	return cost + 2
}

// reportRecords reports a slice of the groups for which the node knows no live
// master, and whether it has finished. It visits them in memory order, which
// for a million groups is several times faster than by hash.
func (e *Engine) reportRecords() bool {
	survey := &e.survey
	if len(survey.candidates) == 0 && !survey.hasScanned {
		survey.cursor = e.scanCells(survey.cursor, func(cell arena.Cell, tag arena.Tag) {
			if tag == tagGroup && e.needsHoldingReport(cell) {
				survey.candidates = append(survey.candidates, cell)
			}
		})
		survey.hasScanned = survey.cursor == 0
	}
	return e.reportCandidates((*Engine).needsHoldingReport, (*Engine).reportHolding)
}

// mayHoldOrphan reports whether the node has locks, and no live master, in a group.
// A live master that gave the group up has said so before the survey was prepared (withdrawMastership).
func (e *Engine) mayHoldOrphan(cell arena.Cell) bool {
	if e.getGroup(cell).requester == 0 {
		return false
	}
	requester := e.getRequester(cell)
	return requester.bindings != 0 && e.findKnownMaster(requester) == nil
}

// needsHoldingReport is mayHoldOrphan for the groups that reportShards does not cover.
func (e *Engine) needsHoldingReport(cell arena.Cell) bool {
	return e.mayHoldOrphan(cell) && !e.isInSurveyedShard(cell)
}

// reportHolding reports the size of the node's records in one group and, if it
// followed a master that has died, the records. It returns the cost in budget units.
func (e *Engine) reportHolding(directory *peer, cell arena.Cell) int {
	report, requester := wire.Message{Type: wire.MessageHolding, Member: e.config.Self, Epoch: e.view.Epoch}, e.getRequester(cell)
	cellCount, cost := e.measureRecords(cell)
	if report.Hash = e.getGroup(cell).hash; cellCount == 0 {
		return cost
	}
	// A later survey of the same view is for groups that did not fit.
	if requester.master != 0 && !e.isAlive(requester.master) && e.survey.firstStep == 0 {
		if requester.state == locationKnown {
			e.forgetMaster(requester)
		}
		report.Generation = requester.generation.Load()
		cost += e.sendRecords(directory.id, &report, requester) / 8
	}
	report.Count = cellCount // only in the group's last message
	e.flushEntries(directory.id, &report)
	directory.markCritical()
	return cost
}

// measureRecords returns the most cells that the node's grants and tickets in a group need at a new master, and the cost in budget units.
func (e *Engine) measureRecords(cell arena.Cell) (cellCount uint32, cost int) {
	group, requester := e.getGroup(cell), e.getRequester(cell)
	lockCount, extraCells := 0, 0
	e.eachLock(requester, func(_ arena.Cell, lock *lockRecord) {
		if lock.has(lockReleasing) {
			return // if these counted, no release could make room for a shard that does not fit
		}
		if lock.getMode() == resource.NoMode && e.getRequest(lock.parent).ticket.Load() == 0 {
			return // it will be a new request, and must not make the directory ask every holder again
		}
		lockCount++
		if lock.has(lockHasRequest) {
			extraCells += locktable.WaitCells
		}
		if lock.has(lockReadsValue | lockHasValue) {
			extraCells += locktable.ValueCells
		}
	})
	return uint32(lockCount + extraCells + min(lockCount, e.getFileLimit(group))), lockCount / 16
}
