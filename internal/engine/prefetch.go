package engine

import (
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Finding a group or a lock takes several cache misses, each of which depends on
// the last. For a batch, this file takes each step for all items together, so that
// the misses overlap. It changes no state.

const (
	// InputBatchLength is the number of requests or messages that are prefetched together.
	InputBatchLength = 64
	// backgroundBatchLength is the number of groups that background work prefetches together.
	backgroundBatchLength = 16
	// Fewer items in a batch, or groups in the table, do not repay a prefetch.
	minPrefetchLength     = 4
	minPrefetchGroupCount = 1024
	// maxPrefetchedKeyCells covers a key of about 180 bytes.
	maxPrefetchedKeyCells = 8
)

// groupParts selects what to prefetch of a group.
type groupParts uint8

const (
	partKey groupParts = 1 << iota
	partRequester
	partLocks // the requester's first locks, which were often allocated with its part
	partMaster
	partEntry
)

// prefetchedParts gives the parts that the handler of a message type reads, for the types that come in bursts.
var prefetchedParts = [256]groupParts{
	wire.MessageEntries: partMaster, wire.MessageCollectEnd: partMaster,
	wire.MessageLookup: partKey | partEntry, wire.MessageReport: partKey | partEntry,
	wire.MessageAssignResult: partEntry,
	wire.MessageAssign:       partKey, wire.MessageRebuilt: partRequester,
}

// prefetchState lists the items of a batch by what is prefetched for them.
type prefetchState struct {
	hashes, masterHashes [InputBatchLength]uint32
	masterMessages       [InputBatchLength]*wire.Message
	groups, cells        [InputBatchLength]arena.Cell
}

func (e *Engine) shouldPrefetch(itemCount int) bool {
	return itemCount >= minPrefetchLength && e.groups.Len() >= minPrefetchGroupCount
}

// prefetchGroups takes at most InputBatchLength hashes.
func (e *Engine) prefetchGroups(hashes []uint32, parts groupParts) {
	if e.shouldPrefetch(len(hashes)) {
		e.prefetchParts(hashes, parts)
	}
}

// prefetchParts returns the likely group of each hash, or zero. The next call overwrites the result.
func (e *Engine) prefetchParts(hashes []uint32, parts groupParts) []arena.Cell {
	cells := e.prefetch.groups[:len(hashes)]
	e.groups.FindCandidates(cells, hashes, unsafe.Offsetof(groupRecord{}.hash))
	for _, cell := range cells {
		if cell == 0 {
			continue
		}
		group := e.getGroup(cell)
		if parts&partKey != 0 {
			e.cells.Prefetch(group.key, min(arena.CountChainCells(int(group.keyLength)), maxPrefetchedKeyCells))
		}
		if parts&(partRequester|partLocks) != 0 {
			e.cells.Prefetch(group.requester, 1+int(selectFlags(parts&partLocks != 0, uint8(7))))
		}
		if parts&partEntry != 0 {
			e.cells.Prefetch(group.entry, 1)
		}
		if parts&partMaster != 0 {
			e.cells.Prefetch(group.master, 1)
		}
	}
	return cells
}

// prefetchBuckets loads what the sweep reads in bucketCount buckets from firstIndex on.
func (e *Engine) prefetchBuckets(firstIndex, bucketCount int) {
	if !e.shouldPrefetch(bucketCount) {
		return
	}
	groups := e.listGroups(firstIndex, bucketCount)
	for _, cell := range groups {
		e.cells.Prefetch(e.getGroup(cell).requester, 1)
		e.cells.Prefetch(e.getGroup(cell).master, 1)
	}
	for _, cell := range groups {
		if master := e.getGroup(cell).master; master != 0 {
			e.cells.Prefetch(e.getMaster(master).usage, 1)
		}
	}
}

// prefetchRequesterLocks follows the path from each lock to its requester record. It overwrites cells.
func (e *Engine) prefetchRequesterLocks(cells []arena.Cell) {
	for len(cells) > 0 {
		parents := cells[:0]
		for _, cell := range cells {
			var parent arena.Cell
			switch e.cells.GetTag(cell) {
			case tagLock:
				parent = e.getLock(cell).parent
			case tagRequest:
				parent = e.getRequest(cell).detail
			case tagRequestDetail:
				parent = e.getDetail(cell).binding
			case tagBinding:
				parent = e.getBinding(cell).group
			case tagGroup:
				e.cells.Prefetch(e.getGroup(cell).requester, 1)
			}
			parents = e.cells.AppendPrefetched(parents, parent)
		}
		cells = parents
	}
}

// appendRequesterLock adds a lock ID or a handle, which may be any number, to the argument of prefetchRequesterLocks.
func (e *Engine) appendRequesterLock(cells []arena.Cell, id uint32) []arena.Cell {
	if !e.cells.IsInRange(arena.Cell(id)) {
		return cells
	}
	return e.cells.AppendPrefetched(cells, arena.Cell(id))
}

// getFirstLockID returns the lock ID of a requester's message.
func getFirstLockID(message *wire.Message) uint32 {
	if message.Type == wire.MessageAcquire {
		return message.Items[0].LockID
	}
	return message.LockID
}

// prefetchMasterLocks loads what a master reads for the acquisitions and releases of sender.
func (e *Engine) prefetchMasterLocks(sender view.MemberID, hashes []uint32, messages []*wire.Message) {
	cells := e.prefetchParts(hashes, partMaster)
	for index, message := range messages {
		if message.Type != wire.MessageAcquire {
			e.cells.Prefetch(e.table.GetLockCandidate(sender, message.LockID), 1)
			cells[index] = 0
		} else if cells[index] != 0 {
			cells[index] = e.getGroup(cells[index]).master
			e.table.PrefetchFile(cells[index], message.File)
		}
	}
	for index, cell := range cells {
		if cell != 0 {
			e.cells.Prefetch(e.getMaster(cell).usage, 1)
			e.cells.Prefetch(e.table.GetFileCandidate(cell, messages[index].File), 1)
		}
	}
}

func (e *Engine) prefetchMessages(sender view.MemberID, messages []wire.Message) {
	state, parts := &e.prefetch, groupParts(0)
	hashes, masterHashes, locks := state.hashes[:0], state.masterHashes[:0], state.cells[:0]
	for index := range messages {
		switch message := &messages[index]; message.Type {
		case wire.MessageAcquire, wire.MessageRelease, wire.MessageUpdate:
			e.groups.PrefetchBucket(message.Hash)
			e.table.PrefetchLock(sender, getFirstLockID(message))
			state.masterMessages[len(masterHashes)] = message
			masterHashes = append(masterHashes, message.Hash)
		case wire.MessageAnswer, wire.MessageReleased, wire.MessageUpdated:
			if sender != e.config.Self { // else the request has just read the same records
				locks = e.appendRequesterLock(locks, message.LockID)
			}
		default:
			if messageParts := prefetchedParts[message.Type]; messageParts != 0 {
				hashes, parts = append(hashes, message.Hash), parts|messageParts
			}
		}
	}
	e.prefetchRequesterLocks(locks)
	e.prefetchMasterLocks(sender, masterHashes, state.masterMessages[:len(masterHashes)])
	e.prefetchGroups(hashes, parts)
}

// PrefetchRequests speeds up the HandleRequest calls for at most InputBatchLength requests. It is optional.
func (e *Engine) PrefetchRequests(requests []wire.Request) {
	if !e.shouldPrefetch(len(requests)) {
		return
	}
	hashes, locks := e.prefetch.hashes[:0], e.prefetch.cells[:0]
	for index := range requests {
		if request := &requests[index]; request.Type != wire.RequestLock {
			locks = e.appendRequesterLock(locks, request.Handle)
		} else if len(request.Name) <= resource.MaxNameLength {
			key, _ := e.buildKey(request.Lockspace, request.Name)
			hash := hashKey(key)
			e.groups.PrefetchBucket(hash)
			hashes = append(hashes, hash)
		}
	}
	e.prefetchRequesterLocks(locks)
	e.prefetchParts(hashes, partKey|partRequester)
}
