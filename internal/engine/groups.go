package engine

import (
	"github.com/zeebo/xxh3"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

func hashKey(key []byte) uint32 { return uint32(xxh3.Hash(key)) }

// countGroupCells returns the cells of a group record with one role's part.
func countGroupCells(keyLength int) int { return 2 + arena.CountChainCells(keyLength) }

// findGroup returns the group with the given hash and key, or zero.
func (e *Engine) findGroup(hash uint32, key []byte) arena.Cell {
	cell := e.groups.GetFirst(hash)
	// The key and a role's part usually follow the group record.
	e.cells.Prefetch(cell, min(countGroupCells(len(key)), 2+maxPrefetchedKeyCells))
	for ; cell != 0; cell = e.groups.GetNext(cell) {
		if group := e.getGroup(cell); group.hash == hash && int(group.keyLength) == len(key) && e.cells.IsChainEqual(group.key, key) {
			break
		}
	}
	return cell
}

// findGroupWhere returns the first group with the given hash that matches, or zero.
func (e *Engine) findGroupWhere(hash uint32, matches func(*groupRecord) bool) arena.Cell {
	cell := e.groups.GetFirst(hash)
	for ; cell != 0; cell = e.groups.GetNext(cell) {
		if group := e.getGroup(cell); group.hash == hash && matches(group) {
			break
		}
	}
	return cell
}

// findOrCreateGroup returns the group with the given hash and key. The caller
// must add a role's part to a new group.
func (e *Engine) findOrCreateGroup(hash uint32, key []byte) arena.Cell {
	if cell := e.findGroup(hash, key); cell != 0 {
		return cell
	}
	cell := e.cells.AllocateAdjacent(tagGroup)
	group := e.getGroup(cell)
	group.hash, group.hasDigits = hash, resource.HasDigits(key)
	group.key, group.keyLength = e.cells.StoreChain(key), uint16(len(key))
	e.groups.Insert(hash, cell)
	return cell
}

// deleteGroupIfUnused frees a group that no role has a part in.
func (e *Engine) deleteGroupIfUnused(cell arena.Cell) {
	if group := e.getGroup(cell); group.requester == 0 && group.master == 0 && group.entry == 0 {
		e.groups.Remove(group.hash, cell)
		e.cells.FreeChain(group.key)
		e.cells.Free(cell)
	}
}

// loadKey returns the key of group. The next call overwrites it.
func (e *Engine) loadKey(group *groupRecord) []byte {
	e.keyBuffer = e.cells.AppendChain(e.keyBuffer[:0], group.key, int(group.keyLength))
	return e.keyBuffer
}

// buildKey returns the group key and file index of a name. The next call of it or of loadKey overwrites the key.
func (e *Engine) buildKey(lockspace, name []byte) (key []byte, file uint16) {
	e.keyBuffer, file = resource.AppendGroupKey(e.keyBuffer[:0], lockspace, name, e.view.GroupDigits)
	return e.keyBuffer, file
}

// getFileLimit returns the bound on the file indexes of group.
func (e *Engine) getFileLimit(group *groupRecord) int {
	if !group.hasDigits {
		return 1
	}
	return [...]int{1, 10, 100, 1000}[e.view.GroupDigits]
}

// eachGroupInBucket calls visit for the groups of one index bucket. visit may delete the group that it is given.
func (e *Engine) eachGroupInBucket(bucketIndex int, visit func(arena.Cell)) {
	for cell := e.groups.GetBucket(bucketIndex); cell != 0; {
		next := e.groups.GetNext(cell)
		visit(cell)
		cell = next
	}
}

// listGroups returns the groups in at most bucketCount index buckets from firstIndex on. The next call overwrites the result.
func (e *Engine) listGroups(firstIndex, bucketCount int) []arena.Cell {
	e.groupBuffer = e.groups.AppendRecords(e.groupBuffer[:0], firstIndex, bucketCount)
	return e.groupBuffer
}

func (e *Engine) getShardIndex(hash uint32) int { return int(hash) & (len(e.view.Shards) - 1) }

// getDirectory returns the member that holds the directory entries for hash.
func (e *Engine) getDirectory(hash uint32) view.MemberID {
	return e.view.Shards[e.getShardIndex(hash)].Owner
}

// isFromCurrentDirectory reports whether generation was issued under the present
// assignment of hash's shard. A node that has seen a new assignment may already
// have reported to the new directory, so it must not act for the old one.
func (e *Engine) isFromCurrentDirectory(hash uint32, generation uint64) bool {
	return getEpoch(generation) >= e.view.Shards[e.getShardIndex(hash)].Epoch
}
