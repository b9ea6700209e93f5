package engine

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A migration is: Offer, Accept, the entries, TransferEnd, the target's Commit
// at the directory, CommitResult and MigrationEnd. The source serves the group
// until the Accept. To abort after that, it commits to itself. The directory
// accepts one commit per generation, so exactly one copy is activated.

// migrationTimeout is how long a source waits for each step of the target.
const migrationTimeout = 500 * time.Millisecond

// startMigration offers an active group without a transition to target.
func (e *Engine) startMigration(cell arena.Cell, target view.MemberID, trigger placement.Trigger) *transition {
	master := e.getMaster(cell)
	// The group may grow until the target has answered.
	cellCount := int(master.cellCount+master.cellCount/8) + 8*locktable.RequestCells
	keyLength := int(e.getGroup(master.group).keyLength)
	state := &transition{
		peer: target, token: e.allocateToken(), changedAt: e.now,
		isOutgoing: true, trigger: trigger, offeredCells: cellCount + countGroupCells(keyLength),
	}
	state.announcementCells = e.countAnnouncementCells(cellCount, keyLength) // for an abort
	e.transitions[cell] = state
	e.policy.announcementCells += state.announcementCells
	e.policy.outgoingCount++
	e.policy.outgoingCells += state.offeredCells
	e.policy.loads.AddBytes(target, e.getGroupBytes(master))
	offer := wire.Message{
		Type: wire.MessageOffer, Reference: e.getMasterReference(master), Key: e.loadKey(e.getGroup(master.group)),
		Token: state.token, Code: uint8(trigger), Count: uint32(cellCount),
	}
	offer.Stamp = e.getOfferFigure(master, trigger)
	e.send(target, &offer)
	return state
}

func (e *Engine) handleOffer(sender view.MemberID, message *wire.Message) {
	groupCell := e.findGroup(message.Hash, message.Key)
	hasCopy := groupCell != 0 && e.getGroup(groupCell).master != 0
	cellCount := int(message.Count) + countGroupCells(len(message.Key))
	announcementCells := e.countAnnouncementCells(int(message.Count), len(message.Key))
	reply := wire.Message{Type: wire.MessageMigrationEnd, Reference: message.Reference, Token: message.Token}
	if hasCopy {
		reply.Code = commitPostponed // the copy of an earlier migration is about to be discarded
	} else if e.policy.AcceptsMigration(e.describeSelf(), placement.Trigger(message.Code), toBytes(cellCount), int64(message.Stamp)) &&
		e.canAllocate(cellCount+announcementCells, e.memory.watermarks.Records) {
		cell := e.createMaster(message, masterIncoming)
		e.startIncoming(cell, &transition{peer: sender, token: message.Token, reservedCells: int(message.Count) + announcementCells})
		reply.Type, reply.Count = wire.MessageAccept, message.Count
	}
	e.send(sender, &reply)
}

// countAnnouncementCells bounds the buffers in which the next master of a group of cellCount cells sends its key to every holder.
func (e *Engine) countAnnouncementCells(cellCount, keyLength int) int {
	return min(cellCount, len(e.peers.members)) * keyLength / cellCost
}

// hasAnnouncementRoom reports whether the node could abort one more outgoing migration, with all the others.
func (e *Engine) hasAnnouncementRoom() bool {
	return toBytes(e.policy.announcementCells) < e.config.CapBytes/100
}

// findOutgoing returns the source's record of the migration that a target's message belongs to.
func (e *Engine) findOutgoing(message *wire.Message) (arena.Cell, *masterRecord, *transition) {
	cell, master := e.findMaster(message.Reference)
	if state := e.transitions[cell]; state != nil && state.isOutgoing && state.token == message.Token {
		return cell, master, state
	}
	return 0, nil, nil
}

func (e *Engine) handleAccept(sender view.MemberID, message *wire.Message) {
	cell, master, state := e.findOutgoing(message)
	if master == nil {
		// The offer was withdrawn, or the copy was discarded.
		e.send(sender, &wire.Message{Type: wire.MessageAbort, Reference: message.Reference, Token: message.Token})
		return
	}
	if master.cellCount > message.Count {
		e.abortMigration(cell)
		return
	}
	master.state, state.changedAt = masterFrozen, e.now
	reference := message.Reference
	entries := wire.Message{Type: wire.MessageEntries, Reference: reference}
	e.table.Export(cell, e.getFileLimit(e.getGroup(master.group)), func(entry *locktable.Entry) {
		e.withdrawMastership(entry.Owner, reference)
		e.sendEntry(sender, &entries, entry)
	})
	e.flushEntries(sender, &entries)
	end := wire.Message{Type: wire.MessageTransferEnd, Reference: reference, Flags: selectFlags(state.pinsGroup || master.isPinned && state.trigger == placement.TriggerOperator, wire.PeerPinned)}
	end.Payload = e.encodeTravelState(master, sender)
	e.send(sender, &end)
}

// withdrawMastership tells a node with a lock, once, that a generation is no
// longer served. The next master may die before it announces itself, and a
// holder reports to a survey only the groups for which it knows no live master.
func (e *Engine) withdrawMastership(owner view.MemberID, reference wire.Reference) {
	if holder := e.findPeer(owner); holder != nil && holder.withdrawn != reference {
		holder.withdrawn = reference
		e.sendLazily(owner, &wire.Message{Type: wire.MessageNotMaster, Reference: reference})
		holder.markCritical()
	}
}

func (e *Engine) handleTransferEnd(_ view.MemberID, message *wire.Message) {
	cell, master := e.findMasterInState(message.Reference, masterIncoming)
	if master == nil {
		return // the source times out
	}
	master.state, master.isPinned = masterCommitting, message.Flags&wire.PeerPinned != 0
	e.loadTravelState(cell, message.Payload)
	e.counters.lastActiveAt = e.now
	e.sendCommit(cell)
}

func (e *Engine) sendCommit(cell arena.Cell) {
	state, reference := e.transitions[cell], e.getMasterReference(e.getMaster(cell))
	state.isCommitSent, state.mustRecommit = true, false
	e.send(e.getDirectory(reference.Hash), &wire.Message{Type: wire.MessageCommit, Reference: reference})
}

func (e *Engine) handleCommitResult(_ view.MemberID, message *wire.Message) {
	cell, master := e.findMaster(message.Reference)
	state := e.transitions[cell]
	if state == nil || !state.isCommitSent {
		return // the copy was discarded when its shard moved
	}
	if message.Code == commitPostponed {
		state.mustRecommit = true
		return
	}
	if master.state == masterCommitting {
		end := wire.Message{Type: wire.MessageMigrationEnd, Reference: message.Reference, Token: state.token, Code: message.Code}
		e.send(state.peer, &end)
	}
	if message.Code == commitAccepted {
		e.activateMaster(cell, message.Stamp, nil)
	} else {
		e.deleteMaster(cell)
	}
}

func (e *Engine) handleMigrationEnd(sender view.MemberID, message *wire.Message) {
	cell, master, state := e.findOutgoing(message)
	switch {
	case master == nil:
	case message.Code == commitAccepted:
		e.counters.migrationCounts[state.trigger]++
		e.counters.migrationPause += e.now - state.changedAt
		e.recordMigration(state.trigger)
		e.endTransition(cell, queryDone)
		e.deleteMaster(cell)
	case master.state == masterActive && message.Code != commitPostponed:
		e.recordDecline(master, sender, state.trigger)
		e.endTransition(cell, queryDeclined)
	default:
		e.abortMigration(cell)
	}
}

// abortMigration ends an outgoing migration without the target's help.
func (e *Engine) abortMigration(cell arena.Cell) {
	master, state := e.getMaster(cell), e.transitions[cell]
	if state.isCommitSent {
		return
	}
	e.send(state.peer, &wire.Message{Type: wire.MessageAbort, Reference: e.getMasterReference(master), Token: state.token})
	if master.state == masterFrozen {
		e.sendCommit(cell)
	} else {
		e.endTransition(cell, queryRetry)
	}
}

func (e *Engine) handleAbort(sender view.MemberID, message *wire.Message) {
	// A copy that is committing waits for the directory's decision.
	cell, master := e.findMasterInState(message.Reference, masterIncoming)
	if master != nil && e.transitions[cell].peer == sender && e.transitions[cell].token == message.Token {
		e.deleteMaster(cell)
	}
}

// checkMigrations repeats postponed commits and aborts migrations whose target is slow.
func (e *Engine) checkMigrations() {
	for _, cell := range e.listTransitions() {
		if state := e.transitions[cell]; state.mustRecommit {
			e.sendCommit(cell)
		} else if state.isOutgoing && e.now-state.changedAt > migrationTimeout {
			e.policy.loads.MarkFull(state.peer, 0, e.now)
			e.abortMigration(cell)
		}
	}
}
