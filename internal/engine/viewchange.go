package engine

import (
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// purgeState follows the pass over all records that a member's removal starts.
type purgeState struct {
	isRunning bool
	cursor    int
	// Lookups up to lastToken were sent before the removal and may be lost.
	lastToken uint32
	// removedAt is the time of the last removal. recoveryTime is zero until the node's part of the recovery ends.
	removedAt, recoveryTime time.Duration
	isRecovering            bool
}

// ApplyView moves to a later view that contains the node. A member is absent
// from a view only after it has been fenced, so its locks end here.
func (e *Engine) ApplyView(next *view.View) {
	previous := e.view
	if next.Epoch <= previous.Epoch || next.FindMember(e.config.Self) == nil {
		panic(fmt.Sprintf("view of epoch %d after epoch %d must be later and contain member %d", next.Epoch, previous.Epoch, e.config.Self))
	}
	e.view = next
	// Every number of a dead master has an earlier epoch than those from here on.
	e.links.Clock = uint64(next.Epoch) << view.CounterBits
	hasRemoved := e.updatePeers()
	e.memory.watermarks = placement.ComputeWatermarks(e.config.CapBytes, next.Members)
	e.policy.loads.SetMembers(next.Members)
	e.policy.isDraining = next.FindMember(e.config.Self).Draining
	e.policy.viewChangedAt, e.counters.lastActiveAt, e.nextHousekeepingAt = e.now, e.now, e.now
	if hasRemoved {
		e.purge = purgeState{isRunning: true, lastToken: e.lastToken, removedAt: e.now, isRecovering: true}
	} else if previous.Epoch != 0 && next.Epoch > previous.Epoch+1 {
		// A member may have joined and died in the skipped views, with a lookup that was forwarded to it.
		e.purge.isRunning, e.purge.cursor, e.purge.lastToken = true, 0, e.lastToken
	}
	e.reviewTransitions(previous)
	e.updateShards(previous)
	e.resetBarrier()
	e.startSurvey(0)
}

// reviewTransitions ends the migrations and rebuilds that the new view affects.
func (e *Engine) reviewTransitions(previous *view.View) {
	for _, cell := range e.listTransitions() {
		master, state := e.getMaster(cell), e.transitions[cell]
		hasShardMoved := e.view.Shards[e.getShardIndex(e.getGroup(master.group).hash)].Epoch > previous.Epoch
		switch {
		case hasShardMoved && master.state != masterActive:
			// The old directory may or may not have committed another copy.
			// If no copy is active, the new one has the group rebuilt.
			if master.state == masterIncoming {
				e.send(state.peer, &wire.Message{Type: wire.MessageMigrationEnd, Reference: e.getMasterReference(master), Token: state.token})
			}
			e.deleteMaster(cell)
		case master.state == masterRebuilding:
			e.removeAwaitedHolders(cell, func(id view.MemberID) bool { return !e.isAlive(id) })
		case e.isAlive(state.peer):
		case state.isOutgoing:
			e.abortMigration(cell)
		case master.state == masterIncoming:
			e.deleteMaster(cell)
		}
	}
}

// updateShards marks reassigned shards incomplete.
func (e *Engine) updateShards(previous *view.View) {
	e.directory.incompleteCount = 0
	for index, shard := range e.view.Shards {
		state, isOwner := &e.directory.shards[index], shard.Owner == e.config.Self
		if shard != previous.Shards[index] && (isOwner || previous.Shards[index].Owner == e.config.Self) {
			state.isComplete, state.wasTooLarge = false, false
		}
		if isOwner && !state.isComplete {
			e.directory.incompleteCount++
		}
	}
}

func (e *Engine) canContinuePurge() bool { return e.purge.isRunning }

// continuePurge visits one slice of the records.
func (e *Engine) continuePurge() {
	e.purge.cursor = e.scanCells(e.purge.cursor, func(cell arena.Cell, tag arena.Tag) {
		if tag == locktable.TagLock {
			e.purgeLock(cell)
		} else if tag == tagGroup && e.getGroup(cell).requester != 0 {
			e.relocateGroup(cell)
		}
	})
	e.purge.isRunning = e.purge.cursor != 0
}

// purgeLock releases a mastered lock if its node is dead. A group that is not
// active is purged when it is activated.
func (e *Engine) purgeLock(cell arena.Cell) {
	lock := e.table.GetLock(cell)
	if e.isAlive(lock.Owner) {
		return
	}
	if master := e.getMaster(e.table.GetGroup(lock)); master.state == masterActive {
		previousLength := e.cells.Len()
		e.table.SetValue(lock, nil)
		e.table.Release(cell)
		e.chargeMaster(master, previousLength)
	}
}

// relocateGroup repeats what a dead master or directory may have lost of a requester's messages.
func (e *Engine) relocateGroup(groupCell arena.Cell) {
	requester := e.getRequester(groupCell)
	if requester.state == locationLookup && int32(requester.token-e.purge.lastToken) <= 0 {
		requester.state = locationUnknown
	}
	if e.findKnownMaster(requester) == nil {
		requester.flags &^= requesterBlocked // the list may have been that of a dead member
		e.flushGroup(groupCell)
	}
}

// countRecovering returns the number of the directory's shards and groups that are not in service.
func (e *Engine) countRecovering() int {
	counts := &e.directory.stateCounts
	count := e.directory.incompleteCount + counts[entryOrphaned] + counts[entryReady] + counts[entryAssigned]
	if count == 0 && (e.survey.isRunning || e.purge.isRunning) {
		return 1
	}
	return count
}

func (e *Engine) updateRecoveryTime() {
	if e.purge.isRecovering && e.countRecovering() == 0 {
		e.purge.isRecovering, e.purge.recoveryTime = false, max(e.now-e.purge.removedAt, 1)
	}
}
