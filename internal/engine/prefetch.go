package engine

import (
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Finding a group takes several cache misses, each of which depends on the last.
// For a batch, this file takes each step for all groups together, so that the
// misses overlap. It changes no state.

const (
	// BatchLength is the number of requests or messages that are prefetched together.
	BatchLength = 16
	// Fewer groups in a batch, or in the table, do not repay a prefetch.
	minPrefetchLength     = 3
	minPrefetchGroupCount = 1024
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
	wire.MessageAcquire: partMaster, wire.MessageRelease: partMaster, wire.MessageUpdate: partMaster,
	wire.MessageEntries: partMaster, wire.MessageCollectEnd: partMaster,
	wire.MessageLookup: partKey | partEntry, wire.MessageReport: partKey | partEntry,
	wire.MessageHolding: partEntry, wire.MessageAssignResult: partEntry,
	wire.MessageAssign: partKey, wire.MessageRebuilt: partRequester,
}

// prefetchGroups takes at most BatchLength hashes.
func (e *Engine) prefetchGroups(hashes []uint32, parts groupParts) {
	if len(hashes) < minPrefetchLength || e.groups.Len() < minPrefetchGroupCount {
		return
	}
	var buffer [BatchLength]arena.Cell
	cells := buffer[:len(hashes)]
	e.groups.FindCandidates(cells, hashes, unsafe.Offsetof(groupRecord{}.hash))
	for index, cell := range cells {
		if cells[index] = 0; cell == 0 {
			continue
		}
		group := e.getGroup(cell)
		if parts&partKey != 0 {
			e.cells.Prefetch(group.key, min(arena.CountChainCells(int(group.keyLength)), 8))
		}
		if parts&(partRequester|partLocks) != 0 {
			e.cells.Prefetch(group.requester, 1+int(selectFlags(parts&partLocks != 0, uint8(7))))
		}
		if parts&partEntry != 0 {
			e.cells.Prefetch(group.entry, 1)
		}
		if parts&partMaster != 0 {
			cells[index] = group.master
			e.cells.Prefetch(group.master, 1)
		}
	}
	for _, cell := range cells {
		if cell != 0 {
			e.cells.Prefetch(e.getMaster(cell).usage, 1)
		}
	}
}

func (e *Engine) prefetchMessages(messages []wire.Message) {
	var hashes [BatchLength]uint32
	count, parts := 0, groupParts(0)
	for index := range messages {
		if messageParts := prefetchedParts[messages[index].Type]; messageParts != 0 {
			hashes[count], parts = messages[index].Hash, parts|messageParts
			count++
		}
	}
	e.prefetchGroups(hashes[:count], parts)
}

// PrefetchRequests speeds up the HandleRequest calls for at most BatchLength requests. It is optional.
func (e *Engine) PrefetchRequests(requests []wire.Request) {
	if len(requests) < minPrefetchLength || e.groups.Len() < minPrefetchGroupCount {
		return
	}
	var hashes [BatchLength]uint32
	count := 0
	for index := range requests {
		if request := &requests[index]; request.Type == wire.RequestLock && len(request.Name) <= resource.MaxNameLength {
			key, _ := e.buildKey(request.Lockspace, request.Name)
			hashes[count] = hashKey(key)
			count++
		}
	}
	e.prefetchGroups(hashes[:count], partKey|partRequester)
}
