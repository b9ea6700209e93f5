package requester

import (
	"maps"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// A downgrade or release that no master has received leaves its lock in PW or EX there, so no other writer can have
// followed it. A rebuild therefore collects that lock as a writer's, with the value block that it has stored.
// A store that may have reached a master may have been overwritten, and is not collected. The connection to a machine
// without power stays open, so a store is held back while its master is a suspect. Its group sends no request meanwhile.

const (
	// unsentStoreCost is the memory that an entry of unsentStores is charged.
	unsentStoreCost = 64
	// heldBackGroupCost is that of an entry of Requester.heldBackGroups.
	heldBackGroupCost = 16
	// maxUnsentStoreCount bounds the work of PrepareView.
	maxUnsentStoreCount = 1 << 16
)

// storePosition locates the first message of a store in the link to the master of generation. It is zero while no link has one.
type storePosition struct{ generation, offset uint64 }

// unsentStores holds the locks whose unconfirmed store may not have left the node.
type unsentStores map[*lockRecord]storePosition

// addUnsentStore takes a PW or EX lock that has just stored a value block. Without memory, the store counts as sent.
func (r *Requester) addUnsentStore(lock *lockRecord) {
	if len(r.unsentStores) == maxUnsentStoreCount || !r.Memory.CanAllocate(store.CountHeapCells(unsentStoreCost), r.Memory.Admission) {
		return
	}
	if r.unsentStores == nil {
		r.unsentStores = make(unsentStores)
	}
	r.unsentStores[lock] = storePosition{}
	*r.Memory.HeapBytes += unsentStoreCost
}

func (r *Requester) deleteUnsentStore(lock *lockRecord) {
	if _, isFound := r.unsentStores[lock]; isFound {
		delete(r.unsentStores, lock)
		*r.Memory.HeapBytes -= unsentStoreCost
	}
}

// TrimUnsentStores frees the map if it is empty, since a map never shrinks.
func (r *Requester) TrimUnsentStores() {
	if len(r.unsentStores) == 0 {
		r.unsentStores = nil
	}
}

// recordStoreMessage follows the queuing of a lock's message that changes the value block.
func (r *Requester) recordStoreMessage(location *locationRecord, lock *lockRecord) {
	switch position, isFound := r.unsentStores[lock]; {
	case !isFound || position.generation != 0:
	case location.master == r.Self:
		r.deleteUnsentStore(lock)
	case r.MayBeRunning(location.master): // else the message has been dropped
		r.unsentStores[lock] = storePosition{location.generation.Load(), r.Network.GetMessageEndOffset(location.master)}
	}
}

// PrepareView precedes the node's move to next, which ends the links to the daemons that it removes or replaces.
func (r *Requester) PrepareView(next *view.View) {
	for lock, position := range r.unsentStores {
		location := r.getLocation(r.getLockBinding(lock).group)
		// A later generation may have received the store, or have been rebuilt without the lock.
		if location.state != locationKnown || location.generation.Load() != position.generation {
			continue
		}
		if master := next.FindMember(location.master); (master == nil || master.Successor != 0) &&
			r.Network.IsUnsent(location.master, position.offset) {
			r.unsentStores[lock] = storePosition{}
		}
	}
}

// holdBackStore reports whether a dirty lock has an unsent store for a suspect, and then makes its group wait.
func (r *Requester) holdBackStore(groupCell arena.Cell, location *locationRecord, lock *lockRecord) bool {
	if position, isFound := r.unsentStores[lock]; !isFound || position.generation != 0 || !slices.Contains(r.Network.SuspectedServers, location.master) {
		return false
	}
	if !r.heldBackGroups[groupCell] {
		r.heldBackGroups[groupCell] = true
		*r.Memory.HeapBytes += heldBackGroupCost
	}
	return true
}

// awaitsSuspect reports whether holdBackStore keeps a group with a known master from sending.
func (r *Requester) awaitsSuspect(groupCell arena.Cell, location *locationRecord) bool {
	return r.heldBackGroups[groupCell] && slices.Contains(r.Network.SuspectedServers, location.master)
}

// ResumeHeldBackGroups follows each change of the suspects.
func (r *Requester) ResumeHeldBackGroups() {
	for _, groupCell := range slices.Sorted(maps.Keys(r.heldBackGroups)) {
		location := r.findLocationByCell(groupCell)
		if location != nil && location.state == locationKnown && r.awaitsSuspect(groupCell, location) {
			continue
		}
		delete(r.heldBackGroups, groupCell)
		if *r.Memory.HeapBytes -= heldBackGroupCost; location != nil && !location.has(isBlocked) {
			r.blockGroup(groupCell, 0, network.Urgent)
		}
	}
}

// hasUnsentStore reports whether no master has received, or will receive, the messages so far of the lock's store.
func (r *Requester) hasUnsentStore(lock *lockRecord) bool {
	if !lock.has(lockChangedValue) {
		return false
	}
	position, isFound := r.unsentStores[lock]
	return isFound && position.generation == 0 || r.awaitsProtection(lock)
}
