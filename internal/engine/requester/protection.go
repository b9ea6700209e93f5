package requester

import (
	"maps"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A takeover would lose a value block, so the directory and the master must know of one before it is stored. A request
// that reads the value block tells them. Any other writer's downgrade or release waits until a lookup with
// protectionToken has done so. Meanwhile a rebuild collects the lock as a writer's, and its group sends no request.

const (
	// protectionToken matches no lookup of a location.
	protectionToken = peer.ProtectionToken
	// protectionCost is the memory that a waiting lock is charged.
	protectionCost = 96
	// protectedCacheLength is the number of generations that can be known to need no lookup.
	protectedCacheLength = 256
)

// protection is the wait of one group.
type protection struct {
	// generation is that of the last lookup, or zero if another is due.
	generation uint64
	hasEnded   bool
	lockCount  int
	// isBackingOff is set from the directory's Retry until a timer of backoffLevel has expired.
	isBackingOff bool
	backoffLevel uint8
}

type protectionState struct {
	byGroup   map[arena.Cell]*protection
	byLock    map[*lockRecord]*protection
	protected [protectedCacheLength]peer.Reference
}

// requireProtection takes a lock that has stored a value block without having read it.
func (r *Requester) requireProtection(lock *lockRecord) {
	state, groupCell := &r.protections, r.getLockBinding(lock).group
	reference := getReference(r.Groups.Get(groupCell), r.getLocation(groupCell))
	if !r.AllowsDemotion || state.protected[reference.Hash%protectedCacheLength] == reference {
		return
	}
	if state.byGroup[groupCell] == nil {
		state.byGroup[groupCell] = new(protection)
	}
	state.byLock[lock] = state.byGroup[groupCell]
	state.byLock[lock].lockCount++
	*r.Memory.HeapBytes += protectionCost
}

// dropProtection precedes the deletion of a lock's copy of the value block.
func (r *Requester) dropProtection(lock *lockRecord) {
	if r.protections.byLock[lock] != nil {
		r.protections.byLock[lock].lockCount--
		delete(r.protections.byLock, lock)
		*r.Memory.HeapBytes -= protectionCost
	}
}

func (r *Requester) awaitsProtection(lock *lockRecord) bool {
	return lock.has(lockHasValue) && r.protections.byLock[lock] != nil && !r.protections.byLock[lock].hasEnded
}

// requestProtection reports whether a group with a known master must wait, and sends the lookup if that is due.
func (r *Requester) requestProtection(groupCell arena.Cell, location *locationRecord) bool {
	current, hash := r.protections.byGroup[groupCell], r.Groups.Get(groupCell).Hash
	if current == nil || current.lockCount == 0 {
		r.endProtection(groupCell)
		return false
	}
	if directory := r.GetDirectory(hash); current.generation != location.generation.Load() && !r.blockWithoutCredit(groupCell, directory, network.Urgent) {
		current.generation = location.generation.Load()
		network.SendAs(r.Network, directory, network.Urgent, network.Immediate, peer.Lookup{
			LookupID: peer.LookupID{Hash: hash, Token: protectionToken, Requester: r.Self},
			Key:      r.Groups.LoadKey(r.Groups.Get(groupCell)), Epoch: r.View.Epoch,
			Acquisition: peer.Acquisition{Options: peer.OptionValue},
		})
	}
	return true
}

// acceptProtection applies the answer to a lookup with protectionToken.
func (r *Requester) acceptProtection(message *peer.Located) {
	groupCell, _ := r.findLocation(message.Reference)
	current := r.protections.byGroup[groupCell]
	if current == nil {
		return
	}
	if current.generation = 0; message.HasAcquisition {
		r.protections.protected[message.Hash%protectedCacheLength] = message.Reference
		r.endProtection(groupCell)
	}
	r.flushGroup(groupCell)
}

// retryProtection applies a Retry with protectionToken. No release may wait for a directory's memory.
func (r *Requester) retryProtection(message *peer.Retry) {
	groupCell := r.Groups.GetFirst(message.Hash)
	for groupCell != 0 && (r.Groups.Get(groupCell).Hash != message.Hash || r.protections.byGroup[groupCell] == nil) {
		groupCell = r.Groups.GetNext(groupCell)
	}
	switch current := r.protections.byGroup[groupCell]; {
	case current == nil:
	case message.Reason == peer.RetryNoMemory:
		r.endProtection(groupCell)
		r.flushGroup(groupCell)
	case !current.isBackingOff:
		r.startBackoff(groupCell, current.backoffLevel)
		current.isBackingOff = true
	}
}

func (r *Requester) endProtectionBackoff(groupCell arena.Cell) {
	if current := r.protections.byGroup[groupCell]; current != nil && current.isBackingOff {
		current.generation, current.isBackingOff, current.backoffLevel = 0, false, min(current.backoffLevel+1, maxBackoffLevel)
		r.flushGroup(groupCell)
	}
}

func (r *Requester) endProtection(groupCell arena.Cell) {
	if current := r.protections.byGroup[groupCell]; current != nil {
		current.hasEnded = true
		delete(r.protections.byGroup, groupCell)
	}
}

// RepeatProtections has the lookups sent again, since a directory may have ignored them.
func (r *Requester) RepeatProtections() {
	if len(r.protections.byGroup) == 0 {
		return // without an allocation
	}
	for _, groupCell := range slices.Sorted(maps.Keys(r.protections.byGroup)) {
		if r.protections.byGroup[groupCell].generation = 0; !r.getLocation(groupCell).has(isBlocked) {
			r.blockGroup(groupCell, 0, network.Urgent)
		}
	}
}
