package engine

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// maxDumpEntries bounds the entries of a lock dump.
	maxDumpEntries = 2048
	// maxCommandLength bounds the command of an entry.
	maxCommandLength = 256
)

// description is what a lock's node says of it.
type description = uint8

const (
	describedNot description = iota // the node has not answered
	describedGone
	describedWaiting
	describedGranted
)

func (e *Engine) endQuery(message *wire.Message, result queryResult) {
	e.send(message.Member, &wire.Message{Type: wire.MessageQueryEnd, Token: message.Token, Code: result})
}

// handleQuery passes a query to the group's master. A move of a group that does not exist creates it.
func (e *Engine) handleQuery(_ view.MemberID, message *wire.Message) {
	if !e.getShard(message.Hash).isComplete {
		e.endQuery(message, queryRetry)
		return
	}
	if target := view.MemberID(message.Count); e.findEntryByKey(message) == 0 && e.isAlive(target) {
		e.createGroup(&wire.Message{Reference: message.Reference, Key: message.Key, Code: maxCreateAttempts}, target)
	}
	groupCell := e.findEntryByKey(message)
	switch {
	case groupCell == 0 && message.Count != 0:
		e.endQuery(message, queryDeclined)
	case groupCell == 0 || e.getEntry(groupCell).flags&entryUnmastered != 0 && message.Code == actionDump:
		e.endQuery(message, queryNoMaster)
	case e.getEntry(groupCell).state != entryMastered || !e.isAlive(e.getEntry(groupCell).master) ||
		!e.hasSpareRoom(e.findPeer(e.getEntry(groupCell).master)):
		e.endQuery(message, queryRetry)
	default:
		entry := e.getEntry(groupCell)
		message.Type, message.Generation = wire.MessageQueryMaster, entry.generation.Load()
		e.send(entry.master, message)
	}
}

func (e *Engine) handleQueryMaster(_ view.MemberID, message *wire.Message) {
	cell, master := e.findMasterInState(message.Reference, masterActive)
	target := view.MemberID(message.Count)
	switch {
	case master == nil || message.Code != actionDump && e.transitions[cell] != nil:
		e.endQuery(message, queryRetry)
	case message.Code == actionDump:
		e.sendDump(cell, master, message)
	case target != 0 && !e.isAlive(target):
		e.endQuery(message, queryDeclined)
	case target == 0 || target == e.config.Self:
		master.isPinned = message.Code == actionPin || message.Code == actionMove && master.isPinned
		master.usedAt = placement.ToShortTick(e.now)
		e.endQuery(message, queryDone)
	case !e.hasAnnouncementRoom():
		e.endQuery(message, queryRetry)
	default:
		state := e.startMigration(cell, target, placement.TriggerOperator)
		state.queryMember, state.queryToken, state.pinsGroup = message.Member, message.Token, message.Code == actionPin
	}
}

func (e *Engine) sendDump(cell arena.Cell, master *masterRecord, message *wire.Message) {
	entryCount := 0
	e.table.ExportResource(locktable.Address{Group: cell, File: message.File, Kind: message.Kind}, func(entry *locktable.Entry) {
		if entryCount++; entryCount > maxDumpEntries {
			return
		}
		reply := wire.Message{
			Type: wire.MessageQueryEntry, Token: message.Token,
			Member: entry.Owner, LockID: entry.ID, Mode: entry.Mode, RequestedMode: entry.RequestedMode,
		}
		if !entry.IsUnacknowledged {
			reply.Stamp = entry.Ticket
		}
		e.send(message.Member, &reply)
	})
	e.send(message.Member, &wire.Message{
		Type: wire.MessageQueryEnd, Token: message.Token, Code: queryDone,
		Count: uint32(max(entryCount-maxDumpEntries, 0)), Flags: selectFlags(master.isPinned, wire.PeerPinned),
	})
}

func (e *Engine) handleDescribe(sender view.MemberID, message *wire.Message) {
	reply := wire.Message{Type: wire.MessageDescription, Token: message.Token, Count: message.Count, Code: describedGone}
	if cell := arena.Cell(message.LockID); e.cells.HasTag(cell, tagLock) {
		lock := e.getLock(cell)
		binding := e.getLockBinding(lock)
		if !lock.has(lockReleasing) && e.getGroup(binding.group).hash == message.Hash &&
			lock.getFile() == message.File && lock.getKind() == message.Kind {
			client := &e.sessions.byID[binding.session]
			reply.Code, reply.LockID = describedWaiting, uint32(client.pid)
			reply.Payload = []byte(client.command[:min(len(client.command), maxCommandLength)])
			if lock.getMode().IsValid() {
				reply.Code, reply.Stamp, reply.Epoch = describedGranted, lock.sequence.Load(), e.getAgeSeconds(lock)
			}
		}
	}
	e.send(sender, &reply)
}
