package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file finds records by the names that messages give them, and answers questions about a group's records.

func (r *recordTable) findLocationByKey(hash uint32, key []byte) (arena.Cell, *locationRecord) {
	cell := r.Groups.Find(hash, key)
	return cell, r.findLocationByCell(cell)
}

func (r *recordTable) findLocationWhere(hash uint32, matches func(*locationRecord) bool) (arena.Cell, *locationRecord) {
	cell := r.Groups.FindWhere(hash, func(group *store.Group) bool {
		return group.Location != 0 && matches(r.getLocationOf(group))
	})
	return cell, r.findLocationByCell(cell)
}

// findLocation returns the group whose latest known generation is the reference's.
func (r *recordTable) findLocation(reference peer.Reference) (arena.Cell, *locationRecord) {
	return r.findLocationWhere(reference.Hash, func(location *locationRecord) bool {
		return location.generation.Load() == reference.Generation
	})
}

func (r *recordTable) hasLocationWithHash(hash uint32) bool {
	_, location := r.findLocationWhere(hash, func(*locationRecord) bool { return true })
	return location != nil
}

// findLookup returns the group whose latest lookup has the given token.
func (r *recordTable) findLookup(hash, token uint32) (arena.Cell, *locationRecord) {
	return r.findLocationWhere(hash, func(location *locationRecord) bool {
		return token != 0 && location.getLookupToken() == token
	})
}

// isFollowing reports whether the requester knows a live master of the group.
func (r *recordTable) isFollowing(location *locationRecord) bool {
	return location.state == locationKnown && r.MayBeRunning(location.master)
}

func (r *recordTable) hasDemotedMaster(location *locationRecord) bool {
	return location.state == locationKnown && location.master != r.Self && r.Network.IsDemoted(location.master)
}

// isAwaited reports whether a client waits for a group's master, as far as its first maxUserCheckCount locks show.
func (r *recordTable) isAwaited(location *locationRecord) bool {
	return location.requests != 0 || location.has(hasSentUpdates|needsUpdates) &&
		r.mayHaveLock(location, func(lock *lockRecord) bool {
			return lock.has(lockConfirm|lockHasFailure) || lock.has(lockUnconfirmed) && lock.has(lockHasRequest)
		})
}

// maxUserCheckCount bounds the locks that mayHaveLock examines.
const maxUserCheckCount = 512

// mayHaveLock reports whether a lock of a group matches, or the group has too many to tell.
func (r *recordTable) mayHaveLock(location *locationRecord, matches func(*lockRecord) bool) bool {
	cell := r.getFirstLock(location.bindings)
	for count := 0; cell != 0; count++ {
		if count == maxUserCheckCount || matches(r.getLock(cell)) {
			return true
		}
		cell = r.getNextInGroup(cell)
	}
	return false
}

// findAddressedLock returns the lock that a master's message names, with its
// group. It returns nil unless the message has the generation that the
// requester now follows: the requester repeats its requests to each new master,
// which answers them all again.
func (r *recordTable) findAddressedLock(address peer.LockAddress) (*lockRecord, arena.Cell) {
	if lock := r.findLock(address.LockID); lock != nil {
		groupCell := r.getLockBinding(lock).group
		group := r.Groups.Get(groupCell)
		if isCurrentReference(address.Reference, group, r.getLocationOf(group)) {
			return lock, groupCell
		}
	}
	return nil, 0
}

// findPendingRequest returns the request of which lock is the first that is not granted, or nil.
func (r *recordTable) findPendingRequest(lock *lockRecord) *requestRecord {
	if lock == nil || !lock.has(lockHasRequest) {
		return nil
	}
	request := r.getRequest(lock.parent)
	if r.getLock(r.getDetail(request.detail).locks[request.grantedCount]) != lock {
		return nil
	}
	return request
}

// findAddressedRequest returns the request that waits, in the given state, for the addressed lock, with its group.
func (r *recordTable) findAddressedRequest(address peer.LockAddress, state requestState) (cell, groupCell arena.Cell) {
	var chain requestChain
	if !r.loadAddressedChain(&chain, &address, state) {
		return 0, 0
	}
	return chain.cell, chain.binding.group
}

// loadAddressedChain is findAddressedRequest that fills chain, and reports whether there is such a request.
func (r *recordTable) loadAddressedChain(chain *requestChain, address *peer.LockAddress, state requestState) bool {
	lock := r.findLock(address.LockID)
	if lock == nil || !lock.has(lockHasRequest) {
		return false
	}
	r.loadChain(chain, lock.parent)
	return isCurrentReference(address.Reference, chain.group, chain.location) && !chain.location.has(needsReset) &&
		chain.request.state == state && chain.detail.locks[chain.request.grantedCount] == arena.Cell(address.LockID) &&
		!r.sessions.byID[chain.binding.session].isClosing // else it is about to be withdrawn
}

func (r *recordTable) getRequestSession(chain *requestChain) *session {
	return r.sessions.byID[chain.binding.session]
}
