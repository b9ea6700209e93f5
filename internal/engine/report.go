package engine

import (
	"github.com/lofthouse-pictures/loftlock/internal/arena"
	"github.com/lofthouse-pictures/loftlock/internal/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file holds a member's side of a survey. It runs in slices, so that a large
// holder keeps serving its clients. A directory ignores a report of a group that has a master.

// findDirectoryWithRoom returns the owner of a shard, or nil if the task must wait for room on its link.
func (e *Engine) findDirectoryWithRoom(shardIndex int) *peer {
	directory := e.findPeer(e.view.Shards[shardIndex].Owner)
	if !e.hasBulkRoom(directory) {
		e.survey.blockedOn = directory
		return nil
	}
	e.survey.blockedOn = nil
	return directory
}

// reportShards reports a slice of the master copies and records in the incomplete shards, and whether it has finished.
func (e *Engine) reportShards() bool {
	survey := &e.survey
	for budget := e.config.SliceLength; budget > 0; budget-- {
		if !e.seekBucket(&survey.cursor, survey.scope.hasShard) {
			return true
		}
		directory := e.findDirectoryWithRoom(survey.cursor.shardIndex)
		if directory == nil {
			break
		}
		e.visitBucket(&survey.cursor, func(cell arena.Cell) { budget -= 2 + e.reportGroup(directory, cell) })
	}
	return false
}

// reportGroup reports one group of an incomplete shard, and returns the cost in budget units.
func (e *Engine) reportGroup(directory *peer, cell arena.Cell) int {
	report, group := wire.Message{Type: wire.MessageReport, Epoch: e.view.Epoch}, e.getGroup(cell)
	cost := e.measureRecords(cell, &report)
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
	return cost
}

// reportRecords reports a slice of the groups for which the node knows no live
// master, and whether it has finished. It visits them in memory order, which
// for a million groups is several times faster than by hash.
func (e *Engine) reportRecords() bool {
	survey := &e.survey
	if len(survey.candidates) == 0 && !survey.hasScanned {
		survey.cellCursor = e.scanCells(survey.cellCursor, func(cell arena.Cell, tag arena.Tag) {
			if tag == tagGroup && e.mayHoldOrphan(cell) {
				survey.candidates = append(survey.candidates, cell)
			}
		})
		survey.hasScanned = survey.cellCursor == 0
	}
	for budget := e.config.SliceLength; budget > 0 && len(survey.candidates) > 0; budget-- {
		last := len(survey.candidates) - 1
		if cell := survey.candidates[last]; e.cells.HasTag(cell, tagGroup) && e.mayHoldOrphan(cell) {
			directory := e.findDirectoryWithRoom(e.getShardIndex(e.getGroup(cell).hash))
			if directory == nil {
				return false
			}
			budget -= e.reportHolding(directory, cell)
		}
		survey.candidates = survey.candidates[:last]
	}
	return survey.hasScanned && len(survey.candidates) == 0
}

// mayHoldOrphan reports whether the node has locks, and no live master, in a group that reportShards does not cover.
// A live master that gave the group up has said so before the survey was prepared (withdrawMastership).
func (e *Engine) mayHoldOrphan(cell arena.Cell) bool {
	group := e.getGroup(cell)
	if group.requester == 0 {
		return false
	}
	requester := e.getRequester(cell)
	return requester.bindings != 0 && e.findKnownMaster(requester) == nil && !e.survey.scope.hasShard(e.getShardIndex(group.hash))
}

// reportHolding reports the size of the node's records in one group and, if it
// followed a master that has died, the records. It returns the cost in budget units.
func (e *Engine) reportHolding(directory *peer, cell arena.Cell) int {
	report, requester := wire.Message{Type: wire.MessageHolding, Member: e.config.Self, Epoch: e.view.Epoch}, e.getRequester(cell)
	cost := e.measureRecords(cell, &report)
	if report.Count == 0 {
		return cost
	}
	// A later survey of the same view is for groups that did not fit.
	if requester.master != 0 && !e.isAlive(requester.master) && e.survey.firstStep == 0 {
		if requester.state == locationKnown {
			e.forgetMaster(requester)
		}
		report.Generation = requester.generation.Load()
		part := report
		part.Count = 0
		cost += e.sendRecords(directory.id, &part, requester) / 8
	}
	e.flushEntries(directory.id, &report)
	directory.markCritical()
	return cost
}

// measureRecords puts into report the most cells that the node's records in a
// group need at a new master. It returns the cost in budget units.
func (e *Engine) measureRecords(cell arena.Cell, report *wire.Message) int {
	group := e.getGroup(cell)
	if report.Hash = group.hash; group.requester == 0 {
		return 0
	}
	requester := e.getRequester(cell)
	lockCount, extraCells := 0, 0
	e.eachLock(requester, func(_ arena.Cell, lock *lockRecord) {
		if lock.has(lockReleasing) {
			return // if these counted, no release could make room for a shard that does not fit
		}
		lockCount++
		if lock.has(lockHasRequest) {
			extraCells += locktable.WaitCells
		}
		if lock.has(lockReadsValue | lockHasValue) {
			extraCells += locktable.ValueCells
		}
	})
	report.Count = uint32(lockCount + extraCells + min(lockCount, e.getFileLimit(group)))
	return lockCount / 16
}
