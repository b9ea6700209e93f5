package engine

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// findMaster returns the master record of a reference, in any state, or nil.
func (e *Engine) findMaster(reference wire.Reference) (arena.Cell, *masterRecord) {
	for cell := e.groups.GetFirst(reference.Hash); cell != 0; cell = e.groups.GetNext(cell) {
		if group := e.getGroup(cell); group.hash == reference.Hash && group.master != 0 {
			if master := e.getMaster(group.master); master.generation.Load() == reference.Generation {
				return group.master, master
			}
		}
	}
	return 0, nil
}

// findMasterInState returns the master record of a reference if it has the given state, or nil.
func (e *Engine) findMasterInState(reference wire.Reference, state masterState) (arena.Cell, *masterRecord) {
	if cell, master := e.findMaster(reference); master != nil && master.state == state {
		return cell, master
	}
	return 0, nil
}

// findServedMaster is findMasterInState for a requester's message. It redirects
// the requester if the reference is not served: a master never holds requests.
func (e *Engine) findServedMaster(sender view.MemberID, message *wire.Message) (arena.Cell, *masterRecord) {
	cell, master := e.findMasterInState(message.Reference, masterActive)
	if master == nil {
		e.send(sender, &wire.Message{Type: wire.MessageNotMaster, Reference: message.Reference})
	}
	return cell, master
}

func (e *Engine) getMasterReference(master *masterRecord) wire.Reference {
	return wire.Reference{Hash: e.getGroup(master.group).hash, Generation: master.generation.Load()}
}

// createMaster adds an empty master record for the group and generation of
// message. Any copy that the node has is of an older generation, and is discarded.
func (e *Engine) createMaster(message *wire.Message, state masterState) arena.Cell {
	if groupCell := e.findGroup(message.Hash, message.Key); groupCell != 0 && e.getGroup(groupCell).master != 0 {
		e.deleteMaster(e.getGroup(groupCell).master)
	}
	return e.addMaster(e.findOrCreateGroup(message.Hash, message.Key), message.Generation, state)
}

// addMaster adds an empty master record to a group that has none.
func (e *Engine) addMaster(groupCell arena.Cell, generation uint64, state masterState) arena.Cell {
	cell, group := e.cells.AllocateAdjacent(tagMaster), e.getGroup(groupCell)
	group.master = cell
	master := e.getMaster(cell)
	master.state, master.group, master.usedAt = state, groupCell, placement.ToShortTick(e.now)
	master.generation.Store(generation)
	e.memory.masteredCells += countGroupCells(int(group.keyLength))
	e.counters.masteredGroups++
	return cell
}

// deleteMaster frees a master record with all of its locks.
func (e *Engine) deleteMaster(cell arena.Cell) {
	master := e.getMaster(cell)
	groupCell := master.group
	group := e.getGroup(groupCell)
	e.endTransition(cell, queryRetry)
	if master.cellCount != 0 {
		e.table.Filter(cell, e.getFileLimit(group), func(*locktable.Lock) bool { return false })
	}
	if master.usage != 0 {
		e.cells.Free(master.usage)
	}
	e.memory.masteredCells -= int(master.cellCount) + countGroupCells(int(group.keyLength))
	e.counters.masteredGroups--
	e.cells.Free(cell)
	group.master = 0
	e.deleteGroupIfUnused(groupCell)
}

// removeEmptyGroup stops serving a group without locks and then has its directory entry removed.
func (e *Engine) removeEmptyGroup(cell arena.Cell) {
	reference := e.getMasterReference(e.getMaster(cell))
	e.deleteMaster(cell)
	e.send(e.getDirectory(reference.Hash), &wire.Message{Type: wire.MessageRemove, Reference: reference})
}

func (e *Engine) handleCreate(sender view.MemberID, message *wire.Message) {
	if !e.isFromCurrentDirectory(message.Hash, message.Generation) {
		e.sendRetry(message, retryInTransition)
		return
	}
	node := e.describeSelf()
	limitBytes := node.GetShedLevel()
	if message.Code >= maxCreateAttempts/2 {
		limitBytes = e.memory.watermarks.Admission // the other nodes are no emptier
	}
	if !e.canAllocate(countGroupCells(len(message.Key))+resource.KindCount*locktable.RequestCells, limitBytes) {
		message.Type = wire.MessageDecline
		e.send(sender, message)
		return
	}
	e.createMaster(message, masterActive)
	e.handleForward(sender, message)
}

// handleForward answers a lookup that the directory passed on.
func (e *Engine) handleForward(directory view.MemberID, message *wire.Message) {
	if message.Token == 0 {
		return // an operator's query created the group
	}
	cell, master := e.findMasterInState(message.Reference, masterActive)
	if master == nil {
		e.sendRetry(message, retryInTransition)
		return
	}
	// In a later epoch the requester may have died, or have looked the group up
	// again and since finished with the lock IDs in this message.
	isApplied := message.ItemCount > 0 && message.Epoch == e.view.Epoch
	e.send(message.Member, &wire.Message{
		Type: wire.MessageLocated, Reference: message.Reference, Token: message.Token,
		Member: directory, Code: selectFlags(isApplied, locatedWithAnswer),
	})
	if isApplied {
		e.acquire(cell, master, message.Member, message)
	}
}

func (e *Engine) handleAcquire(sender view.MemberID, message *wire.Message) {
	if cell, master := e.findServedMaster(sender, message); master != nil {
		e.acquire(cell, master, sender, message)
	}
}

func getLockOptions(flags wire.PeerFlags) locktable.Options {
	return selectFlags(flags&wire.PeerNotify != 0, locktable.OptionNotify) | selectFlags(flags&wire.PeerValue != 0, locktable.OptionValue)
}

// acquire takes the message's locks in order, up to the first that is not granted at once.
func (e *Engine) acquire(cell arena.Cell, master *masterRecord, owner view.MemberID, message *wire.Message) {
	const neededCells = resource.KindCount * locktable.RequestCells
	isTry, watermarks := message.Flags&wire.PeerTry != 0, &e.memory.watermarks
	request := locktable.Request{
		Address:   locktable.Address{Group: cell, File: message.File},
		Holder:    locktable.Holder{Owner: owner, Options: getLockOptions(message.Flags)},
		MayCreate: e.canAllocate(neededCells, watermarks.Admission) && toBytes(int(master.cellCount)) < watermarks.Group,
	}
	request.MayWait = !isTry && (request.MayCreate || e.canAllocate(locktable.WaitCells, watermarks.Rebuild))
	previousLength := e.cells.Len()
	var locks [resource.KindCount]arena.Cell
	answer := wire.Message{Type: wire.MessageAnswer, Reference: message.Reference, LockID: message.Items[0].LockID}
	grantedCount, outcome := 0, locktable.Granted
	for _, item := range message.Items[:message.ItemCount] {
		request.Kind, request.ID, request.Mode = item.Kind, item.LockID, item.Mode
		if locks[grantedCount], outcome = e.table.Acquire(&request); outcome != locktable.Granted {
			break
		}
		answer.Flags |= e.prepareGrant(message.Reference, e.table.GetLock(locks[grantedCount]))
		grantedCount++
	}
	status := getAnswerStatus(outcome, isTry)
	answer.Code, answer.Stamp = uint8(grantedCount<<4)|uint8(status), e.advanceClock(grantedCount)
	if status == wire.StatusMemoryLimit && grantedCount == 0 {
		answer.Stamp = e.computeRetryHint()
	}
	answer.Flags |= selectFlags(e.isMakingOwnRoom(), wire.PeerMakingRoom)
	e.send(owner, &answer)
	for _, lock := range locks {
		if lock != 0 {
			e.table.Announce(lock)
		}
	}
	e.chargeMaster(master, previousLength)
	e.counters.masterOperationCount += uint64(message.ItemCount)
	e.recordAccess(cell, master, owner)
}

func getAnswerStatus(outcome locktable.Outcome, isTry bool) wire.Status {
	switch {
	case outcome == locktable.Granted:
		return wire.StatusOK
	case outcome == locktable.Queued:
		return statusQueued
	case outcome == locktable.Deadlock:
		return wire.StatusDeadlock
	case outcome == locktable.CannotWait && isTry:
		return wire.StatusWouldBlock
	}
	return wire.StatusMemoryLimit
}

// prepareGrant sends the value block that precedes a grant, and returns the grant's flags.
func (e *Engine) prepareGrant(reference wire.Reference, lock *locktable.Lock) wire.PeerFlags {
	if lock.Options&locktable.OptionValue != 0 {
		e.send(lock.Owner, &wire.Message{Type: wire.MessageValue, Reference: reference, LockID: lock.ID, Value: e.table.GetValue(lock)})
	}
	return selectFlags(lock.NeedsAcknowledgement(), wire.PeerAcknowledge)
}

// handleUpdate applies a downgrade or a release. Neither is ever refused.
func (e *Engine) handleUpdate(sender view.MemberID, message *wire.Message) {
	cell, master := e.findServedMaster(sender, message)
	if master == nil {
		return
	}
	e.counters.masterOperationCount++
	confirmation := wire.Message{Type: wire.MessageReleased, Reference: message.Reference, LockID: message.LockID}
	if message.Type == wire.MessageUpdate {
		confirmation.Type = wire.MessageUpdated
	}
	if message.Flags&wire.PeerAcknowledge != 0 {
		e.send(sender, &confirmation)
	} else {
		e.sendLazily(sender, &confirmation)
	}
	lockCell := e.table.FindLock(cell, sender, message.LockID)
	if lockCell == 0 {
		return // an earlier master applied the release, or never got the request
	}
	previousLength := e.cells.Len()
	if message.Flags&wire.PeerSetValue != 0 {
		if !e.canAllocate(locktable.ValueCells, e.memory.watermarks.Records) {
			message.Value = nil
		}
		e.table.SetValue(e.table.GetLock(lockCell), message.Value)
	}
	if message.Type == wire.MessageUpdate {
		e.table.Downgrade(lockCell, message.Mode)
	} else {
		e.table.Release(lockCell)
	}
	e.chargeMaster(master, previousLength)
	master.usedAt = placement.ToShortTick(e.now)
}

func (e *Engine) handleAcknowledge(sender view.MemberID, message *wire.Message) {
	cell, master := e.findMasterInState(message.Reference, masterActive)
	if master == nil {
		return // the next master asks again
	}
	if lockCell := e.table.FindLock(cell, sender, message.LockID); lockCell != 0 {
		previousLength := e.cells.Len()
		e.table.Acknowledge(lockCell)
		e.chargeMaster(master, previousLength)
	}
}

// tableListener turns the lock table's reports into messages.
type tableListener Engine

func (l *tableListener) AllocateTicket() uint64 { return (*Engine)(l).advanceClock(1) }

func (l *tableListener) addressLock(messageType wire.MessageType, cell arena.Cell) (*locktable.Lock, wire.Message) {
	e := (*Engine)(l)
	lock := e.table.GetLock(cell)
	return lock, wire.Message{Type: messageType, Reference: e.getMasterReference(e.getMaster(e.table.GetGroup(lock))), LockID: lock.ID}
}

func (l *tableListener) HandleGrant(cell arena.Cell) {
	e := (*Engine)(l)
	lock, message := l.addressLock(wire.MessageGranted, cell)
	message.Flags, message.Stamp = e.prepareGrant(message.Reference, lock), e.advanceClock(1)
	e.send(lock.Owner, &message)
}

func (l *tableListener) HandleTicket(cell arena.Cell, ticket uint64) {
	lock, message := l.addressLock(wire.MessageTicket, cell)
	message.Stamp = ticket
	(*Engine)(l).send(lock.Owner, &message)
}

func (l *tableListener) HandleBlocking(cell arena.Cell, mode resource.Mode) {
	lock, message := l.addressLock(wire.MessageBlocking, cell)
	message.Mode = mode
	(*Engine)(l).send(lock.Owner, &message)
}
