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
	// unsentStoreCost is the memory that an entry of UnsentStores.positions is charged.
	unsentStoreCost = 64
	// heldBackGroupCost is that of an entry of UnsentStores.heldBackGroups.
	heldBackGroupCost = 16
	// maxUnsentStoreCount bounds the work of PrepareView.
	maxUnsentStoreCount = 1 << 16
)

// storePosition locates the first message of a store in the link to the master of generation. It is zero while no link has one.
type storePosition struct{ generation, offset uint64 }

// UnsentStores is the part of the requester that knows which stores may not have left the node.
type UnsentStores struct {
	*recordTable
	flusher   groupFlusher
	protector *Protector
	// positions holds the locks with such a store, while it is unconfirmed.
	positions map[*lockRecord]storePosition
	// heldBackGroups holds the groups with a store for a suspect. Their cells may have been freed or reused.
	heldBackGroups map[arena.Cell]bool
}

func newUnsentStores(records *recordTable, flusher groupFlusher, protector *Protector) UnsentStores {
	return UnsentStores{recordTable: records, flusher: flusher, protector: protector, heldBackGroups: make(map[arena.Cell]bool)}
}

// addUnsentStore takes a PW or EX lock that has just stored a value block. Without memory, the store counts as sent.
func (u *UnsentStores) addUnsentStore(lock *lockRecord) {
	if len(u.positions) == maxUnsentStoreCount || !u.Memory.CanAllocate(store.CountHeapCells(unsentStoreCost), u.Memory.Admission) {
		return
	}
	if u.positions == nil {
		u.positions = make(map[*lockRecord]storePosition)
	}
	u.positions[lock] = storePosition{}
	*u.Memory.HeapBytes += unsentStoreCost
}

func (u *UnsentStores) deleteUnsentStore(lock *lockRecord) {
	if _, isFound := u.positions[lock]; isFound {
		delete(u.positions, lock)
		*u.Memory.HeapBytes -= unsentStoreCost
	}
}

// TrimUnsentStores frees the map if it is empty, since a map never shrinks.
func (u *UnsentStores) TrimUnsentStores() {
	if len(u.positions) == 0 {
		u.positions = nil
	}
}

// recordStoreMessage follows the queuing of a lock's message that changes the value block.
func (u *UnsentStores) recordStoreMessage(location *locationRecord, lock *lockRecord) {
	switch position, isFound := u.positions[lock]; {
	case !isFound || position.generation != 0:
	case location.master == u.Self:
		u.deleteUnsentStore(lock)
	case u.MayBeRunning(location.master): // else the message has been dropped
		u.positions[lock] = storePosition{location.generation.Load(), u.Network.GetMessageEndOffset(location.master)}
	}
}

// PrepareView precedes the node's move to next, which ends the links to the daemons that it removes or replaces.
func (u *UnsentStores) PrepareView(next *view.View) {
	for lock, position := range u.positions {
		location := u.getLocation(u.getLockBinding(lock).group)
		// A later generation may have received the store, or have been rebuilt without the lock.
		if location.state != locationKnown || location.generation.Load() != position.generation {
			continue
		}
		if master := next.FindMember(location.master); (master == nil || master.Successor != 0) &&
			u.Network.IsUnsent(location.master, position.offset) {
			u.positions[lock] = storePosition{}
		}
	}
}

// holdBackStore reports whether a dirty lock has an unsent store for a suspect, and then makes its group wait.
func (u *UnsentStores) holdBackStore(groupCell arena.Cell, location *locationRecord, lock *lockRecord) bool {
	if position, isFound := u.positions[lock]; !isFound || position.generation != 0 || !slices.Contains(u.Network.SuspectedServers, location.master) {
		return false
	}
	if !u.heldBackGroups[groupCell] {
		u.heldBackGroups[groupCell] = true
		*u.Memory.HeapBytes += heldBackGroupCost
	}
	return true
}

// awaitsSuspect reports whether holdBackStore keeps a group with a known master from sending.
func (u *UnsentStores) awaitsSuspect(groupCell arena.Cell, location *locationRecord) bool {
	return u.heldBackGroups[groupCell] && slices.Contains(u.Network.SuspectedServers, location.master)
}

// ResumeHeldBackGroups follows each change of the suspects.
func (u *UnsentStores) ResumeHeldBackGroups() {
	for _, groupCell := range slices.Sorted(maps.Keys(u.heldBackGroups)) {
		location := u.findLocationByCell(groupCell)
		if location != nil && location.state == locationKnown && u.awaitsSuspect(groupCell, location) {
			continue
		}
		delete(u.heldBackGroups, groupCell)
		if *u.Memory.HeapBytes -= heldBackGroupCost; location != nil && !location.has(isBlocked) {
			u.flusher.blockGroup(groupCell, 0, network.Urgent)
		}
	}
}

// hasUnsentStore reports whether no master has received, or will receive, the messages so far of the lock's store.
func (u *UnsentStores) hasUnsentStore(lock *lockRecord) bool {
	if !lock.has(lockChangedValue) {
		return false
	}
	position, isFound := u.positions[lock]
	return isFound && position.generation == 0 || u.protector.awaitsProtection(lock)
}
