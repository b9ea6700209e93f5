package engine

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// retryReason says why a lookup must be repeated.
type retryReason = uint8

const (
	retryInTransition retryReason = iota // the group or its shard is migrating or being recovered, or the link to its master is full
	retryNoMemory                        // the shard does not fit in its directory's memory
	retryPostponed                       // the directory has made the requester wait already
)

// locatedWithAnswer is the code of a MessageLocated that the answer to the lookup's acquisition follows.
const locatedWithAnswer uint8 = 1

// Bounds of the delay before a lookup is repeated.
const (
	minBackoff        = time.Millisecond
	maxBackoff        = 32 * time.Millisecond
	unmasteredBackoff = 200 * time.Millisecond
)

func (e *Engine) findOrCreateRequester(key []byte) arena.Cell {
	cell := e.findOrCreateGroup(hashKey(key), key)
	if group := e.getGroup(cell); group.requester == 0 {
		group.requester = e.cells.AllocateAdjacent(tagRequester)
		e.memory.requesterCells += countGroupCells(len(key))
	}
	return cell
}

// deleteRequester drops the cached location of a group without locks.
func (e *Engine) deleteRequester(groupCell arena.Cell) {
	group := e.getGroup(groupCell)
	e.cells.Free(group.requester)
	group.requester = 0
	e.memory.requesterCells -= countGroupCells(int(group.keyLength))
	e.deleteGroupIfUnused(groupCell)
}

// findRequesterByKey returns the group with the given hash and key, if the node has a requester record of it.
func (e *Engine) findRequesterByKey(hash uint32, key []byte) (arena.Cell, *requesterRecord) {
	if cell := e.findGroup(hash, key); cell != 0 && e.getGroup(cell).requester != 0 {
		return cell, e.getRequester(cell)
	}
	return 0, nil
}

func (e *Engine) findRequesterWhere(hash uint32, matches func(*requesterRecord) bool) (arena.Cell, *requesterRecord) {
	cell := e.findGroupWhere(hash, func(group *groupRecord) bool {
		return group.requester != 0 && matches(arena.Get[requesterRecord](e.cells, group.requester, tagRequester))
	})
	if cell == 0 {
		return 0, nil
	}
	return cell, e.getRequester(cell)
}

// findLookup returns the group whose latest lookup the message answers.
func (e *Engine) findLookup(message *wire.Message) (arena.Cell, *requesterRecord) {
	return e.findRequesterWhere(message.Hash, func(requester *requesterRecord) bool {
		return requester.state == locationLookup && requester.token == message.Token
	})
}

func (e *Engine) getRequesterReference(groupCell arena.Cell) wire.Reference {
	return wire.Reference{Hash: e.getGroup(groupCell).hash, Generation: e.getRequester(groupCell).generation.Load()}
}

// findKnownMaster returns the live member that the requester takes for the master, or nil.
func (e *Engine) findKnownMaster(requester *requesterRecord) *peer {
	if requester.state != locationKnown {
		return nil
	}
	return e.findPeer(requester.master)
}

// forgetMaster marks everything that the known master has not answered as unsent.
func (e *Engine) forgetMaster(requester *requesterRecord) {
	requester.state = locationUnknown
	requester.flags &^= requesterBlocked
	requestList.Each(e.cells, requester.requests, func(cell arena.Cell) { e.getRequest(cell).state = requestUnsent })
	if requester.flags&requesterHasSentUpdates == 0 {
		return // most groups of a dead master are idle, and their locks need no visit
	}
	requester.flags &^= requesterHasSentUpdates
	e.eachLock(requester, func(_ arena.Cell, lock *lockRecord) {
		if lock.has(lockUnsettled) {
			lock.flags = lock.flags&^lockUpdating | lockDirty
			requester.flags |= requesterHasDirtyLocks
		}
	})
}

// supersede makes the requester ignore every generation below the given one.
// It reports false if the requester already knows a later generation.
func (e *Engine) supersede(requester *requesterRecord, generation uint64) bool {
	known := requester.generation.Load()
	if generation > known {
		if requester.state == locationKnown {
			e.forgetMaster(requester)
		}
		requester.generation.Store(generation)
		requester.master = 0
	}
	return generation >= known
}

// sendLookup asks the directory for the master. The first lookup of a record
// carries its first request, which saves a round trip. No later one does, so
// that no master can get a request twice in one generation and fail it only once.
func (e *Engine) sendLookup(groupCell arena.Cell) {
	group, requester := e.getGroup(groupCell), e.getRequester(groupCell)
	message := wire.Message{Type: wire.MessageLookup, Member: e.config.Self, Epoch: e.view.Epoch, Key: e.loadKey(group)}
	message.Hash = group.hash
	if node := e.describeSelf(); node.OffersFirstUse() {
		message.Flags = wire.PeerWilling
	}
	if requester.requests != 0 {
		first := e.getRequest(requester.requests)
		if first.flags &^= requestInLookup; requester.token == 0 {
			first.flags |= requestInLookup
			e.fillAcquisition(&message, first)
		}
	}
	message.Token = e.allocateToken()
	requester.state, requester.token = locationLookup, message.Token
	e.counters.lookupCount++
	e.send(e.getDirectory(group.hash), &message)
}

// acceptLookupAnswer is findLookup for an answer with a generation, which it
// adopts. If the requester knows a later one, it asks again and returns nil.
func (e *Engine) acceptLookupAnswer(message *wire.Message) (arena.Cell, *requesterRecord) {
	groupCell, requester := e.findLookup(message)
	if requester != nil && !e.supersede(requester, message.Generation) {
		e.backOff(groupCell, 0)
		return 0, nil
	}
	return groupCell, requester
}

func (e *Engine) handleLocated(sender view.MemberID, message *wire.Message) {
	groupCell, requester := e.acceptLookupAnswer(message)
	if requester == nil {
		return
	}
	if requester.requests != 0 && message.Code == locatedWithAnswer {
		if first := e.getRequest(requester.requests); first.flags&requestInLookup != 0 {
			first.state = requestInFlight
			isThreeLegs := message.Member != sender && message.Member != e.config.Self && sender != e.config.Self
			first.path |= selectFlags(isThreeLegs, wire.PathForwarded)
		}
	}
	requester.flags |= requesterVerified
	e.adoptMaster(groupCell, sender)
}

func (e *Engine) adoptMaster(groupCell arena.Cell, master view.MemberID) {
	requester := e.getRequester(groupCell)
	requester.state, requester.master, requester.attemptCount = locationKnown, master, 0
	requester.flags &^= requesterBlocked
	e.flushGroup(groupCell)
}

func (e *Engine) handleMastered(sender view.MemberID, message *wire.Message) {
	if groupCell, requester := e.findRequesterByKey(message.Hash, message.Key); requester != nil && e.supersede(requester, message.Generation) {
		e.followAnnouncement(groupCell, sender)
	}
}

// handleRebuilt needs no key, because the requester has the generation under which it sent its records.
func (e *Engine) handleRebuilt(sender view.MemberID, message *wire.Message) {
	groupCell, requester := e.findRequesterWhere(message.Hash, func(requester *requesterRecord) bool {
		return requester.generation.Load() == message.Generation
	})
	if requester != nil {
		e.supersede(requester, message.Stamp)
		e.followAnnouncement(groupCell, sender)
	}
}

func (e *Engine) followAnnouncement(groupCell arena.Cell, master view.MemberID) {
	if requester := e.getRequester(groupCell); requester.flags&requesterVerified != 0 {
		e.adoptMaster(groupCell, master)
	} else {
		e.endBackoff(groupCell, requester.token)
	}
}

func (e *Engine) handleNotMaster(_ view.MemberID, message *wire.Message) {
	groupCell, requester := e.findRequesterWhere(message.Hash, func(requester *requesterRecord) bool {
		return requester.state == locationKnown && requester.generation.Load() == message.Generation
	})
	if requester != nil {
		// A generation is never served again, so a late announcement of it must not be adopted.
		e.supersede(requester, message.Generation+1)
		e.flushGroup(groupCell)
	}
}

func (e *Engine) handleRetry(_ view.MemberID, message *wire.Message) {
	groupCell, requester := e.findLookup(message)
	if requester == nil {
		return
	}
	switch message.Code {
	case retryNoMemory:
		e.refuseUnticketedRequests(requester)
		e.backOff(groupCell, unmasteredBackoff)
	case retryPostponed:
		requester.state = locationUnknown
		e.flushGroup(groupCell)
	default:
		e.backOff(groupCell, 0)
	}
}

// handleUnmastered completes releases and downgrades locally: no master has a
// copy of the group, and a rebuild starts from these records.
func (e *Engine) handleUnmastered(_ view.MemberID, message *wire.Message) {
	groupCell, requester := e.acceptLookupAnswer(message)
	if requester == nil {
		return
	}
	e.refuseUnticketedRequests(requester)
	e.eachLock(requester, func(cell arena.Cell, lock *lockRecord) {
		if lock.has(lockDirty) {
			e.settleLock(cell)
		}
	})
	requester.flags &^= requesterHasDirtyLocks
	e.backOff(groupCell, unmasteredBackoff)
}

func (e *Engine) refuseUnticketedRequests(requester *requesterRecord) {
	requestList.Each(e.cells, requester.requests, func(cell arena.Cell) {
		request := e.getRequest(cell)
		if request.ticket.Load() != 0 {
			return
		}
		e.cancelRequest(cell, wire.StatusMemoryLimit, e.computeRetryHint()+uint64(unmasteredBackoff/time.Millisecond))
		// Nobody may be able to confirm the withdrawal for a long time.
		if e.cells.HasTag(cell, tagRequest) && request.flags&requestIsConversion == 0 {
			e.reportFailure(request)
		}
	})
}

// backOff repeats the lookup of a group that has work after a delay that doubles with each attempt.
func (e *Engine) backOff(groupCell arena.Cell, minDelay time.Duration) {
	requester := e.getRequester(groupCell)
	if !requester.hasWork() {
		requester.state = locationUnknown
		return
	}
	delay := max(min(minBackoff<<requester.attemptCount, maxBackoff), minDelay)
	requester.state, requester.attemptCount = locationBackoff, min(requester.attemptCount+1, 16)
	e.timers.push(timer{deadline: e.now + delay, cell: groupCell, check: requester.token})
}

func (e *Engine) endBackoff(groupCell arena.Cell, token uint32) {
	if e.getGroup(groupCell).requester == 0 {
		return
	}
	if requester := e.getRequester(groupCell); requester.state == locationBackoff && requester.token == token {
		requester.state = locationUnknown
		e.flushGroup(groupCell)
	}
}
